//! The server's side of RFC 6455, around `tungstenite`'s frame headers. Its own reader keeps buffers for as long as a
//! connection lasts, while a [`Decoder`] holds nothing between two messages.

use std::io::Cursor;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use torpor_model::channel::{Action, Closure, MESSAGE_BYTES_MAX};
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

use crate::Events;

pub const CONTROL_BYTES_MAX: usize = 125;
const KEY_BYTES: usize = 16;

/// The value of `Sec-WebSocket-Accept`. None if that is no key.
pub fn accept_key(key: &[u8]) -> Option<String> {
    let is_key = BASE64_STANDARD.decode(key).is_ok_and(|it| it.len() == KEY_BYTES);
    is_key.then(|| tungstenite::handshake::derive_accept_key(key))
}

pub fn encode(action: &Action, to: &mut Vec<u8>) {
    match action {
        Action::Text(content) | Action::Event(content) => {
            put(OpCode::Data(Data::Text), content, to)
        }
        Action::Binary(content) => put(OpCode::Data(Data::Binary), content, to),
        Action::Ping(content) => put(OpCode::Control(Control::Ping), content, to),
        Action::Pong(content) => put(OpCode::Control(Control::Pong), content, to),
        Action::Close(closure) => put(OpCode::Control(Control::Close), &close_content(closure), to),
    }
}

fn put(opcode: OpCode, content: &[u8], to: &mut Vec<u8>) {
    let header = FrameHeader { opcode, ..FrameHeader::default() };
    header.format(content.len() as u64, to).expect("it is memory");
    to.extend_from_slice(content);
}

pub(crate) fn close_content(closure: &Closure) -> Vec<u8> {
    [&closure.code.to_be_bytes(), closure.reason.as_bytes()].concat()
}

#[derive(Default)]
pub struct Decoder {
    /// The start of a frame.
    unparsed: Vec<u8>,
    /// The frames of a message so far, and whether it is text.
    message: Option<(bool, Vec<u8>)>,
}

/// What a client's bytes have come to.
#[derive(Default)]
pub struct Received {
    pub messages: Events,
    /// The frames that answer its pings.
    pub pongs: Vec<u8>,
    /// The client's own close, or the node's for what it has sent. Nothing may be decoded after it.
    pub end: Option<Result<Closure, Closure>>,
}

impl Decoder {
    /// Zero between messages.
    pub fn held_bytes(&self) -> usize {
        self.unparsed.capacity() + self.message.as_ref().map_or(0, |it| 1 + it.1.capacity())
    }

    pub fn decode(&mut self, bytes: &mut [u8], into: &mut Received) {
        let mut joined = std::mem::take(&mut self.unparsed);
        let is_joined = !joined.is_empty();
        if is_joined {
            joined.extend_from_slice(bytes);
        }
        let (bytes, mut taken) = (if is_joined { &mut joined[..] } else { bytes }, 0);
        while into.end.is_none() {
            match self.take_frame(&mut bytes[taken..], into) {
                Ok(0) => break,
                Ok(length) => taken += length,
                Err(closure) => into.end = Some(Err(closure)),
            }
        }
        // A large frame is not copied again for each read.
        self.unparsed = if is_joined && taken == 0 { joined } else { bytes[taken..].to_vec() };
    }

    /// Returns its length, or zero if it is not all there.
    fn take_frame(&mut self, bytes: &mut [u8], into: &mut Received) -> Result<usize, Closure> {
        let mut cursor = Cursor::new(&*bytes);
        let parsed = FrameHeader::parse(&mut cursor).or(Err(Closure::MALFORMED))?;
        let Some((header, length)) = parsed else { return Ok(0) };
        let (start, mask) = (cursor.position() as usize, self.check(&header, length)?);
        let end = start + length as usize;
        let Some(content) = bytes.get_mut(start..end) else { return Ok(0) };
        unmask(content, mask);
        match header.opcode {
            OpCode::Control(Control::Ping) => {
                put(OpCode::Control(Control::Pong), content, &mut into.pongs)
            }
            OpCode::Control(Control::Close) => into.end = Some(Ok(closure_in(content)?)),
            OpCode::Control(_) => {}
            OpCode::Data(kind) if header.is_final && self.message.is_none() => {
                finish(kind == Data::Text, content, into)?
            }
            OpCode::Data(kind) => {
                let (_, earlier) = self.message.get_or_insert((kind == Data::Text, Vec::new()));
                earlier.extend_from_slice(content);
                if let Some((is_text, whole)) = self.message.take_if(|_| header.is_final) {
                    finish(is_text, &whole, into)?;
                }
            }
        }
        Ok(end)
    }

    /// Returns the mask, which a client must use.
    fn check(&self, header: &FrameHeader, length: u64) -> Result<[u8; 4], Closure> {
        let so_far = self.message.as_ref().map(|(_, bytes)| bytes.len());
        let is_in_place = match header.opcode {
            OpCode::Control(Control::Reserved(_)) | OpCode::Data(Data::Reserved(_)) => false,
            OpCode::Control(_) => header.is_final && length <= CONTROL_BYTES_MAX as u64,
            OpCode::Data(kind) => (kind == Data::Continue) == so_far.is_some(),
        };
        let is_plain = !(header.rsv1 || header.rsv2 || header.rsv3);
        let mask = header.mask.filter(|_| is_in_place && is_plain).ok_or(Closure::MALFORMED)?;
        let room = (MESSAGE_BYTES_MAX - so_far.unwrap_or(0)) as u64;
        if matches!(header.opcode, OpCode::Data(_)) && length > room {
            return Err(Closure::TOO_LARGE);
        }
        Ok(mask)
    }
}

fn unmask(content: &mut [u8], mask: [u8; 4]) {
    let (words, rest) = content.as_chunks_mut();
    let key = u32::from_ne_bytes(mask);
    words.iter_mut().for_each(|word| *word = (u32::from_ne_bytes(*word) ^ key).to_ne_bytes());
    rest.iter_mut().zip(mask).for_each(|(byte, key)| *byte ^= key);
}

fn finish(is_text: bool, message: &[u8], into: &mut Received) -> Result<(), Closure> {
    if is_text && str::from_utf8(message).is_err() {
        return Err(Closure::NOT_UTF8);
    }
    into.messages.push(if is_text { "TEXT" } else { "BINARY" }, message);
    Ok(())
}

fn closure_in(content: &[u8]) -> Result<Closure, Closure> {
    let Some((code, reason)) = content.split_first_chunk() else {
        return if content.is_empty() { Ok(Closure::NORMAL) } else { Err(Closure::MALFORMED) };
    };
    let code = Some(u16::from_be_bytes(*code)).filter(|it| Closure::may_be_sent(*it));
    let code = code.ok_or(Closure::MALFORMED)?;
    Ok(Closure::new(code, str::from_utf8(reason).or(Err(Closure::NOT_UTF8))?))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(first: u8, content: &[u8]) -> Vec<u8> {
        let mask = [1, 2, 3, 4];
        let masked = content.iter().zip(mask.iter().cycle()).map(|(byte, key)| byte ^ key);
        [first, 0x80 | content.len() as u8].into_iter().chain(mask).chain(masked).collect()
    }

    fn decode(frames: &[Vec<u8>], piece_bytes: usize) -> (Received, Decoder) {
        let (mut decoder, mut received) = (Decoder::default(), Received::default());
        frames.concat().chunks_mut(piece_bytes).for_each(|it| decoder.decode(it, &mut received));
        (received, decoder)
    }

    #[test]
    fn messages_come_whole_however_they_are_cut_and_nothing_is_held_after_them() {
        let frames =
            [frame(0x01, b"h\xc3"), frame(0x89, b"p"), frame(0x80, b"\xa9llo"), frame(0x82, b"")];
        for piece_bytes in 1..40 {
            let (received, decoder) = decode(&frames, piece_bytes);
            assert_eq!(received.messages.into_body(), "TEXT 6\r\nhéllo\r\nBINARY 0\r\n\r\n");
            assert_eq!((&received.pongs[..], decoder.held_bytes()), (&b"\x8a\x01p"[..], 0));
        }
    }

    #[test]
    fn each_fault_closes_with_its_code() {
        let huge = [&[0x82, 0xff][..], &u64::MAX.to_be_bytes(), &[0; 4]].concat();
        for (frames, code) in [
            (vec![vec![0x81, 0x00]], 1002),
            (vec![frame(0xc1, b"")], 1002),
            (vec![frame(0x83, b"")], 1002),
            (vec![frame(0x80, b"")], 1002),
            (vec![frame(0x09, b"")], 1002),
            (vec![frame(0x01, b""), frame(0x81, b"")], 1002),
            (vec![frame(0x88, b"\x03")], 1002),
            (vec![frame(0x88, &1005_u16.to_be_bytes())], 1002),
            (vec![frame(0x81, b"\xff")], 1007),
            (vec![huge], 1009),
        ] {
            assert_eq!(decode(&frames, 99).0.end.unwrap().unwrap_err().code, code, "{frames:?}");
        }
    }
}
