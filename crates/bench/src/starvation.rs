//! How long each node's threads waited for a processor, as the kernel counts it.
//!
//! A thread that sleeps, blocks or computes does not wait, so nothing that a node does wrong is excused.
//! Time that a hypervisor took from a core counts for every node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use procfs::{CurrentSI, KernelStats};
use torpor_check::Delays;
use torpor_check::history::Record;
use torpor_model::Instant;

use crate::{clock, process};

const INTERVAL: Duration = Duration::from_millis(20);

pub struct Starvation {
    stop: mpsc::Sender<()>,
    sampler: JoinHandle<Vec<Sample>>,
}

struct Sample {
    began: Instant,
    ended: Instant,
    /// For each node, in all.
    waited: Vec<Duration>,
}

/// Counters that only rise, by thread or by core.
#[derive(Clone, Default)]
struct Counters(BTreeMap<i32, Duration>);

impl Counters {
    fn rise(&mut self, id: i32, to: Duration) -> Duration {
        to.saturating_sub(self.0.insert(id, to).unwrap_or_default())
    }
}

impl Starvation {
    /// Takes the present process of each node.
    pub fn watch(pids: Vec<Arc<AtomicU32>>) -> Starvation {
        let (mut threads, mut cores) = (Counters::default(), Counters::default());
        let mut waited = vec![Duration::ZERO; pids.len()];
        let mut last_began = clock::now();
        let mut sample = move || {
            let (began, stolen) = (clock::now(), stolen(&mut cores));
            for (waited, pid) in waited.iter_mut().zip(&pids) {
                let waits = queued(pid.load(Ordering::Relaxed), &mut threads);
                *waited += stolen + at_least_one_waited(&waits, clock::now() - last_began);
            }
            last_began = began;
            Sample { began, ended: clock::now(), waited: waited.clone() }
        };
        let (mut samples, (stop, stopped)) = (vec![sample()], mpsc::channel());
        let sampler = thread::spawn(move || {
            while stopped.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                samples.push(sample());
            }
            samples.push(sample());
            samples
        });
        Starvation { stop, sampler }
    }

    /// Gives each overdue call the time that its entry waited meanwhile.
    pub fn finish(self, records: &[Record], delays: &mut Delays) {
        drop(self.stop);
        let samples = self.sampler.join().expect("the sampler does not panic");
        for record in records {
            if let Record::Call(call) = record
                && !call.overdue().is_zero()
            {
                let waited = waited(&samples, call.entry as usize, call.start, call.end);
                delays.entry(call.id).or_default().entry = waited;
            }
        }
    }
}

/// Waits that ended within `span` overlap, as far as they add up to more. One may have begun before it.
fn at_least_one_waited(waits: &[Duration], span: Duration) -> Duration {
    waits.iter().sum::<Duration>().min(waits.iter().copied().fold(span, Duration::max))
}

/// Since the last time, for each thread.
fn queued(pid: u32, threads: &mut Counters) -> Vec<Duration> {
    let delays = process::threads(pid).filter_map(|it| Some((it.tid, it.schedstat().ok()?)));
    delays.map(|(id, stat)| threads.rise(id, Duration::from_nanos(stat.run_delay))).collect()
}

/// Since the last time, from the core that lost the most.
fn stolen(cores: &mut Counters) -> Duration {
    let times = KernelStats::current().into_iter().flat_map(|stats| stats.cpu_time);
    let rises = (0..).zip(times).filter_map(|(id, it)| Some(cores.rise(id, it.steal_duration()?)));
    rises.max().unwrap_or_default()
}

/// The kernel counts a wait when it ends, so this takes the samples just outside the call.
fn waited(samples: &[Sample], node: usize, start: Instant, end: Instant) -> Duration {
    let before = samples.partition_point(|it| it.ended <= start).saturating_sub(1);
    let after = samples.partition_point(|it| it.began < end).min(samples.len() - 1);
    let total = |place: usize| samples[place].waited.get(node).copied().unwrap_or_default();
    total(after) - total(before)
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use rustix::thread::{sched_getaffinity, sched_setaffinity};

    use super::*;
    use crate::process::{Process, split_cores};

    #[test]
    fn only_the_waits_of_its_own_entry_during_a_call_count() {
        let sample = |(at, ms)| Sample {
            began: Instant(at),
            ended: Instant(at + 1),
            waited: vec![Duration::ZERO, Duration::from_millis(ms)],
        };
        let samples = [(0, 0), (10, 500), (20, 507), (30, 509), (40, 900)].map(sample);
        assert_eq!(waited(&samples, 1, Instant(12), Instant(25)).as_millis(), 9);
        assert_eq!(waited(&samples, 0, Instant(12), Instant(25)).as_millis(), 0);
    }

    #[test]
    fn threads_that_wait_together_excuse_no_more_than_the_time_that_passed() {
        let of = |waits: [u64; 3]| at_least_one_waited(&waits.map(Duration::from_millis), INTERVAL);
        assert_eq!(
            [[1, 2, 3], [15, 15, 15], [90, 80, 0]].map(|it| of(it).as_millis()),
            [6, 20, 90]
        );
    }

    #[test]
    fn a_process_waits_while_it_shares_a_core_and_not_while_it_stands_still() {
        let (one, _) = split_cores(&sched_getaffinity(None).unwrap(), 1);
        sched_setaffinity(None, &one).unwrap();
        let command = ["sh", "-c", "while :; do :; done"].map(String::from);
        let spinner = Process::spawn(&command, Path::new("/dev/null")).unwrap();
        let (mut threads, mut shared) = (Counters::default(), Duration::ZERO);
        let give_up = clock::now() + Duration::from_secs(60);
        while shared < INTERVAL && clock::now() < give_up {
            shared += queued(spinner.pid, &mut threads)[0];
        }
        spinner.freeze().unwrap();
        queued(spinner.pid, &mut threads);
        thread::sleep(INTERVAL);
        let frozen = queued(spinner.pid, &mut threads)[0];
        spinner.kill().unwrap();
        assert!(shared >= INTERVAL && frozen.is_zero(), "{shared:?} {frozen:?}");
    }
}
