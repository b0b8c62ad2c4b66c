//! Carries the host calls of all of a host's guests to its node, and each answer back to its guest.
//!
//! A guest's task may run outside its turns, so messages go through a channel, and ring the loop's bell.
//! A host call counts toward its guest's memory until it is answered, as the node holds it that
//! long. From then on the answer counts.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard};

use serde::{Deserialize, Deserializer, Serialize};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use torpor_model::activation::ActivationId;
use torpor_model::host_call::{FromGuest, HostCall, HostCallId, HostResult};
use torpor_model::stream::GuestEnd;

use super::Report;
use super::bell::Bell;
use super::reporter::Reporter;
use super::streams::StreamTable;
use crate::guest::Holding;
use crate::heap;

/// When this many wait for the loop, guests wait too.
const MESSAGES_MAX: usize = 256;

pub(crate) struct HostCallRouter {
    to_node: mpsc::Sender<FromGuest>,
    /// Bounded by the permits.
    waiting: Mutex<BTreeMap<HostCallId, Waiting>>,
    /// What cannot wait for the channel: which of `waiting` their guests have dropped, and the output
    /// of the turns since the loop last looked.
    notices: Mutex<Vec<FromGuest>>,
    /// There may be something in the channel or the notices.
    has_news: AtomicBool,
    bell: Arc<Bell>,
    pub streams: StreamTable,
}

/// Tells the node if a guest stops waiting before it has its answer.
struct Wait<'a>(&'a HostCallRouter, HostCallId);

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        let Wait(router, id) = *self;
        if router.waiting().contains_key(&id) {
            router.abandon(id);
        }
    }
}

struct Waiting {
    answer: oneshot::Sender<HostResult>,
    /// A guest that stops waiting gets it back only with the answer.
    _permit: OwnedSemaphorePermit,
    holding: Arc<Holding>,
    /// What the host call took on the heap.
    sent_bytes: i64,
}

/// A result, and what decoding it took on the heap.
#[derive(Debug, Serialize)]
pub(super) struct Answer(pub HostResult, #[serde(skip)] pub i64);

impl<'de> Deserialize<'de> for Answer {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Answer, D::Error> {
        let (result, bytes) = heap::weigh(|| HostResult::deserialize(from));
        Ok(Answer(result?, bytes))
    }
}

impl HostCallRouter {
    pub fn new() -> (HostCallRouter, mpsc::Receiver<FromGuest>) {
        let (to_node, from_guests) = mpsc::channel(MESSAGES_MAX);
        let (waiting, notices, has_news, bell, streams) = Default::default();
        (HostCallRouter { to_node, waiting, notices, has_news, bell, streams }, from_guests)
    }

    pub(super) fn bell(&self) -> Arc<Bell> {
        self.bell.clone()
    }

    /// None once the activation has ended, which closes the permit's semaphore.
    pub async fn call(
        &self,
        id: HostCallId,
        call: HostCall,
        permit: OwnedSemaphorePermit,
        holding: Arc<Holding>,
    ) -> Option<HostResult> {
        let slot = self.to_node.reserve().await.ok()?;
        if permit.semaphore().is_closed() {
            return None;
        }
        let (answer, answered) = oneshot::channel();
        // The table and the channel are the host's, so their growth is not the guest's.
        heap::weigh(|| {
            self.waiting().insert(id, Waiting { answer, _permit: permit, holding, sent_bytes: 0 });
            slot.send(FromGuest::Call(id, call));
            self.has_news.store(true, SeqCst);
            self.bell.ring();
        });
        let _wait = Wait(self, id);
        answered.await.ok()
    }

    /// For a message that does not wait. It leaves after this turn.
    pub fn notify(&self, message: FromGuest) {
        heap::weigh(|| self.notices().push(message));
        self.has_news.store(true, SeqCst);
    }

    pub fn abandon(&self, id: HostCallId) {
        self.notify(FromGuest::Abandoned(id));
        self.bell.ring();
    }

    /// The stream's frames leave after this turn.
    pub fn stir(&self, end: GuestEnd) {
        if self.streams.stir(end) {
            self.has_news.store(true, SeqCst);
            self.bell.ring();
        }
    }

    fn forward(&self, message: FromGuest, wire: &mut Reporter) {
        let id = if let FromGuest::Call(id, _) = message { Some(id) } else { None };
        let mut report = Report::Guest(message);
        wire.queue(&mut report);
        let ((), bytes) = heap::weigh(|| drop(report));
        if let Some(id) = id
            && let Some(waiting) = self.waiting().get_mut(&id)
        {
            waiting.sent_bytes = -bytes;
        }
    }

    /// Forwards all that guests have said, in its order. Says whether there may have been any.
    pub(super) fn forward_all(
        &self,
        from_guests: &mut mpsc::Receiver<FromGuest>,
        wire: &mut Reporter,
    ) -> bool {
        let has_news = self.has_news.swap(false, SeqCst);
        if has_news {
            self.take_all(from_guests).for_each(|message| self.forward(message, wire));
            self.streams
                .transmit()
                .for_each(|(end, frame)| wire.queue(&mut Report::Frame(end, frame)));
        }
        has_news
    }

    pub fn take_all(
        &self,
        from_guests: &mut mpsc::Receiver<FromGuest>,
    ) -> impl Iterator<Item = FromGuest> {
        let notices = std::mem::take(&mut *self.notices());
        std::iter::from_fn(|| from_guests.try_recv().ok()).chain(notices)
    }

    /// An answer that the guest has no memory for becomes an error.
    pub(super) fn answer(&self, id: HostCallId, Answer(result, bytes): Answer) {
        let waiting = self.waiting().remove(&id);
        let Some(Waiting { answer, holding, sent_bytes, .. }) = waiting else { return };
        holding.count(bytes - sent_bytes);
        holding.counting(|| {
            let fits = if bytes > sent_bytes { holding.check() } else { Ok(()) };
            let _guest_moved_on = answer.send(fits.map_err(Into::into).and(result));
        });
    }

    /// How many of its host calls wait for their answers.
    pub fn unanswered(&self, activation: ActivationId) -> usize {
        let id = |number| HostCallId { activation, number };
        self.waiting().range(id(0)..=id(u32::MAX)).count()
    }

    pub fn hang_up(&self, activation: ActivationId) {
        let id = |number| HostCallId { activation, number };
        self.waiting().extract_if(id(0)..=id(u32::MAX), |_, _| true).for_each(drop);
    }

    fn notices(&self) -> MutexGuard<'_, Vec<FromGuest>> {
        self.notices.lock().expect("a panic ends the host")
    }

    fn waiting(&self) -> MutexGuard<'_, BTreeMap<HostCallId, Waiting>> {
        self.waiting.lock().expect("a panic ends the host")
    }
}
