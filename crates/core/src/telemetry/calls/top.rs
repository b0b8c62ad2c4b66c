//! Ranking tenants or services over all nodes, in two rounds.
//!
//! A call's CPU is counted where it ran, and the call itself where it entered. So the first round only finds candidates,
//! which are high on some node. The second asks every node about those, and gives whole sums.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use torpor_model::Name;
use torpor_model::top::{Measure, RANKED_MAX, Ranked};

pub(super) const NODE_CANDIDATES_MAX: usize = 2 * RANKED_MAX;

/// A tenant, or one of its services.
pub(super) type Subject = (Name, Option<Name>);
/// By the number of each measure.
pub(super) type Figures = [u64; Measure::ALL.len()];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopQuestion {
    /// Only this one's.
    pub tenant: Option<Name>,
    pub of_services: bool,
    pub by: Measure,
    pub seconds: u64,
    /// Empty in the first round.
    pub among: Vec<Subject>,
}

/// Adds up those that come twice, and leaves out those with nothing.
pub(super) fn highest(
    parts: Vec<(Subject, Figures)>,
    by: Measure,
    limit: usize,
) -> Vec<(Subject, Figures)> {
    let mut sums = BTreeMap::<Subject, Figures>::new();
    for (subject, figures) in parts.into_iter().filter(|it| it.1 != Figures::default()) {
        sums.entry(subject).or_default().iter_mut().zip(figures).for_each(|(sum, it)| *sum += it);
    }
    let mut ranked = Vec::from_iter(sums);
    ranked.sort_by_key(|(_, figures)| Reverse((figures[by as usize], *figures)));
    ranked.truncate(limit);
    ranked
}

pub(super) fn show(
    ((tenant, service), [cpu_us, calls, failed, refused]): (Subject, Figures),
) -> Ranked {
    Ranked { tenant, service, cpu_us, calls, failed, refused }
}
