//! Suspending and erasing a tenant in one shard.

use torpor_model::key_value::{KeyValueCall, KeyValueOp};

use super::*;

impl Group {
    fn stand(&mut self, number: u64, state: TenantState) {
        let standing = Standing { number, state, ..Standing::default() };
        self.run(Command::Standing(service("s").tenant, standing));
    }

    fn erase(&mut self, tenant: &str, number: u64) -> Result<usize, Code> {
        self.erase_for(tenant, number, number)
    }

    /// Returns the number of entries that it took.
    fn erase_for(&mut self, tenant: &str, number: u64, deletion: u64) -> Result<usize, Code> {
        let mut erasure = Erasure {
            tenant: tenant.parse().unwrap(),
            number,
            deletion,
            floor: Generation(6),
            shard: Hash(0),
            from: Bytes::new(),
        };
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
    let deleting = Standing { number: 1, state: TenantState::Deleting, ..Standing::default() };
    group.run(Command::Standing("t2".parse().unwrap(), deleting));
    let others = |group: &Group| -> Vec<_> {
        group
            .rows
            .clone()
            .into_iter()
            .filter(|it| it.0[0] != Space::Standing as u8 || !it.0.windows(2).any(|it| it == b"t2"))
            .collect()
    };
    let before = others(&group);
    assert!(group.erase("t2", 1).unwrap() > 5 && others(&group) == before);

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
    assert_eq!((group.erase("t", 1), group.history().len()), (Ok(1), 1));
}

#[test]
fn an_order_passes_one_that_a_recovery_has_lost() {
    let (mut group, tenant) = (Group::default(), service("s").tenant);
    let mut act = |action| {
        let token = Token { incarnation: Incarnation(1), number: group.index };
        let command = Command::Tenant(TenantCommand { tenant: tenant.clone(), token, action });
        group
            .apply(command)
            .pending_orders
            .unwrap()
            .iter()
            .filter(|it| it.done_in.is_none())
            .count()
    };
    assert_eq!(
        act(TenantAction::Order {
            state: TenantState::Active,
            unix_ms: 0,
            recovery_epoch: Default::default()
        }),
        1
    );
    assert_eq!(act(TenantAction::Advance(1, Progress::Outbid(5))), 1);
    assert_eq!(act(TenantAction::Advance(1, Progress::Spread(Default::default()))), 1);
    assert_eq!(act(TenantAction::Advance(6, Progress::Spread(Default::default()))), 0);
}

#[test]
fn a_shard_that_has_missed_a_deletion_erases_only_the_earlier_owner() {
    let (mut group, tenant) = (Group::default(), service("s").tenant);
    group.fill_tenant();
    let (state, floor) = (TenantState::Active, Generation(6));
    let ordered = |number, deletion| {
        Command::Standing(tenant.clone(), Standing { number, state, floor, deletion })
    };
    group.run(ordered(1, 0));
    group.upload("heir", "a", 0);
    assert_eq!(group.try_change("heir", deploy("a", 100), 0, None), Ok(7));
    assert_eq!(group.change(deploy("a", 100)), Ok(7), "one of the last owner's is changed");
    let named = |group: &Group, part: &[u8]| {
        group.rows.keys().filter(|key| key.windows(part.len()).any(|it| it == part)).count()
    };
    let heirs = named(&group, b"heir\0");

    group.run(ordered(3, 2));
    assert_eq!(group.change(deploy("a", 100)), Err(Code::TenantSuspended));
    group.erase_for("t", 3, 2).unwrap();
    assert_eq!((named(&group, b"heir\0"), named(&group, b"t\0s")), (heirs, 0));
    group.run(ordered(4, 2));
    assert_eq!(group.try_change("heir", deploy("a", 100), 1, None), Ok(8));
}
