//! The large outcomes that a leader expects, which count toward a quota on storage before they exist.
//!
//! An outcome is recorded whatever its size, so only its claim can be held back. That says how large the outcome of its
//! tentative run is, or else guesses by its service's last one. A guess can make claims take turns, and refuses none.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_fair::Tally;
use torpor_model::{Code, Instant, Name};
use torpor_state::{Begin, Command, ShardResponse, Token};

use super::claims::Claims;
use super::storage::ROOM_WAIT;
use crate::config::{LEASE, TICK};
use crate::io::Io;
use crate::shard::lease::Claim;
use crate::tenancy::quota_grant;
use crate::timed::Timed;
use crate::wire::{Growth, Op, Rpc};

/// A claim waits this long for others' outcomes, or for a part of its time, and only while some keep coming.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// Then it may use a shard's equal part of all that the quota leaves.
const PORTIONS_MAX: u64 = 2;

/// The holders' bounds on calls bound it.
#[derive(Default)]
pub(super) struct Outcomes {
    expected: BTreeMap<Token, (Name, Expected)>,
    known_bytes: Tally,
    guessed_bytes: Tally,
    /// Since when each claim has waited, and until when it may.
    waits: Timed<(u64, u64), (Instant, Instant)>,
    /// When each tenant's last one came, if that was lately.
    came_at: BTreeMap<Name, Instant>,
}

#[derive(Clone, Copy)]
enum Expected {
    Known(u64),
    Guessed(u64),
    /// Its claim has found no room.
    Refusal,
}

fn name_of(begin: &Begin) -> (u64, u64) {
    (begin.token.incarnation.0, begin.token.number)
}

impl Outcomes {
    /// The tenant in whose line this RPC must wait, as a claim whose outcome may not fit beside the others.
    pub fn hold_back<'a>(&mut self, rpc: &'a Rpc, io: &mut Io) -> Option<&'a Name> {
        let (Op::Command(Command::Begin(begin), _), Some(_)) = (&rpc.op, rpc.op.growth()) else {
            return None;
        };
        (!self.expected.contains_key(&begin.token)).then_some(())?;
        let tenant = &begin.service.tenant;
        let ahead_bytes = (self.known_bytes.held(tenant) + self.guessed_bytes.held(tenant)) as u64;
        let is_short = quota_grant::would_use_up(tenant, ahead_bytes, 1, io);
        (is_short || quota_grant::awaits_word(tenant, ahead_bytes, io)).then_some(())?;
        if self.waits.get(name_of(begin)).is_none() {
            // A guest that has yet to run needs its time.
            let parts = if let Some(Growth::Guess(_)) = rpc.op.growth() { 10 } else { 2 };
            let wait = WAIT_MAX.min((rpc.expires - io.now).saturating_sub(2 * TICK) / parts);
            self.waits.insert(name_of(begin), io.now + LEASE, (io.now, io.now + wait));
        }
        let &(since, until) = self.waits.get(name_of(begin))?;
        // Outcomes that exist will come, however slow the disks are.
        let moved_at = match is_short {
            true if self.known_bytes.held(tenant) > 0 => io.now,
            true => self.came_at.get(tenant).map_or(since, |at| since.max(*at)),
            false => since,
        };
        (io.now < until.min(moved_at + ROOM_WAIT)).then_some(tenant)
    }

    /// Counts the outcome of a claim that waits no longer. If there is no room for it, the claim can only replay.
    pub fn admit(&mut self, op: &mut Op, io: &Io) {
        let (Some(growth), Op::Command(Command::Begin(begin), _)) = (op.growth(), op) else {
            return;
        };
        self.forget(begin.token);
        let expected = match growth {
            Growth::Outcome(bytes) if self.has_room(begin, bytes, io) => Expected::Known(bytes),
            Growth::Outcome(_) => Expected::Refusal,
            Growth::Guess(bytes) => Expected::Guessed(bytes),
            Growth::MayBeNone => return,
        };
        let tenant = &begin.service.tenant;
        match expected {
            Expected::Known(bytes) => self.known_bytes.hold(tenant, bytes as usize),
            Expected::Guessed(bytes) => self.guessed_bytes.hold(tenant, bytes as usize),
            Expected::Refusal => begin.quota_bytes = 0,
        }
        self.expected.insert(begin.token, (tenant.clone(), expected));
    }

    /// One call may pass the quota. Of those that come together, one in each shard would, so they need room for two.
    fn has_room(&self, begin: &Begin, bytes: u64, io: &Io) -> bool {
        let (tenant, has_waited) =
            (&begin.service.tenant, self.waits.get(name_of(begin)).is_some());
        let ahead_bytes = self.known_bytes.held(tenant) as u64;
        let all_portions = PORTIONS_MAX * io.config.map.shards.len() as u64;
        !(quota_grant::would_use_up(tenant, ahead_bytes, PORTIONS_MAX, io)
            || (has_waited && quota_grant::would_use_up(tenant, 2 * bytes, all_portions, io)))
    }

    fn forget(&mut self, token: Token) -> Option<(Name, Expected)> {
        self.expected.remove(&token).inspect(|(tenant, expected)| match *expected {
            Expected::Known(bytes) => self.known_bytes.release(tenant, bytes as usize),
            Expected::Guessed(bytes) => self.guessed_bytes.release(tenant, bytes as usize),
            Expected::Refusal => {}
        })
    }

    /// Takes the answer to a claim or to its outcome, and gives a refusal for lack of room its true cause.
    pub fn answered(&mut self, token: Token, found: &mut ShardResponse, now: Instant) {
        if matches!(found, ShardResponse::Call(it) if it.token == token && it.recorded.is_none()) {
            return;
        }
        match (self.forget(token), found) {
            (Some((tenant, Expected::Refusal)), ShardResponse::Rejected(problem))
                if problem.code == Code::QuotaExceeded =>
            {
                *problem = Code::QuotaExceeded.because(format_args!(
                    "the outcomes of the running calls of {tenant} may fill its quota of storage"
                ));
            }
            (Some((tenant, _)), _) => _ = self.came_at.insert(tenant, now),
            (None, _) => {}
        }
    }

    /// No outcome comes from a holder that has fallen silent.
    pub fn tick(&mut self, claims: &Claims, now: Instant) {
        while self.waits.pop_due(now).is_some() {}
        self.came_at.retain(|_, at| now - *at < ROOM_WAIT);
        let is_dead = |token: &Token| !claims.is_alive(Claim::Key(*token), now);
        for token in Vec::from_iter(self.expected.keys().copied().filter(is_dead)) {
            self.forget(token);
        }
    }
}
