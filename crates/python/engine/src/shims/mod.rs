//! Takes the C library's calls to WASI, so that the library holds no handle of the host's before a call.
//!
//! Its files and standard streams get *own handles*, whose state is in this memory. So they outlive a snapshot,
//! and C code reads the archives as Python does. The linker leads the library's imports here, by their names.
//! Each function has the signature that the canonical ABI gives its import, and the library keeps that ABI.

pub mod clock;
mod files;
mod streams;
mod system;

pub use files::forget_denials;
pub use streams::{print, watch};

use std::cell::RefCell;

/// Above any handle of the host's.
const FIRST_HANDLE: u32 = 1 << 30;
const STDIN: u32 = FIRST_HANDLE;
pub const STDOUT: u32 = FIRST_HANDLE + 1;
const STDERR: u32 = FIRST_HANDLE + 2;
/// A pollable.
const READY: u32 = FIRST_HANDLE + 3;
const FIRST_OPENED: u32 = FIRST_HANDLE + 4;

#[repr(C, u8)]
enum Outcome<T, E> {
    Ok(T),
    Err(E),
}

/// Its receiver frees it, unless it is empty.
#[repr(C)]
struct List<T>(*mut T, usize);

enum Opened {
    Descriptor(files::Descriptor),
    Stream(files::Stream),
    /// The rest of a folder's content.
    Names(Vec<u8>, usize),
}

thread_local! {
    static OPENED: RefCell<Vec<Option<Opened>>> = const { RefCell::new(Vec::new()) };
}

impl<T, E> From<Result<T, E>> for Outcome<T, E> {
    fn from(result: Result<T, E>) -> Self {
        result.map_or_else(Outcome::Err, Outcome::Ok)
    }
}

impl<T> From<Vec<T>> for List<T> {
    fn from(items: Vec<T>) -> List<T> {
        let items = Box::leak(items.into_boxed_slice());
        List(items.as_mut_ptr(), items.len())
    }
}

fn keep(opened: Opened) -> u32 {
    OPENED.with_borrow_mut(|all| {
        let at = all.iter().position(Option::is_none).unwrap_or(all.len());
        all.resize_with(all.len().max(at + 1), || None);
        all[at] = Some(opened);
        FIRST_OPENED + at as u32
    })
}

fn with<T>(handle: u32, act: impl FnOnce(&mut Opened) -> T) -> T {
    OPENED.with_borrow_mut(|all| {
        act(all[(handle - FIRST_OPENED) as usize].as_mut().expect("it is open"))
    })
}

fn forget(handle: u32) {
    if let Some(at) = handle.checked_sub(FIRST_OPENED) {
        OPENED.with_borrow_mut(|all| all[at as usize] = None);
    }
}

/// Declares the stand-ins for the functions of one interface.
macro_rules! shims {
    ($interface:literal: $($name:literal => fn($($parameter:tt: $ty:ty),*) $(-> $result:ty)? $body:block)*) => {
        $(const _: () = {
            #[unsafe(export_name = concat!("shim:", $interface, "#", $name))]
            extern "C" fn shim($($parameter: $ty),*) $(-> $result)? $body
        };)*
    };
}
use shims;

/// Calls the host's own function.
macro_rules! host {
    ($interface:literal, $name:literal, $($argument:ident: $ty:ty),* $(=> $result:ty)?) => {{
        #[link(wasm_import_module = $interface)]
        unsafe extern "C" {
            #[link_name = $name]
            safe fn import($($argument: $ty),*) $(-> $result)?;
        }
        import($($argument),*)
    }};
}
use host;
