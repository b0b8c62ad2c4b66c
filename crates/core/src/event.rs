//! All that passes between a node and its driver, which is the server or the simulator.
//!
//! A driver may be slow to carry out any effect, and may die before it does. Safety never depends
//! on how soon an effect happens or an event arrives. Each time in an event or an effect is a [`MachineTime`],
//! except inside an envelope.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use torpor_model::activation::{Activation, ActivationId, Finished, HostId, Responded};
use torpor_model::call::requests::Origin;
use torpor_model::call::{Call, LedgerStatus, Reply};
use torpor_model::files::FileOrder;
use torpor_model::host_call::{Egress, FromGuest, HostCallId, HostResult};
use torpor_model::logs::CallOutput;
use torpor_model::recovery::SignedNotice;
use torpor_model::stream::{Frame, GuestEnd};
use torpor_model::tenant::Owner;
use torpor_model::{
    Code, Digest, Generation, Instant, MachineTime, Name, Outcome, Problem, ServiceId, WallInterval,
};
use torpor_state::disk::{Read, ReadId, ReadResult, Write, Written};
use torpor_state::map::{ClusterMap, GroupId, NodeId, RecoveryEpoch};
use torpor_state::room::DiskSpace;

use crate::channels::{ChannelEffect, ChannelEvent};
use crate::code::repair::{CodeEffect, CodeEvent};
use crate::control::{ControlReply, ControlRequest};
use crate::recovery::Notices;
use crate::telemetry::calls::{Record, Survey, Surveyed};
use crate::telemetry::logs::{LineRead, LinesRead};
use crate::telemetry::note::Note;
use crate::upgrade::{UpgradeEffect, UpgradeEvent};
use crate::wire::{Envelope, Lane};

/// The driver's name for a call or a control request, below 2^62 and never used twice in an incarnation.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct RequestId(pub u64);

impl RequestId {
    /// The core names the calls that it makes itself. The bits from this one on say for whom.
    const ORIGIN_SHIFT: u32 = 62;

    pub(crate) fn of_call(origin: Origin, number: u64) -> RequestId {
        let bits: u64 = match origin {
            Origin::Client => 0,
            Origin::Service => 1,
            Origin::Schedule => 2,
            Origin::Job => 3,
        };
        RequestId(bits << Self::ORIGIN_SHIFT | number)
    }

    /// Of a call.
    pub(crate) fn origin(self) -> Origin {
        match self.0 >> Self::ORIGIN_SHIFT {
            0 => Origin::Client,
            1 => Origin::Service,
            2 => Origin::Schedule,
            _ => Origin::Job,
        }
    }
}

/// An end of [streams](torpor_model::stream) that the driver keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Port {
    Client(RequestId),
    /// Of an outbound request.
    Server(HostCallId),
}

#[derive(Debug)]
pub enum Event {
    /// Gets exactly one `Effect::Reply`, unless it is hung up first. Its deadline counts from
    /// `arrived`, when its headers came.
    Call {
        id: RequestId,
        call: Call,
        arrived: MachineTime,
    },
    /// The client of a call is gone.
    HungUp {
        id: RequestId,
    },
    /// Gets exactly one `Effect::ControlReply`.
    Control {
        id: RequestId,
        request: ControlRequest,
    },

    /// `from` is who the link authenticated.
    Envelope {
        from: NodeId,
        envelope: Envelope,
    },
    /// Envelopes to or from `peer` may have been lost. Without this, a forwarded call whose
    /// envelope is lost waits for its deadline.
    LinkBroke {
        peer: NodeId,
    },
    /// After a `LinkBroke`: nothing listens at the peer's address, so its process has ended. Only speed rests on it.
    PeerGone {
        peer: NodeId,
    },
    /// All the notices of recoveries that the driver keeps. Give it at the start, and whenever there are more.
    Notices(Notices),
    /// A member, which may have no link, has proved that its map is of a later epoch for which it has no notice.
    Outrun {
        peer: NodeId,
        epoch: RecoveryEpoch,
    },

    /// The time since the Unix epoch, however wrong. Give it at the start and once per `TICK`.
    WallClock(Duration),
    /// Give it at the start, and within a `TICK` whenever it [differs](DiskSpace::differs_from).
    DiskSpace(DiskSpace),
    /// The driver was behind with its sockets, and has refused so many calls unread.
    Unread {
        calls: u32,
    },
    Surveyed(Surveyed),
    LinesRead(Box<LinesRead>),
    /// The driver's own lines for a service's log.
    Remark(Box<CallOutput>),

    Written(Written),
    Read {
        id: ReadId,
        result: ReadResult,
    },
    CodePushed {
        upload: RequestId,
        to: NodeId,
        synced: bool,
    },
    CodeFetched {
        component: Digest,
        synced: bool,
    },
    Code(CodeEvent),
    Channel(ChannelEvent),

    HostUp(HostId),
    /// Sent by a host's own event loop, once per `TICK`.
    HostBeat(HostId),
    /// The host's process is dead, and none of its activations will report.
    HostDown(HostId),
    /// This and the next two name the host that really sent them, whatever they say.
    Responded(HostId, Responded),
    Finished(HostId, Finished),
    Guest(HostId, FromGuest),
    /// A call for files finds this record missing or damaged. Gets `Effect::FilesRepaired`, unless it is cancelled.
    FilesLack(ActivationId, Digest),
    Outbound {
        id: HostCallId,
        result: HostResult,
    },

    /// The process is to end. It may do so at any time, and costs no call once `Node::has_left`.
    Stop(Stop),
    /// Since when the driver has read the oldest body of a call that the core does not have yet.
    OldestBody(Option<MachineTime>),
    Upgrade(UpgradeEvent),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// Clients may still come.
    Announced,
    /// No further `Event::Call` comes.
    Closed,
}

#[derive(Debug)]
pub enum Effect {
    /// If it is the head of a stream, a success or a reset follows as the last of its frames.
    Reply {
        id: RequestId,
        reply: FencedReply,
    },
    ControlReply {
        id: RequestId,
        reply: Result<ControlReply, Problem>,
    },

    Channel(ChannelEffect),
    Frame(Port, Frame),
    GuestFrame {
        host: HostId,
        end: GuestEnd,
        tenant: Name,
        frame: Frame,
    },

    /// May be lost, delayed or duplicated.
    Send {
        to: NodeId,
        lane: Lane,
        envelope: Envelope,
    },

    /// Gets `Event::Written`, and none other on its track is issued until then. If it fails, the node must
    /// stop: nobody knows what the disk holds.
    Write(Write),
    /// Gets `Event::Read`. It sees at least every write that was reported before it was issued.
    Read {
        id: ReadId,
        read: Read,
    },
    /// Ends what `Read::Snapshot` began for this reader, if anything.
    ReleaseSnapshot {
        group: GroupId,
        reader: NodeId,
    },
    /// Sends the code that the driver holds for a `ControlRequest::Upload` to a node, which may be
    /// this one. Gets one `Event::CodePushed`, with `synced` only if the code is durable there.
    PushCode {
        upload: RequestId,
        to: NodeId,
    },
    /// Makes this node's copy of a component whole and durable: from a peer's copy, or, where `from`
    /// is this node, from whatever of its own is undamaged. Gets one `Event::CodeFetched`, and soon
    /// if the peer is silent.
    FetchCode {
        component: Digest,
        from: NodeId,
    },
    /// These will soon run here, so their code is worth having in memory. May be ignored.
    ReadCodeAhead(Vec<Digest>),
    Code(CodeEffect),

    /// Gets `Event::Finished`, or `Event::HostDown`.
    Run {
        host: HostId,
        activation: Box<Activation>,
    },
    /// The same, on `HostId::FILES`.
    ServeFiles(Box<FileOrder>),
    FilesRepaired {
        id: ActivationId,
        whole: bool,
    },
    Cancel {
        host: HostId,
        id: ActivationId,
    },
    /// Gets `Event::HostDown`, and `Event::HostUp` for the replacement.
    KillHost(HostId),
    /// Gets `Event::PeerGone` if the peer's process has ended. Of a pool mate, that is told unasked.
    AskIfGone(NodeId),
    /// Answers a guest's host call.
    Answer {
        host: HostId,
        id: HostCallId,
        tenant: Name,
        result: HostResult,
    },
    /// Gets one `Event::Outbound`, unless it is aborted first. Read the clock directly before each lookup, attempt to
    /// connect and write. From `valid_until` on, those wait for the answer to a [`Frame::AskFence`].
    /// After the head of a stream, a second `Event::Outbound` follows its frames.
    SendOutbound {
        id: HostCallId,
        owner: Owner,
        outbound: Box<Egress>,
        valid_until: MachineTime,
        /// Its service's. A connection that the guest is done with waits so long for its server's close.
        timeout: Duration,
    },
    AbortOutbound(HostCallId),

    /// The machine may have been paused with its clock within this span. All copies of name leases end with it,
    /// and the history of calls must hear of it.
    ClockDoubted(RangeInclusive<MachineTime>),

    /// Once a second: the time by most wall clocks, if enough are heard. Stored logs expire by it.
    Present(Option<WallInterval>),

    /// The map that is now in force. It comes at the start too, and before any envelope that needs it.
    Map(Arc<ClusterMap>),
    /// Has the driver keep this notice, and show it to every node that it can reach.
    Announce(SignedNotice),
    /// Gets `Event::OldestBody`.
    FindOldestBody,
    /// The node is being removed, so its clients' connections should end within `Bounds::removal_notice`.
    DismissClients,
    Upgrade(UpgradeEffect),

    /// A guest's call or a firing has ended. The driver records its own clients' calls.
    Called(ServiceId, Box<Record>),
    /// For the driver's [stored logs](crate::telemetry::stored), and any export.
    Printed(Box<CallOutput>),
    /// Gets `Event::LinesRead` from those. May be ignored.
    ReadLines(Box<LineRead>),
    /// Gets `Event::Surveyed` from the driver's [history](crate::telemetry::calls::History), or from those logs. May be ignored.
    Survey(Box<Survey>),
    /// The CPU time of the calls that have lately ended here, for that history. May be ignored.
    Ran(Vec<((ServiceId, Generation), u64)>),
    /// For both. May be ignored.
    ForgetCalls {
        tenant: Name,
        up_to: Generation,
    },

    Note {
        note: Note,
        group: Option<GroupId>,
    },
}

/// A reply that may go stale on its way to the client.
#[derive(Debug)]
pub struct FencedReply {
    pub(crate) reply: Reply,
    pub(crate) valid_until: MachineTime,
    /// The guest was told that its client has a success, and may go on acting. So the client must
    /// get this reply or none, and never a failure in its place.
    pub is_confirmed: bool,
    /// How many holders sent the call back untouched, before this reply.
    pub redirects: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Overload {
    Refusal,
    /// The call had a key, and not even its refusal could be recorded.
    Undecided,
}

impl FencedReply {
    /// The size of the guest's body, for which a driver must find room before the last check.
    pub fn body_bytes(&self) -> usize {
        match &self.reply.outcome {
            Outcome::Success(response) => response.body.len(),
            Outcome::Problem(_) => 0,
        }
    }

    /// Whether this very request was turned away for lack of capacity.
    pub(crate) fn overload(&self) -> Option<Overload> {
        let Outcome::Problem(Problem { code: Code::Overloaded, .. }) = self.reply.outcome else {
            return None;
        };
        match self.reply.ledger_status {
            LedgerStatus::Unkeyed | LedgerStatus::Recorded => Some(Overload::Refusal),
            LedgerStatus::Undecided => Some(Overload::Undecided),
            LedgerStatus::Replayed | LedgerStatus::Streaming | LedgerStatus::Announced => None,
        }
    }

    /// Whether its service was found.
    pub fn has_generation(&self) -> bool {
        self.reply.generation.is_some()
    }

    /// For a call whose body was to follow: whether to collect that, and call again.
    pub fn wants_whole(&self) -> bool {
        matches!(&self.reply.outcome, Outcome::Problem(it) if it.code == Code::BodyTooLarge)
    }

    /// The first fence, if this is the head of a stream.
    pub fn stream_fence(&self) -> Option<Instant> {
        self.reply.ledger_status.is_head().then_some(self.valid_until.0)
    }

    /// The last check. Read the clock and call this directly before writing to the client.
    pub fn release(self, now: MachineTime) -> Reply {
        self.reply.fenced(self.valid_until, now)
    }
}
