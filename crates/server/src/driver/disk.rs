//! The threads that work on the store: a writer for each track, some readers, one for long reads,
//! one for snapshots, one for upkeep and one that watches the room on the disk. What is small and
//! all in memory needs none of them, and is done in the core's turn.
//!
//! The core bounds the reads that it has outstanding, so the queues here need no bound of their
//! own. A write waits while the disk is full. Any other error ends the process, because nobody knows
//! any more what the disk holds.

mod canvass;
mod jobs;
mod room;
mod upkeep;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Waker;
use std::thread::{self, Thread};

use anyhow::Context;
use torpor_cell::{Heap, now};
use torpor_core::config::Bounds;
use torpor_core::event::Event;
use torpor_model::{Digest, Instant, Name};
use torpor_state::disk::{Read, ReadId, Track, Write};
use torpor_state::map::{GroupId, NodeId};
use torpor_state::{DiskError, Query};
use torpor_store::{Condition, OpenError, Opened, Options, RealDisk, Store};

use self::jobs::Jobs;
pub(crate) use self::room::disk_bytes;
use super::{Input, Inputs};
use crate::code::CodeFiles;
use crate::metrics::Level;
use crate::setup::config::NodeConfig;
use crate::setup::credentials::Charter;
use crate::setup::memory::Memory;
use crate::setup::token;

pub(crate) fn open_store(
    config: &NodeConfig,
    charter: &Charter,
    node: NodeId,
    files: Arc<CodeFiles>,
    memory: Memory,
) -> anyhow::Result<Opened> {
    let (place, held) = (config.data.display(), files.clone());
    let cannot_open = || format!("cannot open the store in {place}");
    let mut disk = RealDisk::new(&config.data, &config.witness, move |digest| held.is_here(digest))
        .with_context(cannot_open)?;
    // Changes gather twice over while a checkpoint is written.
    let (cache_bytes, memory_bytes) = (memory.caches / 4, memory.caches / 8);
    let options = Options { cache_bytes, memory_bytes, on_set_aside, ..options(charter, node) }
        .within(disk_bytes(&config.data));
    // Opening the code would change its index, which is then that of a later release too.
    if let Err(newer @ OpenError::Newer { .. }) = RealDisk::check(&config.data, &options) {
        return Err(newer).with_context(cannot_open);
    }
    if let Some(cause) = disk.keep_witness(&options).with_context(cannot_open)? {
        let effect = "there is no witness in memory, so each restart counts as a reboot";
        tracing::warn!(event = "WitnessUnavailable", %cause, "{effect}");
    }
    disk.persist = |write| room::when_there_is_room(write, lacks_room);
    Store::make_room(&disk, &options).with_context(cannot_open)?;
    room::when_there_is_room(|| files.open(), lacks_room)
        .with_context(|| format!("cannot keep code in {place}"))?;
    disk.code_needs_check = !files.is_complete();
    let disk = Arc::new(disk);
    let is_full = |error: &_| matches!(error, OpenError::Disk(DiskError::Full));
    let mut opened = room::when_there_is_room(|| Store::open(disk.clone(), &options), is_full)
        .with_context(cannot_open)?;
    files.checked();
    let is_witnessed = matches!(opened.condition, Condition::Intact);
    if let Some(write) = canvass::mark(&mut opened.recovered, node, is_witnessed) {
        room::when_there_is_room(|| opened.store.write(&write), |it| matches!(it, DiskError::Full))
            .with_context(cannot_open)?;
    }
    Ok(opened)
}

fn on_set_aside(cause: &str) {
    let advice = "If no peer has its shards, that file is their only copy";
    let kept = "is kept in the data folder as the newest `store.damaged`";
    tracing::warn!(event = "StoreSetAside", cause, "the store is damaged, and {kept}. {advice}");
}

fn lacks_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

pub(crate) fn found_store(
    config: &NodeConfig,
    charter: &Charter,
    node: NodeId,
) -> anyhow::Result<Store> {
    let disk = RealDisk::new(&config.data, &config.witness, |_| false)?;
    Ok(Store::found(Arc::new(disk), &options(charter, node), &charter.map)?.store)
}

fn options(charter: &Charter, node: NodeId) -> Options {
    let cluster = Digest::of(charter.cluster_id.as_str().as_bytes());
    let format = crate::upgrade::this_program().store_format;
    Options { format, ..Options::new(cluster, node, u64::from_le_bytes(token::random())) }
}

pub(crate) fn check_store(
    config: &NodeConfig,
    charter: &Charter,
    node: NodeId,
) -> Result<(), OpenError> {
    RealDisk::check(&config.data, &options(charter, node))
}

enum Job {
    Write(Write),
    Read(ReadId, Read),
    /// If it turns out long, it goes to this queue, so that it holds up no brief read.
    BriefRead(ReadId, Read, Queue),
    ReleaseSnapshot(GroupId, NodeId),
}

#[derive(Clone)]
struct Queue {
    jobs: Arc<Jobs<Job>>,
    progress: Arc<Progress>,
}

#[derive(Default)]
struct Progress {
    unfinished: AtomicU64,
    /// When the job that was started last had been submitted.
    submitted: AtomicU64,
}

pub(crate) struct DiskThreads {
    pub store: Arc<Store>,
    inputs: Inputs,
    writes: Queue,
    applies: Queue,
    maps: Queue,
    reads: Queue,
    long_reads: Queue,
    /// One thread keeps pins and releases in order, and bulk out of the way of lookups.
    snapshots: Queue,
}

impl DiskThreads {
    pub fn start(store: Arc<Store>, readers: usize, inputs: &Inputs) -> io::Result<DiskThreads> {
        let shared = store.clone();
        let keeper = store.clone();
        let keep = move || or_exit("maintain", upkeep::run(&keeper));
        let upkeep = thread::Builder::new().name("store-upkeep".into()).spawn(keep)?;
        let (watched, told) = (store.clone(), inputs.clone());
        let watch = move || or_exit("measure", room::watch(&watched, &told));
        thread::Builder::new().name("store-room".into()).spawn(watch)?;
        let worker = Worker { store, inputs: inputs.clone(), upkeep: upkeep.thread().clone() };
        Ok(DiskThreads {
            store: shared,
            inputs: inputs.clone(),
            writes: Queue::start("store-write", 1, &worker)?,
            applies: Queue::start("store-apply", 1, &worker)?,
            maps: Queue::start("store-map", 1, &worker)?,
            reads: Queue::start("store-read", readers, &worker)?,
            long_reads: Queue::start("store-long-read", 1, &worker)?,
            snapshots: Queue::start("store-snapshot", 1, &worker)?,
        })
    }

    /// For the next turn, which the thread that is in this one then takes.
    fn report(&self, event: Event) {
        self.inputs.executor.post([Input::Event { event: event.into(), _claim: None }].into_iter());
    }

    /// This and the next two return what must be woken after the turn.
    #[must_use]
    pub fn write(&self, write: Write) -> Option<Waker> {
        if let Some(written) = self.store.write_at_once(&write) {
            self.report(Event::Written(written));
            return None;
        }
        let queue = match write.track() {
            Track::Log => &self.writes,
            Track::Apply => &self.applies,
            Track::Map => &self.maps,
        };
        queue.submit(None, Job::Write(write))
    }

    #[must_use]
    pub fn read(&self, id: ReadId, read: Read) -> Option<Waker> {
        if let Some(result) = self.store.read_at_once(&read) {
            self.report(Event::Read { id, result });
            return None;
        }
        match read {
            Read::Snapshot { .. } | Read::Changes { .. } => {
                self.snapshots.submit(None, Job::Read(id, read))
            }
            _ => self.reads.submit(
                tenant_of(&read).cloned(),
                Job::BriefRead(id, read, self.long_reads.clone()),
            ),
        }
    }

    #[must_use]
    pub fn release_snapshot(&self, group: GroupId, reader: NodeId) -> Option<Waker> {
        self.snapshots.submit(None, Job::ReleaseSnapshot(group, reader))
    }

    pub fn levels(&self, bounds: &Bounds) -> [Level; 3] {
        [
            self.writes.level("store_writes", 1),
            self.applies.level("store_applies", 1),
            self.reads.level("store_reads", bounds.calls),
        ]
    }
}

/// Anybody can invent host names, so their reads have a line of their own.
static HOST_NAMES: std::sync::LazyLock<Name> =
    std::sync::LazyLock::new(|| "torpor--host-names".parse().expect("it is a name"));

/// Whose turn a read takes.
fn tenant_of(read: &Read) -> Option<&Name> {
    let Read::Query { query, .. } = read else { return None };
    match query {
        Query::Generations { service, .. }
        | Query::FormerSecrets { service }
        | Query::Route { service }
        | Query::Life { service }
        | Query::Domains { service, .. }
        | Query::Call { service, .. }
        | Query::Writes { service, .. }
        | Query::LargeCall { service, .. }
        | Query::Schedules { service }
        | Query::Code { service, .. } => Some(&service.tenant),
        Query::KeyValue { access, .. } => Some(&access.service.tenant),
        Query::Upload(upload) => Some(&upload.service.tenant),
        Query::Bind(query) => Some(&query.binding.service.tenant),
        Query::Growth(change) | Query::GrowthWithin(change, _) | Query::Recipe(change) => {
            Some(&change.service.tenant)
        }
        Query::Services { tenant, .. }
        | Query::Tenant { tenant, .. }
        | Query::Challenge { tenant, .. }
        | Query::Holds { tenant, .. } => Some(tenant),
        Query::Page(_)
        | Query::Step(_)
        | Query::Time
        | Query::Unsettled { .. }
        | Query::OpenJobs { .. } => None,
        Query::Name(_) | Query::Certificates(_) => Some(&HOST_NAMES),
        // Anybody can name a tenant in a token, and must not fill its line that way.
        Query::Token { .. }
        | Query::Map
        | Query::Due { .. }
        | Query::JobIndex { .. }
        | Query::Survey(_) => None,
    }
}

impl Queue {
    fn start(name: &str, threads: usize, worker: &Worker) -> io::Result<Queue> {
        let queue = Queue { jobs: Arc::new(Jobs::new()), progress: Arc::default() };
        for _ in 0..threads {
            let (worker, jobs, progress) =
                (worker.clone(), queue.jobs.clone(), queue.progress.clone());
            thread::Builder::new().name(name.into()).spawn(move || {
                Heap::enable_thread_cache();
                loop {
                    jobs.serve(|submitted, job| {
                        progress.submitted.store(submitted.0, Ordering::Relaxed);
                        let began = now();
                        worker.work(job);
                        now() - began
                    });
                    progress.unfinished.fetch_sub(1, Ordering::Relaxed);
                }
            })?;
        }
        Ok(queue)
    }

    fn submit(&self, tenant: Option<Name>, job: Job) -> Option<Waker> {
        let now = now();
        if self.progress.unfinished.fetch_add(1, Ordering::Relaxed) == 0 {
            self.progress.submitted.store(now.0, Ordering::Relaxed);
        }
        self.jobs.push(tenant, now, job)
    }

    fn level(&self, queue: &'static str, bound: usize) -> Level {
        let depth = self.progress.unfinished.load(Ordering::Relaxed) as usize;
        let submitted = Instant(self.progress.submitted.load(Ordering::Relaxed));
        Level::new(queue, depth, bound).waiting_since((depth > 0).then_some(submitted))
    }
}

#[derive(Clone)]
struct Worker {
    store: Arc<Store>,
    inputs: Inputs,
    upkeep: Thread,
}

impl Worker {
    fn work(&self, job: Job) {
        let store = &self.store;
        self.inputs.complete_blocking(match job {
            Job::Write(write) => {
                let written = or_exit(
                    "write to",
                    room::when_there_is_room(
                        || store.write(&write),
                        |error| matches!(error, DiskError::Full),
                    ),
                );
                if store.needs_upkeep() {
                    self.upkeep.unpark();
                }
                Event::Written(written)
            }
            Job::Read(id, read) => Event::Read { id, result: or_exit("read", store.read(&read)) },
            Job::BriefRead(id, read, long) => match or_exit("read", store.read_briefly(&read)) {
                Some(result) => Event::Read { id, result },
                None => {
                    let idle = long.submit(tenant_of(&read).cloned(), Job::Read(id, read));
                    return idle.into_iter().for_each(Waker::wake);
                }
            },
            Job::ReleaseSnapshot(group, reader) => return store.release_snapshot(group, reader),
        });
    }
}

pub(crate) fn or_exit<T>(action: &str, result: Result<T, DiskError>) -> T {
    result.unwrap_or_else(|error| {
        let advice = match error {
            DiskError::Damaged(_) => "Start it again, and it rebuilds from its peers",
            DiskError::Failed(_) | DiskError::Full => {
                "Make room on the disk or replace it, then start the node again"
            }
        };
        tracing::error!(event = "StoreFailed", action, cause = %error, "the node stops. {advice}");
        crate::log::exit_failed()
    })
}
