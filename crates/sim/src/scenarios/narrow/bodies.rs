//! Bodies and values that take seconds on a link between healthy nodes.

use torpor_check::history::{Answer, Record};
use torpor_core::wire::Lane;
use torpor_model::Code;

use super::*;
use crate::Plan;
use crate::dice::Dice;
use crate::network::Barrier;
use crate::scenarios::calls;
use crate::scenarios::far_faults::key_in;
use crate::scenarios::load::add_tenant;

/// The bytes that a narrow link carries in a second.
const RATE: u64 = 64 * KIB;

fn run(nodes: u16, script: impl Fn(&mut World) -> Script) {
    for seed in 0..20 {
        let mut world = World::new(Plan::default(), Setup::calm(nodes), Dice::new(seed), None);
        world.nodes().for_each(|node| world.start(node));
        world.setup.workload.timeout = secs(20);
        script(&mut world).unwrap();
        assert_eq!(world.report.failures, []);
    }
}

/// A service, and a node that must forward its calls.
fn far_entry(world: &mut World) -> Script<(ServiceId, NodeId)> {
    world.setup.workload.services = 1;
    let service = prepare(world)?.remove(0);
    let replicas = world.map.replicas(world.shard_of(&service));
    let entry = world.nodes().find(|node| !replicas.contains(node)).expect("one has no replica");
    world.call_until_success(entry, &service)?;
    Ok((service, entry))
}

fn answer(world: &mut World, entry: NodeId, draft: CallDraft) -> Script<Answer> {
    let answer = world.wait_on(secs(35), |it, then| _ = it.call(entry, draft, then))?;
    Ok(answer.expect("its entry is up"))
}

/// A call whose body takes so many seconds on a narrow link. Its guest answers with few bytes.
fn upload(service: &ServiceId, seconds: u64) -> CallDraft {
    let body = vec![b'x'; (seconds * RATE) as usize].into();
    CallDraft { target: "/work/200".into(), body, ..CallDraft::plain(service) }
}

/// The same for a response.
fn download(service: &ServiceId, seconds: u64) -> CallDraft {
    CallDraft { target: format!("/bytes/{}", seconds * RATE), ..CallDraft::plain(service) }
}

#[test]
fn a_response_may_take_longer_than_a_lease() {
    run(10, |world| {
        let (service, entry) = far_entry(world)?;
        world.network.inlets.insert(entry, Narrows::new(RATE));
        assert_eq!(answer(world, entry, download(&service, 5))?.code, None);
        Ok(())
    });
}

fn runs(world: &World) -> impl Iterator<Item = &torpor_check::history::Run> {
    world.history.iter().filter_map(|it| if let Record::Run(run) = it { Some(run) } else { None })
}

#[test]
fn a_slow_response_is_lost_if_its_lease_had_a_gap() {
    run(10, |world| {
        let (service, entry) = far_entry(world)?;
        world.network.inlets.insert(entry, Narrows::new(RATE));
        // Each replica has a new lease by the time that the response arrives, and the entry hears them all.
        let replicas = world.map.replicas(world.shard_of(&service)).to_vec();
        world.after(secs(1), move |world| {
            for node in &replicas {
                let to = replicas.iter().copied().filter(|it| it != node).collect();
                let from = [*node].into();
                world.raise(
                    Barrier { from, to, both_ways: false, lane: None, holds: true },
                    secs(3),
                );
            }
        });
        let since = world.now;
        assert_eq!(answer(world, entry, download(&service, 10))?.code, Some(Code::LeaseLost));
        assert!(world.now - since > secs(9), "the response did not arrive");
        Ok(())
    });
}

#[test]
fn work_goes_on_after_a_slow_response() {
    run(10, |world| {
        let (service, entry) = far_entry(world)?;
        world.network.inlets.insert(entry, Narrows::new(RATE));
        let draft = CallDraft { target: "/sleep/10000/after/mirror".into(), ..upload(&service, 7) };
        assert_eq!(answer(world, entry, draft)?.code, None);
        world.run_for(secs(1));
        let mut nodes = world.nodes();
        let is_busy = |node| world.hosts(node).any(|host| world.host(node, host).is_busy());
        assert!(nodes.any(is_busy));
        Ok(())
    });
}

#[test]
fn a_callees_response_may_take_longer_than_a_lease() {
    run(10, |world| {
        world.wait_until_ready()?;
        (world.clients.errands.granted_percent, world.setup.workload.keyed_percent) = (100, 0);
        let callee = add_tenant(world, "app", 1)?.remove(0);
        let callers = add_tenant(world, "app", 12)?;
        let replicas = |it: &ServiceId| world.map.replicas(world.shard_of(it));
        let far = |it| replicas(it).iter().find(|node| !replicas(&callee).contains(node));
        let found = callers.iter().find_map(|it| Some((it, *far(it)?)));
        let (caller, entry) = found.expect("one lies on other nodes");
        world.call_until_success(entry, caller)?;
        world.call_until_success(entry, &callee)?;

        let since = world.now;
        world.network.inlets.insert(entry, Narrows::new(RATE));
        let target = format!("/sleep/9000/call/{}/bytes/{}", callee.service, 5 * RATE);
        answer(world, entry, CallDraft { target, ..CallDraft::plain(caller) })?;
        let inner = calls(world).filter(|it| it.start >= since && it.service == callee);
        assert_eq!(inner.map(|it| it.answer().map(|it| it.code)).collect::<Vec<_>>(), [Some(None)]);
        Ok(())
    });
}

#[test]
fn a_slow_request_is_not_run_if_its_entry_has_given_it_up() {
    run(10, |world| {
        let (service, entry) = far_entry(world)?;
        let before = runs(world).count();
        // Its word of that follows the body, and is held up for longer.
        world.network.outlets.insert(entry, Narrows::new(RATE));
        world.after(secs(1), move |world| {
            world.nodes().filter(|it| *it != entry).for_each(|peer| world.break_link(entry, peer));
            world
                .network
                .lags
                .insert((entry, Lane::Bodies), Lag { by: secs(10), until: world.now + secs(5) });
        });
        assert_eq!(answer(world, entry, upload(&service, 5))?.code, Some(Code::LeaseLost));
        world.run_for(secs(20));
        assert_eq!((runs(world).count(), count(world, Note::DispatchTooOld)), (before, 1));
        Ok(())
    });
}

#[test]
fn a_request_may_take_longer_than_a_second() {
    run(10, |world| {
        let (service, entry) = far_entry(world)?;
        world.network.outlets.insert(entry, Narrows::new(RATE));
        for key in [None, Some(world.new_key())] {
            assert_eq!(answer(world, entry, CallDraft { key, ..upload(&service, 5) })?.code, None);
        }
        Ok(())
    });
}

#[test]
fn calls_with_keys_succeed_beside_another_tenants_large_reads() {
    run(3, |world| {
        world.wait_until_ready()?;
        let (big, modest) = (add_tenant(world, "big", 1)?, add_tenant(world, "modest", 1)?);
        let shard = world.shard_of(&big[0]);
        let leader = world.wait_for("a leader", RECOVERY, |world| world.leader_of(shard))?;
        let entry = world.nodes().find(|node| *node != leader).expect("there are several");
        let draft = |target: &str| CallDraft { target: target.into(), ..CallDraft::plain(&big[0]) };
        answer(world, leader, draft("/sleep/200/fills-500000/data"))?;
        world.call_until_success(entry, &modest[0])?;
        world.run_for(secs(1));

        let since = world.now;
        world.network.inlets.insert(entry, Narrows::new(6 << 20));
        for _ in 0..50 {
            world.call(entry, draft("/sleep/300/all/data"), Box::new(|_, _| {}));
        }
        for _ in 0..20 {
            world.run_for(ms(100));
            let (key, timeout) = (Some(key_in(world, &modest[0], shard)), Some(secs(2)));
            let draft = CallDraft { key, timeout, ..CallDraft::plain(&modest[0]) };
            world.call(entry, draft, Box::new(|_, _| {}));
        }
        world.run_for(secs(6));
        assert!(world.network.inlets[&entry].bytes > 50 * 500_000, "some reads were not answered");
        assert_eq!(calls(world).filter(|it| it.start >= since && !succeeded(it)).count(), 0);
        Ok(())
    });
}
