//! The leader's timing of open claims, of keys, and of ticks and attempts that an earlier leader claimed.
//!
//! Nothing is read from disk. A key's claim that this table does not know to be alive is closed when
//! somebody next asks about the key, and until then nobody can tell. A claim that is dead stays so.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_model::Instant;
use torpor_state::map::NodeId;
use torpor_state::schedules::Place;
use torpor_state::{Begin, Command, Finish, Token};

use crate::config::{LEASE, max_elapsed};
use crate::io::Io;
use crate::shard::lease::Claim;
use crate::wire::{Op, RpcMessage};

/// Holds only claims renewed within one lease, so the holders' own bounds bound it.
pub(super) struct Claims {
    /// Claims from earlier terms get one lease to find their new leader.
    /// None once that is over.
    inherited_until: Option<Instant>,
    ends: BTreeMap<Claim, Instant>,
    /// Of the claims and results that take long to get here.
    fences: BTreeMap<Token, Instant>,
    /// The nodes with a duplicate that waits for a claim which is alive.
    watchers: BTreeMap<Token, BTreeSet<NodeId>>,
}

impl Claims {
    pub fn new(now: Instant) -> Claims {
        let (ends, fences, watchers) = Default::default();
        Claims { inherited_until: Some(now + max_elapsed(LEASE)), ends, fences, watchers }
    }

    pub fn is_alive(&self, claim: Claim) -> bool {
        self.inherited_until.is_some() || self.ends.contains_key(&claim)
    }

    /// Whether any would end, if a [clear round](super::expiry) began now.
    pub fn awaits_round(&self, now: Instant) -> bool {
        self.inherited_until.iter().chain(self.ends.values()).any(|ends| *ends <= now)
    }

    /// A clear round `began` then.
    pub fn expire(&mut self, began: Instant) {
        self.inherited_until.take_if(|until| *until <= began);
        self.ends.retain(|_, ends| began < *ends);
    }

    /// The ticks whose claims are alive, or none while any may be.
    pub fn live_ticks(&self) -> Option<BTreeSet<Place>> {
        let place = |claim| if let Claim::Tick(place) = claim { Some(place) } else { None };
        Some(self.inherited()?.filter_map(place).collect())
    }

    /// The same for attempts.
    pub fn live_attempts(&self) -> Option<BTreeSet<Token>> {
        let token = |claim| if let Claim::Job(token) = claim { Some(token) } else { None };
        Some(self.inherited()?.filter_map(token).collect())
    }

    /// The claims of earlier leaders that are alive. Keys come before them.
    fn inherited(&self) -> Option<impl Iterator<Item = Claim>> {
        let all = self.ends.range(Claim::Tick(Place::default())..);
        self.inherited_until.is_none().then(|| all.map(|(claim, _)| *claim))
    }

    pub fn open(&mut self, claim: Claim, now: Instant) {
        self.ends.insert(claim, now + max_elapsed(LEASE));
    }

    /// Returns whether the claim was still alive.
    pub fn renew(&mut self, claim: Claim, now: Instant) -> bool {
        let is_alive = self.is_alive(claim);
        if is_alive {
            self.open(claim, now);
        }
        is_alive
    }

    pub fn refence(&mut self, token: Token, valid_until: Instant) {
        self.fences.insert(token, valid_until);
    }

    /// Gives a claim or a result the latest fence that has overtaken it.
    pub fn update_fence(&self, op: &mut Op) {
        if let Op::Command(
            Command::Begin(Begin { token, .. }) | Command::Finish(Finish { token, .. }),
            _,
        ) = op
            && let Some(later) = self.fences.get(token)
            && let Some(own) = op.fence()
        {
            *own = (*own).max(*later);
        }
    }

    pub fn close(&mut self, claim: Claim) {
        self.ends.remove(&claim);
    }

    pub fn watch(&mut self, token: Token, node: NodeId) {
        self.watchers.entry(token).or_default().insert(node);
    }

    /// The claim has an outcome, or is gone.
    pub fn tell_watchers(&mut self, token: Token, io: &mut Io) {
        let watchers = self.watchers.remove(&token).unwrap_or_default();
        watchers.into_iter().for_each(|node| io.send(node, RpcMessage::ClaimEnded(token)));
    }

    pub fn postpone(&mut self, by: Duration) {
        self.inherited_until.iter_mut().for_each(|until| *until = *until + by);
        self.ends.values_mut().for_each(|ends| *ends = *ends + by);
    }

    pub fn tick(&mut self, now: Instant) {
        let is_inherited = self.inherited_until.is_some();
        self.watchers
            .retain(|token, _| is_inherited || self.ends.contains_key(&Claim::Key(*token)));
        self.fences.retain(|_, ends| now < *ends);
    }
}
