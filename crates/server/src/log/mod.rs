//! A node's log: one line for each event, from the node and from its children.
//!
//! Whoever logs only queues a line, and one thread writes them. So a reader that stops, or a full
//! disk, costs lines and never holds up a call or a vote. Each kind of event has a ration, and what
//! is left out is counted in a later line.
//!
//! Name the event and keep values out of the message, so that both can be searched for:
//! `tracing::warn!(event = "LinkLost", %peer, "lost the link")`.

mod record;
mod throttle;

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use crossbeam_channel::{Receiver, Sender};
use tracing::level_filters::LevelFilter;
use tracing::{Event, Level, Metadata, Subscriber, span};

use self::record::{Format, Record};
pub(crate) use self::throttle::Throttle;

const LEVEL_VARIABLE: &str = "TORPOR_LOG";
const FORMAT_VARIABLE: &str = "TORPOR_LOG_FORMAT";
const QUEUED_LINES_MAX: usize = 4096;
/// Lines of one event in one period. It lets a link or an election be seen for each of many peers.
const RATION: u64 = 100;
const PERIOD: Duration = Duration::from_secs(10);
/// How long the end of the process waits for its last lines.
const FLUSH_TIME_MAX: Duration = Duration::from_millis(250);

static LOG: OnceLock<Log> = OnceLock::new();

struct Log {
    format: Format,
    level: LevelFilter,
    node: OnceLock<String>,
    queue: Sender<Order>,
    /// How often each event came in this period. Children share one entry, so only code adds keys.
    counts: Mutex<BTreeMap<String, u64>>,
    /// Lines that found the queue full, or could not be written.
    lost: AtomicU64,
}

enum Order {
    Write(String),
    /// Hangs up once all before it is written.
    Flush(#[expect(dead_code, reason = "dropping it is the signal")] Sender<()>),
}

/// Takes over the process's logging and its panic hook, for as long as `node` runs.
pub fn logged(node: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
    let level = std::env::var(LEVEL_VARIABLE).map_or(Ok(LevelFilter::INFO), |text| text.parse());
    let level = level.context(LEVEL_VARIABLE)?;
    let format = match &*std::env::var(FORMAT_VARIABLE).unwrap_or_default().to_lowercase() {
        "" | "text" => Format::Text,
        "json" => Format::Json,
        other => bail!("{FORMAT_VARIABLE} is {other:?}, but must be text or json"),
    };
    // Before the first thread starts.
    torpor_cell::stop_signals::hold_back(true);
    let (log, orders) = Log::new(format, level);
    let log = LOG.get_or_init(|| log);
    std::thread::Builder::new().name("log".into()).spawn(move || log.write(&orders))?;
    // A child's own level is known only once its line is read.
    listen(level.max(LevelFilter::WARN), |record| log.take(record))?;
    let result = node();
    if let (Err(error), Format::Json) = (&result, format) {
        tracing::error!(event = "NodeFailed", cause = format!("{error:#}"), "the node cannot run");
        exit_failed();
    }
    flush();
    result
}

/// For a child, whose stderr is read by its node at once.
pub fn log_to_node() -> anyhow::Result<()> {
    listen(LevelFilter::INFO, |record| {
        let _node_is_gone = std::io::stderr().write_all(record.for_node().as_bytes());
    })
}

pub(crate) fn name_node(name: &str) {
    LOG.get().map(|log| log.node.set(name.into()));
}

pub(crate) fn lines_lost() -> u64 {
    LOG.get().map_or(0, |log| log.lost.load(Ordering::Relaxed))
}

/// Gives the queued lines a moment to be written, before the process ends.
pub(crate) fn flush() {
    let (deadline, (signal, done)) =
        (Instant::now() + FLUSH_TIME_MAX, crossbeam_channel::bounded(0));
    LOG.get().map(|log| log.queue.send_deadline(Order::Flush(signal), deadline));
    let _hung_up_or_late = done.recv_deadline(deadline);
}

pub(crate) fn exit_failed() -> ! {
    flush();
    std::process::exit(1)
}

impl Log {
    fn new(format: Format, level: LevelFilter) -> (Log, Receiver<Order>) {
        let (queue, orders) = crossbeam_channel::bounded(QUEUED_LINES_MAX);
        let (node, counts, lost) = Default::default();
        (Log { format, level, node, queue, counts, lost }, orders)
    }

    fn take(&self, record: Record) {
        let kind = record.event.clone();
        let record = record.unwrap_child();
        if record.level > self.level || self.count(kind) > RATION {
            return;
        }
        if self.queue.try_send(Order::Write(self.line(&record))).is_err() {
            self.lost.fetch_add(1, Ordering::Relaxed);
        }
    }

    fn count(&self, kind: String) -> u64 {
        let mut counts = self.counts.lock().expect("counting does not panic");
        *counts.entry(kind).and_modify(|count| *count += 1).or_insert(1)
    }

    fn line(&self, record: &Record) -> String {
        record.line(self.format, self.node.get().map_or("", String::as_str))
    }

    fn write(&self, orders: &Receiver<Order>) {
        let write = |line: String| {
            if std::io::stderr().write_all(line.as_bytes()).is_err() {
                self.lost.fetch_add(1, Ordering::Relaxed);
            }
        };
        let mut reported = 0;
        loop {
            let end = Instant::now() + PERIOD;
            while let Ok(order) = orders.recv_deadline(end) {
                if let Order::Write(line) = order {
                    write(line);
                }
                if Instant::now() >= end {
                    break;
                }
            }
            self.end_period(&mut reported).iter().for_each(|record| write(self.line(record)));
        }
    }

    /// What is missing from the log. `reported` is the count of lost lines that it has told of.
    fn end_period(&self, reported: &mut u64) -> Vec<Record> {
        let counts = std::mem::take(&mut *self.counts.lock().expect("counting does not panic"));
        let repeated = |(of, count): (String, u64)| {
            let record = Record::new(Level::WARN, "EventRepeated", "left out repeats of an event");
            record.with("of", of).with("count", count - RATION)
        };
        let mut records: Vec<_> =
            counts.into_iter().filter(|(_, count)| *count > RATION).map(repeated).collect();
        let lost = self.lost.load(Ordering::Relaxed);
        if let count @ 1.. = lost - std::mem::replace(reported, lost) {
            let record = Record::new(Level::WARN, "LinesLost", "stderr did not take every line");
            records.push(record.with("count", count));
        }
        records
    }
}

fn listen(level: LevelFilter, take: impl Fn(Record) + Send + Sync + 'static) -> anyhow::Result<()> {
    tracing::subscriber::set_global_default(Listener { level, take })?;
    std::panic::set_hook(Box::new(|panic| {
        let trace = std::backtrace::Backtrace::capture();
        let is_wanted = trace.status() == std::backtrace::BacktraceStatus::Captured;
        tracing::error!(
            event = "Panicked",
            cause = panic.payload_as_str(),
            place = panic.location().map(tracing::field::display),
            backtrace = is_wanted.then(|| trace.to_string()),
            "panicked"
        );
    }));
    Ok(())
}

/// Takes Torpor's own events. Those of libraries are for their authors, and guests can cause them.
struct Listener<Take> {
    level: LevelFilter,
    take: Take,
}

impl<Take: Fn(Record) + 'static> Subscriber for Listener<Take> {
    fn enabled(&self, site: &Metadata) -> bool {
        site.is_event() && *site.level() <= self.level && site.target().starts_with("torpor")
    }

    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(self.level)
    }

    fn event(&self, event: &Event) {
        (self.take)(event.into());
    }

    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }
    fn record(&self, _: &span::Id, _: &span::Record) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    fn missing(log: &Log, reported: &mut u64) -> String {
        log.end_period(reported).iter().map(|record| log.line(record)).collect()
    }

    #[test]
    fn a_flood_of_one_event_leaves_room_for_others() {
        let (log, orders) = Log::new(Format::Text, LevelFilter::INFO);
        (0..RATION + 7).for_each(|_| log.take(Record::new(Level::INFO, "Flood", "")));
        log.take(Record::new(Level::INFO, "Rare", ""));
        log.take(Record::new(Level::DEBUG, "Unwanted", ""));
        assert_eq!(orders.len() as u64, RATION + 1);
        assert!(missing(&log, &mut 0).ends_with(" of=Flood count=7\n"));
        log.take(Record::new(Level::INFO, "Flood", ""));
        assert_eq!(orders.len() as u64, RATION + 2);
    }

    #[test]
    fn lines_that_nobody_takes_are_counted_and_not_waited_for() {
        let ((log, _orders), mut reported) = (Log::new(Format::Text, LevelFilter::INFO), 0);
        for index in 0..QUEUED_LINES_MAX + 3 {
            log.take(Record::new(Level::INFO, &index.to_string(), ""));
        }
        assert!(missing(&log, &mut reported).ends_with("every line count=3\n"));
        assert_eq!(missing(&log, &mut reported), "");
    }
}
