//! The calls whose bodies have yet to come.
//!
//! Anybody can begin such a call under any name, real or invented, and decides how long it lasts. So it holds
//! no seat, and all of them together get no more room than one tenant would. Beyond that, those give way that
//! have not moved for the longest, unless their tenant holds little.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use torpor_fair::{Budget, Permit, Tally, Tenant, may_take};
use torpor_model::{Instant, MachineTime, Problem};

use super::SEAT_BYTES;
use crate::budget::no_room_for;
use crate::edge::transfer::Transfer;

/// A head costs its sender next to nothing, so heads get only this part of the room.
const HEADS_PARTS: usize = 4;

#[derive(Default)]
pub(crate) struct AwaitedBodies(Mutex<Line>);

#[derive(Default)]
struct Line {
    /// With their bytes and when they first waited, in the order in which they last moved.
    uploads: BTreeMap<u64, (Arc<Transfer>, usize, Instant)>,
    bytes: Tally<Tenant>,
    moves: u64,
}

pub(super) struct Awaited<'a> {
    all: &'a AwaitedBodies,
    room: &'a Budget,
    place: Option<u64>,
    since: Option<Instant>,
    /// In place of its seat.
    permit: Option<Permit>,
}

impl AwaitedBodies {
    pub(super) fn open<'a>(&'a self, room: &'a Budget) -> Awaited<'a> {
        Awaited { all: self, room, place: None, since: None, permit: None }
    }

    pub fn oldest(&self) -> Option<MachineTime> {
        self.line().uploads.values().map(|(.., since)| *since).min().map(MachineTime)
    }

    fn line(&self) -> MutexGuard<'_, Line> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Line {
    fn is_too_long(&self, room: usize) -> bool {
        let bytes = self.bytes.total();
        // The budget itself keeps a single tenant to its share.
        self.bytes.tenants() > 1 && !may_take(bytes, room.saturating_sub(bytes))
            || self.uploads.len() * SEAT_BYTES > room / HEADS_PARTS
    }

    fn remove(&mut self, place: u64) -> Option<Arc<Transfer>> {
        let (upload, bytes, _) = self.uploads.remove(&place)?;
        self.bytes.release(&upload.tenant, bytes);
        Some(upload)
    }
}

impl Awaited<'_> {
    /// The upload has begun or moved, and waits for more.
    pub fn waits(&mut self, upload: &Arc<Transfer>) -> Result<(), Problem> {
        if self.permit.is_none() {
            let permit = self.room.try_acquire(upload.tenant.clone(), SEAT_BYTES);
            self.permit = Some(permit.ok_or_else(|| no_room_for("bodies"))?);
        }
        let bytes = SEAT_BYTES + upload.progress().bytes;
        let since = *self.since.get_or_insert_with(torpor_cell::now);
        let line = &mut *self.all.line();
        self.place.and_then(|place| line.remove(place));
        line.moves += 1;
        line.uploads.insert(*self.place.insert(line.moves), (upload.clone(), bytes, since));
        line.bytes.hold(&upload.tenant, bytes);
        while line.is_too_long(self.room.bound()) {
            let mut heavy = line.uploads.iter().filter(|it| line.bytes.holds_much(&it.1.0.tenant));
            let stalest = *heavy.next().expect("some tenant holds the average").0;
            line.remove(stalest).inspect(|it| it.cut());
        }
        Ok(())
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.place.and_then(|place| self.all.line().remove(place));
    }
}
