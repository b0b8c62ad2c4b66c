//! What a service is apart from its release: whether it serves, whether it is held, and where its present life began.
//!
//! Each change takes the service's [`Life`] through [`Life::after`], and stores the result beside its generation.

use serde::{Deserialize, Serialize};
use torpor_model::api::Change;
use torpor_model::{Cause, Code, Generation, GenerationRecord, Problem, ServiceId};

use crate::catalog::{self, StoredGeneration};
use crate::planted::{Bug, Planted};
use crate::rows::{self, DiskError, Rows};
use crate::{Point, legacy, not_found};

/// The default is that of a service which never existed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life {
    pub state: State,
    /// By the operator, until that lifts the hold or purges the service.
    pub is_held: bool,
    /// Generations up to this came before the last delete or erasure. Their calls and sockets reach no later one.
    pub floor: Generation,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    #[default]
    Deleted,
    Serving,
    /// A restore has erased its data and is writing a backup's. It began with the generation of the floor.
    Filling(Box<Filling>),
    /// It has a backup's data and release, but no image, as its top-level code fails with those settings.
    Unprepared,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filling {
    /// The entry that erased the data.
    pub begun: Point,
    /// The service did not exist before, so it had no domain.
    pub is_new: bool,
}

impl State {
    /// Of the generation in this row.
    pub(crate) fn in_row(value: &[u8]) -> Result<(StoredGeneration, State), DiskError> {
        let (stored, life): (StoredGeneration, Option<Life>) = rows::decode_extended(value)?;
        let state = life.map_or_else(|| legacy::changes::state(&stored.record), |it| it.state);
        Ok((stored, state))
    }
}

impl Life {
    /// With the service's newest generation, if it ever had one.
    pub(crate) fn load(
        rows: &impl Rows,
        service: &ServiceId,
    ) -> Result<(Option<std::sync::Arc<GenerationRecord>>, Life), DiskError> {
        let Some((StoredGeneration { record, .. }, life)) = newest(rows, service)? else {
            return Ok((None, Life::default()));
        };
        let life = match life {
            Some(life) => life,
            None => Life {
                state: legacy::changes::state(&record),
                is_held: record.cause == Cause::Hold,
                floor: legacy::changes::floor(rows, service, &record)?,
            },
        };
        Ok((Some(record), life))
    }

    /// None if a release up to 0.6.0 made the newest generation.
    pub(crate) fn stored(rows: &impl Rows, service: &ServiceId) -> Result<Option<Life>, DiskError> {
        Ok(newest(rows, service)?.and_then(|(_, life)| life))
    }

    pub fn exists(&self) -> bool {
        self.state != State::Deleted
    }

    /// The restore that began with this generation, if it is still under way.
    pub fn filling(&self, service: &ServiceId, begun: Generation) -> Result<Filling, Problem> {
        match &self.state {
            State::Filling(filling) if self.floor == begun => Ok(**filling),
            _ => Err(Code::Conflict.because(format_args!(
                "this restore of {service} is over: another has taken its place, or the service was purged"
            ))),
        }
    }

    pub fn hold(&self, service: &ServiceId) -> Option<Problem> {
        let detail = format_args!("the operator has put {service} on hold");
        self.is_held.then(|| Code::TenantSuspended.because(detail))
    }

    /// Why the service takes no call.
    pub fn refusal(&self, service: &ServiceId) -> Option<Problem> {
        let unavailable = |cause| Code::RouteUnavailable.because(format_args!("{service} {cause}"));
        match self.state {
            State::Deleted => Some(not_found(service)),
            State::Serving => self.hold(service),
            _ if self.is_held => self.hold(service),
            State::Filling(_) => Some(unavailable("is being restored from a backup")),
            State::Unprepared => Some(unavailable(
                "was restored with settings under which its top-level code fails: set its secrets, or deploy it",
            )),
        }
    }

    /// For whoever would change the service or use its data while it is being filled.
    pub fn being_restored(service: &ServiceId) -> Problem {
        Code::Conflict.because(format_args!(
            "{service} is being restored from a backup: the operator's `torpor tenant restore` must finish \
             first, unless the service is purged"
        ))
    }

    /// Who may do what in each state, and what comes of it. The change is to be `generation`, in the entry at `point`.
    pub(crate) fn after(
        &self,
        (service, change, by_operator): (&ServiceId, &Change, bool),
        (generation, point): (Generation, Point),
        planted: Planted,
    ) -> Result<Life, Problem> {
        use State::{Deleted, Serving, Unprepared};
        let passes_hold = matches!(
            change,
            Change::Delete
                | Change::Purge
                | Change::Hold { .. }
                | Change::BeginRestore(_)
                | Change::FinishRestore(_)
        );
        self.hold(service).filter(|_| !(passes_hold && by_operator)).map_or(Ok(()), Err)?;
        let with = |state| Life { state, ..self.clone() };
        Ok(match (change, &self.state) {
            (Change::Purge, _) => Life { state: Deleted, is_held: false, floor: generation },
            (Change::Hold { is_on: false }, Deleted) if self.is_held => {
                Life { is_held: false, ..self.clone() }
            }
            (Change::Hold { .. }, Deleted) => return Err(not_found(service)),
            (&Change::Hold { is_on }, _) => Life { is_held: is_on, ..self.clone() },
            (Change::BeginRestore(it), Serving | Unprepared) if !it.replaces => {
                return Err(Code::Conflict.because(format_args!("{service} exists")));
            }
            (Change::BeginRestore(it), state) => {
                let is_new = matches!(state, State::Filling(it) if it.is_new) || !self.exists();
                let state = State::Filling(Filling { begun: point, is_new }.into());
                Life { state, is_held: self.is_held || it.holds, floor: generation }
            }
            (Change::FinishRestore(it), state) => {
                if !(planted.has(Bug::AnyRestoreFinishes) && matches!(state, State::Filling(_))) {
                    self.filling(service, it.begun)?;
                }
                with(if it.is_unprepared { Unprepared } else { Serving })
            }
            (_, State::Filling(_)) if !planted.has(Bug::DeployEndsRestore) => {
                return Err(Life::being_restored(service));
            }
            (Change::Delete, _) => Life { floor: generation, ..with(Deleted) },
            _ => with(Serving),
        })
    }
}

fn newest(
    rows: &impl Rows,
    service: &ServiceId,
) -> Result<Option<(StoredGeneration, Option<Life>)>, DiskError> {
    let value = catalog::history(rows, service, catalog::NEWEST).next().transpose()?;
    value.map(|value| rows::decode_extended(&value)).transpose()
}
