//! Bodies, as both versions of `wasi:http` read and write them.
//!
//! Only this file knows whether they are whole. A writer asks for [room](Sink::room) first, and an import
//! that blocks on a body is one that may wait.

use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, ready};

use bytes::Bytes;
use tokio::sync::oneshot;
use torpor_model::stream::Piece as Read;
use wasmtime::Result;

use super::types::ErrorCode;
use crate::guest::collector::Collecting;
use crate::guest::inflow::Inflow;
use crate::guest::memory::Uncollected;
pub(super) use crate::guest::stream::Ending;
use crate::guest::stream::Stream;
use crate::guest::upload::{self, Pieces, Upload};

/// What is unread of a body that comes to the guest.
#[derive(Default)]
pub(in crate::guest) struct Source {
    pub bytes: Bytes,
    /// Brings the rest, if it is not whole.
    pub stream: Option<Arc<Inflow>>,
}

impl From<Arc<Stream>> for Source {
    fn from(stream: Arc<Stream>) -> Source {
        Source { bytes: Bytes::new(), stream: Some(Inflow::shared(stream)) }
    }
}

impl Source {
    /// Its end, or its failure, can be read again and again.
    pub fn read(&mut self, bytes_max: usize) -> Poll<Result<Read, ErrorCode>> {
        if self.bytes.is_empty() {
            let Some(stream) = &self.stream else {
                return Poll::Ready(Ok(Read::End(Default::default())));
            };
            match ready!(stream.read()) {
                Ok(Read::Data(bytes)) => self.bytes = bytes,
                ending => return Poll::Ready(ending),
            }
        }
        Poll::Ready(Ok(Read::Data(match bytes_max < self.bytes.len() {
            true => self.bytes.split_to(bytes_max),
            false => std::mem::take(&mut self.bytes),
        })))
    }

    /// Gives `take` all that has come.
    pub fn read_to_end(&mut self, mut take: impl FnMut(&[u8])) -> Poll<Ending> {
        loop {
            match ready!(self.read(usize::MAX))? {
                Read::Data(bytes) => take(&bytes),
                Read::End(trailers) => return Poll::Ready(Ok(trailers)),
            }
        }
    }

    /// Another source, which has what this one leaves unread of its stream.
    pub fn rest(&self) -> Source {
        Source { bytes: Bytes::new(), stream: self.stream.clone() }
    }
}

/// Bytes for a body. Only those in the guest's memory must be copied to be kept.
pub(super) trait Piece: AsRef<[u8]> {
    fn keep(self) -> Bytes;
}

impl Piece for &[u8] {
    fn keep(self) -> Bytes {
        Bytes::copy_from_slice(self)
    }
}

impl Piece for Bytes {
    fn keep(self) -> Bytes {
        self
    }
}

/// Whether something went well.
pub(super) type End = Result<(), ErrorCode>;

/// Who gets such a body.
pub(super) enum Recipient {
    /// Its message is not sent yet. In pieces, as the spare room of a growing buffer would count toward
    /// the memory limit.
    Undecided(Vec<Bytes>, Option<Ending>),
    Client(Collecting),
    Server(Pieces, oneshot::Sender<Result<Upload, ErrorCode>>),
    /// A server or a callee, for a guest that streams.
    Stream(Arc<Stream>),
    Nobody,
}

pub(super) enum Refusal {
    Closed,
    /// With all that was written, which is more than was declared.
    TooLong(u64),
}

/// The writer's end of a body. An error of its functions is the failure of the call's response.
#[derive(Clone)]
pub(super) struct Sink(Arc<Mutex<Progress>>);

struct Progress {
    to: Recipient,
    written: u64,
    /// Only of a request. The collector holds a response to its length.
    declared: Option<u64>,
    /// Only of a response that is not sent yet.
    uncollected: Option<Uncollected>,
}

/// The end that a message holds until it is sent. Dropping it closes the body.
pub(super) struct Outlet(Sink);

impl Sink {
    pub fn new(to: Recipient, declared: Option<u64>) -> Sink {
        Sink(Arc::new(Mutex::new(Progress { to, written: 0, declared, uncollected: None })))
    }

    pub fn undecided(declared: Option<u64>, uncollected: Option<Uncollected>) -> (Sink, Outlet) {
        let sink = Sink::new(Recipient::Undecided(Vec::new(), None), declared);
        sink.progress().uncollected = uncollected;
        (sink.clone(), Outlet(sink))
    }

    /// How much one write may hold, of the `bytes_max` that the writer wants. None once nobody reads.
    pub fn room(&self, bytes_max: usize) -> Option<usize> {
        Some(if self.progress().to.has_room()? { bytes_max } else { 0 })
    }

    pub fn write(&self, piece: impl Piece) -> Result<Result<(), Refusal>> {
        let Progress { to, written, declared, uncollected } = &mut *self.progress();
        if to.has_room().is_none() {
            return Ok(Err(Refusal::Closed));
        }
        if piece.as_ref().is_empty() {
            return Ok(Ok(()));
        }
        *written += piece.as_ref().len() as u64;
        if declared.is_some_and(|declared| *written > declared) {
            return Ok(Err(Refusal::TooLong(*written)));
        }
        uncollected.iter().for_each(|it| it.set(*written));
        to.push(piece).map(Ok)
    }

    /// Whether a request's body could end here.
    pub fn check_length(&self) -> End {
        let Progress { written, declared, .. } = *self.progress();
        match declared {
            Some(bytes) if bytes != written => Err(ErrorCode::HttpRequestBodySize(Some(written))),
            _ => Ok(()),
        }
    }

    pub fn end(&self, end: Ending) -> Result<()> {
        self.progress().to.end(end)
    }

    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.0.lock().expect("a panic ends the host")
    }
}

impl Outlet {
    /// The recipient gets what was written so far, and all that follows.
    pub fn open(self, recipient: Recipient) -> Result<()> {
        let to = &mut self.0.progress().to;
        let Recipient::Undecided(pieces, end) = std::mem::replace(to, recipient) else {
            unreachable!("only its outlet decides")
        };
        pieces.into_iter().try_for_each(|piece| to.push(piece))?;
        end.map_or(Ok(()), |end| to.end(end))
    }
}

impl Drop for Outlet {
    fn drop(&mut self) {
        let Progress { to, uncollected, .. } = &mut *self.0.progress();
        *uncollected = None;
        if let Recipient::Undecided(..) = to {
            *to = Recipient::Nobody;
        }
    }
}

impl Recipient {
    /// None once it does not read.
    fn has_room(&self) -> Option<bool> {
        match self {
            Recipient::Undecided(..) => Some(true),
            Recipient::Client(collecting) => Some(collecting.has_room()),
            Recipient::Server(_, attempt) => (!attempt.is_closed()).then_some(true),
            Recipient::Stream(stream) => stream.has_room(),
            Recipient::Nobody => None,
        }
    }

    fn push(&mut self, piece: impl Piece) -> Result<()> {
        match self {
            Recipient::Undecided(pieces, _) => pieces.push(piece.keep()),
            Recipient::Client(collecting) => {
                collecting.push(piece.as_ref()).inspect_err(|_| *self = Recipient::Nobody)?;
            }
            Recipient::Server(upload, _) => {
                if let Err(code) = upload.push(piece.keep()) {
                    return self.end(Err(code));
                }
            }
            Recipient::Stream(stream) => {
                if let Err(code) = upload::write(stream, piece.as_ref()) {
                    return self.end(Err(code));
                }
            }
            Recipient::Nobody => {}
        }
        Ok(())
    }

    pub fn end(&mut self, end: Ending) -> Result<()> {
        match std::mem::replace(self, Recipient::Nobody) {
            Recipient::Undecided(pieces, _) => *self = Recipient::Undecided(pieces, Some(end)),
            Recipient::Client(mut collecting) => {
                let is_abandoned = end.is_err();
                collecting.set_trailers(end.unwrap_or_default())?;
                collecting.end(is_abandoned)?
            }
            Recipient::Server(pieces, attempt) => {
                _ = attempt.send(end.map(|it| Upload::Whole(pieces, it)))
            }
            Recipient::Stream(stream) => upload::end(&stream, end),
            Recipient::Nobody => {}
        }
        Ok(())
    }
}
