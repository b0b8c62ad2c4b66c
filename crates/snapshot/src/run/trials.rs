//! Work that only makes calls cheaper: an engine's setup of a framework, and the warm-ups. Each piece is a trial.
//!
//! Invariant: a piece that is dropped leaves nothing in the memory, and its reason in the log.

use anyhow::{Context, Result, bail};
use torpor_model::Digest;

use super::Run;
use crate::WarmUp;
use crate::host::Inputs;
use crate::instance::Dropped;

const KEEPS_INPUTS: &str = "it keeps the time or a random number, which all calls would share";
const ANSWERS_OTHERWISE: &str =
    "it answers otherwise without the app's lifespan, which only a call runs";

impl Run<'_> {
    /// There may be a hundred steps, and few are dropped. So the memory is copied only after those.
    pub(super) fn set_up(&mut self) -> Result<()> {
        if !self.instance.has_setup() {
            return Ok(());
        }
        let (mut before, mut first) = (self.instance.memory().to_vec(), 0);
        for step in 0.. {
            match self.set_up_by(step) {
                Ok(true) => self.log += &self.instance.log(),
                Ok(false) => break,
                Err(error) => {
                    self.warn(error.downcast::<Dropped>()?.0);
                    self.go_back_keeping_reads(&before)?;
                    (first..step).try_for_each(|kept| self.set_up_by(kept).map(drop))?;
                    (before, first) = (self.instance.memory().to_vec(), step + 1);
                }
            }
        }
        Ok(())
    }

    /// No step may draw the numbers of another.
    fn set_up_by(&mut self, step: u32) -> Result<bool> {
        let seed = Digest::of_parts(&[b"setup", &self.inputs.seed, &step.to_le_bytes()]).0;
        self.instance.set_up(step, Inputs { seed, ..self.inputs })
    }

    pub fn warm_up(&mut self) -> Result<()> {
        let mut kept = Vec::new();
        for request in &self.program.warm_ups {
            let before = self.instance.memory().to_vec();
            let Err(error) = self.try_warm_up(request, &before) else {
                kept.push(request);
                continue;
            };
            let dropped = error.downcast::<Dropped>();
            let Dropped(why) = dropped.with_context(|| format!("the warm-up {request} failed"))?;
            self.instance = self.instance_with(&before)?;
            self.warn(format!("the warm-up {request} is dropped, as {why}"));
        }
        if kept.is_empty() || !self.instance.is_metered() { Ok(()) } else { self.repeat(&kept) }
    }

    fn try_warm_up(&mut self, request: &WarmUp, before: &[u8]) -> Result<()> {
        let inputs = self.for_warm_up(self.inputs.unix_ms, 0);
        let rehearsed = self.rehearse(request, inputs, before)?;
        let warmed = Dropped::apart(self.instance.warm_up(request, inputs))?;
        let rehearsed = rehearsed.and_then(|answer| warmed.map(|()| answer))?;
        if rehearsed.is_some() && rehearsed != self.instance.answer() {
            bail!(Dropped(ANSWERS_OTHERWISE.into()));
        }
        self.log += &self.instance.log();
        if self.keeps_inputs(request, before)? {
            bail!(Dropped(KEEPS_INPUTS.into()));
        }
        Ok(())
    }

    /// Gives the answer, if the engine rehearses. The warm-up runs even if this is dropped, as it may fail the build.
    fn rehearse(
        &mut self,
        request: &WarmUp,
        inputs: Inputs,
        before: &[u8],
    ) -> Result<Result<Option<String>, Dropped>> {
        if !self.instance.can_rehearse() {
            return Ok(Ok(None));
        }
        let ended = Dropped::apart(self.instance.rehearse(request, inputs))?;
        let answer = self.instance.answer();
        self.go_back_keeping_reads(before)?;
        Ok(ended.map(|()| answer))
    }

    /// With those settings, the trial may end otherwise.
    fn go_back_keeping_reads(&mut self, memory: &[u8]) -> Result<()> {
        self.read_in_trials = self.settings_read()?;
        self.instance = self.instance_with(memory)?;
        Ok(())
    }
}
