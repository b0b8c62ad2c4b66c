//! Records that can be told from their numbers, and small packs to put them in.

use std::path::{Path, PathBuf};

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use torpor_model::Digest;
use torpor_packs::{Codec, Draft, Options, Packs, Reader, Record, Wait};

pub const ENGINE: u64 = 7;

pub fn open(dir: &Path) -> Packs {
    open_for(dir, ENGINE)
}

pub fn open_for(dir: &Path, engine: u64) -> Packs {
    Packs::open(dir, Options { pack_bytes: 128 << 10, spare_bytes: 0, engine }).unwrap()
}

pub fn name(number: u64) -> Digest {
    Digest::of(&number.to_le_bytes())
}

/// Every hundredth is large enough to be aligned.
pub fn run(number: u64) -> Vec<u8> {
    let mut bytes = vec![0; if number % 100 == 99 { 70_000 } else { 300 }];
    ChaCha8Rng::seed_from_u64(number).fill_bytes(&mut bytes[..200]);
    bytes
}

fn seal(number: u64, shared: bool, needs: &[Digest]) -> Record {
    let run_codec = [Codec::Raw, Codec::Lz4, Codec::Zstd][number as usize % 3];
    let (run, rest, shape) = (&run(number), &number.to_le_bytes(), shared.then(shape));
    let engine = Some(ENGINE);
    Draft { name: name(number), engine, shared, shape, needs, run, run_codec, rest }.seal()
}

pub fn shape() -> Digest {
    Digest::of(b"shape")
}

pub fn record(number: u64) -> Record {
    seal(number, false, &[])
}

pub fn shared(number: u64) -> Record {
    seal(number, true, &[])
}

pub fn needing(number: u64, need: u64) -> Record {
    seal(number, false, &[name(need)])
}

pub fn put(packs: &Packs, numbers: std::ops::Range<u64>) {
    packs.put(&numbers.map(record).collect::<Vec<_>>()).unwrap();
}

/// Whether a cell host would get the code. Wrong bytes fail the test.
pub fn loads(dir: &Path, number: u64) -> bool {
    let found = Reader::new(dir).find(name(number), Wait::Yes);
    let read = found.and_then(|found| Ok(found.read(Wait::Yes)?.expand()?));
    read.inspect(|bytes| assert_eq!(*bytes, run(number))).is_ok()
}

pub fn pack_files(dir: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> =
        dir.join("packs").read_dir().unwrap().map(|it| it.unwrap().path()).collect();
    paths.sort();
    paths
}
