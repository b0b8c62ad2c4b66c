//! What a shard's new leader does about the ticks that its predecessor claimed.

use torpor_model::Instant;

use super::*;
use crate::Plan;
use crate::dice::Dice;
use crate::network::Barrier;
use crate::scenarios::measure;
use crate::setup::Setup;

pub(super) fn holds(script: impl Fn(&mut World, &ServiceId, NodeId) -> Script) {
    for seed in 0..3 {
        let plan = Plan { seed, ..Plan::default() };
        let mut world = World::new(plan, Setup::calm(3), Dice::new(seed), None);
        world.nodes().for_each(|node| world.start(node));
        prepare(&mut world).unwrap();
        let (service, leader) = new_service(&mut world).unwrap();
        script(&mut world, &service, leader).unwrap();
        assert_eq!(world.report.failures, []);
    }
}

#[test]
fn ticks_go_on_while_inherited_firings_end_one_after_another() {
    holds(|world, modest, leader| {
        let shard = world.shard_of(modest);
        let mut long = world.name_services_of("long", 100);
        long.retain(|service| world.shard_of(service) == shard);
        let (first_ms, _) = before_tick(world, modest, ms(0))?;
        let cron = format!("{} * * * * *", (first_ms + PERIOD_MS) / 1000 % 60);
        for (service, number) in long.iter().zip(0..6) {
            let path = |index: u64| format!("/sleep/{}", 8000 + (16 * number + index) * 150);
            let change = uploaded(world, service, (&cron, &path(0)), |revision| {
                revision.limits.timeout = Span(secs(30));
                let others = (1..16).map(|it| Schedule::new(cron.parse().unwrap(), path(it)));
                others.for_each(|schedule| add_schedule(schedule, revision));
            })?;
            made(world, leader, &change)?;
        }
        let strict = |it: &mut Revision| it.schedules[0].grace = Span(secs(5));
        let change = uploaded(world, modest, ("*/2 * * * * *", "/echo"), strict)?;
        made(world, leader, &change)?;

        let (_, leader) = before_tick(world, modest, ms(0))?;
        world.run_for(ms(500));
        // It hands the lead to a follower, and then that one's disk is as slow.
        let slow = Lag { by: ms(200), until: Instant::NEVER };
        world.machines[leader].disk_lag = slow;
        world.wait_for("another leader", secs(8), |world| {
            world.leader_of(shard).filter(|it| *it != leader)
        })?;
        world.nodes().for_each(|node| world.machines[node].disk_lag = slow);
        world.run_for(secs(27));
        let fired = world.read_schedules(&long[0])?.iter().map(|it| it.fired).sum::<u64>();
        measure(world, "long firings short of 16", 16 - fired, 0)?;
        let missed = world.read_schedules(modest)?[0].missed;
        measure(world, "ticks that were missed", missed, 0)
    });
}

/// Its successor cannot know that it never ran, and a tick runs at most once.
#[test]
fn a_tick_is_lost_with_a_leader_that_dies_as_it_claims_it() {
    holds(|world, service, leader| {
        let change = uploaded(world, service, (RARELY, "/echo"), |_| {})?;
        made(world, leader, &change)?;
        // The followers get the claim, and the leader never hears that they have.
        let (tick_ms, leader) = before_tick(world, service, ms(20))?;
        let (to, from) = world.nodes().partition(|node| *node == leader);
        world.raise(Barrier { from, to, both_ways: false, lane: None, holds: true }, ms(200));
        world.run_for(ms(150));
        world.stop(leader, secs(1));
        let fired = expect_success(world, service, tick_ms, "its leader died");
        assert!(fired.is_err_and(|it| it.detail.contains("LeaseLost")));
        Ok(())
    });
}
