//! A hash table in a file: one page of header, then a page for each bucket.
//!
//! A lookup reads one page. A change writes one slot, which never crosses a sector, so a crash leaves
//! each slot old or new. When a bucket is full, a table of twice the size replaces the file. Names are
//! hashed with a secret seed, so that no tenant can aim components at one bucket.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::{Buf, BufMut};
use torpor_model::Digest;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128_with_seed};

use crate::layout::{self, PAGE_BYTES};
use crate::record::Header;

pub(crate) const TABLE_BYTES: usize = 28;
/// The last byte is the version.
const MAGIC: [u8; 8] = *b"torpor\x02\x01";
const SLOT_BYTES: usize = 32;
const BUCKETS_MIN: u32 = 4;
/// For a billion records.
const BUCKETS_MAX: u32 = 1 << 24;
/// Later records of a shape are not found by it, so one shape cannot fill a bucket.
const SLOTS_PER_SHAPE_MAX: usize = 8;
const WALK_BUCKETS: usize = 64;

pub(crate) type Page = [u8; PAGE_BYTES];

/// Stands for a name. The slots of one shape have `high` in common, and so lie in one bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) struct Key {
    pub high: u64,
    low: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Slot {
    pub key: Key,
    pub pack: u32,
    pub offset: u32,
    pub head_bytes: u32,
    pub record_bytes: u32,
    pub flags: u8,
}

/// What the header of an index says.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Table {
    pub seed: u64,
    buckets: u32,
}

pub(crate) struct Index {
    pub file: File,
    pub table: Table,
    has_failed: AtomicBool,
}

/// The index can be made again, so this is not passed on as a failure of the disk.
#[derive(Debug, thiserror::Error)]
#[error("cannot read the index: {0}")]
struct Unreadable(io::Error);

pub(crate) fn is_unreadable(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<Unreadable>())
}

impl Slot {
    pub const SHARED: u8 = 1;
    pub const NEEDS: u8 = 2;
    /// It stands for the record's shape, and another slot for its name.
    pub const SHAPE: u8 = 4;
    /// It is damaged or for another engine. What is left of it may help to make it again.
    pub const UNUSABLE: u8 = 8;
    /// Beside `UNUSABLE`, if it is for this engine. Its `run` may be sound, which a cell host checks anyway.
    pub const DAMAGED: u8 = 16;
    pub const SUPPLEMENT: u8 = 32;

    /// Stands for a shared record that others need, and that is in no pack.
    pub fn of_absent(key: Key) -> Slot {
        let flags = Slot::SHARED | Slot::UNUSABLE;
        Slot { key, pack: 0, offset: 0, head_bytes: 0, record_bytes: 0, flags }
    }

    pub fn is(self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    pub fn condemned(self) -> Slot {
        Slot { flags: self.flags | Slot::UNUSABLE | Slot::DAMAGED, ..self }
    }

    pub fn may_run(self) -> bool {
        !self.is(Slot::UNUSABLE) || self.is(Slot::DAMAGED)
    }

    fn encode(self) -> [u8; SLOT_BYTES] {
        let mut slot = [0; SLOT_BYTES];
        let out = &mut &mut slot[..];
        out.put_u64_le(self.key.high);
        let Slot { pack, offset, head_bytes, record_bytes, .. } = self;
        for field in [self.key.low, pack, offset, head_bytes, record_bytes] {
            out.put_u32_le(field);
        }
        out.put_u8(self.flags);
        let check = Slot::check(&slot);
        slot[SLOT_BYTES - check.len()..].copy_from_slice(&check);
        slot
    }

    /// Never all zeros, as an empty slot is.
    fn check(slot: &[u8]) -> [u8; 3] {
        let [first, second, third, ..] = xxh3_64(&slot[..SLOT_BYTES - 3]).to_le_bytes();
        [first | 1, second, third]
    }

    /// A damaged slot counts as empty, until a [search](crate::search) finds its record.
    fn decode(mut slot: &[u8]) -> Option<Slot> {
        if slot[SLOT_BYTES - 3] == 0 || !slot.ends_with(&Slot::check(slot)) {
            return None;
        }
        let high = slot.get_u64_le();
        let [low, pack, offset, head_bytes, record_bytes] = [(); 5].map(|()| slot.get_u32_le());
        let (key, flags) = (Key { high, low }, slot.get_u8());
        Some(Slot { key, pack, offset, head_bytes, record_bytes, flags })
    }
}

/// The slots of a bucket whose keys start with `high`, each with its place.
pub(crate) fn matching(bucket: &Page, high: u64) -> impl Iterator<Item = (usize, Slot)> {
    let slots = bucket.chunks_exact(SLOT_BYTES).enumerate();
    let slots = slots.filter(move |(_, slot)| slot.starts_with(&high.to_le_bytes()));
    slots.filter_map(|(place, slot)| Some((place, Slot::decode(slot)?)))
}

pub(crate) fn find(bucket: &Page, key: Key) -> Option<(usize, Slot)> {
    matching(bucket, key.high).find(|(_, slot)| slot.key == key)
}

impl Table {
    pub fn parse(bytes: &[u8; TABLE_BYTES]) -> Option<Table> {
        let fields = &mut bytes.strip_prefix(&MAGIC)?;
        let table = Table { seed: fields.get_u64_le(), buckets: fields.get_u32_le() };
        table.encode().starts_with(bytes).then_some(table)
    }

    fn encode(self) -> Vec<u8> {
        let mut page = MAGIC.to_vec();
        page.put_u64_le(self.seed);
        page.put_u32_le(self.buckets);
        page.put_u64_le(xxh3_64(&page));
        page.resize(PAGE_BYTES, 0);
        page
    }

    pub fn key(self, name: Digest) -> Key {
        let hash = xxh3_128_with_seed(&name.0, self.seed);
        Key { high: (hash >> 64) as u64, low: hash as u32 }
    }

    pub fn shape_high(self, shape: Digest) -> u64 {
        xxh3_64_with_seed(&shape.0, !self.seed)
    }

    pub fn shape_key(self, shape: Digest, name: Digest) -> Key {
        Key { high: self.shape_high(shape), low: self.key(name).low }
    }

    /// The slot of a record's name, and that of its shape if it has one.
    pub fn slots(self, header: &Header, pack: u32, offset: u64, usable: bool) -> Vec<Slot> {
        let flag = |flag, on: bool| if on { flag } else { 0 };
        let slot = Slot {
            key: self.key(header.name),
            pack,
            offset: offset.try_into().expect("packs are bounded"),
            head_bytes: header.head_bytes() as u32,
            record_bytes: header.record_bytes() as u32,
            flags: flag(Slot::SHARED, header.shared)
                | flag(Slot::NEEDS, !header.needs.is_empty())
                | flag(Slot::SUPPLEMENT, header.is_supplement())
                | flag(Slot::UNUSABLE, !usable),
        };
        let of_shape = header.shape.filter(|_| header.shared).map(|shape| Slot {
            key: self.shape_key(shape, header.name),
            flags: Slot::SHAPE,
            ..slot
        });
        std::iter::once(slot).chain(of_shape).collect()
    }

    fn bucket(self, high: u64) -> u64 {
        high >> (u64::BITS - self.buckets.ilog2())
    }

    pub fn bucket_offset(self, high: u64) -> u64 {
        (1 + self.bucket(high)) * PAGE_BYTES as u64
    }
}

impl Index {
    pub fn new(file: File, table: Table) -> Index {
        Index { file, table, has_failed: false.into() }
    }

    pub fn create(dir: &Path, seed: u64) -> io::Result<Index> {
        let table = Table { seed, buckets: BUCKETS_MIN };
        let mut bytes = table.encode();
        bytes.resize((1 + BUCKETS_MIN as usize) * PAGE_BYTES, 0);
        let file = layout::replace(&layout::index_path(dir), |mut file| file.write_all(&bytes))?;
        Ok(Index::new(file, table))
    }

    /// None if it is absent, or plainly damaged.
    pub fn open(dir: &Path) -> Option<Index> {
        let file = File::options().read(true).write(true).open(layout::index_path(dir)).ok()?;
        let mut bytes = [0; TABLE_BYTES];
        file.read_exact_at(&mut bytes, 0).ok()?;
        let table = Table::parse(&bytes)?;
        let length = (1 + u64::from(table.buckets)) * PAGE_BYTES as u64;
        (file.metadata().ok()?.len() == length).then_some(Index::new(file, table))
    }

    fn read(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(bytes, offset).map_err(|error| {
            self.has_failed.store(true, Ordering::Relaxed);
            io::Error::other(Unreadable(error))
        })
    }

    /// Whether a read has failed since this was last asked, and one still does.
    pub fn stays_unreadable(&self) -> bool {
        self.has_failed.swap(false, Ordering::Relaxed) && self.walk(|_| Ok(())).is_err()
    }

    pub fn bucket(&self, high: u64) -> io::Result<Page> {
        let mut bucket = [0; PAGE_BYTES];
        self.read(&mut bucket, self.table.bucket_offset(high))?;
        Ok(bucket)
    }

    pub fn get(&self, key: Key) -> io::Result<Option<Slot>> {
        Ok(find(&self.bucket(key.high)?, key).map(|(_, slot)| slot))
    }

    /// False if the bucket is full.
    pub fn set(&self, slot: Slot) -> io::Result<bool> {
        let bucket = self.bucket(slot.key.high)?;
        let others = matching(&bucket, slot.key.high).filter(|(_, it)| it.key != slot.key);
        if slot.is(Slot::SHAPE) && others.count() >= SLOTS_PER_SHAPE_MAX {
            return Ok(true);
        }
        let empty = || bucket.chunks_exact(SLOT_BYTES).position(|it| Slot::decode(it).is_none());
        match find(&bucket, slot.key).map(|(place, _)| place).or_else(empty) {
            Some(place) => self.write(slot.key, place, slot.encode()).map(|()| true),
            None => Ok(false),
        }
    }

    /// Whether the slot was still as given.
    pub fn remove(&self, slot: Slot) -> io::Result<bool> {
        match find(&self.bucket(slot.key.high)?, slot.key).filter(|(_, now)| *now == slot) {
            Some((place, _)) => self.write(slot.key, place, [0; SLOT_BYTES]).map(|()| true),
            None => Ok(false),
        }
    }

    fn write(&self, key: Key, place: usize, slot: [u8; SLOT_BYTES]) -> io::Result<()> {
        let offset = self.table.bucket_offset(key.high) + (place * SLOT_BYTES) as u64;
        self.file.write_all_at(&slot, offset)
    }

    /// Gives the slots of each bucket in turn.
    pub fn walk(&self, mut visit: impl FnMut(&[Slot]) -> io::Result<()>) -> io::Result<()> {
        let mut pages = vec![0; WALK_BUCKETS.min(self.table.buckets as usize) * PAGE_BYTES];
        let mut slots = Vec::new();
        for first in (0..u64::from(self.table.buckets)).step_by(WALK_BUCKETS) {
            self.read(&mut pages, (1 + first) * PAGE_BYTES as u64)?;
            for bucket in pages.chunks_exact(PAGE_BYTES) {
                slots.clear();
                slots.extend(bucket.chunks_exact(SLOT_BYTES).filter_map(Slot::decode));
                visit(&slots)?;
            }
        }
        Ok(())
    }

    /// Replaces the file with one in which each bucket has become two.
    pub fn doubled(&self, dir: &Path) -> io::Result<Index> {
        if self.table.buckets == BUCKETS_MAX {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let table = Table { buckets: 2 * self.table.buckets, ..self.table };
        let file = layout::replace(&layout::index_path(dir), |file| {
            // Page by page, or the kernel would cache it in large pieces and write those back whole.
            let mut out = BufWriter::with_capacity(PAGE_BYTES, file);
            out.write_all(&table.encode())?;
            self.walk(|slots| {
                [0, 1].into_iter().try_for_each(|half| {
                    let moved = slots.iter().filter(|slot| table.bucket(slot.key.high) % 2 == half);
                    let mut bucket: Vec<u8> = moved.flat_map(|slot| slot.encode()).collect();
                    bucket.resize(PAGE_BYTES, 0);
                    out.write_all(&bucket)
                })
            })?;
            out.flush()
        })?;
        Ok(Index::new(file, table))
    }
}
