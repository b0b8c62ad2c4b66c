//! How many calls were answered lately, how, and how fast: as nodes count it and as readers see it.
//!
//! Tallies only add, so those of any threads, nodes and spans of time merge without loss.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::api::CellCounts;
use crate::call::requests::{HUNG_UP, Parts, Summary, Times, is_failed};
use crate::{Code, Name, ServiceId};

/// Calls are tallied by slots of this length, which start at its multiples since the Unix epoch.
pub const SLOT_SECONDS: u64 = 5;
pub const KEPT_SECONDS: u64 = 3600;
pub const STEP_SECONDS_MAX: u64 = 120;
const POINTS_MAX: u64 = 120;
/// Each doubling of a latency has eight buckets, so a percentile is off by a sixteenth at most.
const BUCKET_BITS: u32 = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub calls: u64,
    /// Counted apart from the calls, by the nodes that ran them.
    pub cpu_us: u64,
    /// In their order.
    marks: Vec<(Mark, u64)>,
    spent: Parts,
    max_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Mark {
    Problem(Code),
    GuestError,
    HungUp,
    /// With the bucket of the call's whole time.
    Total(u8),
    /// With that of the time that it spent outside its guest.
    Warm(u8),
    Wake(u8),
}

impl Tally {
    /// Without a `problem`, the status is a guest's, or says that the client hung up.
    pub fn count(&mut self, status: u16, problem: Option<Code>) {
        self.calls += 1;
        match problem {
            Some(code) => self.mark(Mark::Problem(code), 1),
            None if is_failed(status) => self.mark(Mark::GuestError, 1),
            None if status == HUNG_UP => self.mark(Mark::HungUp, 1),
            None => {}
        }
    }

    pub fn time(&mut self, total_us: u64, parts: Parts) {
        self.mark(Mark::Total(bucket_of(total_us)), 1);
        self.spent = self.spent.combine(parts, u64::saturating_add);
        self.max_us = self.max_us.max(total_us);
        if parts.guest_us + parts.host_us > 0 {
            let outside = bucket_of(parts.queue_us + parts.wake_us);
            self.mark(if parts.wake_us > 0 { Mark::Wake(outside) } else { Mark::Warm(outside) }, 1);
        }
    }

    fn mark(&mut self, mark: Mark, count: u64) {
        match self.marks.binary_search_by_key(&mark, |(it, _)| *it) {
            Ok(at) => self.marks[at].1 += count,
            Err(at) => self.marks.insert(at, (mark, count)),
        }
    }

    pub fn add(&mut self, other: &Tally) {
        (self.calls, self.cpu_us) = (self.calls + other.calls, self.cpu_us + other.cpu_us);
        other.marks.iter().for_each(|(mark, count)| self.mark(*mark, *count));
        self.spent = self.spent.combine(other.spent, u64::saturating_add);
        self.max_us = self.max_us.max(other.max_us);
    }

    pub fn sum<'a>(tallies: impl Iterator<Item = &'a Tally>) -> Tally {
        let mut sum = Tally::default();
        tallies.for_each(|tally| sum.add(tally));
        sum
    }

    /// Adds calls that have failed after the longest time that a bucket stands for.
    pub fn add_hung(&mut self, calls: u64) {
        self.calls += calls;
        self.mark(Mark::GuestError, calls);
        self.mark(Mark::Total(bucket_of(u64::MAX)), calls);
        self.max_us = self.max_us.max(u32::MAX.into());
    }

    pub fn heap_bytes(&self) -> usize {
        self.marks.capacity() * size_of::<(Mark, u64)>()
    }

    pub fn problems(&self) -> impl Iterator<Item = (Code, u64)> {
        self.marks.iter().map_while(|(mark, count)| match mark {
            Mark::Problem(code) => Some((*code, *count)),
            _ => None,
        })
    }

    pub fn failed(&self) -> u64 {
        let failures = self.problems().filter(|(code, _)| is_failed(code.status()));
        self.marked(Mark::GuestError) + failures.map(|(_, count)| count).sum::<u64>()
    }

    /// By Torpor, with a status below 500.
    pub fn turned_down(&self) -> u64 {
        self.problems().filter(|(code, _)| !is_failed(code.status())).map(|(_, count)| count).sum()
    }

    pub fn problem_count(&self) -> u64 {
        self.problems().map(|(_, count)| count).sum()
    }

    pub fn succeeded(&self) -> u64 {
        self.calls
            - self.problem_count()
            - self.marked(Mark::GuestError)
            - self.marked(Mark::HungUp)
    }

    fn marked(&self, mark: Mark) -> u64 {
        self.marks.binary_search_by_key(&mark, |(it, _)| *it).map_or(0, |at| self.marks[at].1)
    }

    pub fn point(&self, start_seconds: u64, partial: bool) -> Point {
        let latency = |kind| {
            let (calls, [p50_us, p99_us]) = self.percentiles(kind, [50, 99])?;
            Some(Latency { calls, p50_us, p99_us })
        };
        Point {
            unix_ms: start_seconds * 1000,
            calls: self.calls,
            problems: self.problems().collect(),
            guest_errors: self.marked(Mark::GuestError),
            hang_ups: self.marked(Mark::HungUp),
            total: latency(Mark::Total),
            warm: latency(Mark::Warm),
            wake: latency(Mark::Wake),
            partial,
        }
    }

    pub fn summary(&self) -> Summary {
        let times =
            self.percentiles(Mark::Total, [50, 90, 99]).map(|(timed, [p50_us, p90_us, p99_us])| {
                let mean = self.spent.combine(self.spent, |sum, _| sum / timed);
                Times { p50_us, p90_us, p99_us, max_us: self.max_us, mean }
            });
        Summary { calls: self.calls, failed: self.failed(), times }
    }

    /// With the number of calls that have such a mark, unless there is none.
    fn percentiles<const N: usize>(
        &self,
        kind: fn(u8) -> Mark,
        percents: [u64; N],
    ) -> Option<(u64, [u64; N])> {
        let buckets = self.marks.iter().filter_map(|&(mark, count)| match mark {
            Mark::Total(it) | Mark::Warm(it) | Mark::Wake(it) if mark == kind(it) => {
                Some((it, count))
            }
            _ => None,
        });
        let calls: u64 = buckets.clone().map(|(_, count)| count).sum();
        let percentile = |percent: u64| {
            let mut left = (calls * percent).div_ceil(100);
            let reached = buckets.clone().find(|(_, count)| {
                left = left.saturating_sub(*count);
                left == 0
            });
            middle_us(reached.expect("they hold all calls").0).min(self.max_us)
        };
        (calls > 0).then(|| (calls, percents.map(percentile)))
    }
}

fn bucket_of(micros: u64) -> u8 {
    let micros = micros.clamp(1 << BUCKET_BITS, u32::MAX.into()) as u32;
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
    /// Failing tenants and services are ranked over this time.
    pub failing_seconds: u64,
}

impl Window {
    pub fn new(step_seconds: u64, points: u64) -> Window {
        Window { step_seconds, points, failing_seconds: 300 }
    }

    pub fn is_valid(self) -> bool {
        self.step_seconds.is_multiple_of(SLOT_SECONDS)
            && self.step_seconds <= STEP_SECONDS_MAX
            && self.points <= POINTS_MAX
            && (1..=KEPT_SECONDS).contains(&self.failing_seconds)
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
    /// Empty for a tenant, like the next two.
    pub nodes: Vec<NodeActivity>,
    pub busiest: Vec<TenantActivity>,
    pub failing_tenants: Vec<FailingTenant>,
    pub failing_services: Vec<FailingService>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Point {
    /// When its step began.
    pub unix_ms: u64,
    pub calls: u64,
    pub problems: BTreeMap<Code, u64>,
    /// Guests' own answers of 500 and above.
    pub guest_errors: u64,
    pub hang_ups: u64,
    /// From arrival to end. The other two are of the time outside the guest.
    pub total: Option<Latency>,
    pub warm: Option<Latency>,
    pub wake: Option<Latency>,
    /// Some calls may be missing.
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
    /// Answered by their guests, with a status below 500.
    pub succeeded: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FailingTenant {
    pub tenant: Name,
    #[serde(flatten)]
    pub calls: Unsuccessful,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FailingService {
    #[serde(flatten)]
    pub service: ServiceId,
    #[serde(flatten)]
    pub calls: Unsuccessful,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Unsuccessful {
    pub failed: u64,
    /// Given up by their clients, or turned down by Torpor with a status below 500.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unserved: Option<std::num::NonZeroU64>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_stands_for_its_times_to_a_sixteenth() {
        for micros in (8..5000).chain((12..32).map(|bits| (1 << bits) - 1)) {
            let middle = middle_us(bucket_of(micros));
            assert!(middle.abs_diff(micros) <= micros.div_ceil(16), "{micros}: {middle}");
        }
        assert!(bucket_of(0) < bucket_of(u64::MAX));
    }

    #[test]
    fn percentiles_are_of_all_merged_calls_and_a_guests_500_has_failed() {
        let ran = |tally: &mut Tally, status, queue_us, wake_us| {
            tally.count(status, None);
            let parts = Parts { queue_us, wake_us, guest_us: 2_000_000, host_us: 0 };
            tally.time(queue_us + wake_us + parts.guest_us, parts);
        };
        let (mut fast, mut slow) = (Tally::default(), Tally::default());
        (0..98).for_each(|_| ran(&mut fast, 200, 76, 0));
        (0..2).for_each(|_| ran(&mut slow, 500, 1216, 0));
        ran(&mut slow, 404, 108, 500);
        slow.count(503, Some(Code::Overloaded));
        slow.count(429, Some(Code::QuotaExceeded));
        fast.add(&slow);
        let (point, summary) = (fast.point(0, false), fast.summary());
        assert_eq!(point.warm, Some(Latency { calls: 100, p50_us: 76, p99_us: 1216 }));
        assert_eq!(point.wake, Some(Latency { calls: 1, p50_us: 608, p99_us: 608 }));
        assert_eq!(point.total, Some(Latency { calls: 101, p50_us: 2_001_216, p99_us: 2_001_216 }));
        assert_eq!(point.problems, [(Code::Overloaded, 1), (Code::QuotaExceeded, 1)].into());
        assert_eq!((summary.calls, summary.failed, point.guest_errors), (103, 3, 2));
        assert_eq!(summary.times.unwrap().mean.guest_us, 2_000_000);
        assert_eq!(Tally::default().point(0, false).warm, None);
    }
}
