//! What each write makes of a store's keys, and what it answers. Nothing here changes a row.
//!
//! A set replaces a key's expiry. An increment and a swap keep it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use torpor_model::key_value::{Batch, BatchResult, Expiry, KeyValueOp, KeyValueReply, Write};
use torpor_model::{Code, Size};

use super::store::{Edits, Store, Value};
use crate::planted::{Bug, Planted};
use crate::rows::{Rows, Stop};

const SIGNED: &str = "the value and its sum must be 64-bit integers, in decimal text";
const UNSIGNED: &str =
    "the value must be a 64-bit integer in decimal text, and its sum from 0 to 2^63 - 1";

pub(super) fn of<'a>(
    rows: &impl Rows,
    store: &Store,
    op: &'a KeyValueOp,
    read_bytes_max: usize,
    planted: Planted,
) -> Result<(Edits<'a>, KeyValueReply), Stop> {
    let counted =
        |key: &'a str, (value, sum)| ([(key, Some(value))].into(), KeyValueReply::Counter(sum));
    Ok(match op {
        KeyValueOp::Set(pairs) => {
            let mut edits = Edits::new();
            for (key, bytes) in pairs {
                let old =
                    if planted.has(Bug::ExpiryOutlivesSet) { store.get(rows, key)? } else { None };
                edits.insert(key, Some(replacing(old, bytes.clone(), None)));
            }
            (edits, KeyValueReply::Done)
        }
        KeyValueOp::Delete(keys) => {
            (keys.iter().map(|key| (key.as_str(), None)).collect(), KeyValueReply::Done)
        }
        KeyValueOp::Increment { key, delta } => counted(
            key,
            increment(store.get(rows, key)?, None, SIGNED, |it| it.checked_add(*delta))?,
        ),
        KeyValueOp::IncrementUnsigned { key, delta } => {
            let add = |value: i64| value.checked_add_unsigned(*delta).filter(|sum| *sum >= 0);
            counted(key, increment(store.get(rows, key)?, None, UNSIGNED, add)?)
        }
        KeyValueOp::Swap { key, expected, value } => {
            let old = store.get(rows, key)?;
            let swapped = old.as_ref().map(|it| &it.bytes) == expected.as_ref();
            let edit = swapped.then(|| (key.as_str(), Some(replacing(old, value.clone(), None))));
            (edit.into_iter().collect(), KeyValueReply::Flag(swapped))
        }
        KeyValueOp::Batch(batch) => {
            let (edits, result) = of_batch(rows, store, batch, read_bytes_max, planted)?;
            (edits, KeyValueReply::Batch(result))
        }
        _ => unreachable!("the holder sends a read as a query"),
    })
}

/// Those whose values it may look at.
pub(super) fn keys_read_by(batch: &Batch) -> BTreeSet<&str> {
    let writes =
        batch.writes.iter().filter(|it| matches!(it.1, Write::Increment(..) | Write::Expire(_)));
    batch.conditions.iter().map(|it| &*it.0).chain(writes.map(|it| &*it.0)).collect()
}

fn of_batch<'a>(
    rows: &impl Rows,
    store: &Store,
    batch: &'a Batch,
    read_bytes_max: usize,
    planted: Planted,
) -> Result<(Edits<'a>, BatchResult), Stop> {
    let (mut edits, mut failed, mut sums) = (Edits::new(), Vec::new(), Vec::new());
    let mut known = BTreeMap::<&str, Option<Value>>::new();
    let mut stored = |key: &'a str| -> Result<Option<Value>, Stop> {
        if let Some(value) = known.get(key) {
            return Ok(value.clone());
        }
        let value = store.get(rows, key)?;
        if store.read_bytes.get() > read_bytes_max {
            let limit = Size(read_bytes_max as u64);
            let detail = format!(
                "the values that this batch tests, counts up or gives an expiry are over {limit} together: split it"
            );
            return Err(Code::BodyTooLarge.because(detail).into());
        }
        known.insert(key, value.clone());
        Ok(value)
    };
    for (place, (key, condition)) in batch.conditions.iter().enumerate() {
        if !condition.holds_for(stored(key)?.map(|it| it.bytes).as_ref()) {
            failed.push(place);
        }
    }
    let holds = failed.is_empty();
    for (key, write) in batch.writes.iter().filter(|_| holds || planted.has(Bug::FailedBatchWrites))
    {
        let mut old = || edits.get(key.as_str()).map_or_else(|| stored(key), |it| Ok(it.clone()));
        let expires_ms = match write.expiry() {
            Expiry::Never => None,
            Expiry::AtUnixMs(ms) => Some(ms),
            Expiry::AfterMs(_) => unreachable!("the leader has dated it"),
        };
        let new = match write {
            Write::Set(bytes, _) => Some(Value { bytes: bytes.clone(), expires_ms }),
            Write::Delete => None,
            Write::Increment(delta, _) => {
                let (new, sum) =
                    increment(old()?, expires_ms, SIGNED, |it| it.checked_add(*delta))?;
                sums.push(sum);
                Some(new)
            }
            Write::Expire(_) => old()?.map(|old| Value { expires_ms, ..old }),
        };
        let expires_ms = new.as_ref().and_then(|it| it.expires_ms);
        let has_passed = expires_ms.map_or(Ok(false), |ms| store.has_passed(ms))?;
        edits.insert(key, new.filter(|_| !has_passed));
    }
    Ok((edits, if holds { BatchResult::Committed(sums) } else { BatchResult::Failed(failed) }))
}

/// It has the old value's expiry. Only without an old value does it get `expires_ms`.
fn replacing(old: Option<Value>, bytes: Bytes, expires_ms: Option<u64>) -> Value {
    Value { bytes, expires_ms: old.map_or(expires_ms, |it| it.expires_ms) }
}

fn increment(
    old: Option<Value>,
    expires_ms: Option<u64>,
    rule: &str,
    add: impl FnOnce(i64) -> Option<i64>,
) -> Result<(Value, i64), Stop> {
    let parse = |old: &Value| str::from_utf8(&old.bytes).ok()?.parse().ok();
    let sum = old.as_ref().map_or(Some(0), parse).and_then(add);
    let sum = sum.ok_or_else(|| Code::Conflict.because(rule))?;
    Ok((replacing(old, sum.to_string().into(), expires_ms), sum))
}
