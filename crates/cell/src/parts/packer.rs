//! Decides how an upload is kept, and packs it without a compiler if its engine is known.
//!
//! Splitting pays only when code repeats. So an interpreter is split at once, and anything else
//! is compiled whole until a second upload with its skeleton arrives.

use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use torpor_model::activation::ComponentFacts;
use torpor_model::limits::MEMORY_MAX;
use torpor_model::preparation::ImageRef;
use torpor_model::{Digest, Name};
use torpor_packs::{Packs, PutError, Record};
use torpor_sched::Cache;
use torpor_split::{Base, Image, PAGE_BYTES, Split};

use super::prepared::image_record;
use super::{Needs, base_record, engine_name, read_base, rebuild, service_record, shared_name};
use crate::Compiled;

/// An interpreter has this much code, and one of these names. Other code wakes faster if it is whole.
const INTERPRETER_BYTES_MIN: usize = 2_500_000;
const INTERPRETER_NAMES: [&str; 4] =
    ["torpor:web", "torpor_runtime", "StarlingMonkey", "componentize_py"];
const SKELETONS_REMEMBERED_MAX: u64 = 16 << 10;
const BASES_BYTES_MAX: u64 = 96 << 20;
/// No cached base weighs less, which bounds their number.
const BASE_BYTES_MIN: u64 = 16 << 10;

pub enum Plan {
    Whole,
    /// Store this engine, or [`Packer::refuse`] it, and ask again.
    Engine {
        name: Digest,
        skeleton: Bytes,
    },
    Packed(Packed),
}

/// What the record needs is stored already.
pub struct Packed {
    pub record: Record,
    pub facts: ComponentFacts,
}

/// Everything here blocks, and any thread may call it.
pub struct Packer {
    /// The first upload of each skeleton that has no engine, and the first tenant of each family that has no base.
    seen: Mutex<Cache<Digest>>,
    refused: Mutex<Cache<()>>,
    bases: Mutex<Cache<Arc<Base>>>,
    /// So that a burst of uploads makes one base, not one each.
    making_base: Mutex<()>,
    /// So that it holds the copies of one, which is not in proportion to any upload.
    reading_base: Mutex<()>,
}

impl Default for Packer {
    fn default() -> Packer {
        Packer::new(usize::MAX)
    }
}

impl Packer {
    /// It keeps at most `bases_bytes` of bases in memory.
    pub fn new(bases_bytes: usize) -> Packer {
        Packer {
            seen: Mutex::new(Cache::new(SKELETONS_REMEMBERED_MAX)),
            refused: Mutex::new(Cache::new(SKELETONS_REMEMBERED_MAX)),
            bases: Mutex::new(Cache::new(BASES_BYTES_MAX.min(bases_bytes as u64))),
            making_base: Mutex::default(),
            reading_base: Mutex::default(),
        }
    }

    /// `digest` must be that of `upload`. Whatever is wrong with an upload, the plan is to compile
    /// it whole, so the compiler names the cause.
    pub fn plan(
        &self,
        packs: &Packs,
        tenant: &Name,
        digest: Digest,
        upload: &[u8],
    ) -> Result<Plan, PutError> {
        let Ok(split) = Split::of(upload) else { return Ok(Plan::Whole) };
        let memory_bytes_min = u64::from(split.pages) * PAGE_BYTES;
        if memory_bytes_min > MEMORY_MAX.0 {
            return Ok(Plan::Whole);
        }
        let engine = engine_name(&split.skeleton);
        if !packs.claim(engine) {
            let has = |name: &str| memchr::memmem::find(upload, name.as_bytes()).is_some();
            let is_interpreter = split.skeleton.len() >= INTERPRETER_BYTES_MIN
                && INTERPRETER_NAMES.into_iter().any(has);
            return Ok(match self.deserves_engine(engine, digest, is_interpreter) {
                true => Plan::Engine { name: engine, skeleton: split.skeleton.into() },
                false => Plan::Whole,
            });
        }
        let (name, base) = self.base_for(packs, tenant, engine, &split)?;
        if !split.is_like(&base.memory) {
            return Ok(Plan::Whole);
        }
        let record = service_record(digest, upload, &split, Needs { engine, base: name }, &base);
        // The record is all that will be kept of the upload.
        if !rebuild(&record, &split.skeleton, &base).is_ok_and(|rebuilt| rebuilt == upload) {
            tracing::error!(event = "SplitDiffers", %digest, "does not read back, so is compiled whole");
            return Ok(Plan::Whole);
        }
        let facts = ComponentFacts { size_bytes: upload.len() as u64, memory_bytes_min };
        Ok(Plan::Packed(Packed { record, facts }))
    }

    /// The same for a memory that was `prepared` from the upload. It lies on the upload's base, and cannot be kept whole.
    pub fn plan_image(
        &self,
        packs: &Packs,
        tenant: &Name,
        image: ImageRef,
        upload: &[u8],
        prepared: &Compiled,
    ) -> Result<Plan, PutError> {
        let Ok(split) = Split::of(upload) else { return Ok(Plan::Whole) };
        let engine = engine_name(&split.skeleton);
        if !packs.claim(engine) {
            return Ok(Plan::Engine { name: engine, skeleton: split.skeleton.into() });
        }
        let (name, base) = self.base_for(packs, tenant, engine, &split)?;
        // The process that says so has run the tenant's code.
        let pages = (prepared.facts.memory_bytes_min.min(MEMORY_MAX.0) / PAGE_BYTES) as u32;
        let Ok(made) = Image::of_memory(&split, &prepared.artifact, pages, &base.memory) else {
            return Ok(Plan::Whole);
        };
        let record = image_record(image, &made, Needs { engine, base: name });
        let size_bytes = record.bytes().len() as u64;
        let facts =
            ComponentFacts { size_bytes, memory_bytes_min: u64::from(made.pages) * PAGE_BYTES };
        Ok(Plan::Packed(Packed { record, facts }))
    }

    /// The engine cannot be made, so its uploads are compiled whole.
    pub fn refuse(&self, engine: Digest) {
        remember(&self.refused, engine, (), 1);
    }

    pub fn is_refused(&self, engine: Digest) -> bool {
        lock(&self.refused).get(engine).is_some()
    }

    fn deserves_engine(&self, engine: Digest, upload: Digest, is_interpreter: bool) -> bool {
        !self.is_refused(engine)
            && (is_interpreter || remember(&self.seen, engine, upload, 1) != upload)
    }

    fn base_for(
        &self,
        packs: &Packs,
        tenant: &Name,
        engine: Digest,
        split: &Split,
    ) -> Result<(Digest, Arc<Base>), PutError> {
        let shape = self.shape_of_bases(packs, tenant, engine, split);
        let serves = |(_, base): &(Digest, Arc<Base>)| base.serves(split, tenant);
        if let Some(found) = self.best_base(packs, shape).filter(serves) {
            return Ok(found);
        }
        let _alone = lock(&self.making_base);
        let best = match self.best_base(packs, shape) {
            Some(found) if serves(&found) => return Ok(found),
            other => other.map(|(_, base)| base),
        };
        let base = Base::new(best.as_deref(), split, engine, tenant);
        let is_offered = best.is_none_or(|best| base.replaces(&best));
        let record = base_record(&base, is_offered.then_some(shape));
        packs.put(std::slice::from_ref(&record))?;
        Ok((record.name(), Arc::new(base)))
    }

    /// What the bases for this upload are found by. A base costs each host that loads it, so a
    /// [family](torpor_split::add_family) gets bases of its own only once a second tenant has brought it.
    fn shape_of_bases(
        &self,
        packs: &Packs,
        tenant: &Name,
        engine: Digest,
        split: &Split,
    ) -> Digest {
        let tenant = Digest::of(tenant.as_str().as_bytes());
        let is_common = |shape: &Digest| {
            !packs.of_shape(*shape).is_empty() || remember(&self.seen, *shape, tenant, 1) != tenant
        };
        split
            .family()
            .map(|it| shared_name("family", &[&engine.0, it]))
            .filter(is_common)
            .unwrap_or(engine)
    }

    /// Nodes that have the same bases choose the same, so the others fall out of use.
    fn best_base(&self, packs: &Packs, shape: Digest) -> Option<(Digest, Arc<Base>)> {
        let bases = packs.of_shape(shape).into_iter();
        let bases = bases.filter_map(|name| Some((name, self.base(packs, name)?)));
        bases.max_by_key(|(name, base)| (base.rank(), *name)).filter(|(name, _)| packs.claim(*name))
    }

    fn base(&self, packs: &Packs, name: Digest) -> Option<Arc<Base>> {
        let cached = || lock(&self.bases).get(name).cloned();
        if let Some(base) = cached() {
            return Some(base);
        }
        let _alone = lock(&self.reading_base);
        if let Some(base) = cached() {
            return Some(base);
        }
        let base = read_base(&packs.get(name)?).ok()?;
        let bytes = BASE_BYTES_MIN.max(base.bytes() as u64);
        Some(remember(&self.bases, name, Arc::new(base), bytes))
    }
}

/// The value that was there, or else this one.
fn remember<T: Clone>(cache: &Mutex<Cache<T>>, name: Digest, value: T, weight: u64) -> T {
    let mut cache = lock(cache);
    cache.get(name).cloned().unwrap_or_else(|| {
        cache.insert(name, value.clone(), weight);
        value
    })
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
