//! The log's work on the disk, in steps of one segment, so that readers get their turns between them.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::Duration;

use crate::eviction::{Account, Eviction};
use crate::segment::Segment;
use crate::store::LogStore;
use crate::table::Table;

/// The open table is sealed after this part of the time for which entries are kept. Merged segments span as much at most.
const KEEP_PARTS: u64 = 32;

#[derive(Clone, Copy)]
pub struct Bounds {
    /// On the disk. The segment that is sealed last can pass it, and the open file comes on top.
    pub bytes: u64,
    pub keep: Duration,
}

impl LogStore {
    /// Does one step, and returns whether there may be another. After an error, try again later.
    pub fn step(&mut self, bounds: Bounds, unix_us: u64) -> io::Result<bool> {
        let (bytes, keep_us) = (self.bytes(), bounds.keep.as_micros() as u64);
        let span_us = keep_us / KEEP_PARTS;
        self.kept_from_us = unix_us.saturating_sub(keep_us);
        // A later segment counts for earlier ones, which may be dated by a clock that was ahead.
        let expired = self.segments.iter().rposition(|it| it.end.unix_us < self.kept_from_us);
        let is_due =
            !self.has_room() || self.open_since_us.is_some_and(|it| it.abs_diff(unix_us) > span_us);
        if expired.is_some() {
            self.remove(0)?;
        } else if is_due && (bytes <= bounds.bytes || self.eviction.is_none()) {
            self.seal()?;
        } else if self.eviction.is_some() || bytes > bounds.bytes / 8 * 7 {
            self.evict(bytes.saturating_sub(bounds.bytes / 4 * 3))?;
        } else if self.must_rewrite {
            self.rewrite_open_file()?;
        } else if let Some(before) = self.erasures.next() {
            self.erase(before)?;
        } else {
            return self.merge(span_us);
        }
        Ok(true)
    }

    fn remove(&mut self, place: usize) -> io::Result<()> {
        self.files.folder.remove(&self.segments[place].name())?;
        self.segments.remove(place);
        Ok(())
    }

    /// None if the segment was damaged, and is removed. The hole that it leaves shows as a loss.
    fn unless_damaged<T>(&mut self, place: usize, read: io::Result<T>) -> io::Result<Option<T>> {
        match read {
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::InvalidData | ErrorKind::NotFound | ErrorKind::UnexpectedEof
                ) =>
            {
                self.remove(place).map(|()| None)
            }
            other => other.map(Some),
        }
    }

    /// With each one's part of the segment's charge.
    fn accounts(&mut self, place: usize) -> io::Result<Option<BTreeMap<Account, u64>>> {
        let segment = &self.segments[place];
        let (charge, weight) = (segment.charge(), segment.weight.max(1));
        let mut accounts = self.unless_damaged(place, segment.accounts(&self.files))?;
        accounts.iter_mut().flatten().for_each(|(_, it)| *it = (*it * charge).div_ceil(weight));
        Ok(accounts)
    }

    fn table(&mut self, place: usize) -> io::Result<Option<Table>> {
        self.unless_damaged(place, self.segments[place].table(&self.files))
    }

    /// On a full disk the new file takes the room of the old one. If another writer is quicker, the hole shows as a loss.
    fn rewrite(&mut self, place: usize, table: &Table) -> io::Result<()> {
        let Segment { after, end, .. } = self.segments[place];
        let write = |it: &LogStore| Segment::write(table, (after, end), it.weight_max, &it.files);
        match write(self) {
            Err(error) if error.kind() == ErrorKind::StorageFull => {
                self.remove(place)?;
                let segment = write(self)?;
                self.segments.insert(place, segment);
            }
            written => self.segments[place] = written?,
        }
        Ok(())
    }

    fn evict(&mut self, excess_bytes: u64) -> io::Result<()> {
        let mut eviction = self.eviction.take().unwrap_or_default();
        let goes_on = self.go_on(&mut eviction, excess_bytes);
        self.eviction = (!matches!(goes_on, Ok(false))).then_some(eviction);
        goes_on.map(drop)
    }

    fn go_on(&mut self, eviction: &mut Eviction, excess_bytes: u64) -> io::Result<bool> {
        let place = self.segments.partition_point(|it| it.end.number <= eviction.reached);
        let Some(reached) = self.segments.get(place).map(|it| it.end.number) else {
            if eviction.is_cutting {
                return Ok(false);
            }
            eviction.plan(excess_bytes);
            // Only losses are left to take the room.
            if eviction.bytes.is_empty() && excess_bytes > 0 {
                self.remove(0)?;
            }
            return Ok(!eviction.bytes.is_empty());
        };
        let mut accounts = self.accounts(place)?.unwrap_or_default();
        if eviction.is_cutting {
            accounts.retain(|account, _| eviction.bytes.contains_key(account));
            if !accounts.is_empty()
                && let Some(mut table) = self.table(place)?
            {
                eviction.cut(&mut table, self.weight_max);
                self.rewrite(place, &table)?;
            }
        }
        for (account, bytes) in accounts {
            let held = eviction.bytes.entry(account.clone()).or_default();
            *held = if eviction.is_cutting { held.saturating_sub(bytes) } else { *held + bytes };
            if *held == 0 {
                eviction.bytes.remove(&account);
            }
        }
        eviction.reached = reached;
        Ok(!eviction.is_cutting || !eviction.bytes.is_empty())
    }

    fn erase(&mut self, before: u64) -> io::Result<()> {
        let place = self.segments.partition_point(|it| it.end.number < before).checked_sub(1);
        let reached = place.map(|it| self.segments[it].end.number);
        if let Some(place) = place
            && let Some(accounts) = self.accounts(place)?
            && self.erasures.concern(&self.segments[place], accounts.keys())
            && let Some(mut table) = self.table(place)?
            && self.erasures.apply(&mut table)
        {
            self.rewrite(place, &table)?;
        }
        self.erasures.advance(reached);
        Ok(())
    }

    /// Joins two neighbours that eviction has left small, and returns whether there were any.
    fn merge(&mut self, span_us: u64) -> io::Result<bool> {
        let fit = |[a, b]: &[Segment; 2]| {
            a.end == b.after
                && a.weight + b.weight <= self.weight_max / 2
                && a.after.unix_us.abs_diff(b.end.unix_us) <= span_us
        };
        let Some(place) = self.segments.array_windows().position(fit) else { return Ok(false) };
        if let Some(mut table) = self.table(place)?
            && let Some(later) = self.table(place + 1)?
        {
            table.append(later);
            let ends = (self.segments[place].after, self.segments[place + 1].end);
            self.segments[place + 1] = Segment::write(&table, ends, self.weight_max, &self.files)?;
            self.files.folder.remove(&self.segments.remove(place).name())?;
        }
        Ok(true)
    }
}
