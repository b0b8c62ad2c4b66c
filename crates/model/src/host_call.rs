//! What a running guest asks of its node, and what it is answered.
//!
//! A cell host decides nothing and holds no grant. It passes each host call to its node, whose core
//! checks the activation lease, the grant and the bounds.

pub mod socket;

use std::error::Error;
use std::net::IpAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use self::socket::SocketCall;
use crate::activation::ActivationId;
use crate::call::{Reply, Request, Response};
use crate::channel::Item;
use crate::key_value::{KeyValueCall, KeyValueReply};
use crate::logs::Output;
use crate::{MachineTime, Name, Problem};

/// The host calls that one activation may have unanswered. Further ones wait in its host.
pub const HOST_CALLS_AT_ONCE_MAX: usize = 16;
/// The same, with those whose answers are still streaming. Further ones are refused.
pub const OPEN_HOST_CALLS_MAX: usize = 256;
/// The host calls that one activation may make in all.
pub const HOST_CALLS_MAX: u32 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HostCallId {
    pub activation: ActivationId,
    /// Counts the activation's host calls from 0.
    pub number: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromGuest {
    /// Gets one answer, unless the activation ends first.
    Call(HostCallId, HostCall),
    /// May come after the activation has finished.
    Output(Box<Output>),
    /// The guest no longer waits for this request. It still gets its one answer.
    Abandoned(HostCallId),
}

/// One variant for each capability.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostCall {
    Outbound(Outbound),
    Service(ServiceCall),
    KeyValue(KeyValueCall),
    Socket(SocketCall),
    /// To the channels of the guest's own service.
    Publish(Vec<Item>),
}

/// A host call that leaves the cluster. The core treats them all alike.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Egress {
    Request(Outbound),
    Socket(SocketCall),
}

/// A request to a server outside the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outbound {
    pub request: Request,
    pub connect_timeout: Option<Duration>,
    pub first_byte_timeout: Option<Duration>,
    pub between_bytes_timeout: Option<Duration>,
}

/// A call to another service of the guest's tenant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceCall {
    pub service: Name,
    pub request: Request,
    /// The caller's own deadline caps it.
    pub timeout: Option<Duration>,
}

pub type HostResult = Result<HostReply, HostFailure>;

/// Each has the variant of its call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostReply {
    Outbound(Response),
    /// The guest's host makes the last check, with [`Reply::fenced`].
    Service {
        reply: Reply,
        valid_until: MachineTime,
    },
    KeyValue(KeyValueReply),
    /// A server's answer that is no success, and came before the request was all sent. The rest never is.
    Early(Response),
    /// A server's answer whose body follows in frames.
    Head(Response),
    /// Those of a name that are open to the guest.
    Addresses(Vec<IpAddr>),
    /// Frames follow, as after a head.
    Connected,
    /// Both directions of a connection have ended. The guest gets this as its last frame.
    Closed,
    /// To so many sockets.
    Published(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostFailure {
    /// The revision has no grant for this. The text says which grant is missing.
    Denied(String),
    Problem(Problem),
    /// The text is for the service's log. It is empty if the failure says all that is known.
    Network(NetworkFailure, String),
}

impl From<Problem> for HostFailure {
    fn from(problem: Problem) -> Self {
        HostFailure::Problem(problem)
    }
}

impl From<NetworkFailure> for HostFailure {
    fn from(failure: NetworkFailure) -> Self {
        HostFailure::Network(failure, String::new())
    }
}

/// How a granted outbound request, lookup or connection can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NetworkFailure {
    NameUnknown,
    /// The name stands only for addresses that the operator has not opened to guests.
    AddressProhibited,
    ConnectionRefused,
    ConnectTimeout,
    Certificate,
    Tls,
    /// A new connection was closed before anything was written to it.
    ClosedAtOnce,
    /// From here on, the server may have acted.
    ResponseTimeout,
    /// The connection ended, or the server did not speak HTTP.
    ResponseIncomplete,
    ResponseTooLarge,
    ResponseHeadTooLarge,
    /// A transfer coding other than `chunked`.
    ResponseCoded,
    /// With these two, the server has not got all of the request.
    RequestTimeout,
    RequestCut,
    /// The server answered with a redirect to a name that only the guest may choose.
    RedirectProhibited,
}

impl NetworkFailure {
    /// With the deepest cause of `error`, which may quote a server, and so is cut short.
    pub fn because(self, error: &(dyn Error + 'static)) -> HostFailure {
        const CAUSE_BYTES_MAX: usize = 512;
        let deepest = std::iter::successors(Some(error), |&it| it.source()).last();
        let mut cause = deepest.unwrap_or(error).to_string();
        cause.truncate(cause.floor_char_boundary(CAUSE_BYTES_MAX));
        HostFailure::Network(self, cause)
    }
}
