//! The log's work on the disk, in steps of one segment, so that readers get their turns between them.
//!
//! A chore that fails holds up no other: the open table always gets room, and a log that cannot be written still shrinks.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::Duration;

use torpor_model::WallInterval;

use crate::eviction::{Account, Eviction};
use crate::segment::{End, Segment};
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

/// Eviction begins at the first of these parts of the bound, and leaves entries the second and tenants' losses the third.
const FULL_SIXTEENTHS: u64 = 14;
const ENTRIES_SIXTEENTHS: u64 = 12;
const LOSSES_SIXTEENTHS: u64 = 1;

/// The first is the most urgent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Chore {
    Remove,
    Seal,
    Evict,
    RewriteOpenFile,
    Erase,
    Merge,
}

impl Bounds {
    fn sixteenths(self, count: u64) -> u64 {
        self.bytes / 16 * count
    }
}

impl LogStore {
    /// Does one step, and returns whether there may be another. If not, ask for [`LogStore::take_failure`].
    ///
    /// `own_us` is by the clock that dates the entries. Nothing expires while the `present` is unknown.
    pub fn step(&mut self, bounds: Bounds, own_us: u64, present: Option<WallInterval>) -> bool {
        if let Some(present) = present {
            self.date_open(own_us, present);
            self.expire(bounds.keep, present);
        }
        let (bytes, span_us) = (self.bytes(), bounds.keep.as_micros() as u64 / KEEP_PARTS);
        let may = |chore| !self.failed.contains_key(&chore);
        let is_due =
            !self.has_room() || self.open_since_us.is_some_and(|it| it.abs_diff(own_us) > span_us);
        let fits = bytes <= bounds.bytes || (self.eviction.is_none() && may(Chore::Evict));
        let is_full = self.eviction.is_some() || bytes > bounds.sixteenths(FULL_SIXTEENTHS);
        let is_stuck =
            !self.has_room() && [Chore::Seal, Chore::Evict].into_iter().any(|it| !may(it));
        let (chore, done) = if may(Chore::Remove) && !self.leftovers.is_empty() {
            (Chore::Remove, self.remove_leftovers())
        } else if may(Chore::Seal) && is_due && fits {
            (Chore::Seal, self.seal())
        } else if is_stuck {
            self.halve_open();
            return true;
        } else if may(Chore::Evict) && is_full {
            (Chore::Evict, self.evict(bounds))
        } else if may(Chore::RewriteOpenFile) && self.must_rewrite {
            (Chore::RewriteOpenFile, self.rewrite_open_file())
        } else if let Some(before) = self.erasures.next().filter(|_| may(Chore::Erase)) {
            (Chore::Erase, self.erase(before))
        } else if let Some(place) = self.small_neighbours(span_us).filter(|_| may(Chore::Merge)) {
            (Chore::Merge, self.merge(place))
        } else {
            return false;
        };
        self.failed.extend(done.err().map(|error| (chore, error)));
        true
    }

    /// Why some work was left undone. Later steps try that again.
    pub fn take_failure(&mut self) -> Option<io::Error> {
        std::mem::take(&mut self.failed).into_values().next()
    }

    /// So that entries which a slow clock has dated are kept as long as others.
    fn date_open(&mut self, own_us: u64, present: WallInterval) {
        if self.dated.number < self.end.number {
            let is_from_before = self.end.number == self.found;
            let age_us = if is_from_before { own_us.saturating_sub(self.end.unix_us) } else { 0 };
            let unix_us = (present.start_of_wait() * 1000).saturating_sub(age_us);
            self.dated = End { unix_us: unix_us.max(self.dated.unix_us), ..self.end };
        }
    }

    /// Only the oldest segments go, each by its own date. One that is dated in the future takes that of the next.
    fn expire(&mut self, keep: Duration, present: WallInterval) {
        let keep_ms = keep.as_millis() as u64;
        self.kept_from_us = present.earliest_ms.saturating_sub(keep_ms) * 1000;
        let segments = self.segments.iter().enumerate();
        let credible = segments.filter_map(|(place, it)| Some((place, it.date_ms(present)?)));
        let expired = credible.take_while(|(_, date_ms)| present.has_passed(date_ms + keep_ms));
        if let Some((last, _)) = expired.last() {
            self.leftovers.extend(self.segments.drain(..=last).map(|it| it.name()));
        }
    }

    fn discard(&mut self, place: usize) {
        self.leftovers.push(self.segments.remove(place).name());
    }

    fn remove_leftovers(&mut self) -> io::Result<()> {
        let mut removed = Ok(());
        self.leftovers.retain(|name| {
            self.files.folder.remove(name).map_err(|error| removed = Err(error)).is_err()
        });
        removed
    }

    /// None if the segment was damaged, and is discarded. The hole that it leaves shows as a loss.
    fn unless_damaged<T>(&mut self, place: usize, read: io::Result<T>) -> io::Result<Option<T>> {
        match read {
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::InvalidData | ErrorKind::NotFound | ErrorKind::UnexpectedEof
                ) =>
            {
                self.discard(place);
                Ok(None)
            }
            other => other.map(Some),
        }
    }

    fn accounts(&mut self, place: usize) -> io::Result<Option<BTreeMap<Account, u64>>> {
        self.unless_damaged(place, self.segments[place].accounts(&self.files))
    }

    fn table(&mut self, place: usize) -> io::Result<Option<Table>> {
        self.unless_damaged(place, self.segments[place].table(&self.files))
    }

    /// On a full disk the new file takes the room of the old one. If another writer is quicker, the hole shows as a loss.
    fn rewrite(&mut self, place: usize, table: &Table) -> io::Result<()> {
        let Segment { after, end, .. } = self.segments[place];
        let write = |it: &LogStore| Segment::write(table, (after, end), it.weight_max, &it.files);
        match write(self) {
            Err(error)
                if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =>
            {
                self.files.folder.remove(&self.segments[place].name())?;
                self.segments.remove(place);
                let segment = write(self)?;
                self.segments.insert(place, segment);
            }
            written => self.segments[place] = written?,
        }
        Ok(())
    }

    /// A pass goes on beyond a segment that fails it, and tells of that at its end.
    fn evict(&mut self, bounds: Bounds) -> io::Result<()> {
        let mut eviction = self.eviction.take().unwrap_or_default();
        let place = self.segments.partition_point(|it| it.end.number <= eviction.reached);
        let goes_on = match self.segments.get(place) {
            Some(segment) => {
                eviction.reached = segment.end.number;
                eviction.failure = self.visit(place, &mut eviction).err().or(eviction.failure);
                !eviction.is_cutting || eviction.has_debts()
            }
            None if eviction.is_cutting => false,
            None => {
                let [entries, losses, full] =
                    [ENTRIES_SIXTEENTHS, LOSSES_SIXTEENTHS, FULL_SIXTEENTHS]
                        .map(|it| bounds.sixteenths(it));
                eviction.plan(entries, losses);
                // What is left to take the room is nobody's, or cannot be read.
                if !eviction.has_debts() && self.bytes() > full {
                    self.discard(0);
                }
                eviction.has_debts()
            }
        };
        if !goes_on {
            return eviction.failure.map_or(Ok(()), Err);
        }
        self.eviction = Some(eviction);
        Ok(())
    }

    /// Counts a segment, or cuts it.
    fn visit(&mut self, place: usize, eviction: &mut Eviction) -> io::Result<()> {
        let Some(accounts) = self.accounts(place)? else { return Ok(()) };
        let segment = &self.segments[place];
        let (bytes, weight) = (segment.charge(), segment.weight.max(1));
        let charge = |part: u64| (part * bytes).div_ceil(weight);
        let losses_bytes = match segment.has_tenants_losses {
            true => charge(weight.saturating_sub(accounts.values().sum())),
            false => 0,
        };
        if !eviction.is_cutting {
            eviction.losses_bytes += losses_bytes;
            for (account, weight) in accounts {
                *eviction.bytes.entry(account).or_default() += charge(weight);
            }
            return Ok(());
        }
        let pools = eviction.losses_bytes > 0 && losses_bytes > 0;
        if (pools || accounts.keys().any(|it| eviction.bytes.contains_key(it)))
            && let Some(mut table) = self.table(place)?
        {
            let debt = |it: &Account| Some((it.clone(), *eviction.bytes.get(it)?));
            let debts = Vec::from_iter(accounts.keys().filter_map(debt));
            eviction.cut(&mut table, self.weight_max, charge);
            if pools {
                table.pool_losses();
            }
            self.rewrite(place, &table).inspect_err(|_| eviction.bytes.extend(debts))?;
            eviction.losses_bytes = eviction.losses_bytes.saturating_sub(losses_bytes);
        }
        Ok(())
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

    /// The first of two that eviction has left small.
    fn small_neighbours(&self, span_us: u64) -> Option<usize> {
        self.segments.array_windows().position(|[a, b]| {
            a.end.number == b.after.number
                && a.weight + b.weight <= self.weight_max / 2
                && a.after.unix_us.abs_diff(b.end.unix_us) <= span_us
        })
    }

    fn merge(&mut self, place: usize) -> io::Result<()> {
        if let Some(mut table) = self.table(place)?
            && let Some(later) = self.table(place + 1)?
        {
            table.append(later);
            let ends = (self.segments[place].after, self.segments[place + 1].end);
            self.segments[place + 1] = Segment::write(&table, ends, self.weight_max, &self.files)?;
            self.discard(place);
        }
        Ok(())
    }
}
