//! Giving a stopped node the shards that a recovery has left waiting there for a backup.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use torpor_state::backup::Part;
use torpor_state::disk::{Handover, Write};
use torpor_state::map::{ClusterMap, GroupId};
use torpor_store::Store;

use super::Restoring;
use crate::code::CodeFiles;
use crate::driver::disk::open_store;
use crate::setup::config::NodeConfig;
use crate::setup::credentials::Credentials;
use crate::setup::memory::Memory;
use crate::setup::secret_key;

impl Restoring {
    /// Returns the shards. Only those that are sealed and empty are touched, so nothing is overwritten.
    /// `planted` is called after each.
    pub fn seed(&self, config: &NodeConfig, planted: impl Fn()) -> anyhow::Result<Vec<u32>> {
        let Credentials { charter, node, .. } =
            Credentials::load(&config.credentials, &config.name)?;
        ensure!(charter.cluster_id == self.manifest.cluster, "the backup is of another cluster");
        if self.location.is_bucket() {
            let key = secret_key::load(&config.credentials)?;
            self.check_signature(
                &key.context("this node has no secrets.key to check the backup by")?,
            )?;
        }
        require_owner(&config.data, rustix::process::geteuid().as_raw())?;
        super::refuse_unrestored(&config.data)?;
        let files = Arc::new(CodeFiles::new(&config.data));
        let opened = open_store(config, &charter, node, files.clone(), Memory::least())?;
        let map = opened.recovered.map.unwrap_or(charter.map);
        let mut waiting: Vec<_> = map.groups_of(node).filter(|it| map.is_sealed(*it)).collect();
        waiting.retain(|group| {
            let kept = opened.recovered.groups.get(group);
            !group.is_root() && kept.is_none_or(|it| it.applied.index == 0 && it.log.is_empty())
        });
        let advice = "run `torpor cluster recover --from-backup` first";
        ensure!(!waiting.is_empty(), "no shard waits for a backup on {}: {advice}", config.name);
        self.check(true)?;
        let (map, waiting) = self.fit(&map, &waiting, &opened.store)?;
        for &group in &waiting {
            self.plant(
                (&opened.store, &files),
                (group, map.range(group)),
                Part::install,
                &mut <_>::default(),
            )?;
            planted();
        }
        Ok(waiting.into_iter().map(|group| group.number()).collect())
    }

    /// Cuts the `waiting` shards where the backup's begin, as the recovery's map may be from before a split.
    /// The other members learn of that from this node.
    fn fit(
        &self,
        earlier: &ClusterMap,
        waiting: &[GroupId],
        store: &Store,
    ) -> anyhow::Result<(Arc<ClusterMap>, Vec<GroupId>)> {
        let divide = |map: ClusterMap, group: &GroupId| {
            map.divided(*group, &self.starts()).with_context(|| {
                format!(
                    "{group} cannot be cut to fit the backup's shards: use `torpor cluster restore`"
                )
            })
        };
        let map = Arc::new(waiting.iter().try_fold(earlier.clone(), divide)?);
        let cut = waiting.iter().filter(|group| map.group(**group).is_none());
        let handovers: Vec<_> =
            cut.map(|&parent| Handover { parent, successors: Vec::new() }).collect();
        if !handovers.is_empty() {
            store.write(&Write { map: Some(map.clone()), handovers, ..Write::default() })?;
        }
        let parts = map.shards.iter().filter(|it| waiting.contains(&earlier.shard_of(it.start)));
        let parts = parts.map(|it| it.group).collect();
        Ok((map, parts))
    }
}

/// A node's files are private to whoever makes them, so it could not open those of another user.
fn require_owner(data: &Path, user: u32) -> anyhow::Result<()> {
    let found = data.join("store").metadata().or_else(|_| data.metadata());
    let Ok(owner) = found.map(|it| it.uid()) else { return Ok(()) };
    let place = data.display();
    ensure!(
        owner == user,
        "the store in {place} belongs to user {owner}; run this as that user, as with `sudo -u '#{owner}'`"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_user_whose_store_it_is_may_seed_it() {
        let (data, user) = (tempfile::tempdir().unwrap(), rustix::process::geteuid().as_raw());
        std::fs::write(data.path().join("store"), []).unwrap();
        require_owner(data.path(), user).unwrap();
        let refusal = require_owner(data.path(), user + 1).unwrap_err().to_string();
        assert!(refusal.contains(&format!("sudo -u '#{user}'")), "{refusal}");
    }
}
