//! How much of a node's history tenants may have summed up in a second.
//!
//! One thread makes all sums, so without this one tenant's reads could hold up those of all others.
//! A tenant always leaves as much as it has spent, so there is room for whoever reads less.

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
                Question::Activity(_, window) => {
                    (window.step_seconds * window.points).max(window.failing_seconds / 12)
                }
                // A service's older counts are kept by the minute.
                Question::Stats(_, selection) => selection.age.as_secs() / 12,
                Question::Top(question) => question.seconds / 12,
                Question::Requests(.., filter) => filter.limit as u64,
            };
        let spent = self.spent.get(tenant).unwrap_or(&0) + cost;
        let fits = spent <= TENANT_COST_MAX.min(COST_MAX.saturating_sub(self.total + cost));
        if fits {
            self.spent.insert(tenant.clone(), spent);
            self.total += cost;
        }
        fits
    }
}

#[cfg(test)]
mod tests {
    use torpor_model::ServiceId;
    use torpor_model::activity::Window;
    use torpor_model::call::requests::Selection;

    use super::*;

    #[test]
    fn tenants_that_read_all_they_can_leave_room_for_a_modest_one() {
        for crowd in [12, 50, 1000] {
            let mut allowance = Allowance::default();
            for points in [[120; 50], [10; 50]].concat() {
                for number in 0..crowd {
                    let window = Window::new(30, points);
                    let hour = Question::Activity(format!("t{number}").parse().ok(), window);
                    allowance.take(&hour, Instant(0));
                }
            }
            let service = ServiceId::from_host("shop.modest.d", "d").unwrap();
            let recent = Selection { age: Duration::from_secs(300), ..Selection::default() };
            let stats = Question::Stats(service, recent);
            assert!((0..2).all(|_| allowance.take(&stats, Instant(0))), "beside {crowd}");
        }
    }
}
