//! Finds and reads files in the component's archives, which lie outside the guest's memory.
//!
//! Only a call keeps anything between reads. So a snapshot holds no file that is not open, and what an import
//! leaves in the heap does not depend on the other files of a project.

use std::cell::RefCell;
use std::collections::BTreeMap;

use crate::format::{self, HEADER_BYTES, Kind, MOUNTS, PART_BYTES, SLOT_BYTES, Slot};
use crate::phase::{self, Phase};
use crate::wit::torpor::component::archives;

const SLOTS_PER_READ: usize = 8;
/// An import makes a dozen small reads, and each would wait for the host's disk.
const BLOCK_BYTES: usize = 16 << 10;
const BLOCKS_MAX: usize = 64;

thread_local! {
    static BLOCKS: RefCell<BTreeMap<(u32, usize), Vec<u8>>> = const { RefCell::new(BTreeMap::new()) };
}

#[derive(Clone, Copy)]
pub struct Entry {
    archive: u32,
    pub slot: Slot,
}

/// It gives fewer bytes only at the archive's end.
fn read_from_host(archive: u32, start: usize, length: usize) -> Vec<u8> {
    let mut bytes = archives::read(archive, start as u32, length as u32);
    while bytes.len() < length {
        let (start, length) = (start + bytes.len(), length - bytes.len());
        match archives::read(archive, start as u32, length as u32) {
            more if more.is_empty() => break,
            more => bytes.extend(more),
        }
    }
    bytes
}

fn read(archive: u32, start: usize, length: usize) -> Vec<u8> {
    let (block, within) = (start / BLOCK_BYTES, start % BLOCK_BYTES);
    if phase::now() != Phase::Call || within + length > BLOCK_BYTES {
        return read_from_host(archive, start, length);
    }
    BLOCKS.with_borrow_mut(|blocks| {
        if blocks.len() == BLOCKS_MAX {
            blocks.clear();
        }
        let load = || read_from_host(archive, block * BLOCK_BYTES, BLOCK_BYTES);
        let bytes = blocks.entry((archive, block)).or_insert_with(load);
        bytes[within.min(bytes.len())..(within + length).min(bytes.len())].to_vec()
    })
}

fn number(bytes: &[u8]) -> usize {
    u32::from_le_bytes(*bytes.first_chunk().expect("the component lacks its archives")) as usize
}

/// The path has no slash at either end.
pub fn find(path: &[u8]) -> Option<Entry> {
    let top = path.split(|it| *it == b'/').next();
    let archive =
        MOUNTS.iter().position(|it| top == Some(it.as_bytes())).map_or(0, |it| it as u32 + 1);
    let (hash, slots) = (format::hash(path), number(&read(archive, 0, 4)));
    for first in (format::home(hash, slots as u32)..).step_by(SLOTS_PER_READ) {
        let some = read(archive, HEADER_BYTES + first * SLOT_BYTES, SLOTS_PER_READ * SLOT_BYTES);
        for at in 0..SLOTS_PER_READ {
            let slot = Slot::decode(some.get(at * SLOT_BYTES..)?)?;
            if slot.hash == hash {
                return Some(Entry { archive, slot });
            }
        }
    }
    None
}

impl Entry {
    pub fn part(&self, part: usize) -> Vec<u8> {
        let (table, parts) =
            (self.slot.place as usize, (self.slot.bytes as usize).div_ceil(PART_BYTES));
        let end_of = |part: usize| number(&read(self.archive, table + 4 * part, 4));
        let start = part.checked_sub(1).map_or(0, end_of);
        let packed = read(self.archive, table + 4 * parts + start, end_of(part) - start);
        let mut plain = vec![0; PART_BYTES.min(self.slot.bytes as usize - part * PART_BYTES)];
        let pieces = std::iter::once(&packed[..]);
        miniz_oxide::inflate::decompress_slice_iter_to_slice(&mut plain, pieces, false, true)
            .expect("an archive is damaged");
        plain
    }

    pub fn content(&self) -> Vec<u8> {
        (0..(self.slot.bytes as usize).div_ceil(PART_BYTES)).flat_map(|it| self.part(it)).collect()
    }

    pub fn modified_ns(&self) -> u64 {
        if self.slot.modified_ns != 0 || self.slot.kind != Kind::File || self.archive == 0 {
            return self.slot.modified_ns;
        }
        u64::from_le_bytes(read(MOUNTS.len() as u32, 4, 8).try_into().unwrap_or_default())
    }
}
