//! Guests' lines and records of calls on a node's disk. A driver keeps them, away from the core's turn.
//!
//! Each kind has a log of its own, so that neither pushes the other out. Payloads are positional, and outlast releases.

use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_logs::{Bounds, Buffer, Entry, LogStore, Query, Span};
use torpor_model::activation::ActivationId;
use torpor_model::call::CallUid;
use torpor_model::call::requests::RequestRecord;
use torpor_model::logs::{CallOutput, Stream, TraceId};
use torpor_model::{Generation, Name, WallInterval};

use super::calls::{Clock, Kind, Question, Record, Report, Survey, Surveyed};
use super::logs::{Excerpt, Line, LineRead, LinesRead, Start};
use crate::event::Event;

pub struct StoredLogs {
    pub lines: LogStore,
    pub calls: LogStore,
}

/// What a driver does with them, once it has appended all that waits.
#[derive(Debug)]
pub enum Task {
    ReadLines(Box<LineRead>),
    /// One whose question is for records.
    ReadRecords(Box<Survey>),
    Forget(Name, Generation),
    /// The machine's clock may have been behind between these times since the Unix epoch.
    Doubt(Duration, Duration),
}

/// A line, less what its entry says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Printed {
    pub(super) call_id: CallUid,
    pub(super) activation: ActivationId,
    pub(super) trace_id: Option<TraceId>,
    pub(super) stream: Stream,
    pub(super) text: String,
}

fn micros(span: Duration) -> u64 {
    span.as_micros().try_into().unwrap_or(u64::MAX)
}

fn entry(payload: &impl Serialize, unix_us: u64, owner: Generation) -> Entry {
    let payload = postcard::to_stdvec(payload).expect("it has no unsized list");
    let payload = payload.into_boxed_slice().into();
    Entry { number: 0, unix_us, owner, guessed_unix_us: None, payload }
}

/// Returns how many lines found no room.
pub fn add_lines(
    buffer: &mut Buffer,
    CallOutput { ids, output }: &CallOutput,
    unix: Duration,
) -> usize {
    let entries = output.lines.iter().map(|(stream, text)| {
        let (call_id, activation, trace_id) = (ids.own, output.activation, output.trace_id);
        let line = Printed { call_id, activation, trace_id, stream: *stream, text: text.clone() };
        entry(&line, micros(unix), output.generation)
    });
    entries.map(|it| usize::from(!buffer.add(&output.service, it))).sum()
}

/// It is dated by the call's end.
pub(super) fn entry_of_record(
    record: &Record,
    owner: Generation,
    node: &Name,
    clock: Clock,
) -> Entry {
    let shown = record.show(node, clock);
    let guessed_unix_us = record.is_guessed().then_some(shown.unix_us);
    Entry { guessed_unix_us, ..entry(&shown, shown.unix_us + shown.total_us, owner) }
}

impl Task {
    /// Whose turn it takes.
    pub fn reader(&self) -> Option<&Name> {
        match self {
            Task::ReadLines(read) => Some(&read.query.service.tenant),
            Task::ReadRecords(survey) => survey.inquiry.question.tenant(),
            Task::Forget(..) | Task::Doubt(..) => None,
        }
    }
}

impl StoredLogs {
    pub fn carry_out(&mut self, task: Task, unix: Duration) -> Option<Event> {
        match task {
            Task::ReadLines(read) => return Some(Event::LinesRead(self.read_lines(*read).into())),
            Task::ReadRecords(survey) => {
                return Some(Event::Surveyed(self.read_records(&survey, unix)));
            }
            Task::Forget(tenant, up_to) => {
                self.lines.forget(&tenant, up_to);
                self.calls.forget(&tenant, up_to);
            }
            // The two clocks were read a moment apart.
            Task::Doubt(from, to) => {
                self.calls.doubt(Span(micros(from).saturating_sub(1000), micros(to) + 1000))
            }
        }
        None
    }

    /// One step of each log's upkeep. Returns whether there may be another. A failure is told only once neither log
    /// can go on, so that one does not hold up the other.
    pub fn step(
        &mut self,
        bounds: Bounds,
        unix: Duration,
        present: Option<WallInterval>,
    ) -> io::Result<bool> {
        let half = Bounds { bytes: bounds.bytes / 2, ..bounds };
        let StoredLogs { lines, calls } = self;
        if lines.step(half, micros(unix), present) | calls.step(half, micros(unix), present) {
            return Ok(true);
        }
        lines.take_failure().or(calls.take_failure()).map_or(Ok(false), Err)
    }

    fn read_lines(&mut self, LineRead { reader, boot, query, from }: LineRead) -> LinesRead {
        let torpor_logs::Excerpt { entries, number, gap, has_more } = match from {
            Start::Latest => self.lines.read_last(&query),
            Start::Oldest => self.lines.read_after(&query, 0, false),
            Start::After(it) => self.lines.read_after(&query, it.number, it.boot != boot),
        };
        let lines =
            entries.into_iter().filter_map(|Entry { number, unix_us, owner, payload, .. }| {
                Some(Line {
                    number,
                    unix_us,
                    generation: owner,
                    printed: postcard::from_bytes(&payload).ok()?,
                })
            });
        LinesRead {
            reader,
            excerpt: Excerpt { lines: lines.collect(), boot, number, gap, has_more },
        }
    }

    fn read_records(&mut self, survey: &Survey, unix: Duration) -> Surveyed {
        let Question::Requests(service, selection, filter) = &survey.inquiry.question else {
            unreachable!("a history answers the others")
        };
        let until_us = filter.until_unix_ms.map_or(u64::MAX, |it| it.saturating_mul(1000));
        let times = Span(micros(unix.saturating_sub(selection.age)), until_us);
        let query = Query {
            service: service.clone(),
            floor: survey.inquiry.floor,
            times,
            limit: filter.limit,
        };
        let found = self.calls.search(&query, filter.before.map(|it| it.0), |entry| {
            postcard::from_bytes(&entry.payload).ok().filter(|it: &RequestRecord| {
                Kind::of(it).is_in(selection)
                    && Duration::from_micros(it.total_us) >= filter.total_min
                    && filter.id.is_none_or(|id| id == it.id)
            })
        });
        Surveyed {
            reader: survey.reader,
            report: Report::of_records(found, &survey.status.name).into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use torpor_logs::{MemoryFolder, Opening};
    use torpor_model::ServiceId;
    use torpor_model::call::requests::Origin;

    use super::*;

    #[test]
    fn a_log_that_cannot_be_written_does_not_keep_the_other_from_shrinking() {
        let folders = [(); 2].map(|()| MemoryFolder::default());
        folders[1].set_room(Some(0));
        let [lines, calls] = folders.map(|folder| {
            let opening = Opening { key: None, segment_bytes: 400, unix_us: 0, closed_at: Some(0) };
            LogStore::open(Box::new(folder), opening)
        });
        let (mut logs, keep) = (StoredLogs { lines, calls }, Duration::from_secs(60));
        for bytes in [u64::MAX, u64::MAX, 0] {
            let (mut buffer, service) = (Buffer::new(1 << 20), ServiceId::from_host("s.t.d", "d"));
            buffer.add(&service.unwrap(), entry(&"line", 0, Generation(1)));
            logs.lines.append(buffer, 0).unwrap();
            while logs.step(Bounds { bytes, keep }, Duration::ZERO, None).is_ok_and(|it| it) {}
            assert_eq!(logs.lines.bytes() > 0, bytes > 0);
        }
    }

    /// A change of either type would hide all that nodes have stored.
    #[test]
    fn payloads_of_format_1_are_read_whole() {
        fn read<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> T {
            let (value, rest) = postcard::take_from_bytes(bytes).unwrap();
            assert_eq!(rest, []);
            value
        }
        let line: Printed = read(b"call--id\x02\x00\x01\x02hi");
        assert_eq!(
            (line.activation, line.stream, &*line.text),
            (ActivationId(2), Stream::Stderr, "hi")
        );
        let record: RequestRecord =
            read(b"call--id\x02\x02n1\x02\x00\x00\x03GET\x01/\x03\x01\x00\x00\x00\x00\x01\x04\x00\x00\x05\x06\x07\x08\x09");
        let RequestRecord { origin, status, generation, total_us, parts, .. } = record;
        assert_eq!((origin, status, generation), (Origin::Schedule, 3, Some(Generation(4))));
        assert_eq!((total_us, parts.queue_us, parts.host_us), (5, 6, 9));
    }
}
