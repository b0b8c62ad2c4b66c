//! A collection drops exactly what nobody names, and gives the room back.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use torpor_packs::{Collected, Packs, Record};

use crate::fixture::*;

fn collect(
    packs: &Packs,
    kept: impl IntoIterator<Item = u64>,
    meanwhile: impl FnOnce(),
) -> Collected {
    let mut marks = packs.begin_collection().unwrap();
    kept.into_iter().for_each(|number| marks.add(name(number)));
    meanwhile();
    packs.collect(marks).unwrap()
}

#[test]
fn what_is_marked_claimed_or_stored_meanwhile_stays_readable_throughout() {
    let dir = tempfile::tempdir().unwrap();
    let packs = open(dir.path());
    put(&packs, 0..2000);
    let (before, done) = (packs.holding().bytes, AtomicBool::new(false));
    let collected = std::thread::scope(|scope| {
        scope.spawn(|| {
            let numbers = (0..2000).step_by(10).cycle();
            let mut numbers = numbers.take_while(|_| !done.load(Ordering::Relaxed));
            assert!(numbers.all(|number| loads(dir.path(), number)));
        });
        let collected = collect(&packs, (0..2000).step_by(10), || {
            assert!(packs.claim(name(1)));
            packs.put(&[record(2), record(2000)]).unwrap();
        });
        done.store(true, Ordering::Relaxed);
        collected
    });
    assert_eq!(collected.records, 1798);
    assert!(packs.holding().bytes < before / 10);
    assert_eq!(packs.holding().packs, pack_files(dir.path()).len());
    drop(packs);
    let packs = open(dir.path());
    for number in 0..=2000 {
        let kept = number % 10 == 0 || number < 3;
        assert_eq!((packs.has(name(number)), loads(dir.path(), number)), (kept, kept), "{number}");
    }
}

#[test]
fn a_shared_record_lives_exactly_as_long_as_another_needs_it() {
    let dir = tempfile::tempdir().unwrap();
    let packs = open(dir.path());
    packs.put(&[shared(1), needing(2, 1), needing(3, 1)]).unwrap();
    put(&packs, 10..50);
    collect(&packs, [3], || {});
    assert_eq!([1, 2, 3].map(|number| loads(dir.path(), number)), [true, false, true]);
    assert_eq!(packs.of_shape(shape()), [name(1)]);

    collect(&packs, [], || packs.put(&[needing(4, 1)]).unwrap());
    assert_eq!([1, 3, 4].map(|number| loads(dir.path(), number)), [true, false, true]);
    assert_eq!(collect(&packs, [], || {}).records, 2);
    assert_eq!((packs.of_shape(shape()), packs.holding().bytes), (vec![], 0));
}

#[test]
fn the_short_packs_of_many_starts_are_joined() {
    let dir = tempfile::tempdir().unwrap();
    (0..20).for_each(|number| put(&open(dir.path()), number..number + 1));
    collect(&open(dir.path()), 0..20, || {});
    assert_eq!(pack_files(dir.path()).len(), 1);
    assert!((0..20).all(|number| loads(dir.path(), number)));
}

#[test]
fn a_pack_outlasts_a_failure_to_read_what_is_in_use() {
    let dir = tempfile::tempdir().unwrap();
    let packs = open(dir.path());
    put(&packs, 0..50);
    let path = &pack_files(dir.path())[0];
    let bytes = fs::read(path).unwrap();
    collect(&packs, [40], || fs::write(path, []).unwrap());
    assert!(packs.take_damage() && path.exists());

    fs::write(path, bytes).unwrap();
    packs.put(&[packs.salvage(name(40)).unwrap()]).unwrap();
    collect(&packs, [40], || {});
    assert!(loads(dir.path(), 40) && !path.exists());
}

#[test]
fn what_lies_behind_a_damaged_header_is_moved_to_where_a_new_index_finds_it() {
    let dir = tempfile::tempdir().unwrap();
    let packs = open(dir.path());
    put(&packs, 0..50);
    let first = fs::File::options().write(true).open(&pack_files(dir.path())[0]).unwrap();
    first.write_all_at(b"rot", 3).unwrap();
    assert_eq!(packs.scrub(u64::MAX).unwrap().damaged, 1);
    put(&packs, 0..1);
    collect(&packs, 0..50, || {});
    drop(packs);
    let packs = open_for(dir.path(), ENGINE + 1);
    assert!((0..50).all(|number| packs.salvage(name(number)) == Some(record(number))));
}

#[test]
fn the_index_for_another_engine_still_knows_the_record_behind_a_destroyed_header() {
    let dir = tempfile::tempdir().unwrap();
    put(&open(dir.path()), 0..3);
    let first = fs::File::options().write(true).open(&pack_files(dir.path())[0]).unwrap();
    first.write_all_at(&[0; 64], 0).unwrap();
    let packs = open_for(dir.path(), ENGINE + 1);
    assert!(!packs.has(name(0)));
    assert_eq!(packs.guess(name(0), &[]).unwrap().rest(), record(0).rest());
}

#[test]
fn a_pack_that_is_larger_than_what_a_full_disk_can_lend_is_emptied_from_its_end() {
    assert!(collect_on_a_full_disk(false, 6 << 20));
}

#[test]
fn a_pack_that_a_copy_links_to_is_never_cut() {
    assert!(!collect_on_a_full_disk(true, 6 << 20));
}

#[test]
fn a_full_disk_frees_a_pack_with_a_record_that_is_larger_than_the_loan() {
    assert!(collect_on_a_full_disk(false, 1 << 20));
}

#[test]
fn a_disk_on_which_nothing_can_move_still_gets_the_room_of_dropped_records() {
    let dir = tempfile::tempdir().unwrap();
    put_large(dir.path(), 0..8);
    let (packs, pack) = (open(dir.path()), pack_files(dir.path()).remove(0));
    [[2, 3], [4, 5]].into_iter().for_each(|numbers| refuse_packs(dir.path(), numbers));
    let (mut marks, kept) = (packs.begin_collection().unwrap(), [2, 7]);
    kept.into_iter().for_each(|number| marks.add(name(number)));
    packs.collect(marks).unwrap_err();
    assert!(pack.metadata().unwrap().blocks() * 512 < 3 * RUN_BYTES as u64);
    // A new index must not take what is left of the others for sound.
    pack_files(dir.path())[1..].iter().for_each(|device| fs::remove_file(device).unwrap());
    fs::remove_file(dir.path().join("index")).unwrap();
    let packs = open(dir.path());
    assert!((0..8).filter(|number| packs.has(name(*number))).eq(kept));
    assert!(kept.into_iter().all(|it| packs.get(name(it)) == Some(large(it))));
}

#[test]
fn a_thorough_collection_rewrites_the_packs_with_any_garbage_that_it_can_free() {
    let dir = tempfile::tempdir().unwrap();
    [0..8, 8..16, 16..24].into_iter().for_each(|numbers| put_large(dir.path(), numbers));
    let (packs, files) = (open(dir.path()), pack_files(dir.path()));
    fs::hard_link(&files[1], dir.path().join("copy")).unwrap();
    let (mut marks, kept) = (packs.begin_collection().unwrap(), || (1..24).filter(|it| *it != 9));
    kept().for_each(|number| marks.add(name(number)));
    marks.be_thorough();
    packs.collect(marks).unwrap();
    assert!(files.iter().map(|it| it.exists()).eq([false, true, true]));
    assert!(kept().all(|it| packs.get(name(it)) == Some(large(it))));
}

#[test]
fn a_pack_that_cannot_be_emptied_holds_up_no_other() {
    let dir = tempfile::tempdir().unwrap();
    [0..4, 4..12].into_iter().for_each(|numbers| put_large(dir.path(), numbers));
    let (packs, [linked, other]) = (open(dir.path()), pack_files(dir.path()).try_into().unwrap());
    fs::hard_link(&linked, dir.path().join("copy")).unwrap();
    refuse_packs(dir.path(), [3, 4]);
    let (mut marks, kept) = (packs.begin_collection().unwrap(), [0, 4, 8]);
    kept.into_iter().for_each(|number| marks.add(name(number)));
    assert_eq!(packs.collect(marks).unwrap_err().kind(), std::io::ErrorKind::StorageFull);
    assert_eq!((linked.exists(), other.exists()), (true, false));
    assert!(kept.into_iter().all(|it| packs.get(name(it)) == Some(large(it))));
}

const RUN_BYTES: usize = 1 << 20;

fn large(number: u64) -> Record {
    let (name, run, run_codec) = (name(number), &vec![7; RUN_BYTES], torpor_packs::Codec::Raw);
    let (engine, shared, shape, needs, rest) = (None, false, None, &[], &[]);
    torpor_packs::Draft { name, engine, shared, shape, needs, run, run_codec, rest }.seal()
}

/// They share one pack. When they move, each gets a pack of its own.
fn put_large(dir: &Path, numbers: Range<u64>) {
    let options = torpor_packs::Options { spare_bytes: 0, ..torpor_packs::Options::new(ENGINE) };
    let packs = Packs::open(dir, options).unwrap();
    packs.put(&numbers.map(large).collect::<Vec<_>>()).unwrap();
    packs.checkpoint().unwrap();
}

/// The writes that begin these packs find the disk full.
fn refuse_packs(dir: &Path, numbers: [u32; 2]) {
    for number in numbers {
        std::os::unix::fs::symlink("/dev/full", dir.join(format!("packs/{number:08x}"))).unwrap();
    }
}

/// Returns whether the pack is gone. Less than `loan_bytes` can be borrowed.
fn collect_on_a_full_disk(is_linked: bool, loan_bytes: u64) -> bool {
    let dir = tempfile::tempdir().unwrap();
    put_large(dir.path(), 0..24);
    let (packs, pack) = (open(dir.path()), pack_files(dir.path()).remove(0));
    refuse_packs(dir.path(), [2, 10]);
    let (mut marks, kept) = (packs.begin_collection().unwrap(), || (0..24).step_by(2));
    kept().for_each(|number| marks.add(name(number)));
    let has_shrunk = || pack.metadata().unwrap().len() < 16 * RUN_BYTES as u64;
    let (copy, bytes) = (dir.path().join("copy"), fs::read(&pack).unwrap());
    if is_linked {
        fs::hard_link(&pack, &copy).unwrap();
    }
    let collected = packs.collect_with(marks, &|bytes| bytes < loan_bytes && has_shrunk());
    assert!(!is_linked || fs::read(copy).unwrap() == bytes);
    assert_eq!(collected.is_err(), pack.exists());
    let devices = pack_files(dir.path()).into_iter().filter(|it| it.is_symlink());
    devices.for_each(|it| fs::remove_file(it).unwrap());
    let packs = open(dir.path());
    assert!(kept().all(|it| packs.get(name(it)) == Some(large(it))));
    collected.is_ok()
}
