//! Calls that are given up while their guests would go on writing, and firings that must not be.

use std::time::Duration;

use torpor_check::history::Record;
use torpor_core::config::LEASE;
use torpor_core::wire::Lane;
use torpor_model::api::Change;
use torpor_model::schedule::ScheduleEvent;
use torpor_model::{OutcomeKind, Schedule, ServiceId};
use torpor_state::map::{Hash, NodeId};

use super::{measure, prepare};
use crate::churn;
use crate::clients::CallDraft;
use crate::dice::{ms, secs};
use crate::machine::Lag;
use crate::network::Barrier;
use crate::observer::{Actor, Purpose};
use crate::schedules::add_schedule;
use crate::world::{Script, World, failure};

/// So many guests write through each fault, at times that the seed picks.
const GUESTS: usize = 12;
const LIFE: Duration = secs(4);

pub fn play(world: &mut World) -> Script {
    world.clients.errands.granted_percent = 100;
    world.setup.workload.services = 1;
    let service = prepare(world)?.remove(0);
    let replicas = world.map.replicas(world.shard_of(&service)).to_vec();
    let entry = world.nodes().find(|it| !replicas.contains(it)).expect("the cluster is large");
    world.call_until_success(entry, &service)?;
    delay_dispatches(world, entry, &service)?;
    let writer = format!("/sleep/{}/data", LIFE.as_millis());

    for target in
        [writer.clone(), format!("/sleep/{}/call/{}{writer}", LIFE.as_millis(), service.service)]
    {
        call_all(world, entry, CallDraft { target, ..CallDraft::plain(&service) });
        world.run_for(ms(300));
        cut(world, &[entry], &replicas);
        world.run_for(LIFE + LEASE);
    }

    for lane in Lane::ALL {
        world.network.lags.insert((entry, lane), Lag { by: ms(200), until: world.now + LIFE * 2 });
    }
    for _ in 0..GUESTS {
        let (target, timeout) = (writer.clone(), Some(ms(500)));
        call_all(world, entry, CallDraft { target, timeout, ..CallDraft::plain(&service) });
        world.run_for(ms(500));
    }
    world.run_for(LIFE);

    break_links(
        world,
        entry,
        &replicas,
        CallDraft { target: writer.clone(), ..CallDraft::plain(&service) },
    );
    lose_hosts(
        world,
        &replicas,
        CallDraft { target: writer.clone(), ..CallDraft::plain(&service) },
    );
    forget_responses(world, entry);
    let target = format!("/sleep/{}/after/large/data", LIFE.as_millis());
    call_all(world, entry, CallDraft { target, ..CallDraft::plain(&service) });
    world.run_for(LIFE + LEASE);
    commit_slowly(world, &replicas, &service);
    lose_ledger(world, &service, &writer)?;
    lose_leader(world, &service, "/sleep/4500/data")?;
    lose_idle_guests(world, &service)
}

/// Guests that only wait, as on a database, lose their claims.
fn lose_idle_guests(world: &mut World, service: &ServiceId) -> Script {
    const IDLER: &str = "/sleep/25000";
    let expect_guests = |world: &mut World, most: usize| {
        let busy: u64 = world.nodes().filter_map(|it| Some(world.status(it)?.cells.busy)).sum();
        let detail = format!("{busy} guests run, and at most {most} have claims");
        if busy as usize <= most { Ok(()) } else { Err(failure("OutlivedClaim", detail)) }
    };
    world.wait_for("free cells", secs(30), |it| it.busy_node().is_none().then_some(()))?;
    world.wait_until_ready()?;
    lose_ledger(world, service, IDLER)?;
    expect_guests(world, 0)?;
    let began = world.now;
    lose_leader(world, service, &format!("{IDLER}/data"))?;
    world.run_for(LEASE);
    let is_open = |record: &&Record| {
        let Record::FiringRun(run) = record else { return false };
        let (purpose, started) = (Purpose::of_firing(run), run.start);
        let actor = Actor { purpose, started, responds: started };
        started > began && world.observer.effects.failed_at(&actor).is_none()
    };
    expect_guests(world, world.history.iter().filter(is_open).count())?;
    world.run_for(secs(25));
    Ok(())
}

fn call_all(world: &mut World, entry: NodeId, draft: CallDraft) {
    (0..GUESTS).for_each(|_| _ = world.call(entry, draft.clone(), Box::new(|_, _| {})));
}

fn cut(world: &mut World, from: &[NodeId], to: &[NodeId]) {
    let (from, to) = (from.iter().copied().collect(), to.iter().copied().collect());
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, LIFE);
}

/// Calls reach their holder long after their entry has given them up, and it hears nothing else from there.
fn delay_dispatches(world: &mut World, entry: NodeId, service: &ServiceId) -> Script {
    const WAY: Duration = secs(7);
    world.network.lags.insert((entry, Lane::Calls), Lag { by: WAY, until: world.now + WAY });
    call_all(world, entry, CallDraft::plain(service));
    world.run_for(ms(20));
    for lane in Lane::ALL.into_iter().filter(|it| *it != Lane::Calls).map(Some) {
        let (from, to) = ([entry].into(), world.nodes().filter(|it| *it != entry).collect());
        world.raise(Barrier { from, to, both_ways: true, lane, holds: false }, WAY + ms(200));
    }
    world.run_for(WAY * 2);
    world.wait_until_ready()?;
    world.call_until_success(entry, service)
}

/// Only the entry hears that its links broke, and its word to the holders is slow.
fn break_links(world: &mut World, entry: NodeId, holders: &[NodeId], draft: CallDraft) {
    call_all(world, entry, draft);
    world.run_for(ms(200));
    world.network.lags.insert((entry, Lane::Calls), Lag { by: LEASE, until: world.now + LEASE });
    holders.iter().for_each(|holder| world.break_link(entry, *holder));
    world.run_for(LIFE + LEASE);
}

/// Cell hosts die while their guests' writes are on a slow way to the leader.
fn lose_hosts(world: &mut World, holders: &[NodeId], draft: CallDraft) {
    for &holder in holders {
        call_all(world, holder, draft.clone());
    }
    world.run_for(ms(20));
    let lag = Lag { by: ms(300), until: world.now + LEASE };
    world.network.lags.extend(holders.iter().map(|holder| ((*holder, Lane::Log), lag)));
    world.run_for(ms(100));
    for &holder in holders {
        world.hosts(holder).for_each(|host| world.kill_host(holder, host));
    }
    world.run_for(LIFE);
}

/// For the calls that `entry` forwards now, its links break between a large response and its result.
pub(super) fn forget_responses(world: &mut World, entry: NodeId) {
    const WAY: Duration = ms(100);
    world.network.lags.insert((entry, Lane::Calls), Lag { by: WAY, until: world.now + LEASE });
    world.after(WAY * 5 / 2, move |world| {
        world.nodes().filter(|it| *it != entry).for_each(|peer| world.break_link(entry, peer));
    });
}

/// Calls run out of time while their writes are in the log, and others read at once.
fn commit_slowly(world: &mut World, holders: &[NodeId], service: &ServiceId) {
    let lag = Lag { by: ms(300), until: world.now + LIFE };
    holders.iter().for_each(|holder| world.machines[*holder].disk_lag = lag);
    for _ in 0..GUESTS * 2 {
        for (target, timeout) in [("/sleep/900/data", Some(ms(50))), ("/sleep/300/all/data", None)]
        {
            let draft = CallDraft { target: target.into(), timeout, ..CallDraft::plain(service) };
            world.call(holders[0], draft, Box::new(|_, _| {}));
            world.run_for(ms(80));
        }
    }
    world.run_for(LIFE);
}

/// A holder loses its keys' ledger, and keeps its route lease.
fn lose_ledger(world: &mut World, service: &ServiceId, writer: &str) -> Script {
    let holders = world.map.replicas(world.shard_of(service)).to_vec();
    let (mut ledgers, mut drafts) = (Vec::new(), Vec::new());
    while drafts.len() < GUESTS {
        let key = world.new_key();
        let ledger = &world.map.shard_at(Hash::of_call(service, &key)).replicas;
        if !ledger.iter().any(|node| holders.contains(node)) {
            ledgers.extend(ledger);
            drafts.push(CallDraft {
                key: Some(key),
                target: writer.into(),
                ..CallDraft::plain(service)
            });
        }
    }
    drafts.iter().for_each(|it| _ = world.call(holders[0], it.clone(), Box::new(|_, _| {})));
    world.run_for(ms(100));
    // Only this node, which holds the calls. The ledger stays in reach of the others.
    cut(world, &holders[..1], &ledgers);
    world.run_for(LEASE + ms(200));
    drafts.into_iter().for_each(|it| _ = world.call(holders[1], it, Box::new(|_, _| {})));
    world.run_for(LIFE + LEASE);
    Ok(())
}

/// A leader loses its shard's log, and still reaches the holders of its firings.
fn lose_leader(world: &mut World, service: &ServiceId, path: &str) -> Script {
    schedule(world, service, path, GUESTS)?;
    let shard = world.shard_of(service);
    let leader = world.wait_for("a leader", LEASE, |world| world.leader_of(shard))?;
    let (from, to) = ([leader].into(), world.nodes().filter(|it| *it != leader).collect());
    let lane = Some(Lane::Control);
    world.raise(Barrier { from, to, both_ways: false, lane, holds: true }, LIFE * 2);
    for _ in 0..100 {
        world.run_for(ms(50));
        let reader = world.nodes().find(|it| *it != leader).expect("there are several");
        let read = torpor_core::control::ControlRequest::Schedules { service: service.clone() };
        world.control(reader, read, Box::new(|_, _| {}));
    }
    world.deploy(service, None)
}

/// Gives the service `count` schedules that tick every second, and waits for a firing.
fn schedule(world: &mut World, service: &ServiceId, path: &str, count: usize) -> Script {
    let (upload, mut change) = world.draft_deploy(service, 100);
    let Change::Deploy { revision, .. } = &mut change else { unreachable!("it is a deploy") };
    for number in 0..count {
        let path = path.replace("/data", &format!("/{number}/data"));
        add_schedule(Schedule::new("* * * * * *".parse().expect("it is valid"), &path), revision);
    }
    let earlier = world.history.len();
    world.deploy_draft(service, None, (upload, change))?;
    let has_fired =
        |it: &mut World| it.history[earlier..].iter().any(|it| matches!(it, Record::FiringRun(_)));
    world.wait_for("a firing", secs(5), |world| has_fired(world).then_some(()))
}

/// The leader of a shard is drained or stopped while long firings and keyed calls write.
pub fn drain(world: &mut World) -> Script {
    world.setup.workload.services = 1;
    let service = prepare(world)?.remove(0);
    schedule(world, &service, "/sleep/4500/data", 3)?;
    let shard = world.shard_of(&service);
    let leader = world.wait_for("a leader", LEASE, |world| world.leader_of(shard))?;
    let other = world.nodes().find(|it| *it != leader).expect("there are several");
    for _ in 0..GUESTS {
        let (key, target) = (Some(world.new_key()), "/sleep/4500/data".into());
        world.call(
            other,
            CallDraft { key, target, ..CallDraft::plain(&service) },
            Box::new(|_, _| {}),
        );
    }
    world.ask(Some(other), &churn::drain(leader))?.map_err(|it| failure("Scenario", it))?;
    world.wait_for("the shard to move", secs(20), |it| {
        it.map.group(shard).is_none().then_some(())
    })?;
    world.run_for(secs(12));
    let statuses = world.read_schedules(&service)?;
    let outcomes = statuses.iter().flat_map(|it| &it.recent).filter_map(|event| match event {
        ScheduleEvent::Fired(firing) => Some(firing.outcome),
        _ => None,
    });
    let (succeeded, failed): (Vec<_>, _) = outcomes.partition(|it| *it == OutcomeKind::Success);
    measure(world, "firings that failed", failed.len() as u64, 0)?;
    measure(world, "firings too few", 6_u64.saturating_sub(succeeded.len() as u64), 0)?;
    super::forbid(world, "a call failed", |call| !super::succeeded(call))?;
    world.deploy(&service, None)
}
