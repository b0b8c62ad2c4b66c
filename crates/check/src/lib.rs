//! Judges whether a history of requests and answers kept Torpor's promises.
//!
//! The checkers know what clients saw and which faults were injected, and nothing of the
//! protocols, so the same ones judge the simulator and real clusters. They report only what no
//! correct cluster could have done, and one history always gives the same verdict.

mod answers;
mod catalog;
mod changes;
pub mod channels;
mod deadlines;
mod delays;
mod faults;
#[cfg(test)]
mod fixtures;
mod freshness;
pub mod history;
mod key_value;
mod known_issue;
mod outcomes;
mod releases;
mod runs;
mod schedules;
mod service;
mod stale_results;
mod verdict;

use std::time::Duration;

use catalog::Catalog;
pub use delays::{Delay, Delays};
use faults::Faults;
use history::Record;
pub use known_issue::expect_failure;
pub use verdict::{Excused, Rule, Verdict, Violation};

/// What the observer knows about the cluster, and about its own precision.
#[derive(Clone, Copy, Debug)]
pub struct Rules {
    /// The longest that a route lease can last on the observer's clock, drift included.
    pub lease: Duration,
    /// The shortest that an outcome is kept on the observer's clock, drift included.
    pub key_retention: Duration,
    /// The shortest that a deleted service's data is kept on the observer's clock.
    pub keep_deleted: Duration,
    /// The most that the way to a healthy entry and back can add to what the observer measures.
    pub allowance: Duration,
}

impl Default for Rules {
    /// For a cluster with the default settings, seen with no delay.
    fn default() -> Self {
        Rules {
            lease: Duration::from_millis(2100),
            key_retention: Duration::from_secs(3500),
            keep_deleted: Duration::from_secs(29 * 24 * 3600),
            allowance: Duration::ZERO,
        }
    }
}

/// Runs every checker. The records may come in any order.
pub fn check(history: &[Record], rules: &Rules) -> Verdict {
    check_delayed(history, &Delays::new(), rules)
}

/// The same for an observer that held some calls up itself.
pub fn check_delayed(history: &[Record], delays: &Delays, rules: &Rules) -> Verdict {
    let mut verdict = Verdict::default();
    let faults = Faults::new(history);
    let runs_recorded =
        history.iter().any(|record| matches!(record, Record::Run(_) | Record::FiringRun(_)));
    for (id, service) in service::split(history) {
        let findings = &mut verdict.about(id);
        let catalog = Catalog::new(&service);
        answers::check(&service, findings);
        changes::check(&service, &catalog, findings);
        freshness::check(&service, &catalog, findings);
        outcomes::check(&service, rules, findings);
        stale_results::check(&service, &faults, delays, rules, findings);
        schedules::check(&service, &catalog, rules, runs_recorded, findings);
        key_value::check(&service, &catalog, &faults, rules, findings);
        if runs_recorded {
            releases::check(&service, &catalog.releases, findings);
            runs::check(&service, &catalog, &faults, rules, findings);
        }
        deadlines::check(&service, &faults, delays, rules, findings);
    }
    verdict
}
