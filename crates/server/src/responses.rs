//! Room for a guest's response, from when the core lets go of it until its client, or its caller's host, has taken it.
//!
//! Its size is known only once its guest has run, and then a refusal would come too late. So there is a
//! reserve that no request can take, and a call is refused if its response is likely to find no room.
//! A tenant that holds little is refused only the calls of services that have given such a response.

use std::hash::Hash;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use foldhash::HashMap;
use torpor_fair::{Budget, Limit, Permit, Tenant};
use torpor_model::call::{Call, Response};
use torpor_model::host_call::{HostReply, HostResult};
use torpor_model::limits::{BODY_BYTES_MAX, KEYED_BODY_BYTES_MAX};
use torpor_model::{Executed, Name, Outcome, Problem, ServiceId};

use crate::budget::{no_room_for, tie};
use crate::metrics::Level;

/// A transfer that has not moved for this long gives way to its own tenant's responses, and to its calls.
const STALL_FOR_RESPONSE: Duration = Duration::from_millis(250);
const STALL_FOR_CALL: Duration = Duration::from_secs(2);
/// Unsent responses are few while they hold less than this part of the room.
const FEW_PARTS: usize = 32;
/// A body up to this size needs no room. Its call's seat covers it, or its connection.
pub(crate) const UNCOUNTED_BYTES_MAX: usize = 2 << 10;
/// A service's largest response is remembered if it has more than this, for so many services.
const LARGE_BYTES: usize = 64 << 10;
const LARGE_SERVICES_MAX: usize = 4096;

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
    /// The response is lost.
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

    /// Holds a callee's answer to its room. One that finds none is lost, as an outbound one would be.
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
        Place::Nowhere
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

    /// Refuses a call whose service's responses pile up, or whose own is likely to find no room.
    pub fn admit(&self, call: &Call, reclaim: impl Fn(Wanted)) -> Result<(), Problem> {
        // Then the reserve has room for any response.
        if self.unsent.bytes.load(Relaxed) < self.few_bytes {
            return Ok(());
        }
        let (owners, service) = (self.unsent.owners(), &call.service);
        let unsent_bytes = owners.tenants.get(&service.tenant).copied().unwrap_or(0);
        let has_unsent = owners.services.contains_key(service);
        let largest = owners.largest.get(service).copied().unwrap_or(0);
        drop(owners);
        let bytes_max = if call.key.is_some() { KEYED_BODY_BYTES_MAX } else { BODY_BYTES_MAX };
        let bytes = if unsent_bytes < self.few_bytes { largest.min(bytes_max) } else { bytes_max };
        let tenant = Some(service.tenant.clone());
        let piles_up = has_unsent && !self.bodies.has_room(&tenant, unsent_bytes, Limit::Share);
        let has_room =
            |(shares, bytes, limit): (&Budget, _, _)| shares.has_room(&tenant, bytes, limit);
        if !piles_up && (bytes == 0 || self.ways(bytes, unsent_bytes).any(has_room)) {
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
    /// Of any one response so far. All are forgotten once there are too many.
    largest: HashMap<ServiceId, usize>,
}

impl Owners {
    fn remember(&mut self, service: &ServiceId, bytes: usize) {
        if bytes > self.largest.get(service).copied().unwrap_or(LARGE_BYTES) {
            if self.largest.len() >= LARGE_SERVICES_MAX {
                self.largest.clear();
            }
            self.largest.insert(service.clone(), bytes);
        }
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
            owners.remember(service, bytes);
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
    use torpor_model::Instant;
    use torpor_model::call::{Reply, Standing, Timing};
    use torpor_model::host_call::HostFailure;

    use super::*;
    use crate::budget::tests::take_all;

    const MIB: usize = 1 << 20;

    fn service(host: &str) -> ServiceId {
        ServiceId::from_host(&format!("{host}.d"), "d").unwrap()
    }

    fn admits(room: &Room, host: &str) -> bool {
        let (key, timeout, doubt, request) = Default::default();
        room.admit(&Call { service: service(host), key, timeout, doubt, request }, drop).is_ok()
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
        let (generation, standing, timing) = (None, Standing::Replayed, Timing::default());
        let reply = Reply { outcome: Outcome::Success(response), generation, standing, timing };
        Ok(HostReply::Service { reply, valid_until: Instant::NEVER })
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

    #[test]
    fn on_a_full_node_only_services_with_large_responses_are_refused() {
        let room = Room::new(48 * MIB, 1);
        lodge(&room, "files.acme", 8 * MIB).unwrap();
        let unread = ["a.a", "b.b", "c.c"].map(|host| burst(&room, host, MIB));
        assert!(!admits(&room, "files.acme") && admits(&room, "orders.acme"));
        drop(unread);
        assert!(admits(&room, "files.acme"));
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
    fn known_issue_calls_that_started_together_answer_with_more_than_there_is_room_for() {
        let room = Room::new(48 * MIB, 1);
        let admitted = (0..8).filter(|_| admits(&room, "files.acme")).count();
        let placed: Vec<_> = (0..admitted).map(|_| lodge(&room, "files.acme", 16 * MIB)).collect();
        torpor_check::expect_failure("the last responses are lost", || {
            assert!(placed.iter().all(Option::is_some));
        });
    }

    #[test]
    fn known_issue_callees_answer_with_more_than_there_is_room_for_while_a_host_is_stalled() {
        let (room, answer) = (Room::new(48 * MIB, 1), callees_answer(16 * MIB));
        let admitted = (0..8).filter(|_| admits(&room, "a.acme")).count();
        let tenant = service("a.acme").tenant;
        let untaken: Vec<_> = (0..admitted).map(|_| room.carry(&tenant, answer.clone())).collect();
        assert!(untaken[0].is_ok());
        torpor_check::expect_failure("the last answers are lost", || {
            assert!(untaken.iter().all(Result::is_ok));
        });
    }
}
