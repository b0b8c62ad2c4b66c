//! The figures of some calls of a phase. Unlike the checkers, these make no allowance for a busy
//! machine.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use torpor_check::history::{Ending, GuestClock};
use torpor_model::{Code, Instant, OutcomeKind};

use crate::call::ServerTiming;
use crate::figures::{Grade, Graded, Ms, Percentiles};

/// The share of calls that must succeed wherever a target asks for success.
const SUCCESS_PER_MILLE: usize = 999;

/// One call of a phase.
pub struct Seen {
    pub stream: usize,
    pub entry: usize,
    /// When it was scheduled and when it ended, from the phase's start.
    pub at: Duration,
    pub end: Duration,
    pub good: bool,
    /// Turned away by admission, whether or not that was recorded under a key.
    pub refused: bool,
    /// Answered after its deadline, or never.
    pub late: bool,
    pub outcome: &'static str,
    pub overhead: Ms,
    pub lateness: Duration,
    pub timing: ServerTiming,
    pub guest: Option<GuestClock>,
}

impl Seen {
    pub fn new(stream: usize, graded: &Graded, start: Instant) -> Seen {
        let Graded { call, sample, grade } = graded;
        let answer = call.answer();
        let refusal = answer.is_some_and(|it| it.outcome == OutcomeKind::Refusal);
        Seen {
            stream,
            entry: call.entry as usize,
            at: sample.scheduled - start,
            end: call.end - start,
            good: *grade == Grade::Good,
            refused: refusal || answer.is_some_and(|it| it.code == Some(Code::Overloaded)),
            late: !call.overdue().is_zero() || call.ending == Ending::Unanswered,
            outcome: graded.outcome(),
            overhead: graded.overhead().unwrap_or(Ms(f64::INFINITY)),
            lateness: sample.lateness,
            timing: sample.server_timing_ms,
            guest: answer.and_then(|it| it.guest.as_ref()?.clock),
        }
    }
}

pub fn is_enough(good: usize, calls: usize) -> bool {
    good * 1000 >= calls * SUCCESS_PER_MILLE
}

pub struct Tally<'a>(pub Vec<&'a Seen>);

impl Tally<'_> {
    pub fn count(&self, among: impl Fn(&Seen) -> bool) -> usize {
        self.0.iter().filter(|it| among(it)).count()
    }

    pub fn good(&self) -> usize {
        self.count(|it| it.good)
    }

    pub fn late(&self) -> usize {
        self.count(|it| it.late)
    }

    pub fn succeeded(&self) -> bool {
        is_enough(self.good(), self.0.len())
    }

    /// The median and the 99th percentile in milliseconds, which are zero if no call has a value.
    pub fn spread(&self, value: impl Fn(&Seen) -> Option<Ms>) -> (f64, f64) {
        let figures = Percentiles::of(self.0.iter().filter_map(|it| value(it)));
        figures.map_or((0.0, 0.0), |it| (it.p50.0, it.p99.0))
    }

    pub fn p99(&self) -> f64 {
        self.spread(|it| Some(it.overhead)).1
    }

    pub fn outcomes(&self) -> String {
        let mut counts = BTreeMap::<_, usize>::new();
        self.0.iter().for_each(|it| *counts.entry(it.outcome).or_default() += 1);
        let counts = counts.iter().map(|(name, count)| format!("{name} {count}"));
        counts.collect::<Vec<_>>().join(", ")
    }

    /// Where the time went.
    pub fn parts(&self) -> String {
        let part = |name, value: fn(&Seen) -> Option<Ms>| {
            let (p50, p99) = self.spread(value);
            format!("{name} {p50:.2}/{p99:.1}")
        };
        let parts = [
            part("good", |it| it.good.then_some(it.overhead)),
            part("queue", |it| Some(Ms(it.timing.queue?.into()))),
            part("wake", |it| Some(Ms(it.timing.wake?.into()))),
            part("run", |it| Some(Ms(it.timing.run?.into()))),
            part("sender", |it| Some(it.lateness.into())),
        ];
        format!("p50/p99 {}", parts.join(" "))
    }
}

impl fmt::Display for Tally<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Rounded down, so that 100% means every one.
        let percent = (self.good() * 10_000 / self.0.len().max(1)) as f64 / 100.0;
        let (p50, p99) = self.spread(|it| Some(it.overhead));
        write!(f, "{percent}% good, p50 {p50:.2} p99 {p99:.1} ms")
    }
}
