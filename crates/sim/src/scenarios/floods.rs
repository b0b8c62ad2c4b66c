//! Floods in a large cluster whose machines have one queue for all packets. No flood may outlast its cause.
//!
//! Every figure is reported before any is judged, so a run that collapses shows how.

use std::ops::Range;

use torpor_model::{Instant, ServiceId};

use super::load::sent_in;
use super::{measure, succeeded};
use crate::capacity::Capacity;
use crate::clients::Stream;
use crate::dice::secs;
use crate::setup::Setup;
use crate::world::{Script, World};

/// Calls a second for each node. They take about two thirds of what its machine can do.
const RATE: u64 = 450;
const HOT_PERCENT: u64 = 25;
const LIGHT_PERCENT: u64 = 10;
/// On 45 nodes, that is as many calls as the other share on 150.
const LIGHT_HOT_PERCENT: u64 = 83;
const KEYED_PERCENT: u64 = 10;

/// With how many of its calls in 1,000 may fail.
type Phase = (&'static str, Range<Instant>, usize);

pub fn setup(calm: Setup) -> Setup {
    Setup { capacity: Capacity::TUNNELLED, evicted_percent: 0, ..calm }
}

pub fn hot(world: &mut World) -> Script {
    let (all, mut phases) = begin(world)?;
    let hot_percent = if is_light(world) { LIGHT_HOT_PERCENT } else { HOT_PERCENT };
    let mix = [(&all[..], usual(world) * (100 - HOT_PERCENT) / 100), (&all[..1], hot_percent)];
    phases.push(phase(world, "3. the hot service begins", &mix, 2, 10 * hot_percent as usize));
    phases.push(phase(world, "4. it goes on", &mix, 1, 1));
    judge(world, phases)
}

pub fn all_over(world: &mut World) -> Script {
    let (all, mut phases) = begin(world)?;
    let (mix, seconds) = ([(&all[..], usual(world))], if is_light(world) { 1 } else { 3 });
    phases.push(phase(world, "3. three times", &[(&all, 300)], seconds, 750));
    phases.push(phase(world, "4. the drop", &mix, 2, 500));
    phases.push(phase(world, "5. after", &mix, 1, 10));
    judge(world, phases)
}

pub fn power_cut(world: &mut World) -> Script {
    let (all, mut phases) = begin(world)?;
    let mix = [(&all[..], usual(world))];
    world.nodes().step_by(2).for_each(|node| world.stop(node, secs(3)));
    phases.push(phase(world, "3. half are down", &[(&all, usual(world) / 2)], 3, 750));
    phases.push(phase(world, "4. they start", &mix, 3, 500));
    phases.push(phase(world, "5. after", &mix, 2, 10));
    judge(world, phases)
}

/// A run that is given no size, as among the tests, has few calls beside the flood.
fn is_light(world: &World) -> bool {
    world.plan.nodes.is_none()
}

fn usual(world: &World) -> u64 {
    if is_light(world) { LIGHT_PERCENT } else { 100 }
}

fn begin(world: &mut World) -> Script<(Vec<ServiceId>, Vec<Phase>)> {
    world.wait_until_ready()?;
    let all = world.clients.services.clone();
    let first = phase(world, "1. a third", &[(&all, usual(world) / 3)], 1, 100);
    let steady = phase(world, "2. steady", &[(&all, usual(world))], 1, 10);
    Ok((all, vec![first, steady]))
}

/// Each part of the `mix` is some services, and their calls in percent of the steady rate.
fn phase(
    world: &mut World,
    name: &'static str,
    mix: &[(&[ServiceId], u64)],
    seconds: u64,
    failures_max: usize,
) -> Phase {
    let (nodes, span) = (world.map.members.len() as u64, secs(seconds));
    for (services, percent) in mix {
        for (keyed, part) in [(true, KEYED_PERCENT), (false, 100 - KEYED_PERCENT)] {
            let stream = world.stream(services, "/work/50", RATE * nodes * percent * part / 10_000);
            world.start_stream(Stream { keyed, timeout: secs(1), ..stream }, span);
        }
    }
    world.observer.sent_kinds.clear();
    world.run_for(span);
    for (kind, count) in &world.observer.sent_kinds {
        let figure = format!("{name}: envelopes/s, {kind:?}");
        world.report.figures.insert(figure, count / seconds / nodes);
    }
    (name, world.now - span..world.now, failures_max)
}

fn judge(world: &mut World, phases: Vec<Phase>) -> Script {
    world.wait_for_answers()?;
    let mut figures = Vec::new();
    for (name, span, most) in phases {
        let calls = sent_in(world, &span);
        let failed =
            (1000 * calls.iter().filter(|it| !succeeded(it)).count()).div_ceil(calls.len());
        let name = format!("{name}: calls failed in 1,000");
        world.report.figures.insert(name.clone(), failed as u64);
        figures.push((name, failed as u64, most as u64));
    }
    figures.into_iter().try_for_each(|(name, failed, most)| measure(world, &name, failed, most))
}
