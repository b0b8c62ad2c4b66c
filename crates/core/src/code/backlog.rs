//! When a node is so far behind with its code that it should leave calls to other replicas.
//!
//! That is so from its start, or from when a replica fell behind, until it has caught up and has what its
//! rows name, which after a change of engine is everything. A replica also falls behind if its code is slow
//! to come. It is also so whenever it lacks code beside a replica with another engine, as it may then have to
//! compile. Code that a whole pass could not obtain does not count, since it may be gone for good.
//!
//! This only chooses who takes calls. Whether the disk has its uploads is for the [audit](super::audit).

use std::time::Duration;

use torpor_model::Instant;
use torpor_state::map::NodeId;

use crate::config::LEASE;
use crate::io::Io;

/// How long after its start a node waits to hear its fellows, which may spare it a compile.
const FELLOWS_WAIT: Duration = LEASE.saturating_mul(2);

/// A pass that spends this long on the code of the node's own groups shows that it is behind. Passes that
/// fail count together.
const FETCH_TICKS_MAX: u32 = 30;

pub(crate) struct CodeBacklog {
    started: Instant,
    since_start: bool,
    hopeless: u64,
    /// What was wanted when the present pass began, until that pass obtains something.
    fruitless: Option<u64>,
    fetch_ticks: u32,
    /// The present pass has failed to obtain some code that a replica may have.
    has_failed: bool,
}

impl CodeBacklog {
    pub fn new(started: Instant) -> CodeBacklog {
        CodeBacklog {
            started,
            since_start: true,
            hopeless: 0,
            fruitless: None,
            fetch_ticks: 0,
            has_failed: false,
        }
    }

    /// `is_fetching` is about the code of groups that this node votes in.
    pub fn tick(&mut self, wanted: u64, is_catching_up: bool, is_fetching: bool) {
        let is_fetching = is_fetching || self.has_failed;
        self.fetch_ticks = if wanted == 0 { 0 } else { self.fetch_ticks + u32::from(is_fetching) };
        self.since_start |= self.is_slow();
        self.hopeless = self.hopeless.min(wanted);
        self.fruitless = self.fruitless.map(|fruitless| fruitless.min(wanted));
        self.since_start = is_catching_up || (self.since_start && wanted > self.hopeless);
    }

    pub fn is_slow(&self) -> bool {
        self.fetch_ticks > FETCH_TICKS_MAX
    }

    pub fn may_fetch(&self, io: &Io) -> bool {
        io.now - self.started >= FELLOWS_WAIT || fellows(io).all(|it| io.engine_of(it).is_some())
    }

    pub fn begin_pass(&mut self, wanted: u64) {
        if !std::mem::take(&mut self.has_failed) {
            self.fetch_ticks = 0;
        }
        self.hopeless = self.fruitless.replace(wanted).unwrap_or(self.hopeless);
    }

    pub fn obtained_some(&mut self) {
        self.fruitless = None;
    }

    pub fn failed_some(&mut self) {
        self.has_failed = true;
    }

    pub fn is_behind(&self, wanted: u64, io: &Io) -> bool {
        wanted > self.hopeless
            && (self.since_start || fellows(io).any(|it| io.has_other_engine(it)))
    }
}

/// Whether each of this node's shards is served by a replica that is not behind.
pub(crate) fn others_can_stand_in(io: &Io) -> bool {
    let (node, map) = (io.config.node, &io.config.map);
    map.groups_of(node).filter(|group| !group.is_root()).all(|group| {
        let others = map.replicas(group).iter().filter(|peer| **peer != node);
        let mut peer_statuses = others.filter_map(|peer| io.peers.peer_status(*peer, io.now));
        peer_statuses
            .any(|peer_status| !peer_status.lacks_code && peer_status.serves.contains(&group))
    })
}

/// Whether each of this node's groups has another replica that is ready.
pub(crate) fn others_are_ready(io: &Io) -> bool {
    let (node, map) = (io.config.node, &io.config.map);
    let is_ready = |peer: &NodeId| {
        *peer != node
            && io.peers.peer_status(*peer, io.now).is_some_and(|peer_status| peer_status.ready)
    };
    map.groups_of(node).all(|group| map.replicas(group).iter().any(is_ready))
}

fn fellows(io: &Io) -> impl Iterator<Item = NodeId> {
    let map = &io.config.map;
    map.groups_of(io.config.node).flat_map(|group| map.replicas(group)).copied()
}

impl Io {
    fn engine_of(&self, node: NodeId) -> Option<u64> {
        self.peers.peer_status(node, self.now)?.engine
    }

    /// Whether the node is known to have native code that this one cannot run.
    pub fn has_other_engine(&self, node: NodeId) -> bool {
        self.engine_of(node).is_some_and(|engine| engine != self.config.engine)
    }
}
