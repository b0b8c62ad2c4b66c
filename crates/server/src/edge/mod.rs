//! The two HTTP listeners, for calls and for control. They parse and render, and decide nothing.

mod body;
mod call;
mod client;
mod closing;
mod connection;
mod control;
mod headers;
mod linger;
mod listener;
mod outlet;
mod proxy_protocol;
mod reply;
#[cfg(test)]
mod tests;
mod tls;

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::request::Parts;
use http::{HeaderValue, StatusCode};
use torpor_model::{Code, Problem};

use self::body::Body;
pub(crate) use self::call::CallEdge;
use self::client::Client;
pub(crate) use self::client::Proxies;
pub(crate) use self::control::{ControlEdge, Health, Watched};
pub(crate) use self::headers::{HEADERS_PARSED_MAX, strip as strip_hop_headers};
use self::listener::Occupant;
pub(crate) use self::listener::{Listener, Occupancy};
pub(crate) use self::tls::Certificates;

type Answer = http::Response<Bytes>;

pub(crate) trait Edge: Send + Sync + 'static {
    /// The future is dropped if the client hangs up.
    fn answer(
        &self,
        head: &Parts,
        body: &mut Body,
        occupant: &Occupant,
    ) -> impl Future<Output = Answer> + Send;

    /// The answer to a request that is turned away unread.
    fn refuse(&self, head: &Parts, problem: Problem) -> Answer;
}

fn invalid(detail: impl std::fmt::Display) -> Problem {
    Code::InvalidRequest.because(detail)
}

fn answer_of(status: StatusCode, content_type: &'static str, body: impl Into<Bytes>) -> Answer {
    let mut answer = Answer::new(body.into());
    *answer.status_mut() = status;
    answer.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    answer
}

fn json_line(value: &impl serde::Serialize) -> Vec<u8> {
    let mut json = serde_json::to_vec(value).expect("our types encode");
    json.push(b'\n');
    json
}

fn problem_answer(problem: &Problem, invites_retry: bool) -> Answer {
    let status = StatusCode::from_u16(problem.code.status()).expect("every code has a status");
    let mut answer = answer_of(status, "application/problem+json", json_line(problem));
    if invites_retry {
        answer.headers_mut().insert(http::header::RETRY_AFTER, HeaderValue::from_static("1"));
    }
    answer
}
