//! Takes cores away in bursts, as a busy hypervisor does, with one real-time thread for each.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::channel;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rustix::thread::{CpuSet, gettid, sched_setaffinity};

use super::network::run;
use crate::clock;

/// No burst is longer than this many times the mean.
const BURST_MEANS_MAX: f64 = 8.0;

/// It goes on until this is dropped.
#[derive(Default)]
pub struct Theft(Arc<AtomicBool>);

impl Theft {
    /// Takes this `share` of a core, in bursts of that `mean` length.
    pub fn take(&self, core: usize, share: f64, mean: Duration, seed: u64) -> Result<()> {
        let (is_over, (tell, told)) = (self.0.clone(), channel());
        std::thread::spawn(move || {
            let seized = seize(core);
            let (may_steal, mut random) = (seized.is_ok(), SmallRng::seed_from_u64(seed));
            let _has_failed = tell.send(seized);
            let mut at = clock::now();
            while may_steal && !is_over.load(Relaxed) {
                at = at + mean.mul_f64(random.sample::<f64, _>(Exp1) * (1.0 - share) / share);
                std::thread::sleep(at - clock::now());
                at = at + mean.mul_f64(random.sample::<f64, _>(Exp1).min(BURST_MEANS_MAX));
                while clock::now() < at && !is_over.load(Relaxed) {}
            }
        });
        told.recv()?
    }
}

fn seize(core: usize) -> Result<()> {
    let mut only = CpuSet::new();
    only.set(core);
    sched_setaffinity(None, &only)?;
    run(&format!("chrt --fifo --pid 50 {}", gettid().as_raw_pid()))
}

impl Drop for Theft {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}
