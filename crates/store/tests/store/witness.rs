//! Databases that are put back in time.

use torpor_core::disk::GroupWrite;
use torpor_store::{Condition, Options, Store};

use crate::faults::at_every_call;
use crate::faulty::{Fault, FaultyDisk, File, Unsynced};
use crate::model::*;

/// A disk whose node has stopped, a copy from one vote earlier in the same run, and its content.
fn with_old_copy() -> (FaultyDisk, File, Content) {
    let (disk, store) = FaultyDisk::founded();
    let content = run_script(&store);
    let copy = disk.copy_database();
    store.write(&vote(9)).unwrap();
    (disk, copy, content)
}

fn is_old(disk: &FaultyDisk, copy: &File) -> bool {
    let disk = disk.fork();
    disk.state().database = copy.clone();
    let opened = disk.reopen();
    matches!(opened.condition, Condition::Old)
        && opened.recovered.groups.values().all(|group| group.trust == Trust::Lost)
}

#[test]
fn an_old_copy_keeps_its_data_and_stays_lost_until_each_group_is_whole() {
    let (disk, copy, before) = with_old_copy();
    disk.state().database = copy;
    let mut expected = distrusted(before, Trust::Lost);
    let opened = disk.reopen();
    assert!(matches!(opened.condition, Condition::Old));
    assert_eq!(content(&opened), expected);
    opened.store.write(&to(SHARD, GroupWrite { whole: true, ..GroupWrite::default() })).unwrap();
    drop(opened);

    expected.get_mut(&SHARD).unwrap().0.trust = Trust::Whole;
    let opened = disk.reopen();
    assert_eq!(opened.condition, Condition::Intact);
    assert_eq!(content(&opened), expected);
}

#[test]
fn no_crash_while_opening_an_old_copy_hides_its_age() {
    let (disk, copy, before) = with_old_copy();
    disk.state().database = copy.clone();
    let open = |disk: &FaultyDisk| Store::open(disk.shared(), &options()).is_ok();
    at_every_call(&disk, Fault::Crash, open, |_, disk| {
        assert!(is_old(&disk, &copy));
        assert_eq!(content(&disk.reopen()), distrusted(before.clone(), Trust::Lost));
    });
}

#[test]
fn a_copy_from_before_a_wipe_is_old() {
    let (disk, copy, _) = with_old_copy();
    let last = std::mem::take(&mut disk.state().database);
    let open = |disk: &FaultyDisk| Store::open(disk.shared(), &options()).is_ok();
    at_every_call(&disk, Fault::Crash, open, |_, disk| {
        assert!(is_old(&disk, &copy));
        assert!(disk.reopen().recovered.groups.is_empty());
        assert!(is_old(&disk, &last));
    });
}

#[test]
fn a_commit_that_was_never_witnessed_cannot_pass_for_a_later_one() {
    let (disk, copy, _) = with_old_copy();
    let last = disk.copy_database();
    let write = |disk: &FaultyDisk| {
        Store::open(disk.shared(), &options()).is_ok_and(|it| it.store.write(&vote(10)).is_ok())
    };
    at_every_call(&disk, Fault::Crash, write, |_, disk| {
        assert!(is_old(&disk, &copy), "a torn slot leaves the other");
        let abandoned = std::mem::replace(&mut disk.state().database, last.clone());
        disk.reopen().store.write(&vote(11)).unwrap();
        assert!(is_old(&disk, &abandoned));
    });
}

#[test]
fn a_missing_or_unreadable_witness_leaves_a_lasting_doubt_and_is_written_again() {
    for bytes in [Vec::new(), vec![0xa5; 10], vec![0xa5; 8192]] {
        let (disk, copy, before) = with_old_copy();
        disk.state().database = copy.clone();
        disk.state().witness.bytes = bytes;
        let opened = disk.reopen();
        let doubted = distrusted(before, Trust::Unwitnessed);
        assert_eq!(
            (&opened.condition, content(&opened)),
            (&Condition::Unwitnessed, doubted.clone())
        );
        assert_eq!(content(&disk.fork().reopen()), doubted);
        opened.store.write(&vote(10)).unwrap();
        disk.power_cycle(Unsynced::Lost);
        assert!(is_old(&disk, &copy));
    }
}

#[test]
fn a_copy_from_the_time_of_an_earlier_witness_is_old() {
    for entropy in [0, u64::MAX] {
        let (disk, copy, _) = with_old_copy();
        (disk.state().database, disk.state().witness) = Default::default();
        let store = Store::open(disk.shared(), &Options { entropy, ..options() }).unwrap().store;
        for term in 1..40 {
            assert!(is_old(&disk, &copy));
            store.write(&vote(term)).unwrap();
        }
    }
}
