//! A restore in which each node fills its own store.
//!
//! The founding leaves a plan in each node's data folder. No node runs while that is there, so whatever a broken
//! restore has left was never served from, and is made again. Removing the plan is the commit.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use torpor_model::{Digest, text_file};

use super::{Location, Restoring, Tally};
use crate::driver::disk::found_store;
use crate::durable::{create_folder, sync_folder, write_durably};
use crate::setup::config::NodeConfig;
use crate::setup::credentials::Credentials;

const PLAN_FILE: &str = "restore.json";

/// All that replicas must agree on.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Plan {
    backup: Location,
    number: u64,
    /// The founding has checked the signature of the manifest with this checksum.
    checksum: Digest,
    unix_ms: u64,
    keeps_tokens: bool,
}

pub(crate) fn refuse_unrestored(data: &Path) -> anyhow::Result<()> {
    ensure!(
        !data.join(PLAN_FILE).try_exists()?,
        "this node has yet to get its shards from the backup: run `torpor node restore` first"
    );
    Ok(())
}

impl Restoring {
    pub(crate) fn leave_plan(&self, config: &NodeConfig) -> anyhow::Result<()> {
        let plan = Plan {
            backup: self.location.clone(),
            number: self.number,
            checksum: self.manifest.checksum(),
            unix_ms: self.unix_ms,
            keeps_tokens: self.keeps_tokens,
        };
        create_folder(&config.data)?;
        write_durably(&config.witness, &[])?;
        Ok(write_durably(&config.data.join(PLAN_FILE), &serde_json::to_vec_pretty(&plan)?)?)
    }
}

/// Fills a node as its plan says, or `from` a copy of that backup. Returns the backup's number and what the node has
/// got, or None if it is filled already.
pub fn restore_node(
    config: &NodeConfig,
    from: Option<Location>,
    progress: impl Fn(Tally),
) -> anyhow::Result<Option<(u64, Tally)>> {
    let Credentials { charter, node, .. } = Credentials::load(&config.credentials, &config.name)?;
    let path = config.data.join(PLAN_FILE);
    let lock = match File::open(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            ensure!(
                config.data.join(torpor_store::DATABASE_NAME).try_exists()?,
                "{} has neither a store nor the {PLAN_FILE} that `torpor cluster restore` wrote: copy that \
                 folder whole, or start the other nodes and replace this one",
                config.data.display()
            );
            return Ok(None);
        }
        opened => opened.with_context(|| format!("cannot read {}", path.display()))?,
    };
    if lock.try_lock().is_err() {
        bail!("another `torpor node restore` is filling {}", config.data.display());
    }
    // It is read only now, as the last holder of the lock may have finished.
    let read = || anyhow::Ok(serde_json::from_str(text_file::decode(&fs::read(&path)?)?)?);
    let plan: Plan = read().with_context(|| format!("cannot read {}", path.display()))?;
    let location = from.unwrap_or(plan.backup);
    let mut backup = Restoring::open(&location, Some(plan.number), None)?;
    ensure!(
        backup.manifest.checksum() == plan.checksum,
        "backup {} in {location} is not the one that this cluster was founded on",
        plan.number
    );
    (backup.unix_ms, backup.keeps_tokens) = (plan.unix_ms, plan.keeps_tokens);
    match fs::remove_file(config.data.join(torpor_store::DATABASE_NAME)) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        removed => removed?,
    }
    write_durably(&config.witness, &[])?;
    let store = found_store(config, &charter, node)?;
    let tally = backup.restore((&store, &config.data), &charter.map, node, progress)?;
    drop(store);
    fs::remove_file(path)?;
    sync_folder(&config.data)?;
    Ok(Some((plan.number, tally)))
}
