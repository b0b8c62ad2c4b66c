//! The catalog: each service's generations, and the list of those that exist.
//!
//! The newest generation is never dropped, not even a delete, so that numbers only rise.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::api::ServiceSummary;
use torpor_model::limits::PAGE_BYTES_MAX;
use torpor_model::tenant::Ownership;
use torpor_model::{Code, Digest, Generation, GenerationRecord, Limits, Name, ServiceId};

use super::expiry::GroupClock;
use super::former_callers::FormerCallers;
use super::legacy::Rules;
use super::recovery::Resumed;
use super::rows::{self, DiskError, Key, Rows, RowsMut, Space};
use super::{Life, MissingStandings, ShardResponse, Standing, audit, secrets};

/// No generation is newer.
pub(super) const NEWEST: Generation = Generation(u64::MAX);

/// In its row, the service's [`Life`] follows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredGeneration {
    pub record: Arc<GenerationRecord>,
    /// The log entry that made it.
    pub index: u64,
}

/// A service's newest generation, its life, and whose it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub record: GenerationRecord,
    pub life: Life,
    pub ownership: Ownership,
    /// The number of its tenant's last order, which is the same in every shard.
    pub order: u64,
    pub(crate) former_callers: Option<Box<Limits>>,
}

impl std::ops::Deref for Route {
    type Target = GenerationRecord;

    fn deref(&self) -> &GenerationRecord {
        &self.record
    }
}

impl Route {
    pub(super) fn new(record: Arc<GenerationRecord>, life: Life, standing: Standing) -> Arc<Route> {
        Arc::new(Route {
            record: Arc::unwrap_or_clone(record),
            life,
            ownership: standing.ownership(),
            order: standing.number,
            former_callers: None,
        })
    }

    /// Calls and sockets of generations up to this were an earlier service's, or an earlier owner's.
    pub fn floor(&self) -> Generation {
        self.life.floor.max(self.ownership.floor)
    }

    /// Whatever its tenant's standing, but not an earlier owner's.
    pub(super) fn load(
        rows: &impl Rows,
        service: &ServiceId,
    ) -> Result<Option<Arc<Route>>, DiskError> {
        let (standing, (record, life)) =
            (Standing::load(rows, &service.tenant)?, Life::load(rows, service)?);
        let record = record.filter(|it| !standing.ownership().came_after(it.generation));
        Ok(record.map(|it| Route::new(it, life, standing)))
    }

    pub(super) fn query(rows: &impl Rows, service: &ServiceId) -> Result<ShardResponse, DiskError> {
        let standing = Standing::load(rows, &service.tenant)?;
        let unknown = MissingStandings::refusal(rows, &service.tenant, Code::RouteUnavailable)?;
        Ok(match unknown.or(standing.refusal(&service.tenant)) {
            Some(refusal) => ShardResponse::Rejected(refusal),
            None => {
                let (record, life) = Life::load(rows, service)?;
                let mut route = record.map(|it| Route::new(it, life, standing));
                if let Some(route) = route.as_mut().filter(|it| it.generation > Generation(1)) {
                    Arc::make_mut(route).former_callers = FormerCallers::limits(rows, service)?;
                }
                ShardResponse::Route(route)
            }
        })
    }
}

pub(super) fn code_key(service: &ServiceId, component: Digest) -> Key {
    Key::of_service(Space::Code, service).bytes(&component.0)
}

/// Inverted, so that a service's first row is its current generation.
pub(super) fn generation_key(service: &ServiceId, generation: Generation) -> Key {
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

/// The newest generation, which may be a delete.
pub(super) fn current(
    rows: &impl Rows,
    service: &ServiceId,
) -> Result<Option<Arc<GenerationRecord>>, DiskError> {
    Ok(generations(rows, service, NEWEST, 1)?.pop().map(|stored| stored.record))
}

pub(super) fn generations(
    rows: &impl Rows,
    service: &ServiceId,
    from: Generation,
    limit: usize,
) -> Result<Vec<StoredGeneration>, DiskError> {
    let (mut stored, mut found, mut bytes) = (history(rows, service, from), Vec::new(), 0);
    // More than a page, which shows that there is a next one.
    while found.len() < limit
        && bytes < 2 * PAGE_BYTES_MAX
        && let Some(value) = stored.next().transpose()?
    {
        bytes += value.len();
        found.push(rows::decode(&value)?);
    }
    Ok(found)
}

/// Each [`StoredGeneration`] from `from` down, still encoded. None is read before it is wanted.
pub(super) fn history<'a, R: Rows>(
    rows: &'a R,
    service: &'a ServiceId,
    from: Generation,
) -> History<'a, R> {
    History { rows, service, next: Some(from), is_within: false }
}

/// Goes from number to number. A scan would go on beyond the oldest generation, over the deletions of
/// all that the service ever had.
pub(super) struct History<'a, R> {
    rows: &'a R,
    service: &'a ServiceId,
    next: Option<Generation>,
    /// Whether `next` is known to be no newer than the current generation.
    is_within: bool,
}

impl<R: Rows> History<'_, R> {
    fn read(&mut self) -> Result<Option<Bytes>, DiskError> {
        let Some(mut number) = self.next.take() else { return Ok(None) };
        let key = generation_key(self.service, number);
        let mut value = if self.is_within { self.rows.get(&key.0)? } else { None };
        // Numbers have gaps only where a shard was restored or recovered.
        if value.is_none() && (!self.is_within || number <= Resumed::load(self.rows)?.generation) {
            let end = Key::of_service(Space::Generation, self.service).end();
            let Some(row) = self.rows.scan(&key.0, &end.0, 1)?.pop() else { return Ok(None) };
            let inverted = row.key.last_chunk().expect("it ends in its number");
            (number, value) = (Generation(!u64::from_be_bytes(*inverted)), Some(row.value));
        }
        self.is_within = true;
        self.next = value.as_ref().and(number.0.checked_sub(1)).map(Generation);
        Ok(value)
    }

    /// The generations after the first `skipped`.
    pub fn beyond(self, skipped: usize) -> Result<Vec<StoredGeneration>, DiskError> {
        let wanted = self.enumerate().filter(|(place, value)| *place >= skipped || value.is_err());
        wanted.map(|(_, value)| rows::decode(&value?)).collect()
    }
}

impl<R: Rows> Iterator for History<'_, R> {
    type Item = Result<Bytes, DiskError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().transpose()
    }
}

pub(super) fn forget_generation(
    rows: &mut impl RowsMut,
    clock: &mut GroupClock,
    (service, record): (&ServiceId, &GenerationRecord),
    rules: Rules,
) -> Result<(), DiskError> {
    rows.delete(&generation_key(service, record.generation).0)?;
    audit::outlive_change(rows, clock, (service, record), rules)
}

/// How many of the first `sizes` it takes to reach `bytes`, or else all of them.
pub fn count_within(bytes: usize, sizes: impl Iterator<Item = usize>) -> usize {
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
    let summary = |(name, generation, created_unix_ms, _): (Name, Generation, u64, u64)| {
        let (_, life) =
            Life::load(rows, &ServiceId { tenant: tenant.clone(), service: name.clone() })?;
        Ok(ServiceSummary { name, generation, created_unix_ms, held: life.is_held })
    };
    start.scan(rows, &all.end(), limit)?.into_iter().map(summary).collect()
}

/// Adds a generation. Returns those that it pushed out of the history.
pub(super) fn store(
    rows: &mut impl RowsMut,
    clock: &mut GroupClock,
    (service, stored, life): (&ServiceId, StoredGeneration, Option<Life>),
    history_generations: u32,
    rules: Rules,
) -> Result<Vec<StoredGeneration>, DiskError> {
    let GenerationRecord { generation, created_unix_ms, .. } = *stored.record;
    match &life {
        Some(life) => generation_key(service, generation).put(rows, &(&stored, life))?,
        None => generation_key(service, generation).put(rows, &stored)?,
    }

    // All beyond the bound go at once, because a rollback must find no hole in the history.
    let kept = history_generations.max(1);
    let newest_dropped = Generation(generation.0.saturating_sub(kept.into()));
    let (from, skipped) = match newest_dropped < Resumed::load(rows)?.generation {
        false => (newest_dropped, 0),
        // Numbers have skipped ahead, so they do not tell how many there are.
        true => (generation, kept as usize),
    };
    let dropped = History { is_within: true, ..history(rows, service, from) }.beyond(skipped)?;
    for dropped in &dropped {
        forget_generation(rows, clock, (service, &dropped.record), rules)?;
    }
    secrets::retire(rows, (service, &stored.record), dropped.iter().map(|it| &*it.record), rules)?;

    let listing = Key::new(Space::Listing).service(service);
    if !life.map_or(stored.record.release.is_some(), |it| it.exists()) {
        return rows.delete(&listing.0).map(|()| dropped);
    }
    let name = service.service.clone();
    listing.put(rows, &(name, generation, created_unix_ms, stored.index))?;
    Ok(dropped)
}
