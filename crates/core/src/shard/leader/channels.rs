//! What a leader does for its [relay](crate::channels): it raises the epoch, has a quorum confirm it, and tells of
//! services that may have ended.

use torpor_model::tenant::TenantState;
use torpor_state::map::NodeId;
use torpor_state::{Applied, Command};

use super::{Chore, Confirmable, Leader};
use crate::channels::{ChannelMessage, FromRelay};
use crate::io::Io;

impl Leader {
    /// One that is handing its shard over takes nothing new, so that its senders turn to the successor.
    pub fn receive_for_relay(&mut self, from: NodeId, message: ChannelMessage, io: &mut Io) {
        let incarnation = io.peers.incarnation(from).expect("it was just heard");
        match message {
            _ if self.has_released() || self.standings.are_awaited() => {}
            ChannelMessage::Publish { publish, fence, .. } => {
                let members = io.config.map.members.iter().map(|member| member.id);
                self.relay.publish(from, (publish, fence), members, io.now)
            }
            ChannelMessage::FromEntry { session, message, .. } => {
                self.relay.receive((from, incarnation), session, message, io.now)
            }
            _ => {}
        }
    }

    pub(super) fn tick_relay(&mut self, io: &Io) {
        if io.config.map.group(self.group).is_some() && !io.config.map.is_sealed(self.group) {
            self.relay.outlast(io.recovery_epoch);
        }
        self.relay.tick(io.config.map.members.iter().map(|member| member.id), io.now);
    }

    pub(super) fn tell_relay(&mut self, applied: &Applied) {
        if let Some(epoch) = applied.channel_epoch {
            self.relay.epoch_raised(epoch);
        }
        if let Some((id, route)) = &applied.route
            && route.life.refusal(id).is_some()
        {
            self.relay.recheck(&id.tenant, Some(&id.service));
        }
        let is_end = |it: &&torpor_state::NewStanding| {
            it.state != TenantState::Active || it.next_owner.is_some()
        };
        if let Some(standing) = applied.standing.as_deref().filter(is_end) {
            self.relay.recheck(&standing.tenant, None);
        }
    }

    pub(super) fn serve_relay(&mut self, io: &Io) {
        if self.relay.wants_epoch_raised() {
            self.start_chore(Chore::RaiseChannelEpoch, &Command::RaiseChannelEpoch, io);
        }
        if let Some(number) = self.relay.take_unconfirmed() {
            self.confirm_first(Confirmable::Publishes(number));
        }
    }

    pub(super) fn send_for_relay(&mut self, io: &mut Io) {
        self.relay.send_confirmed(io.now);
        for (to, mut message) in self.relay.outbox.drain(..) {
            match &mut message {
                ChannelMessage::FromRelay {
                    message: FromRelay::Deliver { valid_until, .. },
                    ..
                } => {
                    *valid_until = io.peers.estimate(to, *valid_until, io.now);
                    io.send(to, message)
                }
                ChannelMessage::FromRelay { .. } => io.send_aside(to, message),
                _ => io.send(to, message),
            }
        }
    }
}
