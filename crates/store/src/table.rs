//! Named tables of rows. Each has one tree for each first byte of its keys, which is their space.
//!
//! So the ledger's churn never rewrites the catalog, and looking for a route meets only routes.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_state::map::GroupId;
use torpor_state::{DiskError, Row, Rows, RowsMut};

use crate::tree::{Entry, Keys, Run, Sequence, Tree, TreeId};
use crate::volume::Source;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Name {
    /// See [`crate::wanted`].
    Wanted,
    Rows(GroupId),
    Staged(GroupId),
}

/// A table and a space.
pub(crate) type Place = (Name, u8);

impl Name {
    fn place(self, key: &[u8]) -> Place {
        (self, key.first().copied().filter(|_| self != Name::Wanted).unwrap_or(0))
    }
}

/// A copy keeps showing the rows as they were when it was made.
#[derive(Clone, Default)]
pub(crate) struct Tables {
    pub trees: Arc<BTreeMap<Place, Tree>>,
    pub sequence: Sequence,
    pub source: Source,
}

impl Tables {
    pub fn get(&self, name: Name, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.trees
            .get(&name.place(key))
            .map_or(Ok(None), |tree| tree.get(key, self.sequence, self.source))
    }

    fn trees_for(&self, name: Name, keys: &Keys) -> impl Iterator<Item = &Tree> + use<'_> {
        let first = name.place(&keys.start);
        let last = keys.end.as_ref().map_or((name, u8::MAX), |end| name.place(end));
        self.trees.range(first..=last.max(first)).map(|(_, tree)| tree)
    }

    pub fn rows(&self, name: Name, keys: Keys) -> impl Iterator<Item = Result<Row, DiskError>> {
        self.trees_for(name, &keys).flat_map(move |tree| tree.rows(&keys, self.sequence))
    }

    /// The first `limit` rows, for the table's writer alone.
    pub fn latest_rows(&self, name: Name, keys: Keys, limit: usize) -> Result<Vec<Row>, DiskError> {
        let mut rows = Vec::new();
        for tree in self.trees_for(name, &keys) {
            rows.extend(tree.latest_rows(keys.clone(), limit - rows.len())?);
        }
        Ok(rows)
    }
}

pub(crate) fn between(start: &[u8], end: &[u8]) -> Keys {
    Keys { start: Bytes::copy_from_slice(start), end: Some(Bytes::copy_from_slice(end)) }
}

pub(crate) struct Reader<'a>(pub &'a Tables, pub Name);

impl Rows for Reader<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.0.get(self.1, key)
    }

    fn scan(&self, start: &[u8], end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError> {
        self.0.rows(self.1, between(start, end)).take(limit).collect()
    }
}

/// A reader whose scans end early once they have passed over so many deletions in all.
pub(crate) struct BriefReader<'a> {
    reader: Reader<'a>,
    deletions_left: Cell<usize>,
}

impl<'a> BriefReader<'a> {
    pub fn new(reader: Reader<'a>, deletions_max: usize) -> Self {
        BriefReader { reader, deletions_left: Cell::new(deletions_max) }
    }

    /// If so, what was read may lack rows.
    pub fn gave_up(&self) -> bool {
        self.deletions_left.get() == 0
    }
}

impl Rows for BriefReader<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.reader.get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError> {
        let (Reader(tables, name), keys, mut rows) =
            (&self.reader, between(start, end), Vec::new());
        let mut entries = tables
            .trees_for(*name, &keys)
            .flat_map(|tree| tree.entries(&keys, tables.sequence, tables.source));
        while rows.len() < limit
            && !self.gave_up()
            && let Some(Entry { key, value }) = entries.next().transpose()?
        {
            match value {
                Some(value) => rows.push(Row { key, value }),
                None => self.deletions_left.update(|left| left - 1),
            }
        }
        Ok(rows)
    }
}

/// The tables as the writer has them.
#[derive(Default)]
pub(crate) struct LiveTables {
    pub tables: Tables,
    last_id: TreeId,
    /// Of the active memtables.
    pub memory_bytes: usize,
}

impl LiveTables {
    pub fn trees_mut(&mut self) -> &mut BTreeMap<Place, Tree> {
        Arc::make_mut(&mut self.tables.trees)
    }

    pub fn plant(&mut self, place: Place, runs: Vec<Arc<Run>>, floor: Bytes) -> TreeId {
        self.last_id.0 += 1;
        let tree = Tree::new(self.last_id, runs, floor);
        self.trees_mut().insert(place, tree);
        self.last_id
    }

    pub fn set(&mut self, name: Name, key: &[u8], value: Option<&[u8]>) {
        let place = name.place(key);
        let Some(tree) = self.tables.trees.get(&place) else {
            self.plant(place, Vec::new(), Bytes::copy_from_slice(&[place.1]));
            return self.set(name, key, value);
        };
        self.memory_bytes += tree.set(key, value, self.tables.sequence);
    }

    fn take(&mut self, name: Name) -> Vec<(Place, Tree)> {
        self.trees_mut().extract_if((name, 0)..=(name, u8::MAX), |_, _| true).collect()
    }

    pub fn delete(&mut self, name: Name) {
        self.take(name);
    }

    /// The table `from` takes the place of the table `to`.
    pub fn rename(&mut self, from: Name, to: Name) {
        self.delete(to);
        let moved = self.take(from).into_iter().map(|((_, space), tree)| ((to, space), tree));
        self.trees_mut().extend(moved);
    }
}

pub(crate) struct Writer<'a>(pub &'a mut LiveTables, pub Name);

impl Rows for Writer<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.0.tables.get(self.1, key)
    }

    fn scan(&self, start: &[u8], end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError> {
        self.0.tables.latest_rows(self.1, between(start, end), limit)
    }
}

impl RowsMut for Writer<'_> {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        self.0.set(self.1, key, Some(value));
        Ok(())
    }

    fn delete(&mut self, key: &[u8]) -> Result<(), DiskError> {
        self.0.set(self.1, key, None);
        Ok(())
    }
}
