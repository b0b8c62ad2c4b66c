//! A guest's TCP connection. The node holds the socket, and each direction is a stream.
//!
//! Each write to the socket is checked against a fence. A connection that its guest has not closed ends
//! with a reset, so the kernel drops what it has not sent, and the server sees no clean end.

use std::future::poll_fn;
use std::io;
use std::net::Shutdown;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use socket2::SockRef;
use tokio::net::TcpStream;
use torpor_cell::now;
use torpor_core::event::{Event, Port};
use torpor_fair::{Budget, Limit, Permit};
use torpor_model::call::Headers;
use torpor_model::host_call::{HostCallId, HostReply};
use torpor_model::stream::{PIECE_BYTES_MAX, Piece, Reader, Writer};
use torpor_model::{Instant, Name, Problem};

use super::stream::{Coupling, both_ways};
use super::transport::{GentleClose, Transport, unless_blocked};
use crate::driver::{End, Inputs};

/// Tells the guest that it is connected, and returns once both directions have ended.
pub(super) async fn relay(
    (transport, permit): (Transport, Arc<Permit>),
    (id, inputs): (HostCallId, &Inputs),
    (tenant, budget): (&Name, &Budget),
    fence: Instant,
) -> io::Result<()> {
    SockRef::from(&*transport.0).set_linger(Some(Duration::ZERO))?;
    let end = inputs.open_end(Port::Server(id));
    end.0.reader(|it| it.begin_outbound(Bytes::new(), None, fence));
    inputs.post(Event::Outbound { id, result: Ok(HostReply::Connected) });
    let (relay, mut _close) = (Relay { socket: &transport.0, end: &end.0, tenant, budget }, None);
    let upload = async {
        relay.upload().await?;
        transport.delivered(true).await?;
        _close = Some(GentleClose::new(transport.clone(), permit));
        end.0.reader(Reader::confirm_end);
        Ok(())
    };
    both_ways(&end.0, upload, relay.download(), Coupling::Apart).await
}

struct Relay<'a> {
    socket: &'a TcpStream,
    end: &'a End,
    tenant: &'a Name,
    budget: &'a Budget,
}

impl Relay<'_> {
    async fn upload(&self) -> io::Result<()> {
        let mut window = self.budget.open(Some(self.tenant.clone()));
        let mut read =
            |it: &mut Reader| it.read(now(), |bytes| window.try_grow_to(bytes, Limit::Share));
        while let Piece::Data(mut bytes) = poll_fn(|it| self.poll_reader(it, &mut read)).await? {
            while !bytes.is_empty() {
                self.socket.writable().await?;
                poll_fn(|context| self.poll_reader(context, |it| it.check_fence(now()))).await?;
                bytes.advance(unless_blocked(self.socket.try_write(&bytes))?.unwrap_or(0));
            }
        }
        let socket = SockRef::from(self.socket);
        socket.set_linger(None)?;
        socket.shutdown(Shutdown::Write)
    }

    /// Reads from the server only while the guest has given credit.
    async fn download(&self) -> io::Result<Headers> {
        loop {
            self.end.writer_is(Writer::has_credit).await;
            self.socket.readable().await?;
            let mut bytes = Vec::with_capacity(PIECE_BYTES_MAX);
            match unless_blocked(self.socket.try_read_buf(&mut bytes))? {
                None => {}
                Some(0) => return Ok(Headers::default()),
                Some(_) => {
                    bytes.shrink_to_fit();
                    self.end.write(bytes.into(), self.tenant, self.budget).await;
                }
            }
        }
    }

    fn poll_reader<T>(
        &self,
        context: &Context,
        work: impl FnOnce(&mut Reader) -> Poll<Result<T, Problem>>,
    ) -> Poll<io::Result<T>> {
        let result = ready!(self.end.poll_reader(context, work));
        Poll::Ready(result.and_then(Result::ok).ok_or(io::ErrorKind::ConnectionAborted.into()))
    }
}
