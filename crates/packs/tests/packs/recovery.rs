//! What was stored is there after a crash, and damage is never served.

use std::fs;

use rustix::fs::{Advice, fadvise};
use torpor_packs::{HEADER_BYTES, Packs, PutError, Reader, Wait};

use crate::fixture::*;

fn scrub(packs: &Packs) -> u64 {
    let steps = std::iter::repeat_with(|| packs.scrub(100_000).unwrap());
    steps.take_while(|step| !step.finished).map(|step| step.damaged).sum()
}

#[test]
fn many_writers_fill_a_growing_index_while_a_reader_reads() {
    let dir = tempfile::tempdir().unwrap();
    let packs = &open(dir.path());
    put(packs, 0..1);
    std::thread::scope(|scope| {
        let write = |writer: u64| {
            (0..20).for_each(|it| put(packs, writer * 700 + it * 50..writer * 700 + it * 50 + 50))
        };
        let writers: Vec<_> = (0..4).map(|writer| scope.spawn(move || write(writer))).collect();
        while !writers.iter().all(|writer| writer.is_finished()) {
            assert!(loads(dir.path(), 0));
        }
    });
    assert!((0..3100).all(|number| loads(dir.path(), number)));
    assert!(!loads(dir.path(), 3100));
    assert_eq!(packs.get(name(5)), Some(record(5)));
    let before = packs.holding();
    put(packs, 0..3100);
    assert_eq!(packs.holding(), before);
    let large = Reader::new(dir.path()).find(name(99), Wait::Yes).unwrap();
    assert_eq!((large.offset + HEADER_BYTES as u64) % 4096, 0);
}

#[test]
fn a_power_cut_loses_only_the_write_that_it_tore() {
    for cut in [1, 100, 300, 450] {
        let dir = tempfile::tempdir().unwrap();
        let packs = open(dir.path());
        put(&packs, 0..150);
        packs.set_complete();
        packs.checkpoint().unwrap();
        let synced_index = fs::read(dir.path().join("index")).unwrap();
        put(&packs, 150..900);
        put(&packs, 900..901);
        drop(packs);
        fs::write(dir.path().join("index"), synced_index).unwrap();
        let last = fs::File::options().write(true).open(pack_files(dir.path()).pop().unwrap());
        let last = last.unwrap();
        last.set_len(last.metadata().unwrap().len() - cut).unwrap();

        let packs = open(dir.path());
        assert!(packs.is_complete() && !packs.has(name(900)));
        put(&packs, 900..901);
        assert!((0..901).all(|number| loads(dir.path(), number)));
        assert_eq!(scrub(&packs), 0);
    }
}

#[test]
fn slots_that_a_failed_checkpoint_may_have_lost_are_written_again() {
    let dir = tempfile::tempdir().unwrap();
    let [index, obstacle] = ["index", "checkpoint.new"].map(|it| dir.path().join(it));
    let packs = open(dir.path());
    put(&packs, 0..10);
    packs.checkpoint().unwrap();
    let synced_index = fs::read(&index).unwrap();
    put(&packs, 10..20);
    fs::create_dir(&obstacle).unwrap();
    packs.checkpoint().unwrap_err();
    // Linux calls the pages of a failed sync clean, so the next sync succeeds without them.
    fs::write(index, synced_index).unwrap();
    fs::remove_dir(obstacle).unwrap();
    packs.checkpoint().unwrap();
    drop(packs);
    let packs = open(dir.path());
    assert!((0..20).all(|number| packs.has(name(number)) && loads(dir.path(), number)));
}

#[test]
fn a_lost_index_is_made_again_and_a_lost_pack_is_admitted() {
    let dir = tempfile::tempdir().unwrap();
    let reopen = |lost: &std::path::Path| {
        let packs = open(dir.path());
        packs.set_complete();
        packs.checkpoint().unwrap();
        fs::remove_file(lost).unwrap();
        open(dir.path())
    };
    put(&open(dir.path()), 0..900);
    for lost in ["index", "checkpoint"] {
        assert!(!reopen(&dir.path().join(lost)).is_complete());
        assert!((0..900).all(|number| loads(dir.path(), number)));
    }
    let packs = reopen(&pack_files(dir.path())[0]);
    assert!(!packs.is_complete() && !packs.has(name(0)) && packs.has(name(899)));
}

#[test]
fn a_folder_that_is_deleted_under_its_writer_is_made_again() {
    let dir = tempfile::tempdir().unwrap();
    let code = dir.path().join("code");
    let packs = open(&code);
    put(&packs, 0..2);
    fs::remove_dir_all(&code).unwrap();
    put(&packs, 1..3);
    assert_eq!(
        [0, 1, 2].map(|it| (packs.has(name(it)), loads(&code, it))),
        [(false, false), (true, true), (true, true)]
    );
}

#[test]
fn the_scrub_reads_from_the_disk_what_the_kernel_has_cached() {
    let fetched = || -> u64 {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
        counts.lines().find_map(|it| it.strip_prefix("read_bytes: ")?.parse().ok()).unwrap_or(0)
    };
    let dir = tempfile::tempdir().unwrap();
    let packs = open(dir.path());
    put(&packs, 0..2000);
    // The first pass may fetch this program too.
    let [_, cold, cached] = [false, false, true].map(|is_cached| {
        for path in pack_files(dir.path()) {
            match is_cached {
                true => drop(fs::read(path).unwrap()),
                false => fadvise(fs::File::open(path).unwrap(), 0, None, Advice::DontNeed).unwrap(),
            }
        }
        let before = fetched();
        while !packs.scrub(u64::MAX).unwrap().finished {}
        fetched() - before
    });
    assert!(cached >= cold / 2, "it fetched {cached} bytes of {cold}");
}

#[test]
fn the_scrub_takes_no_zeroed_record_for_the_padding_before_an_aligned_one() {
    for is_wholly in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let packs = open(dir.path());
        put(&packs, 97..103);
        let found = Reader::new(dir.path()).find(name(98), Wait::Yes).unwrap();
        let path = &pack_files(dir.path())[0];
        let mut bytes = fs::read(path).unwrap();
        let zeroed = if is_wholly { record(98).bytes().len() } else { 1 };
        bytes[found.offset as usize..][..zeroed].fill(0);
        fs::write(path, bytes).unwrap();
        assert_eq!(scrub(&packs), 1);
        assert!((97..103).all(|number| packs.has(name(number)) == (number != 98)));
    }
}

#[test]
fn the_scrub_finds_each_damaged_record_and_those_that_need_it() {
    let dir = tempfile::tempdir().unwrap();
    let packs = open(dir.path());
    packs.put(&[shared(1000), needing(1001, 1000)]).unwrap();
    put(&packs, 0..500);
    for (number, offset) in [(1000, HEADER_BYTES + 5), (10, 3), (20, HEADER_BYTES + 5)] {
        let found = Reader::new(dir.path()).find(name(number), Wait::Yes).unwrap();
        let path = &pack_files(dir.path())[0];
        let mut bytes = fs::read(path).unwrap();
        bytes[found.offset as usize + offset] ^= 1;
        fs::write(path, bytes).unwrap();
        assert!(!loads(dir.path(), number) && packs.has(name(number)));
    }
    assert_eq!((scrub(&packs), scrub(&packs)), (4, 0));
    let absent: Vec<_> = (0..500).chain(1000..1002).filter(|it| !packs.has(name(*it))).collect();
    assert_eq!(absent, [10, 20, 1000, 1001]);
    assert_eq!(packs.salvage(name(20)).unwrap().rest(), record(20).rest());

    assert!(
        matches!(packs.put(&[needing(1001, 1000)]), Err(PutError::Needs(it)) if it == [name(1000)])
    );
    packs.put(&[needing(1001, 1000), shared(1000), record(10), record(20)]).unwrap();
    assert!(absent.iter().all(|number| loads(dir.path(), *number)));
}

#[test]
fn code_for_another_engine_is_kept_but_never_served() {
    let dir = tempfile::tempdir().unwrap();
    let packs = open(dir.path());
    put(&packs, 0..3);
    packs.set_complete();
    packs.checkpoint().unwrap();
    let packs = open_for(dir.path(), ENGINE + 1);
    assert!(!packs.is_complete() && !packs.has(name(1)) && !loads(dir.path(), 1));
    assert_eq!((packs.get(name(1)), packs.salvage(name(1))), (None, Some(record(1))));
    assert!(matches!(packs.put(&[record(5)]), Err(PutError::Unusable)));
}

#[test]
fn one_record_that_needs_a_damaged_shared_one_counts_as_lacking() {
    let dir = tempfile::tempdir().unwrap();
    let packs = open(dir.path());
    packs.put(&[shared(1), needing(2, 1), needing(3, 1), record(4)]).unwrap();
    let path = &pack_files(dir.path())[0];
    let mut bytes = fs::read(path).unwrap();
    bytes[HEADER_BYTES] ^= 1;
    fs::write(path, bytes).unwrap();
    assert!(!packs.take_damage() && packs.get(name(1)).is_none() && packs.take_damage());
    let lacking = || [2, 3, 4, 5].map(name).map(packs.lacking().unwrap());
    assert_eq!(lacking(), [true, false, false, true]);
    packs.put(&[shared(1), needing(2, 1)]).unwrap();
    assert_eq!(lacking(), [false, false, false, true]);
}
