//! HTTP and output in WASI 0.2, where every function blocks.

use std::io::{Read, Write};
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use wasip2::http::outgoing_handler;
use wasip2::http::types::{
    ErrorCode, Fields, IncomingBody, IncomingRequest, Method, OutgoingBody, OutgoingRequest,
    OutgoingResponse, RequestOptions, ResponseOutparam, Scheme,
};

use crate::{Fetch, Headers, Result, show};

struct Capable;
wasip2::http::proxy::export!(Capable);

impl wasip2::exports::http::incoming_handler::Guest for Capable {
    fn handle(request: IncomingRequest, out: ResponseOutparam) {
        let (headers, order) = (request.headers().entries(), read(request.consume().unwrap()));
        if let Some(text) = crate::failure(&order) {
            return ResponseOutparam::set(out, Err(ErrorCode::InternalError(Some(text))));
        }
        let is_late = order.starts_with(b"late\n");
        let answer = crate::answer(headers, order);
        let Poll::Ready(bytes) = pin!(answer).poll(&mut Context::from_waker(Waker::noop())) else {
            unreachable!("nothing here is pending")
        };
        let response = OutgoingResponse::new(Fields::new());
        let body = response.body().unwrap();
        hand_over(body, &bytes, is_late, || ResponseOutparam::set(out, Ok(response)));
    }
}

pub async fn print(text: &str) {
    print!("{text}");
    std::io::stdout().flush().unwrap();
}

pub async fn fetch(fetch: Fetch<'_>) -> Result<(u16, Headers, Vec<u8>)> {
    let request = OutgoingRequest::new(Fields::from_list(&fetch.headers).map_err(show)?);
    request.set_method(&Method::Other(fetch.method.into())).unwrap();
    request.set_scheme(Some(&if fetch.secure { Scheme::Https } else { Scheme::Http })).unwrap();
    request.set_authority(Some(fetch.authority)).map_err(show)?;
    request.set_path_with_query(Some(fetch.target).filter(|it| !it.is_empty())).map_err(show)?;
    let options = RequestOptions::new();
    let body = (fetch.method != "GET" || !fetch.body.is_empty()).then(|| request.body().unwrap());
    options.set_first_byte_timeout(fetch.wait_ns).unwrap();
    options.set_between_bytes_timeout(fetch.gap_ns).unwrap();
    let handle = || outgoing_handler::handle(request, Some(options));
    let response = match body {
        Some(body) => hand_over(body, fetch.body.as_bytes(), fetch.is_late, handle),
        None => handle(),
    };
    let response = response.map_err(show)?;
    if let Some(how) = fetch.leave {
        // The host takes the request up once the guest waits.
        std::thread::sleep(std::time::Duration::from_millis(10));
        if how == "keep" {
            std::mem::forget(response);
        }
        return Ok(Default::default());
    }
    response.subscribe().block();
    let response = response.get().unwrap().unwrap().map_err(show)?;
    Ok((response.status(), response.headers().entries(), read(response.consume().unwrap())))
}

fn read(body: IncomingBody) -> Vec<u8> {
    let mut bytes = Vec::new();
    body.stream().unwrap().read_to_end(&mut bytes).unwrap();
    bytes
}

fn hand_over<T>(body: OutgoingBody, bytes: &[u8], is_late: bool, head: impl FnOnce() -> T) -> T {
    if is_late {
        write(body, bytes);
        return head();
    }
    let result = head();
    write(body, bytes);
    result
}

/// A body that is refused shows in its response.
fn write(body: OutgoingBody, bytes: &[u8]) {
    let _ = body.write().unwrap().write_all(bytes);
    let _ = OutgoingBody::finish(body, None);
}
