//! How close to its quota on storage a tenant is stopped.

use std::time::Duration;

use torpor_check::history::Record;
use torpor_core::control::{ControlRequest, TenantReply, TenantRequest};
use torpor_model::limits::OUTCOME_MAX;
use torpor_model::{CallKey, Digest, Instant, Name, OutcomeKind, Size};
use torpor_state::map::{GroupId, Hash, home};

use super::tests::{limit_storage, status};
use super::*;
use crate::dice::Dice;
use crate::machine::Lag;
use crate::network::Barrier;
use crate::rare::{Rare, State};
use crate::setup::{Setup, Weather};

const ITEM_BYTES: u64 = 1_000_000;

pub(super) fn started(seed: u64, setup: Setup) -> World {
    let mut world = World::new(Default::default(), setup, Dice::new(seed), None);
    world.nodes().for_each(|node| world.start(node));
    world.wait_until_ready().unwrap();
    world
}

/// Makes `count` calls with keys at once. Returns whether none was refused for its quota.
fn store(world: &mut World, service: &ServiceId, count: usize) -> bool {
    let (start, nodes) = (world.now, Vec::from_iter(world.nodes()));
    for _ in 0..count {
        let (key, target) = (Some(world.new_key()), format!("/bytes/{ITEM_BYTES}"));
        let entry = world.dice.pick(&nodes);
        world.call(
            entry,
            CallDraft { key, target, ..CallDraft::plain(service) },
            Box::new(|_, _| {}),
        );
    }
    while !world.clients.are_idle() {
        world.run_for(ms(1));
    }
    forbid_refusals(world, start, "").is_ok()
}

#[test]
fn a_burst_that_a_census_meets_is_not_counted_twice() {
    for seed in 0..12 {
        let weather = Weather { delay_max: ms(10), ..Weather::FAIR };
        let mut world = started(seed, Setup { weather, ..Setup::calm(3) });
        let service = add_tenant(&mut world, "hoarder", 1).unwrap().remove(0);
        limit_storage(&mut world, &service.tenant, 10 * ITEM_BYTES);
        assert!(store(&mut world, &service, 6));
        let later = (0..20).take_while(|_| store(&mut world, &service, 1)).count();
        let stored = status(&mut world, &service.tenant).holdings.storage_bytes;
        assert!((4..=6).contains(&later), "seed {seed}: refused at {stored} bytes");
    }
}

fn key_in(world: &mut World, service: &ServiceId, shard: GroupId) -> CallKey {
    loop {
        let key = world.new_key();
        if world.map.shard_of(Hash::of_call(service, &key)) == shard {
            return key;
        }
    }
}

/// Makes one call with a key whose outcome lies in `shard`. Returns whether it succeeded.
pub(super) fn store_in(world: &mut World, service: &ServiceId, shard: GroupId, bytes: u64) -> bool {
    let key = Some(key_in(world, service, shard));
    let draft = CallDraft { key, target: format!("/bytes/{bytes}"), ..CallDraft::plain(service) };
    let entry = world.leader_of(shard).unwrap();
    let answer = world.wait_on(secs(10), |world, then| _ = world.call(entry, draft, then));
    answer.unwrap().unwrap().code.is_none()
}

/// Two shards take `early` items each and fall idle. The third fills the quota, and then they go on.
/// Returns how many items were stored beyond the quota.
fn items_beyond_with_idle_shards(early: usize) -> u64 {
    const BYTES: u64 = 100_000;
    const FITTING: u64 = 60;
    let mut world = started(0, Setup::calm(3));
    let service = add_tenant(&mut world, "hoarder", 1).unwrap().remove(0);
    limit_storage(&mut world, &service.tenant, FITTING * BYTES);
    let [first, second, third] = [0, 1, 2].map(|place| world.map.shards[place].group);
    let mut stored = 0;
    for (shard, most) in [(first, early), (second, early), (third, 99), (first, 99), (second, 99)] {
        stored += (0..most).take_while(|_| store_in(&mut world, &service, shard, BYTES)).count();
        world.run_for(ms(20));
    }
    (stored as u64).checked_sub(FITTING).expect("the quota was reached")
}

#[test]
fn a_shard_that_was_idle_passes_the_quota_by_two_items_at_most() {
    let beyond = [1, 2, 4, 6, 9].map(items_beyond_with_idle_shards);
    assert!(beyond.iter().all(|items| *items <= 2 * 2), "{beyond:?}");
}

#[test]
fn a_shard_that_was_idle_stops_at_the_quota() {
    let beyond = items_beyond_with_idle_shards(2);
    assert_eq!(beyond, 0);
}

#[test]
fn outcomes_that_are_too_small_to_be_reported_take_room_from_an_upload() {
    let mut world = started(0, Setup::calm(3));
    let service = add_tenant(&mut world, "hoarder", 1).unwrap().remove(0);
    limit_storage(&mut world, &service.tenant, ITEM_BYTES);
    let upload = |world: &mut World, size_bytes| {
        let mut upload = world.draft_deploy(&service, 100).0;
        let ControlRequest::Upload { facts, component, .. } = &mut upload else { unreachable!() };
        // A draft may name a component that the service has, and that takes no room.
        let number = world.next_id();
        (facts.size_bytes, *component) = (size_bytes, world.components.get(number));
        let entry = world.any_entry().unwrap();
        let answer = world.wait_on(secs(10), |world, then| world.control(entry, upload, then));
        answer.unwrap().map(drop).map_err(|problem| problem.code)
    };
    assert_eq!(upload(&mut world, 1000), Ok(()));
    for shard in world.map.clone().shards.iter() {
        assert!(store_in(&mut world, &service, shard.group, 50_000));
    }
    assert_eq!(upload(&mut world, ITEM_BYTES - 100_000), Err(Code::QuotaExceeded));
    assert_eq!(upload(&mut world, ITEM_BYTES - 200_000), Ok(()));
}

/// Calls each of `services` at once, at any node.
fn call_all(world: &mut World, services: &[ServiceId], target: &str, is_keyed: bool) {
    for service in services {
        let (key, timeout) = (is_keyed.then(|| world.new_key()), Some(secs(10)));
        let draft = CallDraft { key, timeout, target: target.into(), ..CallDraft::plain(service) };
        let entry = world.any_entry().unwrap();
        world.call(entry, draft, Box::new(|_, _| {}));
    }
    world.wait_for_answers().unwrap();
    world.run_for(secs(3));
}

/// A tenant with so many services and so much room, and what it may store in all.
fn with_room(seed: u64, services: usize, room_bytes: u64) -> (World, Vec<ServiceId>, u64) {
    let mut setup = Setup { evicted_percent: 0, ..Setup::calm(3) };
    (setup.workload.timeout, setup.workload.key_retention) = (secs(10), secs(600));
    let mut world = started(seed, setup);
    let services = add_tenant(&mut world, "hoarder", services).unwrap();
    let quota = status(&mut world, &services[0].tenant).holdings.storage_bytes + room_bytes;
    limit_storage(&mut world, &services[0].tenant, quota);
    (world, services, quota)
}

#[test]
fn writes_that_come_together_on_slow_disks_fill_the_quota_and_stop_there() {
    const BYTES: u64 = 100_000;
    for seed in 0..4 {
        let (mut world, services, quota) = with_room(seed, 150, 12 * BYTES);
        let lag = Lag { by: ms(80), until: Instant::NEVER };
        world.nodes().for_each(|node| world.machines[node].disk_lag = lag);
        call_all(&mut world, &services, &format!("/sleep/4000/fills-{BYTES}/data"), false);
        let stored = status(&mut world, &services[0].tenant).holdings.storage_bytes;
        // Each shard takes one at a time, until the writers' reports are committed.
        let most = quota + world.map.shards.len() as u64 * 3 * BYTES;
        assert!((quota - BYTES..=most).contains(&stored), "seed {seed}: {stored} of {quota}");
    }
}

#[test]
fn calls_with_large_outcomes_are_refused_only_near_the_quota() {
    const BYTES: u64 = 200_000;
    for seed in 0..4 {
        let (mut world, services, quota) = with_room(seed, 1, 50 * BYTES);
        let (start, target) = (world.now, format!("/bytes/{BYTES}"));
        let burst = vec![services[0].clone(); 40];
        call_all(&mut world, &burst, &target, true);
        forbid_refusals(&world, start, "").unwrap();
        call_all(&mut world, &burst, &target, true);
        let stored = status(&mut world, &services[0].tenant).holdings.storage_bytes;
        let most = quota + world.map.shards.len() as u64 * BYTES;
        assert!((quota - 2 * BYTES..=most).contains(&stored), "seed {seed}: {stored} of {quota}");
    }
}

#[test]
fn one_large_outcome_has_no_small_one_refused() {
    let (mut world, services, _) = with_room(0, 1, 20 * ITEM_BYTES);
    for entry in Vec::from_iter(world.nodes()) {
        let (key, target) = (Some(world.new_key()), "/bytes/900000".into());
        let draft = CallDraft { key, target, ..CallDraft::plain(&services[0]) };
        world.call(entry, draft, Box::new(|_, _| {}));
        world.wait_for_answers().unwrap();
    }
    // Another tenant's outcomes are no reason to wait on.
    let neighbour = add_tenant(&mut world, "neighbour", 1).unwrap();
    let stream = world.stream(&neighbour, "/bytes/20000", 100);
    world.start_stream(crate::clients::Stream { keyed: true, ..stream }, secs(2));
    let start = world.now;
    call_all(&mut world, &vec![services[0].clone(); 60], "/sleep/2000", true);
    let mut small = calls(&world).filter(|it| it.start >= start && it.service == services[0]);
    assert!(small.all(|it| succeeded(it) && it.end - it.start < ms(2500)));
}

/// One call sleeps for `first_ms`, and then 40 for nearly all of their time. Returns how many fail. All outcomes fit.
fn failures_of_slow_calls_after(first_ms: u64) -> usize {
    const BYTES: usize = 200_000;
    let (mut world, services, _) = with_room(0, 1, 50 * BYTES as u64);
    let start = world.now;
    for (count, sleep_ms) in [(1, first_ms), (40, 9800)] {
        for _ in 0..count {
            let (key, target) = (Some(world.new_key()), format!("/sleep/{sleep_ms}/mirror"));
            let (body, timeout) = (vec![0; BYTES].into(), Some(secs(20)));
            let draft = CallDraft { key, target, body, timeout, ..CallDraft::plain(&services[0]) };
            world.call(NodeId(1), draft, Box::new(|_, _| {}));
        }
        world.wait_for_answers().unwrap();
    }
    41 - calls(&world).filter(|it| it.start >= start && succeeded(it)).count()
}

#[test]
fn a_guest_that_needs_nearly_all_of_its_time_does_not_wait_for_room() {
    assert_eq!(failures_of_slow_calls_after(9800), 0);
}

#[test]
fn a_slow_guest_after_a_quick_one_does_not_wait_for_room() {
    assert_eq!(failures_of_slow_calls_after(0), 0);
}

#[test]
fn slow_calls_that_run_together_stop_at_the_quota() {
    let (mut world, services, quota) = with_room(0, 1, 100_000);
    let (start, target) = (world.now, "/sleep/500/large/data");
    call_all(&mut world, &vec![services[0].clone(); 100], target, true);
    assert!(calls(&world).any(|it| it.start >= start && succeeded(it)));
    let stored = status(&mut world, &services[0].tenant).holdings.storage_bytes;
    assert!(stored <= quota + 400_000, "{stored}");
}

/// Has slow calls with keys reserve all of 10 MB, and does something `meanwhile`. Returns by how many bytes the
/// quota is passed in the end, beyond one outcome for each shard.
fn excess_beside_reservations(meanwhile: impl FnOnce(&mut World, &[ServiceId])) -> u64 {
    let (mut world, services, quota) = with_room(0, 20, 10 * ITEM_BYTES);
    let start = world.now;
    start_slow_writers(&mut world, &services[0]);
    meanwhile(&mut world, &services);
    world.wait_for_answers().unwrap();
    world.run_for(secs(3));
    assert!(calls(&world).any(|it| it.start >= start && it.key.is_some() && succeeded(it)));
    let stored = status(&mut world, &services[0].tenant).holdings.storage_bytes;
    stored.saturating_sub(quota + world.map.shards.len() as u64 * ITEM_BYTES)
}

fn home_of(world: &World, service: &ServiceId) -> NodeId {
    home(Hash::of_service(service), 0, &Vec::from_iter(world.nodes())).unwrap()
}

fn start_slow_writers(world: &mut World, service: &ServiceId) {
    for _ in 0..20 {
        let (key, target) = (Some(world.new_key()), "/sleep/9000/mirror/signs-k/data".into());
        let (body, timeout) = (vec![0; ITEM_BYTES as usize].into(), Some(secs(10)));
        let draft = CallDraft { key, target, body, timeout, ..CallDraft::plain(service) };
        world.call(home_of(world, service), draft, Box::new(|_, _| {}));
        world.run_for(ms(50));
    }
    world.run_for(ms(500));
}

#[test]
fn later_calls_leave_reserved_room_alone() {
    assert_eq!(excess_beside_reservations(|world, it| start_slow_writers(world, &it[0])), 0);
}

#[test]
fn writes_leave_reserved_room_alone() {
    let excess = excess_beside_reservations(|world, services| {
        call_all(world, services, "/sleep/4000/fills-500000/data", false)
    });
    assert_eq!(excess, 0);
}

#[test]
fn uploads_leave_reserved_room_alone() {
    let excess = excess_beside_reservations(|world, services| {
        let answers = [6 * ITEM_BYTES, 1000].map(|size_bytes| {
            let (service, component) = (services[1].clone(), Digest::of(b"new"));
            let room = ControlRequest::Room { service, component, size_bytes };
            let entry = world.any_entry().unwrap();
            let answer = world.wait_on(secs(1), |world, then| world.control(entry, room, then));
            answer.unwrap().map(drop).map_err(|problem| problem.code)
        });
        assert_eq!(answers, [Err(Code::QuotaExceeded), Ok(())]);
    });
    assert_eq!(excess, 0);
}

#[test]
fn small_writes_go_through_beside_reservations() {
    excess_beside_reservations(|world, services| {
        let start = world.now;
        call_all(world, services, "/fills-1000/data", false);
        assert!(calls(world).filter(|it| it.start >= start).all(succeeded));
    });
}

/// Calls each service with a key and at once, for an outcome of 1 MB after 9 s, in which its guest `writes`.
fn start_large_writers(world: &mut World, services: &[ServiceId], writes: &str) {
    for service in services {
        let (key, target) = (Some(world.new_key()), format!("/sleep/9000/mirror/{writes}/data"));
        let (body, timeout) = (vec![0; ITEM_BYTES as usize].into(), Some(secs(10)));
        let draft = CallDraft { key, target, body, timeout, ..CallDraft::plain(service) };
        world.call(home_of(world, service), draft, Box::new(|_, _| {}));
    }
}

/// Waits for all calls. Returns how many with keys were served, what is stored, and by how much that passes the quota
/// beyond one outcome for each shard.
fn served_stored_and_excess(world: &mut World, tenant: &Name, quota: u64) -> (u64, u64, u64) {
    world.wait_for_answers().unwrap();
    world.run_for(secs(3));
    let stored = status(world, tenant).holdings.storage_bytes;
    let served = calls(world).filter(|it| it.key.is_some() && succeeded(it)).count() as u64;
    assert!(served > 0);
    (served, stored, stored.saturating_sub(quota + world.map.shards.len() as u64 * ITEM_BYTES))
}

#[test]
fn writes_of_calls_with_keys_leave_reserved_room_alone() {
    let excesses = [0, 1, 2, 3, 4, 5].map(|seed| {
        let (mut world, services, quota) = with_room(seed, 20, 10 * ITEM_BYTES);
        start_large_writers(&mut world, &services, "fills-500000");
        let (served, stored, excess) =
            served_stored_and_excess(&mut world, &services[0].tenant, quota);
        assert!(stored >= served * (ITEM_BYTES + 500_000), "a write was refused: {stored}");
        excess
    });
    assert_eq!(excesses, [0; 6]);
}

#[test]
fn later_writes_of_calls_with_keys_leave_reserved_room_alone() {
    for (seed, bytes) in (0..6).zip([30_000, 500_000].into_iter().cycle()) {
        let (mut world, services, quota) = with_room(seed, 20, 10 * ITEM_BYTES);
        start_large_writers(&mut world, &services, &format!("hoards-{bytes}"));
        let (.., excess) = served_stored_and_excess(&mut world, &services[0].tenant, quota);
        assert_eq!(excess, 0, "seed {seed}");
    }
}

#[test]
fn a_write_of_a_call_with_a_key_waits_for_reserved_room_to_come_free() {
    let longest_waits = [0, 1, 2, 3].map(|seed| {
        let (mut world, services, _) = with_room(seed, 20, 10 * ITEM_BYTES);
        // Three claims in each shard, of which the last writes.
        for (place, service) in services[..9].iter().enumerate().rev() {
            let shard = world.map.shards[place % 3].group;
            let guest = if place > 2 { "2000/signs-k" } else { "5000/hoards-500000" };
            let (key, timeout) = (Some(key_in(&mut world, service, shard)), Some(secs(10)));
            let target = format!("/sleep/{guest}/data");
            let draft = CallDraft { key, target, timeout, ..CallDraft::plain(service) };
            world.call(home_of(&world, service), draft, Box::new(|_, _| {}));
            world.run_for(ms(if place == 3 { 500 } else { 0 }));
        }
        world.wait_for_answers().unwrap();
        assert!(!world.reached.contains_key(&State::Rare(Rare::DataOverQuota)), "seed {seed}");
        let waits = world.history.iter().filter_map(|it| match it {
            Record::Access(it) => Some(it.end? - it.start),
            _ => None,
        });
        waits.max().unwrap_or_default()
    });
    assert!(longest_waits.iter().all(|it| *it > secs(1)), "{longest_waits:?}");
}

fn excess_with_writes_after(later: Duration, seed: u64) -> u64 {
    let (mut world, services, quota) = with_room(seed, 20, 10 * ITEM_BYTES);
    start_large_writers(&mut world, &services, "signs-k");
    world.run_for(later);
    call_all(&mut world, &services, "/sleep/200/fills-500000/data", false);
    served_stored_and_excess(&mut world, &services[0].tenant, quota).2
}

/// Writes in several shards at once may pass any limit by two items, as shards report their growth in steps.
#[test]
fn writes_without_keys_leave_room_alone_that_was_just_reserved() {
    let excesses =
        [0, 50, 100, 200].map(|it| [0, 1, 2].map(|seed| excess_with_writes_after(ms(it), seed)));
    assert!(excesses.as_flattened().iter().all(|it| *it <= 2 * 500_000), "{excesses:?}");
}

#[test]
fn an_upload_leaves_room_alone_that_other_shards_have_just_reserved() {
    for seed in 0..4 {
        let (mut world, services, _) = with_room(seed, 1, 10 * ITEM_BYTES);
        let (service, own) = (services[0].clone(), world.shard_of(&services[0]));
        for shard in world.map.clone().shards.iter().map(|it| it.group).filter(|it| *it != own) {
            for _ in 0..4 {
                let (key, timeout) = (Some(key_in(&mut world, &service, shard)), Some(secs(10)));
                let target = "/sleep/9000/signs-k/data".into();
                let draft = CallDraft { key, target, timeout, ..CallDraft::plain(&service) };
                world.call(home_of(&world, &service), draft, Box::new(|_, _| {}));
            }
        }
        world.run_for(ms(150));
        let (component, size_bytes) = (Digest::of(b"new"), 9 * ITEM_BYTES);
        let (room, entry) = (ControlRequest::Room { service, component, size_bytes }, NodeId(1));
        let answer = world.wait_on(secs(3), |world, then| world.control(entry, room, then));
        assert_eq!(answer.unwrap().map(drop).map_err(|it| it.code), Err(Code::QuotaExceeded));
    }
}

#[test]
fn writes_without_keys_wait_for_quick_calls_and_none_is_refused() {
    for (seed, bytes) in (0..4).zip([1000, 300_000].into_iter().cycle()) {
        let (mut world, services, _) = with_room(seed, 10, 10 * ITEM_BYTES);
        let quick = world.stream(&services[..1], "/sleep/100/signs-k/data", 150);
        world.start_stream(crate::clients::Stream { keyed: true, ..quick }, secs(6));
        world.run_for(secs(1));
        call_all(&mut world, &services[1..], &format!("/sleep/4000/fills-{bytes}/data"), false);
        assert!(!world.reached.contains_key(&State::Rare(Rare::DataOverQuota)), "seed {seed}");
    }
}

#[test]
fn a_new_leader_leaves_reserved_room_alone() {
    let excess = excess_beside_reservations(|world, services| {
        let holder = home_of(world, &services[0]);
        for node in Vec::from_iter(world.nodes().filter(|it| *it != holder)) {
            world.stop(node, ms(100));
            world.run_for(secs(2));
        }
        start_slow_writers(world, &services[0]);
    });
    assert_eq!(excess, 0);
}

/// How many of 100 slow calls that write and come together succeed, with 10 MB of room. The others are undecided.
fn slow_writers_served(outcome: Size) -> usize {
    let (mut world, services, _) = with_room(0, 1, 10 * ITEM_BYTES);
    world.setup.workload.outcome = outcome;
    world.deploy(&services[0], None).unwrap();
    let start = world.now;
    call_all(&mut world, &vec![services[0].clone(); 100], "/sleep/5000/signs-k/data", true);
    let (served, refused): (Vec<_>, Vec<_>) =
        calls(&world).filter(|it| it.start >= start).partition(|it| succeeded(it));
    for answer in refused.iter().map(|it| it.answer().unwrap()) {
        assert_eq!(
            (answer.outcome, answer.code),
            (OutcomeKind::Undecided, Some(Code::QuotaExceeded))
        );
    }
    served.len()
}

#[test]
fn a_lower_limit_on_outcomes_lets_more_slow_writers_run() {
    let served = slow_writers_served(OUTCOME_MAX);
    assert!((9..=15).contains(&served), "{served}");
    assert_eq!(slow_writers_served(Size(1 << 10)), 100);
}

#[test]
fn quick_writers_that_come_together_take_turns_and_none_is_refused() {
    for (room_bytes, lag_ms) in [(ITEM_BYTES, 0), (10 * ITEM_BYTES, 0), (10 * ITEM_BYTES, 15)] {
        let (mut world, services, _) = with_room(0, 1, room_bytes);
        let (start, lag) = (world.now, Lag { by: ms(lag_ms), until: Instant::NEVER });
        world.nodes().for_each(|node| world.machines[node].disk_lag = lag);
        for _ in 0..2 {
            call_all(&mut world, &vec![services[0].clone(); 100], "/sleep/10/signs-k/data", true);
        }
        let failed = calls(&world).filter(|it| it.start >= start && !succeeded(it)).count();
        assert_eq!(failed, 0, "with {room_bytes} bytes and {lag_ms} ms");
    }
}

#[test]
fn a_tenant_with_no_quota_runs_any_number_of_slow_writers() {
    let (mut world, services, _) = with_room(0, 1, 0);
    world.set_quotas(services[0].tenant.clone(), [(Quota::StorageBytes, None)].into()).unwrap();
    let start = world.now;
    call_all(&mut world, &vec![services[0].clone(); 100], "/sleep/2000/signs-k/data", true);
    assert!(
        calls(&world)
            .filter(|it| it.start >= start)
            .all(|it| succeeded(it) && it.end - it.start < ms(2100))
    );
}

#[test]
fn one_cut_link_holds_up_no_count() {
    const BYTES: u64 = 100_000;
    for seed in 0..4 {
        let mut setup = Setup::calm(3);
        setup.workload.key_retention = secs(600);
        let mut world = started(seed, setup);
        let service = add_tenant(&mut world, "hoarder", 1).unwrap().remove(0);
        let home = world.map.shard_of(Hash::of_tenant(&service.tenant));
        let shards = Vec::from_iter(world.map.shards.iter().map(|it| it.group));
        // The count falls to the leader of the shard that grows, which cannot reach that of the other.
        let [grows, other] = Vec::from_iter(shards.into_iter().filter(|it| *it != home))[..] else {
            panic!("there are three shards");
        };
        assert!((0..20).all(|_| store_in(&mut world, &service, other, BYTES)));
        world.run_for(secs(70));
        let [from, to] = [grows, other].map(|it| world.leader_of(it).unwrap());
        assert!(from != to && ![from, to].contains(&world.leader_of(home).unwrap()));
        let (from, to) = ([from].into(), [to].into());
        world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, secs(3600));
        world.run_for(secs(5));
        let (entry, quota) = (world.leader_of(home), (Quota::StorageBytes, Some(21 * BYTES)));
        world.set_quotas_at(entry, service.tenant.clone(), [quota].into()).unwrap();
        assert!(store_in(&mut world, &service, grows, BYTES));
        world.run_for(secs(3));
        let later = (0..20).take_while(|_| store_in(&mut world, &service, grows, BYTES)).count();
        assert!(later <= 2, "seed {seed}: {later}");
    }
}

#[test]
fn writes_go_on_while_clocks_dispute_the_day_and_are_billed_once_afterwards() {
    const WRITES: usize = 10;
    const BYTES: u64 = 500_000;
    let (mut world, services, quota) = with_room(0, WRITES, (WRITES as u64 + 2) * BYTES);
    let tenant = &services[0].tenant;
    let billed = |world: &mut World| -> u64 {
        let usage = TenantRequest::Usage { tenant: tenant.clone(), after: None, limit: WRITES };
        let Ok(TenantReply::Usage(page)) = world.ask_about_tenant(usage) else { panic!() };
        page.items.iter().map(|it| it.usage.calls).sum()
    };
    world.run_for(secs(30));
    let before = billed(&mut world);
    let [dead, wrong, right] = Vec::from_iter(world.nodes())[..] else { panic!() };
    world.stop(dead, secs(600));
    world.machines[wrong].clock.set_wall_error(2 * 24 * 3600 * 1000);
    // After a restart, nobody remembers the third clock.
    [wrong, right].into_iter().for_each(|node| world.stop(node, ms(10)));
    world.run_for(secs(10));
    for service in services.chunks(1) {
        call_all(&mut world, service, &format!("/sleep/4000/fills-{BYTES}/data"), false);
    }
    assert_eq!(billed(&mut world), before);
    world.start(dead);
    world.wait_until_ready().unwrap();
    world.run_for(secs(30));
    let stored = status(&mut world, tenant).holdings.storage_bytes;
    assert!((quota - 2 * BYTES..quota - BYTES).contains(&stored), "{stored} of {quota}");
    assert_eq!(billed(&mut world), before + WRITES as u64);
    world.audit_tenant(&services[0]).unwrap();
}
