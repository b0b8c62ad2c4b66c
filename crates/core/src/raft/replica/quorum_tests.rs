//! Which followers get an entry when, and when one grants a pre-vote. Envelopes and writes take no time.

use std::time::Duration;

use torpor_state::disk::{Track, Trust, Written};
use torpor_state::map::map_of;

use super::*;
use crate::config::Config;
use crate::event::Effect;
use crate::raft::lazy_followers::QUORUM_WAIT;
use crate::wire::{Lane, Message, PeerStatus};

const GROUP: GroupId = GroupId::ROOT;

/// In the order of the group's replicas, of which the first leads.
struct Five {
    replicas: Vec<(Replica, Io)>,
    frozen: Option<usize>,
    /// The replica whose envelopes on the log's lane are all lost.
    muted: Option<NodeId>,
    /// Of all envelopes.
    sent_bytes: usize,
}

impl Five {
    fn new() -> Five {
        let map = std::sync::Arc::new(map_of(5));
        let start = |&node: &NodeId| {
            let config = Config { trust_clock: true, ..Config::of(node, map.clone()) };
            let (mut io, base) = (Io::new(config, Instant(1)), LogPosition { term: 1, index: 1 });
            let recovered = RecoveredGroup::of_successor(Trust::Whole, Some(base));
            io.peers.heartbeat(io.now);
            (Replica::new(GROUP, recovered, &io), io)
        };
        let replicas = map.replicas(GROUP).iter().map(start).collect();
        let mut five = Five { replicas, frozen: None, muted: None, sent_bytes: 0 };
        five.pass(Duration::ZERO);
        five.leader().raft.campaign().unwrap();
        five.pass(Duration::ZERO);
        five.tick();
        five
    }

    fn leader(&mut self) -> &mut Replica {
        &mut self.replicas[0].0
    }

    fn tick(&mut self) {
        let (leader, io) = &mut self.replicas[0];
        leader.tick(false, io);
        self.pass(Duration::ZERO);
    }

    fn heartbeat(&mut self) {
        self.replicas.iter_mut().for_each(|(_, io)| io.peers.heartbeat(io.now));
    }

    fn pass(&mut self, time: Duration) {
        self.replicas.iter_mut().for_each(|(_, io)| io.now = io.now + time);
        for from in (0..5).cycle().take(50) {
            let ((replica, io), mut effects) = (&mut self.replicas[from], Vec::new());
            replica.poll(0, io);
            if replica.start_write(Track::Log, io).is_some() {
                replica.written(&mut Written::default(), io);
            }
            io.peers.flush(io.now, &mut effects);
            let from = io.config.node;
            effects.into_iter().for_each(|effect| self.deliver(from, effect));
        }
    }

    fn deliver(&mut self, from: NodeId, effect: Effect) {
        let Effect::Send { to, lane, envelope } = effect else { unreachable!() };
        if (Some(from), lane) == (self.muted, Lane::Log) {
            return;
        }
        self.sent_bytes += torpor_state::size_of(&envelope);
        let place = self.replicas.iter().position(|(_, io)| io.config.node == to);
        let Some(place) = place.filter(|it| Some(*it) != self.frozen) else { return };
        let (replica, io) = &mut self.replicas[place];
        for message in io.peers.receive(from, envelope, io.now).messages {
            let Message::Group(message, _) = message else { unreachable!() };
            replica.receive(from, message, io);
        }
    }

    /// Returns whether it commits at once.
    fn propose_quietly(&mut self, bytes: usize) -> bool {
        self.leader().propose_quietly(vec![vec![0; bytes].into()]).unwrap();
        self.pass(Duration::ZERO);
        self.is_committed()
    }

    fn is_committed(&mut self) -> bool {
        self.leader().raft.raft.raft_log.committed == self.leader().last().index
    }

    /// The entries that each follower lacks.
    fn lacking(&self) -> Vec<u64> {
        let last = self.replicas[0].0.last().index;
        self.replicas[1..].iter().map(|(follower, _)| last - follower.last().index).collect()
    }
}

#[test]
fn lazy_followers_get_quiet_entries_with_the_next_tick() {
    let mut five = Five::new();
    assert!((0..3).all(|_| five.propose_quietly(1)));
    five.pass(2 * QUORUM_WAIT);
    assert_eq!((five.lacking(), five.leader().next_due()), (vec![0, 0, 3, 3], Instant::NEVER));
    five.tick();
    assert_eq!(five.lacking(), [0; 4]);
}

#[test]
fn an_entry_that_concerns_followers_reaches_all_at_once_with_its_commit() {
    let mut five = Five::new();
    five.propose_quietly(1);
    let index = five.leader().propose(vec![Bytes::new()]).unwrap();
    five.pass(Duration::ZERO);
    assert!(five.replicas.iter().all(|(it, _)| it.raft.raft.raft_log.committed == index));
}

#[test]
fn a_frozen_follower_delays_one_commit_and_no_more() {
    let mut five = Five::new();
    five.frozen = Some(1);
    assert!(!five.propose_quietly(1));
    assert_eq!(five.leader().next_due(), Instant(1) + QUORUM_WAIT);
    five.pass(QUORUM_WAIT);
    assert!(five.is_committed());
    assert!((0..200).all(|_| five.propose_quietly(1)));
}

#[test]
fn a_leader_waits_longer_while_commits_are_often_late_and_only_so_long() {
    let mut five = Five::new();
    let late_commit = |five: &mut Five| {
        five.frozen = None;
        five.tick();
        five.propose_quietly(1);
        five.frozen = five.lacking().iter().position(|it| *it == 0).map(|place| place + 1);
        assert!(!five.propose_quietly(1));
        let wait = five.leader().next_due() - five.replicas[0].1.now;
        five.pass(wait);
        assert!(five.is_committed());
        five.frozen = None;
        five.heartbeat();
        five.tick();
        wait
    };
    let waits = Vec::from_iter((0..40).map(|_| late_commit(&mut five)));
    assert!(waits[0] == QUORUM_WAIT && waits.is_sorted(), "{waits:?}");
    assert!((2 * QUORUM_WAIT..=3 * QUORUM_WAIT).contains(&waits[39]), "{waits:?}");
    assert!((0..200).all(|_| five.propose_quietly(1)));
    assert_eq!(late_commit(&mut five), QUORUM_WAIT);
}

#[test]
fn a_round_for_reads_asks_the_lazy_followers_only_once_another_is_late() {
    let mut five = Five::new();
    let is_confirmed = |five: &mut Five| five.leader().raft.raft.pending_read_count() == 0;
    let read = |five: &mut Five, round| {
        let now = five.replicas[0].1.now;
        five.leader().confirm_leadership_quietly(round, now);
        five.pass(Duration::ZERO);
        is_confirmed(five)
    };
    assert!(read(&mut five, 1));
    assert_eq!(five.leader().next_due(), Instant::NEVER);
    five.frozen = Some(1);
    assert!(!read(&mut five, 2));
    five.pass(QUORUM_WAIT);
    assert!(is_confirmed(&mut five) && (3..20).all(|round| read(&mut five, round)));
}

#[test]
fn little_is_kept_back() {
    for (bytes, most) in [(1, 31), (30 << 10, 2), (1 << 20, 0)] {
        let mut five = Five::new();
        let lacking = (0..70).map(|_| {
            five.propose_quietly(bytes);
            five.lacking()[3]
        });
        assert_eq!(lacking.max(), Some(most), "{bytes}");
    }
}

#[test]
fn a_follower_whose_disk_hangs_gets_no_entry_twice_however_many_read_and_then_catches_up() {
    const BYTES: usize = 100 << 10;
    for is_probed in [false, true] {
        let mut five = Five::new();
        five.replicas[1].0.stalled = true;
        if is_probed {
            let hung = five.replicas[1].1.config.node.0.into();
            five.leader().raft.report_unreachable(hung);
        }
        let entries = 2 * APPENDS_IN_FLIGHT_MAX;
        for round in 0..entries {
            assert!(five.propose_quietly(BYTES));
            five.leader().confirm_leadership(round as u64);
            five.tick();
        }
        let window = if is_probed { 1 } else { APPENDS_IN_FLIGHT_MAX };
        assert!(five.sent_bytes / BYTES <= 3 * entries + window + 1, "{}", five.sent_bytes / BYTES);
        five.replicas[1].0.stalled = false;
        five.tick();
        assert_eq!(five.lacking(), [0; 4]);
    }
}

#[test]
fn a_follower_that_answers_no_append_is_sent_about_one_usual_log() {
    const BYTES: usize = 500 << 10;
    let mut five = Five::new();
    five.replicas[0].1.config.bounds.log_bytes = 8 * BYTES;
    five.replicas[1].0.stalled = true;
    for _ in 0..APPENDS_IN_FLIGHT_MAX {
        assert!(five.propose_quietly(BYTES));
        five.tick();
    }
    let appends = five.sent_bytes / BYTES - 3 * APPENDS_IN_FLIGHT_MAX;
    assert!(appends <= 9, "{appends}");
}

#[test]
fn a_leader_whose_appends_are_all_lost_gives_way() {
    let mut five = Five::new();
    five.muted = Some(five.replicas[0].1.config.node);
    assert!(!five.propose_quietly(1));
    for _ in 0..600 {
        five.heartbeat();
        five.replicas.iter_mut().for_each(|(replica, io)| replica.tick(false, io));
        five.pass(crate::config::TICK);
    }
    assert!(five.replicas[1..].iter().any(|(replica, _)| replica.leads()));
}

#[test]
fn a_leader_that_commits_nothing_stays_if_the_others_could_not_either() {
    let mut five = Five::new();
    for (replica, io) in &mut five.replicas[1..4] {
        replica.stalled = true;
        io.peers.announce(
            PeerStatus { room: Some(io.disk.room(1).hanging(true)), ..PeerStatus::default() },
            io.now,
        );
    }
    assert!(!five.propose_quietly(1));
    for _ in 0..600 {
        five.heartbeat();
        five.tick();
        five.pass(crate::config::TICK);
        assert!(five.leader().leads());
    }
}

#[test]
fn a_pre_vote_is_granted_only_once_the_term_before_it_is_durable() {
    let mut five = Five::new();
    let from = five.replicas[2].1.config.node.0.into();
    let (voter, io) = &mut five.replicas[1];
    let (term, LogPosition { term: log_term, index }) = (voter.term() + 10, voter.last());
    let (msg_type, to) = (MessageType::MsgRequestPreVote, io.config.node.0.into());
    voter.step(
        eraftpb::Message { msg_type, from, to, term, log_term, index, ..Default::default() },
        io,
    );
    let grants = |voter: &mut Replica, io: &mut Io| {
        let mut effects = Vec::new();
        voter.poll(0, io);
        io.peers.flush(io.now, &mut effects);
        format!("{effects:?}").contains(&format!("MsgRequestPreVoteResponse term {term} "))
    };
    assert!(!grants(voter, io));
    assert_eq!(voter.start_write(Track::Log, io).unwrap().vote.unwrap().term, term - 1);
    voter.written(&mut Written::default(), io);
    assert!(grants(voter, io));
}

#[test]
fn a_late_pre_vote_does_not_count_toward_the_next_term() {
    let mut five = Five::new();
    let voters = [2, 3].map(|place| five.replicas[place].1.config.node.0.into());
    let (candidate, io) = &mut five.replicas[1];
    let (term, to) = (candidate.term(), io.config.node.0.into());
    candidate.raft.campaign().unwrap();
    let mut term_after_grants = |term| {
        for from in voters {
            let msg_type = MessageType::MsgRequestPreVoteResponse;
            candidate.step(eraftpb::Message { msg_type, from, to, term, ..Default::default() }, io);
        }
        candidate.term()
    };
    assert_eq!([term, term + 1].map(&mut term_after_grants), [term, term + 1]);
}

#[test]
fn a_candidate_grants_no_pre_vote_while_its_voters_may_still_be_syncing() {
    let mut five = Five::new();
    let voters: [u64; 2] = [2, 3].map(|place| five.replicas[place].1.config.node.0.into());
    let (candidate, io) = &mut five.replicas[1];
    let (term, to, last) = (candidate.term() + 1, io.config.node.0.into(), candidate.last());
    candidate.raft.campaign().unwrap();
    for from in voters {
        let msg_type = MessageType::MsgRequestPreVoteResponse;
        candidate.step(eraftpb::Message { msg_type, from, to, term, ..Default::default() }, io);
    }
    candidate.poll(0, io);
    candidate.start_write(Track::Log, io).unwrap();
    candidate.written(&mut Written::default(), io);
    let grants_after = |ticks: u32| {
        io.now = io.now + ticks * TICK;
        let (msg_type, from) = (MessageType::MsgRequestPreVote, voters[0]);
        let ask = eraftpb::Message { msg_type, from, to, term: term + 1, ..Default::default() };
        candidate.step(eraftpb::Message { log_term: last.term, index: last.index, ..ask }, io);
        let mut answers = candidate.raft.raft.msgs.iter();
        answers.any(|it| it.msg_type == MessageType::MsgRequestPreVoteResponse && !it.reject)
    };
    assert_eq!([6, 4].map(grants_after), [false, true]);
}

#[test]
fn a_log_keeps_few_entries_that_all_have_and_all_that_one_lacks() {
    let kept = [None, Some(1)].map(|frozen| {
        let mut five = Five { frozen, ..Five::new() };
        five.leader().propose_quietly(vec![vec![0].into(); 2000]).unwrap();
        (0..4).for_each(|_| five.tick());
        let (leader, io) = &mut five.replicas[0];
        leader.applied = leader.last();
        leader.start_write(Track::Apply, io);
        leader.raft.store().bytes()
    });
    assert_eq!(kept, [512, 2000]);
}

#[test]
fn the_logs_that_a_node_follows_share_the_room_that_it_keeps_for_lagging_peers() {
    const USUAL: usize = 100 << 10;
    let mut five = Five::new();
    five.replicas.iter_mut().for_each(|(_, io)| io.config.bounds.log_bytes = USUAL);
    assert!((0..30).all(|_| five.propose_quietly(USUAL / 10)));
    five.tick();
    // The followers stand for four groups of the leader's node.
    let ((_, io), followers) = five.replicas.split_first_mut().unwrap();
    Replica::share_stretch(followers.iter_mut().map(|(replica, _)| replica), io);
    let kept = followers.iter_mut().map(|(replica, _)| {
        (replica.applied, replica.held_by_live) = (replica.last(), 0);
        replica.start_write(Track::Apply, io);
        replica.raft.store().bytes() / USUAL
    });
    assert_eq!(Vec::from_iter(kept), [3, 3, 0, 0]);
}
