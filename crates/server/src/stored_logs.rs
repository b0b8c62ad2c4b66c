//! Keeps guests' lines and records of calls on the node's disk, on a thread of its own.
//!
//! Writers add to buffers, which the thread empties a few times a second, when one fills, and before each read. Readers take turns by
//! tenant. The thread's own work on the disk is paced, and the logs shrink as the disk fills.

mod config;
mod folder;
mod last_stop;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Context;
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use torpor_cell::{Heap, now};
use torpor_core::telemetry::stored::{StoredLogs, Task, add_lines};
use torpor_fair::FairQueue;
use torpor_logs::{Bounds, Buffer, Entry, LogStore, Opening};
use torpor_model::logs::CallOutput;
use torpor_model::secret::SecretKey;
use torpor_model::{Instant, Name, ServiceId, WallInterval};

pub use self::config::LogsConfig;
use self::folder::DiskFolder;
use self::last_stop::Ends;
pub(crate) use self::last_stop::note_first_start;
use crate::driver::Inputs;
use crate::metrics::Reading;
use crate::recorder::clock;

const FOLDER: &str = "logs";
const SEGMENT_BYTES: u64 = 4 << 20;
/// The logs take at most this part of the disk's room, counting their own.
const ROOM_PARTS: u64 = 16;
/// A crash loses what has waited in the buffers.
const APPEND_AFTER: Duration = Duration::from_millis(250);
/// Beyond this, the buffers fill and drop what the loudest tenants write.
const BYTES_PER_SECOND: u64 = 16 << 20;
/// The buffers are not emptied while that is so far ahead of the pace.
const BURST: Duration = Duration::from_secs(2);
/// Upkeep rests so many times as long as it has worked.
const REST_FACTOR: u32 = 3;
const RETRY_AFTER: Duration = Duration::from_secs(5);
const IDLE_PAUSE: Duration = Duration::from_secs(10);
/// Beyond it a read is dropped, and its reader names this node as silent. So it does for one that has waited too long.
const TASKS_MAX: usize = 1024;
const READ_WAIT_MAX: Duration = Duration::from_secs(1);
/// A node that stops waits no longer for a disk that hangs.
const CLOSE_WAIT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct LogKeeper {
    shared: Arc<Shared>,
    orders: Sender<Order>,
}

struct Shared {
    lines: Mutex<Buffer>,
    calls: Mutex<Buffer>,
    present: Mutex<Option<WallInterval>>,
    dropped: AtomicU64,
    disk_bytes: AtomicU64,
}

enum Order {
    /// A buffer was empty and is no longer, or it has come due.
    Wake,
    Task(Task),
    Close(Sender<()>),
}

/// What the node's disk has of its earlier processes.
pub(crate) enum Past {
    /// It has just joined.
    None,
    Kept,
    Lost,
}

pub(crate) struct Setup<'a> {
    pub data: &'a Path,
    pub config: LogsConfig,
    pub key: Option<SecretKey>,
    pub past: Past,
    pub buffer_bytes: usize,
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("a panic ends the process")
}

fn unix_us() -> u64 {
    clock().unix.as_micros() as u64
}

impl LogKeeper {
    pub fn start(setup: Setup, inputs: Inputs) -> anyhow::Result<LogKeeper> {
        let buffer = || Mutex::new(Buffer::new(setup.buffer_bytes / 2));
        let (present, dropped, disk_bytes) = Default::default();
        let shared =
            Arc::new(Shared { lines: buffer(), calls: buffer(), present, dropped, disk_bytes });
        let (orders, queue) = crossbeam_channel::bounded(TASKS_MAX);
        let (keeper, data) = (LogKeeper { shared: shared.clone(), orders }, setup.data.to_owned());
        let Setup { config, key, past, .. } = setup;
        let run = move || {
            Heap::enable_thread_cache();
            let ends = match (last_stop::take(&data), past) {
                (_, Past::None) => Ends::FIRST,
                (Some(ends), Past::Kept) => ends,
                _ => Ends::default(),
            };
            let [lines, calls] =
                [("lines", ends.lines), ("calls", ends.calls)].map(|(name, closed_at)| {
                    let (key, segment_bytes, unix_us) = (key.clone(), SEGMENT_BYTES, unix_us());
                    let folder = Box::new(DiskFolder(data.join(FOLDER).join(name)));
                    LogStore::open(folder, Opening { key, segment_bytes, unix_us, closed_at })
                });
            let logs = StoredLogs { lines, calls };
            let (reads, now) = (FairQueue::default(), now());
            let (append_at, step_at, paced_to, has_failed) = (Instant::NEVER, now, now, false);
            Thread { logs, shared, data, config, reads, append_at, step_at, paced_to, has_failed }
                .run(&queue, &inputs);
        };
        std::thread::Builder::new()
            .name("logs".into())
            .spawn(run)
            .context("cannot start a thread")?;
        Ok(keeper)
    }

    pub fn add_output(&self, output: &CallOutput) {
        let unix = clock().unix;
        self.fill(&self.shared.lines, |buffer| add_lines(buffer, output, unix));
    }

    pub fn add_records(&self, records: Vec<(ServiceId, Entry)>) {
        self.fill(&self.shared.calls, |buffer| {
            records.into_iter().map(|(service, it)| usize::from(!buffer.add(&service, it))).sum()
        });
    }

    /// `add` returns how many entries it dropped.
    fn fill(&self, buffer: &Mutex<Buffer>, add: impl FnOnce(&mut Buffer) -> usize) {
        let mut buffer = lock(buffer);
        let before = (buffer.is_empty(), buffer.is_due());
        self.shared.dropped.fetch_add(add(&mut buffer) as u64, Relaxed);
        if before != (buffer.is_empty(), buffer.is_due()) {
            let _is_awake = self.orders.try_send(Order::Wake);
        }
    }

    pub fn set_present(&self, present: Option<WallInterval>) {
        *lock(&self.shared.present) = present;
    }

    pub fn ask(&self, task: Task) {
        let _is_full = self.orders.try_send(Order::Task(task));
    }

    pub fn readings(&self) -> [Reading; 2] {
        let Shared { dropped, disk_bytes, .. } = &*self.shared;
        [
            ("log_entries_dropped", "Lines and records that came too fast", dropped.load(Relaxed)),
            ("log_disk_bytes", "What its lines and records count as", disk_bytes.load(Relaxed)),
        ]
    }

    /// Writes what waits, so that the next start notes no gap.
    pub fn close(&self) {
        let (done, closed) = crossbeam_channel::bounded(1);
        if self.orders.send_timeout(Order::Close(done), CLOSE_WAIT).is_ok() {
            let _hangs = closed.recv_timeout(CLOSE_WAIT);
        }
    }
}

fn warn(error: &std::io::Error) {
    tracing::warn!(event = "LogsNotStored", %error, "guests' lines and records of calls cannot be written");
}

struct Thread {
    logs: StoredLogs,
    shared: Arc<Shared>,
    data: PathBuf,
    config: LogsConfig,
    reads: FairQueue<Name, Task>,
    append_at: Instant,
    step_at: Instant,
    /// When all that was appended would have been, at the pace.
    paced_to: Instant,
    has_failed: bool,
}

impl Thread {
    fn run(mut self, orders: &Receiver<Order>, inputs: &Inputs) {
        loop {
            Heap::tidy_now_and_then();
            let due = if self.reads.is_empty() { self.append_at.min(self.step_at) } else { now() };
            let first = orders.recv_timeout(due - now());
            if matches!(first, Err(RecvTimeoutError::Disconnected)) {
                return;
            }
            for order in first.into_iter().chain(orders.try_iter().take(TASKS_MAX)) {
                match order {
                    Order::Wake => {}
                    Order::Task(task) => self.take(task),
                    Order::Close(_done) => return self.close(),
                }
            }
            while self.reads.pop_due(now()).is_some() {}
            if !self.reads.is_empty() && self.paced_to < now() + BURST {
                self.append(false);
            }
            self.plan_append();
            if now() >= self.append_at {
                self.append(false);
                self.plan_append();
            }
            if now() >= self.step_at {
                self.step();
                self.plan_append();
            }
            if let Some((tenant, read)) = self.reads.pop() {
                let began = now();
                self.logs
                    .carry_out(read, clock().unix)
                    .into_iter()
                    .for_each(|it| inputs.complete_blocking(it));
                self.reads.charge(&tenant, (now() - began).as_micros() as usize);
            }
        }
    }

    fn take(&mut self, task: Task) {
        match task.reader().cloned() {
            Some(tenant) if self.reads.has_room(&tenant, TASKS_MAX) => {
                self.reads.push_until(&tenant, task, 1, now(), now() + READ_WAIT_MAX);
            }
            Some(_) => {}
            None => {
                self.logs.carry_out(task, clock().unix);
                self.append(true);
            }
        }
    }

    fn plan_append(&mut self) {
        let StoredLogs { lines, calls } = &self.logs;
        for (log, buffer) in [(lines, &self.shared.lines), (calls, &self.shared.calls)] {
            let buffer = lock(buffer);
            let wait =
                if buffer.is_due() && log.has_room() { Duration::ZERO } else { APPEND_AFTER };
            if !buffer.is_empty() {
                self.append_at = self.append_at.min((now() + wait).max(self.paced_to - BURST));
            }
        }
    }

    /// A log that has no room leaves its buffer as it is, unless this `must` be done.
    fn append(&mut self, must: bool) {
        let (shared, mut bytes) = (self.shared.clone(), 0);
        for (log, buffer) in
            [(&mut self.logs.lines, &shared.lines), (&mut self.logs.calls, &shared.calls)]
        {
            if must || log.has_room() {
                let buffer = lock(buffer).take();
                bytes += buffer.bytes();
                // Upkeep writes them again, and tells if it cannot.
                let _is_written = log.append(buffer, unix_us());
            }
        }
        let now = now();
        self.paced_to =
            self.paced_to.max(now) + Duration::from_micros(bytes * 1_000_000 / BYTES_PER_SECOND);
        self.append_at = Instant::NEVER;
        if self.step_at > now + RETRY_AFTER
            || !(self.logs.lines.has_room() && self.logs.calls.has_room())
        {
            self.step_at = now;
        }
    }

    fn step(&mut self) {
        let began = now();
        let held = self.logs.lines.bytes() + self.logs.calls.bytes();
        // The folder may be a disk of its own, and is made by the first write.
        let disk = rustix::fs::statvfs(self.data.join(FOLDER))
            .or_else(|_| rustix::fs::statvfs(&self.data));
        let free = disk.map_or(u64::MAX, |it| it.f_bavail * it.f_frsize);
        let bytes = self.config.disk().min(free.saturating_add(held) / ROOM_PARTS);
        let (bounds, present) =
            (Bounds { bytes, keep: self.config.keep() }, *lock(&self.shared.present));
        let stepped = self.logs.step(bounds, clock().unix, present);
        self.shared.disk_bytes.store(self.logs.lines.bytes() + self.logs.calls.bytes(), Relaxed);
        self.step_at = now()
            + match &stepped {
                Ok(true) => (now() - began) * REST_FACTOR,
                Ok(false) => IDLE_PAUSE,
                Err(_) => RETRY_AFTER,
            };
        match stepped {
            Ok(goes_on) => self.has_failed &= goes_on,
            Err(error) if !std::mem::replace(&mut self.has_failed, true) => warn(&error),
            Err(_) => {}
        }
    }

    fn close(mut self) {
        self.append(true);
        let StoredLogs { lines, calls } = self.logs;
        let [lines, calls] = [lines, calls].map(|it| it.close().inspect_err(warn).ok());
        let _is_noted = last_stop::note(&self.data, Ends { lines, calls }).inspect_err(warn);
    }
}
