//! What a leader knows of one service whose jobs need it now, or within a moment.

use std::time::Duration;

use torpor_model::Instant;
use torpor_state::jobs::{Prospect, Verdict};

/// How many jobs one entry claims for a service. It doubles while none is refused.
const BATCH_FIRST: u64 = 32;
const BATCH_MAX: u64 = 1024;
/// Doubles with each refusal in a row, up to the next.
const PAUSE_FIRST: Duration = Duration::from_millis(2);
const PAUSE_MAX: Duration = Duration::from_secs(1);

pub(super) struct Service {
    /// As of the last entry about it.
    pub prospect: Prospect,
    /// Its attempts that this leader has claimed, and that the log has as running.
    pub own: u64,
    /// Those of them that have ended.
    pub ended: u64,
    batch: u64,
    pause: Duration,
    pub paused_until: Instant,
    /// Earlier leaders' claims are not looked at again before this.
    pub inherited_at: Instant,
    pub stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// Until then, or until an entry or an attempt brings news.
    Resting(Instant),
    InLine,
    /// The entry that is on its way visits it.
    Visited,
}

impl Default for Service {
    fn default() -> Service {
        Service {
            prospect: Prospect::default(),
            own: 0,
            ended: 0,
            batch: BATCH_FIRST,
            pause: Duration::ZERO,
            paused_until: Instant(0),
            inherited_at: Instant(0),
            stage: Stage::Resting(Instant::NEVER),
        }
    }
}

impl Service {
    pub fn has_inherited(&self) -> bool {
        self.prospect.running > self.own
    }

    pub fn is_timer_due(&self, now_ms: u64) -> bool {
        self.prospect.timer_ms.is_some_and(|it| it <= now_ms)
    }

    /// How many jobs an entry could claim, if it recorded all that have ended.
    pub fn wants(&self, now: Instant, now_ms: u64) -> u64 {
        let Prospect { due, running, concurrency, .. } = self.prospect;
        match () {
            _ if now < self.paused_until => 0,
            // Only a visit shows how many delays have ended.
            _ if self.is_timer_due(now_ms) => self.batch,
            _ => due.min((concurrency + self.ended).saturating_sub(running)).min(self.batch),
        }
    }

    pub fn count(&mut self, verdict: &Verdict, now: Instant) {
        self.ended += 1;
        match verdict {
            Verdict::Refused => {
                self.batch = (self.batch - 1).max(1);
                if now >= self.paused_until {
                    self.pause = (self.pause * 2).clamp(PAUSE_FIRST, PAUSE_MAX);
                    self.paused_until = now + self.pause;
                }
            }
            // That job has a pause of its own, and tells nothing of the others.
            Verdict::Blocked(_) => self.batch = BATCH_MAX.min(self.batch + 1),
            // Its cell is free now.
            Verdict::Done(_) | Verdict::Failed { .. } | Verdict::Rejected { .. } => {
                (self.pause, self.paused_until) = (Duration::ZERO, now);
                self.batch = BATCH_MAX.min(self.batch + 1);
            }
        }
    }
}
