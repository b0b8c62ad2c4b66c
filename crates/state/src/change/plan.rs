//! What a change would make of a service. Nothing here changes a row.

use torpor_model::api::Change;
use torpor_model::secret::Fingerprints;
use torpor_model::tenant::TenantState;
use torpor_model::{
    Canary, Cause, Code, Generation, GenerationRecord, Problem, Release, Revision, Size,
};

use super::ChangeCommand;
use crate::domains::retirement::{self, Retirement};
use crate::legacy::{Rules, migration};
use crate::planted::{Bug, Planted};
use crate::recovery::Resumed;
use crate::rows::{Rows, Stop};
use crate::{
    Life, MissingStandings, Point, Standing, State, files, images, key_value, not_found, rollback,
    secrets,
};

pub(crate) struct Plan {
    pub record: GenerationRecord,
    /// None under the rules of earlier releases.
    pub life: Option<Life>,
    pub data: Data,
    pub history_generations: u32,
    pub former_secrets: Fingerprints,
    pub retires_domains: bool,
    /// These three are for the tenant's quotas.
    pub adds_service: bool,
    pub brings_bytes: bool,
    pub frees_data: bool,
}

/// What becomes of the service's stores and jobs.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Data {
    Leave,
    /// They stay, and no earlier generation reaches them any more.
    Fence,
    Erase,
}

impl ChangeCommand {
    /// `point` is that of its entry.
    pub(super) fn plan(
        &self,
        rows: &impl Rows,
        point: Point,
        planted: Planted,
    ) -> Result<Plan, Stop> {
        let (service, change, by_operator) = (&self.service, &self.change, self.author.is_none());
        // A tenant that is stopped must not erase the evidence.
        let gives_up = match change {
            Change::Delete | Change::Hold { .. } => true,
            Change::Purge => by_operator || !migration::has_begun(rows)?,
            _ => false,
        };
        let standing = self.standing(rows, |state| gives_up && state == TenantState::Suspended)?;
        let begin = if let Change::BeginRestore(it) = change { Some(it) } else { None };
        if begin.is_some_and(|it| standing.deletion > it.ownership) {
            let detail = format_args!("{} has been deleted and made again", service.tenant);
            return Err(Code::Conflict.because(detail).into());
        }
        let (current, earlier) = Life::load(rows, service)?;
        let number = current.as_ref().map_or(Generation(0), |it| it.generation);
        let generation = self.next_number(rows, number, standing, planted)?;
        let life = earlier.after((service, change, by_operator), (generation, point), planted)?;
        self.check_generation(number, earlier.exists())?;

        let is_kept = key_value::is_kept(rows, service)?;
        let is_missing = match change {
            Change::Deploy { .. } | Change::BeginRestore(_) => false,
            Change::Delete => !earlier.exists(),
            Change::Purge => !(earlier.exists() || earlier.is_held || is_kept),
            _ => current.is_none(),
        };
        if is_missing {
            return Err(not_found(service).into());
        }
        let live = current.as_ref().and_then(|it| it.release.as_ref());
        let (cause, mut release) = self.next_release(rows, live, Rules::Current, planted)?;
        let cause = if life.is_held && life.state == State::Serving { Cause::Hold } else { cause };
        let adds_service = life.exists() && !earlier.exists();
        if adds_service && current.is_some() {
            self.await_retirement(rows, planted)?;
        }
        if change.is_deploy() || begin.is_some_and(|it| !it.replaces) {
            key_value::protect(rows, service, begin.map_or("a deploy", |_| "a restore"))?;
        }
        if let Some(release) = release.as_mut().filter(|_| life.state == State::Serving) {
            // A recovery may have found no copy of the old code.
            if let Cause::RollbackTo(_) = cause {
                self.check_release(rows, release)?;
            }
            if change.goes_back_with_present_secrets() && !planted.has(Bug::RollbackRevivesSecrets)
            {
                rollback::keep_secrets(rows, service, release)?;
            }
            images::name_all(rows, service, release, planted)?;
        }
        let data = match change {
            Change::Delete if planted.has(Bug::DeleteErasesData) => Data::Erase,
            Change::Purge | Change::BeginRestore(_) => Data::Erase,
            Change::FinishRestore(_) if planted.has(Bug::FillAfterFinish) => Data::Leave,
            Change::Delete | Change::FinishRestore(_) => Data::Fence,
            // Data is kept for as long as its fence is the newest generation.
            Change::Hold { .. } if is_kept => Data::Fence,
            _ => Data::Leave,
        };
        Ok(Plan {
            record: GenerationRecord { generation, cause, created_unix_ms: self.unix_ms, release },
            life: Some(life),
            data,
            history_generations: match begin {
                Some(it) if it.replaces => 1,
                _ => self.history_generations,
            },
            former_secrets: begin.map(|it| it.former_secrets.clone()).unwrap_or_default(),
            retires_domains: matches!(change, Change::Delete | Change::Purge),
            adds_service,
            brings_bytes: change.is_deploy() || change.is_of_restore(),
            frees_data: begin.is_some(),
        })
    }

    /// That of its tenant, which must be active or in a state that the change `passes`.
    pub(crate) fn standing(
        &self,
        rows: &impl Rows,
        passes: impl Fn(TenantState) -> bool,
    ) -> Result<Standing, Stop> {
        let tenant = &self.service.tenant;
        MissingStandings::refusal(rows, tenant, Code::ShardUnavailable)?
            .or(MissingStandings::refusal_of_change(rows)?)
            .map_or(Ok(()), Err)?;
        let standing = Standing::load(rows, tenant)?;
        Ok(standing
            .refusal(tenant)
            .filter(|_| !passes(standing.state))
            .map_or(Ok(standing), Err)?)
    }

    pub(crate) fn check_generation(&self, number: Generation, exists: bool) -> Result<(), Problem> {
        match self.if_generation {
            Some(expected) if expected != number && (expected != Generation(0) || exists) => {
                let service = &self.service;
                let detail = format_args!("{service} is at generation {number}, not {expected}");
                Err(Code::GenerationMismatch.because(detail))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn next_number(
        &self,
        rows: &impl Rows,
        number: Generation,
        standing: Standing,
        planted: Planted,
    ) -> Result<Generation, Stop> {
        let given = match planted.has(Bug::NoGenerationFloor) {
            true => number,
            false => standing.last_given(rows, &self.service.tenant)?,
        };
        Ok(number.max(Resumed::load(rows)?.generation).max(given).next())
    }

    /// For a change that brings a deleted service back.
    pub(crate) fn await_retirement(&self, rows: &impl Rows, planted: Planted) -> Result<(), Stop> {
        let is_early = retirement::is_pending(rows, &self.service)?
            && !planted.has(Bug::ReturnBeforeRetirement);
        if is_early { Err(Retirement::refusal(&self.service).into()) } else { Ok(()) }
    }

    pub(crate) fn next_release(
        &self,
        rows: &impl Rows,
        live: Option<&Release>,
        rules: Rules,
        planted: Planted,
    ) -> Result<(Cause, Option<Release>), Stop> {
        let service = &self.service;
        let existing = live.ok_or_else(|| not_found(service));
        let (cause, release) = match &self.change {
            Change::Deploy { revision, percent } => {
                self.check_code(rows, revision)?;
                (Cause::Deploy, weigh(existing, &secrets::inherit(revision, live)?, *percent)?)
            }
            Change::FinishRestore(it) => {
                self.check_release(rows, &it.release)?;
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
                return Ok((if *is_on { Cause::Hold } else { Cause::LiftHold }, live.cloned()));
            }
            Change::BeginRestore(_) => return Ok((Cause::Restore, None)),
            Change::Delete | Change::Purge => return Ok((Cause::Delete, None)),
            Change::Restore0_6(_) => {
                return Err(Code::InvalidRequest.because("only old logs have that change").into());
            }
        };
        Ok((cause, Some(release)))
    }

    pub(crate) fn check_release(&self, rows: &impl Rows, release: &Release) -> Result<(), Stop> {
        release.revisions().try_for_each(|revision| self.check_code(rows, revision))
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
