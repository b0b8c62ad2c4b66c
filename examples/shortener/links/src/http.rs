//! Whole requests and responses as text, over `wasi:http` 0.2.

use std::error::Error;
use std::io::{Read, Write};

use wasip2::http::outgoing_handler;
use wasip2::http::types::{
    Fields, IncomingRequest, Method, OutgoingBody, OutgoingRequest, OutgoingResponse,
    ResponseOutparam, Scheme,
};

pub struct Request {
    pub path: String,
    pub body: String,
    headers: Vec<(String, Vec<u8>)>,
}

impl Request {
    fn read(request: &IncomingRequest) -> Request {
        let (body, mut bytes) = (request.consume().expect("it is taken once"), Vec::new());
        let mut stream = body.stream().expect("it is taken once");
        stream.read_to_end(&mut bytes).expect("the host has the whole body");
        Request {
            path: request.path_with_query().unwrap_or("/".into()),
            body: String::from_utf8_lossy(&bytes).into(),
            headers: request.headers().entries(),
        }
    }

    pub fn header(&self, name: &str) -> Option<&str> {
        str::from_utf8(&self.headers.iter().find(|header| header.0 == name)?.1).ok()
    }
}

struct Links;
wasip2::http::proxy::export!(Links);

impl wasip2::exports::http::incoming_handler::Guest for Links {
    fn handle(request: IncomingRequest, out: ResponseOutparam) {
        let (status, text) = crate::answer(&Request::read(&request)).unwrap_or_else(|error| {
            eprintln!("{error}");
            (503, "the links cannot be reached just now".into())
        });
        let response = OutgoingResponse::new(Fields::new());
        response.set_status_code(status).expect("it is a status");
        let body = response.body().expect("it is taken once");
        ResponseOutparam::set(out, Ok(response));
        write(body, &text).expect("the host reads the body");
    }
}

/// Returns the status of the response.
pub fn post_json(url: &str, token: &str, json: &str) -> Result<u16, Box<dyn Error>> {
    let bad_url = |()| format!("{url} is not a URL");
    let (scheme, rest) = url.split_once("://").ok_or(()).map_err(bad_url)?;
    let (authority, path) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
    let request = OutgoingRequest::new(Fields::from_list(&[
        ("authorization".into(), format!("Bearer {token}").into()),
        ("content-type".into(), "application/json".into()),
    ])?);
    let scheme = if scheme == "http" { Scheme::Http } else { Scheme::Https };
    (request.set_method(&Method::Post))
        .and(request.set_scheme(Some(&scheme)))
        .and(request.set_authority(Some(authority)))
        .and(request.set_path_with_query(Some(path)))
        .map_err(bad_url)?;
    let body = request.body().expect("it is taken once");
    let response = outgoing_handler::handle(request, None)?;
    write(body, json)?;
    response.subscribe().block();
    Ok(response.get().expect("it is ready").expect("it is taken once")?.status())
}

fn write(body: OutgoingBody, text: &str) -> Result<(), Box<dyn Error>> {
    body.write().expect("it is taken once").write_all(text.as_bytes())?;
    Ok(OutgoingBody::finish(body, None)?)
}
