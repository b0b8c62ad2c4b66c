//! A deleted service loses its domains, which lie in other shards than its own.
//!
//! Its deletion leaves a *retirement*, which the shard's leader carries out. Until that is closed the service
//! cannot come back, so none of its old domains ever leads to a new service of its name.

use serde::{Deserialize, Serialize};
use torpor_model::{Code, Generation, Problem, ServiceId};

use super::{DomainResponse, bindings, replace};
use crate::map::Hash;
use crate::rows::{DiskError, Key, Rows, RowsMut, Space};
use crate::{
    Life, MissingStandings, ShardResponse, Standing, State, StoredGeneration, catalog, not_found,
};

/// Of one shard's retirements, so many are carried out at once.
const AT_ONCE_MAX: usize = 32;
/// About a millisecond of work.
const DOMAINS_PER_ENTRY: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retirement {
    pub service: ServiceId,
    /// The deletion. A late command must not meet the domains of a later generation.
    pub generation: Generation,
}

/// The earliest `since` that a domain of the present service may have. Store format 5 kept none.
fn marked_since(rows: &impl Rows, service: &ServiceId) -> Result<Option<Generation>, DiskError> {
    let mark = Key::of_service(Space::HasDomains, service).get_extended::<(), _>(rows)?;
    Ok(mark.map(|((), since)| since.unwrap_or_default()))
}

fn mark(rows: &mut impl RowsMut, service: &ServiceId, since: Generation) -> Result<(), DiskError> {
    let since = marked_since(rows, service)?.map_or(since, |it| it.min(since));
    Key::of_service(Space::HasDomains, service).put(rows, &since)
}

/// Whether the service that had the generation `since` still exists. If so, its deletion will retire its domains.
pub(crate) fn vouch(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    since: Generation,
) -> Result<bool, DiskError> {
    // The mark decides if the history does not go back so far.
    let mut exists = marked_since(rows, service)?.is_some_and(|first| first <= since);
    for stored in catalog::history(rows, service, catalog::NEWEST) {
        let (StoredGeneration { record, .. }, state) = State::in_row(&stored?)?;
        if state == State::Deleted || record.generation <= since {
            exists = state != State::Deleted;
            break;
        }
    }
    if exists { mark(rows, service, since).map(|()| true) } else { Ok(false) }
}

/// Notes that the service may have domains.
pub(super) fn open(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    keeps_since: bool,
) -> Result<ShardResponse, DiskError> {
    if let Some(refusal) = Standing::load(rows, &service.tenant)?.refusal(&service.tenant) {
        return Ok(ShardResponse::Rejected(refusal));
    }
    let (current, life) = Life::load(rows, service)?;
    let Some(live) = current.filter(|_| life.exists()) else {
        return Ok(ShardResponse::Rejected(not_found(service)));
    };
    match keeps_since {
        true => mark(rows, service, live.generation)?,
        false => Key::of_service(Space::HasDomains, service).put(rows, &())?,
    }
    Ok(ShardResponse::Domains(DomainResponse::Opened(live.generation)))
}

/// Those that the leader is to work on now.
pub(crate) fn pending(rows: &impl Rows) -> Result<Vec<Retirement>, DiskError> {
    let all = Key::new(Space::Retirement);
    all.scan(rows, &all.end(), AT_ONCE_MAX)
}

pub(crate) fn is_pending(rows: &impl Rows, service: &ServiceId) -> Result<bool, DiskError> {
    Ok(rows.get(&Key::of_service(Space::Retirement, service).0)?.is_some())
}

impl Retirement {
    /// For a change that would bring the service back too soon.
    pub fn refusal(service: &ServiceId) -> Problem {
        Code::ShardUnavailable.because(format_args!(
            "the domains of the deleted {service} are still being removed, which needs every shard"
        ))
    }

    pub(crate) fn begin(self, rows: &mut impl RowsMut) -> Result<(), DiskError> {
        let mark = Key::of_service(Space::HasDomains, &self.service);
        if rows.get(&mark.0)?.is_none() && !MissingStandings::are_any_left(rows)? {
            return Ok(());
        }
        rows.delete(&mark.0)?;
        Key::of_service(Space::Retirement, &self.service).put(rows, &self)
    }

    pub(super) fn advance(
        &self,
        rows: &mut impl RowsMut,
        shard: Hash,
        leaves_traces: bool,
    ) -> Result<ShardResponse, DiskError> {
        let mut old = bindings(rows, &self.service, None, DOMAINS_PER_ENTRY)?;
        old.retain(|(_, binding)| binding.since < self.generation);
        old.iter().try_for_each(|(host, _)| replace(rows, host, None, leaves_traces))?;
        let has_more = old.len() == DOMAINS_PER_ENTRY;
        Ok(ShardResponse::Domains(DomainResponse::Retired { shard, has_more }))
    }

    pub(super) fn close(&self, rows: &mut impl RowsMut) -> Result<(), DiskError> {
        let key = Key::of_service(Space::Retirement, &self.service);
        if key.get(rows)?.as_ref() == Some(self) { rows.delete(&key.0) } else { Ok(()) }
    }
}
