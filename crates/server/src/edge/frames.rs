//! Where the frames of an HTTP/2 connection begin and end. `h2` parses them, and does not say.

use bytes::BytesMut;

pub(super) const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub(super) const HEADER_BYTES: usize = 9;
/// The protocol's default, which the node does not change.
pub(super) const FRAME_BYTES_MAX: usize = 16 << 10;
pub(super) const DATA: u8 = 0x0;
pub(super) const HEADERS: u8 = 0x1;
pub(super) const RESET: u8 = 0x3;
pub(super) const SETTINGS: u8 = 0x4;
pub(super) const PING: u8 = 0x6;
pub(super) const GOAWAY: u8 = 0x7;
pub(super) const WINDOW_UPDATE: u8 = 0x8;
pub(super) const CONTINUATION: u8 = 0x9;
pub(super) const END_STREAM: u8 = 0x1;
pub(super) const ACK: u8 = 0x1;
pub(super) const END_HEADERS: u8 = 0x4;
pub(super) const PADDED: u8 = 0x8;

/// What every frame begins with.
#[derive(Clone, Copy, Default)]
pub(super) struct Header(pub [u8; HEADER_BYTES]);

impl Header {
    pub fn new(kind: u8, flags: u8, stream: u32, length: usize) -> Header {
        let ([.., high, middle, low], [a, b, c, d]) = (length.to_be_bytes(), stream.to_be_bytes());
        Header([high, middle, low, kind, flags, a, b, c, d])
    }

    pub fn length(self) -> usize {
        let [high, middle, low, ..] = self.0;
        u32::from_be_bytes([0, high, middle, low]) as usize
    }

    pub fn kind(self) -> u8 {
        self.0[3]
    }

    pub fn has(self, flag: u8) -> bool {
        self.0[4] & flag != 0
    }

    pub fn stream(self) -> u32 {
        let [.., a, b, c, d] = self.0;
        u32::from_be_bytes([a & 0x7f, b, c, d])
    }

    fn is_of_head(self) -> bool {
        matches!(self.kind(), HEADERS | CONTINUATION)
    }
}

pub(super) fn put_frame(kind: u8, flags: u8, stream: u32, payload: &[u8], output: &mut BytesMut) {
    output.extend_from_slice(&Header::new(kind, flags, stream, payload.len()).0);
    output.extend_from_slice(payload);
}

#[derive(Clone, Copy)]
pub(super) enum Piece<'a> {
    Start(Header),
    /// Some of a frame's payload, or the end of the preface.
    Bytes(&'a [u8]),
    End(Header),
}

/// Is shown every byte of a connection, in order.
#[derive(Clone, Copy, Default)]
pub(super) struct Frames {
    /// How much of the preface has come, until a byte differs.
    preface: usize,
    is_http1: bool,
    /// Of the present frame.
    header: Header,
    header_bytes: usize,
    payload_left: usize,
    /// What has come of a head that is not complete.
    unfinished_bytes: usize,
}

/// How many more may begin.
#[derive(Clone, Copy, Default)]
pub(super) struct Allowance {
    pub frames: usize,
    pub heads: usize,
    /// No further frame begins once heads have taken this many.
    pub head_bytes: usize,
}

impl Allowance {
    fn unlimited() -> Allowance {
        Allowance { frames: usize::MAX, heads: usize::MAX, head_bytes: usize::MAX }
    }

    pub fn is_spent(self) -> bool {
        self.frames == 0 || self.heads == 0 || self.head_bytes == 0
    }
}

impl Frames {
    /// For what a server sends, which begins with a frame.
    pub fn without_preface() -> Frames {
        Frames { preface: PREFACE.len(), ..Frames::default() }
    }

    pub fn is_http2(&self) -> bool {
        self.preface == PREFACE.len()
    }

    pub fn is_between_frames(&self) -> bool {
        self.header_bytes == 0
    }

    /// No other frame may come between those of one head.
    pub fn is_between_heads(&self) -> bool {
        self.is_between_frames() && self.unfinished_bytes == 0
    }

    /// Whether a frame of another origin may come next. A server's first must be its settings.
    pub fn may_interject(&self) -> bool {
        self.header.0 != [0; HEADER_BYTES] && self.is_between_heads()
    }

    /// How many of `bytes` the allowance covers. They are taken as shown.
    pub fn pass(&mut self, bytes: &[u8], allowance: &mut Allowance) -> usize {
        self.pass_to(bytes, allowance, |_, _| {})
    }

    /// The same. If the connection is HTTP/2 after them, `take` gets those bytes in pieces.
    pub fn pass_to(
        &mut self,
        bytes: &[u8],
        allowance: &mut Allowance,
        mut take: impl FnMut(Piece, &mut Allowance),
    ) -> usize {
        let mut at = 0;
        if !self.is_http1 && !self.is_http2() {
            at = bytes.len().min(PREFACE.len() - self.preface);
            self.is_http1 = !PREFACE[self.preface..].starts_with(&bytes[..at]);
            self.preface += if self.is_http1 { 0 } else { at };
            if self.is_http2() {
                take(Piece::Bytes(&bytes[..at]), allowance);
            }
        }
        if self.is_http1 {
            return bytes.len();
        }
        while at < bytes.len() && !(self.is_between_frames() && allowance.is_spent()) {
            if self.header_bytes < HEADER_BYTES {
                at += self.pass_header(&bytes[at..], allowance);
                if self.header_bytes < HEADER_BYTES {
                    break;
                }
                take(Piece::Start(self.header), allowance);
            }
            let taken = self.pass_payload(bytes.len() - at);
            take(Piece::Bytes(&bytes[at..][..taken]), allowance);
            at += taken;
            if self.is_between_frames() {
                take(Piece::End(self.header), allowance);
            }
        }
        at
    }

    fn pass_header(&mut self, bytes: &[u8], allowance: &mut Allowance) -> usize {
        let taken = bytes.len().min(HEADER_BYTES - self.header_bytes);
        self.header.0[self.header_bytes..][..taken].copy_from_slice(&bytes[..taken]);
        self.header_bytes += taken;
        if self.header_bytes == HEADER_BYTES {
            self.payload_left = self.header.length();
            allowance.frames = allowance.frames.saturating_sub(1);
            if self.header.is_of_head() {
                allowance.head_bytes = allowance.head_bytes.saturating_sub(self.payload_left);
            }
            if self.header.kind() == HEADERS {
                allowance.heads = allowance.heads.saturating_sub(1);
            }
        }
        taken
    }

    fn pass_payload(&mut self, bytes: usize) -> usize {
        let taken = bytes.min(self.payload_left);
        self.payload_left -= taken;
        if self.payload_left == 0 {
            self.header_bytes = 0;
        }
        if self.header.is_of_head() {
            let is_complete = self.payload_left == 0 && self.header.has(END_HEADERS);
            self.unfinished_bytes = if is_complete { 0 } else { self.unfinished_bytes + taken };
        }
        taken
    }

    /// Shows `found` each frame that begins in `bytes`.
    pub fn find_starts(&mut self, bytes: &[u8], mut found: impl FnMut(Header)) {
        self.pass_to(bytes, &mut Allowance::unlimited(), |piece, _| {
            if let Piece::Start(frame) = piece {
                found(frame);
            }
        });
    }

    /// How many heads `bytes` complete, if those come next and end with the last of them. It may count
    /// too many: trailers, or the blank lines of an HTTP/1 body.
    pub fn heads_ending(mut self, bytes: &[u8]) -> Option<usize> {
        let begun = usize::from(self.unfinished_bytes > 0);
        let mut allowance = Allowance::unlimited();
        self.pass(bytes, &mut allowance);
        if !self.is_http2() {
            let mut lines = bytes.split_inclusive(|byte| *byte == b'\n');
            let is_blank = |line: &&[u8]| matches!(line, [b'\n'] | [b'\r', b'\n']);
            return lines.next_back().filter(is_blank).map(|_| 1 + lines.filter(is_blank).count());
        }
        (self.header.is_of_head() && self.is_between_frames() && self.unfinished_bytes == 0)
            .then_some(usize::MAX - allowance.heads + begun)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, flags: u8, stream: u8, length: u8) -> Vec<u8> {
        [vec![0, 0, length, kind, flags, 0, 0, 0, stream], vec![HEADERS; length.into()]].concat()
    }

    #[test]
    fn an_allowance_ends_at_a_frame_however_the_bytes_are_cut() {
        let first = [PREFACE, &frame(HEADERS, 0, 1, 30), &frame(CONTINUATION, END_HEADERS, 1, 0)];
        let allowed =
            [&first.concat()[..], &frame(DATA, 0, 1, 9), &frame(HEADERS, 0, 3, 5)].concat();
        let bytes = [allowed.clone(), frame(CONTINUATION, END_HEADERS, 3, 1)].concat();
        for size in 1..=bytes.len() {
            let (mut frames, mut allowance) =
                (Frames::default(), Allowance { frames: 9, heads: 2, head_bytes: 99 });
            let passed = bytes.chunks(size).map(|chunk| frames.pass(chunk, &mut allowance));
            assert_eq!((passed.sum::<usize>(), frames.unfinished_bytes), (allowed.len(), 5));
        }
    }

    #[test]
    fn long_heads_spend_an_allowance_sooner() {
        let head = frame(HEADERS, END_HEADERS, 1, 60);
        let mut allowance = Allowance { frames: 9, heads: 9, head_bytes: 99 };
        let passed = Frames::default().pass(&[PREFACE, &head.repeat(3)].concat(), &mut allowance);
        assert_eq!(passed, PREFACE.len() + 2 * head.len());
    }

    #[test]
    fn the_last_byte_times_a_request_only_if_it_ends_that_requests_head() {
        let heads = [frame(HEADERS, END_HEADERS, 1, 3), frame(HEADERS, END_HEADERS, 3, 3)].concat();
        let ending =
            |last: Vec<u8>| Frames::default().heads_ending(&[PREFACE, &heads, &last].concat());
        assert_eq!(ending(vec![]), Some(2));
        let others = [frame(PING, 0, 0, 8), frame(DATA, 0, 3, 1), frame(HEADERS, 0, 5, 1), vec![0]];
        assert_eq!(others.map(ending), [None; 4]);
        let pipelined = b"PUT / HTTP/1.1\r\n\r\nGET / HTTP/1.1\nhost: a\n\n";
        let ending = |last: &[u8]| Frames::default().heads_ending(&[pipelined, last].concat());
        assert_eq!([&b""[..], b"body", b"GET / HTTP/1.1\r\n"].map(ending), [Some(2), None, None]);
    }
}
