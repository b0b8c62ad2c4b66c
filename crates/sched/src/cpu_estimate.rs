//! How much CPU a call is likely to want, and whether it could get that much in time.
//!
//! A call is CPU-bound while it is ready to run and has used [`CPU_BOUND_AFTER`] or more. CPU-bound
//! calls share the CPU, so each one that starts delays the rest, and too many would all miss their
//! deadlines.

use std::time::Duration;

use torpor_model::Instant;

pub const CPU_BOUND_AFTER: Duration = Duration::from_millis(2);

const CPU_BOUND_CALLS_PER_SERVICE_MAX: u32 = 8;
/// A service that has no CPU-bound call yet may go up to twice this.
const CPU_BOUND_CALLS_PER_TENANT_MAX: u32 = 16;
const CPU_BOUND_TENANTS_MAX: u32 = 64;
/// A call must be expected to finish this many times over: calls differ, and more will start.
const MARGIN: u32 = 3;

/// One spinner must not give its service a bad name. Also the guess, for want of any other, once a
/// tenant has a CPU-bound call.
const FIRST_GUESS_MAX: Duration = Duration::from_millis(32);
/// Refused calls teach nothing, so a guess that can refuse them has to lapse.
const GUESS_LIFE: Duration = Duration::from_secs(5);

/// Follows the typical cost of recent calls: one odd call can only halve or double it.
#[derive(Default)]
pub(crate) struct CpuEstimate {
    guess: Duration,
    lapses: Instant,
}

impl CpuEstimate {
    pub fn guess(&self, now: Instant) -> Option<Duration> {
        (now < self.lapses).then_some(self.guess)
    }

    /// Says whether there was no guess before.
    pub fn learn(&mut self, now: Instant, used: Duration) -> bool {
        let old = self.guess(now);
        let guess = match old {
            Some(old) => used.clamp(old / 2, CPU_BOUND_AFTER.max(old * 2)),
            None => used.min(FIRST_GUESS_MAX),
        };
        *self = CpuEstimate {
            guess,
            lapses: if guess < CPU_BOUND_AFTER { Instant::NEVER } else { now + GUESS_LIFE },
        };
        old.is_none()
    }
}

/// The CPU-bound work that a call would share the CPU with.
pub(crate) struct Rivals {
    pub calls_of_service: u32,
    pub calls_of_tenant: u32,
    pub other_services: u32,
    pub other_tenants: u32,
}

impl Rivals {
    pub fn leave_room(&self, guess: Option<Duration>, time_left: Duration) -> bool {
        if self.calls_of_service >= CPU_BOUND_CALLS_PER_SERVICE_MAX {
            return false;
        }
        let slowdown =
            (self.calls_of_service + 1) * (self.other_services + 1) * (self.other_tenants + 1);
        if slowdown == 1 || guess.is_some_and(|guess| guess < CPU_BOUND_AFTER) {
            return true;
        }
        let guess = guess.or((self.calls_of_tenant > 0).then_some(FIRST_GUESS_MAX));
        let allowances = if self.calls_of_service == 0 { 2 } else { 1 };
        self.calls_of_tenant < allowances * CPU_BOUND_CALLS_PER_TENANT_MAX
            && guess.is_none_or(|guess| {
                self.other_tenants < CPU_BOUND_TENANTS_MAX && guess * slowdown * MARGIN <= time_left
            })
    }
}
