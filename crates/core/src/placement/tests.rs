use std::collections::BTreeMap;

use torpor_model::api::Membership;

use super::*;
use crate::call::home;
use crate::map::{FoundingMap, Hash, Member, Seat, Verdict, map_of};

fn member(id: u16, zone: u16, machine: u16) -> Member {
    let (name, peer) = (format!("n{id}").parse().unwrap(), format!("m{machine}:{id}"));
    Member { id: NodeId(id), name, zone: format!("z{zone}"), peer }
}

fn join(map: &mut ClusterMap, zone: u16, machine: u16) {
    let member = member(map.last_node().0 + 1, zone, machine);
    map.seats.insert(member.id, Seat { membership: Membership::Active, pool: 0 });
    map.members.push(member);
}

fn set(map: &mut ClusterMap, node: u16, membership: Membership) {
    map.seats.get_mut(&NodeId(node)).unwrap().membership = membership;
}

/// Carries out every move until there is none. Returns how many replicas were copied.
fn run(map: &mut ClusterMap) -> usize {
    let mut copies = 0;
    for _ in 0..1000 {
        plan(map, &BTreeSet::new());
        if map.moves.is_empty() {
            return copies;
        }
        for planned in map.moves.clone() {
            copies += map.learners(planned.from).count();
            *map = map.with_verdict(planned.from, Verdict::Released(planned.heirs)).unwrap();
        }
    }
    panic!("the moves never end");
}

fn most_together<'a>(map: &'a ClusterMap, place: impl Fn(&'a Member) -> &'a str) -> usize {
    let most = |shard: &Shard| {
        let places = || shard.replicas.iter().map(|node| place(map.member(*node).unwrap()));
        places().map(|one| places().filter(|other| *other == one).count()).max()
    };
    map.all().filter_map(most).max().unwrap()
}

fn distinct_sets(map: &ClusterMap) -> usize {
    let set = |shard: &Shard| shard.replicas.iter().copied().collect::<BTreeSet<_>>();
    map.shards.iter().map(set).collect::<BTreeSet<_>>().len()
}

/// The largest share of any member, in percent of an even one.
fn peak_percent(map: &ClusterMap, shares: impl Iterator<Item = (NodeId, u64)>) -> u64 {
    let active = map.seats.values().filter(|it| it.membership == Membership::Active).count();
    let mut totals = BTreeMap::<NodeId, u64>::new();
    shares.for_each(|(node, share)| *totals.entry(node).or_default() += share);
    totals.values().max().unwrap() * 100 * active as u64 / totals.values().sum::<u64>()
}

fn peak_data_percent(map: &ClusterMap) -> u64 {
    let width = |it: &Shard| (map.range(it.group).end().0 - it.start.0) >> 32;
    let held = |shard: &'_ Shard| shard.replicas.iter().map(|it| (*it, width(shard))).collect();
    peak_percent(map, map.shards.iter().flat_map::<Vec<_>, _>(held))
}

#[test]
fn a_new_cluster_has_nothing_to_move() {
    for count in 1..=60 {
        let mut map = map_of(count);
        plan(&mut map, &BTreeSet::new());
        assert_eq!(map, map_of(count));
    }
}

#[test]
fn a_cluster_stays_spread_and_even_as_it_grows_node_by_node_and_shrinks() {
    let mut map = ClusterMap::found((1..=5).map(|id| member(id, id % 3, id)).collect());
    let (mut copies, mut peak) = (0, 0);
    for id in 6..=100 {
        join(&mut map, id % 3, id);
        copies += run(&mut map);
        peak = peak.max(peak_data_percent(&map));
        assert_eq!((map.shards.len(), most_together(&map, |it| &it.zone)), (id.into(), 2));
    }
    let leads = peak_percent(&map, map.shards.iter().map(|shard| (shard.replicas[0], 1)));
    let (data, sets) = (peak_data_percent(&map), distinct_sets(&map));
    println!(
        "{copies} copies, {sets} sets; peaks: data {data}% ({peak}% on the way), leads {leads}%"
    );
    assert!(peak <= 150 && data <= 125 && leads <= 200 && sets <= 30);

    (1..=80).for_each(|node| set(&mut map, node, Membership::Leaving));
    run(&mut map);
    assert_eq!((map.nodes_in_use().len(), most_together(&map, |it| &it.zone)), (20, 2));
    assert!(peak_data_percent(&map) <= 125);
}

#[test]
fn one_tenant_with_a_tenth_of_the_catalog_leaves_leaders_homes_and_disks_even() {
    let mut map = map_of(5);
    (6..=60).for_each(|id| join(&mut map, id % 3, id));
    run(&mut map);
    let hash = |number: u32| {
        let tenant = if number.is_multiple_of(10) { 0 } else { number / 50 };
        let host = format!("s{number}.t{tenant}.d");
        Hash::of_service(&torpor_model::ServiceId::from_host(&host, "d").unwrap())
    };
    let hashes: Vec<_> = (0..60_000).map(hash).collect();
    let replicas = |hash: &Hash| &map.shard_at(*hash).replicas;
    let disks = peak_percent(&map, hashes.iter().flat_map(replicas).map(|node| (*node, 1)));
    let homes =
        peak_percent(&map, hashes.iter().map(|it| (home(*it, 0, replicas(it)).unwrap(), 1)));
    let leaders = peak_percent(&map, hashes.iter().map(|hash| (replicas(hash)[0], 1)));
    println!("peaks: disks {disks}%, homes {homes}%, leaders {leaders}%");
    assert!(disks <= 125 && homes <= 135 && leaders <= 200);
}

#[test]
fn a_dead_node_costs_about_its_own_replicas_and_stays_where_none_can_replace_it() {
    let mut map = map_of(31);
    set(&mut map, 2, Membership::Dead);
    let copies = run(&mut map);
    assert!(!map.nodes_in_use().contains(&NodeId(2)) && copies <= 25, "{copies}");

    let mut map = map_of(5);
    set(&mut map, 2, Membership::Dead);
    run(&mut map);
    assert_eq!(map.groups_of(NodeId(2)).count(), 6);
}

#[test]
fn many_nodes_per_machine_and_uneven_zones_are_founded_apart() {
    let crowded = (0..60).map(|id| member(id + 1, id / 20, id / 10));
    let crowded = ClusterMap::found(crowded.collect());
    assert_eq!(most_together(&crowded, Member::machine), 1);
    assert_eq!(most_together(&crowded, |it| &it.zone), 2);

    let uneven = (1..=24).map(|id| member(id, id.saturating_sub(15).div_ceil(5), id));
    assert_eq!(most_together(&ClusterMap::found(uneven.collect()), |it| &it.zone), 2);
}

#[test]
fn a_ring_of_seven_with_a_quorum_in_one_zone_is_mended() {
    let order: Vec<u16> = (1..=12).collect();
    let ring = |set: &[u16], turn| set.iter().cycle().skip(turn).take(5).copied().collect();
    let replicas = |at: usize| -> Vec<u16> {
        if at < 5 { ring(&order[..5], at) } else { ring(&order[5..], at - 5) }
    };
    let shard = |at: usize| (at as u32 + 1, u64::MAX / 12 * at as u64, replicas(at));
    let members: Vec<_> = order.iter().map(|id| member(*id, id % 3, *id)).collect();
    let released = (1u64, members, replicas(0), (0..12).map(shard).collect::<Vec<_>>());
    let released: FoundingMap =
        postcard::from_bytes(&postcard::to_stdvec(&released).unwrap()).unwrap();
    let mut map = ClusterMap::from(&released);
    assert_eq!(most_together(&map, |it| &it.zone), 3);
    run(&mut map);
    assert_eq!(most_together(&map, |it| &it.zone), 2);
}
