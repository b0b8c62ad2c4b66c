//! Guests' output: [stored](super::stored) by the node that ran them, and gathered from all nodes for a reader.
//!
//! Printing sends nothing between nodes. A reader's cursor holds its place on each node, so following a log
//! repeats no line, and skips none without telling of a gap.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_logs::Query;
use torpor_model::logs::{
    CallOutput, Cursor, Gap, GapCause, LINE_BYTES_MAX, LogLine, LogPage, Position,
};
use torpor_model::{Code, Generation, Instant, Name};
use torpor_state::map::NodeId;

use super::stored::Printed;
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
    Read(RequestId, Query, Start),
    Lines(RequestId, Excerpt),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    pub(super) number: u64,
    pub(super) unix_us: u64,
    pub(super) generation: Generation,
    pub(super) printed: Printed,
}

/// One node's part of a page, as in [`torpor_logs::Excerpt`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    pub(super) lines: Vec<Line>,
    pub(super) boot: u32,
    pub(super) number: u64,
    pub(super) gap: Option<GapCause>,
    pub(super) has_more: bool,
}

/// A read as a driver gets it.
#[derive(Debug)]
pub struct LineRead {
    pub(super) reader: (NodeId, RequestId),
    pub(super) boot: u32,
    pub(super) query: Query,
    pub(super) from: Start,
}

#[derive(Debug)]
pub struct LinesRead {
    pub(super) reader: (NodeId, RequestId),
    pub(super) excerpt: Excerpt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    Latest,
    Oldest,
    After(Position),
}

#[derive(Default)]
pub(crate) struct Logs {
    /// Their keys are drawn, so that a late excerpt cannot reach another tenant's reader after a restart.
    readers: Shared<RequestId, Reader>,
}

struct Reader {
    id: RequestId,
    tenant: Name,
    /// It wants the last lines, unless it has a cursor or a time to start from.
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
    /// Lines were left out, and those of the page are whole only up to this time.
    whole_until_us: Option<u64>,
    /// The same for the last lines, which are whole only from this time.
    whole_from_us: Option<u64>,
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
        io.effects.push(Effect::Printed(output.into()));
    }

    pub fn request(&mut self, id: RequestId, query: Query, after: Option<Cursor>, io: &mut Io) {
        if !self.readers.has_room(&query.service.tenant, READERS_MAX) {
            let reply = Err(Code::Overloaded.because("this node has too many readers of logs"));
            return io.effects.push(Effect::ControlReply { id, reply });
        }
        let (wants_last, next) = (after.is_none() && query.times.0 == 0, after.unwrap_or_default());
        let unanswered: BTreeSet<_> = io.config.map.members.iter().map(|it| it.id).collect();
        let (key, mut absent) = (RequestId(io.draw_for(id)), 0);
        for &node in &unanswered {
            let unread = if wants_last { Start::Latest } else { Start::Oldest };
            let from = next.0.get(&node.0.into()).copied().map_or(unread, Start::After);
            match io.peers.is_linked(node, io.now) {
                true => send(node, LogMessage::Read(key, query.clone(), from), io),
                false => absent += 1,
            }
        }
        let reader = Reader {
            next,
            unanswered,
            absent,
            ..Reader::new(id, query.service.tenant, wants_last, query.limit)
        };
        self.readers.insert(key, io.now + GATHER_WAIT, reader);
    }

    pub fn receive(&mut self, node: NodeId, message: LogMessage, io: &mut Io) {
        match message {
            LogMessage::Read(key, query, from) => {
                let boot = io.config.incarnation.0 as u32;
                io.effects.push(Effect::ReadLines(
                    LineRead { reader: (node, key), boot, query, from }.into(),
                ));
            }
            LogMessage::Lines(key, excerpt) => {
                let Some(reader) = self.readers.get_mut(key) else { return };
                reader.merge(node, excerpt);
                if reader.unanswered.len() == reader.absent {
                    self.readers.remove(key).expect("just found").reply(io);
                }
            }
        }
    }

    pub fn read(LinesRead { reader: (node, key), excerpt }: LinesRead, io: &mut Io) {
        send(node, LogMessage::Lines(key, excerpt), io);
    }

    pub fn poll(&mut self, io: &mut Io) {
        while let Some((_, reader)) = self.readers.pop_due(io.now) {
            reader.reply(io);
        }
    }
}

fn send(to: NodeId, message: LogMessage, io: &mut Io) {
    io.send_aside(to, TelemetryMessage::Logs(message));
}

impl Reader {
    fn new(id: RequestId, tenant: Name, wants_last: bool, limit: usize) -> Reader {
        let (next, unanswered, absent, lines, gaps) = Default::default();
        Reader {
            id,
            tenant,
            wants_last,
            limit,
            next,
            unanswered,
            absent,
            lines,
            gaps,
            whole_until_us: None,
            whole_from_us: None,
        }
    }

    fn merge(&mut self, node: NodeId, excerpt: Excerpt) {
        let Excerpt { lines, boot: incarnation, number, gap, has_more } = excerpt;
        if !self.unanswered.remove(&node) {
            return;
        }
        self.gaps.extend(gap.map(|cause| (node, cause)));
        if !self.wants_last && (has_more || self.lines.len() + lines.len() > self.limit) {
            let last_us = lines.iter().map(|it| it.unix_us).max().filter(|_| has_more);
            self.whole_until_us =
                self.whole_until_us.into_iter().chain([last_us.unwrap_or(u64::MAX)]).min();
        }
        if self.wants_last && has_more {
            self.whole_from_us = self.whole_from_us.max(lines.iter().map(|it| it.unix_us).min());
        }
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
            self.lines.retain(|(.., line)| Some(line.unix_us) >= self.whole_from_us);
        }
    }

    fn reply(mut self, io: &mut Io) {
        let map = &io.config.map;
        let name = |node: NodeId| {
            let member = map.member(node).or_else(|| map.removed.iter().find(|it| it.id == node));
            member.map(|member| member.name.clone())
        };
        let is_cut_short = self.whole_from_us.is_some() && self.lines.len() < self.limit;
        let mut items = Vec::new();
        for (node, incarnation, line) in self.lines {
            let Line { number, unix_us, generation, printed } = line;
            let Printed { call_id, activation, trace_id, stream, text } = printed;
            if self.whole_until_us.is_some_and(|it| unix_us > it) {
                break;
            }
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
        let (next, more) = (self.next, self.whole_until_us.is_some() || is_cut_short);
        let reply = Ok(ControlReply::Logs(LogPage { items, gaps, next, more, silent }));
        io.effects.push(Effect::ControlReply { id: self.id, reply });
    }
}

#[cfg(test)]
mod tests {
    use torpor_model::activation::ActivationId;
    use torpor_model::call::CallIds;
    use torpor_model::logs::Stream;

    use super::*;

    /// The times on a page of three lines, if two nodes printed at these.
    fn page(wants_last: bool, printed: [&[u64]; 2]) -> Vec<u64> {
        cut_page(wants_last, printed, None)
    }

    /// The same, if the excerpt of the node that is `cut` had no room for more.
    fn cut_page(wants_last: bool, printed: [&[u64]; 2], cut: Option<NodeId>) -> Vec<u64> {
        let nodes = [NodeId(1), NodeId(2)];
        let mut reader = Reader::new(RequestId(0), "t".parse().unwrap(), wants_last, 3);
        reader.unanswered = nodes.into();
        for (node, times) in nodes.into_iter().zip(printed) {
            let (call_id, activation) = (CallIds::default().own, ActivationId(1));
            let printed = Printed {
                call_id,
                activation,
                trace_id: None,
                stream: Stream::Stdout,
                text: String::new(),
            };
            let line = |(number, unix_us): (u64, &u64)| Line {
                number,
                unix_us: *unix_us,
                generation: Generation(1),
                printed: printed.clone(),
            };
            let lines = (1..).zip(times).map(line).collect();
            let has_more = cut == Some(node);
            reader.merge(node, Excerpt { lines, boot: 0, number: 0, gap: None, has_more });
        }
        reader.lines.iter().map(|(.., line)| line.unix_us).collect()
    }

    #[test]
    fn no_earlier_lines_take_the_place_of_those_that_a_node_has_left_out() {
        assert_eq!(cut_page(true, [&[7], &[1, 2, 8]], Some(NodeId(1))), [7, 8]);
        assert_eq!(cut_page(true, [&[1, 2, 8], &[7]], Some(NodeId(2))), [7, 8]);
    }

    #[test]
    fn a_clock_that_was_ahead_dates_no_later_line_and_hides_none() {
        assert_eq!(page(true, [&[900, 1, 3], &[2, 4, 5]]), [3, 4, 5]);
        assert_eq!(page(false, [&[1, 900, 3], &[2]]), [1, 2, 900]);
    }
}
