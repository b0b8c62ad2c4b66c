//! Quotas hold after a recovery or a restore, and while a shard that a count needs is down.

use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::api::Change;
use torpor_model::recovery::RecoverBody;
use torpor_state::disk::{Read, ReadResult};
use torpor_state::map::{GroupId, Hash};
use torpor_state::{Query, ShardResponse, TenantQuery};

use super::storage::{started, store_in};
use super::tests::{limit_storage, status};
use super::*;
use crate::clock::true_unix_ms;
use crate::network::Barrier;
use crate::scenarios::backup;
use crate::scenarios::recovery::{FOR_GOOD, ask, begin, confirmation};
use crate::setup::Setup;

const ITEM_BYTES: u64 = 200_000;
const SEEDS: u64 = 3;

/// Ten nodes, in two sets that share no shard.
struct Halves {
    world: World,
    /// The replicas of the tenant's shard, and the others.
    home: Vec<NodeId>,
    away: Vec<NodeId>,
}

impl Halves {
    fn new(seed: u64) -> Halves {
        let world = started(seed, Setup::calm(10));
        let shard = world.map.shard_at(Hash::of_tenant(&"hoarder".parse().unwrap()));
        let (home, away) = world.nodes().partition(|node| shard.replicas.contains(node));
        Halves { world, home, away }
    }

    fn name_services(&mut self, is_home: bool, count: usize) -> Vec<ServiceId> {
        let mut services = self.world.name_services_of("hoarder", 40 + 4 * count);
        services.retain(|it| self.is_home(self.world.shard_of(it)) == is_home);
        services[..count].to_vec()
    }

    fn is_home(&self, shard: GroupId) -> bool {
        self.home.contains(&self.world.map.replicas(shard)[0])
    }

    /// Stores outcomes in each shard at home until one is refused there. Returns how many it stored.
    fn fill(&mut self, service: &ServiceId) -> usize {
        let shards = self.world.map.shards.iter().map(|shard| shard.group);
        let shards: Vec<_> = shards.filter(|shard| self.is_home(*shard)).collect();
        let world = &mut self.world;
        let fill = |it| (0..20).take_while(|_| store_in(world, service, it, ITEM_BYTES)).count();
        shards.into_iter().map(fill).sum()
    }

    /// A service at home, whose tenant has filled its storage.
    fn full_service(&mut self) -> ServiceId {
        let service = self.name_services(true, 1).remove(0);
        self.world.deploy(&service, None).unwrap();
        limit_storage(&mut self.world, &service.tenant, 10 * ITEM_BYTES);
        assert!(self.fill(&service) >= 10);
        self.world.run_for(secs(5));
        service
    }
}

/// A deploy whose code is in place.
fn uploaded(world: &mut World, service: &ServiceId) -> ControlRequest {
    let (upload, change) = world.draft_deploy(service, 100);
    world.ask(None, &upload).unwrap().unwrap();
    world.keyed_change(service.clone(), change)
}

/// For nearly as long as a request at `entry` may wait.
fn cut_off(world: &mut World, entry: NodeId, others: &[NodeId]) {
    let (from, to) = ([entry].into(), others.iter().copied().collect());
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, secs(8));
}

fn lose(world: &mut World, nodes: &[NodeId]) {
    nodes.iter().for_each(|node| world.stop(*node, FOR_GOOD));
    world.shunned.extend(nodes);
    world.run_for(secs(3));
}

/// A shard with no survivor stays down.
fn recover(world: &mut World) {
    begin(world);
    let plan = ask(world, RecoverBody::default()).unwrap();
    let Ok(ControlReply::Recovery(plan)) = plan else { panic!("{plan:?}") };
    ask(world, confirmation(RecoverBody::default(), &plan)).unwrap().unwrap();
    world.run_for(secs(20));
}

#[test]
fn a_full_tenant_stays_full_after_a_recovery_that_leaves_a_shard_down() {
    for seed in 0..SEEDS {
        let mut halves = Halves::new(seed);
        let service = halves.full_service();
        lose(&mut halves.world, &[&halves.home[..3], &halves.away].concat());
        recover(&mut halves.world);
        halves.world.call_until_success(halves.home[4], &service).unwrap();
        // Each leader takes up to two items before it has heard of the quota.
        let stored = halves.fill(&service);
        assert!(stored <= 4, "seed {seed}: {stored} more");
        assert_eq!(halves.fill(&service), 0);
    }
}

#[test]
fn a_full_tenant_stays_full_if_its_quotas_change_while_a_shard_is_down() {
    for seed in 0..SEEDS {
        let mut halves = Halves::new(seed);
        let service = halves.full_service();
        lose(&mut halves.world, &halves.away);
        let calls = [(Quota::ConcurrentCalls, Some(100))].into();
        halves.world.set_quotas(service.tenant.clone(), calls).unwrap();
        assert_eq!(halves.fill(&service), 0, "seed {seed}");
        limit_storage(&mut halves.world, &service.tenant, 20 * ITEM_BYTES);
        let stored = halves.fill(&service);
        assert!((6..=12).contains(&stored), "seed {seed}: {stored} more");
    }
}

#[test]
fn a_first_quota_holds_while_a_shard_is_down() {
    let mut halves = Halves::new(0);
    let service = halves.name_services(true, 1).remove(0);
    halves.world.deploy(&service, None).unwrap();
    lose(&mut halves.world, &halves.away);
    limit_storage(&mut halves.world, &service.tenant, 10 * ITEM_BYTES);
    let stored = halves.fill(&service);
    assert!((10..=12).contains(&stored), "{stored}");
}

#[test]
fn services_that_a_recovery_of_another_shard_brings_back_count_toward_the_quota() {
    for seed in 0..SEEDS {
        let mut halves = Halves::new(seed);
        let (deleted, later) = (halves.name_services(false, 3), halves.name_services(true, 2));
        let (Halves { mut world, away, .. }, tenant) = (halves, later[0].tenant.clone());
        world.set_quotas(tenant.clone(), [(Quota::Services, Some(3))].into()).unwrap();
        deleted.iter().for_each(|service| world.deploy(service, None).unwrap());
        world.run_for(secs(2));
        lose(&mut world, &away[3..]);
        for service in deleted {
            let delete = world.keyed_change(service, Change::Delete);
            world.ask(None, &delete).unwrap().unwrap();
        }
        world.deploy(&later[0], None).unwrap();
        lose(&mut world, &away[..3]);
        for node in &away[3..] {
            world.shunned.remove(node);
            world.start(*node);
        }
        world.run_for(secs(2));
        recover(&mut world);

        assert_eq!(status(&mut world, &tenant).holdings.services, 4);
        let (deploy, entry) = (uploaded(&mut world, &later[1]), away[4]);
        let answer = world.wait_on(secs(10), |world, then| world.control(entry, deploy, then));
        let answer = answer.unwrap().map(drop).map_err(|problem| problem.code);
        assert_eq!(answer, Err(Code::QuotaExceeded), "seed {seed}");
    }
}

#[test]
fn a_count_that_began_before_the_quota_on_storage_is_made_again() {
    let mut halves = Halves::new(0);
    let own = halves.name_services(true, 2);
    let (Halves { mut world, home, away }, tenant) = (halves, own[0].tenant.clone());
    world.deploy(&own[0], None).unwrap();
    let deploy = uploaded(&mut world, &own[1]);
    world.set_quotas(tenant.clone(), [(Quota::Services, Some(2))].into()).unwrap();
    cut_off(&mut world, home[0], &away);
    world.control(home[0], deploy, Box::new(|_, answer| _ = answer.unwrap()));
    world.run_for(ms(100));

    let [counted, other] = [0, 1].map(|place| {
        let shards = world.map.shards.iter().filter(|it| it.replicas.contains(&home[0]));
        shards.map(|it| it.group).nth(place).unwrap()
    });
    (0..8).for_each(|_| assert!(store_in(&mut world, &own[0], counted, ITEM_BYTES)));
    world.run_for(secs(4));
    limit_storage(&mut world, &tenant, 10 * ITEM_BYTES);
    world.wait_for_answers().unwrap();
    let stored = (0..20).take_while(|_| store_in(&mut world, &own[0], other, ITEM_BYTES)).count();
    assert!((2..=4).contains(&stored), "{stored} more");
}

fn censuses(world: &mut World, service: &ServiceId) -> u64 {
    let group = world.map.shard_of(Hash::of_tenant(&service.tenant));
    let query = Query::Tenant { tenant: service.tenant.clone(), query: TenantQuery::QuotaAccount };
    let leader = world.leader_of(group).unwrap();
    match world.process(leader).store.read(&Read::Query { group, query }).unwrap() {
        ReadResult::Query(ShardResponse::QuotaAccount(book)) => book.last_census(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn after_a_restore_the_first_deploy_or_outcome_has_its_tenant_counted_once() {
    let mut old = started(0, Setup::calm(3));
    let service = add_tenant(&mut old, "hoarder", 1).unwrap().remove(0);
    limit_storage(&mut old, &service.tenant, 100 * ITEM_BYTES);
    old.deploy(&service, None).unwrap();
    let taking = backup::plan(&mut old, secs(1));
    let backup = backup::finish(&mut old, &taking).unwrap();
    for deploys in [true, false] {
        let play = |new: &mut World, _: &mut World| {
            backup.found(new, true_unix_ms(new.now));
            new.wait_until_ready()?;
            let (before, shard) = (censuses(new, &service), new.map.shards[0].group);
            for _ in 0..3 {
                match deploys {
                    true => new.deploy(&service, None)?,
                    false => assert!(store_in(new, &service, shard, ITEM_BYTES)),
                }
                new.run_for(secs(12));
                assert_eq!(censuses(new, &service), before + 1);
            }
            Ok(())
        };
        backup::with_restored(&mut old, &backup, Setup::calm(3), play).unwrap();
    }
}
