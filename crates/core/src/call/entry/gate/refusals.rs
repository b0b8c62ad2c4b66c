//! Estimates how many of a tenant's calls are served, while the cluster keeps refusing others.
//!
//! A call that the gate, a ledger or a queue refuses has cost several times as much as one that the edge refuses.
//! So such a tenant gets a rate at the [`Door`], a little above what is served.
//!
//! That only anticipates answers. It holds back no service that was not refused lately, and no key while the
//! tenant's refusals are all recorded.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use torpor_model::call::{LedgerStatus, Reply};
use torpor_model::{Code, Instant, Name, Outcome, ServiceId};

use super::door::{Door, Pace};
use super::rate::{self, Rate};
use crate::config::TICK;

/// A refusal is forgotten after this long.
pub(super) const MEMORY: Duration = Duration::from_secs(1);
/// Fewer may be a burst, or calls with no time to wait.
pub(super) const REFUSALS_MIN: u32 = 32;
/// No tenant gets a rate in a tick with fewer refusals in all. Those cost little, and a rate does harm too:
/// it cannot tell a service's cheap calls from its dear ones, as a host can.
pub(super) const ONSET_REFUSALS: u32 = 100;
/// The refusals of any more are not anticipated.
pub(super) const SERVICES_MAX: usize = 8192;
/// Chance moves a count by about its square root. A rate with less room than this many of those would sink by itself.
const HEADROOM: f64 = 1.8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::call) enum Fate {
    /// Any answer but those below, so a replay too.
    Served,
    Refused,
    /// The call had a key, and not even its refusal could be recorded.
    Undecided,
}

impl Fate {
    pub fn unrecorded(is_keyed: bool) -> Fate {
        if is_keyed { Fate::Undecided } else { Fate::Refused }
    }

    pub fn of(reply: &Reply) -> Fate {
        let is_refused =
            matches!(&reply.outcome, Outcome::Problem(it) if it.code == Code::Overloaded);
        match (is_refused, reply.ledger_status) {
            (false, _)
            | (true, LedgerStatus::Replayed | LedgerStatus::Streaming | LedgerStatus::Announced) => {
                Fate::Served
            }
            (true, LedgerStatus::Unkeyed | LedgerStatus::Recorded) => Fate::Refused,
            (true, LedgerStatus::Undecided) => Fate::Undecided,
        }
    }
}

#[derive(Default)]
pub(in crate::call) struct Refusals {
    /// Those that have a service which was refused lately.
    tenants: BTreeMap<Name, Tenant>,
    pub(super) services: usize,
    /// The last door had a tenant.
    is_closed: bool,
}

#[derive(Default)]
struct Tenant {
    /// When each was last refused.
    services: BTreeMap<Name, Instant>,
    holds_keys: bool,
    refusals: u32,
    round: Round,
    /// Calls a second, of those services.
    served: Option<f64>,
    rate: Option<Rate>,
    used_until: Arc<AtomicU64>,
}

#[derive(Default)]
struct Round {
    opened: Instant,
    served: u32,
    refused: u32,
}

impl Refusals {
    /// Takes the answer to a client's call.
    pub fn observe(&mut self, ServiceId { tenant, service }: &ServiceId, fate: Fate, now: Instant) {
        let known = self.tenants.get_mut(tenant).filter(|it| it.services.contains_key(service));
        let tenant = match (known, fate) {
            (Some(tenant), Fate::Served) => return tenant.round.served += 1,
            (Some(tenant), _) => tenant,
            (None, _) if fate == Fate::Served || self.services >= SERVICES_MAX => return,
            (None, _) => {
                self.services += 1;
                let round = Round { opened: now, ..Round::default() };
                self.tenants
                    .entry(tenant.clone())
                    .or_insert_with(|| Tenant { round, ..Tenant::default() })
            }
        };
        tenant.services.insert(service.clone(), now);
        tenant.round.refused += 1;
        tenant.holds_keys |= fate == Fate::Undecided;
    }

    /// Returns the next door, unless it stays open.
    pub fn tick(&mut self, now: Instant) -> Option<Door> {
        let is_flood =
            self.tenants.values().map(|it| it.round.refused).sum::<u32>() >= ONSET_REFUSALS;
        self.tenants.retain(|_, tenant| {
            tenant.steer(is_flood, now);
            tenant.services.retain(|_, refused_at| now - *refused_at < MEMORY);
            !tenant.services.is_empty()
        });
        self.services = self.tenants.values().map(|it| it.services.len()).sum();
        let paces = self.tenants.iter().filter_map(|(name, it)| Some((name.clone(), it.pace()?)));
        let door = Door { tenants: paces.collect(), valid_until: now + MEMORY };
        let was_closed = std::mem::replace(&mut self.is_closed, !door.tenants.is_empty());
        (was_closed || self.is_closed).then_some(door)
    }
}

impl Tenant {
    fn steer(&mut self, is_flood: bool, now: Instant) {
        let Round { opened, served: calls, refused } = self.round;
        let span = now - opened;
        if span < TICK / 4 {
            return;
        }
        self.round = Round { opened: now, ..Round::default() };
        self.refusals = self.refusals.saturating_add(refused);
        // A stall, or guests that have all yet to end, says nothing of the capacity.
        if calls > 0 && span < 2 * TICK {
            let first = f64::from(calls) / span.as_secs_f64();
            self.served = Some(rate::average(self.served.unwrap_or(first), calls, span));
        }
        let served = self.served.unwrap_or_default();
        if is_flood && self.refusals >= REFUSALS_MIN {
            self.rate.get_or_insert(Rate::new(served, now));
        }
        match &mut self.rate {
            Some(rate) if refused > 0 => rate.cut_to(served + HEADROOM * served.sqrt(), now),
            Some(rate) => rate.grow(served, 1.0, span, now),
            None => {}
        }
    }

    fn pace(&self) -> Option<Pace> {
        Some(Pace {
            interval: Duration::from_secs(1).div_f64(self.rate.as_ref()?.per_second),
            services: self.services.keys().cloned().collect(),
            holds_keys: self.holds_keys,
            used_until: self.used_until.clone(),
        })
    }
}
