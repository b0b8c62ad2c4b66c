//! Calls C from Python, as `ctypes` would. psycopg reaches libpq through this.
//!
//! It is as unsafe as `ctypes`: a wrong address or signature harms the guest's own call.

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char};
use std::mem::transmute;

use pyo3::buffer::PyBuffer;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyTuple};

unsafe extern "C" {
    /// Null if there is none.
    fn engine_function_of_libpq(name: *const c_char) -> usize;
}

thread_local! {
    static CALLBACK: RefCell<Option<Py<PyAny>>> = const { RefCell::new(None) };
}

#[pyfunction]
pub fn function_of_libpq(name: &str) -> PyResult<usize> {
    let name = CString::new(name)?;
    // SAFETY: it only compares the name.
    Ok(unsafe { engine_function_of_libpq(name.as_ptr()) })
}

/// Of a number, that number.
#[pyfunction]
pub fn address_of(value: &Bound<PyAny>) -> PyResult<i32> {
    if value.is_none() {
        return Ok(0);
    }
    match value.cast::<pyo3::types::PyInt>() {
        Ok(number) => Ok(number.extract::<i64>()? as i32),
        Err(_) => Ok(PyBuffer::<u8>::get(value)?.buf_ptr() as i32),
    }
}

/// WebAssembly checks each call's signature, so there is one for each number of arguments.
#[pyfunction]
#[pyo3(signature = (function, has_result, *arguments))]
pub fn call_c(function: usize, has_result: bool, arguments: &Bound<PyTuple>) -> PyResult<i32> {
    let given = arguments.iter().map(|it| address_of(&it)).collect::<PyResult<Vec<_>>>()?;
    macro_rules! call {
        ($([$($it:ident)*])*) => {
            // SAFETY: that is up to the caller.
            match given[..] {
                $([$($it),*] if has_result => unsafe {
                    Ok(transmute::<usize, extern "C" fn($($it: i32),*) -> i32>(function)($($it),*))
                },
                [$($it),*] => unsafe {
                    transmute::<usize, extern "C" fn($($it: i32),*)>(function)($($it),*);
                    Ok(0)
                },)*
                _ => Err(PyTypeError::new_err("a function takes at most eight arguments")),
            }
        };
    }
    call!([] [a] [a b] [a b c] [a b c d] [a b c d e] [a b c d e f] [a b c d e f g] [a b c d e f g h])
}

/// With a negative length, up to a zero.
#[pyfunction]
pub fn read_memory(py: Python, address: usize, length: isize) -> Bound<PyBytes> {
    // SAFETY: that is up to the caller.
    PyBytes::new(py, unsafe {
        match length {
            ..0 => CStr::from_ptr(address as *const c_char).to_bytes(),
            0 => &[],
            _ => std::slice::from_raw_parts(address as *const u8, length as usize),
        }
    })
}

/// A C function of two pointers that calls this one. There is only one at a time.
#[pyfunction]
pub fn callback(function: Py<PyAny>) -> usize {
    extern "C" fn receive(first: usize, second: usize) {
        Python::attach(|py| {
            let function = CALLBACK.with_borrow(|it| it.as_ref().expect("it is set").clone_ref(py));
            if let Err(error) = function.call1(py, (first, second)) {
                error.write_unraisable(py, None);
            }
        });
    }
    CALLBACK.set(Some(function));
    receive as *const () as usize
}
