use std::task::Poll;

use super::*;
use crate::Code;
use crate::Instant;

const FENCE: Instant = Instant(100);
const EARLY: Instant = Instant(99);

/// A guest's response, and its reader.
struct Pair {
    guest: Duplex,
    client: Duplex,
    /// The largest window that there is memory for.
    room: usize,
    /// What the reader has asked of the nodes.
    asked: usize,
    got: Vec<u8>,
}

impl Pair {
    fn new(body: &[u8], declared: Option<u64>) -> Pair {
        let (mut guest, mut client) = (Duplex::default(), Duplex::default());
        guest.writer.write(body);
        guest.writer.end(Ok([("grpc-status", "0")].into()));
        client.reader.begin(guest.writer.take(FREE_BYTES), declared, Some(FENCE));
        Pair { guest, client, room: usize::MAX, asked: 0, got: Vec::new() }
    }

    /// Reads until nothing moves.
    fn run(&mut self, now: Instant) -> Poll<Result<Piece, Problem>> {
        loop {
            let read = self.client.reader.read(now, |window| window <= self.room);
            let said: Vec<_> = std::iter::from_fn(|| self.client.transmit()).collect();
            self.asked += said.iter().filter(|it| **it == Frame::AskFence).count();
            said.into_iter().for_each(|frame| self.guest.receive(frame));
            let sent: Vec<_> = std::iter::from_fn(|| self.guest.transmit()).collect();
            let in_flight: usize = sent.iter().map(Frame::cost).sum();
            assert!(in_flight <= self.room.clamp(FREE_BYTES, WINDOW_BYTES_MAX));
            match read {
                Poll::Ready(Ok(Piece::Data(bytes))) => self.got.extend(bytes),
                other if sent.is_empty() => return other,
                _ => {}
            }
            sent.into_iter().for_each(|frame| self.client.receive(frame));
        }
    }
}

#[test]
fn a_body_passes_whole_through_any_window_and_ends_only_with_its_success() {
    let body = Vec::from_iter((0..3 * WINDOW_BYTES_MAX).map(|at| (at % 251) as u8));
    for room in [0, 5000, usize::MAX] {
        let mut pair = Pair { room, ..Pair::new(&body, None) };
        assert!(pair.run(EARLY).is_pending() && pair.got == body && pair.guest.writer.is_taken());
        pair.client.receive(Frame::Success(MachineTime(FENCE)));
        assert_eq!(pair.run(EARLY), Poll::Ready(Ok(Piece::End([("grpc-status", "0")].into()))));
    }
}

#[test]
fn nothing_is_read_after_the_fence_until_there_is_a_later_one() {
    let mut pair = Pair::new(b"abc", None);
    assert!(pair.run(FENCE).is_pending() && pair.run(FENCE).is_pending());
    assert_eq!((pair.got.len(), pair.asked), (0, 1));
    pair.client.receive(Frame::Fence(MachineTime(Instant(101))));
    assert!(pair.run(FENCE).is_pending() && pair.got == b"abc");
}

#[test]
fn the_last_byte_of_a_declared_length_needs_a_success_in_time() {
    let lost = Frame::Reset(Code::LeaseLost.because(""));
    for (last, got) in [
        (Frame::Success(MachineTime(FENCE)), "abc"),
        (Frame::Success(MachineTime(EARLY)), "ab"),
        (lost, "ab"),
    ] {
        let mut pair = Pair::new(b"abc", Some(3));
        assert!(pair.run(EARLY).is_pending());
        pair.client.receive(last);
        let Poll::Ready(end) = pair.run(EARLY) else { panic!("it has ended") };
        assert_eq!((end.is_ok(), &pair.got[..]), (got == "abc", got.as_bytes()));
    }
}

#[test]
fn a_body_of_another_length_than_declared_is_broken() {
    for declared in [FREE_BYTES, FREE_BYTES + 2] {
        let mut pair = Pair::new(&[0; FREE_BYTES + 1], Some(declared as u64));
        assert!(matches!(pair.run(EARLY), Poll::Ready(Err(_))) && pair.got.len() < declared);
    }
}

#[test]
fn not_even_an_end_is_sent_before_the_reader_is_heard() {
    let mut upload = Duplex::default();
    upload.writer.end(Err(Code::InvalidRequest.because("cut")));
    assert_eq!(upload.transmit(), None);
    upload.receive(Frame::Credit(1));
    assert!(matches!(upload.transmit(), Some(Frame::Reset(_))));
}

#[test]
fn each_piece_of_an_outbound_request_and_its_end_wait_for_a_fence() {
    let mut reader = Reader::default();
    reader.begin_outbound(Bytes::new(), None, Instant(10));
    reader.receive(Frame::Data("one".into()));
    reader.receive(Frame::End(Headers::default()));
    for (now, piece) in [(10, Piece::Data("one".into())), (20, Piece::End(Headers::default()))] {
        assert!(reader.read(Instant(now), |_| true).is_pending());
        assert_eq!(std::iter::from_fn(|| reader.transmit()).last(), Some(Frame::AskFence));
        reader.receive(Frame::Fence(MachineTime(Instant(now + 10))));
        assert_eq!(reader.read(Instant(now), |_| true), Poll::Ready(Ok(piece)));
    }
}

#[test]
fn a_guest_may_read_late_what_has_come_in_time_and_nothing_else() {
    let (data, end) = (Frame::Data("a".into()), Frame::End(Headers::default()));
    for (arrival, is_whole) in [(EARLY, true), (FENCE, false)] {
        let mut caller = Duplex::default();
        caller.reader.begin(Bytes::new(), None, Some(FENCE));
        caller.receive_for_guest(data.clone(), arrival);
        assert_eq!(caller.reader.read(FENCE, |_| true).is_ready(), is_whole);
        caller.receive_for_guest(end.clone(), EARLY);
        while caller.reader.read(FENCE, |_| true).is_ready() || caller.transmit().is_some() {}
        caller.receive_for_guest(Frame::Success(MachineTime(FENCE)), arrival);
        assert_eq!(caller.reader.read(FENCE, |_| true).map(|it| it.is_ok()), Poll::Ready(is_whole));
    }
}

#[test]
fn a_fence_does_not_cover_what_its_guest_wrote_after_it_was_asked_for() {
    let mut reader = Reader::default();
    reader.begin_outbound("head".into(), None, FENCE);
    let data = |text: &'static str| (Frame::Data(text.into()), Piece::Data(text.into()));
    let end = (Frame::End(Headers::default()), Piece::End(Headers::default()));
    let mut covered = Piece::Data("head".into());
    for (frame, piece) in [data("BEGIN"), data("COMMIT"), end] {
        reader.receive(frame);
        reader.receive(Frame::Fence(MachineTime(FENCE)));
        assert_eq!(reader.read(EARLY, |_| true), Poll::Ready(Ok(covered)));
        assert!(reader.read(EARLY, |_| true).is_pending());
        assert_eq!(std::iter::from_fn(|| reader.transmit()).last(), Some(Frame::AskFence));
        covered = piece;
    }
    reader.receive(Frame::Fence(MachineTime(FENCE)));
    assert_eq!(reader.read(EARLY, |_| true), Poll::Ready(Ok(covered)));
}
