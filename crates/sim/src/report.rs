//! What one run came to.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// A broken promise, a broken invariant, or a cluster that did not recover.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// A rule of the promise checkers, or one of the simulator's own.
    pub rule: String,
    pub detail: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub seed: u64,
    pub scenario: String,
    pub nodes: u16,
    pub simulated_ms: u64,
    pub events: u64,
    /// How many requests ended in each way.
    pub endings: BTreeMap<String, u64>,
    /// How often each rare state was reached.
    pub reached: BTreeMap<String, u64>,
    /// What the scenario measured, in simulated time.
    pub figures: BTreeMap<String, u64>,
    /// Only if the run was traced.
    pub trace_digest: Option<String>,
    pub failures: Vec<Failure>,
    /// The command that repeats this run.
    pub replay: String,
}

impl Report {
    pub fn held(&self) -> bool {
        self.failures.is_empty()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { seed, scenario, nodes, events, .. } = self;
        let seconds = self.simulated_ms as f64 / 1000.0;
        writeln!(f, "{scenario}, seed {seed}: {nodes} nodes, {seconds:.1} s, {events} events")?;
        if !self.held() {
            for Failure { rule, detail } in &self.failures {
                writeln!(f, "  {rule}: {detail}")?;
            }
            return write!(f, "FAILED; replay with: {}", self.replay);
        }
        for (name, count) in self.endings.iter().chain(&self.figures) {
            writeln!(f, "  {count:>8}  {name}")?;
        }
        if let Some(digest) = &self.trace_digest {
            writeln!(f, "trace digest {digest}")?;
        }
        write!(f, "every promise held")
    }
}
