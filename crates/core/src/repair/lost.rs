//! Wanted code of which no copy is left. Neither a move nor a rebuild waits for it.
//!
//! Code counts as lost once every replica has said, several times in a row, that it lacks it. Each must be
//! ready, so none is still mending, compiling or fetching a copy, unless the root has given that replica up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_model::api::Membership;
use torpor_model::{Digest, Instant};

use crate::io::Io;
use crate::map::NodeId;

const DENIALS: u8 = 3;
/// Beyond it, lost code is waited for.
const COMPONENTS_MAX: usize = 1 << 16;
/// Then all of it is looked for again.
const VERDICT_LASTS: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Lost {
    denials: BTreeMap<Digest, u8>,
    /// The store wants each of these, and goes on doing so while they are not given back to it.
    set_aside: BTreeSet<Digest>,
    until: Instant,
}

/// Whether it settles the matter if those of `holders` that answer lack some code.
pub(super) fn can_judge(holders: &[NodeId], io: &Io) -> bool {
    let is_ready = |node: &&NodeId| {
        io.peers.is_linked(**node, io.now)
            && io.peers.advert(**node, io.now).is_some_and(|it| it.ready && !it.lacks_code)
    };
    let is_given_up = |node: &&NodeId| {
        let membership = io.config.map.membership(**node);
        matches!(membership, Some(Membership::Dead | Membership::Leaving))
            && !io.peers.is_present(**node, io.now)
    };
    let others = || holders.iter().filter(|node| **node != io.config.node);
    others().all(|node| is_ready(&node) || is_given_up(&node))
        && (others().any(|node| is_ready(&node)) || holders == [io.config.node])
}

impl Lost {
    pub fn len(&self) -> u64 {
        self.set_aside.len() as u64
    }

    /// The search for `component` has ended. It is `denied` if every replica said that it lacks it.
    pub fn searched(&mut self, component: Digest, denied: bool) {
        self.set_aside.remove(&component);
        let denials = self.denials.remove(&component).unwrap_or(0);
        if denied && self.denials.len() < COMPONENTS_MAX {
            self.denials.insert(component, DENIALS.min(denials + 1));
        }
    }

    /// For a component that the store wants. Returns whether it is lost.
    pub fn set_aside(&mut self, component: Digest, now: Instant) -> bool {
        let is_lost = self.denials.get(&component) == Some(&DENIALS);
        if is_lost {
            if self.set_aside.is_empty() {
                self.until = now + VERDICT_LASTS;
            }
            self.set_aside.insert(component);
        }
        is_lost
    }

    pub fn tick(&mut self, now: Instant) {
        if !self.set_aside.is_empty() && now >= self.until {
            *self = Lost::default();
        }
    }
}
