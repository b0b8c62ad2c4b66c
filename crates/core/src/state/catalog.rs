//! The catalog: each service's generations, the code that they may name, and receipts for changes.
//!
//! The newest generation is never dropped, not even a delete, so that numbers only rise.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::activation::ComponentFacts;
use torpor_model::api::{Change, ServiceSummary};
use torpor_model::limits::PAGE_BYTES_MAX;
use torpor_model::tenant::{Holdings, TokenId};
use torpor_model::{
    Canary, Cause, Code, Digest, Generation, GenerationRecord, Name, Problem, Release, Revision,
    ServiceId, Size,
};

use super::expiry::GroupClock;
use super::rescue::Resumed;
use super::rows::{self, DiskError, Key, Rows, RowsMut, Space, Stop};
use super::storage::ROW_OVERHEAD_BYTES;
use super::{Found, audit, code, key_value, rollback, secrets};
use crate::planted::{Bug, Planted};
use crate::wire;

/// With its author, and the index that its generation also has.
const RECEIPT_BYTES_MAX: usize = 72;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredGeneration {
    pub record: Arc<GenerationRecord>,
    /// The log entry that made it.
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeCommand {
    pub service: ServiceId,
    pub change: Change,
    pub receipt: Receipt,
    pub if_generation: Option<Generation>,
    pub unix_ms: u64,
    pub history_generations: u32,
    /// None for the operator.
    pub author: Option<TokenId>,
}

/// A change as version 0.1.0 logged it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnonymousChange(ServiceId, Change, Receipt, Option<Generation>, u64, u32);

impl From<AnonymousChange> for ChangeCommand {
    fn from(old: AnonymousChange) -> ChangeCommand {
        let AnonymousChange(service, change, receipt, if_generation, unix_ms, history_generations) =
            old;
        let author = None;
        ChangeCommand {
            service,
            change,
            receipt,
            if_generation,
            unix_ms,
            history_generations,
            author,
        }
    }
}

/// Those of the version that logged a change. A replica that applies an old entry late must do what
/// the others did.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rules {
    /// As 0.3, with no audit trail and no data.
    V0_1,
    /// A way back revives the old secrets, a delete erases the data, and a receipt has no author.
    V0_3,
    Current,
}

/// Under which name, and for how long, a change is remembered so that repeating it does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub name: Digest,
    pub retention: Duration,
}

#[derive(Serialize, Deserialize)]
struct StoredReceipt {
    change: Digest,
    generation: Generation,
    index: u64,
}

type Changed = (Found, Option<(ServiceId, Arc<GenerationRecord>)>);

pub(super) fn code_key(service: &ServiceId, component: Digest) -> Key {
    Key::of_service(Space::Code, service).bytes(&component.0)
}

/// Inverted, so that a service's first row is its current generation.
fn generation_key(service: &ServiceId, generation: Generation) -> Key {
    Key::of_service(Space::Generation, service).number(!generation.0)
}

pub(super) fn generation(
    rows: &impl Rows,
    service: &ServiceId,
    generation: Generation,
) -> Result<Option<Arc<GenerationRecord>>, DiskError> {
    let stored: Option<StoredGeneration> = generation_key(service, generation).get(rows)?;
    Ok(stored.map(|stored| stored.record))
}

pub(super) fn generations(
    rows: &impl Rows,
    service: &ServiceId,
    from: Generation,
    limit: usize,
) -> Result<Vec<StoredGeneration>, DiskError> {
    let end = Key::of_service(Space::Generation, service).end();
    let found = rows.scan(&generation_key(service, from).0, &end.0, limit)?;
    // More than a page, which shows that there is a next one.
    let wanted = count_within(2 * PAGE_BYTES_MAX, found.iter().map(|row| row.value.len()));
    found[..wanted].iter().map(|row| rows::decode(&row.value)).collect()
}

fn is_deleted_with_data(rows: &impl Rows, service: &ServiceId) -> Result<bool, DiskError> {
    let Some(deleted) = key_value::kept_over(rows, service)? else { return Ok(false) };
    let newest = generations(rows, service, Generation(u64::MAX), 1)?.pop();
    Ok(newest.is_some_and(|newest| newest.record.generation == deleted))
}

pub(super) fn forget_generation(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    record: &GenerationRecord,
) -> Result<(), DiskError> {
    rows.delete(&generation_key(service, record.generation).0)?;
    audit::forget_change(rows, service, record)
}

/// How many of the first `sizes` it takes to reach `bytes`, or else all of them.
pub(crate) fn count_within(bytes: usize, sizes: impl Iterator<Item = usize>) -> usize {
    let before = sizes.scan(0, |total, size| Some(std::mem::replace(total, *total + size)));
    before.take_while(|before| *before < bytes).count()
}

pub(super) fn services(
    rows: &impl Rows,
    tenant: &Name,
    after: Option<&Name>,
    limit: usize,
) -> Result<Vec<ServiceSummary>, DiskError> {
    let all = Key::new(Space::Listing).name(tenant.as_str());
    let start = after.map_or(all.clone(), |after| all.clone().name(after.as_str()).end());
    let listed: Vec<(ServiceSummary, u64)> = start.scan(rows, &all.end(), limit)?;
    Ok(listed.into_iter().map(|(summary, _)| summary).collect())
}

impl ChangeCommand {
    pub(super) fn apply(
        self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        index: u64,
        rules: Rules,
        planted: Planted,
    ) -> Result<Changed, DiskError> {
        if let Some(found) = self.replay(rows)? {
            return Ok((found, None));
        }
        let record = match Stop::settle(self.next_generation(rows, rules, planted))? {
            Ok(record) => Arc::new(record),
            Err(problem) => return Ok((Found::Rejected(problem), None)),
        };
        let (service, generation) = (&self.service, record.generation);
        let missing_secrets = rollback::missing_secrets(rows, service, &record)?;
        let keeps_data = rules == Rules::Current && !planted.has(Bug::DeleteErasesData);
        match self.change {
            Change::Delete if keeps_data => key_value::keep(rows, service, generation)?,
            Change::Delete | Change::Purge if rules != Rules::V0_1 => {
                key_value::erase(rows, clock, service, generation)?
            }
            Change::Deploy { .. } if is_deleted_with_data(rows, service)? => {
                key_value::erase(rows, clock, service, generation)?
            }
            _ => {}
        }
        let dropped = self.store(rows, StoredGeneration { record: record.clone(), index })?;
        code::changed(rows, service, &record, &dropped, clock.now)?;
        let receipt = StoredReceipt { change: self.digest(), generation, index };
        let (key, until) = (self.receipt_key(), clock.now + self.receipt.retention);
        match rules {
            Rules::V0_1 | Rules::V0_3 => clock.keep(rows, key, &receipt, until, None)?,
            Rules::Current => clock.keep(rows, key, &(receipt, self.author), until, None)?,
        }
        if rules != Rules::V0_1 {
            let deed = audit::describe(&self.change);
            audit::record_change(rows, (service, &record, index), self.author, deed)?;
        }
        let found = Found::Changed { generation, replayed: false, missing_secrets };
        Ok((found, Some((self.service, record))))
    }

    /// The answer to a change whose key has a receipt. Those of older versions name no author.
    fn replay(&self, rows: &impl Rows) -> Result<Option<Found>, DiskError> {
        let Some((receipt, author)) = self.receipt_key().get_extended(rows)? else {
            return Ok(None);
        };
        let StoredReceipt { change, generation: made, .. } = receipt;
        let reused = |detail| Ok(Some(Found::Rejected(Code::KeyReused.because(detail))));
        if author.is_some_and(|author: Option<TokenId>| author != self.author) {
            return reused("this key already made a change under another token: see the history");
        }
        if change != self.digest() {
            return reused("this key was used for a different change");
        }
        let missing_secrets = match generation(rows, &self.service, made)? {
            Some(record) => rollback::missing_secrets(rows, &self.service, &record)?,
            None => Vec::new(),
        };
        Ok(Some(Found::Changed { generation: made, replayed: true, missing_secrets }))
    }

    fn digest(&self) -> Digest {
        Digest::of(&rows::encode(&self.change))
    }

    pub(super) fn receipt_key(&self) -> Key {
        Key::of_service(Space::Receipt, &self.service).bytes(&self.receipt.name.0)
    }

    /// What this change would add to its tenant's holdings. One that was made already adds nothing.
    pub(super) fn growth(&self, rows: &impl Rows) -> Result<Found, DiskError> {
        if rows.get(&self.receipt_key().0)?.is_some() {
            return Ok(Found::Growth { growth: Holdings::default(), is_deploy: false });
        }
        let next =
            match Stop::settle(self.next_generation(rows, Rules::Current, Planted::default()))? {
                Ok(next) => next,
                Err(problem) => return Ok(Found::Rejected(problem)),
            };
        let current = generations(rows, &self.service, Generation(u64::MAX), 1)?.pop();
        let exists = current.is_some_and(|current| current.record.release.is_some());
        let services = u64::from(next.release.is_some() && !exists);
        let is_deploy = matches!(self.change, Change::Deploy { .. });
        let mut storage_bytes = if is_deploy { self.bytes_stored(&next) } else { 0 };
        if is_deploy && is_deleted_with_data(rows, &self.service)? {
            storage_bytes =
                storage_bytes.saturating_sub(key_value::stored_bytes(rows, &self.service)?);
        }
        Ok(Found::Growth { growth: Holdings { services, storage_bytes }, is_deploy })
    }

    /// What the generation and its receipt will be charged, or a little more.
    fn bytes_stored(&self, made: &GenerationRecord) -> u64 {
        let keys =
            generation_key(&self.service, made.generation).0.len() + self.receipt_key().0.len();
        (keys + wire::size_of(made) + RECEIPT_BYTES_MAX) as u64 + 2 * ROW_OVERHEAD_BYTES
    }

    fn next_generation(
        &self,
        rows: &impl Rows,
        rules: Rules,
        planted: Planted,
    ) -> Result<GenerationRecord, Stop> {
        let service = &self.service;
        let current = generations(rows, service, Generation(u64::MAX), 1)?.pop();
        let number = current.as_ref().map_or(Generation(0), |current| current.record.generation);
        let live = current.as_ref().and_then(|current| current.record.release.as_ref());
        if let Some(expected) = self.if_generation
            && expected != number
            && (expected != Generation(0) || live.is_some())
        {
            let detail = format_args!("{service} is at generation {number}, not {expected}");
            return Err(Code::GenerationMismatch.because(detail).into());
        }
        if current.is_none() && !matches!(self.change, Change::Deploy { .. }) {
            return Err(super::not_found(service).into());
        }
        let (cause, mut release) = self.next_release(rows, live, planted)?;
        if let Some(release) = &mut release {
            // A recovery may have found no copy of the old code.
            if let Cause::RollbackTo(_) = cause {
                release.revisions().try_for_each(|revision| self.check_code(rows, revision))?;
            }
            if rules == Rules::Current
                && self.change.goes_back_with_present_secrets()
                && !planted.has(Bug::RollbackRevivesSecrets)
            {
                rollback::keep_secrets(rows, service, release)?;
            }
        }
        let generation = number.max(Resumed::load(rows)?.generation).next();
        let created_unix_ms = self.unix_ms;
        Ok(GenerationRecord { generation, cause, created_unix_ms, release })
    }

    fn next_release(
        &self,
        rows: &impl Rows,
        live: Option<&Release>,
        planted: Planted,
    ) -> Result<(Cause, Option<Release>), Stop> {
        let service = &self.service;
        let existing = live.ok_or_else(|| super::not_found(service));
        let (cause, release) = match &self.change {
            Change::Deploy { revision, percent } => {
                self.check_code(rows, revision)?;
                (Cause::Deploy, weigh(existing, &secrets::inherit(revision, live)?, *percent)?)
            }
            Change::Rollout { percent } => {
                let live = existing?;
                let no_canary = || Code::Conflict.because(format_args!("{service} has no canary"));
                let canary = live.canary.as_ref().ok_or_else(no_canary)?;
                (Cause::Rollout, weigh(Ok(live), &canary.revision, *percent)?)
            }
            Change::Secret { name, value } => {
                (Cause::Secret, secrets::change(existing?, name, value.as_ref())?)
            }
            Change::Rollback { to } | Change::RollbackWithSecrets { to } => {
                rollback::to_generation(rows, service, *to)?
            }
            Change::RollbackToPrevious { .. } => {
                rollback::to_previous(rows, service, live, planted)?
            }
            Change::Purge if is_deleted_with_data(rows, service)? => {
                return Ok((Cause::Delete, None));
            }
            Change::Delete | Change::Purge => return Ok(existing.map(|_| (Cause::Delete, None))?),
        };
        Ok((cause, Some(release)))
    }

    /// A generation may name only code that is durable, and that can start within its limits.
    fn check_code(&self, rows: &impl Rows, revision: &Revision) -> Result<(), Stop> {
        for route in &revision.routes {
            let component = route.component;
            let Some(facts) = code_key(&self.service, component).get::<ComponentFacts>(rows)?
            else {
                return Err(code::not_uploaded(&self.service, component).into());
            };
            let (needed, limit) = (Size(facts.memory_bytes_min), revision.limits.memory);
            if needed > limit {
                let detail = format_args!(
                    "{component} needs {needed} to start, but limits.memory is {limit}"
                );
                return Err(Code::InvalidComponent.because(detail).into());
            }
        }
        Ok(())
    }

    /// Returns the generations that it pushed out of the history.
    fn store(
        &self,
        rows: &mut impl RowsMut,
        stored: StoredGeneration,
    ) -> Result<Vec<StoredGeneration>, DiskError> {
        let GenerationRecord { generation, created_unix_ms, .. } = *stored.record;
        generation_key(&self.service, generation).put(rows, &stored)?;

        // All beyond the bound go at once, because a rollback must find no hole in the history.
        let kept = self.history_generations.max(1);
        let newest_dropped = Generation(generation.0.saturating_sub(kept.into()));
        let (from, skipped) = match newest_dropped < Resumed::load(rows)?.generation {
            false => (newest_dropped, 0),
            // Numbers have skipped ahead, so they do not tell how many there are.
            true => (generation, kept as usize),
        };
        let end = Key::of_service(Space::Generation, &self.service).end();
        let found = rows.scan(&generation_key(&self.service, from).0, &end.0, usize::MAX)?;
        let dropped = found.iter().skip(skipped).map(|row| rows::decode(&row.value));
        let dropped: Vec<StoredGeneration> = dropped.collect::<Result<_, _>>()?;
        for dropped in &dropped {
            forget_generation(rows, &self.service, &dropped.record)?;
        }

        let listing = Key::new(Space::Listing).service(&self.service);
        if stored.record.release.is_none() {
            return rows.delete(&listing.0).map(|()| dropped);
        }
        let name = self.service.service.clone();
        listing.put(rows, &(ServiceSummary { name, generation, created_unix_ms }, stored.index))?;
        Ok(dropped)
    }
}

/// Gives `percent` of the calls to `new`, and the rest to the stable revision of `live`.
fn weigh(live: Result<&Release, Problem>, new: &Revision, percent: u8) -> Result<Release, Problem> {
    if percent >= 100 {
        return Ok(Release { stable: new.clone(), canary: None });
    }
    let canary = (percent > 0).then(|| Canary { percent, revision: new.clone() });
    Ok(Release { stable: live?.stable.clone(), canary })
}
