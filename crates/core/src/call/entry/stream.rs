//! Streams at a call's entry. Once one has begun, only the holder keeps the service's `timeout`, as each
//! frame moves it. The entry still keeps its client's, and still gives a silent holder up.

use torpor_model::call::{LedgerStatus, Reply};
use torpor_model::stream::Frame;
use torpor_model::{Code, Instant, MachineTime};
use torpor_state::map::{Hash, NodeId};
use torpor_state::planted::Bug;

use super::Entry;
use crate::call::StreamMessage;
use crate::event::RequestId;
use crate::io::Io;

impl Entry {
    pub fn pass_head(&mut self, from: NodeId, id: RequestId, head: (Reply, Instant), io: &mut Io) {
        let Some(dispatched) = self.awaited_from(from, id) else { return };
        if head.0.ledger_status == LedgerStatus::Streaming {
            dispatched.lift_timeout();
        }
        let fence = if io.planted(Bug::EndlessStreamFence) { Instant::NEVER } else { head.1 };
        dispatched.client.reply(head.0, fence, io);
        dispatched.client.has_head = true;
    }

    /// The frames for the client, now that this one has come.
    pub fn order(&mut self, from: NodeId, id: RequestId, number: u64, frame: Frame) -> Vec<Frame> {
        let Some(dispatched) = self.awaited_from(from, id) else { return Vec::new() };
        if let Frame::Credit(_) = frame {
            dispatched.lift_timeout();
        }
        dispatched.stream().order(number, frame)
    }

    /// If the call is over, returns a last frame. Its client may not have been listening for the real one.
    pub fn pass_to_holder(&mut self, id: RequestId, frame: Frame, io: &mut Io) -> Option<Frame> {
        let Some(dispatched) = self.dispatched.get_mut(id) else {
            return Some(Frame::Reset(
                Code::LeaseLost.because("the call failed as its stream began"),
            ));
        };
        let is_hasty = io.planted(Bug::EndIsSuccess) && frame == Frame::Taken;
        let message = StreamMessage::ToHolder(dispatched.stream().number(&frame), frame);
        message.send(dispatched.holder, id, Hash::of_tenant(&dispatched.service.tenant), io);
        is_hasty.then_some(Frame::Success(MachineTime::NEVER))
    }

    /// Whoever has the request's body takes this refusal as the sign to collect it, and to call again.
    pub fn want_whole(&mut self, id: RequestId, io: &mut Io) {
        if let Some(dispatched) = self.take(id) {
            dispatched.client.reject(Code::BodyTooLarge.because("the service does not stream"), io);
        }
    }
}
