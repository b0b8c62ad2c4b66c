//! Commands that take effect at most once, however often and to whichever leader they are sent.
//!
//! The first attempt leaves its result in a receipt, and a later one only reads that. The group's
//! clock never gains time, so a receipt outlasts the last attempt that any leader would take.
//!
//! A node repeats its own command for seconds. A client's attempts go through several nodes, and one
//! may lie in a proxy for hours. So those share a token that is made from the
//! client's key, and its receipt stays much longer.
//!
//! Writes of key-value data are too many for that. Their receipts outlast a client's retries.

use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use torpor_model::{CallKey, Digest};

use super::Token;
use super::expiry::GroupClock;
use super::rows::{self, DiskError, Key, Rows, RowsMut, Space};
use crate::Incarnation;
use crate::map::Hash;
use crate::timing::{CHANGE_WITHIN, CONTROL_TIMEOUT, LEASE};

/// Longer than any such command is asked for.
const RETENTION: Duration = CONTROL_TIMEOUT.saturating_add(LEASE);
/// Stands for all clients. A node draws its incarnation at random from 2^64 numbers.
const CLIENTS: Incarnation = Incarnation(0x636c_6965_6e74_7321);
/// The same for their writes of key-value data.
const OWNERS: Incarnation = Incarnation(0x6f77_6e65_7273_2121);
const OWNERS_RETENTION: Duration = Duration::from_secs(5 * 60);
const _: () = assert!(OWNERS_RETENTION.as_secs() > 10 * CHANGE_WITHIN.as_secs());

impl Token {
    /// For how long a request that is repeated with its `Idempotency-Key` does nothing.
    pub const CLIENT_RETENTION: Duration = Duration::from_secs(24 * 3600);

    /// The same at every node. Another `request` under the same key is another command.
    pub fn of_client(key: &CallKey, request: &impl Serialize) -> Token {
        let Digest(name) = Digest::of(&rows::encode(&(key, request)));
        Token {
            incarnation: CLIENTS,
            number: u64::from_be_bytes(*name.first_chunk().expect("it has 32")),
        }
    }

    /// For a write of key-value data through the control API.
    pub fn of_owner(key: &CallKey, request: &impl Serialize) -> Token {
        Token { incarnation: OWNERS, ..Token::of_client(key, request) }
    }

    pub(super) fn is_a_clients(self) -> bool {
        self.incarnation == CLIENTS
    }
}

fn receipts_of(hash: Hash, incarnation: Incarnation) -> Key {
    Key::new(Space::Once).number(hash.0).number(incarnation.0)
}

/// For a command that may have a client's token. That is kept for long only if the command `was_done`.
pub(super) fn once_for_client<R: RowsMut, T: Serialize + DeserializeOwned>(
    rows: &mut R,
    clock: &mut GroupClock,
    (hash, token): (Hash, Token),
    apply: impl FnOnce(&mut R) -> Result<T, DiskError>,
    was_done: impl FnOnce(&T) -> bool,
) -> Result<T, DiskError> {
    let key = receipts_of(hash, token.incarnation).number(token.number);
    if let Some(first) = key.get(rows)? {
        return Ok(first);
    }
    let result = apply(rows)?;
    let retention = match (token.incarnation, was_done(&result)) {
        (CLIENTS, true) => Token::CLIENT_RETENTION,
        (OWNERS, true) => OWNERS_RETENTION,
        _ => RETENTION,
    };
    clock.keep(rows, key, &result, clock.now + retention, None)?;
    Ok(result)
}

/// Whether this is a new token of a client, and `most` others are kept under its hash already.
pub(super) fn is_one_too_many(
    rows: &impl Rows,
    (hash, token): (Hash, Token),
    most: usize,
) -> Result<bool, DiskError> {
    let all = receipts_of(hash, CLIENTS);
    Ok(token.is_a_clients()
        && rows.get(&all.clone().number(token.number).0)?.is_none()
        && rows.scan(&all.0, &all.end().0, most)?.len() == most)
}
