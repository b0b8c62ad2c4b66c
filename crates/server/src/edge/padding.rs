//! Takes the padding out of HTTP/2 `DATA` frames, so that [small ones](super::small_frames) can be joined.
//!
//! Padding uses up the client's windows. `h2` never sees it, so the frames that refund it are made here.

use bytes::BytesMut;

use super::frames::{
    DATA, END_STREAM, FRAME_BYTES_MAX, Header, PADDED, Piece, WINDOW_UPDATE, put_frame,
};

#[derive(Default)]
pub(super) struct Unpadder {
    frame: Option<Padded>,
}

#[derive(Clone, Copy)]
enum Padded {
    /// Its next byte is the padding's length.
    Begun(Header),
    Data {
        plain: Header,
        left: usize,
    },
}

impl Unpadder {
    /// Must be shown every piece of the connection, in order. None for padding that is longer than its frame.
    pub fn strip<'a>(
        &mut self,
        piece: Piece<'a>,
        to_client: &mut BytesMut,
    ) -> Option<[Option<Piece<'a>>; 2]> {
        Some(match (piece, self.frame) {
            (Piece::Start(frame), _)
                if frame.kind() == DATA
                    && frame.has(PADDED)
                    && frame.length() <= FRAME_BYTES_MAX =>
            {
                self.frame = Some(Padded::Begun(frame));
                [None, None]
            }
            (Piece::Start(_), _) | (_, None) => [Some(piece), None],
            (Piece::Bytes([]), _) => [None, None],
            (Piece::Bytes([padding, bytes @ ..]), Some(Padded::Begun(frame))) => {
                let plain = Self::refund(frame, 1 + u32::from(*padding), to_client)?;
                [Some(Piece::Start(plain)), Some(self.data(plain, plain.length(), bytes))]
            }
            (Piece::Bytes(bytes), Some(Padded::Data { plain, left })) => {
                [Some(self.data(plain, left, bytes)), None]
            }
            (Piece::End(_), Some(Padded::Data { plain, .. })) => {
                self.frame = None;
                [Some(Piece::End(plain)), None]
            }
            (Piece::End(_), Some(Padded::Begun(_))) => return None,
        })
    }

    /// Returns the frame's header without those `bytes`.
    fn refund(frame: Header, bytes: u32, to_client: &mut BytesMut) -> Option<Header> {
        let length = frame.length().checked_sub(bytes as usize)?;
        let is_last = frame.has(END_STREAM);
        for stream in [0].into_iter().chain((!is_last).then_some(frame.stream())) {
            put_frame(WINDOW_UPDATE, 0, stream, &bytes.to_be_bytes(), to_client);
        }
        Some(Header::new(DATA, if is_last { END_STREAM } else { 0 }, frame.stream(), length))
    }

    fn data<'a>(&mut self, plain: Header, left: usize, bytes: &'a [u8]) -> Piece<'a> {
        let data = &bytes[..left.min(bytes.len())];
        self.frame = Some(Padded::Data { plain, left: left - data.len() });
        Piece::Bytes(data)
    }
}
