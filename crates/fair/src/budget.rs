//! A bounded number of units that tenants share: bytes, places or threads.
//!
//! A permit returns its units when it is dropped, so no path can leak them. Among tenants that wait,
//! the one that holds least goes first, and equals take turns. Waiting needs no particular runtime, and all else needs none.

#[cfg(test)]
mod tests;

use std::borrow::BorrowMut;
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};

use torpor_model::Instant;

use crate::share::{GREED, room};
use crate::{FairQueue, Tenant, Ticket};

const SMALL_UNITS_MAX: usize = 64 << 10;
/// The greed of a larger permit. So such permits stop at two thirds, and starve none of their tenant's
/// small ones, while a tenant that holds little can always have one.
const LARGE_GREED: usize = 2;
/// So many eighths of the bound are never spare: for a small permit, and for a larger one.
/// A tenant alone then gets a half and a quarter.
const NEEDED_EIGHTHS: [usize; 2] = [2, 5];
/// A larger permit takes at most this part of what is spare, so that the first few leave some.
const SPARE_PARTS: usize = 4;
/// However full the budget is, a tenant can spare this part of what is free.
const MODEST_PARTS: usize = 16;

/// How far a permit may grow.
#[derive(Clone, Copy)]
pub enum Limit {
    /// For what its owner can do without. It leaves room in its tenant's share, and in everybody else's.
    Spare,
    Share,
    /// For what cannot be refused any more.
    Bound,
}

/// Clones share the same units.
#[derive(Clone)]
pub struct Budget(Arc<Mutex<State>>);

struct State {
    bound: usize,
    is_shared: bool,
    /// Those who wait bound their own number, and give each wait its deadline.
    queue: FairQueue<Tenant, Waiter>,
}

struct Waiter {
    has: usize,
    more: usize,
    waker: Waker,
}

/// Units that one tenant holds.
pub struct Permit {
    budget: Budget,
    tenant: Tenant,
    units: usize,
}

impl Budget {
    pub fn new(bound: usize) -> Budget {
        Budget(Arc::new(Mutex::new(State { bound, is_shared: true, queue: FairQueue::default() })))
    }

    /// Anybody may fill it, and nobody passes a waiter whose turn it is. So it suits units that are held briefly.
    pub fn unshared(bound: usize) -> Budget {
        Budget(Arc::new(Mutex::new(State { bound, is_shared: false, queue: FairQueue::default() })))
    }

    /// A permit for nothing yet.
    pub fn open(&self, tenant: Tenant) -> Permit {
        Permit { budget: self.clone(), tenant, units: 0 }
    }

    pub fn try_acquire(&self, tenant: Tenant, units: usize) -> Option<Permit> {
        let mut permit = self.open(tenant);
        permit.try_grow(units).then_some(permit)
    }

    /// Waits its turn. It takes at most half of the bound, so that a permit of any size can be had in the end.
    pub async fn acquire(&self, tenant: Tenant, units: usize, now: Instant) -> Permit {
        let mut permit = self.open(tenant);
        let units = {
            let mut state = self.lock();
            let units = units.min(state.bound.div_ceil(2));
            if state.queue.is_empty() && units <= state.room(&permit.tenant, 0, Limit::Share) {
                state.queue.hold(&permit.tenant, units);
                permit.units = units;
                return permit;
            }
            units
        };
        permit.grow(units, now).await;
        permit
    }

    /// Joins the queue for up to all the units, for an owner that looks by itself whether its turn has come.
    pub fn enqueue(&self, tenant: Tenant, units: usize, now: Instant) -> Turn {
        Turn::new(self.open(tenant), units.min(self.bound()), units, now)
    }

    /// The most that one permit can ever have within its tenant's share.
    pub fn permit_max(&self) -> usize {
        self.bound() / (LARGE_GREED + 1) * LARGE_GREED
    }

    pub fn has_room(&self, tenant: &Tenant, units: usize, limit: Limit) -> bool {
        units <= self.lock().room(tenant, 0, limit)
    }

    /// How many units other tenants would have to return, for `tenant` to get a large permit of `units`.
    pub fn shortfall(&self, tenant: &Tenant, units: usize) -> usize {
        let state = self.lock();
        let left_free = (state.queue.held_by(tenant) + units).div_ceil(LARGE_GREED);
        (state.queue.held() + units + left_free).saturating_sub(state.bound)
    }

    pub fn held(&self, tenant: &Tenant) -> usize {
        self.lock().queue.held_by(tenant)
    }

    pub fn used(&self) -> usize {
        self.lock().queue.held()
    }

    pub fn bound(&self) -> usize {
        self.lock().bound
    }

    /// When the longest present wait began.
    pub fn oldest_wait(&self) -> Option<Instant> {
        self.lock().queue.oldest()
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl State {
    /// By how much a permit that `has` units may grow.
    fn room(&self, tenant: &Tenant, has: usize, limit: Limit) -> usize {
        let (held, free) =
            (self.queue.held_by(tenant), self.bound.saturating_sub(self.queue.held()));
        let while_small = room(held, free, GREED).min(SMALL_UNITS_MAX.saturating_sub(has));
        match limit {
            Limit::Share if self.is_shared => while_small.max(room(held, free, LARGE_GREED)),
            Limit::Share | Limit::Bound => free,
            Limit::Spare => {
                let [small, large] = NEEDED_EIGHTHS
                    .map(|it| room(held, free.saturating_sub(self.bound / 8 * it), LARGE_GREED));
                let modest = (free / MODEST_PARTS).saturating_sub(held);
                small.min(SMALL_UNITS_MAX.saturating_sub(has)).max(large / SPARE_PARTS).max(modest)
            }
        }
    }

    fn serve(&mut self) {
        while let Some(ticket) = self.next_served() {
            let (tenant, waiter) = self.queue.pop_if(|it| it.ticket == ticket).expect("it waits");
            self.queue.hold(&tenant, waiter.more);
            waiter.waker.wake();
        }
    }

    fn next_served(&self) -> Option<Ticket> {
        let mut heads = self.queue.heads().take(if self.is_shared { usize::MAX } else { 1 });
        let head = heads.find(|it| it.item.more <= self.room(it.tenant, it.item.has, Limit::Share));
        head.map(|it| it.ticket)
    }
}

impl Permit {
    pub fn tenant(&self) -> &Tenant {
        &self.tenant
    }

    pub fn units(&self) -> usize {
        self.units
    }

    /// Takes `more` units if its tenant may have them all now.
    pub fn try_grow(&mut self, more: usize) -> bool {
        self.try_grow_to(self.units + more, Limit::Share)
    }

    /// The same for `units` in all.
    pub fn try_grow_to(&mut self, units: usize, limit: Limit) -> bool {
        let more = units.saturating_sub(self.units);
        more == 0 || self.take(limit, |room| if more <= room { more } else { 0 }) > 0
    }

    /// Grows to `units`, if its tenant may have all that the permit will need in the end. Among permits that grow
    /// so, the one that lacks least can always finish, however many have begun.
    pub fn try_grow_toward(&mut self, units: usize, units_in_end: usize) -> bool {
        let [more, lacking] = [units, units_in_end].map(|it| it.saturating_sub(self.units));
        more == 0 || self.take(Limit::Share, |room| if lacking <= room { more } else { 0 }) > 0
    }

    /// Takes as many of `more` units as its tenant may have now, and returns their number.
    pub fn grow_up_to(&mut self, more: usize) -> usize {
        self.take(Limit::Share, |room| room.min(more))
    }

    /// Waits its turn for `more` units. That is for ever if it passes [`Budget::permit_max`], or if all who hold units wait.
    pub async fn grow(&mut self, more: usize, now: Instant) {
        let turn = Turn::new(self, more, 1, now);
        poll_fn(|context| {
            let mut state = turn.permit.budget.lock();
            let waiter = state.queue.get_mut(&turn.permit.tenant, turn.ticket);
            let Some(waiter) = waiter else { return Poll::Ready(()) };
            waiter.waker.clone_from(context.waker());
            Poll::Pending
        })
        .await;
    }

    pub fn shrink(&mut self, less: usize) {
        if less > 0 {
            self.units -= less;
            let mut state = self.budget.lock();
            state.queue.release(&self.tenant, less);
            state.serve();
        }
    }

    /// Counts what is in use already, even beyond the bound.
    pub fn resize(&mut self, units: usize) {
        match units.checked_sub(self.units) {
            Some(0) => {}
            Some(more) => _ = self.take(Limit::Bound, |_| more),
            None => self.shrink(self.units - units),
        }
    }

    /// Holds the permit while `work` runs. Its tenant's waiters go back by a turn for each microsecond of that.
    pub fn spend<T>(self, clock: impl Fn() -> Instant, work: impl FnOnce() -> T) -> T {
        let (began, result) = (clock(), work());
        self.budget.lock().queue.charge(&self.tenant, (clock() - began).as_micros() as usize);
        result
    }

    /// Moves some units to a permit of their own. This takes no lock.
    pub fn split(&mut self, units: usize) -> Permit {
        self.units -= units;
        Permit { budget: self.budget.clone(), tenant: self.tenant.clone(), units }
    }

    fn take(&mut self, limit: Limit, of_room: impl FnOnce(usize) -> usize) -> usize {
        let mut state = self.budget.lock();
        let more = of_room(state.room(&self.tenant, self.units, limit));
        state.queue.hold(&self.tenant, more);
        self.units += more;
        more
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.shrink(self.units);
    }
}

/// A place in a budget's queue. When it is dropped, its permit has the units if they were granted, and waits no longer if they were not.
pub struct Turn<P: BorrowMut<Permit> = Permit> {
    permit: P,
    ticket: Ticket,
    more: usize,
}

impl<P: BorrowMut<Permit>> Turn<P> {
    fn new(permit: P, more: usize, cost: usize, now: Instant) -> Turn<P> {
        let Permit { budget, tenant, units } = permit.borrow();
        let mut state = budget.lock();
        let waiter = Waiter { has: *units, more, waker: Waker::noop().clone() };
        let ticket = state.queue.push(tenant, waiter, cost, now);
        state.serve();
        drop(state);
        Turn { permit, ticket, more }
    }

    pub fn has_come(&self) -> bool {
        let Permit { budget, tenant, .. } = self.permit.borrow();
        budget.lock().queue.get_mut(tenant, self.ticket).is_none()
    }
}

impl<P: BorrowMut<Permit>> Drop for Turn<P> {
    fn drop(&mut self) {
        let permit = self.permit.borrow_mut();
        let mut state = permit.budget.lock();
        match state.queue.remove(&permit.tenant, self.ticket) {
            Some(_) => state.serve(),
            None => permit.units += self.more,
        }
    }
}
