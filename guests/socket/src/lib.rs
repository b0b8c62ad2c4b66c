//! Speaks WebSocket-over-HTTP and GRIP by hand.
//!
//! A WebSocket at `/ws/A,B` has those channels, and so has a stream at `/events/A,B`. Each message is
//! echoed, unless it is one of the commands in [`answer`]. Other paths show the request's headers.

use std::io::Read;

use wasip2::http::outgoing_handler;
use wasip2::http::types::{
    Fields, IncomingRequest, Method, OutgoingBody, OutgoingRequest, OutgoingResponse,
    ResponseOutparam, Scheme,
};

const EVENTS: &str = "application/websocket-events";

#[derive(Default)]
struct Response {
    status: Option<u16>,
    headers: Vec<(String, Vec<u8>)>,
    body: Vec<u8>,
}

impl Response {
    fn header(&mut self, name: &str, value: &str) {
        self.headers.push((name.into(), value.into()));
    }

    fn event(&mut self, kind: &str, prefix: &str, content: &[u8]) {
        let line = format!("{kind} {:x}\r\n{prefix}", prefix.len() + content.len());
        self.body.extend([line.as_bytes(), content, b"\r\n"].concat());
    }

    fn send(&mut self, text: &str) {
        self.event("TEXT", "m:", text.as_bytes());
    }

    fn control(&mut self, kind: &str, channel: &str) {
        self.event(
            "TEXT",
            "c:",
            format!(r#"{{"type":"{kind}","channel":"{channel}"}}"#).as_bytes(),
        );
    }
}

fn answer(text: &str, request: &IncomingRequest, response: &mut Response) {
    let (command, argument) = text.split_once(' ').unwrap_or((text, ""));
    match command {
        "!subscribe" | "!unsubscribe" => {
            response.control(&command[1..], argument);
            response.send("done");
        }
        "!publish" => {
            let (channel, message) = argument.split_once(' ').unwrap();
            response.send(&post(&format!("/channels/{channel}"), message));
        }
        "!post" => {
            let (path, body) = argument.split_once(' ').unwrap();
            response.send(&post(path, body));
        }
        "!attach" => response.header("set-meta-user", argument),
        "!header" => response.send(&header(request, argument)),
        "!variable" => response.send(&std::env::var(argument).unwrap()),
        "!close" => response.event("CLOSE", "", &argument.parse::<u16>().unwrap().to_be_bytes()),
        "!raw" => response.body.extend(argument.as_bytes()),
        "!trap" => panic!("it was told to"),
        _ => response.send(text),
    }
}

fn converse(request: &IncomingRequest, channels: &str, response: &mut Response) {
    response.header("content-type", EVENTS);
    let body = request.consume().unwrap();
    let mut events = Vec::new();
    body.stream().unwrap().read_to_end(&mut events).unwrap();
    let mut rest = &events[..];
    while let Some(end) = rest.iter().position(|byte| *byte == b'\r') {
        let line = str::from_utf8(&rest[..end]).unwrap();
        let (kind, length) = line.split_once(' ').map_or((line, None), |it| (it.0, Some(it.1)));
        let length = length.map(|it| usize::from_str_radix(it, 16).unwrap());
        let content = &rest[end + 2..][..length.unwrap_or(0)];
        rest = &rest[end + 2 + length.map_or(0, |it| it + 2)..];
        match kind {
            "OPEN" => {
                response.header("sec-websocket-extensions", "grip");
                response.body.extend(b"OPEN\r\n");
                let named = channels.split(',').filter(|it| !it.is_empty());
                named.for_each(|channel| response.control("subscribe", channel));
            }
            "TEXT" => answer(str::from_utf8(content).unwrap(), request, response),
            "BINARY" => response.event(kind, "m:", content),
            "CLOSE" | "DISCONNECT" if !header(request, "meta-user").is_empty() => {
                let code = content.first_chunk().map_or(0, |it| u16::from_be_bytes(*it));
                println!("{} left: {kind} {code}", header(request, "meta-user"));
            }
            _ => {}
        }
    }
}

/// Returns the status and the body of the answer.
fn post(path: &str, body: &str) -> String {
    let request = OutgoingRequest::new(Fields::new());
    request.set_method(&Method::Post).unwrap();
    request.set_scheme(Some(&Scheme::Http)).unwrap();
    request.set_authority(Some("channels.self.torpor.internal")).unwrap();
    request.set_path_with_query(Some(path)).unwrap();
    let outgoing = request.body().unwrap();
    let pending = outgoing_handler::handle(request, None).unwrap();
    write(outgoing, body.as_bytes());
    pending.subscribe().block();
    let answer = pending.get().unwrap().unwrap().unwrap();
    let incoming = answer.consume().unwrap();
    let text = std::io::read_to_string(incoming.stream().unwrap()).unwrap();
    format!("{} {}", answer.status(), text.trim())
}

fn write(body: OutgoingBody, bytes: &[u8]) {
    let stream = body.write().unwrap();
    bytes.chunks(4096).for_each(|piece| stream.blocking_write_and_flush(piece).unwrap());
    drop(stream);
    OutgoingBody::finish(body, None).unwrap();
}

fn header(request: &IncomingRequest, name: &str) -> String {
    String::from_utf8(request.headers().get(name).concat()).unwrap()
}

struct Socket;
wasip2::http::proxy::export!(Socket);

impl wasip2::exports::http::incoming_handler::Guest for Socket {
    fn handle(request: IncomingRequest, out: ResponseOutparam) {
        let (path, mut response) = (request.path_with_query().unwrap(), Response::default());
        match path[1..].split_once('/').unwrap_or_default() {
            ("ws", channels) if header(&request, "content-type") == EVENTS => {
                converse(&request, channels, &mut response)
            }
            ("events", channels) => {
                response.header("content-type", "text/event-stream");
                response.header("grip-hold", "stream");
                response.header("grip-channel", channels);
                response.body = b": held\n\n".into();
            }
            ("private", _) => response.status = Some(401),
            _ => {
                let line = |(name, value): (String, Vec<u8>)| {
                    [name.as_bytes(), b": ", &value, b"\n"].concat()
                };
                response.body = request.headers().entries().into_iter().flat_map(line).collect();
            }
        }
        let head = OutgoingResponse::new(Fields::from_list(&response.headers).unwrap());
        head.set_status_code(response.status.unwrap_or(200)).unwrap();
        let body = head.body().unwrap();
        ResponseOutparam::set(out, Ok(head));
        write(body, &response.body);
    }
}
