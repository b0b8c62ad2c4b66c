//! The code in a node's data folder, and how a component becomes a record of it.
//!
//! Everything here blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use torpor_cell::artifact;
use torpor_cell::parts::{self, Needs};
use torpor_model::Digest;
use torpor_packs::{Codec, Draft, Options, Packs, Record, Strays};

use super::{lock, released};
use crate::driver::disk::disk_bytes;

/// Code may be gone for good, so searches for it take at most one part in this many of the time.
const SEARCH_PAUSE_FACTOR: u32 = 100;
const SEARCH_PAUSE_MIN: Duration = Duration::from_secs(5);
/// A guest that finds no room here reports its wait again.
const AWAITED_MAX: usize = 1024;

type Lacks = Box<dyn FnMut(&Packs, Digest) -> bool + Send>;

pub(crate) struct CodeFiles {
    dir: PathBuf,
    packs: OnceLock<Packs>,
    /// While the store compares its rows with the packs. After a change of engine, only this finds that
    /// a service which has just an image lacks its shared native code.
    check: Mutex<Option<Lacks>>,
    /// Held during a search.
    next_search: Mutex<Instant>,
    /// For the services with destroyed headers for which every base was just tried in vain.
    next_guesses: Mutex<BTreeMap<Digest, Instant>>,
    /// As of the last search that did not find what it was for.
    strays: Mutex<Arc<Strays>>,
    /// What running guests wait for, since the core was last told.
    awaited: Mutex<BTreeSet<Digest>>,
}

impl CodeFiles {
    pub fn new(data: &Path) -> CodeFiles {
        let (packs, check, next_search) =
            (OnceLock::new(), Mutex::default(), Instant::now().into());
        CodeFiles {
            dir: data.join("code"),
            packs,
            check,
            next_search,
            next_guesses: Mutex::default(),
            strays: Mutex::default(),
            awaited: Mutex::default(),
        }
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Comes before any other use. The data folder must be locked.
    pub fn open(&self) -> io::Result<()> {
        let data = self.dir.parent().expect("it lies in the data folder");
        torpor_packs::take_packs(
            &crate::upgrade::ahead::folder(data),
            &self.dir,
            artifact::fingerprint(),
        )?;
        let disk_bytes = disk_bytes(data);
        let packs =
            Packs::open(&self.dir, Options::new(artifact::fingerprint()).within(disk_bytes))?;
        released::migrate(&packs)?;
        if !packs.is_complete() {
            *lock(&self.check) = Some(Box::new(packs.detached_lacking()?));
        }
        assert!(self.packs.set(packs).is_ok(), "it is opened once");
        Ok(())
    }

    /// The store's question. A collection that is under way keeps what it asks about.
    pub fn is_here(&self, component: Digest) -> bool {
        self.claim(component) && lock(&self.check).as_mut().is_none_or(|it| !it(self, component))
    }

    /// The store has listed all that its rows name and the packs lack.
    pub fn checked(&self) {
        *lock(&self.check) = None;
        self.set_complete();
    }

    pub(super) fn await_repair(&self, component: Digest) {
        let mut awaited = lock(&self.awaited);
        if awaited.len() < AWAITED_MAX {
            awaited.insert(component);
        }
    }

    pub(super) fn take_awaited(&self) -> BTreeSet<Digest> {
        std::mem::take(&mut lock(&self.awaited))
    }

    /// The last resort for code that no peer gave: if the index lacks part of it, the packs may not.
    pub(super) fn search_for(&self, component: Digest) {
        let (mut next_search, began) = (lock(&self.next_search), Instant::now());
        if began < *next_search || self.is_indexed(component) {
            return;
        }
        match self.search() {
            Ok(0) => {}
            Ok(records) => tracing::info!(event = "CodeFound", records, "indexed code again"),
            Err(cause) => {
                tracing::warn!(event = "CodeSearchFailed", %cause, "cannot read the packs")
            }
        }
        if !self.is_indexed(component) {
            *lock(&self.strays) = self.strays().unwrap_or_default().into();
        }
        *next_search = Instant::now() + SEARCH_PAUSE_MIN.max(began.elapsed() * SEARCH_PAUSE_FACTOR);
    }

    /// The bytes that were uploaded, if enough is left of them. They do not depend on the engine.
    pub(super) fn original(&self, component: Digest) -> Option<Bytes> {
        let known = parts::original(component, |name| self.any_trace(name)).ok();
        known.or_else(|| self.has_lost_needs(component).then(|| self.on_any_base(component))?)
    }

    /// Only its header said which base a service has, so each is tried.
    fn on_any_base(&self, component: Digest) -> Option<Bytes> {
        let began = Instant::now();
        if lock(&self.next_guesses).get(&component).is_some_and(|next| began < *next) {
            return None;
        }
        let upload = self.portable_shared().ok()?.into_iter().find_map(|base| {
            let Needs { engine, base } = Needs::on(&self.salvage(base)?)?;
            let read = |name| self.any_trace(name).or_else(|| self.guess(name, &[engine, base]));
            parts::original(component, read).ok()
        });
        let (mut next_guesses, now) = (lock(&self.next_guesses), Instant::now());
        next_guesses.retain(|_, next| now < *next);
        if upload.is_none() {
            next_guesses.insert(component, now + began.elapsed() * SEARCH_PAUSE_FACTOR);
        }
        upload
    }

    /// What seems to be left of a record. It may be a tenant's invention, so check its digest.
    pub(super) fn any_trace(&self, name: Digest) -> Option<Record> {
        let strays = lock(&self.strays).clone();
        self.salvage(name).or_else(|| strays.get(name, self)).or_else(|| self.guess(name, &[]))
    }
}

impl Deref for CodeFiles {
    type Target = Packs;

    fn deref(&self) -> &Packs {
        self.packs.get().expect("it is opened first")
    }
}

/// A component that shares nothing.
pub(crate) fn seal_whole(name: Digest, component: &[u8], artifact: &[u8], engine: u64) -> Record {
    let (run, run_codec, engine) = (artifact, Codec::Lz4, Some(engine));
    Draft { name, engine, shared: false, shape: None, needs: &[], run, run_codec, rest: component }
        .seal()
}
