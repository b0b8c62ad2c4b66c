//! Custom domains in one shard.

use torpor_model::tenant::AuditAction;

use super::lifecycle::rejection;
use super::*;

fn host(number: usize) -> Host {
    format!("d{number}.example").parse().unwrap()
}

fn binding(number: usize, service: &ServiceId, is_proven: bool, attempt: u64) -> Command {
    let binding = Binding { service: service.clone(), since: Generation(1), created_unix_ms: 0 };
    let token = Token { incarnation: Incarnation(1), number: attempt };
    let (host, author) = (host(number), None);
    Command::Domain(DomainCommand::Bind { host, binding, is_proven, token, author }.into())
}

impl Group {
    fn bind(&mut self, number: usize, service: &ServiceId, is_proven: bool) -> Result<bool, Code> {
        match self.run(binding(number, service, is_proven, self.index)) {
            ShardResponse::Stored { created } => Ok(created),
            ShardResponse::Rejected(problem) => Err(problem.code),
            other => panic!("{other:?}"),
        }
    }

    fn owner(&self, number: usize) -> Option<ServiceId> {
        NameRow::read(self, &host(number)).unwrap().service
    }

    fn deeds(&self, service: &ServiceId) -> Vec<AuditAction> {
        let topic = Topic::Audit(service.tenant.clone());
        let survey = Survey { topic, after: Bytes::new(), limit: 1000 };
        let ShardResponse::Survey(items) = survey.query(self).unwrap() else { panic!() };
        let action = |item| if let Item::Audit(entry) = item { entry.action } else { panic!() };
        items.into_values().map(action).collect()
    }

    /// Whether its tenant has room for it.
    fn takes(&mut self, command: &Command, limit: Limit) -> bool {
        self.index += 1;
        let data = encode_with(self.time, command, None, Some(limit));
        let entry = LogEntry { position: LogPosition { term: 1, index: self.index }, data };
        let found = apply(self, &entry, Default::default()).unwrap().found;
        matches!(found, ShardResponse::Stored { .. })
    }

    fn listed(&self, service: &ServiceId) -> usize {
        match crate::domains::list(self, service, None, 1000).unwrap() {
            ShardResponse::Domains(DomainResponse::Listed(listed)) => listed.len(),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_name_goes_to_another_tenant_only_with_proof_and_no_repeat_takes_it_back() {
    let (mut group, rival) = (Group::default(), ServiceId::from_host("s.rival.d", "d").unwrap());
    assert_eq!(group.bind(0, &service("s"), true), Ok(true));
    assert_eq!(group.bind(0, &service("s"), false), Ok(false));
    assert_eq!(group.bind(0, &service("other"), false), Ok(true));
    assert_eq!(group.bind(0, &rival, false), Err(Code::DomainUnproven));
    assert_eq!(group.bind(0, &rival, true), Ok(true));
    group.run(binding(0, &service("s"), true, 0));
    assert_eq!([&service("s"), &service("other"), &rival].map(|it| group.listed(it)), [0, 0, 1]);
    assert_eq!(crate::storage::stored_by(&group, &service("s").tenant).unwrap(), 0);
    use AuditAction::{AddDomain, LoseDomain, RemoveDomain};
    assert_eq!(group.deeds(&service("s")), [AddDomain, LoseDomain, AddDomain, RemoveDomain]);
    assert_eq!(group.deeds(&rival), [AddDomain]);
    assert_eq!(group.owner(0), Some(rival));
}

#[test]
fn domains_count_toward_their_tenants_storage() {
    let mut group = Group::default();
    crate::storage::complete(&mut group).unwrap();
    let limit = Limit::Quota(3 * crate::domains::DOMAIN_BYTES - 1);
    let are_taken = [0, 1, 2, 1]
        .map(|number| group.takes(&binding(number, &service("s"), true, group.index), limit));
    assert_eq!(are_taken, [true, true, false, true]);
}

#[test]
fn a_tenant_with_no_room_can_move_a_name_but_not_fill_its_trail_without_end() {
    let (mut group, services) = (Group::default(), [service("s"), service("other")]);
    crate::storage::complete(&mut group).unwrap();
    group.bind(0, &services[0], true).unwrap();
    let moves = services.iter().rev().cycle().take(100_000);
    let moves = moves
        .take_while(|to| group.takes(&binding(0, to, false, group.index), Limit::Quota(0)))
        .count();
    let stored = crate::storage::stored_by(&group, &services[0].tenant).unwrap();
    assert!(moves > 1000 && stored < 3 << 20, "{moves} moves left {stored} bytes");
}

#[test]
fn a_deleted_service_comes_back_only_once_it_has_lost_every_domain() {
    let (mut group, id) = (Group::default(), service("s"));
    group.upload("s", "a", 0);
    group.change(deploy("a", 100)).unwrap();
    group.run(Command::Domain(DomainCommand::Open(id.clone()).into()));
    (0..100).for_each(|number| assert_eq!(group.bind(number, &id, true), Ok(true)));
    let deleted = group.apply(Command::Change(command("s", Change::Delete, 999)));
    let [retirement] = &deleted.retirements.unwrap()[..] else { panic!() };
    for change in [deploy("a", 100), Change::Rollback { to: Generation(1) }] {
        assert_eq!(group.change(change), Err(Code::ShardUnavailable));
    }
    let retire = DomainCommand::Retire { retirement: retirement.clone(), shard: Hash(0) };
    let more = ShardResponse::Domains(DomainResponse::Retired { shard: Hash(0), has_more: true });
    while group.run(Command::Domain(retire.clone().into())) == more {}
    let closed = group.apply(Command::Domain(DomainCommand::Close(retirement.clone()).into()));
    assert_eq!((closed.retirements, group.listed(&id)), (Some(Vec::new()), 0));

    let since = Generation(group.change(deploy("a", 100)).unwrap());
    let binding = Binding { service: id.clone(), since, created_unix_ms: 0 };
    crate::domains::replace(&mut group, &host(0), Some(&binding), true).unwrap();
    group.run(Command::Domain(retire.into()));
    assert_eq!([0, 1].map(|number| group.owner(number)), [Some(id), None]);
}

#[test]
fn a_split_keeps_each_domain_with_its_listing() {
    let mut group = Group::default();
    (0..50).for_each(|number| _ = group.bind(number, &service("s"), true));
    let middle = u64::MAX / 2;
    for range in [Hash(0)..=Hash(middle), Hash(middle + 1)..=Hash(u64::MAX)] {
        let mut successor = Group::default();
        for row in group.scan(&[], &[u8::MAX], usize::MAX).unwrap() {
            inherit_row(&row, &mut successor, &range).unwrap();
        }
        let own = Vec::from_iter((0..50).filter(|it| range.contains(&Hash::of_host(&host(*it)))));
        assert_eq!(Vec::from_iter((0..50).filter(|it| successor.owner(*it).is_some())), own);
        assert_eq!(successor.listed(&service("s")), own.len());
        assert_eq!(successor.deeds(&service("s")).len(), own.len());
    }
}

fn renewal(key: usize) -> Command {
    let name = torpor_model::certificate::CertificateName::exact(host(0));
    let (edit, author) = (certificates::Edit::Renew, Default::default());
    let renew = CertificateChange::Edit { name, by: None, edit, author };
    Command::Certificates(renew.into(), Token::of_client(&"key".parse().unwrap(), &key))
}

#[test]
fn a_name_keeps_only_so_many_receipts_that_cost_nothing_and_can_still_change_hands() {
    let mut group = Group::default();
    group.bind(0, &service("s"), true).unwrap();
    let done = (0..2100).filter(|key| rejection(group.run(renewal(*key))).is_none()).count();
    assert_eq!(done, 2000);
    let mut bind = |name| {
        let binding = Binding { service: service(name), since: Generation(1), created_unix_ms: 0 };
        let token = Token::of_client(&"key".parse().unwrap(), &name);
        let bind =
            DomainCommand::Bind { host: host(0), binding, is_proven: true, token, author: None };
        rejection(group.run(Command::Domain(bind.into())))
    };
    assert_eq!([bind("s"), bind("other")], [Some(Code::QuotaExceeded), None]);
    group.bind(0, &ServiceId::from_host("s.rival.d", "d").unwrap(), true).unwrap();
    assert_eq!(rejection(group.run(renewal(9999))), None);
}

#[test]
fn not_even_the_operator_changes_a_suspended_tenants_certificate() {
    let (mut group, state) = (Group::default(), torpor_model::tenant::TenantState::Suspended);
    group.bind(0, &service("s"), true).unwrap();
    group.run(Command::Standing(
        service("s").tenant,
        Standing { number: 1, state, ..Standing::default() },
    ));
    assert_eq!(rejection(group.run(renewal(0))), Some(Code::TenantSuspended));
}

#[test]
fn orders_that_never_began_hold_no_later_one_back() {
    let mut group = Group::default();
    let claim = |group: &mut Group, unix_ms| {
        let token = Token { incarnation: Incarnation(2), number: group.index };
        let claim = CertificateChange::Claim { shard: Hash(0), unix_ms };
        let found = group.run(Command::Certificates(claim.into(), token));
        matches!(found, ShardResponse::Certificates(it) if matches!(*it, CertificateReply::Claimed(_)))
    };
    (0..30).for_each(|number| _ = group.bind(number, &service("s"), true));
    assert_eq!((0..30).filter(|_| claim(&mut group, 1000)).count(), 10);
    let retirement = Retirement { service: service("s"), generation: Generation(2) };
    group.run(Command::Domain(DomainCommand::Retire { retirement, shard: Hash(0) }.into()));
    group.bind(99, &service("other"), true).unwrap();
    assert_eq!([2000, 60_000, 62_000].map(|ms| claim(&mut group, ms)), [false, false, true]);
}

#[test]
fn each_return_to_a_name_that_another_tenant_has_takes_a_new_proof() {
    let (mut group, rival) = (Group::default(), ServiceId::from_host("s.rival.d", "d").unwrap());
    let seed = |group: &Group| {
        format!(
            "{:?}",
            crate::domains::challenge(group, &service("s").tenant, &host(0), Digest::of(b""))
        )
    };
    let mut seeds = BTreeSet::from([seed(&group)]);
    for _ in 0..2 {
        group.bind(0, &service("s"), true).unwrap();
        group.bind(0, &rival, true).unwrap();
        assert!(seeds.insert(seed(&group)));
    }
    let last = seed(&group);
    for _ in 0..2 {
        crate::domains::replace(&mut group, &host(0), None, true).unwrap();
        assert_eq!(seed(&group), last, "a time with no owner changes nothing");
        group.bind(0, &service("s"), true).unwrap();
    }
}

#[test]
fn orders_keep_their_places_in_line_whatever_their_names() {
    let mut group = Group::default();
    let claim = |group: &mut Group, unix_ms| {
        let token = Token { incarnation: Incarnation(2), number: group.index };
        let claim = CertificateChange::Claim { shard: Hash(0), unix_ms };
        let found = group.run(Command::Certificates(claim.into(), token));
        let ShardResponse::Certificates(found) = found else { panic!("{found:?}") };
        if let CertificateReply::Claimed(it) = *found { Some(it.host) } else { None }
    };
    for number in (10..20).chain([99, 98, 97]) {
        group.bind(number, &service("s"), true).unwrap();
        claim(&mut group, 1000);
    }
    let later = Vec::from_iter((2..200).filter_map(|second| claim(&mut group, second * 1000)));
    assert_eq!(later, [99, 98, 97].map(host));
}
