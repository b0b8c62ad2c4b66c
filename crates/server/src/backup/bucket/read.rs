//! Reading one backup of a bucket, from a thread that may block. Each byte is checked against the manifest.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::OnceLock;

use anyhow::{Context, ensure};
use bytes::Bytes;
use torpor_model::Digest;
use torpor_packs::Record;
use torpor_state::Row;

use super::layout::{Index, Located, Object, ObjectName};
use super::objects::{Bucket, Damaged, ahead, manifest_file, wait};
use crate::backup::{Backup, Location, Manifest, flattened};

const PAGES_AT_ONCE: usize = 32;
const RANGES_AT_ONCE: usize = 8;
const RANGE_BYTES_MAX: u64 = 8 << 20;
/// It takes less time to read so much that is not wanted than to ask again.
const GAP_BYTES_MAX: u64 = 256 << 10;

pub(in crate::backup) fn list(location: &Location) -> anyhow::Result<BTreeMap<u64, Backup>> {
    let bucket = Bucket::open(location)?;
    let listed = bucket.clone();
    let read = |number| {
        let bucket = bucket.clone();
        async move {
            let manifest = bucket.manifest(number).await?;
            Ok((number, Backup { file: manifest_file(number), manifest }))
        }
    };
    ahead(PAGES_AT_ONCE, wait(async move { listed.numbers().await })?.into_iter().map(read))
        .collect()
}

impl Manifest {
    pub(super) fn indexes(&self) -> Vec<ObjectName> {
        let number = self.number.expect("a bucket's manifest has it");
        self.shards.iter().map(|shard| ObjectName { number, digest: shard.checksum }).collect()
    }
}

#[derive(Debug)]
pub(in crate::backup) struct Reader {
    bucket: Bucket,
    indexes: Vec<(ObjectName, OnceLock<Index>)>,
}

impl Reader {
    /// Opens the backup with this number, or else the newest. It never chooses another by itself.
    pub fn open(
        location: &Location,
        number: Option<u64>,
    ) -> anyhow::Result<(Reader, u64, Manifest)> {
        let bucket = Bucket::open(location)?;
        let asked = bucket.clone();
        let (number, manifest) = wait(async move {
            let numbers = asked.numbers().await?;
            let newest = numbers.last().context("no backup was ever finished there")?;
            let number = number.unwrap_or(*newest);
            let advice = "`torpor cluster restore --list` shows the backups for --number";
            ensure!(numbers.contains(&number), "it has no backup {number}: {advice}");
            let manifest = asked.manifest(number).await?;
            Ok((number, manifest.with_context(|| format!("{} ({advice})", manifest_file(number)))?))
        })?;
        let indexes = manifest.indexes().into_iter().map(|it| (it, OnceLock::new())).collect();
        Ok((Reader { bucket, indexes }, number, manifest))
    }

    fn index(&self, shard: usize) -> anyhow::Result<&Index> {
        let (name, index) = &self.indexes[shard];
        if index.get().is_none() {
            _ = index.set(wait(self.bucket.clone().page(*name))?);
        }
        Ok(index.get().expect("it was set"))
    }

    /// Reads all indexes at once, and counts the rows that name code.
    pub fn components(&self) -> anyhow::Result<u64> {
        let names = self.indexes.iter().map(|(name, _)| self.bucket.clone().page::<Index>(*name));
        let count = |(read, (_, index)): (anyhow::Result<Index>, &(_, OnceLock<Index>))| {
            read.map(|read| index.get_or_init(|| read).components)
        };
        ahead(PAGES_AT_ONCE, names).zip(&self.indexes).map(count).sum()
    }

    fn items<T: serde::de::DeserializeOwned + Send + 'static>(
        &self,
        pages: Vec<Object>,
    ) -> impl Iterator<Item = anyhow::Result<T>> {
        let pages = pages.into_iter().map(|it| self.bucket.clone().page::<Vec<T>>(it.name));
        flattened(ahead(PAGES_AT_ONCE, pages))
    }

    /// All rows of a shard, or some that include those under `prefixes`.
    pub fn rows(
        &self,
        shard: usize,
        prefixes: Option<&[Bytes]>,
    ) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Row>> + use<'_>> {
        let index = self.index(shard)?;
        Ok(self.items(match prefixes {
            Some(prefixes) => index.pages_under(prefixes),
            None => index.rows.iter().map(|it| it.1).chain(index.amendments.clone()).collect(),
        }))
    }

    /// The records with `names`, after those that they need. Only those that are `wanted` are read.
    pub fn records(
        &self,
        shard: usize,
        names: BTreeSet<Digest>,
        mut wanted: impl FnMut(Digest) -> bool,
    ) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Record>>> {
        let located = self.items(self.index(shard)?.code.clone());
        let located: HashMap<Digest, Located> =
            located.map(|it| it.map(|it: Located| (it.name, it))).collect::<Result<_, _>>()?;
        let find = |name| located.get(&name).with_context(|| format!("the backup lacks {name}"));
        let mut needs = BTreeSet::new();
        for name in &names {
            needs.extend(&find(*name)?.needs);
        }
        let mut ranges = Vec::new();
        for group in [needs.clone(), &names - &needs] {
            let group = group.into_iter().filter(|name| wanted(*name));
            ranges.extend(in_ranges(group.map(|it| find(it).cloned()).collect::<Result<_, _>>()?));
        }
        let ranges = ranges.into_iter().map(|range| read_range(self.bucket.clone(), range));
        Ok(flattened(ahead(RANGES_AT_ONCE, ranges)))
    }
}

/// Groups of records that one request reads.
fn in_ranges(mut records: Vec<Located>) -> Vec<Vec<Located>> {
    records.sort_by_key(|it| (it.bundle, it.offset));
    let mut ranges = Vec::<Vec<Located>>::new();
    for record in records {
        let is_near = |range: &&mut Vec<Located>| {
            let (first, last) = (&range[0], &range[range.len() - 1]);
            first.bundle == record.bundle
                && record.offset <= last.offset + last.bytes + GAP_BYTES_MAX
                && record.offset + record.bytes <= first.offset + RANGE_BYTES_MAX
        };
        match ranges.last_mut().filter(is_near) {
            Some(range) => range.push(record),
            None => ranges.push(vec![record]),
        }
    }
    ranges
}

async fn read_range(bucket: Bucket, records: Vec<Located>) -> anyhow::Result<Vec<Record>> {
    let (bundle, start) = (records[0].bundle, records[0].offset);
    let end = records.iter().map(|it| it.offset + it.bytes).fold(start, u64::max);
    let bytes = bucket.range(bundle, start..end).await?;
    let take = |it: &Located| {
        let offset = (it.offset - start) as usize;
        let mut bytes = bytes.slice(offset..offset + it.bytes as usize);
        ensure!(Digest::of(&bytes) == it.checksum, Damaged(bundle));
        Ok(Record::take(&mut bytes)?)
    };
    records.iter().map(take).collect()
}
