//! Runs a script for its snapshot, and finds out whether that holds a time or a random number.
//!
//! A run depends only on its inputs. So if other inputs leave the same memory, nothing of them was kept.

use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use torpor_snapshot::WarmUp;

use crate::sandbox::{Inputs, Sandbox, Sealed};

/// In 2001 and in 2099. They differ in each field, but no text of them differs in length.
const FAR_CLOCKS_MS: [u64; 2] = [1_005_560_716_123, 4_101_488_999_876];
/// From 8 seconds to a year ahead, each four times as far as the last.
const NEAR_CLOCKS: u32 = 12;
const NEAREST_MS: u64 = 8_000;
const PLACES_MAX: usize = 8;

#[derive(Clone, Copy)]
pub struct Script<'a> {
    pub source: &'a str,
    pub warm_ups: &'a [WarmUp],
    /// For top-level code. Its time is the true one.
    pub top: Inputs,
}

pub struct Run {
    pub sealed: Sealed,
    top_level_used_inputs: bool,
    warm_up_read_clock: bool,
}

impl Script<'_> {
    pub fn run(&self, warm_up_ms: u64) -> anyhow::Result<Run> {
        let mut sandbox = self.load(Sandbox::start()?)?;
        let top_level_used_inputs = sandbox.set_inputs(Inputs::default())?;
        self.warm_up(&mut sandbox, warm_up_ms)?;
        let warm_up_read_clock = sandbox.set_inputs(Inputs::default())?;
        Ok(Run { sealed: sandbox.seal()?, top_level_used_inputs, warm_up_read_clock })
    }

    /// Gives a warning. Such values are true, and packages take them for private names as they load.
    pub fn check_top_level(&self, run: &Run) -> anyhow::Result<Option<String>> {
        let is_same = |unix_ms| {
            let top = Inputs { unix_ms, elapsed_ms: 0, seed: self.top.seed ^ unix_ms };
            Script { top, ..*self }.leaves(self.top.unix_ms, run)
        };
        if !run.top_level_used_inputs || FAR_CLOCKS_MS.into_iter().all(is_same) {
            return Ok(None);
        }
        let mut sandbox = Sandbox::start()?;
        sandbox.trace()?;
        let log = self.load(sandbox)?.log();
        let places = log.lines().filter_map(|it| it.strip_prefix("torpor:place "));
        let places = Vec::from_iter(BTreeSet::from_iter(places).into_iter().take(PLACES_MAX));
        Ok(Some(format!(
            "{}: top-level code keeps the time or a random number. All calls share that of this \
             build: take it inside the handler",
            places.join(", ")
        )))
    }

    /// Nearly every check of a token reads the clock. That is harmless if the time leaves no trace.
    pub fn check_warm_up(&self, run: &Run) -> anyhow::Result<Option<String>> {
        if !run.warm_up_read_clock {
            return Ok(None);
        }
        let kept =
            "the warm-up depends on the time: it must keep no time, and its tokens must hold none";
        let [past, future] = FAR_CLOCKS_MS;
        ensure!(self.run(past).is_ok_and(|it| self.leaves(future, &it)), kept);

        // At these times, a date's text of another length may move what is kept. Only answers prove more.
        let near = (0..NEAR_CLOCKS).map(|step| self.top.unix_ms + (NEAREST_MS << (2 * step)));
        let others = Vec::from_iter(near.chain([past]).filter(|it| !self.leaves(*it, run)));
        if others.is_empty() {
            return Ok(None);
        }
        let answers = self.answers_after(self.top.unix_ms).ok();
        ensure!(others.into_iter().all(|it| self.answers_after(it).ok() == answers), kept);
        Ok(Some(
            "the warm-up leaves other memory at other times. If it keeps anything that it made of \
             the time, all calls get that of this build"
                .into(),
        ))
    }

    fn leaves(&self, warm_up_ms: u64, other: &Run) -> bool {
        self.run(warm_up_ms).is_ok_and(|it| it.sealed.memory == other.sealed.memory)
    }

    /// What the same requests are answered now, after a warm-up at that time.
    fn answers_after(&self, warm_up_ms: u64) -> anyhow::Result<String> {
        let mut sandbox = self.load(Sandbox::start()?)?;
        self.warm_up(&mut sandbox, warm_up_ms)?;
        sandbox.trace()?;
        self.warm_up(&mut sandbox, self.top.unix_ms)?;
        Ok(sandbox.log())
    }

    fn load(&self, mut sandbox: Sandbox) -> anyhow::Result<Sandbox> {
        sandbox.set_inputs(self.top)?;
        sandbox.load(self.source).context("the script failed as it loaded")?;
        Ok(sandbox)
    }

    fn warm_up(&self, sandbox: &mut Sandbox, unix_ms: u64) -> anyhow::Result<()> {
        sandbox.set_inputs(Inputs { unix_ms, elapsed_ms: (unix_ms % 1000) as u32, seed: 0 })?;
        for request in self.warm_ups {
            let json = serde_json::to_string(request)?;
            sandbox.warm_up(&json).with_context(|| format!("the warm-up {request} failed"))?;
        }
        Ok(())
    }
}
