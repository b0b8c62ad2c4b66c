//! Figures that scenarios report and do not judge, because the system does not meet their bounds yet.

use torpor_check::expect_failure;
use torpor_sim::{Plan, Report, Scenario, run};

fn report(scenario: Scenario, seed: u64) -> Report {
    run(&Plan { scenario, seed, ..Plan::default() }, None).unwrap()
}

/// Seeds change meaning with the code, so `seeds` is many times what it takes to find one that shows it.
fn expect_above(issue: &str, scenario: Scenario, seeds: u64, figure: &str, most: u64) {
    let mut values = (0..seeds).map(|seed| report(scenario, seed).figures[figure]);
    let above = values.find(|value| *value > most);
    expect_failure(issue, || assert_eq!(above, None, "{figure}"));
}

#[test]
fn a_light_tenant_may_run_several_keys_at_once_beside_one_that_fills_small_disks() {
    let issue = "each running key counts as the largest outcome";
    expect_above(issue, Scenario::FullDisks, 3, "light calls refused side by side", 0);
}
