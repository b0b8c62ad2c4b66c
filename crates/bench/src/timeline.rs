//! A replay's figures second by second, in a form that adds up over many load tools.
//!
//! Percentiles cannot be added, so overheads are counted in buckets. A bucket is named by its upper
//! end, which has two significant digits: a figure is never too low, and at most a tenth too high.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::figures::{Grade, Graded, Ms, Observed, was_well};
use crate::meter::cost::{Cost, Rates};

const INFINITE_US: u64 = u64::MAX;

#[derive(clap::Args)]
pub struct Options {
    /// What `replay --timeline` wrote, for traces that began at the same time
    #[arg(required = true, value_name = "TIMELINE")]
    files: Vec<PathBuf>,
    /// The seconds at which a new row starts
    #[arg(long, value_name = "SECONDS", value_delimiter = ',')]
    rows: Vec<u64>,
}

/// What took a trace's calls.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    FloorNoHop,
    FloorOneHop,
    Cluster,
}

impl Subject {
    pub fn name(self) -> &'static str {
        match self {
            Subject::FloorNoHop => "the floor with no hop",
            Subject::FloorOneHop => "the floor with one hop",
            Subject::Cluster => "the cluster",
        }
    }
}

/// By the second in which calls were due.
#[derive(Default, Serialize, Deserialize)]
pub struct Timeline(BTreeMap<Subject, BTreeMap<u64, Period>>);

#[derive(Default, Serialize, Deserialize)]
struct Period {
    outcomes: BTreeMap<String, u64>,
    failed_by_entry: BTreeMap<u32, u64>,
    failed_at_well_entries: u64,
    wake: Overheads,
    warm: Overheads,
    /// Not in the two above.
    keyed: Overheads,
    lateness: Overheads,
    /// Of all load tools' calls together, so it adds up over seconds but not over tools.
    cost: Option<Cost>,
}

/// Counts, by microseconds.
#[derive(Default, Serialize, Deserialize)]
struct Overheads(BTreeMap<u64, u64>);

impl Timeline {
    pub fn record(&mut self, subject: Subject, observed: &Observed, graded: &[Graded]) {
        let (start, seconds) = (observed.start, self.0.entry(subject).or_default());
        for (second, cost) in (0..).zip(&observed.costs) {
            seconds.entry(second).or_default().cost = Some(*cost);
        }
        let faults = observed.faults();
        for it in graded {
            let period = seconds.entry((it.sample.scheduled - start).as_secs()).or_default();
            *period.outcomes.entry(it.outcome().into()).or_default() += 1;
            if it.grade == Grade::Bad {
                let is_well = was_well(&faults, it.call.entry, it.call.start, it.call.end);
                *period.failed_by_entry.entry(it.call.entry).or_default() += 1;
                period.failed_at_well_entries += u64::from(is_well);
            }
            period.lateness.count(it.sample.lateness.into());
            let overheads = match (&it.call.key, it.sample.wake) {
                (Some(_), _) => &mut period.keyed,
                (None, true) => &mut period.wake,
                (None, false) => &mut period.warm,
            };
            it.overhead().into_iter().for_each(|overhead| overheads.count(overhead));
        }
    }

    pub fn write(&self, file: File) -> Result<()> {
        let mut out = BufWriter::new(file);
        serde_json::to_writer(&mut out, self)?;
        Ok(out.flush()?)
    }
}

/// `torpor-bench sum`.
pub fn run(options: &Options) -> Result<()> {
    let mut seconds = BTreeMap::<(Subject, u64), Period>::new();
    for path in &options.files {
        let read = || anyhow::Ok(serde_json::from_reader(BufReader::new(File::open(path)?))?);
        let Timeline(subjects) = read().with_context(|| format!("the timeline {path:?}"))?;
        for (subject, periods) in subjects {
            for (second, period) in periods {
                seconds.entry((subject, second)).or_default().add(period);
            }
        }
    }
    let mut rows = BTreeMap::<(u64, Subject), (Period, Vec<Cost>)>::new();
    for ((subject, second), period) in seconds {
        let from = options.rows.iter().filter(|from| **from <= second).max();
        let (row, costs) = rows.entry((from.copied().unwrap_or(0), subject)).or_default();
        costs.extend(period.cost);
        row.add(period);
    }
    let mut out = std::io::stdout().lock();
    for ((from, subject), (period, costs)) in rows {
        let Period { outcomes, failed_by_entry: failed, wake, warm, keyed, lateness, .. } = period;
        writeln!(out, "from second {from}, {}: {outcomes:?}", subject.name())?;
        if let Some((node, most)) = failed.iter().max_by_key(|(_, count)| **count) {
            let (all, well) = (failed.values().sum::<u64>(), period.failed_at_well_entries);
            writeln!(
                out,
                "  {all} failed: {well} at entries that were well, and {most} at node {node}, the worst"
            )?;
        }
        writeln!(out, "  milliseconds     count    good %       p50       p99     p99.9")?;
        for (name, it) in [("wake", wake), ("warm", warm), ("keyed", keyed), ("lateness", lateness)]
        {
            let (total, bad) = (it.total(), it.0.get(&INFINITE_US).unwrap_or(&0));
            // Rounded down, so that 100% means every one.
            let Some(good) = ((total - bad) * 100_000).checked_div(total) else { continue };
            write!(out, "  {name:12}{total:10}{:10.3}", good as f64 / 1e3)?;
            [500, 990, 999].iter().try_for_each(|at| write!(out, "{:10.2}", it.rank(*at).0))?;
            writeln!(out)?;
        }
        if let Some(rates) = Rates::new(costs.into_iter(), outcomes.values().sum()) {
            write!(out, "{rates}")?;
        }
    }
    Ok(())
}

impl Period {
    fn add(&mut self, other: Period) {
        add(&mut self.outcomes, other.outcomes);
        add(&mut self.failed_by_entry, other.failed_by_entry);
        self.failed_at_well_entries += other.failed_at_well_entries;
        add(&mut self.wake.0, other.wake.0);
        add(&mut self.warm.0, other.warm.0);
        add(&mut self.keyed.0, other.keyed.0);
        add(&mut self.lateness.0, other.lateness.0);
        self.cost = self.cost.or(other.cost);
    }
}

fn add<K: Ord>(sums: &mut BTreeMap<K, u64>, counts: BTreeMap<K, u64>) {
    counts.into_iter().for_each(|(key, count)| *sums.entry(key).or_default() += count);
}

impl Overheads {
    fn count(&mut self, Ms(ms): Ms) {
        let us = (ms * 1e3).ceil() as u64;
        let step = 10_u64.pow(us.max(10).ilog10() - 1);
        *self.0.entry(us.checked_next_multiple_of(step).unwrap_or(INFINITE_US)).or_default() += 1;
    }

    fn total(&self) -> u64 {
        self.0.values().sum()
    }

    fn rank(&self, per_mille: u64) -> Ms {
        let (wanted, mut passed) = ((self.total() * per_mille).div_ceil(1000), 0);
        let found = self.0.iter().find(|(_, count)| {
            passed += **count;
            passed >= wanted
        });
        match found {
            Some((&us, _)) if us < INFINITE_US => Ms(us as f64 / 1e3),
            _ => Ms(f64::INFINITY),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_rank_as_one_run_would_and_round_up() {
        let (mut sum, mut other) = (Period::default(), Period::default());
        (1..=500).for_each(|ms| sum.wake.count(Ms(ms.into())));
        (501..=998).for_each(|ms| other.wake.count(Ms(f64::from(ms) + 0.5)));
        (0..2).for_each(|_| other.wake.count(Ms(f64::INFINITY)));
        sum.add(other);
        let ranks = [1, 500, 501, 990, 999].map(|per_mille| sum.wake.rank(per_mille).0);
        assert_eq!(ranks, [1.0, 500.0, 510.0, 1000.0, f64::INFINITY]);
    }
}
