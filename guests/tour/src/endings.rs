//! The ways in which a response can end, and what a guest can do after it.

use std::time::Duration;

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

pub fn then(work: &str, out: ResponseOutparam) {
    frame("202/8/accepted", out);
    match work.split_once('/').unwrap_or((work, "")) {
        ("sleep", time_ms) => std::thread::sleep(Duration::from_millis(time_ms.parse().unwrap())),
        ("ask", authority) => ask(authority).subscribe().block(),
        ("ask-and-leave", authority) => std::mem::forget(ask(authority)),
        ("spin", _) => loop {
            std::hint::spin_loop();
        },
        ("hog", _) => loop {
            std::mem::forget(std::hint::black_box(vec![1_u8; 1 << 20]));
        },
        ("trap", _) => std::process::abort(),
        ("exit", _) => std::process::exit(0),
        _ => {}
    }
    println!("done");
}

fn ask(authority: &str) -> FutureIncomingResponse {
    let request = OutgoingRequest::new(Fields::new());
    request.set_scheme(Some(&Scheme::Http)).unwrap();
    request.set_authority(Some(authority)).unwrap();
    request.set_path_with_query(Some("/")).unwrap();
    outgoing_handler::handle(request, None).unwrap()
}
