//! The test guest. The first segment of the path picks a behaviour, and the second is its number.

use std::hint::black_box;
use std::io::{Read, Write};
use std::sync::atomic::{AtomicU32, Ordering};

use wasip2::clocks::{monotonic_clock, wall_clock};
use wasip2::http::outgoing_handler;
use wasip2::http::types::{
    ErrorCode, Fields, IncomingRequest, Method, OutgoingBody, OutgoingRequest, OutgoingResponse,
    ResponseOutparam, Scheme,
};

type Headers = Vec<(String, Vec<u8>)>;

static CALLS: AtomicU32 = AtomicU32::new(0);

struct Probe;
wasip2::http::proxy::export!(Probe);

impl wasip2::exports::http::incoming_handler::Guest for Probe {
    fn handle(request: IncomingRequest, out: ResponseOutparam) {
        let target = request.path_with_query().unwrap_or_default();
        let mut segments = target.split(['/', '?']).skip(1);
        let behaviour = segments.next().unwrap_or_default();
        let number: usize = segments.next().and_then(|text| text.parse().ok()).unwrap_or(0);
        match behaviour {
            "echo" => answer(out, echo(&request)),
            "env" => answer(out, environment()),
            "counter" => answer(out, (CALLS.fetch_add(1, Ordering::Relaxed) + 1).to_string()),
            "nonce" => answer(out, format!("{:016x}", wasip2::random::random::get_random_u64())),
            "clock" => answer(out, clocks()),
            "bytes" => answer(out, vec![b'x'; number]),
            "status" => respond(out, number as u16, Vec::new(), b""),
            "headers" => respond(out, 200, parse_headers(&read_body(&request)), b""),
            "big-header" => respond(out, 200, vec![("x-big".into(), vec![b'x'; number])], b""),
            "short-body" => respond(out, 200, vec![("content-length".into(), b"9".into())], b"abc"),
            "outbound" => answer(out, verdict(outbound(number))),
            "socket" => answer(out, verdict(socket(number as u16))),
            "file" => answer(out, verdict(std::fs::read_dir("/").map(drop))),
            "sleep" => {
                monotonic_clock::subscribe_duration(number as u64 * 1_000_000).block();
                answer(out, "slept");
            }
            "log" => {
                let line = "x".repeat(number);
                println!("{line}");
                eprintln!("{line}");
                answer(out, "logged");
            }
            "trap" => std::process::abort(),
            "trap-mid-body" => {
                let _unfinished = begin(out, 200, Vec::new(), b"the first half");
                std::process::abort();
            }
            "no-response" => {}
            "exit" => std::process::exit(0),
            "error-code" => ResponseOutparam::set(out, Err(ErrorCode::ConfigurationError)),
            "spin" => forever(|| ()),
            "hog" => forever(|| vec![1_u8; 1 << 20]),
            "handles" => forever(Fields::new),
            _ => respond(out, 404, Vec::new(), b"no such behaviour"),
        }
    }
}

fn forever<T>(leak: impl Fn() -> T) {
    loop {
        std::mem::forget(black_box(leak()));
    }
}

fn answer(out: ResponseOutparam, body: impl AsRef<[u8]>) {
    respond(out, 200, Vec::new(), body.as_ref());
}

fn respond(out: ResponseOutparam, status: u16, headers: Headers, bytes: &[u8]) {
    // A wrong length is for the host to notice, so the guest carries on.
    let _ = OutgoingBody::finish(begin(out, status, headers, bytes), None);
}

fn begin(out: ResponseOutparam, status: u16, headers: Headers, bytes: &[u8]) -> OutgoingBody {
    let fields = Fields::new();
    for (name, value) in headers {
        // A forbidden header is left out, which the caller can see.
        let _ = fields.append(&name, &value);
    }
    let response = OutgoingResponse::new(fields);
    response.set_status_code(status).unwrap();
    let body = response.body().unwrap();
    ResponseOutparam::set(out, Ok(response));
    body.write().unwrap().write_all(bytes).unwrap();
    body
}

fn read_body(request: &IncomingRequest) -> Vec<u8> {
    let mut bytes = Vec::new();
    let body = request.consume().unwrap();
    body.stream().unwrap().read_to_end(&mut bytes).unwrap();
    bytes
}

fn parse_headers(lines: &[u8]) -> Headers {
    let lines = std::str::from_utf8(lines).unwrap().lines();
    lines.filter_map(|line| line.split_once(": ")).map(|(k, v)| (k.into(), v.into())).collect()
}

fn echo(request: &IncomingRequest) -> Vec<u8> {
    let method = match request.method() {
        Method::Other(name) => name,
        known => format!("{known:?}").trim_start_matches("Method::").to_ascii_uppercase(),
    };
    let scheme = if matches!(request.scheme(), Some(Scheme::Http)) { "http" } else { "other" };
    let authority = request.authority().unwrap_or_default();
    let target = request.path_with_query().unwrap_or_default();
    let mut text = format!("{method} {scheme}://{authority}{target}\n").into_bytes();
    for (name, value) in request.headers().entries() {
        text.extend([name.as_bytes(), b": ", &value, b"\n"].concat());
    }
    text.push(b'\n');
    text.extend(read_body(request));
    text
}

fn environment() -> String {
    std::env::vars().map(|(key, value)| format!("{key}={value}\n")).collect()
}

fn clocks() -> String {
    let wall = wall_clock::now();
    format!("{}{:09} {}", wall.seconds, wall.nanoseconds, monotonic_clock::now())
}

fn outbound(port: usize) -> Result<(), ErrorCode> {
    let request = OutgoingRequest::new(Fields::new());
    request.set_scheme(Some(&Scheme::Http)).unwrap();
    request.set_authority(Some(&format!("127.0.0.1:{port}"))).unwrap();
    request.set_path_with_query(Some("/")).unwrap();
    let response = outgoing_handler::handle(request, None)?;
    response.subscribe().block();
    response.get().unwrap().unwrap().map(drop)
}

fn socket(port: u16) -> std::io::Result<()> {
    std::net::TcpStream::connect(std::net::SocketAddr::from(([127, 0, 0, 1], port))).map(drop)
}

fn verdict(attempt: Result<(), impl std::fmt::Display>) -> String {
    attempt.map_or_else(|error| format!("denied: {error}"), |()| "allowed".into())
}
