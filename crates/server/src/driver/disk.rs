//! The threads that work on the store: one writer, some readers, and one for snapshots.
//!
//! The core bounds the reads that it has outstanding, so the queues here need no bound of their
//! own. Any error ends the process, because nobody knows any more what the disk holds.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Context;
use crossbeam_channel::Sender;
use torpor_cell::now;
use torpor_core::config::Bounds;
use torpor_core::disk::{Read, ReadId, Write};
use torpor_core::event::Event;
use torpor_core::map::{GroupId, NodeId};
use torpor_core::state::DiskError;
use torpor_model::{Digest, Instant};
use torpor_store::{Opened, Options, RealDisk, Store};

use super::Inputs;
use crate::code::CodeFiles;
use crate::metrics::Level;
use crate::setup::config::NodeConfig;
use crate::setup::credentials::Charter;
use crate::setup::token;

pub(crate) fn open_store(
    config: &NodeConfig,
    charter: &Charter,
    node: NodeId,
    files: Arc<CodeFiles>,
) -> anyhow::Result<Opened> {
    let disk = RealDisk::new(&config.data, &config.witness, move |digest| files.has(digest));
    disk.and_then(|disk| Store::open(Arc::new(disk), &options(charter, node)))
        .with_context(|| format!("cannot open the store in {}", config.data.display()))
}

pub(crate) fn found_store(
    config: &NodeConfig,
    charter: &Charter,
    node: NodeId,
) -> anyhow::Result<()> {
    let disk = RealDisk::new(&config.data, &config.witness, |_| false)?;
    Store::found(Arc::new(disk), &options(charter, node), &charter.map)?;
    Ok(())
}

fn options(charter: &Charter, node: NodeId) -> Options {
    let cluster = Digest::of(charter.cluster_id.as_str().as_bytes());
    Options::new(cluster, node, u64::from_le_bytes(token::random()))
}

enum Job {
    Write(Write),
    Read(ReadId, Read),
    ReleaseSnapshot(GroupId, NodeId),
}

struct Queue {
    jobs: Sender<(Instant, Job)>,
    progress: Arc<Progress>,
}

#[derive(Default)]
struct Progress {
    unfinished: AtomicU64,
    /// When the job that was started last had been submitted.
    submitted: AtomicU64,
}

pub(crate) struct DiskThreads {
    writes: Queue,
    reads: Queue,
    /// One thread keeps pins and releases in order, and bulk out of the way of lookups.
    snapshots: Queue,
}

impl DiskThreads {
    pub fn start(store: Store, readers: usize, inputs: &Inputs) -> io::Result<DiskThreads> {
        let store = Arc::new(store);
        Ok(DiskThreads {
            writes: Queue::start("store-write", 1, &store, inputs)?,
            reads: Queue::start("store-read", readers, &store, inputs)?,
            snapshots: Queue::start("store-snapshot", 1, &store, inputs)?,
        })
    }

    pub fn write(&self, write: Write) {
        self.writes.submit(Job::Write(write));
    }

    pub fn read(&self, id: ReadId, read: Read) {
        let is_snapshot = matches!(read, Read::Snapshot { .. });
        (if is_snapshot { &self.snapshots } else { &self.reads }).submit(Job::Read(id, read));
    }

    pub fn release_snapshot(&self, group: GroupId, reader: NodeId) {
        self.snapshots.submit(Job::ReleaseSnapshot(group, reader));
    }

    pub fn levels(&self, bounds: &Bounds) -> [Level; 2] {
        [self.writes.level("store_writes", 1), self.reads.level("store_reads", bounds.calls)]
    }
}

impl Queue {
    fn start(name: &str, threads: usize, store: &Arc<Store>, inputs: &Inputs) -> io::Result<Queue> {
        let (jobs, queue) = crossbeam_channel::unbounded::<(Instant, Job)>();
        let progress = Arc::<Progress>::default();
        for _ in 0..threads {
            let (store, inputs) = (store.clone(), inputs.clone());
            let (queue, progress) = (queue.clone(), progress.clone());
            std::thread::Builder::new().name(name.into()).spawn(move || {
                for (submitted, job) in queue {
                    progress.submitted.store(submitted.0, Ordering::Relaxed);
                    work(&store, job, &inputs);
                    progress.unfinished.fetch_sub(1, Ordering::Relaxed);
                }
            })?;
        }
        Ok(Queue { jobs, progress })
    }

    fn submit(&self, job: Job) {
        let now = now();
        if self.progress.unfinished.fetch_add(1, Ordering::Relaxed) == 0 {
            self.progress.submitted.store(now.0, Ordering::Relaxed);
        }
        self.jobs.send((now, job)).expect("the threads live as long as their queue");
    }

    fn level(&self, queue: &'static str, bound: usize) -> Level {
        let depth = self.progress.unfinished.load(Ordering::Relaxed) as usize;
        let submitted = Instant(self.progress.submitted.load(Ordering::Relaxed));
        Level::new(queue, depth, bound).waiting_since((depth > 0).then_some(submitted))
    }
}

fn work(store: &Store, job: Job, inputs: &Inputs) {
    inputs.complete_blocking(match job {
        Job::Write(write) => Event::Written(or_exit("write to", store.write(&write))),
        Job::Read(id, read) => Event::Read { id, result: or_exit("read", store.read(&read)) },
        Job::ReleaseSnapshot(group, reader) => return store.release_snapshot(group, reader),
    });
}

fn or_exit<T>(action: &str, result: Result<T, DiskError>) -> T {
    result.unwrap_or_else(|error| {
        tracing::error!(
            "the node stops, because it cannot {action} its store: {error}. \
             Make room on the disk or replace it, then start the node again"
        );
        std::process::exit(1)
    })
}
