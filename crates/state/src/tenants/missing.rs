//! The tenants whose standings a shard may have lost in a recovery or a restore, and has not got again.
//!
//! At first that is all of them, and its leader serves nobody. The row that it then writes has the ranges of the shards
//! that did not answer, whose tenants stay refused.
//!
//! Such a shard may know that any tenant was deleted. The erasure that follows tells that tenant's rows from the next
//! owner's by their generations. So until all have answered, nobody makes a generation here, or adds what has none.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use torpor_model::{Code, Name, Problem, ServiceId};

use crate::map::Hash;
use crate::rows::{DiskError, Key, Rows, RowsMut, Space};
use crate::segments::LogSegments;

const ALL: RangeInclusive<Hash> = Hash(0)..=Hash(u64::MAX);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingStandings {
    /// That of the shard's log, which each recovery or restore changes.
    pub segment: u64,
    /// Of the tenants' hashes.
    pub ranges: Vec<RangeInclusive<Hash>>,
}

fn key() -> Key {
    Key::new(Space::Clock).name("standings")
}

impl MissingStandings {
    pub(crate) fn load(rows: &impl Rows) -> Result<MissingStandings, DiskError> {
        let stored: MissingStandings = key().get(rows)?.unwrap_or_default();
        let segment = LogSegments::load(rows)?.current;
        Ok(if stored.segment == segment {
            stored
        } else {
            MissingStandings { segment, ranges: vec![ALL] }
        })
    }

    /// An entry of release 0.5.0 `bars_changes` of nobody, and so leaves no second value in the row.
    pub(crate) fn store(
        &self,
        rows: &mut impl RowsMut,
        bars_changes: bool,
    ) -> Result<(), DiskError> {
        match bars_changes {
            _ if self.segment != LogSegments::load(rows)?.current => Ok(()),
            true => key().put(rows, &(self, true)),
            false => key().put(rows, self),
        }
    }

    /// For a change of a service, an upload, a new domain, or an order that would create its tenant.
    pub(crate) fn refusal_of_change(rows: &impl Rows) -> Result<Option<Problem>, DiskError> {
        let stored: Option<(MissingStandings, Option<bool>)> = key().get_extended(rows)?;
        let is_barred = stored.is_some_and(|(it, bars)| bars.is_some() && !it.ranges.is_empty());
        Ok(is_barred.then(|| {
            Code::ShardUnavailable.because(
                "since a recovery, not every shard has said which tenants were deleted: see `torpor cluster status`",
            )
        }))
    }

    pub fn are_all(&self) -> bool {
        self.ranges == [ALL]
    }

    pub fn include(&self, tenant: Hash) -> bool {
        self.ranges.iter().any(|range| range.contains(&tenant))
    }

    /// Whether a refresh has passed over a shard, which may thus have domains that this one does not know of.
    pub(crate) fn are_any_left(rows: &impl Rows) -> Result<bool, DiskError> {
        Ok(key().get::<MissingStandings>(rows)?.is_some_and(|it| !it.ranges.is_empty()))
    }

    /// For a domain, whose service's shard may know that it was deleted.
    pub(crate) fn refusal_of_domain(
        rows: &impl Rows,
        service: &ServiceId,
    ) -> Result<Option<Problem>, DiskError> {
        let stored: Option<MissingStandings> = key().get(rows)?;
        let unheard = stored.filter(|it| it.include(Hash::of_service(service))).map(|_| {
            Code::RouteUnavailable
                .because("since a recovery, the shard of this domain's service has not answered")
        });
        Ok(unheard.or(Self::refusal(rows, &service.tenant, Code::RouteUnavailable)?))
    }

    /// It goes by the row alone, so a shard of store format 5 refuses nobody.
    pub(crate) fn refusal(
        rows: &impl Rows,
        tenant: &Name,
        code: Code,
    ) -> Result<Option<Problem>, DiskError> {
        let stored: Option<MissingStandings> = key().get(rows)?;
        Ok(stored.filter(|it| it.include(Hash::of_tenant(tenant))).map(|_| {
            code.because(format_args!(
                "since a recovery, the shard of {tenant} has not said whether that tenant may run"
            ))
        }))
    }
}
