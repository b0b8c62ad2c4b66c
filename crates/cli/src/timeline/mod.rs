//! Turns a simulator's trace into a timeline of one call or one fault, in one pass over the file.
//!
//! A timeline only selects and rewords. It infers nothing that the trace does not say.

mod call;
mod fault;
mod line;

use std::fmt;
use std::io::BufRead;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Serialize;

use self::line::Line;

const HEADER: &str = "torpor trace 1";

#[derive(Clone, Copy)]
pub enum Subject {
    /// Every fault, and each way in which calls ended.
    Overview,
    Call(u64),
    /// Counted from 1.
    Fault(usize),
}

#[derive(Default, Serialize)]
pub struct Timeline {
    steps: Vec<Step>,
}

#[derive(Serialize)]
struct Step {
    /// The true time of the first occurrence.
    at_ns: u64,
    text: String,
    times: u64,
    /// The first call to which it happened.
    #[serde(skip_serializing_if = "Option::is_none")]
    call: Option<u64>,
}

impl Timeline {
    pub fn read(trace: impl BufRead, subject: Subject) -> anyhow::Result<Timeline> {
        let mut texts = trace.lines();
        let first = texts.next().and_then(Result::ok).and_then(Line::parse);
        let is_trace = first.is_some_and(|line| line.text == HEADER);
        ensure!(is_trace, "this is not a trace: write one with `torpor sim run --trace FILE`");
        let mut lines = texts.zip(2..).map(|(text, number): (_, u64)| {
            Line::parse(text?).with_context(|| format!("line {number} starts with no time"))
        });
        match subject {
            Subject::Overview => fault::overview(&mut lines),
            Subject::Call(id) => call::follow(&mut lines, id),
            Subject::Fault(number) => fault::follow(&mut lines, number),
        }
    }

    fn add(&mut self, at: Duration, text: String) {
        self.steps.push(Step { at_ns: at.as_nanos() as u64, text, times: 1, call: None });
    }

    /// For what happens many times over, and is told once.
    fn count(&mut self, at: Duration, text: String, call: Option<u64>) {
        match self.steps.iter_mut().find(|step| step.text == text) {
            Some(step) => step.times += 1,
            None => self.steps.push(Step { at_ns: at.as_nanos() as u64, text, times: 1, call }),
        }
    }
}

impl fmt::Display for Timeline {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let start = self.steps.first().map_or(0, |step| step.at_ns);
        writeln!(f, "   SECONDS        +MS  WHAT")?;
        for Step { at_ns, text, times, call } in &self.steps {
            let since_ms = at_ns.saturating_sub(start) as f64 / 1e6;
            write!(f, "{:10.6} {since_ms:10.3}  {text}", *at_ns as f64 / 1e9)?;
            match (times, call) {
                (1, None) => writeln!(f),
                (1, Some(call)) => writeln!(f, " (call {call})"),
                (_, None) => writeln!(f, " ({times} times)"),
                (_, Some(call)) => writeln!(f, " ({times} times, first call {call})"),
            }?;
        }
        Ok(())
    }
}
