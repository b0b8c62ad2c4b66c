//! Erasing all that a shard has of a tenant that is being deleted, a little in each entry.
//!
//! Most rows lie in the order of hashes, so no range is one tenant's. The walk steps from service to service, and
//! finds outcomes by their expiry rows, which are small. It reads at most one row of another service in each space.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::tenant::TenantState;
use torpor_model::{Code, Generation, Name};

use super::{Standing, erased, tokens};
use crate::audit::StoredEntry;
use crate::legacy::migration;
use crate::map::Hash;
use crate::once::Trace;
use crate::rows::{DiskError, FIRST_LATER_SPACE, Key, Row, RowsMut, Space};
use crate::spaces::{self, Description, Layout};
use crate::{CallRecord, GroupClock, ShardResponse, catalog, change, domains, expiry, home};

/// About a millisecond of work, where each read of the store counts as `READ_BYTES` more.
const ENTRY_BYTES: usize = 256 << 10;
const READ_BYTES: usize = 2 << 10;
const PAGE_ROWS: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasure {
    pub tenant: Name,
    /// Of the order. A late entry must not meet the name's next owner.
    pub number: u64,
    /// The number of the deletion that it carries out. That is lower if it repeats one that a recovery has undone here.
    pub deletion: u64,
    /// It then spares what the name's next owner has got since that recovery, whose generations are above this.
    pub floor: Generation,
    /// Tells the sender which shard has answered.
    pub shard: Hash,
    /// The key to go on from.
    pub from: Bytes,
}

impl Erasure {
    /// The newest generations go first, so a tenant that is half erased must not come back. If `ordered` would bring one
    /// back, this takes the erasure a step further. Returns whether that leaves some of it for a repeat of the order.
    pub(crate) fn holds_up(
        ordered: Standing,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        tenant: &Name,
    ) -> Result<bool, DiskError> {
        let Standing { number, state, floor, deletion: ended } = Standing::load(rows, tenant)?;
        // Only an erasure raises a floor. Entries before the migration went by that only for a name's first owner.
        let is_comparable =
            ended == ordered.deletion && (ended == 0 || migration::has_begun(rows)?);
        let deletion = match erased::number(rows, tenant)? {
            // One of format 5 has left only the floor.
            0 if is_comparable && floor > ordered.floor => number,
            begun => begun,
        };
        let revives = state == TenantState::Deleting
            && ordered.state != TenantState::Deleting
            && ordered.number > number;
        if !revives || deletion <= ended.max(ordered.deletion) {
            return Ok(false);
        }
        let (key, tenant) = (erased::abandoned_key(tenant), tenant.clone());
        let first = Erasure { tenant, number, deletion, floor, shard: Hash(0), from: Bytes::new() };
        let step = key.get(rows)?.filter(|it: &Erasure| it.number == number).unwrap_or(first);
        match step.apply(rows, clock, true)? {
            ShardResponse::Erased { next: Some(next), .. } => key.put(rows, &next).map(|()| true),
            _ => rows.delete(&key.0).map(|()| false),
        }
    }

    pub(super) fn is_ordered_by(&self, copy: Standing) -> bool {
        (copy.number, copy.state) == (self.number, TenantState::Deleting)
    }

    /// An entry of store format 5 `leaves_traces` of nothing.
    pub(crate) fn apply(
        self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        leaves_traces: bool,
    ) -> Result<ShardResponse, DiskError> {
        let standing = Standing::load(rows, &self.tenant)?;
        if standing.deletion >= self.deletion {
            return Ok(ShardResponse::Erased { floor: standing.floor, next: None });
        }
        if !self.is_ordered_by(standing) {
            return Ok(ShardResponse::Rejected(Code::Conflict.because("the order is outdated")));
        }
        if leaves_traces {
            erased::begin(rows, &self.tenant, self.deletion)?;
        }
        let spares_above = (self.deletion < self.number).then_some(self.floor);
        let mut walk = Walk {
            tenant: &self.tenant,
            floor: standing.floor,
            spares_above,
            clock,
            leaves_traces,
            bytes: 0,
        };
        let from = walk.go_on(rows, Key(self.from.to_vec()))?;
        let floor = walk.floor;
        let deletion = if from.is_none() { self.deletion } else { standing.deletion };
        Standing { floor, deletion, ..standing }.store(rows, &self.tenant)?;
        let next = from.map(|from| Box::new(Erasure { from: from.0.into(), ..self }));
        Ok(ShardResponse::Erased { floor, next })
    }
}

/// Whether it is a later space with no rows. That must cost a walk nothing, so that a stored entry ends where it did.
fn is_unused(rows: &impl RowsMut, space: Space) -> Result<bool, DiskError> {
    let all = Key::new(space);
    Ok(space as u8 >= FIRST_LATER_SPACE && rows.scan(&all.0, &all.end().0, 1)?.is_empty())
}

struct Walk<'a> {
    tenant: &'a Name,
    floor: Generation,
    spares_above: Option<Generation>,
    clock: &'a mut GroupClock,
    leaves_traces: bool,
    bytes: usize,
}

impl Walk<'_> {
    /// Returns where the next entry goes on, unless all is gone.
    fn go_on(&mut self, rows: &mut impl RowsMut, mut at: Key) -> Result<Option<Key>, DiskError> {
        for space in Space::all() {
            let description = space.describe();
            let is_expiry = description.erasure == spaces::Erasure::WithKeptRow;
            // A receipt goes with its expiry row, which says how long its trace must stay.
            let is_traced = space == Space::Receipt && self.leaves_traces;
            if !(is_expiry || description.is_searched()) || is_traced || is_unused(rows, space)? {
                continue;
            }
            let layout = description.layout;
            let all = match layout {
                Layout::Service | Layout::Other => Key::new(space),
                Layout::Name => Key::new(space).name(self.tenant.as_str()),
                Layout::Tenant => Key::of_tenant(space, self.tenant),
            };
            let end = all.end();
            at.0 = at.0.max(all.0);
            while at.0 < end.0 {
                if self.bytes >= ENTRY_BYTES {
                    return Ok(Some(at));
                }
                let next = match layout {
                    Layout::Service => self.step_over_service(rows, &at, &end)?,
                    Layout::Name | Layout::Tenant | Layout::Other => {
                        self.step(rows, is_expiry, &at, &end)?
                    }
                };
                at = next.unwrap_or_else(|| end.clone());
            }
        }
        Ok(None)
    }

    /// As [`Walk::step`], within the rows of the next service. Another tenant's are passed over.
    fn step_over_service(
        &mut self,
        rows: &mut impl RowsMut,
        at: &Key,
        end: &Key,
    ) -> Result<Option<Key>, DiskError> {
        let Some(first) = self.read(rows, at, end, 1)?.pop() else { return Ok(None) };
        let service = Layout::Service.names(&first.key).and_then(home::service_named);
        let service = service.ok_or_else(|| DiskError::Damaged("a row has no service".into()))?;
        let end = Key(first.key[..1 + size_of::<Hash>()].into()).service(&service).end();
        Ok(Some(match service.tenant == *self.tenant {
            true => self.step(rows, false, at, &end)?.unwrap_or(end),
            false => end,
        }))
    }

    /// Erases a page of rows, which are all the tenant's or else expiry rows. Returns the key after it, unless nothing
    /// was left before `end`.
    fn step(
        &mut self,
        rows: &mut impl RowsMut,
        is_expiry: bool,
        at: &Key,
        end: &Key,
    ) -> Result<Option<Key>, DiskError> {
        let page = self.read(rows, at, end, PAGE_ROWS)?;
        for row in &page {
            if is_expiry {
                if self.owns_expiry(row) && !self.spares(rows, expiry::kept_key(row))? {
                    self.forget(rows, row)?;
                }
            } else if !self.spares(rows, &row.key)? {
                self.erase(rows, row)?;
            }
        }
        Ok(page.last().map(|last| Key(last.key.to_vec()).bytes(&[0])))
    }

    fn read(
        &mut self,
        rows: &impl RowsMut,
        at: &Key,
        end: &Key,
        limit: usize,
    ) -> Result<Vec<Row>, DiskError> {
        let page = rows.scan(&at.0, &end.0, limit)?;
        self.bytes += page.iter().fold(READ_BYTES, |sum, it| sum + it.key.len() + it.value.len());
        Ok(page)
    }

    fn forget(&mut self, rows: &mut impl RowsMut, expiry: &Row) -> Result<(), DiskError> {
        let kept = expiry::kept_key(expiry);
        if self.leaves_traces && kept[0] == Space::Receipt as u8 {
            self.bytes += READ_BYTES;
            if change::may_be_operators(rows, kept)? {
                Trace::of(kept).keep(rows, self.clock, expiry::kept_until(expiry))?;
            }
        }
        expiry::forget(rows, expiry)
    }

    fn owns_expiry(&self, expiry: &Row) -> bool {
        let kept = expiry::kept_key(expiry);
        let space = Description::of(kept).filter(|it| it.is_erased_by_expiry());
        space.and_then(|it| it.layout.tenant(kept)) == Some(self.tenant.as_str().as_bytes())
    }

    /// Whether a row of the tenant's name is its next owner's. A service is the last owner's if any of its generations is.
    fn spares(&self, rows: &impl RowsMut, key: &[u8]) -> Result<bool, DiskError> {
        let Some(floor) = self.spares_above else { return Ok(false) };
        let of_service = |names: &[u8]| {
            let Some(service) = home::service_named(names) else { return Ok(None) };
            let record = match catalog::generations(rows, &service, floor, 1)?.pop() {
                Some(earlier) => Some(earlier.record),
                None => catalog::current(rows, &service)?,
            };
            Ok::<_, DiskError>(record.map(|it| it.generation))
        };
        let is_by_service = Description::of(key).is_some_and(|it| it.layout == Layout::Service);
        let generation = match Space::of(key[0]) {
            Some(Space::Call) => Key(key.into()).get::<CallRecord>(rows)?.map(|it| it.generation),
            Some(Space::Audit) => {
                Key(key.into()).get::<StoredEntry>(rows)?.and_then(|it| it.0.generation)
            }
            Some(Space::Listing) => of_service(&key[1..])?,
            Some(_) if is_by_service => of_service(&key[1 + size_of::<Hash>()..])?,
            _ => None,
        };
        Ok(generation > Some(floor))
    }

    fn erase(&mut self, rows: &mut impl RowsMut, row: &Row) -> Result<(), DiskError> {
        match (Space::of(row.key[0]), row.key.last_chunk()) {
            (Some(Space::Schedule), _) => return crate::schedules::erase(rows, row),
            (Some(Space::JobHead), _) => return crate::jobs::erase_head(rows, row),
            (Some(Space::Token), _) if self.leaves_traces => {
                tokens::remember_revoked(rows, self.clock, self.tenant, tokens::id_of(row))?;
            }
            (Some(Space::DomainListing), _) => {
                let host = crate::rows::decode(&row.value)?;
                return domains::replace(rows, &host, None, self.leaves_traces);
            }
            (Some(Space::Generation), Some(inverted)) => {
                self.floor = self.floor.max(Generation(!u64::from_be_bytes(*inverted)));
            }
            _ => {}
        }
        rows.delete(&row.key)
    }
}
