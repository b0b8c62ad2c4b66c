//! Connections that a proxy or a balancer shares between its clients, and keeps.

use super::*;
use crate::edge::frames::{
    CONTINUATION, DATA, END_HEADERS, END_STREAM, GOAWAY, HEADERS, Header, PADDED, PREFACE, RESET,
    SETTINGS, WINDOW_UPDATE,
};
use crate::edge::hpack::encode_plain;

pub(super) const CANCEL: [u8; 4] = [0, 0, 0, 8];
pub(super) const POST: [(&[u8], &[u8]); 3] =
    [(b":method", b"POST"), (b":scheme", b"http"), (b":path", b"/a")];

#[derive(Debug, PartialEq)]
pub(super) enum End {
    Body(String),
    /// An answer that is only a head.
    Bare,
    Reset,
    GoAway,
}

pub(super) fn got(bytes: usize) -> End {
    End::Body(format!("got {bytes}"))
}

pub(super) fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&Header::new(kind, flags, stream, payload.len()).0, payload].concat()
}

pub(super) fn block(fields: &[(&[u8], &[u8])]) -> Vec<u8> {
    let mut block = Vec::new();
    fields.iter().for_each(|(name, value)| encode_plain(name, value, &mut block));
    block
}

fn head(stream: u32, flags: u8, block: &[u8], frame_bytes: usize) -> Vec<u8> {
    let mut parts = block.chunks(frame_bytes);
    let mut frames = frame(HEADERS, flags, stream, parts.next().unwrap());
    frames.extend(parts.flat_map(|part| frame(CONTINUATION, 0, stream, part)));
    [frames, frame(CONTINUATION, END_HEADERS, stream, &[])].concat()
}

/// Its stream 1 is a bystander's upload, which stays open until the end.
pub(super) struct Proxy {
    socket: TcpStream,
    stream: u32,
}

impl Proxy {
    async fn start() -> Proxy {
        Proxy::to(start(8, &Budget::new(MIB)).await).await
    }

    pub(super) async fn to(address: SocketAddr) -> Proxy {
        let mut proxy = Proxy { socket: TcpStream::connect(address).await.unwrap(), stream: 1 };
        proxy.socket.set_nodelay(true).unwrap();
        let bystander = frame(HEADERS, END_HEADERS, 1, &block(&POST));
        proxy.send(&[PREFACE, &frame(SETTINGS, 0, 0, &[]), &bystander].concat()).await;
        proxy
    }

    pub(super) async fn send(&mut self, bytes: &[u8]) {
        self.socket.write_all(bytes).await.unwrap();
    }

    pub(super) fn next_stream(&mut self) -> u32 {
        self.stream += 2;
        self.stream
    }

    pub(super) async fn ask(&mut self, block: &[u8]) -> End {
        let stream = self.next_stream();
        let body = frame(DATA, END_STREAM, stream, b"x");
        self.send(&[head(stream, 0, block, 16 << 10), body].concat()).await;
        self.end_of(stream).await
    }

    pub(super) async fn next_frame(&mut self) -> (Header, Vec<u8>) {
        let read = async {
            let mut header = Header::default();
            self.socket.read_exact(&mut header.0).await.unwrap();
            let mut payload = vec![0; header.length()];
            self.socket.read_exact(&mut payload).await.unwrap();
            (header, payload)
        };
        tokio::time::timeout(WAIT_MAX, read).await.unwrap()
    }

    pub(super) async fn end_of(&mut self, stream: u32) -> End {
        loop {
            let (header, payload) = self.next_frame().await;
            return match header.kind() {
                GOAWAY => End::GoAway,
                _ if header.stream() != stream => continue,
                RESET => End::Reset,
                DATA => End::Body(String::from_utf8(payload).unwrap()),
                HEADERS if header.has(END_STREAM) => End::Bare,
                _ => continue,
            };
        }
    }

    pub(super) async fn finish(mut self) {
        self.send(&frame(DATA, END_STREAM, 1, b"abc")).await;
        assert_eq!(self.end_of(1).await, got(3));
    }
}

#[tokio::test]
async fn any_byte_in_any_field_fails_at_most_its_own_request() {
    let mut proxy = Proxy::start().await;
    for byte in 0..=u8::MAX {
        let (odd, [method, scheme, path]) = (&[b'a', byte, b'a'][..], POST);
        let is_value = http::HeaderValue::from_bytes(odd).is_ok();
        let is_name = http::HeaderName::from_bytes(odd).is_ok() && !byte.is_ascii_uppercase();
        for (field, is_legal) in [((&b"x"[..], odd), is_value), ((odd, b"x"), is_name)] {
            let end = proxy.ask(&block(&[method, scheme, path, field])).await;
            assert_eq!(end, if is_legal { got(1) } else { End::Reset }, "{field:?}");
        }
        for fields in [
            [(&b":method"[..], odd), scheme, path].as_slice(),
            &[method, (b":scheme", odd), path],
            &[method, scheme, (b":path", &[b"/a?", odd].concat())],
            &[method, scheme, path, (b":authority", odd)],
            &[method, scheme, path, (&[b':', byte], b"x")],
        ] {
            assert_ne!(proxy.ask(&block(fields)).await, End::GoAway, "{fields:?}");
        }
    }
    proxy.finish().await;
}

#[tokio::test]
async fn a_malformed_head_of_several_frames_fails_only_itself() {
    let (mut proxy, long) = (Proxy::start().await, vec![b'a'; 66_000]);
    let forbidden =
        ["connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade"];
    let others = ["te", ":path", ":status", ":protocol", ""];
    for name in forbidden.iter().chain(&others).map(|name| name.as_bytes()).chain([&long[..]]) {
        let fields = [block(&POST), block(&[(name, b"/"), (b"long", &long[..20_000])])].concat();
        assert_eq!(proxy.ask(&fields).await, End::Reset, "{:.20}", name.escape_ascii().to_string());
    }
    let late = [block(&[(b"x", b"")]), block(&POST), block(&[(b"long", &long[..20_000])])];
    assert_eq!(proxy.ask(&late.concat()).await, End::Reset);
    proxy.finish().await;
}

#[tokio::test]
async fn a_faulty_field_in_the_table_fails_only_the_requests_that_use_it() {
    let mut proxy = Proxy::start().await;
    let with = |more: &[u8]| [&block(&POST), more].concat();
    assert_eq!(proxy.ask(&with(b"\x40\x01x\x01\x01\x40\x01y\x01y")).await, End::Reset);
    assert_eq!(proxy.ask(&with(b"\xbe")).await, got(1));
    assert_eq!(proxy.ask(&with(b"\xbf")).await, End::Reset);
    // Only its name.
    assert_eq!(proxy.ask(&with(b"\x7f\x00\x01x")).await, got(1));
    proxy.finish().await;
}

#[tokio::test]
async fn a_head_that_is_too_large_fails_only_itself() {
    let mut proxy = Proxy::start().await;
    let with = |more: &[u8]| [&block(&POST), more].concat();
    for bytes in [100_000, 380_000] {
        assert_eq!(proxy.ask(&with(&block(&[(b"x", &vec![b'x'; bytes])]))).await, End::Bare);
    }
    let mut repeated = block(&[(b"x", &[b'x'; 4000])]);
    repeated[0] = 0x40;
    repeated.extend([0xbe; 10_000]);
    assert_eq!(proxy.ask(&with(&repeated)).await, End::Bare);
    assert_eq!(proxy.ask(&with(b"\xbe")).await, got(1));
    proxy.finish().await;
}

#[tokio::test]
async fn a_head_that_is_too_long_to_hold_fails_only_itself_and_keeps_the_table_right() {
    let mut proxy = Proxy::start().await;
    let with = |parts: &[&[u8]]| [block(&POST), parts.concat()].concat();
    let (long, good, bad) = (vec![b'x'; MIB], b"\x40\x01y\x01y", b"\x40\x01x\x01\x01");
    let many = block(&[(b"x", &long[..1000])]).repeat(1000);
    // As Huffman's code, each zero byte holds the digit 0 more than once.
    let mut coded = block(&[(b"x", &vec![0; 5 * MIB])]);
    coded[3] |= 0x80;
    for fields in [block(&[(b"x", &long)]), block(&[(&long, &long)]), many, coded] {
        assert_eq!(proxy.ask(&with(&[bad, &fields, good])).await, End::Bare);
        assert_eq!(proxy.ask(&with(&[b"\xbe"])).await, got(1));
        assert_eq!(proxy.ask(&with(&[b"\xbf"])).await, End::Reset);
    }
    // A field that is larger than the table empties it.
    let mut joining = block(&[(b"x", &long)]);
    joining[0] = 0x40;
    assert_eq!(proxy.ask(&with(&[&joining, good])).await, End::Bare);
    assert_eq!(proxy.ask(&with(&[b"\xbe"])).await, got(1));
    assert_eq!(proxy.ask(&with(&[b"\xbf"])).await, End::GoAway);
}

#[tokio::test]
async fn trailers_of_a_stream_that_was_reset_long_ago_end_no_connection() {
    let mut proxy = Proxy::start().await;
    let quoted = block(&[POST[0], POST[1], (b":path", b"/a?ids=[\"a\"]")]);
    let late = proxy.next_stream();
    proxy.send(&frame(HEADERS, END_HEADERS, late, &quoted)).await;
    for _ in 0..300 {
        assert_eq!(proxy.ask(&quoted).await, End::Reset);
    }
    // Hyper forgets them by the machine's clock, which a test cannot move.
    tokio::time::sleep(Duration::from_millis(5500)).await;
    assert_eq!(proxy.ask(&block(&POST)).await, got(1));
    proxy.send(&frame(HEADERS, END_HEADERS | END_STREAM, late, &block(&[(b"x", b"1")]))).await;
    proxy.finish().await;
}

#[tokio::test]
async fn faulty_trailers_fail_only_their_request() {
    let mut proxy = Proxy::start().await;
    for (value, expected) in [(b"\x01", End::Reset), (b"1", got(0))] {
        let stream = proxy.next_stream();
        proxy.send(&frame(HEADERS, END_HEADERS, stream, &block(&POST))).await;
        proxy.send(&head(stream, END_STREAM, &block(&[(b"x", value)]), 3)).await;
        assert_eq!(proxy.end_of(stream).await, expected);
    }
    proxy.finish().await;
}

#[tokio::test]
async fn a_frame_that_its_stream_may_not_have_fails_only_that_stream() {
    let mut proxy = Proxy::start().await;
    let trailers = |stream, name: &[u8], bytes| {
        head(stream, END_STREAM, &block(&[(name, &vec![b'/'; bytes])]), 16 << 10)
    };
    let late = |stream| frame(DATA, END_STREAM, stream, b"late");
    let faults: [&dyn Fn(u32) -> Vec<u8>; 6] = [
        &|stream| [trailers(stream, b"x", 1), late(stream)].concat(),
        &|stream| [late(stream), late(stream), late(stream)].concat(),
        &|stream| [frame(WINDOW_UPDATE, 0, stream, &[0; 4]), late(stream)].concat(),
        &|stream| trailers(stream, b":path", 1),
        &|stream| trailers(stream, b"x", 100_000),
        &|stream| [frame(RESET, 0, stream, &CANCEL), late(stream)].concat(),
    ];
    for (number, fault) in faults.iter().enumerate() {
        for bytes in [4, 1000] {
            let stream = proxy.next_stream();
            let (head, body) = (block(&POST), frame(DATA, 0, stream, &vec![0; bytes]));
            proxy
                .send(&[frame(HEADERS, END_HEADERS, stream, &head), body, fault(stream)].concat())
                .await;
            // No reset answers the client's own.
            if number < 5 {
                assert_eq!(proxy.end_of(stream).await, End::Reset, "{number} after {bytes}");
            }
            assert_eq!(proxy.ask(&head).await, got(1), "{number} after {bytes}");
        }
    }
    proxy.finish().await;
}

#[tokio::test]
async fn odd_requests_do_not_add_up_over_a_connections_life() {
    let mut proxy = Proxy::start().await;
    for _ in 0..3000 {
        let quoted = [POST[0], POST[1], (b":path", b"/a?ids=[\"a\"]")];
        assert_eq!(proxy.ask(&block(&quoted)).await, End::Reset);
    }
    let stream = proxy.next_stream();
    proxy.send(&frame(HEADERS, END_HEADERS, stream, &block(&POST))).await;
    proxy.send(&frame(DATA, 0, stream, &[]).repeat(3000)).await;
    proxy.send(&frame(DATA, END_STREAM, stream, &[])).await;
    assert_eq!(proxy.end_of(stream).await, got(0));
    proxy.finish().await;
}

#[tokio::test]
async fn small_frames_of_faulty_requests_do_not_add_up_either() {
    let quoted = block(&[POST[0], POST[1], (b":path", b"/a?ids=[\"a\"]")]);
    let too_long = [block(&POST), block(&[(b"content-length", b"0")])].concat();
    let trailers = block(&[(b"x", b"1")]);
    let ends: [&dyn Fn(u32) -> Vec<u8>; 4] = [
        &|stream| frame(DATA, END_STREAM, stream, &[]),
        &|stream| frame(HEADERS, END_HEADERS | END_STREAM, stream, &trailers),
        &|stream| frame(RESET, 0, stream, &CANCEL),
        // A proxy that has seen the reset sends nothing more.
        &|_| Vec::new(),
    ];
    let many = [(&quoted, 2500, 1), (&quoted, 1, 5000), (&too_long, 1, 5000)];
    for ((fields, requests, frames), end) in many.iter().flat_map(|it| ends.map(|end| (it, end))) {
        let mut proxy = Proxy::start().await;
        for _ in 0..*requests {
            let stream = proxy.next_stream();
            let body = frame(DATA, 0, stream, b"x").repeat(*frames);
            let head = frame(HEADERS, END_HEADERS, stream, fields);
            proxy.send(&[head, body, end(stream)].concat()).await;
            assert_eq!(proxy.ask(&block(&POST)).await, got(1));
        }
        proxy.finish().await;
    }
}

#[tokio::test]
async fn small_frames_of_many_uploads_all_arrive() {
    let (mut proxy, trailers) =
        (Proxy::to(start(8, &Budget::new(64 * MIB)).await).await, block(&[(b"x", b"1")]));
    let streams = Vec::from_iter((0..400).map(|_| proxy.next_stream()));
    for &stream in &streams {
        let head = frame(HEADERS, END_HEADERS, stream, &block(&POST));
        proxy.send(&[head, frame(DATA, 0, stream, &[0; 100]).repeat(4)].concat()).await;
    }
    for (&stream, kind) in streams.iter().zip((0..4).cycle()) {
        let (end, bytes) = match kind {
            0 => (frame(DATA, END_STREAM, stream, &[]), 400),
            1 => (frame(HEADERS, END_HEADERS | END_STREAM, stream, &trailers), 400),
            2 => (frame(DATA, END_STREAM | 0x8, stream, b"\x01x\0"), 401),
            _ => (frame(DATA, END_STREAM, stream, &[0; 16 << 10]), 400 + (16 << 10)),
        };
        proxy.send(&end).await;
        assert_eq!(proxy.end_of(stream).await, got(bytes));
    }
    proxy.finish().await;
}

#[tokio::test]
async fn a_small_frame_arrives_though_no_read_ends_between_two_frames() {
    let mut proxy = Proxy::start().await;
    let (small, large) = (proxy.next_stream(), proxy.next_stream());
    // Hyper resets the stream as soon as it gets the frame.
    let too_long = [block(&POST), block(&[(b"content-length", b"1")])].concat();
    let data = frame(DATA, 0, large, &[0; 1000]);
    let (start, rest) = data.split_at(500);
    let first = frame(HEADERS, END_HEADERS, small, &too_long);
    let second = frame(HEADERS, END_HEADERS, large, &block(&POST));
    proxy.send(&[&first, &second, &frame(DATA, 0, small, b"xx"), start].concat()).await;
    for _ in 0..100 {
        tokio::time::sleep(Duration::from_millis(1)).await;
        proxy.send(&[rest, start].concat()).await;
    }
    assert_eq!(proxy.end_of(small).await, End::Reset);
}

#[tokio::test]
async fn a_head_may_have_padding_and_a_priority_and_come_byte_by_byte() {
    let mut proxy = Proxy::start().await;
    let (stream, fields) = (proxy.next_stream(), block(&POST));
    let first = [&[2, 0, 0, 0, 0, 16], &fields[..9], &[0, 0]].concat();
    let last = frame(CONTINUATION, END_HEADERS, stream, &fields[9..]);
    for byte in [frame(HEADERS, 0x8 | 0x20 | END_STREAM, stream, &first), last].concat() {
        proxy.send(&[byte]).await;
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(proxy.end_of(stream).await, got(0));
    proxy.finish().await;
}

fn padded(flags: u8, stream: u32, data: &[u8]) -> Vec<u8> {
    frame(DATA, flags | PADDED, stream, &[&[u8::MAX], data, &[0; u8::MAX as usize]].concat())
}

#[tokio::test]
async fn padded_frames_end_no_connection_and_their_padding_is_refunded() {
    const FRAMES: usize = 200;
    let mut proxy = Proxy::start().await;
    let malformed = [block(&POST), block(&[(b"connection", b"")])].concat();
    for (fields, data) in [(block(&POST), ""), (block(&POST), "x"), (malformed, "x")] {
        let stream = proxy.next_stream();
        proxy.send(&frame(HEADERS, END_HEADERS, stream, &fields)).await;
        // Each round nearly fills the protocol's default window.
        for _ in 0..30 {
            proxy.send(&padded(0, stream, data.as_bytes()).repeat(FRAMES)).await;
            let mut refunds = [0, 0];
            while refunds != [FRAMES * 256; 2] {
                let (header, payload) = proxy.next_frame().await;
                assert_ne!(header.kind(), GOAWAY);
                if header.kind() == WINDOW_UPDATE && payload == 256_u32.to_be_bytes() {
                    refunds[usize::from(header.stream() == stream)] += 256;
                }
            }
        }
        for byte in padded(END_STREAM, stream, b"abc") {
            proxy.send(&[byte]).await;
        }
        if fields == block(&POST) {
            assert_eq!(proxy.end_of(stream).await, got(30 * FRAMES * data.len() + 3));
        }
    }
    proxy.finish().await;
}

#[tokio::test]
async fn a_fault_of_the_framing_or_of_the_compression_ends_the_connection() {
    let open = frame(HEADERS, 0, 3, &block(&POST));
    for bytes in [
        frame(HEADERS, END_HEADERS, 3, b"\xbe"),
        frame(DATA, PADDED, 1, b"\x02x"),
        frame(DATA, PADDED, 1, b""),
        frame(HEADERS, END_HEADERS | 0x8, 3, b"\x02\x82"),
        frame(HEADERS, END_HEADERS | 0x20, 3, b"\x82"),
        frame(HEADERS, END_HEADERS, 3, &[0x82; (16 << 10) + 1]),
        frame(HEADERS, END_HEADERS, 0, &block(&POST)),
        frame(CONTINUATION, END_HEADERS, 3, &block(&POST)),
        [open.clone(), frame(CONTINUATION, END_HEADERS, 5, &[])].concat(),
        [open.clone(), frame(DATA, 0, 3, &[])].concat(),
        [open.clone(), frame(CONTINUATION, 0, 3, &[]).repeat(50_000)].concat(),
    ] {
        let mut proxy = Proxy::start().await;
        proxy.send(&bytes).await;
        assert_eq!(proxy.end_of(3).await, End::GoAway, "{:?}", &bytes[..9]);
    }
}

/// A frame for a stream that is over gets a reset, which hyper remembers for a while.
fn provoke_resets(streams: std::ops::Range<u32>) -> Vec<u8> {
    streams.flat_map(|number| frame(DATA, END_STREAM, 3 + 2 * number, &[])).collect()
}

#[tokio::test]
async fn a_connection_whose_resets_fill_the_memory_is_closed() {
    let (listener, address) = bind_within(Crowd { connections: 8, bytes: 2 * MIB }).await;
    tokio::spawn(listener.serve(Measuring(Budget::new(MIB)), Workers::of([Handle::current()])));
    let mut proxy = Proxy::to(address).await;
    proxy.stream = 1 << 30 | 1;
    assert_eq!(proxy.ask(&block(&POST)).await, got(1));
    let (mut input, mut output) = proxy.socket.split();
    let flood = async { while output.write_all(&provoke_resets(0..8000)).await.is_ok() {} };
    let drain = async { while input.read(&mut [0; 4096]).await.is_ok_and(|bytes| bytes > 0) {} };
    // Sooner than the bystander's upload runs out of time.
    tokio::time::timeout(WAIT_MAX / 2, async { tokio::join!(flood, drain) }).await.unwrap();
    assert!(post(address, "", 1).await.ends_with("got 1"));
}

#[tokio::test]
async fn a_connection_with_a_running_call_is_not_closed_for_its_past_resets() {
    let address = start(32, &Budget::new(MIB)).await;
    let mut proxy = Proxy::to(address).await;
    proxy.stream = 1 << 30 | 1;
    let (running, [method, scheme, _]) = (proxy.next_stream(), POST);
    let forever = block(&[method, scheme, (b":path", b"/a?forever")]);
    proxy.send(&frame(HEADERS, END_HEADERS | END_STREAM, running, &forever)).await;
    proxy.send(&provoke_resets(0..200)).await;
    assert_eq!(proxy.ask(&block(&POST)).await, got(1));
    let mut crowd = Vec::new();
    for tenant in 0..100 {
        let head = format!("POST /t{tenant} HTTP/1.1\r\ncontent-length: 2\r\n\r\n1");
        let stream = crowd.push_mut(TcpStream::connect(address).await.unwrap());
        stream.write_all(head.as_bytes()).await.unwrap();
    }
    assert!(post(address, "", 1).await.ends_with("got 1"));
    proxy.finish().await;
}

#[tokio::test]
async fn a_client_that_reads_no_resets_is_not_read_either() {
    let mut proxy = Proxy::start().await;
    proxy.stream = 1 << 30 | 1;
    assert_eq!(proxy.ask(&block(&POST)).await, got(1));
    let socket = socket2::SockRef::from(&proxy.socket);
    socket.set_send_buffer_size(64 << 10).unwrap();
    // Far more than the kernel's buffers hold, in both directions together.
    for batch in 0..500 {
        let frames = provoke_resets(batch * 10_000..(batch + 1) * 10_000);
        if tokio::time::timeout(Duration::from_secs(1), proxy.send(&frames)).await.is_err() {
            return;
        }
    }
    panic!("the node holds millions of resets");
}

async fn is_answered(socket: &mut TcpStream) -> bool {
    let mut answer = Vec::new();
    let mut is_open = socket.write_all(b"GET /acme HTTP/1.1\r\n\r\n").await.is_ok();
    while is_open && !answer.ends_with(b"got 0") {
        is_open = socket.read_buf(&mut answer).await.is_ok_and(|bytes| bytes > 0);
    }
    is_open
}

/// Only the wait runs on the paused clock, which would otherwise skip ahead of the sockets.
async fn skip(seconds: u64) {
    tokio::time::pause();
    tokio::time::sleep(Duration::from_secs(seconds)).await;
    tokio::time::resume();
}

#[tokio::test]
async fn a_connection_outlasts_the_time_for_which_balancers_keep_it() {
    let address = start(64, &Budget::new(MIB)).await;
    let mut socket = TcpStream::connect(address).await.unwrap();
    let mut proxy = Proxy::to(address).await;
    proxy.send(&frame(DATA, END_STREAM, 1, &[])).await;
    assert_eq!(proxy.end_of(1).await, got(0));
    for seconds in [0, 61, 601, 901] {
        skip(seconds).await;
        assert!(is_answered(&mut socket).await, "{seconds}");
        assert_eq!(proxy.ask(&block(&POST)).await, got(1), "{seconds}");
    }
    skip(16 * 60 + 1).await;
    assert!(!is_answered(&mut socket).await);
    assert_eq!(proxy.end_of(0).await, End::GoAway);
}

#[tokio::test]
async fn many_idle_connections_last_only_somewhat_over_a_minute() {
    let (address, mut sockets) = (start(64, &Budget::new(MIB)).await, Vec::new());
    for _ in 0..40 {
        sockets.push(TcpStream::connect(address).await.unwrap());
    }
    for (seconds, expected) in [(0, 40..=40), (70, 40..=40), (80, 0..=16)] {
        skip(seconds).await;
        let mut open = 0;
        for socket in &mut sockets {
            open += usize::from(is_answered(socket).await);
        }
        assert!(expected.contains(&open), "{open} after {seconds} s");
    }
}

#[tokio::test]
async fn a_later_head_has_a_minute_from_its_first_byte() {
    let (listener, address) = bind(64).await;
    let table = listener.connection_table();
    tokio::spawn(listener.serve(Measuring(Budget::new(MIB)), Workers::of([Handle::current()])));
    let held = || table.levels([""; 3]).last().unwrap().depth;
    let mut socket = TcpStream::connect(address).await.unwrap();
    assert!(is_answered(&mut socket).await);
    for (seconds, is_in_time) in [(55, true), (65, false)] {
        skip(300).await;
        let before = held();
        socket.write_all(&b"\r\n".repeat(32 << 10)).await.unwrap();
        let read = async {
            while held() < before + (64 << 10) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::time::timeout(WAIT_MAX, read).await.unwrap();
        skip(seconds).await;
        assert_eq!(is_answered(&mut socket).await, is_in_time);
    }
}
