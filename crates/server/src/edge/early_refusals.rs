//! Refuses HTTP/2 requests before `h2` hears of them, at a fraction of the cost. See `journal/cheap-refusals.md`.
//!
//! `h2` takes such a stream for one that the client skipped. So its other frames end here too, and their window is
//! refunded. The answers neither use nor change the table of compressed fields. Whatever cannot be answered at once is left to `h2`.

use std::collections::BTreeSet;

use bytes::{Bytes, BytesMut};
use http::Method;
use torpor_model::call::{Reply, header};

use super::frames::{
    ACK, DATA, END_HEADERS, END_STREAM, GOAWAY, HEADERS, Header, RESET, SETTINGS, WINDOW_UPDATE,
    put_frame,
};
use super::hpack::{encode_plain, plain_fields};
use super::send_window::{FIRST_WINDOW_BYTES, SendWindow};
use super::{headers, reply};

/// No refusal's body is larger.
const BODY_BYTES_MAX: usize = 1 << 10;
const UNFINISHED_STREAMS_MAX: usize = 1024;
/// In a set of streams.
pub(super) const STREAM_BYTES: usize = 16;
/// The setting for the window of each new stream.
const STREAM_WINDOW: [u8; 2] = [0, 4];

/// Gives the refusal, if there is one. None while nothing is refused.
pub(super) type Judge<'a> = Option<&'a dyn Fn(&Summary) -> Option<Reply>>;

/// As much of a request's head as it takes to refuse it.
#[derive(Default)]
pub(crate) struct Summary<'a> {
    pub authority: &'a str,
    pub method: &'a str,
    pub target: &'a str,
    pub has_key: bool,
    pub timeout_ms: Option<u64>,
}

impl Summary<'_> {
    /// None for a request whose answer has no body, or whose own body may need more than its stream's first window.
    fn of(plain: &[u8], is_complete: bool) -> Option<Summary<'_>> {
        let (mut summary, mut length) = (Summary::default(), is_complete.then_some(0));
        let number = |value| headers::whole_number(str::from_utf8(value).ok()?);
        for (name, value) in plain_fields(plain) {
            match name {
                b":authority" => summary.authority = str::from_utf8(value).ok()?,
                b":method" if value == b"HEAD" => return None,
                b":method" => summary.method = str::from_utf8(value).ok()?,
                b":path" => summary.target = str::from_utf8(value).ok()?,
                b"content-length" => length = number(value),
                _ if name == header::TIMEOUT_MS.as_bytes() => summary.timeout_ms = number(value),
                _ => summary.has_key |= name == header::IDEMPOTENCY_KEY.as_bytes(),
            }
        }
        (length? <= FIRST_WINDOW_BYTES as u64).then_some(summary)
    }
}

#[derive(Default)]
pub(super) struct EarlyRefusals {
    pub window: SendWindow,
    /// The client's latest stream, and the latest that `h2` has had.
    last_stream: u32,
    last_passed: u32,
    /// Refused streams whose bodies are still coming.
    unfinished: BTreeSet<u32>,
    /// Of those bodies, not yet refunded.
    dropped_bytes: usize,
    /// The head and the body of each different refusal in this batch.
    rendered: Vec<(Reply, Vec<u8>, Bytes)>,
    pub unacknowledged_settings: usize,
    /// The first head after the client's settings may have to resize the table, so it must be `h2`'s.
    has_settled: bool,
    /// The connection is closing, or its streams' windows are too small.
    is_over: bool,
}

impl EarlyRefusals {
    pub fn bytes(&self) -> usize {
        STREAM_BYTES * self.unfinished.len()
    }

    /// Whether a head of that stream would not be its first.
    pub fn has_seen(&self, stream: u32) -> bool {
        stream <= self.last_stream && stream % 2 == 1
    }

    /// Must be shown each complete head, and the start of each other frame. Says whether it is of a refused stream.
    pub fn drops(&mut self, frame: Header) -> bool {
        let stream = frame.stream();
        let has_ended = match frame.kind() {
            DATA | HEADERS => frame.has(END_STREAM),
            kind => kind == RESET,
        };
        let was_unfinished = match has_ended {
            true => self.unfinished.remove(&stream),
            false => self.unfinished.contains(&stream),
        };
        let is_dropped =
            was_unfinished || (self.last_passed < stream && stream <= self.last_stream);
        if is_dropped && frame.kind() == DATA {
            self.refund(frame);
        }
        is_dropped
    }

    /// For data that `h2` does not get.
    pub fn refund(&mut self, data: Header) {
        self.dropped_bytes += data.length();
    }

    /// For each head that is not dropped, with its `plain` fields. Says whether it was refused.
    pub fn refuses(
        &mut self,
        (head, plain): (Header, &[u8]),
        judge: Judge,
        to_client: &mut BytesMut,
    ) -> bool {
        let (stream, is_complete) = (head.stream(), head.has(END_STREAM));
        if stream <= self.last_stream || stream % 2 == 0 {
            return false;
        }
        (self.last_stream, self.window.is_refusing) = (stream, judge.is_some());
        let judge = judge.filter(|_| self.can_answer());
        let Some(refusal) = judge.and_then(|it| it(&Summary::of(plain, is_complete)?)) else {
            self.last_passed = stream;
            return false;
        };
        self.unfinished.extend((!is_complete).then_some(stream));
        self.answer(stream, refusal, to_client);
        true
    }

    fn can_answer(&self) -> bool {
        self.has_settled
            && !self.is_over
            && self.window.spare() >= BODY_BYTES_MAX
            && self.unfinished.len() < UNFINISHED_STREAMS_MAX
    }

    fn answer(&mut self, stream: u32, mut refusal: Reply, to_client: &mut BytesMut) {
        let call = refusal.call.take();
        let (_, head, body) = match self.rendered.iter_mut().find(|it| it.0 == refusal) {
            Some(rendered) => rendered,
            None => self.rendered.push_mut(render(refusal)),
        };
        self.window.spend(body.len());
        let shared_bytes = head.len();
        if let Some(call) = call {
            encode_plain(header::CALL_ID.as_bytes(), &reply::call_id(call), head);
        }
        put_frame(HEADERS, END_HEADERS, stream, head, to_client);
        head.truncate(shared_bytes);
        put_frame(DATA, END_STREAM, stream, body, to_client);
    }

    /// For when all that was read has been shown.
    pub fn end_batch(&mut self, to_client: &mut BytesMut) {
        self.rendered = Vec::new();
        if let bytes @ 1.. = std::mem::take(&mut self.dropped_bytes) {
            put_frame(WINDOW_UPDATE, 0, 0, &(bytes as u32).to_be_bytes(), to_client);
        }
    }

    /// Takes the payload of the client's settings.
    pub fn heed(&mut self, settings: &[u8]) {
        (self.unacknowledged_settings, self.has_settled) =
            (self.unacknowledged_settings + 1, false);
        self.is_over |= settings.as_chunks::<6>().0.iter().any(|&[a, b, value @ ..]| {
            [a, b] == STREAM_WINDOW && (u32::from_be_bytes(value) as usize) < BODY_BYTES_MAX
        });
    }

    pub fn h2_wrote(&mut self, frame: Header) {
        match frame.kind() {
            DATA => self.window.h2_wrote(frame.length()),
            HEADERS => self.has_settled = self.unacknowledged_settings == 0,
            SETTINGS if frame.has(ACK) => {
                self.unacknowledged_settings = self.unacknowledged_settings.saturating_sub(1);
            }
            GOAWAY => self.is_over = true,
            _ => {}
        }
    }
}

fn render(refusal: Reply) -> (Reply, Vec<u8>, Bytes) {
    let (mut answer, mut head) = (reply::render(refusal.clone(), &Method::GET), Vec::new());
    reply::frame(&mut answer, &Method::GET);
    encode_plain(b":status", answer.status().as_str().as_bytes(), &mut head);
    for (name, value) in answer.headers() {
        encode_plain(name.as_ref(), value.as_bytes(), &mut head);
    }
    (refusal, head, answer.into_body())
}
