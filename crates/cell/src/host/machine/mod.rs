//! Real clocks, the system's randomness, and preemption by epochs.

mod reaper;
mod ticker;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rustix::time::ClockId;
use torpor_model::{Digest, Instant};
use wasmtime::{Engine, Store, UpdateDeadline};

use self::reaper::Reaper;
use super::HostCallRouter;
use super::code_file::Archives;
use crate::clock::{self, Stopwatch, now};
use crate::guest::{Machine, Reading, State, Wait};

pub(super) struct RealMachine {
    reaper: Reaper,
    router: Arc<HostCallRouter>,
    archives: Archives,
}

impl RealMachine {
    pub fn start(
        engines: Vec<Engine>,
        cells: u32,
        router: Arc<HostCallRouter>,
        archives: Archives,
    ) -> io::Result<Arc<RealMachine>> {
        ticker::start(engines)?;
        Ok(Arc::new(RealMachine { reaper: Reaper::start(cells)?, router, archives }))
    }

    /// After the turn of a call that has used so much `cpu`, and goes on.
    pub fn note_unfinished(&self, cpu: Duration) {
        ticker::note_unfinished(cpu);
    }

    pub fn rest(&self) {
        ticker::rest();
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

    fn router(&self) -> Option<&HostCallRouter> {
        Some(&self.router)
    }

    fn read_archive(&self, component: Digest, archive: usize, wanted: Range<usize>) -> Reading<'_> {
        Box::pin(self.archives.read(component, archive, wanted))
    }

    fn arm(&self, store: &mut Store<State>) {
        store.set_epoch_deadline(1);
        store.epoch_deadline_callback(|store| {
            store.data().preempt();
            Ok(UpdateDeadline::Yield(1))
        });
    }

    fn charge(&self, step: &mut dyn FnMut()) -> Duration {
        let stopwatch = Stopwatch::start(now());
        ticker::during(step);
        stopwatch.stop(now())
    }

    fn free_large(&self, store: Store<State>) {
        self.reaper.reap(store);
    }
}
