//! Many services, most of them dormant.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_check::history::Call;
use torpor_core::control::ControlRequest;
use torpor_model::{Code, ServiceId};

use super::load::{offer, sent_in, took};
use super::{calls, forbid, measure, measure_ms, prepare, succeeded};
use crate::audit::RECOVERY;
use crate::clients::{CallDraft, Stream};
use crate::dice::{ms, secs};
use crate::observer::Work;
use crate::world::{Script, World};

const STORM_SERVICES: usize = 2000;
const GROWTH_STEPS: [usize; 3] = [30, 300, 3000];

/// Services that are deployed at the same time.
const BATCH: usize = 250;

const SETTLING: Duration = secs(2);
/// Nodes that had work for each other beat quickly for 30 s more, however many services there are.
const QUIETING: Duration = secs(27);
const IDLE_SPAN: Duration = secs(3);

/// The longest that the promises let a call wait for its turn to be forwarded.
const TURN_WAIT_MAX: Duration = ms(120);

fn add_services(world: &mut World, count: usize) -> Script {
    let services = world.name_services(count);
    deploy_all(world, &services)
}

pub fn deploy_all(world: &mut World, services: &[ServiceId]) -> Script {
    for batch in services.chunks(BATCH) {
        for service in batch.iter().cloned() {
            let (upload, change) = world.draft_deploy(&service, 100);
            let deploy = ControlRequest::Change {
                service,
                change,
                key: Some(world.new_key()),
                if_generation: None,
                unix_ms: 0,
                author: None,
                age: None,
            };
            let entry = world.any_entry().expect("the nodes are up");
            world.control(
                entry,
                upload,
                Box::new(move |world, _| {
                    world.control(entry, deploy, Box::new(|_, _| {}));
                }),
            );
        }
        world.wait_for("a batch of deploys", RECOVERY, |world| {
            batch.iter().all(|it| world.clients.acknowledged.contains_key(it)).then_some(())
        })?;
    }
    Ok(())
}

/// Calls every service once, each at a random moment of `span`, and waits for the answers.
fn call_all(world: &mut World, target: &'static str, span: Duration) -> Script {
    for service in world.clients.services.clone() {
        let delay = world.dice.between(Duration::ZERO, span);
        world.after(delay, move |world| call(world, &service, target));
    }
    world.run_for(span);
    world.wait_for("the answers", RECOVERY, |world| world.clients.are_idle().then_some(()))
}

fn call(world: &mut World, service: &ServiceId, target: &str) {
    let entry = world.any_entry().expect("the nodes are up");
    let draft =
        CallDraft { target: target.into(), timeout: Some(secs(1)), ..CallDraft::plain(service) };
    world.call(entry, draft, Box::new(|_, _| {}));
}

pub fn wake_storm(world: &mut World) -> Script {
    prepare(world)?;
    add_services(world, STORM_SERVICES)?;
    world.run_for(secs(1));
    world.nodes().for_each(|node| world.cut_power(node, ms(100)));
    world.wait_until_ready()?;
    world.run_for(secs(1));

    let before = world.observer.work;
    call_all(world, "/echo", secs(1))?;
    forbid(world, "a wake failed", |call| !succeeded(call))?;
    let after = world.observer.work;
    measure(world, "commits during the wakes", after.writes - before.writes, 0)?;
    measure(world, "fetches during the wakes", after.fetches - before.fetches, 0)?;
    let services = world.clients.services.len() as u64;
    measure(world, "reads during the wakes", after.reads - before.reads, services)?;

    // Now far more than the cells can take.
    call_all(world, "/sleep/300", ms(10))?;
    forbid(world, "overload was not refused as such", |call| {
        !succeeded(call) && call.answer().is_none_or(|it| it.code != Some(Code::Overloaded))
    })?;
    let refused = calls(world).filter(|call| !succeeded(call)).count() as u64;
    measure(world, "calls refused in overload", refused, services - 1)?;
    measure(world, "elections in overload", world.observer.work.elections - before.elections, 0)?;
    measure_outrun_reads(world)
}

/// Calls come twice as fast as a shard's replicas can read routes. No service has their names, so
/// each takes a read and nothing else. Returns those that were refused, those that were answered, and how many could be.
fn outrun_reads(world: &mut World, span: Duration) -> Script<(Vec<Call>, Vec<Call>, u64)> {
    const READS_PER_SECOND: u64 = 3000;
    let shard = world.shard_of(&world.clients.services[0]);
    let (entries, tenants) = (world.map.replicas(shard).to_vec(), world.dice.pick(&[1, 3000]));
    let name = |number: u64| format!("absent{number}.t{}.d", number % tenants);
    let named = (0..).map(|it| ServiceId::from_host(&name(it), "d").expect("it is a host"));
    let unknown: Vec<_> = named.filter(|it| world.shard_of(it) == shard).take(50_000).collect();
    let per_second = READS_PER_SECOND * entries.len() as u64;
    let read_cost = secs(1) / READS_PER_SECOND as u32;
    world.machines.0.iter_mut().for_each(|machine| machine.read_cost = read_cost);
    let stream = world.stream(&unknown, "/echo", 2 * per_second);
    let sent = offer(world, Stream { entries, timeout: secs(1), ..stream }, span);
    world.wait_for_answers()?;
    world.machines.0.iter_mut().for_each(|machine| machine.read_cost = Duration::ZERO);
    let (refused, answered) = sent_in(world, &sent)
        .into_iter()
        .partition(|call| call.answer().is_none_or(|it| it.code != Some(Code::ServiceNotFound)));
    Ok((refused, answered, per_second * span.as_millis() as u64 / 1000))
}

fn measure_outrun_reads(world: &mut World) -> Script {
    let (refused, answered, capacity) = outrun_reads(world, ms(800))?;
    // A few calls first wait for their turn to be forwarded, while their entry tries the way.
    let forwarded: BTreeMap<_, _> =
        world.observer.dispatches.iter().map(|it| (it.call, it.sent)).collect();
    let after_turn = |call: &Call| Some(call.end - *forwarded.get(&call.id)?);
    let slowest = refused.iter().filter_map(after_turn).max().unwrap_or_default();
    measure_ms(world, "of the slowest refusal after its turn", slowest, ms(10))?;
    let slowest = refused.iter().map(|call| call.end - call.start).max().unwrap_or_default();
    measure_ms(world, "of the slowest refusal while reads are behind", slowest, TURN_WAIT_MAX)?;
    measure_ms(world, "p99 refusal while reads are behind", took(99, refused.iter()), ms(10))?;
    measure_ms(world, "p99 answer while reads are behind", took(99, answered.iter()), ms(250))?;
    let wasted = 100u64.saturating_sub(answered.len() as u64 * 100 / capacity);
    measure(world, "% of the reads' capacity unused", wasted, 10)
}

pub fn growth(world: &mut World) -> Script {
    prepare(world)?;
    let (_, empty) = idle_work(world);
    let mut roused = None;
    for size in GROWTH_STEPS {
        add_services(world, size - world.clients.services.len())?;
        let (early, late) = idle_work(world);
        // The first step may leave some pairs of nodes quiet, so the second sets the early bound.
        compare(world, &format!("just after {size:4} services"), early, roused.unwrap_or(early))?;
        compare(world, &format!("with {size:4} quiet services"), late, empty)?;
        roused = (size > GROWTH_STEPS[0]).then_some(early);
    }
    call_all(world, "/echo", secs(2))?;
    forbid(world, "a dormant service did not answer", |call| !succeeded(call))
}

fn compare(world: &mut World, when: &str, work: Work, base: Work) -> Script {
    // Clocks drift, so the span holds a tick more or less.
    for (kind, done, most) in [
        ("envelopes", work.envelopes, base.envelopes * 11 / 10),
        ("messages", work.messages, base.messages * 11 / 10),
        ("commits", work.writes, 0),
        ("reads", work.reads, 0),
    ] {
        measure(world, &format!("idle {kind} {when}"), done, most)?;
    }
    Ok(())
}

/// What the nodes do soon after their last work, and once all pairs are quiet.
fn idle_work(world: &mut World) -> (Work, Work) {
    let mut sample = |wait| {
        world.run_for(wait);
        world.observer.work = Work::default();
        world.run_for(IDLE_SPAN);
        world.observer.work
    };
    (sample(SETTLING), sample(QUIETING))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dice::Dice;
    use crate::setup::Setup;

    #[test]
    fn nearly_all_refusals_are_quick_from_the_start_of_a_storm() {
        let p99 = |seed| {
            let mut world = World::new(Default::default(), Setup::calm(5), Dice::new(seed), None);
            world.nodes().for_each(|node| world.start(node));
            prepare(&mut world).unwrap();
            let (refused, ..) = outrun_reads(&mut world, ms(250)).unwrap();
            assert!(refused.len() > 100, "{}", refused.len());
            took(99, refused.iter())
        };
        let worst = (0..12).map(p99).max().unwrap();
        assert!(worst <= ms(10), "{worst:?}");
    }
}
