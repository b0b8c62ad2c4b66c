//! What `/metrics` shows. Every label comes from a fixed set, so no series depends on services.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tokio::sync::Semaphore;
use torpor_core::telemetry::note::Note;
use torpor_fair::Budget;
use torpor_model::call::{LedgerStatus, Reply};
use torpor_model::overload::Overload;
use torpor_model::{Code, Instant, Outcome, OutcomeKind, Problem};
use torpor_state::map::GroupId;

use crate::histogram::Histogram;
use crate::log::Throttle;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PLAIN: &str = "text/plain; version=0.0.4; charset=utf-8";

/// The content type and body for a client. Prometheus's older format, which is all that its tools
/// read, differs only in that the comments about a counter give its whole name.
pub(crate) fn negotiate(mut text: String, accept: &str) -> (&'static str, String) {
    if accept.contains("application/openmetrics-text") {
        return (OPEN_METRICS, text);
    }
    let counter =
        |line: &str| Some(line.strip_prefix("# TYPE ")?.strip_suffix(" counter")?.to_owned());
    for name in text.lines().filter_map(counter).collect::<Vec<_>>() {
        text = text.replace(&format!(" {name} "), &format!(" {name}_total "));
    }
    (PLAIN, text)
}

type Counters<const LABELS: usize> = Family<[(&'static str, &'static str); LABELS], Counter>;

/// A name, its meaning, and its value now.
pub(crate) type Reading = (&'static str, &'static str, u64);

/// How full a queue is, in the unit that its name ends with, or else in items.
pub(crate) struct Level {
    queue: &'static str,
    pub depth: usize,
    bound: usize,
    wait: Option<Duration>,
}

impl Level {
    pub fn new(queue: &'static str, depth: usize, bound: usize) -> Level {
        Level { queue, depth, bound, wait: None }
    }

    pub fn of(queue: &'static str, budget: &Budget) -> Level {
        Level::new(queue, budget.used(), budget.bound())
    }

    /// For a budget that anybody ever waits for.
    pub fn of_awaited(queue: &'static str, budget: &Budget) -> Level {
        Level::of(queue, budget).waiting_since(budget.oldest_wait())
    }

    pub fn of_permits(queue: &'static str, free: &Semaphore, bound: usize) -> Level {
        Level::new(queue, bound - free.available_permits(), bound)
    }

    /// Of queues of one kind, of which there is at least one.
    pub fn sum(parts: impl Iterator<Item = Level>) -> Level {
        let add = |sum: Level, part: Level| Level {
            depth: sum.depth + part.depth,
            bound: sum.bound + part.bound,
            wait: sum.wait.max(part.wait),
            ..sum
        };
        parts.reduce(add).expect("there is a part")
    }

    /// `oldest` is None if nothing waits.
    pub fn waiting_since(self, oldest: Option<Instant>) -> Level {
        let wait = oldest.map_or(Duration::ZERO, |since| torpor_cell::now() - since);
        Level { wait: Some(wait), ..self }
    }
}

pub(crate) struct Metrics {
    calls: Counters<2>,
    /// The two members of `calls` that a busy node counts all the time, to save the look-up.
    successes: Counter,
    overloads: Counter,
    overloads_logged: Throttle,
    causes: Counters<1>,
    /// The members of `causes`, in the order of `Overload::ALL`, and then that for any other.
    cause_counters: Vec<Counter>,
    pub activations: Counter,
    pub core_kept_seconds: Counter<f64, AtomicU64>,
    notes: Family<[(&'static str, String); 1], Counter>,
    /// The members of `notes`, in the order of `Note::ALL`.
    note_counters: Vec<(Counter, Throttle)>,
    queue: Histogram,
    wake: Histogram,
    run: Histogram,
}

fn call_counter(calls: &Counters<2>, outcome: OutcomeKind, code: Option<Code>) -> Counter {
    let code = code.map_or("none", |code| code.as_str());
    calls.get_or_create(&[("outcome", outcome.as_str()), ("code", code)]).clone()
}

impl Metrics {
    pub fn new() -> Metrics {
        let (calls, notes) = (Family::default(), Family::<_, Counter>::default());
        let note_counter = |note| notes.get_or_create(&[("note", format!("{note:?}"))]).clone();
        let causes = Counters::default();
        let labels = Overload::ALL.iter().map(|it| it.label()).chain(["other"]);
        Metrics {
            cause_counters: labels
                .map(|it| causes.get_or_create(&[("cause", it)]).clone())
                .collect(),
            causes,
            successes: call_counter(&calls, OutcomeKind::Success, None),
            overloads: call_counter(&calls, OutcomeKind::Refusal, Some(Code::Overloaded)),
            note_counters: Note::ALL
                .iter()
                .map(|it| (note_counter(it), Throttle::default()))
                .collect(),
            overloads_logged: Throttle::default(),
            activations: Counter::default(),
            core_kept_seconds: Counter::default(),
            calls,
            notes,
            queue: Histogram::default(),
            wake: Histogram::default(),
            run: Histogram::default(),
        }
    }

    pub fn count_reply(&self, reply: &Reply) {
        let code = match &reply.outcome {
            Outcome::Success(_) => None,
            Outcome::Problem(problem) => Some(problem.code),
        };
        match (reply.kind(), code) {
            (OutcomeKind::Success, None) => self.successes.inc(),
            (OutcomeKind::Refusal, Some(Code::Overloaded)) => self.overloads.inc(),
            (outcome, code) => call_counter(&self.calls, outcome, code).inc(),
        };
        if let Outcome::Problem(problem @ Problem { code: Code::Overloaded, .. }) = &reply.outcome {
            self.count_overload(problem);
        }
        // A replay carries the times of the call that ran.
        if reply.ledger_status == LedgerStatus::Replayed {
            return;
        }
        if reply.timing.run > Duration::ZERO {
            self.queue.observe(reply.timing.queue);
            self.run.observe(reply.timing.run);
        }
        if let Some(wake) = reply.timing.wake {
            self.wake.observe(wake);
        }
    }

    fn count_overload(&self, problem: &Problem) {
        self.cause_counters[Overload::of(problem).map_or(Overload::ALL.len(), |it| it as usize)]
            .inc();
        if self.overloads_logged.passes() {
            let total = self.overloads.get();
            tracing::warn!(event = "Overloaded", total, cause = %problem.detail, "refuses calls");
        }
    }

    /// Counts and logs it. Of those that can come with every call, few are logged, with their total.
    pub fn note(&self, note: Note, group: Option<GroupId>) {
        let (counter, throttle) = &self.note_counters[note as usize];
        let (count, group) = (counter.inc() + 1, group.map(GroupId::number));
        let total = note.is_per_call().then_some(count);
        if total.is_some() && !throttle.passes() {
            return;
        }
        match note {
            Note::TooManyDisksLost
            | Note::ShutOut
            | Note::ReplicasAwaited
            | Note::ClearedByOperator
            | Note::RebootWouldWait
            | Note::FellSick
            | Note::LinkDetoured
            | Note::MemberDead
            | Note::RepairBraked
            | Note::LeaseLapsed
            | Note::LedgerFull
            | Note::HostLost
            | Note::HostKilled => tracing::warn!(event = ?note, group, total, "{}", note.text()),
            _ => tracing::info!(event = ?note, group, total, "{}", note.text()),
        }
    }

    pub fn render(
        &self,
        tables: &[(&'static str, usize)],
        levels: &[Level],
        readings: &[Reading],
    ) -> String {
        let mut registry = Registry::with_prefix("torpor");
        registry.register("calls", "Calls that this node answered", self.calls.clone());
        registry.register("overloads", "Its answers of overloaded", self.causes.clone());
        registry.register("activations", "Calls given to its own cells", self.activations.clone());
        let kept = self.core_kept_seconds.clone();
        registry.register("core_kept_seconds", "Work of the thread that keeps a busy core", kept);
        registry.register("notes", "Rare states that this node met", self.notes.clone());
        registry.register("call_queue_seconds", "Waits of calls that ran", self.queue.clone());
        registry.register("call_wake_seconds", "Times to load code", self.wake.clone());
        registry.register("call_run_seconds", "Times that guests ran", self.run.clone());
        let lost = ConstCounter::new(crate::log::lines_lost());
        registry.register("log_lines_lost", "Lines that stderr did not take", lost);
        let entries = Family::<_, Gauge>::default();
        for (table, size) in tables {
            entries.get_or_create(&[("table", *table)]).set(*size as i64);
        }
        registry.register("table_entries", "Work in progress in the core", entries);
        register_levels(&mut registry, levels);
        for (name, help, value) in readings {
            registry.register(*name, *help, ConstGauge::new(*value));
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string grows");
        text
    }
}

fn register_levels(registry: &mut Registry, levels: &[Level]) {
    let (depths, bounds) = (Family::<_, Gauge>::default(), Family::<_, Gauge>::default());
    let waits = Family::<_, Gauge<f64, AtomicU64>>::default();
    for level in levels {
        let label = [("queue", level.queue)];
        depths.get_or_create(&label).set(level.depth as i64);
        bounds.get_or_create(&label).set(level.bound as i64);
        if let Some(wait) = level.wait {
            waits.get_or_create(&label).set(wait.as_secs_f64());
        }
    }
    registry.register("queue_depth", "What each queue holds", depths);
    registry.register("queue_bound", "What each queue may hold", bounds);
    registry.register("queue_wait_seconds", "The longest present wait in each queue", waits);
}
