//! The rules for HTTP requests and answers. Nothing here does I/O.
//!
//! The listeners, a guest's calls to services and its outbound requests all go by these, so that a
//! message reads the same whichever way it comes.

pub mod cookies;
pub mod headers;
pub mod parse;
pub mod redirects;
pub mod reply;
pub mod stores;
pub mod trailers;

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{HeaderValue, StatusCode};
use torpor_model::{Code, Problem};

pub type Answer = http::Response<Bytes>;

pub fn invalid(detail: impl std::fmt::Display) -> Problem {
    Code::InvalidRequest.because(detail)
}

pub fn answer_of(status: StatusCode, content_type: &'static str, body: impl Into<Bytes>) -> Answer {
    let mut answer = Answer::new(body.into());
    *answer.status_mut() = status;
    answer.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    answer
}

pub fn json_line(value: &impl serde::Serialize) -> Vec<u8> {
    let mut json = serde_json::to_vec(value).expect("our types encode");
    json.push(b'\n');
    json
}

pub fn problem_answer(problem: &Problem, invites_retry: bool) -> Answer {
    let status = StatusCode::from_u16(problem.code.status()).expect("every code has a status");
    let mut answer = answer_of(status, "application/problem+json", json_line(problem));
    if invites_retry {
        answer.headers_mut().insert(http::header::RETRY_AFTER, HeaderValue::from_static("1"));
    }
    answer
}
