//! A guest's TCP connection. The node holds the socket, and each direction is a stream.
//!
//! A connection that its guest has not closed ends with a reset.

use std::future::poll_fn;
use std::io;
use std::task::{Context, Poll, ready};

use tokio::io::AsyncWriteExt;
use torpor_cell::now;
use torpor_core::event::Event;
use torpor_fair::{Budget, Limit};
use torpor_model::call::Headers;
use torpor_model::host_call::{HostCallId, HostReply};
use torpor_model::stream::{Piece, Reader};
use torpor_model::{Name, Problem};

use super::closing::Closer;
use super::stream::{Coupling, both_ways};
use super::transport::Transport;
use crate::driver::{End, Inputs};

/// Tells the guest that it is connected, and returns once both directions have ended.
pub(super) async fn relay(
    (transport, closer): (Transport, &Closer<'_>),
    (id, inputs): (HostCallId, &Inputs),
    (tenant, budget): (&Name, &Budget),
    end: &End,
) -> io::Result<()> {
    transport.reset_at_close(true)?;
    inputs.post(Event::Outbound { id, result: Ok(HostReply::Connected) });
    let (relay, mut _close) = (Relay { transport: &transport, end, tenant, budget }, None);
    let upload = async {
        let has_written = relay.upload().await?;
        transport.delivered(true).await?;
        _close = has_written.then(|| closer.gently(transport.clone()));
        end.reader(Reader::confirm_end);
        Ok(())
    };
    tokio::select! {
        ended = both_ways(end, upload, relay.download(), Coupling::Apart) => ended,
        never = transport.watch_progress(|| end.greet()) => match never {},
    }
}

struct Relay<'a> {
    transport: &'a Transport,
    end: &'a End,
    tenant: &'a Name,
    budget: &'a Budget,
}

impl Relay<'_> {
    /// Says whether there was anything.
    async fn upload(&self) -> io::Result<bool> {
        let mut window = self.budget.open(Some(self.tenant.clone()));
        let mut read =
            |it: &mut Reader| it.read(now(), |bytes| window.try_grow_to(bytes, Limit::Spare));
        let (mut transport, mut has_written) = (self.transport.clone(), false);
        while let Piece::Data(bytes) = poll_fn(|it| self.poll_reader(it, &mut read)).await? {
            transport.write_all(&bytes).await?;
            has_written = true;
        }
        transport.shutdown().await?;
        transport.reset_at_close(false).map(|()| has_written)
    }

    /// Reads from the server only what the guest has given credit for.
    async fn download(&self) -> io::Result<Headers> {
        loop {
            let credit = self.end.credit().await.ok_or(io::ErrorKind::ConnectionAborted)?;
            let bytes = self.transport.read_piece(credit).await?;
            if bytes.is_empty() {
                return Ok(Headers::default());
            }
            self.end.write(bytes.into(), self.tenant, self.budget).await;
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
