use super::*;

fn resume(group: &mut Group, unix_ms: u64) {
    group.run(Command::Recovery(RecoveryCommand::Reopen {
        operator_ms: unix_ms,
        suspend_tokens: false,
    }));
}

#[test]
fn numbers_skip_ahead_and_the_history_keeps_its_length() {
    let mut group = Group::default();
    let numbers =
        |group: &Group| group.history().iter().map(|it| it.generation.0).collect::<Vec<_>>();
    group.upload("s", "a", 0);
    (0..3).for_each(|_| _ = group.change(deploy("a", 100)));
    resume(&mut group, 5_000_000);
    assert_eq!(group.try_change("s", deploy("a", 100), u64::MAX, Some(3)), Ok(5_000_001));
    assert_eq!(numbers(&group), [5_000_001, 3, 2]);
    // The clock of the second recovery is behind.
    resume(&mut group, 0);
    assert_eq!(group.change(Change::Rollback { to: Generation(2) }), Ok(6_000_001));
    assert_eq!(numbers(&group), [6_000_001, 5_000_001, 3]);
    (0..3).for_each(|_| _ = group.change(deploy("a", 100)));
    assert_eq!(numbers(&group), [6_000_004, 6_000_003, 6_000_002]);
}

#[test]
fn a_key_that_ends_during_a_backup_is_lost_even_if_it_expires_before_the_last_pass() {
    let mut group = Group::default();
    let mark = GroupTime(1000);
    for (time, key) in [(500, "before"), (2000, "expired"), (9000, "kept")] {
        group.time = GroupTime(time);
        group.begin(key, 1, u64::MAX);
        group.finish(key, 1, Code::Overloaded);
    }
    let rows = group.scan(&[0], &[u8::MAX], usize::MAX).unwrap();
    group.time = GroupTime(15_000);
    group.run(Command::Sweep);
    let keys = Unsettled::read(&group, None, mark, usize::MAX).unwrap().rows;
    assert_eq!(keys.len(), 1);

    let mut restored = Group::default();
    let rows = rows.into_iter().map(|row| row.backed_up(mark, 0, &mut Vec::new()));
    for row in rows.chain(Row::amendments(keys.into_iter(), 0)) {
        restore_row(&row, &mut restored, &(Hash(0)..=Hash(u64::MAX))).unwrap();
    }
    let outcomes = ["before", "expired", "kept"].map(|key| restored.finish(key, 2, Code::Conflict));
    assert_eq!(outcomes, [Code::Overloaded, Code::LeaseLost, Code::LeaseLost].map(Some));
    restored.time = GroupTime(60_000);
    restored.run(Command::Sweep);
    assert_eq!(expiry::usage(&restored, &ledger::account(&service("s"))).unwrap(), 0);
    assert_eq!(crate::storage::stored_by(&restored, &service("s").tenant).unwrap(), 0);
}

#[test]
fn a_restored_tenant_is_charged_the_same_whichever_pass_found_its_key() {
    let (mut group, mark) = (Group::default(), GroupTime(1000));
    group.time = GroupTime(2000);
    let without_key = group.scan(&[0], &[u8::MAX], usize::MAX).unwrap();
    group.begin("late", 1, u64::MAX);
    group.finish("late", 1, Code::Overloaded);
    let with_key = group.scan(&[0], &[u8::MAX], usize::MAX).unwrap();
    let keys = Unsettled::read(&group, None, mark, usize::MAX).unwrap().rows;
    let charged = |rows: Vec<Row>| {
        let (mut restored, amendments) = (Group::default(), keys.iter().cloned());
        let rows = rows.into_iter().map(|row| row.backed_up(mark, 0, &mut Vec::new()));
        for row in rows.chain(Row::amendments(amendments, 0)) {
            restore_row(&row, &mut restored, &(Hash(0)..=Hash(u64::MAX))).unwrap();
        }
        crate::storage::stored_by(&restored, &service("s").tenant).unwrap()
    };
    let [third, both] = [without_key, with_key].map(charged);
    assert!(third > 0 && third == both, "{third} and {both}");
}

#[test]
fn no_change_brings_back_code_that_was_lost_until_it_is_uploaded_again() {
    let mut group = Group::default();
    for code in ["lost", "kept"] {
        group.upload("s", code, 0);
        group.change(deploy(code, 100)).unwrap();
    }
    group.run(Command::Recovery(RecoveryCommand::ForgetCode([Digest::of(b"lost")].into())));
    let back = || Change::Rollback { to: Generation(1) };
    assert_eq!(group.change(back()), Err(Code::ComponentNotFound));
    assert_eq!(group.change(deploy("kept", 100)), Ok(3));
    group.upload("s", "lost", 0);
    assert_eq!(group.change(back()), Ok(4));
}

#[test]
fn a_restored_shard_has_given_up_none_of_the_old_clusters_moves() {
    use crate::placement::{Learned, PlacementCommand};

    let (mut group, mut restored) = (Group::default(), Group::default());
    group.run(Command::Placement(PlacementCommand::GiveUp(crate::map::GroupId(900))));
    assert!(Learned::load(&group).unwrap().is_some());
    for row in group.scan(&[0], &[u8::MAX], usize::MAX).unwrap() {
        restore_row(&row, &mut restored, &(Hash(0)..=Hash(u64::MAX))).unwrap();
    }
    assert_eq!(Learned::load(&restored).unwrap(), None);
}

#[test]
fn a_leader_hears_at_once_of_the_order_that_outbids_a_copied_standing() {
    let (tenant, copy) = (service("s").tenant, Standing { number: 1, ..Standing::default() });
    let check = Command::Recovery(RecoveryCommand::CheckStanding(tenant.clone(), copy));
    let position = LogPosition { term: 1, index: 1 };
    let entry = LogEntry { position, data: crate::encode(GroupTime(0), &check) };
    let applied = apply(&mut Group::default(), &entry, Default::default()).unwrap();
    assert_eq!(applied.pending_orders, Some(vec![PendingOrder { tenant, done_in: None }]));
}

#[test]
fn a_step_of_an_upgrade_leaves_a_receipt() {
    use torpor_model::upgrade::{Order, Step};
    let (mut root, order) = (Group::default(), Order { number: 1, ..Order::default() });
    let key = StepKey::new(&"key".parse().unwrap(), Step::Switch {});
    root.run(Command::Placement(PlacementCommand::KeyedUpgrade(order, key.into())));
    assert_eq!(query(&root, &Query::Step(key)).unwrap(), ShardResponse::Order(order));
}
