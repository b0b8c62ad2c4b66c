//! Small reads and applies for a thread that must never wait, which spares them two changes of thread.
//!
//! They use only what is in memory, and give up at anything else: a lock, a cold page, much work, an error.
//! Nothing has changed then, so the caller hands the same job to a thread that may wait.

use std::cell::Cell;

use bytes::Bytes;
use torpor_state::disk::{GroupWrite, Naming, Read, ReadResult, Track, Write, Written};
use torpor_state::map::GroupId;
use torpor_state::{self as state, DiskError, Row, Rows, RowsMut};

use crate::disk::failed;
use crate::draft::Draft;
use crate::store::Store;
use crate::table::{BriefReader, Reader, Tables};
use crate::volume::Source;

/// These keep it to some tenths of a millisecond.
const ENTRIES_MAX: usize = 16;
const BYTES_MAX: usize = 128 << 10;
/// What a row counts beyond its bytes.
const ROW_BYTES: usize = 256;
const SCANNED_MAX: usize = 16;

impl Store {
    /// As [`Store::read`], or None.
    pub fn read_at_once(&self, read: &Read) -> Option<ReadResult> {
        let Read::Query { group, query } = read else { return None };
        self.database.peek(|view| {
            let (tables, left) = (in_memory(&view.tables), Cell::new(BYTES_MAX));
            state::query(&Brief::new(&tables, *group, &left), query).ok().map(ReadResult::Query)
        })
    }

    /// As [`Store::write`], or None.
    pub fn write_at_once(&self, write: &Write) -> Option<Written> {
        let entries = || write.groups.values().flat_map(|group| &group.apply);
        let only_applies = write.track() == Track::Apply
            && write.obtained.is_empty()
            && write.missing.is_empty()
            && write.groups.values().all(|it| it.compact.is_none() && !it.apply.is_empty());
        let is_small = entries().count() <= ENTRIES_MAX;
        let left = BYTES_MAX.checked_sub(entries().map(|entry| entry.data.len()).sum());
        let left = Cell::new(left.filter(|_| only_applies && is_small)?);
        self.database.try_change(|state| {
            if state.needs_commit() || !state.splits.is_empty() {
                return None;
            }
            let tables = in_memory(&state.live.tables);
            let draft = |(group, write): (&GroupId, &GroupWrite)| {
                let mut rows = Brief::new(&tables, *group, &left);
                let applied =
                    write.apply.iter().map(|it| state::apply(&mut rows, it, state.planted));
                Some((applied.collect::<Result<_, _>>().ok()?, rows.draft.changes))
            };
            let drafts = write.groups.iter().map(draft).collect::<Option<Vec<_>>>()?;
            let (order, wanted_count) = (state.live.tables.sequence.0, state.facts.wanted_count);
            let mut written =
                Written { track: Track::Apply, order, wanted_count, ..Written::default() };
            for ((&id, write), (applied, changes)) in write.groups.iter().zip(drafts) {
                state.adopt(id, &write.apply, &changes).expect("only a split's copy reads");
                written.applied.insert(id, applied);
            }
            Some(written)
        })
    }
}

fn in_memory(tables: &Tables) -> Tables {
    Tables { source: Source::Memory, ..tables.clone() }
}

/// A draft that gives up rather than wait, or do much.
struct Brief<'a> {
    draft: Draft<'a>,
    group: GroupId,
    bytes_left: &'a Cell<usize>,
}

fn give_up<T>() -> Result<T, DiskError> {
    Err(failed("it cannot be done at once"))
}

impl<'a> Brief<'a> {
    fn new(tables: &'a Tables, group: GroupId, bytes_left: &'a Cell<usize>) -> Brief<'a> {
        Brief { draft: Draft::new(tables, group), group, bytes_left }
    }

    fn spend(&self, bytes: usize) -> Result<(), DiskError> {
        let Some(left) = self.bytes_left.get().checked_sub(ROW_BYTES + bytes) else {
            return give_up();
        };
        self.bytes_left.set(left);
        Ok(())
    }
}

impl Rows for Brief<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let value = self.draft.get(key)?;
        self.spend(value.as_ref().map_or(0, Bytes::len)).map(|()| value)
    }

    fn scan(&self, start: &[u8], end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError> {
        if limit > SCANNED_MAX || !self.draft.changed_between(start, end).is_empty() {
            return give_up();
        }
        let reader = BriefReader::new(Reader(self.draft.tables, self.draft.name), SCANNED_MAX);
        let rows = reader.scan(start, end, limit)?;
        self.spend(rows.iter().map(|row| ROW_BYTES + row.value.len()).sum())?;
        if reader.gave_up() { give_up() } else { Ok(rows) }
    }
}

impl RowsMut for Brief<'_> {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        match Naming::of(self.group, key) {
            // Only the disk can say whether that code is here.
            Some(_) => give_up(),
            None => self.spend(value.len()).and_then(|()| self.draft.put(key, value)),
        }
    }

    fn delete(&mut self, key: &[u8]) -> Result<(), DiskError> {
        self.spend(0).and_then(|()| self.draft.delete(key))
    }
}
