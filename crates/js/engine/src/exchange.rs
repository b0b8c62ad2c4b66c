//! `wasi:http`, for the call itself and for `fetch`. JavaScript holds bodies, awaited answers and sockets by number.
//!
//! Only [`wait`] blocks.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use rquickjs::convert::List;
use wasip2::clocks::monotonic_clock;
use wasip2::http::outgoing_handler;
use wasip2::http::types::{
    ErrorCode, Fields, FutureIncomingResponse, HeaderError, IncomingBody, IncomingRequest, Method,
    OutgoingBody, OutgoingRequest, OutgoingResponse, ResponseOutparam, Scheme, http_error_code,
};
use wasip2::io::poll::{Pollable, poll};
use wasip2::io::streams::{InputStream, OutputStream, StreamError};
use wasip2::sockets::ip_name_lookup::ResolveAddressStream;
use wasip2::sockets::tcp::TcpSocket;

use crate::values::{Bytes, Failure, Latin1, Result, export};

const READ_BYTES_MAX: u64 = 64 << 10;
const METHODS: [(&str, Method); 9] = [
    ("GET", Method::Get),
    ("HEAD", Method::Head),
    ("POST", Method::Post),
    ("PUT", Method::Put),
    ("DELETE", Method::Delete),
    ("CONNECT", Method::Connect),
    ("OPTIONS", Method::Options),
    ("TRACE", Method::Trace),
    ("PATCH", Method::Patch),
];

export!(
    answer(handle),
    close(handle),
    finish(handle),
    flush(handle),
    read(handle),
    respond(status, headers),
    room(handle),
    send(method, is_secure, authority, target, headers),
    wait(handles, timeout_ms),
    write(handle, bytes),
);

pub type Handle = u32;
type Headers = Vec<List<(String, Latin1)>>;

/// A stream comes first, as it must be dropped before its body. A socket's has none.
pub enum Resource {
    Reading(InputStream, #[expect(dead_code)] Option<IncomingBody>),
    Writing(OutputStream, Option<OutgoingBody>),
    Awaited(FutureIncomingResponse),
    Lookup(ResolveAddressStream),
    Socket(TcpSocket),
}

thread_local! {
    pub static RESOURCES: RefCell<BTreeMap<Handle, Resource>> = const { RefCell::new(BTreeMap::new()) };
    static NEXT_HANDLE: Cell<Handle> = const { Cell::new(0) };
    static RESPONSE: Cell<Option<ResponseOutparam>> = const { Cell::new(None) };
}

macro_rules! with {
    ($handle:expr, $resource:pat => $use:expr) => {
        RESOURCES.with_borrow(|resources| match resources.get(&$handle) {
            Some($resource) => $use,
            _ => Err("it is closed".into()),
        })
    };
}
pub(crate) use with;

pub fn keep(resource: Resource) -> Handle {
    let handle = NEXT_HANDLE.replace(NEXT_HANDLE.get() + 1);
    RESOURCES.with_borrow_mut(|resources| resources.insert(handle, resource));
    handle
}

fn reading(body: std::result::Result<IncomingBody, ()>) -> Handle {
    let body = body.expect("it is taken once");
    keep(Resource::Reading(body.stream().expect("it is taken once"), Some(body)))
}

fn writing(body: std::result::Result<OutgoingBody, ()>) -> Handle {
    let body = body.expect("it is taken once");
    keep(Resource::Writing(body.write().expect("it is taken once"), Some(body)))
}

fn listed(fields: Fields) -> Headers {
    let entry = |(name, value): (String, _)| List((name.to_ascii_lowercase(), Latin1(value)));
    fields.entries().into_iter().map(entry).collect()
}

/// It leaves out what only the host may set, such as `connection`.
fn fields(headers: Headers) -> Result<Fields> {
    let fields = Fields::new();
    for List((name, Latin1(value))) in headers {
        match fields.append(&name, &value) {
            Ok(()) | Err(HeaderError::Forbidden) => {}
            Err(error) => Err(format!("the header {name} cannot be sent: {error}"))?,
        }
    }
    Ok(fields)
}

/// Its message is WASI's name for it, with any limit.
fn named(code: ErrorCode) -> Failure {
    let debug = format!("{code:?}");
    let name = debug.trim_start_matches("ErrorCode::").split('(').next().unwrap_or_default();
    let limit = match code {
        ErrorCode::InternalError(Some(text)) => return text.into(),
        ErrorCode::HttpRequestBodySize(limit) | ErrorCode::HttpResponseBodySize(limit) => limit,
        ErrorCode::HttpRequestHeaderSectionSize(limit)
        | ErrorCode::HttpResponseHeaderSectionSize(limit) => limit.map(u64::from),
        _ => None,
    };
    limit.map_or_else(|| name.into(), |limit| format!("{name}: over {limit} bytes").into())
}

fn broken(error: StreamError) -> Failure {
    match error {
        StreamError::Closed => "the body's receiver has left".into(),
        StreamError::LastOperationFailed(error) => {
            http_error_code(&error).map_or_else(|| error.to_debug_string().into(), named)
        }
    }
}

/// The arguments of `serve`.
pub fn accept(
    request: IncomingRequest,
    response: ResponseOutparam,
) -> (String, String, String, Headers, Handle) {
    RESPONSE.set(Some(response));
    let method = match request.method() {
        Method::Other(name) => name,
        known => {
            let is_it = |it: &Method| std::mem::discriminant(it) == std::mem::discriminant(&known);
            METHODS.iter().find(|(_, it)| is_it(it)).expect("all are listed").0.into()
        }
    };
    let scheme = if matches!(request.scheme(), Some(Scheme::Https)) { "https" } else { "http" };
    let (host, target) = (request.authority().unwrap_or_default(), request.path_with_query());
    let target = target.as_deref().filter(|it| it.starts_with('/')).unwrap_or("/");
    let url = format!("{scheme}://{host}{target}");
    let url = url::Url::parse(&url).map_or(url, String::from);
    let mut headers = listed(request.headers());
    headers.push(List(("host".into(), Latin1(host.into()))));
    (method, url, target.into(), headers, reading(request.consume()))
}

fn respond(status: u16, headers: Headers) -> Result<Handle> {
    let response = OutgoingResponse::new(fields(headers)?);
    response.set_status_code(status).or(Err("a response cannot have that status"))?;
    let body = writing(response.body());
    ResponseOutparam::set(RESPONSE.take().ok_or("the call has its response")?, Ok(response));
    Ok(body)
}

/// Gives the request's body, and its awaited answer.
fn send(
    method: String,
    is_secure: bool,
    authority: String,
    target: String,
    headers: Headers,
) -> Result<List<(Handle, Handle)>> {
    let request = OutgoingRequest::new(fields(headers)?);
    let known = METHODS.into_iter().find(|(name, _)| *name == method);
    request
        .set_method(&known.map_or(Method::Other(method), |(_, it)| it))
        .and(request.set_scheme(Some(if is_secure { &Scheme::Https } else { &Scheme::Http })))
        .and(request.set_authority(Some(&authority)))
        .and(request.set_path_with_query(Some(&target)))
        .or(Err("the URL cannot be sent"))?;
    let body = request.body();
    let awaited = outgoing_handler::handle(request, None).map_err(named)?;
    Ok(List((writing(body), keep(Resource::Awaited(awaited)))))
}

type Answer = List<(u16, &'static str, Headers, Handle)>;

/// None until it has come.
fn answer(handle: Handle) -> Result<Option<Answer>> {
    let polled: Result<_> = with!(handle, Resource::Awaited(awaited) => Ok(awaited.get()));
    let Some(answer) = polled? else { return Ok(None) };
    close(handle)?;
    let response = answer.expect("it is taken once").map_err(named)?;
    let status = response.status();
    let reason = http::StatusCode::from_u16(status)?.canonical_reason().unwrap_or_default();
    Ok(Some(List((status, reason, listed(response.headers()), reading(response.consume())))))
}

/// What has come, which may be nothing. None is the end.
fn read(handle: Handle) -> Result<Option<Bytes>> {
    with!(handle, Resource::Reading(stream, _) => match stream.read(READ_BYTES_MAX) {
        Err(StreamError::Closed) => Ok(None),
        read => read.map(Bytes).map(Some).map_err(broken),
    })
}

fn room(handle: Handle) -> Result<u64> {
    with!(handle, Resource::Writing(stream, _) => stream.check_write().map_err(broken))
}

fn write(handle: Handle, bytes: Bytes) -> Result<()> {
    with!(handle, Resource::Writing(stream, _) => stream.write(&bytes).map_err(broken))
}

/// It is done when there is room again.
fn flush(handle: Handle) -> Result<()> {
    with!(handle, Resource::Writing(stream, _) => stream.flush().map_err(broken))
}

fn finish(handle: Handle) -> Result<()> {
    let Some(Resource::Writing(stream, Some(body))) =
        RESOURCES.with_borrow_mut(|it| it.remove(&handle))
    else {
        return Err("it is closed".into());
    };
    drop(stream);
    Ok(OutgoingBody::finish(body, None)?)
}

/// A body that is closed and not finished counts as broken, and a request is called off.
fn close(handle: Handle) -> Result<()> {
    RESOURCES.with_borrow_mut(|resources| resources.remove(&handle));
    Ok(())
}

/// Gives those that are ready.
fn wait(handles: Vec<Handle>, timeout_ms: Option<f64>) -> Result<Vec<Handle>> {
    let subscribe = |handle: &Handle| {
        with!(*handle, resource => Ok(match resource {
            Resource::Reading(stream, _) => stream.subscribe(),
            Resource::Writing(stream, _) => stream.subscribe(),
            Resource::Awaited(awaited) => awaited.subscribe(),
            Resource::Lookup(lookup) => lookup.subscribe(),
            Resource::Socket(socket) => socket.subscribe(),
        }))
    };
    let mut pollables = handles.iter().map(subscribe).collect::<Result<Vec<Pollable>>>()?;
    pollables.extend(timeout_ms.map(|ms| monotonic_clock::subscribe_duration((ms * 1e6) as u64)));
    let ready = poll(&Vec::from_iter(&pollables));
    Ok(ready.into_iter().filter_map(|at| handles.get(at as usize).copied()).collect())
}
