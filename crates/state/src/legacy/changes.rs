//! What releases up to 0.6.0 made of a change. They stored no [`Life`](crate::Life): a hold was the cause of the newest
//! generation, and a service that was being restored had a single route with a prefix that no call took.

use torpor_model::api::Change;
use torpor_model::tenant::TenantState;
use torpor_model::{Cause, Code, Generation, GenerationRecord, Release, ServiceId};

use super::{Rules, migration};
use crate::change::{Data, Plan};
use crate::data_account::Account;
use crate::life::{Filling, State};
use crate::planted::Planted;
use crate::rows::{DiskError, Rows, Stop};
use crate::{ChangeCommand, Life, catalog, images, key_value, not_found, rollback};

const FILLING_PREFIX: &str = "/torpor-restoring-";

pub(crate) fn state(record: &GenerationRecord) -> State {
    match record.release.as_ref().map(|it| &it.stable.routes[..]) {
        None => State::Deleted,
        Some([it]) if it.prefix.starts_with(FILLING_PREFIX) => {
            State::Filling(Filling { is_new: true, ..Filling::default() }.into())
        }
        Some(_) => State::Serving,
    }
}

/// Their data's account knows of the last delete or erasure. An erasure may have come with the next release.
pub(crate) fn floor(
    rows: &impl Rows,
    service: &ServiceId,
    newest: &GenerationRecord,
) -> Result<Generation, DiskError> {
    // So the wake of a service that was never changed reads no further row.
    if newest.generation <= Generation(1) {
        return Ok(Generation(0));
    }
    let Generation(first) = Account::load(rows, service)?.first_allowed();
    Ok(Generation(first.saturating_sub(newest.release.is_some().into())))
}

impl ChangeCommand {
    pub(crate) fn legacy_plan(&self, rows: &impl Rows, rules: Rules) -> Result<Plan, Stop> {
        let (service, change, planted) = (&self.service, &self.change, Planted::default());
        let restoration = if let Change::Restore0_6(it) = change { Some(it) } else { None };
        let gives_up = match change {
            Change::Delete | Change::Hold { .. } => true,
            Change::Purge => self.author.is_none() || !migration::has_begun(rows)?,
            _ => false,
        };
        let standing = self.standing(rows, |state| gives_up && state == TenantState::Suspended)?;
        let current = catalog::current(rows, service)?;
        let is_held = current.as_ref().is_some_and(|it| it.cause == Cause::Hold);
        if !((gives_up || restoration.is_some()) && self.author.is_none()) {
            Life { is_held, ..Life::default() }.hold(service).map_or(Ok(()), Err)?;
        }
        let number = current.as_ref().map_or(Generation(0), |current| current.generation);
        let live = current.as_ref().and_then(|current| current.release.as_ref());
        self.check_generation(number, live.is_some())?;
        let is_deploy = change.is_deploy() || restoration.is_some();
        if current.is_none() && !is_deploy {
            return Err(not_found(service).into());
        }
        let is_kept = key_value::is_kept(rows, service)?;
        let (cause, mut release): (_, Option<Release>) = match (change, restoration) {
            (_, Some(it)) => {
                self.check_release(rows, &it.release)?;
                (
                    if it.holds || is_held { Cause::Hold } else { Cause::Deploy },
                    Some(it.release.clone()),
                )
            }
            (Change::Hold { .. } | Change::Delete, _) | (Change::Purge, _)
                if live.is_none() && !(is_kept && *change == Change::Purge) =>
            {
                return Err(not_found(service).into());
            }
            (Change::BeginRestore(_) | Change::FinishRestore(_), _) => {
                return Err(Code::InvalidRequest.because("that release had no such change").into());
            }
            _ => self.next_release(rows, live, rules, planted)?,
        };
        if live.is_none() && release.is_some() && current.is_some() {
            self.await_retirement(rows, planted)?;
        }
        let erases = restoration.is_some_and(|it| it.erases);
        if is_deploy && !erases && rules == Rules::Current {
            key_value::protect(rows, service, "a deploy")?;
        }
        if let Some(release) = &mut release {
            if let Cause::RollbackTo(_) = cause {
                self.check_release(rows, release)?;
            }
            if rules >= Rules::V0_4 && change.goes_back_with_present_secrets() {
                rollback::keep_secrets(rows, service, release)?;
            }
            images::name_all(rows, service, release, planted)?;
        }
        let former_secrets = restoration.map(|it| it.former_secrets.clone()).unwrap_or_default();
        let number = number.max(Generation((!former_secrets.is_empty()).into()));
        let generation = self.next_number(rows, number, standing, planted)?;
        let data = match change {
            Change::Delete if rules >= Rules::V0_4 => Data::Fence,
            Change::Delete | Change::Purge if rules != Rules::V0_1 => Data::Erase,
            _ if erases || (is_deploy && is_kept) => Data::Erase,
            _ => Data::Leave,
        };
        Ok(Plan {
            frees_data: erases || (is_deploy && is_kept && rules != Rules::Current),
            brings_bytes: is_deploy,
            adds_service: release.is_some() && live.is_none(),
            retires_domains: release.is_none(),
            record: GenerationRecord { generation, cause, created_unix_ms: self.unix_ms, release },
            life: None,
            data,
            history_generations: restoration.map_or(self.history_generations, |_| 1),
            former_secrets,
        })
    }
}
