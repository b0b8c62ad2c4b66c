//! What Python's engine adds to CPython: its exports, the C library's files, and the module `_torpor`.
//!
//! The exports only lead to `torpor_runtime.entry`, which the build brings in the library's archive. So the
//! runtime can change while the engine stays the same. `torpor_snapshot` says when each is called.

mod archives;
mod exchange;
mod foreign;
mod format;
mod key_value;
mod local_time;
mod passwords;
mod phase;
mod settings;
mod shims;
mod temporary;
mod threads;

mod wit {
    wit_bindgen::generate!({
        path: "../../../examples/wit",
        inline: "package torpor:component@0.1.0;
            interface archives { read: func(archive: u32, offset: u32, length: u32) -> list<u8>; }
            world engine { include torpor:examples/imports; import archives; }",
        generate_all,
    });
}

use std::sync::Once;

use pyo3::call::PyCallArgs;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyList};
use wasip2::exports::http::incoming_handler::Guest;
use wasip2::http::types::{IncomingRequest, ResponseOutparam};
use {_pydantic_core as _, jiter_python as _};

use crate::phase::Phase;

const STACK_TOP: usize = 1 << 20;
/// The most that `build.python` may have.
const TARGET_BYTES_MAX: usize = 256;

unsafe extern "C" {
    safe fn construct_libraries();
    safe fn engine_start_interpreter();
    safe fn engine_forget_free_blocks();
    fn engine_immortalize(tracked: *mut pyo3::ffi::PyObject);
}

struct Engine;

wasip2::http::proxy::export!(Engine);

impl Guest for Engine {
    fn handle(request: IncomingRequest, response: ResponseOutparam) {
        phase::enter(Phase::Call);
        if !run("serve", exchange::accept(request, response)) {
            std::process::abort();
        }
    }
}

fn start_interpreter() {
    static CONSTRUCTED: Once = Once::new();
    CONSTRUCTED.call_once(|| construct_libraries());
    engine_start_interpreter();
}

/// An exception is printed, and gives false, as does that result.
fn run(function: &str, arguments: impl for<'py> PyCallArgs<'py>) -> bool {
    verdict_of(function, arguments) != 0
}

/// An exception is printed, and gives zero. A result that is no number gives one.
fn verdict_of(function: &str, arguments: impl for<'py> PyCallArgs<'py>) -> u32 {
    Python::attach(|py| {
        let result =
            py.import("torpor_runtime.entry").and_then(|it| it.call_method1(function, arguments));
        result.map_err(|error| error.display(py)).map_or(0, |it| it.extract().unwrap_or(1))
    })
}

/// # Safety
/// The bytes must come from [`torpor_reserve`].
unsafe fn taken(start: *mut u8, length: usize) -> Box<[u8]> {
    // SAFETY: that has leaked such a box.
    unsafe { Box::from_raw(std::ptr::slice_from_raw_parts_mut(start, length)) }
}

#[unsafe(no_mangle)]
extern "C" fn torpor_start() {
    static STARTED: Once = Once::new();
    STARTED.call_once(|| {
        start_interpreter();
        assert!(run("start", ()), "the runtime has not started");
        settings::forget_names_read();
    });
}

#[unsafe(no_mangle)]
extern "C" fn torpor_reserve(length: usize) -> *mut u8 {
    Box::leak(vec![0; length].into_boxed_slice()).as_mut_ptr()
}

/// A framework is imported before the heap holds anything of the project's, so that it lies alike in all.
#[unsafe(no_mangle)]
unsafe extern "C" fn torpor_load(start: *mut u8, length: usize) -> bool {
    phase::enter(Phase::TopLevel);
    shims::clock::begin_top_level();
    let mut target = [0; TARGET_BYTES_MAX];
    // SAFETY: the host has reserved it.
    target[..length].copy_from_slice(&unsafe { taken(start, length) });
    run("load_framework", ()) && run("load", (String::from_utf8_lossy(&target[..length]),))
}

#[unsafe(no_mangle)]
extern "C" fn torpor_set_up(step: u32) -> u32 {
    verdict_of("set_up", (step,))
}

fn answer_early(function: &str, request: Box<[u8]>) -> bool {
    phase::enter(Phase::WarmUp);
    let is_answered = run(function, (String::from_utf8_lossy(&request),));
    shims::clock::end_warm_up();
    is_answered
}

#[unsafe(no_mangle)]
unsafe extern "C" fn torpor_rehearse(start: *mut u8, length: usize) -> bool {
    // SAFETY: the host has reserved it.
    answer_early("rehearse", unsafe { taken(start, length) })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn torpor_warm_up(start: *mut u8, length: usize) -> bool {
    // SAFETY: the host has reserved it.
    answer_early("warm_up", unsafe { taken(start, length) })
}

#[unsafe(no_mangle)]
extern "C" fn torpor_settings_read() {
    shims::print(shims::STDOUT, &settings::names_read());
}

#[unsafe(no_mangle)]
extern "C" fn torpor_seal() -> usize {
    assert!(run("seal", ()));
    shims::forget_denials();
    STACK_TOP
}

/// Runs Python's statements in an interpreter with no runtime, which is how the build makes bytecode.
/// They end at a zero, and find all that follows as `given`. The result is the place and the length of their `result`.
#[unsafe(no_mangle)]
unsafe extern "C" fn torpor_evaluate(start: *mut u8, length: usize) -> *const [usize; 2] {
    // SAFETY: the host has reserved it.
    let input = unsafe { taken(start, length) };
    let source = std::ffi::CStr::from_bytes_until_nul(&input).expect("it has a zero");
    start_interpreter();
    let result: Vec<u8> = Python::attach(|py| {
        let names = pyo3::types::PyDict::new(py);
        let evaluate = || {
            names.set_item("given", PyBytes::new(py, &input[source.count_bytes() + 1..]))?;
            py.run(source, Some(&names), None)?;
            names.as_any().get_item("result")?.extract()
        };
        evaluate().map_err(|error: PyErr| error.display(py)).expect("the statements have failed")
    });
    let result = result.leak();
    Box::leak(Box::new([result.as_ptr() as usize, result.len()]))
}

/// `runtime/_torpor.pyi` describes it.
#[pymodule]
mod _torpor {
    use super::*;
    #[pymodule_export]
    use crate::exchange::{Stream, respond, send, watch};
    #[pymodule_export]
    use crate::foreign::{address_of, call_c, callback, function_of_libpq, read_memory};
    #[pymodule_export]
    use crate::key_value::{Bucket, Cas, StoreError};
    #[pymodule_export]
    use crate::local_time::{set_zone, set_zone_when_needed};
    #[pymodule_export]
    use crate::settings::{setting, settings};
    #[pymodule_export]
    use crate::threads::ThreadState;

    #[pyfunction]
    fn is_in_call() -> bool {
        phase::now() == Phase::Call
    }

    #[pyfunction]
    fn immortalize(tracked: &Bound<PyList>) {
        // SAFETY: it is a list.
        unsafe { engine_immortalize(tracked.as_ptr()) }
    }

    #[pyfunction]
    fn forget_free_blocks() {
        engine_forget_free_blocks();
    }
}
