//! Reading a backup into the data folder of a node that is not running. The backup is never written.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, ensure};
use bytes::Bytes;
use serde::Serialize;
use torpor_cell::artifact;
use torpor_model::secret::SecretKey;
use torpor_model::tenant::TokenSummary;
use torpor_model::{Digest, Name, ServiceId};
use torpor_packs::{Packs, Record};
use torpor_state::backup::{CODE_ROWS, Part, TOKEN_ROWS};
use torpor_state::disk::GroupWrite;
use torpor_state::map::{ClusterMap, GroupId, Hash, NodeId};
use torpor_state::{Row, State};
use torpor_store::Store;

use super::code::{Code, SoundCode};
use super::{Folder, Location, Manifest, Tally, bucket, rows};
use crate::code::CodeFiles;
use crate::setup::secret_key;

/// Code that is written with one sync.
const BATCH_BYTES: usize = 32 << 20;

/// A backup that was finished, open for reading.
#[derive(Debug)]
pub struct Restoring {
    pub location: Location,
    source: Source,
    pub number: u64,
    pub manifest: Manifest,
    /// The file that has the key of its secrets.
    pub(crate) key_file: Option<Vec<u8>>,
    /// When it was opened. All replicas must be given the same time.
    pub(super) unix_ms: u64,
    /// Whether a restore leaves tenants' tokens good, and does not suspend them.
    pub keeps_tokens: bool,
    /// Whether the founding leaves each node to [fill itself](super::restore_node).
    pub is_on_nodes: bool,
    /// Whether the new nodes start with [`drill`](crate::NodeConfig::drill).
    pub is_drill: bool,
    interrupted: AtomicBool,
}

#[derive(Debug)]
enum Source {
    Folder(Folder, Code),
    Bucket(bucket::Reader),
}

pub(super) type Items<'a, T> = Box<dyn Iterator<Item = anyhow::Result<T>> + 'a>;

#[derive(Default)]
pub struct Contents {
    pub tally: Tally,
    pub fit: KeyFit,
    pub tokens: Vec<TenantToken>,
    /// Services that a `tenant restore` was filling. Only a read of all rows finds them.
    pub half_filled: Vec<ServiceId>,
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
    /// Whether any job does.
    pub guards_jobs: bool,
}

impl TenantToken {
    fn of(row: &Row) -> Option<TenantToken> {
        let good = row.token().filter(|(_, token)| !token.suspended);
        good.map(|(tenant, token)| TenantToken { tenant, token })
    }
}

impl KeyFit {
    fn add(&mut self, row: &Row, key: Option<&SecretKey>) {
        self.guards_certificates |= row.has_private_key();
        self.guards_jobs = self.guards_jobs || row.is_sealed_job();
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
    pub fn open(
        location: &Location,
        number: Option<u64>,
        key: Option<&Path>,
    ) -> anyhow::Result<Restoring> {
        let key_file = key.map(secret_key::file_from).transpose()?;
        let unix_ms = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let open = || match location {
            Location::Folder(dir) => {
                let mut folder = Folder::open_to_read(dir)?;
                let (number, manifest) = folder.choose(number)?;
                let code = Code::new(manifest.code_dir(dir), manifest.engine);
                anyhow::Ok((Source::Folder(folder, code), number, manifest))
            }
            Location::Bucket { .. } => {
                let (reader, number, manifest) = bucket::Reader::open(location, number)?;
                Ok((Source::Bucket(reader), number, manifest))
            }
        };
        let (source, number, manifest) =
            open().with_context(|| format!("cannot read a backup in {location}"))?;
        let restoring = Restoring {
            location: location.clone(),
            source,
            number,
            manifest,
            key_file,
            unix_ms,
            keeps_tokens: false,
            is_on_nodes: false,
            is_drill: false,
            interrupted: false.into(),
        };
        restoring.key()?.map_or(Ok(()), |key| restoring.check_signature(&key))?;
        Ok(restoring)
    }

    pub(super) fn key(&self) -> anyhow::Result<Option<SecretKey>> {
        self.key_file.as_deref().map(secret_key::parse).transpose()
    }

    /// A cluster runs its backup's native code, and more people may be able to write a bucket than to run the cluster.
    pub(super) fn check_signature(&self, key: &SecretKey) -> anyhow::Result<()> {
        let signature = secret_key::sign_backup(key, self.manifest.checksum());
        ensure!(
            !self.location.is_bucket() || self.manifest.signature == Some(signature),
            "backup {} was not signed with this key: the key is another cluster's, or the backup was altered",
            self.number
        );
        Ok(())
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

    /// All rows of a shard, or those whose keys begin with one of `prefixes`, which are in order.
    pub(super) fn rows<'a>(
        &'a self,
        shard: usize,
        prefixes: Option<&'a [Bytes]>,
    ) -> Items<'a, Row> {
        let rows: Items<Row> = match &self.source {
            Source::Folder(folder, _) => {
                let path = self.manifest.rows_path(&folder.dir, shard);
                Box::new(rows::read(path, &self.manifest.shards[shard]))
            }
            Source::Bucket(reader) => match reader.rows(shard, prefixes) {
                Ok(rows) => Box::new(rows),
                Err(error) => Box::new([Err(error)].into_iter()),
            },
        };
        let is_asked = move |row: &Row| {
            prefixes.is_none_or(|all| {
                let before = &all[..all.partition_point(|it| *it <= row.key)];
                before.last().is_some_and(|it| row.key.starts_with(it))
            })
        };
        let asked = rows.filter(move |row| row.as_ref().map_or(true, is_asked));
        Box::new(asked.map(|row| self.go_on().and(row)))
    }

    /// Those of a shard's `names` that are `wanted`, after those of their needs that are.
    pub(super) fn records<'a>(
        &'a self,
        shard: usize,
        names: Vec<Digest>,
        wanted: impl FnMut(Digest) -> bool + 'a,
    ) -> anyhow::Result<Items<'a, Record>> {
        let records: Items<Record> = match &self.source {
            Source::Folder(_, code) => Box::new(code.records(names, wanted)),
            Source::Bucket(reader) => {
                Box::new(reader.records(shard, <_>::from_iter(names), wanted)?)
            }
        };
        Ok(Box::new(records.map(|record| self.go_on().and(record))))
    }

    /// What a restore must know before it begins. With a signature that is only the tokens, as the nodes check the rest.
    pub fn survey(&self) -> anyhow::Result<Contents> {
        let (Source::Bucket(reader), Some(_)) = (&self.source, &self.key_file) else {
            return self.check(false);
        };
        let (shards, rows) = (self.manifest.shards.len() as u64, self.manifest.rows());
        let tally = Tally { shards, rows, components: reader.components()?, ..Tally::default() };
        let fit = KeyFit { is_the_clusters: Some(true), ..KeyFit::default() };
        let (mut contents, prefixes) =
            (Contents { tally, fit, ..Contents::default() }, [TOKEN_ROWS.into()]);
        for row in (0..self.manifest.shards.len()).flat_map(|it| self.rows(it, Some(&prefixes))) {
            contents.tokens.extend(TenantToken::of(&row?));
        }
        contents.tokens.sort_by(|one, other| one.tenant.cmp(&other.tenant));
        Ok(contents)
    }

    /// Reads all rows, and all code if `with_code`.
    pub fn check(&self, with_code: bool) -> anyhow::Result<Contents> {
        let key = self.key()?;
        let Contents { mut tally, mut fit, mut tokens, mut half_filled } = Contents::default();
        let given = key.as_ref().map(secret_key::check_value);
        fit.is_the_clusters = given.zip(self.manifest.key).map(|(given, own)| given == own);
        let mut sound = SoundCode::default();
        for shard in 0..self.manifest.shards.len() {
            tally.shards += 1;
            let (mut names, mut last) = (Vec::new(), None);
            for row in self.rows(shard, None) {
                let row = row?;
                tally.rows += 1;
                fit.add(&row, key.as_ref());
                tokens.extend(TenantToken::of(&row));
                if let Some((service, state)) = row.state()
                    && last.replace(service.clone()).as_ref() != Some(&service)
                    && matches!(state, State::Filling(_))
                {
                    half_filled.push(service);
                }
                names.extend(row.code().map(|(_, name)| name));
            }
            tally.components += names.len() as u64;
            if with_code {
                self.records(shard, names, |it| sound.insert(it))?
                    .try_for_each(|it| it.map(drop))?;
            }
        }
        tokens.sort_by(|one, other| one.tenant.cmp(&other.tenant));
        Ok(Contents { tally, fit, tokens, half_filled })
    }

    /// Fills the store of a founder, whose `map` has a shard at each of [`Restoring::starts`].
    pub(crate) fn restore(
        &self,
        (store, data): (&Store, &Path),
        map: &ClusterMap,
        node: NodeId,
        progress: impl Fn(Tally),
    ) -> anyhow::Result<Tally> {
        let files = CodeFiles::new(data);
        files.open()?;
        let (mut tally, mut counted) = (Tally::default(), std::collections::BTreeSet::new());
        for group in map.groups_of(node).filter(|group| !group.is_root()) {
            let install = |part: Part| part.restore(self.unix_ms, !self.keeps_tokens);
            let (range, rows) = (map.range(group), tally.rows);
            // A shard of the backup may have been cut into several groups.
            let is_counted = !counted.insert(Part::place_of(self.parts(), *range.start()));
            self.plant((store, &files), (group, range), install, &mut tally)?;
            tally.rows = if is_counted { rows } else { tally.rows };
            progress(tally);
        }
        Ok(tally)
    }

    /// Gives a group the code and then the rows of `range`.
    pub(crate) fn plant(
        &self,
        (store, packs): (&Store, &Packs),
        (group, range): (GroupId, RangeInclusive<Hash>),
        install: impl FnOnce(Part) -> GroupWrite,
        tally: &mut Tally,
    ) -> anyhow::Result<()> {
        let shard = Part::place_of(self.parts(), *range.start());
        assert_eq!(Part::place_of(self.parts(), *range.end()), shard, "the map was made to fit");
        let mut names = Vec::new();
        for row in self.rows(shard, Some(&[CODE_ROWS.into()])) {
            names.extend(row?.code().filter(|(hash, _)| range.contains(hash)).map(|it| it.1));
        }
        (tally.shards, tally.components) =
            (tally.shards + 1, tally.components + names.len() as u64);
        let (mut batch, mut bytes) = (Vec::new(), 0);
        for record in self.records(shard, names, |name| !packs.has(name))? {
            let record = record?;
            bytes += record.bytes().len();
            tally.code_bytes_copied += record.bytes().len() as u64;
            batch.push(record);
            if bytes >= BATCH_BYTES {
                packs.adopt(std::mem::take(&mut batch))?;
                bytes = 0;
            }
        }
        packs.adopt(batch)?;
        packs.checkpoint()?;
        let rows = self.rows(shard, None).inspect(|_| tally.rows += 1);
        store.plant(group, &range, rows, install(self.manifest.shards[shard].part))
    }
}
