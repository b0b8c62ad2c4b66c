use std::sync::Arc;

use torpor_state::map::map_of;

use super::*;

/// Envelopes take no time.
struct Crowd(Vec<Peers>, Instant);

impl Crowd {
    fn of(count: u16) -> Crowd {
        let map = Arc::new(map_of(count));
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
    /// Three nodes, of which only the last is on another machine than the first.
    fn on_two_machines() -> Crowd {
        let mut crowd = Crowd::of(3);
        crowd.0[0].peers.get_mut(&NodeId(2)).unwrap().is_on_other_machine = false;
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

    /// A tick passes in which node 1 hears both others, and only node 2 hears it.
    fn is_checked_on_its_machine(&mut self) -> bool {
        self.1 = self.1 + TICK;
        [(3, 1), (1, 2), (2, 1)].into_iter().for_each(|(from, hearer)| self.beat(from, hearer));
        self.0[0].clock.check(self.1)
    }
}

#[test]
fn a_clock_is_checked_on_its_machine_once_the_others_stop_echoing() {
    let mut crowd = Crowd::on_two_machines();
    let checks = [(); 4].map(|()| crowd.is_checked_on_its_machine());
    assert_eq!(checks, [false, false, true, true]);
}

#[test]
fn no_check_waits_for_a_machine_that_has_no_pool_mate() {
    let mut crowd = Crowd::on_two_machines();
    crowd.0[0].peers.get_mut(&NodeId(3)).unwrap().shares_group = false;
    (0..10).for_each(|_| _ = crowd.tick(None));
    assert!(crowd.is_checked_on_its_machine());
}
