//! The file that says what one backup consists of.

use std::path::{Path, PathBuf};
use std::{fmt, fs};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use torpor_model::{Digest, Name, text_file};
use torpor_state::backup::Part;
use torpor_state::map::RecoveryEpoch;

/// In version 1, no rows amend the ledger. Up to version 2, a manifest has no key. Up to version 3, a
/// folder has one backup, and a `torpor` that writes those would delete all others. Version 5 may hold the rows of
/// store format 6, and each later one those of the next format.
pub(super) const VERSION: u8 = 7;
const ROWS_PREFIX: &str = "rows-";
const CODE_PREFIX: &str = "code-";
const DAMAGED: &str = "it is damaged";

/// Its checksum is that of its fields in this order, so none that a release wrote may go.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub cluster: Name,
    pub domain: String,
    /// It holds all that was acknowledged before this time, by the clock of whoever made it.
    pub started_unix_ms: u64,
    /// Names the folder of rows.
    pub(super) id: u64,
    /// The fingerprint of the native code, which names the folder of code.
    pub(super) engine: u64,
    pub(super) shards: Vec<ShardFile>,
    /// Only in version 3.
    #[serde(rename = "era", skip_serializing_if = "Option::is_none")]
    pub(super) recovery_epoch: Option<RecoveryEpoch>,
    /// The check value of the cluster's key of secrets.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) key: Option<Digest>,
    /// Its place among the backups of its folder.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) number: Option<u64>,
    /// It is stored beside the manifest.
    #[serde(skip)]
    pub(super) version: u8,
    /// So is this, in a bucket: its checksum, as the key of secrets signs it.
    #[serde(skip)]
    pub(super) signature: Option<Digest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ShardFile {
    #[serde(flatten)]
    pub part: Part,
    pub rows: u64,
    /// In a bucket, it names the shard's index.
    pub checksum: Digest,
    /// Only in version 3.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub resumption: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Sealed {
    version: u8,
    checksum: Digest,
    #[serde(skip_serializing_if = "Option::is_none")]
    signature: Option<Digest>,
    backup: Manifest,
}

/// The error of a manifest that a later release wrote, with its version.
#[derive(Debug)]
pub(super) struct Newer(u64);

impl fmt::Display for Newer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "it has version {}, and this build reads 1 to {VERSION}", self.0)
    }
}

impl Manifest {
    pub(super) fn checksum(&self) -> Digest {
        Digest::of(&serde_json::to_vec(self).expect("our types encode"))
    }

    pub(super) fn read(path: &Path) -> anyhow::Result<Manifest> {
        Manifest::decode(&fs::read(path)?)
    }

    pub(super) fn decode(bytes: &[u8]) -> anyhow::Result<Manifest> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u64,
        }
        let text = text_file::decode(bytes).context(DAMAGED)?;
        let Versioned { version } = serde_json::from_str(text).context(DAMAGED)?;
        ensure!(version <= VERSION.into(), Newer(version));
        let Sealed { checksum, signature, backup, version } =
            serde_json::from_str(text).context(DAMAGED)?;
        ensure!(version > 0 && checksum == backup.checksum(), DAMAGED);
        Ok(Manifest { version, signature, ..backup })
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let Manifest { version, signature, .. } = *self;
        let sealed = Sealed { version, checksum: self.checksum(), signature, backup: self.clone() };
        serde_json::to_vec_pretty(&sealed).expect("our types encode")
    }

    /// Whether it knows which keys were under way while it was made.
    pub fn fits_keys_to_writes(&self) -> bool {
        self.version > 1
    }

    /// Whether it is from before the migration that seals deletions, so that a tenant may be in doubt once it is restored.
    pub fn may_have_unsealed_deletions(&self) -> bool {
        self.version < 6
    }

    pub fn rows(&self) -> u64 {
        self.shards.iter().map(|shard| shard.rows).sum()
    }

    pub fn rows_dir(&self, dir: &Path) -> PathBuf {
        dir.join(format!("{ROWS_PREFIX}{:016x}", self.id))
    }

    pub(super) fn rows_path(&self, dir: &Path, shard: usize) -> PathBuf {
        self.rows_dir(dir).join(shard.to_string())
    }

    pub(super) fn code_dir(&self, dir: &Path) -> PathBuf {
        dir.join(format!("{CODE_PREFIX}{:016x}", self.engine))
    }
}

/// Whether a manifest could name it for its rows or its code.
pub(super) fn is_data_folder(name: &str) -> bool {
    let number = name.strip_prefix(ROWS_PREFIX).or(name.strip_prefix(CODE_PREFIX));
    number.is_some_and(|it| it.len() == 16 && u64::from_str_radix(it, 16).is_ok())
}
