//! Holds back a whole 0.2 component that streams, once the reader of its body is behind.
//!
//! Wasmtime's own limit counts writes and not bytes. It also holds before the body has a reader, so a guest
//! that writes first and hands its message over last would wait for ever.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body::Frame;
use http_body_util::BodyExt;
use tokio::sync::Notify;
use torpor_model::stream::PIECE_BYTES_MAX;
use wasmtime::Result;
use wasmtime::component::{Linker, Resource};
use wasmtime_wasi::p2::{DynOutputStream, OutputStream, Pollable, StreamResult};
use wasmtime_wasi_http::WasiHttpView;
use wasmtime_wasi_http::p2::bindings::http::types::{
    HostOutgoingRequest, OutgoingBody, OutgoingRequest,
};

use super::Body;
use crate::guest::State;
use crate::guest::host_link::HostLink;
use crate::guest::memory::Uncollected;

#[derive(Default)]
pub(in crate::guest) struct Backlog {
    bytes: AtomicUsize,
    has_reader: AtomicBool,
    shrunk: Notify,
    is_paced: bool,
    /// Only of a response.
    uncollected: Option<Uncollected>,
}

/// Replaces the functions that `linker` already has.
pub(super) fn link(linker: &mut Linker<State>) -> Result<()> {
    let mut types = linker.instance("wasi:http/types@0.2.12")?;
    types.func_wrap("[method]outgoing-request.body", |mut store, (it,)| {
        Ok((open_upload(store.data_mut(), it)?,))
    })?;
    types.func_wrap("[method]outgoing-body.write", |mut store, (it,)| {
        Ok((writer(store.data_mut(), it)?,))
    })
}

/// For a `body` that was just opened. Returns the reading end that its message is to have.
pub(super) fn watch(
    state: &mut State,
    body: &Resource<OutgoingBody>,
    frames: Body,
    uncollected: Option<Uncollected>,
) -> Body {
    let is_paced = state.link.is_streaming;
    let is_followed = is_paced || uncollected.is_some();
    let backlog = Arc::new(Backlog { is_paced, uncollected, ..Backlog::default() });
    state.hooks.backlogs.insert(body.rep(), backlog.clone());
    if is_followed { Reading(frames, backlog).boxed_unsync() } else { frames }
}

fn open_upload(
    state: &mut State,
    request: Resource<OutgoingRequest>,
) -> Result<Result<Resource<OutgoingBody>, ()>> {
    let body = state.http().body(Resource::<OutgoingRequest>::new_borrow(request.rep()))?;
    if let Ok(body) = &body {
        let frames = state.table.get_mut(&request)?.body.take();
        state.table.get_mut(&request)?.body = frames.map(|it| watch(state, body, it, None));
    }
    Ok(body)
}

fn writer(
    state: &mut State,
    body: Resource<OutgoingBody>,
) -> Result<Result<Resource<DynOutputStream>, ()>> {
    let Some(mut stream) = state.table.get_mut(&body)?.take_output_stream() else {
        return Ok(Err(()));
    };
    if let Some(backlog) = state.hooks.backlogs.remove(&body.rep()) {
        stream = Box::new(Writing(stream, backlog, state.link.clone()));
    }
    Ok(Ok(state.table.push_child(stream, &body)?))
}

impl Backlog {
    fn is_full(&self) -> bool {
        self.is_paced
            && self.has_reader.load(Relaxed)
            && self.bytes.load(Relaxed) >= PIECE_BYTES_MAX
    }

    fn change_by(&self, bytes: isize) {
        let sum = self.bytes.fetch_add(bytes as usize, Relaxed).wrapping_add_signed(bytes);
        self.uncollected.iter().for_each(|it| it.set(sum as u64));
    }
}

struct Reading(Body, Arc<Backlog>);

impl http_body::Body for Reading {
    type Data = Bytes;
    type Error = wasmtime_wasi_http::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let Reading(frames, backlog) = self.get_mut();
        backlog.has_reader.store(true, Relaxed);
        let frame = ready!(Pin::new(frames).poll_frame(context)?);
        let length = frame.as_ref().and_then(Frame::data_ref).map_or(0, Bytes::len);
        backlog.change_by(-(length as isize));
        backlog.shrunk.notify_one();
        Poll::Ready(frame.map(Ok))
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.1.has_reader.store(false, Relaxed);
        self.1.shrunk.notify_one();
    }
}

struct Writing(DynOutputStream, Arc<Backlog>, Arc<HostLink>);

impl OutputStream for Writing {
    fn write(&mut self, bytes: Bytes) -> StreamResult<()> {
        let length = bytes.len();
        if length > 0 {
            self.2.answer.set_stopped(false);
        }
        self.0.write(bytes).map(|()| self.1.change_by(length as isize))
    }

    fn flush(&mut self) -> StreamResult<()> {
        self.0.flush()
    }

    fn check_write(&mut self) -> StreamResult<usize> {
        self.0.check_write().map(|bytes| if self.1.is_full() { 0 } else { bytes })
    }
}

#[async_trait::async_trait]
impl Pollable for Writing {
    async fn ready(&mut self) {
        let Writing(stream, backlog, link) = self;
        let mut room = pin!(async {
            while backlog.is_full() {
                backlog.shrunk.notified().await;
            }
            stream.ready().await
        });
        poll_fn(|context| {
            let polled = room.as_mut().poll(context);
            link.answer.set_waits_for_room(polled.is_pending());
            polled
        })
        .await
    }
}
