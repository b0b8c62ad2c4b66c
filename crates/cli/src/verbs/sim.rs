//! `torpor sim`. Exit 0 only if every promise held.

use std::fs::File;
use std::io::{BufReader, Write};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use torpor_sim::{Plan, Report, Scenario, Sweep};

use crate::exit::{Exit, Stop};
use crate::output;
use crate::settings::Settings;
use crate::timeline::{Subject, Timeline};

/// How many times a sweep reports its progress.
const PROGRESS_STEPS: u64 = 20;

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Simulate one seed
    Run {
        /// Picks the cluster, its workload and its faults
        #[arg(long, value_name = "N")]
        seed: u64,
        #[command(flatten)]
        world: World,
        /// Write every event to FILE. The same seed gives the same bytes
        #[arg(long, value_name = "FILE")]
        trace: Option<PathBuf>,
    },
    /// Simulate many seeds, on all cores
    Sweep {
        /// From A up to, but without, B
        #[arg(long, value_name = "A..B", value_parser = parse_seeds)]
        seeds: Range<u64>,
        #[command(flatten)]
        world: World,
        /// How many seeds run at once [default: one per core]
        #[arg(long, value_name = "N")]
        threads: Option<NonZeroUsize>,
        /// Run the first N seeds again, each in a new process, and compare their traces
        #[arg(long, value_name = "N", default_value_t = 0)]
        replays: u64,
    },
    /// Tell the story of one call or one fault from a trace; with neither, list some to pick from
    Timeline {
        /// What `sim run --trace` wrote
        trace: PathBuf,
        /// Follow this call from its client and back
        #[arg(long, value_name = "N")]
        call: Option<u64>,
        /// Show what followed this fault, counted from 1
        #[arg(long, value_name = "N", conflicts_with = "call")]
        fault: Option<usize>,
    },
}

#[derive(clap::Args)]
pub struct World {
    /// What happens to the cluster
    #[arg(long, value_name = "NAME", default_value_t, value_parser = scenarios())]
    scenario: Scenario,
    /// The cluster's size [default: picked by the seed]
    #[arg(long, value_name = "N")]
    nodes: Option<u16>,
}

impl World {
    fn plan(self, seed: u64) -> Result<Plan, Stop> {
        let plan = Plan { seed, scenario: self.scenario, nodes: self.nodes, ..Plan::default() };
        plan.validate().map_err(|invalid| Exit::Usage.because(invalid))?;
        Ok(plan)
    }
}

pub fn run(verb: Verb, settings: &Settings) -> anyhow::Result<()> {
    match verb {
        Verb::Run { seed, world, trace } => {
            let plan = world.plan(seed)?;
            let report = torpor_sim::run(&plan, trace.map(create).transpose()?)?;
            output::result(settings.json, &report, &report)?;
            ensure!(report.held(), "seed {seed} failed");
        }
        Verb::Sweep { seeds, world, threads, replays } => {
            let total = seeds.end - seeds.start;
            let (plan, replay_program) = (world.plan(seeds.start)?, Some(std::env::current_exe()?));
            let sweep = Sweep { plan, seeds, threads, replays, replay_program };
            let summary = torpor_sim::sweep(&sweep, &|done, report: &Report| {
                if let Some(first) = report.failures.first() {
                    output::progress(format_args!("seed {} breaks {}", report.seed, first.rule));
                }
                if done.is_multiple_of(total.div_ceil(PROGRESS_STEPS)) {
                    output::progress(format_args!("{done} of {total} seeds"));
                }
            })?;
            output::result(settings.json, &summary, &summary)?;
            ensure!(summary.held(), "the sweep failed");
        }
        Verb::Timeline { trace, call, fault } => {
            let subject = call.map(Subject::Call).or(fault.map(Subject::Fault));
            let subject = subject.unwrap_or(Subject::Overview);
            let read = || Timeline::read(BufReader::new(File::open(&trace)?), subject);
            let timeline = read().with_context(|| trace.display().to_string())?;
            output::result(settings.json, &timeline, &timeline)?;
        }
    }
    Ok(())
}

fn create(path: PathBuf) -> anyhow::Result<Box<dyn Write>> {
    Ok(Box::new(File::create(&path).with_context(|| format!("cannot write {}", path.display()))?))
}

fn scenarios() -> impl TypedValueParser<Value = Scenario> {
    let values = Scenario::ALL.iter().map(|it| PossibleValue::new(it.name()).help(it.about()));
    PossibleValuesParser::new(values).try_map(|name| name.parse())
}

fn parse_seeds(text: &str) -> anyhow::Result<Range<u64>> {
    let (start, end) = text.split_once("..").context("write it as A..B, such as 0..100")?;
    let seeds = start.parse()?..end.parse()?;
    ensure!(!seeds.is_empty(), "this range holds no seed, because its end is left out");
    Ok(seeds)
}
