//! A tenant's quotas, and what has been charged against them. A tenant with none has no book.
//!
//! Services lie in many shards, so the book holds an estimate. Each change adds its growth before it
//! is made, and nothing is given back, so the estimate is too high, if anything. Only when it leaves
//! no room does somebody count the shards, and that census replaces it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use torpor_model::tenant::{Holdings, Quota, QuotaChanges, Quotas};
use torpor_model::{Code, Name, Problem, Size};

use super::Verdict;
use crate::map::Hash;
use crate::state::GroupTime;
use crate::state::limit::ROOM_ADVICE;
use crate::state::rows::{DiskError, Key, Rows, RowsMut, Space};

const MINUTE_US: u64 = 60_000_000;
/// A leader of more books than this keeps no list of them.
pub const LISTED_BOOKS_MAX: usize = 16_384;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Book {
    pub quotas: Quotas,
    /// None until the first census under the present quotas.
    pub held: Option<Holdings>,
    /// All growth that was ever charged. It shows what a census may have missed while it ran.
    pub charged: Holdings,
    /// On the group's clock: when the deploys so far will have been paid for at the quota's rate.
    paid_at_us: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charge {
    pub is_deploy: bool,
    pub growth: Holdings,
    pub census: Option<Census>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    pub counted: Holdings,
    /// The book's `charged` from before the count began.
    pub charged: Holdings,
}

impl Book {
    pub(super) fn load(rows: &impl Rows, tenant: &Name) -> Result<Book, DiskError> {
        Ok(Key::of_tenant(Space::Book, tenant).get(rows)?.unwrap_or_default())
    }

    /// The hashes of all tenants that have one. None if they are too many.
    pub(crate) fn owners(rows: &impl Rows) -> Result<Option<BTreeSet<Hash>>, DiskError> {
        let all = Key::new(Space::Book);
        let books = rows.scan(&all.0, &all.end().0, LISTED_BOOKS_MAX)?;
        let hashes = books.iter().filter_map(|row| row.key[1..].first_chunk());
        let hashes = hashes.map(|hash| Hash(u64::from_be_bytes(*hash)));
        Ok((books.len() < LISTED_BOOKS_MAX).then(|| hashes.collect()))
    }

    pub(super) fn edit<T>(
        rows: &mut impl RowsMut,
        tenant: &Name,
        edit: impl FnOnce(&mut Book) -> T,
    ) -> Result<T, DiskError> {
        let before = Book::load(rows, tenant)?;
        let mut book = before.clone();
        let result = edit(&mut book);
        if book != before {
            Key::of_tenant(Space::Book, tenant).put(rows, &book)?;
        }
        Ok(result)
    }

    pub fn quota(&self, quota: Quota) -> Option<u64> {
        self.quotas.get(&quota).copied()
    }

    pub fn limits_holdings(&self) -> bool {
        self.quota(Quota::Services).or(self.quota(Quota::StorageBytes)).is_some()
    }

    /// None while that is not known.
    pub fn is_storage_full(&self) -> Option<bool> {
        let Some(quota) = self.quota(Quota::StorageBytes) else { return Some(false) };
        Some(self.held?.storage_bytes >= quota)
    }

    /// Returns whether any quota changed.
    pub(super) fn change_quotas(&mut self, changes: &QuotaChanges) -> bool {
        let before = self.quotas.clone();
        for (quota, limit) in changes {
            match limit {
                Some(limit) => self.quotas.insert(*quota, *limit),
                None => self.quotas.remove(quota),
            };
        }
        if self.quotas != before {
            (self.held, self.paid_at_us) = (None, 0);
        }
        self.quotas != before
    }

    /// What the tenant stores grew or shrank, other than by a charge.
    pub(super) fn grow(&mut self, bytes: i64) {
        if let Some(held) = &mut self.held {
            held.storage_bytes = held.storage_bytes.saturating_add_signed(bytes);
        }
    }

    pub(super) fn charge(&mut self, tenant: &Name, charge: &Charge, now: GroupTime) -> Verdict {
        if let Some(Census { counted, charged }) = charge.census {
            self.held = Some(counted.plus(self.charged.less(charged)));
        }
        let paid_at_us = match self.pay(tenant, charge.is_deploy, now.0 * 1000) {
            Ok(paid_at_us) => paid_at_us,
            Err(problem) => return Verdict::Rejected(problem),
        };
        if self.limits_holdings() && charge.growth != Holdings::default() {
            match (self.held.map(|held| self.excess(tenant, held, charge.growth)), charge.census) {
                (Some(None), _) => {}
                (Some(Some(problem)), Some(_)) => return Verdict::Rejected(problem),
                _ => return Verdict::Uncounted,
            }
        }
        self.held = self.held.map(|held| held.plus(charge.growth));
        (self.charged, self.paid_at_us) = (self.charged.plus(charge.growth), paid_at_us);
        Verdict::Done { created: false }
    }

    /// A tenant may be up to a minute in debt, so a minute's deploys may come at once.
    fn pay(&self, tenant: &Name, is_deploy: bool, now_us: u64) -> Result<u64, Problem> {
        let Some(rate) = self.quota(Quota::DeploysPerMinute).filter(|_| is_deploy) else {
            return Ok(self.paid_at_us);
        };
        let paid_at_us = MINUTE_US.checked_div(rate).map(|it| self.paid_at_us.max(now_us) + it);
        paid_at_us.filter(|at| *at <= now_us + MINUTE_US).ok_or_else(|| {
            let detail = format_args!("{tenant} has used its quota of {rate} deploys a minute");
            Code::QuotaExceeded.because(detail)
        })
    }

    /// What does not grow is never in excess, so a tenant over a lowered quota can still work.
    fn excess(&self, tenant: &Name, held: Holdings, growth: Holdings) -> Option<Problem> {
        let over = |quota, held: u64, growth: u64| {
            self.quota(quota).filter(|limit| growth > 0 && held.saturating_add(growth) > *limit)
        };
        let detail = match over(Quota::Services, held.services, growth.services) {
            Some(limit) => format!("{tenant} has reached its quota of {limit} services"),
            None => format!(
                "{tenant} stores {}, and {} more would pass its quota of {}; {ROOM_ADVICE}",
                Size(held.storage_bytes),
                Size(growth.storage_bytes),
                Size(over(Quota::StorageBytes, held.storage_bytes, growth.storage_bytes)?)
            ),
        };
        Some(Code::QuotaExceeded.because(detail))
    }
}
