//! An exchange in `wasi:http` 0.3, with a whole component.
//!
//! The response is complete when its stream is closed and its trailers are written. If the trailers
//! came first, it is so only once the guest next waits or returns: a guest that unwinds from an error
//! closes its streams too, and traps a moment later.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};

use tokio::sync::Notify;
use wasmtime::component::{
    Access, FutureConsumer, FutureReader, Resource, Source, StreamConsumer, StreamResult,
};
use wasmtime::{AsContextMut, Result, Store, StoreContextMut};
use wasmtime_wasi_http::p3::bindings::ServicePre;
use wasmtime_wasi_http::p3::bindings::http::types::{ErrorCode, HostResponseWithStore};
use wasmtime_wasi_http::p3::{Request, Response};
use wasmtime_wasi_http::{FieldMap, WasiHttp, WasiHttpView};

use crate::guest::State;
use crate::guest::collector::{Collecting, Collector, error_code};
use crate::guest::outgoing::BODY_CHUNK_BYTES;

pub(super) async fn run(
    store: &mut Store<State>,
    service: &ServicePre<State>,
    request: http::Request<super::Body>,
    collector: Collector,
) -> Result<()> {
    State::prepare_for_component(store);
    let service = service.instantiate_async(&mut *store).await?;
    let state = store.data_mut();
    let (request, _consumed) = Request::from_http(state.http().hooks, request);
    let request = state.table.push(request)?;
    let exchange = store.run_concurrent(async |store| {
        let response = service.wasi_http_handler().call_handle(store, request).await?;
        let response = response.map_err(error_code)?;
        let body = store.with(|mut it| collect(it.as_context_mut(), response, collector))?;
        // Wasmtime polls this only between the guest's callbacks.
        while !body.progress().end_if_over()? {
            body.changed.notified().await;
        }
        poll_fn(|context| store.poll_no_interesting_tasks(context)).await;
        Ok(())
    });
    exchange.await?
}

fn collect(
    mut store: StoreContextMut<State>,
    response: Resource<Response>,
    collector: Collector,
) -> Result<Arc<Body>> {
    let Response { status, headers, .. } = store.data().table.get(&response)?;
    let collecting = Some(collector.begin_with_map(*status, headers)?);
    let progress = Mutex::new(Progress { collecting, is_closed: false, is_abandoned: None });
    let body = Arc::new(Body { progress, changed: Notify::new() });

    let delivered = FutureReader::new(&mut store, async { wasmtime::error::Ok(Ok(())) })?;
    let access = Access::<State, WasiHttp>::new(store.as_context_mut(), State::http);
    let (contents, trailers) =
        <WasiHttp as HostResponseWithStore<State>>::consume_body(access, response, delivered)?;
    contents.pipe(&mut store, Contents(body.clone()))?;
    trailers.pipe(&mut store, Trailers(body.clone()))?;
    Ok(body)
}

struct Body {
    progress: Mutex<Progress>,
    changed: Notify,
}

struct Progress {
    /// None once it has ended or failed.
    collecting: Option<Collecting>,
    is_closed: bool,
    /// Known from the trailers.
    is_abandoned: Option<bool>,
}

impl Body {
    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().expect("a panic ends the host")
    }
}

impl Progress {
    /// Says whether it is over.
    fn end_if_over(&mut self) -> Result<bool> {
        let (true, Some(is_abandoned)) = (self.is_closed, self.is_abandoned) else {
            return Ok(false);
        };
        self.collecting.take().map_or(Ok(()), |it| it.end(is_abandoned)).map(|()| true)
    }
}

/// Wasmtime drops it when the stream is closed.
struct Contents(Arc<Body>);

impl StreamConsumer<State> for Contents {
    type Item = u8;

    fn poll_consume(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        store: StoreContextMut<State>,
        source: Source<u8>,
        finish: bool,
    ) -> Poll<Result<StreamResult>> {
        if self
            .0
            .progress()
            .collecting
            .as_ref()
            .is_some_and(|it| it.poll_room(context).is_pending())
        {
            return super::relay::pending(finish);
        }
        let mut source = source.as_direct(store);
        let bytes = source.remaining().len().min(BODY_CHUNK_BYTES);
        let mut progress = self.0.progress();
        let Some(mut collecting) = progress.collecting.take() else {
            return Poll::Ready(Ok(StreamResult::Dropped));
        };
        collecting.push(&source.remaining()[..bytes])?;
        progress.collecting = Some(collecting);
        source.mark_read(bytes);
        Poll::Ready(Ok(StreamResult::Completed))
    }
}

impl Drop for Contents {
    fn drop(&mut self) {
        self.0.progress().is_closed = true;
        self.0.changed.notify_one();
    }
}

struct Trailers(Arc<Body>);

impl FutureConsumer<State> for Trailers {
    type Item = Result<Option<Resource<FieldMap>>, ErrorCode>;

    fn poll_consume(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        mut store: StoreContextMut<State>,
        mut source: Source<Self::Item>,
        _: bool,
    ) -> Poll<Result<()>> {
        let mut trailers = None;
        source.read(&mut store, &mut trailers)?;
        self.0.changed.notify_one();
        let mut progress = self.0.progress();
        if let (Some(Ok(Some(fields))), Some(collecting)) = (&trailers, &mut progress.collecting) {
            collecting.set_trailer_map(store.data().table.get(fields)?)?;
        }
        progress.is_abandoned = Some(!matches!(trailers, Some(Ok(_))));
        Poll::Ready(progress.end_if_over().map(drop))
    }
}
