//! The template of every synthetic service.
//!
//! A reply is one line of JSON, which for `echo` is followed by the request's body.

mod json;
mod marks;

use std::hint::black_box;

use wasip2::clocks::{monotonic_clock, wall_clock};
use wasip2::http::types::{
    Fields, IncomingRequest, OutgoingBody, OutgoingResponse, ResponseOutparam,
};
use xxhash_rust::xxh64::xxh64;

const READ_BYTES_MAX: u64 = 64 * 1024;
const ROUND_NS_MAX: u64 = 20_000;

static IDENTITY: [u8; marks::IDENTITY.len()] = marks::IDENTITY;

struct Template;
wasip2::http::proxy::export!(Template);

impl wasip2::exports::http::incoming_handler::Guest for Template {
    fn handle(request: IncomingRequest, out: ResponseOutparam) {
        // Traps rather than answers in part, so that no broken run passes for a good one.
        serve(&request, out).unwrap_or_else(|| std::process::abort());
    }
}

fn serve(request: &IncomingRequest, out: ResponseOutparam) -> Option<()> {
    let mut words = str::from_utf8(black_box(&IDENTITY)).ok()?.split(' ');
    let (kind, tenant) = (words.next()?, words.next()?);
    let (service, version) = (words.next()?, words.next()?);
    let body = read_body(request)?;
    let hash = xxh64(&body, 0);
    black_box(black_box(own_code as fn(i64) -> i64)(hash as i64));

    let work_ns = if matches!(kind, "cpu" | "sleep") { work_ns(request) } else { 0 };
    let due = wall_ns() + work_ns;
    work(kind, work_ns, &body)?;
    let (finished, nonce) = (wall_ns(), wasip2::random::random::get_random_u64());
    let mut reply = format!(
        "{{\"tenant\":\"{tenant}\",\"service\":\"{service}\",\"version\":{version},\
         \"body_hash\":{hash},\"nonce\":{nonce},\"due_unix_ns\":{due},\
         \"finished_unix_ns\":{finished}}}\n"
    )
    .into_bytes();
    if kind == "echo" {
        reply.extend(body);
    }
    respond(out, &reply)
}

#[inline(never)]
fn own_code(seed: i64) -> i64 {
    seed ^ marks::OWN_CODE
}

fn work(kind: &str, work_ns: u64, body: &[u8]) -> Option<()> {
    match kind {
        "echo" => {}
        "json" | "big" if body.is_empty() => {}
        "json" | "big" => _ = json::value(body).filter(|rest| rest.trim_ascii().is_empty())?,
        "cpu" => compute(work_ns),
        "sleep" => monotonic_clock::subscribe_duration(work_ns).block(),
        "spin" => loop {
            black_box(());
        },
        "hog" => loop {
            std::mem::forget(black_box(vec![1_u8; 1 << 20]));
        },
        _ => return None,
    }
    Some(())
}

/// A guest has only the wall clock, so a long gap between two readings is time without the CPU.
fn compute(mut left_ns: u64) {
    let mut last = monotonic_clock::now();
    while left_ns > 0 {
        (0..500).for_each(|round| _ = black_box(round));
        let now = monotonic_clock::now();
        left_ns = left_ns.saturating_sub((now - last).min(ROUND_NS_MAX));
        last = now;
    }
}

fn work_ns(request: &IncomingRequest) -> u64 {
    let values = request.headers().get(marks::WORK_HEADER);
    let micros = values.first().and_then(|value| str::from_utf8(value).ok()?.parse::<u64>().ok());
    micros.unwrap_or(0) * 1000
}

fn wall_ns() -> u64 {
    let now = wall_clock::now();
    now.seconds * 1_000_000_000 + u64::from(now.nanoseconds)
}

fn read_body(request: &IncomingRequest) -> Option<Vec<u8>> {
    let body = request.consume().ok()?;
    let stream = body.stream().ok()?;
    let mut bytes = Vec::new();
    while let Ok(chunk) = stream.blocking_read(READ_BYTES_MAX) {
        bytes.extend(chunk);
    }
    Some(bytes)
}

fn respond(out: ResponseOutparam, mut bytes: &[u8]) -> Option<()> {
    let response = OutgoingResponse::new(Fields::new());
    let body = response.body().ok()?;
    ResponseOutparam::set(out, Ok(response));
    let stream = body.write().ok()?;
    while !bytes.is_empty() {
        let room = stream.check_write().ok()? as usize;
        if room == 0 {
            stream.subscribe().block();
            continue;
        }
        let (chunk, rest) = bytes.split_at(room.min(bytes.len()));
        stream.write(chunk).ok()?;
        bytes = rest;
    }
    drop(stream);
    OutgoingBody::finish(body, None).ok()
}
