//! Gives a 0.3 guest each incoming body through a stream of our own, so that it can pass it on whole.
//!
//! When a guest passes on one of Wasmtime's body streams, Wasmtime unwraps it, and drops what the
//! stream had buffered since the guest's last read. It cannot unwrap ours. A relay holds one chunk in
//! its channel and one at its source.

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
    if store.data().link.is_streaming {
        let (tell, told) = oneshot::channel();
        ending.pipe(&mut store, EndingSink(Some(tell)))?;
        ending = FutureReader::new(&mut store, async move {
            let _while_the_guest_has_it = interest;
            told.await
        })?;
    }
    Ok((StreamReader::new(store, ChunkSource(receiver))?, ending))
}

struct EndingSink(Option<oneshot::Sender<Ending>>);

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
        let _guest_moved_on = self.0.take().zip(ending).map(|(tell, it)| tell.send(it));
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

struct ChunkSource(mpsc::Receiver<Bytes>);

impl StreamProducer<State> for ChunkSource {
    type Item = u8;
    type Buffer = Bytes;

    fn poll_produce<'a>(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        _: StoreContextMut<'a, State>,
        mut destination: Destination<'a, u8, Bytes>,
        finish: bool,
    ) -> Poll<Result<StreamResult>> {
        let Poll::Ready(chunk) = self.0.poll_recv(context) else { return pending(finish) };
        let Some(chunk) = chunk else { return Poll::Ready(Ok(StreamResult::Dropped)) };
        destination.set_buffer(chunk);
        Poll::Ready(Ok(StreamResult::Completed))
    }
}

/// A read or write that is being cancelled may not wait.
pub(super) fn pending(finish: bool) -> Poll<Result<StreamResult>> {
    if finish { Poll::Ready(Ok(StreamResult::Cancelled)) } else { Poll::Pending }
}
