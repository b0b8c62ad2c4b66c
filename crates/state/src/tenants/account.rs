//! A tenant's quotas, and what has been charged against them. A tenant with none has no account.
//!
//! Services lie in many shards, so the account holds an estimate. Each change adds its growth before it
//! is made, and nodes report what else is added or freed. Reports are rounded and late, so a change is
//! not admitted to room that only a report has freed. When no other room is left, somebody counts the
//! shards, and that census replaces the estimate.
//!
//! A census may or may not have counted the growth that was under way while it ran. The estimate
//! includes such growth, but as *doubted*: no call is refused for it, and the next census settles it.
//!
//! A restore, or a recovery of any shard, makes the estimate *outdated*, and so does a change of quotas.
//! It then admits no change. Calls still go by it, as no census can end while a shard is down.
//! A census that began before a recovery, or before the quota on storage, is not taken after it.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::tenant::{Holdings, Quota, QuotaChanges, Quotas};
use torpor_model::{Code, Name, Problem, Size};

use super::Verdict;
use crate::legacy::Rules;
use crate::limit::ROOM_ADVICE;
use crate::map::{Hash, RecoveryEpoch};
use crate::rows::{self, DiskError, Key, Rows, RowsMut, Space};
use crate::timing::{CONTROL_TIMEOUT, max_elapsed};
use crate::{GroupTime, Terms};

const MINUTE_US: u64 = 60_000_000;
/// A leader of more accounts than this keeps no list of them.
pub const LISTED_ACCOUNTS_MAX: usize = 16_384;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaAccount {
    pub quotas: Quotas,
    /// None until the first census.
    pub held: Option<Holdings>,
    /// All growth that was ever charged or reported. It shows what a census may have missed while it ran.
    pub charged: Holdings,
    /// On the group's clock: when the deploys so far will have been paid for at the quota's rate.
    paid_at_us: u64,
    /// The last three are stored only up to the last that is not the default, as earlier versions lacked them.
    since: SinceCensus,
    currency: Currency,
    /// How often the quota on storage was lifted.
    liftings: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Currency {
    /// The last recovery epoch that the account was told of.
    recovery_epoch: RecoveryEpoch,
    is_outdated: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct SinceCensus {
    /// Counts the tenant's censuses, from 1.
    number: u64,
    at: GroupTime,
    /// What reports have taken off the estimate.
    freed_bytes: u64,
    /// What the estimate may include twice.
    doubted_bytes: u64,
}

/// How much more a tenant stores after some changes that were not charged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Growth {
    pub bytes: i64,
    /// Counted from their lowest point. No census among them has missed more.
    pub bytes_max: u64,
    /// Of the oldest that freed anything, when the report was sent.
    pub freed_age: Duration,
    /// The same, of the oldest that added anything.
    pub added_age: Duration,
    /// The number of a census that had ended before that one began, or 0.
    pub after_census: u64,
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
    /// The account's `charged` from before the count began, less what was then reserved.
    pub charged: Holdings,
}

/// A census counts only if the account still has the one that it began with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CensusBasis {
    recovery_epoch: RecoveryEpoch,
    /// Without a quota on storage, `charged` does not show what a census has missed of it.
    /// So this is zero without one, and otherwise rises with each lifting.
    storage_quota: u64,
}

impl QuotaAccount {
    pub(super) fn load(rows: &impl Rows, tenant: &Name) -> Result<QuotaAccount, DiskError> {
        let stored = rows.get(&Key::of_tenant(Space::QuotaAccount, tenant).0)?.unwrap_or_default();
        let rest = &mut &stored[..];
        let (quotas, held, charged, paid_at_us) = rows::take_or_default(rest)?;
        let (since, currency) = (rows::take_or_default(rest)?, rows::take_or_default(rest)?);
        let liftings = rows::take_or_default(rest)?;
        Ok(QuotaAccount { quotas, held, charged, paid_at_us, since, currency, liftings })
    }

    /// The hashes of all tenants that have one. None if they are too many.
    pub(crate) fn owners(rows: &impl Rows) -> Result<Option<BTreeSet<Hash>>, DiskError> {
        let all = Key::new(Space::QuotaAccount);
        let accounts = rows.scan(&all.0, &all.end().0, LISTED_ACCOUNTS_MAX)?;
        let hashes = accounts.iter().filter_map(|row| row.key[1..].first_chunk());
        let hashes = hashes.map(|hash| Hash(u64::from_be_bytes(*hash)));
        Ok((accounts.len() < LISTED_ACCOUNTS_MAX).then(|| hashes.collect()))
    }

    pub(super) fn edit<T>(
        rows: &mut impl RowsMut,
        tenant: &Name,
        edit: impl FnOnce(&mut QuotaAccount) -> T,
    ) -> Result<T, DiskError> {
        let before = QuotaAccount::load(rows, tenant)?;
        let mut account = before.clone();
        let result = edit(&mut account);
        let key = Key::of_tenant(Space::QuotaAccount, tenant);
        let released = (&account.quotas, account.held, account.charged, account.paid_at_us);
        match account.since == SinceCensus::default() {
            _ if account == before => {}
            _ if account.liftings > 0 => key.put(rows, &account)?,
            _ if account.currency != Currency::default() => {
                key.put(rows, &(released, account.since, account.currency))?
            }
            true => key.put(rows, &released)?,
            false => key.put(rows, &(released, account.since))?,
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
        Some(self.held?.storage_bytes.saturating_sub(self.since.doubted_bytes) >= quota)
    }

    /// Whether storage is full unless growth was counted twice.
    pub fn is_in_doubt(&self) -> bool {
        let is_full = |(held, quota): (Holdings, u64)| held.storage_bytes >= quota;
        self.is_storage_full() == Some(false)
            && self.held.zip(self.quota(Quota::StorageBytes)).is_some_and(is_full)
    }

    /// The number of the last census, or 0.
    pub fn last_census(&self) -> u64 {
        self.since.number
    }

    pub fn census_basis(&self) -> CensusBasis {
        let storage_quota = self.quota(Quota::StorageBytes).map_or(0, |_| 1 + self.liftings);
        CensusBasis { recovery_epoch: self.currency.recovery_epoch, storage_quota }
    }

    /// Whether only a census can show that storage is not full.
    pub fn needs_census(&self, recovery_epoch: RecoveryEpoch) -> bool {
        let is_full = |quota| self.held_max().is_none_or(|held| held.storage_bytes >= quota);
        let is_unknown = self.is_inherited() || self.has_missed(recovery_epoch);
        self.quota(Quota::StorageBytes).is_some_and(|it| is_full(it) || is_unknown)
    }

    /// Whether no census of this build is behind the estimate. Earlier ones left much out.
    fn is_inherited(&self) -> bool {
        self.since.number == 0
    }

    /// Whether it has yet to be told of the restore or recovery that began `recovery_epoch`.
    pub fn has_missed(&self, recovery_epoch: RecoveryEpoch) -> bool {
        self.limits_holdings() && self.currency.recovery_epoch != recovery_epoch
    }

    pub(super) fn enter(&mut self, recovery_epoch: RecoveryEpoch) {
        if self.has_missed(recovery_epoch) {
            self.currency = Currency { recovery_epoch, is_outdated: true };
        }
    }

    /// None where only a census can tell.
    fn held_max(&self) -> Option<Holdings> {
        let held = self.held.filter(|_| !self.currency.is_outdated)?;
        Some(held.plus(Holdings { services: 0, storage_bytes: self.since.freed_bytes }))
    }

    /// Returns whether any quota changed.
    pub(super) fn change_quotas(
        &mut self,
        changes: &QuotaChanges,
        rules: Rules,
        terms: Option<&Terms>,
    ) -> bool {
        let before = self.quotas.clone();
        for (quota, limit) in changes {
            match limit {
                Some(limit) => self.quotas.insert(*quota, *limit),
                None => self.quotas.remove(quota),
            };
        }
        if self.quotas != before {
            // Without a quota on storage, the estimate has not followed it.
            let is_kept = rules == Rules::Current && before.contains_key(&Quota::StorageBytes);
            (self.held, self.paid_at_us) = (self.held.filter(|_| is_kept), 0);
            match (is_kept, self.quota(Quota::StorageBytes)) {
                _ if terms.is_none() => {}
                (true, None) => self.liftings += 1,
                // Until a census can end, calls go by what is reported from now on.
                (false, Some(_)) => {
                    (self.held, self.since.doubted_bytes) = (Some(Holdings::default()), 0);
                }
                _ => {}
            }
            self.currency.is_outdated = self.held.is_some();
        }
        self.quotas != before
    }

    /// What the tenant stores grew or shrank, other than by a charge.
    pub(super) fn grow(&mut self, bytes: i64) {
        if let Some(held) = &mut self.held {
            held.storage_bytes = held.storage_bytes.saturating_add_signed(bytes);
        }
    }

    /// What was freed before the last census is not taken off again. A report that was long on its way
    /// seems newer, but what it frees counts toward the next census.
    pub(super) fn report(&mut self, growth: Growth, now: GroupTime) {
        let added = Holdings { services: 0, storage_bytes: growth.bytes_max };
        if self.quota(Quota::StorageBytes).is_some() {
            self.charged = self.charged.plus(added);
        }
        let Some(held) = self.held else { return };
        let census_age = Duration::from_millis(now.0.saturating_sub(self.since.at.0));
        let is_news = census_age > growth.freed_age;
        let bytes = if is_news { growth.bytes } else { growth.bytes_max as i64 };
        // A leader drops a report that has been on its way for longer.
        let may_be_counted = growth.after_census != self.since.number
            && census_age <= max_elapsed(growth.added_age + CONTROL_TIMEOUT);
        self.since.doubted_bytes += if may_be_counted { bytes.max(0) as u64 } else { 0 };
        self.since.freed_bytes += bytes.min(0).unsigned_abs().min(held.storage_bytes);
        self.grow(bytes);
    }

    /// As [`QuotaAccount::charge`], but takes only the census.
    pub(super) fn check(&mut self, tenant: &Name, charge: &Charge, now: GroupTime) -> Verdict {
        self.take_census(charge.census, now, Rules::Current);
        self.clone().charge(tenant, charge, now, Rules::Current)
    }

    /// As [`QuotaAccount::charge`], but only a census can give it the last `unreported_bytes` of storage.
    pub(super) fn reserve(
        &mut self,
        tenant: &Name,
        charge: &Charge,
        unreported_bytes: u64,
        now: GroupTime,
    ) -> Verdict {
        let unreported = Holdings { services: 0, storage_bytes: unreported_bytes };
        let excess = |held: Holdings| self.excess(tenant, held.plus(unreported), charge.growth);
        if charge.census.is_none() && self.held_max().and_then(excess).is_some() {
            return Verdict::Uncounted;
        }
        self.charge(tenant, charge, now, Rules::Current)
    }

    fn take_census(&mut self, census: Option<Census>, at: GroupTime, rules: Rules) {
        let Some(Census { counted, charged }) = census else { return };
        let meanwhile = self.charged.less(charged);
        (self.held, self.currency.is_outdated) = (Some(counted.plus(meanwhile)), false);
        if rules == Rules::Current {
            let (number, doubted_bytes) = (self.since.number + 1, meanwhile.storage_bytes);
            self.since = SinceCensus { number, at, freed_bytes: 0, doubted_bytes };
        }
    }

    pub(super) fn charge(
        &mut self,
        tenant: &Name,
        charge: &Charge,
        now: GroupTime,
        rules: Rules,
    ) -> Verdict {
        self.take_census(charge.census, now, rules);
        let held_max = self.held_max().filter(|_| rules != Rules::Current || !self.is_inherited());
        let paid_at_us = match self.pay(tenant, charge.is_deploy, now.0 * 1000) {
            Ok(paid_at_us) => paid_at_us,
            Err(problem) => return Verdict::Rejected(problem),
        };
        if self.limits_holdings() && charge.growth != Holdings::default() {
            let excess = |held| self.excess(tenant, held, charge.growth);
            match (held_max.map(excess), charge.census) {
                (Some(None), _) => {}
                // Changes under way make the difference. They may fail, or be counted twice.
                (_, Some(census))
                    if rules == Rules::Current && excess(census.counted).is_none() =>
                {
                    return Verdict::Uncounted;
                }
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

    pub(super) fn refund_deploy(&mut self) {
        let price = self.quota(Quota::DeploysPerMinute).and_then(|it| MINUTE_US.checked_div(it));
        self.paid_at_us = self.paid_at_us.saturating_sub(price.unwrap_or(0));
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
