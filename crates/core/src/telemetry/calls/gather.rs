//! Asking every node about its calls. A node is either in an answer once, or named as silent.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::api::NodeStatus;
use torpor_model::call::requests::Start;
use torpor_model::{Code, Generation, Instant};
use torpor_state::map::{ClusterMap, NodeId};
use torpor_state::planted::Bug;

use super::allowance::Allowance;
use super::history::settled_seconds;
use super::{Inquiry, Question, Report, Survey, Surveyed};
use crate::control::ControlReply;
use crate::event::{Effect, RequestId};
use crate::io::Io;
use crate::timed::Timed;
use crate::wire::TelemetryMessage;

/// A node that has not answered by then is named as silent.
const GATHER_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GatherMessage {
    Read(RequestId, Box<Inquiry>),
    Report(RequestId, Box<Report>),
    /// The tenant has used up its allowance at the sender.
    Refuse(RequestId),
}

#[derive(Default)]
pub(crate) struct Gathering {
    /// The last one that was looked at for removals.
    map: Option<Arc<ClusterMap>>,
    last_removal: Duration,
    allowance: Allowance,
    /// Each holds one of the driver's bounded seats for control requests. Their keys are drawn, so that a late
    /// report cannot reach another tenant's reader after a restart.
    readers: Timed<RequestId, Reader>,
}

struct Reader {
    id: RequestId,
    inquiry: Inquiry,
    /// Those that were asked and have yet to answer, and those that were not asked.
    awaited: BTreeSet<NodeId>,
    absent: BTreeSet<NodeId>,
    sum: Report,
}

fn unix(io: &Io) -> Duration {
    io.wall_clocks.read(io.config.node, io.now).unwrap_or_default()
}

fn send(to: NodeId, message: GatherMessage, io: &mut Io) {
    io.send_aside(to, TelemetryMessage::Calls(message));
}

impl Gathering {
    pub fn len(&self) -> usize {
        self.readers.len()
    }

    pub fn next_due(&self) -> Instant {
        self.readers.next_due()
    }

    pub fn request(
        &mut self,
        id: RequestId,
        mut question: Question,
        floor: Generation,
        io: &mut Io,
    ) {
        if let Question::Stats(_, selection) | Question::Requests(_, selection, _) = &mut question
            && let Some(Start::At(unix_ms) | Start::Made(unix_ms)) = selection.start
        {
            // A read does not wait for other clocks, and takes this node's own where they allow it.
            let own = unix(io);
            let present = io.present().map_or(own, |it| {
                let [earliest, latest] = [it.earliest_ms, it.latest_ms].map(Duration::from_millis);
                own.clamp(earliest, latest)
            });
            selection.age = present.saturating_sub(Duration::from_millis(unix_ms));
        }
        let floor = if io.planted(Bug::HeirSeesCalls) { Generation(0) } else { floor };
        let inquiry = Inquiry { question, floor, settled_seconds: settled_seconds(unix(io)) };
        let members = io.config.map.members.iter().map(|member| member.id);
        let (awaited, absent): (BTreeSet<_>, _) =
            members.partition(|node| io.peers.is_linked(*node, io.now));
        let key = RequestId(io.draw_for(id));
        for &node in &awaited {
            send(node, GatherMessage::Read(key, inquiry.clone().into()), io);
        }
        let reader = Reader { id, inquiry, awaited, absent, sum: Report::default() };
        self.readers.insert(key, io.now + GATHER_WAIT, reader);
    }

    pub fn receive(
        &mut self,
        from: NodeId,
        message: GatherMessage,
        status: NodeStatus,
        io: &mut Io,
    ) {
        match message {
            GatherMessage::Read(key, inquiry)
                if !self.allowance.take(&inquiry.question, io.now) =>
            {
                send(from, GatherMessage::Refuse(key), io);
            }
            GatherMessage::Read(key, inquiry) => {
                self.follow_map(io);
                let survey = Survey {
                    reader: (from, key),
                    inquiry: *inquiry,
                    status,
                    last_removal: self.last_removal,
                };
                io.effects.push(Effect::Survey(survey.into()));
            }
            GatherMessage::Refuse(key) => {
                let reply =
                    Err(Code::Overloaded.because("the tenant's calls are being read too often"));
                io.effects.extend(
                    self.readers.remove(key).map(|it| Effect::ControlReply { id: it.id, reply }),
                );
            }
            GatherMessage::Report(key, report) => {
                let Some(reader) = self.readers.get_mut(key) else { return };
                if reader.awaited.remove(&from) {
                    reader.sum.add(*report, &reader.inquiry.question);
                }
                if reader.awaited.is_empty() {
                    self.readers.remove(key).expect("just found").reply(io);
                }
            }
        }
    }

    pub fn surveyed(Surveyed { reader: (node, key), report }: Surveyed, io: &mut Io) {
        send(node, GatherMessage::Report(key, report), io);
    }

    pub fn poll(&mut self, io: &mut Io) {
        self.follow_map(io);
        while let Some((_, reader)) = self.readers.pop_due(io.now) {
            reader.reply(io);
        }
    }

    fn follow_map(&mut self, io: &Io) {
        let map = &io.config.map;
        let earlier = self.map.get_or_insert_with(|| map.clone());
        if !Arc::ptr_eq(earlier, map) {
            if earlier.members.iter().any(|member| map.member(member.id).is_none()) {
                self.last_removal = unix(io);
            }
            *earlier = map.clone();
        }
    }
}

impl Reader {
    fn reply(self, io: &mut Io) {
        let name = |node: &NodeId| io.config.map.member(*node).map(|member| member.name.clone());
        let silent = self.awaited.union(&self.absent).filter_map(name).collect();
        let reply = Ok(ControlReply::Calls(self.sum.into_answer(&self.inquiry, silent).into()));
        io.effects.push(Effect::ControlReply { id: self.id, reply });
    }
}
