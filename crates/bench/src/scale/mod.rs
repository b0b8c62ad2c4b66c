//! `torpor-bench scale`: grows a catalog in steps, and measures what must not grow with it.
//!
//! A missed target is a figure. Only a wrong answer or a failed request fails the command.

mod catalog;
mod footprint;
mod times;

use std::collections::BTreeSet;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};

use self::catalog::Catalog;
use crate::cluster::Cluster;
use crate::control::Control;
use crate::{replay, runtime};

const LIVE_MEMORY: &str = "MiB of memory, imported";
const RESTED_MEMORY: &str = "MiB of memory, 20 s later";
const REST: Duration = Duration::from_secs(20);
const FIRST_STEP: u32 = 1000;
/// Times are compared with those at this size.
const BASE_STEP: u32 = 10_000;
const SLOWDOWN_MAX: f64 = 1.5;
const MEMORY_BYTES_PER_SERVICE_MAX: f64 = 256.0;
const IMPORTS_PER_S_MIN: f64 = 5000.0;

#[derive(clap::Args)]
pub struct Options {
    /// Each has its own digest. The steps are 1,000, 10,000, a tenth of this, and this
    #[arg(long, default_value_t = 2_000_000, value_parser = clap::value_parser!(u32).range(100..))]
    services: u32,
    /// One service in this many has code of its own. The others differ from one template in their data
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u32).range(1..))]
    own_code_every: u32,
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    services_per_tenant: u32,
    /// The size of each component
    #[arg(long, default_value_t = 72, value_parser = clap::value_parser!(u32).range(..=100_000))]
    size_kb: u32,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: u16,
    /// Imports in flight
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    parallel: u32,
    /// A new folder for the cluster, which is kept [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The binary to run [default: `torpor` beside this one]
    #[arg(long, value_name = "PATH")]
    torpor: Option<PathBuf>,
}

/// A figure's name and its value.
type Row = (&'static str, f64);

struct Step {
    services: u32,
    imports: Vec<Row>,
    footprint: Vec<Row>,
    /// In milliseconds.
    times: Vec<Row>,
}

pub fn run(options: &Options) -> Result<()> {
    let mut steps = Vec::new();
    let grown = runtime::run_until_interrupted(grow(options, &mut steps));
    report(&steps)?;
    grown
}

async fn grow(options: &Options, steps: &mut Vec<Step>) -> Result<()> {
    let up = replay::up_command(options.torpor.as_deref(), options.nodes.into())?;
    let (mut cluster, described) = Cluster::start(up, options.data.as_deref()).await?;
    let entries = described.entries()?;
    let control = || Arc::new(Control::new(entries.clone(), described.token.clone()));
    let catalog = Arc::new(Catalog::new(options));
    let steps_to = [FIRST_STEP, BASE_STEP, BASE_STEP.max(options.services / 10), options.services];
    let sizes = BTreeSet::from(steps_to.map(|size| size.min(options.services)));
    for services in sizes {
        let before = steps.last().map_or(0, |step| step.services);
        let mut imports = catalog.import(control(), before..services, options.parallel).await?;
        imports.push((LIVE_MEMORY, footprint::memory_mib(&cluster)?));
        tokio::time::sleep(REST).await;
        imports.push((RESTED_MEMORY, footprint::memory_mib(&cluster)?));
        let mut times = times::restarts(&mut cluster, control()).await?;
        // Before any call, so that every service is dormant.
        let footprint = footprint::measure(&cluster, &control).await?;
        times.extend(times::requests(&entries, control(), &catalog, services).await?);
        // The code that those calls loaded is not of dormant services.
        times::restart(&mut cluster, options.nodes.into(), &control()).await?;
        let step = Step { services, imports, footprint, times };
        eprintln!("{services} services: {:.1?}", [&step.imports, &step.footprint, &step.times]);
        steps.push(step);
        let crash = cluster.nodes.iter().flat_map(|node| &node.crashes).next();
        ensure!(crash.is_none(), "{crash:?}");
    }
    Ok(())
}

fn report(steps: &[Step]) -> Result<()> {
    let (Some(first), Some(last)) = (steps.first(), steps.last()) else { return Ok(()) };
    let out = &mut std::io::stdout();
    let rows = |step: &Step| {
        let services = [("services", step.services.into())];
        [&services[..], &step.imports, &step.footprint, &step.times].concat()
    };
    for (place, (name, _)) in rows(first).iter().enumerate() {
        let digits =
            if rows(last)[place].1.fract() == 0.0 || rows(last)[place].1 >= 100.0 { 0 } else { 2 };
        let values: String =
            steps.iter().map(|it| format!("{:8.digits$}", rows(it)[place].1)).collect();
        writeln!(out, "{name:26}{values}")?;
    }
    let value =
        |step, wanted| rows(step).iter().find(|row| row.0 == wanted).expect("it is a row").1;
    let mut target = |met, text| writeln!(out, "{} {text}", if met { "met   " } else { "MISSED" });
    let rate = value(last, catalog::TEMPLATE_RATE);
    target(rate >= IMPORTS_PER_S_MIN, format!("{rate:.0} imports a second"))?;
    for name in [footprint::MEMORY, LIVE_MEMORY, RESTED_MEMORY]
        .into_iter()
        .filter(|_| last.services > first.services)
    {
        let grown = value(last, name) - value(first, name);
        let slope = grown * f64::from(1 << 20) / f64::from(last.services - first.services);
        target(
            slope <= MEMORY_BYTES_PER_SERVICE_MAX,
            format!("{slope:.1} bytes a service in \"{name}\""),
        )?;
    }
    if let Some(base) =
        steps.iter().find(|it| it.services == BASE_STEP && last.services > BASE_STEP)
    {
        let slow =
            base.times.iter().zip(&last.times).filter(|(then, now)| now.1 > then.1 * SLOWDOWN_MAX);
        let slow: Vec<_> = slow.map(|(then, _)| then.0).collect();
        target(
            slow.is_empty(),
            format!("times over {SLOWDOWN_MAX} times those at {BASE_STEP}: {slow:?}"),
        )?;
    }
    Ok(())
}
