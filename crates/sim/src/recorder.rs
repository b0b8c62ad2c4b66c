//! A driver's side of a node's history of calls, and of its stored logs. Each record is a batch of its own.

use std::ops::RangeInclusive;
use std::time::Duration;

use torpor_core::event::Event;
use torpor_core::telemetry::calls::{Batch, Clock, History, Record, Survey};
use torpor_core::telemetry::stored::{StoredLogs, Task, add_lines};
use torpor_logs::{Bounds, Buffer, LogStore, Opening};
use torpor_model::call::requests::Origin;
use torpor_model::logs::CallOutput;
use torpor_model::{Generation, MachineTime, Name, ServiceId, WallInterval};
use torpor_state::map::NodeId;

use crate::dice::ms;
use crate::world::World;

/// Small enough for scenarios with much traffic to fill them.
const HISTORY_BYTES: usize = 512 << 10;
const SEGMENT_BYTES: u64 = 128 << 10;
const BOUNDS: Bounds = Bounds { bytes: 512 << 10, keep: Duration::from_secs(24 * 3600) };
/// A buffer is emptied once it has this much, and before each read.
const BUFFERED_BYTES: u64 = 16 << 10;
const BUFFER_BYTES_MAX: usize = 1 << 20;

pub struct Recorder {
    history: History,
    logs: StoredLogs,
    lines: Buffer,
    calls: Buffer,
    present: Option<WallInterval>,
}

impl Recorder {
    fn append(&mut self, unix: Duration) {
        for (log, buffer) in
            [(&mut self.logs.lines, &mut self.lines), (&mut self.logs.calls, &mut self.calls)]
        {
            log.append(buffer.take(), unix.as_micros() as u64).expect("the folder has room");
        }
        while self.logs.step(BOUNDS, unix, self.present).expect("the folder has room") {}
    }

    fn append_if_due(&mut self, unix: Duration) {
        if self.lines.bytes() + self.calls.bytes() > BUFFERED_BYTES {
            self.append(unix);
        }
    }
}

impl World {
    pub fn open_recorder(&self, node: NodeId, is_disk_lost: bool) -> Recorder {
        let Clock { now, unix } = self.both_clocks(node);
        let [lines, calls] = self.machines[node].disk.contents().logs.each_ref().map(|folder| {
            let (key, unix_us) = (Some(crate::clients::SECRET_KEY), unix.as_micros() as u64);
            // Its processes only ever crash.
            let closed_at = (self.machines[node].starts == 0 && !is_disk_lost).then_some(0);
            let opening = Opening { key, segment_bytes: SEGMENT_BYTES, unix_us, closed_at };
            LogStore::open(Box::new(folder.share()), opening)
        });
        let name = format!("n{}", node.0).parse().expect("it is a label");
        Recorder {
            history: History::new(name, now, HISTORY_BYTES),
            logs: StoredLogs { lines, calls },
            lines: Buffer::new(BUFFER_BYTES_MAX),
            calls: Buffer::new(BUFFER_BYTES_MAX),
            present: None,
        }
    }

    pub fn note_present(&mut self, node: NodeId, present: Option<WallInterval>) {
        self.process(node).recorder.present = present;
    }

    pub fn record_call(&mut self, node: NodeId, service: ServiceId, record: Record) {
        if record.begun.origin == Origin::Job {
            self.note_attempt(node, &service, record.detail.as_deref());
        }
        let (mut batch, clocks) = (Batch::default(), self.both_clocks(node));
        batch.add(Some(service), record);
        let recorder = &mut self.process(node).recorder;
        for (service, entry) in recorder.history.add(batch, clocks) {
            recorder.calls.add(&service, entry);
        }
        recorder.append_if_due(clocks.unix);
    }

    pub fn record_cpu(&mut self, node: NodeId, ran: Vec<((ServiceId, Generation), u64)>) {
        let clocks = self.both_clocks(node);
        self.process(node).recorder.history.add(Batch::of_cpu(ran, clocks.now), clocks);
    }

    pub fn record_output(&mut self, node: NodeId, output: &CallOutput) {
        let (unix, recorder) = (self.both_clocks(node).unix, &mut self.process(node).recorder);
        add_lines(&mut recorder.lines, output, unix);
        recorder.append_if_due(unix);
    }

    pub fn survey_calls(&mut self, node: NodeId, survey: Box<Survey>) {
        if survey.wants_records() {
            return self.use_logs(node, Task::ReadRecords(survey));
        }
        let clocks = self.both_clocks(node);
        let surveyed = self.process(node).recorder.history.survey(&survey, clocks);
        self.tell(node, Event::Surveyed(surveyed));
    }

    pub fn forget_calls(&mut self, node: NodeId, tenant: Name, up_to: Generation) {
        self.process(node).recorder.history.forget(&tenant, up_to);
        self.use_logs(node, Task::Forget(tenant, up_to));
    }

    pub fn doubt_calls(&mut self, node: NodeId, span: RangeInclusive<MachineTime>) {
        let [from, to] = [span.start(), span.end()].map(|it| self.both_clocks(node).unix_at(it.0));
        self.process(node).recorder.history.doubt(span);
        self.use_logs(node, Task::Doubt(from, to));
    }

    pub fn use_logs(&mut self, node: NodeId, task: Task) {
        let (unix, recorder) = (self.both_clocks(node).unix, &mut self.process(node).recorder);
        recorder.append(unix);
        if let Some(event) = recorder.logs.carry_out(task, unix) {
            self.tell(node, event);
        }
    }

    fn both_clocks(&self, node: NodeId) -> Clock {
        Clock { now: self.clock(node), unix: ms(self.machines[node].clock.unix_ms(self.now)) }
    }
}
