//! A stretch of a run, in one blob: compressed blocks of entries, and then their summary.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use torpor_state::DiskError;

use super::filter::{Filter, Probe};
use super::summary::{IndexWriter, Summary};
use super::{Entry, Keys};
use crate::codec::{compress, decode, encode, encode_onto, expand, unreadable};
use crate::disk::{failed, lock};
use crate::space::Span;
use crate::volume::{Address, Blob, Source, Volume};

/// Before compression. A lookup reads and expands one block.
const BLOCK_BYTES: usize = 4096;
/// A lookup also passes over those before its own, which counts where rows are tiny.
const BLOCK_ENTRIES_MAX: usize = 48;
/// Small segments, as in the simulator, have small blocks.
const BLOCKS_MIN: usize = 4;
/// A scan reads one block, and then each time this many times more.
const READ_AHEAD_FACTOR: usize = 4;

/// What a run's directory says of a segment.
#[derive(Serialize, Deserialize)]
pub(super) struct Outline {
    pub first: Bytes,
    pub last: Bytes,
    whole: Address,
    summary: Address,
}

pub(crate) struct Segment {
    pub(super) outline: Outline,
    pub blob: Arc<Blob>,
    /// With whether it was used since the cache last asked.
    summary: Mutex<(Option<Arc<Summary>>, bool)>,
}

impl Segment {
    pub(super) fn claim(volume: &Arc<Volume>, outline: Outline) -> Result<Arc<Self>, DiskError> {
        let blob = Blob::claim(volume, outline.whole)?;
        Ok(Arc::new(Segment { outline, blob, summary: Mutex::default() }))
    }

    pub fn load_summary(self: &Arc<Self>) -> Result<(), DiskError> {
        self.summary(Source::Cache).map(drop)
    }

    pub(super) fn summary(self: &Arc<Self>, source: Source) -> Result<Arc<Summary>, DiskError> {
        if let (Some(summary), used) = &mut *lock(&self.summary) {
            *used = true;
            return Ok(summary.clone());
        }
        match source {
            Source::Memory => Err(failed("a summary is not in memory")),
            _ => Ok(self.keep(decode(&self.blob.volume().read(source, self.outline.summary)?)?)),
        }
    }

    fn keep(self: &Arc<Self>, summary: Summary) -> Arc<Summary> {
        let summary = Arc::new(summary);
        let is_new = lock(&self.summary).0.replace(summary.clone()).is_none();
        if is_new {
            let bytes = size_of::<Summary>() + self.outline.summary.span.bytes as usize;
            self.blob.volume().summaries.add(self, bytes);
        }
        summary
    }

    /// Drops the summary unless it was used lately, and returns whether it stays.
    pub(super) fn spare_summary(&self) -> bool {
        let (summary, used) = &mut *lock(&self.summary);
        summary.take_if(|_| !std::mem::take(used)).is_none()
    }

    pub(super) fn get(
        self: &Arc<Self>,
        key: &[u8],
        source: Source,
    ) -> Result<Option<Option<Bytes>>, DiskError> {
        let index = &self.summary(source)?.index;
        let address = index.address(index.block_of(key), self.outline.whole.span.offset);
        let block = expand(&self.blob.volume().read(source, address)?)?;
        let mut rest = &block[..];
        while let Some((found, value)) = take_entry(&mut rest)? {
            if found == key {
                return Ok(Some(value.map(Bytes::copy_from_slice)));
            }
        }
        Ok(None)
    }
}

type RawEntry<'a> = (&'a [u8], Option<&'a [u8]>);

fn take_entry<'a>(block: &mut &'a [u8]) -> Result<Option<RawEntry<'a>>, DiskError> {
    if block.is_empty() {
        return Ok(None);
    }
    let entry;
    (entry, *block) = postcard::take_from_bytes(block).map_err(unreadable)?;
    Ok(Some(entry))
}

/// A segment's entries among some keys.
pub(super) struct Cursor {
    segment: Arc<Segment>,
    summary: Arc<Summary>,
    source: Source,
    next_block: usize,
    blocks_per_read: usize,
    /// Read and verified, but still compressed.
    blocks: VecDeque<Bytes>,
    /// What is left of the block at hand.
    rest: Bytes,
}

impl Cursor {
    /// None if the segment has none of these keys for sure.
    pub fn open(
        segment: &Arc<Segment>,
        keys: &Keys,
        source: Source,
    ) -> Result<Option<Cursor>, DiskError> {
        let summary = segment.summary(source)?;
        let passes = Probe::of_keys(keys).is_none_or(|probe| summary.filter.passes(probe));
        Ok(passes.then(|| Cursor {
            segment: segment.clone(),
            next_block: summary.index.block_of(&keys.start),
            summary,
            source,
            blocks_per_read: if keys.start.is_empty() { usize::MAX } else { 1 },
            blocks: VecDeque::new(),
            rest: Bytes::new(),
        }))
    }

    pub fn next(&mut self, keys: &Keys) -> Result<Option<Entry>, DiskError> {
        loop {
            let mut rest = &self.rest[..];
            while let Some((key, value)) = take_entry(&mut rest)? {
                if keys.ends_by(key) {
                    return Ok(None);
                }
                if *key >= *keys.start {
                    let share = |part| self.rest.slice_ref(part);
                    let entry = Entry { key: share(key), value: value.map(share) };
                    let passed = self.rest.len() - rest.len();
                    self.rest.advance(passed);
                    return Ok(Some(entry));
                }
            }
            if self.blocks.is_empty() {
                self.read_blocks(keys)?;
            }
            let Some(block) = self.blocks.pop_front() else { return Ok(None) };
            self.rest = expand(&block)?;
        }
    }

    fn read_blocks(&mut self, keys: &Keys) -> Result<(), DiskError> {
        let (index, blob) = (&self.summary.index, &self.segment.blob);
        let numbers = (self.next_block..index.len()).take(self.blocks_per_read);
        let numbers = numbers.take_while(|number| !keys.ends_by(index.divider(*number)));
        let blocks: Vec<_> =
            numbers.map(|it| index.address(it, blob.address.span.offset)).collect();
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return Ok(()) };
        let span = Span { bytes: last.span.end() - first.span.offset, ..first.span };
        let mut bytes = blob.volume().read_from(self.source, span)?;
        self.next_block += blocks.len();
        self.blocks_per_read = READ_AHEAD_FACTOR * blocks.len();
        for address in blocks {
            let block = bytes.split_to(address.span.bytes as usize);
            blob.volume().verify(address, &block)?;
            self.blocks.push_back(block);
        }
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct SegmentWriter {
    blob: Vec<u8>,
    block: Vec<u8>,
    block_entries: usize,
    index: IndexWriter,
    probes: Vec<Probe>,
    first: Bytes,
    last: Bytes,
    /// Before compression.
    pub bytes: usize,
}

impl SegmentWriter {
    pub fn add(&mut self, entry: Entry, segment_bytes: usize) {
        if self.probes.is_empty() {
            self.first = Bytes::copy_from_slice(&entry.key);
        }
        if self.block.is_empty() {
            self.index.open(&self.last, &entry.key);
        }
        let before = self.block.len();
        encode_onto(&mut self.block, &(&entry.key, &entry.value));
        self.bytes += self.block.len() - before;
        self.probes.push(Probe::of_key(&entry.key));
        self.last = entry.key;
        self.block_entries += 1;
        let is_full = self.block.len() >= BLOCK_BYTES.min(segment_bytes / BLOCKS_MIN);
        if is_full || self.block_entries == BLOCK_ENTRIES_MAX {
            self.close_block();
        }
    }

    fn close_block(&mut self) {
        let compressed = compress(&self.block);
        self.index.close(Address::of(self.blob.len() as u64, &compressed));
        self.blob.extend(compressed);
        self.block.clear();
        self.block_entries = 0;
    }

    /// It has an entry.
    pub fn finish(mut self, volume: &Arc<Volume>) -> Result<Arc<Segment>, DiskError> {
        if !self.block.is_empty() {
            self.close_block();
        }
        let summary = Summary { filter: Filter::of(&self.probes), index: self.index.finish() };
        let encoded = encode(&summary);
        let mut address = Address::of(self.blob.len() as u64, &encoded);
        self.blob.extend(encoded);
        let blob = Blob::write(volume, self.blob)?;
        address.span.offset += blob.address.span.offset;
        let last = Bytes::copy_from_slice(&self.last);
        let outline = Outline { first: self.first, last, whole: blob.address, summary: address };
        let segment = Arc::new(Segment { outline, blob, summary: Mutex::default() });
        segment.keep(summary);
        Ok(segment)
    }
}
