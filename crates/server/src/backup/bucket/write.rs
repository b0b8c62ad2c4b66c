//! Adding a backup to a bucket. Several shards are read at once, and only what the last backup lacks is sent.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, anyhow, bail, ensure};
use futures_util::stream::FuturesOrdered;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use torpor_model::{Digest, Name};
use torpor_packs::Record;
use torpor_state::Row;
use torpor_state::backup::{PAUSE, Part, Step};
use torpor_state::map::Hash;

use super::layout::{Index, Located, Object, ObjectName, Pager, Stamp};
use super::objects::{Bucket, Damaged, manifest_file, start};
use super::prune::{Keep, Pruned, prune};
use crate::backup::format::PAGES;
use crate::backup::manifest::Newer;
use crate::backup::source::{
    BATCH_COMPONENTS, CodeAsk, Post, RESTARTS_MAX, RESTLESS, Reading, Unsent, ask_code,
    ask_signature,
};
use crate::backup::{Location, Made, Manifest, ShardFile, Tally};

/// By default, Amazon archives no smaller object.
const ARCHIVED_BYTES_MIN: u64 = 128 << 10;
const SHARDS_AT_ONCE: usize = 4;
/// For each of those.
const PAGES_AT_ONCE: usize = 8;
const BUNDLES_AT_ONCE: usize = 4;
const BUNDLE_BYTES: usize = 16 << 20;

/// The objects of the last backup, and those that were sent since.
#[derive(Default)]
struct Stored {
    pages: HashMap<Digest, Object>,
    bundles: HashMap<ObjectName, Stamp>,
    code: HashMap<Digest, Located>,
}

impl Stored {
    fn has_code(&self, name: &Digest) -> bool {
        self.code.get(name).is_some_and(|it| it.needs.iter().all(|it| self.code.contains_key(it)))
    }

    fn retain(&mut self, is_good: impl Fn(Object) -> bool) {
        self.pages.retain(|_, page| is_good(*page));
        self.bundles.retain(|&name, &mut stamp| is_good(Object { name, stamp }));
        self.code.retain(|_, it| self.bundles.contains_key(&it.bundle));
    }

    /// What is left of a bundle that is over half unused is sent again, so that the bundle can go.
    fn give_up_sparse_bundles(&mut self) {
        let mut used = HashMap::<ObjectName, u64>::new();
        self.code.values().for_each(|it| *used.entry(it.bundle).or_default() += it.bytes);
        self.bundles.retain(|name, stamp| used.get(name).is_some_and(|it| 2 * it >= stamp.bytes));
        self.retain(|_| true);
    }
}

/// Sends the objects of one backup.
#[derive(Clone)]
struct Sender {
    bucket: Bucket,
    number: u64,
    stored: Arc<Mutex<Stored>>,
    sent_bytes: Arc<AtomicU64>,
}

impl Sender {
    fn stored(&self) -> MutexGuard<'_, Stored> {
        self.stored.lock().expect("no holder panics")
    }

    fn sent(&self, object: Object) -> Object {
        self.sent_bytes.fetch_add(object.stamp.bytes, Relaxed);
        object
    }

    async fn page(self, items: impl Serialize) -> anyhow::Result<Object> {
        let plain = PAGES.encode(&items);
        let name = ObjectName { number: self.number, digest: Digest::of(&plain) };
        if let Some(page) = self.stored().pages.get(&name.digest) {
            return Ok(*page);
        }
        let page = self.sent(self.bucket.put_page(name, &plain).await?);
        self.stored().pages.insert(name.digest, page);
        Ok(page)
    }

    async fn rows(self, rows: Vec<Row>) -> anyhow::Result<(bytes::Bytes, Object)> {
        Ok((rows[0].key.to_vec().into(), self.page(rows).await?))
    }

    /// A manifest finds an index by its own number.
    async fn index(self, index: Arc<Index>) -> anyhow::Result<Object> {
        let plain = PAGES.encode(&index);
        let name = ObjectName { number: self.number, digest: Digest::of(&plain) };
        Ok(self.sent(self.bucket.put_page(name, &plain).await?))
    }

    async fn bundle(self, records: Vec<Record>) -> anyhow::Result<()> {
        ensure!(records.iter().all(|it| it.verify().is_ok()), "a node sent damaged code");
        let checksums: Vec<_> = records.iter().map(|it| Digest::of(it.bytes())).collect();
        let digest = Digest::of_parts(&Vec::from_iter(checksums.iter().map(|it| &it.0[..])));
        let (bundle, mut offset) = (ObjectName { number: self.number, digest }, 0);
        let payload = records.iter().map(|it| it.bytes().clone()).collect();
        let Object { stamp, .. } = self.sent(self.bucket.put(bundle, payload).await?);
        let mut stored = self.stored();
        stored.bundles.insert(bundle, stamp);
        for (record, checksum) in records.iter().zip(checksums) {
            let (name, bytes) = (record.name(), record.bytes().len() as u64);
            let needs = record.header().needs.clone();
            stored.code.insert(name, Located { name, needs, bundle, offset, bytes, checksum });
            offset += bytes;
        }
        Ok(())
    }
}

/// A shard whose rows and code are in the bucket.
struct Shard {
    part: Part,
    rows: u64,
    index: Index,
    /// Each with a hash that places it.
    code: BTreeMap<Digest, Hash>,
}

/// One backup that is being made.
struct Run<'a, P> {
    sender: Sender,
    engine: u64,
    post: &'a P,
    /// Nodes pace each request for code, so only one shard asks at a time.
    code_turn: tokio::sync::Mutex<()>,
    tally: Cell<Tally>,
    progress: &'a dyn Fn(Tally),
}

impl<P: Post> Run<'_, P> {
    fn count(&self, add: impl FnOnce(&mut Tally)) {
        let mut tally = self.tally.get();
        add(&mut tally);
        tally.bytes_sent = Some(self.sender.sent_bytes.load(Relaxed));
        self.tally.set(tally);
        (self.progress)(tally);
    }

    /// A lane has several shards if its own has split since its mark.
    async fn lane(&self, mut reading: Reading) -> anyhow::Result<(Reading, Vec<Shard>)> {
        let mut shards = Vec::new();
        while reading.has_rows_left() {
            let shard = self.shard(&mut reading).await?;
            self.count(|it| {
                (it.shards, it.rows) = (it.shards + 1, it.rows + shard.rows);
                it.components += shard.index.components;
            });
            shards.push(shard);
        }
        Ok((reading, shards))
    }

    async fn shard(&self, reading: &mut Reading) -> anyhow::Result<Shard> {
        let mut denied = BTreeSet::new();
        for _ in 0..=RESTARTS_MAX {
            let before = reading.clone();
            let Some(mut shard) = self.rows(reading).await? else {
                tokio::time::sleep(PAUSE).await;
                continue;
            };
            match self.copy_code(&shard.code).await {
                Ok(()) => return self.locate_code(&mut shard).await.map(|()| shard),
                Err(error) if error.downcast_ref().is_some_and(|Unsent(it)| denied.insert(*it)) => {
                    *reading = before;
                }
                Err(error) => return Err(error),
            }
        }
        bail!(RESTLESS)
    }

    /// None if the shard must be read again.
    async fn rows(&self, reading: &mut Reading) -> anyhow::Result<Option<Shard>> {
        let (mut pager, mut sending) = (Pager::default(), FuturesOrdered::new());
        let (mut count, mut index, mut code) = (0, Index::default(), BTreeMap::new());
        while let Step::Rows(rows, part) = reading.step(self.post).await? {
            count += rows.len() as u64;
            for (hash, name) in rows.iter().filter_map(Row::code) {
                index.components += 1;
                code.insert(name, hash);
            }
            let mut pages: Vec<_> = rows.into_iter().filter_map(|row| pager.push(row)).collect();
            pages.extend(part.and_then(|_| pager.finish()));
            for page in pages {
                if sending.len() == PAGES_AT_ONCE {
                    index.rows.extend(sending.try_next().await?);
                }
                sending.push_back(start(self.sender.clone().rows(page)));
            }
            if let Some(part) = part {
                index.rows.extend(sending.try_collect::<Vec<_>>().await?);
                return Ok(Some(Shard { part, rows: count, index, code }));
            }
        }
        Ok(None)
    }

    async fn copy_code(&self, code: &BTreeMap<Digest, Hash>) -> anyhow::Result<()> {
        let lacking = || {
            let stored = self.sender.stored();
            let lacking = code.iter().filter(|(name, _)| !stored.has_code(name));
            Vec::from_iter(lacking.map(|(name, hash)| (*hash, *name)))
        };
        if lacking().is_empty() {
            return Ok(());
        }
        let turn = self.code_turn.lock().await;
        // In the order of their services, so that a shard which has split reads long runs.
        let mut lacking = BTreeSet::from_iter(lacking());
        let (mut sending, mut taken) = (FuturesOrdered::new(), HashSet::new());
        let (mut bundle, mut bundle_bytes) = (Vec::new(), 0);
        while let Some(&(hash, _)) = lacking.first() {
            let names = lacking.iter().take(BATCH_COMPONENTS).map(|(_, name)| *name).collect();
            for record in ask_code(CodeAsk { hash, names }, self.post).await? {
                let (name, header) = (record.name(), record.header());
                ensure!(
                    header.engine.is_none_or(|it| it == self.engine),
                    "a node sent code for another engine: finish any upgrade first"
                );
                lacking.remove(&(hash, name));
                code.get(&name).map(|hash| lacking.remove(&(*hash, name)));
                let stored = self.sender.stored();
                let is_new = |name: &Digest| !stored.has_code(name);
                let needs = header.needs.iter().filter(|it| is_new(it) && !taken.contains(*it));
                lacking.extend(needs.map(|need| (hash, *need)));
                if is_new(&name) && taken.insert(name) {
                    bundle_bytes += record.bytes().len();
                    bundle.push(record);
                }
            }
            if bundle_bytes >= BUNDLE_BYTES || lacking.is_empty() && !bundle.is_empty() {
                if sending.len() == BUNDLES_AT_ONCE {
                    sending.try_next().await?;
                }
                sending.push_back(start(self.sender.clone().bundle(std::mem::take(&mut bundle))));
                self.count(|it| it.code_bytes_copied += std::mem::take(&mut bundle_bytes) as u64);
            }
        }
        sending.try_collect::<()>().await?;
        drop(turn);
        Ok(())
    }

    async fn locate_code(&self, Shard { index, code, .. }: &mut Shard) -> anyhow::Result<()> {
        let located: Vec<Located> = {
            let stored = self.sender.stored();
            let needs = code.keys().flat_map(|name| &stored.code[name].needs);
            let names = BTreeSet::from_iter(code.keys().chain(needs));
            let located: Vec<_> = names.into_iter().map(|it| stored.code[it].clone()).collect();
            let bundles = BTreeSet::from_iter(located.iter().map(|it| it.bundle));
            index.bundles.extend(
                bundles.into_iter().map(|name| Object { name, stamp: stored.bundles[&name] }),
            );
            located
        };
        let pages = located.split_inclusive(Located::ends_page);
        let pages = pages.map(|page| start(self.sender.clone().page(page.to_vec())));
        index.code = stream::iter(pages).buffered(PAGES_AT_ONCE).try_collect().await?;
        Ok(())
    }

    /// Adds the keys and the jobs that were under way during the backup.
    async fn amend(
        &self,
        (mut reading, mut shards): (Reading, Vec<Shard>),
    ) -> anyhow::Result<Vec<Shard>> {
        while !reading.is_done() {
            let Step::Amend(place, rows) = reading.step(self.post).await? else { continue };
            shards[place].rows += rows.len() as u64;
            shards[place].index.amendments.push(start(self.sender.clone().page(rows)).await?);
        }
        Ok(shards)
    }

    /// All rows are read before any shard is asked for its keys.
    async fn read(&self, reading: Reading) -> anyhow::Result<Vec<Shard>> {
        let lanes = stream::iter(reading.lanes()).map(|lane| self.lane(lane));
        let lanes: Vec<_> = lanes.buffer_unordered(SHARDS_AT_ONCE).try_collect().await?;
        let amended = stream::iter(lanes).map(|lane| self.amend(lane));
        let mut shards: Vec<_> = amended.buffer_unordered(SHARDS_AT_ONCE).try_concat().await?;
        shards.sort_by_key(|shard| shard.part.start);
        Ok(shards)
    }
}

/// Adds backups to a bucket, and remembers what that has.
pub struct BucketWriter {
    bucket: Bucket,
    /// The newest number in the bucket, the engine and the cluster for which `stored` holds.
    basis: Option<(u64, u64, Name)>,
    stored: Arc<Mutex<Stored>>,
}

impl BucketWriter {
    pub fn open(location: &Location) -> anyhow::Result<BucketWriter> {
        Ok(BucketWriter { bucket: Bucket::open(location)?, basis: None, stored: Arc::default() })
    }

    /// Adds a backup, and then deletes those that are not to be kept. After an error, the others are as they were.
    pub async fn back_up(
        &mut self,
        keep: Option<Keep>,
        started_unix_ms: u64,
        post: impl Post,
        progress: impl Fn(Tally),
    ) -> anyhow::Result<Made> {
        let (number, tally, mut kept) = match self.add(started_unix_ms, &post, &progress).await {
            // It now knows what to send again.
            Err(error) if error.is::<Damaged>() => {
                self.add(started_unix_ms, &post, &progress).await
            }
            added => added,
        }?;
        let pruned = match keep {
            Some(keep) => start(prune(self.bucket.clone(), number, keep)).await,
            None => Ok(Pruned::default()),
        };
        let (deleted, pruned) = match pruned {
            Ok(Pruned { deleted, damaged }) if damaged.is_empty() => (deleted, Ok(())),
            Ok(Pruned { deleted, damaged }) => {
                (deleted, Err(anyhow!("the backups {damaged:?} are damaged, and do not count")))
            }
            Err(error) => (Vec::new(), Err(error)),
        };
        deleted.iter().for_each(|number| _ = kept.remove(number));
        Ok(Made {
            number,
            tally,
            kept: kept.into_iter().collect(),
            deleted,
            synced: Ok(()),
            pruned,
        })
    }

    async fn add(
        &mut self,
        started_unix_ms: u64,
        post: &impl Post,
        progress: &dyn Fn(Tally),
    ) -> anyhow::Result<(u64, Tally, BTreeSet<u64>)> {
        let bucket = self.bucket.clone();
        let mut numbers = start(async move { bucket.numbers().await }).await?;
        let (reading, mut manifest) = Reading::begin(started_unix_ms, post).await?;
        let (last, engine) = (numbers.last().copied().unwrap_or(0), manifest.engine);
        let cluster = manifest.cluster.clone();
        if self.basis != Some((last, engine, cluster.clone())) {
            let stored =
                start(load(self.bucket.clone(), numbers.clone(), manifest.clone())).await?;
            (self.basis, self.stored) =
                (Some((last, engine, cluster.clone())), Arc::new(stored.into()));
        }
        let (number, bucket, stored) = (last + 1, self.bucket.clone(), self.stored.clone());
        let sender = Sender { bucket, number, stored, sent_bytes: Arc::default() };
        let (code_turn, tally) = Default::default();
        let run = Run { sender: sender.clone(), engine, post, code_turn, tally, progress };
        let (mut objects, mut code, mut indexes) = (Vec::new(), HashSet::new(), Vec::new());
        for Shard { part, rows, index, code: named } in run.read(reading).await? {
            objects.extend(index.objects());
            code.extend(named.into_keys());
            indexes.push((part, rows, Arc::new(index)));
        }
        let sent = stream::iter(&indexes).map(|it| start(sender.clone().index(it.2.clone())));
        let sent: Vec<_> = sent.buffered(SHARDS_AT_ONCE * PAGES_AT_ONCE).try_collect().await?;
        for (&(part, rows, _), index) in indexes.iter().zip(&sent) {
            manifest.shards.push(ShardFile {
                part,
                rows,
                checksum: index.name.digest,
                resumption: None,
            });
        }
        objects.extend(sent);
        run.count(|it| it.rows = manifest.rows());
        manifest.number = Some(number);
        manifest.signature = ask_signature(&manifest, post).await?.signature;
        ensure!(
            manifest.signature.is_some(),
            "the node has no secrets.key to sign it with, so a restore would refuse it: see `torpor secret key`"
        );

        let bucket = self.bucket.clone();
        let stamps = start(async move { bucket.stamps().await }).await?;
        let is_there = |it: Object| stamps.get(&it.name) == Some(&it.stamp);
        if let Some(lost) = objects.iter().find(|it| !is_there(**it)) {
            sender.stored().retain(is_there);
            bail!(Damaged(lost.name));
        }
        // Such rules go by age, and may spare small objects.
        let earlier = || objects.iter().filter(|it| it.name.number < number);
        let oldest = [0, ARCHIVED_BYTES_MIN].map(|bytes| {
            earlier().filter(|it| it.stamp.bytes >= bytes).min_by_key(|it| it.name.number)
        });
        for Object { name, .. } in oldest.into_iter().flatten() {
            if start(self.bucket.clone().finds_archived(*name)).await? {
                sender.stored().retain(|it| it.name.number == number);
                bail!(Damaged(*name));
            }
        }
        let bucket = self.bucket.clone();
        start(async move { bucket.commit(&manifest).await }).await?;

        // A task of a failed attempt may still add to the old one.
        let mut stored = std::mem::take(&mut *sender.stored());
        let named = HashSet::<_>::from_iter(objects.iter().map(|it| it.name));
        let needs = Vec::from_iter(code.iter().flat_map(|name| stored.code[name].needs.clone()));
        code.extend(needs);
        stored.code.retain(|name, _| code.contains(name));
        stored.retain(|it| named.contains(&it.name));
        stored.give_up_sparse_bundles();
        (self.basis, self.stored) = (Some((number, engine, cluster)), Arc::new(stored.into()));
        numbers.insert(number);
        Ok((number, run.tally.get(), numbers))
    }
}

/// Reads what the newest backup has. Refuses a bucket that is not for the backups of `new`'s cluster.
async fn load(bucket: Bucket, numbers: BTreeSet<u64>, new: Manifest) -> anyhow::Result<Stored> {
    let mut stored = Stored::default();
    for &number in numbers.iter().rev() {
        let manifest = match bucket.manifest(number).await? {
            Err(error) if error.is::<Newer>() => return Err(error).context(manifest_file(number)),
            Err(_) => continue,
            Ok(manifest) => manifest,
        };
        let cluster = &manifest.cluster;
        ensure!(
            *cluster == new.cluster,
            "it holds a backup of another cluster, {cluster}: give another prefix"
        );
        if numbers.last() == Some(&number) {
            load_objects(&bucket, &manifest, manifest.engine == new.engine, &mut stored).await?;
        }
        break;
    }
    Ok(stored)
}

async fn load_objects(
    bucket: &Bucket,
    manifest: &Manifest,
    with_code: bool,
    stored: &mut Stored,
) -> anyhow::Result<()> {
    let mut lists = Vec::new();
    for index in sound_pages::<Index>(bucket, manifest.indexes()).await? {
        stored.pages.extend(index.rows.iter().map(|(_, page)| (page.name.digest, *page)));
        stored.bundles.extend(index.bundles.iter().map(|it| (it.name, it.stamp)));
        lists.extend(index.code.into_iter().filter(|_| with_code));
    }
    let names = lists.iter().map(|it| it.name).collect();
    let lists: HashMap<_, _> = lists.into_iter().map(|it| (it.name.digest, it)).collect();
    for page in sound_pages::<Vec<Located>>(bucket, names).await? {
        let digest = Digest::of(&PAGES.encode(&page));
        stored.pages.extend(lists.get(&digest).map(|it| (digest, *it)));
        stored.code.extend(page.into_iter().map(|it| (it.name, it)));
    }
    let stamps = bucket.stamps().await?;
    stored.retain(|it| stamps.get(&it.name) == Some(&it.stamp));
    stored.give_up_sparse_bundles();
    Ok(())
}

/// Leaves out those that are damaged.
async fn sound_pages<T: serde::de::DeserializeOwned>(
    bucket: &Bucket,
    names: Vec<ObjectName>,
) -> anyhow::Result<Vec<T>> {
    let pages: Vec<_> = names.into_iter().map(|name| bucket.clone().page(name)).collect();
    let pages: Vec<_> =
        stream::iter(pages).buffered(SHARDS_AT_ONCE * PAGES_AT_ONCE).collect().await;
    pages.into_iter().filter(|it| !it.as_ref().is_err_and(|it| it.is::<Damaged>())).collect()
}
