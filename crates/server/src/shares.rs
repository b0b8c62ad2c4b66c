//! A bounded thing that tenants share, by the core's one rule: bytes, places or compilers.
//!
//! A claim returns its units when it is dropped, so no path can leak them. Among tenants that wait,
//! the one that holds least goes first, and equals take turns. Nothing is kept for an idle tenant.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use foldhash::HashMap;
use tokio::sync::oneshot;
use torpor_cell::now;
use torpor_core::may_take;
use torpor_model::{Code, Instant, Name, Problem};

use crate::metrics::Level;

const SMALL_BYTES_MAX: usize = 64 << 10;
/// For a larger claim, what its tenant holds counts this many times. So such claims stop at two thirds,
/// and starve none of that tenant's small ones, while a tenant that holds little can always make them.
const LARGE_WEIGHT: usize = 4;

/// None stands for the operator and for the node's own work.
pub(crate) type Tenant = Option<Name>;

pub(crate) fn no_room_for(what: &str) -> Problem {
    Code::Overloaded.because(format_args!("this node has no room for more {what} of this tenant"))
}

/// How far a claim may go.
#[derive(Clone, Copy)]
pub(crate) enum Limit {
    Share,
    /// For what cannot be refused any more.
    Bound,
}

#[derive(Clone)]
pub(crate) struct Shares(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    bound: usize,
    used: usize,
    held: HashMap<Tenant, usize>,
    /// Whoever calls `Shares::claim` bounds these, and gives each wait its deadline.
    lines: BTreeMap<Tenant, Line>,
    next_number: u64,
}

struct Line {
    /// Renewed whenever the line is served.
    turn: u64,
    waiters: BTreeMap<u64, Waiter>,
}

struct Waiter {
    units: usize,
    since: Instant,
    granted: oneshot::Sender<()>,
}

pub(crate) struct Claim {
    shares: Shares,
    tenant: Tenant,
    units: usize,
}

impl Shares {
    pub fn new(bound: usize) -> Shares {
        Shares(Arc::new(Mutex::new(State { bound, ..State::default() })))
    }

    /// A claim on nothing yet.
    pub fn open(&self, tenant: Tenant) -> Claim {
        Claim { shares: self.clone(), tenant, units: 0 }
    }

    pub fn try_claim(&self, tenant: Tenant, units: usize) -> Option<Claim> {
        let mut claim = self.open(tenant);
        claim.try_raise(units).then_some(claim)
    }

    /// Waits its turn. No claim costs over half, so that one of any size can be had in the end.
    pub async fn claim(&self, tenant: Tenant, units: usize) -> Claim {
        let (granted, answer) = oneshot::channel();
        let mut waiting = {
            let mut state = self.lock();
            let (units, number) = (units.min(state.bound.div_ceil(2)), state.number());
            let new_line = || Line { turn: number, waiters: BTreeMap::new() };
            let line = state.lines.entry(tenant.clone()).or_insert_with(new_line);
            line.waiters.insert(number, Waiter { units, since: now(), granted });
            state.serve();
            Waiting { claim: Some(Claim { shares: self.clone(), tenant, units }), number }
        };
        answer.await.expect("a waiter stays until it is served");
        waiting.claim.take().expect("it is taken once")
    }

    /// The largest claim that `try_claim` can ever grant.
    pub fn claim_max(&self) -> usize {
        self.lock().bound / 3 * 2
    }

    pub fn has_room(&self, tenant: &Tenant, units: usize, limit: Limit) -> bool {
        self.lock().fits_within(tenant, units, units, limit)
    }

    pub fn held(&self, tenant: &Tenant) -> usize {
        self.lock().held(tenant)
    }

    pub fn level(&self, queue: &'static str) -> Level {
        let state = self.lock();
        Level::new(queue, state.used, state.bound)
    }

    /// For shares that anybody ever waits for.
    pub fn level_with_wait(&self, queue: &'static str) -> Level {
        let (level, state) = (self.level(queue), self.lock());
        let firsts = state.lines.values().filter_map(|line| line.waiters.values().next());
        level.waiting_since(firsts.map(|waiter| waiter.since).min())
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl State {
    fn number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }

    fn held(&self, tenant: &Tenant) -> usize {
        self.held.get(tenant).copied().unwrap_or(0)
    }

    /// Whether the rule allows the last of `more` units, which bring one claim to `units`.
    fn fits(&self, tenant: &Tenant, more: usize, units: usize) -> bool {
        let weight = if units > SMALL_BYTES_MAX { LARGE_WEIGHT } else { 1 };
        let Some(before_last) = more.checked_sub(1) else { return true };
        let free = self.bound.saturating_sub(self.used + before_last);
        may_take(weight * (self.held(tenant) + before_last), free)
    }

    fn fits_within(&self, tenant: &Tenant, more: usize, units: usize, limit: Limit) -> bool {
        match limit {
            Limit::Share => self.fits(tenant, more, units),
            Limit::Bound => self.used + more <= self.bound,
        }
    }

    fn take(&mut self, tenant: &Tenant, units: usize) {
        if units > 0 {
            *self.held.entry(tenant.clone()).or_default() += units;
            self.used += units;
        }
    }

    fn give_back(&mut self, tenant: &Tenant, units: usize) {
        let held = self.held.get_mut(tenant).expect("they were taken");
        *held -= units;
        if *held == 0 {
            self.held.remove(tenant);
        }
        self.used -= units;
    }

    fn serve(&mut self) {
        while let Some(tenant) = self.next_served() {
            let (&number, _) = self.lines[&tenant].waiters.first_key_value().expect("it waits");
            let waiter = self.leave(&tenant, number).expect("it waits");
            let turn = self.number();
            self.lines.entry(tenant.clone()).and_modify(|line| line.turn = turn);
            self.take(&tenant, waiter.units);
            let _its_claim_gives_them_back = waiter.granted.send(());
        }
    }

    fn next_served(&self) -> Option<Tenant> {
        let first_fits = |(tenant, line): &(&Tenant, &Line)| {
            line.waiters.values().next().is_some_and(|it| self.fits(tenant, it.units, it.units))
        };
        let lines = self.lines.iter().filter(first_fits);
        let (tenant, _) = lines.min_by_key(|(tenant, line)| (self.held(tenant), line.turn))?;
        Some(tenant.clone())
    }

    fn leave(&mut self, tenant: &Tenant, number: u64) -> Option<Waiter> {
        let line = self.lines.get_mut(tenant)?;
        let waiter = line.waiters.remove(&number);
        if line.waiters.is_empty() {
            self.lines.remove(tenant);
        }
        waiter
    }
}

impl Claim {
    pub fn tenant(&self) -> &Tenant {
        &self.tenant
    }

    pub fn units(&self) -> usize {
        self.units
    }

    pub fn try_add(&mut self, more: usize) -> bool {
        self.try_raise(self.units + more)
    }

    /// Raises the claim to `units` in all, if its tenant may have them now.
    pub fn try_raise(&mut self, units: usize) -> bool {
        self.try_raise_within(units, Limit::Share)
    }

    pub fn try_raise_within(&mut self, units: usize, limit: Limit) -> bool {
        let more = units.saturating_sub(self.units);
        let mut state = self.shares.lock();
        let fits = state.fits_within(&self.tenant, more, units, limit);
        if fits {
            state.take(&self.tenant, more);
            self.units += more;
        }
        fits
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if self.units > 0 {
            let mut state = self.shares.lock();
            state.give_back(&self.tenant, self.units);
            state.serve();
        }
    }
}

/// A claim whose units may or may not have been granted yet.
struct Waiting {
    claim: Option<Claim>,
    number: u64,
}

impl Drop for Waiting {
    fn drop(&mut self) {
        let Some(claim) = &mut self.claim else { return };
        let mut state = claim.shares.lock();
        if state.leave(&claim.tenant, self.number).is_some() {
            claim.units = 0;
            state.serve();
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use futures_util::FutureExt;

    use super::*;

    const MIB: usize = 1 << 20;

    pub fn tenant(name: &str) -> Tenant {
        Some(name.parse().unwrap())
    }

    pub fn take_all(shares: &Shares, name: &str, units: usize) -> Vec<Claim> {
        std::iter::from_fn(|| shares.try_claim(tenant(name), units)).collect()
    }

    #[test]
    fn a_flood_of_large_claims_leaves_room_for_others_and_for_its_own_small_ones() {
        let shares = Shares::new(256 * MIB);
        let flood = take_all(&shares, "flood", MIB);
        assert_eq!(flood.len(), 170);
        assert!(shares.try_claim(tenant("modest"), 16 * MIB).is_some());
        assert!(shares.try_claim(tenant("flood"), SMALL_BYTES_MAX).is_some());
        drop(flood);
        assert!(shares.lock().held.is_empty() && shares.lock().used == 0);
    }

    #[test]
    fn a_flood_of_small_claims_leaves_room_for_anothers_large_one() {
        let shares = Shares::new(256 * MIB);
        let _flood = take_all(&shares, "flood", SMALL_BYTES_MAX);
        assert!(shares.try_claim(tenant("modest"), 16 * MIB).is_some());
    }

    #[test]
    fn tenants_that_wait_take_turns() {
        let shares = Shares::new(1);
        let first = take_all(&shares, "flood", 1);
        let [mut second, mut third, mut modest] =
            ["flood", "flood", "modest"].map(|name| Box::pin(shares.claim(tenant(name), 1)));
        for waiter in [&mut second, &mut third, &mut modest] {
            assert!(waiter.now_or_never().is_none());
        }
        drop(first);
        drop(second.now_or_never().unwrap());
        assert!((&mut third).now_or_never().is_none());
        drop(modest.now_or_never().unwrap());
        assert!(third.now_or_never().is_some());
    }

    #[test]
    fn a_waiter_that_leaves_keeps_nothing_whether_or_not_it_was_served() {
        let shares = Shares::new(1);
        let held = take_all(&shares, "a", 1);
        assert!(shares.claim(tenant("b"), 1).now_or_never().is_none());
        let mut served = Box::pin(shares.claim(tenant("c"), 1));
        assert!((&mut served).now_or_never().is_none());
        drop(held);
        drop(served);
        assert!(shares.lock().lines.is_empty() && shares.lock().used == 0);
    }
}
