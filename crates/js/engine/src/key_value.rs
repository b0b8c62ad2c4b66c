//! `wasi:keyvalue`. Each function takes the store's name.

use std::cell::RefCell;

use rquickjs::convert::List;
use wasi::keyvalue::store::{Bucket, Error};
use wasi::keyvalue::{atomics, batch, store};

use crate::values::{Bytes, Closure, Failure, OrThrow, Result, closure, export};

wit_bindgen::generate!({ path: "../../../examples/wit", generate_all });

export!(
    kv_delete(name, keys),
    kv_get(name, keys),
    kv_has(name, key),
    kv_increment(name, key, delta),
    kv_keys(name, cursor),
    kv_set(name, entries),
    kv_watch(name, key),
);

fn explain(name: &str, error: Error) -> Failure {
    match error {
        Error::Other(text) => text.into(),
        _ => format!("the store {name:?} is not among the manifest's key_value_stores").into(),
    }
}

thread_local! {
    /// Each call starts with none.
    static OPENED: RefCell<Vec<(String, Bucket)>> = const { RefCell::new(Vec::new()) };
}

/// A call opens each store once, as that is a host call too.
fn with<T>(name: &str, act: impl FnOnce(&Bucket) -> std::result::Result<T, Error>) -> Result<T> {
    let done = OPENED.with_borrow_mut(|opened| {
        let at = opened.iter().position(|it| it.0 == name).unwrap_or(opened.len());
        if at == opened.len() {
            opened.push((name.into(), store::open(name)?));
        }
        act(&opened[at].1)
    });
    done.map_err(|error| explain(name, error))
}

type Entry = List<(String, Option<Bytes>)>;

fn kv_get(name: String, keys: Vec<String>) -> Result<Vec<Entry>> {
    let entries = with(&name, |bucket| batch::get_many(bucket, &keys))?;
    Ok(entries.into_iter().map(|(key, value)| List((key, value.map(Bytes)))).collect())
}

fn kv_set(name: String, entries: Vec<List<(String, Bytes)>>) -> Result<()> {
    let entries: Vec<_> = entries.into_iter().map(|List((key, value))| (key, value.0)).collect();
    with(&name, |bucket| batch::set_many(bucket, &entries))
}

fn kv_delete(name: String, keys: Vec<String>) -> Result<()> {
    with(&name, |bucket| batch::delete_many(bucket, &keys))
}

fn kv_has(name: String, key: String) -> Result<bool> {
    with(&name, |bucket| bucket.exists(&key))
}

/// In decimal, as a number of JavaScript's cannot hold every sum.
fn kv_increment(name: String, key: String, delta: String) -> Result<String> {
    let delta = delta.parse().or(Err("a counter changes by an integer of 64 bits"))?;
    Ok(with(&name, |bucket| atomics::increment(bucket, &key, delta))?.to_string())
}

type Page = List<(Vec<String>, Option<String>)>;

fn kv_keys(name: String, cursor: Option<String>) -> Result<Page> {
    let page = with(&name, |bucket| bucket.list_keys(cursor.as_deref()))?;
    Ok(List((page.keys, page.cursor)))
}

/// The key's value, and a function that replaces it if it is still the same.
fn kv_watch(name: String, key: String) -> Result<List<(Option<Bytes>, Closure)>> {
    let watch = with(&name, |bucket| atomics::Cas::new(bucket, &key))?;
    let current = watch.current().map_err(|error| explain(&name, error))?;
    let mut watch = Some(watch);
    let mut swap =
        move |value: Bytes| match atomics::swap(watch.take().ok_or("it is used")?, &value) {
            Ok(()) => Ok(true),
            Err(atomics::CasError::CasFailed(_)) => Ok(false),
            Err(atomics::CasError::StoreError(error)) => Err(explain(&name, error)),
        };
    Ok(List((current.map(Bytes), closure!(move |value| OrThrow(swap(value))))))
}
