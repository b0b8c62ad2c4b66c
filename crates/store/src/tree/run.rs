//! Sorted entries that never change: segments, and a directory of them that stays in memory.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_state::DiskError;

use super::filter::{Filter, Probe};
use super::segment::{Cursor, Outline, Segment, SegmentWriter};
use super::{Entries, Entry, Head, Keys, head_of};
use crate::codec::{decode, encode};
use crate::volume::{Address, Blob, Source, Volume};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    /// Before compression.
    pub bytes: u64,
    pub rows: u64,
    pub deletions: u64,
}

pub(crate) struct Run {
    pub directory: Arc<Blob>,
    pub totals: Totals,
    pub segments: Vec<Arc<Segment>>,
    /// Of each segment's last key. Every new key is sought in every run, mostly with cold caches.
    last_heads: Vec<Head>,
    /// Of the segments that lookups have asked, while there is room. Their summaries are three pointers further away.
    filters: Vec<OnceLock<Filter>>,
    /// What its segments take on the disk.
    pub stored_bytes: u64,
}

/// Segments in the order of their keys, which have no directory yet.
#[derive(Clone, Default)]
pub(crate) struct Stretch {
    totals: Totals,
    segments: Vec<Arc<Segment>>,
}

fn stored_bytes(segments: &[Arc<Segment>]) -> u64 {
    segments.iter().map(|segment| segment.blob.address.span.bytes).sum()
}

impl Stretch {
    /// All keys of `later` follow its own.
    pub fn followed_by(mut self, later: Stretch) -> Stretch {
        self.totals.bytes += later.totals.bytes;
        self.totals.rows += later.totals.rows;
        self.totals.deletions += later.totals.deletions;
        self.segments.extend(later.segments);
        self
    }

    /// None if it is empty.
    pub fn into_run(self, volume: &Arc<Volume>) -> Result<Option<Arc<Run>>, DiskError> {
        if self.segments.is_empty() {
            return Ok(None);
        }
        let outlines: Vec<_> = self.segments.iter().map(|segment| &segment.outline).collect();
        let directory = Blob::write(volume, encode(&(self.totals, outlines)))?;
        Ok(Some(Run::new(directory, self.totals, self.segments)))
    }
}

impl Run {
    fn new(directory: Arc<Blob>, totals: Totals, segments: Vec<Arc<Segment>>) -> Arc<Run> {
        let last_heads = segments.iter().map(|segment| head_of(&segment.outline.last)).collect();
        Arc::new(Run {
            directory,
            totals,
            last_heads,
            filters: vec![OnceLock::new(); segments.len()],
            stored_bytes: stored_bytes(&segments),
            segments,
        })
    }

    pub fn load(volume: &Arc<Volume>, address: Address) -> Result<Arc<Run>, DiskError> {
        let directory = Blob::claim(volume, address)?;
        let (totals, outlines): (_, Vec<Outline>) = decode(&directory.read()?)?;
        let segments = outlines.into_iter().map(|outline| Segment::claim(volume, outline));
        Ok(Run::new(directory, totals, segments.collect::<Result<_, _>>()?))
    }

    /// Its entries from `start` on. Only the segment that `start` cuts is written again, so the totals
    /// are an estimate.
    pub fn rest(
        self: &Arc<Self>,
        volume: &Arc<Volume>,
        start: &Bytes,
    ) -> Result<Stretch, DiskError> {
        let mut segments = self.segments[self.seek(start)..].to_vec();
        if let Some(cut) = segments.first_mut().filter(|it| it.outline.first < *start) {
            let end = Some([&cut.outline.last[..], &[0]].concat().into());
            let mut writer = SegmentWriter::default();
            for entry in self.entries(Keys { start: start.clone(), end }, Source::Cache) {
                writer.add(entry?, cut.blob.address.span.bytes as usize);
            }
            *cut = writer.finish(volume)?;
        }
        let (kept, all) = (u128::from(stored_bytes(&segments)), u128::from(self.stored_bytes));
        let Totals { bytes, rows, deletions } = self.totals;
        let [bytes, rows, deletions] =
            [bytes, rows, deletions].map(|total| (u128::from(total) * kept).div_ceil(all) as u64);
        Ok(Stretch { totals: Totals { bytes, rows, deletions }, segments })
    }

    /// The first segment that does not end before `key`.
    fn seek(&self, key: &[u8]) -> usize {
        let head = head_of(key);
        let low = self.last_heads.partition_point(|last| *last < head);
        let tied = match self.last_heads.get(low) == Some(&head) {
            true => self.last_heads[low..].partition_point(|last| *last == head),
            false => 0,
        };
        low + self.segments[low..low + tied].partition_point(|segment| *segment.outline.last < *key)
    }

    /// The segment to look in, unless the run lacks the key for sure.
    fn segment_for(
        &self,
        key: &[u8],
        probe: Probe,
        source: Source,
    ) -> Result<Option<&Arc<Segment>>, DiskError> {
        let place = self.seek(key);
        // Few keys fall between two segments, and the filter answers for those.
        match self.segments.get(place).filter(|segment| place > 0 || *segment.outline.first <= *key)
        {
            Some(segment) if self.may_hold(place, probe, source)? => Ok(Some(segment)),
            _ => Ok(None),
        }
    }

    fn may_hold(&self, place: usize, probe: Probe, source: Source) -> Result<bool, DiskError> {
        if let Some(filter) = self.filters[place].get() {
            return Ok(filter.passes(probe));
        }
        let (filter, cache) =
            (&self.segments[place].summary(source)?.filter, &self.directory.volume().summaries);
        if cache.pin(filter.bytes()) && self.filters[place].set(filter.clone()).is_err() {
            cache.unpin(filter.bytes());
        }
        Ok(filter.passes(probe))
    }

    /// None if it has no entry for the key.
    pub fn get(
        &self,
        key: &[u8],
        probe: Probe,
        source: Source,
    ) -> Result<Option<Option<Bytes>>, DiskError> {
        self.segment_for(key, probe, source)?.map_or(Ok(None), |segment| segment.get(key, source))
    }

    pub fn entries(self: &Arc<Self>, keys: Keys, source: Source) -> Entries {
        let (run, mut next_segment, mut cursor) = (self.clone(), self.seek(&keys.start), None);
        let mut next = move || loop {
            if let Some(entry) = cursor.as_mut().map_or(Ok(None), |it| Cursor::next(it, &keys))? {
                return Ok(Some(entry));
            }
            let segment = run.segments.get(next_segment);
            let Some(segment) = segment.filter(|it| !keys.ends_by(&it.outline.first)) else {
                return Ok(None);
            };
            (cursor, next_segment) = (Cursor::open(segment, &keys, source)?, next_segment + 1);
        };
        Box::new(std::iter::from_fn(move || next().transpose()))
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        let pinned = self.filters.iter().filter_map(OnceLock::get).map(Filter::bytes);
        self.directory.volume().summaries.unpin(pinned.sum());
    }
}

/// Writes a run, a segment at a time.
pub(crate) struct RunWriter {
    volume: Arc<Volume>,
    segment_bytes: usize,
    entries: Entries,
    /// The key of the last entry that was taken.
    taken_to: Bytes,
    /// The runs under the new one. A deletion is kept only for their sake.
    older: Vec<Arc<Run>>,
    segment: SegmentWriter,
    written: Stretch,
}

impl RunWriter {
    pub fn new(
        volume: &Arc<Volume>,
        segment_bytes: usize,
        entries: Entries,
        older: &[Arc<Run>],
    ) -> RunWriter {
        let (volume, older) = (volume.clone(), older.to_vec());
        let (taken_to, segment, written) = Default::default();
        RunWriter { volume, segment_bytes, entries, taken_to, older, segment, written }
    }

    /// Works through about `bytes` of entries. Returns whether any may be left.
    pub fn advance(&mut self, bytes: usize) -> Result<bool, DiskError> {
        let mut taken = 0;
        while taken < bytes {
            let Some(entry) = self.entries.next().transpose()? else { return Ok(false) };
            taken += entry.key.len() + entry.value.as_ref().map_or(0, Bytes::len);
            self.taken_to = entry.key.clone();
            self.add(entry)?;
        }
        Ok(true)
    }

    fn add(&mut self, entry: Entry) -> Result<(), DiskError> {
        match entry.value {
            Some(_) => self.written.totals.rows += 1,
            None if self.older_may_hold(&entry.key)? => self.written.totals.deletions += 1,
            None => return Ok(()),
        }
        self.segment.add(entry, self.segment_bytes);
        if self.segment.bytes >= self.segment_bytes { self.close_segment() } else { Ok(()) }
    }

    fn older_may_hold(&self, key: &[u8]) -> Result<bool, DiskError> {
        let probe = Probe::of_key(key);
        let mut holders = self
            .older
            .iter()
            .filter_map(|run| run.segment_for(key, probe, Source::Cache).transpose());
        Ok(holders.next().transpose()?.is_some())
    }

    fn close_segment(&mut self) -> Result<(), DiskError> {
        let segment = std::mem::take(&mut self.segment);
        self.written.totals.bytes += segment.bytes as u64;
        self.written.segments.push(segment.finish(&self.volume)?);
        Ok(())
    }

    /// All that was written so far, and the first key that it does not cover.
    pub fn pause(&mut self) -> Result<(Stretch, Bytes), DiskError> {
        if self.segment.bytes > 0 {
            self.close_segment()?;
        }
        Ok((self.written.clone(), [&self.taken_to[..], &[0]].concat().into()))
    }

    /// Goes on with `entries` in place of those that were left.
    pub fn resume(&mut self, entries: Entries) {
        self.entries = entries;
    }

    /// Follows the last [`RunWriter::advance`]. None if no entry was worth keeping.
    pub fn finish(&mut self) -> Result<Option<Arc<Run>>, DiskError> {
        self.pause()?.0.into_run(&self.volume)
    }
}
