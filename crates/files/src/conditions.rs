//! What a request's headers ask of a file, by RFC 9110. Files have no dates, so only ETags count.

use std::ops::Range;

use torpor_model::call::Request;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Asked {
    Whole,
    Part(Range<u64>),
    NotModified,
    PreconditionFailed,
    Unsatisfiable,
}

/// The items of a header that is a list.
fn items<'a>(request: &'a Request, name: &'a str) -> impl Iterator<Item = &'a str> {
    let lines = request.headers.get_all(name).filter_map(|line| str::from_utf8(line).ok());
    lines.flat_map(|line| line.split(',')).map(str::trim_ascii)
}

pub(crate) fn evaluate(request: &Request, etag: &str, size: u64) -> Asked {
    let matches = |tag: &str| tag == "*" || tag == etag;
    if request.header("if-match").is_some() && !items(request, "if-match").any(matches) {
        return Asked::PreconditionFailed;
    }
    if items(request, "if-none-match").any(|tag| matches(tag.trim_start_matches("W/"))) {
        return Asked::NotModified;
    }
    let is_same = request.header("if-range").is_none_or(|tag| tag == etag.as_bytes());
    let asked = request.header("range").filter(|_| is_same && request.method == "GET" && size > 0);
    asked.and_then(|text| range(str::from_utf8(text).ok()?, size)).unwrap_or(Asked::Whole)
}

/// None for what a server may ignore: another unit, several ranges, and anything malformed.
fn range(text: &str, size: u64) -> Option<Asked> {
    let (_, bounds) =
        text.split_once('=').filter(|(unit, _)| unit.eq_ignore_ascii_case("bytes"))?;
    let number = |text: &str| {
        let is_number = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
        is_number.then(|| text.parse().unwrap_or(u64::MAX))
    };
    let (first, last) = match bounds.trim_ascii().split_once('-')? {
        ("", suffix) => (size.saturating_sub(number(suffix)?), u64::MAX),
        (first, "") => (number(first)?, u64::MAX),
        (first, last) => (number(first)?, number(last)?),
    };
    (first <= last).then(|| match first < size {
        true => Asked::Part(first..size.min(last.saturating_add(1))),
        false => Asked::Unsatisfiable,
    })
}

/// Whether `Accept-Encoding` names the coding, with a weight above zero.
pub(crate) fn accepts(request: &Request, coding: &str) -> bool {
    items(request, "accept-encoding").any(|item| {
        let (name, weight) = item.split_once(';').unwrap_or((item, "q=1"));
        let weight = weight.split_once('=').and_then(|(_, it)| it.trim_ascii().parse().ok());
        name.trim_ascii().eq_ignore_ascii_case(coding) && weight > Some(0_f32)
    })
}
