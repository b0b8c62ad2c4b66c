//! The one task of a 0.3 call, and the host's jobs at the far ends of its pipes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;

use torpor_model::Instant;
use torpor_model::call::Headers;
use torpor_model::logs::Stream;
use torpor_model::stream::Piece as Read;
use wasmtime::Result;

use super::http::Response;
use super::pipes::{HostEnd, Kind, Pipes};
use crate::guest::direct::Wasi;
use crate::guest::direct::abi::{Lift, Place, Reader};
use crate::guest::direct::body::{End, Ending, Piece, Refusal, Sink, Source};
use crate::guest::direct::fields::{self, Fields};
use crate::guest::direct::imports::{Import, imports};
use crate::guest::direct::outbound::{Attempt, Outcome};
use crate::guest::direct::table::Own;
use crate::guest::direct::types::ErrorCode;
use crate::guest::outgoing::{self, BODY_CHUNK_BYTES, Sent};

#[derive(Default)]
pub(in crate::guest::direct) struct Task {
    pub(super) pipes: Pipes,
    /// The guest's own word, which is all that it keeps between callbacks.
    pub(super) context: u32,
    /// The end and the outcome that its callback is about to get.
    pub(super) event: [u32; 2],
    jobs: VecDeque<Job>,
    /// From when the task returns until its response is complete.
    pub(super) response: Option<Box<Sending>>,
}

pub(super) enum Job {
    /// Writes a body that the guest reads.
    Feed(Feed, HostEnd),
    /// Reads one to its end: for its trailers alone, or to print it and then to fulfil a future.
    Spill(Feed, Option<(Stream, HostEnd)>),
    /// Reads what the guest prints, and then fulfils a future.
    Print(Stream, HostEnd, HostEnd),
    Upload(Box<Sending>),
    /// Reads the guest's verdict on a body, and passes it on if the guest made that body itself.
    Verdict(HostEnd, Option<HostEnd>),
    /// Tells the maker of a request whether its upload, which has outlasted the head of its answer, arrives.
    Transmission(Arc<crate::guest::Stream>, HostEnd),
    Sleep(Instant, HostEnd),
    Fetch {
        attempt: Attempt,
        subtask: HostEnd,
        address: u32,
        delivery: Option<HostEnd>,
    },
}

/// A body that comes to the guest.
#[derive(Default)]
pub(super) struct Feed {
    pub source: Source,
    /// The future that is told how it ends, if it is a stream.
    pub trailers: Option<HostEnd>,
}

impl Feed {
    fn end(self, ending: Ending, pipes: &mut Pipes, memory: &mut [u8]) {
        if let Some(writer) = self.trailers {
            pipes.fulfil_with(writer, ending, memory);
        }
    }
}

/// A body that the guest writes, once its message is sent.
pub(super) struct Sending {
    pub sink: Sink,
    /// What it passes on without reading it.
    pub feed: Option<Feed>,
    pub contents: Option<HostEnd>,
    pub trailers: Option<HostEnd>,
    /// As the trailers say, unless the feed is broken.
    pub end: Ending,
}

impl Task {
    pub(super) fn begin(&mut self, job: Job) {
        self.jobs.push_back(job);
    }

    /// Gives the reader of a stream with these bytes.
    pub(super) fn feed(&mut self, feed: Feed) -> u32 {
        let (reader, writer) = self.pipes.create_for_guest(Kind::Bytes);
        self.begin(Job::Feed(feed, writer));
        reader
    }

    /// The guest will not read it, but may still wait for its trailers.
    pub(super) fn discard(&mut self, feed: Feed) {
        if feed.trailers.is_some() {
            self.begin(Job::Spill(feed, None));
        }
    }

    /// Takes a stream from the guest. Of one that the host feeds, all that is left is its source.
    pub(super) fn take_stream(&mut self, reader: u32) -> Result<(Feed, Option<HostEnd>)> {
        let reader = self.pipes.take_reader(Kind::Bytes, reader)?;
        let feeds = |job: &Job| matches!(job, Job::Feed(_, writer) if writer.is_opposite(&reader));
        let job = self.jobs.iter().position(feeds).and_then(|place| self.jobs.remove(place));
        let Some(Job::Feed(source, writer)) = job else {
            return Ok((Feed::default(), Some(reader)));
        };
        [reader, writer].into_iter().for_each(|end| self.pipes.release(end));
        Ok((source, None))
    }

    pub(super) fn has_subtasks(&self) -> bool {
        self.jobs.iter().any(|job| match job {
            Job::Feed(feed, _) => feed.source.stream.is_some(),
            Job::Upload(it) => it.feed.is_some() || it.sink.room(1) == Some(0),
            other => matches!(
                other,
                Job::Spill(..) | Job::Transmission(..) | Job::Sleep(..) | Job::Fetch { .. }
            ),
        })
    }

    /// After the trailers and between callbacks, as for a whole component.
    pub(super) fn end_response_if_over(&mut self) -> Result<()> {
        self.response.take_if(|it| it.is_over()).map_or(Ok(()), |it| it.sink.end(it.end))
    }
}

impl Sending {
    fn is_over(&self) -> bool {
        self.feed.is_none() && self.contents.is_none() && self.trailers.is_none()
    }

    /// Says how many of the bytes it took. None if it takes no more.
    pub fn write(&self, piece: impl Piece) -> Result<Option<usize>> {
        let count = piece.as_ref().len();
        Ok(match self.sink.write(piece)? {
            Ok(()) => Some(count),
            Err(Refusal::Closed) => None,
            Err(Refusal::TooLong(_)) => {
                self.sink.end(self.sink.check_length().map(|()| Headers::default()))?;
                Some(count)
            }
        })
    }
}

/// Lets `take` have what the guest writes, as far as there is `room`. Gives up a stream that has ended.
fn drain(
    pipes: &mut Pipes,
    slot: &mut Option<HostEnd>,
    (memory, room): (&[u8], usize),
    take: impl FnOnce(&[u8]) -> Result<Option<usize>>,
) -> Result<()> {
    let Some(reader) = slot else { return Ok(()) };
    let taken = match pipes.buffer_opposite(reader) {
        Some(buffer) if room > 0 => take(&memory[buffer.bytes(room)])?,
        _ if pipes.is_alone(reader) => None,
        _ => return Ok(()),
    };
    match taken {
        Some(count) => pipes.complete(reader, count),
        None => slot.take().into_iter().for_each(|reader| pipes.release(reader)),
    }
    Ok(())
}

impl Wasi {
    /// Meets whatever the guest waits for at the host's ends.
    pub(in crate::guest::direct) fn advance(&mut self, memory: &mut [u8]) -> Result<()> {
        let jobs = self.task.jobs.len();
        for _ in 0..jobs {
            let job = self.task.jobs.pop_front().expect("there are that many");
            let left = self.work_on(job, memory)?;
            self.task.jobs.extend(left);
        }
        // A verdict or trailers may be what an earlier job waits for. A long chain must not be one step.
        let is_streaming = self.link.is_streaming;
        let passes_on = |job: &Job| {
            matches!(job, Job::Verdict(_, Some(_)))
                || (is_streaming && matches!(job, Job::Upload(_)))
        };
        if self.task.jobs.len() < jobs && self.task.jobs.iter().any(passes_on) {
            self.set_alarm(Instant(0));
        }
        if let Some(mut response) = self.task.response.take() {
            let has_new_trailers = self.take_body(&mut response, memory)?;
            self.task.response = Some(response);
            if has_new_trailers {
                self.task.end_response_if_over()?;
            }
        }
        for (address, value) in self.task.pipes.take_unwritten() {
            self.parcels.push((address as u32, Box::new(value.map(fields::trailers))));
        }
        Ok(())
    }

    /// Gives the job back unless it is over.
    fn work_on(&mut self, job: Job, memory: &mut [u8]) -> Result<Option<Job>> {
        let pipes = &mut self.task.pipes;
        match job {
            Job::Feed(mut feed, writer) => {
                let Some(buffer) = pipes.buffer_opposite(&writer) else {
                    if !pipes.is_alone(&writer) {
                        return Ok(Some(Job::Feed(feed, writer)));
                    }
                    pipes.release(writer);
                    return self.work_on(Job::Spill(feed, None), memory);
                };
                let ending = match feed.source.read(buffer.count) {
                    Poll::Pending => return Ok(Some(Job::Feed(feed, writer))),
                    Poll::Ready(Ok(Read::Data(bytes))) => {
                        memory[buffer.bytes(bytes.len())].copy_from_slice(&bytes);
                        pipes.complete(&writer, bytes.len());
                        return Ok(Some(Job::Feed(feed, writer)));
                    }
                    Poll::Ready(Ok(Read::End(trailers))) => Ok(trailers),
                    Poll::Ready(Err(code)) => Err(code),
                };
                pipes.release(writer);
                feed.end(ending, pipes, memory);
            }
            Job::Spill(Feed { trailers, .. }, None)
                if trailers.as_ref().is_none_or(|it| pipes.is_alone(it)) =>
            {
                trailers.into_iter().for_each(|it| pipes.release(it));
            }
            Job::Spill(mut feed, print) => {
                let take = |bytes: &[u8]| print.iter().for_each(|it| self.link.print(it.0, bytes));
                let Poll::Ready(ending) = feed.source.read_to_end(take) else {
                    return Ok(Some(Job::Spill(feed, print)));
                };
                feed.end(ending, pipes, memory);
                print.into_iter().for_each(|(_, closure)| pipes.fulfil(closure, Ok(()), memory));
            }
            Job::Print(stream, reader, closure) => {
                let mut reader = Some(reader);
                drain(pipes, &mut reader, (memory, usize::MAX), |bytes| {
                    self.link.print(stream, bytes);
                    Ok(Some(bytes.len()))
                })?;
                match reader {
                    Some(reader) => return Ok(Some(Job::Print(stream, reader, closure))),
                    None => pipes.fulfil(closure, Ok(()), memory),
                }
            }
            Job::Upload(mut sending) => {
                self.take_body(&mut sending, memory)?;
                if let (None, None, Err(short)) =
                    (&sending.feed, &sending.contents, sending.sink.check_length())
                {
                    sending.sink.end(Err(short))?;
                }
                if !sending.is_over() {
                    return Ok(Some(Job::Upload(sending)));
                }
                sending.sink.end(sending.end)?;
            }
            Job::Verdict(reader, delivery) => {
                let mut reader = Some(reader);
                match (
                    self.take_value(&mut reader, memory, |()| Headers::default())?,
                    reader,
                    delivery,
                ) {
                    (Some(verdict), _, Some(to)) => {
                        self.task.pipes.fulfil_with(to, verdict, memory)
                    }
                    (_, reader, delivery) => return Ok(reader.map(|it| Job::Verdict(it, delivery))),
                }
            }
            Job::Transmission(upload, delivery) => match upload.transmission() {
                Some(verdict) => pipes.fulfil(delivery, verdict, memory),
                None if pipes.is_alone(&delivery) => pipes.release(delivery),
                None => return Ok(Some(Job::Transmission(upload, delivery))),
            },
            Job::Sleep(until, subtask) => {
                if pipes.buffer_opposite(&subtask).is_some() && self.link.now() < until {
                    self.set_alarm(until);
                    return Ok(Some(Job::Sleep(until, subtask)));
                }
                pipes.end_subtask(subtask);
            }
            Job::Fetch { mut attempt, subtask, address, delivery } => {
                match (pipes.buffer_opposite(&subtask).is_some(), attempt.outcome()) {
                    (true, None) => {
                        return Ok(Some(Job::Fetch { attempt, subtask, address, delivery }));
                    }
                    (true, Some(outcome)) => self.end_fetch(outcome, address, delivery, memory),
                    (false, _) => {
                        let code = ErrorCode::InternalError(Some(outgoing::CALLED_OFF.into()));
                        self.deliver(delivery, Err(code), memory);
                    }
                }
                self.task.pipes.end_subtask(subtask);
            }
        }
        Ok(None)
    }

    pub(super) fn end_fetch(
        &mut self,
        Outcome { reply, sent }: Outcome,
        address: u32,
        delivery: Option<HostEnd>,
        memory: &mut [u8],
    ) {
        match (sent, delivery) {
            (Sent::UnderWay(upload), Some(to)) => {
                self.task.begin(Job::Transmission(upload, to));
                self.set_alarm(Instant(0));
            }
            (sent, delivery) => {
                let verdict = sent.verdict(reply.as_ref().err(), ErrorCode::HttpProtocolError);
                self.deliver(delivery, verdict, memory);
            }
        }
        self.parcels.push((address, Box::new(reply.map(|it| Own(Box::new(Response::of(it)))))));
    }

    /// Tells the maker of a message what has become of it.
    pub(super) fn deliver(&mut self, delivery: Option<HostEnd>, verdict: End, memory: &mut [u8]) {
        if let Some(delivery) = delivery {
            self.task.pipes.fulfil(delivery, verdict, memory);
        }
    }

    /// Moves what has come of its feed, as far as there is room.
    fn pass_on(&mut self, sending: &mut Sending, memory: &mut [u8]) -> Result<()> {
        while let Some(mut feed) = sending.feed.take_if(|_| sending.sink.room(1) != Some(0)) {
            let read = if sending.sink.room(1).is_some() {
                feed.source.read(usize::MAX)
            } else {
                self.task.discard(feed);
                break;
            };
            let ending = match read {
                Poll::Pending => {
                    sending.feed = Some(feed);
                    break;
                }
                Poll::Ready(Ok(Read::Data(bytes))) => {
                    sending.write(bytes)?;
                    sending.feed = Some(feed);
                    continue;
                }
                Poll::Ready(Ok(Read::End(trailers))) => Ok(trailers),
                Poll::Ready(Err(code)) => Err(code),
            };
            // A guest that was given the feed's trailers says itself how its body ends.
            if ending.is_err() || (feed.source.stream.is_some() && feed.trailers.is_none()) {
                sending.end = ending.clone();
            }
            feed.end(ending, &mut self.task.pipes, memory);
        }
        Ok(())
    }

    /// Says whether the trailers came just now.
    fn take_body(&mut self, sending: &mut Sending, memory: &mut [u8]) -> Result<bool> {
        self.pass_on(sending, memory)?;
        // A sink that is closed refuses the next write.
        let room = sending.sink.room(BODY_CHUNK_BYTES).unwrap_or(BODY_CHUNK_BYTES);
        let mut contents = sending.contents.take();
        drain(&mut self.task.pipes, &mut contents, (memory, room), |bytes| sending.write(bytes))?;
        sending.contents = contents;
        let headers = |it: Option<Own<Fields>>| it.map(|it| it.0.headers).unwrap_or_default();
        let trailers = self.take_value(&mut sending.trailers, memory, headers)?;
        let Some(trailers) = trailers else { return Ok(false) };
        sending.end = sending.end.clone().and(trailers);
        Ok(true)
    }

    /// Reads a future, and gives up its reader once there is a value.
    fn take_value<T: for<'m> Lift<'m>>(
        &mut self,
        slot: &mut Option<HostEnd>,
        memory: &[u8],
        headers_of: impl FnOnce(T) -> Headers,
    ) -> Result<Option<Ending>> {
        let pipes = &mut self.task.pipes;
        let has_value =
            |it: &mut HostEnd| pipes.is_alone(it) || pipes.buffer_opposite(it).is_some();
        let Some(reader) = slot.take_if(has_value) else { return Ok(None) };
        let (buffer, verdict) = (pipes.buffer_opposite(&reader), pipes.take_value(&reader));
        buffer.inspect(|_| pipes.complete(&reader, 1));
        pipes.release(reader);
        let Some(buffer) = buffer else { return Ok(Some(verdict)) };
        let (table, holding, slots) = (&mut self.table, &self.link.holding, &Default::default());
        let from = &mut Reader { memory, table, holding, slots, list_bytes: 0 };
        let value: Result<T, ErrorCode> = Lift::lift(from, Place::Address(buffer.address))?;
        Ok(Some(value.map(headers_of)))
    }

    /// Gives the status of its subtask.
    fn sleep(&mut self, until: Instant, memory: &mut [u8]) -> Result<Poll<u32>> {
        if until <= self.link.now() && self.gives_way() {
            return Ok(Poll::Pending);
        }
        let (status, subtask) = self.task.pipes.create_subtask();
        self.task.begin(Job::Sleep(until, subtask));
        self.advance(memory).map(|()| Poll::Ready(status))
    }

    /// Gives the future of its end.
    fn print(&mut self, stream: Stream, reader: u32, memory: &mut [u8]) -> Result<u32> {
        let (feed, reader) = self.task.take_stream(reader)?;
        let (future, closure) = self.task.pipes.create_for_guest(Kind::Closure);
        match reader {
            Some(reader) => self.task.begin(Job::Print(stream, reader, closure)),
            None => {
                let left = self.work_on(Job::Spill(feed, Some((stream, closure))), memory)?;
                self.task.jobs.extend(left);
            }
        }
        Ok(future)
    }
}

pub(super) const IMPORTS: &[Import] = imports! {
    "wasi:clocks/monotonic-clock@0.3" => {
        task_poll start_wait_until((wasi, memory), mark_ns: u64) -> u32 {
            wasi.sleep(wasi.clocks.at(mark_ns), memory)
        }
        task_poll start_wait_for((wasi, memory), duration_ns: u64) -> u32 {
            wasi.sleep(wasi.clocks.after(duration_ns), memory)
        }
    }
    "wasi:cli/stdin@0.3" => {
        task read_via_stream((wasi, memory)) -> (u32, u32) {
            let (future, closure) = wasi.task.pipes.create_for_guest(Kind::Closure);
            wasi.task.pipes.fulfil(closure, Ok(()), memory);
            Ok((wasi.task.feed(Feed::default()), future))
        }
    }
    "wasi:cli/stdout@0.3" => {
        task write_via_stream((wasi, memory), reader: u32) -> u32 {
            wasi.print(Stream::Stdout, reader, memory)
        }
    }
    "wasi:cli/stderr@0.3" => {
        task write_via_stream((wasi, memory), reader: u32) -> u32 {
            wasi.print(Stream::Stderr, reader, memory)
        }
    }
};
