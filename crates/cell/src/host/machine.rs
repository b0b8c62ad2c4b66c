//! Real clocks, the system's randomness, and preemption by epochs.
//!
//! The ticker is a thread that is parked unless a guest is on the CPU.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, Thread};
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rustix::time::ClockId;
use torpor_model::Instant;
use wasmtime::{Engine, Store};

use super::Switchboard;
use crate::clock::{self, now};
use crate::guest::{Machine, State, Wait};

const TICK: Duration = Duration::from_millis(1);

pub(super) struct RealMachine {
    guest_running: Arc<AtomicBool>,
    ticker: Thread,
    switchboard: Arc<Switchboard>,
}

impl RealMachine {
    pub fn start(engine: Engine, switchboard: Arc<Switchboard>) -> io::Result<Arc<RealMachine>> {
        let guest_running = Arc::new(AtomicBool::new(false));
        let running = guest_running.clone();
        let ticker = thread::Builder::new().name("epoch-ticker".into()).spawn(move || {
            loop {
                if !running.load(Ordering::Acquire) {
                    thread::park();
                }
                thread::sleep(TICK);
                engine.increment_epoch();
            }
        })?;
        let ticker = ticker.thread().clone();
        Ok(Arc::new(RealMachine { guest_running, ticker, switchboard }))
    }
}

impl Machine for RealMachine {
    fn now(&self) -> Instant {
        now()
    }

    fn unix_time(&self) -> Duration {
        clock::read(ClockId::Realtime)
    }

    fn sleep_until(&self, at: Instant) -> Wait<'_> {
        Box::pin(async move {
            while now() < at {
                tokio::time::sleep(at - now()).await;
            }
        })
    }

    fn random(&self) -> StdRng {
        StdRng::from_rng(&mut rand::rng())
    }

    fn switchboard(&self) -> Option<&Switchboard> {
        Some(&self.switchboard)
    }

    fn arm(&self, store: &mut Store<State>) {
        store.set_epoch_deadline(1);
        store.epoch_deadline_async_yield_and_update(1);
    }

    /// Uses the thread's CPU clock, so a busy or paused machine costs the guest nothing.
    fn charge(&self, step: &mut dyn FnMut()) -> Duration {
        self.guest_running.store(true, Ordering::Release);
        self.ticker.unpark();
        let before = clock::read(ClockId::ThreadCPUTime);
        step();
        self.guest_running.store(false, Ordering::Release);
        clock::read(ClockId::ThreadCPUTime) - before
    }
}
