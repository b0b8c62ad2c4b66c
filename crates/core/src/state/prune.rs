//! Giving up a service's history, and the uploads that nothing names then, to make room at once.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use torpor_model::{Code, Digest, ServiceId};

use super::expiry::GroupClock;
use super::once::{is_one_too_many, once_for_client};
use super::rows::{self, DiskError, Key, RowsMut, Space};
use super::{Found, Token, code};
use crate::map::Hash;

/// For one entry. A service with more uploads than this takes several.
const UPLOADS_MAX: usize = 16_384;
/// The prunes of one service that are remembered by their keys. No quota counts those.
const KEYS_MAX: usize = 2000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PruneCommand {
    pub service: ServiceId,
    /// So many of the newest generations stay, and always one.
    pub keep: u32,
    pub token: Token,
}

impl PruneCommand {
    pub(super) fn apply(
        &self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
    ) -> Result<Found, DiskError> {
        let mut inner = *clock;
        let name = (Hash::of_service(&self.service), self.token);
        if is_one_too_many(rows, name, KEYS_MAX)? {
            let detail = format_args!("{} was pruned {KEYS_MAX} times in 24 hours", self.service);
            return Ok(Found::Rejected(Code::QuotaExceeded.because(detail)));
        }
        let prune = |rows: &mut _| self.prune(rows, &mut inner);
        let exists = once_for_client(rows, clock, name, prune, |exists| *exists)?;
        clock.due = clock.due.into_iter().chain(inner.due).min();
        Ok(match exists {
            true => Found::Stored { created: false },
            false => Found::Rejected(super::not_found(&self.service)),
        })
    }

    /// Returns whether the service has any generation or upload.
    fn prune(&self, rows: &mut impl RowsMut, clock: &mut GroupClock) -> Result<bool, DiskError> {
        let service = &self.service;
        let kept = code::drop_history(rows, service, self.keep as usize, clock)?;
        let named: BTreeSet<Digest> =
            kept.iter().flat_map(|stored| code::components(&stored.record)).collect();
        let all = Key::of_service(Space::Code, service);
        let uploads = rows.scan(&all.0, &all.end().0, UPLOADS_MAX)?;
        for component in uploads.iter().filter_map(|row| rows::code_named_by(&row.key)) {
            if !named.contains(&component) {
                code::forget(rows, service, component)?;
            }
        }
        Ok(!kept.is_empty() || !uploads.is_empty())
    }
}
