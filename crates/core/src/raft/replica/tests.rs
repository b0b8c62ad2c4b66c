//! Orders of messages around a snapshot that are too rare for a sweep of seeds to meet.

use raft::eraftpb::Message;
use torpor_model::Instant;
use torpor_state::disk::{GroupWrite, Track, Trust, Written};
use torpor_state::map::map_of;

use super::*;
use crate::config::Config;
use crate::wire::raft::snapshot_at;

const GROUP: GroupId = GroupId::ROOT;
const TERM: u64 = 2;

struct Follower {
    replica: Replica,
    leader: NodeId,
    io: Io,
}

impl Follower {
    /// It has staged all rows of a snapshot, and Raft has just taken the offer.
    fn restoring() -> Follower {
        let map = std::sync::Arc::new(map_of(3));
        let (node, leader) = (map.replicas(GROUP)[0], map.replicas(GROUP)[1]);
        let io = Io::new(Config::of(node, map), Instant(0));
        let base = Some(LogPosition { term: 1, index: 1 });
        let replica = Replica::new(GROUP, RecoveredGroup::of_successor(Trust::Whole, base), &io);
        let mut follower = Follower { replica, leader, io };
        follower.pull(100);
        follower.write().expect("the rows are staged");
        follower
    }

    fn step(&mut self, msg_type: MessageType, message: Message) {
        let (from, to) = (self.leader.0.into(), self.io.config.node.0.into());
        self.replica.step(Message { msg_type, from, to, term: TERM, ..message }, &mut self.io);
    }

    fn offer(&mut self, index: u64) {
        let (voters, node) = (self.io.config.map.replicas(GROUP), self.io.config.node);
        let snapshot = Some(snapshot_at(LogPosition { term: TERM, index }, voters, node)).into();
        self.step(MessageType::MsgSnapshot, Message { snapshot, ..Message::default() });
    }

    fn pull(&mut self, index: u64) {
        self.offer(index);
        let request = PieceRequest { number: self.io.number() - 1, since: None, after: None };
        let changes = Changes { position: LogPosition { term: TERM, index }, ..Changes::default() };
        let piece = SnapshotMessage::Piece { request, changes, outrun: false };
        self.replica.receive(self.leader, GroupMessage::Snapshot(piece), &mut self.io);
    }

    fn write(&mut self) -> Option<GroupWrite> {
        self.replica.poll(0, &mut self.io);
        let write = self.replica.start_write(Track::Log, &self.io)?;
        self.replica.written(&mut Written::default(), &mut self.io);
        Some(write)
    }
}

#[test]
fn the_rows_of_a_newer_snapshot_are_never_installed_as_those_of_the_last() {
    let mut follower = Follower::restoring();
    follower.pull(200);
    let write = follower.write().unwrap();
    assert_eq!((write.stage, write.install.map(|it| it.index)), (None, Some(100)));
}

#[test]
fn a_late_call_to_take_over_is_ignored_while_a_snapshot_is_installed() {
    let mut follower = Follower::restoring();
    follower.replica.poll(0, &mut follower.io);
    follower.step(MessageType::MsgTimeoutNow, Message::default());
    follower.write().unwrap();
    assert_eq!((follower.replica.term(), follower.replica.applied()), (TERM, 100));
}
