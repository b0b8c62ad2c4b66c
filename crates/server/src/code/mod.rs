//! A node's code: compiling it, keeping it, and moving it between members.
//!
//! Bytes are checked each time that they leave a disk or come from a peer, so damage never spreads.
//! Hashing and file work run on a fixed pool, and transfers on the control runtime.

mod compiles;
mod files;
mod read_ahead;
mod transfer;

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use tokio::runtime::Handle;
use torpor_cell::{Compiled, artifact};
use torpor_core::config::UPLOAD_TIMEOUT;
use torpor_core::map::NodeId;
use torpor_model::{Code, Digest, Problem};

pub(crate) use self::compiles::Compiles;
pub(crate) use self::files::CodeFiles;
pub(crate) use self::read_ahead::ReadAhead;
use self::transfer::Client;
use crate::budget::{Budget, tie};
use crate::metrics::Level;
use crate::pool::Pool;
use crate::shares::Tenant;

/// They mostly wait for syncs, which the disk merges.
const FILE_THREADS: usize = 8;
/// In memory for transfers, each way. Beyond it, a transfer waits.
const TRANSFER_BYTES_MAX: usize = 512 << 20;
/// Enough to compile the largest component again. A silent peer is noticed much sooner.
const FETCH_TIMEOUT: Duration = Duration::from_secs(600);

/// A component with its native code.
#[derive(Clone)]
pub(crate) struct Bundle {
    pub digest: Digest,
    pub component: Bytes,
    pub artifact: Bytes,
}

impl Bundle {
    fn size_bytes(&self) -> usize {
        self.component.len() + self.artifact.len()
    }

    fn verify(&self) -> anyhow::Result<()> {
        ensure!(Digest::of(&self.component) == self.digest, "the component is damaged");
        artifact::verify(&self.artifact, self.digest).context("the native code is unusable")
    }
}

pub(crate) struct CodeService {
    node: NodeId,
    files: Arc<CodeFiles>,
    compiles: Compiles,
    pool: Pool,
    pub runtime: Handle,
    /// One for each peer that has a session.
    clients: Mutex<BTreeMap<NodeId, Client>>,
    /// Apart, so that two nodes that fetch from each other cannot each wait for the other's room.
    incoming: Budget,
    outgoing: Budget,
}

impl CodeService {
    pub fn new(
        node: NodeId,
        files: Arc<CodeFiles>,
        compiles: Compiles,
        runtime: &Handle,
    ) -> io::Result<CodeService> {
        Ok(CodeService {
            node,
            files,
            compiles,
            pool: Pool::start("code-files", FILE_THREADS)?,
            runtime: runtime.clone(),
            clients: Mutex::default(),
            incoming: Budget::new(TRANSFER_BYTES_MAX),
            outgoing: Budget::new(TRANSFER_BYTES_MAX),
        })
    }

    /// Checks and compiles a component. Keeps nothing.
    pub async fn compile(
        &self,
        tenant: Tenant,
        digest: Digest,
        component: Bytes,
    ) -> Result<Compiled, Problem> {
        let bytes = component.clone();
        let actual = self.pool.run(move || Digest::of(&bytes)).await;
        if actual != digest {
            let length = component.len();
            let detail = format!("the {length} bytes have the digest {actual}, not {digest}");
            return Err(Code::DigestMismatch.because(detail));
        }
        self.compiles.compile(tenant, component).await
    }

    pub fn levels(&self) -> impl Iterator<Item = Level> {
        self.compiles.levels().into_iter().chain([
            self.pool.level("code_files"),
            self.incoming.level("code_incoming_bytes"),
            self.outgoing.level("code_outgoing_bytes"),
        ])
    }

    /// Whether the bundle is now durable on `to`.
    pub async fn push(self: Arc<Self>, to: NodeId, bundle: Bundle) -> bool {
        attempt("store", bundle.digest, UPLOAD_TIMEOUT, async {
            if to == self.node {
                return self.store(bundle).await.map(|()| true);
            }
            let Some(client) = self.client(to) else { return Ok(false) };
            client.push(bundle).await.map(|()| true)
        })
        .await
    }

    /// Whether this node's copy is now whole and durable.
    pub async fn fetch(self: Arc<Self>, from: NodeId, digest: Digest) -> bool {
        attempt("obtain", digest, FETCH_TIMEOUT, async {
            if self.load(digest).await.is_some() {
                return Ok(true);
            }
            let bundle = match self.client(from) {
                _ if from == self.node => self.recompile(digest).await?,
                Some(client) => client.fetch(digest, &self.incoming).await?,
                None => None,
            };
            let Some(bundle) = bundle else { return Ok(false) };
            self.store(bundle).await.map(|()| true)
        })
        .await
    }

    async fn recompile(&self, digest: Digest) -> anyhow::Result<Option<Bundle>> {
        let files = self.files.clone();
        let component = self.pool.run(move || files.load_component(digest)).await;
        let Some(component) = component else { return Ok(None) };
        let artifact = self.compiles.compile(None, component.clone()).await?.artifact;
        Ok(Some(Bundle { digest, component, artifact }))
    }

    async fn store(&self, bundle: Bundle) -> anyhow::Result<()> {
        let files = self.files.clone();
        self.pool.run(move || files.store(&bundle)).await
    }

    /// This node's copy, if it is whole and durable.
    async fn load(&self, digest: Digest) -> Option<Bundle> {
        let (files, same_files) = (self.files.clone(), self.files.clone());
        let size_bytes = self.pool.run(move || files.size_bytes(digest)).await?;
        let claim = self.outgoing.claim(size_bytes).await;
        let bundle = self.pool.run(move || same_files.load(digest)).await?;
        Some(Bundle { artifact: tie(bundle.artifact, claim), ..bundle })
    }

    fn client(&self, peer: NodeId) -> Option<Client> {
        self.clients.lock().expect("a panic ends the process").get(&peer).cloned()
    }
}

/// `work` gives false for the failures that are routine, such as a peer that is away.
async fn attempt(
    action: &str,
    digest: Digest,
    limit: Duration,
    work: impl Future<Output = anyhow::Result<bool>>,
) -> bool {
    let result = tokio::time::timeout(limit, work).await.unwrap_or_else(|late| Err(late.into()));
    result
        .inspect_err(|error| tracing::warn!("cannot {action} {digest}: {error:#}"))
        .unwrap_or(false)
}
