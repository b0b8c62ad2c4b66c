//! What a recovery may have lost, and the checks that it lost nothing else.
//!
//! Only the groups that a confirmed plan marked are excused. A service with its data, a tenant's tokens
//! and a key each lie where their own hash says, so a key can outlive the generation that it ran on.

use std::collections::{BTreeMap, BTreeSet};

use torpor_check::Rule;
use torpor_check::history::{self, Change as Changed, ChangeResult, Record};
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::api::Change;
use torpor_model::recovery::RecoveryPlan;
use torpor_model::{CallKey, Code, Generation, Instant, ServiceId};
use torpor_state::map::Hash;

use super::backup::stored_values;
use super::recovery::tally;
use crate::Scenario;
use crate::dice::ms;
use crate::world::{Script, World, failure};

/// What a recovery has made of the history.
pub struct Break {
    at: Instant,
    /// For each service: the last generation that it kept, and the first that it got afterwards.
    pub gaps: BTreeMap<ServiceId, (Generation, Generation)>,
    /// The calls that old replicas took, by number.
    pub stranded: BTreeMap<u64, (ServiceId, CallKey)>,
    /// From when each service that was not spared has data that is known again.
    emptied: BTreeMap<ServiceId, Instant>,
    /// For each of those, a time by which all writes that were confirmed are known to be kept.
    kept_until: BTreeMap<ServiceId, Instant>,
    /// The services, and the keys used before, whose shards may lose nothing.
    spared: BTreeSet<ServiceId>,
    spared_keys: BTreeSet<(ServiceId, CallKey)>,
}

/// Checks what is left against the plans, and then gives each service a known state to go on from.
pub fn take_stock(
    world: &mut World,
    before: BTreeMap<ServiceId, Generation>,
    plans: &[RecoveryPlan],
) -> Script<Break> {
    let lossy = plans.iter().flat_map(|plan| &plan.groups).filter(|group| group.may_lose);
    let lossy: BTreeSet<_> = lossy.map(|it| it.group).collect();
    let may_lose =
        |hash| world.observer.lineage.of(hash).any(|(group, _)| lossy.contains(&group.number()));
    world.clients.forget(may_lose);
    let spared = world.clients.services.iter().filter(|it| !may_lose(Hash::of_service(it)));
    let mut gap = Break {
        at: world.now,
        gaps: BTreeMap::new(),
        stranded: BTreeMap::new(),
        emptied: BTreeMap::new(),
        kept_until: BTreeMap::new(),
        spared: spared.cloned().collect(),
        spared_keys: world.clients.keys.keys().cloned().collect(),
    };
    world.lift_quotas()?;
    for service in world.clients.services.clone() {
        let acknowledged = before.get(&service).copied().unwrap_or_default();
        let request = ControlRequest::History { service: service.clone(), after: None, limit: 1 };
        let kept = match world.ask(None, &request)? {
            Ok(ControlReply::History(page)) => page.items[0].generation,
            _ => Generation(0),
        };
        let is_spared = gap.spared.contains(&service);
        if !is_spared {
            gap.kept_until.insert(service.clone(), kept_until(world, &service));
        }
        if kept < acknowledged {
            tally(world, "services that lost changes");
            if is_spared {
                let detail = format_args!("{service}, despite {plans:?}");
                return Err(failure("LostGeneration", detail));
            }
        }
        world.clients.acknowledged.remove(&service);
        world.deploy(&service, None)?;
        let first = world.clients.acknowledged[&service];
        if first <= acknowledged {
            return Err(failure("GenerationReused", format_args!("{service} got {first} again")));
        }
        gap.gaps.insert(service.clone(), (kept, first));
        world.clients.resumed_at.insert(service.clone(), first);
        // Its key-value data is then known again. Only one scenario goes on to read what was spared.
        if !is_spared || world.plan.scenario != Scenario::Recover {
            let delete = world.keyed_change(service.clone(), Change::Delete);
            world.ask(None, &delete)?.map_err(|problem| failure("NoProgress", problem))?;
            gap.emptied.insert(service.clone(), world.now);
            world.deploy(&service, None)?;
        }
    }
    Ok(gap)
}

/// A shard goes back to one moment. So if it has a value, it has all that was confirmed before that was sent.
fn kept_until(world: &World, service: &ServiceId) -> Instant {
    let sent = world.values_before_loss(service).into_iter().filter(|((key, value), _)| {
        stored_values(world, service, &[key]).is_some_and(|it| it[0].as_ref() == Some(value))
    });
    sent.map(|(_, start)| start).max().unwrap_or_default()
}

impl Break {
    /// Asks for every token, outcome and value that is not excused, and sends each spared key again.
    pub fn audit_spared(&self, world: &mut World) -> Script {
        (0..world.audit_tokens()?).for_each(|_| tally(world, "tokens checked"));
        world.audit_keys(usize::MAX)?;
        for draft in world.clients.keyed.clone() {
            if self.has_spared(&draft.service, draft.key.as_ref()) {
                tally(world, "spared keys sent again");
                let entry = world.any_entry().expect("a node is up");
                world.call(entry, draft, Box::new(|_, _| {}));
                world.run_for(ms(1));
            }
        }
        world.wait_for_answers()?;
        self.spared.iter().try_for_each(|service| {
            tally(world, "spared services read");
            world.audit_data(service)
        })
    }

    fn has_spared(&self, service: &ServiceId, key: Option<&CallKey>) -> bool {
        key.is_some_and(|key| self.spared_keys.contains(&(service.clone(), key.clone())))
    }

    /// A spared key ends as `lease_lost` after all, if a shard has lost a write of its guest or of a callee.
    fn tells_of_lost_writes(&self, record: &Record, world: &World) -> bool {
        let (service, key, start, answer) = match record {
            Record::Call(it) => (&it.service, it.key.as_ref(), it.start, it.answer()),
            Record::Lookup(it) => (&it.service, Some(&it.key), it.start, Some(&it.answer)),
            _ => return false,
        };
        let is_gone = |(service, done)| self.kept_until.get(&service).is_some_and(|it| done >= *it);
        start >= self.at
            && answer.is_some_and(|it| it.code == Some(Code::LeaseLost))
            && key.is_some_and(|key| world.last_writes(service, key).into_iter().any(is_gone))
    }

    /// Judges the spared keys, and leaves the rest of what is not excused for the end of the run.
    pub fn cut_out(self, world: &mut World) {
        world.close_data_use();
        world.check_stranded_data();
        let of_spared_key = |record: &Record| match record {
            Record::Call(it) if self.has_spared(&it.service, it.key.as_ref()) => Some(it.id),
            _ => None,
        };
        let spared_calls: BTreeSet<u64> = world.history.iter().filter_map(of_spared_key).collect();
        let is_of_spared_key = |record: &Record| match record {
            Record::Call(it) => spared_calls.contains(&it.id),
            Record::Run(it) => spared_calls.contains(&it.call),
            Record::Lookup(it) => self.has_spared(&it.service, Some(&it.key)),
            _ => false,
        };
        // Their generations may be lost, so only the rules about keys apply here.
        let keyed = world.history.iter().filter(|it| is_of_spared_key(it));
        let keyed: Vec<_> =
            keyed.filter(|it| !self.tells_of_lost_writes(it, world)).cloned().collect();
        for violation in torpor_check::check(&keyed, &world.rules()).examples {
            if [Rule::TwoOutcomes, Rule::RanTwice, Rule::KeyConfused].contains(&violation.rule) {
                world.add_failure(failure(&format!("{:?}", violation.rule), violation));
            }
        }

        let is_lost = |service: &ServiceId, generation: Generation| {
            self.gaps
                .get(service)
                .is_some_and(|(kept, first)| *kept < generation && generation < *first)
        };
        let counts = |service, start| start > self.at || self.spared.contains(service);
        let back_at = world.observer.stranded_since;
        let counted = world.history.iter().filter(|record| match record {
            Record::Call(history::Call { service, .. })
            | Record::Run(history::Run { service, .. })
            | Record::Lookup(history::Lookup { service, .. })
                if is_of_spared_key(record) =>
            {
                self.spared.contains(service) && !self.tells_of_lost_writes(record, world)
            }
            Record::Change(Changed { service, result: ChangeResult::Acknowledged(it), .. }) => {
                !is_lost(service, *it)
            }
            Record::Change(_) | Record::Fault(_) => true,
            // No tick may fire again in the recovered cluster.
            Record::FiringRun(it) => {
                back_at.is_none_or(|at| it.start < at) || it.generation >= self.gaps[&it.service].1
            }
            Record::Call(it) => it.start > self.at && !self.stranded.contains_key(&it.id),
            Record::Lookup(it) => {
                it.start > self.at && !self.stranded.values().any(|(_, key)| *key == it.key)
            }
            Record::Run(it) => it.start > self.at && !self.stranded.contains_key(&it.call),
            Record::Read(it) => counts(&it.service, it.start),
            Record::ScheduleRead(it) => counts(&it.service, it.start),
            Record::Access(it) => {
                // The tenant that comes and goes has new services afterwards.
                let known_from = self.emptied.get(&it.service).unwrap_or(&self.at);
                self.spared.contains(&it.service) || it.start > *known_from
            }
        });
        world.history = counted.cloned().collect();
    }
}
