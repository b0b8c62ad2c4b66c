//! Reading a backup into the data folder of a node that is not running. The backup is never written.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, ensure};
use serde::Serialize;
use torpor_cell::artifact;
use torpor_model::secret::SecretKey;
use torpor_model::tenant::TokenSummary;
use torpor_model::{Name, ServiceId};
use torpor_packs::{Packs, Record};
use torpor_state::Row;
use torpor_state::backup::Part;
use torpor_state::disk::GroupWrite;
use torpor_state::map::{ClusterMap, GroupId, Hash, NodeId};
use torpor_store::Store;

use super::code::{Code, SoundCode};
use super::{Folder, Manifest, Tally, rows};
use crate::code::CodeFiles;
use crate::setup::secret_key;

/// Code that is written with one sync.
const BATCH_BYTES: usize = 32 << 20;

/// A backup that was finished, open for reading.
#[derive(Debug)]
pub struct Restoring {
    folder: Folder,
    pub number: u64,
    pub manifest: Manifest,
    code: Code,
    /// The file that has the key of its secrets.
    pub(crate) key_file: Option<Vec<u8>>,
    /// When it was opened. All replicas must be given the same time.
    unix_ms: u64,
    /// Whether a restore leaves tenants' tokens good, and does not suspend them.
    pub keeps_tokens: bool,
    interrupted: AtomicBool,
}

#[derive(Default)]
pub struct Contents {
    pub tally: Tally,
    pub fit: KeyFit,
    pub tokens: Vec<TenantToken>,
}

/// A token that was good at the time of the backup. It may have been revoked since.
#[derive(Serialize)]
pub struct TenantToken {
    pub tenant: Name,
    #[serde(flatten)]
    pub token: TokenSummary,
}

/// How a key fits a backup's secrets. After a restore with no key, they are sealed by more than one.
#[derive(Default)]
pub struct KeyFit {
    pub opens_some: bool,
    /// A service with a secret that stays shut, if only in its history.
    pub locked: Option<ServiceId>,
    /// Whether it is the one that the cluster had. None without a key, or if the backup does not say.
    pub is_the_clusters: Option<bool>,
    /// Whether any outcome is replayed only with the cluster's key.
    pub guards_outcomes: bool,
    /// Whether any certificate or ACME account opens only with it.
    pub guards_certificates: bool,
}

impl KeyFit {
    fn add(&mut self, row: &Row, key: Option<&SecretKey>) {
        self.guards_certificates |= row.has_private_key();
        self.guards_outcomes |= row.call().is_some_and(|call| call.request.needs_key());
        let Some((service, record)) = row.generation() else { return };
        let revisions = record.release.iter().flat_map(|release| release.revisions());
        for opens in revisions.flat_map(|revision| revision.secrets.fits(key, &service)) {
            self.opens_some |= opens;
            if !opens {
                self.locked.get_or_insert_with(|| service.clone());
            }
        }
    }
}

impl Restoring {
    /// Opens the backup with this `number`, or else the newest. `key` is the old cluster's `ca.key` or
    /// `secrets.key`, or a folder with one.
    pub fn open(dir: &Path, number: Option<u64>, key: Option<&Path>) -> anyhow::Result<Restoring> {
        let key_file = key.map(secret_key::file_from).transpose()?;
        let unix_ms = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let open = || {
            let mut folder = Folder::open_to_read(dir)?;
            let (number, manifest) = folder.choose(number)?;
            let code = Code::new(manifest.code_dir(dir), manifest.engine);
            let (keeps_tokens, interrupted) = (false, false.into());
            anyhow::Ok(Restoring {
                folder,
                number,
                manifest,
                code,
                key_file,
                unix_ms,
                keeps_tokens,
                interrupted,
            })
        };
        open().with_context(|| format!("cannot read a backup in {}", dir.display()))
    }

    /// Whether this build can run its native code. If not, nodes compile it again.
    pub fn fits_engine(&self) -> bool {
        self.manifest.engine == artifact::fingerprint()
    }

    /// Makes the next read fail, so that whoever is writing from it cleans up as after any error.
    pub fn interrupt(&self) {
        self.interrupted.store(true, Relaxed);
    }

    fn go_on(&self) -> anyhow::Result<()> {
        ensure!(!self.interrupted.load(Relaxed), "the restore was interrupted");
        Ok(())
    }

    pub(crate) fn starts(&self) -> Vec<Hash> {
        self.parts().map(|part| part.start).collect()
    }

    fn parts(&self) -> impl Iterator<Item = Part> {
        self.manifest.shards.iter().map(|shard| shard.part)
    }

    fn rows(&self, shard: usize) -> impl Iterator<Item = anyhow::Result<Row>> {
        let path = self.manifest.rows_path(&self.folder.dir, shard);
        rows::read(path, &self.manifest.shards[shard]).map(|row| self.go_on().and(row))
    }

    /// Reads all rows, and all code if `with_code`.
    pub fn check(&self, with_code: bool) -> anyhow::Result<Contents> {
        let key: Option<SecretKey> = self.key_file.as_deref().map(secret_key::parse).transpose()?;
        let Contents { mut tally, mut fit, mut tokens } = Contents::default();
        let given = key.as_ref().map(secret_key::check_value);
        fit.is_the_clusters = given.zip(self.manifest.key).map(|(given, own)| given == own);
        let mut sound = SoundCode::default();
        for shard in 0..self.manifest.shards.len() {
            tally.shards += 1;
            for row in self.rows(shard) {
                let row = row?;
                tally.rows += 1;
                fit.add(&row, key.as_ref());
                let good = row.token().filter(|(_, token)| !token.suspended);
                tokens.extend(good.map(|(tenant, token)| TenantToken { tenant, token }));
                tally.components += u64::from(row.code().is_some());
                if let Some((_, component)) = row.code().filter(|_| with_code) {
                    self.code.check(component, &mut sound)?;
                }
            }
        }
        tokens.sort_by(|one, other| one.tenant.cmp(&other.tenant));
        Ok(Contents { tally, fit, tokens })
    }

    /// Fills the store of a founder, whose `map` has a shard at each of [`Restoring::starts`].
    pub(crate) fn restore(
        &self,
        (store, data): (&Store, &Path),
        map: &ClusterMap,
        node: NodeId,
    ) -> anyhow::Result<()> {
        let files = CodeFiles::new(data);
        files.open()?;
        for group in map.groups_of(node).filter(|group| !group.is_root()) {
            self.plant((store, &files), group, map.range(group), |part| {
                part.restore(self.unix_ms, !self.keeps_tokens)
            })?;
        }
        Ok(())
    }

    /// Gives a group the code and then the rows of `range`.
    pub(crate) fn plant(
        &self,
        (store, packs): (&Store, &Packs),
        group: GroupId,
        range: RangeInclusive<Hash>,
        install: impl FnOnce(Part) -> GroupWrite,
    ) -> anyhow::Result<()> {
        let shard = Part::place_of(self.parts(), *range.start());
        assert_eq!(Part::place_of(self.parts(), *range.end()), shard, "the map was made to fit");
        let (mut batch, mut bytes) = (Vec::<Record>::new(), 0);
        let mut batched = BTreeSet::new();
        for row in self.rows(shard) {
            let Some((_, name)) = row?.code().filter(|(hash, _)| range.contains(hash)) else {
                continue;
            };
            if packs.has(name) || !batched.insert(name) {
                continue;
            }
            let record = self.code.record(name)?;
            for &need in &record.header().needs {
                if !packs.has(need) && batched.insert(need) {
                    packs.adopt(vec![self.code.record(need)?])?;
                }
            }
            bytes += record.bytes().len();
            batch.push(record);
            if bytes >= BATCH_BYTES {
                packs.adopt(std::mem::take(&mut batch))?;
                (bytes, batched) = Default::default();
            }
        }
        packs.adopt(batch)?;
        packs.checkpoint()?;
        store.plant(group, &range, self.rows(shard), install(self.manifest.shards[shard].part))
    }
}
