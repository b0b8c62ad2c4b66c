//! The `fleet` scenario, with each node's memory: `fleet [nodes]`.

use std::alloc::System;
use std::process::ExitCode;

use cap::Cap;
use torpor_sim::{Plan, Scenario, run_weighing};

#[global_allocator]
static HEAP: Cap<System> = Cap::new(System, usize::MAX);

fn main() -> Result<ExitCode, Box<dyn std::error::Error>> {
    let nodes = std::env::args().nth(1).map_or(Ok(1000), |nodes| nodes.parse())?;
    let plan = Plan { scenario: Scenario::Fleet, nodes: Some(nodes), ..Plan::default() };
    let report = run_weighing(&plan, None, Some(|| HEAP.allocated()))?;
    println!("{report}");
    Ok(if report.held() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
