//! Room for a guest's response, from when the core lets go of it until its client has taken it.
//!
//! Its size is known only once its guest has run, and then a refusal would come too late. So a service
//! whose responses pile up takes no new calls while its tenant still has room for as much again. A
//! response that finds the share full all the same waits briefly, and is counted apart while it does.
//! In both cases, the same tenant's transfers that have stalled give way.

use std::hash::Hash;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use foldhash::HashMap;
use torpor_model::{Name, Problem, ServiceId};

use crate::metrics::Level;
use crate::shares::{Claim, Shares, Tenant, no_room_for};

/// Well below the lease under which the response was made, which is checked after the wait.
const WAIT_MAX: Duration = Duration::from_millis(500);
const RECLAIM_INTERVAL: Duration = Duration::from_millis(25);
/// A transfer that has not moved for this long gives way to a response, and to a new call.
const STALL_FOR_RESPONSE: Duration = Duration::from_millis(250);
const STALL_FOR_CALL: Duration = Duration::from_secs(2);
/// While all responses together hold less than this part of the room, a new call takes no lock.
const FEW_PARTS: usize = 32;
/// A body up to this size needs no room. Its call's seat covers it, or its connection.
pub(crate) const UNCOUNTED_BYTES_MAX: usize = 2 << 10;

#[derive(Clone)]
pub(crate) struct Room {
    /// Also holds the bodies of requests.
    pub bodies: Shares,
    waiting: Shares,
    unsent: Arc<Unsent>,
    few_bytes: usize,
    /// For how many open calls there is memory, beside those bytes.
    pub seats: usize,
}

pub(crate) enum Place {
    /// None for a body that needs no room.
    Held(Option<Claim>),
    Waiting(Claim),
    Nowhere,
}

/// A response's room. It lasts as long as the body does.
pub(crate) struct Lodging {
    _claim: Claim,
    _counted: Counted,
}

/// Room that a tenant's transfers are to give up, if they have stalled for so long.
pub(crate) struct Wanted {
    pub tenant: Tenant,
    pub bytes: usize,
    pub stalled_for: Duration,
}

impl Room {
    pub fn new(body_bytes: usize, seats: usize) -> Room {
        let (bodies, waiting) = (Shares::new(body_bytes), Shares::new(body_bytes / 4));
        Room { bodies, waiting, unsent: Arc::default(), few_bytes: body_bytes / FEW_PARTS, seats }
    }

    /// Never waits.
    pub fn place(&self, tenant: Tenant, bytes: usize) -> Place {
        if bytes <= UNCOUNTED_BYTES_MAX {
            return Place::Held(None);
        }
        let mut claim = self.bodies.open(tenant);
        if claim.try_raise(bytes) {
            return Place::Held(Some(claim));
        }
        // On a small node, the largest response could otherwise never wait.
        let bytes = bytes.min(self.waiting.claim_max());
        self.waiting.try_claim(claim.tenant().clone(), bytes).map_or(Place::Nowhere, Place::Waiting)
    }

    /// Refuses a new call of a service whose responses pile up.
    pub fn admit(&self, service: &ServiceId, reclaim: impl Fn(Wanted)) -> Result<(), Problem> {
        if self.unsent.bytes.load(Relaxed) < self.few_bytes {
            return Ok(());
        }
        let owners = self.unsent.owners();
        let piled = owners.services.contains_key(service).then(|| owners.tenants[&service.tenant]);
        drop(owners);
        let tenant = Some(service.tenant.clone());
        let Some(bytes) = piled.filter(|bytes| !self.bodies.has_room(&tenant, *bytes)) else {
            return Ok(());
        };
        reclaim(Wanted { tenant, bytes: bytes / 4, stalled_for: STALL_FOR_CALL });
        Err(no_room_for("responses"))
    }

    /// None if the response is lost.
    pub async fn settle(
        &self,
        service: ServiceId,
        place: Place,
        bytes: usize,
        wait: Duration,
        reclaim: impl Fn(Wanted),
    ) -> Option<Option<Lodging>> {
        let count = || Counted::new(&self.unsent, service, bytes);
        let (_claim, _counted) = match place {
            Place::Held(None) => return Some(None),
            Place::Held(Some(claim)) => (claim, count()),
            Place::Waiting(waiting) => {
                let (counted, claim) = (count(), self.make_room(waiting.tenant(), bytes, reclaim));
                (Box::pin(tokio::time::timeout(wait.min(WAIT_MAX), claim)).await.ok()?, counted)
            }
            Place::Nowhere => return None,
        };
        Some(Some(Lodging { _claim, _counted }))
    }

    async fn make_room(&self, tenant: &Tenant, bytes: usize, reclaim: impl Fn(Wanted)) -> Claim {
        let mut claim = std::pin::pin!(self.bodies.claim(tenant.clone(), bytes));
        loop {
            let bytes = self.waiting.held(tenant).max(bytes);
            reclaim(Wanted { tenant: tenant.clone(), bytes, stalled_for: STALL_FOR_RESPONSE });
            if let Ok(claim) = tokio::time::timeout(RECLAIM_INTERVAL, &mut claim).await {
                return claim;
            }
        }
    }

    pub fn levels(&self) -> [Level; 2] {
        [self.bodies.level_with_wait("body_bytes"), self.waiting.level("waiting_response_bytes")]
    }
}

/// The responses that have room or wait for it.
#[derive(Default)]
struct Unsent {
    bytes: AtomicUsize,
    owners: Mutex<Owners>,
}

/// Bytes, for those who have any.
#[derive(Default)]
struct Owners {
    tenants: HashMap<Name, usize>,
    services: HashMap<ServiceId, usize>,
}

impl Unsent {
    fn owners(&self) -> MutexGuard<'_, Owners> {
        self.owners.lock().expect("a panic ends the process")
    }
}

struct Counted {
    unsent: Arc<Unsent>,
    service: ServiceId,
    bytes: usize,
}

impl Counted {
    fn new(unsent: &Arc<Unsent>, service: ServiceId, bytes: usize) -> Counted {
        let mut owners = unsent.owners();
        *owners.tenants.entry(service.tenant.clone()).or_default() += bytes;
        *owners.services.entry(service.clone()).or_default() += bytes;
        unsent.bytes.fetch_add(bytes, Relaxed);
        Counted { unsent: unsent.clone(), service, bytes }
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let mut owners = self.unsent.owners();
        subtract(&mut owners.tenants, &self.service.tenant, self.bytes);
        subtract(&mut owners.services, &self.service, self.bytes);
        self.unsent.bytes.fetch_sub(self.bytes, Relaxed);
    }
}

fn subtract<K: Eq + Hash>(held: &mut HashMap<K, usize>, owner: &K, bytes: usize) {
    let left = held.get_mut(owner).expect("they were counted");
    *left -= bytes;
    if *left == 0 {
        held.remove(owner);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shares::tests::{take_all, tenant};

    const MIB: usize = 1 << 20;

    fn service(host: &str) -> ServiceId {
        ServiceId::from_host(&format!("{host}.d"), "d").unwrap()
    }

    async fn lodge(
        room: &Room,
        host: &str,
        bytes: usize,
        reclaim: impl Fn(Wanted),
    ) -> Option<Lodging> {
        let place = room.place(Some(service(host).tenant), bytes);
        room.settle(service(host), place, bytes, WAIT_MAX, reclaim).await.flatten()
    }

    #[tokio::test(start_paused = true)]
    async fn a_service_whose_responses_pile_up_is_refused_while_its_tenant_still_has_room() {
        let (room, mut unread) = (Room::new(96 * MIB, 1), Vec::new());
        while room.admit(&service("files.acme"), drop).is_ok() {
            unread.push(lodge(&room, "files.acme", 4 * MIB, drop).await.unwrap());
        }
        for host in ["orders.acme", "files.other"] {
            assert!(room.admit(&service(host), drop).is_ok());
            assert!(lodge(&room, host, 16 * MIB, drop).await.is_some());
        }
        unread.truncate(4);
        assert!(room.admit(&service("files.acme"), drop).is_ok());
        drop(unread);
        assert!(room.unsent.owners().services.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn even_the_largest_response_on_a_small_node_waits_for_stalled_transfers_to_give_way() {
        let room = Room::new(48 * MIB, 1);
        let stalled = std::cell::RefCell::new(take_all(&room.bodies, "acme", 8 * MIB));
        let reclaim = |_| drop(stalled.borrow_mut().pop());
        assert!(lodge(&room, "orders.acme", 16 * MIB, reclaim).await.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_response_waits_for_its_tenants_slow_readers_and_for_nobody_elses() {
        let room = Room::new(64 * MIB, 1);
        let mut unread = take_all(&room.bodies, "slow", MIB);
        assert!(matches!(room.place(tenant("other"), MIB), Place::Held(_)));

        let settle = || lodge(&room, "app.slow", MIB, drop);
        assert!(settle().await.is_none());
        let read_one = async {
            tokio::time::sleep(WAIT_MAX / 2).await;
            assert_eq!(room.levels()[1].depth, MIB);
            unread.pop();
        };
        assert!(tokio::join!(settle(), read_one).0.is_some());
        assert_eq!(room.levels()[1].depth, 0);
    }
}
