//! The trailers of a whole body. They travel, and are recorded, among its headers, under a name that no
//! client or server can send.

use http::header::{TE, TRAILER};
use http::request::Parts;
use http::{HeaderMap, Version};
use torpor_model::call::{Headers, header};
use torpor_model::limits::{HEADER_BYTES_MAX, HEADERS_MAX};
use torpor_model::{Problem, Size};

use crate::{Answer, invalid, reply};

/// Never empty. Those of an answer are among its extensions.
#[derive(Clone)]
pub struct Trailers(pub HeaderMap);

/// They count toward the limits of the head.
pub fn attach(headers: &mut Headers, trailers: &Headers) -> Result<(), Problem> {
    if trailers.is_empty() {
        return Ok(());
    }
    let lines = Vec::from_iter(trailers.iter().map(|(name, it)| [name.as_bytes(), it].join(&b':')));
    *headers = headers.iter().chain(lines.iter().map(|it| (header::TRAILER, &it[..]))).collect();
    if headers.fit_a_head() {
        return Ok(());
    }
    let limit = Size(HEADER_BYTES_MAX as u64);
    Err(invalid(format!(
        "the headers and trailers are over the limit of {limit}, or there are over {HEADERS_MAX}"
    )))
}

pub fn detach(headers: &mut Headers) -> Option<Trailers> {
    headers.get(header::TRAILER)?;
    let trailers = Headers::from_iter(headers.get_all(header::TRAILER).filter_map(|line| {
        let colon = line.iter().position(|byte| *byte == b':')?;
        Some((str::from_utf8(&line[..colon]).ok()?.to_ascii_lowercase(), &line[colon + 1..]))
    }));
    headers.retain(|name| name != header::TRAILER);
    reply::trailers(&trailers).map(Trailers)
}

/// Takes an answer's, and names them in its head. None if the client of `request` cannot get them.
pub fn announce(answer: &mut Answer, request: &Parts) -> Option<Trailers> {
    let trailers: Trailers = answer.extensions_mut().remove()?;
    if request.version == Version::HTTP_2 {
        return Some(trailers);
    }
    let lines = request.headers.get_all(TE).iter().filter(|_| request.version == Version::HTTP_11);
    let mut options = lines.flat_map(|it| it.as_bytes().split(|byte| *byte == b','));
    options.find(|it| it.trim_ascii().eq_ignore_ascii_case(b"trailers"))?;
    for name in trailers.0.keys() {
        answer.headers_mut().append(TRAILER, name.clone().into());
    }
    Some(trailers)
}
