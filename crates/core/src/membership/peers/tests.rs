use std::sync::Arc;

use torpor_state::map::map_of;

use super::*;
use crate::wire::ClockBound;

/// Envelopes take no time.
struct Crowd(Vec<Peers>, Instant);

impl Crowd {
    fn of(count: u16) -> Crowd {
        Crowd::in_map(map_of(count))
    }

    fn in_map(map: ClusterMap) -> Crowd {
        let map = Arc::new(map);
        let peers = map.members.iter().map(|it| Peers::new(&Config::of(it.id, map.clone())));
        Crowd(peers.collect(), Instant(0))
    }

    /// Returns how many envelopes node 1 sent.
    fn tick(&mut self, frozen: impl IntoIterator<Item = NodeId>) -> usize {
        let frozen: Vec<_> = frozen.into_iter().collect();
        self.1 = self.1 + TICK;
        let (Crowd(all, now), mut sent) = (self, 0);
        for index in 0..all.len() {
            let (from, mut effects) = (all[index].node, Vec::new());
            if !frozen.contains(&from) {
                all[index].heartbeat(*now);
                all[index].flush(*now, &mut effects);
            }
            sent += if index == 0 { effects.len() } else { 0 };
            for effect in effects {
                let Effect::Send { to, envelope, .. } = effect else { unreachable!() };
                all[usize::from(to.0) - 1].receive(from, envelope, *now);
            }
        }
        sent
    }
}

const FIRST: NodeId = NodeId(1);

impl Crowd {
    /// Node 1 has met all the others, and then been quiet for longer than a lease.
    fn acquainted() -> Crowd {
        let mut crowd = Crowd::of(200);
        (0..5).for_each(|_| _ = crowd.tick(None));
        (2..=200).for_each(|other| crowd.0[0].want(NodeId(other), crowd.1));
        (0..30).for_each(|_| _ = crowd.tick(None));
        crowd
    }

    fn trusting_first(&self) -> usize {
        self.0[1..].iter().filter(|it| it.is_responsive(FIRST, self.1 + TICK)).count()
    }

    fn stranger(&self) -> NodeId {
        let mut others = self.0[0].peers.iter();
        *others.find(|(_, peer)| !peer.shares_group && !peer.is_neighbour).unwrap().0
    }
}

#[test]
fn a_crowd_trusts_a_node_that_sends_it_nothing_until_its_pool_reports_it() {
    let mut crowd = Crowd::acquainted();
    for _ in 0..20 {
        assert!(crowd.tick(None) <= 16);
        assert_eq!(crowd.trusting_first(), 199);
    }
    (0..3).for_each(|_| _ = crowd.tick(Some(FIRST)));
    assert_eq!(crowd.trusting_first(), 0);
}

#[test]
fn neighbours_report_a_node_whose_whole_pool_froze_within_700_ms() {
    let mut crowd = Crowd::acquainted();
    let mates = crowd.0[0].reports.wards.iter().map(|(mate, _)| *mate);
    let pool: Vec<_> = mates.chain([FIRST]).collect();
    assert_eq!(crowd.trusting_first(), 199);
    (0..7).for_each(|_| _ = crowd.tick(pool.clone()));
    assert_eq!(crowd.trusting_first(), 0);
}

#[test]
fn a_node_that_has_heard_nobody_trusts_no_hint() {
    let mut crowd = Crowd::acquainted();
    let stranger = crowd.stranger();
    assert!(crowd.0[0].is_responsive(stranger, crowd.1));
    crowd.1 = crowd.1 + 3 * TICK;
    (0..3).for_each(|_| _ = crowd.tick(None));
    assert!(!crowd.0[0].is_responsive(stranger, crowd.1));
    crowd.0[0].want(stranger, crowd.1);
    crowd.tick(None);
    assert!(crowd.0[0].is_responsive(stranger, crowd.1));
}

#[test]
fn a_survey_greets_a_few_of_a_crowd_and_still_finds_a_frozen_member() {
    let (mut crowd, map) = (Crowd::acquainted(), map_of(200));
    for peers in &mut crowd.0 {
        let led = map.all().filter(|it| it.replicas[0] == peers.node).map(|it| (it.group, 1));
        peers.announce(PeerStatus { leads: led.collect(), ..Default::default() }, crowd.1);
    }
    let frozen = crowd.stranger();
    (0..100).for_each(|_| _ = crowd.tick(Some(frozen)));
    assert!(crowd.0[0].survey(&map, crowd.1));
    assert!((32..64).contains(&crowd.tick(Some(frozen))));
    (0..4).for_each(|_| _ = crowd.tick(Some(frozen)));
    let silent = (1..=200).map(NodeId).filter(|it| !crowd.0[0].is_presumed_alive(*it, crowd.1));
    assert_eq!(Vec::from_iter(silent), [frozen]);
}

#[test]
fn a_node_that_a_crowd_misses_all_the_time_answers_each_once_a_second() {
    let mut crowd = Crowd::acquainted();
    let miss = |_| {
        crowd.0[1..].iter_mut().for_each(|peers| peers.miss(FIRST, crowd.1));
        crowd.tick(None)
    };
    let per_second = (0..50).map(miss).sum::<usize>() / 5;
    assert!((150..300).contains(&per_second), "{per_second}");
}

#[test]
fn an_open_call_keeps_a_quiet_pair_alive_and_ends_a_lease_after_its_holder_froze() {
    let mut crowd = Crowd::acquainted();
    let holder = crowd.stranger();
    crowd.0[0].take_departed(crowd.1);
    let mut has_departed = |frozen| {
        crowd.0[0].attend(holder, crowd.1);
        crowd.tick(frozen);
        crowd.0[0].take_departed(crowd.1).contains(&holder)
    };
    assert!((0..100).all(|_| !has_departed(None)));
    let ticks = (1..30).find(|_| has_departed(Some(holder)));
    assert!(matches!(ticks, Some(16..=20)), "{ticks:?}");
}

impl Crowd {
    /// Only the first two nodes do.
    fn sharing_a_machine(count: u16) -> Crowd {
        let mut map = map_of(count);
        for member in &mut map.members[..2] {
            (member.zone, member.peer) = ("z0".into(), format!("host:{}", member.id.0));
        }
        let mut crowd = Crowd::in_map(map);
        (0..10).for_each(|_| _ = crowd.tick(None));
        crowd
    }

    /// A beat that only one peer hears.
    fn beat(&mut self, from: u16, hearer: u16) {
        let (Crowd(all, now), mut effects) = (self, Vec::new());
        all[usize::from(from) - 1].heartbeat(*now);
        all[usize::from(from) - 1].flush(*now, &mut effects);
        for effect in effects {
            if let Effect::Send { to, envelope, .. } = effect
                && to.0 == hearer
            {
                all[usize::from(hearer) - 1].receive(NodeId(from), envelope, *now);
            }
        }
    }

    /// For a route and for an effect, after a tick in which only nodes 1 and 2 hear each other.
    fn is_checked_on_its_machine(&mut self) -> (bool, bool) {
        self.1 = self.1 + TICK;
        [(1, 2), (2, 1)].into_iter().for_each(|(from, hearer)| self.beat(from, hearer));
        (self.0[0].clock.check_route(self.1), self.0[0].clock.check(self.1))
    }
}

#[test]
fn no_silence_lets_its_own_machine_check_a_clock_while_the_others_have_a_quorum() {
    let mut crowd = Crowd::sharing_a_machine(5);
    assert_eq!([(); 100].map(|()| crowd.is_checked_on_its_machine()), [(false, false); 100]);
    assert!(crowd.0[0].shares_clock(NodeId(2)) && !crowd.0[0].has_witness(crowd.1));
}

#[test]
fn a_machine_with_a_quorum_checks_its_routes_at_once_and_its_effects_after_a_lease() {
    let mut crowd = Crowd::sharing_a_machine(3);
    let checks = [(); 22].map(|()| crowd.is_checked_on_its_machine());
    assert_eq!((&checks[..20], checks[21]), (&[(true, false); 20][..], (true, true)));
}

#[test]
fn the_only_machine_checks_itself() {
    let mut crowd = Crowd::sharing_a_machine(2);
    assert_eq!(crowd.is_checked_on_its_machine(), (true, true));
    assert!(!crowd.0[0].shares_clock(NodeId(2)));
}

#[test]
fn a_peer_that_has_leapt_on_this_machine_is_told_no_lease_until_another_checks_the_clock() {
    let mut crowd = Crowd::sharing_a_machine(5);
    let is_told = |it: &Crowd| it.0[0].translate(NodeId(2), it.1 + LEASE, it.1) > Instant(0);
    crowd.is_checked_on_its_machine();
    assert!(is_told(&crowd));
    let (stamp, mut effects) = (crowd.1 + TICK, Vec::new());
    crowd.0[2].heartbeat(crowd.1);
    crowd.0[2].flush(crowd.1, &mut effects);
    let Effect::Send { mut envelope, .. } = effects.swap_remove(1) else { unreachable!() };
    envelope.bound = Some(ClockBound { stamp, age: Duration::ZERO });
    assert!(crowd.0[1].leap(NodeId(3), &envelope, crowd.1).is_some());
    crowd.is_checked_on_its_machine();
    assert!(!is_told(&crowd));
    (0..4).for_each(|_| _ = crowd.tick(None));
    assert!(is_told(&crowd));
}
