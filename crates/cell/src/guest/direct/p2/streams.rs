//! `wasi:io/streams`, on the call's bodies, its connections and its console.

use std::sync::Arc;
use std::task::Poll::{self, Pending, Ready};

use bytes::Bytes;
use torpor_model::logs::{CALL_BYTES_MAX, Stream};
use torpor_model::stream::Piece;
use wasmtime::{Result, ensure};

use super::poll::Pollable;
use crate::guest::console::Printing;
use crate::guest::direct::Wasi;
use crate::guest::direct::abi::variant;
use crate::guest::direct::body::{Refusal, Sink, Source};
use crate::guest::direct::imports::{Import, imports};
use crate::guest::direct::table::{Handle, Own};
use crate::guest::direct::types::ErrorCode;

/// The interface allows a blocking write no more.
const BLOCKING_BYTES_MAX: usize = 4096;

pub(in crate::guest::direct) struct Input(pub Source);

pub(in crate::guest::direct) enum Output {
    Console(Printing),
    Body(Sink),
    Socket(Arc<crate::guest::Stream>),
}

pub(in crate::guest::direct) struct IoError(Box<ErrorCode>);

impl IoError {
    pub fn code(&self) -> ErrorCode {
        (*self.0).clone()
    }
}

fn failed(code: ErrorCode) -> StreamError {
    StreamError::LastOperationFailed(Own(IoError(code.into())))
}

enum StreamError {
    LastOperationFailed(Own<IoError>),
    Closed,
}

variant!(to StreamError: LastOperationFailed(it: Own<IoError>), Closed);

type Moved<T = ()> = Result<T, StreamError>;
type In = Handle<Input>;
type Out = Handle<Output>;

/// Passes on a stream's error, which is the guest's to handle.
macro_rules! moved {
    ($moved:expr) => {
        match $moved {
            Ok(value) => value,
            Err(error) => return Ok(Err(error).into()),
        }
    };
}

impl Wasi {
    fn read(&mut self, from: In, count: u64) -> Result<Moved<Bytes>> {
        Ok(match self.table.get(from)?.0.read(count as usize) {
            Pending => Ok(Bytes::new()),
            Ready(Ok(Piece::Data(bytes))) => Ok(bytes),
            Ready(Ok(Piece::End(_))) => Err(StreamError::Closed),
            Ready(Err(code)) => Err(failed(code)),
        })
    }

    /// Does `work` once the stream has bytes, or has ended.
    fn with_input<T>(
        &mut self,
        from: In,
        work: impl FnOnce(&mut Wasi) -> Result<Poll<T>>,
    ) -> Result<Poll<T>> {
        if self.table.get(from)?.0.read(0).is_ready() { work(self) } else { Ok(Pending) }
    }

    fn skip(&mut self, from: In, count: u64) -> Result<Moved<u64>> {
        Ok(self.read(from, count)?.map(|bytes| bytes.len() as u64))
    }

    pub(super) fn room(&mut self, to: Out) -> Result<Option<usize>> {
        Ok(match self.table.get(to)? {
            Output::Console(_) => Some(CALL_BYTES_MAX),
            Output::Body(sink) => {
                let room = sink.room(self.link.holding.write_bytes_max());
                self.link.answer.set_waits_for_room(room == Some(0));
                room
            }
            Output::Socket(stream) => {
                stream.has_room().map(|it| if it { self.link.holding.write_bytes_max() } else { 0 })
            }
        })
    }

    fn permit(&mut self, to: Out) -> Result<Moved<u64>> {
        Ok(self.room(to)?.map(|bytes| bytes as u64).ok_or(StreamError::Closed))
    }

    fn write(&mut self, to: Out, bytes: &[u8], is_blocking: bool) -> Result<Moved> {
        let link = &self.link;
        let is_permitted = || bytes.len() <= link.holding.write_bytes_max();
        let sink = match self.table.get(to)? {
            Output::Body(sink) => sink,
            Output::Socket(stream) => {
                ensure!(is_permitted(), "a write was over its permit");
                moved!(stream.has_room().ok_or(StreamError::Closed));
                return Ok(stream.write(bytes).map(Ok)?);
            }
            Output::Console(printing) => {
                if printing.write(link, bytes)? && is_blocking {
                    link.answer.set_stopped(true);
                }
                return Ok(Ok(()));
            }
        };
        ensure!(is_permitted(), "a write was over its permit");
        if !bytes.is_empty() {
            link.answer.set_stopped(false);
        }
        Ok(match link.answer.unless_failed(sink.write(bytes)) {
            Some(Ok(())) | None => Ok(()),
            Some(Err(Refusal::Closed)) => Err(StreamError::Closed),
            Some(Err(Refusal::TooLong(it))) => {
                Err(failed(ErrorCode::HttpRequestBodySize(Some(it))))
            }
        })
    }

    fn write_zeroes(&mut self, to: Out, count: u64) -> Result<Moved> {
        ensure!(count <= moved!(self.permit(to)?), "a write was over its permit");
        self.write(to, &vec![0; count as usize], false)
    }

    fn blocking_write(&mut self, to: Out, bytes: Option<&[u8]>) -> Result<Poll<Moved>> {
        let Some(bytes) = bytes.filter(|it| it.len() <= BLOCKING_BYTES_MAX) else {
            wasmtime::bail!("a blocking write may have at most {BLOCKING_BYTES_MAX} bytes")
        };
        if moved!(self.permit(to)?) < bytes.len() as u64 {
            return Ok(Pending);
        }
        self.write(to, bytes, true).map(Ready)
    }

    fn splice(&mut self, to: Out, from: In, count: u64) -> Result<Moved<u64>> {
        let count = count.min(moved!(self.permit(to)?));
        if count == 0 {
            return Ok(Ok(0));
        }
        let bytes = moved!(self.read(from, count)?);
        Ok(self.write(to, &bytes, false)?.map(|()| bytes.len() as u64))
    }

    /// Does `work` once the stream has room, or is closed.
    fn with_room<T>(
        &mut self,
        to: Out,
        work: impl FnOnce(&mut Wasi) -> Result<T>,
    ) -> Result<Poll<T>> {
        if self.room(to)? == Some(0) { Ok(Pending) } else { work(self).map(Ready) }
    }
}

fn console(stream: Stream) -> Result<Own<Output>> {
    Ok(Own(Output::Console(Printing::new(stream))))
}

pub(super) const IMPORTS: &[Import] = imports! {
    "wasi:cli/stdin@0.2" => { fn get_stdin(_) -> Own<Input> { Ok(Own(Input(Source::default()))) } }
    "wasi:cli/stdout@0.2" => { fn get_stdout(_) -> Own<Output> { console(Stream::Stdout) } }
    "wasi:cli/stderr@0.2" => { fn get_stderr(_) -> Own<Output> { console(Stream::Stderr) } }
    "wasi:io/error@0.2.error" => {
        fn to_debug_string(wasi, this: Handle<IoError>) -> String {
            Ok(wasi.table.get(this)?.code().to_string())
        }
        fn drop(_, _this: Own<IoError>) -> () { Ok(()) }
    }
    "wasi:io/streams@0.2.input-stream" => {
        fn read(wasi, this: In, count: u64) -> Moved<Bytes> { wasi.read(this, count) }
        fn skip(wasi, this: In, count: u64) -> Moved<u64> { wasi.skip(this, count) }
        poll blocking_read(wasi, this: In, count: u64) -> Moved<Bytes> {
            wasi.with_input(this, |wasi| wasi.read(this, count).map(Ready))
        }
        poll blocking_skip(wasi, this: In, count: u64) -> Moved<u64> {
            wasi.with_input(this, |wasi| wasi.skip(this, count).map(Ready))
        }
        fn subscribe(wasi, this: In) -> Handle<Pollable> {
            wasi.table.insert_child(Pollable::Input(this), this)
        }
        fn drop(_, _this: Own<Input>) -> () { Ok(()) }
    }
    "wasi:io/streams@0.2.output-stream" => {
        fn check_write(wasi, this: Out) -> Moved<u64> { wasi.permit(this) }
        fn write(wasi, this: Out, bytes: &[u8]) -> Moved { wasi.write(this, bytes, false) }
        fn write_zeroes(wasi, this: Out, count: u64) -> Moved { wasi.write_zeroes(this, count) }
        fn flush(wasi, this: Out) -> Moved { Ok(wasi.permit(this)?.map(drop)) }
        fn splice(wasi, this: Out, from: In, count: u64) -> Moved<u64> {
            wasi.splice(this, from, count)
        }
        poll blocking_write_and_flush(wasi, this: Out, bytes: &[u8]) -> Moved {
            wasi.blocking_write(this, Some(bytes))
        }
        poll blocking_write_zeroes_and_flush(wasi, this: Out, count: u64) -> Moved {
            wasi.blocking_write(this, [0; BLOCKING_BYTES_MAX].get(..count as usize))
        }
        poll blocking_flush(wasi, this: Out) -> Moved {
            wasi.with_room(this, |wasi| Ok(wasi.permit(this)?.map(drop)))
        }
        poll blocking_splice(wasi, this: Out, from: In, count: u64) -> Moved<u64> {
            wasi.with_input(from, |wasi| wasi.with_room(this, |wasi| wasi.splice(this, from, count)))
        }
        fn subscribe(wasi, this: Out) -> Handle<Pollable> {
            wasi.table.insert_child(Pollable::Output(this), this)
        }
        fn drop(_, _this: Own<Output>) -> () { Ok(()) }
    }
};
