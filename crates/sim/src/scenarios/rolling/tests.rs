//! Taking nodes away one at a time, where that is hard: one is far behind, or has no room.

mod crowded;
mod hung;
mod lagging;
mod lost_code;
mod readiness;

use crate::dice::Dice;
use crate::setup::Setup;
use crate::world::{Script, World};
use crate::{Plan, Scenario};

fn holds(play: fn(&mut World) -> Script) {
    for seed in 0..6 {
        let plan = Plan { seed, scenario: Scenario::RollingRestart, ..Plan::default() };
        let mut world = World::new(plan, Setup::calm(3), Dice::new(seed), None);
        world.nodes().for_each(|node| world.start(node));
        let played = play(&mut world).and_then(|()| world.audit());
        let failures: Vec<_> = played.err().into_iter().chain(world.report.failures).collect();
        assert!(failures.is_empty(), "seed {seed}: {failures:?}");
    }
}

#[test]
fn a_node_is_not_ready_before_it_has_the_entries_and_the_code_that_it_missed() {
    holds(readiness::play);
}

#[test]
fn a_replica_that_is_catching_up_leaves_calls_to_the_others() {
    holds(lagging::play);
}

#[test]
fn moves_beside_full_disks_come_to_an_end_and_learners_stay_ready() {
    holds(crowded::play);
}

#[test]
fn a_removal_ends_beside_a_member_that_is_down() {
    holds(|world| hung::play(world, false));
}

#[test]
fn a_removal_ends_beside_a_member_whose_disk_hangs() {
    holds(|world| hung::play(world, true));
}

#[test]
fn a_node_that_is_behind_only_with_its_code_is_not_ready() {
    holds(readiness::with_slow_code);
}

#[test]
fn a_disk_that_had_no_room_for_a_while_soon_gets_copies() {
    holds(crowded::then_freed);
}

#[test]
fn a_removal_does_not_wait_for_a_silent_member_to_take_its_place() {
    holds(hung::with_silent_successor);
}

#[test]
fn a_removal_gives_up_no_zone_until_the_silent_member_of_that_zone_is_removed_too() {
    holds(hung::with_silent_successor_in_its_zone);
}

#[test]
fn lost_code_keeps_its_shard_on_its_nodes_and_holds_up_no_other() {
    holds(lost_code::play);
}

#[test]
fn a_shard_that_lost_code_keeps_on_its_nodes_still_gets_all_its_replicas() {
    holds(|world| lost_code::beside_idle_members(world, false));
}

#[test]
fn a_shard_with_lost_code_gets_all_its_replicas_from_members_that_join_during_a_drain() {
    holds(|world| lost_code::beside_idle_members(world, true));
}

#[test]
fn neither_compiles_nor_code_that_all_have_lost_keep_nodes_unready() {
    holds(lost_code::amid_compiles);
}

#[test]
fn a_newcomer_that_is_short_of_room_makes_no_shard_drop_fresh_uploads() {
    holds(crowded::beside_fresh_uploads);
}

#[test]
fn a_replica_that_is_short_of_room_and_cut_off_makes_no_shard_drop_fresh_uploads() {
    holds(crowded::cut_off_beside_fresh_uploads);
}
