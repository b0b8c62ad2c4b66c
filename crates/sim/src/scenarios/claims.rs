//! Calls with keys whose ledger is slow, or cannot be heard.

pub mod racing;
pub mod stale_replay;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use torpor_core::config::LEASE;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_core::wire::Lane;
use torpor_model::call::Reply;
use torpor_model::{Code, Outcome, OutcomeKind, ServiceId};
use torpor_state::map::{GroupId, NodeId};

use super::far_faults::key_in;
use super::{calls, forbid, measure, measure_ms, prepare, succeeded};
use crate::clients::CallDraft;
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::machine::Lag;
use crate::network::Barrier;
use crate::world::{Script, World, failure};

/// A service, one of its replicas that has its route at hand, and a ledger that lies on other nodes.
fn far_ledger(world: &mut World) -> Script<(ServiceId, NodeId, GroupId)> {
    world.setup.workload.services = 1;
    let service = prepare(world)?.remove(0);
    let holders = world.map.replicas(world.shard_of(&service)).to_vec();
    let apart =
        world.map.shards.iter().find(|it| !it.replicas.iter().any(|it| holders.contains(it)));
    let ledger = apart.expect("the cluster is large").group;
    world.call_until_success(holders[0], &service)?;
    Ok((service, holders[0], ledger))
}

fn writer(world: &mut World, service: &ServiceId, ledger: GroupId) -> CallDraft {
    let (key, target) = (Some(key_in(world, service, ledger)), "/sleep/1000/data".into());
    CallDraft { key, target, ..CallDraft::plain(service) }
}

/// Claims take about a lease or longer, first to commit and then to be answered. No key is lost.
pub fn slow(world: &mut World) -> Script {
    let (service, holder, ledger) = far_ledger(world)?;
    let replicas = world.map.replicas(ledger).to_vec();
    let lag = Lag { by: ms(2800), until: world.now + secs(8) };
    replicas.iter().for_each(|node| world.machines[*node].disk_lag = lag);
    let draft = writer(world, &service, ledger);
    let (first, again) = (world.now, draft.clone());
    world.wait_on(secs(30), |world, then| _ = world.call(holder, draft, then))?;
    // Its outcome may take too long to record as well, and is then left for the next request.
    measure_ms(world, "until the slow claim's call is answered", world.now - first, secs(12))?;
    world.run_for(secs(8));
    world.wait_on(secs(30), |world, then| _ = world.call(holder, again, then))?;

    let draft = writer(world, &service, ledger);
    world.wait_on(secs(30), |world, then| _ = world.call(holder, draft, then))?;
    let (from, to) = (replicas.into_iter().collect(), [holder].into());
    world.raise(Barrier { from, to, both_ways: false, lane: None, holds: true }, ms(1990));
    let draft = writer(world, &service, ledger);
    world.wait_on(secs(30), |world, then| _ = world.call(holder, draft, then))?;
    forbid(world, "a call failed", |call| call.start > first && !succeeded(call))?;

    // The patient calls show the holder that the ledger is behind, while the others run out of time.
    let lag = Lag { by: ms(150), until: world.now + secs(3) };
    world.nodes().for_each(|node| world.machines[node].disk_lag = lag);
    for _ in 0..50 {
        for timeout in [Some(ms(100)), None].repeat(10) {
            let key = Some(key_in(world, &service, ledger));
            let draft = CallDraft { key, timeout, ..CallDraft::plain(&service) };
            world.call(holder, draft, Box::new(|_, _| {}));
        }
        world.run_for(ms(20));
    }
    world.run_for(LEASE * 2);
    let mut lost = 0;
    for (service, key) in world.clients.keys.clone().into_keys() {
        let reply = world.ask(Some(holder), &ControlRequest::Outcome { service, key })?;
        let Ok(ControlReply::Outcome(Reply { outcome: Outcome::Problem(problem), .. })) = reply
        else {
            continue;
        };
        lost += u64::from(problem.code == Code::LeaseLost);
    }
    measure(world, "keys that never ran and were lost", lost, 0)
}

/// A claim carries its result, which a duplicate gets and which then expires. Its holder hears nothing of that, and
/// claims the key again after a gap in its route lease. The checkers see to it that nobody is told of a refusal.
pub fn expired(world: &mut World) -> Script {
    world.setup.workload.key_retention = secs(1);
    let (service, holder, ledger) = far_ledger(world)?;
    let other = world.map.replicas(world.shard_of(&service))[1];
    let [first, draft] =
        [(); 2].map(|()| CallDraft { target: "/echo".into(), ..writer(world, &service, ledger) });
    // A holder sends no claim until it has heard who leads.
    world.wait_on(secs(5), |world, then| _ = world.call(holder, first, then))?;
    let (from, to) = (world.map.replicas(ledger).iter().copied().collect(), [holder].into());
    let span = world.dice.between(ms(2600), ms(3200));
    world.raise(Barrier { from, to, both_ways: false, lane: Some(Lane::Log), holds: false }, span);
    world.call(holder, draft.clone(), Box::new(|_, _| {}));
    world.run_for(ms(200));
    world.strike(Fault::Freeze, holder, span - ms(200));
    let replay = world.wait_on(secs(5), |world, then| _ = world.call(other, draft, then))?;
    measure(
        world,
        "duplicates with no replay",
        u64::from(!replay.is_some_and(|it| it.replayed)),
        0,
    )?;
    // The repeat is then the first attempt of its term.
    if let Some(leader) = world.leader_of(ledger).filter(|_| world.dice.percent(50)) {
        world.strike(Fault::Freeze, leader, secs(1));
    }
    world.run_for(span);
    world.wait_for_answers()
}

/// A guest ends, and its outcome takes 12 s to reach the ledger. A repeat of its key gets that outcome,
/// unless the holder's route lease has had a gap meanwhile. The last outcome comes soon after its lease has
/// ended, while its claim lasts, so that only the ledger's check of the fence can stop it.
pub fn held_outcome(world: &mut World) -> Script {
    let (service, holder, ledger) = far_ledger(world)?;
    let replicas = world.map.replicas(world.shard_of(&service)).to_vec();
    for (held_for, has_gap) in [(secs(12), false), (secs(12), true), (ms(3700), true)] {
        let draft = writer(world, &service, ledger);
        world.call(holder, draft.clone(), Box::new(|_, _| {}));
        world.run_for(ms(500));
        let (from, to) = ([holder].into(), world.map.replicas(ledger).iter().copied().collect());
        let lane = Some(Lane::Log);
        world.raise(Barrier { from, to, both_ways: false, lane, holds: true }, held_for);
        world.run_for(secs(1));
        if has_gap {
            // No word of the shard's quorum reaches the holder, whose claim is still renewed.
            let (from, to) = world.nodes().partition(|node| replicas[1..].contains(node));
            world.raise(Barrier { from, to, both_ways: true, lane: None, holds: true }, secs(3));
        }
        world.run_for(secs(9));
        let again = world.wait_on(secs(30), |it, then| _ = it.call(replicas[1], draft, then))?;
        if again.as_ref().map(|it| it.code) != Some(has_gap.then_some(Code::LeaseLost)) {
            return Err(failure("Scenario", format_args!("the repeat got {again:?}")));
        }
        world.run_for(secs(3));
    }
    Ok(())
}

/// A holder is cut off from a ledger. It says so in time for the client to try another node.
pub fn unheard(world: &mut World) -> Script {
    let (service, holder, ledger) = far_ledger(world)?;
    let other = world.map.replicas(world.shard_of(&service))[1];
    let running = CallDraft { target: "/sleep/20000".into(), ..writer(world, &service, ledger) };
    let since = world.now;
    world.call(other, running.clone(), Box::new(|_, _| {}));
    world.run_for(ms(100));
    world.call(holder, running, Box::new(|_, _| {}));
    world.run_for(ms(500));

    let to: BTreeSet<_> = world.map.replicas(ledger).iter().copied().collect();
    let from = [holder].into();
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, secs(25));
    for pause in [LEASE * 2, ms(0)] {
        let draft = writer(world, &service, ledger);
        let again = draft.clone();
        let elsewhere =
            move |world: &mut World, _| _ = world.call(other, again, Box::new(|_, _| {}));
        world.call(holder, draft, Box::new(elsewhere));
        world.run_for(pause);
    }
    world.run_for(secs(25));
    world.wait_for_answers()?;
    let (fine, cut_off): (Vec<_>, Vec<_>) =
        calls(world).filter(|it| it.start >= since).cloned().partition(succeeded);
    let is_undecided =
        |it: &&_| super::Call::answer(it).is_some_and(|it| it.outcome == OutcomeKind::Undecided);
    measure(world, "calls at the other node that failed", fine.len().abs_diff(3) as u64, 0)?;
    measure(
        world,
        "calls that were not undecided",
        cut_off.iter().filter(is_undecided).count().abs_diff(3) as u64,
        0,
    )?;
    let longest = cut_off.iter().map(|call| call.end - call.start).max().unwrap_or_default();
    measure_ms(world, "until the holder gives up", longest, secs(3) + ms(500))
}
