//! Messages that ride in the envelopes of the control lane.
//!
//! Some for a pool mate need none of their own, as a beat follows within a tick.
//! Those are grants of a route lease whose last one has just gone, so that most of it is left.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::Instant;
use torpor_state::map::{GroupId, NodeId};

use super::Peers;
use crate::wire::{Lane, LeaseMessage, Message};

/// Grants follow each other within two ticks while all is well.
const ROUTINE_GAP_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Riders {
    granted_at: BTreeMap<GroupId, Instant>,
    pub waiting: Vec<Message>,
}

impl Riders {
    pub fn admit(&mut self, message: &Message, now: Instant) -> bool {
        let Message::Lease(LeaseMessage::Grant { group, .. }) = message else { return false };
        self.granted_at.retain(|_, at| now - *at < ROUTINE_GAP_MAX);
        self.granted_at.insert(*group, now).is_some()
    }
}

impl Peers {
    /// For an answer that may overtake those of its own lane, and may come twice.
    pub fn send_on_control_lane(&mut self, to: NodeId, message: Message) {
        if let Some(peer) = self.peers.get_mut(&to).filter(|peer| peer.session.is_some()) {
            peer.outbox[Lane::Control as usize].push(message);
            peer.mark_unsent(to, &mut self.unsent);
        }
    }
}
