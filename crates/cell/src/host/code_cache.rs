//! Loaded native code, and the loads that are under way.
//!
//! Each entry holds two mappings, and one with a mapped image a descriptor too.
//! Code that nobody calls for minutes is let go. Evicted code lives on until the calls that use
//! it end. A tenant has only a few loads at once, so its reads cannot bury another tenant's.
//! So has the whole host, so a storm waits where it can still be refused, and not at the disk.
//! Large loads also [take turns for memory](stages).

mod files;
mod growth;
mod stages;

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{bail, ensure};
use rustix::process::{Resource, Rlimit};
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use torpor_model::preparation::ImageRef;
use torpor_model::{Digest, Name};
use torpor_packs::Reader;
use torpor_sched::{Cache, LfuCache};
use torpor_split::{BaseMemory, Stored};
use wasmtime::Engine;

use self::files::{FILES_MAX, Room};
use self::growth::Growth;
use self::stages::Stage;
use super::code_file::{Archives, Loader, Native, Read};
use super::code_pages::CodePages;
use super::images::{Base, EXPANSIONS_PER_FILE, Expanded, Service, SpareRoom, Stem};
use super::process::Settings;
use crate::engine::{self, Executable, Profile};
use crate::guest::{Budget, Handler, Linker};
use crate::parts::{Needs, open_image};
use crate::{Heap, now};

/// With all cells busy, this keeps a host under the default `vm.max_map_count` of 65,530.
const ENTRIES_MAX: u64 = 8192;
const MAPPED_ENTRIES_MAX: u64 = 4096;
/// A call may keep evicted code, and with it the descriptor of a memory image.
const DESCRIPTORS_PER_CELL: u64 = 1;
const DESCRIPTORS_SPARE: u64 = 64 + Reader::DESCRIPTORS_MAX as u64;
const LOADS_PER_TENANT_MAX: usize = 4;
/// Enough to keep a disk busy. More would only wait there, or queue ahead of warm calls.
pub(super) const LOADS_MAX: usize = 2 * LOADS_PER_TENANT_MAX;
/// Of a host's wide cells, one in this many may wait for a load, which leaves the rest to loaded code.
const CELLS_PER_WAITER: usize = 4;
/// A small host can still take a burst.
const WAITERS_MIN: usize = 64;
/// Unused code stays for this many whole rounds of ageing.
const ROUNDS_KEPT: u8 = 4;
/// What services share is kept longer: there is little of it, and it is slow to load.
const SHARED_ROUNDS_KEPT: u8 = 60;
/// A whole storm expires at once, and freeing it in one go would stall calls for a second.
const EXPIRY_PAUSE: Duration = Duration::from_millis(1);
const PRELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// An interpreter with a base takes up to this. Nothing is evicted for one that no call has asked for.
const PRELOAD_ROOM_BYTES: u64 = 96 << 20;
/// About what a base takes while it is loaded: it is unpacked, decoded, and then written to its file.
const BASE_BYTES_PER_STORED_BYTE: usize = 8;

/// Every call that wants the code waits on the same cell, so it is loaded once.
type Loading = Arc<OnceCell<Option<Loaded>>>;

/// It has a weight if it is to be kept.
type Weighed = anyhow::Result<(Loaded, Option<u64>)>;

/// The right to start a load. Joining one needs none.
pub(super) type Permit = Option<[OwnedSemaphorePermit; 2]>;

#[derive(Clone)]
enum Loaded {
    Whole(Handler),
    Service(Arc<Service>),
    /// A service as a load gives it to those who wait. The cache keeps only the service.
    Woken(Arc<Service>, Handler),
    Stem(Arc<Stem>),
    Engine(Handler),
}

pub(super) struct CodeCache {
    /// In the order of [`Profile::ALL`].
    linkers: Arc<[Linker]>,
    loader: Loader,
    /// No entry weighs less, which bounds their number.
    entry_bytes_min: u64,
    mapped_entry_bytes_min: u64,
    cells: usize,
    loads: Arc<Semaphore>,
    /// Places in the queue for `loads`.
    waiters: Semaphore,
    reading: Stage,
    expanding: Stage,
    entries: Arc<Mutex<Entries>>,
    /// The right to make a service its own file.
    making_file: Arc<Semaphore>,
}

struct Entries {
    /// At most one for each cell.
    loading: HashMap<Digest, Loading>,
    /// At most two for each cell.
    permits: HashMap<Name, Arc<Semaphore>>,
    loaded: Cache<Loaded>,
    /// Services in files of their own.
    files: LfuCache<Arc<Expanded>>,
    room: Room,
    growth: Growth,
}

impl CodeCache {
    pub fn new(settings: &Settings, guests: Budget) -> anyhow::Result<CodeCache> {
        let pages = Arc::<CodePages>::default();
        let engines = engine::of_host(
            (settings.cells, settings.wide_cells),
            settings.memory_bytes_max,
            pages.clone(),
        )
        .map_err(|error| error.context(format!("cannot reserve {} cells", settings.cells)))?;
        let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
        rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let descriptors = maximum.unwrap_or(u64::MAX);
        let reserved = DESCRIPTORS_SPARE + DESCRIPTORS_PER_CELL * u64::from(settings.cells);
        ensure!(
            descriptors > reserved,
            "{} cells need more than {reserved} open files: raise the hard limit of {descriptors}",
            settings.cells
        );
        let files_max = FILES_MAX.min((descriptors - reserved) / 2);
        let entries_max = MAPPED_ENTRIES_MAX.min(descriptors - reserved - files_max);
        // Once there are other threads, each doubling of the descriptor table stalls for milliseconds.
        let highest = reserved + files_max + entries_max - 1;
        rustix::io::fcntl_dupfd_cloexec(std::io::stdin(), highest as i32)?;
        let buffer_bytes = Loader::buffer_bytes(settings.cache_bytes_max);
        let cache_bytes = settings.cache_bytes_max - buffer_bytes;
        let room = Room::new(cache_bytes, files_max, guests, &engines[Profile::Mapped as usize]);
        let [reading, expanding] =
            [(); 2].map(|()| Stage::new(cache_bytes, room.loading_bytes.clone()));
        let entries = Arc::new(Mutex::new(Entries {
            loading: HashMap::new(),
            permits: HashMap::new(),
            loaded: Cache::new(cache_bytes),
            files: LfuCache::default(),
            room,
            growth: Growth::new(),
        }));
        tokio::spawn(expire(entries.clone(), pages.clone(), settings.cache_round));
        Ok(CodeCache {
            linkers: engines.iter().map(Linker::new).collect::<Result<_, _>>()?,
            loader: Loader::new(
                settings.code_dir.clone().into(),
                engines.into(),
                pages,
                buffer_bytes,
            ),
            entry_bytes_min: settings.cache_bytes_max.div_ceil(ENTRIES_MAX),
            mapped_entry_bytes_min: settings.cache_bytes_max.div_ceil(entries_max),
            cells: settings.cells as usize,
            loads: Arc::new(Semaphore::new(LOADS_MAX)),
            waiters: Semaphore::new(
                (settings.wide_cells as usize / CELLS_PER_WAITER).max(WAITERS_MIN),
            ),
            reading,
            expanding,
            entries,
            making_file: Arc::new(Semaphore::new(1)),
        })
    }

    /// Loads each large engine and base once as it appears on the disk, so that no call waits for it.
    pub async fn preload(&self) {
        let mut seen = Vec::new();
        loop {
            let has_room = || self.entries().loaded.room() >= PRELOAD_ROOM_BYTES;
            if has_room()
                && let Ok(found) = self.loader.large_engines().await
            {
                for needs in found.iter().rev().filter(|it| !seen.contains(*it) && has_room()) {
                    let stem = self.once(needs.base, Box::pin(self.read_stem(*needs))).await;
                    if let Some(Loaded::Stem(stem)) = stem {
                        files::add_spare(stem.base.clone(), None).await;
                        tracing::info!(event = "EngineReady", name = %needs.engine, "loaded an engine");
                    }
                }
                seen = found;
            }
            tokio::time::sleep(PRELOAD_INTERVAL).await;
        }
    }

    pub fn archives(&self) -> Archives {
        self.loader.archives()
    }

    pub fn engines(&self) -> Vec<Engine> {
        self.linkers.iter().map(|linker| linker.engine().clone()).collect()
    }

    /// Each that it gives counts as one use.
    pub fn loaded(&self, digest: Digest) -> Option<Handler> {
        let entries = &mut *self.entries();
        if let Some(handler) = entries.in_own_file(digest) {
            return Some(handler);
        }
        let service = match entries.loaded.get(digest)? {
            Loaded::Whole(handler) if handler.is_lost() => {
                entries.loaded.remove(digest);
                return None;
            }
            Loaded::Whole(handler) => return Some(handler.clone()),
            Loaded::Service(service) => service.clone(),
            _ => return None,
        };
        let stem = entries.stem(service.needs)?;
        let start = service.start(&stem.base)?;
        self.count_call(entries, digest, &service, service.small_patch.as_ref(), &stem.base);
        Some(stem.engine.with_start(start))
    }

    pub fn forget(&self, components: &[Digest]) {
        let Entries { loaded, files, .. } = &mut *self.entries();
        for component in components {
            loaded.remove(*component);
            files.remove(*component);
        }
    }

    /// None if too many calls wait already. Safe to cancel.
    pub async fn permit(&self, tenant: &Name, digest: Digest) -> Option<Permit> {
        let permits = {
            let Entries { loading, permits, .. } = &mut *self.entries();
            if loading.contains_key(&digest) {
                return Some(None);
            }
            if permits.len() >= 2 * self.cells {
                permits.retain(|_, permits| Arc::strong_count(permits) > 1);
            }
            let fresh = || Arc::new(Semaphore::new(LOADS_PER_TENANT_MAX));
            permits.entry(tenant.clone()).or_insert_with(fresh).clone()
        };
        let of_tenant = permits.acquire_owned().await.ok()?;
        let _place = self.waiters.try_acquire().ok()?;
        Some(Some([of_tenant, self.loads.clone().acquire_owned().await.ok()?]))
    }

    /// The code, if it is usable. It must not be cancelled.
    pub async fn load(&self, code: ImageRef, permit: Permit) -> Option<Handler> {
        let digest = code.name;
        let joins = self.entries().loading.contains_key(&digest);
        let _permit = permit.filter(|_| !joins);
        if let Some(handler) = self.loaded(digest) {
            return Some(handler);
        }
        match self.together(digest, self.wake(code)).await? {
            Loaded::Whole(handler) | Loaded::Woken(_, handler) => Some(handler),
            _ => None,
        }
    }

    /// What is loaded under this name, or else what `read` gives, with its weight.
    async fn once(&self, name: Digest, read: impl Future<Output = Weighed>) -> Option<Loaded> {
        if let Some(loaded) = self.entries().loaded.get(name) {
            return Some(loaded.clone());
        }
        self.together(name, read).await
    }

    async fn together(&self, name: Digest, read: impl Future<Output = Weighed>) -> Option<Loaded> {
        let loading = self.entries().loading.entry(name).or_default().clone();
        loading.get_or_init(|| self.admit(name, read)).await.clone()
    }

    /// A failure is not remembered, so a repaired file is used at once.
    async fn admit(&self, name: Digest, read: impl Future<Output = Weighed>) -> Option<Loaded> {
        let read = read.await;
        let mut entries = self.entries();
        entries.loading.remove(&name);
        let (loaded, bytes) = read
            .inspect_err(|error| {
                let cause = format!("{error:#}");
                tracing::warn!(event = "CodeUnusable", digest = %name, cause, "cannot load code");
            })
            .ok()?;
        let kept = match &loaded {
            Loaded::Woken(service, _) => Loaded::Service(service.clone()),
            other => other.clone(),
        };
        if let Some(bytes) = bytes.filter(|_| entries.loaded.get(name).is_none()) {
            entries.loaded.insert(name, kept, bytes);
        }
        Some(loaded)
    }

    async fn wake(&self, ImageRef { name, key }: ImageRef) -> Weighed {
        let again = self.entries().wakes_often(name);
        let found = self.loader.find(name).await?;
        // A sealed image is opened in a copy.
        let _record = self.reading.claim(found.bytes * (1 + usize::from(key.is_some()))).await;
        let read = self.loader.read(found, again).await?;
        let keeps = |bytes| self.entries().growth.keeps(now(), name, bytes);
        let Some(needs) = Needs::of(read.run.header()) else {
            return self.link(keeps(read.plain_bytes() as u64), read).await;
        };
        let (stored_bytes, record) = (read.plain_bytes() as u64, read.run.header().digest());
        let image = open_image(read.run.expand()?, key)?;
        let service =
            self.known(name, record).unwrap_or_else(|| Service::new(record, needs, &image).into());
        let stem = self.once(needs.base, Box::pin(self.read_stem(needs))).await;
        let Some(Loaded::Stem(stem)) = stem else { bail!("it has no base") };
        let start = match service.start(&stem.base) {
            Some(start) => start,
            None => {
                let _file = self.expanding.claim(image.patch.plain_bytes()).await;
                Box::pin(service.expand(&image.patch, &stem.base)).await?
            }
        };
        self.count_call(&mut self.entries(), name, &service, Some(&image.patch), &stem.base);
        let bytes = if service.small_patch.is_some() { stored_bytes } else { 0 };
        Ok((
            Loaded::Woken(service, stem.engine.with_start(start)),
            keeps(bytes).then_some(bytes.max(self.entry_bytes_min)),
        ))
    }

    /// A repair may have stored the service on another base, or prepared its image again.
    fn known(&self, name: Digest, record: Digest) -> Option<Arc<Service>> {
        let loaded = &mut self.entries().loaded;
        match loaded.get(name)?.clone() {
            Loaded::Service(service) if service.record == record => {
                loaded.get(service.needs.engine);
                return Some(service);
            }
            _ => loaded.remove(name),
        }
        None
    }

    async fn link(&self, is_kept: bool, read: Read) -> Weighed {
        let is_engine = read.run.header().shared;
        let Native { code, profile, bytes, missing } = self.loader.native(read, is_kept).await?;
        let bytes = bytes.max(match profile {
            Profile::Mapped => self.mapped_entry_bytes_min,
            Profile::Copied | Profile::Plain | Profile::Unchecked | Profile::Deep => {
                self.entry_bytes_min
            }
        });
        let linker = &self.linkers[profile as usize];
        let handler = match code {
            Executable::Component(component) if is_engine => linker.link_engine(&component),
            Executable::Component(component) => linker.link(&component),
            Executable::Module(module) => linker.link_module(&module),
        }?
        .with_missing(missing);
        Ok((
            if is_engine { Loaded::Engine(handler) } else { Loaded::Whole(handler) },
            is_kept.then_some(bytes),
        ))
    }

    async fn read_stem(&self, needs: Needs) -> Weighed {
        let read = async {
            let found = self.loader.find(needs.engine).await?;
            let _code = self.expanding.claim(found.bytes).await;
            self.link(true, self.loader.read(found, true).await?).await
        };
        let engine = self.once(needs.engine, read).await;
        let Some(Loaded::Engine(engine)) = engine else { bail!("it has no engine") };
        let found = self.loader.find(needs.base).await?;
        let _base = self.expanding.claim(found.bytes * BASE_BYTES_PER_STORED_BYTE).await;
        let run = self.loader.read(found, true).await?.run;
        let spare_room = self.entries().room.spares.clone();
        let stem = spawn_blocking(move || {
            let stored = BaseMemory::decode(&run.expand()?)?;
            let engine = engine.with_tables(stored.table_elements);
            anyhow::Ok(Stem { engine, base: Arc::new(Base::new(&stored, spare_room)?) })
        });
        let stem = stem.await??;
        let bytes = stem.base.bytes().max(self.mapped_entry_bytes_min);
        Ok((Loaded::Stem(Arc::new(stem)), Some(bytes)))
    }

    fn entries(&self) -> MutexGuard<'_, Entries> {
        self.entries.lock().expect("a panic ends the host")
    }
}

/// A host is not told when code is superseded or deleted. It only sees that the calls have stopped.
async fn expire(entries: Arc<Mutex<Entries>>, pages: Arc<CodePages>, round: Duration) {
    let rounds = |loaded: &Loaded| match loaded {
        Loaded::Stem(_) | Loaded::Engine(_) => SHARED_ROUNDS_KEPT,
        _ => ROUNDS_KEPT,
    };
    loop {
        tokio::time::sleep(round).await;
        let (files, expired, spares) = {
            let Entries { files, loaded, .. } =
                &mut *entries.lock().expect("a panic ends the host");
            let spares = loaded.values().filter_map(|it| match it {
                Loaded::Stem(stem) => Some((stem.base.age_spares(ROUNDS_KEPT)?, stem.base.clone())),
                _ => None,
            });
            let spares: Vec<_> = spares.collect();
            (files.age(ROUNDS_KEPT), loaded.age(rounds), spares)
        };
        if files.is_empty() && expired.is_empty() && spares.is_empty() {
            continue;
        }
        let (spares, bases): (Vec<_>, Vec<_>) = spares.into_iter().unzip();
        spawn_blocking(|| drop((files, spares))).await.expect("a panic ends the host");
        for loaded in expired {
            drop(loaded);
            pages.give_back();
            tokio::time::sleep(EXPIRY_PAUSE).await;
        }
        for base in bases.into_iter().filter(|it| !it.has_idle_spare()) {
            files::add_spare(base, None).await;
        }
        // This leaves little for the trim, which holds up the host's calls.
        spawn_blocking(Heap::purge).await.expect("a panic ends the host");
        Heap::trim();
    }
}

impl Entries {
    /// What a service uses stays in the cache, and so is counted, for as long as it is called.
    fn stem(&mut self, needs: Needs) -> Option<Arc<Stem>> {
        self.loaded.get(needs.engine);
        let Loaded::Stem(stem) = self.loaded.get(needs.base)? else { return None };
        Some(stem.clone())
    }

    /// A service's first few expansions may earn it a file, after which the page cache would be wasted on it.
    fn wakes_often(&mut self, name: Digest) -> bool {
        match self.files.misses(name) {
            0 => self.growth.has_woken(name),
            calls => calls >= EXPANSIONS_PER_FILE,
        }
    }
}
