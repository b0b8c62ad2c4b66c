//! A `wasi:http` 0.2 service that answers every call with its `greeting` variable.

use std::io::Write;

use wasip2::http::types::{
    Fields, IncomingRequest, OutgoingBody, OutgoingResponse, ResponseOutparam,
};

struct Hello;
wasip2::http::proxy::export!(Hello);

impl wasip2::exports::http::incoming_handler::Guest for Hello {
    fn handle(_request: IncomingRequest, out: ResponseOutparam) {
        let greeting = std::env::var("greeting").unwrap_or_else(|_| "Hello from Torpor!".into());

        let headers = [("content-type".into(), b"text/plain; charset=utf-8".into())];
        let response = OutgoingResponse::new(Fields::from_list(&headers).expect("valid headers"));
        let body = response.body().expect("the body is taken once");
        ResponseOutparam::set(out, Ok(response));

        let mut stream = body.write().expect("the stream is taken once");
        writeln!(stream, "{greeting}").expect("the host reads the body");
        drop(stream);
        OutgoingBody::finish(body, None).expect("no length was declared");
    }
}
