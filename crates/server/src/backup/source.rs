//! What a backup asks of a cluster, as a client of any node.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::{Digest, Name};
use torpor_packs::Record;
use torpor_state::Row;
use torpor_state::backup::{PAUSE, Page, Pass, Step, Walk};
use torpor_state::map::{Hash, RecoveryEpoch};

use super::Manifest;
use super::format::REQUESTS;
use super::spool::Spool;
use crate::setup::token;

const ROWS_PATH: &str = "/v1/cluster/backup/rows";
const CODE_PATH: &str = "/v1/cluster/backup/code";
const SIGN_PATH: &str = "/v1/cluster/backup/sign";
const MADE_PATH: &str = "/v1/cluster/backup/made";
pub(super) const BATCH_COMPONENTS: usize = 1024;
/// For one shard. Each is caused by an election, a handover or a collection.
pub(super) const RESTARTS_MAX: u32 = 20;
pub(super) const RESTLESS: &str = "a shard changes its leader again and again";
const RECOVERED: &str = "the cluster is being recovered";

#[derive(Serialize, Deserialize)]
pub(crate) struct RowsAnswer {
    pub cluster: Name,
    pub domain: String,
    pub engine: u64,
    pub page: Page,
    pub recovery_epoch: RecoveryEpoch,
    pub key: Option<Digest>,
}

/// A running cluster, with its signature of a manifest.
#[derive(Serialize, Deserialize)]
pub(crate) struct Signer {
    /// None from a node that has no key of secrets.
    pub signature: Option<Digest>,
    pub cluster: Name,
    /// The check value of its key of secrets.
    pub key: Option<Digest>,
}

/// Gets the first of `names` and a few more, end to end, from a replica of the shard with `hash`.
#[derive(Serialize, Deserialize)]
pub(crate) struct CodeAsk {
    pub hash: Hash,
    pub names: Vec<Digest>,
}

/// Tells a node of a backup that is whole, for its metrics.
#[derive(Serialize, Deserialize)]
pub struct Report {
    pub age_ms: u64,
    /// The next one is to begin at once.
    pub follows: bool,
}

/// Posts a body to a path of the control API, until it is answered or that is hopeless.
pub trait Post: AsyncFn(&'static str, Vec<u8>) -> anyhow::Result<Bytes> {}
impl<T: AsyncFn(&'static str, Vec<u8>) -> anyhow::Result<Bytes>> Post for T {}

/// It may have been collected since a row named it. Only if later rows still name it is it lost.
#[derive(Debug)]
pub(super) struct Unsent(pub Digest);

impl fmt::Display for Unsent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("cannot copy the code that a shard names")
    }
}

/// A walk over a cluster that is not recovered meanwhile.
#[derive(Clone)]
pub(super) struct Reading {
    walk: Walk,
    recovery_epoch: RecoveryEpoch,
    jobs: Arc<Spool>,
    /// The pages of those that have yet to amend their parts, and what is left of the last one.
    job_pages: Range<usize>,
    amendments: BTreeMap<usize, Vec<Row>>,
}

impl Reading {
    /// Marks all shards and reads their open jobs, so that rows come next. The manifest has no shards and no number yet.
    pub async fn begin(
        started_unix_ms: u64,
        post: &impl Post,
    ) -> anyhow::Result<(Reading, Manifest)> {
        let walk = Walk::new(u64::from_le_bytes(token::random()), Default::default());
        let id = walk.cursor().expect("it has not begun").backup;
        let RowsAnswer { cluster, domain, engine, page, recovery_epoch, key } =
            ask_rows(&walk, post).await?;
        let ((jobs, job_pages, amendments), mut spool) = (Default::default(), Spool::default());
        let mut reading = Reading { walk, recovery_epoch, jobs, job_pages, amendments };
        reading.walk.take(page).context(RECOVERED)?;
        while !reading.has_rows_left() {
            if let Step::Jobs(shard, rows) = reading.step(post).await? {
                spool.push(shard, &rows)?;
            }
        }
        (reading.job_pages, reading.jobs) =
            (spool.pages_within(reading.walk.hashes()), spool.into());
        tokio::time::sleep(PAUSE).await;
        let manifest = Manifest {
            cluster,
            domain,
            started_unix_ms,
            id,
            engine,
            shards: Vec::new(),
            recovery_epoch: None,
            key,
            number: None,
            version: super::VERSION,
            signature: None,
        };
        Ok((reading, manifest))
    }

    /// See [`Walk::lanes`].
    pub fn lanes(&self) -> Vec<Reading> {
        let lane = |walk: Walk| {
            let (job_pages, jobs) = (self.jobs.pages_within(walk.hashes()), self.jobs.clone());
            Reading { walk, jobs, job_pages, amendments: BTreeMap::new(), ..*self }
        };
        self.walk.lanes().map(lane).collect()
    }

    pub fn has_rows_left(&self) -> bool {
        self.walk.cursor().is_some_and(|cursor| cursor.pass == Pass::Rows)
    }

    pub fn is_done(&self) -> bool {
        self.walk.cursor().is_none() && self.job_pages.is_empty() && self.amendments.is_empty()
    }

    pub async fn step(&mut self, post: &impl Post) -> anyhow::Result<Step> {
        if self.walk.cursor().is_none() {
            if self.amendments.is_empty() {
                let page = self.job_pages.next().expect("it is not done");
                self.amendments = self.walk.amend(self.jobs.page(page)?);
            }
            let (place, rows) = self.amendments.pop_first().expect("no page is empty");
            return Ok(Step::Amend(place, rows));
        }
        let RowsAnswer { page, recovery_epoch, .. } = ask_rows(&self.walk, post).await?;
        ensure!(recovery_epoch == self.recovery_epoch, RECOVERED);
        self.walk.take(page).context(RECOVERED)
    }
}

async fn ask_rows(walk: &Walk, post: &impl Post) -> anyhow::Result<RowsAnswer> {
    REQUESTS
        .decode(&post(ROWS_PATH, REQUESTS.encode(walk.cursor().expect("it is not done"))).await?)
}

pub(super) async fn ask_code(ask: CodeAsk, post: &impl Post) -> anyhow::Result<Vec<Record>> {
    let mut bytes = post(CODE_PATH, REQUESTS.encode(&ask)).await.context(Unsent(ask.names[0]))?;
    let mut records = Vec::new();
    while !bytes.is_empty() {
        records.push(Record::take(&mut bytes)?);
    }
    ensure!(records.first().map(Record::name) == Some(ask.names[0]), "a node sent other code");
    Ok(records)
}

pub(super) async fn ask_signature(manifest: &Manifest, post: &impl Post) -> anyhow::Result<Signer> {
    REQUESTS.decode(&post(SIGN_PATH, REQUESTS.encode(&manifest.checksum())).await?)
}

impl Report {
    pub async fn send(&self, post: impl Post) -> anyhow::Result<()> {
        post(MADE_PATH, REQUESTS.encode(self)).await.map(drop)
    }
}
