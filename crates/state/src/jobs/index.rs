//! The shard's index of services with jobs: one row for each, at the time when it next needs its leader.
//!
//! A service with jobs that are due or running lies at time zero, so its row stays as it is while it is busy.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::ServiceId;

use crate::map::Hash;
use crate::rows::{self, DiskError, Key, Row, Rows, RowsMut, Space};

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IndexPlace {
    pub unix_ms: u64,
    /// The rest of a row's key.
    rest: Bytes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexPage {
    pub services: Vec<(u64, ServiceId)>,
    /// Of the first row after those.
    pub next: Option<IndexPlace>,
}

impl IndexPlace {
    /// Before all rows of that time.
    pub fn at(unix_ms: u64) -> IndexPlace {
        IndexPlace { unix_ms, rest: Bytes::new() }
    }

    fn of(row: &Row) -> IndexPlace {
        let time = row.key[1..].first_chunk().expect("its key begins with that");
        IndexPlace { unix_ms: u64::from_be_bytes(*time), rest: row.key.slice(1 + time.len()..) }
    }
}

fn key(unix_ms: u64, service: &ServiceId) -> Key {
    Key::new(Space::JobIndex).number(unix_ms).service(service).number(Hash::of_service(service).0)
}

pub(super) fn shift(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    from_ms: Option<u64>,
    to_ms: Option<u64>,
) -> Result<(), DiskError> {
    if from_ms == to_ms {
        return Ok(());
    }
    from_ms.map_or(Ok(()), |it| rows.delete(&key(it, service).0))?;
    to_ms.map_or(Ok(()), |it| key(it, service).put(rows, service))
}

pub(crate) fn first(rows: &impl Rows) -> Result<Option<u64>, DiskError> {
    Ok(page(rows, &IndexPlace::default(), 0, 0)?.next.map(|it| it.unix_ms))
}

/// Up to `limit` services from `from` on, whose times are no later than `until_ms`.
pub(crate) fn page(
    rows: &impl Rows,
    from: &IndexPlace,
    until_ms: u64,
    limit: usize,
) -> Result<IndexPage, DiskError> {
    let all = Key::new(Space::JobIndex);
    let start = all.clone().number(from.unix_ms).bytes(&from.rest);
    let later = all.clone().number(until_ms.saturating_add(1).max(from.unix_ms.saturating_add(1)));
    let mut found = rows.scan(&start.0, &later.0, limit + 1)?;
    let next = match found.len() > limit {
        true => found.pop(),
        false => rows.scan(&later.0, &all.end().0, 1)?.pop(),
    };
    let service = |row: &Row| Ok((IndexPlace::of(row).unix_ms, rows::decode(&row.value)?));
    let services = found.iter().map(service).collect::<Result<_, DiskError>>()?;
    Ok(IndexPage { services, next: next.as_ref().map(IndexPlace::of) })
}
