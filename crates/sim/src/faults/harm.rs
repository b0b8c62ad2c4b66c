//! Faults that destroy data, kept within what Torpor promises to survive.
//!
//! A node counts as harmed from the loss of its disk until it is ready and scrubbed again, and for as
//! long as any of its code is spoiled. The harmed are never a quorum of any group, and at most one of them
//! is unaware of its loss.

use std::time::Duration;

use torpor_core::code::repair::CodeEvent;
use torpor_core::control::ControlRequest;
use torpor_core::event::Event;
use torpor_model::api::Membership;
use torpor_state::map::{GroupId, NodeId};

use super::{Fault, Faults};
use crate::dice::{ms, secs};
use crate::disk::{Contents, File};
use crate::rare::Rare;
use crate::trace::trace;
use crate::world::World;

/// How often a victim is asked whether it is ready.
const WATCH: Duration = ms(20);

impl Faults {
    /// Whether the node's store has a reason not to be intact.
    pub fn has_harmed(&self, node: NodeId) -> bool {
        self.victims.contains_key(&node)
    }
}

impl World {
    fn may_harm(&self, victim: NodeId) -> bool {
        let harmed = |node: &&NodeId| {
            let spoiled = !self.machines[**node].disk.contents().code.spoiled.is_empty();
            **node == victim || spoiled || self.faults.has_harmed(**node)
        };
        // Any nodes may come to share a group, and the smallest that it can have.
        if let Some(churn) = self.setup.churn {
            let successors = self.map.moves.iter().flat_map(|it| &it.successors);
            let sizes = self.map.all().chain(successors).map(|shard| shard.replicas.len());
            let harmed = self.nodes().filter(|node| harmed(&node)).count();
            return harmed * 2 < sizes.fold(churn.members_min, usize::min);
        }
        self.map.groups_of(victim).all(|group| {
            let replicas = self.map.replicas(group);
            replicas.iter().filter(harmed).count() * 2 <= replicas.len()
        })
    }

    /// Whether a copy of its disk would make a cluster of one, whatever the map is when that comes back.
    /// A member that is joining may not be on that disk yet, and only a node that runs can say that it is.
    fn may_know_nobody(&self, node: NodeId) -> bool {
        let process = self.machines[node].process.as_ref();
        let known = process.map_or(Vec::new(), |it| it.node.cluster_status().members);
        let mut others = self.map.members.iter().filter(|it| it.id != node);
        self.map.all().any(|shard| shard.replicas == [node])
            && others.all(|other| match self.map.seats[&other.id].membership {
                Membership::Joining => known.iter().all(|it| it.name != other.name),
                membership => membership == Membership::Leaving,
            })
    }

    pub(super) fn harm_disk(&mut self, fault: Fault, node: NodeId, span: Duration) -> bool {
        let needs_copy = [Fault::OldDisk, Fault::OldVolume, Fault::OldMachine].contains(&fault);
        if needs_copy && !self.faults.copies.contains_key(&node) {
            if !self.may_know_nobody(node) {
                self.copy_disk(node);
            }
            // The copy is for this fault a little later, or for another that comes first.
            if self.faults.copies.contains_key(&node) {
                let delay = self.dice.scale(ms(5), secs(6));
                self.after(delay, move |world| world.strike(fault, node, span));
            }
            return false;
        }
        let may_go_unnoticed = fault != Fault::Wipe;
        let another = self.faults.unaware.is_some_and(|unaware| unaware != node);
        let must_be_noticed = another || self.faults.overrulings > 0;
        if !self.may_harm(node) || (may_go_unnoticed && must_be_noticed) {
            return false;
        }
        if may_go_unnoticed {
            self.faults.unaware = Some(node);
        }
        if self.faults.victims.insert(node, self.machines[node].starts).is_none() {
            self.watch(node);
        }
        if self.faults.victims.len() > 1 {
            self.reach(Rare::TwoDisksLost);
        }
        match fault {
            Fault::Wipe => self.wipe(node, span),
            Fault::DamageStore => self.damage_store(node, span),
            _ => self.put_back(node, span, fault),
        }
        true
    }

    pub(super) fn overrule(&mut self, entry: NodeId) -> bool {
        if self.faults.unaware.is_some() || !self.up_nodes().contains(&entry) {
            return false;
        }
        self.faults.overrulings += 1;
        let done = Box::new(|world: &mut World, _| world.faults.overrulings -= 1);
        self.control(entry, ControlRequest::TrustDisks(Default::default()), done);
        true
    }

    /// Nobody else can vouch for the disk of a root's only replica, so the operator does.
    pub fn overrule_lone_root(&mut self) {
        let &[lone] = &self.map.root.replicas[..] else { return };
        let replicas = self.status(lone).map_or(Vec::new(), |it| it.replicas);
        let waits = replicas.iter().any(|it| !it.waits_for.is_empty());
        if waits && self.faults.overrulings == 0 {
            self.overrule(lone);
        }
        if !self.is_ready(lone) {
            self.after(ms(200), World::overrule_lone_root);
        }
    }

    /// Goes beyond what is promised: the group must refuse from now on.
    pub fn wipe_quorum(&mut self, group: GroupId) {
        let mut replicas = self.map.replicas(group).to_vec();
        self.dice.shuffle(&mut replicas);
        for &node in &replicas[..replicas.len() / 2 + 1] {
            self.faults.victims.insert(node, self.machines[node].starts);
            self.wipe(node, ms(100));
        }
    }

    /// So does this, for a quorum. With `old`, the node gets its copy in place of an empty disk.
    pub fn destroy(&mut self, node: NodeId, old: bool) {
        self.faults.victims.insert(node, self.machines[node].starts);
        self.watch(node);
        self.stop(node, ms(100));
        let copy = self.faults.copies.remove(&node).filter(|_| old).unwrap_or_default();
        let mut contents = self.machines[node].disk.contents();
        (contents.database, contents.code) = (copy.database, copy.code);
    }

    /// Keeps a copy of a disk, unless it is harmed.
    pub fn copy_disk(&mut self, node: NodeId) {
        let mut copy = Contents { trouble: None, ..self.machines[node].disk.contents().clone() };
        if self.faults.has_harmed(node) || !copy.code.spoiled.is_empty() {
            return;
        }
        trace!(self, "n{} has its disk copied", node.0);
        copy.drop_cache(&mut self.dice);
        self.faults.copies.insert(node, copy);
    }

    fn wipe(&mut self, node: NodeId, downtime: Duration) {
        self.stop(node, downtime);
        let mut contents = self.machines[node].disk.contents();
        (contents.database, contents.code) = Default::default();
        if self.dice.percent(30) {
            contents.witness = File::default();
        }
    }

    /// The node runs on for a while, unless it notices.
    fn damage_store(&mut self, node: NodeId, downtime: Duration) {
        if self.machines[node].process.is_none() || self.dice.percent(50) {
            self.stop(node, downtime);
        }
        self.machines[node].disk.contents().database.damage(&mut self.dice);
        let delay = self.dice.scale(ms(10), secs(1));
        self.after_in(node, delay, move |world| world.stop(node, downtime));
    }

    /// Stops the nodes that still run on a damaged store, which would otherwise stop in the audit.
    pub(super) fn stop_damaged(&mut self) {
        for (node, starts) in self.faults.victims.clone() {
            if self.machines[node].starts == starts {
                self.stop(node, Duration::ZERO);
            }
        }
    }

    /// No data goes with it, so any number of nodes may lose theirs.
    pub(super) fn lose_witness(&mut self, node: NodeId, downtime: Duration) {
        self.stop(node, downtime);
        self.machines[node].disk.contents().witness = File::default();
    }

    fn put_back(&mut self, node: NodeId, downtime: Duration, fault: Fault) {
        let copy = self.faults.copies.remove(&node).expect("there is a copy");
        match fault {
            Fault::OldMachine => self.reboot(node, downtime.min(secs(3))),
            _ => self.stop(node, downtime.min(secs(3))),
        }
        let mut contents = self.machines[node].disk.contents();
        (contents.database, contents.code) = (copy.database, copy.code);
        if fault != Fault::OldDisk {
            contents.witness = copy.witness;
        } else if self.dice.percent(25) {
            contents.witness = File::default();
        }
    }

    fn watch(&mut self, node: NodeId) {
        self.after(WATCH, move |world| {
            if world.map.member(node).is_none() {
                return;
            }
            let restarted = world.machines[node].starts > world.faults.victims[&node];
            if !(restarted && world.is_ready(node) && world.process(node).store.is_scrubbed()) {
                return world.watch(node);
            }
            trace!(world, "n{} has recovered from its harm", node.0);
            world.observe_recovery(node);
            world.faults.victims.remove(&node);
            world.faults.unaware.take_if(|unaware| *unaware == node);
        });
    }

    /// Strikes most components: their native code alone, or else both their files.
    pub(super) fn harm_code(&mut self, node: NodeId) -> bool {
        let spoils = self.may_harm(node) && self.dice.percent(60);
        let mut contents = self.machines[node].disk.contents();
        let code = &mut contents.code;
        let mut present: Vec<_> = code.present.iter().copied().collect();
        present.retain(|_| self.dice.percent(70));
        for component in &present {
            code.uncompiled.insert(*component);
            if spoils {
                code.spoiled.insert(*component);
            }
            if spoils && self.dice.percent(50) {
                code.present.remove(component);
            }
        }
        drop(contents);
        if self.machines[node].process.is_some() && self.dice.percent(50) {
            let scrubbed = self.dice.scale(ms(1), secs(2));
            self.tell_after(node, scrubbed, Event::Code(CodeEvent::Damaged));
        }
        !present.is_empty()
    }
}
