//! In WASI 0.2, where every function blocks.

use wasip2::clocks::monotonic_clock::subscribe_duration;
use wasip2::http::outgoing_handler;
use wasip2::http::types::{
    ErrorCode, Fields, FutureIncomingResponse, IncomingBody, IncomingRequest, IncomingResponse,
    Method, OutgoingBody, OutgoingRequest, OutgoingResponse, ResponseOutparam, Scheme,
};
use wasip2::io::streams::{OutputStream, StreamError};

use crate::{Behaviour, CHUNK_BYTES, Headers, Script};

struct Flow;
wasip2::http::proxy::export!(Flow);

impl wasip2::exports::http::incoming_handler::Guest for Flow {
    fn handle(request: IncomingRequest, out: ResponseOutparam) {
        let body = request.consume().unwrap();
        match crate::behaviour(&request.path_with_query().unwrap()) {
            Behaviour::Write(script) => play(script, out),
            Behaviour::Count => play(count(body), out),
            Behaviour::Accept { answer, pause_ns } => {
                play(answer, out);
                subscribe_duration(pause_ns).block();
                count(body);
            }
            Behaviour::Post { authority, target, bytes, is_late } => {
                play(crate::say(post(&authority, &target, bytes, is_late)), out)
            }
            Behaviour::Complain { bytes } => complain(body, bytes, out),
            Behaviour::Glance { authority, target } => play(glance(&authority, &target), out),
            Behaviour::Missing(headers) => {
                let body = respond(404, headers, out);
                subscribe_duration(50 * crate::NANOSECONDS_PER_MS).block();
                // The wrong length is for the host to judge.
                let _ = OutgoingBody::finish(body, None);
            }
            Behaviour::Relay { authority, target } => relay(body, &authority, &target, out),
            Behaviour::Wait { span_ns } => {
                subscribe_duration(span_ns).block();
                play(crate::say("waited".into()), out);
            }
            Behaviour::Echo => {
                copy(body, respond(200, crate::echo_headers(), out), crate::echo_trailers)
            }
        }
    }
}

fn respond(status: u16, headers: Headers, out: ResponseOutparam) -> OutgoingBody {
    let response = OutgoingResponse::new(Fields::from_list(&headers).unwrap());
    response.set_status_code(status).unwrap();
    let body = response.body().unwrap();
    ResponseOutparam::set(out, Ok(response));
    body
}

fn play(script: Script, out: ResponseOutparam) {
    let body = respond(200, script.headers, out);
    let stream = body.write().unwrap();
    for chunk in script.chunks {
        write(&stream, &chunk);
        if script.pause_ns > 0 {
            subscribe_duration(script.pause_ns).block();
        }
    }
    drop(stream);
    finish(body, script.trailers.unwrap_or_else(|| std::process::abort()));
}

fn count(body: IncomingBody) -> Script {
    let mut bytes = 0;
    let is_whole = read(body, |chunk| bytes += chunk.len()).is_some();
    crate::counted(bytes, is_whole)
}

fn complain(request: IncomingBody, bytes: usize, out: ResponseOutparam) {
    let mut words = Vec::new();
    read(request, |chunk| words.extend_from_slice(chunk));
    let body = respond(200, Vec::new(), out);
    let stream = body.write().unwrap();
    crate::filling(bytes).for_each(|chunk| write(&stream, &chunk));
    wasip2::cli::stderr::get_stderr().blocking_write_and_flush(&words).unwrap();
    { stream }.blocking_flush().unwrap();
    finish(body, Vec::new());
}

fn begin_request(authority: &str, target: &str) -> (OutgoingBody, FutureIncomingResponse) {
    let request = OutgoingRequest::new(Fields::from_list(&crate::relay_headers()).unwrap());
    request.set_method(&Method::Post).unwrap();
    request.set_scheme(Some(&Scheme::Http)).unwrap();
    request.set_authority(Some(authority)).unwrap();
    request.set_path_with_query(Some(target)).unwrap();
    (request.body().unwrap(), outgoing_handler::handle(request, None).unwrap())
}

fn await_answer(response: FutureIncomingResponse) -> Result<IncomingResponse, ErrorCode> {
    response.subscribe().block();
    response.get().unwrap().unwrap()
}

fn post(authority: &str, target: &str, bytes: usize, is_late: bool) -> String {
    let (upload, response) = begin_request(authority, target);
    let status = || format!("{:?}", await_answer(response).map(|it| it.status()));
    let send = || {
        let stream = upload.write().unwrap();
        crate::filling(bytes).for_each(move |chunk| write(&stream, &chunk));
        finish(upload, Vec::new());
    };
    if is_late { (status(), send()).0 } else { (send(), status()).1 }
}

fn glance(authority: &str, target: &str) -> Script {
    /// Longer than a lease.
    const PAUSE_NS: u64 = 2200 * crate::NANOSECONDS_PER_MS;
    let (upload, response) = begin_request(authority, target);
    finish(upload, Vec::new());
    let body = await_answer(response).unwrap().consume().unwrap();
    let (stream, mut bytes) = (body.stream().unwrap(), 0);
    loop {
        match stream.read(CHUNK_BYTES as u64) {
            Ok(chunk) if chunk.is_empty() => subscribe_duration(PAUSE_NS).block(),
            Ok(chunk) => bytes += chunk.len(),
            Err(end) => return crate::counted(bytes, matches!(end, StreamError::Closed)),
        }
    }
}

fn relay(body: IncomingBody, authority: &str, target: &str, out: ResponseOutparam) {
    let (upload, response) = begin_request(authority, target);
    copy(body, upload, |it| it);
    match await_answer(response) {
        Ok(it) => {
            copy(it.consume().unwrap(), respond(it.status(), it.headers().entries(), out), |it| it)
        }
        Err(error) => ResponseOutparam::set(out, Err(error)),
    }
}

/// Leaves `to` unfinished if `from` is broken.
fn copy(from: IncomingBody, to: OutgoingBody, map_trailers: fn(Headers) -> Headers) {
    let stream = to.write().unwrap();
    if let Some(trailers) = read(from, move |chunk| write(&stream, chunk)) {
        finish(to, map_trailers(trailers));
    }
}

/// Returns the trailers, unless the body is broken.
fn read(body: IncomingBody, mut take: impl FnMut(&[u8])) -> Option<Headers> {
    let stream = body.stream().unwrap();
    loop {
        match stream.blocking_read(2 * CHUNK_BYTES as u64) {
            Ok(chunk) => take(&chunk),
            Err(StreamError::Closed) => break,
            Err(StreamError::LastOperationFailed(_)) => return None,
        }
    }
    drop(stream);
    let trailers = IncomingBody::finish(body);
    trailers.subscribe().block();
    Some(trailers.get().unwrap().unwrap().ok()?.map(|it| it.entries()).unwrap_or_default())
}

fn write(stream: &OutputStream, mut bytes: &[u8]) {
    while !bytes.is_empty() {
        stream.subscribe().block();
        let Ok(room) = stream.check_write() else { return };
        let now;
        (now, bytes) = bytes.split_at(bytes.len().min(room as usize));
        let _shows_at_the_next_check = stream.write(now);
    }
}

fn finish(body: OutgoingBody, trailers: Headers) {
    let trailers = (!trailers.is_empty()).then(|| Fields::from_list(&trailers).unwrap());
    OutgoingBody::finish(body, trailers).unwrap();
}
