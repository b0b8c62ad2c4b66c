//! Hands each message to its protocol.

mod call;
mod lease;
mod membership;
mod recovery;
mod rpc;
mod telemetry;

use torpor_state::map::NodeId;

use super::Node;
use crate::io::Waiter;
use crate::telemetry::note::Note;
use crate::wire::{Envelope, Lane, LeaderMessage, Message};

impl Node {
    pub(super) fn open(&mut self, from: NodeId, envelope: Envelope) {
        // On a detour, only its tests show how the link is.
        let timed = if self.io.peers.has_relay(from) { Lane::Calls } else { Lane::Control };
        if [Lane::Control, timed].contains(&envelope.lane)
            && let Some(late) = self.io.peers.lateness_of(from, envelope.sent, self.io.now)
        {
            self.health.links.hear(from, late);
        }
        self.open_from_any_way(from, envelope);
    }

    fn open_from_any_way(&mut self, from: NodeId, envelope: Envelope) {
        if !self.admits(from, envelope.recovery_epoch) {
            return;
        }
        if let Some(by) = self.io.peers.leap(from, &envelope, self.io.now) {
            self.leap(by);
        }
        let may_have_status = envelope.lane == Lane::Control;
        let received = self.io.peers.receive(from, envelope, self.io.now);
        self.act_on_doubt();
        self.stirred |= received.restarted;
        if received.restarted {
            self.io.note(Note::PeerRestarted, None);
            self.groups.values_mut().for_each(|group| group.forget(from));
            self.part_with(from);
        }
        if received.leaders_changed {
            self.io.resend_rpcs();
        }
        if received.checked {
            self.is_checked_further = true;
            self.retry_renewals();
            self.retry_waiters(|it| !matches!(it, Waiter::HostCall(_)));
        }
        self.io.compare_maps(from);
        if may_have_status {
            self.compare_orders(from);
            self.stirred |= self.io.upgrade.wait.is_some();
        }
        for message in received.messages {
            self.receive(from, message);
            self.settle();
        }
    }

    pub(super) fn receive(&mut self, from: NodeId, message: Message) {
        self.stirred |= message.concerns_whole_node();
        match message {
            // Its leases run out, and its logs stand still.
            Message::Group(..) | Message::Leader(..) | Message::Lease(_)
                if self.recovery.is_shut_out => {}
            Message::Group(message, id) => {
                if let Some(group) = self.groups.get_mut(&id) {
                    group.receive(from, message, &mut self.io);
                }
            }
            Message::Leader(message, id) => {
                if let LeaderMessage::RenewLingering { .. } = message {
                    self.let_linger(from, id);
                }
                if let Some(group) = self.groups.get_mut(&id) {
                    group.receive_as_leader(from, message, &mut self.io);
                }
            }
            Message::Membership(message) => self.receive_membership(from, message),
            Message::Rpc(message) => self.receive_rpc(message),
            Message::Call(message) => self.receive_call(from, message),
            Message::Lease(message) => self.receive_lease(from, message),
            Message::Recovery(message) => self.receive_recovery(from, message),
            Message::Channel(message) => self.receive_channel(from, message),
            Message::Telemetry(message) => self.receive_telemetry(from, message),
        }
    }
}
