//! Reading headers strictly, and keeping back those that belong to one hop or to Torpor.

use std::collections::BTreeSet;
use std::time::Duration;

use http::header::{CONNECTION, CONTENT_LENGTH, COOKIE, HOST, TRANSFER_ENCODING};
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, Version};
use torpor_model::call::{Headers, HeadersBuilder, header};
use torpor_model::limits::{HEADER_BYTES_MAX, HEADERS_MAX, TIMEOUT_MAX};
use torpor_model::removed_headers::crosses;
use torpor_model::{CallKey, Problem, Size};

use crate::invalid;

pub(crate) const CALL_ID: HeaderName = HeaderName::from_static(header::CALL_ID);
const DELAY_MS: HeaderName = HeaderName::from_static(header::DELAY_MS);
pub(crate) const GENERATION: HeaderName = HeaderName::from_static(header::GENERATION);
pub const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static(header::IDEMPOTENCY_KEY);
pub(crate) const OUTCOME: HeaderName = HeaderName::from_static(header::OUTCOME);
pub const REDIRECTS: HeaderName = HeaderName::from_static("torpor-redirects");
pub(crate) const REVISION: HeaderName = HeaderName::from_static(header::REVISION);
pub(crate) const SERVER_TIMING: HeaderName = HeaderName::from_static(header::SERVER_TIMING);
pub const TIMEOUT_MS: HeaderName = HeaderName::from_static(header::TIMEOUT_MS);

/// For hyper, whose own default is 100.
pub const HEADERS_PARSED_MAX: usize = HEADERS_MAX;
/// The colon, the space and the line end.
const HEADER_FRAMING_BYTES: usize = 4;
/// No registered method has a tenth of it.
pub const METHOD_BYTES_MAX: usize = 256;
/// A request gains its length, and two headers that say who sent it.
const ADDED_FIELDS: usize = 3;
const ADDED_BYTES: usize = 128;

/// What hyper lets through, and no request may have.
pub fn check(head: &Parts) -> Result<(), Problem> {
    if has_other_coding(&head.headers) {
        return Err(invalid("the only transfer coding that a request may have is chunked"));
    }
    check_size(head)
}

/// Hyper undoes the last `chunked` and no other coding. The header does not cross, so whoever got
/// the body would take its coded bytes for the content.
pub fn has_other_coding(headers: &HeaderMap) -> bool {
    let mut codings = headers.get_all(TRANSFER_ENCODING).iter().enumerate();
    codings.any(|(index, coding)| index > 0 || !coding.as_bytes().eq_ignore_ascii_case(b"chunked"))
}

/// As HTTP/1.1 sends them.
pub fn size(headers: &HeaderMap) -> usize {
    let line = |(name, value): (&HeaderName, &HeaderValue)| {
        name.as_str().len() + value.len() + HEADER_FRAMING_BYTES
    };
    headers.iter().map(line).sum()
}

pub fn check_size(head: &Parts) -> Result<(), Problem> {
    if head.headers.len() > HEADERS_MAX {
        return Err(invalid(format!("there are over {HEADERS_MAX} headers")));
    }
    if head.method.as_str().len() > METHOD_BYTES_MAX {
        return Err(invalid(format!("the method is over {METHOD_BYTES_MAX} bytes long")));
    }
    let target_bytes = head.uri.path_and_query().map_or(0, |target| target.as_str().len());
    let bytes = target_bytes + size(&head.headers);
    if bytes <= HEADER_BYTES_MAX {
        return Ok(());
    }
    let limit = Size(HEADER_BYTES_MAX as u64);
    Err(invalid(format!("the path and headers have {bytes} bytes, over the limit of {limit}")))
}

/// A copy, which keeps no buffer of a connection alive.
pub fn flatten(headers: &HeaderMap) -> Headers {
    headers.iter().collect()
}

pub fn declared_length(headers: &Headers) -> Option<u64> {
    let text = str::from_utf8(headers.get(CONTENT_LENGTH.as_str())?).ok()?;
    Some(whole_number(text)?.min(i64::MAX as u64))
}

/// What is passed on of a request's headers, if `may_say` agrees. A stream of unknown length has no `body_bytes`.
pub fn end_to_end(
    sent: &HeaderMap,
    body_bytes: usize,
    may_say: impl Fn(&str) -> bool,
) -> HeadersBuilder {
    let mut headers =
        HeadersBuilder::with_capacity(sent.len() + ADDED_FIELDS, size(sent) + ADDED_BYTES);
    let values = |name| sent.get_all(name).iter().map(HeaderValue::as_bytes);
    let (passes, mut has_cookies) = (passing(values(CONNECTION)), false);
    for (name, value) in sent.iter().filter(|it| passes(it.0.as_str()) && may_say(it.0.as_str())) {
        if name != COOKIE {
            headers.push(name.as_str(), value.as_bytes());
        } else if !std::mem::replace(&mut has_cookies, true) {
            // HTTP/2 may split cookies, and guests expect them in one line.
            headers.push(name.as_str(), &values(COOKIE).collect::<Vec<_>>().join(&b"; "[..]));
        }
    }
    if body_bytes > 0 || sent.contains_key(CONTENT_LENGTH) {
        headers.push(CONTENT_LENGTH.as_str(), itoa::Buffer::new().format(body_bytes).as_bytes());
    }
    headers
}

/// Only the holder knows whether a call to a service is a job, so its delay travels with it. No guest sees that.
pub fn pass_delay(sent: &HeaderMap, passed: &mut Headers) {
    sent.get_all(DELAY_MS).iter().for_each(|value| passed.push(header::DELAY_MS, value));
}

/// Those that may pass through Torpor, in either direction.
pub fn passed(headers: &Headers) -> impl Iterator<Item = (&str, &[u8])> {
    let passes = passing(headers.get_all("connection"));
    headers.iter().filter(move |(name, _)| passes(name))
}

/// Which names pass in a message that has these values of `Connection`.
fn passing<'a>(connection: impl Iterator<Item = &'a [u8]>) -> impl Fn(&str) -> bool {
    let options = connection.flat_map(|it| it.split(|byte| *byte == b',')).map(<[u8]>::trim_ascii);
    // A set, because a client chooses how many there are of both. The usual option never crosses.
    let named: BTreeSet<Vec<u8>> =
        options.filter(|it| *it != b"keep-alive").map(<[u8]>::to_ascii_lowercase).collect();
    move |name| crosses(name) && !named.contains(name.as_bytes())
}

/// The text of a header that may come at most once.
pub fn single(headers: &HeaderMap, name: HeaderName) -> Result<Option<&str>, Problem> {
    let mut values = headers.get_all(&name).iter();
    let Some(value) = values.next() else { return Ok(None) };
    if values.next().is_some() {
        return Err(invalid(format!("the header {name} may come only once")));
    }
    value.to_str().map(Some).map_err(|_| invalid(format!("the header {name} is not ASCII")))
}

pub fn key(headers: &HeaderMap) -> Result<Option<CallKey>, Problem> {
    let key = single(headers, IDEMPOTENCY_KEY)?.map(CallKey::from_header);
    key.transpose().map_err(|error| invalid(format!("bad Idempotency-Key: {error}")))
}

pub fn timeout(headers: &HeaderMap) -> Result<Option<Duration>, Problem> {
    match single(headers, TIMEOUT_MS)?.map(whole_number) {
        None => Ok(None),
        Some(Some(ms @ 1..)) => Ok(Some(Duration::from_millis(ms).min(TIMEOUT_MAX.0))),
        Some(_) => Err(invalid("Torpor-Timeout-Ms must be a positive integer")),
    }
}

/// The host that a request is for, with its port if it has one.
pub fn authority(head: &Parts) -> Result<&str, Problem> {
    let in_target = head.uri.authority().map(http::uri::Authority::as_str);
    match (in_target, single(&head.headers, HOST)?) {
        (Some(authority), Some(host))
            if head.version == Version::HTTP_2 && !authority.eq_ignore_ascii_case(host) =>
        {
            Err(invalid("the header host differs from :authority"))
        }
        (Some(authority), _) | (None, Some(authority)) => Ok(authority),
        (None, None) => Err(invalid("the header host is missing")),
    }
}

/// Only digits: no sign and no space. A number too large for the type counts as its largest.
pub fn whole_number(text: &str) -> Option<u64> {
    let is_number = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    is_number.then(|| text.parse().unwrap_or(u64::MAX))
}
