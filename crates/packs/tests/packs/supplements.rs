//! Supplements grow with what calls use, and are never missed when they are gone.

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::path::Path;

use torpor_packs::{Codec, Draft, Packs, Reader, Spans, Wait, supplement_name};

use crate::fixture::*;

/// It has twenty cold spans of 100 bytes, 200 apart. Each byte is `mark` more than its hundreds.
fn put_in_pieces(packs: &Packs, mark: u8) {
    let run = &Vec::from_iter((0..4000).map(|at| (at / 100) as u8 + mark));
    let (name, engine, run_codec) = (name(0), Some(ENGINE), Codec::Lz4);
    let draft =
        Draft { name, engine, shared: false, shape: None, needs: &[], run, run_codec, rest: &[] };
    let cold = Vec::from_iter((0..20).map(|at| 200 * at..200 * at + 100));
    packs.put(&[draft.seal_with_cold(&cold, None)]).unwrap();
}

fn learn(packs: &Packs, offsets: impl IntoIterator<Item = usize>) -> bool {
    let supplement = packs.supplement(name(0), &BTreeSet::from_iter(offsets));
    packs.put_supplements(supplement.as_slice()).unwrap();
    supplement.is_some()
}

/// The offset and the first byte of each span that a cell host would get.
fn supplemented(dir: &Path) -> Option<Vec<(usize, u8)>> {
    let read = |name| Reader::new(dir).find(name, Wait::Yes).ok()?.read(Wait::Yes).ok();
    let (run, mut spans) = (read(supplement_name(name(0)))?, Spans::default());
    let piece = run.supplement_to(&read(name(0))?.pieces()?.ok()?)?.hot()[0];
    piece.expand(run.stored(&piece)?, &mut spans).ok()?;
    Some(spans.iter().map(|(offset, bytes)| (offset, bytes[0])).collect())
}

fn collect(packs: &Packs, named: &[u64]) -> u64 {
    let mut marks = packs.begin_collection().unwrap();
    named.iter().for_each(|number| marks.add(name(*number)));
    packs.collect(marks).unwrap().records
}

#[test]
fn a_supplement_grows_to_its_bound_and_lives_as_long_as_its_record() {
    let dir = tempfile::tempdir().unwrap();
    let packs = open(dir.path());
    put_in_pieces(&packs, 0);
    assert!(learn(&packs, [450]) && learn(&packs, [0, 400]));
    assert!(!learn(&packs, [1]) && !learn(&packs, [150]) && !learn(&packs, [1 << 40]));
    assert_eq!(collect(&packs, &[0]), 0);
    drop(packs);
    let packs = open(dir.path());
    assert_eq!(supplemented(dir.path()).unwrap(), [(0, 0), (400, 4)]);
    assert!(learn(&packs, (0..4000).step_by(200)));
    assert_eq!(supplemented(dir.path()).unwrap().len(), 9);
    assert_eq!(collect(&packs, &[]), 2);
}

#[test]
fn a_supplement_that_is_damaged_or_for_other_pieces_is_not_used_and_is_made_again() {
    let dir = tempfile::tempdir().unwrap();
    let (packs, reader) = (open(dir.path()), Reader::new(dir.path()));
    let damage = |name| {
        let found = reader.find(name, Wait::Yes).unwrap();
        let pack = std::fs::File::options().write(true).open(reader.pack_path(found.pack)).unwrap();
        pack.write_all_at(b"damage", found.offset + found.bytes as u64 - 6).unwrap();
    };
    put_in_pieces(&packs, 0);
    learn(&packs, [200]);
    damage(supplement_name(name(0)));
    assert_eq!(packs.scrub(u64::MAX).unwrap().damaged, 0);
    assert_eq!((supplemented(dir.path()), packs.take_damage()), (None, false));
    learn(&packs, [200]);
    assert_eq!(supplemented(dir.path()).unwrap(), [(200, 2)]);

    damage(name(0));
    put_in_pieces(&packs, 50);
    assert_eq!(supplemented(dir.path()), None);
    learn(&packs, [0]);
    assert_eq!(supplemented(dir.path()).unwrap(), [(0, 50)]);
}
