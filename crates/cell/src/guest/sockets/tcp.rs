//! The states of a TCP socket, which can only connect.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::task::{Poll, Waker};

use tokio::task::AbortHandle;
use torpor_model::host_call::socket::SocketCall;

use super::{Awaited, ErrorCode, Failable, IpAddressFamily, IpSocketAddress, ShutdownType, ask};
use crate::guest::Stream;
use crate::guest::host_link::HostLink;
use crate::guest::sending::{self, Sending};

const SECOND_NS: u64 = 1_000_000_000;
/// Linux's, in the order of [`Setting`].
const DEFAULTS: [u64; 7] = [0, 7200 * SECOND_NS, 75 * SECOND_NS, 9, 64, 128 << 10, 16 << 10];

/// Drivers fail if they cannot set these. They are remembered, and change nothing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::guest) enum Setting {
    KeepAlive,
    IdleTime,
    Interval,
    Count,
    HopLimit,
    ReceiveBuffer,
    SendBuffer,
}

pub(in crate::guest) struct Socket {
    link: Arc<HostLink>,
    pub family: IpAddressFamily,
    settings: [u64; DEFAULTS.len()],
    state: State,
}

enum State {
    Unbound,
    Connecting(SocketAddr, Awaited<Arc<Stream>>, AbortHandle),
    Connected(SocketAddr, Arc<Stream>),
    Closed,
}

impl Socket {
    pub fn new(link: &Arc<HostLink>, family: IpAddressFamily) -> Socket {
        Socket { link: link.clone(), family, settings: DEFAULTS, state: State::Unbound }
    }

    pub fn start_connect(&mut self, to: IpSocketAddress) -> Failable {
        let (State::Unbound, to) = (&self.state, SocketAddr::from(to)) else {
            return Err(self.wrong_state());
        };
        let (ip, is_ipv4) = (to.ip(), self.family == IpAddressFamily::Ipv4);
        let is_plain = !ip.is_unspecified() && !ip.is_multicast() && ip == ip.to_canonical();
        if !is_plain || to.is_ipv4() != is_ipv4 || to.port() == 0 {
            return Err(ErrorCode::InvalidArgument);
        }
        let (connected, attempt) = connect(&self.link, to);
        self.state = State::Connecting(to, connected, attempt);
        Ok(())
    }

    /// Gives the stream for both directions.
    pub fn finish_connect(&mut self) -> Failable<Arc<Stream>> {
        let State::Connecting(to, connected, _) = &mut self.state else {
            return Err(ErrorCode::NotInProgress);
        };
        let stream = connected.get().cloned();
        match &stream {
            Ok(stream) => self.state = State::Connected(*to, stream.clone()),
            Err(ErrorCode::WouldBlock) => {}
            Err(_) => self.state = State::Closed,
        }
        stream
    }

    pub fn poll(&mut self, waker: &Waker) -> Poll<()> {
        match &mut self.state {
            State::Connecting(_, connected, _) => connected.poll(waker),
            _ => Poll::Ready(()),
        }
    }

    /// For binding and for listening.
    pub fn deny_serving(&self) -> Failable {
        self.link.remark("denied: a guest's socket can connect, but neither bind nor listen");
        Err(ErrorCode::AccessDenied)
    }

    /// The unspecified one, so that it says nothing about the node.
    pub fn local_address(&self) -> Failable<IpSocketAddress> {
        Ok(match self.remote_address()? {
            IpSocketAddress::Ipv4(_) => SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)).into(),
            IpSocketAddress::Ipv6(_) => SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0)).into(),
        })
    }

    pub fn remote_address(&self) -> Failable<IpSocketAddress> {
        let State::Connected(to, _) = self.state else { return Err(ErrorCode::InvalidState) };
        Ok(to.into())
    }

    pub fn shutdown(&self, directions: ShutdownType) -> Failable {
        let State::Connected(_, stream) = &self.state else { return Err(ErrorCode::InvalidState) };
        if directions != ShutdownType::Send {
            stream.stop_reading();
        }
        if directions != ShutdownType::Receive {
            stream.end(Ok(Default::default()));
        }
        Ok(())
    }

    pub fn get(&self, setting: Setting) -> u64 {
        self.settings[setting as usize]
    }

    pub fn set(&mut self, setting: Setting, value: impl Into<u64>) -> Failable {
        match value.into() {
            0 if setting != Setting::KeepAlive => return Err(ErrorCode::InvalidArgument),
            value => self.settings[setting as usize] = value,
        }
        Ok(())
    }

    /// Only its guest does this. One that goes with a failed guest's store must not end cleanly.
    pub fn close(self) {
        match self.state {
            State::Connecting(.., attempt) => attempt.abort(),
            State::Connected(_, stream) => _ = stream.leave(),
            State::Unbound | State::Closed => {}
        }
    }

    fn wrong_state(&self) -> ErrorCode {
        match self.state {
            State::Connecting(..) => ErrorCode::ConcurrencyConflict,
            _ => ErrorCode::InvalidState,
        }
    }
}

/// With a handle that calls the attempt off.
fn connect(link: &Arc<HostLink>, to: SocketAddr) -> (Awaited<Arc<Stream>>, AbortHandle) {
    let ((connected, settle), stream) = (Awaited::new(), Stream::for_connection(link));
    let work = {
        let (link, stream) = (link.clone(), stream.clone());
        async move {
            let reply = ask(&link, (SocketCall::Connect(to), to), Some(&stream)).await;
            let is_connected = reply.is_ok();
            settle(&link, reply.map(|_| stream.clone()));
            if is_connected {
                stream.open_window();
                sending::deliver(&link, &stream, to).await;
            }
        }
    };
    (connected, Sending::spawn(link, &stream, work))
}
