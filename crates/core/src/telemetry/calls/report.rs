//! What a reader asks, what each node reports, and how the reports add up to an answer.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_logs::Found;
use torpor_model::activity::{
    Activity, FailingService, FailingTenant, NodeActivity, Tally, TenantActivity, Unsuccessful,
    Window,
};
use torpor_model::api::NodeStatus;
use torpor_model::call::requests::{
    Place, RecordFilter, RequestRecord, Requests, RevisionStats, Selection, Stats, StatusStats,
};
use torpor_model::logs::Gap;
use torpor_model::top::Top;
use torpor_model::{Generation, Name, ServiceId};
use torpor_state::map::NodeId;

use super::record::Kind;
use super::top::{Figures, NODE_CANDIDATES_MAX, Subject, TopQuestion, highest, show};
use crate::event::RequestId;

const RANKED_MAX: usize = 10;
/// More than are shown, because a place in the cluster is not a place on each node.
pub(super) const NODE_RANKED_MAX: usize = 64;
/// Beyond it, the counts of the oldest generations are left out.
const KINDS_MAX: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// Of one tenant, or of all. The window is valid.
    Activity(Option<Name>, Window),
    Stats(ServiceId, Selection),
    Requests(ServiceId, Selection, RecordFilter),
    Top(TopQuestion),
}

/// The answer to a question of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum Answer {
    Activity(Activity),
    Stats(Stats),
    Requests(Requests),
    Top(Top),
}

/// A question as each node gets it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inquiry {
    pub(in crate::telemetry) question: Question,
    /// The generations up to this were those of a tenant that has been deleted.
    pub(in crate::telemetry) floor: Generation,
    /// Since the Unix epoch. The reader's clock sets it for all nodes, so that their steps agree. One
    /// whose clock is far from the reader's goes by its own.
    pub(super) settled_seconds: u64,
}

/// An inquiry as a driver gets it, with what only the core knows.
#[derive(Debug)]
pub struct Survey {
    pub(in crate::telemetry) reader: (NodeId, RequestId),
    pub(in crate::telemetry) inquiry: Inquiry,
    pub(in crate::telemetry) status: NodeStatus,
    /// Since the Unix epoch. The calls that a removed member counted are in nobody's history.
    pub(super) last_removal: Duration,
}

#[derive(Debug)]
pub struct Surveyed {
    pub(in crate::telemetry) reader: (NodeId, RequestId),
    pub(in crate::telemetry) report: Box<Report>,
}

/// Of one node, or of several. Each question fills in only its own fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Each with whether it is partial.
    pub(super) steps: Vec<(Tally, bool)>,
    pub(super) nodes: Vec<NodeActivity>,
    /// Calls, problems and successes.
    pub(super) busiest: Vec<(Name, [u64; 3])>,
    /// Each with its calls that did not succeed, and the failures among those.
    pub(super) failing_tenants: Vec<(Name, [u64; 2])>,
    pub(super) failing_services: Vec<(ServiceId, [u64; 2])>,

    pub(super) kinds: BTreeMap<Kind, Tally>,
    pub(super) top: Vec<(Subject, Figures)>,
    pub(super) partial: bool,

    /// Newest first. Those before `complete_from` may have been left out.
    pub(super) records: Vec<(Place, RequestRecord)>,
    pub(super) complete_from: Option<Place>,
    /// Each with the last time that it concerns.
    pub(super) gaps: Vec<(Gap, u64)>,
}

impl Question {
    pub fn tenant(&self) -> Option<&Name> {
        match self {
            Question::Activity(tenant, _) | Question::Top(TopQuestion { tenant, .. }) => {
                tenant.as_ref()
            }
            Question::Stats(service, _) | Question::Requests(service, ..) => Some(&service.tenant),
        }
    }
}

impl Survey {
    /// Then the stored log answers it, and not the history.
    pub fn wants_records(&self) -> bool {
        matches!(self.inquiry.question, Question::Requests(..))
    }
}

impl Inquiry {
    /// When each step of the window began, oldest first.
    pub(super) fn starts(
        &self,
        Window { step_seconds, points, .. }: Window,
    ) -> impl Iterator<Item = u64> + use<> {
        let end = self.settled_seconds / step_seconds;
        (1..=points).rev().map(move |back| end.saturating_sub(back) * step_seconds)
    }
}

impl Report {
    pub(in crate::telemetry) fn of_records(found: Found<RequestRecord>, node: &Name) -> Report {
        let last_gap = found.gaps.into_iter().max_by_key(|it| it.1);
        Report {
            records: found.items.into_iter().map(|(at, record)| (Place(at), record)).collect(),
            complete_from: found.complete_from.map(Place),
            gaps: Vec::from_iter(
                last_gap.map(|(cause, at)| (Gap { node: node.clone(), cause }, at)),
            ),
            ..Report::default()
        }
    }

    fn into_requests(mut self, silent: Vec<Name>) -> Requests {
        let next = self.complete_from;
        self.records.retain(|(place, _)| Some(*place) >= next);
        let mut items = Vec::from_iter(self.records.into_iter().map(|(_, record)| record));
        items.sort_by_key(|record| Reverse(record.unix_us));
        self.gaps.retain(|(_, last_us)| next.is_none_or(|it| *last_us >= it.0.0));
        self.gaps.sort_by(|a, b| a.0.node.cmp(&b.0.node));
        Requests { items, next, gaps: self.gaps.into_iter().map(|it| it.0).collect(), silent }
    }

    pub(super) fn count(&mut self, kind: Kind, tally: &Tally) {
        self.kinds.entry(kind).or_default().add(tally);
        if self.kinds.len() > KINDS_MAX {
            self.kinds.pop_first();
            self.partial = true;
        }
    }

    pub(super) fn add(&mut self, other: Report, question: &Question) {
        match question {
            Question::Activity(..) => {
                self.steps.resize(self.steps.len().max(other.steps.len()), Default::default());
                for ((sum, partial), (tally, is_partial)) in self.steps.iter_mut().zip(other.steps)
                {
                    sum.add(&tally);
                    *partial |= is_partial;
                }
                self.nodes.extend(other.nodes);
                self.busiest.extend(other.busiest);
                self.failing_tenants.extend(other.failing_tenants);
                self.failing_services.extend(other.failing_services);
            }
            Question::Top(_) => {
                self.top.extend(other.top);
                self.partial |= other.partial;
            }
            Question::Stats(..) => {
                other.kinds.iter().for_each(|(kind, tally)| self.count(*kind, tally));
                self.partial |= other.partial;
            }
            Question::Requests(.., filter) => {
                self.records.extend(other.records);
                self.records.sort_by_key(|(place, _)| Reverse(*place));
                self.gaps.extend(other.gaps);
                let last = self.records.get(filter.limit).map(|_| self.records[filter.limit - 1].0);
                self.complete_from = self.complete_from.max(other.complete_from).max(last);
                self.records.truncate(filter.limit);
            }
        }
    }

    pub(super) fn into_answer(mut self, inquiry: &Inquiry, silent: Vec<Name>) -> Answer {
        match inquiry.question {
            Question::Activity(_, window) => {
                self.steps.resize(window.points as usize, Default::default());
                self.nodes.sort_by(|a, b| a.name.cmp(&b.name));
                Answer::Activity(self.into_activity(inquiry.starts(window), silent))
            }
            Question::Stats(_, ref selection) => Answer::Stats(self.into_stats(selection, silent)),
            Question::Top(ref question) => {
                let items = highest(self.top, question.by, NODE_CANDIDATES_MAX)
                    .into_iter()
                    .map(show)
                    .collect();
                Answer::Top(Top { items, partial: self.partial || !silent.is_empty(), silent })
            }
            Question::Requests(..) => Answer::Requests(self.into_requests(silent)),
        }
    }

    fn into_activity(self, starts: impl Iterator<Item = u64>, silent: Vec<Name>) -> Activity {
        let point = |((tally, partial), start): ((Tally, _), _)| tally.point(start, partial);
        let busy = |(tenant, [calls, problems, succeeded]): (_, [_; 3])| TenantActivity {
            tenant,
            calls,
            problems,
            succeeded,
        };
        let calls = |[all, failed]: [u64; 2]| Unsuccessful {
            failed,
            unserved: all.saturating_sub(failed).try_into().ok(),
        };
        let tenant = |(tenant, counts)| FailingTenant { tenant, calls: calls(counts) };
        let service = |(service, counts)| FailingService { service, calls: calls(counts) };
        Activity {
            points: self.steps.into_iter().zip(starts).map(point).collect(),
            silent,
            nodes: self.nodes,
            busiest: rank_sums(self.busiest).map(busy).collect(),
            failing_tenants: rank_sums(self.failing_tenants).map(tenant).collect(),
            failing_services: rank_sums(self.failing_services).map(service).collect(),
        }
    }

    fn into_stats(self, selection: &Selection, silent: Vec<Name>) -> Stats {
        let sum =
            |rows: &[(Kind, Tally)]| Tally::sum(rows.iter().map(|(_, tally)| tally)).summary();
        let status = |(kind, tally): &(Kind, Tally)| StatusStats {
            status: kind.status,
            code: kind.code,
            all: tally.summary(),
        };
        let revision = |rows: &[(Kind, Tally)]| RevisionStats {
            generation: rows[0].0.generation,
            revision: rows[0].0.side.map(|side| side.revision),
            canary: rows[0].0.side.is_some_and(|side| side.canary),
            all: sum(rows),
            statuses: rows.iter().map(status).collect(),
        };
        let in_doubt = self.kinds.iter().filter(|(kind, _)| kind.is_in_doubt(selection));
        let in_doubt: u64 = in_doubt.map(|(_, tally)| tally.calls).sum();
        let rows = Vec::from_iter(self.kinds.into_iter().filter(|(kind, _)| kind.is_in(selection)));
        let certain = rows.iter().filter(|(kind, _)| !kind.is_in_doubt(selection));
        let mut worst = Tally::sum(certain.map(|(_, tally)| tally));
        worst.add_hung(in_doubt);
        let by_revision =
            rows.chunk_by(|(a, _), (b, _)| (a.generation, a.side) == (b.generation, b.side));
        let partial = self.partial || !silent.is_empty();
        Stats {
            all: sum(&rows),
            revisions: by_revision.rev().map(revision).collect(),
            silent,
            partial,
            at_worst: (in_doubt > 0).then(|| worst.summary()),
        }
    }
}

/// Those with the highest counts above zero, highest first.
pub(super) fn rank<K: Ord, const N: usize>(
    all: impl Iterator<Item = (K, [u64; N])>,
    limit: usize,
) -> Vec<(K, [u64; N])> {
    let mut ranked: Vec<_> = all.filter(|(_, counts)| *counts != [0; N]).collect();
    ranked.sort_unstable_by(|a, b| b.1.cmp(&a.1).then_with(|| a.0.cmp(&b.0)));
    ranked.truncate(limit);
    ranked
}

fn rank_sums<K: Ord, const N: usize>(
    parts: Vec<(K, [u64; N])>,
) -> impl Iterator<Item = (K, [u64; N])> {
    let mut sums = BTreeMap::new();
    for (key, counts) in parts {
        sums.entry(key)
            .or_insert([0; N])
            .iter_mut()
            .zip(counts)
            .for_each(|(sum, count)| *sum += count);
    }
    rank(sums.into_iter(), RANKED_MAX).into_iter()
}
