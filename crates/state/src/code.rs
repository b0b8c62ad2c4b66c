//! Which code each service may name, and when it may not any more.
//!
//! A code row goes only once no generation in the history names it, no listing holds it, and nobody has
//! uploaded it for a while. A replica then drops its copy by itself. Its `Collect` entry
//! fences out every upload that may have counted on a copy which it is about to drop.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::activation::ComponentFacts;
use torpor_model::files::Role;
use torpor_model::{Code, Digest, GenerationRecord, ServiceId};

use super::catalog::{self, code_key};
use super::expiry::{GroupClock, GroupTime};
use super::files::{self, Ties};
use super::legacy::Rules;
use super::rows::{self, DiskError, Key, Row, Rows, RowsMut, Space, Stop};
use super::{Life, ShardResponse, Standing, images, key_value};
use crate::map::Hash;
use crate::planted::{Bug, Planted};

/// How long code that nothing names is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// For a component that no generation names, from its upload or from when the last one went.
    pub unused: Duration,
    /// For the history of a deleted service.
    pub deleted: Duration,
}

/// What one entry looks at. It reads no further service's history once it has read this much.
const PAGE_ROWS: usize = 512;
const HISTORY_BYTES_MAX: usize = 256 << 10;
/// It forgets no further listing once those have let go of this many parts.
const RELEASES_MAX: usize = 2048;
/// What `Collect0_4` reviews, in place of the bound in bytes.
const REVIEWS_MAX: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CodeCommand {
    /// Only in logs of release 14d1862 and before.
    Record0_4(ServiceId, Digest, ComponentFacts, Duration),
    /// Only in logs of build 5cd6a74 and before.
    Collect0_4 { from: Bytes, waited: Duration, retention: Retention },
    /// Reviews unused code from the key `from` on. Its sender has kept all code that was pushed to
    /// it for at least `waited`.
    Collect { from: Bytes, waited: Duration, retention: Retention },
    /// The pushes began at most `age` before the entry was made.
    Record {
        service: ServiceId,
        component: Digest,
        facts: ComponentFacts,
        age: Duration,
        role: Role,
    },
}

/// Nothing is noted as unused until a group has this row. So entries of version 0.1 have the same
/// effect on a replica that applies them late.
#[derive(Serialize, Deserialize)]
struct Collection {
    /// Uploads that began by this group time are refused.
    fence_ms: i64,
    /// The code rows from this key on are older than this row, and have yet to be noted.
    backlog: Option<Key>,
}

/// A component that may be unused. Without one, a service that is deleted.
#[derive(Serialize, Deserialize)]
struct Unused {
    service: ServiceId,
    component: Option<Digest>,
    since: GroupTime,
}

fn unused_key(service: &ServiceId, component: Option<Digest>) -> Key {
    Key::of_service(Space::Unused, service).bytes(component.as_ref().map_or(&[], |it| &it.0))
}

fn note(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    component: Option<Digest>,
    since: GroupTime,
) -> Result<(), DiskError> {
    unused_key(service, component).put(rows, &Unused { service: service.clone(), component, since })
}

/// With their images.
fn components(record: &GenerationRecord) -> impl Iterator<Item = Digest> {
    let revisions = record.release.iter().flat_map(|release| release.revisions());
    revisions.flat_map(|revision| {
        revision.routes.iter().map(|route| route.component).chain(revision.images.values().copied())
    })
}

fn before(now: GroupTime, span: Duration) -> i64 {
    now.0 as i64 - span.as_millis() as i64
}

impl CodeCommand {
    pub(super) fn apply(
        self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        index: u64,
        planted: Planted,
    ) -> Result<ShardResponse, DiskError> {
        let (mut collection, now) = (Collection::load_or_begin(rows)?, clock.now);
        let rules = if matches!(self, CodeCommand::Collect0_4 { .. }) {
            Rules::V0_4
        } else {
            Rules::Current
        };
        match self {
            CodeCommand::Record0_4(..) => unreachable!("it was updated"),
            CodeCommand::Record { service, component, facts, age, role } => {
                let tenant = &service.tenant;
                if let Some(refusal) = Standing::refusal_of_addition(rows, tenant)? {
                    return Ok(ShardResponse::Rejected(refusal));
                }
                // One more on each side, for what group time rounds off.
                if before(now, age) - 2 <= collection.fence_ms && !planted.has(Bug::NoUploadFence) {
                    let detail = "the upload took too long, and its code may have been collected";
                    return Ok(ShardResponse::Rejected(Code::ShardUnavailable.because(detail)));
                }
                let role = files::as_planted(rows, &service, role, planted)?;
                let found = record(rows, &service, component, (facts, role))?;
                if matches!(found, ShardResponse::Stored { .. }) {
                    note(rows, &service, Some(component), now)?;
                }
                Ok(found)
            }
            CodeCommand::Collect0_4 { from, waited, retention }
            | CodeCommand::Collect { from, waited, retention } => {
                collection.fence_ms = collection.fence_ms.max(before(now, waited));
                let next = match collection.backlog.take() {
                    Some(backlog) => {
                        collection.backlog = note_backlog(rows, &backlog, now)?;
                        Some(from)
                    }
                    None => review_page(rows, &from, clock, retention, rules)?,
                };
                Key::new(Space::Collection).put(rows, &collection)?;
                Ok(ShardResponse::Collected { index, next })
            }
        }
    }
}

impl Collection {
    fn load_or_begin(rows: &mut impl RowsMut) -> Result<Collection, DiskError> {
        let (key, code) = (Key::new(Space::Collection), Key::new(Space::Code));
        if let Some(collection) = key.get(rows)? {
            return Ok(collection);
        }
        let backlog = rows.scan(&code.0, &code.end().0, 1)?.first().map(|_| code);
        let collection = Collection { fence_ms: i64::MIN, backlog };
        key.put(rows, &collection).map(|()| collection)
    }
}

/// The one place where a code row is made.
pub(super) fn record(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    component: Digest,
    (facts, role): (ComponentFacts, Role),
) -> Result<ShardResponse, DiskError> {
    let key = code_key(service, component);
    match Stop::settle(files::tie(rows, service, &key, role))? {
        Err(problem) => Ok(ShardResponse::Rejected(problem)),
        Ok(None) => super::put_new(rows, key, &facts),
        Ok(Some(ties)) => {
            if let Ties::Image(recipe) = &ties {
                images::recorded(rows, recipe)?;
            }
            let created = rows.get(&key.0)?.is_none();
            key.put(rows, &(facts, ties)).map(|()| ShardResponse::Stored { created })
        }
    }
}

/// The one place where a code row goes. A part that a listing holds stays. Those that a listing leaves
/// alone are unused `since` it was. Returns all that it has let go of.
pub(super) fn forget(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    component: Digest,
    since: GroupTime,
) -> Result<Vec<Digest>, DiskError> {
    rows.delete(&unused_key(service, Some(component)).0)?;
    let key = code_key(service, component);
    let parts = match Ties::of(rows, &key)? {
        Some(Ties::Part { listings: 1.., .. }) => return Ok(Vec::new()),
        Some(Ties::Listing { parts, .. }) => parts,
        Some(Ties::Image(recipe)) => images::forgotten(rows, &recipe).map(|()| Vec::new())?,
        _ => Vec::new(),
    };
    for &part in &parts {
        let is_alone = files::count(rows, service, part, -1)?;
        let noted: Option<Unused> = unused_key(service, Some(part)).get(rows)?;
        if is_alone && noted.is_none_or(|it| it.since < since) {
            note(rows, service, Some(part), since)?;
        }
    }
    rows.delete(&key.0).map(|()| parts)
}

pub(super) fn find(
    rows: &impl Rows,
    service: &ServiceId,
    component: Digest,
) -> Result<ShardResponse, DiskError> {
    Ok(match code_key(service, component).get(rows)? {
        Some(facts) => ShardResponse::Code(facts),
        None => ShardResponse::Rejected(not_uploaded(service, component)),
    })
}

pub(super) fn not_uploaded(service: &ServiceId, component: Digest) -> torpor_model::Problem {
    Code::ComponentNotFound.because(format_args!("{component} was not uploaded to {service}"))
}

/// Follows a change, which made the generation `made` and pushed `dropped` out of the history.
pub(super) fn changed(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    (made, life): (&GenerationRecord, &Life),
    dropped: &[catalog::StoredGeneration],
    now: GroupTime,
) -> Result<(), DiskError> {
    if rows.get(&Key::new(Space::Collection).0)?.is_none() {
        return Ok(());
    }
    for component in dropped.iter().flat_map(|stored| components(&stored.record)) {
        note(rows, service, Some(component), now)?;
    }
    if !life.exists() {
        return note(rows, service, None, now);
    }
    components(made).try_for_each(|it| rows.delete(&unused_key(service, Some(it)).0))
}

/// Returns where to go on.
fn note_backlog(
    rows: &mut impl RowsMut,
    from: &Key,
    now: GroupTime,
) -> Result<Option<Key>, DiskError> {
    let page = rows.scan(&from.0, &Key::new(Space::Code).end().0, PAGE_ROWS + 1)?;
    let mut last = None;
    for Row { key, .. } in page.iter().take(PAGE_ROWS) {
        let named = key.get(1 + size_of::<Hash>()..).and_then(super::home::service_named);
        let service =
            named.ok_or_else(|| DiskError::Damaged("a code row has no service".into()))?;
        note(rows, &service, rows::code_named_by(key), now)?;
        if last.as_ref() != Some(&service) && is_deleted(rows, &service)? {
            note(rows, &service, None, now)?;
        }
        last = Some(service);
    }
    Ok(page.get(PAGE_ROWS).map(|row| Key(row.key.to_vec())))
}

/// Returns where to go on.
fn review_page(
    rows: &mut impl RowsMut,
    from: &[u8],
    clock: &mut GroupClock,
    retention: Retention,
    rules: Rules,
) -> Result<Option<Bytes>, DiskError> {
    let (all, mut reviews, mut releases) = (Key::new(Space::Unused), 0, 0);
    // A service's rows follow each other, so its history is read once.
    let (mut named, mut history_bytes) = (None::<Named>, 0);
    let page = rows.scan(from.max(&all.0), &all.end().0, PAGE_ROWS + 1)?;
    for (place, row) in page.into_iter().enumerate() {
        if place == PAGE_ROWS
            || releases >= RELEASES_MAX
            || (rules < Rules::Current && reviews == REVIEWS_MAX)
        {
            return Ok(Some(row.key));
        }
        // An earlier review may have noted it again.
        let Some(Unused { service, component, since }) = Key(row.key.to_vec()).get(rows)? else {
            continue;
        };
        if clock.now < since + component.map_or(retention.deleted, |_| retention.unused) {
            continue;
        }
        let read = match named.take().filter(|named| named.service == service) {
            Some(read) => read,
            None if rules == Rules::Current && history_bytes >= HISTORY_BYTES_MAX => {
                return Ok(Some(row.key));
            }
            None => Named::read(rows, &service).inspect(|read| history_bytes += read.bytes)?,
        };
        reviews += 1;
        rows.delete(&row.key)?;
        match component {
            Some(component) if read.components.contains(&component) => {}
            Some(component) => releases += forget(rows, &service, component, since)?.len(),
            None if is_deleted(rows, &service)? => {
                drop_history(rows, &service, 1, clock, rules)?;
                continue;
            }
            None => {}
        }
        named = Some(read);
    }
    Ok(None)
}

fn is_deleted(rows: &impl Rows, service: &ServiceId) -> Result<bool, DiskError> {
    Life::load(rows, service).map(|(current, life)| current.is_some() && !life.exists())
}

/// The components that a service's history names.
pub(super) struct Named {
    service: ServiceId,
    pub components: BTreeSet<Digest>,
    /// Of the history.
    bytes: usize,
}

impl Named {
    pub fn read(rows: &impl Rows, service: &ServiceId) -> Result<Named, DiskError> {
        let mut named = Named { service: service.clone(), components: BTreeSet::new(), bytes: 0 };
        for value in catalog::history(rows, service, catalog::NEWEST) {
            let value = value?;
            let stored: catalog::StoredGeneration = rows::decode(&value)?;
            named.components.extend(components(&stored.record));
            named.bytes += value.len();
        }
        Ok(named)
    }
}

/// Drops all but the newest `keep` generations. The newest always stays, so that numbers only rise.
/// A deleted service's data goes with the last generation that could bring it back. Returns how many
/// were dropped.
pub(super) fn drop_history(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    keep: usize,
    clock: &mut GroupClock,
    rules: Rules,
) -> Result<usize, DiskError> {
    let dropped = catalog::history(rows, service, catalog::NEWEST).beyond(keep.max(1))?;
    for stored in &dropped {
        catalog::forget_generation(rows, clock, (service, &stored.record), rules)?;
        components(&stored.record).try_for_each(|it| note(rows, service, Some(it), clock.now))?;
    }
    if let Some(newest) = catalog::current(rows, service)? {
        super::secrets::retire(
            rows,
            (service, &newest),
            dropped.iter().map(|it| &*it.record),
            rules,
        )?;
    }
    if key_value::is_kept(rows, service)?
        && let [only] = &catalog::generations(rows, service, catalog::NEWEST, 2)?[..]
        // The records of ended jobs stand for their keys, and expire by themselves.
        && (key_value::has_data(rows, service)? || Life::stored(rows, service)?.is_none())
    {
        key_value::erase(rows, clock, service, only.record.generation, rules)?;
    }
    Ok(dropped.len())
}
