//! The large outcomes that a leader expects, which count toward a quota on storage before they exist.
//!
//! An outcome is recorded whatever its size, so only its claim can be held back. That says how large the outcome of its
//! tentative run is, or else how large its service's last one was.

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

/// A claim waits this long for others' outcomes, or for half of its time.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// Then it may use a shard's equal part of all that the quota leaves.
const PORTIONS_MAX: u64 = 2;

/// The holders' bounds on calls bound it.
#[derive(Default)]
pub(super) struct Outcomes {
    /// No bytes for a claim that has found no room.
    expected: BTreeMap<Token, (Name, u64)>,
    bytes: Tally,
    /// Since when each claim has waited, and until when it may.
    waits: Timed<(u64, u64), (Instant, Instant)>,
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
        let (tenant, ahead_bytes) = (&begin.service.tenant, self.ahead_of(begin));
        let is_short = quota_grant::would_use_up(tenant, ahead_bytes, 1, io);
        (is_short || quota_grant::awaits_word(tenant, ahead_bytes, io)).then_some(())?;
        let name = name_of(begin);
        if self.waits.get(name).is_none() {
            let wait = WAIT_MAX.min((rpc.expires - io.now).saturating_sub(2 * TICK) / 2);
            self.waits.insert(name, io.now + LEASE, (io.now, io.now + wait));
        }
        let &(since, until) = self.waits.get(name)?;
        (io.now < until && (is_short || io.now < since + ROOM_WAIT)).then_some(tenant)
    }

    fn ahead_of(&self, begin: &Begin) -> u64 {
        let own = self.expected.get(&begin.token).map_or(0, |it| it.1);
        self.bytes.held(&begin.service.tenant) as u64 - own
    }

    /// Counts the outcome of a claim that waits no longer. If there is no room for it, the claim can only replay.
    pub fn admit(&mut self, op: &mut Op, io: &Io) {
        let (Some(Growth::Outcome(bytes)), Op::Command(Command::Begin(begin), _)) =
            (op.growth(), op)
        else {
            return;
        };
        let tenant = begin.service.tenant.clone();
        // One call may pass the quota. Of those that come together, one in each shard would, so they need room for two.
        let is_one_of_many = self.waits.get(name_of(begin)).is_some();
        let all_portions = PORTIONS_MAX * io.config.map.shards.len() as u64;
        let is_full = quota_grant::would_use_up(&tenant, self.ahead_of(begin), PORTIONS_MAX, io)
            || (is_one_of_many && quota_grant::would_use_up(&tenant, 2 * bytes, all_portions, io));
        if is_full {
            begin.quota_bytes = 0;
        }
        // A repeat of a claim that is open still runs.
        if !self.expected.contains_key(&begin.token) {
            let bytes = if is_full { 0 } else { bytes };
            self.bytes.hold(&tenant, bytes as usize);
            self.expected.insert(begin.token, (tenant, bytes));
        }
    }

    /// Takes the answer to a claim or to its outcome, and gives a refusal for lack of room its true cause.
    pub fn answered(&mut self, token: Token, found: &mut ShardResponse) {
        if matches!(found, ShardResponse::Call(it) if it.token == token && it.recorded.is_none()) {
            return;
        }
        let Some((tenant, bytes)) = self.expected.remove(&token) else { return };
        self.bytes.release(&tenant, bytes as usize);
        if let (0, ShardResponse::Rejected(problem)) = (bytes, found)
            && problem.code == Code::QuotaExceeded
        {
            *problem = Code::QuotaExceeded.because(format_args!(
                "the outcomes of the running calls of {tenant} may fill its quota of storage"
            ));
        }
    }

    /// No outcome comes from a holder that has fallen silent.
    pub fn tick(&mut self, claims: &Claims, now: Instant) {
        while self.waits.pop_due(now).is_some() {}
        let is_dead = |token: &Token, _: &mut _| !claims.is_alive(Claim::Key(*token), now);
        for (_, (tenant, bytes)) in self.expected.extract_if(.., is_dead) {
            self.bytes.release(&tenant, bytes as usize);
        }
    }
}
