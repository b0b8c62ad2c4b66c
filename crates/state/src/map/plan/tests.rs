use std::collections::BTreeMap;

use torpor_model::api::Membership;

use super::*;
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
    run_beside(map, &Unfit::default())
}

fn run_beside(map: &mut ClusterMap, unfit: &Unfit) -> usize {
    let mut copies = 0;
    for _ in 0..1000 {
        plan(map, unfit, Planted::default());
        if map.moves.is_empty() {
            return copies;
        }
        for planned in map.moves.clone() {
            copies += map.learners(planned.from).count();
            *map = map.with_verdict(planned.from, Verdict::Released(planned.successors)).unwrap();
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
        plan(&mut map, &Unfit::default(), Planted::default());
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
fn homes_are_replicas_and_stay_even_through_splits_and_are_the_leaders_of_a_new_cluster() {
    for count in (1..=60).filter(|count| *count != 4) {
        let map = map_of(count);
        let firsts = map.shards.iter().map(|shard| (shard.start, shard.replicas[0]));
        assert!(firsts.eq(map.homes().iter().map(|home| (home.start, home.node))), "{count}");
    }
    let mut map = map_of(5);
    let (mut peak, mut peak_of_firsts, mut led_least) = (0, 0, 100);
    for id in 6..=130 {
        join(&mut map, id % 3, id);
        run(&mut map);
        let hashes = || (0..1 << 14).map(|step| Hash(step << 50));
        let replicas = |hash| &map.shard_at(hash).replicas;
        assert!(map.homes().iter().all(|home| replicas(home.start).contains(&home.node)));
        peak = peak.max(peak_percent(&map, hashes().map(|it| (map.home_of(it), 1))));
        let firsts = peak_percent(&map, hashes().map(|it| (replicas(it)[0], 1)));
        peak_of_firsts = peak_of_firsts.max(firsts);
        let led = hashes().filter(|it| map.home_of(*it) == replicas(*it)[0]).count();
        led_least = led_least.min(led * 100 / hashes().count());
    }
    println!("peaks: homes {peak}%, first replicas {peak_of_firsts}%; at leaders {led_least}%");
    assert!(peak <= 135 && led_least >= 75);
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
    let homes = peak_percent(&map, hashes.iter().map(|it| (map.home_of(*it), 1)));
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
fn a_member_is_drained_or_removed_although_another_is_dead() {
    for members in 3..=12 {
        for membership in [Membership::Draining, Membership::Leaving] {
            let mut map = map_of(members);
            set(&mut map, 2, Membership::Dead);
            run(&mut map);
            set(&mut map, 3, membership);
            run(&mut map);
            assert!(!map.nodes_in_use().contains(&NodeId(3)), "{membership:?} of {members}");
        }
    }
}

#[test]
fn groups_leave_a_replica_whose_removal_a_recovery_had_missed() {
    let mut map = map_of(5);
    map.remove(|node| node == NodeId(2));
    run(&mut map);
    assert!(!map.nodes_in_use().contains(&NodeId(2)));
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

/// A founding map as a charter stores it, with any layout.
fn stored_map(
    members: Vec<Member>,
    root: Vec<u16>,
    shards: Vec<(u32, u64, Vec<u16>)>,
) -> ClusterMap {
    let stored = postcard::to_stdvec(&(1u64, members, root, shards)).unwrap();
    ClusterMap::from(&postcard::from_bytes::<FoundingMap>(&stored).unwrap())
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
    let mut map = stored_map(members, replicas(0), (0..12).map(shard).collect());
    assert_eq!(most_together(&map, |it| &it.zone), 3);
    run(&mut map);
    assert_eq!(most_together(&map, |it| &it.zone), 2);
}

/// Every way to put up to `most` members into each of three or four zones.
fn mixes(most: u16) -> impl Iterator<Item = [u16; 4]> {
    let digit = move |mix: u16, place| mix / (most + 1).pow(place) % (most + 1);
    let all = (0..(most + 1).pow(4)).map(move |mix| [0, 1, 2, 3].map(|place| digit(mix, place)));
    all.filter(|mix| mix.is_sorted() && mix[1] > 0)
}

/// Each on a machine of its own.
fn members_in(mix: [u16; 4]) -> Vec<Member> {
    let zones = (0..4).flat_map(|zone| std::iter::repeat_n(zone, mix[usize::from(zone)].into()));
    zones.zip(1..).map(|(zone, id)| member(id, zone, id)).collect()
}

/// Checks that the loss of no place stops a group, if the active members lie in three or more.
#[track_caller]
fn assert_outlives<'a>(map: &'a ClusterMap, place: impl Fn(&'a Member) -> &'a str) {
    let active = map.members.iter().filter(|it| map.seats[&it.id].membership == Membership::Active);
    let places: BTreeSet<&str> = active.map(&place).collect();
    for (shard, lost) in map.all().flat_map(|shard| places.iter().map(move |it| (shard, it))) {
        let left = shard.replicas.iter().filter(|it| place(map.member(**it).unwrap()) != *lost);
        let outlives = left.count() >= map.quorum(shard.group);
        assert!(outlives || places.len() < 3, "{shard:?} needs {lost}, among {:?}", map.members);
    }
}

#[test]
fn every_mix_of_zones_outlives_a_zone_when_founded_and_after_any_change_of_members() {
    for mix in mixes(5) {
        let founded = ClusterMap::found(members_in(mix));
        assert_outlives(&founded, |it| &it.zone);
        let changed = |change: &dyn Fn(&mut ClusterMap)| {
            let mut map = founded.clone();
            change(&mut map);
            run(&mut map);
            assert_outlives(&map, |it| &it.zone);
            map
        };
        (0..4).for_each(|zone| _ = changed(&|map| join(map, zone, 99)));
        for node in founded.members.iter().map(|member| member.id) {
            let drained = changed(&|map| set(map, node.0, Membership::Draining));
            assert!(!drained.nodes_in_use().contains(&node), "{node:?} stays in {mix:?}");
            let replaced = changed(&|map| set(map, node.0, Membership::Dead));
            let has_spare = founded.members.len() > founded.root.replicas.len();
            assert_eq!(replaced.nodes_in_use().contains(&node), !has_spare, "{node:?} of {mix:?}");
        }
    }
}

#[test]
fn a_group_gives_up_no_more_replicas_than_its_zones_require() {
    let sizes = [[0, 1, 1, 2], [0, 1, 1, 9], [0, 1, 2, 3], [0, 2, 2, 4], [1; 4], [0, 0, 2, 2]]
        .map(|mix| ClusterMap::found(members_in(mix)).root.replicas.len());
    assert_eq!(sizes, [3, 3, 5, 7, 4, 4]);
}

#[test]
fn in_fewer_than_three_zones_a_group_outlives_any_machine() {
    for (mix, zones) in mixes(4).flat_map(|mix| [(mix, 1), (mix, 2)]) {
        let machines = members_in(mix).into_iter().map(|it| it.zone[1..].parse::<u16>().unwrap());
        let members = machines.zip(1..).map(|(machine, id)| member(id, machine % zones, machine));
        assert_outlives(&ClusterMap::found(members.collect()), Member::machine);
    }
}

#[test]
fn a_cluster_with_every_group_on_every_node_of_uneven_zones_is_mended() {
    for members in mixes(5).map(members_in).filter(|members| members.len() <= 9) {
        let all: Vec<u16> = members.iter().map(|member| member.id.0).collect();
        let start = |at: usize| u64::MAX / all.len() as u64 * at as u64;
        let shards = (0..all.len()).map(|at| (at as u32 + 1, start(at), all.clone()));
        let mut map = stored_map(members, all.clone(), shards.collect());
        run(&mut map);
        assert_outlives(&map, |it| &it.zone);
    }
}

fn crowded(node: u16) -> Unfit {
    Unfit { crowded: [NodeId(node)].into(), ..Unfit::default() }
}

#[test]
fn a_dead_member_is_replaced_whichever_other_has_no_room() {
    for short in 2..=12 {
        let mut map = map_of(12);
        set(&mut map, 1, Membership::Dead);
        run_beside(&mut map, &crowded(short));
        let is_mended = |it: &Shard| it.replicas.len() == 5 && !it.replicas.contains(&NodeId(1));
        assert!(map.all().all(is_mended), "beside n{short}");
    }
}

#[test]
fn a_newcomer_without_room_keeps_no_other_from_getting_replicas() {
    let mut map = map_of(3);
    (4..=5).for_each(|number| join(&mut map, number, number));
    run_beside(&mut map, &crowded(4));
    assert!(map.all().all(|it| it.replicas.len() == 4 && it.replicas.contains(&NodeId(5))));
}

/// The seventh member is to take the place of the only other one in its zone.
fn drained_beside(seventh: Membership, unfit: &Unfit) -> ClusterMap {
    let mut map = ClusterMap::found(members_in([3, 2, 1, 0]));
    let zone = map.member(NodeId(6)).unwrap().zone[1..].parse().unwrap();
    join(&mut map, zone, 7);
    set(&mut map, 7, seventh);
    set(&mut map, 6, Membership::Draining);
    run_beside(&mut map, unfit);
    map
}

#[test]
fn a_drain_puts_no_quorum_into_one_zone_for_want_of_room() {
    let mut map = drained_beside(Membership::Active, &crowded(7));
    assert_outlives(&map, |it| &it.zone);
    run(&mut map);
    assert!(!map.nodes_in_use().contains(&NodeId(6)));
}

#[test]
fn a_drain_waits_for_the_member_that_keeps_its_zones_apart_until_that_is_removed() {
    let absent = |nodes: &[u16]| {
        let nodes = || nodes.iter().copied().map(NodeId).collect();
        Unfit { silent: nodes(), absent: nodes(), ..Unfit::default() }
    };
    for membership in [Membership::Active, Membership::Dead, Membership::Joining] {
        // Another replica may be away too, which is no reason to give up a zone.
        for unfit in [absent(&[7]), absent(&[7, 4])] {
            let mut map = drained_beside(membership, &unfit);
            assert!(map.all().all(|it| it.replicas.contains(&NodeId(6))), "{membership:?}");
            set(&mut map, 7, Membership::Leaving);
            run_beside(&mut map, &unfit);
            assert!(!map.nodes_in_use().contains(&NodeId(6)), "{membership:?}");
        }
        let map = drained_beside(membership, &absent(&[6, 7]));
        assert!(!map.nodes_in_use().contains(&NodeId(6)), "it is gone itself");
    }
}

#[test]
fn a_drain_in_one_zone_waits_for_the_member_that_keeps_its_machines_apart() {
    let machines = [1, 1, 1, 2, 2, 3].into_iter().zip(1..);
    let mut map = ClusterMap::found(machines.map(|(machine, id)| member(id, 0, machine)).collect());
    join(&mut map, 0, 4);
    set(&mut map, 7, Membership::Joining);
    set(&mut map, 6, Membership::Draining);
    run(&mut map);
    assert!(map.all().all(|it| it.replicas.contains(&NodeId(6))));
}

#[test]
fn a_drain_gives_up_no_zone_because_a_replica_in_another_is_dead() {
    let mut map = ClusterMap::found(members_in([2, 2, 1, 0]));
    join(&mut map, 2, 6);
    set(&mut map, 6, Membership::Joining);
    set(&mut map, 5, Membership::Leaving);
    set(&mut map, 1, Membership::Dead);
    run(&mut map);
    assert!(map.all().all(|it| it.replicas.contains(&NodeId(5))));
}

/// All of `old` members that answer are drained for `new` ones. Returns the replicas of each shard's first successor.
fn first_steps(old: u16, new: u16, unfit: &Unfit) -> Vec<Vec<u16>> {
    let mut map = map_of(old);
    (old + 1..=old + new).for_each(|number| join(&mut map, number, number));
    let drained = Vec::from_iter((1..=old).filter(|it| !unfit.silent.contains(&NodeId(*it))));
    drained.iter().for_each(|node| set(&mut map, *node, Membership::Draining));
    let mut planned = map.clone();
    plan(&mut planned, unfit, Planted::default());
    run_beside(&mut map, unfit);
    assert!(drained.iter().all(|node| !map.nodes_in_use().contains(&NodeId(*node))));
    let steps = planned.moves.iter().filter(|it| !it.from.is_root());
    let steps =
        Vec::from_iter(steps.map(|it| it.successors[0].replicas.iter().map(|it| it.0).collect()));
    assert!(!steps.is_empty());
    steps
}

#[test]
fn a_replica_that_is_kept_for_a_move_has_room_and_no_quorum_needs_it() {
    for (new, short) in (1..=6).flat_map(|new| (1..=3).map(move |short| (new, short))) {
        for step in first_steps(3, new, &crowded(short)) {
            let kept = step.iter().filter(|node| **node <= 3).count();
            assert_eq!(kept, usize::from(new > 1), "{step:?}");
            assert!(!step.contains(&short) && (step.len() - kept) * 2 > step.len(), "{step:?}");
        }
    }
}

#[test]
fn a_silent_replica_does_not_count_as_kept_in_a_move() {
    let unfit = Unfit { silent: [NodeId(1)].into(), ..Unfit::default() };
    for step in (3..=4).flat_map(|new| first_steps(3, new, &unfit)) {
        assert!(step.contains(&2) != step.contains(&3), "{step:?}");
        assert!(step.iter().filter(|node| **node > 3).count() * 2 > step.len(), "{step:?}");
    }
}

#[test]
fn a_replica_without_room_is_kept_in_a_move_if_none_has_any() {
    let unfit = Unfit { crowded: [1, 2, 3].map(NodeId).into(), ..Unfit::default() };
    for step in (2..=6).flat_map(|new| first_steps(3, new, &unfit)) {
        assert_eq!(step.iter().filter(|node| **node <= 3).count(), 1, "{step:?}");
        assert!(step.len() >= 3, "{step:?}");
    }
}
