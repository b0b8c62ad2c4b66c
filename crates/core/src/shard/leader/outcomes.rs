//! Which claims of keys find room for their outcomes, under their tenant's quota and on the disks.
//!
//! A claim [reserves](super::reservations) its outcome's size, or its service's limit until that size is known, and the
//! write that its guest waits to make. A tenant's reservations in one shard may take that shard's equal part of what its
//! quota leaves, and the last may pass it by its outcome.
//! Holders tell the tenant's leader of those that last. So an earlier leader's count too, and so do other shards'.
//!
//! A claim that finds no room can only replay. If its guest does not need it yet, its holder is told that the key is
//! new, and asks again when the guest acts or ends. Any other claim first waits for quick calls to end.
//!
//! An outcome that is small enough for its claim to carry waits for no other, and only what is stored refuses it.

use std::collections::BTreeMap;

use torpor_model::{Code, Instant, Name};
use torpor_state::planted::Bug;
use torpor_state::{Begin, Command, Limit, ShardResponse, Token, size_of};

use super::claims::Claims;
use super::reservations::Reservations;
use super::storage::{ROOM_WAIT, Storage, has_time_to_wait};
use crate::config::{LEASE, TICK};
use crate::io::Io;
use crate::shard::lease::Claim;
use crate::telemetry::note::Note;
use crate::tenancy::quota_grant::{self, ROOM_WAIT_MAX};
use crate::timed::Timed;
use crate::wire::{Growth, Op, Rpc};

/// A shard's equal part of all that the quota leaves. Early claims may take only one.
pub(super) const PORTIONS: u64 = 2;

/// The holders' bounds on calls bound it.
#[derive(Default)]
pub(super) struct Outcomes {
    pub reservations: Reservations,
    /// Since when each claim has waited, and until when it may.
    waits: Timed<(u64, u64), (Instant, Instant)>,
    /// For the claims that were taken, until they are answered.
    admitted: BTreeMap<Token, Admitted>,
}

struct Admitted {
    at: Instant,
    /// What its tenant may hold on the disks, beside the reservations that came before it.
    disks: Limit,
    /// Those leave it no room under the quota.
    is_over_quota: bool,
    is_early: bool,
}

fn name_of(begin: &Begin) -> (u64, u64) {
    (begin.token.incarnation.0, begin.token.number)
}

/// What must fit into the shard's part for a claim to be taken. The first is taken in any case.
fn needed(ahead_bytes: u64, growth: Growth) -> u64 {
    match growth {
        Growth::Limit { write_bytes, .. } if ahead_bytes > 0 => ahead_bytes + write_bytes,
        _ => ahead_bytes,
    }
}

/// An outcome that exists is like a write, which may take what the last reservation in its shard has passed.
fn is_all_reserved(tenant: &Name, growth: Growth, io: &Io) -> bool {
    let spared = matches!(growth, Growth::Outcome(_)).into();
    quota_grant::would_use_up(tenant, quota_grant::reserved_part(tenant, spared, io), PORTIONS, io)
}

impl Outcomes {
    /// The tenant in whose line this RPC must wait: for room, or to learn whether there is a quota.
    pub fn hold_back<'a>(
        &mut self,
        rpc: &'a Rpc,
        storage: &Storage,
        io: &mut Io,
    ) -> Option<&'a Name> {
        let (Op::Command(Command::Begin(begin), _), Some(growth)) = (&rpc.op, rpc.op.growth())
        else {
            return None;
        };
        let tenant = &begin.service.tenant;
        let ahead_bytes = self.reservations.bytes_of(tenant);
        if self.reservations.has(begin.token) {
            return None;
        }
        let is_taken = is_all_reserved(tenant, growth, io);
        if ahead_bytes == 0 && !is_taken {
            return None;
        }
        let lacks_word = quota_grant::awaits_word(tenant, ahead_bytes, io)
            || (is_taken && quota_grant::awaits_recent(tenant, io));
        // Outcomes that exist are stored soon. Given time, they go in smaller steps, between which the shards hear
        // of each other's.
        let has_ended = matches!(growth, Growth::Outcome(_));
        let portions =
            if has_ended && has_time_to_wait(rpc.expires, io.now) { 1 } else { PORTIONS };
        let lacks_room = !matches!(growth, Growth::Early(_))
            && ((is_taken && quota_grant::is_fresh(tenant, io))
                || quota_grant::would_use_up(tenant, needed(ahead_bytes, growth), portions, io)
                || storage.disk_bytes(tenant, self.reservations.bytes(), io)
                    < ahead_bytes + growth.bytes());
        (lacks_word || lacks_room).then_some(())?;
        if self.waits.get(name_of(begin)).is_none() {
            // A guest that has yet to end needs its time.
            let parts = if has_ended { 1 } else { 2 };
            let until =
                io.now + ROOM_WAIT_MAX.min((rpc.expires - io.now).saturating_sub(TICK) / parts);
            self.waits.insert(name_of(begin), until + LEASE, (io.now, until));
        }
        let &(since, until) = self.waits.get(name_of(begin))?;
        let is_worth_it = io.now < since + ROOM_WAIT
            || (lacks_room && self.reservations.are_quick(tenant, since, io.now));
        (is_worth_it && io.now < until).then_some(tenant)
    }

    /// Reserves room for a claim that waits no longer, or shrinks that to the outcome that has come.
    pub fn admit(&mut self, op: &mut Op, storage: &Storage, io: &mut Io) {
        match (op.growth(), op) {
            (growth, Op::Command(Command::Begin(begin), _)) => {
                self.admit_claim(begin, growth, storage, io)
            }
            (_, Op::Command(Command::Finish(it), _)) if self.reservations.has(it.token) => {
                let bytes = size_of(&it.recorded) as u64;
                self.reservations.make(it.token, &it.service.tenant, bytes, io.now);
            }
            _ => {}
        }
    }

    fn admit_claim(
        &mut self,
        begin: &mut Begin,
        growth: Option<Growth>,
        storage: &Storage,
        io: &mut Io,
    ) {
        let (tenant, has_waited) =
            (&begin.service.tenant, self.waits.remove(name_of(begin)).is_some());
        let is_counted = growth.is_some()
            && !self.reservations.has(begin.token)
            && !io.planted(Bug::NoReservation);
        let ahead_bytes = if is_counted { self.reservations.bytes_of(tenant) } else { 0 };
        let is_short = |bytes, portions| quota_grant::would_use_up(tenant, bytes, portions, io);
        // One call may pass the quota. Of those that come together, one in each shard would, so they need room for two.
        let lacks_two = |bytes| is_short(2 * bytes, PORTIONS * io.config.map.shards.len() as u64);
        let is_over_quota = match growth {
            Some(Growth::Early(bytes)) => is_short(ahead_bytes, 1) || lacks_two(bytes),
            Some(Growth::Outcome(bytes)) if has_waited && lacks_two(bytes) => true,
            _ => is_short(growth.map_or(0, |it| needed(ahead_bytes, it)), PORTIONS),
        } || (is_counted
            && quota_grant::is_fresh(tenant, io)
            && growth.is_some_and(|it| is_all_reserved(tenant, it, io)));
        let on_disks = |spared| storage.disk_bytes(tenant, self.reservations.bytes() - spared, io);
        let disks = match on_disks(0).saturating_sub(ahead_bytes) {
            bytes if ahead_bytes == 0 => Limit::Disks(bytes),
            beside_bytes => Limit::Reserved { beside_bytes, without_bytes: on_disks(ahead_bytes) },
        };
        let is_early = matches!(growth, Some(Growth::Early(_)));
        self.admitted.insert(begin.token, Admitted { at: io.now, disks, is_over_quota, is_early });
        if is_over_quota {
            begin.quota_bytes = 0;
        } else {
            let bytes = growth.map_or_else(|| size_of(begin) as u64, Growth::bytes);
            self.reservations.make(begin.token, tenant, bytes, io.now);
        }
    }

    /// The limit for a command that is about to be proposed.
    pub fn limit(&self, command: &Command, storage: &Storage, io: &mut Io) -> Option<Limit> {
        let admitted =
            if let Command::Begin(it) = command { self.admitted.get(&it.token) } else { None };
        storage.limit(command, admitted.map(|it| it.disks), &self.reservations, io)
    }

    /// Takes the answer to a claim or to its outcome.
    pub fn answered(&mut self, claim: Token, found: &mut ShardResponse, io: &mut Io) {
        let admitted = self.admitted.remove(&claim);
        match (&mut *found, admitted) {
            (ShardResponse::Call(it), _) if it.token == claim && it.recorded.is_none() => {
                return self.reservations.start_run(claim, io.now);
            }
            (ShardResponse::Rejected(problem), Some(it))
                if problem.code == Code::QuotaExceeded
                    && (it.is_over_quota || *problem == Limit::crowded()) =>
            {
                if it.is_early {
                    io.note(Note::ClaimPutOff, None);
                    *found = ShardResponse::Nothing;
                } else {
                    problem.detail = Limit::crowded().detail;
                }
            }
            _ => {}
        }
        self.reservations.end(claim);
    }

    pub fn tick(&mut self, claims: &Claims, now: Instant) {
        while self.waits.pop_due(now).is_some() {}
        let is_alive = |claim| claims.is_alive(Claim::Key(claim));
        self.admitted.retain(|claim, it| now - it.at < LEASE || is_alive(*claim));
        self.reservations.end_dead(is_alive, now);
    }
}
