//! How much of a node's history tenants may have summed up in a second.
//!
//! One thread makes all sums, so without this one tenant's reads could hold up those of all others.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::activity::KEPT_SECONDS;
use torpor_model::{Instant, Name};

use super::Question;

/// Costs are in seconds of history. This is of a read itself, and so bounds `spent`.
const READ_COST: u64 = 60;
const TENANT_COST_MAX: u64 = 4 * (KEPT_SECONDS + READ_COST);
const COST_MAX: u64 = 8 * TENANT_COST_MAX;

#[derive(Default)]
pub(super) struct Allowance {
    renewed_by: Instant,
    spent: BTreeMap<Name, u64>,
    total: u64,
}

impl Allowance {
    pub fn take(&mut self, question: &Question, now: Instant) -> bool {
        let Some(tenant) = question.tenant() else { return true };
        if now >= self.renewed_by {
            *self = Allowance { renewed_by: now + Duration::from_secs(1), ..Allowance::default() };
        }
        let cost = READ_COST
            + match question {
                Question::Activity(_, window) => window.step_seconds * window.points,
                // A service's older counts are kept by the minute.
                Question::Stats(_, selection) => selection.age.as_secs() / 12,
                Question::Requests(.., filter) => filter.limit as u64,
            };
        let spent = self.spent.get(tenant).unwrap_or(&0) + cost;
        let fits = spent <= TENANT_COST_MAX && self.total + cost <= COST_MAX;
        if fits {
            self.spent.insert(tenant.clone(), spent);
            self.total += cost;
        }
        fits
    }
}
