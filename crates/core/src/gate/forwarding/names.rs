//! Anybody can call any name. While many are invented, those that no holder has found count as one tenant.

use torpor_model::Name;

use crate::timed::NameTable;

/// Names are being invented while more than one result in this many finds no service.
const MISSING_PARTS: u8 = 4;
const LEAD_MAX: u8 = 32;
const FOUND_TENANTS_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Names {
    found: NameTable<Name, ()>,
    /// By how much those results lead the others.
    missing_lead: u8,
}

impl Names {
    /// None for the pool.
    pub fn account<'a>(&self, tenant: &'a Name) -> Option<&'a Name> {
        (self.missing_lead <= LEAD_MAX / 2 || self.found.contains_key(tenant)).then_some(tenant)
    }

    pub fn learn(&mut self, tenant: &Name, exists: bool) {
        let gain = if exists { 0 } else { MISSING_PARTS };
        self.missing_lead = (self.missing_lead + gain).saturating_sub(1).min(LEAD_MAX);
        if exists && self.found.len() < FOUND_TENANTS_MAX {
            self.found.insert(tenant.clone(), ());
        }
    }
}
