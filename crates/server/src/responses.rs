//! Room for a guest's response, from when the core lets go of it until its client, or its caller's host, has taken it.
//!
//! Its size is known only once its guest has run, and then a refusal would come too late. So a large one stays
//! with its guest until it has room, and a small one is counted even beyond the bound. A reserve keeps
//! requests from taking all the room. Calls are refused while their service's responses wait or pile up.

use std::hash::Hash;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use foldhash::HashMap;
use torpor_fair::{Budget, Limit, Permit, Tenant};
use torpor_model::call::{Call, Response};
use torpor_model::host_call::{HostReply, HostResult};
use torpor_model::limits::KEYED_BODY_BYTES_MAX;
use torpor_model::stream::{FREE_BYTES, PIECE_BYTES_MAX};
use torpor_model::{Executed, Name, Outcome, Problem, ServiceId};

use crate::budget::{no_room_for, tie};
use crate::metrics::Level;

/// A transfer that has not moved for this long gives way to its own tenant's responses, and to its calls.
const STALL_FOR_RESPONSE: Duration = Duration::from_millis(250);
const STALL_FOR_CALL: Duration = Duration::from_secs(2);
/// Unsent responses are few while they hold less than this part of the room.
const FEW_PARTS: usize = 32;
/// A body up to this size needs no room. Its call's seat covers it, or its connection.
pub(crate) const UNCOUNTED_BYTES_MAX: usize = FREE_BYTES;
/// Room can come free in either budget, or by a transfer's stall, so a response that waits looks again.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub(crate) struct Room {
    /// Also holds the bodies of requests.
    pub bodies: Budget,
    /// Only for responses that find no room among those.
    reserve: Budget,
    /// What one response costs there at most, or on a small node the largest would never fit.
    reserve_claim_max: usize,
    unsent: Arc<Unsent>,
    few_bytes: usize,
    /// For how many open calls there is memory, beside those bytes.
    pub seats: usize,
}

pub(crate) enum Place {
    /// The body needs no room.
    Anywhere,
    Held(Lodging),
    /// Only for a response of more than one piece.
    Nowhere,
}

/// A response's room. It lasts as long as the body does.
pub(crate) struct Lodging {
    _claim: Permit,
    _counted: Counted,
    is_within_share: bool,
}

impl Place {
    /// If a response of `bytes` found its tenant's share full, the next should not.
    pub fn wanted(&self, tenant: Name, bytes: usize) -> Option<Wanted> {
        let is_short =
            matches!(self, Place::Nowhere | Place::Held(Lodging { is_within_share: false, .. }));
        is_short.then_some(Wanted { tenant: Some(tenant), bytes, stalled_for: STALL_FOR_RESPONSE })
    }
}

/// Room that a tenant's transfers are to give up, if they have stalled for so long.
pub(crate) struct Wanted {
    pub tenant: Tenant,
    pub bytes: usize,
    pub stalled_for: Duration,
}

impl Room {
    pub fn new(body_bytes: usize, seats: usize) -> Room {
        let (bodies, reserve) = (Budget::new(body_bytes), Budget::new(body_bytes / 4));
        let (reserve_claim_max, few_bytes) = (reserve.permit_max(), body_bytes / FEW_PARTS);
        Room { bodies, reserve, reserve_claim_max, unsent: Arc::default(), few_bytes, seats }
    }

    /// Never waits.
    pub fn place(&self, service: ServiceId, bytes: usize) -> Place {
        self.place_for(service.tenant.clone(), Some(service), bytes)
    }

    /// For a response that is still with its guest. The call's deadline ends the wait.
    pub async fn await_place(
        &self,
        service: &ServiceId,
        bytes: usize,
        reclaim: impl Fn(Wanted),
    ) -> Place {
        let mut waiting = None;
        loop {
            let place = self.place(service.clone(), bytes);
            place.wanted(service.tenant.clone(), bytes).into_iter().for_each(&reclaim);
            if !matches!(place, Place::Nowhere) {
                return place;
            }
            waiting.get_or_insert_with(|| Waiting::new(&self.unsent, service));
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
    }

    /// Holds a callee's answer to its room. Only a key's can find none, and its ledger keeps it.
    pub fn carry(&self, tenant: &Name, mut result: HostResult) -> HostResult {
        if let Ok(HostReply::Service { reply, .. }) = &mut result
            && let Outcome::Success(Response { body, .. }) = &mut reply.outcome
        {
            match self.place_for(tenant.clone(), None, body.len()) {
                Place::Anywhere => {}
                Place::Held(lodging) => *body = tie(std::mem::take(body), lodging),
                Place::Nowhere => {
                    return Err(
                        Problem { executed: Executed::Yes, ..no_room_for("responses") }.into()
                    );
                }
            }
        }
        result
    }

    fn place_for(&self, tenant: Name, service: Option<ServiceId>, bytes: usize) -> Place {
        if bytes <= UNCOUNTED_BYTES_MAX {
            return Place::Anywhere;
        }
        let (_counted, unsent_bytes) = Counted::new(&self.unsent, tenant.clone(), service, bytes);
        for (index, (shares, bytes, limit)) in self.ways(bytes, unsent_bytes).enumerate() {
            let mut claim = shares.open(Some(tenant.clone()));
            if claim.try_grow_to(bytes, limit) {
                return Place::Held(Lodging {
                    _claim: claim,
                    _counted,
                    is_within_share: index == 0,
                });
            }
        }
        if bytes > PIECE_BYTES_MAX {
            return Place::Nowhere;
        }
        let mut claim = self.reserve.open(Some(tenant));
        claim.resize(bytes);
        Place::Held(Lodging { _claim: claim, _counted, is_within_share: false })
    }

    /// Where a response may go, and at what cost, if its tenant has `unsent_bytes` of others.
    fn ways(
        &self,
        bytes: usize,
        unsent_bytes: usize,
    ) -> impl Iterator<Item = (&Budget, usize, Limit)> {
        let reserve_bytes = bytes.min(self.reserve_claim_max);
        let within_share =
            [(&self.bodies, bytes, Limit::Share), (&self.reserve, reserve_bytes, Limit::Share)];
        let beyond =
            [(&self.reserve, reserve_bytes, Limit::Bound), (&self.bodies, bytes, Limit::Bound)];
        let holds_little = unsent_bytes < self.few_bytes;
        within_share.into_iter().chain(beyond.into_iter().filter(move |_| holds_little))
    }

    /// Refuses a call whose service's responses wait or pile up, or whose tenant's leave no room for one that cannot wait.
    pub fn admit(&self, call: &Call, reclaim: impl Fn(Wanted)) -> Result<(), Problem> {
        // Then the reserve has room for any response.
        if self.unsent.bytes.load(Relaxed) < self.few_bytes {
            return Ok(());
        }
        let (owners, service) = (self.unsent.owners(), &call.service);
        let unsent_bytes = owners.tenants.get(&service.tenant).copied().unwrap_or(0);
        let has_unsent = owners.services.contains_key(service);
        let has_waiting = owners.waiting.contains_key(service);
        drop(owners);
        let bytes = if call.key.is_some() { KEYED_BODY_BYTES_MAX } else { PIECE_BYTES_MAX };
        let tenant = Some(service.tenant.clone());
        let piles_up = has_unsent && !self.bodies.has_room(&tenant, unsent_bytes, Limit::Share);
        let has_room =
            |(shares, bytes, limit): (&Budget, _, _)| shares.has_room(&tenant, bytes, limit);
        if !has_waiting
            && !piles_up
            && (unsent_bytes == 0 || self.ways(bytes, unsent_bytes).any(has_room))
        {
            return Ok(());
        }
        reclaim(Wanted { tenant, bytes: unsent_bytes / 4, stalled_for: STALL_FOR_CALL });
        Err(no_room_for("responses"))
    }

    /// The tenants whose callees' answers pile up on their way to cell hosts.
    pub fn lagging_tenants(&self) -> Vec<Name> {
        if self.unsent.bytes.load(Relaxed) < self.few_bytes {
            return Vec::new();
        }
        let owners = self.unsent.owners();
        let lagging = owners.callers.iter().filter(|(_, bytes)| **bytes >= self.few_bytes);
        lagging.map(|(tenant, _)| tenant.clone()).collect()
    }

    pub fn levels(&self) -> [Level; 2] {
        [Level::of("body_bytes", &self.bodies), Level::of("waiting_response_bytes", &self.reserve)]
    }
}

/// The responses that have room.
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
    /// The part of a tenant's that is callees' answers.
    callers: HashMap<Name, usize>,
    /// Not bytes, but how many responses wait for room.
    waiting: HashMap<ServiceId, usize>,
}

struct Waiting<'a>(&'a Unsent, &'a ServiceId);

impl<'a> Waiting<'a> {
    fn new(unsent: &'a Unsent, service: &'a ServiceId) -> Waiting<'a> {
        *unsent.owners().waiting.entry(service.clone()).or_default() += 1;
        Waiting(unsent, service)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        subtract(&mut self.0.owners().waiting, self.1, 1);
    }
}

impl Unsent {
    fn owners(&self) -> MutexGuard<'_, Owners> {
        self.owners.lock().expect("a panic ends the process")
    }
}

struct Counted {
    unsent: Arc<Unsent>,
    tenant: Name,
    /// None for a callee's answer.
    service: Option<ServiceId>,
    bytes: usize,
}

impl Counted {
    /// Also says how much its tenant had before.
    fn new(
        unsent: &Arc<Unsent>,
        tenant: Name,
        service: Option<ServiceId>,
        bytes: usize,
    ) -> (Counted, usize) {
        let mut owners = unsent.owners();
        if let Some(service) = &service {
            *owners.services.entry(service.clone()).or_default() += bytes;
        } else {
            *owners.callers.entry(tenant.clone()).or_default() += bytes;
        }
        let of_tenant = owners.tenants.entry(tenant.clone()).or_default();
        let before = std::mem::replace(of_tenant, *of_tenant + bytes);
        unsent.bytes.fetch_add(bytes, Relaxed);
        (Counted { unsent: unsent.clone(), tenant, service, bytes }, before)
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let mut owners = self.unsent.owners();
        subtract(&mut owners.tenants, &self.tenant, self.bytes);
        match &self.service {
            Some(service) => subtract(&mut owners.services, service, self.bytes),
            None => subtract(&mut owners.callers, &self.tenant, self.bytes),
        }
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
    use torpor_model::MachineTime;
    use torpor_model::call::{LedgerStatus, Reply, Timing};
    use torpor_model::host_call::HostFailure;

    use super::*;
    use crate::budget::tests::take_all;

    const MIB: usize = 1 << 20;

    fn service(host: &str) -> ServiceId {
        ServiceId::from_host(&format!("{host}.d"), "d").unwrap()
    }

    fn admits(room: &Room, host: &str) -> bool {
        room.admit(&Call::new(Default::default(), service(host), Default::default()), drop).is_ok()
    }

    fn lodge(room: &Room, host: &str, bytes: usize) -> Option<Lodging> {
        match room.place(service(host), bytes) {
            Place::Held(lodging) => Some(lodging),
            Place::Anywhere | Place::Nowhere => None,
        }
    }

    fn callees_answer(bytes: usize) -> HostResult {
        let response =
            Response { status: 200, headers: Default::default(), body: vec![0; bytes].into() };
        let (generation, ledger_status, timing) = (None, LedgerStatus::Replayed, Timing::default());
        let reply = Reply {
            outcome: Outcome::Success(response),
            call: None,
            generation,
            side: None,
            ledger_status,
            timing,
        };
        Ok(HostReply::Service { reply, valid_until: MachineTime::NEVER })
    }

    /// As from many calls that started together, and whose clients are slow.
    fn burst(room: &Room, host: &str, bytes: usize) -> Vec<Lodging> {
        std::iter::from_fn(|| lodge(room, host, bytes)).collect()
    }

    #[test]
    fn a_service_whose_responses_pile_up_is_refused_while_its_tenant_still_has_room() {
        let (room, mut unread) = (Room::new(96 * MIB, 1), Vec::new());
        while admits(&room, "files.acme") {
            unread.push(lodge(&room, "files.acme", 4 * MIB).unwrap());
        }
        for host in ["orders.acme", "files.other"] {
            assert!(admits(&room, host));
            assert!(lodge(&room, host, 16 * MIB).is_some());
        }
        unread.truncate(4);
        assert!(admits(&room, "files.acme"));
        drop(unread);
        assert!(room.unsent.owners().services.is_empty());
    }

    #[test]
    fn no_requests_leave_the_largest_response_on_a_small_node_without_room() {
        let room = Room::new(48 * MIB, 1);
        let _bodies = ["acme", "b", "c"].map(|name| take_all(&room.bodies, name, 4 << 10));
        let _small = lodge(&room, "orders.acme", MIB).unwrap();
        assert!(admits(&room, "orders.acme") && lodge(&room, "orders.acme", 16 * MIB).is_some());
    }

    #[test]
    fn a_tenant_whose_answers_fill_its_room_is_refused_and_another_is_served() {
        let room = Room::new(48 * MIB, 1);
        let unread = burst(&room, "files.slow", MIB);
        assert!(!admits(&room, "orders.slow"));
        assert!(admits(&room, "files.other") && lodge(&room, "files.other", 16 * MIB).is_some());
        drop(unread);
        assert!(admits(&room, "orders.slow"));
    }

    #[tokio::test]
    async fn on_a_full_node_a_large_response_waits_and_only_its_service_is_refused() {
        let (room, files) = (Room::new(48 * MIB, 1), service("files.acme"));
        let unread = ["a.a", "b.b", "c.c"].map(|host| burst(&room, host, MIB));
        let mut waiting = Box::pin(room.await_place(&files, 8 * MIB, drop));
        assert!(futures_util::FutureExt::now_or_never(&mut waiting).is_none());
        assert!(!admits(&room, "files.acme") && admits(&room, "orders.acme"));
        drop(unread);
        assert!(matches!(waiting.await, Place::Held(_)));
        assert!(admits(&room, "files.acme"));
    }

    #[test]
    fn calls_that_were_admitted_together_all_find_room_for_their_responses() {
        let room = Room::new(48 * MIB, 1);
        assert!((0..8).all(|_| admits(&room, "files.acme")));
        let unread = [(); 8].map(|()| lodge(&room, "files.acme", 16 * MIB));
        torpor_check::expect_failure("no room is set aside for a running call", || {
            assert!(unread.iter().all(Option::is_some));
        });
    }

    #[test]
    fn callees_answers_that_a_host_has_not_taken_have_a_bound() {
        let (room, tenant) = (Room::new(48 * MIB, 1), service("a.acme").tenant);
        let answer = callees_answer(MIB);
        let carried: Vec<_> = (0..100).map(|_| room.carry(&tenant, answer.clone())).collect();
        assert!(carried[..32].iter().all(|it| *it == answer));
        assert!(
            matches!(&carried[48], Err(HostFailure::Problem(it)) if it.executed == Executed::Yes)
        );
        assert!(!admits(&room, "a.acme") && admits(&room, "a.other"));
        assert_eq!(room.lagging_tenants(), [tenant]);
        drop(carried);
        assert!(room.lagging_tenants().is_empty());
        assert!(room.levels().iter().all(|level| level.depth == 0));
    }

    #[test]
    fn a_small_response_always_has_room_and_then_its_tenant_is_refused() {
        let room = Room::new(MIB, 1);
        let _unread = [(); 32].map(|()| lodge(&room, "files.acme", PIECE_BYTES_MAX).unwrap());
        assert!(!admits(&room, "orders.acme") && admits(&room, "orders.other"));
    }
}
