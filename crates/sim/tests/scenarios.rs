//! Every scenario holds, replays byte for byte, and says so when it is misused.

use std::cell::RefCell;
use std::io::{self, Write};
use std::rc::Rc;

use torpor_sim::{Plan, Scenario, Summary, Sweep, run, sweep};
use torpor_state::planted::{Bug, Planted};

fn sweep_of(plan: Plan, seeds: u64, replays: u64) -> Summary {
    sweep(&Sweep { plan, seeds: 0..seeds, replays, ..Sweep::default() }, &|_, _| {}).unwrap()
}

#[test]
fn random_seeds_hold_and_replay() {
    let summary = sweep_of(Plan::default(), 60, 8);
    assert!(summary.held(), "{summary}");
    assert_eq!((summary.seeds, summary.replayed), (60, 8));
    assert!(summary.endings["call: success"] > 1000, "{summary}");
    assert!(summary.endings["change: acknowledged"] > 100, "{summary}");
}

fn assert_holds(scenario: Scenario) {
    // These depend on timing that the seed picks, and are cheap.
    let chancy = [
        Scenario::SlowDisks,
        Scenario::StalledDisk,
        Scenario::ForgottenConfirm,
        Scenario::Tenants,
        Scenario::RecoveredTenants,
    ];
    let seeds = if chancy.contains(&scenario) { 8 } else { 2 };
    let replays = u64::from(scenario == Scenario::RealGuests);
    let summary = sweep_of(Plan { scenario, ..Plan::default() }, seeds, replays);
    assert!(summary.held(), "{scenario}: {summary}");
    assert!(summary.endings["call: success"] > 0, "{scenario}: {summary}");
}

mod every_scenario_holds {
    macro_rules! holds {
        ($scenario:ident) => {
            #[test]
            fn $scenario() {
                super::assert_holds(super::Scenario::$scenario);
            }
        };
    }
    torpor_sim::for_each_scenario!(holds);
}

#[test]
fn the_firings_of_shards_that_a_wipe_spares_are_judged_across_the_recovery() {
    let plan = Plan { scenario: Scenario::QuorumLost, nodes: Some(10), ..Plan::default() };
    let summary = sweep_of(plan, 4, 0);
    assert!(summary.held(), "{summary}");
}

#[test]
fn no_single_wrong_clock_spoils_a_restore_or_a_recovery() {
    // A seed picks which clock is wrong, and by how much.
    for scenario in [Scenario::Restores, Scenario::StaleSurvivor] {
        let summary = sweep_of(Plan { scenario, ..Plan::default() }, 40, 0);
        assert!(summary.held(), "{scenario}: {summary}");
    }
}

#[test]
fn seeds_that_once_failed_hold() {
    for (scenario, seed) in [
        (Scenario::HiddenPause, 3587011),
        (Scenario::HiddenPause, 3587368),
        (Scenario::HiddenPause, 3587425),
        (Scenario::QuietPairs, 827792867),
        (Scenario::Random, 72005069),
        (Scenario::Random, 1804),
        (Scenario::Random, 2804),
    ] {
        let report = run(&Plan { scenario, seed, ..Plan::default() }, None).unwrap();
        assert!(report.held(), "{report}");
    }
}

/// No check of the clock then hides the lack of another guard. Their pauses become freezes.
#[test]
fn scenarios_with_one_pause_hold_with_trust_clock_too() {
    use Scenario::{Connections, QuietPairs, RevokedToken, Streams};
    for scenario in [Connections, QuietPairs, RevokedToken, Streams] {
        let report = run(&Plan { scenario, seed: 6, ..Plan::default() }, None).unwrap();
        assert!(report.held() && !report.reached.contains_key("fault: HiddenPause"), "{report}");
    }
}

#[test]
fn distant_survivors_elect_a_leader_and_outlive_the_last() {
    let plan = Plan { scenario: Scenario::DeadMinority, nodes: Some(3), ..Plan::default() };
    let summary = sweep_of(plan, 60, 0);
    assert!(summary.held(), "{summary}");
}

#[test]
fn one_snapshot_is_enough_however_much_is_written_meanwhile() {
    let summary = sweep_of(Plan { scenario: Scenario::OutrunSnapshot, ..Plan::default() }, 200, 0);
    assert!(summary.held(), "{summary}");
}

#[test]
fn a_node_with_a_slow_disk_refuses_no_call() {
    let summary = sweep_of(Plan { scenario: Scenario::SlowLeader, ..Plan::default() }, 100, 0);
    assert!(summary.held(), "{summary}");
}

#[derive(Clone, Default)]
struct Shared(Rc<RefCell<Vec<u8>>>);

impl Write for Shared {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.borrow_mut().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_trace_depends_on_its_seed_and_does_not_change_the_run() {
    let plan = |seed| Plan { seed, nodes: Some(3), ..Plan::default() };
    let traced = |seed| {
        let trace = Shared::default();
        (run(&plan(seed), Some(Box::new(trace.clone()))).unwrap(), trace.0.take())
    };
    let (mut report, trace) = traced(1);
    assert!(trace == traced(1).1 && trace != traced(2).1);
    assert!(report.trace_digest.take().is_some());
    assert_eq!(report, run(&plan(1), None).unwrap());
}

#[test]
fn a_failing_sweep_prints_a_replay_command() {
    let plan =
        Plan { nodes: Some(3), planted: Planted::with(Bug::NoHolderWait), ..Plan::default() };
    let summary = sweep_of(plan, 6, 0);
    let command =
        format!("torpor sim run --seed {} --scenario random --nodes 3", summary.failed[0].seed);
    assert!(!summary.held() && summary.to_string().contains(&command), "{summary}");
}

#[test]
fn a_bad_plan_is_told_its_fault() {
    let plan = Plan { scenario: Scenario::PausedHolder, nodes: Some(2), ..Plan::default() };
    let error = run(&plan, None).unwrap_err().to_string();
    assert!(error.contains("paused-holder needs 3 to"), "{error}");
    assert!("storm".parse::<Scenario>().unwrap_err().0.contains("wake-storm"));
    assert!(sweep(&Sweep::default(), &|_, _| {}).is_err());
}
