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
use super::{Found, audit, code, key_value, secrets, survey};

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
    ) -> Result<Changed, DiskError> {
        let change = Digest::of(&rows::encode(&self.change));
        let receipt_key = self.receipt_key();
        if let Some(StoredReceipt { change: first, generation, .. }) = receipt_key.get(rows)? {
            if first != change {
                let problem = Code::KeyReused.because("this key was used for a different change");
                return Ok((Found::Rejected(problem), None));
            }
            return Ok((Found::Changed { generation, replayed: true }, None));
        }
        let record = match Stop::settle(self.next_generation(rows))? {
            Ok(record) => Arc::new(record),
            Err(problem) => return Ok((Found::Rejected(problem), None)),
        };
        let generation = record.generation;
        let dropped = self.store(rows, StoredGeneration { record: record.clone(), index })?;
        code::changed(rows, &self.service, &record, &dropped, clock.now)?;
        let receipt = StoredReceipt { change, generation, index };
        clock.keep(rows, receipt_key, &receipt, clock.now + self.receipt.retention, None)?;
        Ok((Found::Changed { generation, replayed: false }, Some((self.service, record))))
    }

    /// The same, with all that the entries of version 0.1.0 did not do where they were applied.
    pub(super) fn apply_audited(
        self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        index: u64,
    ) -> Result<Changed, DiskError> {
        let (author, deed) = (self.author, audit::describe(&self.change));
        let changed = self.apply(rows, clock, index)?;
        if let (_, Some((service, record))) = &changed {
            audit::record_change(rows, (service, record, index), author, deed)?;
            if record.release.is_none() {
                key_value::erase(rows, clock, service, record.generation)?;
            }
        }
        Ok(changed)
    }

    fn receipt_key(&self) -> Key {
        Key::of_service(Space::Receipt, &self.service).bytes(&self.receipt.name.0)
    }

    /// What this change would add to its tenant's holdings. One that was made already adds nothing.
    pub(super) fn growth(&self, rows: &impl Rows) -> Result<Found, DiskError> {
        if rows.get(&self.receipt_key().0)?.is_some() {
            return Ok(Found::Growth { growth: Holdings::default(), is_deploy: false });
        }
        let next = match Stop::settle(self.next_generation(rows))? {
            Ok(next) => survey::holdings_of(rows, &self.service, next.release.as_ref())?,
            Err(problem) => return Ok(Found::Rejected(problem)),
        };
        let growth = next.less(survey::holdings_now(rows, &self.service)?);
        Ok(Found::Growth { growth, is_deploy: matches!(self.change, Change::Deploy { .. }) })
    }

    fn next_generation(&self, rows: &impl Rows) -> Result<GenerationRecord, Stop> {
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
        let live = live.ok_or_else(|| crate::state::not_found(service));
        let (cause, release) = match &self.change {
            Change::Deploy { revision, percent } => {
                self.check_code(rows, revision)?;
                let revision = secrets::inherit(revision, live.as_ref().ok().copied())?;
                (Cause::Deploy, Some(weigh(live, &revision, *percent)?))
            }
            Change::Rollout { percent } => {
                let live = live?;
                let no_canary = || Code::Conflict.because(format_args!("{service} has no canary"));
                let canary = live.canary.as_ref().ok_or_else(no_canary)?;
                (Cause::Rollout, Some(weigh(Ok(live), &canary.revision, *percent)?))
            }
            Change::Secret { name, value } => {
                (Cause::Secret, Some(secrets::change(live?, name, value.as_ref())?))
            }
            Change::Rollback { to } if current.is_some() => {
                let release = self.release_of(rows, *to)?;
                // A recovery may have found no copy of its code.
                release.revisions().try_for_each(|revision| self.check_code(rows, revision))?;
                (Cause::RollbackTo(*to), Some(release))
            }
            Change::Rollback { .. } | Change::Delete => live.map(|_| (Cause::Delete, None))?,
        };
        let generation = number.max(Resumed::load(rows)?.generation).next();
        let created_unix_ms = self.unix_ms;
        Ok(GenerationRecord { generation, cause, created_unix_ms, release })
    }

    fn release_of(&self, rows: &impl Rows, generation: Generation) -> Result<Release, Stop> {
        let service = &self.service;
        let stored: Option<StoredGeneration> = generation_key(service, generation).get(rows)?;
        let stored = stored.ok_or_else(|| crate::state::no_generation(service, generation))?;
        let detail = format_args!("generation {generation} of {service} is a delete");
        Ok(stored.record.release.clone().ok_or_else(|| Code::Conflict.because(detail))?)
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

        // Two at a time, so that the history also shrinks to a bound that was lowered.
        let kept = u64::from(self.history_generations.max(1));
        let newest_dropped = Generation(generation.0.saturating_sub(kept));
        let dropped = match newest_dropped < Resumed::load(rows)?.generation {
            false => generations(rows, &self.service, newest_dropped, 2)?,
            // Numbers have skipped ahead, so they do not tell how many there are.
            true => {
                let all = Key::of_service(Space::Generation, &self.service);
                let found = rows.scan(&all.0, &all.end().0, kept as usize + 2)?;
                let beyond = found.iter().skip(kept as usize);
                beyond.map(|row| rows::decode(&row.value)).collect::<Result<_, _>>()?
            }
        };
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
