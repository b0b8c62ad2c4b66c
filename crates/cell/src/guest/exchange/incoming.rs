//! Makes the failure of a body last, for a whole 0.2 component.
//!
//! Wasmtime gives the error to one read. Later reads and the trailers would look like a normal end.

use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::HeaderMap;
use http_body::Frame;
use http_body_util::BodyExt;
use wasmtime::component::{Linker, Resource};
use wasmtime::{Result, format_err};
use wasmtime_wasi::p2::{DynInputStream, InputStream, Pollable, StreamError, StreamResult};
use wasmtime_wasi_http::Error;
use wasmtime_wasi_http::p2::bindings::http::types::ErrorCode;
use wasmtime_wasi_http::p2::body::{HostFutureTrailers, HostIncomingBody, HostIncomingBodyStream};

use super::Body;
use crate::guest::State;

type Failure = Arc<OnceLock<ErrorCode>>;

/// Replaces the function that `linker` already has.
pub(super) fn link(linker: &mut Linker<State>) -> Result<()> {
    let mut types = linker.instance("wasi:http/types@0.2.12")?;
    types.func_wrap("[method]incoming-body.stream", |mut store, (it,)| {
        Ok((open(store.data_mut(), it)?,))
    })
}

fn open(
    state: &mut State,
    handle: Resource<HostIncomingBody>,
) -> Result<Result<Resource<DynInputStream>, ()>> {
    let body = state.table.get_mut(&handle)?;
    let Some(stream) = body.take_stream() else { return Ok(Err(())) };
    let (original, failure) =
        (std::mem::replace(body, HostIncomingBody::new(Body::default())), Failure::default());
    // In its place is a body that has given its stream too, and has only the end.
    *body = HostIncomingBody::new(End(Box::pin(end_of(original, failure.clone()))).boxed_unsync());
    drop(body.take_stream());
    let stream: DynInputStream = Box::new(Reading(stream, failure));
    Ok(Ok(state.table.push_child(stream, &handle)?))
}

struct Reading(HostIncomingBodyStream, Failure);

impl InputStream for Reading {
    fn read(&mut self, bytes_max: usize) -> StreamResult<Bytes> {
        let Reading(stream, failure) = self;
        let code = match (stream.read(bytes_max), failure.get()) {
            (_, Some(code)) => code,
            (Err(StreamError::LastOperationFailed(error)), _) => {
                failure.get_or_init(|| code_of(&error))
            }
            (read, None) => return read,
        };
        Err(StreamError::LastOperationFailed(format_err!(code.clone())))
    }
}

#[async_trait::async_trait]
impl Pollable for Reading {
    async fn ready(&mut self) {
        self.0.ready().await;
        // The guest may ask for the trailers with no further read.
        let _failure_is_kept = self.read(0);
    }
}

/// Undoes the conversion of an error of [`crate::guest::Stream::read`].
fn code_of(error: &wasmtime::Error) -> ErrorCode {
    match error.downcast_ref() {
        Some(Error::ConnectionReadTimeout) => ErrorCode::ConnectionReadTimeout,
        Some(Error::HttpResponseIncomplete) => ErrorCode::HttpResponseIncomplete,
        _ => ErrorCode::HttpProtocolError,
    }
}

type Ending = Result<Option<HeaderMap>, Error>;

async fn end_of(body: HostIncomingBody, failure: Failure) -> Ending {
    let mut trailers = body.into_future_trailers();
    trailers.ready().await;
    match (failure.get(), trailers) {
        (Some(code), _) => Err(code.clone().into()),
        (None, HostFutureTrailers::Done(ending)) => ending,
        (None, _) => unreachable!("it is ready, and nobody else has it"),
    }
}

/// Wasmtime reads no further than an error, the trailers or the end.
struct End(Pin<Box<dyn Future<Output = Ending> + Send>>);

impl http_body::Body for End {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        Poll::Ready(ready!(self.0.as_mut().poll(context))?.map(|it| Ok(Frame::trailers(it))))
    }
}
