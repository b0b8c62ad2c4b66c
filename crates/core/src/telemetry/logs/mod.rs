//! Guests' output: kept by the node that ran them, and gathered from all nodes for a reader.
//!
//! Printing sends nothing between nodes and writes nothing to disk. A reader's cursor holds its place
//! on each node, so following a log repeats no line, and skips none without telling of a gap.

mod kept;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::logs::{
    CallOutput, Cursor, Gap, GapCause, LINE_BYTES_MAX, LogLine, LogPage, Position,
};
use torpor_model::{Code, Generation, Instant, Name, ServiceId};
use torpor_state::map::NodeId;

use self::kept::{Excerpt, Kept, Line, Packed};
use crate::control::ControlReply;
use crate::event::{Effect, RequestId};
use crate::io::Io;
use crate::shares::{OfTenant, Shared};
use crate::wire::TelemetryMessage;

/// A node that has not answered by then is named as silent.
const GATHER_WAIT: Duration = Duration::from_secs(1);
/// Tenants share them.
const READERS_MAX: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogMessage {
    /// The generations up to `floor` were those of a tenant that has been deleted.
    Read {
        id: RequestId,
        service: ServiceId,
        floor: Generation,
        from: Start,
        limit: usize,
    },
    Lines {
        id: RequestId,
        incarnation: u32,
        excerpt: Excerpt,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    Latest,
    Oldest,
    After(Position),
}

#[derive(Default)]
pub(crate) struct Logs {
    kept: Kept,
    /// That of the program which began them, if it was not this one.
    boot: Option<u32>,
    readers: Shared<RequestId, Reader>,
}

/// What one program leaves to the next, in which a reader's cursor stays good. It passes between releases as JSON.
#[derive(Serialize, Deserialize)]
pub struct PassedLogs {
    boot: u32,
    kept: Packed,
}

struct Reader {
    tenant: Name,
    /// Without a cursor it wants the last lines, and with one the first.
    wants_last: bool,
    limit: usize,
    next: Cursor,
    unanswered: BTreeSet<NodeId>,
    /// Those of them that are not waited for.
    absent: usize,
    /// The lines that may be on the page, each with its node and incarnation. They are by time, as far as that
    /// keeps each node's in their order.
    lines: Vec<(NodeId, u32, Line)>,
    gaps: BTreeMap<NodeId, GapCause>,
}

impl OfTenant for Reader {
    fn tenant(&self) -> &Name {
        &self.tenant
    }
}

impl Logs {
    pub fn len(&self) -> usize {
        self.readers.len()
    }

    pub fn next_due(&self) -> Instant {
        self.readers.next_due()
    }

    pub fn add(&mut self, mut output: CallOutput, io: &mut Io) {
        for (_, text) in &mut output.output.lines {
            text.truncate(text.floor_char_boundary(LINE_BYTES_MAX));
        }
        let unix = io.wall_clocks.read(io.config.node, io.now).unwrap_or_default();
        self.kept.add(output.clone(), unix.as_micros() as u64, io.config.bounds.guest_log_bytes);
        io.effects.push(Effect::Printed(output.into()));
    }

    pub fn pass_on(self, io: &Io) -> PassedLogs {
        PassedLogs { boot: self.boot(io), kept: self.kept.pack() }
    }

    pub fn resume(&mut self, PassedLogs { boot, kept }: PassedLogs) {
        (self.boot, self.kept) = (Some(boot), Kept::unpack(kept));
    }

    fn boot(&self, io: &Io) -> u32 {
        self.boot.unwrap_or(io.config.incarnation.0 as u32)
    }

    pub fn forget(&mut self, tenant: &Name, up_to: Generation) {
        self.kept.forget(tenant, up_to);
    }

    pub fn request(
        &mut self,
        id: RequestId,
        (service, floor): (ServiceId, Generation),
        after: Option<Cursor>,
        limit: usize,
        io: &mut Io,
    ) {
        if !self.readers.has_room(&service.tenant, READERS_MAX) {
            let reply = Err(Code::Overloaded.because("this node has too many readers of logs"));
            return io.effects.push(Effect::ControlReply { id, reply });
        }
        let (wants_last, next) = (after.is_none(), after.unwrap_or_default());
        let unanswered: BTreeSet<_> = io.config.map.members.iter().map(|it| it.id).collect();
        let mut absent = 0;
        for &node in &unanswered {
            let unread = if wants_last { Start::Latest } else { Start::Oldest };
            let from = next.0.get(&node.0.into()).copied().map_or(unread, Start::After);
            match io.peers.is_linked(node, io.now) {
                true => send(
                    node,
                    LogMessage::Read { id, service: service.clone(), floor, from, limit },
                    io,
                ),
                false => absent += 1,
            }
        }
        let (tenant, lines, gaps) = (service.tenant, Vec::new(), BTreeMap::new());
        let reader = Reader { tenant, wants_last, limit, next, unanswered, absent, lines, gaps };
        self.readers.insert(id, io.now + GATHER_WAIT, reader);
    }

    pub fn receive(&mut self, node: NodeId, message: LogMessage, io: &mut Io) {
        match message {
            LogMessage::Read { id, service, floor, from, limit } => {
                self.forget(&service.tenant, floor);
                let incarnation = self.boot(io);
                let after = match from {
                    Start::Latest => None,
                    Start::After(position) if position.boot == incarnation => Some(position.number),
                    Start::After(_) | Start::Oldest => Some(0),
                };
                let mut excerpt = self.kept.read(&service, after, limit);
                if matches!(from, Start::After(position) if position.boot != incarnation) {
                    excerpt.gap.get_or_insert(GapCause::Restart);
                }
                send(node, LogMessage::Lines { id, incarnation, excerpt }, io);
            }
            LogMessage::Lines { id, incarnation, excerpt } => {
                let Some(reader) = self.readers.get_mut(id) else { return };
                reader.merge(node, incarnation, excerpt);
                if reader.unanswered.len() == reader.absent {
                    self.readers.remove(id).expect("just found").reply(id, io);
                }
            }
        }
    }

    pub fn poll(&mut self, io: &mut Io) {
        while let Some((id, reader)) = self.readers.pop_due(io.now) {
            reader.reply(id, io);
        }
    }
}

fn send(to: NodeId, message: LogMessage, io: &mut Io) {
    io.send_aside(to, TelemetryMessage::Logs(message));
}

impl Reader {
    fn merge(&mut self, node: NodeId, incarnation: u32, Excerpt { lines, number, gap }: Excerpt) {
        if !self.unanswered.remove(&node) {
            return;
        }
        self.gaps.extend(gap.map(|cause| (node, cause)));
        self.next.0.insert(node.0.into(), Position { boot: incarnation, number });
        let mut lists = [
            std::mem::take(&mut self.lines),
            lines.into_iter().map(|it| (node, incarnation, it)).collect(),
        ];
        // Each list is taken from its end, and the page fills from the side that the reader wants.
        if !self.wants_last {
            lists.iter_mut().for_each(|list| list.reverse());
        }
        while self.lines.len() < self.limit {
            let ends = lists.iter_mut().filter_map(|list| {
                Some((list.last().map(|(node, _, line)| (line.unix_us, *node))?, list))
            });
            let next = match self.wants_last {
                true => ends.max_by_key(|(end, _)| *end),
                false => ends.min_by_key(|(end, _)| *end),
            };
            let Some((_, list)) = next else { break };
            self.lines.extend(list.pop());
        }
        if self.wants_last {
            self.lines.reverse();
        }
    }

    fn reply(mut self, id: RequestId, io: &mut Io) {
        let map = &io.config.map;
        let name = |node: NodeId| {
            let member = map.member(node).or_else(|| map.removed.iter().find(|it| it.id == node));
            member.map(|member| member.name.clone())
        };
        let mut items = Vec::new();
        for (node, incarnation, line) in self.lines {
            let Line { number, unix_us, generation, call_id, activation, trace_id, stream, text } =
                line;
            // All lines are behind the reader of the last page already, also those that fell off its start.
            if !self.wants_last {
                self.next.0.insert(node.0.into(), Position { boot: incarnation, number });
            }
            let line = |node| LogLine {
                unix_us,
                node,
                generation,
                call_id,
                activation,
                trace_id,
                stream,
                text,
            };
            items.extend(name(node).map(line));
        }
        for member in &map.removed {
            if self.next.0.remove(&member.id.0.into()).is_some() {
                self.gaps.insert(member.id, GapCause::Removed);
            }
        }
        let silent = self.unanswered.into_iter().filter_map(name).collect();
        let gap = |(node, cause)| Some(Gap { node: name(node)?, cause });
        let gaps = self.gaps.into_iter().filter_map(gap).collect();
        let reply = Ok(ControlReply::Logs(LogPage { items, gaps, next: self.next, silent }));
        io.effects.push(Effect::ControlReply { id, reply });
    }
}

#[cfg(test)]
mod tests {
    use torpor_model::Generation;
    use torpor_model::activation::ActivationId;
    use torpor_model::logs::{Output, Stream};

    use super::*;

    /// The times on a page of three lines, if two nodes printed at these.
    fn page(wants_last: bool, printed: [&[u64]; 2]) -> Vec<u64> {
        let service = ServiceId { tenant: "t".parse().unwrap(), service: "s".parse().unwrap() };
        let (tenant, nodes) = (service.tenant.clone(), [NodeId(1), NodeId(2)]);
        let (next, unanswered, lines) = (Cursor::default(), nodes.into(), Vec::new());
        let mut reader = Reader {
            tenant,
            wants_last,
            limit: 3,
            next,
            unanswered,
            absent: 0,
            lines,
            gaps: [].into(),
        };
        for (node, times) in nodes.into_iter().zip(printed) {
            let mut kept = Kept::default();
            for unix_us in times {
                let output = Output {
                    service: service.clone(),
                    generation: Generation(1),
                    activation: ActivationId(1),
                    trace_id: None,
                    lines: vec![(Stream::Stdout, String::new())],
                };
                kept.add(CallOutput { ids: Default::default(), output }, *unix_us, usize::MAX);
            }
            reader.merge(node, 0, kept.read(&service, (!wants_last).then_some(0), 3));
        }
        reader.lines.iter().map(|(.., line)| line.unix_us).collect()
    }

    #[test]
    fn a_clock_that_was_ahead_dates_no_later_line_and_hides_none() {
        assert_eq!(page(true, [&[900, 1, 3], &[2, 4, 5]]), [3, 4, 5]);
        assert_eq!(page(false, [&[1, 900, 3], &[2]]), [1, 2, 900]);
    }
}
