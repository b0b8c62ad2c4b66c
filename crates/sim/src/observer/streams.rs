//! The promise for streams: no byte is written after its fence, and a failed stream never looks complete.
//!
//! A fence is judged as [leases](super::leases) are, by what its holder can have heard. Once that has had a
//! gap, no later lease counts.

use std::ops::Range;
use std::time::Duration;

use torpor_core::config::CHECK_LASTS;
use torpor_model::stream::Piece;
use torpor_model::{Instant, ServiceId};
use torpor_state::Incarnation;
use torpor_state::map::NodeId;

use crate::clock::longest;
use crate::streams::content;
use crate::world::World;

pub(super) struct WatchedStream {
    holder: NodeId,
    boot: Incarnation,
    service: ServiceId,
    /// The latest that its lease can end.
    good_until: Instant,
    read_bytes: u64,
    declared_bytes: Option<u64>,
    /// Once its guest has ended well: all that it wrote.
    complete_bytes: Option<u64>,
    /// For an upload to a server, the call of its guest.
    uploader: Option<u64>,
    /// Its client has learned of a failure.
    is_broken: bool,
}

impl World {
    pub fn observe_stream_start(&mut self, call: u64, holder: NodeId, service: &ServiceId) {
        let process = self.process(holder);
        let (boot, last_step) = (process.node.incarnation(), process.heard.of(holder));
        let good_until =
            self.past_lone_pauses(holder, last_step, self.lease_bound(holder, service));
        let (service, (read_bytes, declared_bytes, complete_bytes, uploader, is_broken)) =
            (service.clone(), Default::default());
        let watched = WatchedStream {
            holder,
            boot,
            service,
            good_until,
            read_bytes,
            declared_bytes,
            complete_bytes,
            uploader,
            is_broken,
        };
        if self.observer.streams.insert(call, watched).is_some() {
            self.fail("RanTwice", format_args!("stream {call} has a second guest"));
        }
    }

    pub fn observe_upload_start(&mut self, upload: u64, call: u64) {
        let (holder, service) = (self.watched(call).holder, self.watched(call).service.clone());
        self.observe_stream_start(upload, holder, &service);
        self.watched(upload).uploader = Some(call);
    }

    pub fn observe_broken_stream(&mut self, call: u64) {
        self.observer.streams.entry(call).and_modify(|it| it.is_broken = true);
    }

    /// Its node writes this to a server, which is an effect of its guest. A peer's answer to the `check` of its
    /// clock may be long on its way, and a pause that began meanwhile has come after that check.
    pub fn observe_uploaded_piece(
        &mut self,
        upload: u64,
        node: NodeId,
        piece: &Piece,
        came: Instant,
        check: &Range<Instant>,
    ) {
        let lately = self.now - longest(CHECK_LASTS);
        let is_covered = came <= check.start && lately <= check.end && self.may_be_unaware(node);
        let ready = if is_covered { check.start.min(lately) } else { lately };
        self.judge_piece(upload, node, piece, came, ready);
        let call = self.watched(upload).uploader.expect("it is an upload");
        let checked = self.last_check(node, came, ready);
        if self.watched(call).is_broken && checked == self.now {
            self.fail("ActedAfterFailure", format_args!("stream {call} went on uploading"));
        }
    }

    pub fn observe_declared_length(&mut self, call: u64, bytes: u64) {
        self.watched(call).declared_bytes = Some(bytes);
    }

    pub fn observe_stream_success(&mut self, call: u64, bytes: u64) {
        self.watched(call).complete_bytes = Some(bytes);
    }

    pub fn holder_of_stream(&self, call: u64) -> Option<NodeId> {
        Some(self.observer.streams.get(&call)?.holder)
    }

    /// Nobody reads it any more.
    pub fn forget_stream(&mut self, call: u64) {
        self.observer.streams.remove(&call);
    }

    /// For when no stream is open.
    pub fn forget_streams(&mut self) {
        self.observer.streams.clear();
    }

    /// The node takes a step.
    pub(super) fn prolong_streams(&mut self, node: NodeId) {
        let (boot, mut streams) =
            (self.process(node).node.incarnation(), std::mem::take(&mut self.observer.streams));
        for it in streams
            .values_mut()
            .filter(|it| (it.holder, it.boot) == (node, boot) && self.now <= it.good_until)
        {
            it.good_until = self.lease_bound(node, &it.service);
        }
        self.observer.streams = streams;
    }

    /// For a node without which nothing is acknowledged. A lease that is good now lasts through its pause.
    pub fn pause_stream_leases(&mut self, node: NodeId, span: Duration) {
        let streams = self.observer.streams.values_mut();
        for it in streams.filter(|it| it.holder == node && self.now <= it.good_until) {
            it.good_until = it.good_until + span;
        }
    }

    /// A reader on `node` passes this on, to a client or a guest.
    pub fn observe_piece(&mut self, call: u64, node: NodeId, piece: &Piece) {
        self.judge_piece(call, node, piece, Instant(0), self.now - longest(CHECK_LASTS));
    }

    /// Its holder's clock must have been checked after it was `made`, and at about the time when it was `ready`.
    fn judge_piece(
        &mut self,
        call: u64,
        node: NodeId,
        piece: &Piece,
        made: Instant,
        ready: Instant,
    ) {
        let stream = self.watched(call);
        let (is_intact, looks_complete) = match piece {
            // Nothing is left to write, and its last byte has been judged.
            Piece::End(_) if stream.declared_bytes == Some(stream.read_bytes) => return,
            Piece::End(_) => (true, true),
            Piece::Data(bytes) => {
                let expected = content(stream.read_bytes, bytes.len() as u64);
                stream.read_bytes += bytes.len() as u64;
                (*bytes == expected, stream.declared_bytes == Some(stream.read_bytes))
            }
        };
        let WatchedStream { holder, good_until, read_bytes, complete_bytes, .. } = *stream;
        // A pause of the reader's own clock can come after its fence was given, and puts that off by its length.
        let is_in_time = match node == holder {
            true => self.last_check(node, made, ready) <= good_until,
            false => self.now <= good_until + self.time_unaware_of(node),
        };
        for (holds, rule) in [
            (is_intact, "StreamGarbled"),
            (is_in_time, "WrittenAfterFence"),
            (!looks_complete || complete_bytes == Some(read_bytes), "FailedStreamLooksComplete"),
        ] {
            if !holds {
                self.fail(
                    rule,
                    format_args!("stream {call} of n{}, at byte {read_bytes}", holder.0),
                );
            }
        }
    }

    fn watched(&mut self, call: u64) -> &mut WatchedStream {
        self.observer.streams.get_mut(&call).expect("its guest has started")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dice::{Dice, ms, secs};
    use crate::setup::Setup;

    const HOLDER: NodeId = NodeId(1);
    const LEASE_END: Instant = Instant(10_000_000_000);

    /// Whether `write` is in time, 10 ms after a pause of `node`.
    fn is_excused(node: NodeId, pause: Range<Instant>, write: impl Fn(&mut World, &Piece)) -> bool {
        let mut world = World::new(Default::default(), Setup::calm(3), Dice::new(0), None);
        world.start(HOLDER);
        let service = world.name_services(1).remove(0);
        let watched = WatchedStream {
            holder: HOLDER,
            boot: Incarnation(0),
            service,
            good_until: LEASE_END,
            read_bytes: 0,
            declared_bytes: None,
            complete_bytes: None,
            uploader: Some(1),
            is_broken: false,
        };
        world.observer.streams.insert(1, watched);
        world.now = pause.end + ms(10);
        world.machines[node].pauses = vec![pause];
        write(&mut world, &Piece::Data(content(0, 1)));
        world.report.failures.is_empty()
    }

    #[test]
    fn a_readers_pause_excuses_no_piece_whose_fence_had_passed_before() {
        let (reader, end) = (NodeId(2), LEASE_END + secs(3));
        let write = |world: &mut World, piece: &Piece| world.observe_piece(1, reader, piece);
        assert!(is_excused(reader, LEASE_END - secs(1)..end, write));
        assert!(!is_excused(reader, LEASE_END + secs(1)..end, write));
    }

    #[test]
    fn a_pause_excuses_no_upload_that_the_guest_made_after_it() {
        let pause = LEASE_END - secs(1)..LEASE_END + secs(3);
        for (came, is_right) in [(pause.start, true), (pause.end + ms(1), false)] {
            let write = |world: &mut World, piece: &Piece| {
                world.observe_uploaded_piece(1, HOLDER, piece, came, &(came..world.now));
            };
            assert_eq!(is_excused(HOLDER, pause.clone(), write), is_right);
        }
    }
}
