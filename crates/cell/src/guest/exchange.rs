//! Hands a request to a fresh instance and collects its response, in `wasi:http` 0.2 or 0.3.
//!
//! The exchange succeeds at the moment the guest completes the body, and not before: a guest that
//! traps or returns earlier has failed, whatever it has sent. What it does later is of no interest.

use std::pin::pin;

use bytes::Bytes;
use http::header::CONTENT_LENGTH;
use http::{HeaderMap, Method, StatusCode, Uri};
use http_body_util::{BodyExt, Full};
use torpor_model::call::{Headers, Request, Response};
use torpor_model::limits::HEADER_BYTES_MAX;
use torpor_model::{Code, Problem, Size};
use wasmtime::component::Resource;
use wasmtime::error::Context;
use wasmtime::{Result, Store, bail, ensure, format_err};
use wasmtime_wasi_http::WasiHttpView;
use wasmtime_wasi_http::p2::bindings::http::types::{IncomingRequest, ResponseOutparam, Scheme};
use wasmtime_wasi_http::p3::bindings::ServicePre;

use super::linker::Export;
use super::memory::{Holding, host_is_short};
use super::state::Body;
use super::{Handler, State};

/// The `: ` and the line end of a header, as HTTP/1.1 sends it.
const HEADER_FRAMING_BYTES: usize = 4;

pub(super) struct Exchange<'a> {
    request: http::Request<Body>,
    collector: Collector<'a>,
}

impl<'a> Exchange<'a> {
    /// `wasi:http` forbids a `host` field, so the guest finds the host name in the authority.
    pub fn new(request: Request, body_bytes_max: usize, holding: &'a Holding) -> Result<Self> {
        let uri = Uri::builder().scheme("http").authority(request.authority);
        let uri = uri.path_and_query(request.target).build()?;
        let mut builder = http::Request::builder().method(request.method.as_str()).uri(uri);
        for (name, value) in request.headers {
            builder = builder.header(name, http::HeaderValue::from_maybe_shared(value)?);
        }
        let body = Full::new(request.body).map_err(|never| match never {}).boxed_unsync();
        let request = builder.body(body)?;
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
                let instance = linked.instantiate(store).await?;
                self.run_p2(store, |store, request, out| instance.handle(store, request, out)).await
            }
            Export::P3(service) => self.run_p3(store, service).await,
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
        let request = store.data_mut().http().new_incoming_request(Scheme::Http, self.request)?;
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

    async fn run_p3(
        self,
        store: &mut Store<State>,
        service: &ServicePre<State>,
    ) -> Result<Response> {
        let service = service.instantiate_async(&mut *store).await?;
        let hooks = store.data_mut().http().hooks;
        let (request, _consumed) = wasmtime_wasi_http::p3::Request::from_http(hooks, self.request);
        let exchange = store.run_concurrent(async |store| {
            let response = service.handle(store, request).await?.map_err(error_code)?;
            let response = store.with(|store| response.into_http(store, async { Ok(()) }))?;
            self.collector.collect(response).await
        });
        exchange.await?
    }
}

fn error_code(code: impl std::fmt::Debug) -> wasmtime::Error {
    format_err!("the guest gave an error in place of a response: {code:?}")
}

pub(super) fn headers_too_large() -> Problem {
    let limit = Size(HEADER_BYTES_MAX as u64);
    Code::ResponseTooLarge.because(format!("the guest's headers are over the limit of {limit}"))
}

#[derive(Clone, Copy)]
struct Collector<'a> {
    holding: &'a Holding,
    body_bytes_max: usize,
    head_only: bool,
}

impl Collector<'_> {
    /// Trailers are dropped.
    async fn collect(self, response: http::Response<Body>) -> Result<Response> {
        let (head, mut frames) = response.into_parts();
        let status = head.status.as_u16();
        ensure!(status >= 200, "the guest answered with the interim status {status}");
        let headers = flatten(&head.headers)?;
        let declared = declared_length(&head.headers)?;
        // These declare the length of a body that they need not send.
        let describes_only =
            declared.is_some() && (self.head_only || head.status == StatusCode::NOT_MODIFIED);

        let mut body = Vec::new();
        let mut ended = Ok(());
        while let Some(frame) = frames.frame().await {
            match frame.map(|frame| frame.into_data().unwrap_or_default()) {
                Ok(data) if body.len() + data.len() > self.body_bytes_max => {
                    return Err(self.body_too_large().into());
                }
                Ok(data) if !self.holding.take(data.len() as u64) => {
                    return Err(host_is_short().into());
                }
                Ok(data) => body.extend_from_slice(&data),
                Err(_) => {
                    ended = Err(format_err!("the guest abandoned its response in mid-body"));
                    break;
                }
            }
        }
        match declared {
            _ if describes_only && body.is_empty() => {}
            Some(declared) if declared != body.len() as u64 => {
                bail!("the guest's body does not match its content-length of {declared}")
            }
            _ => ended?,
        }
        Ok(Response { status, headers, body: body.into() })
    }

    fn body_too_large(self) -> Problem {
        let limit = Size(self.body_bytes_max as u64);
        Code::ResponseTooLarge.because(format!("the guest's body is over the limit of {limit}"))
    }
}

fn flatten(headers: &HeaderMap) -> Result<Headers, Problem> {
    let lines = || headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes()));
    let sizes = lines().map(|(name, value)| name.len() + value.len() + HEADER_FRAMING_BYTES);
    if sizes.sum::<usize>() > HEADER_BYTES_MAX {
        return Err(headers_too_large());
    }
    Ok(lines().map(|(name, value)| (name.into(), Bytes::copy_from_slice(value))).collect())
}

fn declared_length(headers: &HeaderMap) -> Result<Option<u64>> {
    let parse = |value: &http::HeaderValue| value.to_str().ok()?.parse().ok();
    let parse = |value| parse(value).context("the guest's content-length is not a number");
    headers.get(CONTENT_LENGTH).map(parse).transpose()
}
