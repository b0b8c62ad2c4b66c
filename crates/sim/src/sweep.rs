//! Many seeds on many threads. The summary does not depend on which thread ran which seed.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::{fmt, io, thread};

use serde::Serialize;

use crate::report::{Failure, Report};
use crate::{Plan, Scenario, rare, run};

/// A sweep of the random scenario with this many seeds must reach every rare state.
/// The rarest takes about 250 on average.
pub const SEEDS_FOR_COVERAGE: u64 = 2_000;

/// Further failing seeds are only counted.
const FAILED_REPORTS_MAX: usize = 20;

#[derive(Clone, Debug, Default)]
pub struct Sweep {
    /// Its seed is ignored.
    pub plan: Plan,
    pub seeds: Range<u64>,
    /// One per core by default.
    pub threads: Option<NonZeroUsize>,
    /// So many of the first seeds run twice, and must give the same trace.
    pub replays: u64,
    /// A `torpor` binary in which the second runs happen, each in a process of its own.
    pub replay_program: Option<PathBuf>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    pub seeds: u64,
    pub replayed: u64,
    pub simulated_ms: u64,
    pub events: u64,
    pub endings: BTreeMap<String, u64>,
    /// In how many seeds each rare state was reached.
    pub reached: BTreeMap<String, u64>,
    /// Rare states that a sweep of this size should have reached.
    pub never_reached: Vec<String>,
    pub failed_seeds: u64,
    /// In how many seeds each rule was the first to be broken.
    pub failed_rules: BTreeMap<String, u64>,
    /// The lowest of the failing seeds.
    pub failed: Vec<Report>,
}

/// Calls `progress` after each seed, with the number of seeds that are done.
pub fn sweep(sweep: &Sweep, progress: &(dyn Fn(u64, &Report) + Sync)) -> io::Result<Summary> {
    if sweep.seeds.is_empty() {
        let problem = format!("there are no seeds in {:?}", sweep.seeds);
        return Err(io::Error::new(io::ErrorKind::InvalidInput, problem));
    }
    let threads = sweep.threads.map_or_else(thread::available_parallelism, Ok)?;
    let seeds = Mutex::new(sweep.seeds.clone());
    let summary = Mutex::new(Summary::default());
    let next_seed = || seeds.lock().expect("no worker panics").next();
    let work = || -> io::Result<()> {
        while let Some(seed) = next_seed() {
            let report = sweep.run_seed(seed)?;
            let mut summary = summary.lock().expect("no worker panics");
            progress(summary.seeds + 1, &report);
            summary.add(report);
        }
        Ok(())
    };
    thread::scope(|scope| {
        let workers: Vec<_> = (0..threads.get()).map(|_| scope.spawn(work)).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("no worker panics"))
    })?;
    let mut summary = summary.into_inner().expect("no worker panics");
    let Plan { scenario, nodes, .. } = sweep.plan;
    if scenario == Scenario::Random && nodes.is_none() && summary.seeds >= SEEDS_FOR_COVERAGE {
        let missing = rare::declared().filter(|name| !summary.reached.contains_key(name));
        summary.never_reached = missing.collect();
    }
    Ok(summary)
}

impl Sweep {
    fn run_seed(&self, seed: u64) -> io::Result<Report> {
        let plan = Plan { seed, ..self.plan };
        if seed - self.seeds.start >= self.replays {
            return run(&plan, None);
        }
        let traced = || run(&plan, Some(Box::new(io::sink())));
        let mut first = traced()?;
        let second = self.replay_program.as_ref().map_or_else(traced, |it| run_in(it, &plan))?;
        if first != second {
            let detail = format!("{:?}, and then {:?}", first.trace_digest, second.trace_digest);
            first.failures.push(Failure { rule: "TraceDiffers".into(), detail });
        }
        Ok(first)
    }
}

fn run_in(program: &Path, plan: &Plan) -> io::Result<Report> {
    let mut command = Command::new(program);
    let output =
        command.args(plan.arguments()).args(["--trace", "/dev/null", "--json"]).output()?;
    serde_json::from_slice(&output.stdout).map_err(|error| {
        io::Error::other(format!("{command:?} gave no report ({}): {error}", output.status))
    })
}

impl Summary {
    pub fn held(&self) -> bool {
        self.failed_seeds == 0 && self.never_reached.is_empty()
    }

    fn add(&mut self, report: Report) {
        self.seeds += 1;
        self.replayed += u64::from(report.trace_digest.is_some());
        self.simulated_ms += report.simulated_ms;
        self.events += report.events;
        for (ending, count) in &report.endings {
            *self.endings.entry(ending.clone()).or_default() += count;
        }
        for state in report.reached.keys() {
            *self.reached.entry(state.clone()).or_default() += 1;
        }
        if let Some(first) = report.failures.first() {
            self.failed_seeds += 1;
            *self.failed_rules.entry(first.rule.clone()).or_default() += 1;
            self.failed.push(report);
            self.failed.sort_by_key(|report| report.seed);
            self.failed.truncate(FAILED_REPORTS_MAX);
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (title, counts) in [("requests", &self.endings), ("seeds that reached", &self.reached)]
        {
            writeln!(f, "{title}:")?;
            counts.iter().try_for_each(|(name, count)| writeln!(f, "  {count:>10}  {name}"))?;
        }
        self.failed.iter().try_for_each(|report| writeln!(f, "{report}"))?;
        if !self.never_reached.is_empty() {
            writeln!(f, "never reached: {}", self.never_reached.join(", "))?;
        }
        let Summary { seeds, replayed, events, failed_seeds, failed_rules, .. } = self;
        let hours = self.simulated_ms as f64 / 3.6e6;
        write!(f, "{seeds} seeds ({replayed} replayed), {hours:.1} h, {events} events: ")?;
        match failed_seeds {
            0 if self.held() => write!(f, "every promise held"),
            0 => write!(f, "FAILED to reach every rare state"),
            _ => write!(f, "{failed_seeds} FAILED {failed_rules:?}"),
        }
    }
}
