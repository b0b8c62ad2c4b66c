//! How tenants share the gate's rate, max-min: those with the most calls are cut first, all to the same share.

use std::collections::BTreeMap;

use torpor_model::Name;

use crate::timed::NameTable;

/// Names are being invented once one result in this many finds no service.
const MISSING_PARTS: u32 = 4;
/// Chance alone seldom admits this many times the calls that are shared out.
const OVERDRAFT: f64 = 1.2;
const FOUND_TENANTS_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Shares {
    /// The calls that one tenant may make in a tick. It may be below one.
    share: f64,
    /// The calls that all may still make in this tick. The share is only as good as the last tick was like this one.
    left: f64,
    /// Of all tenants, in this tick.
    calls: u32,
    /// Each tenant's calls in the last tick and in this one, so a tick's calls bound it.
    offered: BTreeMap<Option<Name>, [u32; 2]>,
    names: Names,
}

/// Anybody can call any name. While many are invented, those that no holder has found count as one tenant.
#[derive(Default)]
struct Names {
    found: NameTable<Name, ()>,
    /// In this tick.
    results: u32,
    missing: u32,
    are_invented: bool,
}

impl Names {
    fn account(&self, tenant: &Name) -> Option<Name> {
        (!self.are_invented || self.found.contains_key(tenant)).then(|| tenant.clone())
    }
}

impl Shares {
    /// Counts a tenant's new calls, and returns the part of its calls that its share covers.
    pub fn offer(&mut self, tenant: &Name, calls: u32) -> f64 {
        self.calls += calls;
        let tenants = self.offered.len() as u32;
        let [earlier, lately] = self.offered.entry(self.names.account(tenant)).or_default();
        *lately += calls;
        match u32::max(*earlier, *lately) {
            0 => 1.0,
            _ if self.left <= 0.0 && *lately >= self.calls / (2 * tenants.max(1)) => 0.0,
            offered => self.share / f64::from(offered),
        }
    }

    /// The calls of all tenants in this tick.
    pub fn offered(&self) -> u32 {
        self.calls
    }

    pub fn spend(&mut self) {
        self.left -= 1.0;
    }

    pub fn learn(&mut self, tenant: &Name, exists: bool) {
        let names = &mut self.names;
        (names.results, names.missing) = (names.results + 1, names.missing + u32::from(!exists));
        if exists && names.found.len() < FOUND_TENANTS_MAX {
            names.found.insert(tenant.clone(), ());
        }
    }

    /// Ends a tick, and finds the share at which its calls would have come to `calls`.
    pub fn share_out(&mut self, calls: f64) {
        let Names { results, missing, are_invented, .. } = &mut self.names;
        *are_invented = std::mem::take(missing) * MISSING_PARTS > std::mem::take(results);
        for (tenant, [_, lately]) in std::mem::take(&mut self.offered) {
            if lately > 0 {
                let account = tenant.and_then(|it| self.names.account(&it));
                self.offered.entry(account).or_default()[0] += lately;
            }
        }
        let mut counts: Vec<u32> = self.offered.values().map(|counts| counts[0]).collect();
        counts.sort_unstable();
        let mut left = calls;
        (self.share, self.left, self.calls) = (left, OVERDRAFT * calls, 0);
        for (lighter, count) in counts.iter().enumerate() {
            self.share = left / (counts.len() - lighter) as f64;
            if f64::from(*count) > self.share {
                break;
            }
            left -= f64::from(*count);
        }
    }
}
