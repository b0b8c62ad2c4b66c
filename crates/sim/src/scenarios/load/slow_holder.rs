//! One machine answers late, and its entries take their calls to the other replicas.

use std::ops::Range;
use std::time::Duration;

use torpor_core::wire::Lane;
use torpor_model::Instant;
use torpor_state::map::{Hash, NodeId};

use super::{add_tenant, sent_in, took};
use crate::clients::Stream;
use crate::dice::{ms, secs};
use crate::machine::Lag;
use crate::scenarios::{forbid, measure, measure_ms, succeeded};
use crate::world::{Script, World};

/// As on 100 nodes at 800 calls a second each.
const PER_SECOND_AND_PAIR: u64 = 8;
const LEARNING: Duration = secs(1);
const JUDGED: Duration = secs(5);
const FORGETTING: Duration = secs(8);
/// How much longer than before the p99 may be.
const TAIL_MAX: Duration = ms(5);

pub fn play(world: &mut World) -> Script {
    let services = add_tenant(world, "many", 120)?;
    let slow = world.map.home_of(Hash::of_service(&services[0]));
    let entries: Vec<_> = world.nodes().filter(|node| *node != slow).collect();
    let per_second = PER_SECOND_AND_PAIR * (entries.len() * world.nodes().count()) as u64;
    let stream = Stream { entries, ..world.stream(&services, "/work/200", per_second) };
    let start = world.now;
    world.start_stream(stream, 3 * (LEARNING + JUDGED) + FORGETTING + JUDGED);

    let usual = phase(world, |_| ());
    let late = phase(world, |world| {
        let lag = Lag { by: ms(20), until: world.now + secs(1) };
        world.network.lags.extend(Lane::ALL.map(|lane| ((slow, lane), lag)));
    });
    world.run_for(FORGETTING - LEARNING);
    let after = phase(world, |_| ());
    let stalled = phase(world, |world| world.freeze(slow, ms(200), true));
    world.wait_for_answers()?;

    let (given, tail) = (given_to(slow, world, &usual), p99(world, &usual));
    for (what, span, kept_max) in [("40 ms late", late, 20), ("stalled", stalled, 50)] {
        let kept = given_to(slow, world, &span) * 100 / given.max(1);
        measure(world, &format!("% of its calls kept, {what}"), kept, kept_max)?;
        let beyond = p99(world, &span).saturating_sub(tail);
        measure_ms(world, &format!("p99 beyond the usual, {what}"), beyond, TAIL_MAX)?;
    }
    let missing = given.saturating_sub(given_to(slow, world, &after)) * 100 / given.max(1);
    measure(world, "% of its calls not back", missing, 30)?;
    forbid(world, "a call failed", |call| call.start > start && !succeeded(call))
}

/// Does `harm` each second, and returns the span in which the entries should know.
fn phase(world: &mut World, harm: impl Fn(&mut World)) -> Range<Instant> {
    for _ in 0..(LEARNING + JUDGED).as_secs() {
        harm(world);
        world.run_for(secs(1));
    }
    world.now - JUDGED..world.now
}

fn given_to(holder: NodeId, world: &World, span: &Range<Instant>) -> u64 {
    let dispatches = world.observer.dispatches.iter();
    dispatches.filter(|it| it.holder == holder && span.contains(&it.sent)).count() as u64
}

fn p99(world: &World, span: &Range<Instant>) -> Duration {
    took(99, sent_in(world, span).iter())
}
