//! How far apart a group's replicas must lie.
//!
//! No zone holds a quorum, and no machine two replicas, wherever the active members allow it. Where
//! they do not, the limits are the lowest that can be met. Machines lie within zones, so taking
//! candidates greedily, in any order, fills a set whenever that is possible.

use std::collections::BTreeMap;

use torpor_model::api::Membership;

use crate::map::{ClusterMap, NodeId, REPLICAS};

/// Capacities are counted in this many parts of a node.
const NODE_PARTS: usize = 100;

#[derive(Clone, Copy)]
pub(super) struct Site {
    pub zone: usize,
    pub machine: usize,
}

pub(super) struct Spread {
    /// Of the active members.
    pub sites: BTreeMap<NodeId, Site>,
    /// What a group has while no member is dead.
    pub replicas_wanted: usize,
    pub replicas: usize,
    per_zone: usize,
    per_machine: usize,
}

fn number<T: Ord>(numbers: &mut BTreeMap<T, usize>, key: T) -> usize {
    let next = numbers.len();
    *numbers.entry(key).or_insert(next)
}

impl Spread {
    /// None if no member is active.
    pub fn of(map: &ClusterMap) -> Option<Spread> {
        let (mut zones, mut machines) = (BTreeMap::new(), BTreeMap::new());
        let (mut sites, mut staying) = (BTreeMap::new(), 0);
        for member in &map.members {
            let membership = map.seats[&member.id].membership;
            staying += usize::from(matches!(membership, Membership::Active | Membership::Dead));
            if membership == Membership::Active {
                let zone = number(&mut zones, &member.zone);
                let machine = number(&mut machines, (zone, member.machine()));
                sites.insert(member.id, Site { zone, machine });
            }
        }
        let replicas_wanted =
            staying.min(if staying <= map.whole_up_to { staying } else { REPLICAS });
        let replicas = replicas_wanted.min(sites.len());
        let mut spread = Spread { sites, replicas_wanted, replicas, per_zone: 0, per_machine: 0 };
        for per_zone in (replicas.saturating_sub(1) / 2).max(1)..=replicas {
            for per_machine in 1..=per_zone {
                (spread.per_zone, spread.per_machine) = (per_zone, per_machine);
                if spread.pick(spread.sites.keys().copied()).len() == replicas {
                    return Some(spread);
                }
            }
        }
        None
    }

    pub fn admits(&self, chosen: &[NodeId], node: NodeId) -> bool {
        let Some(site) = self.sites.get(&node) else { return false };
        let others = || chosen.iter().map(|other| self.sites[other]);
        chosen.len() < self.replicas
            && !chosen.contains(&node)
            && others().filter(|other| other.zone == site.zone).count() < self.per_zone
            && others().filter(|other| other.machine == site.machine).count() < self.per_machine
    }

    /// The first candidates that may be replicas of one group together.
    pub fn pick(&self, candidates: impl IntoIterator<Item = NodeId>) -> Vec<NodeId> {
        let mut chosen = Vec::new();
        for node in candidates {
            if self.admits(&chosen, node) {
                chosen.push(node);
            }
        }
        chosen
    }

    /// How many of `nodes` can be put to full use, given that each group must be spread.
    pub fn capacity(&self, nodes: &[NodeId]) -> usize {
        let mut zones = BTreeMap::<usize, BTreeMap<usize, usize>>::new();
        for Site { zone, machine } in nodes.iter().map(|node| self.sites[node]) {
            *zones.entry(zone).or_default().entry(machine).or_default() += NODE_PARTS;
        }
        let fits = |sets: &usize| {
            let of_zone = |machines: &BTreeMap<_, usize>| {
                let usable = machines.values().map(|nodes| (self.per_machine * sets).min(*nodes));
                usable.sum::<usize>().min(self.per_zone * sets)
            };
            zones.values().map(of_zone).sum::<usize>() >= self.replicas * sets
        };
        let most = nodes.len() * NODE_PARTS / self.replicas;
        (1..=most).rev().find(fits).expect("a pool can hold a group") * self.replicas
    }
}
