use std::cell::Cell;

use torpor_model::key_value::{KeyValueCall, KeyValueOp, KeyValueReply};
use torpor_model::tenant::{AuditAction, Quota, TenantState, TokenId};

use super::lifecycle::rejection;
use super::*;
use crate::map::RecoveryEpoch;

fn access(generation: u64, op: KeyValueOp) -> Access {
    let call = KeyValueCall { store: "default".into(), op };
    Access { service: service("s"), generation: Generation(generation), call }
}

fn token(number: u64) -> Token {
    Token { incarnation: Incarnation(1), number }
}

fn reply(found: ShardResponse) -> Result<KeyValueReply, Code> {
    match found {
        ShardResponse::KeyValue(accessed) => Ok(accessed.reply),
        ShardResponse::Rejected(problem) => Err(problem.code),
        other => panic!("{other:?}"),
    }
}

impl Group {
    fn write(&mut self, number: u64, access: Access) -> Result<KeyValueReply, Code> {
        let command = KeyValueCommand::new(access, token(number), u64::MAX);
        reply(self.run(Command::KeyValue(command)))
    }

    pub(super) fn act(&mut self, action: TenantAction) -> ShardResponse {
        let (tenant, token) = (service("s").tenant, token(self.index));
        self.run(Command::Tenant(TenantCommand { tenant, token, action }))
    }

    fn rows_in(&self, space: Space) -> usize {
        self.rows.keys().filter(|key| key[0] == space as u8).count()
    }

    fn with_keys(count: u64) -> Group {
        let mut group = Group::default();
        group.upload("s", "code", 0);
        group.change(deploy("code", 100)).unwrap();
        for number in 0..count {
            let set = KeyValueOp::Set(vec![(format!("{number:04}\0"), Bytes::new())]);
            group.write(number, access(1, set)).unwrap();
        }
        group
    }
}

#[test]
fn a_repeated_write_gets_its_first_result() {
    let mut group = Group::with_keys(0);
    let add = access(1, KeyValueOp::Increment { key: "n".into(), delta: i64::MAX });
    for _ in 0..2 {
        assert_eq!(group.write(1, add.clone()), Ok(KeyValueReply::Counter(i64::MAX)));
    }
    assert_eq!(group.write(2, add), Err(Code::Conflict));
}

#[test]
fn pages_list_each_key_once() {
    let (group, mut all, mut from) = (Group::with_keys(2500), Vec::new(), Some(String::new()));
    while let cursor @ Some(_) = from {
        let page = query(
            &group,
            &Query::KeyValue {
                access: access(1, KeyValueOp::Keys { cursor }),
                bytes_max: usize::MAX,
                present: Default::default(),
            },
        );
        let Ok(KeyValueReply::Keys { keys, cursor }) = reply(page.unwrap()) else { panic!() };
        all.extend(keys);
        from = cursor;
    }
    assert!(all.into_iter().eq((0..2500).map(|number| format!("{number:04}\0"))));
}

#[test]
fn a_purge_fences_earlier_activations_and_sweeps_free_only_their_rows() {
    let mut group = Group::with_keys(2500);
    group.change(Change::Purge).unwrap();
    group.change(deploy("code", 100)).unwrap();
    let set = KeyValueOp::Set(vec![("k".into(), Bytes::new())]);
    assert_eq!(group.write(9000, access(1, set.clone())), Err(Code::ServiceNotFound));
    assert_eq!(group.write(9001, access(3, set)), Ok(KeyValueReply::Done));
    while group.apply(Command::Sweep).clock.due == Some(group.time) {}
    assert_eq!((group.rows_in(Space::Values), group.rows_in(Space::Trash)), (1, 0));
}

#[test]
fn a_rollback_revives_the_data_and_not_the_activations_from_before_the_delete() {
    let mut group = Group::with_keys(3);
    group.change(Change::Delete).unwrap();
    group.change(Change::Rollback { to: Generation(1) }).unwrap();
    let set = KeyValueOp::Set(vec![("k".into(), Bytes::new())]);
    assert_eq!(group.write(9000, access(3, set.clone())), Ok(KeyValueReply::Done));
    assert_eq!(group.write(9001, access(1, set)), Err(Code::ServiceNotFound));
    group.change(deploy("code", 100)).unwrap();
    while group.apply(Command::Sweep).clock.due == Some(group.time) {}
    assert_eq!(group.rows_in(Space::Values), 4);
}

#[test]
fn a_deploy_or_a_prune_erases_no_kept_key_unless_0_4_logged_it() {
    let prune = |keep| AnonymousPrune(service("s"), keep, token(9000));
    let deploy = || command("s", deploy("code", 100), 9000);
    let cases = [
        (Command::Change(deploy()), 3, Some(Code::Conflict), 3),
        (Command::Prune(prune(1).into()), 3, Some(Code::Conflict), 3),
        (Command::Prune(prune(2).into()), 3, None, 3),
        (Command::Change(deploy()), 0, None, 0),
        (Command::Prune(prune(1).into()), 0, None, 0),
        (Command::Change0_4(deploy()), 3, None, 0),
        (Command::Prune0_4(prune(1)), 3, None, 0),
    ];
    for (command, keys, rejection, keys_left) in cases {
        let mut group = Group::with_keys(keys);
        group.change(Change::Delete).unwrap();
        let found = group.run(command.clone());
        let code =
            if let ShardResponse::Rejected(problem) = found { Some(problem.code) } else { None };
        while group.apply(Command::Sweep).clock.due == Some(group.time) {}
        assert_eq!((code, group.rows_in(Space::Values)), (rejection, keys_left), "{command:?}");
    }
}

#[test]
fn a_delete_that_0_3_logged_still_erases_the_data() {
    let mut group = Group::with_keys(3);
    group.run(Command::Change0_3(command("s", Change::Delete, 9000)));
    while group.apply(Command::Sweep).clock.due == Some(group.time) {}
    assert_eq!(group.rows_in(Space::Values), 0);
}

#[test]
fn the_audit_trail_is_bounded() {
    let mut group = Group::with_keys(0);
    for limit in 0..1100 {
        group.change(deploy("code", 100)).unwrap();
        group
            .act(TenantAction::Put { quotas: [(Quota::Services, Some(limit))].into(), unix_ms: 0 });
    }
    group.sweep_at(91 * DAY_MS);
    assert_eq!(group.rows_in(Space::Audit), 1000 + group.history().len());
}

#[test]
fn neither_a_prune_nor_further_changes_push_an_audit_entry_out() {
    let (mut group, author) = (Group::with_keys(0), Some(TokenId::of(Digest::of(b"stolen"))));
    group.run(Command::Change(ChangeCommand { author, ..command("s", deploy("code", 100), 9000) }));
    (0..5).for_each(|_| _ = group.change(deploy("code", 100)).unwrap());
    // The second drops nothing.
    for token in [token(1), token(2)] {
        let prune = PruneCommand { service: service("s"), keep: 1, token, author, unix_ms: 1 };
        group.run(Command::Prune(prune));
    }
    group.sweep_at(89 * DAY_MS);
    let topic = Topic::Audit(service("s").tenant);
    let found = query(&group, &Query::Survey(Survey { topic, after: Bytes::new(), limit: 99 }));
    let Ok(ShardResponse::Survey(trail)) = found else { panic!("{found:?}") };
    let own = trail.values().filter_map(|item| match item {
        Item::Audit(it) if it.token == author => Some((it.action, it.generation)),
        _ => None,
    });
    let deeds = [(AuditAction::Prune, None), (AuditAction::Deploy, Some(Generation(2)))];
    assert_eq!((own.collect(), trail.len()), (deeds.to_vec(), 8));
}

#[test]
fn a_deleted_tenants_late_report_is_billed_to_nobody() {
    let (mut group, tenant) = (Group::default(), service("s").tenant);
    group.act(TenantAction::Order {
        state: TenantState::Deleting,
        unix_ms: 0,
        recovery_epoch: Default::default(),
    });
    let spread = Progress::Spread(Default::default());
    for (number, progress) in [(1, spread), (1, Progress::Erased(Generation(3))), (2, spread)] {
        group.act(TenantAction::Advance(number, progress));
    }
    let counted = [3, 4].map(Generation).map(|oldest| {
        let usage = vec![(service("s").service, Usage { calls: 1, ..Usage::default() })];
        let (node, growth) = (crate::map::NodeId(1), Growth::default());
        group.act(TenantAction::Report { node, usage, oldest, growth });
        let status = Query::Tenant { tenant: tenant.clone(), query: TenantQuery::Status };
        let Ok(ShardResponse::Tenant { usage, .. }) = query(&group, &status) else { panic!() };
        usage.calls
    });
    assert_eq!(counted, [0, 1]);
}

#[test]
fn a_report_counts_once_however_late_it_comes_again() {
    let (mut group, tenant) = (Group::default(), service("s").tenant);
    let reports = [(1, 1, 5), (1, 1, 5), (2, 2, 1), (1, 3, 1), (1, 1, 5), (1, 3, 2), (1, 3, 1)];
    let counted = reports.map(|(node, incarnation, number)| {
        let usage = vec![(service("s").service, Usage { calls: 1, ..Usage::default() })];
        let action = TenantAction::Report {
            node: crate::map::NodeId(node),
            usage,
            oldest: Generation(1),
            growth: Growth::default(),
        };
        let token = Token { incarnation: Incarnation(incarnation), number };
        group.run(Command::Tenant(TenantCommand { tenant: tenant.clone(), token, action }));
        group.sweep_at(group.time.0 + DAY_MS);
        let status = Query::Tenant { tenant: tenant.clone(), query: TenantQuery::Status };
        let Ok(ShardResponse::Tenant { usage, .. }) = query(&group, &status) else { panic!() };
        usage.calls
    });
    assert_eq!(counted, [1, 1, 2, 3, 3, 4, 4]);
}

#[test]
fn a_census_does_not_forget_what_was_charged_while_it_ran() {
    let mut group = Group::default();
    group.act(TenantAction::Put { quotas: [(Quota::Services, Some(2))].into(), unix_ms: 0 });
    let services = |services| Holdings { services, storage_bytes: 0 };
    let mut create = |census: Option<(u64, u64)>| {
        let census = census.map(|it| Census { counted: services(it.0), charged: services(it.1) });
        group.act(TenantAction::Charge(Charge { is_deploy: true, growth: services(1), census }))
    };
    assert_eq!(create(None), ShardResponse::Nothing);
    assert!(matches!(create(Some((1, 0))), ShardResponse::Stored { .. }));
    assert_eq!(create(Some((1, 0))), ShardResponse::Nothing);
    assert!(matches!(create(Some((2, 1))), ShardResponse::Rejected(_)));
    assert_eq!(create(None), ShardResponse::Nothing);
    assert!(matches!(create(Some((1, 1))), ShardResponse::Stored { .. }));
}

#[test]
fn room_that_a_census_saw_freed_is_not_freed_again_and_only_a_census_frees_it_for_a_deploy() {
    let mut group = Group::default();
    group.act(TenantAction::Put { quotas: [(Quota::StorageBytes, Some(100))].into(), unix_ms: 0 });
    let bytes = |storage_bytes| Holdings { services: 0, storage_bytes };
    let census = Some(Census { counted: bytes(60), charged: bytes(0) });
    group.time = GroupTime(10_000);
    group.act(TenantAction::Charge(Charge { census, ..Charge::default() }));
    group.time = GroupTime(11_000);
    let reports = [(-40, 0, 2000), (-30, 10, 2000), (-50, 0, 500), (30, 30, 0)];
    let accounts = reports.map(|(bytes, bytes_max, age_ms)| {
        let freed_age = Duration::from_millis(age_ms);
        let growth = Growth { bytes, bytes_max, freed_age, ..Growth::default() };
        group.act(TenantAction::Report {
            node: crate::map::NodeId(1),
            usage: Vec::new(),
            oldest: Generation(1),
            growth,
        });
        let account =
            Query::Tenant { tenant: service("s").tenant, query: TenantQuery::QuotaAccount };
        let Ok(ShardResponse::QuotaAccount(account)) = query(&group, &account) else { panic!() };
        (account.held.unwrap().storage_bytes, account.needs_census(RecoveryEpoch::default()))
    });
    assert_eq!(accounts, [(60, false), (70, false), (20, false), (50, true)]);
    let deploy = Charge { growth: bytes(1), ..Charge::default() };
    assert_eq!(group.act(TenantAction::Charge(deploy)), ShardResponse::Nothing);
}

#[test]
fn growth_that_a_census_may_have_counted_asks_for_another_and_fills_no_quota() {
    let bytes = |storage_bytes| Holdings { services: 0, storage_bytes };
    let report = |after_census| {
        let growth = Growth { bytes: 40, bytes_max: 40, after_census, ..Growth::default() };
        TenantAction::Report {
            node: crate::map::NodeId(1),
            usage: Vec::new(),
            oldest: Generation(1),
            growth,
        }
    };
    let census = Some(Census { counted: bytes(60), charged: bytes(0) });
    let census = || TenantAction::Charge(Charge { census, ..Charge::default() });
    for (first, second, after_ms, is_full) in [
        (report(0), census(), 0, false),
        (census(), report(0), 9_000, false),
        (census(), report(1), 0, true),
        (census(), report(0), 20_000, true),
    ] {
        let (mut group, quotas) = (Group::default(), [(Quota::StorageBytes, Some(100))].into());
        group.act(TenantAction::Put { quotas, unix_ms: 0 });
        group.act(first);
        group.time.0 += after_ms;
        group.act(second);
        let account =
            Query::Tenant { tenant: service("s").tenant, query: TenantQuery::QuotaAccount };
        let Ok(ShardResponse::QuotaAccount(account)) = query(&group, &account) else { panic!() };
        assert_eq!((account.is_storage_full(), account.is_in_doubt()), (Some(is_full), !is_full));
        assert!(account.needs_census(RecoveryEpoch::default()));
    }
}

#[test]
fn a_account_from_before_an_upgrade_or_a_recovery_is_counted_again_and_holds_calls_until_then() {
    let bytes = |storage_bytes| Holdings { services: 0, storage_bytes };
    let charge =
        |census| TenantAction::Charge(Charge { is_deploy: false, growth: bytes(1), census });
    let census = Some(Census { counted: bytes(60), charged: bytes(0) });
    let reopen =
        Command::Recovery(RecoveryCommand::Reopen { operator_ms: 0, suspend_tokens: false });
    for is_released in [true, false] {
        let (mut group, quotas) = (Group::default(), [(Quota::StorageBytes, Some(100))].into());
        group.act(TenantAction::Put { quotas, unix_ms: 0 });
        let tenant = service("s").tenant;
        let command =
            TenantCommand { tenant: tenant.clone(), token: token(99), action: charge(census) };
        let logged = if is_released { Command::Tenant0_4 } else { Command::Tenant };
        assert!(matches!(group.run(logged(command)), ShardResponse::Stored { .. }));
        let account = |group: &Group| {
            let asked = Query::Tenant { tenant: tenant.clone(), query: TenantQuery::QuotaAccount };
            let Ok(ShardResponse::QuotaAccount(account)) = query(group, &asked) else { panic!() };
            account
        };
        let (before, mut recovery_epoch) = (account(&group), RecoveryEpoch::default());
        group.run(reopen.clone());
        assert_eq!(account(&group), before, "a released entry applies as it did");
        if !is_released {
            recovery_epoch = crate::map::map_of(1).recovery_epoch().next(0, 0).unwrap();
            assert!(before.needs_census(recovery_epoch));
            group.act(TenantAction::Enter(recovery_epoch));
        }
        assert!(account(&group).needs_census(recovery_epoch));
        assert_eq!(group.act(charge(None)), ShardResponse::Nothing);
        assert_eq!(account(&group).held, Some(bytes(61)));

        assert!(matches!(group.act(charge(census)), ShardResponse::Stored { .. }));
        group.act(TenantAction::Enter(recovery_epoch));
        assert!(!account(&group).needs_census(recovery_epoch));
    }
}

fn basis(group: &Group) -> CensusBasis {
    let settled = Query::Tenant { tenant: service("s").tenant, query: TenantQuery::Settled };
    let Ok(ShardResponse::QuotaAccount(account)) = query(group, &settled) else { panic!() };
    account.census_basis()
}

#[test]
fn a_count_during_which_the_quota_on_storage_was_lifted_is_not_taken() {
    let mut group = Group::default();
    let put =
        |limit| TenantAction::Put { quotas: [(Quota::StorageBytes, limit)].into(), unix_ms: 0 };
    group.act(put(Some(1000)));
    let earlier = basis(&group);
    group.act(put(None));
    group.act(put(Some(1000)));
    let charge = Charge { census: Some(Census::default()), ..Charge::default() };
    let found = group.act(TenantAction::Counted(earlier, TenantAction::Charge(charge).into()));
    assert_eq!(found, ShardResponse::Nothing);
}

#[test]
fn a_count_that_began_before_a_recovery_is_not_taken_for_a_new_one() {
    let (mut group, quotas) = (Group::default(), [(Quota::Services, Some(1))].into());
    group.act(TenantAction::Put { quotas, unix_ms: 0 });
    let (census, growth) = (Some(Census::default()), Holdings { services: 1, storage_bytes: 0 });
    let earlier = basis(&group);
    group.act(TenantAction::Enter(crate::map::map_of(1).recovery_epoch().next(0, 0).unwrap()));
    let charge = TenantAction::Charge(Charge { is_deploy: true, growth, census });
    let counted = |basis| TenantAction::Counted(basis, charge.clone().into());
    assert_eq!(group.act(counted(earlier)), ShardResponse::Nothing);
    assert!(matches!(group.act(counted(basis(&group))), ShardResponse::Stored { .. }));
}

#[test]
fn a_minutes_deploys_may_come_at_once_and_then_at_the_rate() {
    let mut group = Group::default();
    group
        .act(TenantAction::Put { quotas: [(Quota::DeploysPerMinute, Some(3))].into(), unix_ms: 0 });
    let admitted = [0, 0, 0, 0, 19, 20, 20].map(|seconds| {
        group.time = GroupTime(seconds * 1000);
        let charge = Charge { is_deploy: true, ..Charge::default() };
        matches!(group.act(TenantAction::Charge(charge)), ShardResponse::Stored { .. })
    });
    assert_eq!(admitted, [true, true, true, false, false, true, false]);
}

/// Counts the rows that are read.
struct Counted<'a>(&'a Group, Cell<usize>);

impl Rows for Counted<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.1.update(|count| count + 1);
        self.0.get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError> {
        self.0.scan(start, end, limit).inspect(|rows| self.1.update(|count| count + rows.len()))
    }
}

impl Group {
    /// As version 0.2.0 left it. The service's tenant, `t`, was never created.
    fn released(tenants: &BTreeSet<Name>) -> Group {
        let mut group = Group::with_keys(0);
        tenants.iter().for_each(|name| tenants::tenant_key(name).put(&mut group, &()).unwrap());
        group
    }

    pub(super) fn elect(&mut self) {
        let position = LogPosition { term: 2, index: self.index + 1 };
        apply(self, &LogEntry { position, data: Bytes::new() }, Default::default()).unwrap();
    }

    fn tenants(&self) -> Vec<Name> {
        let (mut all, mut after) = (Vec::new(), Bytes::new());
        loop {
            let (rows, limit) = (Counted(self, Cell::new(0)), 100);
            let page = query(&rows, &Query::Survey(Survey { topic: Topic::Tenants, after, limit }));
            let Ok(ShardResponse::Survey(items)) = page else { panic!("{page:?}") };
            assert!(rows.1.get() <= 2 * limit, "a page read {} rows", rows.1.get());
            all.extend(
                items.keys().map(|name| str::from_utf8(name).unwrap().parse::<Name>().unwrap()),
            );
            let Some(last) = items.into_keys().next_back() else { return all };
            after = last;
        }
    }
}

fn many_tenants() -> BTreeSet<Name> {
    (0..5000).map(|number| format!("t{number}").parse().unwrap()).collect()
}

#[test]
fn released_tenants_are_listed_a_page_at_a_time_whichever_entry_comes_first() {
    let (mut all, late) = (many_tenants(), "t1-late".parse::<Name>().unwrap());
    let [mut early, mut other] = [(); 2].map(|()| Group::released(&all));
    early.elect();
    early.run(Command::PutTenant { tenant: late.clone() });
    other.run(Command::PutTenant { tenant: late.clone() });
    other.elect();
    assert!(early.rows == other.rows);
    all.extend([late, service("s").tenant]);
    assert!(early.tenants().into_iter().eq(all));
}

#[test]
fn each_successor_lists_its_own_tenants_whether_or_not_its_parent_had_a_roster() {
    let (all, lower) = (many_tenants(), Hash(0)..=Hash(u64::MAX / 2));
    let mut parent = Group::released(&all);
    for _ in 0..2 {
        let mut successor = Group::default();
        for row in parent.scan(&[], &[u8::MAX], usize::MAX).unwrap() {
            inherit_row(&row, &mut successor, &lower).unwrap();
        }
        successor.elect();
        let created = successor.tenants().into_iter().filter(|name| *name != service("s").tenant);
        assert!(created.eq(all.iter().filter(|it| lower.contains(&Hash::of_tenant(it))).cloned()));
        parent.elect();
    }
}

#[test]
fn a_clients_key_outlasts_the_nodes_own_repeats_and_a_service_keeps_only_so_many() {
    let prune = |group: &mut Group, name, key: u64| {
        let token = Token::of_client(&key.to_string().parse().unwrap(), &name);
        match group.run(Command::Prune(AnonymousPrune(service(name), 1, token).into())) {
            ShardResponse::Rejected(problem) => Err(problem.code),
            _ => Ok(()),
        }
    };
    let mut group = Group::with_keys(0);
    assert_eq!(prune(&mut group, "s", 0), Ok(()));
    assert_eq!(prune(&mut group, "absent", 0), Err(Code::ServiceNotFound));
    group.change(deploy("code", 100)).unwrap();
    group.sweep_at(23 * 3_600_000);
    assert_eq!(group.rows_in(Space::Once), 1, "a rejection is not kept");
    assert_eq!((prune(&mut group, "s", 0), group.history().len()), (Ok(()), 2));

    (1..2000).for_each(|key| prune(&mut group, "s", key).unwrap());
    assert_eq!(prune(&mut group, "s", 2000), Err(Code::QuotaExceeded));
    assert_eq!(prune(&mut group, "s", 0), Ok(()));
    group.sweep_at(25 * 3_600_000);
    assert_eq!(prune(&mut group, "s", 2000), Ok(()));
}

#[test]
fn an_undated_order_that_comes_again_after_a_day_does_nothing() {
    let mut group = Group::with_keys(0);
    let token = Token::of_client(&"key".parse().unwrap(), &());
    let prune = Command::Prune(AnonymousPrune(service("s"), 1, token).into());
    group.run(prune.clone());
    group.change(deploy("code", 100)).unwrap();
    group.sweep_at(25 * 3_600_000);
    group.run(prune);
    let kept = group.history().len();
    torpor_check::expect_failure("its receipt has ended", || assert_eq!(kept, 2));
}

/// Makes a token that lasts for a year, `ends` it, and asks for it again on some `day`. Returns that answer's code.
fn repeat_after(mut group: Group, ends: fn(&mut Group, TokenId), day: u64) -> Option<Code> {
    let token = Digest::of(b"chosen by the client");
    let terms = TokenTerms { scopes: None, lasts: Some(Duration::from_millis(365 * DAY_MS)) };
    let add = |unix_ms| TenantAction::AddLimitedToken {
        token,
        label: String::new(),
        terms: terms.clone(),
        unix_ms,
    };
    assert_eq!([0, 0].map(|at| rejection(group.act(add(at)))), [None; 2]);
    ends(&mut group, TokenId::of(token));
    group.sweep_at(day * DAY_MS);
    let check = Query::Token { tenant: service("s").tenant, token };
    let before = query(&group, &check).unwrap();
    let code = rejection(group.act(add(day * DAY_MS)));
    assert!(code.is_none() || query(&group, &check).unwrap() == before);
    code
}

fn revoke(group: &mut Group, id: TokenId) {
    group.act(TenantAction::RevokeToken { id, unix_ms: 0 });
}

#[test]
fn a_repeated_request_brings_no_void_token_back() {
    let delete: fn(&mut Group, _) = |group, _| group.pass_name_on(1, FORMAT);
    let recover: fn(&mut Group, _) = |group, _| {
        let reopen = RecoveryCommand::Reopen { operator_ms: 0, suspend_tokens: true };
        group.run(Command::Recovery(reopen));
    };
    let codes = [(delete, 30), (revoke, 30), (recover, 30), (|_, _| {}, 365)]
        .map(|(ends, day)| repeat_after(Group::default(), ends, day));
    assert_eq!(codes, [Some(Code::Conflict); 4]);
    assert_eq!(repeat_after(Group::default(), |_, _| {}, 364), None);
}

#[test]
fn a_token_that_has_ended_long_ago_stays_void() {
    let delete: fn(&mut Group, _) = |group, _| group.pass_name_on(1, FORMAT);
    for ends in [revoke, delete] {
        let mut group = Group::default();
        group.migrate();
        assert_eq!(repeat_after(group, ends, 300), Some(Code::Conflict));
    }
}

#[test]
fn so_does_one_that_ended_in_an_earlier_format() {
    let migrated_revocation: fn(&mut Group, _) = |group, id| {
        revoke(group, id);
        group.migrate();
    };
    let migrated_deletion: fn(&mut Group, _) = |group, _| {
        let state = torpor_model::tenant::TenantState::Deleting;
        group.act(TenantAction::Order { state, unix_ms: 0, recovery_epoch: Default::default() });
        group.pass_name_on(1, 6);
        let epoch = Default::default();
        group.act(TenantAction::Advance(1, Progress::Spread(epoch)));
        group.act(TenantAction::Advance(1, Progress::Erased(Generation(0))));
        group.act(TenantAction::Advance(2, Progress::Spread(epoch)));
        group.migrate();
    };
    for (is_unconfirmed, ends) in
        [(true, migrated_revocation), (false, migrated_revocation), (false, migrated_deletion)]
    {
        let group = Group { is_unconfirmed, ..Group::default() };
        assert_eq!(repeat_after(group, ends, 300), Some(Code::Conflict));
    }
}

#[test]
fn an_audit_entry_from_a_wrong_future_takes_no_later_one_with_it() {
    let times = |command_of: fn(TenantCommand) -> Command| {
        let (mut group, tenant) = (Group::default(), service("s").tenant);
        for (number, unix_ms) in [(1, 9 * DAY_MS), (2, DAY_MS)] {
            let quotas = [(Quota::Services, Some(number))].into();
            let (token, action) = (token(number), TenantAction::Put { quotas, unix_ms });
            group.run(command_of(TenantCommand { tenant: tenant.clone(), token, action }));
        }
        group.upload("s", "code", 0);
        let deploy = command("s", deploy("code", 100), 3);
        group.run(Command::Change(ChangeCommand { unix_ms: 2 * DAY_MS, ..deploy }));
        let survey = Survey { topic: Topic::Audit(tenant), after: Bytes::new(), limit: 9 };
        let Ok(ShardResponse::Survey(trail)) = query(&group, &Query::Survey(survey)) else {
            panic!()
        };
        let day = |item: &Item| if let Item::Audit(it) = item { it.unix_ms / DAY_MS } else { 0 };
        trail.values().map(day).collect::<Vec<_>>()
    };
    assert_eq!(times(Command::Tenant), [9, 9, 2, 1]);
    assert_eq!(times(Command::Tenant0_4), [1, 9, 9, 2]);
}
