//! Carries the host calls of all of a host's guests to its node, and each answer back to its guest.
//!
//! A guest's task may run outside its turns, so messages go through a channel that wakes the loop.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use torpor_model::activation::ActivationId;
use torpor_model::host_call::{FromGuest, HostCall, HostCallId, HostResult};

/// When this many wait for the loop, guests wait too.
const MESSAGES_MAX: usize = 256;

pub(crate) struct Switchboard {
    to_node: mpsc::Sender<FromGuest>,
    /// Bounded by the permits. A guest that stops waiting gets its permit back only with the answer.
    waiting: Mutex<BTreeMap<HostCallId, (oneshot::Sender<HostResult>, OwnedSemaphorePermit)>>,
}

impl Switchboard {
    pub fn new() -> (Switchboard, mpsc::Receiver<FromGuest>) {
        let (to_node, from_guests) = mpsc::channel(MESSAGES_MAX);
        (Switchboard { to_node, waiting: Mutex::default() }, from_guests)
    }

    /// None once the activation has ended, which closes the permit's semaphore.
    pub async fn call(
        &self,
        id: HostCallId,
        call: HostCall,
        permit: OwnedSemaphorePermit,
    ) -> Option<HostResult> {
        let room = self.to_node.reserve().await.ok()?;
        if permit.semaphore().is_closed() {
            return None;
        }
        let (answer, answered) = oneshot::channel();
        self.waiting().insert(id, (answer, permit));
        room.send(FromGuest::Call(id, call));
        answered.await.ok()
    }

    /// For a message that does not wait.
    pub fn room(&self) -> Option<mpsc::Permit<'_, FromGuest>> {
        self.to_node.try_reserve().ok()
    }

    pub fn answer(&self, id: HostCallId, result: HostResult) {
        let waiting = self.waiting().remove(&id);
        if let Some((answer, _permit)) = waiting {
            let _guest_moved_on = answer.send(result);
        }
    }

    pub fn hang_up(&self, activation: ActivationId) {
        let id = |number| HostCallId { activation, number };
        self.waiting().extract_if(id(0)..=id(u32::MAX), |_, _| true).for_each(drop);
    }

    fn waiting(
        &self,
    ) -> MutexGuard<'_, BTreeMap<HostCallId, (oneshot::Sender<HostResult>, OwnedSemaphorePermit)>>
    {
        self.waiting.lock().expect("a panic ends the host")
    }
}
