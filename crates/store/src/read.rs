//! Queries, snapshots and the list of wanted code. Each sees the state as of one commit.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use redb::ReadTransaction;
use torpor_core::disk::Chunk;
use torpor_core::map::{GroupId, NodeId};
use torpor_core::state::{self, DiskError, Found, Query, Row, Rows};
use torpor_model::Digest;

use crate::group::{Record, record_key, wanted_entry};
use crate::table::Name;

/// A group and a reader.
type PinKey = (GroupId, NodeId);

/// The states that snapshots are being read from, at most one for each replica of each group. A pin
/// keeps every page that is freed after it from reuse, so the file grows until it is released.
#[derive(Default)]
pub(crate) struct Pins(Mutex<BTreeMap<PinKey, Arc<ReadTransaction>>>);

impl Pins {
    pub fn lock(&self) -> MutexGuard<'_, BTreeMap<PinKey, Arc<ReadTransaction>>> {
        self.0.lock().expect("nothing panics while it holds the pins")
    }
}

pub(crate) fn query(
    txn: &ReadTransaction,
    group: GroupId,
    query: &Query,
) -> Result<Found, DiskError> {
    match Name::Rows(group).read(txn)? {
        Some(rows) => state::query(&rows, query),
        None => state::query(&NoRows, query),
    }
}

pub(crate) fn chunk(
    txn: &ReadTransaction,
    group: GroupId,
    after: Option<&[u8]>,
    bytes_max: usize,
) -> Result<Chunk, DiskError> {
    let meta = Name::Meta.read(txn)?.expect("opening creates the shared tables");
    let record: Record = meta.load(&record_key(group))?.unwrap_or_default();
    let mut chunk = Chunk { position: record.applied, rows: Vec::new(), last: true };
    let Some(rows) = Name::Rows(group).read(txn)? else { return Ok(chunk) };
    let mut bytes = 0;
    for row in rows.range((after.map_or(Unbounded, Excluded), Unbounded))? {
        let row = row?;
        bytes += row.key.len() + row.value.len();
        if bytes > bytes_max && !chunk.rows.is_empty() {
            chunk.last = false;
            break;
        }
        chunk.rows.push(row);
    }
    Ok(chunk)
}

pub(crate) fn wanted(
    txn: &ReadTransaction,
    after: Option<&Digest>,
    limit: usize,
) -> Result<Vec<(Digest, GroupId)>, DiskError> {
    let wanted = Name::Wanted.read(txn)?.expect("opening creates the shared tables");
    let start = after.map_or(Unbounded, |after| Excluded(&after.0[..]));
    wanted.range((start, Unbounded))?.take(limit).map(|row| wanted_entry(&row?)).collect()
}

struct NoRows;

impl Rows for NoRows {
    fn get(&self, _: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(None)
    }

    fn scan(&self, _: &[u8], _: &[u8], _: usize) -> Result<Vec<Row>, DiskError> {
        Ok(Vec::new())
    }
}
