//! A fixed set of threads for work that blocks, in place of Tokio's pool, which grows on demand.

use std::io;
use std::sync::Arc;

use tokio::sync::{Semaphore, oneshot};
use torpor_cell::Heap;

use crate::metrics::Level;

type Job = Box<dyn FnOnce() + Send>;

/// Its threads end when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Pool {
    jobs: crossbeam_channel::Sender<Job>,
    /// Jobs wait here and not in the channel, so that dropping a future withdraws its job.
    idle_threads: Arc<Semaphore>,
}

impl Pool {
    pub fn start(name: &str, threads: usize) -> io::Result<Pool> {
        Pool::start_below(name, threads, 0)
    }

    /// Its threads are so many steps of nice below this one.
    pub fn start_below(name: &str, threads: usize, niceness: i32) -> io::Result<Pool> {
        let (jobs, queue) = crossbeam_channel::bounded::<Job>(threads);
        for _ in 0..threads {
            let queue = queue.clone();
            let work = move || {
                rustix::process::nice(niceness).expect("anybody may lower a priority");
                let after_tidying = |_| {
                    Heap::tidy();
                    queue.recv()
                };
                while let Ok(job) = queue.recv_timeout(Heap::IDLE_AFTER).or_else(after_tidying) {
                    job();
                }
            };
            std::thread::Builder::new().name(name.into()).spawn(work)?;
        }
        Ok(Pool { jobs, idle_threads: Arc::new(Semaphore::new(threads)) })
    }

    pub fn level(&self, queue: &'static str) -> Level {
        let threads = self.jobs.capacity().expect("it has a place for each thread");
        Level::of_permits(queue, &self.idle_threads, threads)
    }

    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let thread = self.idle_threads.clone().acquire_owned().await;
        let (result, answer) = oneshot::channel();
        let job = move || {
            let _caller_left = result.send(work());
            drop(thread);
        };
        self.jobs.try_send(Box::new(job)).expect("there is a place for each thread");
        answer.await.expect("a job that panics ends the process")
    }
}
