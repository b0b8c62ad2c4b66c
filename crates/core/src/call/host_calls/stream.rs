//! Streams between a guest and what it has called. Such a host call stays pending after the head of its
//! answer, so it is called off and fenced as any other is. Its result becomes its last frame.

use torpor_model::host_call::{HostCallId, HostFailure, HostReply, HostResult, NetworkFailure};
use torpor_model::stream::Frame;
use torpor_model::{Code, Instant, MachineTime};
use torpor_state::planted::Bug;

use super::{HostCalls, Pending, Work};
use crate::call::{Cells, Entry, stream};
use crate::config::CHECK_LASTS;
use crate::event::{Effect, Port};
use crate::io::Io;

impl HostCalls {
    pub fn pass_from_guest(
        &mut self,
        (id, frame): (HostCallId, Frame),
        entry: &mut Entry,
        cells: &mut Cells,
        io: &mut Io,
    ) {
        let Some(Pending { host, work, credits, .. }) = self.pending.get_mut(id) else { return };
        if !credits.allow_from_guest(&frame) {
            return cells.distrust(*host, io);
        }
        match work {
            Work::Outbound(_) => io.effects.push(Effect::Frame(Port::Server(id), frame)),
            // A guest listens from the start, and so misses no last frame.
            Work::Service { request, .. } => _ = entry.pass_to_holder(*request, frame, io),
            _ => {}
        }
    }

    pub fn pass_to_guest(&mut self, id: HostCallId, frame: Frame, effects: &mut Vec<Effect>) {
        if let Some(Pending { host, tenant, credits, .. }) = self.pending.get_mut(id) {
            credits.note_to_guest(&frame);
            let (host, end, tenant) = (*host, id.into(), tenant.clone());
            effects.push(Effect::GuestFrame { host, end, tenant, frame });
        }
    }
}

pub(super) fn refence_outbound(id: HostCallId, fence: Instant, io: &mut Io) {
    let until = match io.planted(Bug::EndlessUploadFence) {
        false => fence.min(io.now + CHECK_LASTS),
        true => Instant::NEVER,
    };
    io.effects.push(Effect::Frame(Port::Server(id), Frame::Fence(io.on_machine(until))));
}

pub(super) fn abort(id: HostCallId, io: &mut Io) {
    if io.planted(Bug::CutUploadEnds) {
        let frames = [Frame::End(Default::default()), Frame::Fence(MachineTime::NEVER)];
        return io.effects.extend(frames.map(|frame| Effect::Frame(Port::Server(id), frame)));
    }
    io.effects.push(Effect::AbortOutbound(id));
}

pub(super) fn is_head(result: &HostResult) -> bool {
    match result {
        Ok(HostReply::Service { reply, .. }) => reply.ledger_status.is_head(),
        other => matches!(other, Ok(HostReply::Head(_) | HostReply::Connected)),
    }
}

pub(super) fn last_frame(result: HostResult) -> Frame {
    Frame::Reset(match result {
        Ok(HostReply::Service { reply, valid_until }) => {
            return stream::last_frame(reply, valid_until);
        }
        Ok(_) => return Frame::Success(MachineTime::NEVER),
        Err(HostFailure::Problem(problem)) => problem,
        Err(HostFailure::Network(NetworkFailure::ResponseTimeout, _)) => {
            Code::DeadlineExceeded.because("the server sent no more in time")
        }
        Err(_) => Code::InvalidRequest.because("the exchange with the server was cut short"),
    })
}
