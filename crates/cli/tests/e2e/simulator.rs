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

#[test]
fn a_timeline_follows_a_call_or_a_fault() {
    let folder = Cluster::unfounded(1);
    let plan = ["--seed", "1", "--nodes", "5", "--scenario", "paused-holder"];
    folder.cli(&[&["sim", "run", "--trace", "trace"], &plan[..]].concat()).ok();
    let timeline = |flags: &[&str]| folder.cli(&[&["sim", "timeline", "trace"], flags].concat());
    let trace = fs::read_to_string(folder.path("trace")).unwrap();
    let calls_where = |marker: &'static str| {
        trace.lines().filter_map(move |line| line.split_once(marker)?.1.split([')', ',']).next())
    };
    let forwarded: Vec<_> = calls_where("Dispatch { id: RequestId(").collect();
    let succeeded =
        |id: &&str| trace.contains(&format!("call {id}: Answered(Answer {{ outcome: Success"));
    let ran = calls_where("starts a guest for call ");
    let served = ran.filter(|id| forwarded.contains(id) && succeeded(id));
    // A guest that goes on after its response ends later than its call.
    let mut told = served.map(|id| timeline(&["--call", id]).ok());
    let told = told.find(|it| !it.contains("/after for ")).unwrap();
    let mut rest = &told[..];
    for step in [
        "client sends call",
        "takes POST",
        "forwards it to n",
        "hears that",
        "gives it a cell",
        "starts the guest",
        "sees it end",
        "sends the result to n",
        "hears that",
        "replies",
        ": success",
    ] {
        rest = rest.split_once(step).unwrap_or_else(|| panic!("no {step:?} in order in\n{told}")).1;
    }
    timeline(&["--call", "999999999"]).fails(1, "no client sent");

    let has_faults = |seed: &u32| {
        folder.cli(&["sim", "run", "--seed", &seed.to_string(), "--trace", "trace"]).ok();
        fs::read_to_string(folder.path("trace")).unwrap().contains(" strikes ")
    };
    (1..20).find(has_faults).unwrap();
    let trace = fs::read_to_string(folder.path("trace")).unwrap();
    let overview = timeline(&["--json"]).json();
    let steps = overview["steps"].as_array().unwrap();
    let (endings, others): (Vec<_>, Vec<_>) = steps.iter().partition(|it| it["call"].is_u64());
    let ended: u64 = endings.iter().map(|step| step["times"].as_u64().unwrap()).sum();
    assert_eq!(ended as usize, trace.matches("client ends call").count());
    let faults: Vec<_> = others.iter().filter(|it| it.to_string().contains(" strikes ")).collect();
    assert_eq!(faults.len(), trace.matches(" strikes ").count());
    assert_eq!(timeline(&["--fault", "1", "--json"]).json()["steps"][0], **faults[0]);
    timeline(&["--fault", "9999"]).fails(1, "there is no fault 9999");
    fs::write(folder.path("trace"), "something else").unwrap();
    timeline(&[]).fails(1, "not a trace");
}
