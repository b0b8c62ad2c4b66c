//! The `raft` crate's messages in our own encoding, so that no peer's bytes reach its protobuf.

use std::fmt;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};
use torpor_state::disk::{LogEntry, LogPosition};
use torpor_state::map::NodeId;

macro_rules! kinds {
    ($($kind:ident,)*) => {
        /// The only kinds that cross the wire. The others are local, or belong to unused features.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[expect(clippy::enum_variant_names, reason = "they are the crate's own names")]
        enum Kind { $($kind,)* }

        impl Kind {
            fn of(kind: MessageType) -> Kind {
                match kind {
                    $(MessageType::$kind => Kind::$kind,)*
                    other => unreachable!("nothing here makes Raft send {other:?}"),
                }
            }

            fn to_raft(self) -> MessageType {
                match self { $(Kind::$kind => MessageType::$kind,)* }
            }
        }
    };
}

kinds! {
    MsgAppend,
    MsgAppendResponse,
    MsgRequestVote,
    MsgRequestVoteResponse,
    MsgRequestPreVote,
    MsgRequestPreVoteResponse,
    MsgHeartbeat,
    MsgHeartbeatResponse,
    MsgSnapshot,
    MsgTimeoutNow,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftMessage {
    kind: Kind,
    term: u64,
    log: LogPosition,
    commit: LogPosition,
    reject: bool,
    reject_hint: u64,
    context: Bytes,
    entries: Vec<LogEntry>,
    /// Only an offer: the rows of a snapshot are pulled in chunks.
    snapshot: Option<LogPosition>,
}

/// Brief, because most lines of a trace hold several.
impl fmt::Debug for RaftMessage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let RaftMessage { kind, term, log, commit, .. } = self;
        write!(f, "{kind:?} term {term} log {}:{} commit {}", log.term, log.index, commit.index)?;
        if !self.entries.is_empty() {
            write!(f, " entries {}", self.entries.len())?;
        }
        if self.reject {
            write!(f, " rejected, hint {}", self.reject_hint)?;
        }
        self.snapshot.map_or(Ok(()), |position| write!(f, " snapshot {position:?}"))
    }
}

impl RaftMessage {
    /// An answer shares its append's connection, so that each carries TCP's acknowledgment of the other.
    pub(crate) fn concerns_entries(&self) -> bool {
        matches!(self.kind, Kind::MsgAppend | Kind::MsgAppendResponse)
    }

    pub(crate) fn accepts_entries(&self) -> bool {
        matches!(self.kind, Kind::MsgAppendResponse) && !self.reject
    }

    pub(crate) fn from_raft(message: eraftpb::Message) -> RaftMessage {
        RaftMessage {
            kind: Kind::of(message.msg_type),
            term: message.term,
            log: LogPosition { term: message.log_term, index: message.index },
            commit: LogPosition { term: message.commit_term, index: message.commit },
            reject: message.reject,
            reject_hint: message.reject_hint,
            snapshot: message.snapshot.as_ref().map(position_of),
            context: message.context,
            entries: message.entries.iter().map(entry_from_raft).collect(),
        }
    }

    pub(crate) fn into_raft(self, from: NodeId, to: NodeId, voters: &[NodeId]) -> eraftpb::Message {
        eraftpb::Message {
            msg_type: self.kind.to_raft(),
            from: from.0.into(),
            to: to.0.into(),
            term: self.term,
            log_term: self.log.term,
            index: self.log.index,
            commit_term: self.commit.term,
            commit: self.commit.index,
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: self.context,
            entries: self.entries.iter().map(entry_to_raft).collect(),
            snapshot: self.snapshot.map(|position| snapshot_at(position, voters, to)).into(),
            ..Default::default()
        }
    }
}

pub(crate) fn entry_from_raft(entry: &eraftpb::Entry) -> LogEntry {
    let position = LogPosition { term: entry.term, index: entry.index };
    LogEntry { position, data: entry.data.clone() }
}

pub(crate) fn entry_to_raft(entry: &LogEntry) -> eraftpb::Entry {
    let LogPosition { term, index } = entry.position;
    eraftpb::Entry { term, index, data: entry.data.clone(), ..Default::default() }
}

pub(crate) fn position_of(snapshot: &eraftpb::Snapshot) -> LogPosition {
    let metadata = snapshot.get_metadata();
    LogPosition { term: metadata.term, index: metadata.index }
}

pub(crate) fn snapshot_at(at: LogPosition, voters: &[NodeId], reader: NodeId) -> eraftpb::Snapshot {
    let mut snapshot = eraftpb::Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.term, metadata.index) = (at.term, at.index);
    metadata.set_conf_state(conf_state(voters, reader));
    snapshot
}

/// A group as `node` sees it. Only the leader knows of learners besides, and they count for nothing.
pub(crate) fn conf_state(voters: &[NodeId], node: NodeId) -> eraftpb::ConfState {
    let learners = Some(node).filter(|node| !voters.contains(node));
    let id = |node: &NodeId| u64::from(node.0);
    (voters.iter().map(id), learners.iter().map(id)).into()
}
