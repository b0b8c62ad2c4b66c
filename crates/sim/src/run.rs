//! One run: a scenario is played, and its history is judged.

use std::cell::RefCell;
use std::io::{self, Write};
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::time::Duration;

use torpor_check::Rules;
use torpor_check::history::FaultKind;
use torpor_core::config::LEASE;

use crate::clock::{longest, shortest};
use crate::dice::Dice;
use crate::process::STEP_DELAY_MAX;
use crate::trace::{Trace, trace};
use crate::world::{World, failure};
use crate::{Plan, Report, scenarios};

thread_local! {
    /// During a run: its last panic, with the place in the source.
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Runs one seed, and writes a line per event to `trace`.
pub fn run(plan: &Plan, trace: Option<Box<dyn Write>>) -> io::Result<Report> {
    run_weighing(plan, trace, None)
}

/// The same, where `heap_bytes` lets a scenario report how much memory a node holds.
pub fn run_weighing(
    plan: &Plan,
    trace: Option<Box<dyn Write>>,
    heap_bytes: Option<fn() -> usize>,
) -> io::Result<Report> {
    plan.validate().map_err(|invalid| io::Error::new(io::ErrorKind::InvalidInput, invalid))?;
    let mut dice = Dice::new(plan.seed);
    let setup = scenarios::setup(plan, &mut dice);
    let mut world = World::new(*plan, setup, dice, trace.map(Trace::new));
    world.heap_bytes = heap_bytes;
    trace!(world, "{} {:?}", plan.arguments().join(" "), world.setup);
    match catching(|| scenarios::play(&mut world)) {
        Ok(Ok(())) => {}
        Ok(Err(failure)) => world.add_failure(failure),
        Err(panic) => world.fail("Panic", panic),
    }
    world.judge();
    Ok(Report {
        seed: plan.seed,
        scenario: plan.scenario.to_string(),
        nodes: world.machines.0.len() as u16,
        simulated_ms: Duration::from_nanos(world.now.0).as_millis() as u64,
        reached: world.reached.iter().map(|(state, count)| (state.name(), *count)).collect(),
        trace_digest: world.trace.map(Trace::finish).transpose()?,
        replay: format!("torpor {} --trace trace.txt", plan.arguments().join(" ")),
        ..world.report
    })
}

/// Panics outside a run are printed as before.
fn catching<T>(play: impl FnOnce() -> T) -> Result<T, String> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let outer = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            PANIC.with_borrow_mut(|last| match last {
                Some(last) => *last = info.to_string().replace('\n', " "),
                None => outer(info),
            });
        }));
    });
    PANIC.set(Some(String::new()));
    let result = panic::catch_unwind(AssertUnwindSafe(play));
    let last = PANIC.take().unwrap_or_default();
    result.map_err(|_| last)
}

impl World {
    fn judge(&mut self) {
        // A run that was cut short leaves requests and faults open.
        let cut_short = !self.report.failures.is_empty();
        for node in self.all_machines() {
            self.record_fault(node, FaultKind::Slow, cut_short);
            self.disconnect_clients(node);
            use FaultKind::{ClockStopped, Cut, Down, Frozen, Slow};
            for kind in [Down, Frozen, ClockStopped, Cut, Slow] {
                self.record_fault(node, kind, false);
            }
        }
        self.check_history();
    }

    pub fn rules(&self) -> Rules {
        let periods = self.setup.bounds.iter().map(|it| it.collection.retention.deleted);
        Rules {
            keep_deleted: shortest(periods.min().expect("there is a node")),
            lease: longest(LEASE),
            key_retention: shortest(self.setup.keys_are_kept()),
            allowance: STEP_DELAY_MAX * 2,
        }
    }

    pub fn check_history(&mut self) {
        self.close_data_use();
        let verdict = torpor_check::check(&self.history, &self.rules());
        if verdict.unjudged_keys > 0 {
            self.fail("Unjudged", "the search for an order of a key's accesses was given up");
        }
        for violation in verdict.examples {
            self.add_failure(failure(&format!("{:?}", violation.rule), violation));
        }
    }
}
