//! One store, as one operation sees it: without the keys that have [expired](super::expiry).

use std::cell::Cell;
use std::collections::BTreeMap;

use bytes::Bytes;
use torpor_model::key_value::{Item, Listing, OPERATION_BYTES_MAX};
use torpor_model::limits::PAGE_ITEMS_MAX;
use torpor_model::{Code, ServiceId};

use super::expiry::{Deadline, Deadlines, Expiring, Present, cost};
use crate::data_account::Account;
use crate::rows::{DiskError, Key, Rows, RowsMut, Stop};

/// The values that one read may return, that one batch may look at, and that one listing or one sweep passes over.
pub(crate) const READ_BYTES_MAX: usize = 8 * OPERATION_BYTES_MAX;
/// Values may be large, so only this many are in memory at once.
pub(super) const SCAN_ROWS: usize = 32;
/// Healthy clocks can be so far behind the time that the log has reached.
const BEHIND_LOG_MS_MAX: u64 = 1000;

#[derive(Clone, PartialEq)]
pub(super) struct Value {
    pub bytes: Bytes,
    pub expires_ms: Option<u64>,
}

/// The last word on each key. None deletes it.
pub(super) type Edits<'a> = BTreeMap<&'a str, Option<Value>>;

pub(super) struct Store<'a> {
    service: &'a ServiceId,
    name: &'a str,
    pub account: Account,
    /// The start of every key's row.
    start: Key,
    present: Present,
    /// It has hidden a key that the log does not have as expired.
    pub is_ahead_of_log: Cell<bool>,
    /// Of all values that it was asked for, even those that it has hidden.
    pub read_bytes: Cell<usize>,
}

impl<'a> Store<'a> {
    pub fn new(service: &'a ServiceId, name: &'a str, account: Account, present: Present) -> Self {
        let start = account.store_key(service, name);
        let (is_ahead_of_log, read_bytes) = Default::default();
        Store { service, name, account, start, present, is_ahead_of_log, read_bytes }
    }

    fn row_key(&self, key: &str) -> Key {
        self.start.clone().bytes(key.as_bytes())
    }

    fn deadline(&self, rows: &impl Rows, key: &str) -> Result<Option<Deadline>, DiskError> {
        match self.account.expiring {
            Some(_) => Deadlines::of(self.service, self.account).get(rows, (self.name, key)),
            None => Ok(None),
        }
    }

    /// Whether a key with this expiry is gone as soon as it is set.
    ///
    /// Keys that expired under clocks which were ahead are hidden by their time alone. Until the last is removed,
    /// that would hide a new key with an earlier time too, so it is refused.
    pub fn has_passed(&self, unix_ms: u64) -> Result<bool, Stop> {
        let (reached_ms, expiring) = (self.present.reached_ms, self.account.expiring);
        let gone_ms = expiring.map_or(0, |it| it.gone_ms);
        if reached_ms < unix_ms && unix_ms <= gone_ms && gone_ms - reached_ms > BEHIND_LOG_MS_MAX {
            let detail =
                "the clocks have gone back, and keys that expired before are still being removed";
            return Err(Code::ShardUnavailable.because(detail).into());
        }
        Ok(unix_ms <= reached_ms)
    }

    fn unless_expired(
        &self,
        rows: &impl Rows,
        key: &str,
        bytes: Bytes,
    ) -> Result<Option<Value>, Stop> {
        let expires_ms = self.deadline(rows, key)?.map(|it| it.unix_ms);
        let Present { reached_ms, doubt_ms } = self.present;
        match expires_ms {
            Some(ms) if self.account.expiring.is_some_and(|it| ms <= it.gone_ms) => Ok(None),
            Some(ms) if ms <= reached_ms => {
                self.is_ahead_of_log.set(true);
                Ok(None)
            }
            Some(ms) if ms - reached_ms <= doubt_ms => {
                let detail = "the shard has yet to hear enough clocks to tell if a key has expired";
                Err(Code::ShardUnavailable.because(detail).into())
            }
            _ => Ok(Some(Value { bytes, expires_ms })),
        }
    }

    pub fn get(&self, rows: &impl Rows, key: &str) -> Result<Option<Value>, Stop> {
        let bytes = rows.get(&self.row_key(key).0)?;
        self.read_bytes.update(|sum| sum + bytes.as_ref().map_or(0, Bytes::len));
        bytes.map_or(Ok(None), |bytes| self.unless_expired(rows, key, bytes))
    }

    /// A page, and the first key of the next. It has fewer items if values are large, or keys have expired.
    pub fn list(
        &self,
        rows: &impl Rows,
        Listing { prefix, from, limit, has_values }: &Listing,
    ) -> Result<(Vec<Item>, Option<String>), Stop> {
        // No text has this byte.
        let (mut start, end) =
            (self.row_key(from.max(prefix)), self.row_key(prefix).bytes(&[0xff]));
        let (mut items, mut item_bytes) = (Vec::new(), 0);
        let (mut passed, mut passed_bytes) = (0, 0);
        while start.0 < end.0 {
            let wanted = SCAN_ROWS.min(limit.saturating_add(1));
            let found = rows.scan(&start.0, &end.0, wanted)?;
            for row in &found {
                let key = String::from_utf8_lossy(&row.key[self.start.0.len()..]).into_owned();
                let bytes = key.len() + if *has_values { row.value.len() } else { 0 };
                if items.len() == *limit
                    || passed == PAGE_ITEMS_MAX
                    || passed_bytes >= READ_BYTES_MAX
                    || !items.is_empty() && item_bytes + bytes > OPERATION_BYTES_MAX
                {
                    return Ok((items, Some(key)));
                }
                (passed, passed_bytes) = (passed + 1, passed_bytes + row.value.len());
                let shown = if *has_values { row.value.clone() } else { Bytes::new() };
                if let Some(it) = self.unless_expired(rows, &key, shown)? {
                    items.push(Item { key, value: it.bytes, expires_unix_ms: it.expires_ms });
                    item_bytes += bytes;
                }
            }
            let Some(last) = found.get(wanted - 1) else { break };
            start = Key([&last.key[..], &[0]].concat());
        }
        Ok((items, None))
    }

    /// Returns the account afterwards. It decides everything before it changes a row.
    pub fn write(
        &self,
        rows: &mut impl RowsMut,
        edits: Edits,
        quota_bytes: u64,
    ) -> Result<Account, Stop> {
        let (before, mut olds) = (self.account, Vec::new());
        let mut account = before;
        for (key, new) in &edits {
            let old = rows.get(&self.row_key(key).0)?;
            let deadline = if old.is_some() { self.deadline(rows, key)? } else { None };
            account.bytes +=
                new.as_ref().map_or(0, |it| cost(key, it.bytes.len(), it.expires_ms.is_some()));
            account.bytes -= old.as_ref().map_or(0, |it| cost(key, it.len(), deadline.is_some()));
            olds.push((deadline, old.as_ref() == new.as_ref().map(|it| &it.bytes)));
        }
        if account.bytes > before.bytes.max(quota_bytes) {
            return Err(before.over_quota(self.service, quota_bytes).into());
        }
        for ((key, new), (old, is_same)) in edits.into_iter().zip(olds) {
            let expires_ms = new.as_ref().and_then(|it| it.expires_ms);
            if expires_ms != old.map(|it| it.unix_ms) {
                let new = expires_ms.map(|ms| Expiring::add(&mut account.expiring, ms));
                Deadlines::of(self.service, account).replace(rows, (self.name, key), old, new)?;
            }
            match new {
                Some(_) if is_same => {}
                Some(value) => rows.put(&self.row_key(key).0, &value.bytes)?,
                None => rows.delete(&self.row_key(key).0)?,
            }
        }
        if let Some(expiring) = account.expiring.as_mut().filter(|_| self.is_ahead_of_log.get()) {
            expiring.gone_ms = expiring.gone_ms.max(self.present.reached_ms);
        }
        if (account.bytes, account.expiring) != (before.bytes, before.expiring) {
            account.store(rows, self.service)?;
        }
        Ok(account)
    }
}
