//! What the interpreter keeps for a thread: its `threading.local` values, its context, its event loop and its frames.

use pyo3::exceptions::PyMemoryError;
use pyo3::ffi::{self, PyThreadState};
use pyo3::prelude::*;

unsafe extern "C" {
    safe fn engine_new_thread_state() -> *mut PyThreadState;
}

#[pyclass(frozen, module = "_torpor")]
pub struct ThreadState {
    address: usize,
    is_owned: bool,
}

impl ThreadState {
    fn pointer(&self) -> *mut PyThreadState {
        self.address as *mut PyThreadState
    }
}

#[pymethods]
impl ThreadState {
    #[new]
    fn new() -> PyResult<ThreadState> {
        match engine_new_thread_state() as usize {
            0 => Err(PyMemoryError::new_err(())),
            address => Ok(ThreadState { address, is_owned: true }),
        }
    }

    #[staticmethod]
    fn of_main_thread() -> ThreadState {
        // SAFETY: the interpreter runs, and has at least one state. It lists its first one last.
        let address = unsafe {
            let newest = ffi::PyInterpreterState_ThreadHead(ffi::PyInterpreterState_Get());
            let next = |it: &_| Some(ffi::PyThreadState_Next(*it)).filter(|it| !it.is_null());
            std::iter::successors(Some(newest), next).last().unwrap_or(newest) as usize
        };
        ThreadState { address, is_owned: false }
    }

    /// The state may be in use further down the stack, as its frames then nest as in any call.
    fn run<'py>(&self, work: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        // SAFETY: this state lives while it is borrowed, and the former one while its own `run` goes on.
        unsafe {
            let former = ffi::PyThreadState_Swap(self.pointer());
            let result = work.call0();
            ffi::PyThreadState_Swap(former);
            result
        }
    }
}

impl Drop for ThreadState {
    fn drop(&mut self) {
        if self.is_owned {
            // SAFETY: nothing runs on it, and only the interpreter frees this object.
            unsafe {
                ffi::PyThreadState_Clear(self.pointer());
                ffi::PyThreadState_Delete(self.pointer());
            }
        }
    }
}
