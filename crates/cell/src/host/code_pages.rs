//! Memory for small native code, used again and again.
//!
//! Fresh pages cost a fault each, which is much of a wake. So code is read straight into the pages
//! that evicted code has left. They are never writable and executable at once.

use std::collections::BTreeMap;
use std::ptr::NonNull;
use std::sync::{Mutex, MutexGuard};

use rustix::mm::{MapFlags, MprotectFlags, ProtFlags};
use wasmtime::component::Component;
use wasmtime::{CustomCodeMemory, Engine, Result};

use crate::artifact::HEADER_BYTES;

/// Sizes are rounded up to this, so that free pages are likely to fit the next code.
const SIZE_STEP_BYTES: usize = 64 << 10;
const FREE_MAX: usize = 64;

unsafe extern "C" {
    fn __clear_cache(start: *const u8, end: *const u8);
}

/// A private mapping that holds one artifact, placed so that its code starts on the second page.
pub(super) struct Pages {
    start: NonNull<u8>,
    mapped_bytes: usize,
    artifact_bytes: usize,
}

// SAFETY: it owns its mapping, as a `Box` would.
unsafe impl Send for Pages {}

impl AsMut<[u8]> for Pages {
    fn as_mut(&mut self) -> &mut [u8] {
        let offset = rustix::param::page_size() - HEADER_BYTES;
        // SAFETY: `CodePages::take` left room for this, and pages that are not lent are writable.
        unsafe {
            std::slice::from_raw_parts_mut(self.start.add(offset).as_ptr(), self.artifact_bytes)
        }
    }
}

impl Drop for Pages {
    fn drop(&mut self) {
        // SAFETY: the mapping is ours, and lent pages are never dropped.
        let unmapped = unsafe { rustix::mm::munmap(self.start.as_ptr().cast(), self.mapped_bytes) };
        unmapped.expect("it was mapped");
    }
}

/// Must be the engine's custom code memory: that is how it learns when code is gone.
#[derive(Default)]
pub(super) struct CodePages(Mutex<Stock>);

#[derive(Default)]
struct Stock {
    /// By address.
    lent: BTreeMap<usize, Pages>,
    /// The oldest first.
    free: Vec<Pages>,
}

impl CodePages {
    /// What it holds at first is arbitrary.
    pub fn take(&self, artifact_bytes: usize) -> Result<Pages> {
        let mapped_bytes =
            (rustix::param::page_size() + artifact_bytes).next_multiple_of(SIZE_STEP_BYTES);
        let free = &mut self.stock().free;
        free.drain(..free.len().saturating_sub(FREE_MAX));
        if let Some(index) = free.iter().rposition(|pages| pages.mapped_bytes == mapped_bytes) {
            let mut pages = free.remove(index);
            pages.artifact_bytes = artifact_bytes;
            return Ok(pages);
        }
        let (access, flags) =
            (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::POPULATE);
        // SAFETY: the kernel chooses an unused address.
        let start = unsafe {
            rustix::mm::mmap_anonymous(std::ptr::null_mut(), mapped_bytes, access, flags)
        }?;
        Ok(Pages {
            start: NonNull::new(start.cast()).expect("it was mapped"),
            mapped_bytes,
            artifact_bytes,
        })
    }

    /// # Safety
    ///
    /// The pages must hold a verified artifact, and `self` must be the engine's code memory.
    pub unsafe fn deserialize(&self, engine: &Engine, mut pages: Pages) -> Result<Component> {
        let (address, code) =
            (pages.start.addr().get(), NonNull::from(&pages.as_mut()[HEADER_BYTES..]));
        self.stock().lent.insert(address, pages);
        // SAFETY: nothing writes or unmaps lent pages until Wasmtime has dropped their code.
        let component = unsafe { Component::deserialize_raw(engine, code) };
        if component.as_ref().is_ok_and(|component| !component.text().is_empty()) {
            return component;
        }
        // Nothing would say when code without instructions is gone, so it gets a copy of its own.
        // SAFETY: the pages are still lent, and as verified.
        let copy = component.and_then(|_| unsafe { Component::deserialize(engine, code.as_ref()) });
        self.stock().lent.remove(&address);
        copy
    }

    fn stock(&self) -> MutexGuard<'_, Stock> {
        self.0.lock().expect("a panic ends the host")
    }
}

impl CustomCodeMemory for CodePages {
    fn required_alignment(&self) -> usize {
        rustix::param::page_size()
    }

    fn publish_executable(&self, text: *const u8, bytes: usize) -> Result<()> {
        let access = MprotectFlags::READ | MprotectFlags::EXEC;
        // SAFETY: the range is mapped. Some processors would otherwise run what the pages held before.
        unsafe { __clear_cache(text, text.add(bytes)) };
        // SAFETY: Wasmtime gives whole pages of its code, which it does not write.
        Ok(unsafe { rustix::mm::mprotect(text.cast_mut().cast(), bytes, access) }?)
    }

    /// Wasmtime calls this as it drops the code. The pages stay as they are until the next `take`.
    fn unpublish_executable(&self, text: *const u8, bytes: usize) -> Result<()> {
        if bytes == 0 {
            return Ok(());
        }
        let Stock { lent, free } = &mut *self.stock();
        let before = lent.range(..=text.addr()).next_back();
        let Some((&address, _)) =
            before.filter(|(start, it)| text.addr() - *start < it.mapped_bytes)
        else {
            return Ok(());
        };
        let access = MprotectFlags::READ | MprotectFlags::WRITE;
        // SAFETY: the pages are ours, and nothing will run them again.
        unsafe { rustix::mm::mprotect(text.cast_mut().cast(), bytes, access) }?;
        free.extend(lent.remove(&address));
        Ok(())
    }
}
