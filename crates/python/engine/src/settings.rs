//! The service's variables and secrets, for `os.environ` and for C's `getenv`.
//!
//! Before a call, each name that is looked for is recorded. A node runs top-level code again only for a revision that
//! sets one of those. The C library's own environment holds just what the app has put there.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeSet;
use std::ffi::{CStr, CString, c_char, c_int};
use std::ptr::null;

use pyo3::prelude::*;
use wasip2::cli::environment::get_environment;

use crate::phase::{self, Phase};

const EVERY_NAME: &[u8] = b"*";

thread_local! {
    static READ: RefCell<BTreeSet<Vec<u8>>> = const { RefCell::new(BTreeSet::new()) };
    /// By the app, so that no setting shows through.
    static UNSET: RefCell<BTreeSet<CString>> = const { RefCell::new(BTreeSet::new()) };
    /// C code may keep a pointer to one for good.
    static GIVEN: RefCell<BTreeSet<CString>> = const { RefCell::new(BTreeSet::new()) };
    static OF_CALL: OnceCell<Vec<(String, String)>> = const { OnceCell::new() };
}

unsafe extern "C" {
    fn __real_getenv(name: *const c_char) -> *const c_char;
    fn __real_unsetenv(name: *const c_char) -> c_int;
}

/// Before a call, it leaves nothing of the settings in the heap but its result.
fn read<T>(name: &[u8], choose: impl FnOnce(&[(String, String)]) -> T) -> T {
    if phase::now() == Phase::Call {
        return OF_CALL.with(|all| choose(all.get_or_init(get_environment)));
    }
    READ.with_borrow_mut(|names| names.insert(name.into()));
    choose(&get_environment())
}

#[pyfunction]
pub fn settings() -> Vec<(String, String)> {
    read(EVERY_NAME, <[_]>::to_vec)
}

#[pyfunction]
pub fn setting(name: &[u8]) -> Option<Vec<u8>> {
    // No setting has such a name, and the record could not hold it.
    if name == EVERY_NAME || name.contains(&b'\n') {
        return None;
    }
    read(name, |all| all.iter().find(|it| it.0.as_bytes() == name).map(|it| it.1.clone().into()))
}

/// Each on a line of its own.
pub fn names_read() -> Vec<u8> {
    READ.with_borrow(|names| names.iter().flat_map(|it| it.iter().chain(b"\n")).copied().collect())
}

/// The interpreter looks for some as it starts, when there never are any.
pub fn forget_names_read() {
    READ.take();
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_getenv(name: *const c_char) -> *const c_char {
    // SAFETY: C passes a string.
    let (written, name) = unsafe { (__real_getenv(name), CStr::from_ptr(name)) };
    if !written.is_null() || UNSET.with_borrow(|it| it.contains(name)) {
        return written;
    }
    let Some(Ok(value)) = setting(name.to_bytes()).map(CString::new) else { return null() };
    GIVEN.with_borrow_mut(|given| {
        given.insert(value.clone());
        given.get(&value).map_or(null(), |it| it.as_ptr())
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_unsetenv(name: *const c_char) -> c_int {
    // SAFETY: C passes a string.
    unsafe {
        UNSET.with_borrow_mut(|it| it.insert(CStr::from_ptr(name).into()));
        __real_unsetenv(name)
    }
}
