//! A firing whose guest has responded is a success, whatever ends the work after that.

use torpor_core::wire::Lane;

use super::*;
use crate::network::Barrier;

fn busy_node(world: &mut World) -> Option<NodeId> {
    world.nodes().find(|node| world.hosts(*node).any(|host| world.host(*node, host).is_busy()))
}

/// The guest responds at once, writes, and sleeps for nearly all its `timeout`. Its holder, which is not its
/// leader, has `trouble` meanwhile.
fn succeeds_despite(timeout: Duration, trouble: fn(&mut World, NodeId)) {
    holds(3, |world| {
        prepare(world)?;
        let path = format!("/sleep/{}/after/data", timeout.as_millis() - 5);
        loop {
            let (service, leader) = new_service(world)?;
            let limit = |it: &mut Revision| it.limits.timeout = Span(timeout);
            let change = uploaded(world, &service, (RARELY, &path), limit)?;
            made(world, leader, &change)?;
            let (tick_ms, leader) = before_tick(world, &service, ms(0))?;
            world.run_for(ms(700));
            let holder = busy_node(world).expect("the guest has begun");
            if holder != leader {
                trouble(world, holder);
                expect_success(world, &service, tick_ms, "its guest went on")?;
                world.deploy(&service, None)?;
                return world.audit();
            }
            world.deploy(&service, None)?;
            world.run_for(timeout);
        }
    });
}

#[test]
fn a_firing_that_has_responded_succeeds_if_it_ends_at_its_deadline_on_a_far_node() {
    succeeds_despite(secs(1), |world, holder| {
        let lag = Lag { by: ms(40), until: world.now + secs(2) };
        world.network.lags.insert((holder, Lane::Calls), lag);
    });
}

#[test]
fn a_firing_that_has_responded_succeeds_if_its_holder_dies() {
    succeeds_despite(secs(5), |world, holder| world.stop(holder, secs(1)));
}

#[test]
fn a_firing_that_has_responded_succeeds_if_its_holders_lease_lapses() {
    succeeds_despite(secs(5), |world, holder| {
        let (from, to) = (world.nodes().filter(|it| *it != holder).collect(), [holder].into());
        let lane = Some(Lane::Control);
        world.raise(Barrier { from, to, both_ways: false, lane, holds: true }, secs(3));
    });
}
