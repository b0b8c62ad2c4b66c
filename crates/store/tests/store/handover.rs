//! Groups that end, and heirs that start.

use std::sync::Arc;
use std::time::Duration;

use torpor_core::disk::{Handover, Heir, LogPosition, RecoveredGroup, Write};
use torpor_core::map::{GroupId, Hash};
use torpor_core::state;
use torpor_store::{Condition, Store};

use crate::faults::at_every_call;
use crate::faulty::{Fault, FaultyDisk};
use crate::model::*;
use crate::rows::{batch, begin};

const BASE: LogPosition = LogPosition { term: 1, index: 60 };

fn hands_over_all_or_nothing(heirs: Vec<Heir>) {
    let (disk, store) = FaultyDisk::founded();
    let mut write = batch(2, (2..=BASE.index).map(|it| begin(it, Duration::from_secs(99))));
    write.apply.splice(..0, Write::founding(&map(), NODE).groups[&SHARD].append.clone());
    store.write(&to(SHARD, write)).unwrap();
    let before = content(&disk.reopen());

    let mut after = before.clone();
    let (_, rows) = after.remove(&SHARD).unwrap();
    for Heir { group, base, part } in &heirs {
        let mut inherited = MapRows::default();
        match (base, part) {
            (None, _) => {}
            (Some(_), None) => inherited = rows.clone(),
            (Some(_), Some(part)) => state::inherit(&rows, &mut inherited, part).unwrap(),
        }
        after.insert(*group, (RecoveredGroup::of_heir(Trust::Whole, *base), inherited));
    }
    let (handovers, map) = (vec![Handover { parent: SHARD, heirs }], Some(Arc::new(map())));
    let write = Write { handovers, map, ..Write::default() };
    let attempt = |disk: &FaultyDisk| {
        let Ok(opened) = Store::open(disk.shared(), &cramped()) else { return false };
        let done = opened.store.write(&write).is_ok();
        let _may_crash_too =
            settle(&opened.store).and_then(|()| opened.store.write(&Write::default()));
        done
    };
    let check = |done: &bool, disk: FaultyDisk| {
        let opened = disk.reopen();
        let happened = opened.recovered.map == write.map;
        assert!(opened.condition == Condition::Intact && (happened || !done));
        assert_eq!(content(&opened), *if happened { &after } else { &before });
    };
    at_every_call(&disk, Fault::Crash, attempt, check);
    assert!(attempt(&disk));
    assert_eq!(rows_of(&disk.reopen().store, SHARD).unwrap(), MapRows::default());
    check(&true, disk);
}

#[test]
fn a_move_keeps_all_rows_and_a_drop_none() {
    for base in [Some(BASE), None] {
        hands_over_all_or_nothing(vec![Heir { group: GroupId(2), base, part: None }]);
    }
    hands_over_all_or_nothing(Vec::new());
}

#[test]
fn a_split_gives_each_heir_its_part() {
    let halves = [Hash(0)..=Hash(u64::MAX / 2), Hash(u64::MAX / 2 + 1)..=Hash(u64::MAX)];
    let heir = |(id, part)| Heir { group: GroupId(id), base: Some(BASE), part: Some(part) };
    hands_over_all_or_nothing((2..).zip(halves).map(heir).collect());
}
