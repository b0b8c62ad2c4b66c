//! Writes a held connection's [`Outbox`] to its [`Outlet`], and gives it the time.

use std::future::{pending, poll_fn};
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::time::{Sleep, sleep};
use torpor_grip::KeepAlive;
use torpor_grip::connection::{Outbox, PATIENCE, State};

use super::outlet::Outlet;
use crate::edge::ConnectionTable;
use crate::edge::delivery::Delivery;
use crate::sockets::{Mailbox, Socket};

/// For a client that takes no byte. Twice this, and the spread of the closes, fit in the default `stop_timeout`.
const PATIENCE_IN_A_STOP: Duration = Duration::from_secs(5);

pub(super) struct Wire<O> {
    pub socket: Socket,
    pub writer: Writer<O>,
}

pub(super) struct Writer<O> {
    pub outlet: O,
    timer: Pin<Box<Sleep>>,
    is_flushed: bool,
}

impl<O: Outlet> Wire<O> {
    pub fn new(outlet: O, socket: Socket, keep_alive: Option<KeepAlive>) -> Wire<O> {
        socket.mailbox.with(|outbox| outbox.set_keep_alive(keep_alive));
        let timer = Box::pin(sleep(Duration::ZERO));
        Wire { socket, writer: Writer { outlet, timer, is_flushed: true } }
    }

    pub fn set_keep_alive(&mut self, keep_alive: &KeepAlive) {
        if self.socket.mailbox.with(|outbox| outbox.set_keep_alive(Some(keep_alive.clone()))) {
            self.writer.timer.as_mut().reset(Instant::now().into());
        }
    }

    /// Writes what it can, and then shows `look` what is left.
    pub fn pump<T>(&mut self, context: &mut Context, look: impl FnOnce(&mut Outbox) -> T) -> T {
        self.socket.mailbox.watch(context, |outbox, context| {
            self.writer.pump(outbox, context);
            look(outbox)
        })
    }

    /// For one that is no longer open. It counts as no subscriber while its client takes the rest.
    ///
    /// `owes_close` gets what the client still sends, if anything, and says whether to wait for its close frame.
    pub async fn finish(self, table: &ConnectionTable, owes_close: impl FnMut(&mut [u8]) -> bool) {
        let Wire { socket, mut writer } = self;
        let (mailbox, own_socket) = (socket.mailbox.clone(), writer.outlet.own_socket());
        drop(socket);
        let undelivered = || {
            let unwritten = mailbox.with(|it| it.unwritten().map(Bytes::len).sum::<usize>());
            (unwritten, own_socket.map(Delivery::of))
        };
        let stalled_in_a_stop = async {
            table.closing.begun().await;
            loop {
                let before = undelivered();
                sleep(PATIENCE_IN_A_STOP).await;
                if undelivered() == before {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            () = writer.see_off(&mailbox, table, owes_close) => {}
            () = stalled_in_a_stop => mailbox.with(|outbox| outbox.broke()),
        }
        // A client that has shut only its own side still gets what the kernel has.
        if mailbox.with(|outbox| matches!(outbox.state(), State::Broken(Some(_)))) {
            writer.outlet.reset();
        }
    }
}

impl<O: Outlet> Writer<O> {
    async fn see_off(
        &mut self,
        mailbox: &Mailbox,
        table: &ConnectionTable,
        mut owes_close: impl FnMut(&mut [u8]) -> bool,
    ) {
        let mut is_sending = true;
        // The client may be blocked in a write, or may have shut only its own side.
        let mut poll_farewell = |outlet: &mut O, context: &mut Context| {
            is_sending =
                is_sending && outlet.poll_hang_up(context, |it| _ = owes_close(it)).is_pending();
            if is_sending && owes_close(&mut []) { Poll::Pending } else { Poll::Ready(()) }
        };
        let mut flush = |outbox: &mut Outbox, context: &mut Context| {
            _ = poll_farewell(&mut self.outlet, context);
            self.pump(outbox, context);
            match outbox.state() {
                State::Closed(_) => Poll::Ready(true),
                State::Broken(_) => Poll::Ready(false),
                State::Open | State::Flushing(_) => Poll::Pending,
            }
        };
        if !poll_fn(|context| mailbox.watch(context, &mut flush)).await {
            return;
        }
        // Calls wait for an upgrade.
        let upgrade = async {
            table.closing.begun().await;
            if !table.passing.has_begun() {
                pending().await
            }
        };
        // A proxy takes all at once, and hangs up when the node does. Only the close frame shows that its client has all.
        tokio::select! {
            () = poll_fn(|context| poll_farewell(&mut self.outlet, context)) => {}
            () = sleep(PATIENCE) => {}
            () = upgrade => {}
        }
        self.outlet.end().await
    }

    fn pump(&mut self, outbox: &mut Outbox, context: &mut Context) {
        while !outbox.state().is_over() {
            match self.poll_write(outbox, context) {
                Poll::Ready(Ok(())) => outbox.flushed(),
                Poll::Ready(Err(_)) => outbox.broke(),
                Poll::Pending => outbox.blocked(Instant::now()),
            }
            if self.timer.as_mut().poll(context).is_pending() {
                return;
            }
            self.timer.as_mut().reset(outbox.tick(Instant::now()).into());
        }
    }

    fn poll_write(&mut self, outbox: &mut Outbox, context: &mut Context) -> Poll<io::Result<()>> {
        while outbox.unwritten().len() > 0 {
            match ready!(self.outlet.poll_write(context, outbox))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                bytes => outbox.wrote(bytes, Instant::now()),
            }
            self.is_flushed = false;
        }
        if !self.is_flushed {
            ready!(self.outlet.poll_flush(context))?;
            self.is_flushed = true;
        }
        Poll::Ready(Ok(()))
    }
}
