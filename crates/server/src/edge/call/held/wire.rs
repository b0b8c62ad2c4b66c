//! Writes a held connection's [`Outbox`] to its [`Outlet`], and gives it the time.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use tokio::time::{Sleep, sleep};
use torpor_grip::KeepAlive;
use torpor_grip::connection::{Outbox, State};

use super::outlet::Outlet;
use crate::sockets::Socket;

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
    pub async fn finish(self) {
        let Wire { socket, mut writer } = self;
        let (mailbox, mut is_sending) = (socket.mailbox.clone(), true);
        drop(socket);
        let mut flush = |outbox: &mut Outbox, context: &mut Context| {
            // The client may be blocked in a write, or may have shut only its own side.
            is_sending = is_sending && writer.outlet.poll_hang_up(context).is_pending();
            writer.pump(outbox, context);
            if outbox.state().is_over() {
                Poll::Ready(outbox.state().clone())
            } else {
                Poll::Pending
            }
        };
        match poll_fn(|context| mailbox.watch(context, &mut flush)).await {
            State::Closed(_) => writer.outlet.end().await,
            State::Broken(Some(_)) => writer.outlet.reset(),
            // A client that has shut only its own side still gets what the kernel has.
            _ => {}
        }
    }
}

impl<O: Outlet> Writer<O> {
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
