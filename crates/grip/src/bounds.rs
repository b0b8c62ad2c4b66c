//! Seeded tests that give each parser far more than is usual, of the shapes that cost most, under a bound on memory
//! and on CPU time.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::time::Duration;

use fastrand::Rng;
use rustix::time::{ClockId, clock_gettime};
use torpor_model::Generation;
use torpor_model::call::{Headers, Request, Response};
use torpor_model::channel::socket_call::{EVENTS, SocketCall};
use torpor_model::channel::{MESSAGE_BYTES_MAX, SUBSCRIPTIONS_MAX};
use torpor_model::limits::{BODY_BYTES_MAX, HEADER_BYTES_MAX};

use crate::frames::{Decoder, Received};
use crate::hold::{HOLD, Hold};
use crate::{Conversation, Events, publish};

/// Beyond what grows with the input.
const FIXED_BYTES: usize = 1 << 20;
/// Each is some twenty times what is needed, and the clock runs only while the thread does.
const FIXED_TIME: Duration = Duration::from_millis(100);
const TIME_PER_BYTE: Duration = Duration::from_nanos(500);

struct Counting;

#[global_allocator]
static HEAP: Counting = Counting;

thread_local! {
    /// The bytes that the thread holds, and the most that it has.
    static HELD: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

fn count(bytes: isize) {
    let (held, peak) = HELD.get();
    HELD.set((held + bytes, peak.max(held + bytes)));
}

#[allow(unsafe_code)]
// SAFETY: it passes each request on as it is.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: the caller's promise is the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        // SAFETY: likewise.
        unsafe { System.dealloc(pointer, layout) }
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// `work` may take `copies` of an input of so many bytes.
#[track_caller]
fn bounded<T>(seed: u64, (bytes, copies): (usize, usize), work: impl FnOnce() -> T) -> T {
    HELD.set((0, 0));
    let (began, result) = (cpu_time(), work());
    let (took, peak) = (cpu_time() - began, HELD.get().1 as usize);
    assert!(peak <= FIXED_BYTES + copies * bytes, "seed {seed}: {peak} bytes for {bytes}");
    assert!(took <= FIXED_TIME + TIME_PER_BYTE * bytes as u32, "seed {seed}: {took:?} for {bytes}");
    result
}

/// A list of about so many bytes.
fn list(item: &str, bytes: usize) -> String {
    format!("[{}{item}]", format!("{item},").repeat(bytes / (item.len() + 1)))
}

fn filler(dice: &mut Rng, bytes: usize) -> String {
    let nested = "[".repeat(50) + &"]".repeat(50);
    list(dice.choice(["0", "[]", "{}", "\"\"", &nested]).unwrap(), bytes)
}

#[test]
fn an_answer_is_heard_in_small_steps_and_comes_to_few_orders() {
    for seed in 0..24 {
        let (mut dice, mut events) = (Rng::with_seed(seed), Events::default());
        let size = if seed < 6 { BODY_BYTES_MAX } else { dice.usize(..BODY_BYTES_MAX / 16) };
        while events.len() < size {
            let channel = events.len();
            let order = |kind, more: &str| {
                format!(r#"c:{{"type":"{kind}","channel":"{channel}","more":{more}}}"#)
            };
            let texts = match seed % 6 {
                0 => vec![order("subscribe", "0"), order("unsubscribe", "0")],
                1 => vec![order("unsubscribe", "0")],
                2 => vec![order("subscribe", "0")],
                3 => vec![order("subscribe", &filler(&mut dice, size))],
                4 => vec![order("unsubscribe", &filler(&mut dice, 7000))],
                _ => vec!["m:".into()],
            };
            texts.iter().for_each(|text| events.push("TEXT", text.as_bytes()));
        }
        let meta = (0..300).map(|it| (format!("set-meta-{it}"), "x"));
        let mut headers = Headers::from([("content-type", EVENTS)]);
        meta.for_each(|(name, value)| headers.push(&name, value));
        let answer = Response { status: 200, headers, body: events.into_body() };
        let (call, grip) =
            (SocketCall::Events(1, Generation(1)), [("sec-websocket-extensions", "grip")]);
        let mut conversation = Conversation::new(Request::default(), call, &grip.into());
        let heard = bounded(seed, (answer.body.len(), 1), || {
            let (mut orders, mut steps) = (conversation.hear(&answer)?, 1);
            while !orders.is_complete() {
                conversation.hear_more(&mut orders)?;
                steps += 1;
            }
            assert!(orders.close.is_some() || steps > size / (80 << 10), "seed {seed}: {steps}");
            Ok::<_, String>(orders.subscriptions.len())
        });
        match heard {
            Ok(orders) => assert!(orders <= SUBSCRIPTIONS_MAX, "seed {seed}: {orders}"),
            Err(why) => assert_eq!(seed % 6, 3, "{why}"),
        }
    }
}

#[test]
fn no_publish_is_parsed_into_more_than_one_copy() {
    let shapes = [
        r#"{"items":[{"channel":"a","ws-message":{"content":""},"more":@}]}"#,
        r#"{"items":[{"channel":"a","ws-message":{"content":"","more":@}}]}"#,
        r#"{"items":[{"channel":"a","formats":{"ws-message":{"content-filters":@}}}]}"#,
    ];
    for seed in 0..20 {
        let mut dice = Rng::with_seed(seed);
        let size = dice.usize(publish::BODY_BYTES_MAX / 2..publish::BODY_BYTES_MAX);
        let json = match seed as usize % 4 {
            3 => format!(r#"{{"items":{}}}"#, list(r#"{"channel":"a"}"#, size)),
            shape => shapes[shape].replace('@', &filler(&mut dice, size)),
        };
        bounded(seed, (size, 1), || drop(publish::items(json.as_bytes())));
    }
}

#[test]
fn no_hold_takes_much_to_read() {
    for seed in 0..40 {
        let mut dice = Rng::with_seed(seed);
        let unit = dice.choice(["a,", ";", "a;b=c,", "\"", ",", "\\\\"]).unwrap();
        let text = unit.repeat(10 * HEADER_BYTES_MAX / unit.len());
        let name = dice.choice(["grip-channel", "grip-keep-alive", "content-type"]).unwrap();
        let headers = [(HOLD, "stream"), (name, &text), ("grip-channel", "a")].into();
        bounded(seed, (text.len(), 1), || drop(Hold::parse(&headers)));
    }
}

#[test]
fn frames_take_no_more_than_their_message_however_they_are_cut() {
    for seed in 0..8 {
        let mut dice = Rng::with_seed(seed);
        let (first, length) = [(0x00, 0), (0x00, 125), (0x89, 0), (0x8a, 125)][seed as usize % 4];
        let frame = [&[first, 0x80 | length, 0, 0, 0, 0][..], &vec![0; length.into()]].concat();
        let mut bytes = b"\x02\x80\0\0\0\0".to_vec();
        bytes.extend(frame.repeat(10 * MESSAGE_BYTES_MAX / frame.len()));
        bounded(seed, (bytes.len(), 1), || {
            let mut decoder = Decoder::default();
            for read in bytes.chunks_mut(dice.usize(16..16 << 10)) {
                let mut received = Received::default();
                decoder.decode(read, &mut received);
                assert!(decoder.held_bytes() <= 2 * MESSAGE_BYTES_MAX + (16 << 10));
                if received.end.is_some() {
                    break;
                }
            }
        });
    }
}
