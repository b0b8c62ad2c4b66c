//! A guest's own HTTP requests, in `wasi:http` 0.2 and 0.3: to other services, and to the outside.
//!
//! A request leaves once its body is complete, and its response comes back whole. Another service's
//! reply reads as it would for any client, refusals and failures included. Each error says either that
//! nothing was sent, or that the server may have acted: see [`may_have_been_sent`].

use std::sync::Arc;

use http::Method;
use http::request::Parts;
use http_body_util::BodyExt;
use tokio::sync::oneshot;
use torpor_messages::{Answer, headers, reply};
use torpor_model::call::{Reply, Request, Scheme};
use torpor_model::grants::SERVICE_DOMAIN;
use torpor_model::host_call::{
    HostCall, HostFailure, HostReply, NetworkFailure, Outbound, ServiceCall,
};
use torpor_model::limits::{BODY_BYTES_MAX, HEADER_BYTES_MAX};
use torpor_model::{Code, Executed};
use wasmtime::StoreContextMut;
use wasmtime::component::{Accessor, HasData, Linker, Resource, ResourceType};
use wasmtime_wasi::TrappableError;
use wasmtime_wasi_http::p3::bindings::http::client;
use wasmtime_wasi_http::p3::bindings::http::types::ErrorCode;
use wasmtime_wasi_http::{
    Error, RequestOptions, WasiHttp, WasiHttpCtxView, WasiHttpHooks, WasiHttpView, p3,
};

use super::State;
use super::exchange::whole;
use super::line::Line;
use super::memory::Counted;
use super::state::Body;

pub(super) const BODY_CHUNK_BYTES: usize = 64 << 10;

pub(super) struct Outgoing(pub Arc<Line>);

type Attempt<T> = Box<dyn Future<Output = Result<T, Error>> + Send>;

impl WasiHttpHooks for Outgoing {
    fn send_request(
        &mut self,
        request: http::Request<Body>,
        options: Option<RequestOptions>,
        _delivery: Attempt<()>,
    ) -> Attempt<(http::Response<Body>, Attempt<()>)> {
        let line = self.0.clone();
        line.count_unanswered(1);
        Box::new(Counted::new(line.holding.clone(), async move {
            let answer = send(&line, request, options.unwrap_or_default()).await;
            line.count_unanswered(-1);
            Ok((answer?.map(whole), Box::new(async { Ok(()) }) as Attempt<()>))
        }))
    }

    fn p2_outgoing_body_chunk_size(&mut self) -> usize {
        BODY_CHUNK_BYTES
    }

    fn p3_outgoing_body_chunk_size(&mut self) -> usize {
        BODY_CHUNK_BYTES
    }
}

async fn send(
    line: &Line,
    request: http::Request<Body>,
    options: RequestOptions,
) -> Result<Answer, Error> {
    let (head, body) = request.into_parts();
    let host = head.uri.host().unwrap_or_default().trim_end_matches('.').to_ascii_lowercase();
    let request = collect(&head, body).await?;
    let (method, keyed) =
        (head.method.clone(), head.headers.contains_key(headers::IDEMPOTENCY_KEY));
    let timeout = headers::key(&head.headers).and(headers::timeout(&head.headers));
    drop(head);
    let mut answer = match (host.strip_suffix(SERVICE_DOMAIN), timeout) {
        // It counts as a host call, since each 0.2 answer leaves the count of memory a little short.
        (Some(_), Err(problem)) if line.skip_call() => {
            reply::render(Reply::unrecorded(problem, keyed), &method)
        }
        (Some(_), Err(problem)) => return Err(Error::InternalError(Some(problem.to_string()))),
        (Some(service), Ok(timeout)) => {
            let service = service.parse().map_err(|_| Error::HttpRequestUriInvalid)?;
            let timeout = timeout.into_iter().chain(options.first_byte_timeout).min();
            let call = ServiceCall { service, request, timeout };
            ask(line, HostCall::Service(call), &host, &method).await?
        }
        (None, _) => {
            let RequestOptions { connect_timeout, first_byte_timeout, between_bytes_timeout } =
                options;
            let call =
                Outbound { request, connect_timeout, first_byte_timeout, between_bytes_timeout };
            ask(line, HostCall::Outbound(call), &host, &method).await?
        }
    };
    reply::frame(&mut answer, &method);
    Ok(answer)
}

async fn ask(line: &Line, call: HostCall, host: &str, method: &Method) -> Result<Answer, Error> {
    match line.call(call).await {
        Ok(HostReply::Outbound(response)) => Ok(reply::pass_on(response, method)),
        Ok(HostReply::Service { reply, valid_until }) => {
            Ok(reply::render(reply.fenced(valid_until, line.now()), method))
        }
        Ok(HostReply::KeyValue(_)) => unreachable!("a reply has the variant of its call"),
        Err(HostFailure::Denied(_)) => Err(Error::HttpRequestDenied),
        Err(HostFailure::Problem(problem)) if problem.executed == Executed::No => {
            Err(match problem.code {
                Code::Overloaded => Error::ConnectionLimitReached,
                _ => Error::InternalError(Some(problem.to_string())),
            })
        }
        Err(HostFailure::Problem(problem)) => {
            line.remark(format_args!("lost the answer of {host}: {problem}"));
            Err(match problem.code {
                Code::Overloaded | Code::MemoryExceeded => Error::HttpResponseBodySize(None),
                _ => Error::HttpResponseIncomplete,
            })
        }
        Err(HostFailure::Network(failure)) => {
            if failure == NetworkFailure::AddressProhibited {
                line.remark(format_args!("denied: {host} has an address that is closed to guests"));
            }
            Err(from_network(failure))
        }
    }
}

/// Trailers are dropped.
async fn collect(head: &Parts, mut frames: Body) -> Result<Request, Error> {
    if head.method == Method::CONNECT || head.method.as_str().len() > HEADER_BYTES_MAX {
        return Err(Error::HttpRequestMethodInvalid);
    }
    let too_large = |_| Error::HttpRequestHeaderSectionSize(Some(HEADER_BYTES_MAX as u32));
    headers::check_size(head).map_err(too_large)?;
    let authority = head.uri.authority().ok_or(Error::HttpRequestUriInvalid)?.to_string();
    let target = head.uri.path_and_query().map_or("/", |it| it.as_str());
    let target = format!("{}{target}", if target.starts_with('/') { "" } else { "/" });

    // In pieces, because the spare room of a growing buffer would count toward the memory limit.
    let (mut pieces, mut bytes) = (Vec::new(), 0);
    while let Some(frame) = frames.frame().await {
        let data = frame?.into_data().unwrap_or_default();
        bytes += data.len();
        if bytes > BODY_BYTES_MAX {
            return Err(Error::HttpRequestBodySize(Some(BODY_BYTES_MAX as u64)));
        }
        pieces.push(data);
    }
    let secure = head.uri.scheme() == Some(&http::uri::Scheme::HTTPS);
    Ok(Request {
        method: head.method.to_string(),
        scheme: if secure { Scheme::Https } else { Scheme::Http },
        authority,
        target,
        headers: headers::end_to_end(&head.headers, bytes),
        body: pieces.concat().into(),
    })
}

fn from_network(failure: NetworkFailure) -> Error {
    match failure {
        NetworkFailure::NameUnknown => Error::DnsError { rcode: None, info_code: None },
        NetworkFailure::AddressProhibited => Error::DestinationIpProhibited,
        NetworkFailure::ConnectionRefused => Error::ConnectionRefused,
        NetworkFailure::ConnectTimeout => Error::ConnectionTimeout,
        NetworkFailure::Certificate => Error::TlsCertificateError,
        NetworkFailure::Tls => Error::TlsProtocolError,
        NetworkFailure::ClosedAtOnce => Error::ConnectionTerminated,
        NetworkFailure::ResponseCoded => Error::HttpResponseTransferCoding(None),
        NetworkFailure::ResponseHeadTooLarge => {
            Error::HttpResponseHeaderSectionSize(Some(HEADER_BYTES_MAX as u32))
        }
        NetworkFailure::ResponseTimeout => Error::ConnectionReadTimeout,
        NetworkFailure::ResponseIncomplete => Error::HttpResponseIncomplete,
        NetworkFailure::ResponseTooLarge => {
            Error::HttpResponseBodySize(Some(BODY_BYTES_MAX as u64))
        }
    }
}

fn may_have_been_sent(code: &ErrorCode) -> bool {
    matches!(
        code,
        ErrorCode::ConnectionReadTimeout
            | ErrorCode::HttpResponseIncomplete
            | ErrorCode::HttpResponseBodySize(_)
            | ErrorCode::HttpResponseHeaderSectionSize(_)
            | ErrorCode::HttpResponseTransferCoding(_)
    )
}

/// Replaces the `send` of 0.3, and the drop of a request. Wasmtime's own tell a request's maker that
/// it was transmitted, whatever became of it.
pub(super) fn link(linker: &mut Linker<State>) -> wasmtime::Result<()> {
    if linker.engine().get_concurrency_support() {
        client::add_to_linker::<State, Client>(linker.allow_shadowing(true), State::http)?;
        let request = ResourceType::host::<p3::Request>();
        linker.instance("wasi:http/types@0.3.0")?.resource("request", request, drop_request)?;
    }
    Ok(())
}

fn drop_request(mut store: StoreContextMut<State>, request: u32) -> wasmtime::Result<()> {
    let request = store.data_mut().table.delete(Resource::<p3::Request>::new_own(request))?;
    let unsent = async { Err(Error::InternalError(Some("the request was dropped unsent".into()))) };
    // A request need not be fit to send, so only a trap counts.
    request.into_http(store, unsent).map(drop).or_else(|error| error.downcast().map(drop))
}

struct Client;

impl HasData for Client {
    type Data<'a> = WasiHttpCtxView<'a>;
}

type SendError = TrappableError<ErrorCode>;

impl client::HostWithStore<State> for Client {
    async fn send(
        store: &Accessor<State, Self>,
        request: Resource<p3::Request>,
    ) -> Result<Resource<p3::Response>, SendError> {
        let (fail, failure) = oneshot::channel::<ErrorCode>();
        let transmission = async { failure.await.map_or(Ok(()), |code| Err(code.into())) };
        let sending = async {
            // Wasmtime reports on a copy of the request, to nobody.
            let copy = store.with(|mut store| -> Result<_, SendError> {
                let request = store.get().table.delete(request).map_err(SendError::trap)?;
                let (request, options) = request.into_http(&mut store, transmission)?;
                let (mut copy, _transmission) = p3::Request::from_http(store.get().hooks, request);
                copy.options = options;
                store.get().table.push(copy).map_err(SendError::trap)
            })?;
            let store = store.with_getter::<WasiHttp>(State::http);
            <WasiHttp as client::HostWithStore<State>>::send(&store, copy).await
        };
        let result = sending.await;
        let code = result.as_ref().err().and_then(SendError::downcast_ref);
        if let Some(code) = code.filter(|code| !may_have_been_sent(code)) {
            let _nobody_asks = fail.send(code.clone());
        }
        result
    }
}
