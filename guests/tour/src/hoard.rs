//! Makes the host hold many things of one kind, while the guest's own memory stays small.

use std::io::{Read, Write};
use std::iter::repeat_n;
use std::mem::forget;

use wasip2::clocks::monotonic_clock;
use wasip2::http::outgoing_handler;
use wasip2::http::types::*;

/// `orders` is `KIND/COUNT`, once or several times. Most things have a megabyte each.
pub fn hoard(orders: &str, out: ResponseOutparam) {
    let (words, large) = (Vec::from_iter(orders.split('/')), "a".repeat(1_000_000));
    let mut kinds = words.chunks(2).flat_map(|it| repeat_n(it[0], it[1].parse().unwrap()));
    let done = kinds.try_for_each(|kind| keep_one(kind, &large));
    let response = OutgoingResponse::new(Fields::new());
    let body = response.body().unwrap();
    ResponseOutparam::set(out, Ok(response));
    write!(body.write().unwrap(), "{done:?}").unwrap();
    OutgoingBody::finish(body, None).unwrap();
}

fn keep_one(kind: &str, large: &str) -> Result<(), ErrorCode> {
    let unsent = |change: &dyn Fn(&OutgoingRequest) -> Result<(), ()>| {
        let request = OutgoingRequest::new(Fields::new());
        change(&request).unwrap();
        forget(request);
    };
    match kind {
        "handles" => forget(monotonic_clock::subscribe_duration(1)),
        "fields" => forget(Fields::from_list(&[("a".into(), large[..100_000].into())]).unwrap()),
        "appended" => {
            let fields = Fields::new();
            loop {
                fields.append("a", &large.as_bytes()[..60_000]).unwrap();
            }
        }
        "paths" => unsent(&|it| it.set_path_with_query(Some(&format!("/{large:.60000}")))),
        "authorities" => unsent(&|it| it.set_authority(Some(large))),
        "methods" => unsent(&|it| it.set_method(&Method::Other(large.into()))),
        "unfinished" => forget(begin(large)?),
        "unanswered" => forget(send(large)?),
        "abandoned" => {
            let _response = send(large)?;
            monotonic_clock::subscribe_duration(1_000_000).block();
        }
        "unread" => forget(fetch("")?),
        // This one keeps nothing.
        _ => {
            let body = fetch(&large[..10_000])?.consume().unwrap();
            body.stream().unwrap().read_to_end(&mut Vec::new()).unwrap();
        }
    }
    Ok(())
}

fn begin(text: &str) -> Result<(OutgoingBody, FutureIncomingResponse), ErrorCode> {
    let headers: Vec<_> = (0..100).map(|it| (format!("x-{it}"), b"1".into())).collect();
    let request = OutgoingRequest::new(Fields::from_list(&headers).unwrap());
    request.set_authority(Some("example.test")).unwrap();
    request.set_path_with_query(Some("/")).unwrap();
    let body = request.body().unwrap();
    let response = outgoing_handler::handle(request, None)?;
    body.write().unwrap().write_all(text.as_bytes()).unwrap();
    Ok((body, response))
}

fn send(text: &str) -> Result<FutureIncomingResponse, ErrorCode> {
    let (body, response) = begin(text)?;
    OutgoingBody::finish(body, None).map(|()| response)
}

fn fetch(text: &str) -> Result<IncomingResponse, ErrorCode> {
    let response = send(text)?;
    response.subscribe().block();
    response.get().unwrap().unwrap()
}
