//! An operator who joins, drains and removes nodes, and the machines that come and go with that.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use torpor_core::config::LEASE;
use torpor_core::control::ControlRequest;
use torpor_model::Instant;
use torpor_model::api::{MemberChange, Membership};
use torpor_state::map::{ClusterMap, Member, NodeId};

use crate::dice::{Dice, ms, secs};
use crate::machine::Machine;
use crate::rare::Rare;
use crate::trace::trace;
use crate::world::{Script, World, failure};

/// Machines in a random run, removed ones included.
const MACHINES_MAX: usize = 16;
/// A cluster that has planned nothing for this long has nothing left to do.
const SETTLED_AFTER: Duration = secs(1);
/// The longest that a cluster without faults may go without finishing or giving up any move.
const STALL_MAX: Duration = secs(30);
const SETTLING_MAX: Duration = secs(600);

#[derive(Clone, Copy, Debug)]
pub struct Churn {
    /// The mean time from one of the operator's changes to the next.
    pub gap: Duration,
    pub join_percent: u32,
    /// The operator never leaves fewer members than this.
    pub members_min: usize,
    pub replace_after: Duration,
}

impl Churn {
    pub fn draw(dice: &mut Dice) -> Churn {
        Churn {
            gap: dice.pick(&[ms(400), secs(1), secs(3)]),
            join_percent: dice.pick(&[40, 60, 90]),
            members_min: dice.pick(&[3, 3, 5]),
            replace_after: dice.pick(&[ms(500), secs(2), secs(300)]),
        }
    }
}

/// Three zones take turns.
pub fn member(number: usize) -> Member {
    Member {
        id: NodeId(number as u16),
        name: format!("n{number}").parse().expect("it is a name"),
        zone: format!("z{}", number % 3),
        peer: format!("n{number}:1"),
    }
}

pub fn join(number: usize) -> ControlRequest {
    join_as(member(number))
}

fn join_as(Member { name, zone, peer, .. }: Member) -> ControlRequest {
    ControlRequest::Member(MemberChange::Join { name, zone, peer })
}

pub fn drain(node: NodeId) -> ControlRequest {
    ControlRequest::Member(MemberChange::Drain { name: member(node.0.into()).name })
}

pub fn remove(node: NodeId) -> ControlRequest {
    ControlRequest::Member(MemberChange::Remove { name: member(node.0.into()).name })
}

impl World {
    pub fn start_churn(&mut self, end: Instant) {
        if let Some(churn) = self.setup.churn {
            self.recur(churn.gap, end, World::change_members);
        }
    }

    fn change_members(&mut self) {
        let churn = self.setup.churn.expect("it was started");
        let (Some(entry), machines) = (self.any_entry(), self.machines.0.len()) else { return };
        let stays = |node: &NodeId| {
            !self.dismissed.contains(node) && self.map.seats[node].membership != Membership::Joining
        };
        let staying: Vec<_> = self.nodes().filter(stays).collect();
        let request = if self.dice.percent(churn.join_percent) && machines < MACHINES_MAX {
            join_as(self.setup.topology.member(machines + 1))
        } else if staying.len() > churn.members_min {
            let node = self.dice.pick(&staying);
            self.dismissed.insert(node);
            if self.dice.percent(40) { drain(node) } else { remove(node) }
        } else {
            return;
        };
        self.control(entry, request, Box::new(|_, _| {}));
    }

    /// Some node has brought `map` into force. A new member's machine starts a little later.
    pub fn observe_map(&mut self, map: &Arc<ClusterMap>) {
        if Arc::ptr_eq(map, &self.map) || !self.observer.lineage.is_news(map) {
            return;
        }
        self.observer.sealed.extend(map.groups().filter(|group| map.is_sealed(*group)));
        // The world goes with the latest recovery, and forgets what that has given up.
        let merged = match map.recovery_epoch().cmp(&self.map.recovery_epoch()) {
            Ordering::Less => return,
            Ordering::Equal => Arc::new(self.map.merged(map)),
            Ordering::Greater => map.clone(),
        };
        if merged.removed.len() > self.map.removed.len() {
            self.reach(Rare::MemberRemoved);
        }
        if merged.root.group != self.map.root.group {
            self.reach(Rare::RootMoved);
        }
        self.map = merged;
        self.observe_successors();
        let last = self.map.members.last().expect("a cluster has a member").id;
        while self.machines.0.len() < usize::from(last.0) {
            self.machines.0.push(Machine::new(&mut self.dice, self.setup.drifts, self.map.clone()));
            let bounds = self.dice.pick(&self.setup.bounds);
            self.setup.bounds.push(bounds);
            let node = NodeId(self.machines.0.len() as u16);
            self.machines[node].programs.next = self.machines.0[0].programs.next;
            // It was removed before the world heard of it.
            if self.map.member(node).is_none() {
                continue;
            }
            trace!(self, "n{} joins", node.0);
            self.record_cuts();
            let delay = self.dice.scale(ms(1), secs(1));
            self.after(delay, move |world| world.start(node));
        }
    }

    /// Runs until every node has the same map, and that asks for nothing more.
    pub fn wait_until_placed(&mut self) -> Script {
        let (end, mut changed) = (self.now + SETTLING_MAX, self.now);
        let mut map = self.map.clone();
        loop {
            let at_rest = |it| matches!(it, Membership::Active | Membership::Draining);
            let done = map.moves.is_empty() && map.seats.values().all(|it| at_rest(it.membership));
            if done && self.now - changed >= SETTLED_AFTER {
                return self.check_placement();
            }
            if self.now - changed > STALL_MAX || self.now > end {
                let detail = format_args!("placement stands at {:?} {:?}", map.moves, map.seats);
                return Err(failure("NoProgress", detail));
            }
            self.run_for(ms(100));
            if !Arc::ptr_eq(&map, &self.map) {
                (map, changed) = (self.map.clone(), self.now);
            }
        }
    }

    /// Removed nodes run on, and no load balancer may take them for members.
    pub fn audit_removed(&mut self) -> Script {
        let is_ready = |world: &World| {
            world.all_machines().any(|it| world.map.is_removed(it) && world.is_ready(it))
        };
        let unready = self.wait_for("them", LEASE * 2, |world| (!is_ready(world)).then_some(()));
        unready.map_err(|_| failure("RemovedButReady", format_args!("{:?}", self.map.removed)))
    }

    /// What must hold once placement is at rest, judged without the planner's help.
    pub fn check_placement(&self) -> Script {
        let map = &self.map;
        let is_active = |node: &NodeId| map.seats[node].membership == Membership::Active;
        let active: Vec<_> = self.nodes().filter(is_active).collect();
        let zones = [0, 1, 2].map(|zone| active.iter().filter(|it| it.0 % 3 == zone).count());
        let has_three_zones = !zones.contains(&0);
        // Five replicas leave no zone with half only if two zones have two members.
        let is_lopsided = has_three_zones && zones.iter().filter(|it| **it > 1).count() < 2;
        // With fewer zones, no machine of three may have half.
        let mut machines = BTreeMap::<_, usize>::new();
        active
            .iter()
            .for_each(|it| *machines.entry(self.setup.topology.machine_of(*it)).or_default() += 1);
        let fits_five = machines.values().map(|nodes| 2.min(*nodes)).sum::<usize>() >= 5;
        let replicas_min = match machines.len() {
            _ if is_lopsided => 3,
            count @ 3.. if !has_three_zones && !fits_five => count,
            _ => active.len().min(5),
        };
        for shard in map.all() {
            let (replicas, count) = (&shard.replicas, shard.replicas.len());
            let in_zone = |zone| replicas.iter().filter(|node| node.0 % 3 == zone).count();
            let crowded = has_three_zones && (0..3).any(|zone| in_zone(zone) * 2 >= count);
            if !replicas.iter().all(is_active) || count < replicas_min || crowded {
                return Err(failure("Misplaced", format_args!("{shard:?} among {active:?}")));
            }
        }
        if map.shards.len() < active.len() {
            return Err(failure("Misplaced", format_args!("too few shards for {active:?}")));
        }
        Ok(())
    }
}
