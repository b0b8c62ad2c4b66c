//! A cell host's end of the shared memory. Its socket then serves only to show that the node lives.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use super::{Bell, Direction, Ear, Incoming, Outgoing, Reader, Region, Wire, Writer};

pub(crate) struct Rings {
    socket: UnixStream,
    region: Arc<Region>,
    orders: Reader,
    reports: Writer,
    incoming: Incoming,
    outgoing: Outgoing,
    ear: Ear,
    bells: Vec<Bell>,
}

/// A host that is busy is not rung.
struct Asleep<'a>(&'a Reader);

impl Drop for Asleep<'_> {
    fn drop(&mut self) {
        self.0.set_sleeping(false);
    }
}

impl Rings {
    pub fn open(wire: Wire) -> io::Result<Rings> {
        let mut files = wire.files.into_iter();
        let mut file = || files.next().ok_or_else(|| io::Error::other("the node gave no rings"));
        let (region, ear) = (Arc::new(Region::map(file()?)?), Bell(file()?).ear()?);
        Ok(Rings {
            socket: wire.socket,
            orders: Reader::new(region.clone(), Direction::Orders),
            reports: Writer::new(region.clone(), Direction::Reports),
            region,
            incoming: Incoming::default(),
            outgoing: Outgoing::default(),
            ear,
            bells: files.map(Bell).collect(),
        })
    }

    pub async fn say_ready(&mut self) -> io::Result<()> {
        let mut ready = Outgoing::default();
        ready.push(&());
        self.socket.write_all(ready.unsent()).await
    }

    pub fn queue(&mut self, message: &impl Serialize) {
        self.outgoing.push(message);
    }

    pub fn unsent_bytes(&self) -> usize {
        self.outgoing.unsent().len()
    }

    /// Writes as much as fits.
    pub fn send_now(&mut self) {
        if self.unsent_bytes() > 0 {
            let (sent, must_wake) = self.reports.write(self.outgoing.unsent());
            self.outgoing.advance(sent);
            self.wake_node(must_wake);
        }
    }

    /// Safe to cancel. The node's exit is an error of kind `UnexpectedEof`.
    pub async fn next<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            if let Some(message) = self.incoming.take()? {
                return Ok(message);
            }
            self.send_now();
            if self.region.has_unread(Direction::Orders) {
                let must_wake = self.orders.read(&mut self.incoming.0);
                self.wake_node(must_wake);
                continue;
            }
            self.orders.set_sleeping(true);
            let _asleep = Asleep(&self.orders);
            if !self.region.has_unread(Direction::Orders) {
                tokio::select! {
                    biased;
                    () = self.ear.wait() => {}
                    _ = self.socket.read_u8() => return Err(ErrorKind::UnexpectedEof.into()),
                }
            }
        }
    }

    fn wake_node(&self, must_wake: bool) {
        if must_wake {
            self.bells[self.region.bell()].ring();
        }
    }
}
