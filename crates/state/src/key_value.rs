//! A service's key-value data, in its own shard.
//!
//! Values lie under the epoch of their [`Account`]. Activations from before the epoch, or from
//! before a later delete or restore, are fenced.
//!
//! A deleted service keeps its data for as long as a rollback can bring it back. Only a purge
//! erases it, or the end of the time for which its history is kept.

mod edits;
mod expiry;
mod store;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::key_value::{KeyValueCall, KeyValueOp, KeyValueReply, Listing, Write};
use torpor_model::limits::PAGE_ITEMS_MAX;
use torpor_model::{Code, Generation, Problem, ServiceId, Size};

pub use self::expiry::Present;
pub(crate) use self::expiry::{Expiring, expiry_in, remove_expired};
pub(crate) use self::store::READ_BYTES_MAX;
use self::store::{SCAN_ROWS, Store};
use super::data_account::Account;
use super::expiry::{GroupClock, GroupTime};
use super::legacy::Rules;
use super::once::Once;
use super::rows::{self, DiskError, Key, Row, Rows, RowsMut, Space, Stop};
use super::storage::ROW_OVERHEAD_BYTES;
use super::tenants::erased;
use super::{Query, ShardResponse, Terms, Token, WriteClaim, catalog, jobs, restored_keys};
use crate::map::Hash;
use crate::planted::{Bug, Planted};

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
    /// The leader fills it in.
    pub present: Present,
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

fn growth_bytes_max((key, write): &(String, Write)) -> u64 {
    const COUNTER_BYTES_MAX: usize = 20;
    match write {
        Write::Delete => 0,
        _ => expiry::cost(key, write.value_bytes().max(COUNTER_BYTES_MAX), true),
    }
}

impl Access {
    pub fn hash(&self) -> Hash {
        Hash::of_service(&self.service)
    }

    /// The query for this read, from a caller that has room for an answer of `bytes_max`.
    pub fn asking(self, bytes_max: usize) -> Query {
        Query::KeyValue { access: self, bytes_max, present: Present::default() }
    }

    /// About the most that it can add to what its tenant stores.
    pub fn growth_bytes_max(&self) -> u64 {
        Access::growth_bytes_max_of(&self.call.op)
    }

    pub fn growth_bytes_max_of(op: &KeyValueOp) -> u64 {
        let rows = match op {
            KeyValueOp::Set(pairs) => pairs.len() as u64,
            KeyValueOp::Delete(_) => return 0,
            KeyValueOp::Batch(batch) => return batch.writes.iter().map(growth_bytes_max).sum(),
            KeyValueOp::Job(call) => return jobs::growth_bytes_max(call),
            _ => 1,
        };
        crate::size_of(op) as u64 + rows * ROW_OVERHEAD_BYTES
    }

    /// Whether it is a write that can read far more than it carries, and can do so again and again.
    pub(super) fn reads_several_values(&self) -> bool {
        matches!(&self.call.op, KeyValueOp::Batch(batch) if edits::keys_read_by(batch).len() > 1)
    }

    fn open(&self, rows: &impl Rows, present: Present) -> Result<Store<'_>, Stop> {
        erased::check(rows, &self.service.tenant, self.generation)?;
        let account = Account::load(rows, &self.service)?;
        if self.generation < account.first_allowed() {
            return Err(crate::outlived(&self.service).into());
        }
        Ok(Store::new(&self.service, &self.call.store, account, present))
    }

    pub(super) fn query(
        &self,
        rows: &impl Rows,
        (bytes_max, present): (usize, Present),
    ) -> Result<ShardResponse, DiskError> {
        let read = self.open(rows, present).and_then(|store| {
            let reply = self.read(rows, &store)?;
            Ok((!store.is_ahead_of_log.get()).then_some(Accessed { reply, grown_bytes: 0 }))
        });
        let Some(result) = Stop::settle(read)?.transpose() else {
            let (access, unix_ms) = (self.clone().into(), present.reached_ms);
            return Ok(ShardResponse::MetExpiredKey { access, bytes_max, unix_ms });
        };
        let found = found(result);
        let bytes = crate::size_of(&found);
        Ok(if bytes > bytes_max { ShardResponse::Larger { bytes } } else { found })
    }

    fn read(&self, rows: &impl Rows, store: &Store) -> Result<KeyValueReply, Stop> {
        Ok(match &self.call.op {
            KeyValueOp::Job(call) => {
                KeyValueReply::Job(jobs::read(rows, (&self.service, store.account), call)?.into())
            }
            KeyValueOp::Get(keys) => KeyValueReply::Values(get_all(rows, store, keys)?),
            KeyValueOp::Exists(key) => KeyValueReply::Flag(store.get(rows, key)?.is_some()),
            KeyValueOp::Keys { cursor } => {
                let from = cursor.clone().unwrap_or_default();
                let (items, cursor) = store.list(rows, &Listing { from, ..Listing::all() })?;
                KeyValueReply::Keys { keys: items.into_iter().map(|it| it.key).collect(), cursor }
            }
            KeyValueOp::List(listing) => {
                let (items, cursor) = store.list(rows, listing)?;
                KeyValueReply::Listed { items, cursor }
            }
            _ => unreachable!("the holder sends a write as a command"),
        })
    }
}

fn get_all(rows: &impl Rows, store: &Store, keys: &[String]) -> Result<Vec<Option<Bytes>>, Stop> {
    let mut bytes = 0;
    let get = |key: &String| {
        let value = store.get(rows, key)?.map(|it| it.bytes);
        bytes += value.as_ref().map_or(0, Bytes::len);
        if bytes > READ_BYTES_MAX {
            let detail = format!("one read returns up to {}", Size(READ_BYTES_MAX as u64));
            return Err(Code::ResponseTooLarge.because(detail).into());
        }
        Ok(value)
    };
    keys.iter().map(get).collect()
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
    /// It has no claims.
    pub fn new(access: Access, token: Token, quota_bytes: u64) -> KeyValueCommand {
        KeyValueCommand {
            access,
            token,
            quota_bytes,
            claims: Vec::new(),
            present: Present::default(),
        }
    }

    /// Also tells the leader when the service next needs it, if that may have changed.
    pub(super) fn apply(
        &self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        terms: Option<&Terms>,
        read_bytes_max: usize,
        planted: Planted,
    ) -> Result<(ShardResponse, Option<jobs::Outlook>), DiskError> {
        let (mut has_written, now) = (false, clock.now);
        let mut is_indexed = matches!(self.access.call.op, KeyValueOp::Job(_));
        let mut write = |rows: &mut _| {
            Stop::settle(self.write(rows, now, &mut is_indexed, read_bytes_max, planted))
                .inspect(|it| has_written = it.is_ok())
        };
        let tenant = Some(&self.access.service.tenant);
        let once = Once { hash: self.access.hash(), token: self.token, tenant, terms }
            .for_any_owner_if(rows, || Ok(Stop::settle(self.is_in_effect(rows))? == Ok(true)))?;
        let was_done = |it: &Result<_, _>| it.is_ok() && !planted.has(Bug::ShortOwnersReceipt);
        let result = match planted.has(Bug::WriteWithoutReceipt) {
            false => once.apply(rows, clock, write, was_done)?.flatten(),
            true => write(rows)?,
        };
        let result = match result {
            Ok(accessed) if self.token.is_from_a_key() => {
                let write = (&self.access.service, self.token);
                restored_keys::judge_write(rows, clock, write, has_written)?.map(|()| accessed)
            }
            result => result,
        };
        for claim in self.claims.iter().filter(|_| has_written) {
            claim.leave(rows, clock, &self.access.service)?;
        }
        // Whoever gets the answer reports the growth, and each of a client's repeats gets one.
        let is_reported = self.token.is_from_a_key() && !has_written;
        let result =
            result.map(|it| if is_reported { Accessed { grown_bytes: 0, ..it } } else { it });
        let outlook = is_indexed.then(|| jobs::Outlook::of_service(rows, &self.access.service));
        Ok((found(result), outlook.transpose()?))
    }

    fn is_in_effect(&self, rows: &impl Rows) -> Result<bool, Stop> {
        let (store, op) = (self.access.open(rows, self.present)?, &self.access.call.op);
        if let KeyValueOp::Job(_) | KeyValueOp::Batch(_) = op {
            return Ok(false);
        }
        for (key, value) in edits::of(rows, &store, op, READ_BYTES_MAX, Planted::default())?.0 {
            if store.get(rows, key)? != value {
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
        is_indexed: &mut bool,
        read_bytes_max: usize,
        planted: Planted,
    ) -> Result<Accessed, Stop> {
        let (service, store) = (&self.access.service, self.access.open(rows, self.present)?);
        let before = store.account;
        if let KeyValueOp::Job(call) = &self.access.call.op {
            let call = (call, self.access.generation, self.quota_bytes);
            let reply = jobs::write(rows, (service, before), call, now, planted)?;
            return Ok(Accessed { reply: KeyValueReply::Job(reply.into()), grown_bytes: 0 });
        }
        let (edits, reply) =
            edits::of(rows, &store, &self.access.call.op, read_bytes_max, planted)?;
        let after = store.write(rows, edits, self.quota_bytes)?;
        let timer_ms = |account: Account| account.expiring.map(Expiring::timer_ms);
        if timer_ms(after) != timer_ms(before) && !planted.has(Bug::UnindexedExpiry) {
            jobs::index_expiry(rows, (service, after), (self.present.reached_ms, now))?;
            *is_indexed = true;
        }
        Ok(Accessed { reply, grown_bytes: after.bytes as i64 - before.bytes as i64 })
    }
}

/// Whether the service is deleted, and its stores are kept for a rollback.
pub(super) fn is_kept(rows: &impl Rows, service: &ServiceId) -> Result<bool, DiskError> {
    let Some(fence) = Account::load(rows, service)?.fence else { return Ok(false) };
    let newest = catalog::current(rows, service)?;
    Ok(newest.is_some_and(|it| it.generation == fence && it.release.is_none()))
}

/// Whether it has any key, or any job that has not ended.
pub(super) fn has_data(rows: &impl Rows, service: &ServiceId) -> Result<bool, DiskError> {
    Ok(stored_bytes(rows, service)? > jobs::ended_bytes(rows, service)?)
}

/// Rejects a `deed` that would put a deleted service's keys beyond the reach of a rollback.
pub(super) fn protect(rows: &impl Rows, service: &ServiceId, deed: &str) -> Result<(), Stop> {
    match has_data(rows, service)? && is_kept(rows, service)? {
        false => Ok(()),
        true => Err(Stop::from(Code::Conflict.because(format_args!(
            "{service} is deleted, and {deed} would erase its key-value data or its jobs; first bring it back with \
             `torpor rollback`, or erase the data with `torpor delete --purge`"
        )))),
    }
}

/// Keeps the data over this generation, and away from all before it.
pub(super) fn fence(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    generation: Generation,
) -> Result<(), DiskError> {
    Account { fence: Some(generation), ..Account::load(rows, service)? }.store(rows, service)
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
    Account { epoch: generation, ..Account::default() }.store(rows, service)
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
