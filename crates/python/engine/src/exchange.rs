//! `wasi:http`, for the call itself and for outbound requests. Only [`Stream::wait`] and [`Stream::finish`] block.

use std::cell::Cell;

use pyo3::exceptions::{PyConnectionError, PyOSError, PyTimeoutError, PyValueError};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use wasip2::http::outgoing_handler;
use wasip2::http::types::{
    ErrorCode, Fields, FutureIncomingResponse, HeaderError, IncomingBody, IncomingRequest, Method,
    OutgoingBody, OutgoingRequest, OutgoingResponse, RequestOptions, ResponseOutparam, Scheme,
    http_error_code,
};
use wasip2::io::poll::Pollable;
use wasip2::io::streams::{InputStream, OutputStream, StreamError};

use crate::phase::{self, Phase};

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

type Headers = Vec<(String, Vec<u8>)>;

/// A stream comes first, as it must be dropped before its body.
enum Resource {
    Reading(InputStream, #[expect(dead_code)] IncomingBody),
    Writing(OutputStream, OutgoingBody),
    Awaited(FutureIncomingResponse),
    Closed,
}

/// A body, or an answer that has yet to come.
#[pyclass(module = "_torpor")]
pub struct Stream {
    /// It must be dropped first.
    pollable: Option<Pollable>,
    resource: Resource,
}

thread_local! {
    static RESPONSE: Cell<Option<ResponseOutparam>> = const { Cell::new(None) };
}

/// Before a call, the host has no handles to give.
pub fn ensure_call(deed: &str) -> PyResult<()> {
    let refusal = || PyOSError::new_err(format!("only a real call can {deed}"));
    (phase::now() == Phase::Call).then_some(()).ok_or_else(refusal)
}

/// Its text is the code's name.
fn failure(code: ErrorCode) -> PyErr {
    let text = format!("{code:?}");
    let name =
        text.trim_start_matches("ErrorCode::").split('(').next().unwrap_or_default().to_owned();
    if name.ends_with("Timeout") {
        PyTimeoutError::new_err(name)
    } else {
        PyConnectionError::new_err(name)
    }
}

fn broken(error: StreamError) -> PyErr {
    let code = match error {
        StreamError::LastOperationFailed(error) => http_error_code(&error),
        StreamError::Closed => None,
    };
    failure(code.unwrap_or(ErrorCode::ConnectionTerminated))
}

fn closed() -> PyErr {
    PyValueError::new_err("the body is closed")
}

/// It leaves out what only the host may set, such as `connection`.
fn fields(headers: Vec<(String, PyBackedBytes)>) -> PyResult<Fields> {
    let fields = Fields::new();
    for (name, value) in headers {
        if !matches!(fields.append(&name, &value), Ok(()) | Err(HeaderError::Forbidden)) {
            return Err(PyValueError::new_err(format!("the header {name:?} is not valid")));
        }
    }
    Ok(fields)
}

impl Stream {
    fn reading(body: Result<IncomingBody, ()>) -> Stream {
        let body = body.expect("it is taken once");
        Stream {
            pollable: None,
            resource: Resource::Reading(body.stream().expect("it is new"), body),
        }
    }

    fn writing(body: Result<OutgoingBody, ()>) -> Stream {
        let body = body.expect("it is taken once");
        Stream {
            pollable: None,
            resource: Resource::Writing(body.write().expect("it is new"), body),
        }
    }

    /// None if it is closed, and so has nothing to wait for.
    fn pollable(&mut self) -> Option<&Pollable> {
        if self.pollable.is_none() {
            self.pollable = Some(match &self.resource {
                Resource::Reading(stream, _) => stream.subscribe(),
                Resource::Writing(stream, _) => stream.subscribe(),
                Resource::Awaited(awaited) => awaited.subscribe(),
                Resource::Closed => return None,
            });
        }
        self.pollable.as_ref()
    }

    fn take(&mut self) -> Resource {
        self.pollable = None;
        std::mem::replace(&mut self.resource, Resource::Closed)
    }
}

#[pymethods]
impl Stream {
    fn is_ready(&mut self) -> bool {
        self.pollable().is_none_or(Pollable::ready)
    }

    fn wait(&mut self) {
        self.pollable().map(Pollable::block);
    }

    fn read(&self, count: u64) -> PyResult<Option<Vec<u8>>> {
        let Resource::Reading(stream, _) = &self.resource else { return Err(closed()) };
        match stream.read(count) {
            Err(StreamError::Closed) => Ok(None),
            read => read.map(Some).map_err(broken),
        }
    }

    fn write(&self, bytes: &[u8], start: usize) -> PyResult<usize> {
        let Resource::Writing(stream, _) = &self.resource else { return Err(closed()) };
        let rest = bytes.get(start..).unwrap_or_default();
        let count = stream.check_write().map_err(broken)?.min(rest.len() as u64) as usize;
        if count > 0 {
            stream.write(&rest[..count]).map_err(broken)?;
        }
        Ok(start + count)
    }

    fn finish(&mut self) -> PyResult<()> {
        let Resource::Writing(stream, body) = self.take() else { return Err(closed()) };
        let flushed = stream.blocking_flush().map_err(broken);
        drop(stream);
        flushed.and_then(|()| OutgoingBody::finish(body, None).map_err(failure))
    }

    fn answer(&mut self) -> PyResult<Option<(u16, Headers, Stream)>> {
        let Resource::Awaited(awaited) = &self.resource else { return Err(closed()) };
        let Some(answer) = awaited.get() else { return Ok(None) };
        self.close();
        let response = answer.expect("it is taken once").map_err(failure)?;
        let headers = response.headers().entries();
        Ok(Some((response.status(), headers, Stream::reading(response.consume()))))
    }

    fn close(&mut self) {
        self.take();
    }
}

/// The arguments of `serve`.
pub fn accept(
    request: IncomingRequest,
    response: ResponseOutparam,
) -> (String, &'static str, String, String, Headers, Stream) {
    RESPONSE.set(Some(response));
    let method = match request.method() {
        Method::Other(name) => name,
        known => {
            let is_it = |it: &Method| std::mem::discriminant(it) == std::mem::discriminant(&known);
            METHODS.iter().find(|(_, it)| is_it(it)).expect("all are listed").0.into()
        }
    };
    let scheme = if matches!(request.scheme(), Some(Scheme::Https)) { "https" } else { "http" };
    let target = request.path_with_query().unwrap_or_else(|| "/".into());
    let (host, headers) = (request.authority().unwrap_or_default(), request.headers().entries());
    (method, scheme, host, target, headers, Stream::reading(request.consume()))
}

#[pyfunction]
pub fn respond(status: u16, headers: Vec<(String, PyBackedBytes)>) -> PyResult<Stream> {
    ensure_call("respond")?;
    let response = OutgoingResponse::new(fields(headers)?);
    let invalid = |()| PyValueError::new_err(format!("the status {status} is not valid"));
    response.set_status_code(status).map_err(invalid)?;
    let out = RESPONSE.take().ok_or_else(|| PyValueError::new_err("the response has begun"))?;
    let body = Stream::writing(response.body());
    ResponseOutparam::set(out, Ok(response));
    Ok(body)
}

#[pyfunction]
pub fn send(
    method: String,
    is_secure: bool,
    authority: &str,
    target: &str,
    headers: Vec<(String, PyBackedBytes)>,
    connect_ns: Option<u64>,
    read_ns: Option<u64>,
) -> PyResult<(Stream, Stream)> {
    ensure_call("use the network")?;
    let (request, options) = (OutgoingRequest::new(fields(headers)?), RequestOptions::new());
    let known = METHODS.into_iter().find(|(name, _)| *name == method);
    request
        .set_method(&known.map_or(Method::Other(method), |(_, it)| it))
        .and(request.set_scheme(Some(if is_secure { &Scheme::Https } else { &Scheme::Http })))
        .and(request.set_authority(Some(authority)))
        .and(request.set_path_with_query(Some(target)))
        .and(options.set_connect_timeout(connect_ns))
        .and(options.set_first_byte_timeout(read_ns))
        .and(options.set_between_bytes_timeout(read_ns))
        .map_err(|()| failure(ErrorCode::HttpRequestUriInvalid))?;
    let body = request.body();
    let awaited = outgoing_handler::handle(request, Some(options)).map_err(failure)?;
    Ok((Stream::writing(body), Stream { pollable: None, resource: Resource::Awaited(awaited) }))
}

#[pyfunction]
pub fn watch<'py>(
    mut streams: Vec<PyRefMut<'py, Stream>>,
    wait: &Bound<'py, PyAny>,
) -> PyResult<Bound<'py, PyAny>> {
    crate::shims::watch(
        streams.iter_mut().filter_map(|it| Some(it.pollable()?.handle())).collect(),
    );
    // While they are borrowed, Python cannot close them.
    let result = wait.call0();
    crate::shims::watch(Vec::new());
    result
}
