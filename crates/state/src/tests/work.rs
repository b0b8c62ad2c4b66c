//! What one entry or one query reads and returns is bounded, whatever a tenant has stored.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use torpor_model::key_value::{
    Batch, Condition, Expiry, KeyValueCall, KeyValueOp, OPERATION_KEYS_MAX, Write,
};

use super::*;
use crate::Retention;
use crate::commands::Work;
use crate::key_value::READ_BYTES_MAX;

const LARGE_VALUE_BYTES: usize = 500_000;

impl Group {
    fn fill(&mut self, generation: u64, keys: usize) {
        let pairs = (0..keys).map(|number| (number.to_string(), Bytes::new())).collect();
        self.run(Command::KeyValue(self.operation(generation, KeyValueOp::Set(pairs))));
    }

    fn operation(&self, generation: u64, op: KeyValueOp) -> KeyValueCommand {
        let call = KeyValueCall { store: "default".into(), op };
        let access = Access { service: service("s"), generation: Generation(generation), call };
        let token = Token { incarnation: Incarnation(1), number: self.index };
        KeyValueCommand::new(access, token, u64::MAX)
    }

    fn with_large_values() -> Group {
        let (mut group, value) = (Group::default(), Bytes::from(vec![b'x'; LARGE_VALUE_BYTES]));
        for key in 0..OPERATION_KEYS_MAX {
            let set = KeyValueOp::Set(vec![(key.to_string(), value.clone())]);
            group.run(Command::KeyValue(group.operation(1, set)));
        }
        group
    }

    /// Gives the service about 1 MB of history.
    fn deploy_much(&mut self, name: &str) {
        let mut revision = Revision::of(Digest::of(b"named"));
        revision.variables.insert("v".into(), "x".repeat(50_000));
        self.upload(name, "named", 0);
        for key in 0..20 {
            let change =
                command(name, Change::Deploy { revision: revision.clone(), percent: 100 }, key);
            self.run(Command::Change(ChangeCommand { history_generations: 100, ..change }));
        }
    }
}

#[test]
fn no_sweep_passes_over_what_earlier_ones_deleted() {
    let mut group = Group::default();
    group.upload("s", "code", 0);
    for _ in 0..2 {
        // The second of these comes while the first is being swept.
        for sweeps in [2, 100] {
            let generation = group.change(deploy("code", 100)).unwrap();
            group.fill(generation, 5000);
            group.change(Change::Purge).unwrap();
            group.deletions.retain(|key| key[0] != Space::Trash as u8);
            let is_due =
                |group: &mut Group| group.apply(Command::Sweep).clock.due == Some(group.time);
            assert_eq!((0..sweeps).all(|_| is_due(&mut group)), sweeps == 2);
        }
    }
    assert!(group.rows.keys().all(|key| key[0] != Space::Values as u8));
    // Each sweep passes the last key of the one before it.
    assert!(group.deletions_passed.get() < 100, "{:?}", group.deletions_passed);
}

#[test]
fn nothing_passes_over_the_generations_that_were_dropped() {
    let mut group = Group::default();
    group.upload("s", "code", 0);
    (0..50).for_each(|_| _ = group.change(deploy("code", 100)).unwrap());
    group.change(Change::Secret { name: "key".into(), value: None }).ok();
    group.change(Change::RollbackToPrevious { with_secrets: false }).ok();
    let token = Token { incarnation: Incarnation(1), number: 1 };
    group.run(Command::Prune(AnonymousPrune(service("s"), 2, token).into()));
    assert_eq!((group.history().len(), group.deletions_passed.get()), (2, 0));
}

#[test]
fn a_review_of_unused_code_reads_one_large_history_once() {
    let (mut group, names) = (Group::default(), ["a", "b", "c"]);
    for name in names {
        group.deploy_much(name);
        (0..100).for_each(|number| group.upload(name, &number.to_string(), 0));
    }
    let (mut next, mut entries) = (Some(Bytes::new()), 0);
    while let Some(from) = next {
        let retention = Retention { unused: Duration::ZERO, deleted: Duration::MAX };
        let collect = CodeCommand::Collect { from, waited: Duration::ZERO, retention };
        let Applied { found: ShardResponse::Collected { next: later, .. }, work_bytes, .. } =
            group.apply(Command::Code(collect))
        else {
            panic!()
        };
        assert!(work_bytes < 1_500_000, "{work_bytes}");
        (next, entries) = (later, entries + 1);
    }
    // The first only notes the uploads.
    assert_eq!(entries, 1 + names.len());
    assert_eq!(group.rows.keys().filter_map(|key| code_named_by(key)).count(), names.len());
}

#[test]
fn a_small_ask_about_a_large_outcome_gets_only_its_size() {
    let (mut group, key) = (Group::default(), "k".parse::<CallKey>().unwrap());
    let finish = |number, recorded| {
        let token = Token { incarnation: Incarnation(1), number };
        Command::Finish(Finish {
            service: service("s"),
            key: key.clone(),
            token,
            recorded,
            wrote: None,
        })
    };
    let large = Problem { detail: "x".repeat(1 << 20), ..Code::GuestTrapped.because("") };
    group.begin("k", 1, u64::MAX);
    let record = group.run(finish(1, large.into()));
    assert!(matches!(record, ShardResponse::Call(_)));

    let size = ShardResponse::Larger { bytes: crate::size_of(&record) - 1 };
    let look = Query::Call { service: service("s"), key: key.clone() };
    assert!(group.begin("k", 2, u64::MAX) == size);
    assert!(group.run(finish(2, Code::LeaseLost.because("").into())) == size);
    assert!(query(&group, &look).unwrap() == size);
    let with_room = Query::LargeCall { service: service("s"), key, bytes_max: 2 << 20 };
    assert!(query(&group, &with_room).unwrap() == record);
}

fn renewal(keys: usize) -> KeyValueOp {
    let writes = (0..keys).map(|key| (key.to_string(), Write::Expire(Expiry::AtUnixMs(DAY_MS))));
    KeyValueOp::Batch(Batch { conditions: Vec::new(), writes: writes.collect() })
}

#[test]
fn a_batch_that_frees_nothing_reads_no_more_than_its_limit_and_takes_turns() {
    let mut group = Group::with_large_values();
    for seed in 0..100 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let keys = random.random_range(1..if seed % 2 == 0 { 12 } else { OPERATION_KEYS_MAX });
        let mut batch = Batch::default();
        for _ in 0..random.random_range(0..=OPERATION_KEYS_MAX) {
            batch.conditions.push((random.random_range(0..keys).to_string(), Condition::Present));
        }
        for _ in 0..random.random_range(0..=OPERATION_KEYS_MAX) {
            let expiry = Expiry::AtUnixMs(random.random_range(DAY_MS..2 * DAY_MS));
            batch.writes.push((random.random_range(0..keys).to_string(), Write::Expire(expiry)));
        }
        let named =
            batch.conditions.iter().map(|it| &it.0).chain(batch.writes.iter().map(|it| &it.0));
        let values = BTreeSet::from_iter(named).len();
        let command = Command::KeyValue(group.operation(1, KeyValueOp::Batch(batch)));
        assert_eq!(command.describe().cost.work == Work::Much, values > 1, "seed {seed}");
        let Applied { found, work_bytes, .. } = group.apply(command);
        let is_refused =
            matches!(&found, ShardResponse::Rejected(it) if it.code == Code::BodyTooLarge);
        assert_eq!(is_refused, values * LARGE_VALUE_BYTES > READ_BYTES_MAX, "seed {seed}");
        // The account needs the length of each value that gets an expiry, but no value is written.
        assert!(work_bytes < 2 * READ_BYTES_MAX, "seed {seed}: {work_bytes}");
    }
}

#[test]
fn a_batch_of_any_size_that_0_6_logged_still_takes_effect() {
    let mut group = Group::with_large_values();
    let rows = group.rows.len();
    let found = group.run(Command::KeyValue0_6(group.operation(1, renewal(OPERATION_KEYS_MAX))));
    assert!(matches!(found, ShardResponse::KeyValue(_)), "{found:?}");
    assert!(group.rows.len() >= rows + 2 * OPERATION_KEYS_MAX);
}
