//! A change to a service: the generation that it makes, and the receipt that makes it happen once.
//!
//! Everything is decided before a row is written, so a rejected change leaves nothing.

mod plan;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::api::Change;
use torpor_model::tenant::{Holdings, Quotas, TokenId, check_ceilings};
use torpor_model::{Code, Digest, Generation, Problem, Release, ServiceId};

pub(crate) use self::plan::{Data, Plan};
use super::catalog::{self, Route, StoredGeneration, generation_key};
use super::domains::retirement::Retirement;
use super::expiry::GroupClock;
use super::legacy::Rules;
use super::once::{Trace, used_by_earlier_owner};
use super::rows::{self, DiskError, Key, Rows, RowsMut, Space, Stop};
use super::storage::{self, ROW_OVERHEAD_BYTES};
use super::{
    Life, LogSegments, Point, ShardResponse, Standing, audit, code, images, key_value, rollback,
    secrets,
};
use crate::disk::LogPosition;
use crate::planted::{Bug, Planted};

/// With its author, and the index that its generation also has.
const RECEIPT_BYTES_MAX: usize = 72;

/// The rules of the earlier release that logged a change, if one did.
pub(crate) type Legacy = Option<Rules>;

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

type Changed = (ShardResponse, Option<(ServiceId, Arc<Route>)>);

/// Whether the change with this receipt can be repeated once its tenant's tokens are void.
pub(super) fn may_be_operators(rows: &impl Rows, receipt: &[u8]) -> Result<bool, DiskError> {
    let stored = Key(receipt.into()).get_extended::<StoredReceipt, Option<TokenId>>(rows)?;
    Ok(stored.is_some_and(|(_, author)| author.flatten().is_none()))
}

impl ChangeCommand {
    pub(super) fn apply(
        self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        position: LogPosition,
        legacy: Legacy,
        planted: Planted,
    ) -> Result<Changed, DiskError> {
        if let Some(found) = self.replay(rows)? {
            return Ok((found, None));
        }
        let point = Point { segment: LogSegments::load(rows)?.current, position };
        let plan = match Stop::settle(self.prepared_plan(rows, point, legacy, planted))? {
            Ok(plan) => plan,
            Err(problem) => return Ok((ShardResponse::Rejected(problem), None)),
        };
        let (rules, index) = (legacy.unwrap_or(Rules::Current), position.index);
        let (service, generation, record) =
            (&self.service, plan.record.generation, Arc::new(plan.record));
        let missing_secrets = rollback::missing_secrets(rows, service, &record)?;
        match plan.data {
            Data::Leave => {}
            Data::Fence => key_value::fence(rows, service, generation)?,
            Data::Erase => key_value::erase(rows, clock, service, generation, rules)?,
        }
        if plan.retires_domains {
            Retirement { service: service.clone(), generation }.begin(rows)?;
        }
        let stored = (service, StoredGeneration { record: record.clone(), index }, plan.life);
        let dropped = catalog::store(rows, clock, stored, plan.history_generations, rules)?;
        secrets::add_former(rows, service, &plan.former_secrets)?;
        let (_, life) = Life::load(rows, service)?;
        code::changed(rows, service, (&record, &life), &dropped, clock.now)?;
        if rules == Rules::Current {
            storage::charge_schedules(rows, service, &record)?;
        }
        let receipt = StoredReceipt { change: self.digest(), generation, index };
        let (key, until) = (self.receipt_key(), clock.now + self.receipt.retention);
        match rules {
            Rules::V0_1 | Rules::V0_3 => clock.keep(rows, key, &receipt, until, None)?,
            Rules::V0_4 | Rules::Current => {
                clock.keep(rows, key, &(receipt, self.author), until, None)?
            }
        }
        if rules != Rules::V0_1 {
            let deed = audit::describe(&self.change);
            audit::record_change(rows, (service, &record, index), self.author, deed)?;
        }
        let found = ShardResponse::Changed { generation, replayed: false, missing_secrets };
        let route = Route::new(record, life, Standing::load(rows, &service.tenant)?);
        Ok((found, Some((self.service, route))))
    }

    /// The answer to a change whose key has a receipt. Those of older versions name no author.
    fn replay(&self, rows: &impl Rows) -> Result<Option<ShardResponse>, DiskError> {
        let Some((receipt, author)) = self.receipt_key().get_extended(rows)? else {
            let is_erased = Trace::of(&self.receipt_key().0).is_kept(rows)?;
            return Ok(is_erased.then(|| ShardResponse::Rejected(used_by_earlier_owner())));
        };
        let StoredReceipt { change, generation: made, .. } = receipt;
        let reused = |detail| Ok(Some(ShardResponse::Rejected(Code::KeyReused.because(detail))));
        if author.is_some_and(|author: Option<TokenId>| author != self.author) {
            return reused("this key already made a change under another token: see the history");
        }
        if change != self.digest() {
            return reused("this key was used for a different change");
        }
        let missing_secrets = match catalog::generation(rows, &self.service, made)? {
            Some(record) => rollback::missing_secrets(rows, &self.service, &record)?,
            None => Vec::new(),
        };
        Ok(Some(ShardResponse::Changed { generation: made, replayed: true, missing_secrets }))
    }

    fn digest(&self) -> Digest {
        Digest::of(&rows::encode(&self.change.identity()))
    }

    pub(super) fn receipt_key(&self) -> Key {
        Key::of_service(Space::Receipt, &self.service).bytes(&self.receipt.name.0)
    }

    /// What this change would add to its tenant's holdings. One that was made already adds nothing.
    pub(super) fn growth(
        &self,
        rows: &impl Rows,
        legacy: Legacy,
    ) -> Result<ShardResponse, DiskError> {
        if self.lost_its_receipt(rows)? {
            return Ok(ShardResponse::Rejected(used_by_earlier_owner()));
        }
        if self.replay(rows)?.is_some() {
            return Ok(ShardResponse::Growth { growth: Holdings::default(), is_deploy: false });
        }
        let plan = match self.forecast(rows, legacy)? {
            Ok(plan) => plan,
            Err(problem) => return Ok(ShardResponse::Rejected(problem)),
        };
        let mut storage_bytes = if plan.brings_bytes { self.bytes_stored(&plan) } else { 0 };
        if plan.brings_bytes && legacy.is_none_or(|it| it == Rules::Current) {
            storage_bytes += storage::schedules_growth(rows, &self.service, &plan.record)?;
        }
        if plan.frees_data {
            storage_bytes =
                storage_bytes.saturating_sub(key_value::stored_bytes(rows, &self.service)?);
        }
        let growth = Holdings { services: plan.adds_service.into(), storage_bytes };
        Ok(ShardResponse::Growth { growth, is_deploy: self.change.is_deploy() })
    }

    /// As `growth`, unless a revision that it brings into use has limits above the ceilings among `quotas`.
    pub(super) fn growth_within(
        &self,
        rows: &impl Rows,
        quotas: &Quotas,
        legacy: Legacy,
    ) -> Result<ShardResponse, DiskError> {
        let is_new = self.replay(rows)?.is_none();
        let next = self.forecast(rows, legacy)?.map(|plan| plan.record);
        let current = catalog::current(rows, &self.service)?;
        let has_canary = current.iter().flat_map(|it| &it.release).any(|it| it.canary.is_some());
        let brought: Vec<_> = match (&self.change, &next) {
            (Change::Deploy { revision, .. }, Ok(_)) if is_new => vec![revision],
            // It only drops that.
            (Change::RollbackToPrevious { .. }, _) if has_canary => Vec::new(),
            (_, Ok(next)) if is_new => next.release.iter().flat_map(Release::revisions).collect(),
            _ => Vec::new(),
        };
        match brought.iter().try_for_each(|it| check_ceilings(&it.limits, quotas)) {
            Ok(()) => self.growth(rows, legacy),
            Err(cause) => Ok(ShardResponse::Rejected(Code::QuotaExceeded.because(cause))),
        }
    }

    /// What the generation and its receipt will be charged, or a little more.
    fn bytes_stored(&self, Plan { record, life, former_secrets, .. }: &Plan) -> u64 {
        let keys =
            generation_key(&self.service, record.generation).0.len() + self.receipt_key().0.len();
        let values = crate::size_of(record) + life.as_ref().map_or(0, crate::size_of);
        (keys + values + former_secrets.bytes() + RECEIPT_BYTES_MAX) as u64 + 2 * ROW_OVERHEAD_BYTES
    }

    /// The recipe of an image that it lacks.
    pub(super) fn recipe(&self, rows: &impl Rows) -> Result<ShardResponse, DiskError> {
        let plan = self.plan(rows, Point::default(), Planted::default());
        let missing = plan.and_then(|it| images::missing(rows, &self.service, &it.record));
        // Any other obstacle is for the change itself to meet, which may have been made meanwhile.
        Ok(Stop::settle(missing)?
            .ok()
            .flatten()
            .map_or(ShardResponse::Nothing, |it| ShardResponse::Recipe(it.into())))
    }

    /// Its plan, if it were made now.
    fn forecast(
        &self,
        rows: &impl Rows,
        legacy: Legacy,
    ) -> Result<Result<Plan, Problem>, DiskError> {
        Stop::settle(self.prepared_plan(rows, Point::NOWHERE, legacy, Planted::default()))
    }

    fn prepared_plan(
        &self,
        rows: &impl Rows,
        point: Point,
        legacy: Legacy,
        planted: Planted,
    ) -> Result<Plan, Stop> {
        let plan = match legacy {
            Some(rules) => self.legacy_plan(rows, rules)?,
            None => self.plan(rows, point, planted)?,
        };
        match images::missing(rows, &self.service, &plan.record)? {
            Some(_) if !planted.has(Bug::ChangeWithoutImage) => Err(images::unprepared().into()),
            _ => Ok(plan),
        }
    }
}
