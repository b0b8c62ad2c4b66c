//! How many calls were answered lately, how, and how fast: as nodes count it and as readers see it.
//!
//! Tallies only add, so those of any threads, nodes and spans of time merge without loss.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::api::CellCounts;
use crate::call::{LedgerStatus, Reply};
use crate::{Code, Name, Outcome};

/// Calls are tallied by slots of this length, which start at its multiples since the Unix epoch.
pub const SLOT_SECONDS: u64 = 5;
pub const KEPT_SECONDS: u64 = 3600;
pub const STEP_SECONDS_MAX: u64 = 120;
const POINTS_MAX: u64 = 120;
/// Each doubling of a latency has four buckets, so a percentile is off by an eighth at most.
const BUCKET_BITS: u32 = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub calls: u64,
    marks: BTreeMap<Mark, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Mark {
    Problem(Code),
    /// With the bucket of the time that the call spent outside its guest.
    Warm(u8),
    Wake(u8),
}

/// What one node answered in one slot.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    pub tenants: Vec<(Name, Tally)>,
    /// Calls that named no tenant.
    pub nameless: Tally,
    /// Calls of tenants for which there was no room.
    pub crowded_out: Tally,
}

impl Tally {
    pub fn count(&mut self, reply: &Reply) {
        self.calls += 1;
        if let Outcome::Problem(problem) = &reply.outcome {
            *self.marks.entry(Mark::Problem(problem.code)).or_default() += 1;
        }
        // A replay carries the times of the call that ran.
        if reply.ledger_status != LedgerStatus::Replayed && reply.timing.run > Duration::ZERO {
            let mark = match reply.timing.wake {
                Some(wake) => Mark::Wake(bucket_of(reply.timing.queue + wake)),
                None => Mark::Warm(bucket_of(reply.timing.queue)),
            };
            *self.marks.entry(mark).or_default() += 1;
        }
    }

    pub fn add(&mut self, other: &Tally) {
        self.calls += other.calls;
        for (mark, count) in &other.marks {
            *self.marks.entry(*mark).or_default() += count;
        }
    }

    pub fn problems(&self) -> impl Iterator<Item = (Code, u64)> {
        self.marks.iter().map_while(|(mark, count)| match mark {
            Mark::Problem(code) => Some((*code, *count)),
            _ => None,
        })
    }

    pub fn point(&self, start_seconds: u64, partial: bool) -> Point {
        Point {
            unix_ms: start_seconds * 1000,
            calls: self.calls,
            problems: self.problems().collect(),
            warm: self.latency(Mark::Warm),
            wake: self.latency(Mark::Wake),
            partial,
        }
    }

    fn latency(&self, kind: fn(u8) -> Mark) -> Option<Latency> {
        let buckets = || self.marks.range(kind(0)..=kind(u8::MAX));
        let calls: u64 = buckets().map(|(_, count)| count).sum();
        let percentile = |percent: u64| {
            let mut left = (calls * percent).div_ceil(100);
            let reached = buckets().find(|(_, count)| {
                left = left.saturating_sub(**count);
                left == 0
            });
            match reached?.0 {
                Mark::Warm(bucket) | Mark::Wake(bucket) => Some(middle_us(*bucket)),
                Mark::Problem(_) => unreachable!("it lies outside the range"),
            }
        };
        Some(Latency { calls, p50_us: percentile(50)?, p99_us: percentile(99)? })
    }
}

fn bucket_of(time: Duration) -> u8 {
    let micros = time.as_micros().clamp(1 << BUCKET_BITS, u32::MAX.into()) as u32;
    let shift = micros.ilog2() - BUCKET_BITS;
    ((shift << BUCKET_BITS) + (micros >> shift) - (1 << BUCKET_BITS)) as u8
}

fn middle_us(bucket: u8) -> u64 {
    let (shift, part) = (bucket >> BUCKET_BITS, u64::from(bucket) % (1 << BUCKET_BITS));
    ((2 * (part + (1 << BUCKET_BITS)) + 1) << shift) / 2
}

/// The latest `points` steps that are over. A step is a whole number of slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    pub step_seconds: u64,
    pub points: u64,
}

impl Window {
    pub fn is_valid(self) -> bool {
        self.step_seconds.is_multiple_of(SLOT_SECONDS)
            && self.step_seconds <= STEP_SECONDS_MAX
            && self.points <= POINTS_MAX
            && (1..=KEPT_SECONDS).contains(&(self.step_seconds * self.points))
    }
}

/// The answer to `GET /v1/activity` and `GET /v1/tenants/{tenant}/activity`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Activity {
    /// Oldest first, each summed over the nodes that answered.
    pub points: Vec<Point>,
    /// The members that did not answer.
    pub silent: Vec<Name>,
    /// Empty for a tenant, like `busiest`.
    pub nodes: Vec<NodeActivity>,
    pub busiest: Vec<TenantActivity>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Point {
    /// When its step began.
    pub unix_ms: u64,
    pub calls: u64,
    pub problems: BTreeMap<Code, u64>,
    pub warm: Option<Latency>,
    pub wake: Option<Latency>,
    /// A node had too many tenants to keep this one's calls for certain.
    pub partial: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Latency {
    pub calls: u64,
    pub p50_us: u64,
    pub p99_us: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeActivity {
    pub name: Name,
    pub cells: CellCounts,
    pub queued_calls: u64,
    pub wanted_components: u64,
    /// Its history is no older than this.
    pub uptime_seconds: u64,
    /// Answered to its own clients in the last minute.
    pub calls: u64,
}

/// Of the last minute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantActivity {
    pub tenant: Name,
    pub calls: u64,
    pub problems: u64,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::call::Timing;

    #[test]
    fn a_bucket_stands_for_its_times_to_an_eighth() {
        for micros in (4..5000).chain((12..32).map(|bits| (1 << bits) - 1)) {
            let middle = middle_us(bucket_of(Duration::from_micros(micros)));
            assert!(middle.abs_diff(micros) <= micros.div_ceil(8), "{micros}: {middle}");
        }
        assert!(bucket_of(Duration::ZERO) < bucket_of(Duration::MAX));
    }

    #[test]
    fn percentiles_are_of_all_merged_calls_and_replays_have_none() {
        let us = Duration::from_micros;
        let ran = |queue, wake| Reply {
            timing: Timing { queue, wake, run: us(9000), host: us(0) },
            ..Reply::unrecorded(Code::GuestTrapped.because(""), false)
        };
        let (mut fast, mut slow) = (Tally::default(), Tally::default());
        (0..98).for_each(|_| fast.count(&ran(us(72), None)));
        (0..2).for_each(|_| slow.count(&ran(us(1152), None)));
        slow.count(&ran(us(76), Some(us(500))));
        slow.count(&Reply { ledger_status: LedgerStatus::Replayed, ..ran(us(1), None) });
        slow.count(&Reply::unrecorded(Code::Overloaded.because(""), false));
        fast.add(&slow);
        let point = fast.point(0, false);
        assert_eq!(point.warm, Some(Latency { calls: 100, p50_us: 72, p99_us: 1152 }));
        assert_eq!(point.wake, Some(Latency { calls: 1, p50_us: 576, p99_us: 576 }));
        assert_eq!(point.problems, [(Code::Overloaded, 1), (Code::GuestTrapped, 102)].into());
        assert_eq!((point.calls, Tally::default().point(0, false).warm), (103, None));
    }
}
