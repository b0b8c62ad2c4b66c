//! Keeps a server's cores busy until its rate and its memory have stopped changing.
//!
//! A run is steady once its last quarter agrees with the quarter before. So a longer run must hold
//! still for longer. Its figures are those of both quarters.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::task::JoinSet;
use torpor_model::Instant;

use super::server::{CALLERS_PER_CORE, Cpu, Server, place};
use super::traffic::Traffic;
use crate::clock;
use crate::pool::Pool;

const WINDOWS_MAX: usize = 32;
const RATE_TOLERANCE: f64 = 0.03;
const MEMORY_TOLERANCE: f64 = 0.05;

/// Callers that each send again once they are answered.
pub struct Saturation {
    counts: Arc<Counts>,
    callers: JoinSet<Result<()>>,
}

#[derive(Default)]
struct Counts {
    answered: AtomicU64,
    woken: AtomicU64,
    refused: AtomicU64,
    is_over: AtomicBool,
}

/// The totals at the end of a window.
#[derive(Clone, Copy)]
pub struct Reading {
    pub at: Instant,
    pub answered: u64,
    pub woken: u64,
    pub refused: u64,
    pub cpu: Cpu,
    pub memory_bytes: u64,
}

/// From the start of a run, and from the end of each window.
pub struct Readings(pub Vec<Reading>);

impl Saturation {
    pub fn start(server: &Server, traffic: &Arc<Traffic>) -> Saturation {
        let counts = Arc::<Counts>::default();
        let caller =
            |number| keep_calling(number, server.pools.clone(), traffic.clone(), counts.clone());
        let callers = JoinSet::from_iter((0..CALLERS_PER_CORE * server.cores).map(caller));
        Saturation { counts, callers }
    }

    /// Also ends after [`WINDOWS_MAX`].
    pub async fn until_steady(
        &mut self,
        server: &Server<'_>,
        window: Duration,
        windows_min: usize,
    ) -> Result<Readings> {
        let mut readings = Readings(vec![self.read(server)?]);
        for windows in 1..=WINDOWS_MAX {
            // A caller ends only with an error.
            if let Ok(Some(ended)) = tokio::time::timeout(window, self.callers.join_next()).await {
                ended??;
            }
            readings.0.push(self.read(server)?);
            if windows >= windows_min && readings.is_steady() {
                break;
            }
        }
        Ok(readings)
    }

    /// Waits for the last answers.
    pub async fn stop(self) -> Result<()> {
        self.counts.is_over.store(true, Relaxed);
        self.callers.join_all().await.into_iter().collect()
    }

    fn read(&self, server: &Server) -> Result<Reading> {
        let Counts { answered, woken, refused, .. } = &*self.counts;
        let (cpu, at) = (server.cpu()?, clock::now());
        let [answered, woken, refused] = [answered, woken, refused].map(|it| it.load(Relaxed));
        Ok(Reading { at, answered, woken, refused, cpu, memory_bytes: server.memory_bytes()? })
    }
}

/// A caller stays with one process, so that none is idle while another has a queue. It repeats a
/// refused call, since a server could otherwise choose the cheap ones.
async fn keep_calling(
    number: usize,
    pools: Vec<Arc<Pool>>,
    traffic: Arc<Traffic>,
    counts: Arc<Counts>,
) -> Result<()> {
    let (own, random) = (number % pools.len(), &mut SmallRng::seed_from_u64(number as u64));
    while !counts.is_over.load(Relaxed) {
        let (service, call) = traffic.draw(random);
        if place(service, pools.len(), random) == own {
            let (timing, refusals) = service.insist(&pools[own], call).await?;
            counts.answered.fetch_add(1, Relaxed);
            counts.woken.fetch_add(timing.wake.is_some().into(), Relaxed);
            counts.refused.fetch_add(refusals, Relaxed);
        }
    }
    Ok(())
}

impl Reading {
    /// Answers a second.
    pub fn rate_since(&self, earlier: &Reading) -> f64 {
        (self.answered - earlier.answered) as f64 / (self.at - earlier.at).as_secs_f64()
    }
}

impl Readings {
    /// Before, between and after the last two quarters.
    pub fn last_quarters(&self) -> [&Reading; 3] {
        let last = self.0.len() - 1;
        [2, 1, 0].map(|quarters| &self.0[last - quarters * (last / 4)])
    }

    /// In the last two quarters.
    pub fn busy_cores(&self) -> f64 {
        let [first, _, last] = self.last_quarters();
        last.cpu.all.saturating_sub(first.cpu.all).div_duration_f64(last.at - first.at)
    }

    pub fn is_steady(&self) -> bool {
        let [first, middle, last] = self.last_quarters();
        let change = |from: f64, to: f64| (to / from - 1.0).abs();
        change(middle.rate_since(first), last.rate_since(middle)) <= RATE_TOLERANCE
            && change(middle.memory_bytes as f64, last.memory_bytes as f64) <= MEMORY_TOLERANCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From the answers in each of 12 windows, and the memory at its end.
    fn is_steady(window: impl Fn(u64) -> (u64, u64)) -> bool {
        let reading = |windows| Reading {
            at: Instant(0) + Duration::from_secs(windows),
            answered: (1..=windows).map(|it| window(it).0).sum(),
            woken: 0,
            refused: 0,
            cpu: Cpu::default(),
            memory_bytes: window(windows).1,
        };
        Readings((0..=12).map(reading).collect()).is_steady()
    }

    #[test]
    fn a_run_is_steady_once_its_rate_and_its_memory_hold_still() {
        assert!(is_steady(|at| (100 * at.min(6), 100 * at.min(6))));
        assert!(!is_steady(|at| (1000 + 15 * at, 100)), "each window gains under 2%");
        assert!(!is_steady(|at| (1000 - 15 * at, 100)));
        assert!(!is_steady(|at| (1000, 100 + 3 * at)));
        assert!(!is_steady(|_| (0, 100)), "nothing is answered");
    }
}
