//! A node's code: compiling it, keeping it, and moving it between members.
//!
//! Records are checked each time that they leave a disk or come from a peer, so damage never spreads.
//! Hashing and file work run on a fixed pool, and transfers on the control runtime.

mod batches;
mod collect;
mod compiles;
mod fetch;
mod files;
mod foreign;
mod images;
pub(crate) mod learning;
mod loads;
pub(crate) mod queue;
mod read_ahead;
mod read_back;
mod released;
mod remains;
mod sharing;
mod sites;
#[cfg(test)]
mod tests;
mod transfer;
mod upkeep;

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use rustix::io::Errno;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};
use torpor_cell::Source;
use torpor_core::config::UPLOAD_TIMEOUT;
use torpor_fair::{Budget, Tenant};
use torpor_model::activation::ComponentFacts;
use torpor_model::files::Role;
use torpor_model::secret::SecretKey;
use torpor_model::{Code, Digest, Problem};
use torpor_packs::{Marks, PutError, Reader, Record};
use torpor_state::DiskError;
use torpor_state::map::NodeId;

use self::batches::Batches;
pub(crate) use self::compiles::{Compiles, JOB_BYTES_MIN};
pub(crate) use self::files::CodeFiles;
#[cfg(test)]
pub(crate) use self::files::seal_whole;
pub(crate) use self::images::Image;
use self::images::Images;
pub(crate) use self::read_ahead::ReadAhead;
use self::sharing::Sharing;
pub(crate) use self::sites::FileUpload;
pub(crate) use self::transfer::Asker;
use self::transfer::Client;
use crate::budget::tie;
use crate::driver::disk::or_exit;
use crate::metrics::Level;
use crate::pool::Pool;

/// Half of them may be waiting for a sync.
const FILE_THREADS: usize = 8;
const READ_THREADS: usize = 4;
/// Putting an upload together takes copies of its base, which no request's claim covers.
const REBUILDS_MAX: usize = 2;

/// The code of an upload. The shared records that it needs are on this node's disk.
#[derive(Clone)]
pub(crate) struct Bundle {
    record: Record,
    /// Its pushes end with its last clone.
    upload: watch::Sender<()>,
}

impl Bundle {
    fn new(record: Record) -> Bundle {
        Bundle { record, upload: watch::Sender::new(()) }
    }

    /// Whether it is now durable on `to`. Once the upload is answered, a replica that is slow or hung costs
    /// this node no memory: repair brings it the code.
    pub fn push(self, code: Arc<CodeService>, to: NodeId) -> impl Future<Output = bool> {
        let (record, mut upload) = (self.record, self.upload.subscribe());
        async move {
            tokio::select! {
                durable = code.push(to, record) => durable,
                _ = upload.changed() => false,
            }
        }
    }
}

pub(crate) struct CodeService {
    node: NodeId,
    files: Arc<CodeFiles>,
    /// For static files.
    pub reader: Reader,
    compiles: Compiles,
    sharing: Sharing,
    images: Images,
    pool: Pool,
    readers: Pool,
    rebuilds: Semaphore,
    /// Those who need a search wait here for one that is under way, and not on a thread.
    searching: tokio::sync::Mutex<()>,
    pub runtime: Handle,
    /// One for each peer that has a session.
    clients: Mutex<BTreeMap<NodeId, Client>>,
    /// One for each node that was ever pushed to.
    batches: Mutex<BTreeMap<NodeId, Batches>>,
    /// Apart, so that two nodes that fetch from each other cannot each wait for the other's memory
    /// budget.
    incoming: Budget,
    outgoing: Budget,
    /// Whether the disk has refused code since the core was last told.
    refused: AtomicBool,
    /// Whether a peer has failed to say what code it has, since the core was last told.
    unanswered: AtomicBool,
    /// Of the collection that has begun.
    marks: Mutex<Option<io::Result<Marks>>>,
}

impl CodeService {
    /// A quarter of `bytes` is for bases. Transfers have the rest, half each way, and wait beyond that.
    pub fn new(
        node: NodeId,
        files: Arc<CodeFiles>,
        compiles: Compiles,
        bytes: usize,
        runtime: &Handle,
    ) -> io::Result<CodeService> {
        let reader = Reader::new(files.dir()).with_few_descriptors();
        upkeep::start(Arc::downgrade(&files), reader.clone())?;
        Ok(CodeService {
            node,
            files,
            reader,
            compiles,
            sharing: Sharing::new(bytes / 4)?,
            images: Images::default(),
            pool: Pool::start("code-files", FILE_THREADS)?,
            readers: Pool::start("code-reads", READ_THREADS)?,
            searching: Default::default(),
            rebuilds: Semaphore::new(REBUILDS_MAX),
            runtime: runtime.clone(),
            clients: Mutex::default(),
            batches: Mutex::default(),
            incoming: Budget::unshared(bytes / 8 * 3),
            outgoing: Budget::unshared(bytes / 8 * 3),
            refused: AtomicBool::new(false),
            unanswered: AtomicBool::new(false),
            marks: Mutex::default(),
        })
    }

    /// Without it, this node prepares no revision that has a secret.
    pub fn with_secret_key(mut self, key: Option<SecretKey>) -> CodeService {
        self.images.secret_key = key;
        self
    }

    /// What kind of component it is, and the warnings for its uploader.
    pub async fn inspect(&self, component: Bytes) -> Result<(Role, Vec<&'static str>), Problem> {
        let inspect = move || {
            torpor_cell::check_nesting(&component)?;
            let when = torpor_snapshot::prepare_when(&component);
            let when = when.map_err(|damage| Code::InvalidComponent.because(damage))?;
            Ok((
                when.map_or(Role::Component, Role::Preparable),
                torpor_cell::upload_warnings(&component),
            ))
        };
        self.pool.run(inspect).await
    }

    /// Checks a component, and compiles it unless this node has its code.
    pub async fn compile(
        &self,
        tenant: Tenant,
        digest: Digest,
        component: Bytes,
    ) -> Result<(Bundle, ComponentFacts), Problem> {
        // Before the look at the disk, so that no build can end unseen between the two.
        let first = self.sharing.first_built(digest);
        let (bytes, files, size_bytes) = (component.clone(), self.files.clone(), component.len());
        let (actual, known) =
            self.pool.run(move || (Digest::of(&bytes), files.claim(digest))).await;
        check_digest(actual, digest, size_bytes)?;
        let known = if known { self.load(vec![digest]).await.pop() } else { None };
        let record = match known.filter(|record| record.header().note != 0) {
            Some(record) => record,
            None => {
                let upload = component.clone();
                self.pool
                    .run(move || {
                        torpor_cell::check_new_upload(&upload)
                            .and_then(|()| torpor_cell::check_warnings_show(&upload))
                    })
                    .await?;
                let shared = self.sharing.build(tenant.clone(), digest);
                let built = shared.get_or_try_init(|| self.build(tenant, digest, component));
                let record = tokio::select! {
                    biased;
                    record = first.wait() => record.clone(),
                    record = built => record?.clone(),
                };
                let _another_was_first = first.set(record.clone());
                held(record, (shared, first))
            }
        };
        let memory_bytes_min = record.header().note - 1;
        Ok((
            Bundle::new(record),
            ComponentFacts { size_bytes: size_bytes as u64, memory_bytes_min },
        ))
    }

    /// The record's note is one more than the memory that the component needs to start.
    async fn build(&self, tenant: Tenant, name: Digest, bytes: Bytes) -> Result<Record, Problem> {
        if let Some(tenant) = &tenant
            && let Some(packed) = self.split(tenant, name, &bytes).await?
        {
            return Ok(packed.record.with_note(packed.facts.memory_bytes_min + 1));
        }
        let compiled = self.compiles.compile(tenant, Source::Component(bytes.clone())).await?;
        let seal = move || {
            let record = torpor_cell::parts::whole_record(name, &bytes, &compiled);
            held(record.with_note(compiled.facts.memory_bytes_min + 1), compiled.artifact)
        };
        Ok(self.pool.run(seal).await)
    }

    pub fn recompiled(&self) -> u64 {
        self.compiles.recompiled()
    }

    pub fn levels(&self) -> impl Iterator<Item = Level> {
        self.compiles.levels().into_iter().chain([
            self.pool.level("code_files"),
            Level::of("code_incoming_bytes", &self.incoming),
            Level::of("code_outgoing_bytes", &self.outgoing),
        ])
    }

    /// Whether the record is now durable on `to`.
    pub async fn push(self: Arc<Self>, to: NodeId, record: Record) -> bool {
        let start = || {
            let code = Arc::downgrade(&self);
            Batches::start(&self.runtime, move |records| deliver(code.clone(), to, records))
        };
        let batches = lock(&self.batches).entry(to).or_insert_with(start).clone();
        tokio::time::timeout(UPLOAD_TIMEOUT, batches.push(record)).await.unwrap_or(false)
    }

    /// Sends the records, and before them any shared ones that the peer lacks.
    async fn send(&self, client: Client, records: Vec<Record>) -> anyhow::Result<()> {
        let needs = client.put(records.clone()).await?;
        for &need in &needs {
            let shared = self.load(vec![need]).await;
            ensure!(!shared.is_empty(), "this node has lost its shared code");
            client.put(shared).await?;
        }
        let stored = needs.is_empty() || client.put(records).await?.is_empty();
        ensure!(stored, "a peer has lost its shared code");
        Ok(())
    }

    async fn store(&self, records: Vec<Record>) -> Result<(), PutError> {
        if records.is_empty() {
            return Ok(());
        }
        let files = self.files.clone();
        let stored = self.pool.run(move || files.put(&records)).await;
        if let Err(PutError::Disk(error)) = &stored {
            self.note_refusal(error);
        }
        stored
    }

    fn note_refusal(&self, error: &io::Error) {
        exit_if_disk_failed(error);
        self.refused.store(true, Ordering::Relaxed);
    }

    fn client(&self, peer: NodeId) -> Option<Client> {
        lock(&self.clients).get(&peer).cloned()
    }
}

async fn deliver(code: Weak<CodeService>, to: NodeId, records: Vec<Record>) -> bool {
    let Some(code) = code.upgrade() else { return false };
    attempt("store", records[0].name(), UPLOAD_TIMEOUT, async {
        match code.client(to) {
            _ if to == code.node => code.store(records).await?,
            Some(client) => code.send(client, records).await?,
            None => return Ok(false),
        }
        Ok(true)
    })
    .await
}

/// A disk that fails stops the node, as it does below the store.
fn exit_if_disk_failed(error: &io::Error) {
    if Errno::from_io_error(error) == Some(Errno::IO) {
        or_exit("keep code", Err(DiskError::Failed(error.to_string())))
    }
}

fn check_digest(actual: Digest, claimed: Digest, size_bytes: usize) -> Result<(), Problem> {
    let detail = format_args!("the {size_bytes} bytes have the digest {actual}, not {claimed}");
    if actual == claimed { Ok(()) } else { Err(Code::DigestMismatch.because(detail)) }
}

/// The same record, which keeps `claim` for as long as it lives.
fn held(record: Record, claim: impl Send + 'static) -> Record {
    Record::take(&mut tie(record.bytes().clone(), claim)).expect("it was a record before")
}

fn lock<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

/// `work` gives the default for the failures that are routine, such as a peer that is away.
async fn attempt<T: Default>(
    action: &str,
    digest: Digest,
    limit: Duration,
    work: impl Future<Output = anyhow::Result<T>>,
) -> T {
    let result = tokio::time::timeout(limit, work).await.unwrap_or_else(|late| Err(late.into()));
    result
        .inspect_err(|error| {
            let cause = format!("{error:#}");
            tracing::warn!(event = "CodeWorkFailed", action, %digest, cause, "work on code failed");
        })
        .unwrap_or_default()
}
