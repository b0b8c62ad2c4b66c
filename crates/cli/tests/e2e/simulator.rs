//! The simulator's verbs. Its own crate tests what it simulates.

use std::fs;

use crate::harness::Cluster;

#[test]
fn one_seed_gives_the_same_trace_in_separate_processes() {
    let folder = Cluster::unfounded(1);
    let trace = |seed| {
        folder.cli(&["sim", "run", "--seed", seed, "--trace", "trace"]).ok();
        fs::read(folder.path("trace")).unwrap()
    };
    let first = trace("1");
    assert!(first == trace("1"));
    assert!(first != trace("2"));
}

#[test]
fn a_plan_that_cannot_run_is_a_usage_error() {
    let folder = Cluster::unfounded(0);
    folder.cli(&["sim", "run", "--seed", "1", "--scenario", "nope"]).fails(2, "paused-holder");
    folder.cli(&["sim", "run", "--seed", "1", "--nodes", "0"]).fails(2, "nodes");
    folder.cli(&["sim", "sweep", "--seeds", "5..5"]).fails(2, "holds no seed");
    folder.cli(&["sim", "sweep", "--seeds", "5"]).fails(2, "A..B");
}
