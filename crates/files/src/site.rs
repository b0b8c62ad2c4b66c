//! A site's records as one call reads them: through its driver, which repairs those that it lacks.

use bytes::Bytes;
use torpor_model::call::Response;
use torpor_model::files::FileOrder;
use torpor_model::stream::Writer;
use torpor_model::{Code, Digest, Instant, Problem};

use crate::blocks::Read;
use crate::table::{Entry, Key};

/// What a driver does for one call.
pub trait Host {
    /// None if the record is missing or damaged.
    fn read(&mut self, read: Read) -> impl Future<Output = Option<Bytes>>;
    /// Has the node fetch a record. Says whether it is whole before `until`.
    fn repair(&mut self, name: Digest, until: Instant) -> impl Future<Output = bool>;
    fn send_head(&mut self, head: Response);
    /// Calls `work` now and after each frame from the reader, until that gives something. What it writes is sent.
    fn writer<T>(&mut self, work: impl FnMut(&mut Writer) -> Option<T>) -> impl Future<Output = T>;
}

pub(crate) struct Site<'a, H> {
    pub order: &'a FileOrder,
    pub host: &'a mut H,
    /// For a repair.
    pub waits_until: Instant,
}

/// A record could not be had in time.
pub(crate) struct Lacking;

impl From<Lacking> for Problem {
    fn from(_: Lacking) -> Problem {
        Code::RouteUnavailable.because("the holder's copy of the files is being repaired")
    }
}

impl<H: Host> Site<'_, H> {
    pub async fn look_up(&mut self, path: &str, segment: u64) -> Result<Option<Entry>, Lacking> {
        let key = Key::of(self.order.listing, path, segment);
        Ok(key.find(&self.read(key.read(self.order.listing)).await?))
    }

    pub async fn read(&mut self, read: Read) -> Result<Bytes, Lacking> {
        if let Some(bytes) = self.host.read(read.clone()).await {
            return Ok(bytes);
        }
        match self.host.repair(read.name, self.waits_until).await {
            true => self.host.read(read).await.ok_or(Lacking),
            false => Err(Lacking),
        }
    }
}
