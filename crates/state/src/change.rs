//! A change to a service: the generation that it makes, and the receipt that makes it happen once.
//!
//! Everything is decided before a row is written, so a rejected change leaves nothing.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::api::Change;
use torpor_model::tenant::{Holdings, Quotas, TenantState, TokenId, check_ceilings};
use torpor_model::{
    Canary, Cause, Code, Digest, Generation, GenerationRecord, Problem, Release, Revision,
    ServiceId, Size,
};

use super::catalog::{self, Route, StoredGeneration, generation_key};
use super::domains::retirement::{self, Retirement};
use super::expiry::GroupClock;
use super::legacy::{Rules, migration};
use super::once::{Trace, used_by_earlier_owner};
use super::recovery::Resumed;
use super::rows::{self, DiskError, Key, Rows, RowsMut, Space, Stop};
use super::storage::{self, ROW_OVERHEAD_BYTES};
use super::{
    MissingStandings, ShardResponse, Standing, audit, code, files, images, key_value, rollback,
    secrets,
};
use crate::planted::{Bug, Planted};

/// With its author, and the index that its generation also has.
const RECEIPT_BYTES_MAX: usize = 72;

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
        index: u64,
        rules: Rules,
        planted: Planted,
    ) -> Result<Changed, DiskError> {
        if let Some(found) = self.replay(rows)? {
            return Ok((found, None));
        }
        let record = match Stop::settle(self.next_generation(rows, rules, planted))? {
            Ok(record) => Arc::new(record),
            Err(problem) => return Ok((ShardResponse::Rejected(problem), None)),
        };
        let (service, generation) = (&self.service, record.generation);
        let missing_secrets = rollback::missing_secrets(rows, service, &record)?;
        let keeps_data = rules >= Rules::V0_4 && !planted.has(Bug::DeleteErasesData);
        match self.change {
            Change::Delete if keeps_data => key_value::keep(rows, service, generation)?,
            Change::Delete | Change::Purge if rules != Rules::V0_1 => {
                key_value::erase(rows, clock, service, generation, rules)?
            }
            _ if self.erases()
                || (self.change.is_deploy() && key_value::is_kept(rows, service)?) =>
            {
                key_value::erase(rows, clock, service, generation, rules)?
            }
            _ => {}
        }
        if record.release.is_none() {
            Retirement { service: service.clone(), generation }.begin(rows)?;
        }
        let stored = StoredGeneration { record: record.clone(), index };
        let kept = self.change.restoration().map_or(self.history_generations, |_| 1);
        let dropped = catalog::store(rows, clock, (service, stored), kept, rules)?;
        if let Some(it) = self.change.restoration() {
            secrets::add_former(rows, service, &it.former_secrets)?;
        }
        code::changed(rows, service, &record, &dropped, clock.now)?;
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
        let route = Route::new(record, Standing::load(rows, &service.tenant)?);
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

    fn erases(&self) -> bool {
        self.change.restoration().is_some_and(|it| it.erases)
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
        rules: Rules,
    ) -> Result<ShardResponse, DiskError> {
        if self.lost_its_receipt(rows)? {
            return Ok(ShardResponse::Rejected(used_by_earlier_owner()));
        }
        if self.replay(rows)?.is_some() {
            return Ok(ShardResponse::Growth { growth: Holdings::default(), is_deploy: false });
        }
        let next = match Stop::settle(self.next_generation(rows, rules, Planted::default()))? {
            Ok(next) => next,
            Err(problem) => return Ok(ShardResponse::Rejected(problem)),
        };
        let current = catalog::current(rows, &self.service)?;
        let exists = current.is_some_and(|current| current.release.is_some());
        let services = u64::from(next.release.is_some() && !exists);
        let is_deploy = self.change.is_deploy();
        let mut storage_bytes = if is_deploy { self.bytes_stored(&next) } else { 0 };
        if is_deploy && rules == Rules::Current {
            storage_bytes += storage::schedules_growth(rows, &self.service, &next)?;
        }
        if self.erases()
            || (is_deploy && rules != Rules::Current && key_value::is_kept(rows, &self.service)?)
        {
            storage_bytes =
                storage_bytes.saturating_sub(key_value::stored_bytes(rows, &self.service)?);
        }
        Ok(ShardResponse::Growth { growth: Holdings { services, storage_bytes }, is_deploy })
    }

    /// As `growth`, unless a revision that it brings into use has limits above the ceilings among `quotas`.
    pub(super) fn growth_within(
        &self,
        rows: &impl Rows,
        quotas: &Quotas,
    ) -> Result<ShardResponse, DiskError> {
        let is_new = self.replay(rows)?.is_none();
        let next = Stop::settle(self.next_generation(rows, Rules::Current, Planted::default()))?;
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
            Ok(()) => self.growth(rows, Rules::Current),
            Err(cause) => Ok(ShardResponse::Rejected(Code::QuotaExceeded.because(cause))),
        }
    }

    /// What the generation and its receipt will be charged, or a little more.
    fn bytes_stored(&self, made: &GenerationRecord) -> u64 {
        let keys =
            generation_key(&self.service, made.generation).0.len() + self.receipt_key().0.len();
        let former = self.change.restoration().map_or(0, |it| it.former_secrets.bytes());
        (keys + crate::size_of(made) + former + RECEIPT_BYTES_MAX) as u64 + 2 * ROW_OVERHEAD_BYTES
    }

    /// The recipe of an image that it lacks.
    pub(super) fn recipe(&self, rows: &impl Rows) -> Result<ShardResponse, DiskError> {
        let next = self.unprepared_generation(rows, Rules::Current, Planted::default());
        let missing = Stop::settle(next.and_then(|it| images::missing(rows, &self.service, &it)))?;
        // Any other obstacle is for the change itself to meet, which may have been made meanwhile.
        Ok(missing
            .ok()
            .flatten()
            .map_or(ShardResponse::Nothing, |it| ShardResponse::Recipe(it.into())))
    }

    fn next_generation(
        &self,
        rows: &impl Rows,
        rules: Rules,
        planted: Planted,
    ) -> Result<GenerationRecord, Stop> {
        let next = self.unprepared_generation(rows, rules, planted)?;
        match images::missing(rows, &self.service, &next)? {
            Some(_) if !planted.has(Bug::ChangeWithoutImage) => Err(images::unprepared().into()),
            _ => Ok(next),
        }
    }

    fn unprepared_generation(
        &self,
        rows: &impl Rows,
        rules: Rules,
        planted: Planted,
    ) -> Result<GenerationRecord, Stop> {
        let service = &self.service;
        MissingStandings::refusal(rows, &service.tenant, Code::ShardUnavailable)?
            .or(MissingStandings::refusal_of_change(rows)?)
            .map_or(Ok(()), Err)?;
        let standing = Standing::load(rows, &service.tenant)?;
        // A tenant that is stopped must not erase the evidence.
        let gives_up = match self.change {
            Change::Delete | Change::Hold { .. } => true,
            Change::Purge => self.author.is_none() || !migration::has_begun(rows)?,
            _ => false,
        };
        if let Some(refusal) = standing.refusal(&service.tenant)
            && !(gives_up && standing.state == TenantState::Suspended)
        {
            return Err(refusal.into());
        }
        let current = catalog::current(rows, service)?;
        let restoration = self.change.restoration();
        if !((gives_up || restoration.is_some()) && self.author.is_none()) {
            current.as_ref().and_then(|it| it.cause.refusal(service)).map_or(Ok(()), Err)?;
        }
        let number = current.as_ref().map_or(Generation(0), |current| current.generation);
        let live = current.as_ref().and_then(|current| current.release.as_ref());
        if let Some(expected) = self.if_generation
            && expected != number
            && (expected != Generation(0) || live.is_some())
        {
            let detail = format_args!("{service} is at generation {number}, not {expected}");
            return Err(Code::GenerationMismatch.because(detail).into());
        }
        if current.is_none() && !self.change.is_deploy() {
            return Err(super::not_found(service).into());
        }
        let (mut cause, mut release) = self.next_release(rows, live, rules, planted)?;
        let is_held = current.as_ref().is_some_and(|it| it.cause == Cause::Hold);
        if restoration.is_some_and(|it| it.holds || is_held) {
            cause = Cause::Hold;
        }
        if live.is_none()
            && release.is_some()
            && current.is_some()
            && retirement::is_pending(rows, service)?
            && !planted.has(Bug::ReturnBeforeRetirement)
        {
            return Err(Retirement::refusal(service).into());
        }
        if self.change.is_deploy() && !self.erases() && rules == Rules::Current {
            key_value::protect(rows, service, "a deploy")?;
        }
        if let Some(release) = &mut release {
            // A recovery may have found no copy of the old code.
            if let Cause::RollbackTo(_) = cause {
                release.revisions().try_for_each(|revision| self.check_code(rows, revision))?;
            }
            if rules >= Rules::V0_4
                && self.change.goes_back_with_present_secrets()
                && !planted.has(Bug::RollbackRevivesSecrets)
            {
                rollback::keep_secrets(rows, service, release)?;
            }
            images::name_all(rows, service, release, planted)?;
        }
        let floor = if planted.has(Bug::NoGenerationFloor) {
            number
        } else {
            standing.last_given(rows, &service.tenant)?
        };
        // Nobody looks for the former secrets of a service that still has its first generation.
        let has_past = restoration.is_some_and(|it| !it.former_secrets.is_empty());
        let floor = floor.max(Generation(has_past.into()));
        let generation = number.max(Resumed::load(rows)?.generation).max(floor).next();
        let created_unix_ms = self.unix_ms;
        Ok(GenerationRecord { generation, cause, created_unix_ms, release })
    }

    fn next_release(
        &self,
        rows: &impl Rows,
        live: Option<&Release>,
        rules: Rules,
        planted: Planted,
    ) -> Result<(Cause, Option<Release>), Stop> {
        let service = &self.service;
        let existing = live.ok_or_else(|| super::not_found(service));
        let (cause, release) = match &self.change {
            Change::Deploy { revision, percent } => {
                self.check_code(rows, revision)?;
                (Cause::Deploy, weigh(existing, &secrets::inherit(revision, live)?, *percent)?)
            }
            Change::Restore(it) => {
                it.release.revisions().try_for_each(|revision| self.check_code(rows, revision))?;
                (Cause::Deploy, it.release.clone())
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
                rollback::to_previous(rows, service, live, rules, planted)?
            }
            Change::Hold { is_on } => {
                (if *is_on { Cause::Hold } else { Cause::LiftHold }, existing?.clone())
            }
            Change::Purge if key_value::is_kept(rows, service)? => {
                return Ok((Cause::Delete, None));
            }
            Change::Delete | Change::Purge => return Ok(existing.map(|_| (Cause::Delete, None))?),
        };
        Ok((cause, Some(release)))
    }

    /// A generation may name only code that is durable, and that can start within its limits.
    fn check_code(&self, rows: &impl Rows, revision: &Revision) -> Result<(), Stop> {
        for route in &revision.routes {
            let (component, facts) =
                (route.component, files::facts_for(rows, &self.service, route)?);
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
}

/// Gives `percent` of the calls to `new`, and the rest to the stable revision of `live`.
fn weigh(live: Result<&Release, Problem>, new: &Revision, percent: u8) -> Result<Release, Problem> {
    if percent >= 100 {
        return Ok(Release { stable: new.clone(), canary: None });
    }
    let canary = (percent > 0).then(|| Canary { percent, revision: new.clone() });
    Ok(Release { stable: live?.stable.clone(), canary })
}
