//! A service's key-value data, in its own shard.
//!
//! Values lie under the epoch of their [`Account`]. Activations from before the epoch, or from
//! before a later delete, are fenced.
//!
//! A deleted service keeps its data for as long as a rollback can bring it back. Only a purge
//! erases it, or the end of the time for which its history is kept.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::key_value::{KeyValueCall, KeyValueOp, KeyValueReply, OPERATION_BYTES_MAX};
use torpor_model::limits::PAGE_ITEMS_MAX;
use torpor_model::{Code, Generation, Problem, ServiceId, Size};

use super::data_account::Account;
use super::expiry::{GroupClock, GroupTime};
use super::legacy::Rules;
use super::once::Once;
use super::rows::{self, DiskError, Key, Row, Rows, RowsMut, Space, Stop};
use super::storage::ROW_OVERHEAD_BYTES;
use super::tenants::erased;
use super::{ShardResponse, Terms, Token, WriteClaim, catalog, jobs};
use crate::map::Hash;
use crate::planted::{Bug, Planted};

/// The values that one read may return, and that one listing or one sweep passes over.
const READ_BYTES_MAX: usize = 8 * OPERATION_BYTES_MAX;
/// Values may be large, so only this many are in memory at once.
const SCAN_ROWS: usize = 32;

/// One operation of one activation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    pub service: ServiceId,
    pub generation: Generation,
    pub call: KeyValueCall,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyValueCommand {
    pub access: Access,
    pub token: Token,
    /// The service's data may not grow beyond it. It may always shrink.
    pub quota_bytes: u64,
    /// For the keys of its call and of that one's callers, the nearest first. Store format 5 has room for one.
    pub claims: Vec<WriteClaim>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accessed {
    pub reply: KeyValueReply,
    pub grown_bytes: i64,
}

pub(super) fn stored_bytes(rows: &impl Rows, service: &ServiceId) -> Result<u64, DiskError> {
    Ok(Account::load(rows, service)?.bytes)
}

fn found(result: Result<Accessed, Problem>) -> ShardResponse {
    result.map_or_else(ShardResponse::Rejected, ShardResponse::KeyValue)
}

impl Access {
    pub fn hash(&self) -> Hash {
        Hash::of_service(&self.service)
    }

    /// About the most that it can add to what its tenant stores.
    pub fn growth_bytes_max(&self) -> u64 {
        Access::growth_bytes_max_of(&self.call.op)
    }

    pub fn growth_bytes_max_of(op: &KeyValueOp) -> u64 {
        let rows = match op {
            KeyValueOp::Set(pairs) => pairs.len() as u64,
            KeyValueOp::Delete(_) => return 0,
            KeyValueOp::Job(call) => return jobs::growth_bytes_max(call),
            _ => 1,
        };
        crate::size_of(op) as u64 + rows * ROW_OVERHEAD_BYTES
    }

    /// The service's account, and the start of every key of the store.
    fn open(&self, rows: &impl Rows) -> Result<(Account, Key), Stop> {
        erased::check(rows, &self.service.tenant, self.generation)?;
        let account = Account::load(rows, &self.service)?;
        if self.generation < account.deleted.unwrap_or(account.epoch) {
            let detail = format_args!("{} was deleted while this call ran", self.service);
            return Err(Code::ServiceNotFound.because(detail).into());
        }
        Ok((account, account.store_key(&self.service, &self.call.store)))
    }

    pub(super) fn query(&self, rows: &impl Rows) -> Result<ShardResponse, DiskError> {
        let accessed = self.read(rows).map(|reply| Accessed { reply, grown_bytes: 0 });
        Stop::settle(accessed).map(found)
    }

    fn read(&self, rows: &impl Rows) -> Result<KeyValueReply, Stop> {
        let (account, store) = self.open(rows)?;
        Ok(match &self.call.op {
            KeyValueOp::Job(call) => {
                KeyValueReply::Job(jobs::read(rows, (&self.service, account), call)?.into())
            }
            KeyValueOp::Get(keys) => KeyValueReply::Values(get_all(rows, &store, keys)?),
            KeyValueOp::Exists(key) => KeyValueReply::Flag(get(rows, &store, key)?.is_some()),
            KeyValueOp::Keys { cursor } => list(rows, &store, cursor.as_deref().unwrap_or(""))?,
            _ => unreachable!("the holder sends a write as a command"),
        })
    }
}

fn row_key(store: &Key, key: &str) -> Vec<u8> {
    store.clone().bytes(key.as_bytes()).0
}

fn get(rows: &impl Rows, store: &Key, key: &str) -> Result<Option<Bytes>, DiskError> {
    rows.get(&row_key(store, key))
}

fn get_all(rows: &impl Rows, store: &Key, keys: &[String]) -> Result<Vec<Option<Bytes>>, Stop> {
    let mut bytes = 0;
    let get = |key: &String| {
        let value = get(rows, store, key)?;
        bytes += value.as_ref().map_or(0, Bytes::len);
        if bytes > READ_BYTES_MAX {
            let detail = format!("one read returns up to {}", Size(READ_BYTES_MAX as u64));
            return Err(Code::ResponseTooLarge.because(detail).into());
        }
        Ok(value)
    };
    keys.iter().map(get).collect()
}

/// A page's cursor is the first key of the next.
fn list(rows: &impl Rows, store: &Key, from: &str) -> Result<KeyValueReply, DiskError> {
    let (found, more) = scan_keys(rows, row_key(store, from), &store.end())?;
    let text = |key: &Bytes| String::from_utf8_lossy(&key[store.0.len()..]).into_owned();
    let mut keys: Vec<String> = found.iter().map(text).collect();
    let cursor = keys.pop_if(|_| more);
    Ok(KeyValueReply::Keys { keys, cursor })
}

/// The first keys of a range, and whether more may follow.
fn scan_keys(
    rows: &impl Rows,
    mut start: Vec<u8>,
    end: &Key,
) -> Result<(Vec<Bytes>, bool), DiskError> {
    let (mut keys, mut bytes) = (Vec::new(), 0);
    while keys.len() + SCAN_ROWS <= PAGE_ITEMS_MAX && bytes < READ_BYTES_MAX {
        let found = rows.scan(&start, &end.0, SCAN_ROWS)?;
        bytes += found.iter().map(|row| row.value.len()).sum::<usize>();
        keys.extend(found.iter().map(|row| row.key.clone()));
        let Some(last) = found.get(SCAN_ROWS - 1) else { return Ok((keys, false)) };
        start = [&last.key[..], &[0]].concat();
    }
    Ok((keys, true))
}

impl KeyValueCommand {
    pub(super) fn apply(
        &self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        terms: Option<&Terms>,
        planted: Planted,
    ) -> Result<ShardResponse, DiskError> {
        let (mut has_written, now) = (false, clock.now);
        let mut write = |rows: &mut _| {
            Stop::settle(self.write(rows, now, planted)).inspect(|it| has_written = it.is_ok())
        };
        let tenant = Some(&self.access.service.tenant);
        let once = Once { hash: self.access.hash(), token: self.token, tenant, terms }
            .for_any_owner_if(rows, || Ok(Stop::settle(self.is_in_effect(rows))? == Ok(true)))?;
        let was_done = |it: &Result<_, _>| it.is_ok() && !planted.has(Bug::ShortOwnersReceipt);
        let result = match planted.has(Bug::WriteWithoutReceipt) {
            false => once.apply(rows, clock, write, was_done)?.flatten(),
            true => write(rows)?,
        };
        for claim in self.claims.iter().filter(|_| has_written) {
            claim.leave(rows, clock, &self.access.service)?;
        }
        // Whoever gets the answer reports the growth, and each of a client's repeats gets one.
        let is_reported = self.token.is_from_a_key() && !has_written;
        Ok(found(result.map(|it| if is_reported { Accessed { grown_bytes: 0, ..it } } else { it })))
    }

    fn is_in_effect(&self, rows: &impl Rows) -> Result<bool, Stop> {
        let (_, store) = self.access.open(rows)?;
        if let KeyValueOp::Job(_) = self.access.call.op {
            return Ok(false);
        }
        for (key, value) in edits(rows, &store, &self.access.call.op)?.0 {
            if get(rows, &store, key)? != value {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Decides everything before it changes a row, so a rejected batch leaves nothing.
    fn write(
        &self,
        rows: &mut impl RowsMut,
        now: GroupTime,
        planted: Planted,
    ) -> Result<Accessed, Stop> {
        let (account, store) = self.access.open(rows)?;
        if let KeyValueOp::Job(call) = &self.access.call.op {
            let data = (&self.access.service, account);
            let reply = jobs::write(rows, data, (call, self.quota_bytes), now, planted)?;
            return Ok(Accessed { reply: KeyValueReply::Job(reply.into()), grown_bytes: 0 });
        }
        let (edits, reply) = edits(rows, &store, &self.access.call.op)?;
        let cost = |key: &str, value: &Option<Bytes>| {
            value.as_ref().map_or(0, |it| (key.len() + it.len()) as u64 + ROW_OVERHEAD_BYTES)
        };
        let mut bytes = account.bytes;
        for (key, value) in &edits {
            bytes = bytes + cost(key, value) - cost(key, &get(rows, &store, key)?);
        }
        if bytes > account.bytes.max(self.quota_bytes) {
            return Err(account.over_quota(&self.access.service, self.quota_bytes).into());
        }
        for (key, value) in edits {
            match value {
                Some(value) => rows.put(&row_key(&store, key), &value)?,
                None => rows.delete(&row_key(&store, key))?,
            }
        }
        if bytes != account.bytes {
            Account { bytes, ..account }.store(rows, &self.access.service)?;
        }
        Ok(Accessed { reply, grown_bytes: bytes as i64 - account.bytes as i64 })
    }
}

/// The last word on each key. None deletes it.
type Edits<'a> = std::collections::BTreeMap<&'a str, Option<Bytes>>;

fn edits<'a>(
    rows: &impl Rows,
    store: &Key,
    op: &'a KeyValueOp,
) -> Result<(Edits<'a>, KeyValueReply), Stop> {
    Ok(match op {
        KeyValueOp::Set(pairs) => {
            let edits = pairs.iter().map(|(key, value)| (key.as_str(), Some(value.clone())));
            (edits.collect(), KeyValueReply::Done)
        }
        KeyValueOp::Delete(keys) => {
            (keys.iter().map(|key| (key.as_str(), None)).collect(), KeyValueReply::Done)
        }
        KeyValueOp::Increment { key, delta } => {
            let rule = "the value and its sum must be 64-bit integers, in decimal text";
            increment(rows, store, key, rule, |value| value.checked_add(*delta))?
        }
        KeyValueOp::IncrementUnsigned { key, delta } => {
            let rule = "the value must be a 64-bit integer in decimal text, and its sum from 0 to 2^63 - 1";
            let add = |value: i64| value.checked_add_unsigned(*delta).filter(|sum| *sum >= 0);
            increment(rows, store, key, rule, add)?
        }
        KeyValueOp::Swap { key, expected, value } => {
            let swapped = get(rows, store, key)? == *expected;
            let edit = swapped.then(|| (key.as_str(), Some(value.clone())));
            (edit.into_iter().collect(), KeyValueReply::Flag(swapped))
        }
        _ => unreachable!("the holder sends a read as a query"),
    })
}

fn increment<'a>(
    rows: &impl Rows,
    store: &Key,
    key: &'a str,
    rule: &str,
    add: impl FnOnce(i64) -> Option<i64>,
) -> Result<(Edits<'a>, KeyValueReply), Stop> {
    let parse = |text: Bytes| str::from_utf8(&text).ok()?.parse().ok();
    let sum = get(rows, store, key)?.map_or(Some(0), parse).and_then(add);
    let sum = sum.ok_or_else(|| Code::Conflict.because(rule))?;
    Ok(([(key, Some(sum.to_string().into()))].into(), KeyValueReply::Counter(sum)))
}

/// Whether the service is deleted, and its stores are kept for a rollback.
pub(super) fn is_kept(rows: &impl Rows, service: &ServiceId) -> Result<bool, DiskError> {
    let Some(deleted) = Account::load(rows, service)?.deleted else { return Ok(false) };
    Ok(catalog::current(rows, service)?.is_some_and(|newest| newest.generation == deleted))
}

/// Rejects a `deed` that would put a deleted service's keys beyond the reach of a rollback.
pub(super) fn protect(rows: &impl Rows, service: &ServiceId, deed: &str) -> Result<(), Stop> {
    match stored_bytes(rows, service)? > jobs::ended_bytes(rows, service)? && is_kept(rows, service)? {
        false => Ok(()),
        true => Err(Stop::from(Code::Conflict.because(format_args!(
            "{service} is deleted, and {deed} would erase its key-value data or its jobs; first bring it back with \
             `torpor rollback`, or erase the data with `torpor delete --purge`"
        )))),
    }
}

/// Keeps the data over the generation `deleted`, and away from the activations before it.
pub(super) fn keep(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    deleted: Generation,
) -> Result<(), DiskError> {
    Account { deleted: Some(deleted), ..Account::load(rows, service)? }.store(rows, service)
}

/// The row of a service whose values before this epoch are to be freed. After it may come the key that
/// they start from, so that no sweep passes over what earlier ones deleted.
type Trash = (ServiceId, Generation);

/// Empties the stores of a service, for `generation` and all later ones.
pub(super) fn erase(
    rows: &mut impl RowsMut,
    clock: &mut GroupClock,
    service: &ServiceId,
    generation: Generation,
    rules: Rules,
) -> Result<(), DiskError> {
    let (account, key) = (Account::load(rows, service)?, Key::of_service(Space::Trash, service));
    if account.bytes > 0 {
        let from = match key.get_extended::<Trash, Key>(rows)? {
            Some((_, from)) => from,
            None => Some(Key::of_service(Space::Values, service).number(account.epoch.0)),
        };
        match from.filter(|_| rules == Rules::Current) {
            Some(from) => key.put(rows, &(service, generation, from))?,
            None => key.put(rows, &(service, generation))?,
        }
        clock.due = Some(clock.now);
    }
    jobs::erase(rows, service)?;
    Account { epoch: generation, bytes: 0, deleted: None }.store(rows, service)
}

/// Frees some rows of an earlier epoch, and keeps the next sweep due while any may be left.
pub(super) fn sweep(
    rows: &mut impl RowsMut,
    clock: &mut GroupClock,
    rules: Rules,
) -> Result<(), DiskError> {
    let trash = Key::new(Space::Trash);
    let Some(Row { key, value }) = rows.scan(&trash.0, &trash.end().0, 1)?.pop() else {
        return Ok(());
    };
    let ((service, epoch), from): (Trash, Option<Key>) = rows::decode_extended(&value)?;
    let values = Key::of_service(Space::Values, &service);
    let (keys, more) = scan_keys(rows, from.unwrap_or(values.clone()).0, &values.number(epoch.0))?;
    keys.iter().chain((!more).then_some(&key)).try_for_each(|key| rows.delete(key))?;
    if let Some(last) = keys.last().filter(|_| more && rules == Rules::Current) {
        Key(key.into()).put(rows, &(service, epoch, Key(last.to_vec())))?;
    }
    clock.due = Some(clock.now);
    Ok(())
}
