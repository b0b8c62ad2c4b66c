//! Giving up a service's history, and the uploads that nothing names then, to make room at once.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::tenant::{TenantState, TokenId};
use torpor_model::{Code, Problem, ServiceId};

use super::expiry::{GroupClock, GroupTime};
use super::legacy::{Rules, migration};
use super::once::{KEYS_MAX, Once, is_one_too_many};
use super::rows::{self, DiskError, Key, RowsMut, Space, Stop};
use super::{
    Life, Premise, ShardResponse, Standing, Terms, Token, audit, catalog, code, key_value,
};
use crate::map::Hash;

/// For one entry. A service with more uploads than this takes several, as does one whose listings let go of more parts.
const UPLOADS_MAX: usize = 16_384;
const RELEASES_MAX: usize = 32_768;
/// A listing's row can be large.
const PAGE_ROWS: usize = 64;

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

/// The result, as its receipt keeps it. Build 5cd6a74 kept the first two as a `bool`.
#[derive(PartialEq, Serialize, Deserialize)]
enum Verdict {
    /// The service has no generation and no upload.
    Missing,
    Done,
    Rejected(Problem),
    /// The next entry goes on from this row.
    Unfinished(Bytes),
}

impl PruneCommand {
    pub(super) fn apply(
        &self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        rules: Rules,
        terms: Option<&Terms>,
    ) -> Result<ShardResponse, DiskError> {
        let mut inner = *clock;
        let (hash, tenant) = (Hash::of_service(&self.service), Some(&self.service.tenant));
        let once =
            Once { hash, token: self.token, tenant, terms }.for_any_owner_if(rows, || {
                let keep = self.keep.max(1) as usize;
                let history = catalog::generations(rows, &self.service, catalog::NEWEST, keep + 1)?;
                Ok((1..=keep).contains(&history.len()))
            })?;
        if is_one_too_many(rows, once)? {
            let detail = format_args!("{} was pruned {KEYS_MAX} times in 24 hours", self.service);
            return Ok(ShardResponse::Rejected(Code::QuotaExceeded.because(detail)));
        }
        let from = match terms.map(|it| &it.premise) {
            Some(Premise::PrunedTo(row)) => Some(row.clone()),
            _ => None,
        };
        let mut unfinished = None;
        let prune = |rows: &mut _| {
            Ok(match Stop::settle(self.prune(rows, &mut inner, rules, from))? {
                Ok(verdict @ Verdict::Unfinished(_)) if terms.is_none() => {
                    unfinished = Some(verdict);
                    Verdict::Done
                }
                verdict => verdict.unwrap_or_else(Verdict::Rejected),
            })
        };
        let verdict = once.apply(rows, clock, prune, |it| *it == Verdict::Done)?;
        clock.due = clock.due.into_iter().chain(inner.due).min();
        Ok(match unfinished.unwrap_or(verdict.unwrap_or_else(Verdict::Rejected)) {
            Verdict::Unfinished(next) => ShardResponse::Collected { index: 0, next: Some(next) },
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
        from: Option<Bytes>,
    ) -> Result<Verdict, Stop> {
        let (service, keep) = (&self.service, self.keep as usize);
        let standing = Standing::load(rows, &service.tenant)?;
        if standing.state == TenantState::Deleting {
            return Ok(Verdict::Missing);
        }
        let newest = catalog::generations(rows, service, catalog::NEWEST, keep.clamp(1, 2))?;
        if self.author.is_some() && migration::has_begun(rows)? {
            let hold = Life::load(rows, service)?.1.hold(service);
            standing.refusal(&service.tenant).or(hold).map_or(Ok(()), Err)?;
        }
        if newest.len() == 1 && rules == Rules::Current {
            key_value::protect(rows, service, "keeping only one generation")?;
        }
        // A hold that was lifted after the delete has left a second generation with no release.
        if keep == 2 && newest.len() == 2 && newest.iter().all(|it| it.record.release.is_none()) {
            key_value::protect(rows, service, "keeping only two generations")?;
        }
        let generations = code::drop_history(rows, service, keep, clock, rules)?;
        let Walk { seen, gone: uploads, next } = forget_unnamed(rows, service, from, clock.now)?;
        if generations + uploads > 0 && rules == Rules::Current {
            let detail = format!("generations={generations} uploads={uploads}");
            audit::record_prune(rows, clock, self, detail)?;
        }
        let is_missing = newest.is_empty() && seen == 0;
        Ok(if is_missing {
            Verdict::Missing
        } else {
            next.map_or(Verdict::Done, Verdict::Unfinished)
        })
    }
}

/// What one entry has done to a service's uploads.
struct Walk {
    seen: usize,
    gone: usize,
    /// The first row that it may have left unreviewed. The node that asked then prunes again.
    next: Option<Bytes>,
}

fn forget_unnamed(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    from: Option<Bytes>,
    now: GroupTime,
) -> Result<Walk, DiskError> {
    let named = code::Named::read(rows, service)?.components;
    let all = Key::of_service(Space::Code, service);
    let (end, mut seen, mut gone, mut releases) = (all.end(), 0, 0, 0);
    let mut start = from.map_or(all, |row| Key(row.into()));
    while seen < UPLOADS_MAX
        && let page = rows.scan(&start.0, &end.0, PAGE_ROWS)?
        && let Some(last) = page.last()
    {
        (start, seen) = (Key(last.key.to_vec()).bytes(&[0]), seen + page.len());
        let uploads = page.iter().filter_map(|row| rows::code_named_by(&row.key));
        for upload in uploads.filter(|it| !named.contains(it)) {
            let mut due = vec![upload];
            while let Some(upload) = due.pop() {
                let key = catalog::code_key(service, upload);
                let was_there = rows.get(&key.0)?.is_some();
                let parts = code::forget(rows, service, upload, now)?;
                gone += usize::from(was_there && rows.get(&key.0)?.is_none());
                releases += parts.len();
                due.extend(parts);
            }
            if releases >= RELEASES_MAX {
                return Ok(Walk { seen, gone, next: Some(page[0].key.clone()) });
            }
        }
    }
    Ok(Walk { seen, gone, next: rows.scan(&start.0, &end.0, 1)?.pop().map(|row| row.key) })
}
