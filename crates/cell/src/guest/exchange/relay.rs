//! Gives a 0.3 guest each incoming body through a stream of our own, so that it can pass it on whole.
//!
//! When a guest passes on one of Wasmtime's body streams, Wasmtime unwraps it, and drops what the
//! stream had buffered since the guest's last read. It cannot unwrap ours. A relay holds one chunk in
//! its channel and one at its source.
//!
//! A message whose relay is cut is broken too, whatever its guest says of its end.

use std::any::{Any, TypeId};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::PollSender;
use wasmtime::component::{
    Access, Destination, FutureConsumer, FutureReader, Linker, Resource, Source, StreamConsumer,
    StreamProducer, StreamReader, StreamResult,
};
use wasmtime::{AsContextMut, Result, StoreContextMut};
use wasmtime_wasi_http::p3::bindings::http::types::{
    ErrorCode, HostRequestWithStore, HostResponseWithStore,
};
use wasmtime_wasi_http::{FieldMap, WasiHttp, WasiHttpView};

use crate::guest::State;
use crate::guest::outgoing::BODY_CHUNK_BYTES;

/// Replaces the functions that `linker` already has.
pub(super) fn link(linker: &mut Linker<State>) -> Result<()> {
    let mut types = linker.instance("wasi:http/types@0.3.0")?;
    macro_rules! relay {
        ($name:literal, $host:ident) => {
            types.func_wrap($name, |mut store: StoreContextMut<State>, (this, verdict)| {
                let access = Access::<State, WasiHttp>::new(store.as_context_mut(), State::http);
                let (body, trailers) =
                    <WasiHttp as $host<State>>::consume_body(access, this, verdict)?;
                Ok((relayed(store, body, trailers)?,))
            })
        };
    }
    types.func_wrap("[static]request.new", |mut store, (headers, contents, ending, options)| {
        let (contents, ending) = passed(store.as_context_mut(), contents, ending)?;
        let access = Access::<State, WasiHttp>::new(store, State::http);
        Ok((<WasiHttp as HostRequestWithStore<State>>::new(
            access, headers, contents, ending, options,
        )?,))
    })?;
    types.func_wrap("[static]response.new", |mut store, (headers, contents, ending)| {
        let (contents, ending) = passed(store.as_context_mut(), contents, ending)?;
        let access = Access::<State, WasiHttp>::new(store, State::http);
        Ok((<WasiHttp as HostResponseWithStore<State>>::new(access, headers, contents, ending)?,))
    })?;
    relay!("[static]request.consume-body", HostRequestWithStore)?;
    relay!("[static]response.consume-body", HostResponseWithStore)
}

type Ending = Result<Option<Resource<FieldMap>>, ErrorCode>;

fn relayed(
    mut store: StoreContextMut<State>,
    body: StreamReader<u8>,
    mut ending: FutureReader<Ending>,
) -> Result<(StreamReader<u8>, FutureReader<Ending>)> {
    let ((sender, receiver), interest) = (mpsc::channel(1), Arc::new(()));
    body.pipe(&mut store, ChunkSink(PollSender::new(sender), Arc::downgrade(&interest)))?;
    let mut source = ChunkSource { receiver, chunk: Bytes::new(), cut: None, tell_ended: None };
    if store.data().link.is_streaming {
        let ((tell, told), (tell_cut, cut)) = (oneshot::channel(), oneshot::channel());
        ending.pipe(&mut store, EndingSink { tell: Some(tell), tell_cut: Some(tell_cut) })?;
        ending = FutureReader::new(&mut store, async move {
            let _while_the_guest_has_it = interest;
            told.await
        })?;
        source.cut = Some(cut);
    }
    Ok((StreamReader::new(store, source)?, ending))
}

/// The body of a new message. If its contents are a relay that is read to its end, its own end waits for that one's.
fn passed(
    mut store: StoreContextMut<State>,
    contents: Option<StreamReader<u8>>,
    ending: FutureReader<Ending>,
) -> Result<(Option<StreamReader<u8>>, FutureReader<Ending>)> {
    let mut source = match contents {
        Some(contents) if store.data().link.is_streaming => {
            match contents.try_into::<ChunkSource>(&mut store) {
                Ok(source) => source,
                Err(contents) => return Ok((Some(contents), ending)),
            }
        }
        contents => return Ok((contents, ending)),
    };
    let ((tell, told), (tell_ended, ended)) = (oneshot::channel(), oneshot::channel());
    source.tell_ended = Some(tell_ended);
    ending.pipe(&mut store, EndingSink { tell: Some(tell), tell_cut: None })?;
    let ending = FutureReader::new(&mut store, async move {
        if let Ok(cut) = ended.await
            && let Ok(code) = cut.await
        {
            return Ok(Err(code));
        }
        told.await
    })?;
    Ok((Some(StreamReader::new(store, source)?), ending))
}

struct EndingSink {
    tell: Option<oneshot::Sender<Ending>>,
    tell_cut: Option<oneshot::Sender<ErrorCode>>,
}

impl FutureConsumer<State> for EndingSink {
    type Item = Ending;

    fn poll_consume(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        store: StoreContextMut<State>,
        mut source: Source<Ending>,
        _: bool,
    ) -> Poll<Result<()>> {
        let mut ending = None;
        source.read(store, &mut ending)?;
        if let (Some(tell_cut), Some(Err(code))) = (self.tell_cut.take(), &ending) {
            let _not_passed_on = tell_cut.send(code.clone());
        }
        let _guest_moved_on = self.tell.take().zip(ending).map(|(tell, it)| tell.send(it));
        Poll::Ready(Ok(()))
    }
}

/// It discards what the guest has dropped for as long as the guest can ask how the body ends. Wasmtime
/// would answer that a dropped one has ended well.
struct ChunkSink(PollSender<Bytes>, Weak<()>);

impl StreamConsumer<State> for ChunkSink {
    type Item = u8;

    fn poll_consume(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        store: StoreContextMut<State>,
        source: Source<u8>,
        finish: bool,
    ) -> Poll<Result<StreamResult>> {
        let Poll::Ready(room) = self.0.poll_reserve(context) else { return pending(finish) };
        let mut source = source.as_direct(store);
        let bytes = source.remaining().len().min(BODY_CHUNK_BYTES);
        let chunk = Bytes::copy_from_slice(&source.remaining()[..bytes]);
        // Wasmtime traps the reader of a stream that produces an empty chunk.
        let is_dropped = room.is_err() || (bytes > 0 && self.0.send_item(chunk).is_err());
        if is_dropped && self.1.strong_count() == 0 {
            return Poll::Ready(Ok(StreamResult::Dropped));
        }
        source.mark_read(bytes);
        Poll::Ready(Ok(StreamResult::Completed))
    }
}

/// Gives the error of a body that is cut, and nothing for one that ends well.
type Cut = oneshot::Receiver<ErrorCode>;

/// It leaves nothing that a guest has yet to read in Wasmtime's buffer, so [`passed`] can unwrap it.
struct ChunkSource {
    receiver: mpsc::Receiver<Bytes>,
    chunk: Bytes,
    cut: Option<Cut>,
    tell_ended: Option<oneshot::Sender<Cut>>,
}

impl StreamProducer<State> for ChunkSource {
    type Item = u8;
    type Buffer = Bytes;

    fn poll_produce<'a>(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        mut store: StoreContextMut<'a, State>,
        mut destination: Destination<'a, u8, Bytes>,
        finish: bool,
    ) -> Poll<Result<StreamResult>> {
        if self.chunk.is_empty() {
            let Poll::Ready(chunk) = self.receiver.poll_recv(context) else {
                return pending(finish);
            };
            let Some(chunk) = chunk else {
                let _nobody_asks =
                    self.tell_ended.take().zip(self.cut.take()).map(|(tell, it)| tell.send(it));
                return Poll::Ready(Ok(StreamResult::Dropped));
            };
            self.chunk = chunk;
        }
        let bytes = destination.remaining(&mut store).unwrap_or(usize::MAX).min(self.chunk.len());
        destination.set_buffer(self.chunk.split_to(bytes));
        Poll::Ready(Ok(StreamResult::Completed))
    }

    fn try_into(me: Pin<Box<Self>>, wanted: TypeId) -> Result<Box<dyn Any>, Pin<Box<Self>>> {
        if wanted == TypeId::of::<Self>() { Ok(Pin::<Box<Self>>::into_inner(me)) } else { Err(me) }
    }
}

/// A read or write that is being cancelled may not wait.
pub(super) fn pending(finish: bool) -> Poll<Result<StreamResult>> {
    if finish { Poll::Ready(Ok(StreamResult::Cancelled)) } else { Poll::Pending }
}
