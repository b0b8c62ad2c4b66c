//! Memory for native code, used again and again.
//!
//! Fresh pages cost a fault each, which is much of a wake. So code is expanded straight into the
//! pages that evicted code has left. They are never writable and executable at once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::ptr::NonNull;
use std::sync::{Mutex, MutexGuard};

use rustix::mm::Advice;
use wasmtime::component::Component;
use wasmtime::{CustomCodeMemory, Engine, Result};

use crate::artifact::HEADER_BYTES;
use crate::engine::{Executable, Mapping, READ_WRITE};
use crate::text;

/// Free pages may be this much larger than the code that takes them.
const SLACK_BYTES_MAX: usize = 32 << 10;
const FREE_MAX: usize = 16;
/// Larger mappings are given back at once.
const FREE_BYTES_EACH_MAX: usize = 2 << 20;
/// Leaving gaps takes two more mappings, of which a cache full of small code would have too many.
const FILLED_BYTES_MAX: usize = 512 << 10;

/// Holds one artifact, placed so that its code starts on the second page.
pub(super) struct Pages {
    mapping: Mapping,
    artifact_bytes: usize,
}

impl AsMut<[u8]> for Pages {
    fn as_mut(&mut self) -> &mut [u8] {
        let start = self.mapping.at(rustix::param::page_size() - HEADER_BYTES);
        // SAFETY: `CodePages::take` left room for this, and pages that are not lent are writable.
        unsafe { std::slice::from_raw_parts_mut(start, self.artifact_bytes) }
    }
}

/// Must be the engine's custom code memory: that is how it learns when code is gone.
#[derive(Default)]
pub(super) struct CodePages(Mutex<Stock>);

#[derive(Default)]
struct Stock {
    /// By address, each with the number of its loan.
    lent: BTreeMap<usize, (Mapping, u64)>,
    loans: u64,
    /// The oldest first.
    free: Vec<Mapping>,
}

impl CodePages {
    /// What it holds at first is arbitrary. Code that is not kept may get many pages to spare, which the next
    /// wake will want.
    pub fn take(&self, artifact_bytes: usize, is_kept: bool) -> Result<Pages> {
        let bytes = mapped_bytes(artifact_bytes);
        let slack_bytes = if is_kept { SLACK_BYTES_MAX } else { FREE_BYTES_EACH_MAX };
        let fits = |free: &Mapping| (bytes..=bytes + slack_bytes).contains(&free.bytes());
        let fit = |free: Mapping| if fits(&free) { Some(free) } else { free.resize(bytes).ok() };
        let mapping = self.nearest(bytes).and_then(fit);
        Ok(Pages { mapping: mapping.map_or_else(|| Mapping::populate(bytes), Ok)?, artifact_bytes })
    }

    fn nearest(&self, bytes: usize) -> Option<Mapping> {
        let (nearest, _surplus): (_, Vec<_>) = {
            let free = &mut self.stock().free;
            let misfit = |index: &usize| free[*index].bytes().abs_diff(bytes + SLACK_BYTES_MAX / 2);
            let nearest = (0..free.len()).rev().min_by_key(misfit).map(|it| free.remove(it));
            (nearest, free.drain(..free.len().saturating_sub(FREE_MAX)).collect())
        };
        nearest
    }

    /// The same, with breakpoints in these pages of its code. Fresh ones take no memory until they are written.
    pub fn take_gapped(
        &self,
        artifact_bytes: usize,
        gapped: Range<usize>,
        is_kept: bool,
    ) -> Result<Pages> {
        let (bytes, page_bytes) = (mapped_bytes(artifact_bytes), rustix::param::page_size());
        let would_be_fresh = is_kept && self.stock().free.is_empty();
        if bytes <= if would_be_fresh { FILLED_BYTES_MAX } else { FREE_BYTES_EACH_MAX } {
            let mut pages = self.take(artifact_bytes, is_kept)?;
            text::fill(&mut pages.as_mut()[HEADER_BYTES..][gapped]);
            return Ok(pages);
        }
        let (mut mapping, gapped) =
            (Mapping::reserve(bytes)?, page_bytes + gapped.start..page_bytes + gapped.end);
        mapping.protect(0..bytes, READ_WRITE)?;
        // It only saves faults, and would keep the host's thread from its mappings if it took long.
        let after = gapped.end..bytes.min(gapped.end + FREE_BYTES_EACH_MAX);
        let _ = mapping.advise(after, Advice::LinuxPopulateWrite);
        let [start, end] = [gapped.start, gapped.end].map(|it| mapping.at(it).expose_provenance());
        // SAFETY: they lie in the new mapping.
        unsafe { text::cover(start..end) }?;
        Ok(Pages { mapping, artifact_bytes })
    }

    /// Returns all free pages to the kernel.
    pub fn give_back(&self) {
        let _free = std::mem::take(&mut self.stock().free);
    }

    /// # Safety
    ///
    /// The pages must hold a verified artifact, and `self` must be the engine's code memory.
    pub unsafe fn deserialize(&self, engine: &Engine, mut pages: Pages) -> Result<Executable> {
        let (address, code) =
            (pages.mapping.at(0).addr(), NonNull::from(&pages.as_mut()[HEADER_BYTES..]));
        let loan = self.stock().lend(address, pages.mapping);
        // SAFETY: nothing writes or unmaps lent pages until Wasmtime has dropped their code.
        let loaded = unsafe { Executable::in_place(engine, code) };
        if loaded.as_ref().is_ok_and(Executable::has_instructions) {
            return loaded;
        }
        // Nothing would say when code without instructions is gone, so it gets a copy of its own.
        // SAFETY: the pages are still lent, and as verified.
        let copy = loaded.and_then(|_| unsafe { Component::deserialize(engine, code.as_ref()) });
        // Code that failed late has ended its loan, and another thread may have the pages by now.
        self.stock().lent.extract_if(address..=address, |_, it| it.1 == loan).for_each(drop);
        copy.map(Executable::Component)
    }

    fn stock(&self) -> MutexGuard<'_, Stock> {
        self.0.lock().expect("a panic ends the host")
    }
}

impl Stock {
    fn lend(&mut self, address: usize, mapping: Mapping) -> u64 {
        self.loans += 1;
        self.lent.insert(address, (mapping, self.loans));
        self.loans
    }
}

fn mapped_bytes(artifact_bytes: usize) -> usize {
    let page_bytes = rustix::param::page_size();
    page_bytes + artifact_bytes.next_multiple_of(page_bytes)
}

impl CustomCodeMemory for CodePages {
    fn required_alignment(&self) -> usize {
        rustix::param::page_size()
    }

    fn publish_executable(&self, start: *const u8, bytes: usize) -> Result<()> {
        // SAFETY: Wasmtime gives whole pages of its code, which it does not write.
        Ok(unsafe { text::publish(start.expose_provenance()..start.addr() + bytes) }?)
    }

    /// Wasmtime calls this as it drops the code. It does not look at the pages again.
    fn unpublish_executable(&self, text: *const u8, bytes: usize) -> Result<()> {
        if bytes == 0 {
            return Ok(());
        }
        let Stock { lent, free, .. } = &mut *self.stock();
        let before = lent.range(..=text.addr()).next_back();
        let Some((&address, _)) = before.filter(|(start, it)| text.addr() - *start < it.0.bytes())
        else {
            return Ok(());
        };
        let (mut mapping, _) = lent.remove(&address).expect("just found");
        let offset = text.addr() - address;
        if mapping.bytes() <= FREE_BYTES_EACH_MAX
            && mapping.protect(offset..offset + bytes, READ_WRITE).is_ok()
        {
            free.push(mapping);
        }
        Ok(())
    }
}
