//! Giving up a service's history, and the uploads that nothing names then, to make room at once.

use serde::{Deserialize, Serialize};
use torpor_model::tenant::{TenantState, TokenId};
use torpor_model::{Code, Problem, ServiceId};

use super::expiry::GroupClock;
use super::once::{is_one_too_many, once_for_client};
use super::rows::{self, DiskError, Key, RowsMut, Space, Stop};
use super::rules::Rules;
use super::{ShardResponse, Standing, Token, audit, catalog, code, key_value};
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
    /// None for the operator.
    pub author: Option<TokenId>,
    pub unix_ms: u64,
}

/// A prune as build 5cd6a74 logged it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnonymousPrune(pub ServiceId, pub u32, pub Token);

impl From<AnonymousPrune> for PruneCommand {
    fn from(AnonymousPrune(service, keep, token): AnonymousPrune) -> PruneCommand {
        PruneCommand { service, keep, token, author: None, unix_ms: 0 }
    }
}

/// The result, as its receipt keeps it. Build 5cd6a74 kept the first two as a `bool`.
#[derive(PartialEq, Serialize, Deserialize)]
enum Verdict {
    /// The service has no generation and no upload.
    Missing,
    Done,
    Rejected(Problem),
}

impl PruneCommand {
    pub(super) fn apply(
        &self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        rules: Rules,
    ) -> Result<ShardResponse, DiskError> {
        let mut inner = *clock;
        let name = (Hash::of_service(&self.service), self.token);
        if is_one_too_many(rows, name, KEYS_MAX)? {
            let detail = format_args!("{} was pruned {KEYS_MAX} times in 24 hours", self.service);
            return Ok(ShardResponse::Rejected(Code::QuotaExceeded.because(detail)));
        }
        let prune = |rows: &mut _| {
            Ok(Stop::settle(self.prune(rows, &mut inner, rules))?.unwrap_or_else(Verdict::Rejected))
        };
        let verdict = once_for_client(rows, clock, name, prune, |it| *it == Verdict::Done)?;
        clock.due = clock.due.into_iter().chain(inner.due).min();
        Ok(match verdict {
            Verdict::Done => ShardResponse::Stored { created: false },
            Verdict::Missing => ShardResponse::Rejected(super::not_found(&self.service)),
            Verdict::Rejected(problem) => ShardResponse::Rejected(problem),
        })
    }

    fn prune(
        &self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        rules: Rules,
    ) -> Result<Verdict, Stop> {
        let (service, keep) = (&self.service, self.keep as usize);
        let standing = Standing::load(rows, &service.tenant)?;
        if standing.state == TenantState::Deleting {
            return Ok(Verdict::Missing);
        }
        let newest = catalog::generations(rows, service, catalog::NEWEST, keep.clamp(1, 2))?;
        if newest.len() == 1 && rules == Rules::Current {
            key_value::protect(rows, service, "keeping only one generation")?;
        }
        let generations = code::drop_history(rows, service, keep, clock, rules)?;
        let named = code::Named::read(rows, service)?.components;
        let all = Key::of_service(Space::Code, service);
        let uploads = rows.scan(&all.0, &all.end().0, UPLOADS_MAX)?;
        let mut unnamed: Vec<_> =
            uploads.iter().filter_map(|row| rows::code_named_by(&row.key)).collect();
        unnamed.retain(|component| !named.contains(component));
        unnamed.iter().try_for_each(|component| code::forget(rows, service, *component))?;
        if generations + unnamed.len() > 0 && rules == Rules::Current {
            let detail = format!("generations={generations} uploads={}", unnamed.len());
            audit::record_prune(rows, clock, self, detail)?;
        }
        Ok(if newest.is_empty() && uploads.is_empty() { Verdict::Missing } else { Verdict::Done })
    }
}
