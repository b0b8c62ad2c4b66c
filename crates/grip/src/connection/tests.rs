//! Seeded clients that stall, close and hang up at any step, beside guests that fail and are refused.

use std::time::{Duration, Instant};

use bytes::Bytes;
use fastrand::Rng;
use torpor_model::channel::Closure;

use super::outbox::PIECES_MAX;
use super::*;
use crate::events;

const SECOND: Duration = Duration::from_secs(1);

fn copy(parts: &[&[u8]]) -> Option<Bytes> {
    Some(parts.concat().into())
}

fn frame(first: u8, content: &[u8]) -> Vec<u8> {
    [&[first, 0x80 | content.len() as u8, 0, 0, 0, 0], content].concat()
}

/// Writes up to `room` bytes, as a driver does.
fn write(outbox: &mut Outbox, room: usize, now: Instant) -> Vec<u8> {
    let taken = Vec::from_iter(outbox.unwritten().flatten().copied().take(room));
    if !taken.is_empty() {
        outbox.wrote(taken.len(), now);
    }
    if outbox.unwritten().len() == 0 {
        outbox.flushed()
    } else {
        outbox.blocked(now)
    }
    taken
}

#[test]
fn whatever_happens_messages_come_in_order_and_the_guest_hears_one_end() {
    let mut endings = std::collections::BTreeSet::new();
    for seed in 0..5000 {
        let (mut dice, mut now) = (Rng::with_seed(seed), Instant::now());
        let (mut inbox, mut outbox) = (Inbox::default(), Outbox::new(Kind::WebSocket, now));
        let count = dice.usize(0..8);
        let texts = Vec::from_iter((0..count).map(|it| it.to_string()));
        let mut unsent = Vec::new();
        for text in &texts {
            unsent.extend(frame(0x89, b"").repeat(dice.usize(0..2)));
            unsent.extend(frame(0x81, text.as_bytes()));
        }
        unsent
            .extend([frame(0x88, b"\x0f\xa0"), frame(0x83, b""), vec![]][dice.usize(..3)].clone());
        let (mut heard, mut ends, mut call) = (Vec::new(), 0, None);
        let has_faults = dice.bool();
        for step in 0.. {
            assert!(step < 10_000, "seed {seed} never ends");
            match dice.u8(0..if has_faults { 44 } else { 40 }) {
                0..15 if inbox.wants_bytes(&outbox) => {
                    let length = dice.usize(1..30).min(unsent.len());
                    outbox.put(inbox.receive(&mut Vec::from_iter(unsent.drain(..length))));
                }
                15..30 => _ = write(&mut outbox, dice.usize(0..20), now),
                30..40 => {
                    let Some(next) = call.take() else { continue };
                    let (has_failed, was_refused) = (has_faults && dice.bool(), dice.bool());
                    match (next, has_failed) {
                        (Next::Close(_), _) => ends += usize::from(!(has_failed && was_refused)),
                        (_, true) => outbox.close(Closure::FAILED),
                        (_, false) => outbox.put("\x01\x00".into()),
                    }
                    inbox.call_ended(has_failed && was_refused, None, &mut outbox, now);
                }
                40 => outbox.broke(),
                41 => outbox.close(Closure::DRAINING),
                42 | 43 => {
                    now += SECOND * dice.u32(1..70);
                    outbox.tick(now);
                }
                _ => {}
            }
            match inbox.poll(&mut outbox, now) {
                None => {}
                Some(_) if call.is_some() => panic!("seed {seed} has two calls at once"),
                Some(Next::End) => break,
                Some(next) => {
                    let (Next::Messages(body) | Next::Close(body)) = &next else { unreachable!() };
                    let mut rest = &body[..];
                    while let Some((kind, content)) = events::take(&mut rest) {
                        assert_eq!(kind == "CLOSE", matches!(next, Next::Close(_)), "seed {seed}");
                        heard.extend((kind == "TEXT").then(|| content.to_vec()));
                    }
                    call = Some(next);
                }
            }
        }
        let last = inbox.last_event(&outbox);
        assert_eq!(ends + usize::from(last.is_some()), 1, "seed {seed}");
        assert!(heard.iter().eq(texts[..heard.len()].iter().map(String::as_bytes)), "seed {seed}");
        assert!(has_faults || heard.len() == count, "seed {seed}");
        endings.insert(last.map(|it| it[..it.len().min(12)].to_vec()));
    }
    // Heard at once, broken, and the codes 4000, 1001, 1002, 1008 and 1011.
    assert_eq!(endings.len(), 7, "{endings:?}");
}

#[test]
fn a_close_waits_for_as_long_as_the_client_reads_and_no_longer() {
    for kind in [Kind::WebSocket, Kind::Stream] {
        for reads in [3, 200] {
            let mut now = Instant::now();
            let (mut outbox, began) = (Outbox::new(kind, now), now);
            outbox.put(vec![0; 100].into());
            outbox.close(Closure::NORMAL);
            for second in 0.. {
                write(&mut outbox, usize::from(second % 50 == 0 && second / 50 < reads), now);
                assert!(outbox.tick(now) > now);
                if outbox.state().is_over() {
                    break;
                }
                now += SECOND;
            }
            match reads {
                3 => assert_eq!(
                    (outbox.state(), now - began),
                    (&State::Broken(Some(Closure::NORMAL)), 100 * SECOND + PATIENCE)
                ),
                _ => assert_eq!(outbox.state(), &State::Closed(Closure::NORMAL)),
            }
        }
    }
}

#[test]
fn only_bytes_make_a_client_slow_and_it_gets_the_rest_of_its_frame_and_its_close() {
    let now = Instant::now();
    let backlog = |pieces: usize| {
        let mut outbox = Outbox::new(Kind::WebSocket, now);
        outbox.deliver(&"first".into(), copy);
        write(&mut outbox, 2, now);
        for number in 0..pieces {
            outbox.deliver(&format!("{number:8}").into(), copy);
            assert!(outbox.unwritten().len() < PIECES_MAX);
        }
        write(&mut outbox, usize::MAX, now)
    };
    let all = String::from_iter((0..100_000).map(|number| format!("{number:8}")));
    assert!(backlog(100_000) == format!("rst{all}").as_bytes());
    assert_eq!(backlog(140_000), b"rst\x88\x18\x03\xf0the client is too slow");
}

#[test]
fn pings_are_answered_during_a_call_and_an_unfinished_message_has_a_minute() {
    let now = Instant::now();
    let (mut inbox, mut outbox) = (Inbox::default(), Outbox::new(Kind::WebSocket, now));
    inbox.receive(&mut frame(0x81, b"a"));
    assert!(matches!(inbox.poll(&mut outbox, now), Some(Next::Messages(_))));
    assert!(inbox.wants_bytes(&outbox));
    let mut more = [frame(0x81, b"b"), frame(0x89, b"p"), frame(0x01, b"c")].concat();
    assert_eq!(inbox.receive(&mut more), &b"\x8a\x01p"[..]);
    assert_eq!((inbox.poll(&mut outbox, now), inbox.due()), (None, Some(now + PATIENCE)));
    inbox.call_ended(false, None, &mut outbox, now);
    assert_eq!(inbox.poll(&mut outbox, now), Some(Next::Messages("TEXT 1\r\nb\r\n".into())));
    inbox.call_ended(false, None, &mut outbox, now);
    assert_eq!(inbox.poll(&mut outbox, now + PATIENCE), Some(Next::End));
    assert_eq!(outbox.state().closure(), Some(&Closure::SLOW));
}
