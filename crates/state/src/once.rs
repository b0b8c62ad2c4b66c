//! Commands that take effect at most once, however often and to whichever leader they are sent.
//!
//! The first attempt leaves its result in a receipt, and a later one only reads that. The group's
//! clock never gains time, so a receipt outlasts the last attempt that any leader would take.
//!
//! A node repeats its own command for seconds. A client's attempts go through several nodes, and one
//! may lie in a proxy for hours. So those share a token that is made from the
//! client's key, and its receipt stays much longer.
//!
//! Only what was done is the answer to all attempts. Any other result is kept for its own attempt alone.
//!
//! Writes of key-value data are too many for that. Their receipts outlast a client's retries.
//!
//! A client's receipt also outlasts its tenant. A request that finds one of the name's last owner may be a late repeat,
//! which must not act on the next owner. Or it is new, and must not be acknowledged undone. So it is refused.

use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use torpor_model::{CallKey, Code, Digest, Name, Problem};

use super::Token;
use super::expiry::{GroupClock, GroupTime};
use super::rows::{self, DiskError, Key, Rows, RowsMut, Space};
use super::tenants::erased;
use crate::certificates::CertificateReply;
use crate::map::Hash;
use crate::timing::{CHANGE_WITHIN, CONTROL_TIMEOUT, LEASE};
use crate::{Incarnation, Standing, Terms};

/// Longer than any such command is asked for.
const RETENTION: Duration = CONTROL_TIMEOUT.saturating_add(LEASE);
/// Stands for all clients. A node draws its incarnation at random from 2^64 numbers.
const CLIENTS: Incarnation = Incarnation(0x636c_6965_6e74_7321);
/// The same for their writes of key-value data.
const OWNERS: Incarnation = Incarnation(0x6f77_6e65_7273_2121);
/// Stands for all single attempts of theirs.
const ATTEMPTS: Incarnation = Incarnation(0x6174_7465_6d70_7473);
const _: () = assert!(Token::OWNER_RETENTION.as_secs() > 10 * CHANGE_WITHIN.as_secs());

/// The receipts under one hash beyond which no more are made that no quota counts.
pub(super) const KEYS_MAX: usize = 2000;
/// It bounds the work of one entry. A host name with more receipts keeps the rest as they are.
const VOIDED_MAX: usize = 4096;

impl Token {
    /// For how long a request that is repeated with its `Idempotency-Key` does nothing.
    pub const CLIENT_RETENTION: Duration = Duration::from_secs(24 * 3600);
    /// The same for a write of key-value data.
    pub const OWNER_RETENTION: Duration = Duration::from_secs(5 * 60);

    /// The same at every node. Another `request` under the same key is another command.
    pub fn of_client(key: &CallKey, request: &impl Serialize) -> Token {
        let Digest(name) = Digest::of(&rows::encode(&(key, request)));
        Token::of_clients(u64::from_be_bytes(*name.first_chunk().expect("it has 32")))
    }

    pub(super) fn of_clients(number: u64) -> Token {
        Token { incarnation: CLIENTS, number }
    }

    /// For a write of key-value data through the control API.
    pub fn of_owner(key: &CallKey, request: &impl Serialize) -> Token {
        Token { incarnation: OWNERS, ..Token::of_client(key, request) }
    }

    pub(super) fn is_from_a_key(self) -> bool {
        [CLIENTS, OWNERS].contains(&self.incarnation)
    }

    pub(super) fn is_a_clients(self) -> bool {
        self.incarnation == CLIENTS
    }
}

fn receipts_of(hash: Hash, incarnation: Incarnation) -> Key {
    Key::new(Space::Once).number(hash.0).number(incarnation.0)
}

pub(super) fn used_by_earlier_owner() -> Problem {
    Code::KeyReused
        .because("this key was used for a tenant that has since been deleted: use a new key")
}

/// Names the receipt of a command.
///
/// Its value is the command's result, and then the number of its tenant's ownership, unless that is zero.
/// One that is [voided](void_certificates) is empty.
#[derive(Clone, Copy)]
pub(super) struct Once<'a> {
    pub hash: Hash,
    pub token: Token,
    /// The one whom the command is about, if any.
    pub tenant: Option<&'a Name>,
    pub terms: Option<&'a Terms>,
}

impl Once<'_> {
    pub fn key(self) -> Key {
        receipts_of(self.hash, self.token.incarnation).number(self.token.number)
    }

    /// Where a result is kept if the command was not done.
    fn of_attempt(self) -> Self {
        let Some(terms) = self.terms.filter(|_| self.token.is_from_a_key()) else { return self };
        let number = Digest::of(&rows::encode(&(self.token, terms.attempt))).prefix();
        Once { token: Token { incarnation: ATTEMPTS, number }, ..self }
    }

    /// The number of the last deletion that has left traces, and that of the last one. None if any owner's
    /// receipt will do: no other request has a node's own token.
    pub fn ownership(self, rows: &impl Rows) -> Result<Option<(u64, u64)>, DiskError> {
        let Some(tenant) = self.tenant.filter(|_| self.token.is_from_a_key()) else {
            return Ok(None);
        };
        let traced = erased::number(rows, tenant)?;
        Ok(Some((traced, traced.max(Standing::load(rows, tenant)?.deletion))))
    }

    /// The answer to a repeat, if the command has a receipt.
    pub fn replay<T: DeserializeOwned>(
        self,
        rows: &impl Rows,
        was_done: impl Fn(&T) -> bool,
    ) -> Result<Option<Result<T, Problem>>, DiskError> {
        let Some(stored) = rows.get(&self.key().0)? else { return Ok(None) };
        if stored.is_empty() {
            let detail = "this key was used before a tenant lost the domain: use a new key";
            return Ok(Some(Err(Code::KeyReused.because(detail))));
        }
        let (first, then): (T, Option<u64>) = rows::decode_extended(&stored)?;
        Ok(Some(match (self.ownership(rows)?.filter(|_| was_done(&first)), then) {
            (Some((0, deletion @ 1..)), None) => {
                self.rejection_without_owner(rows, deletion)?.map_or(Ok(first), Err)
            }
            (Some((_, now)), then) if now != then.unwrap_or(0) => Err(used_by_earlier_owner()),
            _ => Ok(first),
        }))
    }

    /// A client's receipt is kept for long only if the command `was_done`.
    pub fn apply<R: RowsMut, T: Serialize + DeserializeOwned>(
        self,
        rows: &mut R,
        clock: &mut GroupClock,
        apply: impl FnOnce(&mut R) -> Result<T, DiskError>,
        was_done: impl Fn(&T) -> bool,
    ) -> Result<Result<T, Problem>, DiskError> {
        if let Some(answer) = self.replay(rows, &was_done)? {
            return Ok(answer);
        }
        let attempt = self.of_attempt();
        if attempt.token != self.token
            && let Some(answer) = attempt.replay(rows, &was_done)?
        {
            return Ok(answer);
        }
        let result = apply(rows)?;
        let receipt = if was_done(&result) { self } else { attempt };
        let until = clock.now
            + match (self.token.incarnation, was_done(&result)) {
                (CLIENTS, true) => Token::CLIENT_RETENTION,
                (OWNERS, true) => Token::OWNER_RETENTION,
                _ => RETENTION,
            };
        let (traced, last) = receipt.ownership(rows)?.unwrap_or_default();
        match if self.terms.is_some() { last } else { traced } {
            0 => clock.keep(rows, receipt.key(), &result, until, None)?,
            ownership => clock.keep(rows, receipt.key(), &(&result, ownership), until, None)?,
        }
        Ok(Ok(result))
    }
}

/// Voids the receipts of a certificate that has gone with its tenant's hold on the domain. They may name no tenant.
pub(super) fn void_certificates(rows: &mut impl RowsMut, host: Hash) -> Result<(), DiskError> {
    let all = receipts_of(host, CLIENTS);
    for row in rows.scan(&all.0, &all.end().0, VOIDED_MAX)? {
        // A domain's own receipt is too short to be read as one.
        let result = rows::decode::<Result<CertificateReply, Problem>>(&row.value);
        if let Ok(Ok(CertificateReply::Status(_))) = result {
            rows.put(&row.key, &[])?;
        }
    }
    Ok(())
}

/// What stays of an erased tenant's receipt. It names nobody and is charged to nobody.
pub(super) struct Trace(Key);

impl Trace {
    /// `receipt` is a key with a hash after its space.
    pub fn of(receipt: &[u8]) -> Trace {
        let hash = &receipt[1..][..size_of::<Hash>()];
        Trace(Key::new(Space::Once).bytes(hash).bytes(&Digest::of(receipt).0))
    }

    pub fn keep(
        self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        until: GroupTime,
    ) -> Result<(), DiskError> {
        clock.keep(rows, self.0, &(), until, None)
    }

    pub fn is_kept(&self, rows: &impl Rows) -> Result<bool, DiskError> {
        Ok(self.0.get::<()>(rows)?.is_some())
    }
}

/// Whether this is a new token of a client, and [`KEYS_MAX`] others are kept under its hash already.
pub(super) fn is_one_too_many(
    rows: &impl Rows,
    Once { hash, token, .. }: Once,
) -> Result<bool, DiskError> {
    let all = receipts_of(hash, CLIENTS);
    Ok(token.is_a_clients()
        && rows.get(&all.clone().number(token.number).0)?.is_none()
        && rows.scan(&all.0, &all.end().0, KEYS_MAX)?.len() == KEYS_MAX)
}

/// Counts a keyed request about a name that leaves no audit entry, and so costs its tenant nothing. It is refused
/// if that tenant has too many.
pub(super) fn count_uncharged(
    rows: &mut impl RowsMut,
    clock: &mut GroupClock,
    once: Once,
) -> Result<Option<Problem>, DiskError> {
    let Some(tenant) = once.tenant.filter(|_| once.token.is_a_clients()) else { return Ok(None) };
    let all = Key::new(Space::Once).number(once.hash.0).number(Hash::of_tenant(tenant).0).name("");
    let mark = all.clone().number(once.token.number);
    if rows.get(&mark.0)?.or(rows.get(&once.key().0)?).is_some() {
        return Ok(None);
    }
    if rows.scan(&all.0, &all.end().0, KEYS_MAX)?.len() == KEYS_MAX {
        let detail = format_args!("the domain has had {KEYS_MAX} such requests in 24 hours");
        return Ok(Some(Code::QuotaExceeded.because(detail)));
    }
    clock.keep(rows, mark, &(), clock.now + Token::CLIENT_RETENTION, None).map(|()| None)
}
