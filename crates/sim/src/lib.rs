//! A deterministic world that drives real nodes through faults.

mod plan;
mod rare;
mod report;
mod sweep;

use std::io::{self, Write};

pub use plan::{NODES_MAX, Plan, Scenario};
pub use report::{Failure, Report};
pub use sweep::{SEEDS_FOR_COVERAGE, Summary, Sweep, sweep};

/// Runs one seed, and writes a line per event to `trace`.
pub fn run(plan: &Plan, _trace: Option<Box<dyn Write>>) -> io::Result<Report> {
    plan.validate().map_err(|invalid| io::Error::new(io::ErrorKind::InvalidInput, invalid))?;
    Err(io::Error::new(io::ErrorKind::Unsupported, "the simulated world is not built"))
}
