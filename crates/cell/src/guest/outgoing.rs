//! A guest's own HTTP requests, in `wasi:http` 0.2 and 0.3: to other services, and to the outside.
//!
//! Unless the guest streams, a request leaves once its body is complete, and its response comes back whole. Another service's
//! reply reads as it would for any client, refusals and failures included. Each error says whether
//! the server may have the whole request: see [`may_have_been_sent`].

use std::collections::BTreeMap;
use std::sync::Arc;

use http::header::{CONTENT_LENGTH, TRAILER};
use http::request::Parts;
use http::uri::PathAndQuery;
use http::{HeaderMap, Method};
use tokio::sync::oneshot;
use torpor_http::{Answer, headers, reply, trailers};
use torpor_model::call::header;
use torpor_model::call::job::OWN_JOBS_HOST;
use torpor_model::call::{LedgerStatus, Reply, Request, Scheme};
use torpor_model::channel::CHANNELS_HOST;
use torpor_model::grants::SERVICE_DOMAIN;
use torpor_model::host_call::{
    HostCall, HostFailure, HostReply, HostResult, NetworkFailure, Outbound, ServiceCall,
};
use torpor_model::key_value::STORES_HOST;
use torpor_model::limits::{BODY_BYTES_MAX, HEADER_BYTES_MAX};
use torpor_model::stream::Streams;
use torpor_model::{Code, Executed, Instant, MachineTime, Name, Outcome};
use wasmtime::StoreContextMut;
use wasmtime::component::{Accessor, HasData, Linker, Resource, ResourceType};
use wasmtime_wasi::TrappableError;
use wasmtime_wasi_http::p2::bindings::http::outgoing_handler;
use wasmtime_wasi_http::p2::bindings::http::types::{
    self as p2, ErrorCode, FutureIncomingResponse, OutgoingRequest,
};
use wasmtime_wasi_http::p3::bindings::http::client;
use wasmtime_wasi_http::p3::bindings::http::types::ErrorCode as P3ErrorCode;
use wasmtime_wasi_http::{
    Error, FieldMap, RequestOptions, WasiHttp, WasiHttpCtxView, WasiHttpHooks, WasiHttpView, p3,
};

use super::exchange::Backlog;
use super::host_link::HostLink;
use super::inflow::into_body;
use super::memory::Counted;
use super::sending::{self, Sending};
use super::state::Body;
use super::stream::Waiter;
use super::upload::{self, Departure, Upload};
use super::{State, Stream};

pub(super) const BODY_CHUNK_BYTES: usize = 64 << 10;
/// Nothing reads a 0.2 body until the guest hands over its response or request, which it may do last.
const UNREAD_WRITES_MAX: usize = 1 << 18;

/// Why a 0.3 request was not transmitted.
pub(super) const CALLED_OFF: &str = "the request was called off";
pub(super) const DROPPED_UNSENT: &str = "the request was dropped unsent";

pub(super) struct Outgoing {
    link: Arc<HostLink>,
    /// For the next request: tells the `send` of 0.3 how much had been sent at its answer.
    tell_sent: Option<oneshot::Sender<Sent>>,
    /// Of the 0.2 bodies that have yet to give their streams.
    pub backlogs: BTreeMap<u32, Arc<Backlog>>,
}

impl Outgoing {
    pub fn new(link: Arc<HostLink>) -> Outgoing {
        Outgoing { link, tell_sent: None, backlogs: BTreeMap::new() }
    }
}

type Attempt<T> = Box<dyn Future<Output = Result<T, Error>> + Send>;

impl WasiHttpHooks for Outgoing {
    fn send_request(
        &mut self,
        request: http::Request<Body>,
        options: Option<RequestOptions>,
        _delivery: Attempt<()>,
    ) -> Attempt<(http::Response<Body>, Attempt<()>)> {
        let (link, tell_sent) = (self.link.clone(), self.tell_sent.take());
        link.count_unanswered(1);
        let (holding, is_p3) = (link.holding.clone(), tell_sent.is_some());
        let attempt = Counted::new(holding, async move {
            let (head, frames) = request.into_parts();
            let body = async {
                match link.is_streaming {
                    true => Ok(upload::pumped(&link, frames)),
                    false => Upload::collect(frames).await,
                }
            };
            let (answer, sent) = send(&link, head, body, options.unwrap_or_default()).await;
            let _nobody_asks = tell_sent.map(|it| it.send(sent));
            let (answer, stream) = answer?;
            let body = |bytes| into_body(bytes, stream);
            Ok((answer.map(body), Box::new(async { Ok(()) }) as Attempt<()>))
        });
        // Wasmtime gives only a 0.2 request a task. One of 0.3 would stand still while its guest
        // computes or blocks, with a permit that it does not use or a result whose fence passes.
        if is_p3 { Box::new(wasmtime_wasi::runtime::spawn(attempt)) } else { Box::new(attempt) }
    }

    fn p2_outgoing_body_chunk_size(&mut self) -> usize {
        self.link.holding.write_bytes_max()
    }

    fn p2_outgoing_body_buffer_chunks(&mut self) -> usize {
        UNREAD_WRITES_MAX
    }

    fn p3_outgoing_body_chunk_size(&mut self) -> usize {
        BODY_CHUNK_BYTES
    }
}

/// With the stream that has the rest of its body, if there is any.
pub(super) type Answered = (Answer, Option<Arc<Stream>>);

/// How much of a request had been sent when its answer came.
pub(super) enum Sent {
    Whole,
    /// The answer has ended the upload.
    Part,
    UnderWay(Arc<Stream>),
}

impl Sent {
    /// What the maker of a 0.3 request that is over is told of it: its failure, or the error for a `part`.
    pub fn verdict<E: Clone + Into<Error>>(&self, failure: Option<&E>, part: E) -> Result<(), E> {
        let failure = failure.cloned().filter(|it| !may_have_been_sent(it.clone().into()));
        failure.or(matches!(self, Sent::Part).then_some(part)).map_or(Ok(()), Err)
    }
}

/// For a request that the link counts as unanswered.
pub(super) async fn send<E: From<ErrorCode>>(
    link: &Arc<HostLink>,
    head: Parts,
    body: impl Future<Output = Result<Upload, E>>,
    options: RequestOptions,
) -> (Result<Answered, E>, Sent) {
    let mut sent = Sent::Whole;
    let sending = async {
        // A stream is there at once, and its writer must hear of a refusal.
        let checked = check(link, &head);
        let body = match &checked {
            Err(code) if !link.is_streaming => return Err(code.clone().into()),
            _ => body.await?,
        };
        let mut closing = Closing(body.stream());
        checked?;
        let answer = ask(link, (head, body), options, &mut sent).await;
        closing.0.take_if(|own| matches!(&answer, Ok((_, Some(it))) if Arc::ptr_eq(it, own)));
        Ok(answer
            .map_err(|error| closing.0.as_ref().and_then(|it| it.failure()).unwrap_or(error))?)
    };
    let answer = sending.await;
    link.count_unanswered(-1);
    (answer, sent)
}

/// Tells the writer of an upload that its request is answered whole, has failed, or was dropped.
struct Closing(Option<Arc<Stream>>);

impl Drop for Closing {
    fn drop(&mut self) {
        self.0.iter().for_each(|stream| stream.close());
    }
}

async fn ask(
    link: &Arc<HostLink>,
    (head, body): (Parts, Upload),
    options: RequestOptions,
    sent: &mut Sent,
) -> Result<Answered, ErrorCode> {
    let host = head.uri.host().unwrap_or_default().trim_end_matches('.').to_ascii_lowercase();
    let declared = head.headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
    let stream =
        body.stream().or_else(|| host.ends_with(SERVICE_DOMAIN).then(|| Stream::new(link)));
    let request = flatten(link, &head, body.depart(link, declared).await?)?;
    if host == CHANNELS_HOST || host == STORES_HOST {
        let body = match stream.filter(|_| request.streams == Streams::Both) {
            Some(stream) => upload::await_whole(&stream).await?.0,
            None => request.body.clone(),
        };
        let answer = match host == STORES_HOST {
            true => super::stores::ask(link, &request, &body).await,
            false => super::publishing::publish(link, &request, body).await,
        };
        let mut answer = answer.ok_or(ErrorCode::HttpRequestDenied)?;
        reply::frame(&mut answer, &head.method);
        return Ok((answer, None));
    }
    let (method, keyed) =
        (head.method.clone(), head.headers.contains_key(headers::IDEMPOTENCY_KEY));
    let timeout = headers::key(&head.headers).and(headers::timeout(&head.headers));
    let mut body_follows = request.streams == Streams::Both;
    let head = body_follows.then_some(head);
    let queue_timeout = options.connect_timeout.or(options.first_byte_timeout);
    let ask = |call| link.call_within(call, queue_timeout, stream.as_ref());
    let result = match (host.strip_suffix(SERVICE_DOMAIN), timeout) {
        // It counts as a host call, since each 0.2 answer leaves the count of memory a little short.
        (Some(_), Err(problem)) if link.skip_call() => {
            let (reply, valid_until) = (Reply::unrecorded(problem, keyed), Instant::NEVER);
            Ok(HostReply::Service { reply, valid_until: MachineTime(valid_until) })
        }
        (Some(_), Err(problem)) => return Err(ErrorCode::InternalError(Some(problem.to_string()))),
        (Some(service), Ok(timeout)) => {
            let service: Name = match host == OWN_JOBS_HOST {
                true => link.service.service.clone(),
                false => service.parse().map_err(|_| ErrorCode::HttpRequestUriInvalid)?,
            };
            let timeout = timeout.into_iter().chain(options.first_byte_timeout).min();
            let call = |request| {
                ask(HostCall::Service(ServiceCall { service: service.clone(), request, timeout }))
            };
            match (call(request).await, head.zip(stream.as_ref())) {
                (result, Some((head, stream))) if wants_whole(&result) => {
                    let (body, trailers) = upload::await_whole(stream).await?;
                    let whole = flatten(link, &head, Departure::Whole(body, trailers))?;
                    body_follows = false;
                    call(Request { streams: Streams::Declined, ..whole }).await
                }
                (result, _) => result,
            }
        }
        (None, _) => {
            let RequestOptions { connect_timeout, first_byte_timeout, between_bytes_timeout } =
                options;
            let call =
                Outbound { request, connect_timeout, first_byte_timeout, between_bytes_timeout };
            ask(HostCall::Outbound(call)).await
        }
    };
    let result = match (result, &stream) {
        (Ok(HostReply::Service { reply, .. }), Some(stream))
            if let Some(length) = reply.announced_bytes() =>
        {
            let complete = |body| HostReply::Service {
                reply: reply.completed(body),
                valid_until: MachineTime::NEVER,
            };
            stream.collect(length).await.map(complete).map_err(HostFailure::from)
        }
        (result, _) => result,
    };
    let is_early = match &result {
        Ok(HostReply::Service { .. }) => body_follows && stream.iter().any(|it| it.has_unsent()),
        other => matches!(other, Ok(HostReply::Early(_))),
    };
    *sent = if is_early { Sent::Part } else { Sent::Whole };
    let (stream, fence) = match &result {
        Ok(HostReply::Head(_)) => (stream, None),
        Ok(HostReply::Service { reply, valid_until })
            if reply.ledger_status == LedgerStatus::Streaming =>
        {
            (stream, Some(valid_until.0))
        }
        _ => (None, None),
    };
    let mut answer = render(link, result, &host, &method)?;
    if let Some(stream) = stream {
        match stream.begin_answer(&mut answer, fence).await {
            Ok(()) => {
                fence.and(options.between_bytes_timeout).inspect(|it| stream.limit_pauses(*it));
                if body_follows {
                    *sent = Sent::UnderWay(stream.clone());
                }
                if body_follows && answer.status().is_success() {
                    let (own_link, upload) = (link.clone(), stream.clone());
                    let rest = async move { sending::deliver(&own_link, &upload, host).await };
                    Sending::spawn(link, &stream, rest);
                }
                return Ok((answer, Some(stream)));
            }
            Err(problem) => answer = reply::render(Reply::unrecorded(problem, false), &method),
        }
    }
    reply::frame(&mut answer, &method);
    let trailers = answer.extensions_mut().remove().map(|it| Stream::of_trailers(link, &it));
    Ok((answer, trailers))
}

/// No other refusal of a body that was to follow has this code.
fn wants_whole(result: &HostResult) -> bool {
    let Ok(HostReply::Service { reply, .. }) = result else { return false };
    matches!(&reply.outcome, Outcome::Problem(it) if it.code == Code::BodyTooLarge)
}

fn render(
    link: &HostLink,
    result: HostResult,
    host: &str,
    method: &Method,
) -> Result<Answer, ErrorCode> {
    match result {
        Ok(HostReply::Outbound(response) | HostReply::Early(response)) => {
            Ok(reply::pass_on(response, method))
        }
        Ok(HostReply::Service { reply, valid_until }) => {
            Ok(reply::render(reply.fenced(valid_until, MachineTime(link.now())), method))
        }
        Ok(HostReply::Head(response)) => Ok(reply::pass_on_head(response, method)),
        Ok(_) => unreachable!("a reply has the variant of its call"),
        Err(HostFailure::Denied(_)) => Err(ErrorCode::HttpRequestDenied),
        Err(HostFailure::Problem(problem)) if problem.executed == Executed::No => {
            Err(match problem.code {
                Code::Overloaded => ErrorCode::ConnectionLimitReached,
                _ => ErrorCode::InternalError(Some(problem.to_string())),
            })
        }
        Err(HostFailure::Problem(problem)) => {
            link.remark(format_args!("lost the answer of {host}: {problem}"));
            Err(match problem.code {
                Code::Overloaded | Code::MemoryExceeded => ErrorCode::HttpResponseBodySize(None),
                _ => ErrorCode::HttpResponseIncomplete,
            })
        }
        Err(HostFailure::Network(failure, cause)) => {
            if failure == NetworkFailure::AddressProhibited {
                link.remark_on_closed(host, &cause);
            } else if !cause.is_empty() && link.has_remarks_to_spare() {
                link.remark(format_args!("a request to {host} failed: {cause}"));
            }
            Err(from_network(failure))
        }
    }
}

fn check(link: &HostLink, head: &Parts) -> Result<(), ErrorCode> {
    if head.method == Method::CONNECT || head.method.as_str().len() > headers::METHOD_BYTES_MAX {
        return Err(ErrorCode::HttpRequestMethodInvalid);
    }
    let too_large = |_| ErrorCode::HttpRequestHeaderSectionSize(Some(HEADER_BYTES_MAX as u32));
    headers::check_size(head).map_err(too_large)?;
    if head.uri.authority().ok_or(ErrorCode::HttpRequestUriInvalid)?.as_str().contains('@') {
        link.remark("denied: a request's URL may hold no user or password");
        return Err(ErrorCode::HttpRequestDenied);
    }
    Ok(())
}

fn flatten(link: &HostLink, head: &Parts, body: Departure) -> Result<Request, ErrorCode> {
    let whole = if link.is_streaming { Streams::Response } else { Streams::Announced };
    let (bytes, (body, trailers), streams) = match body {
        Departure::Whole(body, trailers) => (body.len(), (body, trailers), whole),
        Departure::Follows(length) => {
            (length.unwrap_or(0) as usize, Default::default(), Streams::Both)
        }
    };
    let target = head.uri.path_and_query().map_or("/", |it| it.as_str());
    let target = format!("{}{target}", if target.starts_with('/') { "" } else { "/" });
    let secure = head.uri.scheme() == Some(&http::uri::Scheme::HTTPS);
    let mut passed = headers::end_to_end(&head.headers, bytes, |_| true);
    for names in head.headers.get_all(TRAILER).iter().filter(|_| streams == Streams::Both) {
        passed.push(TRAILER.as_str(), names.as_bytes());
    }
    let mut headers = passed.build();
    let host = head.uri.host().unwrap_or_default().trim_end_matches('.').to_ascii_lowercase();
    if host.ends_with(SERVICE_DOMAIN) {
        headers::pass_delay(&head.headers, &mut headers);
    }
    if host == OWN_JOBS_HOST {
        headers.push(header::PREFER, "respond-async");
        if headers.get(header::DELAY_MS).is_none() {
            headers.push(header::DELAY_MS, "0");
        }
    }
    trailers::attach(&mut headers, &trailers).or(Err(upload::TRAILERS_TOO_LARGE))?;
    Ok(Request {
        method: head.method.as_str().into(),
        scheme: if secure { Scheme::Https } else { Scheme::Http },
        authority: head.uri.authority().map_or("", |it| it.as_str()).into(),
        target: target.into(),
        headers,
        body,
        streams,
    })
}

fn from_network(failure: NetworkFailure) -> ErrorCode {
    match failure {
        NetworkFailure::NameUnknown => {
            ErrorCode::DnsError(p2::DnsErrorPayload { rcode: None, info_code: None })
        }
        NetworkFailure::AddressProhibited => ErrorCode::DestinationIpProhibited,
        NetworkFailure::ConnectionRefused => ErrorCode::ConnectionRefused,
        NetworkFailure::ConnectTimeout => ErrorCode::ConnectionTimeout,
        NetworkFailure::Certificate => ErrorCode::TlsCertificateError,
        NetworkFailure::Tls => ErrorCode::TlsProtocolError,
        NetworkFailure::ClosedAtOnce => ErrorCode::ConnectionTerminated,
        NetworkFailure::RequestTimeout => ErrorCode::ConnectionWriteTimeout,
        NetworkFailure::RequestCut => ErrorCode::HttpProtocolError,
        NetworkFailure::RedirectProhibited => {
            ErrorCode::InternalError(Some(format!("the server redirects to *{SERVICE_DOMAIN}")))
        }
        NetworkFailure::ResponseCoded => ErrorCode::HttpResponseTransferCoding(None),
        NetworkFailure::ResponseHeadTooLarge => {
            ErrorCode::HttpResponseHeaderSectionSize(Some(HEADER_BYTES_MAX as u32))
        }
        NetworkFailure::ResponseTimeout => ErrorCode::ConnectionReadTimeout,
        NetworkFailure::ResponseIncomplete => ErrorCode::HttpResponseIncomplete,
        NetworkFailure::ResponseTooLarge => {
            ErrorCode::HttpResponseBodySize(Some(BODY_BYTES_MAX as u64))
        }
    }
}

fn may_have_been_sent(error: Error) -> bool {
    matches!(
        error,
        Error::ConnectionReadTimeout
            | Error::HttpResponseIncomplete
            | Error::HttpResponseBodySize(_)
            | Error::HttpResponseHeaderSectionSize(_)
            | Error::HttpResponseTransferCoding(_)
    )
}

/// The `handle` of 0.2. Wasmtime's own refuses a request with no path, and one with no body that has
/// another request's `content-length`.
fn handle(
    state: &mut State,
    (request, options): (Resource<OutgoingRequest>, Option<Resource<p2::RequestOptions>>),
) -> wasmtime::Result<Result<Resource<FutureIncomingResponse>, ErrorCode>> {
    let OutgoingRequest { path_with_query, headers, body, .. } = state.table.get_mut(&request)?;
    path_with_query.get_or_insert_with(|| "/".into());
    if body.is_none() && headers.contains_key(CONTENT_LENGTH) {
        let mut kept = HeaderMap::from(std::mem::take(headers));
        kept.remove(CONTENT_LENGTH);
        let kept = FieldMap::new_immutable(&mut state.hooks, kept);
        state.table.get_mut(&request)?.headers = kept;
    }
    match outgoing_handler::Host::handle(&mut state.http(), request, options) {
        Ok(response) => Ok(Ok(response)),
        Err(error) => error.downcast().map(Err),
    }
}

/// Replaces [`handle`], the `send` of 0.3, and the drop of a 0.3 request. Wasmtime's last two tell a
/// request's maker that it was transmitted, whatever became of it.
pub(super) fn link(linker: &mut Linker<State>) -> wasmtime::Result<()> {
    let mut handler = linker.instance("wasi:http/outgoing-handler@0.2.12")?;
    handler.func_wrap("handle", |mut store, it| Ok((handle(store.data_mut(), it)?,)))?;
    if linker.engine().get_concurrency_support() {
        client::add_to_linker::<State, Client>(linker.allow_shadowing(true), State::http)?;
        let request = ResourceType::host::<p3::Request>();
        linker.instance("wasi:http/types@0.3.0")?.resource("request", request, drop_request)?;
    }
    Ok(())
}

fn drop_request(mut store: StoreContextMut<State>, request: u32) -> wasmtime::Result<()> {
    let request = store.data_mut().table.delete(Resource::<p3::Request>::new_own(request))?;
    let unsent = async { Err(Error::InternalError(Some(DROPPED_UNSENT.into()))) };
    // A request need not be fit to send, so only a trap counts.
    request.into_http(store, unsent).map(drop).or_else(|error| error.downcast().map(drop))
}

struct Client;

impl HasData for Client {
    type Data<'a> = WasiHttpCtxView<'a>;
}

type SendError = TrappableError<P3ErrorCode>;

impl client::HostWithStore<State> for Client {
    async fn send(
        store: &Accessor<State, Self>,
        request: Resource<p3::Request>,
    ) -> Result<Resource<p3::Response>, SendError> {
        let (report, reported) = oneshot::channel::<(Sent, Option<P3ErrorCode>)>();
        let transmission = async move {
            match reported.await {
                Ok((Sent::UnderWay(upload), _)) => Ok(upload.transmitted(Waiter::Maker).await?),
                Ok((sent, code)) => {
                    Ok(sent.verdict(code.as_ref(), P3ErrorCode::HttpProtocolError)?)
                }
                Err(_) => Err(Error::InternalError(Some(CALLED_OFF.into()))),
            }
        };
        let (tell_sent, mut sent) = oneshot::channel();
        let sending = async {
            // Wasmtime reports on a copy of the request, to nobody.
            let copy = store.with(|mut store| -> Result<_, SendError> {
                let mut request = store.get().table.delete(request).map_err(SendError::trap)?;
                request.path_with_query.get_or_insert(PathAndQuery::from_static("/"));
                let (request, options) = request.into_http(&mut store, transmission)?;
                let (mut copy, _transmission) = p3::Request::from_http(store.get().hooks, request);
                copy.options = options;
                store.data_mut().hooks.tell_sent = Some(tell_sent);
                store.get().table.push(copy).map_err(SendError::trap)
            })?;
            let store = store.with_getter::<WasiHttp>(State::http);
            <WasiHttp as client::HostWithStore<State>>::send(&store, copy).await
        };
        let result = sending.await;
        let code = result.as_ref().err().and_then(SendError::downcast_ref);
        let _nobody_asks = report.send((sent.try_recv().unwrap_or(Sent::Whole), code.cloned()));
        result
    }
}
