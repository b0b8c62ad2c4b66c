//! Takes an engine through a program, and keeps out of its memory what calls must not share.
//!
//! A step that has asked for a time or a random number runs again with others. If that leaves another memory,
//! the step has kept some of it, and every call would get the same.
//!
//! | It keeps | Top-level code | A warm-up |
//! |---|---|---|
//! | A time, or an insecure random number | A warning. Packages take those for private names as they load. | It is dropped |
//! | Secure random bytes | It fails | It is dropped |

mod trials;

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use torpor_model::preparation::PrepareWhen;
use wasmtime::InstancePre;

use crate::host::{Host, Inputs, Taken, World};
use crate::instance::Instance;
use crate::{Program, WarmUp};

/// How a line of the log starts that is one, whether of the host or of an engine.
pub(crate) const WARNING: &str = "warning: ";

const FAILED: &str = "the app failed as it loaded";
/// In 2001 and in 2099. They differ in each field, but no text of them differs in length.
const FAR_CLOCKS_MS: [u64; 2] = [1_005_560_716_123, 4_101_488_999_876];
/// From 8 seconds to a year ahead, each four times as far as the last.
const NEAR_CLOCKS: u32 = 12;
const NEAREST_MS: u64 = 8_000;
const PLACES_MAX: usize = 8;
/// Two rounds of warm-ups cost the same if they differ by less than one part in this many.
const COST_PARTS: u64 = 20;
/// So many in a row show that the cost is steady.
const STEADY_ROUNDS: usize = 4;
const ROUNDS_MAX: usize = 16;
/// About a second's work. No round begins after it.
const ROUNDS_FUEL_MAX: u64 = 4_000_000_000;

pub(crate) struct Run<'a> {
    linked: &'a InstancePre<Host>,
    world: Arc<World>,
    program: &'a Program,
    /// For top-level code. Its time is the true one.
    inputs: Inputs,
    /// The memory before the app.
    started: Vec<u8>,
    /// As the last step has left it, even one that has failed.
    pub instance: Instance,
    /// By trials whose memory is gone.
    read_in_trials: Option<PrepareWhen>,
    /// What the app has printed, and warnings.
    pub log: String,
    /// What a node must send: the program's warm-ups, and then their repeats.
    pub sent: Vec<WarmUp>,
}

impl<'a> Run<'a> {
    pub fn start(
        linked: &'a InstancePre<Host>,
        world: Arc<World>,
        origin: &[u8],
        program: &'a Program,
        inputs: Inputs,
    ) -> Result<Run<'a>> {
        let mut instance = Instance::new(linked, world.clone(), origin)?;
        instance.start()?;
        let started = instance.memory().to_vec();
        Ok(Run {
            linked,
            world,
            program,
            inputs,
            started,
            instance,
            read_in_trials: None,
            log: String::new(),
            sent: program.warm_ups.clone(),
        })
    }

    pub fn load(&mut self) -> Result<()> {
        let loaded = self.instance.load(&self.program.input, self.inputs);
        loaded.context(FAILED)?;
        self.log += &self.instance.log();
        self.check_top_level()?;
        self.set_up().context(FAILED)
    }

    fn check_top_level(&mut self) -> Result<()> {
        let taken = self.instance.taken();
        let is_traced = (taken.time || taken.insecure) && self.instance.can_trace();
        if !taken.secure && !is_traced {
            return Ok(());
        }
        let sealed = self.sealed()?;
        let load = |it: &mut Instance, inputs| it.load(&self.program.input, inputs);
        let leaves_same = |inputs| self.leaves(&sealed, &self.started, |it| load(it, inputs));
        ensure!(
            !taken.secure || leaves_same(Inputs { secure_mask: u8::MAX, ..self.inputs }),
            "top-level code keeps random bytes, which all calls would share: take them inside the \
             handler, or make them a secret"
        );
        let at = |unix_ms| Inputs { unix_ms, seed: [unix_ms as u8; 32], ..self.inputs };
        if is_traced && !FAR_CLOCKS_MS.map(at).into_iter().all(leaves_same) {
            self.warn(format!(
                "{}: top-level code keeps the time or a random number. All calls share that of this \
                 build: take it inside the handler",
                self.places()?
            ));
        }
        Ok(())
    }

    /// None if the app has looked for no setting.
    pub fn settings_read(&self) -> Result<Option<PrepareWhen>> {
        let read = self.copy()?.settings_read()?.into_iter().chain(self.read_in_trials.clone());
        Ok(read.reduce(PrepareWhen::or).map(PrepareWhen::bounded))
    }

    /// Nearly every check of a token reads the clock. That is harmless if the time leaves no trace.
    fn keeps_inputs(&self, request: &WarmUp, before: &[u8]) -> Result<bool> {
        let taken = self.instance.taken();
        if taken == Taken::default() {
            return Ok(false);
        }
        let near = (0..NEAR_CLOCKS).map(|step| self.inputs.unix_ms + (NEAREST_MS << (2 * step)));
        let near = near.filter(|_| taken.time);
        Ok(!self
            .keeps_nothing(&self.sealed()?, before, near, |it, inputs| it.warm_up(request, inputs)))
    }

    /// Whether `step` takes `before` to the memory of `sealed` at other times, and with other random numbers.
    fn keeps_nothing(
        &self,
        sealed: &Instance,
        before: &[u8],
        more_clocks: impl Iterator<Item = u64>,
        step: impl Fn(&mut Instance, Inputs) -> Result<()>,
    ) -> bool {
        // The first mask changes every bit.
        let mut others = FAR_CLOCKS_MS.into_iter().chain(more_clocks).zip((1..=u8::MAX).rev());
        others.all(|(unix_ms, mask)| {
            self.leaves(sealed, before, |it| step(it, self.for_warm_up(unix_ms, mask)))
        })
    }

    /// Sends the requests again until their cost is steady. If it is so at once, or never, the app has seen each once.
    fn repeat(&mut self, requests: &[&WarmUp]) -> Result<()> {
        let inputs = self.for_warm_up(self.inputs.unix_ms, 0);
        let round = |instance: &mut Instance, inputs| {
            let cost = |it: &&WarmUp| instance.warm_up(it, inputs).map(|()| instance.fuel_used());
            requests.iter().map(cost).sum::<Result<u64>>()
        };
        let (mut trial, mut costs) = (self.copy()?, Vec::new());
        while costs.len() < ROUNDS_MAX
            && costs.iter().sum::<u64>() <= ROUNDS_FUEL_MAX
            && rounds_before_steady(&costs).is_none()
            && let Ok(cost) = round(&mut trial, inputs)
        {
            costs.push(cost);
        }
        let Some(repeats @ 1..) = rounds_before_steady(&costs) else { return Ok(()) };
        let rounds =
            |it: &mut Instance, inputs| (0..repeats).try_for_each(|_| round(it, inputs).map(drop));
        trial = self.copy()?;
        rounds(&mut trial, inputs)?;
        let sealed = self.instance_with(trial.memory())?.seal()?;
        if self.keeps_nothing(&sealed, self.instance.memory(), std::iter::empty(), rounds) {
            self.instance = trial;
            self.sent.extend(requests.repeat(repeats).into_iter().cloned());
        }
        Ok(())
    }

    fn for_warm_up(&self, unix_ms: u64, secure_mask: u8) -> Inputs {
        Inputs { unix_ms, elapsed_ms: unix_ms % 1000, seed: [secure_mask; 32], secure_mask }
    }

    /// Whether `step` takes `before` to the memory of `sealed`.
    fn leaves(
        &self,
        sealed: &Instance,
        before: &[u8],
        step: impl Fn(&mut Instance) -> Result<()>,
    ) -> bool {
        let run = || {
            let mut other = self.instance_with(before)?;
            step(&mut other)?;
            other.seal()
        };
        run().is_ok_and(|other| other.memory() == sealed.memory())
    }

    /// Where top-level code takes a time or a random number.
    fn places(&self) -> Result<String> {
        let mut traced = self.instance_with(&self.started)?;
        traced.trace()?;
        traced.load(&self.program.input, self.inputs)?;
        let log = traced.log();
        let places = log.lines().filter_map(|it| it.strip_prefix("torpor:place "));
        Ok(Vec::from_iter(BTreeSet::from_iter(places).into_iter().take(PLACES_MAX)).join(", "))
    }

    /// A copy, as it would be if it went no further.
    fn sealed(&self) -> Result<Instance> {
        self.copy()?.seal()
    }

    fn copy(&self) -> Result<Instance> {
        self.instance_with(self.instance.memory())
    }

    fn instance_with(&self, memory: &[u8]) -> Result<Instance> {
        Instance::new(self.linked, self.world.clone(), memory)
    }

    pub fn warn(&mut self, warning: String) {
        self.log += &format!("{WARNING}{warning}\n");
    }
}

/// The cheapest round is not enough. zod compiles a validator at its third use, so a call that starts just before that,
/// and uses it twice, would compile it each time.
fn rounds_before_steady(costs: &[u64]) -> Option<usize> {
    let is_steady = |run: &[u64]| run.iter().all(|it| it.abs_diff(run[0]) <= run[0] / COST_PARTS);
    let rounds = costs.windows(STEADY_ROUNDS).position(is_steady)?;
    (costs[rounds] <= costs[0] + costs[0] / COST_PARTS).then_some(rounds)
}
