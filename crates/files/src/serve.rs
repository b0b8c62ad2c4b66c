//! One call to a route with files, from its order to its ending.
//!
//! It acts as a guest would whose response is whole if it fits one piece, and otherwise a stream. It reads
//! only what its reader has given credit for, so a client that is slow holds no bytes here.

use std::ops::Range;

use bytes::Bytes;
use torpor_model::activation::Ending;
use torpor_model::call::Response;
use torpor_model::files::FileOrder;
use torpor_model::stream::{FREE_BYTES, PIECE_BYTES_MAX, Streams, Writer};
use torpor_model::{Code, Instant, Problem, Size};

use crate::answer::{Answer, Found};
use crate::blocks::{Read, Target};
use crate::listing::PART_BYTES_MAX;
use crate::site::{Host, Lacking, Site};
use crate::table::Entry;

const SEGMENT_BYTES: u64 = PART_BYTES_MAX as u64;

/// What is left to send of a file.
struct Body {
    /// Its entry is that of `segment`.
    file: Found,
    segment: u64,
    range: Range<u64>,
}

pub async fn serve(order: &FileOrder, host: &mut impl Host) -> Ending {
    let mut site = Site { order, host, waits_until: order.refuse_by.0 };
    match site.answer().await {
        Ok(Some(answer)) => {
            site.respond(answer).await.map_or_else(Ending::Failed, Ending::Answered)
        }
        Ok(None) => Ending::NoFile,
        Err(problem) => Ending::Failed(problem),
    }
}

impl<H: Host> Site<'_, H> {
    /// Of a stream, it returns only the status.
    async fn respond(&mut self, Answer { response, body }: Answer) -> Result<Response, Problem> {
        let Some((file, range)) = body else { return Ok(response) };
        let (length, mut body) = (range.end - range.start, Body { file, segment: 0, range });
        let (streams, most) = (self.order.request.streams, self.order.response_bytes_max as u64);
        if streams < Streams::Response && length > most {
            return Err(Code::ResponseTooLarge.because(format_args!(
                "this call cannot stream, and so takes at most {}: ask for a range",
                Size(most)
            )));
        }
        if streams == Streams::Neither || length <= PIECE_BYTES_MAX as u64 {
            let mut whole = self.next(&mut body, usize::MAX).await?;
            while !body.range.is_empty() {
                whole = [whole, self.next(&mut body, usize::MAX).await?].concat().into();
            }
            return Ok(Response { body: whole, ..response });
        }
        // Before the head, while the call can still be refused.
        let mut first = self.next(&mut body, FREE_BYTES).await?;
        let (status, start) = (
            response.status,
            match streams {
                Streams::Response | Streams::Both => std::mem::take(&mut first),
                _ => Bytes::new(),
            },
        );
        self.host.send_head(Response { body: start, ..response });
        self.waits_until = Instant::NEVER;
        let broken = |_| Code::LeaseLost.because("the holder has lost the rest of the file");
        self.stream(first, body).await.map_err(broken)?;
        Ok(Response { status, headers: Default::default(), body: Bytes::new() })
    }

    async fn stream(&mut self, mut piece: Bytes, mut body: Body) -> Result<(), Lacking> {
        while !body.range.is_empty() {
            let write = |writer: &mut Writer| {
                writer.push(std::mem::take(&mut piece));
                Some(writer.room()).filter(|room| *room > 0)
            };
            let room = self.host.writer(write).await;
            piece = self.next(&mut body, room.min(PIECE_BYTES_MAX)).await?;
        }
        let end = |writer: &mut Writer| {
            writer.push(std::mem::take(&mut piece));
            writer.end(Ok(Default::default()));
            writer.is_taken().then_some(Ok(()))
        };
        self.host.writer(end).await
    }

    /// The next bytes, all from one segment.
    async fn next(&mut self, body: &mut Body, bytes_max: usize) -> Result<Bytes, Lacking> {
        let Range { start, end } = body.range;
        let (segment, within) = (start / SEGMENT_BYTES, start % SEGMENT_BYTES);
        if std::mem::replace(&mut body.segment, segment) != segment {
            body.file.entry = self.look_up(&body.file.path, segment).await?.ok_or(Lacking)?;
        }
        let bytes = bytes_max.min((end - start).min(SEGMENT_BYTES - within) as usize);
        body.range.start += bytes as u64;
        let Entry { part: name, offset, .. } = body.file.entry;
        let from = offset as usize + within as usize;
        self.read(Read { name, target: Target::Bytes(from..from + bytes) }).await
    }
}
