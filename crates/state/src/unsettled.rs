//! Keys whose outcomes may not fit the state that a shard goes on from. They end as `lease_lost`, which
//! promises nothing about the guest's effects, and keeps it from running again.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::{Code, Problem};

use super::expiry::{self, GroupClock, GroupTime};
use super::ledger::{self, CallRecord};
use super::rows::{self, DiskError, Key, Row, Rows, RowsMut, Space};
use super::storage::Charged;
use super::{Command, home};
use crate::map::Hash;

/// Outcomes may be large, so only this many are in memory at once.
const SCAN_ROWS: usize = 32;

/// A page of the keys that had no outcome yet at some time, or of the jobs that were open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsettled {
    /// Their records, as they are to be restored.
    pub rows: Vec<Row>,
    /// The last key that was looked at, unless it is the shard's last.
    pub after: Option<Bytes>,
}

pub(super) fn hash_in(key: &[u8]) -> Option<Hash> {
    Some(Hash(u64::from_be_bytes(*key.get(1..)?.first_chunk()?)))
}

pub(crate) fn lost_in_backup() -> Problem {
    Code::LeaseLost.because("it ran during the backup that was restored, which may lack its writes")
}

/// What a backup keeps in place of a record that had no outcome at `mark`.
fn doubted(mut record: CallRecord, mark: GroupTime) -> Option<Bytes> {
    (!record.had_ended_by(mark)).then(|| {
        record.recorded = Some(lost_in_backup().into());
        rows::encode(&record).into()
    })
}

/// The same for a record among the rows of a backup. Its key may expire before [`Unsettled::read`] could find it.
pub(super) fn doubt_outcome(row: &Row, mark: GroupTime) -> Option<Bytes> {
    doubted(rows::decode(&row.value).ok()?, mark)
}

impl Unsettled {
    /// Where the next page is to be asked for.
    pub fn next(&self) -> Option<Hash> {
        hash_in(self.after.as_ref()?)
    }

    /// Looks at about `bytes_max` of the ledger. The clock had reached `mark` when the backup began.
    pub(super) fn read(
        rows: &impl Rows,
        mut after: Option<Bytes>,
        mark: GroupTime,
        bytes_max: usize,
    ) -> Result<Unsettled, DiskError> {
        let (all, mut found, mut bytes) = (Key::new(Space::Call), Vec::new(), 0);
        while bytes < bytes_max {
            let start = after.map_or(all.0.clone(), |key| [&key[..], &[0]].concat());
            let scanned = rows.scan(&start.max(all.0.clone()), &all.end().0, SCAN_ROWS)?;
            after = scanned.get(SCAN_ROWS - 1).map(|row| row.key.clone());
            for Row { key, value } in scanned {
                bytes += key.len() + value.len();
                found.extend(doubted(rows::decode(&value)?, mark).map(|value| Row { key, value }));
            }
            if after.is_none() {
                break;
            }
        }
        Ok(Unsettled { rows: found, after })
    }
}

/// Stores a row of [`Unsettled`], in place of any record that its key has.
pub(super) fn restore(rows: &mut impl RowsMut, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
    let service = key.get(1 + size_of::<Hash>()..).and_then(home::service_named);
    let service = service.ok_or_else(|| DiskError::Damaged("a key has no service".into()))?;
    let (record, mut clock): (CallRecord, _) = (rows::decode(value)?, GroupClock::load(rows)?);
    let mut charged = Charged::new(rows);
    let rows = &mut charged;
    let key = Key(key.into());
    // Only its expiry row knows what it was charged, as the backup may have rewritten it.
    if let Some(earlier) = key.get::<CallRecord>(rows)? {
        expiry::forget_now(rows, &key, earlier.kept_until)?;
    }
    clock.keep(rows, key, &record, record.kept_until, Some(ledger::account(&service)))?;
    clock.store(rows)?;
    charged.settle_inheritance()
}

/// For an entry that may never have been committed, so that its key's client was told something else.
pub fn without_outcome(entry: &Bytes) -> Bytes {
    let lost =
        || Code::LeaseLost.because("its shard was recovered, and cannot vouch for its outcome");
    let Ok((time, command)) = rows::decode(entry) else { return entry.clone() };
    let mut command = Command::updated(command);
    match &mut command {
        Command::Begin(begin) if begin.recorded.is_some() => begin.recorded = Some(lost().into()),
        Command::Finish(finish) => finish.recorded = lost().into(),
        _ => return entry.clone(),
    }
    super::encode(time, &command)
}
