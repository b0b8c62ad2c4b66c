//! What `/metrics` shows. Every label comes from a fixed set, so no series depends on services.

use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use torpor_core::note::Note;
use torpor_model::Outcome;
use torpor_model::call::{Reply, Standing};

pub(crate) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Counters<const LABELS: usize> = Family<[(&'static str, &'static str); LABELS], Counter>;

/// A name, its meaning, and its value now.
pub(crate) type Reading = (&'static str, &'static str, u64);

pub(crate) struct Metrics {
    calls: Counters<2>,
    notes: Family<[(&'static str, String); 1], Counter>,
    queue: Histogram,
    wake: Histogram,
    run: Histogram,
}

impl Metrics {
    pub fn new() -> Metrics {
        // From 100 µs to 26 s.
        let seconds = || Histogram::new(exponential_buckets(0.000_1, 4.0, 10));
        let (calls, notes) = Default::default();
        Metrics { calls, notes, queue: seconds(), wake: seconds(), run: seconds() }
    }

    pub fn count_reply(&self, reply: &Reply) {
        let code = match &reply.outcome {
            Outcome::Success(_) => "none",
            Outcome::Problem(problem) => problem.code.as_str(),
        };
        self.calls.get_or_create(&[("outcome", reply.kind().as_str()), ("code", code)]).inc();
        // A replay carries the times of the call that ran.
        if reply.standing == Standing::Replayed {
            return;
        }
        if reply.timing.run > Duration::ZERO {
            self.queue.observe(reply.timing.queue.as_secs_f64());
            self.run.observe(reply.timing.run.as_secs_f64());
        }
        if let Some(wake) = reply.timing.wake {
            self.wake.observe(wake.as_secs_f64());
        }
    }

    pub fn count_note(&self, note: Note) {
        self.notes.get_or_create(&[("note", format!("{note:?}"))]).inc();
    }

    pub fn render(&self, tables: &[(&'static str, usize)], readings: &[Reading]) -> String {
        let mut registry = Registry::with_prefix("torpor");
        registry.register("calls", "Calls that this node answered", self.calls.clone());
        registry.register("notes", "Rare states that this node met", self.notes.clone());
        registry.register("call_queue_seconds", "Waits of calls that ran", self.queue.clone());
        registry.register("call_wake_seconds", "Times to load code", self.wake.clone());
        registry.register("call_run_seconds", "Times that guests ran", self.run.clone());
        let entries = Family::<_, Gauge>::default();
        for (table, size) in tables {
            entries.get_or_create(&[("table", *table)]).set(*size as i64);
        }
        registry.register("table_entries", "Work in progress in the core", entries);
        for (name, help, value) in readings {
            registry.register(*name, *help, ConstGauge::new(*value));
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string grows");
        text
    }
}
