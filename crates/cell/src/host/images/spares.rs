//! The files of a base that pass from wake to wake, since a fresh one costs more than the wake itself.
//!
//! A base keeps as many as its wakes have lately needed at once. With fewer, each wake would cost more just
//! when wakes queue, and the queue would keep itself going.
//!
//! An image can hold secrets, so a spare that has one goes as soon as that service's code would.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use torpor_model::Digest;

use super::overlay::Overlay;
use super::{Base, lock};
use crate::host::code_cache::LOADS_MAX;

/// With so many, a few wakes can pass between two calls of a service. They are made ahead.
const STOCKED: usize = 3;
pub(super) const COUNT_MAX: usize = LOADS_MAX;
/// A spare that no wake has asked for takes no more than one part in this many of the room.
const AMPLE_PARTS: u64 = 4;

/// For the spares of all of a host's bases. A base keeps one even beyond it, until the others take twice that.
pub(in crate::host) struct SpareRoom {
    bytes: AtomicU64,
    bytes_max: u64,
}

/// What one spare takes of the room.
pub(super) struct Charge(Arc<SpareRoom>, u64);

pub(super) struct Spares {
    /// The one that has been idle for longest is first.
    idle: Mutex<Vec<Idle>>,
    /// Less those that were taken out for their age.
    made: AtomicUsize,
    room: Arc<SpareRoom>,
}

struct Idle {
    spare: Overlay,
    /// The one that can use it as it is.
    service: Option<Digest>,
    rounds: u8,
}

impl SpareRoom {
    pub fn new(bytes_max: u64) -> SpareRoom {
        SpareRoom { bytes: AtomicU64::new(0), bytes_max }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.bytes.fetch_sub(self.1, Relaxed);
    }
}

impl Spares {
    pub fn new(room: Arc<SpareRoom>) -> Spares {
        Spares { idle: Mutex::default(), made: AtomicUsize::new(0), room }
    }

    pub fn are_stocked(&self) -> bool {
        self.made.load(Relaxed) >= STOCKED
    }

    pub fn have_ample_room(&self, bytes: usize) -> bool {
        bytes as u64 <= self.room.bytes_max.saturating_sub(self.room.bytes()) / AMPLE_PARTS
    }

    pub fn make(&self, base: &Base, bytes: usize) -> Result<Overlay> {
        self.made.fetch_add(1, Relaxed);
        Overlay::new(base, bytes)
    }

    /// The one that holds this service, or with none the one that has been idle for longest.
    pub fn take(&self, service: Option<Digest>) -> Option<Overlay> {
        let is_wanted = |it: &mut Idle| service.is_none() || it.service == service;
        lock(&self.idle).extract_if(.., is_wanted).next().map(|it| it.spare)
    }

    /// One that holds no `service` is the next to be taken.
    pub fn keep(&self, mut spare: Overlay, service: Option<Digest>) {
        let weight = spare.file().weight() as u64;
        self.room.bytes.fetch_add(weight, Relaxed);
        spare.charge = Some(Charge(self.room.clone(), weight));
        let mut idle = lock(&self.idle);
        let place = if service.is_some() { idle.len() } else { 0 };
        idle.insert(place, Idle { spare, service, rounds: 0 });
        let count_max = match self.room.bytes() {
            bytes if bytes <= self.room.bytes_max => COUNT_MAX,
            bytes => usize::from(bytes.saturating_sub(weight) <= 2 * self.room.bytes_max),
        };
        let _oldest = (idle.len() > count_max).then(|| idle.remove(0));
        drop(idle);
    }

    pub fn has_idle(&self) -> bool {
        !lock(&self.idle).is_empty()
    }

    /// Takes out the oldest of those beyond the stock, and those whose image has been unused for so many whole `rounds`.
    pub fn age(&self, rounds: u8) -> Option<impl Send + use<>> {
        let mut idle = lock(&self.idle);
        let surplus = idle.len().saturating_sub(STOCKED);
        let mut gone: Vec<_> = idle.drain(..surplus).collect();
        gone.extend(idle.extract_if(.., |it| {
            it.rounds = it.rounds.saturating_add(1);
            it.rounds > rounds && it.spare.has_image()
        }));
        if gone.len() > surplus {
            self.made.fetch_min(idle.len(), Relaxed);
        }
        (!gone.is_empty()).then_some(gone)
    }

    /// How many were made, and how many are idle.
    #[cfg(test)]
    pub fn counts(&self) -> (usize, usize) {
        (self.made.load(Relaxed), lock(&self.idle).len())
    }
}
