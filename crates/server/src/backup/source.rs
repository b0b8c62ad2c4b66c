//! What a backup asks of a cluster, as a client of any node.

use std::fmt;

use anyhow::{Context, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::{Digest, Name};
use torpor_packs::Record;
use torpor_state::backup::{PAUSE, Page, Pass, Step, Walk};
use torpor_state::map::{Hash, RecoveryEpoch};

use super::Manifest;
use super::format::REQUESTS;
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
}

impl Reading {
    /// Marks all shards, so that rows come next. The manifest has no shards and no number yet.
    pub async fn begin(
        started_unix_ms: u64,
        post: &impl Post,
    ) -> anyhow::Result<(Reading, Manifest)> {
        let walk = Walk::new(u64::from_le_bytes(token::random()), Default::default());
        let id = walk.cursor().expect("it has not begun").backup;
        let RowsAnswer { cluster, domain, engine, page, recovery_epoch, key } =
            ask_rows(&walk, post).await?;
        let mut reading = Reading { walk, recovery_epoch };
        let mut step = reading.walk.take(page).context(RECOVERED)?;
        while matches!(step, Step::Next) {
            step = reading.step(post).await?;
        }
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
        self.walk.lanes().map(|walk| Reading { walk, ..*self }).collect()
    }

    pub fn has_rows_left(&self) -> bool {
        self.walk.cursor().is_some_and(|cursor| cursor.pass == Pass::Rows)
    }

    pub fn is_done(&self) -> bool {
        self.walk.cursor().is_none()
    }

    pub async fn step(&mut self, post: &impl Post) -> anyhow::Result<Step> {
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
