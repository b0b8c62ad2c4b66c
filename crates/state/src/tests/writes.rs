use torpor_check::expect_failure;
use torpor_model::Outcome;
use torpor_model::call::Response;
use torpor_model::key_value::{KeyValueCall, KeyValueOp};

use super::*;
use crate::map::map_of;

fn token(number: u64) -> Token {
    Token { incarnation: Incarnation(1), number }
}

fn point(term: u64, index: u64) -> Point {
    Point { segment: 0, position: LogPosition { term, index } }
}

impl Group {
    /// The write `number` of the key's `run`. It is rejected if it has no room.
    fn write_keyed(
        &mut self,
        (run, recovery_epoch): (u64, RecoveryEpoch),
        number: u64,
        quota_bytes: u64,
    ) {
        let op = KeyValueOp::Set(vec![(number.to_string(), "v".into())]);
        let call = KeyValueCall { store: "default".into(), op };
        let access = Access { service: service("s"), generation: Generation(1), call };
        let (key, retention) = ("k".parse().unwrap(), Duration::from_secs(10));
        let claims = vec![WriteClaim { key, begun: point(1, run), recovery_epoch, retention }];
        let token = token(number);
        self.run(Command::KeyValue(KeyValueCommand {
            claims,
            ..KeyValueCommand::new(access, token, quota_bytes)
        }));
    }

    fn writes(&self, key: &str, recovery_epoch: RecoveryEpoch) -> Writes {
        Writes::find(self, &service("s"), &key.parse().unwrap(), recovery_epoch).unwrap()
    }
}

#[test]
fn a_write_that_took_effect_leaves_its_keys_claim_until_the_outcome_is_gone() {
    let (mut group, first) = (Group::default(), RecoveryEpoch::default());
    let second = map_of(3).recovery_epoch().next(0, 0).unwrap();
    group.write_keyed((7, first), 1, 0);
    assert_eq!(group.writes("k", second), Writes { begun: None, spans_recovery_epochs: false });
    (2..4).for_each(|number| group.write_keyed((7, first), number, 999));
    let begun = Some(point(1, 7));
    assert_eq!(group.writes("k", first), Writes { begun, spans_recovery_epochs: false });
    assert_eq!(group.writes("other", second), Writes { begun: None, spans_recovery_epochs: true });

    group.sweep_at(9000);
    group.write_keyed((8, second), 4, 999);
    group.sweep_at(11_000);
    let begun = Some(point(1, 8));
    assert_eq!(group.writes("k", second), Writes { begun, spans_recovery_epochs: true });
    group.sweep_at(71_000);
    assert_eq!(group.writes("k", second), Writes { begun: None, spans_recovery_epochs: false });
}

#[test]
fn a_shard_holds_what_each_log_that_it_went_on_from_had() {
    let mut group = Group::default();
    let reopen = |group: &mut Group, Point { position: last, .. }| {
        let command = RecoveryCommand::ReopenAfter { last, operator_ms: 1, suspend_tokens: true };
        group.run(Command::Recovery(command));
        LogSegments::load(group).unwrap()
    };
    let second = reopen(&mut group, point(3, 10)).current;
    let segments = reopen(&mut group, point(9, 20));
    // In term 4, another leader has committed other entries in the place of the last ones.
    let points =
        [(2, 5), (3, 10), (3, 11), (4, 9), (9, 20)].map(|(term, index)| point(term, index));
    assert_eq!(points.map(|it| segments.hold(it)), [true, true, false, false, false]);
    for (segment, index, is_held) in
        [(second, 20, true), (second, 21, false), (segments.current, 99, true), (7, 1, false)]
    {
        assert_eq!(segments.hold(Point { segment, ..point(9, index) }), is_held);
    }
}

#[test]
fn a_restored_ledger_has_had_the_claims_that_all_its_pages_of_keys_reached() {
    let elsewhere = Point { segment: 5, ..point(1, 99) };
    for (other_page, is_held) in
        [(point(2, 30), [true, true, false]), (elsewhere, [true, false, false])]
    {
        let (mut group, last) = (Group::default(), point(1, 10).position);
        let read = point(1, 20).common_with(other_page).keys_read();
        restore_row(&read, &mut group, &(Hash(0)..=Hash(1))).unwrap();
        group.run(Command::Recovery(RecoveryCommand::ReopenAfter {
            last,
            operator_ms: 1,
            suspend_tokens: true,
        }));
        assert_eq!([10, 20, 21].map(|it| point(1, it).is_claim_held(&group).unwrap()), is_held);
        assert!(!LogSegments::load(&group).unwrap().hold(point(1, 11)), "a write there is lost");
    }
}

#[test]
fn a_call_that_writes_to_too_many_services_is_held_nowhere() {
    let (mut written, whole) = (Written::default(), LogSegments::default());
    for (service, index) in (0..128).flat_map(|service| [(service, 2), (service, 1)]) {
        written.add(Hash(service), point(1, index));
    }
    assert!(written.0.iter().all(|(_, last)| *last == point(1, 2)));
    for service in [128, 0] {
        written.add(Hash(service), point(1, 3));
        assert!(written.0.len() == 128 && !written.0.iter().all(|(_, last)| whole.hold(*last)));
    }
}

/// So a backup that read the two shards at different moments cannot be mended.
#[test]
fn the_key_and_the_write_of_an_earlier_release_name_each_other() {
    let (mut ledger, mut data) = (Group::default(), Group::default());
    ledger.begin("k", 7, 999);
    let op = KeyValueOp::Set(vec![("a".into(), "v".into())]);
    let call = KeyValueCall { store: "default".into(), op };
    let access = Access { service: service("s"), generation: Generation(1), call };
    assert!(matches!(
        data.run(Command::KeyValue0_4(access, token(8), 999)),
        ShardResponse::KeyValue(_)
    ));
    let response = Response { status: 200, headers: Default::default(), body: Bytes::new() };
    let recorded =
        Recorded { outcome: Outcome::Success(response), timing: Default::default(), ran: None };
    let found =
        ledger.run(Command::Finish0_4(service("s"), "k".parse().unwrap(), token(7), recorded));
    expect_failure("a success is replayed without its write", || {
        assert!(matches!(found, ShardResponse::CallThatWrote(..)));
    });
    let claim = data.writes("k", RecoveryEpoch::default()).begun;
    expect_failure("a key whose record is missing writes again", || assert!(claim.is_some()));
}
