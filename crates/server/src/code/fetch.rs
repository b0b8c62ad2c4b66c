//! Making this node's copies whole: from a peer's, or by compiling what is left of its own.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use tokio::time::Instant;
use torpor_cell::parts::Needs;
use torpor_model::{Digest, Problem};
use torpor_packs::{PutError, Record};
use torpor_state::map::NodeId;

use super::transfer::{Client, join_records};
use super::{CodeService, attempt};

/// Enough to compile the largest component again. A silent peer is noticed much sooner.
pub(super) const FETCH_TIMEOUT: Duration = Duration::from_secs(600);
/// For each batch for which no call waits. The core has only a few under way.
const BACKGROUND_BYTES_PER_SECOND: f64 = 64e6;
const LEND_BYTES_PER_SECOND: f64 = 256e6;
const LEND_TIMEOUT: Duration = Duration::from_secs(60);

impl CodeService {
    /// Whether this node's copy is now whole and durable.
    pub async fn fetch(self: Arc<Self>, from: NodeId, component: Digest) -> bool {
        attempt("obtain", component, FETCH_TIMEOUT, async {
            if self.is_whole(component).await {
                return Ok(true);
            }
            match self.client(from) {
                _ if from == self.node => self.compile_again(component).await,
                Some(client) => Ok(!self.copy(&client, &[component]).await?.is_empty()),
                None => Ok(false),
            }
        })
        .await
    }

    /// Those of the components that are now here, and whether `from` has given all that it has of the others.
    /// It takes its time, to leave the disks to calls.
    pub async fn fetch_many(
        self: Arc<Self>,
        from: NodeId,
        components: &[Digest],
    ) -> (Vec<Digest>, bool) {
        let (mut here, mut lacking) = self.sort_out(components.to_vec()).await;
        if from == self.node {
            let one = async |name| self.clone().fetch(from, name).await.then_some(name);
            let compiles: Vec<_> = lacking.iter().copied().map(one).collect();
            let done = futures_util::stream::iter(compiles)
                .buffer_unordered(self.compiles.capacity.processes);
            here.extend(done.collect::<Vec<_>>().await.into_iter().flatten());
            lacking.retain(|name| !here.contains(name));
            return (here, !self.fails_to_read_any(lacking).await);
        }
        let Some((client, first)) = self.client(from).zip(lacking.first().copied()) else {
            return (here, lacking.is_empty());
        };
        let mut unasked = &lacking[..];
        while !unasked.is_empty() {
            let began = Instant::now();
            let copy = async { self.copy(&client, unasked).await.map(Some) };
            let Some(copied) = attempt("obtain", unasked[0], FETCH_TIMEOUT, copy).await else {
                return (here, false);
            };
            unasked = after(unasked, copied.last().map(|(name, _)| *name));
            here.extend(copied.iter().map(|(name, _)| *name));
            pace(began, copied.iter().map(|(_, bytes)| bytes).sum()).await;
        }
        lacking.retain(|name| !here.contains(name));
        let has_given_all = self.take_uploads(&client, lacking.clone()).await;
        attempt("obtain", first, FETCH_TIMEOUT, self.take_remains(&client, &lacking)).await;
        (here, has_given_all)
    }

    /// The bytes that were uploaded, from this node's disk or else from one of `replicas`.
    pub async fn original(self: &Arc<Self>, name: Digest, replicas: &[NodeId]) -> Option<Bytes> {
        let mut replicas = replicas.iter().filter(|replica| **replica != self.node);
        loop {
            if let Some(bytes) = self.own_original(name).await {
                return Some(bytes);
            }
            let Some(replica) = replicas.next() else { break };
            self.clone().fetch(*replica, name).await;
        }
        self.search_for(name).await;
        self.own_original(name).await
    }

    pub(super) async fn own_original(&self, name: Digest) -> Option<Bytes> {
        let (_turn, files) = (self.rebuilds.acquire().await, self.files.clone());
        self.pool.run(move || files.original(name)).await
    }

    /// For a backup: the first of `names` and a few more, end to end. None of them is stored here.
    pub async fn lend(&self, names: &[Digest], mut replicas: Vec<NodeId>) -> Option<Bytes> {
        replicas.sort_by_key(|replica| *replica != self.node);
        let (first, last) = (replicas.first().copied(), replicas.len());
        replicas.extend(first.filter(|first| *first == self.node));
        for (place, from) in replicas.into_iter().enumerate() {
            if place == last {
                self.search_for(names[0]).await;
            }
            let began = Instant::now();
            let records = attempt("lend", names[0], LEND_TIMEOUT, async {
                match self.client(from) {
                    _ if from == self.node => Ok(self.load(names.to_vec()).await),
                    Some(client) => client.get(names, &self.incoming).await,
                    None => Ok(Vec::new()),
                }
            })
            .await;
            if records.first().is_some_and(|record| record.name() == names[0]) {
                let bytes = join_records(records);
                let due = Duration::from_secs_f64(bytes.len() as f64 / LEND_BYTES_PER_SECOND);
                tokio::time::sleep_until(began + due).await;
                return Some(bytes);
            }
        }
        None
    }

    /// Those that the index has, and the others.
    async fn sort_out(&self, names: Vec<Digest>) -> (Vec<Digest>, Vec<Digest>) {
        let files = self.files.clone();
        self.pool.run(move || names.into_iter().partition(|name| files.claim(*name))).await
    }

    /// Reads the component and all that it needs. Whatever is damaged counts as absent from then on.
    async fn is_whole(&self, component: Digest) -> bool {
        let record = self.load(vec![component]).await.pop();
        let Some(needs) = record.map(|record| record.header().needs.clone()) else { return false };
        let mut whole = true;
        for need in needs {
            whole &= !self.load(vec![need]).await.is_empty();
        }
        whole
    }

    /// Stores the first few of `names` that the peer has, and returns their names and sizes.
    async fn copy(&self, peer: &Client, names: &[Digest]) -> anyhow::Result<Vec<(Digest, usize)>> {
        let records = self.get_from(peer, names).await?;
        let mut copied: Vec<_> = records.iter().map(|it| (it.name(), it.bytes().len())).collect();
        let mut records = self.without_foreign(records).await?;
        if let Err(error) = self.store(records.clone()).await {
            let PutError::Needs(needs) = error else { return Err(error.into()) };
            // They are small beside what they need, and must not hold memory while that waits for it.
            records = records.iter().map(unheld).collect();
            let mut absent = BTreeSet::new();
            for need in needs {
                let shared = self.get_from(peer, &[need]).await?;
                absent.extend(shared.is_empty().then_some(need));
                self.store(self.without_foreign(shared).await?).await?;
            }
            let lacks = |it: &mut Record| it.header().needs.iter().any(|it| absent.contains(it));
            let dropped: BTreeSet<_> = records.extract_if(.., lacks).map(|it| it.name()).collect();
            copied.retain(|(name, _)| !dropped.contains(name));
            self.store(records).await?;
        }
        Ok(copied)
    }

    async fn get_from(&self, peer: &Client, names: &[Digest]) -> anyhow::Result<Vec<Record>> {
        let records = peer.get(names, &self.incoming).await;
        records.inspect_err(|_| self.unanswered.store(true, Ordering::Relaxed))
    }

    pub(super) async fn search_for(&self, name: Digest) {
        let (_alone, files) = (self.searching.lock().await, self.files.clone());
        self.pool.run(move || files.search_for(name)).await;
    }

    async fn compile_again(&self, name: Digest) -> anyhow::Result<bool> {
        self.search_for(name).await;
        if self.is_whole(name).await || self.seal_files_again(name).await? {
            return Ok(true);
        }
        let files = self.files.clone();
        let Some(record) = self.pool.run(move || files.with_upload(name)).await else {
            return self.compile_original(name).await;
        };
        match Needs::of(record.header()) {
            Some(needs) => match self.restore_engine(record, needs).await {
                Err(error) if may_pass(&error) || !self.compile_original(name).await? => {
                    return Err(error);
                }
                _ => {}
            },
            None if record.header().engine.is_none() => return Ok(false),
            None => self.compile_from(record).await?,
        }
        Ok(true)
    }
}

/// What is left to ask a peer for. It goes through `names` in order, so it lacks those that it has passed over.
pub(super) fn after(names: &[Digest], last_given: Option<Digest>) -> &[Digest] {
    names.iter().position(|name| Some(*name) == last_given).map_or(&[], |last| &names[last + 1..])
}

/// Waits until a transfer for which no call waits has taken its time.
pub(super) async fn pace(began: Instant, bytes: usize) {
    let due = Duration::from_secs_f64(bytes as f64 / BACKGROUND_BYTES_PER_SECOND);
    tokio::time::sleep_until(began + due).await;
}

/// Whether a compiler or the disk has failed, so that nothing need be lost.
fn may_pass(error: &anyhow::Error) -> bool {
    error.is::<Problem>() || matches!(error.downcast_ref(), Some(PutError::Disk(_)))
}

pub(super) fn unheld(record: &Record) -> Record {
    Record::take(&mut Bytes::copy_from_slice(record.bytes())).expect("it was a record before")
}
