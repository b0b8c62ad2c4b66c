//! The two HTTP listeners, for calls and for control. They parse and render, and decide nothing.

mod body;
mod call;
mod client;
mod closing;
mod connection;
mod control;
mod linger;
mod listener;
mod outlet;
mod proxy_protocol;
#[cfg(test)]
mod tests;
mod tls;

#[cfg(test)]
use bytes::Bytes;
#[cfg(test)]
use http::StatusCode;
use http::request::Parts;
use torpor_messages::{Answer, answer_of, headers, invalid, json_line, problem_answer, reply};
use torpor_model::Problem;

use self::body::Body;
pub(crate) use self::call::CallEdge;
use self::client::Client;
pub(crate) use self::client::Proxies;
pub(crate) use self::control::{ControlEdge, Health, Watched};
use self::listener::Occupant;
pub(crate) use self::listener::{Listener, Occupancy};
pub(crate) use self::tls::Certificates;
pub(crate) use torpor_messages::headers::{HEADERS_PARSED_MAX, strip as strip_hop_headers};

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
