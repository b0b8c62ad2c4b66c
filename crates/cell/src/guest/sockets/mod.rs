//! `wasi:sockets` 0.2: lookups and outbound TCP, which the node does for the guest.
//!
//! All the rules of the interface are here, for both ways in which guests run. [`component`] and
//! `direct/sockets.rs` only pass values. The host holds no socket, and nothing listens or uses UDP.

pub(super) mod component;
mod lookup;
mod tcp;

use std::fmt::Display;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use tokio::sync::oneshot;
use torpor_model::host_call::socket::SocketCall;
use torpor_model::host_call::{HostCall, HostFailure, HostReply, NetworkFailure};
pub(super) use wasmtime_wasi::p2::bindings::sockets::network::{
    ErrorCode, IpAddress, IpAddressFamily, IpSocketAddress, Ipv4SocketAddress, Ipv6SocketAddress,
};
pub(super) use wasmtime_wasi::p2::bindings::sockets::tcp::ShutdownType;

pub(super) use self::lookup::Lookup;
pub(super) use self::tcp::{Setting, Socket};
use super::Stream;
use super::host_link::HostLink;

pub(super) type Failable<T = ()> = Result<T, ErrorCode>;

pub(super) fn deny_udp(link: &HostLink) -> ErrorCode {
    link.remark("denied: guests have no UDP");
    ErrorCode::AccessDenied
}

/// The cause of a failure goes to the log, as the guest's error has no room for it.
async fn ask(
    link: &HostLink,
    (call, target): (SocketCall, impl Display),
    stream: Option<&Arc<Stream>>,
) -> Failable<HostReply> {
    let is_lookup = matches!(call, SocketCall::Lookup(_));
    let (code, cause) = match link.call_within(HostCall::Socket(call), None, stream).await {
        Ok(reply) => return Ok(reply),
        Err(HostFailure::Denied(_)) => return Err(denial(is_lookup)),
        Err(HostFailure::Network(NetworkFailure::AddressProhibited, cause)) => {
            link.remark_on_closed(target, &cause);
            return Err(denial(is_lookup));
        }
        Err(HostFailure::Network(failure, cause)) => (from_network(failure), cause),
        Err(HostFailure::Problem(it)) if is_lookup => {
            (ErrorCode::TemporaryResolverFailure, it.to_string())
        }
        Err(HostFailure::Problem(it)) => (ErrorCode::NewSocketLimit, it.to_string()),
    };
    if link.has_remarks_to_spare() {
        let attempt = if is_lookup { "a lookup of" } else { "a connection to" };
        link.remark(format_args!("{attempt} {target} failed: {cause}"));
    }
    Err(code)
}

/// C libraries have no words for `access-denied` from a lookup.
fn denial(is_lookup: bool) -> ErrorCode {
    if is_lookup { ErrorCode::PermanentResolverFailure } else { ErrorCode::AccessDenied }
}

fn from_network(failure: NetworkFailure) -> ErrorCode {
    match failure {
        NetworkFailure::NameUnknown => ErrorCode::NameUnresolvable,
        NetworkFailure::ConnectionRefused => ErrorCode::ConnectionRefused,
        _ => ErrorCode::ConnectionReset,
    }
}

/// The result of a task that goes on while its guest computes or blocks.
enum Awaited<T> {
    Pending(oneshot::Receiver<Failable<T>>),
    Ready(Failable<T>),
}

impl<T> Awaited<T> {
    /// With the function that settles it.
    fn new() -> (Awaited<T>, impl FnOnce(&HostLink, Failable<T>)) {
        let (tell, told) = oneshot::channel();
        (Awaited::Pending(told), |link: &HostLink, result| {
            let _guest_moved_on = tell.send(result);
            link.answered.notify_one();
        })
    }

    fn poll(&mut self, waker: &Waker) -> Poll<()> {
        if let Awaited::Pending(told) = self {
            let result = std::task::ready!(Pin::new(told).poll(&mut Context::from_waker(waker)));
            *self = Awaited::Ready(result.unwrap_or(Err(ErrorCode::ConnectionAborted)));
        }
        Poll::Ready(())
    }

    fn get(&mut self) -> Failable<&mut T> {
        _ = self.poll(Waker::noop());
        match self {
            Awaited::Pending(_) => Err(ErrorCode::WouldBlock),
            Awaited::Ready(result) => result.as_mut().map_err(|code| *code),
        }
    }
}
