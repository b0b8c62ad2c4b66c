//! A node's share of a tenant's quota on concurrent calls, and what it does with one more call.
//!
//! Only a share that is fresh, and that the leader has capped, refuses. Past any other, a call waits
//! while the node asks for more. Each such RPC admits a call or ends in a cap. While calls keep coming, a
//! cap is renewed at a fixed pace, so a flood causes no RPCs. A *lull* ends it.

use std::time::Duration;

use torpor_model::overload::Overload;
use torpor_model::{Code, Instant, Name, Problem};
use torpor_state::Share;

use crate::config::TICK;

/// So many calls of one tenant at once are not left for a tick to find, nor to a stale share.
pub(crate) const BURST_CALLS: u64 = 4;
/// Short calls come and go, so a node counts as wanting the most that it has wanted in this time.
const PEAK_LASTS: Duration = TICK.saturating_mul(2);
/// Once no call has come for this long, the node wants only those that run, and asks before it refuses.
pub(super) const LULL: Duration = Duration::from_millis(25);

/// No attempt of a job takes the last part of a quota.
const CALLERS_PARTS: u64 = 4;

pub(crate) enum Verdict {
    Admit,
    /// The leader has not said that there is no room. The problem stands if it does not say in time.
    Unsure(Option<Problem>),
    Refuse(Problem),
}

/// Judges one more call beside `running`.
pub(super) fn judge(share: Share, tenant: &Name, running: u64, is_fresh: bool) -> Verdict {
    let Share { quota, calls, is_capped, .. } = share;
    if running < if is_fresh { calls } else { calls.min(BURST_CALLS) } {
        return Verdict::Admit;
    }
    if is_fresh && is_capped {
        return Verdict::Refuse(Code::QuotaExceeded.because(format_args!(
            "{tenant} is at its quota of {quota} concurrent calls, and this node's share is {calls}"
        )));
    }
    let is_over = running >= if is_capped { calls } else { quota };
    Verdict::Unsure(is_over.then(|| Overload::QuotaShare.into()))
}

/// How many attempts may start beside `running` calls.
pub(super) fn room_for_attempts(Share { quota, elsewhere, .. }: Share, running: u64) -> u64 {
    (quota - quota.div_ceil(CALLERS_PARTS)).max(1).saturating_sub(running + elsewhere)
}

/// The most calls that a tenant has lately wanted at once on this node.
#[derive(Default)]
pub(super) struct Peak {
    calls: u64,
    at: Instant,
    last_came: Instant,
}

impl Peak {
    pub fn get(&self, now: Instant) -> u64 {
        if now - self.at < PEAK_LASTS && !self.is_lull(now) { self.calls } else { 0 }
    }

    pub fn is_lull(&self, now: Instant) -> bool {
        now - self.last_came >= LULL
    }

    pub fn raise(&mut self, calls: u64, now: Instant) {
        if calls >= self.get(now) {
            (self.calls, self.at) = (calls, now);
        }
        self.last_came = now;
    }
}
