//! A cell host's end of the shared memory. Its socket then serves only to show that the node lives.

use std::io;
use std::sync::Arc;
use std::task::Context;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use super::record::PIECE_BYTES;
use super::ring::RING_BYTES;
use super::{
    Direction, EventFd, EventFdListener, Inbox, Message, Outbox, Outgoing, Progress, Reader,
    Record, Region, Wire, Writer,
};

/// Guests get their turns after this many pieces have been written, however fast the node reads.
const PIECES_AT_ONCE: usize = RING_BYTES / PIECE_BYTES;

pub(crate) struct Rings {
    region: Arc<Region>,
    orders: Reader,
    inbox: Inbox,
    pub outbox: Outbox<Record>,
    listener: EventFdListener,
    event_fds: Vec<EventFd>,
}

/// While this lives, the node signals the host for each batch of orders.
pub(crate) struct Asleep<'a>(&'a Rings);

impl Asleep<'_> {
    /// If not, the node's next signal wakes the task.
    pub fn is_woken(&self, context: &mut Context) -> bool {
        self.0.listener.take_signal(context) || self.0.has_orders()
    }
}

impl Drop for Asleep<'_> {
    fn drop(&mut self) {
        self.0.orders.set_sleeping(false);
    }
}

pub(crate) struct Lifeline(UnixStream);

impl Lifeline {
    /// Tells the node that the host is ready, and ends the process once the node has hung up.
    pub async fn hold(mut self) {
        if self.0.write_all(Outgoing::of(&()).unsent()).await.is_ok() {
            let _hung_up = self.0.read_u8().await;
        }
        std::process::exit(0);
    }
}

impl Rings {
    pub fn open(wire: Wire) -> io::Result<(Rings, Lifeline)> {
        let mut files = wire.files.into_iter();
        let mut file = || files.next().ok_or_else(|| io::Error::other("the node gave no rings"));
        let (region, listener) = (Arc::new(Region::map(file()?)?), EventFd(file()?).listen()?);
        let rings = Rings {
            orders: Reader::new(region.clone(), Direction::Orders),
            outbox: Outbox::new(Writer::new(region.clone(), Direction::Reports)),
            region,
            inbox: Inbox::default(),
            listener,
            event_fds: files.map(EventFd).collect(),
        };
        Ok((rings, Lifeline(wire.socket)))
    }

    /// Says whether more could be written at once.
    pub fn send_now(&mut self) -> bool {
        for _ in 0..PIECES_AT_ONCE {
            let (progress, must_wake) = self.outbox.send();
            self.wake_node(must_wake);
            if progress != Progress::MoreToSend {
                return false;
            }
        }
        true
    }

    pub fn has_orders(&self) -> bool {
        self.region.has_unread(Direction::Orders)
    }

    /// The orders that are there by now can be had from [`next`](Rings::next).
    pub fn receive(&mut self) {
        self.orders.look();
    }

    pub fn next<T: Message>(&mut self) -> io::Result<Option<T>> {
        let order = self.inbox.take(&mut self.orders)?;
        let must_wake = order.is_none() && self.orders.release();
        self.wake_node(must_wake);
        Ok(order)
    }

    pub fn sleep(&self, has_room: bool) -> Asleep<'_> {
        self.region.set_has_room(has_room);
        self.orders.set_sleeping(true);
        Asleep(self)
    }

    fn wake_node(&self, must_wake: bool) {
        if must_wake {
            self.event_fds[self.region.event_fd()].signal();
        }
    }
}
