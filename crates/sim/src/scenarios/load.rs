//! More calls than there is room for: in the cluster, for one tenant, or at one node.

mod slow_holder;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use torpor_check::history::{Call, Record};
use torpor_core::config::Bounds;
use torpor_core::telemetry::note::Note;
use torpor_model::{Code, Instant, ServiceId};
use torpor_state::map::NodeId;

use super::catalog::deploy_all;
use super::{calls, forbid, measure, measure_ms, succeeded};
use crate::clients::Stream;
use crate::dice::{ms, secs};
use crate::observer::node_index;
use crate::rare::State;
use crate::setup::Setup;
use crate::world::{Script, World};

const CELLS: u32 = 64;

/// What a call may take beyond its guest's own time, while its tenant is within its means.
const OVERHEAD_MAX: Duration = ms(10);
/// One queue wait, and the hops and commits around it.
const REFUSAL_MAX: Duration = ms(115);
/// A spilled call may wait for a cell once, and then share a CPU.
const SPILL_OVERHEAD_MAX: Duration = ms(115);
/// From the end of an overload until all is normal.
const CALMING: Duration = secs(2);
/// From the end of an overload until no call is spilled.
const RETURNING: Duration = secs(6);

/// Calls that are short of one thing.
#[derive(Clone, Copy)]
struct Kind {
    name: &'static str,
    target: &'static str,
    /// The longest that its guest takes alone.
    takes: Duration,
    /// The most that one node can do in a second.
    capacity: u64,
}

/// A lone tenant gets 57 of the 64 cells.
const KINDS: [Kind; 3] = [
    Kind { name: "short", target: "/work/1500", takes: ms(2), capacity: 666 },
    Kind { name: "hungry", target: "/work/5000", takes: ms(5), capacity: 200 },
    Kind { name: "sleepy", target: "/sleep/200", takes: ms(202), capacity: 285 },
];

/// Small nodes, so that few calls overload them. Their hot code stays loaded.
pub fn setup(calm: Setup) -> Setup {
    Setup { bounds: vec![Bounds::new(1, CELLS); calm.bounds.len()], evicted_percent: 0, ..calm }
}

pub fn add_tenant(world: &mut World, tenant: &str, count: usize) -> Script<Vec<ServiceId>> {
    let services = world.name_services_of(tenant, count);
    deploy_all(world, &services)?;
    Ok(services)
}

/// Starts a stream and runs to its end. Returns when it began and ended.
pub fn offer(world: &mut World, stream: Stream, span: Duration) -> Range<Instant> {
    world.start_stream(stream, span);
    world.run_for(span);
    world.now - span..world.now
}

pub fn sent_in(world: &World, span: &Range<Instant>) -> Vec<Call> {
    calls(world).filter(|call| span.contains(&call.start)).cloned().collect()
}

pub fn took<'a>(percentile: usize, calls: impl Iterator<Item = &'a Call>) -> Duration {
    let mut times: Vec<_> = calls.map(|call| call.end - call.start).collect();
    times.sort();
    times.get(times.len() * percentile / 100).copied().unwrap_or_default()
}

/// 99.9% must succeed.
fn measure_failures(world: &mut World, what: &str, calls: &[Call]) -> Script {
    let failed = calls.iter().filter(|call| !succeeded(call)).count();
    measure(world, &format!("calls failed, {what}"), failed as u64, calls.len() as u64 / 1000)
}

fn require_no_election(world: &mut World, before: u64) -> Script {
    measure(world, "elections under load", world.observer.work.elections - before, 0)
}

/// The checkers see to it that no answer is late.
pub fn overload(world: &mut World) -> Script {
    world.wait_until_ready()?;
    let services = add_tenant(world, "big", 8)?;
    let (elections, kind) = (world.observer.work.elections, world.dice.pick(&KINDS));
    let replicas = services.iter().flat_map(|it| world.map.replicas(world.shard_of(it)));
    let capacity = kind.capacity * replicas.collect::<BTreeSet<_>>().len() as u64;
    for keyed in [false, true] {
        let what = format!("{}{}", kind.name, if keyed { " with keys" } else { "" });
        let stream = Stream { keyed, ..world.stream(&services, kind.target, 3 * capacity) };
        let light = Stream { per_second: capacity / 3, ..stream.clone() };
        let before = offer(world, light.clone(), secs(2));
        let overloaded = offer(world, stream, ms(2500));
        let after = offer(world, light, CALMING + secs(1));
        world.wait_for_answers()?;
        judge_overload(world, &what, &overloaded, capacity)?;
        let normal = sent_in(world, &(after.start + CALMING..after.end));
        measure_failures(world, &format!("after {what}"), &normal)?;
        let (usual, now) = (took(90, sent_in(world, &before).iter()), took(90, normal.iter()));
        measure_ms(world, &format!("p90 after {what}"), now, usual + OVERHEAD_MAX)?;
        // One queue wait, on top of the hops and commits that any such call has.
        let most = world.setup.bounds[0].queue_wait + usual.saturating_sub(kind.takes);
        let refusal = took(99, sent_in(world, &overloaded).iter().filter(|it| !succeeded(it)));
        measure_ms(
            world,
            &format!("p99 refusal, {what}"),
            refusal,
            REFUSAL_MAX.min(most + OVERHEAD_MAX),
        )?;
    }
    require_no_election(world, elections)
}

/// Successes are held against the capacity, which their best cannot exceed.
fn judge_overload(world: &mut World, what: &str, span: &Range<Instant>, capacity: u64) -> Script {
    forbid(world, "overload was not refused as such", |call| {
        !succeeded(call) && call.answer().is_none_or(|it| it.code != Some(Code::Overloaded))
    })?;
    let in_second = |end: Instant| {
        let second = end - secs(1)..end;
        calls(world).filter(|call| succeeded(call) && second.contains(&call.end)).count() as u64
    };
    let least = in_second(span.end).min(in_second(span.end - secs(1)));
    let unused = 100u64.saturating_sub(least * 100 / capacity);
    measure(world, &format!("% of capacity unused, {what}"), unused, 10)
}

pub fn noisy_tenants(world: &mut World) -> Script {
    const SPAN: Duration = ms(1500);
    const PER_SECOND_AND_NODE: u64 = 100;
    world.wait_until_ready()?;
    let mut modest = Vec::new();
    for tenant in ["modest-a", "modest-b", "modest-c"] {
        modest.extend(add_tenant(world, tenant, 2)?);
    }
    let (noises, elections) = (noises(world)?, world.observer.work.elections);
    let alone = noises.iter().map(|(name, noise)| (*name, vec![noise.clone()]));
    let together = ("all", noises.iter().map(|(_, noise)| noise.clone()).collect());
    let stream = world.stream(&modest, "/work/200", PER_SECOND_AND_NODE * node_count(world));
    offer(world, stream.clone(), SPAN);
    for (name, noises) in alone.chain([together]) {
        noises.into_iter().for_each(|noise| world.start_stream(noise, SPAN));
        let span = offer(world, stream.clone(), SPAN);
        world.wait_for_answers()?;
        let mut sent = sent_in(world, &span);
        sent.retain(|call| modest.contains(&call.service));
        measure_failures(world, &format!("beside {name}"), &sent)?;
        measure_ms(world, &format!("p99 beside {name}"), took(99, sent.iter()), OVERHEAD_MAX)?;
    }
    swamp_ledger(world, stream)?;
    require_no_election(world, elections)
}

/// Commits are slow, and one tenant sends far more keys than they can carry.
fn swamp_ledger(world: &mut World, modest: Stream) -> Script {
    const SPAN: Duration = ms(300);
    let services = add_tenant(world, "swamp", 1)?;
    let swamp = world.stream(&services, "/work/50", 15_000 * node_count(world));
    world.setup.sync_time = ms(30);
    world.start_stream(Stream { keyed: true, ..swamp }, SPAN);
    let span = offer(world, Stream { keyed: true, ..modest }, SPAN);
    world.wait_for_answers()?;
    let mut sent = sent_in(world, &span);
    sent.retain(|call| call.service != services[0]);
    measure_failures(world, "beside a swamped ledger", &sent)?;
    let shed = world.reached.contains_key(&State::Note(Note::LedgerBusy));
    measure(world, "swamped ledgers that shed nothing", u64::from(!shed), 0)
}

fn node_count(world: &World) -> u64 {
    world.nodes().count() as u64
}

/// Each has a tenant of its own, and alone asks for about twice what the cluster has.
fn noises(world: &mut World) -> Script<Vec<(&'static str, Stream)>> {
    let mut noises = Vec::new();
    for (name, services, target, per_second_and_node) in [
        ("spinners", 4, "/spin", 100),
        ("sleepers", 4, "/sleep/1000", 200),
        ("flood", 1, "/work/1500", 1300),
        ("keyed-flood", 1, "/work/1500", 1300),
        ("crawler", 500, "/work/1500", 1300),
    ] {
        let services = add_tenant(world, name, services)?;
        let stream = world.stream(&services, target, per_second_and_node * node_count(world));
        noises.push((name, Stream { keyed: name == "keyed-flood", ..stream }));
    }
    Ok(noises)
}

/// Twice what one node can take, which is two thirds of what three can.
pub fn spill(world: &mut World) -> Script {
    /// A holder tells of its load once in a tick, and needs a few of them to find its share.
    const LEARNING: Duration = ms(500);
    world.wait_until_ready()?;
    let services = add_tenant(world, "big", 1)?;
    let replicas = world.map.replicas(world.shard_of(&services[0])).to_vec();
    let outsiders: Vec<NodeId> = world.nodes().filter(|node| !replicas.contains(node)).collect();
    let entries = if outsiders.is_empty() { vec![world.dice.pick(&replicas)] } else { outsiders };
    for kind in KINDS {
        let heavy = Stream {
            entries: entries.clone(),
            ..world.stream(&services, kind.target, 2 * kind.capacity)
        };
        let light = Stream { per_second: kind.capacity / 4, ..heavy.clone() };
        let before = offer(world, light.clone(), secs(1));
        let during = offer(world, heavy, secs(4));
        let after = offer(world, light, RETURNING + secs(1));
        world.wait_for_answers()?;
        let sent = sent_in(world, &(during.start + LEARNING..during.end));
        measure_failures(world, kind.name, &sent)?;
        let overhead = took(99, sent.iter()).saturating_sub(kind.takes);
        measure_ms(world, &format!("p99 overhead, {}", kind.name), overhead, SPILL_OVERHEAD_MAX)?;
        let mut holders = holders_in(world, &before);
        holders.extend(holders_in(world, &(after.start + RETURNING..after.end)));
        measure(
            world,
            &format!("holders before and after, {}", kind.name),
            holders.len() as u64,
            1,
        )?;
    }
    let dispatches = &world.observer.dispatches;
    let once: BTreeSet<u64> = dispatches.iter().map(|dispatch| dispatch.call).collect();
    measure(world, "calls dispatched again", (dispatches.len() - once.len()) as u64, 0)?;
    // Only an entry with no replica has a choice of other nodes.
    if entries.len() > 1 { slow_holder::play(world) } else { Ok(()) }
}

pub fn holders_in(world: &World, span: &Range<Instant>) -> BTreeSet<NodeId> {
    let ran_on = |node: &NodeId| {
        world.history.iter().any(|record| {
            matches!(record, Record::Run(run) if run.holder == node_index(*node) && span.contains(&run.start))
        })
    };
    world.nodes().filter(ran_on).collect()
}
