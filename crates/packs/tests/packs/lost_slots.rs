//! The index alone never decides that a record is gone, and a start notices what is.

use std::fs;
use std::path::Path;

use torpor_packs::{HEADER_BYTES, Packs, Reader, Wait};

use crate::fixture::*;

const PAGE_BYTES: usize = 4096;
const ENGINE_RECORD: u64 = 1000;
const SERVICES: std::ops::Range<u64> = 90..110;

/// Services on one engine, among records that nothing names.
fn filled(dir: &Path) {
    let packs = open(dir);
    packs.put(&[shared(ENGINE_RECORD)]).unwrap();
    packs.put(&SERVICES.map(|it| needing(it, ENGINE_RECORD)).collect::<Vec<_>>()).unwrap();
    put(&packs, 200..260);
    packs.set_complete();
    packs.checkpoint().unwrap();
}

fn edit(path: &Path, change: impl FnOnce(&mut [u8])) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn collect(packs: &Packs, kept: impl IntoIterator<Item = u64>) {
    let mut marks = packs.begin_collection().unwrap();
    kept.into_iter().for_each(|number| marks.add(name(number)));
    packs.collect(marks).unwrap();
}

fn lost(dir: &Path) -> Vec<u64> {
    SERVICES.chain([ENGINE_RECORD]).filter(|number| !loads(dir, *number)).collect()
}

/// Gives `check` a folder in which a bit of each slot in turn is flipped, and each page of the index zeroed.
fn with_each_damage_to(fill: fn(&Path), check: impl Fn(&Path)) {
    let first = tempfile::tempdir().unwrap();
    fill(first.path());
    let index = fs::read(first.path().join("index")).unwrap();
    let slots = (0..index.len()).step_by(32).filter(|at| index[*at..][..32] != [0; 32]);
    let pages = (0..index.len()).step_by(PAGE_BYTES);
    for (at, is_page) in slots.map(|at| (at, false)).chain(pages.map(|at| (at, true))) {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("packs")).unwrap();
        let others = ["index", "checkpoint"].map(|it| first.path().join(it));
        for file in pack_files(first.path()).into_iter().chain(others) {
            fs::copy(&file, dir.path().join(file.strip_prefix(first.path()).unwrap())).unwrap();
        }
        edit(&dir.path().join("index"), |bytes| match is_page {
            true => bytes[at..][..PAGE_BYTES].fill(0),
            false => bytes[at + at / 32 % 32] ^= 1,
        });
        check(dir.path());
    }
}

#[test]
fn a_collection_keeps_every_named_or_needed_record_whose_slot_is_lost() {
    with_each_damage_to(filled, |dir| {
        let packs = open(dir);
        collect(&packs, SERVICES);
        assert!(!packs.has(name(200)));
        packs.search().unwrap();
        assert_eq!(lost(dir), [0; 0]);
    });
}

#[test]
fn a_search_finds_every_record_whose_slot_is_lost() {
    with_each_damage_to(filled, |dir| {
        let packs = open(dir);
        packs.search().unwrap();
        assert_eq!((lost(dir), packs.search().unwrap()), (Vec::new(), 0));
    });
}

fn spoil_header(dir: &Path, number: u64, spoil: impl FnOnce(&mut [u8])) {
    let reader = Reader::new(dir);
    let found = reader.find(name(number), Wait::Yes).unwrap();
    edit(&reader.pack_path(found.pack), |it| {
        spoil(&mut it[found.offset as usize..][..HEADER_BYTES])
    });
}

#[test]
fn a_new_index_has_the_records_behind_a_damaged_header() {
    // The second is aligned.
    for (number, byte) in [95, 99].into_iter().flat_map(|it| [(it, 0), (it, 150), (it, 191)]) {
        let dir = tempfile::tempdir().unwrap();
        filled(dir.path());
        spoil_header(dir.path(), number, |header| header[byte] ^= 4);
        fs::remove_file(dir.path().join("index")).unwrap();
        collect(&open(dir.path()), SERVICES);
        assert_eq!(lost(dir.path()), [number]);
    }
    let dir = tempfile::tempdir().unwrap();
    filled(dir.path());
    spoil_header(dir.path(), 95, |header| header.fill(0));
    fs::remove_file(dir.path().join("checkpoint")).unwrap();
    collect(&open(dir.path()), SERVICES);
    assert_eq!(lost(dir.path()), [95]);
}

#[test]
fn a_pack_that_cannot_be_walked_stays_while_named_records_are_missing() {
    let dir = tempfile::tempdir().unwrap();
    filled(dir.path());
    spoil_header(dir.path(), 92, |header| header.fill(0xff));
    fs::remove_file(dir.path().join("index")).unwrap();
    let (packs, pack) = (open(dir.path()), pack_files(dir.path()).remove(0));
    collect(&packs, SERVICES);
    assert!(pack.exists());
    collect(&packs, [90, 91]);
    assert!(!pack.exists() && loads(dir.path(), 91));
}

#[test]
fn one_record_that_needs_a_shared_one_whose_pack_is_gone_counts_as_lacking() {
    for restarts in [true, false] {
        let dir = tempfile::tempdir().unwrap();
        open(dir.path()).put(&[shared(1)]).unwrap();
        let mut packs = open(dir.path());
        packs.put(&[needing(2, 1), needing(3, 1)]).unwrap();
        packs.checkpoint().unwrap();
        fs::remove_file(&pack_files(dir.path())[0]).unwrap();
        if restarts {
            packs = open(dir.path());
        } else {
            packs.checkpoint().unwrap();
            assert!(packs.take_damage());
        }
        let lacking = || [2, 3].map(name).map(packs.lacking().unwrap());
        assert_eq!(lacking(), [true, false]);
        packs.put(&[shared(1), needing(2, 1)]).unwrap();
        assert_eq!(lacking(), [false, false]);
        collect(&packs, [3]);
        assert!(loads(dir.path(), 1) && loads(dir.path(), 3));
    }
}

#[test]
fn a_folder_of_packs_that_is_deleted_before_the_first_write_is_made_again() {
    let dir = tempfile::tempdir().unwrap();
    put(&open(dir.path()), 0..2);
    let packs = open(dir.path());
    fs::remove_dir_all(dir.path().join("packs")).unwrap();
    put(&packs, 2..3);
    packs.checkpoint().unwrap();
    assert!(packs.take_damage() && !packs.has(name(0)) && loads(dir.path(), 2));
}

#[test]
fn a_collection_on_a_full_disk_borrows_the_room_that_it_needs() {
    let dir = tempfile::tempdir().unwrap();
    filled(dir.path());
    let (packs, draft) = (open(dir.path()), dir.path().join("checkpoint.new"));
    let before = packs.holding().bytes;
    let collect = |lends: bool| {
        // Every write to this device finds it full.
        std::os::unix::fs::symlink("/dev/full", &draft).unwrap();
        packs.collect_with(packs.begin_collection().unwrap(), &|_| lends)
    };
    assert_eq!(collect(false).unwrap_err().kind(), std::io::ErrorKind::StorageFull);
    assert_eq!(collect(true).unwrap().freed_bytes, before);
}

#[test]
fn a_lost_pack_that_is_put_back_is_not_taken_for_an_emptied_one() {
    let dir = tempfile::tempdir().unwrap();
    filled(dir.path());
    let (pack, away) = (pack_files(dir.path()).remove(0), dir.path().join("away"));
    fs::rename(&pack, &away).unwrap();
    open(dir.path()).checkpoint().unwrap();
    fs::rename(&away, &pack).unwrap();
    collect(&open(dir.path()), SERVICES);
    assert_eq!(lost(dir.path()), [0; 0]);
}

/// The only user of an engine lies in a later pack, all of which is in use.
fn filled_apart(dir: &Path) {
    let packs = open(dir);
    packs.put(&[shared(ENGINE_RECORD)]).unwrap();
    put(&packs, 200..210);
    let packs = open(dir);
    put(&packs, 0..10);
    packs.put(&[needing(10, ENGINE_RECORD)]).unwrap();
    packs.set_complete();
    packs.checkpoint().unwrap();
}

#[test]
fn an_engine_stays_when_its_only_user_loses_its_slot_in_a_pack_that_stays() {
    with_each_damage_to(filled_apart, |dir| {
        let packs = open(dir);
        collect(&packs, 0..=10);
        assert!(!packs.has(name(200)));
        packs.search().unwrap();
        assert!(loads(dir, 10) && loads(dir, ENGINE_RECORD));
    });
}

#[test]
fn an_engine_stays_while_the_pack_of_its_only_user_is_away() {
    for loses_slots in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        filled_apart(dir.path());
        let (pack, away) = (pack_files(dir.path()).remove(1), dir.path().join("away"));
        fs::rename(&pack, &away).unwrap();
        let packs = open(dir.path());
        if loses_slots {
            edit(&dir.path().join("index"), |bytes| bytes[PAGE_BYTES..].fill(0));
        }
        collect(&packs, 0..=10);
        fs::rename(&away, &pack).unwrap();
        let packs = open(dir.path());
        packs.search().unwrap();
        assert!(loads(dir.path(), 10) && loads(dir.path(), ENGINE_RECORD), "{loses_slots}");
        collect(&packs, 0..10);
        assert!(!packs.has(name(ENGINE_RECORD)));
    }
}

#[test]
fn a_dropped_record_that_is_named_again_lacks_the_engine_that_went_with_it() {
    let dir = tempfile::tempdir().unwrap();
    filled_apart(dir.path());
    let packs = open(dir.path());
    collect(&packs, 0..10);
    collect(&packs, 0..=10);
    assert!(packs.lacking().unwrap()(name(10)));
}

#[test]
fn no_collection_deletes_what_lies_behind_a_damaged_header() {
    let named = 201;
    for (flipped_bits, loses_index) in [(1, false), (1, true), (3, false), (3, true)] {
        let dir = tempfile::tempdir().unwrap();
        filled(dir.path());
        let reader = Reader::new(dir.path());
        let found = reader.find(name(named), Wait::Yes).unwrap();
        edit(&reader.pack_path(found.pack), |it| it[found.offset as usize + 20] ^= flipped_bits);
        if loses_index {
            fs::remove_file(dir.path().join("index")).unwrap();
        }
        let packs = open(dir.path());
        while !packs.scrub(u64::MAX).unwrap().finished {}
        (0..2).for_each(|_| collect(&packs, [named]));
        let holds = |pack| memchr::memmem::find(&fs::read(pack).unwrap(), &run(named)).is_some();
        assert!(pack_files(dir.path()).iter().any(holds), "{flipped_bits} {loses_index}");
    }
}

#[test]
fn a_reader_finds_new_records_although_a_copy_links_to_the_old_index() {
    let dir = tempfile::tempdir().unwrap();
    let (packs, reader) = (open(dir.path()), Reader::new(dir.path()));
    put(&packs, 0..1);
    reader.record(name(0)).unwrap();
    fs::hard_link(dir.path().join("index"), dir.path().join("copy")).unwrap();
    put(&packs, 1..900);
    reader.record(name(899)).unwrap();
}

#[test]
fn what_only_a_newer_index_has_counts_as_lacking() {
    let (dir, old) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    filled(dir.path());
    fs::create_dir(old.path().join("packs")).unwrap();
    let copy =
        |path: &Path| fs::copy(path, old.path().join(path.strip_prefix(&dir).unwrap())).unwrap();
    pack_files(dir.path()).iter().for_each(|pack| _ = copy(pack));
    copy(&dir.path().join("checkpoint"));
    put(&open(dir.path()), 300..301);
    copy(&dir.path().join("index"));
    let packs = open(old.path());
    assert_eq!([200, 300].map(name).map(packs.lacking().unwrap()), [false, true]);
    assert!(!packs.holds_upload(name(300)));
}

#[test]
fn a_pack_or_an_index_that_is_cut_short_is_noticed() {
    for is_index in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        filled(dir.path());
        let packs = open(dir.path());
        let path =
            if is_index { dir.path().join("index") } else { pack_files(dir.path()).remove(0) };
        fs::File::options().write(true).open(path).unwrap().set_len(PAGE_BYTES as u64).unwrap();
        packs.checkpoint().unwrap();
        assert!(packs.take_damage());
        assert_eq!(packs.has(name(259)), is_index);
    }
}

#[test]
fn a_pack_that_cannot_be_read_is_told_from_one_that_is_gone() {
    let dir = tempfile::tempdir().unwrap();
    filled(dir.path());
    let (packs, pack) = (open(dir.path()), pack_files(dir.path()).remove(0));
    assert!(!packs.fails_to_read(name(ENGINE_RECORD)));
    fs::remove_file(&pack).unwrap();
    assert!(!packs.fails_to_read(name(ENGINE_RECORD)));
    fs::create_dir(&pack).unwrap();
    assert!(packs.fails_to_read(name(ENGINE_RECORD)));
}

#[test]
fn nothing_counts_as_absent_while_the_index_is_cut_or_a_pack_was_unread() {
    let dir = tempfile::tempdir().unwrap();
    let packs = open(dir.path());
    put(&packs, 0..1);
    packs.checkpoint().unwrap();
    let packs = open(dir.path());
    let index = fs::File::options().write(true).open(dir.path().join("index")).unwrap();
    let whole = index.metadata().unwrap().len();
    index.set_len(PAGE_BYTES as u64).unwrap();
    assert!(!packs.has(name(0)) && packs.fails_to_read(name(0)));

    index.set_len(whole).unwrap();
    // Each read of a folder gives an error.
    let (pack, aside) = (pack_files(dir.path()).remove(0), dir.path().join("aside"));
    fs::rename(&pack, &aside).unwrap();
    (0..20).for_each(|it| fs::create_dir_all(pack.join(format!("{it:020}"))).unwrap());
    assert_eq!(packs.search().unwrap(), 0);
    assert!(!packs.has(name(0)) && packs.fails_to_read(name(0)));

    fs::remove_dir_all(&pack).unwrap();
    fs::rename(&aside, &pack).unwrap();
    packs.search().unwrap();
    assert!(packs.has(name(0)) && !packs.fails_to_read(name(1)));
}

#[test]
fn the_next_upload_does_not_hide_that_the_newest_pack_was_cut() {
    let dir = tempfile::tempdir().unwrap();
    let packs = open(dir.path());
    put(&packs, 0..1);
    let pack = fs::File::options().write(true).open(pack_files(dir.path()).remove(0));
    pack.unwrap().set_len(HEADER_BYTES as u64).unwrap();
    put(&packs, 1..2);
    packs.checkpoint().unwrap();
    assert!(packs.take_damage() && !packs.has(name(0)) && loads(dir.path(), 1));
}
