//! Writes under claims take turns for the room that a quota on storage has beside the reserved outcomes.
//!
//! A guest's failure is recorded for good, so such a write waits for room where another is refused. Its node tells
//! the tenant's leader of its claims and of the bytes that it is about to write, and sends what the answer has room
//! for. All that ask later leave those bytes alone. Far from the quota, one answer has room for many writes.

use std::time::Duration;

use torpor_model::{Instant, Name};
use torpor_state::QuotaGrant;

use super::{QUICK_RUN, SMALL_ITEM_BYTES};
use crate::io::{Io, Signal};
use crate::tenancy::key_value::{Basis, Write};

/// A node writes one part in so many of a shard's part of what is left, before it asks again.
const STEPS: u64 = 16;
/// For so long after a write has had to ask, the tenant's claims wait for their guests' first writes.
const TIGHT_FOR: Duration = Duration::from_secs(60);

/// One tenant's, at one node. The bound on key-value operations bounds it.
#[derive(Default)]
pub(super) struct Turns {
    waiting: Vec<Write>,
    /// What may be sent without asking.
    free_bytes: u64,
    /// Of the writes that were sent and are not answered.
    sent_bytes: u64,
    /// What the latest RPC asked for.
    asked_bytes: u64,
    last_waited: Option<Instant>,
}

impl Turns {
    fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    fn has_waited_within(&self, time: Duration, now: Instant) -> bool {
        self.is_waiting() || self.last_waited.is_some_and(|at| now - at < time)
    }

    /// Whether the leader must hear of quick claims too. Those of that time count as slow afterwards.
    pub fn tells_all_claims(&self, now: Instant) -> bool {
        self.has_waited_within(QUICK_RUN, now)
    }

    /// The bytes that others must leave alone, as an RPC begins. `unreported_bytes` are stored already.
    pub fn ask(&mut self, unreported_bytes: u64, now: Instant) -> u64 {
        self.asked_bytes = self.waiting.iter().map(Write::turn_bytes).min().unwrap_or(0);
        let bytes = self.asked_bytes + self.sent_bytes + unreported_bytes;
        if self.tells_all_claims(now) { bytes } else { 0 }
    }
}

/// What the quota leaves beside reservations and writes, but for the `asked_bytes` among those.
///
/// One reservation is spared for each shard, as the last may pass its shard's part.
fn room(grant: &QuotaGrant, asked_bytes: u64, shards: u64) -> u64 {
    let Some((all, each @ 1..)) = grant.all_reserved_bytes.or(grant.reserved_bytes) else {
        return u64::MAX;
    };
    grant.storage_left_bytes.saturating_add(shards * each + asked_bytes).saturating_sub(all)
}

/// Whether a claim should not be made before its guest acts, as only then does it know the first write.
pub(crate) fn is_tight(tenant: &Name, io: &Io) -> bool {
    let known = io.accounts.quota_grants.known.get(tenant);
    known.is_some_and(|it| it.turns.has_waited_within(TIGHT_FOR, io.now))
}

/// Sends a write under its tenant's known quota grant, or lets it wait for its turn.
pub(super) fn join(write: Write, io: &mut Io) {
    let known = io.accounts.quota_grants.entry(write.tenant(), io.now);
    if !is_bound(&write, known) {
        return send(write, io);
    }
    if let Some(left) = known.turns.free_bytes.checked_sub(write.turn_bytes()) {
        known.turns.free_bytes = left;
        return send(write, io);
    }
    let is_first = !known.turns.is_waiting();
    let tenant = write.tenant().clone();
    known.turns.waiting.push(write);
    io.accounts.quota_grants.writing.insert(tenant);
    if is_first {
        io.signal(Signal::TellClaims);
    }
}

/// Any other is up to its shard's leader, which refuses what the quota itself has no room for.
fn is_bound(write: &Write, known: &super::Known) -> bool {
    let QuotaGrant { storage_bytes, is_full, storage_left_bytes, .. } = known.quota_grant;
    known.answered
        && storage_bytes.is_some()
        && !is_full
        && (1..=storage_left_bytes).contains(&write.turn_bytes())
}

fn send(write: Write, io: &mut Io) {
    let known = io.accounts.quota_grants.entry(write.tenant(), io.now);
    known.turns.sent_bytes += write.turn_bytes();
    let (quota_bytes, basis) = (known.quota_grant.key_value_bytes, known.basis(&write, io.now));
    write.send(quota_bytes, basis, io);
}

/// A write that was sent with room to grow has been answered, or given up.
pub(in crate::tenancy) fn ended(tenant: &Name, turn_bytes: u64, io: &mut Io) {
    if let Some(known) = io.accounts.quota_grants.known.get_mut(tenant) {
        known.turns.sent_bytes = known.turns.sent_bytes.saturating_sub(turn_bytes);
    }
}

/// An RPC has ended. Sends the writes that its answer has room for, and asks at once if more would fit.
pub(super) fn take(tenant: &Name, io: &mut Io) {
    let (now, shards) = (io.now, io.config.map.shards.len() as u64);
    let known = io.accounts.quota_grants.entry(tenant, now);
    let step = (known.quota_grant.storage_left_bytes / (STEPS * shards)).max(SMALL_ITEM_BYTES);
    let asked_bytes = std::mem::take(&mut known.turns.asked_bytes);
    let mut room = room(&known.quota_grant, asked_bytes, shards);
    let mut free_bytes = room.min(step.max(asked_bytes));
    if known.turns.is_waiting() {
        known.turns.last_waited = Some(now);
    }
    let (mut ready, mut crowded, mut would_fit) = (Vec::new(), Vec::new(), false);
    for write in std::mem::take(&mut known.turns.waiting) {
        let bytes = write.turn_bytes();
        if !is_bound(&write, known) {
            ready.push(write);
        } else if bytes <= free_bytes {
            (free_bytes, room) = (free_bytes - bytes, room - bytes);
            ready.push(write);
        } else if !write.may_wait(now) || bytes > room && !write.is_known_to_grow() {
            crowded.push(write);
        } else {
            would_fit |= bytes <= room;
            known.turns.waiting.push(write);
        }
    }
    known.turns.free_bytes = free_bytes;
    ready.into_iter().for_each(|write| send(write, io));
    // It may only replace values.
    crowded.into_iter().for_each(|write| write.send(0, Basis::Crowded, io));
    if would_fit {
        io.signal(Signal::TellClaims);
    }
}
