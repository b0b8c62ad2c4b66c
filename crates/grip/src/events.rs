//! The bodies of WebSocket-over-HTTP: each event is a line with its kind and its length in hex, and then its content.

use std::io::Write;

use bytes::Bytes;
use torpor_model::channel::Closure;

/// The connection has broken without a close frame.
pub(crate) const DISCONNECT: Bytes = Bytes::from_static(b"DISCONNECT\r\n");
/// Of a kind and a length, with room for leading zeros.
const LINE_BYTES_MAX: usize = 64;

/// For a guest.
#[derive(Default)]
pub struct Events(Vec<u8>);

impl Events {
    pub(crate) fn push(&mut self, kind: &str, content: &[u8]) {
        write!(self.0, "{kind} {:x}\r\n", content.len()).expect("it is memory");
        self.0.extend_from_slice(content);
        self.0.extend_from_slice(b"\r\n");
    }

    pub(crate) fn close(closure: &Closure) -> Bytes {
        let mut events = Events::default();
        events.push("CLOSE", &crate::frames::close_content(closure));
        events.into_body()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn into_body(self) -> Bytes {
        self.0.into()
    }
}

/// Takes a guest's next event: its kind and its content. None if it is malformed.
pub(crate) fn take<'a>(body: &mut &'a [u8]) -> Option<(&'a str, &'a [u8])> {
    let end = body.windows(2).take(LINE_BYTES_MAX).position(|pair| pair == b"\r\n")?;
    let (line, rest) = (str::from_utf8(&body[..end]).ok()?, &body[end + 2..]);
    let Some((kind, length)) = line.split_once(' ') else {
        *body = rest;
        return Some((line, &[]));
    };
    let (content, rest) = rest.split_at_checked(usize::from_str_radix(length, 16).ok()?)?;
    *body = rest.strip_prefix(b"\r\n")?;
    Some((kind, content))
}
