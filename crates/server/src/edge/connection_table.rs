//! How many connections a listener has, how much memory they hold, and whose they are.
//!
//! Near either bound it closes connections that keep it waiting, as `eviction.rs` chooses. So doing
//! nothing takes no room from others. Only while the rest all have calls running is a newcomer
//! unwelcome: it may check the node's health, and is refused anything else. At a bound itself, nothing
//! is accepted and nothing grows.
//!
//! A connection also counts for the tenant of its latest request, so that one tenant's running calls
//! cannot make others unwelcome. Where memory is the tighter bound, it counts by all the bytes that it holds.
//! Before a request is refused for that, connections that have long been idle give way.

use std::cmp::Reverse;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;
use std::time::Duration;

use foldhash::HashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use torpor_fair::{Budget, Limit, Permit, Tenant};
use torpor_model::overload::Overload;
use torpor_model::{Name, Problem};

use super::activity::{Activity, CONNECTION_BYTES, Shared};
use super::closing::Closing;
use super::{Client, eviction};
use crate::budget::no_room_for;
use crate::metrics::Level;
use crate::net::Backlog;
use crate::responses::Wanted;

/// Choosing looks at every connection, so it is done in batches, at most this often.
const EVICTION_INTERVAL: Duration = Duration::from_millis(5);
/// Bytes are counted in these steps, so that a plain call changes nothing that threads share.
const STEP_BYTES: usize = 8 << 10;
/// Idle connections give up this part of all places at a time.
const BATCH_PARTS: usize = 32;
/// Shares are counted in parts of a place, since a connection with many bytes takes more than one.
const UNITS_PER_PLACE: usize = 16;

/// A number of connections, and the memory that they hold.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Crowd {
    pub connections: usize,
    pub bytes: usize,
}

impl Crowd {
    pub(super) fn sixteenths(self, parts: usize) -> Crowd {
        Crowd { connections: self.connections * parts / 16, bytes: self.bytes / 16 * parts }
    }

    pub(super) fn reaches(self, bound: Crowd) -> bool {
        self.connections >= bound.connections || self.bytes >= bound.bytes
    }

    pub(super) fn with(self, bytes: usize) -> Crowd {
        self.plus(Crowd { connections: 1, bytes })
    }

    pub(super) fn plus(self, more: Crowd) -> Crowd {
        Crowd { connections: self.connections + more.connections, bytes: self.bytes + more.bytes }
    }

    pub(super) fn within(self, least: Crowd, most: Crowd) -> Crowd {
        let connections = self.connections.clamp(least.connections, most.connections);
        Crowd { connections, bytes: self.bytes.clamp(least.bytes, most.bytes) }
    }
}

pub(crate) struct ConnectionTable {
    backlog: Backlog,
    bound: Crowd,
    /// Eviction begins here.
    crowded: Crowd,
    places: Arc<Semaphore>,
    bytes: AtomicUsize,
    register: Mutex<Register>,
    /// The places below `crowded`, which divide its bytes evenly.
    tenants: Budget,
    /// The part of those places that WebSockets and held streams may take, which no eviction frees.
    held: Budget,
    /// Of the connections.
    pub(super) closing: Closing,
    pub(super) listener_closing: Closing,
    pub avoidance: super::avoidance::Avoidance,
    pub catching_up: super::catching_up::CatchingUp,
    pub(super) passing: super::passing::Passing,
}

#[derive(Default)]
struct Register {
    present: HashMap<u64, Shared>,
    next_number: u64,
    /// When it last evicted, and whether those that had to stay left room.
    verdict: Option<(Instant, bool)>,
    reclaimed_at: Option<Instant>,
    /// The tenants for which no more idle connections were found just now.
    searched_at: HashMap<Tenant, Instant>,
}

/// One connection's place in the table.
pub(crate) struct ConnectionSlot {
    pub(super) table: Arc<ConnectionTable>,
    pub(super) activity: Shared,
    /// Whether what it carries is hidden from the network.
    pub(super) private: bool,
    pub(super) client: Client,
    number: u64,
    unwelcome: bool,
    _place: OwnedSemaphorePermit,
}

/// Whose share a connection counts for.
pub(super) enum Charge {
    Nobody,
    Tenant(Permit),
    OverShare,
}

impl ConnectionTable {
    pub(super) fn new(backlog: Backlog, bound: Crowd) -> ConnectionTable {
        let crowded = bound.sixteenths(14);
        ConnectionTable {
            backlog,
            bound,
            crowded,
            places: Arc::new(Semaphore::new(bound.connections)),
            bytes: AtomicUsize::new(0),
            register: Mutex::default(),
            tenants: Budget::new(crowded.connections * UNITS_PER_PLACE),
            held: Budget::new(crowded.connections * 7 / 8 * UNITS_PER_PLACE),
            closing: Closing::default(),
            listener_closing: Closing::default(),
            avoidance: Default::default(),
            catching_up: Default::default(),
            passing: Default::default(),
        }
    }

    /// Ends each connection gently, also any that is yet to be accepted.
    pub fn dismiss(&self) {
        self.closing.begin();
    }

    pub fn close(&self) {
        self.dismiss();
        self.listener_closing.begin();
    }

    pub(super) fn all(&self, test: impl Fn(&mut Activity) -> bool) -> bool {
        self.register().present.values().all(|activity| test(&mut activity.lock()))
    }

    pub(super) async fn vacated(&self) {
        let _all_places = self.places.acquire_many(self.bound.connections as u32).await;
    }

    /// Named for the backlog, the connections and their bytes.
    pub fn levels(&self, queues: [&'static str; 3]) -> impl Iterator<Item = Level> + use<> {
        let (Crowd { connections, bytes }, bound) = (self.crowd(), self.bound);
        self.backlog.level(queues[0]).into_iter().chain([
            Level::new(queues[1], connections, bound.connections),
            Level::new(queues[2], bytes, bound.bytes),
        ])
    }

    /// Waits for room for one more.
    pub(super) async fn admit(self: &Arc<Self>) -> ConnectionSlot {
        let mut unwelcome = !self.make_room();
        while self.crowd().reaches(self.bound) {
            tokio::time::sleep(EVICTION_INTERVAL).await;
            unwelcome = !self.make_room();
        }
        let _place = self.places.clone().try_acquire_owned().expect("only one task admits");
        let (activity, mut register) = (Shared::new(), self.register());
        let number = register.next_number;
        register.next_number += 1;
        register.present.insert(number, activity.clone());
        drop(register);
        let table = self.clone();
        let (private, client) = Default::default();
        let slot = ConnectionSlot { table, activity, private, client, number, unwelcome, _place };
        slot.settle();
        slot
    }

    /// How many connections it takes before it evicts any.
    pub fn room(&self) -> usize {
        self.crowded.connections
    }

    /// Whether a quarter of it is taken.
    pub(super) fn is_busy(&self) -> bool {
        self.crowd().reaches(self.bound.sixteenths(4))
    }

    /// A connection counts by its part of the tighter bound.
    fn units_for(&self, bytes: usize) -> usize {
        let all = self.crowded.connections * UNITS_PER_PLACE;
        (stepped(bytes) * all).div_ceil(self.crowded.bytes).max(UNITS_PER_PLACE)
    }

    fn crowd(&self) -> Crowd {
        let connections = self.bound.connections - self.places.available_permits();
        Crowd { connections, bytes: self.bytes.load(Relaxed) }
    }

    /// Says whether there is room, or will be soon.
    fn make_room(&self) -> bool {
        if !self.crowd().reaches(self.crowded) {
            return true;
        }
        let (mut register, now) = (self.register(), Instant::now());
        match register.verdict {
            Some((at, has_room)) if now < at + EVICTION_INTERVAL => has_room,
            _ => {
                let has_room = self.evict(register.present.values(), now);
                register.verdict = Some((Instant::now(), has_room));
                has_room
            }
        }
    }

    fn evict<'a>(&self, present: impl Iterator<Item = &'a Shared>, now: Instant) -> bool {
        let (mut staying, mut candidates) = (Crowd::default(), Vec::new());
        let mut streams = Vec::new();
        for shared in present {
            let mut activity = shared.lock();
            match activity.candidate(now) {
                _ if activity.is_evicted() => {}
                None => staying = staying.with(activity.charged_bytes),
                Some(candidate) if activity.is_streaming() => streams.push((candidate, shared)),
                Some(candidate) => candidates.push((candidate, shared)),
            }
        }
        // Streams go only where they fill the listener by themselves, so no flood that merely waits can cut one.
        let all = Vec::from_iter(streams.iter().map(|(it, shared)| (it.bytes, *shared)));
        eviction::choose(streams, staying, self.bound).for_each(|it| it.lock().evict());
        for (bytes, _) in all.into_iter().filter(|(_, it)| !it.lock().is_evicted()) {
            staying = staying.with(bytes);
        }
        eviction::choose(candidates, staying, self.bound)
            .for_each(|it| it.lock().evict_as_chosen());
        !staying.reaches(self.crowded)
    }

    fn charge(&self, tenant: &Tenant, units: usize) -> Result<Charge, Problem> {
        let few = self.crowded.connections * UNITS_PER_PLACE / 16;
        loop {
            return match take(&self.tenants, tenant.clone(), units) {
                Some(claim) => Ok(Charge::Tenant(claim)),
                None if self.tenants.held(tenant) <= few => Ok(Charge::Nobody),
                None if self.free_idle_places(tenant) => continue,
                None => Err(no_room_for("connections")),
            };
        }
    }

    /// Has some connections give way that have long been idle, of `tenant` or of those that hold more. Says whether
    /// there was any.
    fn free_idle_places(&self, tenant: &Tenant) -> bool {
        let (mut register, now) = (self.register(), Instant::now());
        register.searched_at.retain(|_, at| now < *at + EVICTION_INTERVAL);
        if register.searched_at.contains_key(tenant) {
            return false;
        }
        let held = self.tenants.held(tenant);
        let unused_since = |activity: &Activity| {
            let Charge::Tenant(permit) = &activity.charge else { return None };
            activity
                .unused_since()
                .filter(|_| self.tenants.held(permit.tenant()) >= held || permit.tenant() == tenant)
        };
        let mut idle = Vec::from_iter(
            register.present.values().filter_map(|it| Some((unused_since(&it.lock())?, it))),
        );
        idle.sort_unstable_by_key(|(since, _)| *since);
        let usual = self.tenants.bound() / self.units_for(CONNECTION_BYTES);
        let (found, batch) = (idle.len(), usual.div_ceil(BATCH_PARTS));
        for (_, shared) in idle.into_iter().take(batch) {
            let mut activity = shared.lock();
            if unused_since(&activity).is_some() {
                activity.give_way();
            }
        }
        if found < batch {
            register.searched_at.insert(tenant.clone(), Instant::now());
        }
        found > 0
    }

    /// Gives up a tenant's stalled transfers to free what it wants. Never those of another tenant:
    /// the kernel takes bytes in large steps, so a slow and steady client can look stalled.
    pub(super) fn reclaim(&self, wanted: Wanted) {
        self.reclaim_if_due(|register, now| {
            let mut stalled = Vec::new();
            for shared in register.present.values() {
                let activity = shared.lock();
                let long = activity.stalls(now).filter(|(stall, transfer)| {
                    transfer.tenant == wanted.tenant && *stall >= wanted.stalled_for
                });
                stalled.extend(long.map(|(stall, transfer)| (stall, transfer, shared)));
            }
            stalled.sort_unstable_by_key(|(stall, ..)| Reverse(*stall));
            let mut freed = 0;
            for (_, transfer, shared) in stalled {
                let bytes = transfer.progress().bytes;
                if freed < wanted.bytes && bytes > 0 {
                    shared.lock().give_up(&transfer, now);
                    freed += bytes;
                }
            }
        });
    }

    /// Gives up all of a tenant's transfers that make no headway. If it has none, other tenants' go until `bytes`
    /// are free, the largest first, if they hold that much. Those of no tenant stay.
    pub(super) fn give_up_laggards(&self, tenant: &Tenant, bytes: usize) {
        self.reclaim_if_due(|register, now| {
            let mut lagging = Vec::new();
            for shared in register.present.values() {
                let activity = shared.lock();
                lagging.extend(
                    activity.laggards(now).filter(|it| it.tenant.is_some()).map(|it| (it, shared)),
                );
            }
            lagging
                .sort_by_cached_key(|(it, _)| (it.tenant != *tenant, Reverse(it.progress().bytes)));
            let at_hand: usize = lagging.iter().map(|(it, _)| it.progress().bytes).sum();
            let mut wanted = if bytes <= at_hand { bytes } else { 0 };
            for (transfer, shared) in lagging {
                let held = transfer.progress().bytes;
                if held > 0 && (wanted > 0 || transfer.tenant == *tenant) {
                    shared.lock().give_up(&transfer, now);
                    wanted =
                        if transfer.tenant == *tenant { 0 } else { wanted.saturating_sub(held) };
                }
            }
        });
    }

    /// Searches of all connections are spaced out.
    fn reclaim_if_due(&self, search: impl FnOnce(&Register, Instant)) {
        let (mut register, now) = (self.register(), Instant::now());
        if register.reclaimed_at.is_none_or(|at| now >= at + EVICTION_INTERVAL) {
            search(&register, now);
            register.reclaimed_at = Some(Instant::now());
        }
    }

    fn register(&self) -> MutexGuard<'_, Register> {
        self.register.lock().expect("a panic ends the process")
    }
}

fn stepped(bytes: usize) -> usize {
    bytes.next_multiple_of(STEP_BYTES)
}

/// A place is one thing to the share rule, so its first unit decides. Otherwise nobody could have the last one.
fn deciding(units: usize) -> usize {
    units - (UNITS_PER_PLACE - 1)
}

fn take(budget: &Budget, tenant: Tenant, units: usize) -> Option<Permit> {
    let mut permit = budget.try_acquire(tenant, deciding(units))?;
    permit.resize(units);
    Some(permit)
}

impl ConnectionSlot {
    /// Whether a socket or stream of `bytes` would get a place now.
    pub(super) fn may_hold(&self, tenant: &Name, bytes: usize) -> bool {
        let units = deciding(self.held_units(bytes));
        self.table.held.has_room(&Some(tenant.clone()), units, Limit::Share)
    }

    pub(super) fn place_for_held(&self, tenant: &Name, bytes: usize) -> Option<Permit> {
        take(&self.table.held, Some(tenant.clone()), self.held_units(bytes))
    }

    fn held_units(&self, bytes: usize) -> usize {
        self.table.units_for(self.activity.lock().bytes_if_held(bytes))
    }

    /// Counts the connection for the tenant of this request.
    pub(super) fn serve(&self, tenant: Option<&Name>) -> Result<(), Problem> {
        super::turns::note(tenant);
        let mut activity = self.activity.lock();
        activity.is_shared |= activity.tenant.as_ref().is_some_and(|last| Some(last) != tenant);
        activity.tenant = tenant.cloned();
        let units = self.table.units_for(activity.bytes());
        let is_counted =
            matches!(&activity.charge, Charge::Tenant(it) if it.tenant().as_ref() == tenant);
        drop(activity);
        if self.unwelcome && !self.table.make_room() {
            return Err(Overload::Connections.into());
        }
        // Its tenant's connections may have grown beyond their share since.
        if !is_counted || self.is_memory_short() {
            self.activity.lock().charge = Charge::OverShare;
            let charge = self.table.charge(&tenant.cloned(), units)?;
            self.activity.lock().charge = charge;
        }
        Ok(())
    }

    pub(super) fn is_unwelcome(&self) -> bool {
        self.unwelcome
    }

    pub(super) fn must_leave(&self) -> bool {
        self.unwelcome
            || self.table.closing.has_begun()
            || matches!(self.activity.lock().charge, Charge::OverShare)
            || (self.is_memory_short() && self.activity.lock().has_large_buffers())
    }

    /// Buffers may then not grow. A connection that is at work is not evicted for them.
    pub(super) fn is_memory_short(&self) -> bool {
        self.table.bytes.load(Relaxed) >= self.table.bound.bytes / 2
    }

    pub(super) fn is_memory_full(&self) -> bool {
        self.table.bytes.load(Relaxed) >= self.table.bound.bytes
    }

    /// Polls the connection's `work`, and counts what that leaves it holding.
    pub(super) fn unless_evicted<F: Future>(
        &self,
        mut work: Pin<&mut F>,
    ) -> impl Future<Output = Option<F::Output>> + Unpin {
        poll_fn(move |context| {
            self.activity.lock().begin_poll(context.waker());
            let progress = work.as_mut().poll(context).map(Some);
            let is_evicted = self.activity.lock().end_poll();
            self.settle();
            if progress.is_pending() && is_evicted { Poll::Ready(None) } else { progress }
        })
    }

    /// Brings the listener's count of this connection's bytes up to date.
    pub(super) fn settle(&self) {
        let mut activity = self.activity.lock();
        activity.note_backlog();
        let bytes = stepped(activity.bytes());
        let before = std::mem::replace(&mut activity.charged_bytes, bytes);
        if bytes != before {
            self.table.bytes.fetch_add(bytes.wrapping_sub(before), Relaxed);
            if let Charge::Tenant(permit) = &mut activity.charge {
                permit.resize(self.table.units_for(bytes));
            }
        }
        drop(activity);
        if bytes > before || self.is_memory_full() {
            self.table.make_room();
        }
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.table.register().present.remove(&self.number);
        let mut activity = self.activity.lock();
        activity.charge = Charge::Nobody;
        self.table.bytes.fetch_sub(activity.charged_bytes, Relaxed);
    }
}
