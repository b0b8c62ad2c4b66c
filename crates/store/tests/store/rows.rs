//! Many rows, through many checkpoints, merges and restarts.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use torpor_model::key_value::{KeyValueCall, KeyValueOp};
use torpor_model::{CallKey, Code, Generation, ServiceId};
use torpor_state::disk::{GroupWrite, LogEntry, LogPosition, Read, ReadResult};
use torpor_state::map::GroupId;
use torpor_state::{
    self as state, Access, Begin, Command, Finish, GroupTime, Incarnation, KeyValueCommand, Query,
    Token,
};
use torpor_store::{Condition, Options, Store};

use crate::faulty::{FaultyDisk, Unsynced};
use crate::model::*;

const BATCH_ENTRIES: u64 = 20;
const MS_PER_ENTRY: u64 = 20;

fn call(number: u64) -> (ServiceId, CallKey) {
    let service = format!("s{}", number % 5).parse().unwrap();
    (ServiceId { tenant: "t".parse().unwrap(), service }, format!("k{number}").parse().unwrap())
}

pub fn begin(number: u64, retention: Duration) -> Command {
    let ((service, key), token) = (call(number), Token { incarnation: Incarnation(0), number });
    Command::Begin(Begin {
        service,
        key,
        request: component(number).into(),
        token,
        generation: Generation(1),
        timeout: Duration::ZERO,
        retention,
        quota_bytes: u64::MAX,
        recorded: None,
    })
}

/// Keys come back, both while they are kept and after they have expired.
pub fn any_command(random: &mut ChaCha8Rng) -> Command {
    let number = random.random_range(..600);
    let ((service, key), token) = (call(number), Token { incarnation: Incarnation(0), number });
    let recorded = Code::GuestTrapped.because("x".repeat(random.random_range(..300))).into();
    match random.random_range(..20_u8) {
        0 => Command::Sweep,
        1..10 => Command::Finish(Finish { service, key, token, recorded, wrote: None }),
        _ => begin(number, Duration::from_secs(random.random_range(1..15))),
    }
}

/// Appends and applies the commands from the index `first` on.
pub fn batch(first: u64, commands: impl Iterator<Item = Command>) -> GroupWrite {
    let entry = |(index, command)| LogEntry {
        position: LogPosition { term: 1, index },
        data: postcard::to_stdvec(&(GroupTime(index * MS_PER_ENTRY), command)).unwrap().into(),
    };
    let apply: Vec<_> = (first..).zip(commands).map(entry).collect();
    let compact = Some(LogPosition { term: 1, index: first.saturating_sub(500) });
    GroupWrite { append: apply.clone(), apply, compact, ..GroupWrite::default() }
}

fn look_up(number: u64) -> Query {
    let (service, key) = call(number);
    Query::Call { service, key }
}

#[test]
fn a_churning_ledger_always_matches_a_plain_map() {
    for (seed, memory_bytes) in [(1, 4 << 10), (2, 30 << 10), (3, 200 << 10)] {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let options = Options { memory_bytes, cache_bytes: 4 << 10, ..options() };
        let (disk, mut model) = (FaultyDisk::default(), MapRows::default());
        let mut store = Store::open(disk.shared(), &options).unwrap().store;
        for first in (1..10_000).step_by(BATCH_ENTRIES as usize) {
            let write = batch(first, (0..BATCH_ENTRIES).map(|_| any_command(&mut random)));
            let apply = |entry| state::apply(&mut model, entry, Default::default()).unwrap();
            let applied: Vec<_> = write.apply.iter().map(apply).collect();
            assert_eq!(store.write(&to(SHARD, write)).unwrap().applied[&SHARD], applied);
            (0..random.random_range(..6_u8)).for_each(|_| _ = store.upkeep().unwrap());
            if random.random_ratio(1, 30) {
                disk.power_cycle(Unsynced::Mixed(first));
                let opened = Store::open(disk.shared(), &options).unwrap();
                assert_eq!(opened.condition, Condition::Intact);
                assert_eq!(rows_of(&opened.store, SHARD).unwrap(), model);
                store = opened.store;
            }
            let query = look_up(random.random_range(..600));
            let right = ReadResult::Query(state::query(&model, &query).unwrap());
            assert_eq!(store.read(&Read::Query { group: SHARD, query }).unwrap(), right);
        }
        assert!(disk.copy_database().bytes.len() < 8 << 20, "what expired takes no room");
    }
}

#[test]
fn what_is_done_at_once_is_whole_or_not_at_all_and_never_waits_for_the_disk() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let options = Options { memory_bytes: 64 << 10, ..options() };
    let (disk, mut model) = (FaultyDisk::default(), MapRows::default());
    let (store, mut counts) = (Store::open(disk.shared(), &options).unwrap().store, [[0; 2]; 2]);
    for first in (1..3000).step_by(3) {
        let apply = batch(first, (0..3).map(|_| any_command(&mut random))).apply;
        store
            .write(&to(SHARD, GroupWrite { append: apply.clone(), ..Default::default() }))
            .unwrap();
        settle(&store).unwrap();
        let right =
            apply.iter().map(|it| state::apply(&mut model, it, Default::default()).unwrap());
        let right: Vec<_> = right.collect();
        let (is_cold, calls) = (random.random(), disk.state().calls);
        disk.state().is_cold = is_cold;
        let write = to(SHARD, GroupWrite { apply, ..GroupWrite::default() });
        let written = store.write_at_once(&write);
        let query = look_up(random.random_range(..600));
        let found = ReadResult::Query(state::query(&model, &query).unwrap());
        let read =
            written.as_ref().and_then(|_| store.read_at_once(&Read::Query { group: SHARD, query }));
        assert!(read.is_none_or(|read| read == found));
        assert!(!is_cold || disk.state().calls == calls);
        counts[usize::from(is_cold)][usize::from(written.is_some())] += 1;
        assert_eq!(written.unwrap_or_else(|| store.write(&write).unwrap()).applied[&SHARD], right);
    }
    let [[warm_left, warm_done], [cold_left, _]] = counts;
    assert!(warm_done > 2 * warm_left && cold_left > 2 * warm_left, "{counts:?}");

    store.write(&vote(2)).unwrap();
    disk.power_cycle(Unsynced::Lost);
    assert_eq!(
        rows_of(&Store::open(disk.shared(), &options).unwrap().store, SHARD).unwrap(),
        model
    );
}

#[test]
fn a_write_stops_applying_at_its_bound_and_a_restart_repeats_only_that_much() {
    let disk = FaultyDisk::default();
    let store = Store::open(disk.shared(), &options()).unwrap().store;
    let all = batch(1, (0..100).map(|number| begin(number, Duration::from_secs(9999))));
    let bounded = GroupWrite { work_bytes_max: Some(10_000), ..all.clone() };
    let results = store.write(&to(SHARD, bounded)).unwrap().applied.remove(&SHARD).unwrap();
    let work: Vec<usize> = results.iter().map(|it| it.work_bytes).collect();
    assert!(work[1..].iter().sum::<usize>() < 10_000 && work.iter().sum::<usize>() >= 10_000);

    disk.power_cycle(Unsynced::Mixed(1));
    let opened = Store::open(disk.shared(), &options()).unwrap();
    assert_eq!(opened.recovered.groups[&SHARD].applied.index, results.len() as u64);
    let rest = GroupWrite { apply: all.apply[results.len()..].to_vec(), ..GroupWrite::default() };
    opened.store.write(&to(SHARD, rest)).unwrap();
    let mut model = MapRows::default();
    all.apply.iter().for_each(|it| _ = state::apply(&mut model, it, Default::default()).unwrap());
    assert_eq!(rows_of(&opened.store, SHARD).unwrap(), model);
}

#[test]
fn a_long_apply_beside_commits_keeps_its_bound_its_results_and_its_rows() {
    let (disk, mut model) = (FaultyDisk::default(), MapRows::default());
    let options = Options { memory_bytes: 64 << 10, ..options() };
    let store = Store::open(disk.shared(), &options).unwrap().store;
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let log = batch(1, (0..3000).map(|_| any_command(&mut random))).apply;
    store.write(&to(SHARD, GroupWrite { append: log.clone(), ..Default::default() })).unwrap();
    let (mut results, bound) = (Vec::new(), 300_000);
    std::thread::scope(|scope| {
        scope.spawn(|| (2..200).for_each(|term| _ = store.write(&vote(term)).unwrap()));
        while results.len() < log.len() {
            let (apply, work_bytes_max) = (log[results.len()..].to_vec(), Some(bound));
            let write = to(SHARD, GroupWrite { apply, work_bytes_max, ..Default::default() });
            let applied = store.write(&write).unwrap().applied.remove(&SHARD).unwrap();
            let work: usize = applied.iter().map(|it| it.work_bytes).sum();
            assert!(work - applied.last().unwrap().work_bytes < bound);
            results.extend(applied);
            assert!(work >= bound || results.len() == log.len());
        }
    });
    let apply = |entry| state::apply(&mut model, entry, Default::default()).unwrap();
    assert_eq!(results, log.iter().map(apply).collect::<Vec<_>>());

    store.write(&vote(200)).unwrap();
    disk.power_cycle(Unsynced::Lost);
    let store = Store::open(disk.shared(), &options).unwrap().store;
    assert_eq!(rows_of(&store, SHARD).unwrap(), model);
}

#[test]
fn groups_that_are_applied_at_the_same_time_each_end_as_if_alone() {
    let (disk, options) = (FaultyDisk::default(), Options { memory_bytes: 64 << 10, ..options() });
    let store = Store::open(disk.shared(), &options).unwrap().store;
    let play = |group: GroupId| {
        let (mut random, mut model) =
            (ChaCha8Rng::seed_from_u64(group.0 as u64), MapRows::default());
        for first in (1..2000).step_by(200) {
            let apply = batch(first, (0..200).map(|_| any_command(&mut random))).apply;
            let right = |entry| state::apply(&mut model, entry, Default::default()).unwrap();
            let right = Vec::from_iter(apply.iter().map(right));
            let append = GroupWrite { append: apply.clone(), ..Default::default() };
            store.write(&to(group, append)).unwrap();
            let written = store.write(&to(group, GroupWrite { apply, ..Default::default() }));
            assert_eq!(written.unwrap().applied[&group], right);
        }
        (group, model)
    };
    let models = std::thread::scope(|scope| {
        scope.spawn(|| (0..200).for_each(|_| settle(&store).unwrap()));
        [11, 12, 13].map(|id| scope.spawn(move || play(GroupId(id)))).map(|it| it.join().unwrap())
    });
    store.write(&vote(2)).unwrap();
    disk.power_cycle(Unsynced::Lost);
    let store = Store::open(disk.shared(), &options).unwrap().store;
    models.iter().for_each(|(group, model)| assert_eq!(rows_of(&store, *group).unwrap(), *model));
}

#[test]
fn a_brief_read_gives_up_over_many_deletions_and_never_answers_with_less() {
    let store = Store::open(
        FaultyDisk::default().shared(),
        &Options { memory_bytes: 64 << 20, ..options() },
    )
    .unwrap()
    .store;
    let (service, _) = call(0);
    let access = |op| {
        let call = KeyValueCall { store: "default".into(), op };
        Access { service: service.clone(), generation: Generation(1), call }
    };
    let write = |number, op| {
        let token = Token { incarnation: Incarnation(0), number };
        let command = KeyValueCommand::new(access(op), token, u64::MAX);
        store.write(&to(SHARD, batch(number, [Command::KeyValue(command)].into_iter()))).unwrap();
    };
    let keys = |range: std::ops::Range<u32>| range.map(|number| format!("{number:05}"));
    let list = |cursor: &str| {
        let access = access(KeyValueOp::Keys { cursor: Some(cursor.into()) });
        Read::Query {
            group: SHARD,
            query: Query::KeyValue { access, bytes_max: usize::MAX, present: Default::default() },
        }
    };
    write(1, KeyValueOp::Set(keys(0..20_001).map(|key| (key, "".into())).collect()));
    write(2, KeyValueOp::Delete(keys(0..20_000).collect()));
    let whole = store.read(&list("")).unwrap();
    assert_eq!(store.read_briefly(&list("")).unwrap(), None);
    assert_eq!(store.read_briefly(&list("19000")).unwrap(), Some(whole));
}

/// The bytes that opening reads, and the calls to the disk for 200 lookups after it.
fn costs_with(records: u64) -> (usize, u64) {
    let (disk, options) = (FaultyDisk::default(), Options { verify_bytes: 0, ..options() });
    let store = Store::open(disk.shared(), &options).unwrap().store;
    for first in (1..records).step_by(100) {
        let commands = (first..first + 100).map(|number| begin(number, Duration::from_secs(9999)));
        store.write(&to(SHARD, batch(first, commands))).and_then(|_| settle(&store)).unwrap();
    }
    store.rest().and_then(|()| settle(&store)).unwrap();
    disk.state().bytes_read = 0;
    let store = Store::open(disk.shared(), &options).unwrap().store;
    let opening_bytes = disk.state().bytes_read;
    settle(&store).unwrap();
    let calls = disk.state().calls;
    for query in (1..=200).map(|number| look_up(number * records / 200)) {
        let found = store.read(&Read::Query { group: SHARD, query }).unwrap();
        assert!(matches!(found, ReadResult::Query(state::ShardResponse::Call(_))));
    }
    (opening_bytes, disk.state().calls - calls)
}

#[test]
fn opening_reads_no_rows_and_a_lookup_takes_one_read() {
    let [(small_bytes, _), (large_bytes, large_calls)] = [2000, 20_000].map(costs_with);
    // These segments are 64 times smaller than real ones, so their directories weigh that much more.
    assert!((large_bytes - small_bytes) / 18_000 < 15, "{small_bytes} and {large_bytes}");
    assert!((200..215).contains(&large_calls), "{large_calls}");
}
