//! Keys that expire, and what their owner sees of them by reads, listings and conditions.
//!
//! Each is set once with a time to live. Some are then set again, without one.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_core::control::{ControlReply, ControlRequest, TenantReply, TenantRequest};
use torpor_model::key_value::{
    Batch, BatchResult, Condition, Expiry, KeyValueCall, KeyValueOp, KeyValueReply, Listing, Write,
};
use torpor_model::tenant::TenantState;
use torpor_model::{Instant, ServiceId};
use torpor_state::Access;

use super::data::STORE;
use crate::dice::{ms, secs};
use crate::rare::Rare;
use crate::scenarios::backup::stored_values;
use crate::world::{Script, Then, World, failure};

const PREFIX: &str = "expiring/";
const BRIEF: &str = "brief";
const LASTING: &str = "lasting";
const TTL_MAX: Duration = secs(3);
const LATE_MAX: Duration = secs(1);
const REMOVED_WITHIN: Duration = secs(4);

#[derive(Default)]
pub struct ExpiringKeys {
    keys: BTreeMap<(ServiceId, String), Life>,
    /// There is a second after a recovery, which may have lost any write.
    workloads: u32,
}

/// Of a key whose first write was confirmed.
#[derive(Debug)]
struct Life {
    ttl: Duration,
    sent: Instant,
    confirmed: Instant,
    /// When its second write was.
    lasting: Option<Instant>,
    sights: Vec<Sight>,
}

/// By an operation that began after the key was confirmed.
#[derive(Debug)]
struct Sight {
    start: Instant,
    end: Instant,
    /// None if the key was absent.
    is_brief: Option<bool>,
}

impl World {
    pub(super) fn plan_expiry(&mut self, end: Instant) {
        self.clients.expiring.workloads += 1;
        if self.dice.percent(40) {
            self.recur(ms(300), end, World::set_expiring_key);
        }
    }

    fn set_expiring_key(&mut self) {
        let (service, key) = (self.any_service(), format!("{PREFIX}{}", self.next_id()));
        let (ttl_ms, sent) = (self.dice.scale(ms(20), TTL_MAX).as_millis() as u64, self.now);
        let writes = vec![(key.clone(), Write::Set(BRIEF.into(), Expiry::AfterMs(ttl_ms)))];
        let name = (service.clone(), key);
        let then = move |world: &mut World, _| {
            let (ttl, confirmed) = (ms(ttl_ms), world.now);
            let life = Life { ttl, sent, confirmed, lasting: None, sights: Vec::new() };
            world.clients.expiring.keys.insert(name.clone(), life);
            for _ in 0..world.dice.number(0..=4) {
                let (name, pause) = (name.clone(), world.dice.between(ms(0), 2 * ttl + secs(2)));
                world.after(pause, move |world| world.use_expiring_key(name));
            }
        };
        let set = KeyValueOp::Batch(Batch { conditions: Vec::new(), writes });
        self.ask_store(service, set, Box::new(then));
    }

    fn use_expiring_key(&mut self, (service, key): (ServiceId, String)) {
        let is = |value: &'static str| (key.clone(), Condition::Equals(value.into()));
        let listing = Listing { prefix: PREFIX.into(), has_values: true, ..Listing::all() };
        let op = self.dice.pick(&[
            KeyValueOp::Get(vec![key.clone()]),
            KeyValueOp::List(listing),
            KeyValueOp::Batch(Batch { conditions: vec![is(BRIEF), is(LASTING)], writes: vec![] }),
            KeyValueOp::Set(vec![(key.clone(), LASTING.into())]),
        ]);
        let (start, asked) = (self.now, service.clone());
        let then = move |world: &mut World, reply| {
            let end = world.now;
            for ((_, name), life) in
                world.clients.expiring.keys.iter_mut().filter(|it| it.0.0 == service)
            {
                let is_brief = match &reply {
                    KeyValueReply::Listed { items, .. } if life.confirmed <= start => {
                        items.iter().find(|it| it.key == *name).map(|it| it.value == BRIEF)
                    }
                    _ if *name != key => continue,
                    KeyValueReply::Values(values) => values[0].as_ref().map(|it| it == BRIEF),
                    KeyValueReply::Batch(BatchResult::Failed(failed)) => {
                        (failed.len() == 1).then(|| failed[0] == 1)
                    }
                    _ => {
                        life.lasting.get_or_insert(end);
                        continue;
                    }
                };
                life.sights.push(Sight { start, end, is_brief });
            }
        };
        self.ask_store(asked, op, Box::new(then));
    }

    /// `then` gets only a reply.
    fn ask_store(&mut self, service: ServiceId, op: KeyValueOp, then: Then<KeyValueReply>) {
        let Some(entry) = self.workload_entry().filter(|_| !self.winding_down) else { return };
        let look_up = ControlRequest::Service { service: service.clone() };
        let ask = move |world: &mut World, found| {
            let Ok(ControlReply::Generation(record)) = found else { return };
            let (is_read, call) = (op.is_read(), KeyValueCall { store: STORE.into(), op });
            let access = Access { service, generation: record.generation, call };
            let request = match is_read {
                true => ControlRequest::ReadKeys(access),
                false => ControlRequest::WriteKeys { access, quota_bytes: 1 << 30, key: None },
            };
            let end = |world: &mut World, result| {
                if let Ok(ControlReply::KeyValue(reply)) = result {
                    then(world, reply);
                }
            };
            if !world.winding_down && world.up_nodes().contains(&entry) {
                world.control(entry, request, Box::new(end));
            }
        };
        self.control(entry, look_up, Box::new(ask));
    }

    pub fn audit_expiry(&mut self) -> Script {
        let ExpiringKeys { keys, workloads } = std::mem::take(&mut self.clients.expiring);
        let Some(last) = keys.values().map(|it| it.confirmed + it.ttl).max() else { return Ok(()) };
        for ((service, key), life) in keys.iter().filter(|_| workloads == 1) {
            if let Some(rule) = life.broken(self, self.may_be_erased(service)) {
                return Err(failure(rule, format_args!("{key} of {service} had {life:?}")));
            }
        }
        if keys.values().flat_map(|it| &it.sights).any(|it| it.is_brief.is_none()) {
            self.reach(Rare::KeyExpired);
        }
        if self.has_a_clock_jumped() {
            return Ok(());
        }
        self.run_for((last.max(self.now) + REMOVED_WITHIN) - self.now);
        keys.keys().try_for_each(|(service, key)| self.audit_removal(service, key))
    }

    /// It looks at the rows, as a read would have the key removed.
    fn audit_removal(&mut self, service: &ServiceId, key: &str) -> Script {
        let stored = stored_values(self, service, &[key]).and_then(|mut it| it.remove(0));
        if stored.is_none_or(|value| value != BRIEF) {
            return Ok(());
        }
        let status = TenantRequest::Status { tenant: service.tenant.clone() };
        match self.ask(None, &ControlRequest::Tenant(status))? {
            Ok(ControlReply::Tenant(TenantReply::Status(it)))
                if it.state != TenantState::Active =>
            {
                Ok(())
            }
            _ => Err(failure("ExpiredKeyKept", format_args!("{service} still stores {key}"))),
        }
    }
}

impl Life {
    fn broken(&self, world: &World, may_be_erased: bool) -> Option<&'static str> {
        let absent = || self.sights.iter().filter(|it| it.is_brief.is_none());
        let brief = || self.sights.iter().filter(|it| it.is_brief == Some(true));
        let is_early = |it: &Sight| world.has_ended_early(self.sent, self.ttl, it.end);
        let is_late = |it: &Sight| it.start > self.confirmed + self.ttl + LATE_MAX;
        let is_lost = |it: &Sight| self.lasting.is_some_and(|at| at < it.start);
        let rules = [
            ("KeyExpiredEarly", !may_be_erased && absent().any(is_early)),
            ("KeyExpiredLate", !world.has_a_clock_jumped() && brief().any(is_late)),
            ("LastingKeyExpired", !may_be_erased && absent().any(is_lost)),
            ("ExpiredKeyCameBack", absent().any(|gone| brief().any(|it| gone.end < it.start))),
        ];
        rules.into_iter().find_map(|(rule, is_broken)| is_broken.then_some(rule))
    }
}
