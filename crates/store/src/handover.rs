//! A group's end, and the start of its heirs.
//!
//! A heir that takes all rows takes their trees, whatever their size. One that takes a part has it
//! copied beforehand, into its staged table and through checkpoints, so that neither memory nor a
//! recovery grows with the shard. The commit then only renames.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_core::disk::{Handover, LogPosition, RecoveredGroup};
use torpor_core::map::GroupId;
use torpor_core::state::{self, DiskError, Row, Rows, RowsMut};

use crate::database::Database;
use crate::group::{Group, Record};
use crate::state::State;
use crate::table::{Name, Reader};

/// Copied under one hold of the state's lock.
const BATCH_BYTES: usize = 128 << 10;

/// A [`Handover`] as the journal has it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Succession {
    parent: GroupId,
    /// Each with the last entry applied to its rows, and the table that has them.
    heirs: Vec<(GroupId, Option<(LogPosition, Name)>)>,
}

impl Succession {
    pub fn of(&Handover { parent, ref heirs }: &Handover) -> Succession {
        let heirs = heirs.iter().map(|heir| {
            let rows =
                if heir.part.is_some() { Name::Staged(heir.group) } else { Name::Rows(parent) };
            (heir.group, heir.base.map(|base| (base, rows)))
        });
        Succession { parent, heirs: heirs.collect() }
    }

    pub fn carry_out(&self, state: &mut State) {
        let trust = state.groups.remove(&self.parent).unwrap_or_default().record.trust;
        for &(heir, inheritance) in &self.heirs {
            let RecoveredGroup { trust, vote, compacted, applied, .. } =
                RecoveredGroup::of_heir(trust, inheritance.map(|(base, _)| base));
            let record = Record { trust, vote, compacted, applied, last_index: applied.index };
            state.groups.insert(heir, Group::new(record, Default::default()));
            match inheritance {
                Some((_, rows)) => state.live.rename(rows, Name::Rows(heir)),
                None => state.live.delete(Name::Rows(heir)),
            }
        }
        state.live.delete(Name::Rows(self.parent));
        state.live.delete(Name::Staged(self.parent));
    }
}

/// Durably stages the rows of each heir that takes a part. The parent changes no more.
pub(crate) fn stage_parts(database: &Database, handover: &Handover) -> Result<(), DiskError> {
    let heirs = handover.heirs.iter().filter(|heir| heir.base.is_some());
    let (parts, wholes): (Vec<_>, Vec<_>) = heirs.partition(|heir| heir.part.is_some());
    assert!(wholes.len() <= 1, "the heirs' ranges do not overlap");
    let view = database.view();
    for (heir, part) in parts.iter().filter_map(|heir| Some((heir.group, heir.part.as_ref()?))) {
        let mut loader = Loader::new(database, Name::Staged(heir))?;
        state::inherit(&Reader(&view.tables, Name::Rows(handover.parent)), &mut loader, part)?;
        loader.flush()?;
    }
    if parts.is_empty() { Ok(()) } else { database.checkpoint() }
}

/// Fills a table without the journal. Its rows are durable only from the next checkpoint on.
pub(crate) struct Loader<'a> {
    database: &'a Database,
    name: Name,
    batch: RefCell<BTreeMap<Bytes, Option<Bytes>>>,
    batch_bytes: Cell<usize>,
}

impl Loader<'_> {
    /// Empties the table.
    pub fn new(database: &Database, name: Name) -> Result<Loader<'_>, DiskError> {
        database.change(|state| {
            state.live.delete(name);
            Ok(Loader { database, name, batch: RefCell::default(), batch_bytes: Cell::new(0) })
        })
    }

    fn set(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), DiskError> {
        let batch = self.batch.get_mut();
        batch.insert(Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice));
        *self.batch_bytes.get_mut() += key.len() + value.map_or(0, <[u8]>::len);
        if self.batch_bytes.get() >= BATCH_BYTES { self.flush() } else { Ok(()) }
    }

    pub fn flush(&self) -> Result<(), DiskError> {
        self.batch_bytes.set(0);
        self.database.change(|state| {
            for (key, value) in self.batch.take() {
                state.live.set(self.name, &key, value.as_deref());
            }
            Ok(())
        })?;
        self.database.freeze_at(self.database.memory_bytes)
    }
}

impl Rows for Loader<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let batched = self.batch.borrow().get(key).cloned();
        batched.map_or_else(|| self.database.view().tables.get(self.name, key), Ok)
    }

    fn scan(&self, start: &[u8], end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError> {
        self.flush()?;
        Reader(&self.database.view().tables, self.name).scan(start, end, limit)
    }
}

impl RowsMut for Loader<'_> {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        self.set(key, Some(value))
    }

    fn delete(&mut self, key: &[u8]) -> Result<(), DiskError> {
        self.set(key, None)
    }
}
