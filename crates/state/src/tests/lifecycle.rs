//! Suspending and erasing a tenant in one shard.

use torpor_model::key_value::{KeyValueCall, KeyValueOp};

use super::*;

impl Group {
    fn stand(&mut self, number: u64, state: TenantState) {
        let standing = Standing { number, state, floor: Generation(0) };
        self.run(Command::Standing(service("s").tenant, standing));
    }

    /// Returns the number of entries that it took.
    fn erase(&mut self, tenant: &str, number: u64) -> Result<usize, Code> {
        let mut erasure =
            Erasure { tenant: tenant.parse().unwrap(), number, shard: Hash(0), from: Bytes::new() };
        for entries in 1.. {
            match self.run(Command::Erase(erasure)) {
                ShardResponse::Erased { next: Some(next), .. } => erasure = *next,
                ShardResponse::Rejected(problem) => return Err(problem.code),
                _ => return Ok(entries),
            }
        }
        unreachable!()
    }

    fn fill_tenant(&mut self) {
        self.upload("unused", "a", 0);
        for name in (0..200).map(|it| format!("s{it}")).chain(["s".into()]) {
            self.upload(&name, "a", 0);
            let mut revision = Revision::of(Digest::of(b"a"));
            revision.schedules =
                vec![torpor_model::Schedule::new("0 * * * *".parse().unwrap(), "/")];
            for key in 0..5 {
                let change = Change::Deploy { revision: revision.clone(), percent: 100 };
                self.try_change(&name, change, key, None).unwrap();
            }
            let op = KeyValueOp::Set(vec![("k".into(), "v".into())]);
            let call = KeyValueCall { store: "default".into(), op };
            let access = Access { service: service(&name), generation: Generation(5), call };
            let token = Token { incarnation: Incarnation(1), number: self.index };
            self.run(Command::KeyValue(KeyValueCommand {
                access,
                token,
                quota_bytes: 999,
                claim: None,
            }));
            self.begin(&name, self.index, u64::MAX);
        }
        self.try_change("s0", Change::Delete, 9, None).unwrap();
        self.try_change("s1", Change::Purge, 9, None).unwrap();
    }
}

#[test]
fn a_suspended_tenant_can_only_delete_and_no_late_order_counts() {
    let mut group = Group::default();
    group.upload("s", "a", 0);
    group.change(deploy("a", 100)).unwrap();
    group.stand(2, TenantState::Suspended);
    group.stand(1, TenantState::Active);
    let route = query(&group, &Query::Route { service: service("s") }).unwrap();
    assert!(matches!(route, ShardResponse::Rejected(it) if it.code == Code::TenantSuspended));
    assert_eq!(group.change(deploy("a", 100)), Err(Code::TenantSuspended));
    assert_eq!(group.change(Change::Delete), Ok(2));
    assert_eq!(group.erase("t", 2), Err(Code::Conflict));
}

#[test]
fn an_erasure_leaves_nothing_of_its_tenant_and_all_of_others() {
    let mut group = Group::default();
    group.fill_tenant();
    let deleting = Standing { number: 1, state: TenantState::Deleting, floor: Generation(0) };
    group.run(Command::Standing("t2".parse().unwrap(), deleting));
    let before = group.rows.clone();
    assert!(group.erase("t2", 1).unwrap() > 5 && group.rows == before);

    group.stand(1, TenantState::Deleting);
    group.erase("t", 1).unwrap();
    // The receipts of writes name nobody, and last seconds.
    group.time = GroupTime(15_000);
    group.run(Command::Sweep);
    let left: BTreeSet<u8> = group.rows.keys().map(|key| key[0]).collect();
    assert_eq!(left, [Space::Clock, Space::Timeline, Space::Standing].map(|it| it as u8).into());

    group.stand(2, TenantState::Active);
    assert_eq!(group.change(deploy("a", 100)), Err(Code::ComponentNotFound));
    group.upload("s", "a", 0);
    assert_eq!(group.change(deploy("a", 100)), Ok(7));
    assert_eq!((group.erase("t", 1), group.history().len()), (Err(Code::Conflict), 1));
}

#[test]
fn an_order_passes_one_that_a_recovery_has_lost() {
    let (mut group, tenant) = (Group::default(), service("s").tenant);
    let mut act = |action| {
        let token = Token { incarnation: Incarnation(1), number: group.index };
        let command = Command::Tenant(TenantCommand { tenant: tenant.clone(), token, action });
        group.apply(command).pending_orders.unwrap().len()
    };
    assert_eq!(act(TenantAction::Order { state: TenantState::Active, unix_ms: 0 }), 1);
    assert_eq!(act(TenantAction::Advance(1, Progress::Outbid(5))), 1);
    assert_eq!(act(TenantAction::Advance(1, Progress::Spread)), 1);
    assert_eq!(act(TenantAction::Advance(6, Progress::Spread)), 0);
}

#[test]
fn a_shard_that_has_missed_a_deletion_says_so_until_it_is_repeated() {
    let (mut group, tenant, floor) = (Group::default(), service("s").tenant, Generation(3));
    let erased = Query::Erased { tenant: tenant.clone(), floor };
    let is_erased =
        |group: &Group| matches!(query(group, &erased).unwrap(), ShardResponse::Nothing);
    assert!(is_erased(&group));
    group.upload("s", "a", 0);
    group.change(deploy("a", 100)).unwrap();
    for (number, state) in [(3, TenantState::Active), (4, TenantState::Deleting)] {
        assert!(!is_erased(&group));
        group.run(Command::Standing(tenant.clone(), Standing { number, state, floor }));
    }
    assert!(!is_erased(&group));
    group.erase("t", 4).unwrap();
    group.stand(5, TenantState::Active);
    assert!(is_erased(&group));
}
