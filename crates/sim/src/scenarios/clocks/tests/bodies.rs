//! The body of a firing's response stays at its holder.

use super::*;
use crate::dice::us;
use crate::network::Narrows;

const BODY_BYTES: u64 = 1 << 20;

/// The body would take twice the service's `timeout` to reach the leader.
fn succeeds_on_a_narrow_link(path: &str) {
    holds(3, |world| {
        prepare(world)?;
        loop {
            let (service, leader) = new_service(world)?;
            let limit = |it: &mut Revision| it.limits.timeout = Span(secs(2));
            let change = uploaded(world, &service, (RARELY, path), limit)?;
            made(world, leader, &change)?;
            let (tick_ms, leader) = before_tick(world, &service, ms(20))?;
            world.network.inlets.insert(leader, Narrows::new(BODY_BYTES / 4));
            let holder = (0..100_000).find_map(|_| {
                world.run_for(us(10));
                world.busy_node()
            });
            expect_success(world, &service, tick_ms, "its leader's link is narrow")?;
            let link = world.network.inlets.remove(&leader).expect("it was just made");
            assert!(link.bytes < BODY_BYTES, "it carried {} bytes", link.bytes);
            if holder.expect("its guest has run") != leader {
                return Ok(());
            }
            world.deploy(&service, None)?;
        }
    });
}

#[test]
fn a_firing_sends_its_leader_no_body() {
    succeeds_on_a_narrow_link(&format!("/bytes/{BODY_BYTES}"));
}

#[test]
fn a_firing_that_goes_on_sends_its_leader_no_body() {
    succeeds_on_a_narrow_link(&format!("/bytes/{BODY_BYTES}/after"));
}
