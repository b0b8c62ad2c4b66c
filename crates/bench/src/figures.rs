//! Turns what was observed into figures. A call that should have succeeded and was refused,
//! failed, late or wrong has infinite overhead.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Serialize, Serializer};
use torpor_check::history::{Call, Ending, Fault, FaultKind, Record};
use torpor_check::{Delays, Verdict};
use torpor_model::{Code, Instant, OutcomeKind};

use crate::changes::Acknowledged;
use crate::load::Sample;
use crate::meter::cost::Cost;
use crate::plan::Plan;

/// Everything that a replay saw.
#[derive(Default)]
pub struct Observed {
    /// The trace's calls come first, each at the index of its sample.
    pub records: Vec<Record>,
    pub samples: Vec<Sample>,
    pub delays: Delays,
    pub acknowledged: Vec<Acknowledged>,
    /// What kept the run from finishing as it should: a crash, or a change or recovery overdue.
    pub problems: Vec<anyhow::Error>,
    /// Time 0 of the trace.
    pub start: Instant,
    pub set_up: Duration,
    /// Of all Torpor's processes, while the trace played.
    pub cpu: Option<Duration>,
    pub restarted: bool,
    /// By second. Empty if no meter read the nodes.
    pub costs: Vec<Cost>,
    /// The same trace on the floor, with no hop and then with one.
    pub floors: Vec<Observed>,
}

impl Observed {
    /// In the order in which they began.
    pub fn faults(&self) -> Vec<&Fault> {
        let mut faults = Vec::new();
        for record in &self.records[self.samples.len()..] {
            if let Record::Fault(fault) = record {
                faults.push(fault);
            }
        }
        faults.sort_by_key(|fault| fault.start);
        faults
    }
}

pub fn was_well(faults: &[&Fault], node: u32, start: Instant, end: Instant) -> bool {
    !faults.iter().any(|it| it.node == node && it.start <= end && start <= it.end)
}

/// Milliseconds. JSON has no infinity, so there it is `"inf"`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ms(pub f64);

impl From<Duration> for Ms {
    fn from(duration: Duration) -> Ms {
        Ms(duration.as_secs_f64() * 1e3)
    }
}

impl Serialize for Ms {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self.0.is_finite() {
            true => to.serialize_f64((self.0 * 1e3).round() / 1e3),
            false => to.serialize_str("inf"),
        }
    }
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Percentiles {
    pub count: usize,
    pub p50: Ms,
    pub p99: Ms,
    pub p999: Ms,
    pub max: Ms,
}

impl Percentiles {
    /// By nearest rank. None if there are no values.
    pub fn of(values: impl Iterator<Item = Ms>) -> Option<Percentiles> {
        let mut values: Vec<_> = values.collect();
        values.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let (count, max) = (values.len(), *values.last()?);
        let rank = |per_mille: usize| values[(count * per_mille).div_ceil(1000) - 1];
        Some(Percentiles { count, p50: rank(500), p99: rank(990), p999: rank(999), max })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grade {
    /// A right answer within the deadline.
    Good,
    Bad,
    /// The trace gave it no chance: its guest is hostile, its service missing or its key reused.
    Doomed,
}

pub struct Graded<'a> {
    pub call: &'a Call,
    pub sample: &'a Sample,
    pub grade: Grade,
}

impl Graded<'_> {
    /// None for a call that was not meant to run a guest to its end.
    pub fn overhead(&self) -> Option<Ms> {
        let Graded { call, sample, grade } = self;
        match grade {
            Grade::Good if call.answer().is_some_and(|answer| answer.replayed) => None,
            Grade::Good => Some((call.end - sample.scheduled).saturating_sub(sample.work).into()),
            Grade::Bad => Some(Ms(f64::INFINITY)),
            Grade::Doomed => None,
        }
    }

    pub fn outcome(&self) -> &'static str {
        match &self.call.ending {
            Ending::Answered(answer) => answer.code.map_or("success", Code::as_str),
            Ending::Garbled(_) => "garbled",
            Ending::Unanswered => "unanswered",
            Ending::HungUp => "not_sent",
        }
    }
}

pub fn grade<'a>(plan: &Plan, observed: &'a Observed, verdict: &Verdict) -> Vec<Graded<'a>> {
    let graded = observed.records.iter().zip(&observed.samples).filter_map(|(record, sample)| {
        let Record::Call(call) = record else { return None };
        let (answer, wrong) = (call.answer(), verdict.wrong_calls.contains(&call.id));
        let hostile = || plan.services.get(&call.service).is_none_or(|it| it.kind.is_hostile());
        let timely = call.end - sample.scheduled <= Duration::from_millis(call.timeout_ms.into());
        let grade = match answer.map(|answer| (answer.outcome, answer.code)) {
            _ if wrong => Grade::Bad,
            Some((OutcomeKind::Success, _)) if timely => Grade::Good,
            Some((_, Some(Code::ServiceNotFound | Code::KeyReused))) => Grade::Doomed,
            _ if hostile() => Grade::Doomed,
            _ => Grade::Bad,
        };
        Some(Graded { call, sample, grade })
    });
    graded.collect()
}

/// What one fault cost the clients of the *other* nodes.
#[derive(Debug, PartialEq, Serialize)]
pub struct FaultCost {
    pub node: u32,
    pub kind: FaultKind,
    pub at_ms: Ms,
    pub lasted_ms: Ms,
    /// Calls to other nodes that failed, having been in flight during the fault.
    pub failed: usize,
    pub failed_keyed: usize,
    /// From the fault's start to the sending of the last of them.
    pub failing_ms: Ms,
    /// Calls to other nodes that failed, having been sent between its end and the next fault.
    pub failed_after: usize,
    /// The slowest acknowledgment in both periods, of the changes sent only to other nodes.
    pub acknowledgment_ms: Option<Ms>,
}

pub fn fault_costs(observed: &Observed, graded: &[Graded]) -> Vec<FaultCost> {
    let faults = observed.faults();
    let is_well = |node, start, end| was_well(&faults, node, start, end);
    let failed = graded.iter().filter(|it| it.grade == Grade::Bad).map(|it| it.call);
    let failed: Vec<_> = failed.filter(|it| is_well(it.entry, it.start, it.end)).collect();
    let changes = observed.acknowledged.iter();
    let changes =
        changes.filter(|it| it.nodes.iter().all(|n| is_well(*n as u32, it.start, it.end)));

    let cost = |fault: &&Fault| {
        let next = faults.iter().map(|it| it.start).find(|start| *start > fault.end);
        // What ends after the next fault has begun is charged to that one.
        let within = |end| (fault.start..next.unwrap_or(Instant::NEVER)).contains(&end);
        let others = failed.iter().filter(|it| it.entry != fault.node && within(it.end));
        let (during, after): (Vec<&&Call>, Vec<_>) = others.partition(|it| it.start <= fault.end);
        let waits = changes.clone().filter(|it| within(it.end));
        let last_sent = during.iter().map(|call| call.start).max();
        FaultCost {
            node: fault.node,
            kind: fault.kind,
            at_ms: (fault.start - observed.start).into(),
            lasted_ms: match fault.end {
                Instant::NEVER => Ms(f64::INFINITY),
                end => (end - fault.start).into(),
            },
            failed: during.len(),
            failed_keyed: during.iter().filter(|call| call.key.is_some()).count(),
            failing_ms: (last_sent.unwrap_or_default() - fault.start).into(),
            failed_after: after.len(),
            acknowledgment_ms: waits.map(|it| it.end - it.start).max().map(Ms::from),
        }
    };
    faults.iter().map(cost).collect()
}

/// For each second of the trace in which any call failed, how many did at each entry.
pub fn failures_by_second(start: Instant, graded: &[Graded]) -> BTreeMap<u64, BTreeMap<u32, u64>> {
    let mut seconds = BTreeMap::<_, BTreeMap<_, _>>::new();
    for Graded { call, sample, .. } in graded.iter().filter(|it| it.grade == Grade::Bad) {
        let second = seconds.entry((sample.scheduled - start).as_secs()).or_default();
        *second.entry(call.entry).or_default() += 1;
    }
    seconds
}

/// Prints one line of a table of times.
pub fn show(name: &str, times: impl Iterator<Item = Ms>) {
    if let Some(Percentiles { p50: Ms(p50), p99: Ms(p99), .. }) = Percentiles::of(times) {
        println!("{name}: p50 {p50:.2} ms, p99 {p99:.2} ms");
    }
}

#[cfg(test)]
mod tests {
    use torpor_check::history::Answer;

    use super::*;
    use crate::plan::tests::plan;

    fn at(ms: u64) -> Instant {
        Instant(ms * 1_000_000)
    }

    /// Calls to one `sleep` service, as (entry, start, end, problem), that each work for 2 ms.
    fn observed(calls: &[(u32, u64, u64, Option<Code>)]) -> (Plan, Observed) {
        let line = r#"{"op":"service","tenant":"t","service":"s","kind":"sleep","size_kb":1}"#;
        let plan = plan(line, 2).unwrap();
        let seen = |(id, &(entry, start, end, code)): (u64, &(u32, u64, u64, Option<Code>))| {
            let outcome = code.map_or(OutcomeKind::Success, Code::kind);
            let (executed, generation, guest, replayed) = (None, None, None, false);
            let answer = Answer { outcome, status: 0, code, executed, generation, replayed, guest };
            let call = Call {
                id,
                service: plan.services.keys()[0].clone(),
                key: None,
                request: 0,
                entry,
                timeout_ms: 100,
                start: at(start),
                end: at(end),
                ending: Ending::Answered(answer),
            };
            let (lateness, work) = (Duration::from_millis(1), Duration::from_millis(2));
            let (scheduled, server_timing_ms) = (at(start) - lateness, Default::default());
            (
                Record::Call(call),
                Sample { scheduled, wake: false, server_timing_ms, lateness, work },
            )
        };
        let (records, samples) = (0..).zip(calls).map(seen).unzip();
        let observed = Observed { records, samples, ..Observed::default() };
        (plan, observed)
    }

    #[test]
    fn percentiles_go_by_nearest_rank() {
        let figures = Percentiles::of((1..=1000).rev().map(|it| Ms(it.into()))).unwrap();
        assert_eq!([figures.p50, figures.p99, figures.p999], [Ms(500.0), Ms(990.0), Ms(999.0)]);
        assert_eq!(Percentiles::of([].into_iter()), None);
    }

    #[test]
    fn overhead_counts_from_the_schedule_and_is_infinite_if_refused_late_or_wrong() {
        let refused = (0, 1, 2, Some(Code::Overloaded));
        let (plan, observed) =
            observed(&[(0, 1, 9, None), refused, (0, 1, 101, None), (0, 1, 9, None)]);
        let verdict = Verdict { wrong_calls: [3].into(), ..Verdict::default() };
        let graded = grade(&plan, &observed, &verdict);
        let overheads: Vec<_> = graded.iter().map(|it| it.overhead().unwrap().0).collect();
        assert_eq!(overheads, [7.0, f64::INFINITY, f64::INFINITY, f64::INFINITY]);
    }

    #[test]
    fn a_fault_is_charged_only_with_calls_to_other_nodes() {
        let lost = |entry, start| (entry, start, start + 20, Some(Code::LeaseLost));
        let (plan, mut observed) =
            observed(&[lost(0, 10), lost(0, 90), lost(0, 130), lost(1, 150), lost(0, 300)]);
        let fault = Fault {
            node: 1,
            kind: FaultKind::Frozen,
            start: at(100),
            end: at(200),
            in_force: None,
        };
        observed.records.push(fault.into());
        let change = |node, end| Acknowledged { start: at(110), end: at(end), nodes: vec![node] };
        observed.acknowledged = vec![change(0, 150), change(1, 900)];
        let cost = &fault_costs(&observed, &grade(&plan, &observed, &Verdict::default()))[0];
        assert_eq!((cost.failed, cost.failing_ms, cost.failed_after), (2, Ms(30.0), 1));
        assert_eq!(cost.acknowledgment_ms, Some(Ms(40.0)));
    }
}
