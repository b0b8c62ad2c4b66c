//! Bodies and values that take seconds on a link between healthy nodes.

use torpor_check::history::{Answer, Record};
use torpor_core::control::ControlRequest;
use torpor_core::wire::Lane;
use torpor_model::Code;
use torpor_state::map::{Hash, home};

use super::*;
use crate::dice::Dice;
use crate::network::Barrier;
use crate::scenarios::calls;
use crate::scenarios::far_faults::key_in;
use crate::scenarios::given_up::forget_responses;
use crate::scenarios::leaving::is_drained;
use crate::scenarios::load::add_tenant;
use crate::scenarios::placement::change_members;
use crate::{Plan, churn};

/// The bytes that a narrow link carries in a second.
const RATE: u64 = 64 * KIB;

fn run(nodes: u16, script: impl Fn(&mut World) -> Script) {
    (0..20).for_each(|seed| run_once(seed, nodes, &script));
}

fn run_once<T>(seed: u64, nodes: u16, script: impl Fn(&mut World) -> Script<T>) -> T {
    let mut world = World::new(Plan::default(), Setup::calm(nodes), Dice::new(seed), None);
    world.nodes().for_each(|node| world.start(node));
    world.setup.workload.timeout = secs(20);
    let result = script(&mut world).unwrap();
    assert_eq!(world.report.failures, []);
    result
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

/// Gives `order` to a response's holder while that response is on its way. It is switched off once it is
/// drained. Returns the call's code.
fn download_during(world: &mut World, order: fn(NodeId) -> ControlRequest) -> Script<Option<Code>> {
    let (service, entry) = far_entry(world)?;
    let (shard, since) = (world.shard_of(&service), world.now);
    let draft = CallDraft { target: "/sleep/500/mirror".into(), ..upload(&service, 1) };
    world.call(entry, draft, Box::new(|_, _| {}));
    let holder = world.wait_for("its guest", secs(1), |world| world.busy_node())?;
    let slow = Lag { by: secs(15), until: world.now + secs(15) };
    world.network.lags.insert((entry, Lane::Bodies), slow);
    world.run_for(secs(1));
    change_members(world, order(holder))?;
    world.wait_for("the move", secs(8), |it| (it.shard_of(&service) != shard).then_some(()))?;
    let given_up = world.now + secs(30);
    while !world.map.is_removed(holder) && !is_drained(world, entry, holder)? {
        assert!(world.now < given_up, "the drain does not end");
        world.run_for(ms(250));
    }
    world.stop(holder, secs(3600));
    world.wait_for_answers()?;
    let call = calls(world).find(|it| it.start >= since);
    Ok(call.and_then(|it| it.answer()).expect("its entry is up").code)
}

#[test]
fn a_slow_response_outlasts_a_move_of_its_shard() {
    run(10, |world| download_during(world, churn::drain).map(|code| assert_eq!(code, None)));
}

#[test]
fn a_removal_waits_for_a_slow_response() {
    run(10, |world| download_during(world, churn::remove).map(|code| assert_eq!(code, None)));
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
        assert!(world.busy_node().is_some());
        Ok(())
    });
}

/// A caller, its callee, and a node that has only the caller.
fn far_callee(world: &mut World) -> Script<(ServiceId, ServiceId, NodeId)> {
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
    Ok((caller.clone(), callee, entry))
}

/// The observer fails a run in which a guest writes after its failure.
#[test]
fn a_guest_whose_response_is_forgotten_acts_no_more_once_its_client_or_caller_is_told() {
    const WRITER: &str = "/sleep/4000/after/large/data";
    for is_nested in [false, true] {
        run(10, |world| {
            let (caller, callee, entry) = far_callee(world)?;
            let since = world.now;
            forget_responses(world, entry);
            let draft = match is_nested {
                false => CallDraft { target: WRITER.into(), ..CallDraft::plain(&callee) },
                true => {
                    let target = format!("/sleep/6000/call/{}{WRITER}", callee.service);
                    CallDraft { target, ..CallDraft::plain(&caller) }
                }
            };
            answer(world, entry, draft)?;
            world.run_for(secs(6));
            assert_eq!(world.report.failures, []);
            let shed = calls(world).filter(|it| it.start >= since && it.service == callee);
            let codes: Vec<_> = shed.map(|it| it.answer().map(|it| it.code)).collect();
            assert_eq!(codes, [Some(Some(Code::LeaseLost))]);
            Ok(())
        });
    }
}

#[test]
fn a_callees_response_may_take_longer_than_a_lease() {
    run(10, |world| {
        let (caller, callee, entry) = far_callee(world)?;
        let since = world.now;
        world.network.inlets.insert(entry, Narrows::new(RATE));
        let target = format!("/sleep/9000/call/{}/bytes/{}", callee.service, 5 * RATE);
        answer(world, entry, CallDraft { target, ..CallDraft::plain(&caller) })?;
        let inner = calls(world).filter(|it| it.start >= since && it.service == callee);
        assert_eq!(inner.map(|it| it.answer().map(|it| it.code)).collect::<Vec<_>>(), [Some(None)]);
        Ok(())
    });
}

#[test]
fn a_slow_request_is_not_run_if_its_entry_has_given_it_up() {
    run(10, |world| {
        let (service, entry) = far_entry(world)?;
        let before = (runs(world).count(), world.observer.dispatches.len());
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
        assert_eq!((runs(world).count(), world.observer.dispatches.len()), before);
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

const MIB: u64 = 1 << 20;

/// Makes a call for 1 MiB every 10 ms, through an entry that can take 16 of those in a second.
fn flood(world: &mut World, entry: NodeId, service: &ServiceId) {
    world.network.inlets.insert(entry, Narrows::new(16 * MIB));
    for _ in 0..100 {
        world.call(entry, download(service, MIB / RATE), Box::new(|_, _| {}));
        world.run_for(ms(10));
    }
}

#[test]
fn a_tenant_that_fills_a_link_is_refused_and_loses_no_response() {
    run_once(0, 10, |world| {
        for node in world.nodes() {
            world.setup.bounds[usize::from(node.0) - 1].unsent_body_bytes = 8 * MIB as usize;
            world.stop(node, ms(1));
        }
        world.run_for(secs(1));
        let (service, entry) = far_entry(world)?;
        let (since, before) = (world.now, runs(world).count());
        flood(world, entry, &service);
        world.wait_for_answers()?;
        let answers = calls(world).filter(|it| it.start >= since).filter_map(|it| it.answer());
        let codes: Vec<_> = answers.filter_map(|it| it.code).collect();
        assert!(!codes.is_empty() && codes.iter().all(|it| *it == Code::Overloaded), "{codes:?}");
        assert_eq!(runs(world).count() - before, 100 - codes.len());
        Ok(())
    });
}

#[test]
fn a_body_passes_those_of_a_tenant_that_fills_its_link() {
    run_once(0, 10, |world| {
        let (service, entry) = far_entry(world)?;
        let home_of = |world: &World, it| {
            home(Hash::of_service(it), 0, world.map.replicas(world.shard_of(it)))
        };
        let names = world.name_services_of("modest", 100);
        let modest = names.iter().find(|it| home_of(world, it) == home_of(world, &service));
        let modest = modest.expect("one has the same home");
        world.deploy(modest, None)?;
        world.call_until_success(entry, modest)?;
        flood(world, entry, &service);
        let since = world.now;
        assert_eq!(answer(world, entry, download(modest, 4))?.code, None);
        let took = world.now - since;
        world.wait_for_answers()?;
        // Its credit, its pieces and its result each wait behind the windows of three holders.
        assert!(took < ms(1500) && world.now - since > secs(4), "it took {took:?}");
        Ok(())
    });
}

/// So many tenants make 50 large reads in all. Returns how many calls failed, theirs or another's with keys.
fn failures_beside_large_reads(world: &mut World, tenants: usize) -> Script<usize> {
    world.wait_until_ready()?;
    let modest = add_tenant(world, "modest", 1)?.remove(0);
    let shard = world.shard_of(&modest);
    let leader = world.wait_for("a leader", RECOVERY, |world| world.leader_of(shard))?;
    let entry = world.nodes().find(|node| *node != leader).expect("there are several");
    let draft = |of, target: &str| CallDraft { target: target.into(), ..CallDraft::plain(&of) };
    let mut readers = Vec::new();
    for tenant in 0..tenants {
        let names = world.name_services_of(&format!("big-{tenant}"), 30);
        let reader = names.into_iter().find(|it| world.shard_of(it) == shard).expect("one is");
        world.deploy(&reader, None)?;
        answer(world, leader, draft(reader.clone(), "/sleep/200/fills-500000/data"))?;
        readers.push(reader);
    }
    world.call_until_success(entry, &modest)?;
    world.run_for(secs(1));

    let since = world.now;
    world.network.inlets.insert(entry, Narrows::new(6 << 20));
    for reader in readers.iter().cycle().take(50) {
        world.call(entry, draft(reader.clone(), "/sleep/300/all/data"), Box::new(|_, _| {}));
    }
    for _ in 0..20 {
        world.run_for(ms(100));
        let (key, timeout) = (Some(key_in(world, &modest, shard)), Some(secs(2)));
        let draft = CallDraft { key, timeout, ..CallDraft::plain(&modest) };
        world.call(entry, draft, Box::new(|_, _| {}));
    }
    world.run_for(secs(6));
    assert!(world.network.inlets[&entry].bytes > 50 * 500_000, "some reads were not answered");
    Ok(calls(world).filter(|it| it.start >= since && !succeeded(it)).count())
}

#[test]
fn calls_with_keys_succeed_beside_another_tenants_large_reads() {
    run(3, |world| failures_beside_large_reads(world, 1).map(|failed| assert_eq!(failed, 0)));
}

#[test]
fn calls_with_keys_succeed_beside_many_tenants_large_reads() {
    let failed = run_once(0, 3, |world| failures_beside_large_reads(world, 10));
    assert_eq!(failed, 0);
}
