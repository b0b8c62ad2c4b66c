//! Entries are applied to a draft, which needs no lock. The state then adopts what they changed.
//!
//! Nothing else changes a group's rows while its entries are being applied, so any view that has its last
//! apply will do to draft on. A row that many entries change, such as the group's clock, is adopted once.

use std::collections::BTreeMap;
use std::ops::Bound::Included;

use bytes::Bytes;
use torpor_state::disk::{LogEntry, Naming};
use torpor_state::map::GroupId;
use torpor_state::{DiskError, Row, Rows, RowsMut};

use crate::state::{GroupStep, State, Step, Watched};
use crate::table::{Name, Tables, Writer, between};
use crate::tree::{Changes, Entry, Sequence};

/// A draft keeps no earlier versions.
const ONLY: Sequence = Sequence(0);

/// A group's rows, with changes that can still be dropped.
pub(crate) struct Draft<'a> {
    pub tables: &'a Tables,
    pub name: Name,
    pub changes: Changes,
}

impl<'a> Draft<'a> {
    pub fn new(tables: &'a Tables, group: GroupId) -> Draft<'a> {
        Draft { tables, name: Name::Rows(group), changes: Changes::default() }
    }

    pub fn changed_between(&self, start: &[u8], end: &[u8]) -> Vec<Entry> {
        self.changes.batch(Included(start), &between(start, end), usize::MAX, ONLY).0
    }
}

impl Rows for Draft<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.changes.get(key, ONLY).map_or_else(|| self.tables.get(self.name, key), Ok)
    }

    fn scan(&self, start: &[u8], end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError> {
        let changed = self.changed_between(start, end);
        let deletions = changed.iter().filter(|entry| entry.value.is_none()).count();
        let enough = limit.saturating_add(deletions);
        let earlier = self.tables.latest_rows(self.name, between(start, end), enough)?;
        if changed.is_empty() {
            return Ok(earlier);
        }
        let mut rows = BTreeMap::from_iter(earlier.into_iter().map(|it| (it.key, Some(it.value))));
        rows.extend(changed.into_iter().map(|it| (it.key, it.value)));
        let rows = rows.into_iter().filter_map(|(key, value)| Some(Row { key, value: value? }));
        Ok(rows.take(limit).collect())
    }
}

impl RowsMut for Draft<'_> {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        self.changes.set(key, Some(value), ONLY);
        Ok(())
    }

    fn delete(&mut self, key: &[u8]) -> Result<(), DiskError> {
        self.changes.set(key, None, ONLY);
        Ok(())
    }
}

impl State {
    /// Takes the `changes` that `entries` made to a draft. Returns the code that new rows name.
    pub fn adopt(
        &mut self,
        id: GroupId,
        entries: &[LogEntry],
        changes: &Changes,
    ) -> Result<Vec<Naming>, DiskError> {
        let group = self.groups.get_mut(&id).expect("an applied entry is in the log");
        for entry in entries {
            let next = group.next_to_apply(entry.position).map(|it| it.position);
            assert_eq!(next, Some(entry.position), "entries apply in order");
        }
        self.unjournaled.push(Step::Group(id, GroupStep::ApplyUpTo(group.record.applied)));
        let (table, mut namings) = (Writer(&mut self.live, Name::Rows(id)), Vec::new());
        let split = self.splits.get(&id);
        let mut rows = Watched { table, group: id, namings: &mut namings, split };
        for (key, value) in changes.latest() {
            match value {
                Some(value) => rows.put(key, value)?,
                None => rows.delete(key)?,
            }
        }
        Ok(namings)
    }
}
