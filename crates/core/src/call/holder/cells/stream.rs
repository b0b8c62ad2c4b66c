//! Streams at a call's holder, which gives their fences and keeps their time.
//!
//! A fence is the end of the route lease that the call was pinned under, once a second clock has borne
//! that out. Each frame gives the call its service's `timeout` anew, up to the node's limit for streams.
//! A call that waits for a slow reader further on gets it too: as its caller moves, or as its upload is taken.
//! A streamed response counts as complete only after its reader has taken all of it.
//!
//! An announced response takes the same way, but gets no more time, and only its result has a fence.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_model::Instant;
use torpor_model::Outcome;
use torpor_model::activation::{ActivationId, HostId, Responded};
use torpor_model::call::{LedgerStatus, Reply};
use torpor_model::host_call::HostCallId;
use torpor_model::limits::TIMEOUT_MAX;
use torpor_model::stream::{FREE_BYTES, Frame, Streams, WHOLE_BYTES_MAX};
use torpor_model::tenant::Usage;

use super::ending::reply;
use super::{Admitted, Answer, Cells, LAPSED, Stage};
use crate::call::StreamMessage;
use crate::call::stream::{Credits, Sequence};
use crate::call::{AcceptedCall, CallId, PinnedCall};
use crate::config::{CHECK_LASTS, LEASE};
use crate::event::Effect;
use crate::io::{Io, Waiter};
use crate::shard::lease::RouteLeases;
use crate::tenancy::meter;

/// Callees are given their caller's new deadline once it has moved by this part of its `timeout`, or else at the next tick.
const EXTENSION_PARTS: u32 = 8;
/// So a guest that sends its upload again and again runs into its `timeout`.
const PASSES_MAX: usize = 4;

#[derive(Default)]
pub(super) struct Stream {
    sequence: Sequence,
    credits: Credits,
    response: Progress,
    upload: Upload,
    /// Only where that renews the timeout.
    pub moved_at: Instant,
    extended_callees_at: Instant,
    /// The latest that the reader was given.
    fence: Instant,
}

/// Which host calls may be passing the request's body on. Others are the guest's own work, and renew nothing.
#[derive(Default)]
struct Upload {
    bytes: usize,
    has_ended: bool,
    /// The last host call that had credit before the end, or the one after that, which takes the last part.
    /// Then also each whose body is too large to leave at once, until [`PASSES_MAX`] times the upload has left.
    last_carrier: Option<u32>,
    has_last_part: bool,
    /// What the guest has sent on since the upload's end, and how much of that since its last carrier began.
    sent_bytes: usize,
    uncarried_bytes: usize,
}

impl Upload {
    fn note(&mut self, frame: &Frame) {
        if let Frame::Data(data) = frame {
            self.bytes += data.len();
        }
        self.has_ended |= matches!(frame, Frame::End(_) | Frame::Reset(_));
    }

    fn note_sent(&mut self, host_call: u32, bytes: usize) {
        if Some(host_call) > self.last_carrier && self.sent_bytes < PASSES_MAX * self.bytes {
            self.uncarried_bytes += bytes;
            if self.uncarried_bytes > WHOLE_BYTES_MAX {
                (self.last_carrier, self.uncarried_bytes) = (Some(host_call), 0);
            }
        }
        self.sent_bytes += if self.has_ended { bytes } else { 0 };
    }

    fn is_carried_by(&mut self, host_call: u32) -> bool {
        if self.bytes > 0 && !self.has_last_part && Some(host_call) > self.last_carrier {
            (self.last_carrier, self.has_last_part) = (Some(host_call), self.has_ended);
        }
        Some(host_call) <= self.last_carrier
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Progress {
    #[default]
    NoHead,
    Open,
    Ended,
    Taken,
}

enum Fence {
    Until(Instant),
    /// The call is tried again at the next check of the clock.
    Unchecked,
    Lapsed,
}

impl Cells {
    pub(super) fn pass_head(
        &mut self,
        (host, id): (HostId, CallId),
        head: Responded,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        let admitted = self.jobs.get_mut(id).expect("it was found");
        let timing = admitted.reported(head.waited, head.wake, head.run, io.now);
        let is_due = |it: &&mut Stream| it.response == Progress::NoHead;
        match admitted.stream(io).filter(is_due) {
            Some(stream) if head.response.body.len() <= FREE_BYTES => {
                stream.response = Progress::Open
            }
            _ => return self.distrust(host, io),
        }
        let Admitted { pinned, stream: Some(stream), stage, .. } = admitted else { unreachable!() };
        if let (Stage::Running { activation, .. }, true) =
            (stage, pinned.streams() && host != HostId::FILES)
        {
            self.open_streams.add(*activation, &pinned.accepted.call.service);
        }
        match pinned.stream_fence(leases, io) {
            Fence::Until(until) => stream.fence = until,
            Fence::Unchecked => {}
            Fence::Lapsed => return self.stop(id, LAPSED, io),
        }
        let ledger_status =
            if pinned.streams() { LedgerStatus::Streaming } else { LedgerStatus::Announced };
        let reply = reply(pinned, Outcome::Success(head.response), timing);
        let reply = Box::new(Reply { ledger_status, ..reply });
        let fence = io.peers.translate_proven(id.entry, stream.fence, io.now);
        pinned.accepted.tell_stream(StreamMessage::Head { reply, fence }, io);
    }

    /// For a frame of the guest's own call. Returns the activation if its callees should get more time.
    pub fn pass_to_entry(
        &mut self,
        activation: ActivationId,
        frame: Frame,
        leases: &RouteLeases,
        io: &mut Io,
    ) -> Option<ActivationId> {
        let (host, id) = self.activations.get(&activation).map(|it| (it.0, it.1))?;
        let stream = self.jobs.get_mut(id)?.stream(io)?;
        let is_in_turn = match frame {
            Frame::Credit(_) | Frame::Taken => true,
            Frame::Data(_) | Frame::End(_) => stream.response == Progress::Open,
            _ => false,
        };
        if !(is_in_turn && stream.credits.allow_from_guest(&frame)) {
            self.distrust(host, io);
            return None;
        }
        match frame {
            Frame::End(_) => stream.response = Progress::Ended,
            Frame::Data(_) if stream.fence < io.now + LEASE / 4 => self.give_fence(id, leases, io),
            _ => {}
        }
        if let Frame::Data(data) = &frame {
            self.bill(
                activation,
                Usage { response_bytes: data.len() as u64, ..<_>::default() },
                io,
            );
        }
        let admitted = self.jobs.get_mut(id)?;
        admitted.tell_entry(frame, io);
        admitted.take_extension(&mut self.unextended)
    }

    /// Likewise for one from the call's entry.
    pub fn pass_to_guest(
        &mut self,
        id: CallId,
        (number, frame): (u64, Frame),
        leases: &RouteLeases,
        io: &mut Io,
    ) -> Option<ActivationId> {
        let admitted = self.jobs.get_mut(id)?;
        let Stage::Running { host, activation, .. } = admitted.stage else { return None };
        let pinned = &admitted.pinned;
        let payer = pinned.payer();
        let stream = admitted.stream(io)?;
        if frame == Frame::AskFence {
            self.give_fence(id, leases, io);
            return self.jobs.get_mut(id)?.take_extension(&mut self.unextended);
        }
        if frame == Frame::Taken && stream.response == Progress::Ended {
            stream.response = Progress::Taken;
        }
        for frame in stream.sequence.order(number, frame) {
            if let Frame::Data(data) = &frame {
                let usage = Usage { request_bytes: data.len() as u64, ..Usage::default() };
                meter::record(&payer, usage, io);
            }
            stream.upload.note(&frame);
            stream.credits.note_to_guest(&frame);
            let (end, tenant) = (activation.into(), payer.0.tenant.clone());
            io.effects.push(Effect::GuestFrame { host, end, tenant, frame });
        }
        admitted.take_extension(&mut self.unextended)
    }

    /// The guest writes so many `bytes` to a server or a callee.
    pub fn note_written(&mut self, id: HostCallId, bytes: usize) {
        let admitted = self.activations.get(&id.activation).and_then(|it| self.jobs.get_mut(it.1));
        if let Some(stream) = admitted.and_then(|it| it.stream.as_mut()) {
            stream.upload.note_sent(id.number, bytes);
        }
    }

    /// Like [`Cells::pass_to_guest`], for the credit of a server or a callee, to which the guest may be passing its request's body.
    pub fn note_sent_on(&mut self, id: HostCallId, io: &mut Io) -> Option<ActivationId> {
        let admitted = self.jobs.get_mut(self.activations.get(&id.activation)?.1)?;
        admitted.stream.as_mut()?.upload.is_carried_by(id.number).then_some(())?;
        admitted.stream(io)?;
        admitted.tell_entry(Frame::Credit(0), io);
        admitted.take_extension(&mut self.unextended)
    }

    /// Sends the reader a later fence, now or once the clock is checked, or else ends the call.
    pub fn give_fence(&mut self, id: CallId, leases: &RouteLeases, io: &mut Io) {
        let Some(admitted) = self.jobs.get_mut(id) else { return };
        let (Some(stream), Answer::Owed) = (&mut admitted.stream, &admitted.answer) else { return };
        match admitted.pinned.stream_fence(leases, io) {
            Fence::Until(until) => {
                stream.fence = until;
                let until = io.peers.translate_proven(id.entry, until, io.now);
                admitted.pinned.accepted.tell_stream(StreamMessage::Fence(until), io);
            }
            Fence::Unchecked => {}
            Fence::Lapsed => self.stop(id, LAPSED, io),
        }
    }
}

impl Admitted {
    /// Notes that a frame passes. None if the call may have none.
    fn stream(&mut self, io: &Io) -> Option<&mut Stream> {
        if self.pinned.accepted.call.request.streams == Streams::Neither
            || !matches!(self.answer, Answer::Owed)
        {
            return None;
        }
        let stream = self.stream.get_or_insert_default();
        if self.pinned.streams() {
            self.pinned.renew_timeout(io.now, io.config.bounds.stream_time);
            stream.moved_at = io.now;
        }
        Some(stream)
    }

    /// Its caller has moved. So this is not the one that is silent, if it waits for that to read.
    pub(super) fn move_with_caller(&mut self, io: &Io) {
        let waits = |it: &Stream| match it.response {
            Progress::Open => it.credits.are_spent(),
            other => other == Progress::Ended,
        };
        if self.stream.as_deref().is_some_and(waits) {
            self.stream(io);
        }
    }

    fn tell_entry(&mut self, frame: Frame, io: &mut Io) {
        let number = self.stream.as_mut().expect("it has had a frame").sequence.number(&frame);
        self.pinned.accepted.tell_stream(StreamMessage::ToEntry(number, frame), io);
    }

    fn take_extension(&mut self, put_off: &mut BTreeSet<ActivationId>) -> Option<ActivationId> {
        let may_call = !self.pinned.revision().capabilities.allowed_services.is_empty();
        let activation = self.activation().filter(|_| may_call)?;
        let stream = self.stream.as_mut()?;
        let pause = self.pinned.revision().limits.timeout.0 / EXTENSION_PARTS;
        if stream.moved_at - stream.extended_callees_at < pause {
            put_off.insert(activation);
            return None;
        }
        stream.extended_callees_at = stream.moved_at;
        Some(activation)
    }

    /// Whether a response has begun that its reader has yet to take whole.
    pub(super) fn is_in_mid_stream(&self) -> bool {
        self.stream
            .as_ref()
            .is_some_and(|it| matches!(it.response, Progress::Open | Progress::Ended))
    }

    /// Frames move a deadline without touching its timer, so that can ring early.
    pub(super) fn streams_until(&self, now: Instant) -> Option<Instant> {
        let is_open = self.stream.is_some() && matches!(self.answer, Answer::Owed);
        Some(self.pinned.stops_at).filter(|until| is_open && now < *until)
    }
}

impl PinnedCall {
    pub(super) fn streams(&self) -> bool {
        self.accepted.call.request.streams >= Streams::Response
    }

    /// The time that its client has named holds all the same.
    fn renew_timeout(&mut self, now: Instant, limit: Duration) {
        let timeout = self.revision().limits.timeout.0;
        let AcceptedCall { deadline, call, .. } = &mut self.accepted;
        deadline.longest = deadline.longest.max(limit.min(now - deadline.arrived + timeout));
        deadline.extend(call.timeout.unwrap_or(TIMEOUT_MAX.0));
        self.stops_at = deadline.at();
    }

    fn stream_fence(&self, leases: &RouteLeases, io: &mut Io) -> Fence {
        if !self.streams() {
            return Fence::Until(Instant::NEVER);
        }
        let AcceptedCall { id, arrival, .. } = self.accepted;
        let is_stale = |ends| io.peers.clock.was_misled(arrival.received, ends);
        let ends = leases.ends(self.lease, io.now);
        let Some(ends) = ends.filter(|_| !arrival.route_ends.is_some_and(is_stale)) else {
            return Fence::Lapsed;
        };
        // An entry's clock is the second one. This machine's could stand still beneath a long fence.
        let (since, until) = match io.peers.shares_clock(id.entry) {
            true => (Some(arrival.received.max(io.now - CHECK_LASTS)), io.now + CHECK_LASTS),
            false => (
                io.peers.unproven_since(id.entry, arrival.route_ends.unwrap_or(ends), io.now),
                ends,
            ),
        };
        match since.is_none_or(|since| io.is_checked(since, Waiter::Stream(id))) {
            true => Fence::Until(ends.min(until)),
            false => Fence::Unchecked,
        }
    }
}

impl AcceptedCall {
    pub(in crate::call) fn tell_stream(&self, message: StreamMessage, io: &mut Io) {
        if self.id.has_entry(io) {
            message.send(self.id.entry, self.id.request, self.arrival.tenant, io);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_after_an_upload_has_been_passed_on_renew_nothing() {
        let (mut upload, data) = (Upload::default(), Frame::Data("a".into()));
        assert!(!upload.is_carried_by(0));
        upload.note(&data);
        assert!(upload.is_carried_by(1) && upload.is_carried_by(2));
        upload.note(&Frame::End(Default::default()));
        assert_eq!([2, 3, 4, 3].map(|it| upload.is_carried_by(it)), [true, true, false, true]);
    }

    /// Whether each host call in turn renews, after an upload of 1 MiB has ended, if it sends so many bytes.
    fn renewals<const N: usize>(sizes: [usize; N]) -> [bool; N] {
        let (mut upload, mut host_calls) = (Upload::default(), 0..);
        upload.note(&Frame::Data(vec![0; 1 << 20].into()));
        upload.note(&Frame::End(Default::default()));
        sizes.map(|bytes| {
            let host_call = host_calls.next().unwrap();
            upload.is_carried_by(host_call);
            (0..bytes / 1024).for_each(|_| upload.note_sent(host_call, 1024));
            upload.is_carried_by(host_call)
        })
    }

    #[test]
    fn an_upload_that_is_passed_on_again_renews_until_four_times_its_size_has_left() {
        assert_eq!(renewals([1 << 20; 6]), [true, true, true, true, false, false]);
        assert_eq!(renewals([1 << 20, 1024, 1024, 9 << 20]), [true, false, false, true]);
    }
}
