//! How far apart a group's replicas must lie.
//!
//! A group has as many replicas as leave no zone with half of them, so that it outlives any one zone.
//! Where the members lie in fewer than three zones, the same goes for machines. Beyond that, each zone
//! and each machine holds as few as can be. Machines lie within zones, so taking candidates greedily,
//! in any order, fills a set whenever that is possible.

use std::collections::BTreeMap;

use torpor_model::api::Membership;

use crate::map::{ClusterMap, Member, NodeId, REPLICAS};
use crate::planted::{Bug, Planted};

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

/// The most replicas, up to `most`, that outlive the loss of any zone, or else of any machine. If none
/// do, as many as there can be.
fn group_size(sites: &[Site], most: usize) -> usize {
    let outliving = |domain: fn(&Site) -> usize| {
        let mut nodes = BTreeMap::<usize, usize>::new();
        sites.iter().for_each(|site| *nodes.entry(domain(site)).or_default() += 1);
        let room = |size| nodes.values().map(|count| minority(size).min(*count)).sum::<usize>();
        (1..=most).rev().find(|size| room(*size) >= *size)
    };
    let size = outliving(|site| site.zone).or_else(|| outliving(|site| site.machine));
    size.unwrap_or(most.min(sites.len()))
}

/// How many of `replicas` can be lost with a quorum left.
fn minority(replicas: usize) -> usize {
    replicas.saturating_sub(1) / 2
}

impl Spread {
    /// None if no member is active.
    pub fn of(map: &ClusterMap, planted: Planted) -> Option<Spread> {
        Spread::without(map, planted, |_| false)
    }

    /// As it would be if the active members that `are_absent` were dead.
    pub fn without(
        map: &ClusterMap,
        planted: Planted,
        are_absent: impl Fn(NodeId) -> bool,
    ) -> Option<Spread> {
        let membership = |node| match map.seats[&node].membership {
            Membership::Active if are_absent(node) => Membership::Dead,
            membership => membership,
        };
        let (mut zones, mut machines) = (BTreeMap::new(), BTreeMap::new());
        let mut sites_of = |wanted: Membership| -> BTreeMap<NodeId, Site> {
            let members = map.members.iter().filter(|it| membership(it.id) == wanted);
            let site = |member: &Member| {
                let zone = number(&mut zones, member.zone.clone());
                let machine = number(&mut machines, (zone, member.machine().to_owned()));
                (member.id, Site { zone, machine })
            };
            members.map(site).collect()
        };
        let (sites, dead) = (sites_of(Membership::Active), sites_of(Membership::Dead));
        let staying: Vec<Site> = sites.values().chain(dead.values()).copied().collect();
        let most = if staying.len() <= map.whole_up_to { staying.len() } else { REPLICAS };
        let group_size = |sites: &[Site], most: usize| match planted.has(Bug::SizeIgnoresZones) {
            false => group_size(sites, most),
            true => most.min(sites.len()),
        };
        let replicas_wanted = group_size(&staying, most);
        let replicas = group_size(&staying[..sites.len()], replicas_wanted);
        let mut spread = Spread { sites, replicas_wanted, replicas, per_zone: 0, per_machine: 0 };
        for per_zone in minority(replicas).max(1)..=replicas {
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
