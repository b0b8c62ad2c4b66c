//! Hands a request to a fresh instance and collects its response, in `wasi:http` 0.2 or 0.3.
//!
//! The exchange succeeds at the moment the guest completes the body, and not before: a guest that
//! traps or returns earlier has failed, whatever it has sent. What it does later is of no interest.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use http::{Method, Uri};
use http_body_util::{BodyExt, Full};
use torpor_model::Problem;
use torpor_model::call::{Request, Response};
use wasmtime::component::Resource;
use wasmtime::{Result, Store, format_err};
use wasmtime_wasi_http::WasiHttpView;
use wasmtime_wasi_http::p2::bindings::http::types::{IncomingRequest, ResponseOutparam, Scheme};
use wasmtime_wasi_http::p3::bindings::Service;

use super::collector::{Collector, error_code};
use super::direct::{self, p3};
use super::linker::Export;
use super::memory::Holding;
use super::state::Body;
use super::{Handler, State};

pub(super) struct Exchange {
    request: http::Request<Bytes>,
    collector: Collector,
}

impl Exchange {
    /// `wasi:http` forbids a `host` field, so the guest finds the host name in the authority.
    pub fn new(request: Request, body_bytes_max: usize, holding: Arc<Holding>) -> Result<Self> {
        let uri = Uri::builder().scheme(request.scheme.as_str()).authority(request.authority);
        let uri = uri.path_and_query(request.target).build()?;
        let mut builder = http::Request::builder().method(request.method.as_str()).uri(uri);
        for (name, value) in request.headers {
            builder = builder.header(name, http::HeaderValue::from_maybe_shared(value)?);
        }
        let request = builder.body(request.body)?;
        let collector =
            Collector { body_bytes_max, head_only: request.method() == Method::HEAD, holding };
        Ok(Exchange { request, collector })
    }

    pub async fn run(self, store: &mut Store<State>, handler: &Handler) -> Result<Response> {
        match &handler.export {
            Export::P2(proxy) => {
                let proxy = proxy.instantiate_async(&mut *store).await?;
                let handler = proxy.wasi_http_incoming_handler();
                self.run_p2(store, |store, request, out| handler.call_handle(store, request, out))
                    .await
            }
            Export::Direct(linked) => {
                let (_, handler) = linked.instantiate(store).await?;
                self.run_p2(store, |store, request, out| {
                    handler.call_async(store, (direct::handle(request), direct::handle(out)))
                })
                .await
            }
            Export::P3(service) => {
                let service = service.instantiate_async(&mut *store).await?;
                self.run_p3(store, service).await
            }
            Export::Wired(_, wired) if let Some(linked) = wired.linked() => {
                self.run_p3_directly(store, linked).await
            }
            Export::Wired(service, wired) => {
                let instance = service.instance_pre().instantiate_async(&mut *store).await?;
                wired.learn(store, &instance);
                let service = Service::new(&mut *store, &instance)?;
                self.run_p3(store, service).await
            }
        }
    }

    async fn run_p2<'s, F: Future<Output = Result<()>>>(
        self,
        store: &'s mut Store<State>,
        handle: impl FnOnce(
            &'s mut Store<State>,
            Resource<IncomingRequest>,
            Resource<ResponseOutparam>,
        ) -> F,
    ) -> Result<Response> {
        let (sender, head) = tokio::sync::oneshot::channel();
        let secure = self.request.uri().scheme() == Some(&http::uri::Scheme::HTTPS);
        let scheme = if secure { Scheme::Https } else { Scheme::Http };
        let request = self.request.map(whole);
        let request = store.data_mut().http().new_incoming_request(scheme, request)?;
        let out = store.data_mut().http().new_response_outparam(sender)?;

        let mut response = pin!(async {
            let head = head.await.map_err(|_| format_err!("the guest gave no response"))?;
            self.collector.collect(head.map_err(error_code)?).await
        });
        let ended = tokio::select! {
            biased;
            ended = handle(store, request, out) => ended,
            response = &mut response => return response,
        };
        // The store is still alive, so a body that the guest left open is pending, not at its end.
        let response = tokio::select! {
            biased;
            response = response => response,
            () = async {} => Err(format_err!("the guest returned without finishing its response")),
        };
        match (response, ended) {
            (Err(error), Err(trap)) if !error.is::<Problem>() => Err(trap),
            (response, _) => response,
        }
    }

    async fn run_p3(self, store: &mut Store<State>, service: Service) -> Result<Response> {
        let hooks = store.data_mut().http().hooks;
        let (request, _consumed) =
            wasmtime_wasi_http::p3::Request::from_http(hooks, self.request.map(whole));
        let exchange = store.run_concurrent(async |store| {
            let response = service.handle(store, request).await?.map_err(error_code)?;
            let response = store.with(|store| response.into_http(store, async { Ok(()) }))?;
            self.collector.collect(response).await
        });
        exchange.await?
    }

    async fn run_p3_directly(
        self,
        store: &mut Store<State>,
        linked: &p3::Linked,
    ) -> Result<Response> {
        let ((head, body), (sender, mut answer)) =
            (self.request.into_parts(), tokio::sync::oneshot::channel());
        let (state, head) =
            (store.data_mut(), http::Request::from_parts(head, whole(Bytes::new())));
        let (request, _consumed) =
            wasmtime_wasi_http::p3::Request::from_http(state.http().hooks, head);
        let request = state.table.push(request)?;
        state.task = Some(p3::Task::new(body, self.collector, sender).into());
        let ended = tokio::select! {
            biased;
            ended = linked.run(store, request) => ended,
            Ok(response) = &mut answer => return response,
        };
        answer.try_recv().or_else(|unanswered| ended.and(Err(unanswered.into())))?
    }
}

fn whole(body: Bytes) -> Body {
    Full::new(body).map_err(|never| match never {}).boxed_unsync()
}
