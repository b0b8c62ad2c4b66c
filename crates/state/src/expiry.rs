//! Rows that are kept for a time, and the replicated clock that ages them.
//!
//! Each leader carries the clock on from where the log left it, a little slower than its own. So it
//! may lose time, but never gains any, and no row is forgotten early whatever wall clocks do.

use std::ops::Add;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::rows::{self, DiskError, Key, Row, Rows, RowsMut, Space};

/// Rows forgotten by one entry, which bounds the time that applying it takes.
const SWEEP_ROWS_MAX: usize = 8192;

/// Milliseconds during which a group has had a leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupTime(pub u64);

impl Add<Duration> for GroupTime {
    type Output = GroupTime;

    fn add(self, span: Duration) -> GroupTime {
        GroupTime(self.0 + span.as_millis() as u64)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupClock {
    pub now: GroupTime,
    /// No row expires before this, and none at all without it.
    pub due: Option<GroupTime>,
}

/// The value of an expiry row: what to forget, and whom to refund.
#[derive(Serialize, Deserialize)]
struct Expiry {
    row: Key,
    account: Option<Key>,
    bytes: u64,
}

fn expiry_key(until: GroupTime, row: &Key) -> Key {
    Key::new(Space::Expiry).number(until.0).bytes(&row.0)
}

impl GroupClock {
    pub(super) fn load(rows: &impl Rows) -> Result<GroupClock, DiskError> {
        Ok(Key::new(Space::Clock).get(rows)?.unwrap_or_default())
    }

    pub(super) fn store(&self, rows: &mut impl RowsMut) -> Result<(), DiskError> {
        Key::new(Space::Clock).put(rows, self)
    }

    /// Stores a row until `until`, and charges its size to `account` for that long.
    pub(super) fn keep(
        &mut self,
        rows: &mut impl RowsMut,
        row: Key,
        value: &impl Serialize,
        until: GroupTime,
        account: Option<Key>,
    ) -> Result<(), DiskError> {
        self.store_charged(rows, row, value, until, account, 0)
    }

    /// Like [`GroupClock::keep`], for a row that was kept until `before.0` with `before.1` as its value.
    pub(super) fn keep_instead(
        &mut self,
        rows: &mut impl RowsMut,
        row: Key,
        before: (GroupTime, &[u8]),
        value: &impl Serialize,
        until: GroupTime,
        account: Key,
    ) -> Result<(), DiskError> {
        rows.delete(&expiry_key(before.0, &row).0)?;
        let refund = (row.0.len() + before.1.len()) as u64;
        self.store_charged(rows, row, value, until, Some(account), refund)
    }

    fn store_charged(
        &mut self,
        rows: &mut impl RowsMut,
        row: Key,
        value: &impl Serialize,
        until: GroupTime,
        account: Option<Key>,
        refund: u64,
    ) -> Result<(), DiskError> {
        let value = rows::encode(value);
        let bytes = (row.0.len() + value.len()) as u64;
        rows.put(&row.0, &value)?;
        if let Some(account) = &account {
            account.put(rows, &(usage(rows, account)? + bytes - refund))?;
        }
        self.due = Some(self.due.map_or(until, |due| due.min(until)));
        expiry_key(until, &row).put(rows, &Expiry { row, account, bytes })
    }

    pub(super) fn sweep(&mut self, rows: &mut impl RowsMut) -> Result<(), DiskError> {
        let all = Key::new(Space::Expiry);
        let not_yet = all.clone().number(self.now.0 + 1);
        for expired in rows.scan(&all.0, &not_yet.0, SWEEP_ROWS_MAX)? {
            forget(rows, &expired)?;
        }
        let next = rows.scan(&all.0, &all.end().0, 1)?;
        self.due = next.first().map(kept_until);
        Ok(())
    }
}

pub(super) fn kept_until(expiry: &Row) -> GroupTime {
    GroupTime(u64::from_be_bytes(*expiry.key[1..].first_chunk().expect("its key begins with that")))
}

/// The key of the row that an expiry row is about.
pub(super) fn kept_key(expiry: &Row) -> &[u8] {
    &expiry.key[1 + size_of::<GroupTime>()..]
}

/// Forgets a row, given its expiry row.
pub(super) fn forget(rows: &mut impl RowsMut, expired: &Row) -> Result<(), DiskError> {
    let expiry: Expiry = rows::decode(&expired.value)?;
    rows.delete(&expired.key)?;
    rows.delete(&expiry.row.0)?;
    discharge(rows, expiry)
}

/// Forgets a row that is kept until `until`, ahead of that time.
pub(super) fn forget_now(
    rows: &mut impl RowsMut,
    row: &Key,
    until: GroupTime,
) -> Result<(), DiskError> {
    let key = Bytes::from(expiry_key(until, row).0);
    rows.get(&key)?.map_or(Ok(()), |value| forget(rows, &Row { key, value }))
}

/// Undoes [`charge_again`].
pub(super) fn refund(rows: &mut impl RowsMut, expiry: &[u8]) -> Result<(), DiskError> {
    discharge(rows, rows::decode(expiry)?)
}

fn discharge(rows: &mut impl RowsMut, expiry: Expiry) -> Result<(), DiskError> {
    let Some(account) = expiry.account else { return Ok(()) };
    match usage(rows, &account)? - expiry.bytes {
        0 => rows.delete(&account.0),
        left => account.put(rows, &left),
    }
}

/// Charges for a kept row that came from another group, given the value of its expiry row.
pub(super) fn charge_again(rows: &mut impl RowsMut, expiry: &[u8]) -> Result<(), DiskError> {
    let Expiry { account: Some(account), bytes, .. } = rows::decode(expiry)? else { return Ok(()) };
    account.put(rows, &(usage(rows, &account)? + bytes))
}

pub(super) fn usage(rows: &impl Rows, account: &Key) -> Result<u64, DiskError> {
    Ok(account.get(rows)?.unwrap_or(0))
}
