//! Between members: their status, the map, their clocks, and leaving.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::api::{Membership, Sickness};
use torpor_state::map::{ClusterMap, GroupId, MapVersion, NodeId};
use torpor_state::room::Room;

use super::Lane;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a `Message` is as large in any case")]
pub enum MembershipMessage {
    PeerStatus(PeerStatus),
    PullMap,
    Map(Arc<ClusterMap>),
    /// The sender's time since the Unix epoch. Sent on every tick.
    WallClock(Duration),
    /// The sender is stopping, drained or being removed, and repeats this until it gets a `Farewell`.
    Leaving,
    /// The sender waits for no result from the receiver, and will send it no call. If it is `stopping`
    /// itself, it has no call left that needs the receiver's vote.
    Farewell {
        stopping: bool,
    },
    /// Gets `ClockChecked` at once. All that matters is in the envelopes of these two.
    CheckClock,
    ClockChecked,
    /// This pool mate of the sender has stopped beating.
    Silent(NodeId),
    /// The sender does not reach this node, and asks the receiver to pass that on.
    RelayTo(NodeId, Relayed),
    RelayedFrom(NodeId, Relayed),
}

/// An envelope on a detour.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relayed {
    pub lane: Lane,
    /// Its sender does not hear its receiver, which is to answer through the same relay.
    pub seeks: bool,
    pub envelope: Bytes,
}

impl MembershipMessage {
    pub(super) fn lane(&self) -> Lane {
        match self {
            Self::Map(_) => Lane::Log,
            // A call waits for these, and that lane's threads take calls too.
            Self::CheckClock | Self::ClockChecked => Lane::Calls,
            Self::RelayTo(_, relayed) | Self::RelayedFrom(_, relayed) => relayed.lane,
            _ => Lane::Control,
        }
    }
}

/// What a node can do for others. It is also the heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    /// The groups that it leads, with their terms.
    pub leads: Vec<(GroupId, u64)>,
    /// The shards whose calls it takes.
    pub serves: Vec<GroupId>,
    pub ready: bool,
    pub map: MapVersion,
    /// The order to drain or to leave, once it holds no group and has no call that this must wait for.
    pub carried_out: Option<Membership>,
    /// The same of each member that it hears and that is not active, for nodes that cannot hear that one.
    pub heard: Vec<(NodeId, Option<Membership>)>,
    pub stopping: bool,
    pub engine: Option<u64>,
    /// It is behind with its code, whether or not others can take its calls.
    pub lacks_code: bool,
    /// An example for each shard that may name code of which it can get no whole copy.
    pub lost_code: Vec<(GroupId, torpor_model::api::LostCode)>,
    /// Of the root's leader: the members that get no copy for a while, as moves keep filling their disks.
    pub resting: Vec<NodeId>,
    /// The replicas that it must hear from before it votes in a group.
    pub awaits: Vec<(GroupId, NodeId)>,
    /// What its disk, its processor and its links would add to a request that it leads.
    pub delay: Duration,
    /// What it adds to a call that enters there, by which balancers choose.
    pub call_delay: Duration,
    /// The pool mates whose envelopes came late in its last tick, with the milliseconds.
    pub late: Vec<(NodeId, u8)>,
    pub sick: Option<Sickness>,
    /// The members that it reaches only through a third.
    pub unreached: Vec<NodeId>,
    pub room: Option<Room>,
    pub program: Arc<torpor_model::upgrade::ProgramStatus>,
}

/// How busy a node was at its last tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub free_cells: u32,
    /// The share of its calls that should go to other replicas, if any is better off.
    pub spare_percent: u8,
    /// The median of the calls that it forwards itself, if there are enough.
    pub transit_ms: Option<u8>,
}
