//! The two HTTP listeners, for calls and for control. They parse and render, and decide nothing.

mod activity;
mod arrival;
mod avoidance;
mod backlog;
mod body;
mod call;
mod catching_up;
mod client;
mod closing;
mod connection;
mod connection_table;
mod control;
mod delivery;
mod early_refusals;
mod eviction;
mod frames;
mod gathering;
mod headway;
mod hpack;
mod http2;
mod huffman;
mod incoming;
mod linger;
mod listener;
mod padding;
mod passing;
mod payload;
mod proxy_protocol;
mod reader;
mod resets;
mod roaming;
mod screen;
mod send_window;
mod small_frames;
mod streamed;
mod takeover;
#[cfg(test)]
mod tests;
mod tls;
mod transfer;
mod turns;
mod upload;
mod writer;

use http::request::Parts;
use torpor_http::{Answer, answer_of, headers, invalid, json_line, problem_answer, reply};
use torpor_model::call::Reply;
use torpor_model::{Instant, Problem};

use self::arrival::ArrivalTime;
use self::body::Body;
pub(crate) use self::call::{
    AwaitedBodies, CallEdge, Caller, Debts, Holding, Lobby, OwnRows, SEAT_BYTES, Timeouts,
};
use self::client::Client;
pub(crate) use self::client::Proxies;
use self::connection_table::ConnectionSlot;
pub(crate) use self::connection_table::{ConnectionTable, Crowd};
pub(crate) use self::control::{ControlEdge, Health, LOG_LINES_MAX, Watched};
use self::early_refusals::Summary;
pub(crate) use self::listener::Listener;
use self::passing::Origin;
pub(crate) use self::passing::{History, Passed};
pub(crate) use self::tls::{Certificates, Stored, check_files as check_certificate_files};

pub(crate) trait Edge: Send + Sync + 'static {
    /// A request's task and its stream, from its head until its answer is written.
    const TASK_BYTES: usize = 12 << 10;
    /// Whether it counts the memory of its open requests. Otherwise their connections do.
    const CLAIMS_REQUESTS: bool = false;
    /// The most that an answer's body can have without a claim. Its connection counts that.
    const UNCLAIMED_BYTES_MAX: usize = 1 << 20;

    /// The future is dropped if the client hangs up.
    fn answer(
        &self,
        head: &Parts,
        body: &mut Body,
        slot: &ConnectionSlot,
    ) -> impl Future<Output = Answer> + Send;

    /// The answer to a request that is turned away unread.
    fn refuse(&self, head: &Parts, problem: Problem) -> Answer;

    /// While its thread refuses calls, each HTTP/2 request is offered here first. It goes no further if this replies.
    fn refuse_early(&self, _: &Summary, _: ArrivalTime, _now: Instant) -> Option<Reply> {
        None
    }
}
