//! Nothing acts after its call is given up.
//!
//! The observer notes when a failure was first reported: to the call's client, to a later request with
//! its key, to a reader of its schedule, or for a callee without a key, to any of its callers' clients.
//! An attempt at a job is given up when the next one starts.
//! From then on no write of its guest may be taken, and no outbound request written.

use std::collections::BTreeMap;
use std::fmt::Debug;

use torpor_check::history::{Call, FiringRun, Record};
use torpor_model::schedule::{ScheduleEvent, ScheduleStatus};
use torpor_model::{CallKey, Instant, OutcomeKind, ServiceId};

use crate::world::World;

/// What a guest runs for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    Call(u64),
    /// With its schedule's expression and path, and its tick.
    Firing(ServiceId, [String; 2], u64),
    /// Of a job, by the nonce of its run.
    Attempt(u64),
}

#[derive(Clone, Debug)]
pub struct Actor {
    pub purpose: Purpose,
    pub started: Instant,
    /// It gives no response before this. After one, only its own call's failure binds it.
    pub responds: Instant,
}

#[derive(Default)]
pub struct Effects {
    failed: BTreeMap<Purpose, Instant>,
    /// The latest start of a request that was told of each key's failure.
    failed_keys: BTreeMap<(ServiceId, CallKey), Instant>,
    /// By the numbers of calls.
    pub keys: BTreeMap<u64, (ServiceId, CallKey)>,
    pub callers: BTreeMap<u64, Actor>,
}

impl Purpose {
    pub fn of_firing(run: &FiringRun) -> Purpose {
        Purpose::Firing(run.service.clone(), [run.cron.clone(), run.path.clone()], run.tick_unix_ms)
    }
}

impl Effects {
    pub fn call_ended(&mut self, call: &Call) {
        if call.answer().is_some_and(|answer| answer.outcome == OutcomeKind::Failure) {
            self.failed.insert(Purpose::Call(call.id), call.end);
            if let Some(key) = self.keys.get(&call.id) {
                let start = self.failed_keys.entry(key.clone()).or_default();
                *start = call.start.max(*start);
            }
        }
    }

    pub fn schedule_read(&mut self, service: &ServiceId, status: &ScheduleStatus, now: Instant) {
        for event in &status.recent {
            if let ScheduleEvent::Fired(firing) = event
                && firing.outcome == OutcomeKind::Failure
            {
                let name = [status.schedule.cron.to_string(), status.schedule.path.clone()];
                let purpose = Purpose::Firing(service.clone(), name, firing.tick_unix_ms);
                self.failed.entry(purpose).or_insert(now);
            }
        }
    }

    pub fn give_up(&mut self, purpose: Purpose, now: Instant) {
        self.failed.entry(purpose).or_insert(now);
    }

    /// When its own call's failure was reported.
    pub fn failed_at(&self, actor: &Actor) -> Option<Instant> {
        self.failed.get(&actor.purpose).copied()
    }

    pub fn is_given_up(&self, actor: &Actor, now: Instant) -> bool {
        let by_others = || match actor.purpose {
            Purpose::Call(call) => match self.keys.get(&call) {
                // An earlier request may have been told of an earlier run, whose record has expired.
                Some(key) => self.failed_keys.get(key).is_some_and(|start| *start > actor.started),
                None => self.callers.get(&call).is_some_and(|it| self.is_given_up(it, now)),
            },
            Purpose::Firing(..) | Purpose::Attempt(_) => false,
        };
        self.failed_at(actor).is_some() || (now < actor.responds && by_others())
    }
}

impl World {
    /// The world can tell that `actor` has run.
    pub fn observe_trace_of(&mut self, actor: &Actor) {
        let Purpose::Call(call) = actor.purpose else { return };
        let own = self.history.iter_mut().rev().find_map(|record| match record {
            Record::Run(run) if run.call == call => Some(run),
            _ => None,
        });
        own.into_iter().for_each(|run| _ = run.acted.get_or_insert(self.now));
    }

    /// An effect of `actor` is applied just now.
    pub fn observe_act(&mut self, actor: &Actor, effect: impl Debug) {
        self.observe_trace_of(actor);
        if self.observer.effects.is_given_up(actor, self.now) {
            self.fail("ActedAfterFailure", format_args!("{actor:?} caused {effect:?}"));
        }
    }
}
