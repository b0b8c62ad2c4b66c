//! Instructions with gaps: breakpoints stand where functions are not loaded.
//!
//! Pages are never writable and executable at once. Those of code that may run are writable only within
//! [`rewrite`], during which its thread runs no guest.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::sync::LazyLock;

use libc::ucontext_t;
use rustix::fs::{MemfdFlags, SealFlags};
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags};
use rustix::param::page_size;

use crate::engine::READ_WRITE;

/// `int3`, four times.
#[cfg(target_arch = "x86_64")]
const BREAKPOINT: [u8; 4] = [0xcc; 4];
/// `brk #0`.
#[cfg(target_arch = "aarch64")]
const BREAKPOINT: [u8; 4] = 0xd420_0000_u32.to_le_bytes();
/// On any machine that can run the same native code.
pub(crate) const PAGE_BYTES_MAX: usize =
    if cfg!(target_arch = "x86_64") { 4 << 10 } else { 64 << 10 };
/// Each stretch of this size takes a mapping.
const BREAKPOINTS_BYTES: usize = 512 << 10;

static BREAKPOINTS: LazyLock<File> = LazyLock::new(|| {
    let make = || {
        let mut file = unsealed_file("torpor-breakpoints")?;
        let block = [BREAKPOINT; 4 << 10];
        for _ in 0..BREAKPOINTS_BYTES / size_of_val(&block) {
            file.write_all(block.as_flattened())?;
        }
        seal(&file).map(|()| file)
    };
    make().expect("there is memory for one small file")
});

unsafe extern "C" {
    fn __clear_cache(start: *const u8, end: *const u8);
}

pub(crate) fn unsealed_file(name: &str) -> std::io::Result<File> {
    Ok(rustix::fs::memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?.into())
}

/// Nothing can change it after this.
pub(crate) fn seal(file: &File) -> std::io::Result<()> {
    Ok(rustix::fs::fcntl_add_seals(file, SealFlags::WRITE | SealFlags::SHRINK | SealFlags::GROW)?)
}

/// It must begin with an instruction.
pub(crate) fn fill(text: &mut [u8]) {
    let (whole, rest) = text.as_chunks_mut();
    whole.fill(BREAKPOINT);
    rest.copy_from_slice(&BREAKPOINT[..rest.len()]);
}

/// The pages that have any of these addresses or offsets.
pub(crate) fn pages_of(range: Range<usize>) -> Range<usize> {
    range.start / page_size() * page_size()..range.end.next_multiple_of(page_size())
}

/// Like [`fill`], but a page takes no memory until it is written. The pages become writable.
///
/// # Safety
///
/// They must be the caller's, and hold no code that may run.
pub(crate) unsafe fn cover(pages: Range<usize>) -> rustix::io::Result<()> {
    let flags = MapFlags::PRIVATE | MapFlags::FIXED | MapFlags::NORESERVE;
    for start in pages.clone().step_by(BREAKPOINTS_BYTES) {
        let (bytes, access) =
            (BREAKPOINTS_BYTES.min(pages.end - start), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the caller's promise.
        unsafe { rustix::mm::mmap(pointer(start).cast(), bytes, access, flags, &*BREAKPOINTS, 0) }?;
    }
    Ok(())
}

/// # Safety
///
/// The pages must hold only verified code and breakpoints.
pub(crate) unsafe fn publish(pages: Range<usize>) -> rustix::io::Result<()> {
    // SAFETY: they are mapped. Some processors would otherwise run what they held before.
    unsafe {
        __clear_cache(pointer(pages.start), pointer(pages.end));
        let access = MprotectFlags::READ | MprotectFlags::EXEC;
        rustix::mm::mprotect(pointer(pages.start).cast(), pages.len(), access)
    }
}

/// Lets `write` change the instructions at these addresses.
///
/// # Safety
///
/// Their pages must be loaded code that no other thread runs, and must stay fit to [`publish`].
pub(crate) unsafe fn rewrite(
    range: Range<usize>,
    write: impl FnOnce(&mut [u8]),
) -> rustix::io::Result<()> {
    let pages = pages_of(range.clone());
    // SAFETY: the caller's promise.
    unsafe {
        rustix::mm::mprotect(pointer(pages.start).cast(), pages.len(), READ_WRITE)?;
        write(std::slice::from_raw_parts_mut(pointer(range.start), range.len()));
        publish(pages).expect("it takes no further mapping");
    }
    Ok(())
}

fn pointer(address: usize) -> *mut u8 {
    std::ptr::with_exposed_provenance_mut(address)
}

/// Of the breakpoint that has raised a signal.
pub(crate) fn breakpoint_address(context: &ucontext_t) -> usize {
    next_address(context) - usize::from(cfg!(target_arch = "x86_64"))
}

/// Of the instruction that runs when the signal's handler returns.
pub(crate) fn next_address(context: &ucontext_t) -> usize {
    #[cfg(target_arch = "x86_64")]
    return context.uc_mcontext.gregs[libc::REG_RIP as usize] as usize;
    #[cfg(target_arch = "aarch64")]
    return context.uc_mcontext.pc as usize;
}

pub(crate) fn resume_at(context: &mut ucontext_t, address: usize) {
    #[cfg(target_arch = "x86_64")]
    let next = &mut context.uc_mcontext.gregs[libc::REG_RIP as usize];
    #[cfg(target_arch = "aarch64")]
    let next = &mut context.uc_mcontext.pc;
    *next = address as _;
}
