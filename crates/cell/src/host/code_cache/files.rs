//! Which services get a file of their own, with which a call costs no more than a hot one's.
//!
//! Such files, the spare ones and the loads under way lie in what the host's code leaves of the cache, and in the memory that its guests and
//! Wasmtime's pool are not using. That memory goes back after the very turn in which they take it. Files then keep up to
//! half of the cache.
//! Calls that only wait are parked first, since they have touched little of what they hold.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use torpor_model::Digest;
use torpor_sched::{LfuBound, LfuCache};
use torpor_split::Patch;
use wasmtime::{Engine, PoolingAllocatorMetrics};

use super::stages::Claim;
use super::{Base, Budget, CodeCache, Entries, Expanded, Handler, Loaded, Service, SpareRoom};
use crate::{engine, now};

/// Each has a descriptor and a mapping, beside its slot.
pub(super) const FILES_MAX: u64 = 2048;
/// New files leave one part in this many of the guests' budget unused, or each burst of calls would evict some.
const SLACK_PARTS: u64 = 4;
/// Making files takes at most one part in this many of the time, so that it cannot overload a busy host.
const MAKING_PARTS: u32 = 8;

pub(super) struct Room {
    cache_bytes: u64,
    files_max: usize,
    pub spares: Arc<SpareRoom>,
    /// What the [stages](super::stages) of loads have claimed.
    pub loading_bytes: Arc<AtomicU64>,
    guests: Budget,
    slack_bytes: u64,
    pool: PoolingAllocatorMetrics,
    pool_bytes_max: u64,
}

impl Room {
    /// No call has started yet.
    pub fn new(cache_bytes: u64, files_max: u64, guests: Budget, pooled: &Engine) -> Room {
        let budget_bytes = guests.unused_bytes(0);
        Room {
            cache_bytes,
            files_max: files_max as usize,
            spares: Arc::new(SpareRoom::new(cache_bytes / 2)),
            loading_bytes: Arc::default(),
            guests,
            slack_bytes: budget_bytes / SLACK_PARTS,
            pool: pooled.pooling_allocator_metrics().expect("it has a pool"),
            pool_bytes_max: engine::pool_resident_bytes(budget_bytes) as u64,
        }
    }

    /// What guests and the pool leave, once calls that wait have been parked to leave what is `wanted`.
    fn unused_bytes(&self, wanted: u64) -> u64 {
        let kept_bytes = self.pool.unused_memory_bytes_resident() as u64;
        let of_pool = self.pool_bytes_max.saturating_sub(kept_bytes);
        of_pool + self.guests.unused_bytes(wanted.saturating_sub(of_pool))
    }

    /// What is held beside the services' own files, and cannot be evicted.
    fn fixed_bytes(&self) -> u64 {
        self.spares.bytes() + self.loading_bytes.load(Relaxed)
    }

    /// What files and spares may have of the cache.
    fn own_bytes(&self, code_bytes: u64) -> u64 {
        self.cache_bytes - code_bytes.min(self.cache_bytes / 2)
    }

    fn bound(&self, code_bytes: u64, borrowed_bytes: u64) -> LfuBound {
        let bytes = self.own_bytes(code_bytes) + borrowed_bytes;
        LfuBound { weight: bytes.saturating_sub(self.fixed_bytes()), entries: self.files_max }
    }
}

impl CodeCache {
    /// Evicts what no longer fits beside the guests.
    pub fn give_back_memory(&self) {
        self.entries().fit();
    }

    /// Counts a call of a service that has no file of its own. With its `patch` at hand, it makes
    /// that file or a spare one, if either is due.
    ///
    /// Calls go on meanwhile. If another is being made, a later call tries again.
    pub(super) fn count_call(
        &self,
        entries: &mut Entries,
        name: Digest,
        service: &Arc<Service>,
        patch: Option<&Patch>,
        base: &Arc<Base>,
    ) {
        let Some(calls_per_file) = service.calls_per_file(base) else { return };
        let is_due = entries.files.miss(name) >= calls_per_file;
        let Some(patch) = patch else { return };
        let Ok(alone) = self.making_file.clone().try_acquire_owned() else { return };
        let gets_file = is_due && entries.admits(name, service);
        if !gets_file && (service.small_patch.is_some() || base.is_stocked()) {
            return;
        }
        // The record, a copy of it and the file, none of which is much larger.
        let Some(claim) = self.expanding.try_claim(3 * patch.plain_bytes()) else { return };
        if gets_file {
            let (entries, service) = (self.entries.clone(), service.clone());
            let making = add_file(entries, name, service, patch.clone(), base.clone(), claim);
            tokio::spawn(async { (making.await, alone) });
        } else {
            let adding = add_spare(base.clone(), Some(patch.clone()));
            tokio::spawn(async { (adding.await, claim, alone) });
        }
    }
}

impl Entries {
    pub(super) fn in_own_file(&mut self, name: Digest) -> Option<Handler> {
        let own = self.files.get(name, |own| own.weigh())?.clone();
        match self.stem(own.service.needs).filter(|stem| Arc::ptr_eq(&stem.base, &own.base)) {
            Some(stem) => Some(stem.engine.with_start(own)),
            // It would keep a base that nothing counts.
            None => self.files.remove(name).and(None),
        }
    }

    fn admits(&self, name: Digest, service: &Service) -> bool {
        self.files.admits(name, service.file_weight(), service.saving, self.bound_for_newcomers())
    }

    /// Files grow only while that leaves the slack, but one may always take the place of others.
    fn bound_for_newcomers(&self) -> LfuBound {
        let borrowed_bytes = self.room.unused_bytes(0).saturating_sub(self.room.slack_bytes);
        let bound = self.room.bound(self.loaded.weight(), borrowed_bytes);
        LfuBound { weight: bound.weight.max(self.files.weight()), ..bound }
    }

    fn fit(&mut self) {
        let Entries { loaded, files, room, .. } = self;
        let held_bytes = |files: &LfuCache<_>| files.weight() + room.fixed_bytes();
        let borrowed_bytes = match held_bytes(files) {
            0 => 0,
            held => room.unused_bytes(held.saturating_sub(room.own_bytes(loaded.weight()))),
        };
        free(files.shrink_to(room.bound(loaded.weight(), borrowed_bytes)));
        let own_bytes = held_bytes(files).saturating_sub(borrowed_bytes);
        loaded.resize(room.cache_bytes - own_bytes.min(room.cache_bytes / 2));
    }

    fn insert_file(&mut self, name: Digest, own: Arc<Expanded>) {
        // It may have been forgotten meanwhile.
        if !matches!(self.loaded.get(name), Some(Loaded::Service(it)) if Arc::ptr_eq(it, &own.service))
        {
            return free(vec![own]);
        }
        let (weight, saving, bound) = (own.weigh(), own.service.saving, self.bound_for_newcomers());
        free(self.files.insert(name, own, weight, saving).into_iter().collect());
        free(self.files.shrink_to(bound));
        self.fit();
    }
}

/// Giving back their pages takes milliseconds.
fn free(files: Vec<Arc<Expanded>>) {
    if !files.is_empty() {
        spawn_blocking(|| drop(files));
    }
}

async fn add_file(
    entries: Arc<Mutex<Entries>>,
    name: Digest,
    service: Arc<Service>,
    patch: Patch,
    base: Arc<Base>,
    claim: Claim,
) {
    let start = now();
    let make = move || Handle::current().block_on(service.expand_afresh(&unbuffered(patch), &base));
    let made = spawn_blocking(make).await.expect("a panic ends the host");
    drop(claim);
    match made {
        Ok(own) => entries.lock().expect("a panic ends the host").insert_file(name, own),
        Err(error) => {
            let cause = format!("{error:#}");
            tracing::warn!(event = "ImageUnusable", cause, "cannot map an image");
        }
    }
    tokio::time::sleep((now() - start) * (MAKING_PARTS - 1)).await;
}

/// A wake that finds no spare makes one, and reports any failure.
pub(super) async fn add_spare(base: Arc<Base>, like: Option<Patch>) {
    if !base.is_stocked() {
        let add = move || Handle::current().block_on(base.add_spare(like.map(unbuffered).as_ref()));
        let _ = spawn_blocking(add).await;
    }
}

/// The next wake needs the buffer in which it lies.
fn unbuffered(patch: Patch) -> Patch {
    patch.copied()
}
