//! A rejected change leaves no receipt in the log. A repeat of it must still not take effect, for as long as one can come.
//!
//! A rejection that finds no room leaves only a *floor* for its tenant and its sender. So no change waits for room here.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::{Code, Instant, Name, Problem};
use torpor_state::{Command, Incarnation};

use super::requests::{Rejection, Requester};
use crate::shares::Shared;
use crate::wire::{Op, RpcId};

#[derive(Default)]
pub(super) struct Rejections {
    bound: usize,
    kept: Shared<Requester, Rejection>,
    /// The latest RPC whose rejection was not kept, and until when a repeat can come.
    floors: BTreeMap<(Name, Incarnation), (RpcId, Instant)>,
}

impl Rejections {
    pub fn new(bound: usize) -> Rejections {
        Rejections { bound, ..Rejections::default() }
    }

    pub fn len(&self) -> usize {
        self.kept.len() + self.floors.len()
    }

    pub fn insert(&mut self, requester: Requester, until: Instant, rejection: Rejection) {
        if self.kept.has_room(&rejection.tenant, self.bound) {
            self.kept.insert(requester, until, rejection);
        } else {
            let (sender, floor) = ((rejection.tenant, requester.incarnation), requester.rpc);
            let earlier = self.floors.get(&sender).map_or(floor, |(earlier, _)| *earlier);
            self.floors.insert(sender, (floor.max(earlier), until));
        }
    }

    /// The answer, if this may be the repeat of a change that was rejected.
    pub fn of_repeat(&self, requester: Requester, op: &Op) -> Option<Problem> {
        let Op::Command(Command::Change(change), _) = op else { return None };
        if let Some(rejection) = self.kept.get(requester) {
            return Some(rejection.problem.clone());
        }
        let (floor, _) =
            self.floors.get(&(change.service.tenant.clone(), requester.incarnation))?;
        let detail =
            "so many of the tenant's changes were rejected that this one may be among them";
        (requester.rpc <= *floor).then(|| Code::OutcomeUnavailable.because(detail))
    }

    pub fn postpone(&mut self, by: Duration) {
        self.kept.postpone(by);
        self.floors.values_mut().for_each(|(_, until)| *until = *until + by);
    }

    pub fn tick(&mut self, now: Instant) {
        while self.kept.pop_due(now).is_some() {}
        self.floors.retain(|_, (_, until)| now < *until);
    }
}
