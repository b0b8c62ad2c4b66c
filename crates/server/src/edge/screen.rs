//! Keeps the faults of one HTTP/2 request from ending its connection, which a proxy may share.
//!
//! `h2` ends a connection for a field that it cannot represent, as it then loses its place in the
//! compression table. So heads are decoded here, and `h2` gets each one uncompressed. In place of a
//! faulty one it gets a stand-in, for which it fails only that stream. Only a fault in the framing or
//! in the compression, which is the proxy's own, ends the connection. See `journal/shared-http2.md`.

use std::collections::BTreeSet;

use bytes::{Buf, BytesMut};
use http::Method;
use torpor_model::limits::{HEADER_BYTES_MAX, HEADERS_MAX};

use super::early_refusals::{EarlyRefusals, Judge, STREAM_BYTES};
use super::frames::{
    ACK, Allowance, CONTINUATION, DATA, END_HEADERS, END_STREAM, FRAME_BYTES_MAX, HEADER_BYTES,
    HEADERS, Header, PADDED, PING, Piece, RESET, SETTINGS, WINDOW_UPDATE, put_frame,
};
use super::hpack::{Decoder, encode_plain};
use super::padding::Unpadder;
use super::small_frames::SmallFrames;

/// What HTTP/2 adds for each field when it sizes a head.
const FIELD_OVERHEAD_BYTES: usize = 32;
/// The largest legal head, as HTTP/2 counts it. Nothing else bounds the fields that `h2` puts into
/// its map, at a cost that can grow with the square of their number.
pub(super) const HEADER_LIST_BYTES_MAX: usize =
    HEADER_BYTES_MAX + FIELD_OVERHEAD_BYTES * HEADERS_MAX;
/// A longer head is too large however it is coded, so it is not held until it is whole.
const COMPRESSED_BYTES_MAX: usize = 4 * HEADER_LIST_BYTES_MAX;
/// No other frame may come until a head ends. One that goes on beyond this ends its connection.
const HEAD_FRAMES_MAX: usize = COMPRESSED_BYTES_MAX / HEADER_BYTES;
/// A field in `h2`'s map, beside its text.
const PARSED_FIELD_BYTES: usize = 80;
const PING_BYTES: usize = 8;
const WINDOW_UPDATE_BYTES: usize = 4;
const PRIORITY: u8 = 0x20;
const PRIORITY_BYTES: usize = 5;
/// A block with a field that HTTP/2 forbids. `h2` resets its stream, in whatever state that is.
const MALFORMED: &[u8] = b"\x00\x0aconnection\x00";

#[derive(Default)]
pub(super) struct Screen {
    decoder: Decoder,
    head: Option<Head>,
    unpadder: Unpadder,
    small_frames: SmallFrames,
    is_release_due: bool,
    refusals: EarlyRefusals,
    /// The streams whose bodies `h2` still takes.
    uploads: BTreeSet<u32>,
    way: Way,
    /// Frames that `h2` knows nothing of. Nothing more is read from a client that does not read these.
    pub to_client: BytesMut,
    /// What `h2` is to read next.
    output: BytesMut,
    /// The most that `h2` holds of heads which it has only partly read from `output`.
    parsed_bytes: usize,
    is_broken: bool,
}

/// What becomes of the present frame, if it is not of a head.
#[derive(Default)]
enum Way {
    #[default]
    Passed,
    Joined(u32),
    Studied(Vec<u8>),
    Dropped,
}

/// A head that is not complete.
#[derive(Default)]
struct Head {
    first: Header,
    block: Vec<u8>,
    frames: usize,
    /// Some of its fields were dropped.
    is_oversized: bool,
    depends_on_itself: bool,
}

impl Screen {
    /// Must be shown every piece of the connection, in order.
    pub fn take(&mut self, piece: Piece, allowance: &mut Allowance, judge: Judge) {
        if !self.is_broken && self.try_take(piece, allowance, judge).is_none() {
            (self.is_broken, self.head) = (true, None);
            // `h2` answers an index of zero with GOAWAY.
            put_head(Header::new(HEADERS, 0, 1, 0), &[0x80], &mut self.output);
        }
    }

    pub fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    pub fn has_unacknowledged_settings(&self) -> bool {
        self.refusals.unacknowledged_settings > 0
    }

    pub fn has_small_frames(&self) -> bool {
        self.small_frames.has_any_bytes()
    }

    pub fn has_window_to_lend(&self) -> bool {
        self.refusals.window.has_more_to_lend()
    }

    /// For between two frames.
    pub fn lend_window(&mut self) {
        self.refusals.window.lend(&mut self.output);
    }

    pub fn end_batch(&mut self) {
        self.refusals.end_batch(&mut self.to_client);
    }

    pub fn h2_wrote(&mut self, frame: Header) {
        self.refusals.h2_wrote(frame);
        if frame.kind() == RESET {
            self.small_frames.note_reset(frame.stream());
            self.uploads.remove(&frame.stream());
        }
    }

    /// What it holds for streams that have begun.
    pub fn stream_bytes(&self) -> usize {
        self.small_frames.bytes() + self.refusals.bytes() + STREAM_BYTES * self.uploads.len()
    }

    /// Within a frame, that has to wait for the next.
    pub fn release_small_frames(&mut self, is_between_frames: bool) {
        self.is_release_due = !is_between_frames;
        if is_between_frames {
            self.small_frames.release_all(&mut self.output);
        }
    }

    pub fn give(&mut self, to: &mut tokio::io::ReadBuf) {
        let bytes = self.output.len().min(to.remaining());
        to.put_slice(&self.output[..bytes]);
        self.output.advance(bytes);
        if self.output.is_empty() {
            (self.output, self.parsed_bytes) = (BytesMut::new(), 0);
        }
    }

    /// What it and `h2` hold of requests that have not begun.
    pub fn held_bytes(&self) -> usize {
        let head = self.head.as_ref().map_or(0, |head| HEADER_BYTES + head.block.capacity());
        head + self.output.capacity() + self.parsed_bytes
    }

    fn try_take(&mut self, piece: Piece, allowance: &mut Allowance, judge: Judge) -> Option<()> {
        let pieces = self.unpadder.strip(piece, &mut self.to_client)?;
        pieces
            .into_iter()
            .flatten()
            .try_for_each(|piece| self.take_unpadded(piece, allowance, judge))
    }

    fn take_unpadded(
        &mut self,
        piece: Piece,
        allowance: &mut Allowance,
        judge: Judge,
    ) -> Option<()> {
        match (piece, &mut self.head) {
            (Piece::Start(frame), None) => self.begin(frame)?,
            (Piece::Start(frame), Some(head)) => {
                (frame.kind() == CONTINUATION && frame.stream() == head.first.stream())
                    .then(|| head.expect_frame(frame))??;
            }
            (Piece::Bytes(bytes), None) => match &mut self.way {
                Way::Passed => self.output.extend_from_slice(bytes),
                Way::Joined(stream) => self.small_frames.add(*stream, bytes),
                Way::Studied(payload) => payload.extend_from_slice(bytes),
                Way::Dropped => {}
            },
            (Piece::Bytes(bytes), Some(head)) => head.block.extend_from_slice(bytes),
            (Piece::End(frame), None) => match std::mem::take(&mut self.way) {
                Way::Joined(_) => self.small_frames.end_frame(frame, &mut self.output),
                Way::Studied(payload) if frame.kind() == SETTINGS => {
                    self.refusals.heed(&payload);
                    put_frame(SETTINGS, 0, 0, &payload, &mut self.output);
                }
                // `h2` would read nothing more until it could write the answer.
                Way::Studied(payload) if frame.kind() == PING => {
                    put_frame(PING, ACK, 0, &payload, &mut self.to_client)
                }
                // `h2` would end the connection for an update of nothing.
                Way::Studied(payload) if frame.stream() > 0 => match payload[..] {
                    [0 | 0x80, 0, 0, 0] => self.abandon(frame.stream()),
                    _ => put_frame(WINDOW_UPDATE, 0, frame.stream(), &payload, &mut self.output),
                },
                // `h2` ends the connection at the first that it finds invalid, with the right code.
                Way::Studied(payload) if self.refusals.window.grow(&payload).is_none() => {
                    for update in [&payload[..], &i32::MAX.to_be_bytes(), &i32::MAX.to_be_bytes()] {
                        put_frame(WINDOW_UPDATE, 0, 0, update, &mut self.output);
                    }
                }
                Way::Studied(_) | Way::Passed | Way::Dropped => {}
            },
            (Piece::End(frame), Some(head)) => {
                if frame.kind() == HEADERS {
                    head.drop_padding_and_priority()?;
                }
                if head.block.len() > COMPRESSED_BYTES_MAX {
                    let shortened = self.decoder.shorten(&head.block);
                    head.block = shortened.filter(|it| it.len() <= COMPRESSED_BYTES_MAX)?;
                    head.is_oversized = true;
                }
                if let Some(head) = self.head.take_if(|_| frame.has(END_HEADERS)) {
                    self.finish(head, allowance, judge)?;
                }
            }
        }
        Some(())
    }

    fn begin(&mut self, frame: Header) -> Option<()> {
        if self.is_release_due {
            self.release_small_frames(true);
        }
        self.small_frames.make_room(&mut self.output);
        self.lend_window();
        let fits = frame.length() <= FRAME_BYTES_MAX;
        let is_studied = match frame.kind() {
            SETTINGS => !frame.has(ACK),
            PING => !frame.has(ACK) && frame.length() == PING_BYTES,
            kind => kind == WINDOW_UPDATE,
        };
        let (stream, has_begun) = (frame.stream(), self.refusals.has_seen(frame.stream()));
        // `h2` ignores the frames of a stream that it has reset itself.
        let has_ended =
            has_begun && !self.uploads.contains(&stream) && !self.small_frames.is_reset(stream);
        if frame.kind() == RESET || (frame.kind() == DATA && frame.has(END_STREAM)) {
            self.uploads.remove(&frame.stream());
        }
        match frame.kind() {
            HEADERS => {
                let head = Head { first: frame, ..Head::default() };
                return self.head.insert(head).expect_frame(frame);
            }
            CONTINUATION => return None,
            _ if fits && is_studied && frame.stream() == 0 => self.way = Way::Studied(Vec::new()),
            _ if fits && self.refusals.drops(frame) => self.way = Way::Dropped,
            WINDOW_UPDATE if has_begun && frame.length() == WINDOW_UPDATE_BYTES => {
                self.way = Way::Studied(Vec::new())
            }
            DATA if fits && has_ended => {
                self.abandon(stream);
                self.refusals.refund(frame);
                self.way = Way::Dropped
            }
            DATA if fits && self.small_frames.wants(frame) => {
                self.way = Way::Joined(frame.stream())
            }
            DATA => self.small_frames.release(frame.stream(), &mut self.output),
            RESET if self.small_frames.has_bytes(frame.stream()) => self.abandon(frame.stream()),
            _ => {}
        }
        if matches!(self.way, Way::Passed) {
            self.output.extend_from_slice(&frame.0);
        }
        Some(())
    }

    /// Has `h2` reset the stream before it gets the last bytes, so that they complete no body.
    fn abandon(&mut self, stream: u32) {
        put_frame(HEADERS, END_HEADERS, stream, MALFORMED, &mut self.output);
        if self.small_frames.has_bytes(stream) {
            self.small_frames.end_stream(stream, &mut self.output);
        }
    }

    fn finish(&mut self, head: Head, allowance: &mut Allowance, judge: Judge) -> Option<()> {
        let list_bytes = if head.is_oversized { HEADER_LIST_BYTES_MAX } else { 0 };
        let (plain, is_malformed) = (Vec::with_capacity(512), head.depends_on_itself);
        let mut fields = Fields { plain, list_bytes, is_malformed, ..Fields::default() };
        self.decoder.decode(&head.block, |name, value| fields.add(name, value))?;
        let stream = head.first.stream();
        if self.refusals.drops(head.first) {
            return Some(());
        }
        let is_awaited = self.uploads.remove(&stream);
        // `h2` would drop such trailers, or such fields of them, in silence.
        fields.is_malformed |=
            is_awaited && (fields.has_pseudo || fields.list_bytes >= HEADER_LIST_BYTES_MAX);
        // These are trailers.
        if self.small_frames.has(stream) {
            match head.first.has(END_STREAM) && !fields.is_malformed {
                true if self.small_frames.has_bytes(stream) => {
                    put_head(head.first, &fields.into_block(), self.small_frames.trailers(stream))
                }
                true => self.small_frames.end_stream(stream, &mut self.output),
                false => self.abandon(stream),
            }
            return Some(());
        }
        // `h2` may have forgotten the stream that it reset, and would end the connection for its trailers.
        if self.refusals.has_seen(stream) && !is_awaited && !fields.has_method {
            return Some(());
        }
        let (count, plain) = (fields.count, fields.into_block());
        // A few bytes can stand for a large head.
        let growth = plain.len().saturating_sub(head.block.len());
        allowance.head_bytes = allowance.head_bytes.saturating_sub(growth);
        if self.refusals.refuses((head.first, &plain), judge, &mut self.to_client) {
            // The allowance of frames is bound enough for these.
            allowance.heads += 1;
            return Some(());
        }
        if !head.first.has(END_STREAM) {
            self.uploads.insert(stream);
        }
        self.parsed_bytes += plain.len() + PARSED_FIELD_BYTES * count;
        put_head(head.first, &plain, &mut self.output);
        Some(())
    }
}

fn put_head(first: Header, mut block: &[u8], output: &mut BytesMut) {
    let (mut kind, mut flags) = (HEADERS, if first.has(END_STREAM) { END_STREAM } else { 0 });
    while flags & END_HEADERS == 0 {
        let part;
        (part, block) = block.split_at(block.len().min(FRAME_BYTES_MAX));
        if block.is_empty() {
            flags |= END_HEADERS;
        }
        put_frame(kind, flags, first.stream(), part, output);
        (kind, flags) = (CONTINUATION, flags & END_HEADERS);
    }
}

impl Head {
    fn expect_frame(&mut self, frame: Header) -> Option<()> {
        self.frames += 1;
        (frame.length() <= FRAME_BYTES_MAX && self.frames <= HEAD_FRAMES_MAX).then_some(())
    }

    /// For when the block is all of the first frame's payload.
    fn drop_padding_and_priority(&mut self) -> Option<()> {
        let (mut start, mut end) = (0, self.block.len());
        if self.first.has(PADDED) {
            (start, end) = (1, end.checked_sub(usize::from(*self.block.first()?))?);
        }
        if self.first.has(PRIORITY) {
            let parent = u32::from_be_bytes(*self.block.get(start..)?.first_chunk()?);
            self.depends_on_itself = parent << 1 >> 1 == self.first.stream();
            start += PRIORITY_BYTES;
        }
        self.block.truncate(end);
        (start <= end).then(|| drop(self.block.drain(..start)))
    }
}

/// The fields of one head, checked by RFC 9113, section 8.
#[derive(Default)]
struct Fields {
    plain: Vec<u8>,
    /// Of those in `plain`.
    count: usize,
    list_bytes: usize,
    /// A bit for each pseudo-header that can no longer come.
    closed: u8,
    has_method: bool,
    has_pseudo: bool,
    is_malformed: bool,
}

impl Fields {
    fn add(&mut self, name: &[u8], value: &[u8]) {
        self.has_method |= name == b":method";
        self.has_pseudo |= name.starts_with(b":");
        self.list_bytes += name.len() + value.len() + FIELD_OVERHEAD_BYTES;
        if self.list_bytes < HEADER_LIST_BYTES_MAX && !self.is_malformed {
            self.is_malformed = !self.admit(name, value);
            self.count += 1;
            encode_plain(name, value, &mut self.plain);
        }
    }

    fn admit(&mut self, name: &[u8], value: &[u8]) -> bool {
        let is_text = || str::from_utf8(value).is_ok();
        let (bit, is_valid) = match name {
            b":method" => (1, Method::from_bytes(value).is_ok()),
            b":scheme" => (2, is_text()),
            b":authority" => (4, is_text()),
            b":path" => (8, is_text()),
            _ => {
                self.closed = u8::MAX;
                return is_allowed(name, value);
            }
        };
        let is_in_place = self.closed & bit == 0;
        self.closed |= bit;
        is_valid && is_in_place
    }

    /// `h2` resets a stream for the first stand-in, and answers the second with 431.
    fn into_block(mut self) -> Vec<u8> {
        if self.is_malformed {
            self.plain = MALFORMED.into();
        } else if self.list_bytes >= HEADER_LIST_BYTES_MAX {
            self.plain.clear();
            encode_plain(b"oversized", &vec![b'x'; HEADER_LIST_BYTES_MAX], &mut self.plain);
        }
        self.plain
    }
}

/// For a field that is no pseudo-header.
fn is_allowed(name: &[u8], value: &[u8]) -> bool {
    let is_of_connection = match name {
        b"connection" | b"keep-alive" | b"proxy-connection" | b"transfer-encoding" | b"upgrade" => {
            true
        }
        b"te" => value != b"trailers",
        _ => false,
    };
    let is_token = |byte: &u8| {
        byte.is_ascii_lowercase() || byte.is_ascii_digit() || b"-_.!#$%&'*+^`|~".contains(byte)
    };
    !is_of_connection
        && (1..=u16::MAX.into()).contains(&name.len())
        && name.iter().all(is_token)
        && value.iter().all(|byte| *byte == b'\t' || !byte.is_ascii_control())
}
