//! A tenant whose calls move between nodes, flood them, and get a larger quota.

#[cfg(test)]
mod cpu;
mod crowd;
#[cfg(test)]
mod losses;
#[cfg(test)]
mod rate;
#[cfg(test)]
mod storage;
#[cfg(test)]
mod tests;

use std::time::Duration;

use torpor_core::telemetry::note::Note;
use torpor_core::wire::Lane;
use torpor_model::tenant::Quota;
use torpor_model::{Code, Instant, ServiceId};
use torpor_state::map::NodeId;

use super::load::add_tenant;
use super::{calls, measure, succeeded};
use crate::clients::CallDraft;
use crate::dice::{ms, secs};
use crate::machine::Lag;
use crate::rare::State;
use crate::world::{Script, World, failure};

const QUOTA: u64 = 50;
const SMALL_QUOTA: u64 = 2;
/// By then a node has forgotten the quotas of a tenant with no calls.
const FORGETTING: Duration = secs(130);
const CALL: Duration = secs(2);
/// By then a node has given back what its calls held.
const GIVING_BACK: Duration = ms(350);
/// Enough for a burst to start, and for its node to say that it has ended.
const HANDING_OVER: Duration = ms(60);
/// What each node may start before it has heard of the flood at the others.
const UNASKED_CALLS: u64 = 5;
const FLOOD: Duration = secs(6);

pub fn play(world: &mut World) -> Script {
    world.wait_until_ready()?;
    let service = add_tenant(world, "limited", 1)?.remove(0);
    let mut nodes: Vec<_> = world.nodes().collect();
    nodes.iter().try_for_each(|node| world.call_until_success(*node, &service))?;
    set_quota(world, &service, QUOTA)?;

    let start = world.now;
    for idle in [world.dice.scale(GIVING_BACK, secs(40)), GIVING_BACK, secs(30)] {
        world.dice.shuffle(&mut nodes);
        burst(world, &service, nodes[0], QUOTA - 2);
        burst(world, &service, nodes[1], 1);
        world.run_for(CALL + idle);
        let calls = world.dice.number(6..=QUOTA);
        burst(world, &service, nodes[1], calls);
        world.run_for(CALL + GIVING_BACK);
    }
    forbid_refusals(world, start, "below the quota")?;

    // One node's calls end, all or some, and another node gets as many right away.
    for lasting in [0, QUOTA * 3 / 5] {
        let start = world.now;
        burst(world, &service, nodes[0], QUOTA - lasting - 2);
        world.run_for(CALL / 2);
        burst(world, &service, nodes[0], lasting);
        world.run_for(CALL / 2 + HANDING_OVER);
        burst(world, &service, nodes[1], QUOTA - lasting - 5);
        world.run_for(CALL + GIVING_BACK);
        forbid_refusals(world, start, "after other calls had ended")?;
    }

    // A node is capped just before the calls that took the quota end.
    burst(world, &service, nodes[0], QUOTA);
    world.run_for(CALL - ms(200));
    burst(world, &service, nodes[1], 5);
    world.run_for(ms(200) + HANDING_OVER);
    let start = world.now;
    burst(world, &service, nodes[1], 5);
    world.run_for(CALL + GIVING_BACK);
    forbid_refusals(world, start, "by a cap whose cause had ended")?;

    // The thinner flood takes many asks to reach the quota, each of which admits calls.
    for (each, asks_per_second) in [(1, 4), (20, 2)] {
        let asks = flood(world, &service, &nodes, each)?;
        let most = asks_per_second * FLOOD.as_secs() * nodes.len() as u64;
        measure(world, &format!("asks, of {each} a time"), asks, most)?;
    }

    burst(world, &service, nodes[0], QUOTA + 10);
    // Only calls that keep coming are refused without an ask.
    for delay in (10..300).step_by(10) {
        let (service, entry) = (service.clone(), nodes[0]);
        world.after(ms(delay), move |world| burst(world, &service, entry, 1));
    }
    world.run_for(ms(100));
    set_quota(world, &service, 2 * QUOTA)?;
    let start = world.now;
    burst(world, &service, nodes[0], 10);
    world.run_for(CALL + GIVING_BACK);
    forbid_refusals(world, start, "after a raise")?;

    fill_storage(world, &nodes)?;
    overrun_storage(world, &nodes)?;
    crowd::play(world, nodes[0])?;
    set_quota(world, &service, SMALL_QUOTA)?;
    world.run_for(FORGETTING);
    hold_burst(world, &service, &nodes, "at a node that knew no quota")?;

    // Asking takes two round trips, which is now longer than a node waits for a silent leader.
    world.run_for(FORGETTING);
    let lag = Lag { by: ms(160), until: world.now + secs(12) };
    for node in &nodes {
        world.network.lags.extend(Lane::ALL.map(|lane| ((*node, lane), lag)));
    }
    world.run_for(secs(3));
    nodes.iter().for_each(|node| burst(world, &service, *node, 1));
    world.run_for(CALL + secs(1));
    hold_burst(world, &service, &nodes, "far from the tenant's leader")
}

/// Calls with keys and large answers, one after another. Their outcomes lie in all shards.
fn fill_storage(world: &mut World, nodes: &[NodeId]) -> Script {
    const ANSWER_BYTES: u64 = 200_000;
    const FITTING: u64 = 20;
    let service = add_tenant(world, "hoarder", 1)?.remove(0);
    let quota = (Quota::StorageBytes, Some(FITTING * ANSWER_BYTES));
    world.set_quotas(service.tenant.clone(), [quota].into())?;
    let start = world.now;
    for &entry in nodes.iter().cycle().take(3 * FITTING as usize) {
        let (key, target) = (Some(world.new_key()), format!("/bytes/{ANSWER_BYTES}"));
        let draft = CallDraft { key, target, ..CallDraft::plain(&service) };
        world.wait_on(secs(10), |world, then| _ = world.call(entry, draft, then))?;
    }
    let stored = calls(world).filter(|call| call.start >= start && succeeded(call)).count() as u64;
    measure(world, "outcomes short of the quota", FITTING.saturating_sub(stored), 2)?;
    measure(world, "outcomes beyond the quota", stored.saturating_sub(FITTING), 2)?;
    world.set_quotas(service.tenant, [(Quota::StorageBytes, None)].into())
}

/// Calls with keys that come together, act, and answer with much long after their claims.
fn overrun_storage(world: &mut World, nodes: &[NodeId]) -> Script {
    const ANSWER_BYTES: u64 = 200_000;
    const FITTING: u64 = 20;
    let service = add_tenant(world, "slow-hoarder", 1)?.remove(0);
    let quota = (Quota::StorageBytes, Some(FITTING * ANSWER_BYTES));
    world.set_quotas(service.tenant.clone(), [quota].into())?;
    let (start, most) = (world.now, FITTING + world.map.shards.len() as u64);
    for (number, &entry) in nodes.iter().cycle().take(2 * most as usize).enumerate() {
        let (key, target) =
            (Some(world.new_key()), format!("/sleep/1000/mirror/signs-{number}/data"));
        let body = vec![0; ANSWER_BYTES as usize].into();
        let draft = CallDraft { key, target, body, ..CallDraft::plain(&service) };
        world.call(entry, draft, Box::new(|_, _| {}));
    }
    world.wait_for_answers()?;
    let stored = calls(world).filter(|call| call.start >= start && succeeded(call)).count() as u64;
    if !(1..=most).contains(&stored) {
        return Err(failure(
            "WrongQuota",
            format_args!("{stored} outcomes were stored where {FITTING} fit"),
        ));
    }
    world.set_quotas(service.tenant, [(Quota::StorageBytes, None)].into())
}

/// Sends each node far more calls than `SMALL_QUOTA` at once.
fn hold_burst(world: &mut World, service: &ServiceId, nodes: &[NodeId], place: &str) -> Script {
    let start = world.now;
    nodes.iter().for_each(|node| burst(world, service, *node, QUOTA));
    world.run_for(CALL + secs(1));
    let ran = calls(world).filter(|call| call.start >= start && succeeded(call)).count() as u64;
    let most = SMALL_QUOTA + UNASKED_CALLS * nodes.len() as u64;
    measure(world, &format!("calls of a burst {place}"), ran, most)
}

fn set_quota(world: &mut World, service: &ServiceId, calls: u64) -> Script {
    world.set_quotas(service.tenant.clone(), [(Quota::ConcurrentCalls, Some(calls))].into())
}

fn burst(world: &mut World, service: &ServiceId, entry: NodeId, calls: u64) {
    let target = format!("/sleep/{}", CALL.as_millis());
    for _ in 0..calls {
        let draft = CallDraft { target: target.clone(), ..CallDraft::plain(service) };
        world.call(entry, draft, Box::new(|_, _| {}));
    }
}

fn forbid_refusals(world: &World, since: Instant, when: &str) -> Script {
    let is_refused = |code| code == Some(Code::QuotaExceeded);
    let mut later = calls(world).filter(|call| call.start >= since);
    match later.find(|call| call.answer().is_some_and(|answer| is_refused(answer.code))) {
        Some(call) => Err(failure("WrongQuota", format_args!("refused {when}: {call:?}"))),
        None => Ok(()),
    }
}

fn asks(world: &World) -> u64 {
    world.reached.get(&State::Note(Note::StandingAsked)).copied().unwrap_or(0)
}

/// Sends each node `each` calls every 20 ms, and returns how often nodes asked for shares.
fn flood(world: &mut World, service: &ServiceId, nodes: &[NodeId], each: u64) -> Script<u64> {
    let (start, asked) = (world.now, asks(world));
    while world.now < start + FLOOD {
        nodes.iter().for_each(|node| burst(world, service, *node, each));
        world.run_for(ms(20));
    }
    let asked = asks(world) - asked;
    world.run_for(CALL + secs(2));

    let ran: Vec<_> = calls(world).filter(|call| call.start >= start && succeeded(call)).collect();
    let beside = |at: Instant| ran.iter().filter(|it| it.start <= at && at < it.end).count() as u64;
    let peak = ran.iter().map(|call| beside(call.start + CALL / 2)).max().unwrap_or(0);
    world.report.figures.insert(format!("most calls at once, of {each} a time"), peak);
    match (QUOTA * 9 / 10..=QUOTA + UNASKED_CALLS * nodes.len() as u64).contains(&peak) {
        true => Ok(asked),
        false => Err(failure("WrongQuota", format_args!("{peak} calls ran under {QUOTA}"))),
    }
}
