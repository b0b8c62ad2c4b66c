//! The `kv` commands. An absent value reads as `absent`.

use crate::wasi::keyvalue::atomics::{self, Cas, CasError};
use crate::wasi::keyvalue::batch;
use crate::wasi::keyvalue::store::{self, Bucket, Error};

pub fn run(store: &str, operation: &[&str], payload: &str) -> crate::Result<String> {
    store::open(store).and_then(|it| perform(&it, operation, payload)).map_err(crate::show)
}

fn perform(bucket: &Bucket, operation: &[&str], payload: &str) -> Result<String, Error> {
    let owned = |keys: &[&str]| keys.iter().map(ToString::to_string).collect::<Vec<_>>();
    match *operation {
        ["get", key] => return bucket.get(key).map(text),
        ["exists", key] => return bucket.exists(key).map(crate::show),
        ["keys"] => return keys(bucket),
        ["increment", key, delta] => {
            return atomics::increment(bucket, key, delta.parse().unwrap()).map(crate::show);
        }
        ["get-many", ref keys @ ..] => {
            let found = batch::get_many(bucket, &owned(keys))?.into_iter();
            return Ok(found.map(|(key, value)| format!("{key}={}\n", text(value))).collect());
        }
        ["open"] => {}
        ["set", key] => bucket.set(key, payload.as_bytes())?,
        ["delete", key] => bucket.delete(key)?,
        ["append", key] => append(bucket, key, payload)?,
        ["delete-many", ref keys @ ..] => batch::delete_many(bucket, &owned(keys))?,
        ["set-many", ref pairs @ ..] => {
            let pairs = pairs.iter().filter_map(|pair| pair.split_once('='));
            let pairs: Vec<_> = pairs.map(|(key, value)| (key.into(), value.into())).collect();
            batch::set_many(bucket, &pairs)?;
        }
        _ => return Err(Error::Other("no such operation".into())),
    }
    Ok("done".into())
}

fn text(value: Option<Vec<u8>>) -> String {
    value.map_or("absent".into(), |bytes| String::from_utf8_lossy(&bytes).into())
}

fn keys(bucket: &Bucket) -> Result<String, Error> {
    let mut page = bucket.list_keys(None)?;
    let mut keys = page.keys;
    while let Some(cursor) = page.cursor {
        page = bucket.list_keys(Some(&cursor))?;
        keys.append(&mut page.keys);
    }
    keys.sort();
    Ok(keys.join(" "))
}

fn append(bucket: &Bucket, key: &str, payload: &str) -> Result<(), Error> {
    let mut cas = Cas::new(bucket, key)?;
    loop {
        let value = [&cas.current()?.unwrap_or_default(), payload.as_bytes()].concat();
        cas = match atomics::swap(cas, &value) {
            Ok(()) => return Ok(()),
            Err(CasError::CasFailed(latest)) => latest,
            Err(CasError::StoreError(error)) => return Err(error),
        };
    }
}
