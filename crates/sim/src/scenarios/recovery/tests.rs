//! What is left after a loss: code that is gone or slow.

use super::*;
use crate::churn;
use crate::scenarios::placement::change_members;
use crate::scenarios::{forbid, succeeded};
use crate::{Plan, Scenario};

/// Plays a script on a calm cluster, in which the observer must find nothing.
pub(super) fn run<T>(seed: u64, nodes: u16, script: fn(&mut World) -> Script<T>) -> T {
    let plan = Plan { seed, scenario: Scenario::Recover, nodes: Some(nodes), ..Plan::default() };
    let mut world = World::new(plan, Setup::calm(nodes), Dice::new(seed), None);
    world.nodes().for_each(|node| world.start(node));
    let result = script(&mut world).unwrap();
    assert_eq!(world.report.failures, []);
    result
}

/// Every copy of the superseded generations' code is destroyed. Then a disk is wiped, unless it is the only one.
fn rebuilt(world: &mut World) -> Script<Vec<torpor_model::ServiceId>> {
    let services = prepare(world)?;
    let mut superseded = std::mem::take(&mut world.observer.uploads);
    services.iter().try_for_each(|service| world.deploy(service, None))?;
    // Some components are deployed again.
    superseded.retain(|(_, old)| world.observer.uploads.iter().all(|(_, new)| new != old));
    assert!(!superseded.is_empty());
    for node in world.nodes() {
        let code = &mut world.machines[node].disk.contents().code;
        superseded.iter().for_each(|(_, component)| _ = code.present.remove(component));
    }
    let founders = world.nodes().count();
    if founders > 1 {
        world.strike(Fault::Wipe, NodeId(1), ms(10));
        world.wait_until_ready()?;
    }
    Ok(services)
}

/// The cluster then grows.
fn lost(world: &mut World) -> Script {
    let (services, founders) = (rebuilt(world)?, world.nodes().count());
    (1..=2).try_for_each(|count| change_members(world, churn::join(founders + count)))?;
    world.wait_until_placed()?;
    world.wait_until_ready()?;
    world.nodes().try_for_each(|entry| world.call_until_success(entry, &services[0]))
}

/// A recovery goes on from a survivor whose fetch from the other takes far longer than all else.
fn slow_salvage(world: &mut World) -> Script {
    let service = prepare(world)?.remove(0);
    let nodes: Vec<_> = world.nodes().collect();
    // Of equal logs, that of the last member is chosen.
    let (victims, &[_, chosen]) = nodes.split_last_chunk().expect("there are five");
    world.machines[chosen].disk.contents().code.no_room = true;
    world.deploy(&service, None)?;
    world.run_for(secs(1));
    victims.iter().for_each(|node| world.cut_power(*node, FOR_GOOD));
    world.shunned.extend(victims);
    world.setup.code_time = secs(60);
    world.run_for(secs(1));
    world.machines[chosen].disk.contents().code.no_room = false;
    world.stop(chosen, ms(10));
    world.run_for(secs(2));
    recover(world, Refill::Empty, None)?;

    world.check_history();
    world.history.clear();
    world.wait_on(secs(35), |it, then| _ = it.call(chosen, CallDraft::plain(&service), then))?;
    forbid(world, "code that was on its way was given up", |call| !succeeded(call))?;
    world.history.clear();
    Ok(())
}

#[test]
fn neither_a_rebuild_nor_a_move_waits_for_code_that_is_lost() {
    run(0, 1, lost);
    run(0, 3, rebuilt);
    torpor_check::expect_failure(
        "a move that takes its shard off a node waits for the operator",
        || run(0, 3, lost),
    );
}

#[test]
fn a_recovery_gives_up_no_code_that_is_on_its_way() {
    run(0, 5, slow_salvage);
}
