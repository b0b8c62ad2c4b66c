//! The ways in which a response can end, and what a guest can do after it.

use wasip2::http::outgoing_handler;
use wasip2::http::types::*;

/// `STATUS/LENGTH/BODY`. With no third part, the body is never opened.
pub fn frame(parts: &str, out: ResponseOutparam) {
    let parts: Vec<_> = parts.split('/').collect();
    let headers = Fields::from_list(&[("content-length".into(), parts[1].into())]).unwrap();
    let response = OutgoingResponse::new(headers);
    response.set_status_code(parts[0].parse().unwrap()).unwrap();
    let body = parts.get(2).map(|text| (response.body().unwrap(), text));
    ResponseOutparam::set(out, Ok(response));
    if let Some((body, text)) = body {
        // A wrong length is for the host to notice, so the guest carries on.
        let _ = body.write().unwrap().blocking_write_and_flush(text.as_bytes());
        let _ = OutgoingBody::finish(body, None);
    }
}

pub fn one_write(bytes: &str, out: ResponseOutparam) {
    let response = OutgoingResponse::new(Fields::new());
    let body = response.body().unwrap();
    ResponseOutparam::set(out, Ok(response));
    body.write().unwrap().write(&vec![b'x'; bytes.parse().unwrap()]).unwrap();
    OutgoingBody::finish(body, None).unwrap();
}

pub fn pieces(order: &str, out: ResponseOutparam) {
    let response = OutgoingResponse::new(Fields::new());
    let body = response.body().unwrap();
    let mut set = Some(|| ResponseOutparam::set(out, Ok(response)));
    set.take_if(|_| order == "first").into_iter().for_each(|set| set());
    let (stream, piece) = (body.write().unwrap(), vec![b'x'; 256 << 10]);
    for _ in 0..60 {
        stream.subscribe().block();
        stream.write(&piece).unwrap();
    }
    drop(stream);
    OutgoingBody::finish(body, None).unwrap();
    set.into_iter().for_each(|set| set());
}

/// Its status is 200 and the number of those that are ready.
pub fn poll_both(request: &IncomingRequest, out: ResponseOutparam) {
    let own = OutgoingRequest::new(Fields::new());
    own.set_authority(Some("example.com")).unwrap();
    own.set_path_with_query(Some("/")).unwrap();
    let _unfinished = own.body().unwrap();
    let _unanswered = wasip2::http::outgoing_handler::handle(own, None).unwrap();
    let body = request.consume().unwrap();
    let stream = body.stream().unwrap();
    let timer = wasip2::clocks::monotonic_clock::subscribe_instant(0);
    let ready = wasip2::io::poll::poll(&[&timer, &stream.subscribe()]);
    let response = OutgoingResponse::new(Fields::new());
    response.set_status_code(200 + ready.len() as u16).unwrap();
    ResponseOutparam::set(out, Ok(response));
}

pub fn with_trailers(out: ResponseOutparam) {
    let response = OutgoingResponse::new(Fields::new());
    let body = response.body().unwrap();
    ResponseOutparam::set(out, Ok(response));
    body.write().unwrap().blocking_write_and_flush(b"accepted").unwrap();
    let trailers = Fields::from_list(&[("grpc-status".into(), "13".into())]).unwrap();
    OutgoingBody::finish(body, Some(trailers)).unwrap();
}

pub fn then(work: &str, out: ResponseOutparam) {
    frame("202/8/accepted", out);
    match work.split_once('/') {
        Some(("ask", authority)) => ask(authority).subscribe().block(),
        Some(("ask-and-leave", authority)) => std::mem::forget(ask(authority)),
        _ => crate::work::work(work),
    }
}

/// Answers with that many MiB, and is still there a second later.
pub fn outlive(mib: &str, out: ResponseOutparam) {
    let response = OutgoingResponse::new(Fields::new());
    let body = response.body().unwrap();
    ResponseOutparam::set(out, Ok(response));
    let stream = body.write().unwrap();
    for _ in 0..mib.parse::<usize>().unwrap() * 256 {
        stream.blocking_write_and_flush(&[b'x'; 4096]).unwrap();
    }
    drop(stream);
    OutgoingBody::finish(body, None).unwrap();
    wasip2::clocks::monotonic_clock::subscribe_duration(1_000_000_000).block();
}

fn ask(authority: &str) -> FutureIncomingResponse {
    let request = OutgoingRequest::new(Fields::new());
    request.set_scheme(Some(&Scheme::Http)).unwrap();
    request.set_authority(Some(authority)).unwrap();
    request.set_path_with_query(Some("/")).unwrap();
    outgoing_handler::handle(request, None).unwrap()
}
