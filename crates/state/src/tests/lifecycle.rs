//! Suspending and erasing a tenant in one shard.

use torpor_model::key_value::{KeyValueCall, KeyValueOp};
use torpor_model::tenant::TenantState;

use super::*;

impl Group {
    pub(super) fn stand(&mut self, number: u64, state: TenantState) {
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

    pub(super) fn fill_tenant(&mut self) {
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
            self.run(put(
                &name,
                Generation(5),
                Token { incarnation: Incarnation(1), number: self.index },
            ));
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

    let count =
        |group: &Group, space: Space| group.rows.keys().filter(|key| key[0] == space as u8).count();
    let changes = count(&group, Space::Receipt);
    group.stand(1, TenantState::Deleting);
    group.erase("t", 1).unwrap();
    // The receipts of writes and the traces of changes name nobody, and last no longer than they would have.
    assert!(!group.rows.keys().any(|key| key.windows(3).any(|it| it == b"t\0s")));
    // Those of writes last seconds. Then only a trace of each change is left, with its expiry.
    group.time = GroupTime(15_000);
    group.run(Command::Sweep);
    let lasting = [Space::Clock, Space::Timeline, Space::Standing].map(|it| count(&group, it));
    assert_eq!([Space::Once, Space::Expiry].map(|it| count(&group, it)), [changes; 2]);
    assert_eq!(group.rows.len(), 2 * changes + lasting.iter().sum::<usize>());
    group.time = GroupTime(60_000);
    group.run(Command::Sweep);
    let left: BTreeSet<u8> = group.rows.keys().map(|key| key[0]).collect();
    assert_eq!(left, [Space::Clock, Space::Timeline, Space::Standing].map(|it| it as u8).into());

    let reopened = Standing { number: 2, deletion: 1, ..Standing::default() };
    group.run(Command::Standing(service("s").tenant, reopened));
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

impl Group {
    /// Deletes the tenant by the order with `number`, as a leader does in this store format.
    pub(super) fn pass_name_on(&mut self, number: u64, format: u32) {
        self.stand(number, TenantState::Deleting);
        let (tenant, (floor, from)) = (service("s").tenant, Default::default());
        let erasure = Erasure { tenant, number, deletion: number, floor, shard: Hash(0), from };
        let erased = self.run(format_5::erase(erasure, format));
        let ShardResponse::Erased { floor, next: None } = erased else { panic!("{erased:?}") };
        let state = TenantState::Active;
        let reopened = Standing { number: number + 1, state, floor, deletion: number };
        self.run(Command::Standing(service("s").tenant, reopened));
        self.upload("s", "a", 0);
        self.change(deploy("a", 100)).unwrap();
    }

    /// Sends the same requests each time, with the same keys. Returns why each was rejected.
    pub(super) fn send_keyed_requests(&mut self) -> [Option<Code>; 5] {
        let (key, host) = ("key".parse().unwrap(), "a.example".parse::<Host>().unwrap());
        let (token, since) =
            (|name: &str| Token::of_client(&key, &name), self.history()[0].generation);
        let binding = Binding { service: service("s"), since, created_unix_ms: 0 };
        let name = torpor_model::certificate::CertificateName::exact(host.clone());
        let renew = CertificateChange::Edit {
            name,
            by: None,
            edit: certificates::Edit::Renew,
            author: Default::default(),
        };
        let action = TenantAction::Put { quotas: Default::default(), unix_ms: 0 };
        [
            Command::Change(command("s", deploy("a", 100), u64::MAX)),
            put("s", since, Token::of_owner(&key, &())),
            Command::Tenant(TenantCommand {
                tenant: service("s").tenant,
                token: token("put"),
                action,
            }),
            Command::Domain(
                DomainCommand::Bind {
                    host,
                    binding,
                    is_proven: true,
                    token: token("bind"),
                    author: None,
                }
                .into(),
            ),
            Command::Certificates(renew.into(), token("renew")),
        ]
        .map(|command| rejection(self.run(command)))
    }
}

pub(super) fn put(name: &str, generation: Generation, token: Token) -> Command {
    let call = KeyValueCall {
        store: "default".into(),
        op: KeyValueOp::Set(vec![("k".into(), "v".into())]),
    };
    let access = Access { service: service(name), generation, call };
    Command::KeyValue(KeyValueCommand::new(access, token, 999))
}

pub(super) fn rejection(found: ShardResponse) -> Option<Code> {
    if let ShardResponse::Rejected(problem) = found { Some(problem.code) } else { None }
}

#[test]
fn a_receipt_is_replayed_only_to_the_owner_that_it_was_made_for() {
    // So this owner's receipts are as version 0.4 wrote them.
    let mut group = Group { is_unconfirmed: true, ..Group::default() };
    group.pass_name_on(1, 5);
    assert_eq!([(); 2].map(|()| group.send_keyed_requests()), [[None; 5]; 2]);
    assert_eq!(group.history().len(), 2);
    let author = Some(torpor_model::tenant::TokenId(7));
    let tenants_own =
        Command::Change(ChangeCommand { author, ..command("s", deploy("a", 100), 999) });
    group.run(tenants_own.clone());
    group.is_unconfirmed = false;
    for number in [3, 5] {
        group.pass_name_on(number, FORMAT);
        assert_eq!(group.send_keyed_requests(), [Some(Code::KeyReused); 5]);
    }
    assert!(matches!(group.run(tenants_own), ShardResponse::Changed { replayed: false, .. }));
    group.time = GroupTime(DAY_MS);
    group.run(Command::Sweep);
    assert_eq!([(); 2].map(|()| group.send_keyed_requests()), [[None; 5]; 2]);
}

#[test]
fn a_late_claim_or_write_of_the_last_owners_leaves_nothing() {
    let mut group = Group::default();
    group.upload("s", "a", 0);
    group.change(deploy("a", 100)).unwrap();
    group.pass_name_on(1, FORMAT);
    let write = put("s", Generation(1), Token { incarnation: Incarnation(1), number: 1 });
    let late = [group.begin("key", 2, u64::MAX), group.run(write)];
    assert_eq!(late.map(rejection), [Some(Code::TenantSuspended); 2]);
}

#[test]
fn what_a_recovery_has_brought_back_is_absent_before_it_is_erased() {
    let (mut group, service) = (Group::default(), service("s"));
    group.upload("s", "a", 0);
    group.change(deploy("a", 100)).unwrap();
    group.begin("key", 1, u64::MAX);
    let standing =
        Standing { number: 2, state: TenantState::Active, floor: Generation(1), deletion: 1 };
    group.run(Command::Standing(service.tenant.clone(), standing));
    let lookup = Query::Call { service: service.clone(), key: "key".parse().unwrap() };
    assert_eq!(query(&group, &lookup).unwrap(), ShardResponse::Nothing);
    let history = Query::Generations { service, from: catalog::NEWEST, limit: 1 };
    assert_eq!(query(&group, &history).unwrap(), ShardResponse::Generations(Vec::new()));
    assert_eq!(rejection(group.begin("key", 2, u64::MAX)), Some(Code::OutcomeUnavailable));
}

pub(super) fn with_keyed_requests() -> Group {
    let mut group = Group::default();
    group.upload("s", "a", 0);
    group.change(deploy("a", 100)).unwrap();
    assert_eq!(group.send_keyed_requests(), [None; 5]);
    group
}

#[test]
fn during_a_deletion_only_its_own_repeat_is_acknowledged() {
    let mut group = with_keyed_requests();
    let (state, token) = (TenantState::Deleting, Token::of_client(&"key".parse().unwrap(), &()));
    let action = TenantAction::Order { state, unix_ms: 0, recovery_epoch: Default::default() };
    let delete = Command::Tenant(TenantCommand { tenant: service("s").tenant, token, action });
    assert_eq!([(); 2].map(|()| rejection(group.run(delete.clone()))), [None; 2]);
    let [_, _, put_tenant, ..] = group.send_keyed_requests();
    assert_eq!(put_tenant, Some(Code::KeyReused));
}

#[test]
fn a_domains_receipts_outlast_the_deletion_of_another_tenant_that_took_it() {
    let mut group = with_keyed_requests();
    let other = ServiceId { tenant: "other".parse().unwrap(), ..service("s") };
    let binding = Binding { service: other.clone(), since: Generation(1), created_unix_ms: 0 };
    let (host, token) =
        ("a.example".parse().unwrap(), Token { incarnation: Incarnation(1), number: 1 });
    group.run(Command::Domain(
        DomainCommand::Bind { host, binding, is_proven: true, token, author: None }.into(),
    ));
    let deleting = Standing { number: 1, state: TenantState::Deleting, ..Standing::default() };
    group.run(Command::Standing(other.tenant, deleting));
    group.erase("other", 1).unwrap();
    let [.., bind, _] = group.send_keyed_requests();
    assert_eq!(bind, None);
}

#[test]
fn a_deletion_before_the_format_is_confirmed_ends_the_tenants_receipts() {
    let mut group = with_keyed_requests();
    group.is_unconfirmed = true;
    group.pass_name_on(1, 5);
    let binding = Binding { service: service("s"), since: Generation(2), created_unix_ms: 0 };
    let (host, token) =
        ("a.example".parse().unwrap(), Token { incarnation: Incarnation(1), number: 1 });
    group.run(Command::Domain(
        DomainCommand::Bind { host, binding, is_proven: true, token, author: None }.into(),
    ));
    let late = Query::Growth(command("s", deploy("a", 100), u64::MAX).into());
    assert_eq!(rejection(query(&group, &late).unwrap()), Some(Code::KeyReused));
    let mut confirmed = Group { rows: group.rows.clone(), ..Group::default() };
    assert_eq!(confirmed.send_keyed_requests(), [Some(Code::KeyReused); 5]);
    assert_eq!(group.send_keyed_requests()[1..], [Some(Code::KeyReused); 4]);
}

#[test]
fn a_deletion_ends_the_receipts_of_a_certificate_whose_domain_was_removed_before() {
    let mut group = with_keyed_requests();
    let (host, token) =
        ("a.example".parse().unwrap(), Token { incarnation: Incarnation(1), number: 1 });
    group.run(Command::Domain(
        DomainCommand::Unbind { host, service: service("s"), token, author: Default::default() }
            .into(),
    ));
    group.pass_name_on(1, FORMAT);
    let [.., certificate] = group.send_keyed_requests();
    assert_eq!(certificate, Some(Code::KeyReused));
}

#[test]
fn a_later_owners_repeats_are_replayed_before_the_format_is_confirmed() {
    let mut group = Group { is_unconfirmed: true, ..Group::default() };
    group.pass_name_on(1, 5);
    let answers = [(); 2].map(|()| group.send_keyed_requests());
    assert_eq!((answers[0], group.history().len()), ([None; 5], 2));
    assert_eq!(answers[1], [None; 5]);
    group.is_unconfirmed = false;
    assert_eq!(group.send_keyed_requests(), [None; 5]);
}

#[test]
fn what_version_0_4_did_for_a_later_owner_is_replayed() {
    let mut group = Group { is_unconfirmed: true, is_led_by_0_4: true, ..Group::default() };
    group.pass_name_on(1, 5);
    assert_eq!(group.send_keyed_requests(), [None; 5]);
    group.is_led_by_0_4 = false;
    // Nothing shows whose renewal it was, so that needs a new key.
    assert_eq!(group.send_keyed_requests(), [None, None, None, None, Some(Code::KeyReused)]);
}

#[test]
fn a_late_repeat_of_the_last_owners_deploy_is_charged_to_nobody() {
    let mut group = with_keyed_requests();
    group.pass_name_on(1, FORMAT);
    let late = Query::Growth(command("s", deploy("a", 100), u64::MAX).into());
    let free = ShardResponse::Growth { growth: Default::default(), is_deploy: false };
    assert_eq!(query(&group, &late).unwrap(), free);
}

#[test]
fn a_recovery_outbids_a_lost_suspension_and_a_lost_deletion() {
    for state in [TenantState::Suspended, TenantState::Deleting] {
        let (mut group, tenant) = (Group::default(), service("s").tenant);
        let copy = Standing { number: 1, state, ..Standing::default() };
        let checked = group.apply(Command::Recovery(RecoveryCommand::CheckStanding(tenant, copy)));
        assert_eq!(checked.pending_orders.unwrap().len(), 1);
    }
}

#[test]
fn a_tenant_is_revived_whole_or_else_once_its_erasure_has_ended() {
    for (format, entries) in [(5, 0), (5, 1), (5, 20), (6, 0)] {
        let (mut group, tenant) = (Group::default(), service("s").tenant);
        group.fill_tenant();
        group.stand(1, TenantState::Deleting);
        let (floor, from) = Default::default();
        let mut erasure =
            Erasure { tenant: tenant.clone(), number: 1, deletion: 1, floor, shard: Hash(0), from };
        for _ in 0..entries {
            let erased = group.run(format_5::erase(erasure, format));
            let ShardResponse::Erased { next: Some(next), .. } = erased else { panic!("it ended") };
            erasure = *next;
        }
        let named = |group: &Group| {
            group.rows.keys().filter(|key| key.windows(3).any(|it| it == b"t\0s")).count()
        };
        let before = named(&group);
        let is_active = |group: &mut Group| {
            group.stand(2, TenantState::Active);
            Standing::load(group, &tenant).unwrap().state == TenantState::Active
        };
        assert!((0..1000).any(|_| is_active(&mut group)));
        assert_eq!(named(&group), if entries == 0 { before } else { 0 }, "{format} {entries}");
        group.upload("s", "a", 0);
        assert!(group.change(deploy("a", 100)).unwrap() > 5);
    }
}

#[test]
fn an_erasure_that_has_begun_in_format_6_is_held_against_every_order_that_would_revive() {
    let (mut group, tenant) = (Group::default(), service("s").tenant);
    group.fill_tenant();
    group.stand(1, TenantState::Deleting);
    let (floor, from) = Default::default();
    let erasure =
        Erasure { tenant: tenant.clone(), number: 1, deletion: 1, floor, shard: Hash(0), from };
    group.run(Command::Erase(erasure));
    for state in [TenantState::Active, TenantState::Suspended] {
        let ordered = Standing { number: 9, state, ..Standing::default() };
        let answer = group.run(Command::Standing(tenant.clone(), ordered));
        assert!(
            matches!(answer, ShardResponse::Deleted(it) if it.deletion == 1 && !it.has_ended())
        );
        assert_eq!(Standing::load(&group, &tenant).unwrap().state, TenantState::Deleting);
    }
}

#[test]
fn a_shard_that_takes_a_deletion_over_acknowledges_nothing_that_it_will_erase() {
    let (mut group, tenant) = (Group::default(), service("s").tenant);
    let lasting = LastingDeletion { deletion: 1, number: 2, floor: Generation(6) };
    group.run(Command::Recovery(RecoveryCommand::CheckDeletion(tenant.clone(), lasting)));
    let put = |group: &mut Group| {
        let action = TenantAction::Put { quotas: Default::default(), unix_ms: 0 };
        let token = Token { incarnation: Incarnation(1), number: group.index };
        rejection(group.run(Command::Tenant(TenantCommand {
            tenant: tenant.clone(),
            token,
            action,
        })))
    };
    assert_eq!(put(&mut group), Some(Code::ShardUnavailable));
    let own = Query::Tenant { tenant: tenant.clone(), query: TenantQuery::Lifecycle };
    let Ok(ShardResponse::Lifecycle(Lifecycle { standing, .. })) = query(&group, &own) else {
        panic!("it has none")
    };
    group.run(Command::Standing(tenant.clone(), standing));
    group.erase_for(tenant.as_str(), standing.number, 1).unwrap();
    assert_eq!(put(&mut group), None);
}

#[test]
fn no_tenant_is_created_while_a_shard_that_may_know_of_its_deletion_is_silent() {
    let mut group = Group::default();
    let put = |group: &mut Group, tenant: &str| {
        let action = TenantAction::Put { quotas: Default::default(), unix_ms: 0 };
        let token = Token { incarnation: Incarnation(1), number: group.index };
        let command = TenantCommand { tenant: tenant.parse().unwrap(), token, action };
        rejection(group.run(Command::Tenant(command)))
    };
    let refresh = |group: &mut Group, ranges| {
        let missing = crate::MissingStandings { segment: 0, ranges };
        group.run(Command::Recovery(RecoveryCommand::StandingsRefreshed(missing)));
    };
    assert_eq!(put(&mut group, "old"), None);
    refresh(&mut group, vec![Hash(0)..=Hash(1)]);
    assert_eq!(put(&mut group, "old"), None);
    assert_eq!(put(&mut group, "new"), Some(Code::ShardUnavailable));
    let (tenant, (unix_ms, recovery_epoch)) = ("resumed".parse().unwrap(), Default::default());
    let action = TenantAction::Order { state: TenantState::Active, unix_ms, recovery_epoch };
    let token = Token { incarnation: Incarnation(1), number: group.index };
    let order = group.run(Command::Tenant(TenantCommand { tenant, token, action }));
    assert_eq!([rejection(order), put(&mut group, "resumed")], [Some(Code::ShardUnavailable); 2]);
    refresh(&mut group, Vec::new());
    assert_eq!(put(&mut group, "new"), None);
}

#[test]
fn a_split_keeps_what_tells_the_owners_receipts_apart() {
    let mut group = with_keyed_requests();
    group.is_unconfirmed = true;
    group.pass_name_on(1, 5);
    let own = Token::of_owner(&"own".parse().unwrap(), &());
    let write = put("s", group.history()[0].generation, own);
    group.run(write.clone());
    let (mut heir, hash) = (Group::default(), Hash::of_service(&service("s")));
    for row in group.scan(&[], &[u8::MAX], usize::MAX).unwrap() {
        home::inherit_row(&row, &mut heir, &(hash..=hash)).unwrap();
    }
    let late = Command::Change(command("s", deploy("a", 100), u64::MAX));
    assert_eq!([late, write].map(|it| rejection(heir.run(it))), [Some(Code::KeyReused), None]);
}

#[test]
fn a_deleted_tenant_adds_nothing_while_a_shard_that_could_tell_of_that_is_silent() {
    let (mut group, tenant) = (Group::default(), service("s").tenant);
    group.upload("s", "a", 0);
    group.upload("new", "a", 0);
    group.change(deploy("a", 100)).unwrap();
    let reopen = RecoveryCommand::Reopen { operator_ms: DAY_MS, suspend_tokens: false };
    group.run(Command::Recovery(reopen));
    let refresh = |group: &mut Group, ranges| {
        let missing = crate::MissingStandings { segment: 0, ranges };
        group.run(Command::Recovery(RecoveryCommand::StandingsRefreshed(missing)));
    };
    refresh(&mut group, vec![Hash(0)..=Hash(1)]);

    let refusal = Some(Code::ShardUnavailable);
    assert_eq!(group.try_change("new", deploy("a", 100), 1, None).err(), refusal);
    // Its generation would raise the floor above the next owner's.
    assert_eq!(group.change(Change::Rollback { to: Generation(1) }).err(), refusal);
    assert_eq!(add_code_and_domain(&mut group), [refusal; 3]);
    let route = query(&group, &Query::Route { service: service("s") }).unwrap();
    assert!(matches!(route, ShardResponse::Route(Some(_))), "calls go on");
    let token = Token { incarnation: Incarnation(1), number: group.index };
    assert_eq!(rejection(group.run(put("s", Generation(1), token))), None);

    let late = Standing { number: 3, floor: Generation(6), deletion: 1, ..Standing::default() };
    group.run(Command::Standing(tenant.clone(), late));
    refresh(&mut group, Vec::new());
    group.erase_for(tenant.as_str(), 3, 1).unwrap();
    assert!(group.rows.keys().all(|key| key[0] != Space::Generation as u8));
    assert_eq!(Standing::load(&group, &tenant).unwrap().floor, Generation(6));

    group.run(Command::Standing(tenant, Standing { number: 4, ..late }));
    assert_eq!(add_code_and_domain(&mut group), [None; 3]);
}

#[test]
fn a_refresh_of_release_0_5_bars_no_change() {
    let mut group = Group::default();
    let missing = crate::MissingStandings { segment: 0, ranges: vec![Hash(0)..=Hash(1)] };
    group.run(Command::Recovery(RecoveryCommand::StandingsRefreshed0_5(missing)));
    assert_eq!(add_code_and_domain(&mut group), [None; 3]);
    assert_eq!(group.change(deploy("b", 100)), Ok(1));
}

/// The codes of asking for an upload, of recording it, and of binding a domain.
fn add_code_and_domain(group: &mut Group) -> [Option<Code>; 3] {
    let (service, component) = (service("s"), Digest::of(b"b"));
    let upload = UploadQuery { service: service.clone(), component, size_bytes: 1, limit: None };
    let asked = query(group, &Query::Upload(upload)).unwrap();
    let (facts, role) = (ComponentFacts { size_bytes: 1, memory_bytes_min: 0 }, Role::Component);
    let record = CodeCommand::Record {
        service: service.clone(),
        component,
        facts,
        age: Duration::ZERO,
        role,
    };
    let recorded = group.run(Command::Code(record));
    let binding = Binding { service, since: Generation(1), created_unix_ms: 0 };
    let (host, token) =
        ("a.example".parse().unwrap(), Token { incarnation: Incarnation(1), number: group.index });
    let bind = DomainCommand::Bind { host, binding, is_proven: true, token, author: None };
    [asked, recorded, group.run(Command::Domain(bind.into()))].map(rejection)
}
