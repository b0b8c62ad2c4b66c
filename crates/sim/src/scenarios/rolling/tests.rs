//! Taking nodes away one at a time, where that is hard: one is far behind, or has no room.

mod crowded;
mod hung;
mod readiness;

use crate::dice::{Dice, ms};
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
fn moves_beside_full_disks_come_to_an_end_and_learners_stay_ready() {
    holds(|world| crowded::play(world, ms(500)));
}

#[test]
fn a_learner_without_room_is_never_unready() {
    torpor_check::expect_failure("it is unready for a tick or two", || {
        holds(|world| crowded::play(world, ms(0)));
    });
}

#[test]
fn a_removal_ends_beside_a_member_that_is_down() {
    holds(|world| hung::play(world, false));
}

#[test]
fn a_removal_ends_beside_a_member_whose_disk_hangs() {
    torpor_check::expect_failure("the move to that member is never given up", || {
        holds(|world| hung::play(world, true));
    });
}

#[test]
fn a_node_that_is_behind_only_with_its_code_is_not_ready() {
    torpor_check::expect_failure("it is ready while it lacks a component", || {
        holds(readiness::with_slow_code);
    });
}
