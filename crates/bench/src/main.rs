//! `torpor-bench`: makes traces, and replays them against real clusters.

mod apps;
mod audit;
mod by_map;
mod call;
mod changes;
mod clock;
mod cluster;
mod component;
mod control;
mod disk;
mod entries;
mod figures;
mod floor;
mod generate;
mod interpreter;
mod languages;
mod load;
mod marked;
#[path = "../guest/src/marks.rs"]
mod marks;
mod meter;
#[cfg(test)]
mod mock;
mod node;
mod outages;
mod plan;
mod pool;
mod precision;
mod process;
mod relay;
mod replay;
mod report;
mod resize;
mod runtime;
mod scale;
mod scenario;
mod sockets;
mod stalls;
mod starvation;
mod streams;
mod tenancy;
mod timeline;
mod trace;
mod versus;
mod waits;
mod watch;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static HEAP: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Synthetic tenants, open-loop load and faults for Torpor clusters.
#[derive(Parser)]
#[command(name = "torpor-bench", version)]
enum Command {
    /// Write a seeded, skewed trace to stdout
    Generate(generate::Options),
    /// Replay a trace and check every answer. Exits with 0 only if every promise held
    Replay(replay::Options),
    /// Beside a node on another machine: forward the calls of `replay --floor`, and meter the node
    Floor(floor::Options),
    /// Add up the timelines of replays that ran side by side
    Sum(timeline::Options),
    /// Play named loads, check every answer, and state each target as met or missed
    Scenario(scenario::Options),
    /// Grow a catalog to millions of services, and measure what must not grow with it
    Scale(scale::Options),
    /// Measure warm calls to a component on Torpor and on other servers, side by side
    Versus(versus::Options),
    /// Measure ordinary apps, one by one or as a steady load, on Torpor and on workerd
    Apps(apps::Options),
    /// Measure what further services cost on an interpreter that a node already has
    Interpreter(interpreter::Options),
    /// Measure key-value operations, and the requests about tenants and secrets
    Tenancy(tenancy::Options),
    /// Measure how long one user waits for each command and each kind of call
    Waits(waits::Options),
    /// Measure the delay, the speed and the number of streams
    Streams(streams::Options),
    /// Measure idle WebSockets, echoes and deliveries
    Sockets(sockets::Options),
}

fn main() -> ExitCode {
    let held = match Command::parse() {
        Command::Generate(options) => generate::run(&options).map(|()| true),
        Command::Replay(options) => replay::run(&options),
        Command::Floor(options) => floor::run(&options).map(|()| true),
        Command::Sum(options) => timeline::run(&options).map(|()| true),
        Command::Apps(options) => apps::run(&options).map(|()| true),
        Command::Interpreter(options) => interpreter::run(&options).map(|()| true),
        Command::Scenario(options) => scenario::run(&options),
        Command::Scale(options) => scale::run(&options).map(|()| true),
        Command::Tenancy(options) => tenancy::run(&options).map(|()| true),
        Command::Streams(options) => streams::run(&options).map(|()| true),
        Command::Sockets(options) => sockets::run(&options).map(|()| true),
        Command::Waits(options) => waits::run(&options).map(|()| true),
        Command::Versus(options) => versus::run(&options).map(|()| true),
    };
    match held {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
