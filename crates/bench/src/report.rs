//! The result of a replay, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use torpor_check::{Excused, Rules, Verdict};

use crate::call::ServerTiming;
use crate::figures::{self, FaultCost, Grade, Graded, Ms, Observed, Percentiles};
use crate::meter::cost::Rates;
use crate::plan::Plan;
use crate::timeline::{Subject, Timeline};

#[derive(Serialize)]
pub struct Report {
    pub held: bool,
    violations: Verdict,
    problems: Vec<String>,
    nodes: usize,
    services: usize,
    /// Without a restart, a wake is merely a service's first call.
    cold_restart: bool,
    set_up_ms: Ms,
    duration_ms: Ms,
    #[serde(flatten)]
    calls: Calls,
    floors: BTreeMap<Subject, Calls>,
    server_queue_ms: Option<Percentiles>,
    server_wake_ms: Option<Percentiles>,
    server_run_ms: Option<Percentiles>,
    acknowledgment_ms: Option<Percentiles>,
    allowance_ms: Ms,
    cpu_ms: Option<Ms>,
    /// Good calls per second of CPU time.
    calls_per_core: Option<f64>,
    faults: Vec<FaultCost>,
    failures_by_second: BTreeMap<u64, BTreeMap<u32, u64>>,
    #[serde(skip)]
    pub timeline: Timeline,
}

/// How a trace's calls fared, on the cluster or on the floor.
#[derive(Serialize)]
struct Calls {
    calls: usize,
    good_calls: usize,
    doomed_calls: usize,
    /// Good calls, of those that were not doomed.
    success_share: Option<f64>,
    outcomes: BTreeMap<&'static str, u64>,
    wake_overhead_ms: Option<Percentiles>,
    warm_overhead_ms: Option<Percentiles>,
    /// The calls with a key, which are in the two above as well.
    keyed_overhead_ms: Option<Percentiles>,
    generator_lateness_ms: Option<Percentiles>,
    cost: Option<Rates>,
}

impl Calls {
    fn new(observed: &Observed, graded: &[Graded]) -> Calls {
        let count = |grade| graded.iter().filter(|it| it.grade == grade).count();
        let (calls, good_calls, doomed_calls) =
            (graded.len(), count(Grade::Good), count(Grade::Doomed));
        let overhead = |among: fn(&&Graded) -> bool| {
            Percentiles::of(graded.iter().filter(among).filter_map(Graded::overhead))
        };
        let mut outcomes = BTreeMap::new();
        graded.iter().for_each(|call| *outcomes.entry(call.outcome()).or_default() += 1);
        let lateness = observed.samples.iter().map(|sample| sample.lateness.into());
        Calls {
            calls,
            good_calls,
            doomed_calls,
            success_share: ratio(good_calls, (calls - doomed_calls) as f64),
            outcomes,
            wake_overhead_ms: overhead(|it| it.sample.wake),
            warm_overhead_ms: overhead(|it| !it.sample.wake),
            keyed_overhead_ms: overhead(|it| it.call.key.is_some()),
            generator_lateness_ms: Percentiles::of(lateness),
            cost: Rates::new(observed.costs.iter().copied(), calls as u64),
        }
    }

    /// `more` are further rows for the table of times.
    fn write(
        &self,
        f: &mut fmt::Formatter<'_>,
        more: &[(&str, &Option<Percentiles>)],
    ) -> fmt::Result {
        let Calls { calls, good_calls, doomed_calls, .. } = self;
        write!(f, "{calls} calls: {good_calls} good, {doomed_calls} doomed")?;
        if let Some(share) = self.success_share {
            // Rounded down, so that 100% means every one.
            write!(f, "; success share {:.3}%", (share * 1e5).floor() / 1e3)?;
        }
        let outcomes = self.outcomes.iter().map(|(name, count)| format!("{name} {count}"));
        writeln!(f, "\noutcomes: {}", outcomes.collect::<Vec<_>>().join(", "))?;
        writeln!(f, "  milliseconds             count       p50       p99     p99.9       max")?;
        let rows = [
            ("wake overhead", &self.wake_overhead_ms),
            ("warm overhead", &self.warm_overhead_ms),
            ("keyed overhead", &self.keyed_overhead_ms),
            ("generator lateness", &self.generator_lateness_ms),
        ];
        for (name, figures) in rows.iter().chain(more) {
            if let Some(Percentiles { count, p50, p99, p999, max }) = figures {
                write!(f, "  {name:20}{count:10}")?;
                [p50, p99, p999, max].iter().try_for_each(|Ms(ms)| write!(f, "{ms:10.3}"))?;
                writeln!(f)?;
            }
        }
        self.cost.iter().try_for_each(|rates| write!(f, "{rates}"))
    }
}

fn ratio(count: usize, total: f64) -> Option<f64> {
    (total > 0.0).then(|| count as f64 / total)
}

impl Report {
    pub fn new(plan: &Plan, observed: &Observed, rules: &Rules) -> Report {
        let violations = torpor_check::check_delayed(&observed.records, &observed.delays, rules);
        let graded = figures::grade(plan, observed, &violations);
        let (calls, mut timeline) = (Calls::new(observed, &graded), Timeline::default());
        timeline.record(Subject::Cluster, observed, &graded);
        let mut floors = BTreeMap::new();
        for (subject, floor) in
            [Subject::FloorNoHop, Subject::FloorOneHop].into_iter().zip(&observed.floors)
        {
            let graded = figures::grade(plan, floor, &Verdict::default());
            timeline.record(subject, floor, &graded);
            floors.insert(subject, Calls::new(floor, &graded));
        }
        let calls_per_core =
            observed.cpu.and_then(|cpu| ratio(calls.good_calls, cpu.as_secs_f64()));
        let server = |part: fn(&ServerTiming) -> Option<f32>| {
            let parts = observed.samples.iter().filter_map(|it| part(&it.server_timing_ms));
            Percentiles::of(parts.map(|ms| Ms(ms.into())))
        };
        let waits = observed.acknowledged.iter().map(|change| (change.end - change.start).into());
        Report {
            held: violations.held() && observed.problems.is_empty(),
            violations,
            problems: observed.problems.iter().map(|problem| format!("{problem:#}")).collect(),
            nodes: plan.faults.len(),
            services: plan.services.len(),
            cold_restart: observed.restarted,
            set_up_ms: observed.set_up.into(),
            duration_ms: plan.duration.into(),
            calls,
            floors,
            server_queue_ms: server(|timing| timing.queue),
            server_wake_ms: server(|timing| timing.wake),
            server_run_ms: server(|timing| timing.run),
            acknowledgment_ms: Percentiles::of(waits),
            allowance_ms: rules.allowance.into(),
            cpu_ms: observed.cpu.map(Ms::from),
            calls_per_core: calls_per_core.map(f64::round),
            faults: figures::fault_costs(observed, &graded),
            failures_by_second: figures::failures_by_second(observed.start, &graded),
            timeline,
        }
    }

    fn write_figures(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { nodes, services, .. } = self;
        let (set_up, seconds) = (self.set_up_ms.0 / 1e3, self.duration_ms.0 / 1e3);
        let cache = if self.cold_restart { "restarted cold" } else { "not restarted" };
        writeln!(f, "{nodes} nodes, {cache}; {services} services, deployed in {set_up:.1} s")?;
        for (subject, floor) in &self.floors {
            write!(f, "\n{}, ", subject.name())?;
            floor.write(f, &[])?;
        }
        write!(f, "\n{} for {seconds:.1} s, ", Subject::Cluster.name())?;
        let more = [
            ("Server-Timing queue", &self.server_queue_ms),
            ("Server-Timing wake", &self.server_wake_ms),
            ("Server-Timing run", &self.server_run_ms),
            ("acknowledgment", &self.acknowledgment_ms),
        ];
        self.calls.write(f, &more)?;
        if let (Some(per_core), Some(Ms(cpu))) = (self.calls_per_core, self.cpu_ms) {
            writeln!(f, "{per_core} calls per second per core ({:.1} s of CPU)", cpu / 1e3)?;
        }
        Ok(())
    }

    fn write_faults(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "\nwhat each fault cost the clients of other nodes")?;
        writeln!(
            f,
            "fault   node    at s   for s  failed   keyed  for ms   after  slowest ack ms"
        )?;
        for cost in &self.faults {
            let FaultCost { node, failed, failed_keyed, failed_after, .. } = cost;
            let kind = format!("{:?}", cost.kind).to_lowercase();
            let (at, lasted) = (cost.at_ms.0 / 1e3, cost.lasted_ms.0 / 1e3);
            let wait = cost.acknowledgment_ms.map_or("-".into(), |Ms(ms)| format!("{ms:.0}"));
            write!(f, "{kind:8}{node:4}{at:8.1}{lasted:8.1}{failed:8}{failed_keyed:8}")?;
            writeln!(f, "{:8.0}{failed_after:8}{wait:>16}", cost.failing_ms.0)?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_figures(f)?;
        if !self.faults.is_empty() {
            self.write_faults(f)?;
        }
        let (Excused { allowance, observer, entry }, Ms(ms)) =
            (self.violations.excused, self.allowance_ms);
        write!(f, "\nlate or missing, but excused: {allowance} by the allowance of {ms:.0} ms, ")?;
        write!(f, "{observer} by the load tool's stalls, {entry} by an unwell entry")?;
        self.problems.iter().try_for_each(|problem| write!(f, "\nproblem: {problem}"))?;
        if self.held || !self.violations.held() {
            write!(f, "\n{}", self.violations)?;
        }
        Ok(())
    }
}
