//! A deterministic world that drives real nodes, their wire codec and their stores through faults.
//!
//! One thread runs one seed. Everything that happens is a closure on one agenda of true time, and
//! all chance comes from one generator, so a seed decides every byte of its trace.

mod agenda;
mod audit;
mod capacity;
mod churn;
mod clients;
mod clock;
mod code;
mod cpu;
mod dice;
mod disk;
mod faults;
mod files;
mod guests;
mod host_calls;
mod hosts;
mod machine;
mod network;
mod notices;
mod observer;
mod plan;
mod process;
mod programs;
mod rare;
mod recorder;
mod report;
mod restart;
mod run;
mod scenarios;
mod schedules;
mod setup;
mod storage;
mod streams;
mod sweep;
mod topology;
mod trace;
mod upkeep;
mod world;

pub use plan::{NODES_MAX, Plan, Scenario};
pub use report::{Failure, Report};
pub use run::{run, run_weighing};
pub use sweep::{SEEDS_FOR_COVERAGE, Summary, Sweep, sweep};
