//! `wasi:keyvalue`.

use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;

use crate::exchange::ensure_call;
use crate::wit::wasi::keyvalue::{atomics, batch, store};

pyo3::create_exception!(_torpor, StoreError, PyException);

#[pyclass(module = "_torpor")]
pub struct Bucket(store::Bucket);

#[pyclass(module = "_torpor")]
pub struct Cas(Option<atomics::Cas>);

type Entries = Vec<(String, Option<Vec<u8>>)>;

fn explain(error: store::Error) -> PyErr {
    StoreError::new_err(match error {
        store::Error::Other(text) => text,
        _ => "the store is not among the manifest's key_value_stores".into(),
    })
}

#[pymethods]
impl Bucket {
    #[new]
    fn new(name: &str) -> PyResult<Bucket> {
        ensure_call("use a key-value store")?;
        store::open(name).map(Bucket).map_err(explain)
    }

    fn get_many(&self, keys: Vec<String>) -> PyResult<Entries> {
        batch::get_many(&self.0, &keys).map_err(explain)
    }

    fn set_many(&self, entries: Vec<(String, PyBackedBytes)>) -> PyResult<()> {
        let entries = Vec::from_iter(entries.into_iter().map(|(key, value)| (key, value.to_vec())));
        batch::set_many(&self.0, &entries).map_err(explain)
    }

    fn delete_many(&self, keys: Vec<String>) -> PyResult<()> {
        batch::delete_many(&self.0, &keys).map_err(explain)
    }

    fn exists(&self, key: &str) -> PyResult<bool> {
        self.0.exists(key).map_err(explain)
    }

    fn increment(&self, key: &str, delta: i64) -> PyResult<i64> {
        atomics::increment(&self.0, key, delta).map_err(explain)
    }

    fn list_keys(&self, cursor: Option<&str>) -> PyResult<(Vec<String>, Option<String>)> {
        self.0.list_keys(cursor).map(|page| (page.keys, page.cursor)).map_err(explain)
    }

    fn watch(&self, key: &str) -> PyResult<(Option<Vec<u8>>, Cas)> {
        let cas = atomics::Cas::new(&self.0, key).map_err(explain)?;
        Ok((cas.current().map_err(explain)?, Cas(Some(cas))))
    }
}

#[pymethods]
impl Cas {
    fn swap(&mut self, value: &[u8]) -> PyResult<bool> {
        match atomics::swap(self.0.take().ok_or_else(|| StoreError::new_err("it is used"))?, value)
        {
            Ok(()) => Ok(true),
            Err(atomics::CasError::CasFailed(_)) => Ok(false),
            Err(atomics::CasError::StoreError(error)) => Err(explain(error)),
        }
    }
}
