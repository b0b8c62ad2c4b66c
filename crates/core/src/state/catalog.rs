//! The catalog: each service's generations, and the list of those that exist.
//!
//! The newest generation is never dropped, not even a delete, so that numbers only rise.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use torpor_model::api::ServiceSummary;
use torpor_model::limits::PAGE_BYTES_MAX;
use torpor_model::{Digest, Generation, GenerationRecord, Name, ServiceId};

use super::audit;
use super::rescue::Resumed;
use super::rows::{self, DiskError, Key, Rows, RowsMut, Space};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredGeneration {
    pub record: Arc<GenerationRecord>,
    /// The log entry that made it.
    pub index: u64,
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
    Ok(generations(rows, service, Generation(u64::MAX), 1)?.pop().map(|stored| stored.record))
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

/// Adds a generation. Returns those that it pushed out of the history.
pub(super) fn store(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    stored: StoredGeneration,
    history_generations: u32,
) -> Result<Vec<StoredGeneration>, DiskError> {
    let GenerationRecord { generation, created_unix_ms, .. } = *stored.record;
    generation_key(service, generation).put(rows, &stored)?;

    // All beyond the bound go at once, because a rollback must find no hole in the history.
    let kept = history_generations.max(1);
    let newest_dropped = Generation(generation.0.saturating_sub(kept.into()));
    let (from, skipped) = match newest_dropped < Resumed::load(rows)?.generation {
        false => (newest_dropped, 0),
        // Numbers have skipped ahead, so they do not tell how many there are.
        true => (generation, kept as usize),
    };
    let end = Key::of_service(Space::Generation, service).end();
    let found = rows.scan(&generation_key(service, from).0, &end.0, usize::MAX)?;
    let dropped = found.iter().skip(skipped).map(|row| rows::decode(&row.value));
    let dropped: Vec<StoredGeneration> = dropped.collect::<Result<_, _>>()?;
    for dropped in &dropped {
        forget_generation(rows, service, &dropped.record)?;
    }

    let listing = Key::new(Space::Listing).service(service);
    if stored.record.release.is_none() {
        return rows.delete(&listing.0).map(|()| dropped);
    }
    let name = service.service.clone();
    listing.put(rows, &(ServiceSummary { name, generation, created_unix_ms }, stored.index))?;
    Ok(dropped)
}
