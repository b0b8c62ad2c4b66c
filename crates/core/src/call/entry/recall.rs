//! Calls whose link has broken. Their holder may only be frozen, and start them when it thaws.
//!
//! A call lease fences what a guest does, and not its start. So such a call is *recalled*, and given up only once its
//! holder has dropped it, is gone, or has had no word of this node for too long to start it.

use torpor_state::map::NodeId;

use super::Entry;
use crate::call::Success;
use crate::config::{LEASE, max_elapsed};
use crate::event::{Effect, RequestId};
use crate::io::Io;
use crate::wire::CallMessage;

impl Entry {
    /// Comes before the calls at `holder` are lost.
    pub fn recall_from(&mut self, holder: NodeId, io: &mut Io) {
        let ids = self.dispatched.keys_where(|_, it| it.holder == holder && it.may_be_unstarted());
        if !ids.is_empty() {
            io.effects.push(Effect::AskIfGone(holder));
        }
        for id in ids {
            self.dispatched.get_mut(id).expect("just found").recalled_until =
                io.now + max_elapsed(LEASE);
            self.recalls.entry(holder).or_default().push(id);
        }
    }

    /// On each tick, as the link may lose any of them.
    pub(super) fn send_recalls(&mut self, io: &mut Io) {
        self.recalls.retain(|holder, ids| {
            ids.retain(|id| self.dispatched.get(*id).is_some_and(|it| io.now < it.recalled_until));
            if !ids.is_empty() {
                io.send(*holder, CallMessage::Recall(ids.clone()));
            }
            !ids.is_empty()
        });
    }

    /// The holder starts none of its calls any more.
    pub fn end_recalls(&mut self, holder: NodeId, io: &mut Io) {
        for id in self.recalls.remove(&holder).unwrap_or_default() {
            self.dropped(id, io);
        }
    }

    /// These attempts have done their work, whatever has become of their results and their leases.
    pub fn succeeded(&mut self, holder: NodeId, successes: Vec<Success>, io: &mut Io) {
        for success in successes {
            if self.dispatched.get(success.id).is_some_and(|it| it.holder == holder)
                && let Some(dispatched) = self.take(success.id)
            {
                dispatched.client.reply_confirmed(success.reply(), io);
            }
        }
    }

    /// The holder will not start this call.
    pub fn dropped(&mut self, id: RequestId, io: &mut Io) {
        self.dispatched.get_mut(id).into_iter().for_each(|it| it.recalled_until = io.now);
        self.lose(id, io);
    }
}
