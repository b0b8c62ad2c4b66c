//! Reading and writing a bucket's objects, on threads that do nothing else.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, LazyLock, mpsc};

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use serde::de::DeserializeOwned;
use tokio::runtime::{Builder, Runtime};
use torpor_model::Digest;

use super::layout::{Object, ObjectName, Stamp};
use super::s3;
use crate::backup::format::PAGES;
use crate::backup::{Location, Manifest};

const MANIFESTS: &str = "backups";
const DATA: &str = "data";
const THREADS_MAX: usize = 8;
/// A page is far smaller, and so is the index of a shard of a terabyte.
const PLAIN_BYTES_MAX: u64 = 1 << 30;
const ZSTD_LEVEL: i32 = 1;

static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(cores.clamp(2, THREADS_MAX)).thread_name("bucket").enable_all();
    builder.build().expect("a command can start threads")
});

/// Starts `work` at once.
pub(super) fn start<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = T> {
    let task = THREADS.spawn(work);
    async { task.await.expect("it does not panic") }
}

/// The results of `works` in order, for a thread that may block. So many are under way at once.
pub(super) fn ahead<T: Send + 'static>(
    at_once: usize,
    mut works: impl Iterator<Item = impl Future<Output = T> + Send + 'static>,
) -> impl Iterator<Item = T> {
    let mut started = VecDeque::new();
    std::iter::from_fn(move || {
        for work in works.by_ref().take(at_once - started.len()) {
            let (done, result) = mpsc::sync_channel(1);
            THREADS.spawn(async move { _ = done.send(work.await) });
            started.push_back(result);
        }
        Some(started.pop_front()?.recv().expect("it does not panic"))
    })
}

pub(super) fn wait<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    ahead(1, [work].into_iter()).next().expect("there is one")
}

/// The error of an object that the store answers for, but that is missing or is not what it was.
#[derive(Debug)]
pub(super) struct Damaged(pub ObjectName);

impl std::fmt::Display for Damaged {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{DATA}/{} is missing or damaged", self.0)
    }
}

pub(super) fn manifest_file(number: u64) -> String {
    format!("{MANIFESTS}/{number}.json")
}

/// The error of an object that a rule of the bucket has moved. It is listed as before, but cannot be read.
#[derive(Debug)]
struct Archived;

impl std::fmt::Display for Archived {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the bucket has moved an object to an archive")
    }
}

/// The library's errors repeat their causes, which may quote anything that a store sends.
fn failure(error: object_store::Error) -> anyhow::Error {
    if error.to_string().contains("InvalidObjectState") {
        return anyhow!(Archived);
    }
    let text: String = error.to_string().chars().take(600).collect();
    anyhow!("{}", text.split_whitespace().collect::<Vec<_>>().join(" "))
        .context("the bucket failed")
}

#[derive(Clone, Debug)]
pub(super) struct Bucket {
    store: Arc<AmazonS3>,
    prefix: String,
}

impl Bucket {
    pub fn open(location: &Location) -> anyhow::Result<Bucket> {
        let Location::Bucket { bucket, prefix } = location else { unreachable!("it is a folder") };
        let store = s3::connect(bucket, |name| std::env::var(name).ok())?.into();
        Ok(Bucket { store, prefix: prefix.clone() })
    }

    fn path(&self, file: &str) -> Path {
        Path::from(format!("{}/{file}", self.prefix))
    }

    fn data(&self, name: ObjectName) -> Path {
        self.path(&format!("{DATA}/{name}"))
    }

    /// What is directly in `folder`, after its name.
    async fn list(&self, folder: &str) -> anyhow::Result<Vec<(String, ObjectMeta)>> {
        let listed =
            self.store.list_with_delimiter(Some(&self.path(folder))).await.map_err(failure)?;
        let named = |it: ObjectMeta| Some((it.location.filename()?.to_owned(), it));
        Ok(listed.objects.into_iter().filter_map(named).collect())
    }

    /// Those of all manifests.
    pub async fn numbers(&self) -> anyhow::Result<BTreeSet<u64>> {
        let number = |(file, _): (String, _)| {
            let number = file.strip_suffix(".json")?.parse::<u32>().ok()?.into();
            (manifest_file(number) == format!("{MANIFESTS}/{file}")).then_some(number)
        };
        Ok(self.list(MANIFESTS).await?.into_iter().filter_map(number).collect())
    }

    pub async fn stamps(&self) -> anyhow::Result<HashMap<ObjectName, Stamp>> {
        let stamp = |(file, it): (String, ObjectMeta)| {
            Some((ObjectName::parse(&file)?, Stamp::new(it.size, it.e_tag.as_deref())))
        };
        Ok(self.list(DATA).await?.into_iter().filter_map(stamp).collect())
    }

    async fn get(&self, path: &Path) -> anyhow::Result<Option<Bytes>> {
        match async { self.store.get(path).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            got => got.map(Some).map_err(failure),
        }
    }

    /// The inner error is that of a manifest which is gone or cannot be used.
    pub async fn manifest(&self, number: u64) -> anyhow::Result<anyhow::Result<Manifest>> {
        let bytes = self.get(&self.path(&manifest_file(number))).await?;
        Ok(bytes.context("it has been deleted").and_then(|bytes| {
            let manifest = Manifest::decode(&bytes)?;
            ensure!(manifest.number == Some(number), "it is a copy of another backup's");
            Ok(manifest)
        }))
    }

    /// Fails if another command has made this backup or a later one.
    pub async fn commit(&self, manifest: &Manifest) -> anyhow::Result<()> {
        const RIVAL: &str = "another command is adding backups here";
        let number = manifest.number.expect("a new one has it");
        let (path, bytes) = (self.path(&manifest_file(number)), Bytes::from(manifest.encode()));
        ensure!(self.numbers().await?.last() < Some(&number), RIVAL);
        match self.store.put_opts(&path, bytes.clone().into(), PutMode::Create.into()).await {
            // That may be the first attempt's, whose answer was lost.
            Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => {}
            Err(error) => return Err(failure(error)),
        }
        let stored = self.get(&path).await?;
        ensure!(stored.as_ref().is_none_or(|it| *it == bytes), RIVAL);
        // While the request was under way, a rival may have made and deleted this number, with all its objects.
        if self.numbers().await?.last() > Some(&number) {
            self.delete_manifests(&[number]).await.context(RIVAL)?;
            bail!(RIVAL);
        }
        ensure!(stored.is_some(), "the bucket has lost the new manifest");
        Ok(())
    }

    pub async fn put(&self, name: ObjectName, payload: PutPayload) -> anyhow::Result<Object> {
        let bytes = payload.content_length() as u64;
        let put = self.store.put(&self.data(name), payload).await.map_err(failure)?;
        Ok(Object { name, stamp: Stamp::new(bytes, put.e_tag.as_deref()) })
    }

    pub async fn put_page(&self, name: ObjectName, plain: &[u8]) -> anyhow::Result<Object> {
        self.put(name, zstd::bulk::compress(plain, ZSTD_LEVEL)?.into()).await
    }

    pub async fn page<T: DeserializeOwned>(self, name: ObjectName) -> anyhow::Result<T> {
        let expand = |stored: Bytes| {
            let bytes = zstd::zstd_safe::get_frame_content_size(&stored).ok()??;
            let plain =
                zstd::bulk::decompress(&stored, bytes.min(PLAIN_BYTES_MAX) as usize).ok()?;
            (Digest::of(&plain) == name.digest).then_some(plain)
        };
        let stored = match self.get(&self.data(name)).await {
            Err(error) if error.is::<Archived>() => return Err(error.context(Damaged(name))),
            stored => stored?,
        };
        PAGES.decode(&stored.and_then(expand).context(Damaged(name))?)
    }

    pub async fn range(&self, name: ObjectName, range: Range<u64>) -> anyhow::Result<Bytes> {
        let path = self.data(name);
        let error = match self.store.get_range(&path, range.clone()).await {
            Ok(bytes) if bytes.len() as u64 == range.end - range.start => return Ok(bytes),
            Ok(_) => return Err(anyhow!(Damaged(name))),
            Err(error) => error,
        };
        Err(match self.store.head(&path).await {
            Ok(found) if found.size < range.end => anyhow!(Damaged(name)),
            Err(object_store::Error::NotFound { .. }) => anyhow!(Damaged(name)),
            _ => failure(error),
        })
    }

    pub async fn finds_archived(self, name: ObjectName) -> anyhow::Result<bool> {
        match self.range(name, 0..1).await {
            Err(error) if error.is::<Archived>() => Ok(true),
            // The listing decides what is missing.
            Err(error) if error.is::<Damaged>() => Ok(false),
            read => read.map(|_| false),
        }
    }

    pub async fn delete_manifests(&self, numbers: &[u64]) -> anyhow::Result<()> {
        self.delete(numbers.iter().map(|number| self.path(&manifest_file(*number))).collect()).await
    }

    pub async fn delete_data(&self, names: Vec<ObjectName>) -> anyhow::Result<()> {
        self.delete(names.into_iter().map(|name| self.data(name)).collect()).await
    }

    async fn delete(&self, paths: Vec<Path>) -> anyhow::Result<()> {
        let deleted = self.store.delete_stream(stream::iter(paths).map(Ok).boxed());
        deleted.try_for_each(|_| async { Ok(()) }).await.map_err(failure)
    }
}
