//! Requests that come again, or after others, and what their tenant's quotas make of them.

use torpor_model::tenant::Quota;

use super::lifecycle::{put, rejection};
use super::*;

fn with_service() -> Group {
    let mut group = Group::default();
    group.upload("s", "a", 0);
    group.change(deploy("a", 100)).unwrap();
    group
}

fn keyed_put(quota_bytes: u64) -> Command {
    let token = Token::of_owner(&"key".parse().unwrap(), &());
    let Command::KeyValue(write) = put("s", Generation(1), token) else { panic!() };
    Command::KeyValue(KeyValueCommand { quota_bytes, ..write })
}

impl Group {
    fn admitted(&mut self, command: Command, quota: (Quota, u64), may_add: bool) -> ShardResponse {
        self.attempt(command, 0, Premise::Admitted { quotas: [quota].into(), may_add }).found
    }
}

#[test]
fn a_clients_repeat_of_a_write_has_no_growth_to_report() {
    let mut group = with_service();
    let grown = [(); 2].map(|()| match group.run(keyed_put(999)) {
        ShardResponse::KeyValue(accessed) => accessed.grown_bytes,
        other => panic!("{other:?}"),
    });
    assert_eq!(grown, [66, 0]);
}

#[test]
fn a_rejection_holds_for_its_own_attempt_and_for_no_later_one() {
    let mut group = with_service();
    let mut attempt = |number, quota_bytes| {
        rejection(group.attempt(keyed_put(quota_bytes), number, Premise::None).found)
    };
    let refused = Some(Code::QuotaExceeded);
    assert_eq!([attempt(1, 1), attempt(1, 999), attempt(2, 999)], [refused, refused, None]);
}

#[test]
fn a_rollback_is_held_to_a_ceiling_as_it_is_made_unless_it_drops_a_canary() {
    let (mut group, ceiling) = (with_service(), (Quota::MaxMemoryBytes, 1 << 20));
    let mut small = Revision::of(Digest::of(b"a"));
    small.limits.memory = torpor_model::Size(ceiling.1);
    let back = |key: u64| {
        Command::Change(command("s", Change::RollbackToPrevious { with_secrets: false }, 90 + key))
    };
    group.change(Change::Deploy { revision: small.clone(), percent: 50 }).unwrap();
    assert_eq!(rejection(group.admitted(back(1), ceiling, false)), None);
    group.change(Change::Deploy { revision: small, percent: 100 }).unwrap();
    assert_eq!(
        group.admitted(back(3), ceiling, false),
        ShardResponse::Rejected(Premise::outdated())
    );
}

#[test]
fn what_was_admitted_as_adding_nothing_brings_back_no_service_and_no_upload() {
    let mut group = with_service();
    group.change(Change::Delete).unwrap();
    let upload = CodeCommand::Record {
        service: service("s"),
        component: Digest::of(b"pruned"),
        facts: ComponentFacts { size_bytes: 1, memory_bytes_min: 0 },
        age: Duration::ZERO,
        role: Role::Component,
    };
    for (late, quota) in [
        (Command::Change(command("s", deploy("a", 100), 99)), (Quota::Services, 1)),
        (Command::Code(upload), (Quota::StorageBytes, 1)),
    ] {
        let found =
            [false, true].map(|may_add| rejection(group.admitted(late.clone(), quota, may_add)));
        assert_eq!(found, [Some(Premise::outdated().code), None]);
    }
}
