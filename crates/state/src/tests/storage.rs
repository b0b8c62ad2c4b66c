//! What tenants are charged for, and what a limit refuses.

use torpor_model::key_value::{KeyValueCall, KeyValueOp};

use super::*;

impl Group {
    fn stored(&self) -> u64 {
        super::super::storage::stored_by(self, &service("s").tenant).unwrap()
    }

    fn run_within(&mut self, command: Command, bytes: u64) -> ShardResponse {
        self.run_under(command, Limit::Disks(bytes))
    }

    fn run_under(&mut self, command: Command, limit: Limit) -> ShardResponse {
        self.index += 1;
        let data = encode_with(self.time, &command, None, Some(limit));
        let entry = LogEntry { position: LogPosition { term: 1, index: self.index }, data };
        apply(self, &entry, Default::default()).unwrap().found
    }

    fn write_of(&self, name: &str, bytes: usize) -> Command {
        let op = KeyValueOp::Set(vec![("k".into(), vec![0; bytes].into())]);
        let call = KeyValueCall { store: "default".into(), op };
        Command::KeyValue(KeyValueCommand {
            access: Access { service: service(name), generation: Generation(1), call },
            token: Token { incarnation: Incarnation(1), number: self.index },
            quota_bytes: 1 << 20,
            claims: Vec::new(),
            present: Present::default(),
        })
    }

    /// Something of each kind, in several services.
    fn store_all_kinds(&mut self) {
        for (name, number) in ["s", "a", "b", "c", "d"].into_iter().zip(1..) {
            self.upload(name, "deployed", 0);
            self.upload(name, "unused", 0);
            self.try_change(name, deploy("deployed", 100), 1, None).unwrap();
            self.run(self.write_of(name, 1000));
            self.begin(name, number, u64::MAX);
            self.finish(name, number, Code::GuestTrapped);
        }
    }
}

fn is_refused(found: ShardResponse) -> bool {
    matches!(found, ShardResponse::Rejected(it) if it.detail.contains("the disks are too full"))
}

#[test]
fn rows_from_before_the_totals_are_charged_like_new_ones_and_successors_share_the_charge() {
    let (mut new, mut old) = (Group::default(), Group::default());
    new.elect();
    new.store_all_kinds();
    old.store_all_kinds();
    assert_eq!(old.stored(), 0);
    old.elect();
    assert!(new.stored() > 7000 && old.stored() == new.stored());

    let shares =
        [Hash(0)..=Hash(u64::MAX / 2), Hash(u64::MAX / 2 + 1)..=Hash(u64::MAX)].map(|range| {
            let mut successor = Group::default();
            for row in new.scan(&[0], &[u8::MAX], usize::MAX).unwrap() {
                inherit_row(&row, &mut successor, &range).unwrap();
            }
            successor.elect();
            successor.stored()
        });
    assert!(shares[0] > 0 && shares[1] > 0 && shares[0] + shares[1] == new.stored());
}

#[test]
fn only_its_last_generation_is_left_of_a_service_that_is_purged_and_pruned() {
    let mut group = Group::default();
    group.elect();
    group.upload("s", "code", 0);
    group.change(deploy("code", 100)).unwrap();
    group.run(group.write_of("s", 5000));
    group.begin("key", 1, u64::MAX);
    group.change(Change::Delete).unwrap();
    group.sweep_at(1_000_000);
    assert!(group.stored() > 5000, "the data stays while a rollback can bring it back");
    let token = Token { incarnation: Incarnation(2), number: 1 };
    let prune = Command::Prune(AnonymousPrune(service("s"), 1, token).into());
    group.change(Change::Purge).unwrap();
    group.sweep_at(2_000_000);
    group.run(prune.clone());
    assert!(group.stored() > 200, "its audit entries are left for a time");
    assert_eq!(group.history().len(), 1);

    group.upload("s", "later", 0);
    group.run(prune);
    assert_eq!(group.change(deploy("later", 100)), Ok(4), "a repeated ask drops nothing more");
    assert_eq!(group.change(deploy("code", 100)), Err(Code::ComponentNotFound));

    group.change(Change::Purge).unwrap();
    group.run(Command::Prune(AnonymousPrune(service("s"), 1, Token { number: 2, ..token }).into()));
    group.sweep_at(91 * DAY_MS);
    assert!(group.stored() < 100 && group.history().len() == 1);
    let stored = group.stored();
    torpor_check::expect_failure("that generation stays charged", || assert_eq!(stored, 0));
}

#[test]
fn a_limit_refuses_only_what_adds() {
    let mut group = Group::default();
    group.elect();
    group.store_all_kinds();
    let limit = group.stored();
    let begin = |key: &str| {
        Command::Begin(Begin {
            service: service("s"),
            key: key.parse().unwrap(),
            request: Digest::of(b"request").into(),
            token: Token { incarnation: Incarnation(2), number: 1 },
            generation: Generation(1),
            timeout: Duration::ZERO,
            retention: Duration::ZERO,
            quota_bytes: u64::MAX,
            recorded: None,
        })
    };
    let change = |change, key| {
        Command::Change(ChangeCommand { history_generations: 100, ..command("s", change, key) })
    };
    for adding in [begin("new"), group.write_of("s", 1001), change(deploy("unused", 100), 2)] {
        assert!(is_refused(group.run_within(adding, limit)));
    }
    // Reservations are named as the cause only if there would be room without them.
    let beside = |without_bytes| Limit::Reserved { beside_bytes: 0, without_bytes };
    assert!(is_refused(group.run_under(begin("new"), beside(limit))));
    let crowded = group.run_under(begin("new"), beside(limit + 1));
    assert!(matches!(crowded, ShardResponse::Rejected(it) if it == Limit::crowded()));
    assert_eq!(group.stored(), limit);
    assert!(matches!(group.run_within(begin("s"), 0), ShardResponse::Call(_)));
    assert!(matches!(group.run_within(group.write_of("s", 900), 0), ShardResponse::KeyValue(_)));
    let repeated = group.run_within(change(deploy("deployed", 100), 1), 0);
    assert!(matches!(repeated, ShardResponse::Changed { replayed: true, .. }));
    let rollback = |key| change(Change::Rollback { to: Generation(key - 1) }, key);
    let refused = (2..5000).find(|key| is_refused(group.run_within(rollback(*key), 0)));
    assert!(refused > Some(100), "many rollbacks go through, but not without end");
    assert!(matches!(
        group.run_within(rollback(99), 0),
        ShardResponse::Changed { replayed: true, .. }
    ));
    assert!(matches!(
        group.run_within(change(Change::Delete, 0), 0),
        ShardResponse::Changed { .. }
    ));
}

#[test]
fn a_schedule_is_charged_from_its_deploy_until_it_is_gone() {
    let mut group = Group::default();
    group.elect();
    group.upload("s", "code", 0);
    let mut revision = Revision::of(Digest::of(b"code"));
    revision.schedules = vec![torpor_model::Schedule::new("* * * * *".parse().unwrap(), "/")];
    let scheduled = Command::Change(command("s", Change::Deploy { revision, percent: 100 }, 9000));
    assert!(is_refused(group.run_within(scheduled.clone(), 8000)));
    assert!(matches!(group.run_within(scheduled, 10_000), ShardResponse::Changed { .. }));
    assert!(group.stored() > 8000);
    group.change(deploy("code", 100)).unwrap();
    assert!(group.stored() < 2000);
}
