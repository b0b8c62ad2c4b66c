//! Runs real components for the simulator, in this process and on virtual time.
//!
//! The linker and the limits are a cell host's. Fuel stands in for epochs, the clock moves only
//! when the guest is charged or everything waits, and all randomness comes from the seed. So equal
//! inputs give equal results in every process.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::sync::Notify;
use torpor_model::activation::{Activation, Ending};
use torpor_model::{Digest, Instant, Problem};
use wasmtime::Store;

use crate::compiler::build::build;
use crate::engine;
use crate::guest::{self, Budget, Handler, Linker, Machine, State, Wait};
use crate::host::HostCallRouter;

/// A guest yields after this much fuel, and each step costs `STEP`, however early it yields.
const FUEL_PER_STEP: u64 = 50_000;
const STEP: Duration = Duration::from_micros(20);
/// The wall clock when the monotonic one reads zero: the start of 2025.
pub(crate) const UNIX_TIME_AT_BOOT: Duration = Duration::from_secs(1_735_689_600);
/// When this many components are compiled, all are forgotten.
const COMPONENTS_MAX: usize = 64;

pub struct DeterministicRunner {
    linker: Linker,
    handlers: BTreeMap<Digest, Handler>,
}

impl Default for DeterministicRunner {
    fn default() -> Self {
        Self::new()
    }
}

impl DeterministicRunner {
    pub fn new() -> DeterministicRunner {
        let mut config = engine::language_config();
        config.consume_fuel(true);
        config.cranelift_nan_canonicalization(true).relaxed_simd_deterministic(true);
        let linker = engine::pooled(config, 1, u64::MAX).and_then(|engine| Linker::new(&engine));
        let linker = linker.expect("there are addresses for one cell");
        DeterministicRunner { linker, handlers: BTreeMap::new() }
    }

    /// Runs `component` from the virtual time `start`, and says how it ended and how long it took.
    /// A guest that goes on after its response counts only up to that. It must not be called from inside a Tokio runtime.
    pub fn run(
        &mut self,
        component: &[u8],
        activation: &Activation,
        start: Instant,
        seed: u64,
    ) -> (Ending, Duration) {
        let handler = match self.handler(component) {
            Ok(handler) => handler,
            Err(problem) => return (Ending::Failed(problem), Duration::ZERO),
        };
        let machine = Arc::new(VirtualMachine::new(start, seed));
        let (idle, running, activation) = (machine.clone(), machine.clone(), activation.clone());
        // Wasmtime's WASI spawns tasks. With one thread and no drivers, their order is fixed.
        let runtime = tokio::runtime::Builder::new_current_thread()
            .on_thread_park(move || idle.skip_to_alarm())
            .build()
            .expect("a runtime without drivers asks nothing of the system");
        let call = runtime.spawn(async move {
            let (budget, responded) = (Budget::new(u64::MAX), OnceLock::new());
            let timed = |ending| (ending, running.now() - start);
            let respond = |response, _| _ = responded.set(timed(Ending::Answered(response)));
            let ending = guest::run(running.clone(), &budget, &handler, activation, respond).await;
            responded.into_inner().unwrap_or_else(|| timed(ending))
        });
        runtime.block_on(call).expect("a guest cannot panic its host")
    }

    fn handler(&mut self, component: &[u8]) -> Result<Handler, Problem> {
        if self.handlers.len() == COMPONENTS_MAX {
            self.handlers.clear();
        }
        Ok(match self.handlers.entry(Digest::of(component)) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => entry.insert(build(&self.linker, component)?.handler).clone(),
        })
    }
}

struct VirtualMachine {
    world: Mutex<World>,
    /// Wakes every sleeper, and those that are not due set the alarm again.
    notify: Notify,
}

struct World {
    now: Instant,
    /// The earliest time that anything sleeps until.
    alarm: Option<Instant>,
    random: StdRng,
}

impl VirtualMachine {
    fn new(now: Instant, seed: u64) -> VirtualMachine {
        let world = World { now, alarm: None, random: StdRng::seed_from_u64(seed) };
        VirtualMachine { world: Mutex::new(world), notify: Notify::new() }
    }

    fn world(&self) -> MutexGuard<'_, World> {
        self.world.lock().expect("nothing panics under this lock")
    }

    fn advance(&self, to: Instant) {
        let mut world = self.world();
        world.now = to;
        if world.alarm.take_if(|alarm| *alarm <= to).is_some() {
            drop(world);
            self.notify.notify_waiters();
        }
    }

    fn skip_to_alarm(&self) {
        let alarm = self.world().alarm;
        alarm.into_iter().for_each(|alarm| self.advance(alarm));
    }
}

impl Machine for VirtualMachine {
    fn now(&self) -> Instant {
        self.world().now
    }

    fn unix_time(&self) -> Duration {
        UNIX_TIME_AT_BOOT + (self.now() - Instant(0))
    }

    fn sleep_until(&self, at: Instant) -> Wait<'_> {
        Box::pin(async move {
            while self.now() < at {
                let alarm = self.world().alarm.map_or(at, |alarm| alarm.min(at));
                self.world().alarm = Some(alarm);
                self.notify.notified().await;
            }
        })
    }

    fn random(&self) -> StdRng {
        StdRng::from_rng(&mut self.world().random)
    }

    fn router(&self) -> Option<&HostCallRouter> {
        None
    }

    fn arm(&self, store: &mut Store<State>) {
        store.set_fuel(u64::MAX).expect("the engine consumes fuel");
        store.fuel_async_yield_interval(Some(FUEL_PER_STEP)).expect("the engine consumes fuel");
    }

    fn charge(&self, step: &mut dyn FnMut()) -> Duration {
        step();
        self.advance(self.now() + STEP);
        STEP
    }
}
