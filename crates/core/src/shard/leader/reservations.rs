//! The room that a leader keeps for the outcomes of its keys' claims, until those are stored.
//!
//! Once a claim has committed, its guest may act, and its outcome is recorded whatever room is left by then.

use std::collections::{BTreeMap, BTreeSet};

use torpor_model::{Instant, Name};
use torpor_state::Token;

use crate::config::LEASE;
use crate::tenancy::quota_grant::QUICK_RUN;

/// The holders' bounds on calls bound it.
#[derive(Default)]
pub(super) struct Reservations {
    claims: BTreeMap<Token, Reservation>,
    /// Only those with a reservation.
    tenants: BTreeMap<Name, Held>,
    bytes: u64,
}

struct Reservation {
    tenant: Name,
    bytes: u64,
    made: Instant,
    /// From its claim's commit until its outcome comes. Otherwise it only waits for the log.
    running_since: Option<Instant>,
}

#[derive(Default)]
struct Held {
    count: usize,
    bytes: u64,
    running: BTreeSet<(Instant, Token)>,
}

impl Reservations {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn bytes_of(&self, tenant: &Name) -> u64 {
        self.tenants.get(tenant).map_or(0, |held| held.bytes)
    }

    /// The same less one, as the last may pass its shard's part.
    pub fn bytes_but_one_of(&self, tenant: &Name) -> u64 {
        self.tenants.get(tenant).map_or(0, |held| held.bytes - held.bytes / held.count as u64)
    }

    pub fn has(&self, claim: Token) -> bool {
        self.claims.contains_key(&claim)
    }

    /// Takes the place of the claim's earlier reservation.
    pub fn make(&mut self, claim: Token, tenant: &Name, bytes: u64, now: Instant) {
        self.end(claim);
        let held = self.tenants.entry(tenant.clone()).or_default();
        (held.count, held.bytes) = (held.count + 1, held.bytes + bytes);
        self.bytes += bytes;
        let tenant = tenant.clone();
        self.claims.insert(claim, Reservation { tenant, bytes, made: now, running_since: None });
    }

    pub fn start_run(&mut self, claim: Token, now: Instant) {
        if let Some(it) = self.claims.get_mut(&claim).filter(|it| it.running_since.is_none()) {
            it.running_since = Some(now);
            self.tenants.get_mut(&it.tenant).expect("it has this").running.insert((now, claim));
        }
    }

    pub fn end(&mut self, claim: Token) {
        let Some(it) = self.claims.remove(&claim) else { return };
        let held = self.tenants.get_mut(&it.tenant).expect("it has this");
        (held.count, held.bytes) = (held.count - 1, held.bytes - it.bytes);
        self.bytes -= it.bytes;
        if let Some(since) = it.running_since {
            held.running.remove(&(since, claim));
        }
        if held.count == 0 {
            self.tenants.remove(&it.tenant);
        }
    }

    /// Whether a claim that has waited `since` then can expect room soon. It cannot if all of its tenant's guests
    /// are slow, or any that began meanwhile.
    pub fn are_quick(&self, tenant: &Name, since: Instant, now: Instant) -> bool {
        let Some(held) = self.tenants.get(tenant) else { return false };
        let is_slow = |(began, _): &&(Instant, Token)| now - *began >= QUICK_RUN;
        let slow = held.running.iter().take_while(is_slow);
        let (count, latest) =
            slow.fold((0, None), |(count, _), (began, _)| (count + 1, Some(*began)));
        count < held.count && latest < Some(since)
    }

    /// No outcome comes from a holder that has fallen silent.
    pub fn end_dead(&mut self, is_alive: impl Fn(Token) -> bool, now: Instant) {
        let dead =
            self.claims.iter().filter(|(claim, it)| now - it.made >= LEASE && !is_alive(**claim));
        Vec::from_iter(dead.map(|(claim, _)| *claim)).into_iter().for_each(|claim| self.end(claim));
    }
}
