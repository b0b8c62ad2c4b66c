mod counters;
mod domains;
mod expiring_keys;
mod files;
mod format_5;
mod images;
mod jobs;
mod life;
mod lifecycle;
mod migration;
mod quotas;
mod recovery;
mod schedules;
mod storage;
mod tenancy;
mod ways_back;
mod work;
mod writes;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use torpor_model::api::Change;
use torpor_model::files::Role;
use torpor_model::{Cause, Revision};

use super::*;
use crate::Incarnation;
use crate::disk::LogPosition;

const DAY_MS: u64 = 24 * 3600 * 1000;

#[derive(Default)]
struct Group {
    rows: BTreeMap<Vec<u8>, Bytes>,
    index: u64,
    time: GroupTime,
    /// Its entries are of store format 5.
    is_unconfirmed: bool,
    /// Its leader logs no countersigns.
    is_led_by_0_4: bool,
    /// As in a store that has merged nothing yet, with how many of them scans have passed over.
    deletions: BTreeSet<Vec<u8>>,
    deletions_passed: Cell<usize>,
}

impl Rows for Group {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(self.rows.get(key).cloned())
    }

    fn scan(&self, start: &[u8], end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError> {
        let range = self.rows.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end)));
        let row = |(key, value): (&Vec<u8>, &Bytes)| Row {
            key: key.clone().into(),
            value: value.clone(),
        };
        let found: Vec<Row> = range.take(limit).map(row).collect();
        let last = found.get(limit.wrapping_sub(1)).map_or(end, |row| &row.key);
        let passed =
            self.deletions.range::<[u8], _>((Bound::Included(start), Bound::Excluded(last)));
        self.deletions_passed.update(|count| count + passed.count());
        Ok(found)
    }
}

impl RowsMut for Group {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        self.deletions.remove(key);
        self.rows.insert(key.to_vec(), Bytes::copy_from_slice(value));
        Ok(())
    }

    fn delete(&mut self, key: &[u8]) -> Result<(), DiskError> {
        self.deletions.extend(self.rows.remove(key).map(|_| key.to_vec()));
        Ok(())
    }
}

fn service(name: &str) -> ServiceId {
    ServiceId { tenant: "t".parse().unwrap(), service: name.parse().unwrap() }
}

fn deploy(code: &str, percent: u8) -> Change {
    Change::Deploy { revision: Revision::of(Digest::of(code.as_bytes())), percent }
}

fn command(name: &str, change: Change, key: u64) -> ChangeCommand {
    let receipt =
        Receipt { name: Digest::of(&key.to_be_bytes()), retention: Duration::from_secs(60) };
    let (service, (if_generation, unix_ms, author)) = (service(name), Default::default());
    ChangeCommand {
        service,
        change,
        receipt,
        if_generation,
        unix_ms,
        history_generations: 3,
        author,
    }
}

impl Group {
    fn run(&mut self, command: Command) -> ShardResponse {
        self.apply(command).found
    }

    fn apply(&mut self, command: Command) -> Applied {
        self.attempt(command, self.index, Premise::None)
    }

    fn attempt(&mut self, command: Command, number: u64, premise: Premise) -> Applied {
        self.index += 1;
        let terms = Terms { attempt: Token { incarnation: Incarnation(9), number }, premise };
        let terms = (command.takes_terms() && !self.is_unconfirmed).then_some(terms);
        let position = LogPosition { term: 1, index: self.index };
        let entry = LogEntry { position, data: encode_with(self.time, &command, terms, None) };
        let logs_countersigns = self.is_unconfirmed && !self.is_led_by_0_4;
        let countersigner = logs_countersigns.then(|| format_5::Countersigner::new(self, &command));
        let applied = apply(self, &entry, Default::default()).unwrap();
        countersigner.into_iter().for_each(|it| it.follow(self, &applied.found));
        applied
    }

    fn upload(&mut self, name: &str, code: &str, memory_bytes_min: u64) {
        let facts = ComponentFacts { size_bytes: 1, memory_bytes_min };
        let component = Digest::of(code.as_bytes());
        self.run(Command::RecordCode { service: service(name), component, facts });
    }

    fn try_change(
        &mut self,
        name: &str,
        change: Change,
        key: u64,
        expected: Option<u64>,
    ) -> Result<u64, Code> {
        let if_generation = expected.map(Generation);
        let command = ChangeCommand { if_generation, ..command(name, change, key) };
        match self.run(Command::Change(command)) {
            ShardResponse::Changed { generation, .. } => Ok(generation.0),
            ShardResponse::Rejected(problem) => Err(problem.code),
            other => panic!("{other:?}"),
        }
    }

    fn change(&mut self, change: Change) -> Result<u64, Code> {
        self.try_change("s", change, self.index, None)
    }

    fn history(&self) -> Vec<Arc<torpor_model::GenerationRecord>> {
        let stored = catalog::generations(self, &service("s"), Generation(u64::MAX), 99).unwrap();
        stored.into_iter().map(|stored| stored.record).collect()
    }

    fn begin(&mut self, key: &str, number: u64, quota_bytes: u64) -> ShardResponse {
        self.run(Command::Begin(Begin {
            service: service("s"),
            key: key.parse().unwrap(),
            request: Digest::of(b"request").into(),
            token: Token { incarnation: Incarnation(1), number },
            generation: Generation(1),
            timeout: Duration::from_secs(30),
            retention: Duration::from_secs(10),
            quota_bytes,
            recorded: None,
        }))
    }

    /// Returns the code that the key's record then holds.
    fn finish(&mut self, key: &str, number: u64, code: Code) -> Option<Code> {
        let (key, token) = (key.parse().unwrap(), Token { incarnation: Incarnation(1), number });
        let finish = Finish {
            service: service("s"),
            key,
            token,
            recorded: code.because("").into(),
            wrote: None,
        };
        let ShardResponse::Call(record) = self.run(Command::Finish(finish)) else { return None };
        match record.recorded?.outcome {
            torpor_model::Outcome::Problem(problem) => Some(problem.code),
            other => panic!("{other:?}"),
        }
    }

    fn sweep_at(&mut self, millis: u64) {
        self.time = GroupTime(millis);
        self.run(Command::Sweep);
    }
}

#[test]
fn numbers_rise_across_rollback_and_delete_and_old_ones_are_dropped() {
    let mut group = Group::default();
    group.upload("s", "a", 0);
    group.upload("s", "b", 0);
    assert_eq!(group.change(deploy("a", 100)), Ok(1));
    assert_eq!(group.change(deploy("b", 100)), Ok(2));
    assert_eq!(group.change(Change::Delete), Ok(3));
    assert_eq!(group.change(Change::Delete), Err(Code::ServiceNotFound));
    assert_eq!(group.change(Change::Rollback { to: Generation(3) }), Err(Code::Conflict));
    assert_eq!(group.change(Change::Rollback { to: Generation(1) }), Ok(4));

    let history = group.history();
    assert_eq!(history.iter().map(|record| record.generation.0).collect::<Vec<_>>(), [4, 3, 2]);
    assert_eq!(history[0].cause, Cause::RollbackTo(Generation(1)));
    assert_eq!(history[0].release.as_ref().unwrap().stable, Revision::of(Digest::of(b"a")));
    assert_eq!(group.change(Change::Rollback { to: Generation(1) }), Err(Code::GenerationNotFound));
}

#[test]
fn a_generation_names_only_code_of_its_own_service_that_fits() {
    let mut group = Group::default();
    group.upload("other", "a", 0);
    group.upload("s", "huge", 1 << 30);
    assert_eq!(group.change(deploy("a", 100)), Err(Code::ComponentNotFound));
    assert_eq!(group.change(deploy("huge", 100)), Err(Code::InvalidComponent));
    assert!(group.history().is_empty());
    let named = group.rows.keys().filter_map(|key| code_named_by(key));
    assert_eq!(named.count(), 2);
}

#[test]
fn a_receipt_comes_before_the_precondition() {
    let mut group = Group::default();
    group.upload("s", "a", 0);
    assert_eq!(group.try_change("s", deploy("a", 100), 100, Some(0)), Ok(1));
    assert_eq!(group.try_change("s", deploy("a", 100), 100, Some(0)), Ok(1));
    assert_eq!(group.try_change("s", Change::Delete, 100, None), Err(Code::KeyReused));
    assert_eq!(
        group.try_change("s", deploy("a", 100), 101, Some(0)),
        Err(Code::GenerationMismatch)
    );
    assert_eq!(group.try_change("s", deploy("a", 100), 101, Some(1)), Ok(2));
}

#[test]
fn a_canary_is_promoted_or_dropped() {
    let mut group = Group::default();
    group.upload("s", "a", 0);
    group.upload("s", "b", 0);
    assert_eq!(group.change(deploy("b", 10)), Err(Code::ServiceNotFound));
    group.change(deploy("a", 100)).unwrap();
    for (percent, stable) in [(0, "a"), (100, "b")] {
        group.change(deploy("b", 10)).unwrap();
        group.change(Change::Rollout { percent }).unwrap();
        let release = group.history()[0].release.clone().unwrap();
        assert_eq!(
            (release.stable, release.canary),
            (Revision::of(Digest::of(stable.as_bytes())), None)
        );
        assert_eq!(group.change(Change::Rollout { percent: 50 }), Err(Code::Conflict));
    }
}

#[test]
fn a_listing_goes_on_after_a_name_that_prefixes_others() {
    let mut group = Group::default();
    for name in ["a", "a-b", "ab", "b"] {
        group.upload(name, "a", 0);
        group.try_change(name, deploy("a", 100), 0, None).unwrap();
    }
    group.try_change("ab", Change::Delete, 1, None).unwrap();
    let listed = catalog::services(&group, &"t".parse().unwrap(), Some(&"a".parse().unwrap()), 9);
    let names: Vec<_> = listed.unwrap().iter().map(|it| it.name.to_string()).collect();
    assert_eq!(names, ["a-b", "b"]);
}

#[test]
fn only_the_first_claim_and_its_first_outcome_count() {
    let mut group = Group::default();
    let first = group.begin("k", 1, u64::MAX);
    assert_eq!(group.begin("k", 2, u64::MAX), first);
    assert_eq!(group.finish("k", 2, Code::Overloaded), None);
    assert_eq!(group.finish("k", 1, Code::LeaseLost), Some(Code::LeaseLost));
    assert_eq!(group.finish("k", 1, Code::GuestTrapped), Some(Code::LeaseLost));
}

#[test]
fn a_full_ledger_refuses_new_keys_and_forgets_nothing_early() {
    let mut group = Group::default();
    group.begin("k", 1, 1);
    group.sweep_at(20_000);
    assert_eq!(group.finish("k", 1, Code::GuestTrapped), Some(Code::GuestTrapped));

    group.sweep_at(30_000);
    assert!(
        matches!(group.begin("k", 2, 1), ShardResponse::Call(record) if record.token.number == 1)
    );
    assert!(
        matches!(group.begin("l", 3, 1), ShardResponse::Rejected(it) if it.code == Code::QuotaExceeded)
    );

    group.sweep_at(31_000);
    assert_eq!(group.rows.len(), 1, "only the clock is left");
    assert!(
        matches!(group.begin("k", 4, 1), ShardResponse::Call(record) if record.token.number == 4)
    );
}
