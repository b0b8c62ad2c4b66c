//! The threads that work on the store: one writer, some readers, and one for snapshots.
//!
//! The core bounds the reads that it has outstanding, so the queues here need no bound of their
//! own. Any error ends the process, because nobody knows any more what the disk holds.

use std::io;
use std::sync::Arc;

use anyhow::Context;
use crossbeam_channel::Sender;
use torpor_core::disk::{Read, ReadId, Write};
use torpor_core::event::Event;
use torpor_core::map::{GroupId, NodeId};
use torpor_core::state::DiskError;
use torpor_model::Digest;
use torpor_store::{Opened, Options, RealDisk, Store};

use super::Inputs;
use crate::code::CodeFiles;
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

pub(crate) struct DiskThreads {
    writes: Sender<Job>,
    reads: Sender<Job>,
    /// One thread keeps pins and releases in order, and bulk out of the way of lookups.
    snapshots: Sender<Job>,
}

impl DiskThreads {
    pub fn start(store: Store, readers: usize, inputs: &Inputs) -> io::Result<DiskThreads> {
        let store = Arc::new(store);
        let start = |name: &str, threads: usize| {
            let (jobs, queue) = crossbeam_channel::unbounded();
            for _ in 0..threads {
                let (store, queue, inputs) = (store.clone(), queue.clone(), inputs.clone());
                let work = move || queue.iter().for_each(|job| work(&store, job, &inputs));
                std::thread::Builder::new().name(name.into()).spawn(work)?;
            }
            io::Result::Ok(jobs)
        };
        Ok(DiskThreads {
            writes: start("store-write", 1)?,
            reads: start("store-read", readers)?,
            snapshots: start("store-snapshot", 1)?,
        })
    }

    pub fn write(&self, write: Write) {
        submit(&self.writes, Job::Write(write));
    }

    pub fn read(&self, id: ReadId, read: Read) {
        let is_snapshot = matches!(read, Read::Snapshot { .. });
        submit(if is_snapshot { &self.snapshots } else { &self.reads }, Job::Read(id, read));
    }

    pub fn release_snapshot(&self, group: GroupId, reader: NodeId) {
        submit(&self.snapshots, Job::ReleaseSnapshot(group, reader));
    }
}

fn submit(queue: &Sender<Job>, job: Job) {
    queue.send(job).expect("the threads live as long as their queue");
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
