//! In a large cluster most pairs are silent. A request that judges peers by their presence first gives
//! those a moment to answer.

use std::time::Duration;

use torpor_state::map::{Hash, NodeId};

use super::{Control, ControlRequest};
use crate::event::RequestId;
use crate::io::Io;

pub const GREETING_WAIT: Duration = Duration::from_millis(400);

pub(super) struct Greeting {
    request: ControlRequest,
    /// With those that were present at first, as a quiet one may stop being so during the wait.
    awaited: Vec<NodeId>,
}

fn are_present(nodes: &[NodeId], io: &Io) -> bool {
    nodes.iter().all(|node| io.peers.peer_status(*node, io.now).is_some())
}

impl Control {
    pub(super) fn greet(&mut self, id: RequestId, request: ControlRequest, io: &mut Io) {
        let map = &io.config.map;
        let mut awaited = match &request {
            ControlRequest::Upload { service, .. } => {
                map.shard_at(Hash::of_service(service)).replicas.clone()
            }
            ControlRequest::Cluster
            | ControlRequest::DraftOrder(..)
            | ControlRequest::Logs { .. }
            | ControlRequest::Calls { .. } => map.members.iter().map(|it| it.id).collect(),
            _ => Vec::new(),
        };
        awaited.retain(|node| io.peers.greet(*node, io.now) || io.peers.is_present(*node, io.now));
        match are_present(&awaited, io) {
            true => self.start(id, request, io),
            false => {
                self.greeting.insert(id, io.now + GREETING_WAIT, Greeting { request, awaited })
            }
        }
    }

    pub(super) fn end_greetings(&mut self, io: &mut Io) {
        for id in self.greeting.keys_where(|_, greeting| are_present(&greeting.awaited, io)) {
            let greeting = self.greeting.remove(id).expect("just found");
            self.start(id, greeting.request, io);
        }
        while let Some((id, greeting)) = self.greeting.pop_due(io.now) {
            self.start(id, greeting.request, io);
        }
    }
}
