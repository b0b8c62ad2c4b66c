//! Commands that take effect at most once, however often and to whichever leader they are sent.
//!
//! The first attempt leaves its result in a receipt, and a later one only reads that. The group's
//! clock never gains time, so a receipt outlasts the last attempt that any leader would take.

use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Token;
use super::expiry::GroupClock;
use super::rows::{DiskError, Key, RowsMut, Space};
use crate::config::{CONTROL_TIMEOUT, LEASE};
use crate::map::Hash;

/// Longer than any such command is asked for.
const RETENTION: Duration = CONTROL_TIMEOUT.saturating_add(LEASE);

pub(super) fn once<R: RowsMut, T: Serialize + DeserializeOwned>(
    rows: &mut R,
    clock: &mut GroupClock,
    (hash, token): (Hash, Token),
    apply: impl FnOnce(&mut R) -> Result<T, DiskError>,
) -> Result<T, DiskError> {
    let key = Key::new(Space::Once).number(hash.0).number(token.boot.0).number(token.number);
    if let Some(first) = key.get(rows)? {
        return Ok(first);
    }
    let result = apply(rows)?;
    clock.keep(rows, key, &result, clock.now + RETENTION, None)?;
    Ok(result)
}
