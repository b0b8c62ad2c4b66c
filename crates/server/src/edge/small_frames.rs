//! Holds the small frames of HTTP/2 bodies until it is known whether `h2` has reset their streams.
//!
//! `h2` charges a small frame that is not its stream's last to a budget of the connection, and ends
//! the connection when that is spent. It never refunds one of a stream that it has reset. So such
//! frames are joined until they are large or last, or until `h2` has written all its resets.
//!
//! Every byte still reaches `h2` in the end, as only it can give the client its window back.

use std::collections::BTreeMap;

use bytes::BytesMut;

use super::frames::{DATA, END_STREAM, FRAME_BYTES_MAX, Header, put_frame};

/// `h2` charges nothing for a frame of this size.
const LARGE_BYTES: usize = 256;
/// So a sixteenth of the connection's window can wait here.
const STREAMS_MAX: usize = 256;
const STREAM_BYTES: usize = LARGE_BYTES + 64;

/// What takes an `output` is for between two frames.
#[derive(Default)]
pub(super) struct SmallFrames(BTreeMap<u32, Stream>);

#[derive(Default)]
struct Stream {
    bytes: Vec<u8>,
    /// The frames that follow those bytes.
    trailers: BytesMut,
    is_reset: bool,
}

impl SmallFrames {
    pub fn bytes(&self) -> usize {
        self.0.values().map(|it| STREAM_BYTES + it.trailers.capacity()).sum()
    }

    /// For a stream of which it has bytes. It keeps only the latest.
    pub fn trailers(&mut self, stream: u32) -> &mut BytesMut {
        let Stream { trailers, .. } = self.0.entry(stream).or_default();
        trailers.clear();
        trailers
    }

    pub fn has(&self, stream: u32) -> bool {
        self.0.contains_key(&stream)
    }

    pub fn has_bytes(&self, stream: u32) -> bool {
        self.0.get(&stream).is_some_and(|it| !it.bytes.is_empty())
    }

    pub fn is_reset(&self, stream: u32) -> bool {
        self.0.get(&stream).is_some_and(|it| it.is_reset)
    }

    pub fn wants(&self, data: Header) -> bool {
        self.has(data.stream()) || (data.length() < LARGE_BYTES && !data.has(END_STREAM))
    }

    /// Takes some of the payload of a frame that it wants.
    pub fn add(&mut self, stream: u32, payload: &[u8]) {
        let Stream { bytes, .. } = self.0.entry(stream).or_default();
        bytes.reserve_exact(payload.len());
        bytes.extend_from_slice(payload);
    }

    /// For when all of that payload has been added. Only a stream that is reset stays here with no bytes.
    pub fn end_frame(&mut self, data: Header, output: &mut BytesMut) {
        let stream = data.stream();
        if data.has(END_STREAM) {
            self.end_stream(stream, output);
        } else if self.0.get(&stream).is_some_and(|it| !(1..LARGE_BYTES).contains(&it.bytes.len()))
        {
            self.release(stream, output);
        }
    }

    pub fn end_stream(&mut self, stream: u32, output: &mut BytesMut) {
        let Stream { bytes, .. } = self.0.remove(&stream).unwrap_or_default();
        put_data(stream, &bytes, END_STREAM, output);
    }

    /// Passes on what it has of a stream, however little.
    pub fn release(&mut self, stream: u32, output: &mut BytesMut) {
        let Some(Stream { bytes, trailers, is_reset }) = self.0.get_mut(&stream) else { return };
        let trailers = Some(std::mem::take(trailers)).filter(|_| !*is_reset);
        // `h2` ignores the frames of a stream that it has reset, so each may pass for the last.
        let (bytes, flags) = (std::mem::take(bytes), if *is_reset { END_STREAM } else { 0 });
        if !*is_reset {
            self.0.remove(&stream);
        }
        if !bytes.is_empty() {
            put_data(stream, &bytes, flags, output);
        }
        output.extend_from_slice(&trailers.unwrap_or_default());
    }

    pub fn has_any_bytes(&self) -> bool {
        self.0.values().any(|it| !it.bytes.is_empty())
    }

    /// For when `h2` has worked on all that it was given, and has written all that it had.
    pub fn release_all(&mut self, output: &mut BytesMut) {
        let waiting = self.0.iter().filter(|(_, it)| !it.bytes.is_empty());
        for stream in Vec::from_iter(waiting.map(|(stream, _)| *stream)) {
            self.release(stream, output);
        }
    }

    pub fn note_reset(&mut self, stream: u32) {
        self.0.entry(stream).or_default().is_reset = true;
    }

    /// The oldest go first, since `h2` has long had its chance to reset them.
    pub fn make_room(&mut self, output: &mut BytesMut) {
        while self.0.len() > STREAMS_MAX {
            let oldest = *self.0.keys().next().expect("there are many");
            self.release(oldest, output);
            self.0.remove(&oldest);
        }
    }
}

fn put_data(stream: u32, mut bytes: &[u8], flags: u8, output: &mut BytesMut) {
    if bytes.len() > FRAME_BYTES_MAX {
        let half;
        (half, bytes) = bytes.split_at(bytes.len() / 2);
        put_frame(DATA, 0, stream, half, output);
    }
    put_frame(DATA, flags, stream, bytes, output);
}
