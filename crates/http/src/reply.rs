//! The one place where a call's reply, or a server's response, becomes HTTP.
//!
//! Framing, `Torpor-*` and `Server-Timing` are always Torpor's own, whatever a guest set.

use std::time::Duration;

use bytes::Bytes;
use http::header::{CONTENT_LENGTH, TRAILER};
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use torpor_model::call::{
    CallUid, Headers, LedgerStatus, REPEAT_ADVICE, Reply, Response, Timing, header,
};
use torpor_model::limits::HEADERS_MAX;
use torpor_model::stream::Reader;
use torpor_model::{Instant, Outcome};

use crate::{Answer, headers, problem_answer};

/// Enough for all three spans.
const SERVER_TIMING_BYTES: usize = 64;
/// Those that `render` and the framing add to most answers.
const ADDED_FIELDS: usize = 6;
/// Room for fields that are then dropped would be memory that nobody counts.
const RESERVED_FIELDS_MAX: usize = 8;
/// Outcomes that were recorded before there was a `HEADERS_MAX` may have more, and are replayed with
/// up to this many names. From 6,554 chosen ones on, adding another to a `HeaderMap` can panic.
const RECORDED_NAMES_MAX: usize = 5 * HEADERS_MAX;

/// It still lacks [`frame`].
pub fn render(reply: Reply, method: &Method) -> Answer {
    let (kind, invites_retry) = (reply.kind(), reply.invites_retry());
    let is_head = reply.ledger_status == LedgerStatus::Streaming;
    // Every guest's response has its generation, so this one is Torpor's own.
    let job = match (&reply.outcome, reply.generation) {
        (Outcome::Success(own), None) => own.headers.get(header::JOB).map(HeaderValue::from_bytes),
        _ => None,
    };
    let mut answer = match reply.outcome {
        Outcome::Success(response) if is_head => convert_head(response, method, is_guests_own),
        Outcome::Success(response) => convert_whole(response, method, is_guests_own),
        Outcome::Problem(mut problem) => {
            if invites_retry && reply.ledger_status == LedgerStatus::Undecided {
                problem.detail = format!("{}; {REPEAT_ADVICE}", problem.detail);
            }
            problem_answer(&problem, invites_retry)
        }
    };
    let headers = answer.headers_mut();
    headers.insert(
        headers::OUTCOME,
        HeaderValue::from_static(if is_head { header::STREAMING } else { kind.as_str() }),
    );
    if let Some(Ok(job)) = job {
        headers.insert(header::JOB, job);
    }
    if let Some(generation) = reply.generation {
        headers.insert(headers::GENERATION, generation.0.into());
    }
    if let Some(side) = reply.side {
        let mut text = *b"sha256:................................................................";
        spell_hex(&side.revision.0, &mut text);
        headers.insert(headers::REVISION, HeaderValue::from_bytes(&text).expect("it is ASCII"));
    }
    if let Some(call) = reply.call {
        let mut value = HeaderValue::from_bytes(&call_id(call)).expect("it is ASCII");
        // As for `server_timing`.
        value.set_sensitive(true);
        headers.insert(headers::CALL_ID, value);
    }
    if reply.ledger_status == LedgerStatus::Replayed {
        headers.insert(header::REPLAYED, HeaderValue::from_static("true"));
    }
    headers.insert(headers::SERVER_TIMING, server_timing(reply.timing));
    answer
}

/// The value of `Torpor-Call-Id`.
pub fn call_id(call: CallUid) -> [u8; 16] {
    let mut text = [0; 16];
    spell_hex(&call.0, &mut text);
    text
}

/// Fills the end of `text`. Unlike the crate `hex`, this compiles to a few vector instructions.
fn spell_hex<const BYTES: usize>(bytes: &[u8; BYTES], text: &mut [u8]) {
    let digit = |half: u8| half + if half < 10 { b'0' } else { b'a' - 10 };
    let start = text.len() - 2 * BYTES;
    for (pair, byte) in text[start..].as_chunks_mut().0.iter_mut().zip(bytes) {
        *pair = [digit(byte >> 4), digit(byte & 15)];
    }
}

/// What is left of a guest's response for whoever reads it.
pub fn censor(response: &mut Response) {
    response.headers = fields(&response.headers).filter(|(name, _)| is_guests_own(name)).collect();
    if has_no_body(response.status) {
        response.body = Bytes::new();
    }
}

fn is_guests_own(name: &str) -> bool {
    name != header::SERVER_TIMING
}

fn fields(headers: &Headers) -> impl Iterator<Item = (&str, &[u8])> {
    headers::passed(headers).map(|(name, value)| (name, value.trim_ascii()))
}

pub fn has_no_body(status: u16) -> bool {
    matches!(status, 204 | 205 | 304)
}

/// Has the words after the status of a server's answer, if they are not the usual ones. A guest gets it only if its
/// request had it too.
pub const REASON: &str = "torpor-reason";

/// The value of [`REASON`], among an answer's extensions.
#[derive(Clone)]
pub struct Reason(pub HeaderValue);

/// A server's response, as a guest gets it. It still lacks [`frame`].
pub fn pass_on(response: Response, method: &Method) -> Answer {
    with_reason(response, |it| convert_whole(it, method, |_| true))
}

/// The same for the head of a stream, which needs no [`frame`].
pub fn pass_on_head(response: Response, method: &Method) -> Answer {
    with_reason(response, |it| convert_head(it, method, |_| true))
}

fn with_reason(response: Response, convert: impl FnOnce(Response) -> Answer) -> Answer {
    let reason = response.headers.get(REASON).and_then(|it| it.try_into().ok());
    let mut answer = convert(response);
    reason.map(|it| answer.extensions_mut().insert(Reason(it)));
    answer
}

/// Its trailers go among the answer's extensions.
fn convert_whole(mut response: Response, method: &Method, keeps: impl Fn(&str) -> bool) -> Answer {
    let has_body = method != Method::HEAD && !has_no_body(response.status);
    let trailers = crate::trailers::detach(&mut response.headers).filter(|_| has_body);
    let mut answer = convert(response, method, keeps);
    trailers.map(|it| answer.extensions_mut().insert(it));
    answer
}

/// Its body is still to come, so what it says of that body stays.
fn convert_head(response: Response, method: &Method, keeps: impl Fn(&str) -> bool) -> Answer {
    let said = response.headers.clone();
    let mut answer = convert(response, method, keeps);
    // With a length of zero, the head alone would look complete.
    if let Some(length) = headers::declared_length(&said).filter(|it| *it > 0) {
        answer.headers_mut().insert(CONTENT_LENGTH, length.into());
    }
    for names in said.get_all(TRAILER.as_str()).flat_map(HeaderValue::try_from) {
        answer.headers_mut().append(TRAILER, names);
    }
    answer
}

/// Gives `reader` the start of the body that came with a head, and its length.
pub fn begin_reading(head: &mut Answer, fence: Option<Instant>, reader: &mut Reader) {
    let length = head.headers().get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
    reader.begin(std::mem::take(head.body_mut()), length, fence);
}

/// None if none of them may pass.
pub fn trailers(trailers: &Headers) -> Option<HeaderMap> {
    let parse =
        |(name, value)| HeaderName::try_from(name).ok().zip(HeaderValue::try_from(value).ok());
    let passed = HeaderMap::from_iter(fields(trailers).take(HEADERS_MAX).filter_map(parse));
    (!passed.is_empty()).then_some(passed)
}

fn convert(response: Response, method: &Method, keeps: impl Fn(&str) -> bool) -> Answer {
    let Response { status, headers, body } = response;
    // Only here does a length speak of a body that is not there.
    let describes = method == Method::HEAD && body.is_empty() && !has_no_body(status);
    let declared = describes.then(|| headers::declared_length(&headers)).flatten();
    let mut answer = Answer::new(if has_no_body(status) { Bytes::new() } else { body });
    // A cell host has parsed all of this already. One that lies must still not stop the node.
    let status = StatusCode::from_u16(status).ok().filter(|it| !it.is_informational());
    *answer.status_mut() = status.unwrap_or(StatusCode::BAD_GATEWAY);
    answer.headers_mut().reserve(headers.len().min(RESERVED_FIELDS_MAX) + ADDED_FIELDS);
    for (name, value) in fields(&headers).filter(|(name, _)| keeps(name)) {
        if let (Ok(name), Ok(value)) = (HeaderName::try_from(name), HeaderValue::try_from(value)) {
            answer.headers_mut().append(name, value);
        }
        if answer.headers().keys_len() == RECORDED_NAMES_MAX {
            break;
        }
    }
    if let Some(length) = declared {
        answer.headers_mut().insert(CONTENT_LENGTH, length.into());
    }
    answer
}

/// States the length of the body, and takes the body from an answer to `HEAD`.
pub fn frame(answer: &mut Answer, method: &Method) {
    let (length, is_head) = (answer.body().len(), method == Method::HEAD);
    if length > 0 || !(is_head || matches!(answer.status().as_u16(), 204 | 304)) {
        answer.headers_mut().insert(CONTENT_LENGTH, length.into());
    }
    if is_head {
        *answer.body_mut() = Bytes::new();
    }
}

fn server_timing(timing: Timing) -> HeaderValue {
    let mut text = Vec::with_capacity(SERVER_TIMING_BYTES);
    // By hand, because the formatter is slow, and every answer has this.
    let mut add = |name: &str, span: Duration| {
        let micros = span.as_micros() as u64;
        let digit = |unit: u64| b'0' + (micros / unit % 10) as u8;
        text.extend_from_slice(name.as_bytes());
        text.extend((3..=micros.max(1000).ilog10()).rev().map(|power| digit(10_u64.pow(power))));
        text.extend_from_slice(&[b'.', digit(100), digit(10), digit(1)]);
    };
    add("queue;dur=", timing.queue);
    timing.wake.into_iter().for_each(|wake| add(", wake;dur=", wake));
    add(", run;dur=", timing.run);
    let mut value = HeaderValue::from_maybe_shared(Bytes::from(text)).expect("it is ASCII");
    // No two are alike, so in HTTP/2's table of headers each would only push out one that repeats.
    value.set_sensitive(true);
    value
}

#[cfg(test)]
mod tests {
    use torpor_model::call::Side;
    use torpor_model::{Code, Digest, Generation, Problem};

    use super::*;

    fn success(status: u16, headers: &[(&str, &'static str)], body: &'static str) -> Reply {
        let headers = headers.iter().copied();
        let response = Response { status, headers: headers.collect(), body: body.into() };
        let (queue, run) = (Duration::from_micros(5), Duration::from_micros(12_340));
        Reply {
            outcome: Outcome::Success(response),
            call: Some(CallUid(0x0123_4567_89ab_cdef_u64.to_be_bytes())),
            generation: Some(Generation(7)),
            side: Some(Side { canary: false, revision: Digest::of(b"x") }),
            ledger_status: LedgerStatus::Unkeyed,
            timing: Timing { queue, wake: None, run, host: Duration::ZERO },
        }
    }

    fn lines(answer: &Answer) -> Vec<String> {
        let line = |(name, value): (&HeaderName, &HeaderValue)| {
            format!("{name}: {}", value.to_str().unwrap())
        };
        answer.headers().iter().map(line).collect()
    }

    #[test]
    fn only_an_undecided_key_is_told_to_come_again_and_for_how_long() {
        let advises = |code: Code, ledger_status| {
            let reply = Reply { ledger_status, ..Reply::unrecorded(code.because("why"), true) };
            let problem: Problem =
                serde_json::from_slice(render(reply, &Method::GET).body()).unwrap();
            problem.detail.contains("key_retention of its first sending")
        };
        for code in [Code::OutcomeUnavailable, Code::CallInProgress, Code::Overloaded] {
            assert!(advises(code, LedgerStatus::Undecided), "{code}");
        }
        assert!(!advises(Code::KeyReused, LedgerStatus::Undecided));
        assert!(!advises(Code::Overloaded, LedgerStatus::Recorded));
        assert!(!advises(Code::Overloaded, LedgerStatus::Unkeyed));
    }

    #[test]
    fn a_guest_forges_nothing() {
        let forged = [
            ("torpor-outcome", "refusal"),
            ("torpor-replayed", "true"),
            ("torpor-call-id", "0"),
            ("torpor-job", "0"),
            ("torpor-revision", "mine"),
            ("server-timing", "wake;dur=1"),
            ("content-length", "999"),
            ("connection", "x-hop, torpor-generation"),
            ("x-hop", "1"),
            ("x-kept", "1"),
        ];
        let expected = [
            "x-kept: 1",
            "torpor-outcome: success",
            "torpor-generation: 7",
            &format!("torpor-revision: {}", Digest::of(b"x")),
            "torpor-call-id: 0123456789abcdef",
            "server-timing: queue;dur=0.005, run;dur=12.340",
        ];
        assert_eq!(lines(&render(success(500, &forged, "body"), &Method::GET)), expected);
    }

    #[test]
    fn only_head_keeps_a_guests_length_and_some_statuses_have_no_body() {
        let length = [("content-length", "999")];
        assert_eq!(
            render(success(200, &length, ""), &Method::HEAD).headers()[CONTENT_LENGTH],
            "999"
        );
        for status in [204, 304] {
            let answer = render(success(status, &length, "body"), &Method::GET);
            assert!(answer.body().is_empty() && !answer.headers().contains_key(CONTENT_LENGTH));
        }
    }

    #[test]
    fn a_recorded_outcome_shows_what_a_client_got() {
        let headers = [("a", " 1 "), ("server-timing", "mine")].into();
        let mut response = Response { status: 204, headers, body: "body".into() };
        censor(&mut response);
        assert_eq!((response.headers, response.body), ([("a", "1")].into(), "".into()));
    }

    #[test]
    fn a_recorded_outcome_keeps_all_the_names_that_a_guest_could_add_and_never_fills_a_table() {
        let names_of = |count: usize| {
            let headers = (0..count).map(|number| (format!("x{number}"), Bytes::new())).collect();
            let response = Response { status: 200, headers, body: Bytes::new() };
            let reply = Reply { outcome: Outcome::Success(response), ..success(200, &[], "") };
            let answer =
                render(Reply { ledger_status: LedgerStatus::Replayed, ..reply }, &Method::GET);
            answer.headers().keys().filter(|name| name.as_str().starts_with('x')).count()
        };
        assert_eq!([4096, 7000, 40_000].map(names_of), [4096, 5120, 5120]);
    }

    #[test]
    fn a_retry_is_invited_only_where_it_can_help() {
        let overloaded = Reply::unrecorded(Code::Overloaded.because("full"), true);
        let undecided = render(overloaded.clone(), &Method::GET);
        assert_eq!(undecided.headers()[header::OUTCOME], "undecided");
        assert!(undecided.headers().contains_key("retry-after"));
        let replayed =
            render(Reply { ledger_status: LedgerStatus::Replayed, ..overloaded }, &Method::GET);
        assert_eq!(replayed.headers()[header::OUTCOME], "refusal");
        assert_eq!(replayed.headers()[header::REPLAYED], "true");
        assert!(!replayed.headers().contains_key("retry-after"));
    }
}
