//! HTTP by hand, for clients that a library would not be: ones that do not wait, read or finish.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;

use super::PATIENCE;

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub const DATA: u8 = 0x0;
pub const HEADERS: u8 = 0x1;
pub const SETTINGS: u8 = 0x4;
pub const RESET: u8 = 0x3;
pub const GOAWAY: u8 = 0x7;
const CONTINUATION: u8 = 0x9;
pub const END_STREAM: u8 = 0x1;
pub const END_HEADERS: u8 = 0x4;
const FRAME_BYTES_MAX: usize = 16 << 10;

pub fn connect(address: &str) -> TcpStream {
    let socket = TcpStream::connect(address).unwrap();
    socket.set_nodelay(true).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

/// With packets of a real network's size, and a window of a few.
pub fn connect_narrowly(address: &str) -> TcpStream {
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    socket.set_tcp_mss(1460).and(socket.set_recv_buffer_size(4 << 10)).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.connect(&address.parse::<std::net::SocketAddr>().unwrap().into()).unwrap();
    socket.into()
}

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

pub fn opening() -> Vec<u8> {
    [PREFACE, &frame(SETTINGS, 0, 0, &[])].concat()
}

/// The frames of a POST's head.
pub fn head(stream: u32, host: &str, path: &str, more: &[(&str, &str)], flags: u8) -> Vec<u8> {
    head_of(("POST", path), stream, host, more, flags)
}

pub fn get(stream: u32, host: &str, path: &str) -> Vec<u8> {
    head_of(("GET", path), stream, host, &[], END_STREAM)
}

fn head_of(
    (method, path): (&str, &str),
    stream: u32,
    host: &str,
    more: &[(&str, &str)],
    flags: u8,
) -> Vec<u8> {
    let first = [(":method", method), (":scheme", "http"), (":authority", host), (":path", path)];
    let field = |(name, value): &(&str, &str)| [vec![0], literal(name), literal(value)].concat();
    let block: Vec<u8> = first.iter().chain(more).flat_map(field).collect();
    let last = block.len().div_ceil(FRAME_BYTES_MAX) - 1;
    let piece = |(index, piece)| {
        let (kind, flags) = if index == 0 { (HEADERS, flags) } else { (CONTINUATION, 0) };
        frame(kind, flags | if index == last { END_HEADERS } else { 0 }, stream, piece)
    };
    block.chunks(FRAME_BYTES_MAX).enumerate().map(piece).collect::<Vec<_>>().concat()
}

/// As HPACK writes a string.
fn literal(text: &str) -> Vec<u8> {
    let mut length = vec![text.len().min(127) as u8];
    if let Some(mut rest) = text.len().checked_sub(127) {
        while rest >= 128 {
            length.push(rest as u8 | 128);
            rest >>= 7;
        }
        length.push(rest as u8);
    }
    [&length, text.as_bytes()].concat()
}

/// Its kind, flags, stream and payload.
pub fn read_frame(socket: &mut impl Read) -> (u8, u8, u32, Vec<u8>) {
    let mut header = [0; 9];
    socket.read_exact(&mut header).unwrap();
    let [high, middle, low, kind, flags, stream @ ..] = header;
    let mut payload = vec![0; u32::from_be_bytes([0, high, middle, low]) as usize];
    socket.read_exact(&mut payload).unwrap();
    (kind, flags, u32::from_be_bytes(stream), payload)
}

/// The bodies of the next `count` HTTP/2 answers, in the order of their streams.
pub fn bodies_of_http2(socket: &mut impl Read, count: usize) -> Vec<String> {
    let (mut bodies, mut ended) = (BTreeMap::<u32, String>::new(), 0);
    while ended < count {
        let (kind, flags, stream, payload) = read_frame(socket);
        let text = String::from_utf8_lossy(&payload);
        assert!(kind != GOAWAY && kind != RESET, "the node gave up: {text}");
        if kind == DATA {
            *bodies.entry(stream).or_default() += &text;
            ended += usize::from(flags & END_STREAM);
        }
    }
    bodies.into_values().collect()
}

pub fn body_of_http1(socket: &mut impl Read) -> String {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        let mut byte = [0];
        socket.read_exact(&mut byte).unwrap();
        head.push(byte[0].into());
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
    let mut body = vec![0; length.parse().unwrap()];
    socket.read_exact(&mut body).unwrap();
    String::from_utf8(body).unwrap()
}

pub fn send(socket: &mut impl Write, bytes: &[u8]) {
    socket.write_all(bytes).and_then(|()| socket.flush()).unwrap();
}
