//! What is left after a loss: code that is gone or slow.

use torpor_core::code::repair::CodeEvent;
use torpor_core::event::Event;
use torpor_state::map::Member;

use torpor_model::api::MemberChange;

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
fn lost(world: &mut World, joins: usize) -> Script {
    let (services, founders) = (rebuilt(world)?, world.nodes().count());
    (1..=joins).try_for_each(|count| change_members(world, churn::join(founders + count)))?;
    world.wait_until_placed()?;
    world.wait_until_ready()?;
    world.nodes().try_for_each(|entry| world.call_until_success(entry, &services[0]))
}

/// A recovery goes on from a survivor whose fetch from the other takes far longer than all else.
fn slow_salvage(world: &mut World, amid_faults: bool) -> Script {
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
    // After a fault, the next attempt may go on from the other survivor.
    if amid_faults {
        recover(world, Refill::Empty, None)?;
    } else {
        recover_amid(0, world, Refill::Empty, None)?;
        assert!(has_all_code(world, chosen), "the recovery did not wait for the code");
    }

    world.check_history();
    world.history.clear();
    world.wait_on(secs(35), |it, then| _ = it.call(chosen, CallDraft::plain(&service), then))?;
    forbid(world, "code that was on its way was given up", |call| !succeeded(call))?;
    world.history.clear();
    Ok(())
}

/// A scrub finds all of a node's code damaged.
fn damage(world: &mut World, node: NodeId) {
    world.machines[node].disk.contents().code.present.clear();
    world.tell(node, Event::Code(CodeEvent::Damaged));
}

fn has_all_code(world: &World, node: NodeId) -> bool {
    let code = &world.machines[node].disk.contents().code;
    world.observer.uploads.iter().all(|(_, component)| code.is_whole(*component))
}

/// The one node whose code is whole is removed, and the others are slow to fetch it.
fn last_copy_leaves(world: &mut World) -> Script {
    let (damaged, whole) = ([NodeId(1), NodeId(2)], NodeId(3));
    prepare(world)?;
    world.setup.code_time = secs(20);
    change_members(world, churn::remove(whole))?;
    damaged.into_iter().for_each(|node| damage(world, node));
    world.wait_for("the removal", secs(300), |it| it.map.is_removed(whole).then_some(()))?;
    assert!(damaged.iter().all(|node| has_all_code(world, *node)), "the last copy is gone");
    Ok(())
}

/// The cluster shrinks to `LEFT` nodes, and the code of a quorum of them has damage that nothing has read.
fn unread_damage_stays<const LEFT: usize>(world: &mut World) -> Script {
    prepare(world)?;
    let (quorum, whole) = (LEFT / 2 + 1, Vec::from_iter(world.nodes().skip(LEFT)));
    world.run_for(secs(1));
    for damaged in world.nodes().take(quorum) {
        let code = &mut world.machines[damaged].disk.contents().code;
        code.spoiled = code.present.clone();
        // Only a reading finds those that stay in the index.
        code.present.retain(|_| world.dice.percent(50));
    }
    whole.iter().try_for_each(|node| change_members(world, churn::remove(*node)))?;
    world.wait_for("the removals", secs(120), |world| {
        whole.iter().all(|node| world.map.is_removed(*node)).then_some(())
    })?;
    let mended = world.nodes().take(LEFT).filter(|node| has_all_code(world, *node));
    assert!(mended.count() >= quorum, "too few whole copies are left");
    Ok(())
}

/// A recovery goes on from a survivor whose code is damaged, and another survivor has it whole.
fn damaged_survivor<const FAULTS: u32>(world: &mut World) -> Script {
    prepare(world)?;
    // Of survivors with equal logs, the last is chosen.
    world.run_for(secs(1));
    let nodes: Vec<_> = world.nodes().collect();
    let (victims, &[_, chosen]) = nodes.split_last_chunk().expect("there are five");
    victims.iter().for_each(|node| world.cut_power(*node, FOR_GOOD));
    world.shunned.extend(victims);
    world.run_for(secs(3));
    world.setup.code_time = secs(30);
    damage(world, chosen);
    recover_amid(FAULTS, world, Refill::Empty, None)?;
    world.history.clear();
    // After a fault, the next attempt may go on from the other survivor, and need not wait for the code.
    if FAULTS > 0 {
        world.wait_for("the code", secs(200), |it| has_all_code(it, chosen).then_some(()))?;
    }
    assert!(has_all_code(world, chosen), "the other survivor drops the last copy");
    Ok(())
}

#[test]
fn a_move_does_not_count_on_code_that_was_found_damaged() {
    (0..4).for_each(|seed| run(seed, 3, last_copy_leaves));
}

#[test]
fn a_move_to_fewer_replicas_than_a_quorum_does_not_count_on_unread_code() {
    (0..20).for_each(|seed| run(seed, 2 + seed as u16 % 3, unread_damage_stays::<1>));
}

/// Returns how many disks were read back for it.
fn remove_two<const ARE_DEAD: bool>(world: &mut World) -> Script<u64> {
    prepare(world)?;
    let leaving = [NodeId(4), NodeId(5)];
    if ARE_DEAD {
        leaving.iter().for_each(|node| world.stop(*node, FOR_GOOD));
        world.shunned.extend(leaving);
        world.run_for(secs(10));
    }
    leaving.iter().try_for_each(|node| change_members(world, churn::remove(*node)))?;
    world.wait_for("the removals", secs(60), |world| {
        leaving.iter().all(|node| world.map.is_removed(*node)).then_some(())
    })?;
    Ok(world.observer.work.read_backs)
}

#[test]
fn a_replica_that_its_groups_cannot_spare_does_not_look_for_damage_that_would_stop_it() {
    for seed in 0..8 {
        assert_eq!(run(seed, 5, remove_two::<true>), 0);
        assert!(run(seed, 5, remove_two::<false>) >= 3);
    }
}

#[test]
fn a_move_that_lowers_the_quorum_does_not_count_on_unread_code() {
    (0..8).for_each(|seed| run(seed, 5, unread_damage_stays::<3>));
}

/// Three members grow to `nodes`, each in a zone of its own, and shrink again one at a time. n1 and n2 have damage
/// that nothing has read, and disks take long to read. Meanwhile each of `away` stops for some seconds.
fn stops_amid_reading(world: &mut World, nodes: usize, away: &[(u16, u64)]) -> Script {
    for Member { name, peer, .. } in (4..=nodes).map(churn::member) {
        let join = MemberChange::Join { zone: name.to_string(), name, peer };
        change_members(world, ControlRequest::Member(join))?;
    }
    world.wait_for("each group to be on all members", secs(120), |World { map, .. }| {
        (map.moves.is_empty() && map.all().all(|it| it.replicas.len() == nodes)).then_some(())
    })?;
    prepare(world)?;
    world.run_for(secs(1));
    let damaged = [NodeId(1), NodeId(2)];
    damaged.iter().for_each(|node| world.machines[*node].disk.contents().code.present.clear());
    world.setup.read_back_time = secs(20);
    for leaving in (4..=nodes as u16).rev().map(NodeId) {
        change_members(world, churn::remove(leaving))?;
        for &(node, seconds) in away.iter().filter(|_| leaving == NodeId(4)) {
            world.run_for(secs(3));
            world.stop(NodeId(node), secs(seconds));
        }
        world.wait_for("the removal", secs(300), |it| it.map.is_removed(leaving).then_some(()))?;
    }
    let is_mended = damaged.iter().any(|node| has_all_code(world, *node));
    assert!(is_mended, "two of the three that stay are damaged, after {away:?} of {nodes} stopped");
    Ok(())
}

#[test]
fn a_replica_that_stays_and_stops_amid_the_reading_does_not_let_the_move_pass_it() {
    for seed in 0..4 {
        run(seed, 3, |world| stops_amid_reading(world, 4, &[(1, 6)]));
        run(seed, 3, |world| stops_amid_reading(world, 5, &[(1, 6)]));
        run(seed, 3, |world| stops_amid_reading(world, 4, &[(3, 6)]));
    }
}

#[test]
fn a_replica_that_leaves_and_stops_amid_the_reading_does_not_let_the_move_pass_it() {
    (0..4).for_each(|seed| run(seed, 3, |world| stops_amid_reading(world, 4, &[(4, 6)])));
}

#[test]
fn a_replica_that_starts_again_while_another_that_stays_is_down_reads_its_disk() {
    (0..4).for_each(|seed| run(seed, 3, |world| stops_amid_reading(world, 4, &[(1, 12), (2, 1)])));
}

#[test]
fn a_recovery_does_not_count_on_code_that_was_found_damaged() {
    for script in [damaged_survivor::<0>, damaged_survivor::<1>, damaged_survivor::<3>] {
        (0..4).for_each(|seed| run(seed, 5, script));
    }
}

#[test]
fn neither_a_rebuild_nor_a_move_waits_for_code_that_is_lost() {
    run(0, 1, |world| lost(world, 2));
    run(0, 3, rebuilt);
    run(0, 3, |world| lost(world, 2));
    // Beyond five members, shards are evened out.
    torpor_check::expect_failure(
        "a move that takes its shard off a node waits for the operator",
        || run(0, 3, |world| lost(world, 5)),
    );
}

#[test]
fn a_recovery_gives_up_no_code_that_is_on_its_way() {
    run(0, 5, |world| slow_salvage(world, false));
    run(0, 5, |world| slow_salvage(world, true));
}
