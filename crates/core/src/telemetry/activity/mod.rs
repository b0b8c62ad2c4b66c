//! Recent traffic: kept by the node that answered it, and gathered from all nodes for a reader.
//!
//! Nothing is sent or stored while nobody reads. A node is either in a reply once, or named as silent. A step is
//! partial if some node has no history of its whole length, as after a restart, or if a member has been
//! removed since it began.

mod allowance;
mod history;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::activity::{
    Activity, NodeActivity, SLOT_SECONDS, Tally, TenantActivity, Traffic, Window,
};
use torpor_model::api::NodeStatus;
use torpor_model::{Code, Instant, Name};
use torpor_state::map::{ClusterMap, NodeId};

use self::allowance::Allowance;
use self::history::History;
use crate::control::ControlReply;
use crate::event::{Effect, RequestId};
use crate::io::Io;
use crate::timed::Timed;
use crate::wire::TelemetryMessage;

/// A node that has not answered by then is named as silent.
const GATHER_WAIT: Duration = Duration::from_secs(1);
/// By this long after its end, every node has been given a slot's traffic.
const SETTLING: Duration = Duration::from_secs(1);
const RECENT_SECONDS: u64 = 60;
const BUSIEST_MAX: usize = 10;
/// More than are shown, because a tenant's place in the cluster is not its place on each node.
const NODE_BUSIEST_MAX: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ActivityMessage {
    Read(RequestId, Question),
    Report(RequestId, Box<Report>),
    /// The tenant has used up its allowance at the sender.
    Refuse(RequestId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    tenant: Option<Name>,
    window: Window,
    /// Since the Unix epoch. The reader's clock sets it for all nodes, so that their steps agree. One
    /// whose clock is far from the reader's goes by its own.
    settled_seconds: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// One for each step, with whether it is partial.
    steps: Vec<(Tally, bool)>,
    nodes: Vec<NodeActivity>,
    busiest: Vec<TenantActivity>,
}

pub(crate) struct Activities {
    started: Instant,
    history: History,
    /// The last one that was looked at for removals.
    map: Option<Arc<ClusterMap>>,
    allowance: Allowance,
    /// Each holds one of the driver's bounded seats for control requests.
    readers: Timed<RequestId, Reader>,
}

struct Reader {
    question: Question,
    /// Those that were asked and have yet to answer, and those that were not asked.
    awaited: BTreeSet<NodeId>,
    absent: BTreeSet<NodeId>,
    sum: Report,
}

impl Question {
    /// When each step began, oldest first.
    fn starts(&self) -> impl Iterator<Item = u64> + use<> {
        let Window { step_seconds, points } = self.window;
        let end = self.settled_seconds / step_seconds;
        (1..=points).rev().map(move |back| end.saturating_sub(back) * step_seconds)
    }
}

impl Activities {
    pub fn new(started: Instant) -> Activities {
        let (history, map, allowance, readers) = Default::default();
        Activities { started, history, map, allowance, readers }
    }

    pub fn len(&self) -> usize {
        self.readers.len()
    }

    pub fn forget(&mut self, tenant: &Name) {
        self.history.forget(tenant);
    }

    pub fn next_due(&self) -> Instant {
        self.readers.next_due()
    }

    pub fn add(&mut self, start_seconds: u64, traffic: Traffic) {
        self.history.add(start_seconds, traffic);
    }

    fn follow_clock_and_map(&mut self, io: &Io) {
        let Some(unix) = io.wall_clocks.read(io.config.node, io.now) else { return };
        self.history.follow_clock(unix, io.now - self.started);
        let map = &io.config.map;
        let earlier = self.map.get_or_insert_with(|| map.clone());
        if !Arc::ptr_eq(earlier, map) {
            if earlier.members.iter().any(|member| map.member(member.id).is_none()) {
                self.history.lose_calls_until(unix);
            }
            *earlier = map.clone();
        }
    }

    pub fn request(&mut self, id: RequestId, tenant: Option<Name>, window: Window, io: &mut Io) {
        assert!(window.is_valid(), "the driver has checked it");
        let settled_seconds = settled_seconds(io).unwrap_or_default();
        let question = Question { tenant, window, settled_seconds };
        let members = io.config.map.members.iter().map(|member| member.id);
        let (awaited, absent): (BTreeSet<_>, _) =
            members.partition(|node| io.peers.is_linked(*node, io.now));
        for &node in &awaited {
            io.send_aside(
                node,
                TelemetryMessage::Activity(ActivityMessage::Read(id, question.clone())),
            );
        }
        let steps = question.starts().map(|_| Default::default()).collect();
        let sum = Report { steps, ..Report::default() };
        self.readers.insert(id, io.now + GATHER_WAIT, Reader { question, awaited, absent, sum });
    }

    pub fn receive(
        &mut self,
        from: NodeId,
        message: ActivityMessage,
        status: NodeStatus,
        io: &mut Io,
    ) {
        match message {
            ActivityMessage::Read(id, question) => {
                let allows = |tenant| self.allowance.take(tenant, question.window, io.now);
                let answer = match question.tenant.as_ref().is_none_or(allows) {
                    true => ActivityMessage::Report(id, self.report(question, status, io).into()),
                    false => ActivityMessage::Refuse(id),
                };
                io.send_aside(from, TelemetryMessage::Activity(answer));
            }
            ActivityMessage::Refuse(id) => {
                let reply = Err(Code::Overloaded.because("activity is being read too often"));
                io.effects
                    .extend(self.readers.remove(id).map(|_| Effect::ControlReply { id, reply }));
            }
            ActivityMessage::Report(id, report) => {
                let Some(reader) = self.readers.get_mut(id) else { return };
                if reader.awaited.remove(&from) {
                    reader.sum.add(*report);
                }
                if reader.awaited.is_empty() {
                    self.readers.remove(id).expect("just found").reply(id, io);
                }
            }
        }
    }

    pub fn poll(&mut self, io: &mut Io) {
        self.follow_clock_and_map(io);
        while let Some((id, reader)) = self.readers.pop_due(io.now) {
            reader.reply(id, io);
        }
    }

    fn report(&mut self, mut question: Question, status: NodeStatus, io: &Io) -> Report {
        let (now, step_seconds) = (io.now, question.window.step_seconds);
        self.follow_clock_and_map(io);
        let own = settled_seconds(io).unwrap_or(question.settled_seconds);
        let starts: Vec<_> = question.starts().collect();
        let theirs = question.settled_seconds;
        if own.abs_diff(theirs) > SLOT_SECONDS {
            question.settled_seconds = own;
        }
        let Question { tenant, settled_seconds, .. } = &question;
        let step = |start: u64| {
            let start = (start + settled_seconds).saturating_sub(theirs);
            self.history.sum(start..start + step_seconds, tenant.as_ref())
        };
        let steps = starts.into_iter().map(step).collect();
        if tenant.is_some() {
            return Report { steps, ..Report::default() };
        }
        let recent = settled_seconds.saturating_sub(RECENT_SECONDS)..*settled_seconds;
        let NodeStatus { name, cells, queued_calls, wanted_components, .. } = status;
        let node = NodeActivity {
            name,
            cells,
            queued_calls,
            wanted_components,
            uptime_seconds: (now - self.started).as_secs(),
            calls: self.history.sum(recent.clone(), None).0.calls,
        };
        let busiest = busiest(self.history.tenants(recent), NODE_BUSIEST_MAX);
        Report { steps, nodes: vec![node], busiest }
    }
}

/// The end of the last slot that has settled by this node's clock.
fn settled_seconds(io: &Io) -> Option<u64> {
    let unix = io.wall_clocks.read(io.config.node, io.now)?;
    Some(unix.saturating_sub(SETTLING).as_secs() / SLOT_SECONDS * SLOT_SECONDS)
}

impl Report {
    fn add(&mut self, other: Report) {
        for ((sum, partial), (tally, is_partial)) in self.steps.iter_mut().zip(other.steps) {
            sum.add(&tally);
            *partial |= is_partial;
        }
        self.nodes.extend(other.nodes);
        self.busiest.extend(other.busiest);
    }
}

impl Reader {
    fn reply(self, id: RequestId, io: &mut Io) {
        let Report { steps, mut nodes, busiest: tenants } = self.sum;
        let point = |((tally, partial), start): ((Tally, _), _)| tally.point(start, partial);
        let name = |node: &NodeId| io.config.map.member(*node).map(|member| member.name.clone());
        nodes.sort_by(|a, b| a.name.cmp(&b.name));
        let activity = Activity {
            points: steps.into_iter().zip(self.question.starts()).map(point).collect(),
            silent: self.awaited.union(&self.absent).filter_map(name).collect(),
            nodes,
            busiest: busiest(tenants.into_iter(), BUSIEST_MAX),
        };
        io.effects.push(Effect::ControlReply { id, reply: Ok(ControlReply::Activity(activity)) });
    }
}

/// Adds up each tenant's parts, and keeps those with the most calls.
fn busiest(parts: impl Iterator<Item = TenantActivity>, count: usize) -> Vec<TenantActivity> {
    let mut sums = BTreeMap::<Name, (u64, u64)>::new();
    for part in parts {
        let (calls, problems) = sums.entry(part.tenant).or_default();
        (*calls, *problems) = (*calls + part.calls, *problems + part.problems);
    }
    let whole = |(tenant, (calls, problems))| TenantActivity { tenant, calls, problems };
    let mut tenants: Vec<_> = sums.into_iter().map(whole).collect();
    tenants.sort_by_key(|tenant| Reverse(tenant.calls));
    tenants.truncate(count);
    tenants
}
