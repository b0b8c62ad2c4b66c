//! HTTP/2 uploads whose guests are behind.

use std::net::TcpStream;
use std::time::{Duration, Instant};

use http::Version;

use super::{FLOW, STREAMING, has_logged};
use crate::harness::{Cluster, Flow, raw, wait_until};
use crate::overload::level;

const HOST: &str = "flow.default.localhost";
const WINDOW_BYTES: usize = 1 << 20;
const ACK: u8 = 0x1;
const PING: u8 = 0x6;
const WINDOW_UPDATE: u8 = 0x8;

fn small_node() -> Cluster {
    let mut cluster = Cluster::start(1);
    cluster.configure(0, "memory", "512MiB");
    cluster.power_cut();
    cluster.deploy("flow", FLOW, STREAMING);
    cluster.call(0, "flow", "/wait/0").send().text();
    cluster
}

#[test]
fn streams_that_have_sent_little_take_little_room() {
    const STREAMS: u32 = 16;
    let cluster = small_node();
    let ask = cluster.call(0, "flow", "/wait/600000").method("POST").version(Version::HTTP_2);
    let _open = Vec::from_iter((1..=STREAMS).map(|count| {
        let mut flow = Flow::open(&ask);
        flow.write("message");
        cluster.wait_busy(0, count.into());
        flow
    }));
    assert!(level(&cluster, "body_bytes", "depth") < f64::from(1 << 20));
}

#[test]
fn an_upload_of_unknown_length_takes_no_more_room_than_its_window() {
    let cluster = small_node();
    let ask = cluster.call(0, "flow", "/wait/600000").method("POST").version(Version::HTTP_2);
    let mut flow = Flow::open(&ask);
    flow.write(vec![0; 8 << 20]);
    let room = || level(&cluster, "body_bytes", "depth");
    wait_until("its window to count", || room() >= f64::from(1 << 20));
    assert_eq!(room(), f64::from(1 << 20));
}

/// Returns the flags and the payload of the next frame of this kind.
fn next_frame(socket: &mut TcpStream, wanted: u8) -> (u8, Vec<u8>) {
    loop {
        let (kind, flags, _, payload) = raw::read_frame(socket);
        assert!(kind != raw::RESET && kind != raw::GOAWAY, "the node gave up");
        if kind == wanted {
            return (flags, payload);
        }
    }
}

/// Sends a head on a connection of its own, whose client takes no byte of an answer yet. Says if it was admitted.
fn begin_upload(cluster: &Cluster) -> (TcpStream, bool) {
    const STATUS_200: u8 = 0x88;
    let mut socket = raw::connect(&cluster.file.nodes[0].calls);
    raw::send(&mut socket, &[raw::PREFACE, &stream_windows(0)].concat());
    next_frame(&mut socket, raw::SETTINGS);
    let (path, length) = (format!("/accept/{WINDOW_BYTES}/0"), WINDOW_BYTES.to_string());
    let head = raw::head(1, HOST, &path, &[("content-length", &length)], 0);
    raw::send(&mut socket, &[raw::frame(raw::SETTINGS, ACK, 0, &[]), head].concat());
    let is_admitted = next_frame(&mut socket, raw::HEADERS).1[0] == STATUS_200;
    (socket, is_admitted)
}

fn stream_windows(bytes: u32) -> Vec<u8> {
    raw::frame(raw::SETTINGS, 0, 0, &[&[0, 4], &bytes.to_be_bytes()[..]].concat())
}

fn open_windows() -> Vec<u8> {
    [stream_windows(1 << 30), raw::frame(WINDOW_UPDATE, 0, 0, &(1_u32 << 30).to_be_bytes())]
        .concat()
}

fn take_answer(socket: &mut TcpStream, length: usize) -> Vec<u8> {
    raw::send(socket, &open_windows());
    let mut body = Vec::new();
    while body.len() < length {
        body.extend(next_frame(socket, raw::DATA).1);
    }
    body
}

/// No guest reads before its answer is taken. So the node never waits for a client, however slow the machine is.
#[test]
fn an_upload_of_a_declared_length_is_refused_for_want_of_room_and_not_cut() {
    let (cluster, mut admitted) = (small_node(), Vec::new());
    wait_until("a refusal for want of room", || {
        let (mut socket, is_admitted) = begin_upload(&cluster);
        if is_admitted {
            admitted.push(socket);
            return false;
        }
        let refusal = String::from_utf8(take_answer(&mut socket, 1)).unwrap();
        assert!(refusal.contains("overloaded"), "{refusal}");
        refusal.contains("no room for more bodies")
    });
    assert!((8..48).contains(&admitted.len()), "{} were admitted", admitted.len());
    let body = raw::frame(raw::DATA, 0, 1, &[0; WINDOW_BYTES / 64]).repeat(64);
    let end = [raw::frame(raw::DATA, raw::END_STREAM, 1, &[]), raw::frame(PING, 0, 0, &[0; 8])];
    for socket in &mut admitted {
        raw::send(socket, &[&body[..], &end.concat()].concat());
        next_frame(socket, PING);
    }
    // One that is cut returns its room.
    assert!(level(&cluster, "body_bytes", "depth") as usize >= admitted.len() * WINDOW_BYTES);
    admitted.iter_mut().for_each(|socket| drop(take_answer(socket, WINDOW_BYTES)));
}

/// Their guests fall behind, as the clients begin to read late.
fn echo_many(count: usize, is_declared: bool) {
    const BYTES: usize = 6 << 20;
    let (cluster, body) = (small_node(), bytes::Bytes::from(vec![0; BYTES]));
    let mut ask = cluster.call(0, "flow", "/echo").method("POST").version(Version::HTTP_2);
    if is_declared {
        ask = ask.header("content-length", &BYTES.to_string());
    }
    let echo = || {
        let mut flow = Flow::admitted(&ask, |it| it.write(body.clone()));
        flow.finish();
        std::thread::sleep(Duration::from_secs(2));
        let (echoed, is_complete) = flow.read_to_end();
        assert_eq!((echoed.len(), is_complete), (BYTES, true));
    };
    std::thread::scope(|scope| (0..count).for_each(|_| drop(scope.spawn(echo))));
}

#[test]
fn uploads_that_have_room_arrive_whole_though_their_guests_fall_behind() {
    echo_many(12, true);
}

#[test]
fn known_issue_an_upload_of_unknown_length_is_cut_for_want_of_room() {
    torpor_check::expect_failure("its guest runs before its backlog shows", || {
        echo_many(48, false)
    });
}

fn of_all(streams: u32, frame: impl Fn(u32) -> Vec<u8>) -> Vec<u8> {
    Vec::from_iter((0..streams).flat_map(|index| frame(2 * index + 1)))
}

#[test]
fn small_messages_that_wait_for_their_guests_end_no_connection() {
    const STREAMS: u32 = 200;
    let cluster = Cluster::start(1);
    cluster.deploy("flow", FLOW, STREAMING);
    cluster.call(0, "flow", "/wait/0").send().text();
    let mut socket = raw::connect(&cluster.file.nodes[0].calls);
    let heads = of_all(STREAMS, |it| raw::head(it, HOST, "/wait/6000", &[], 0));
    raw::send(&mut socket, &[raw::opening(), heads].concat());
    // Those that come together are joined.
    for _ in 0..400 {
        raw::send(&mut socket, &of_all(STREAMS, |it| raw::frame(raw::DATA, 0, it, b"x")));
        std::thread::sleep(Duration::from_millis(5));
    }
    raw::send(&mut socket, &of_all(STREAMS, |it| raw::frame(raw::DATA, raw::END_STREAM, it, b"")));
    assert!(raw::bodies_of_http2(&mut socket, STREAMS as usize).contains(&"waited".into()));
}

/// Returns once the node has read them, so they are joined with no later frames.
fn send_apart(socket: &mut TcpStream, frames: &[u8]) {
    raw::send(socket, &[frames, &raw::frame(PING, 0, 0, &[0; 8])].concat());
    next_frame(socket, PING);
}

#[test]
fn small_messages_behind_a_backlog_end_no_connection() {
    const STREAMS: u32 = 24;
    let cluster = Cluster::start(1);
    cluster.deploy("flow", FLOW, STREAMING);
    cluster.call(0, "flow", "/wait/0").send().text();
    let mut socket = raw::connect(&cluster.file.nodes[0].calls);
    let heads = of_all(STREAMS, |it| raw::head(it, HOST, "/wait/600000", &[], 0));
    send_apart(&mut socket, &[raw::opening(), heads].concat());
    let backlogs = of_all(STREAMS, |it| raw::frame(raw::DATA, 0, it, &[0; 16 << 10]).repeat(32));
    send_apart(&mut socket, &[raw::frame(raw::SETTINGS, ACK, 0, &[]), backlogs].concat());
    let messages = of_all(STREAMS, |it| raw::frame(raw::DATA, 0, it, b"x"));
    (0..2500).for_each(|_| send_apart(&mut socket, &messages));
}

/// Stream 1 is a download that only the socket holds back, and stream 3 a POST to `path`.
fn beside_a_download(path: &str) -> (Cluster, TcpStream) {
    const DOWNLOAD_BYTES: usize = 64 << 20;
    let cluster = Cluster::start(1);
    cluster.deploy("flow", FLOW, STREAMING);
    cluster.call(0, "flow", "/wait/0").send().text();
    let mut socket = raw::connect_narrowly(&cluster.file.nodes[0].calls);
    let requests = [
        raw::opening(),
        open_windows(),
        raw::get(1, HOST, &format!("/bytes/{DOWNLOAD_BYTES}")),
        raw::head(3, HOST, path, &[], 0),
    ];
    raw::send(&mut socket, &requests.concat());
    (cluster, socket)
}

fn beside_a_stalled_download() -> (Cluster, TcpStream) {
    let (cluster, socket) = beside_a_download("/count");
    wait_until("a full socket", || level(&cluster, "call_connection_bytes", "depth") > 128e3);
    // Whatever else wakes the connection has done so by then.
    std::thread::sleep(Duration::from_secs(1));
    (cluster, socket)
}

#[test]
fn a_ping_beside_a_stalled_download_holds_up_no_message_and_is_answered() {
    let (cluster, mut socket) = beside_a_stalled_download();
    let message = raw::frame(raw::DATA, raw::END_STREAM, 3, b"ping");
    raw::send(&mut socket, &[raw::frame(PING, 0, 0, b"12345678"), message].concat());
    wait_until("its guest's line", || has_logged(&cluster, "flow", "4 bytes"));
    assert_eq!(next_frame(&mut socket, PING), (ACK, b"12345678".into()));
}

#[test]
fn new_settings_beside_a_stalled_download_hold_up_no_message_and_are_acknowledged() {
    let (cluster, mut socket) = beside_a_stalled_download();
    let message = raw::frame(raw::DATA, raw::END_STREAM, 3, b"ping");
    raw::send(&mut socket, &[stream_windows(1 << 29), message].concat());
    let sent = Instant::now();
    wait_until("its guest's line", || has_logged(&cluster, "flow", "4 bytes"));
    assert!(sent.elapsed() < Duration::from_secs(30), "it waited for the connection's own timer");
    let frames = std::iter::repeat_with(|| next_frame(&mut socket, raw::SETTINGS).0);
    // The opening, `open_windows` and the new ones.
    assert_eq!(frames.filter(|flags| *flags == ACK).take(3).count(), 3);
}

#[test]
fn a_small_message_reaches_its_guest_while_a_download_stands_still() {
    let (cluster, mut socket) = beside_a_stalled_download();
    let trailers = raw::frame(raw::HEADERS, raw::END_HEADERS | raw::END_STREAM, 3, b"\0\x01x\x011");
    raw::send(&mut socket, &[raw::frame(raw::DATA, 0, 3, b"ping"), trailers].concat());
    let sent = Instant::now();
    wait_until("its guest's line", || has_logged(&cluster, "flow", "4 bytes"));
    assert!(sent.elapsed() < Duration::from_secs(30), "it waited for the connection's own timer");
}

#[test]
fn a_small_message_reaches_its_guest_while_a_download_fills_the_socket() {
    let (_cluster, mut socket) = beside_a_download("/echo");
    for count in 0.. {
        let (kind, flags, stream, payload) = raw::read_frame(&mut socket);
        if (kind, stream) == (raw::DATA, 3) {
            return assert_eq!(payload, b"ping");
        }
        assert!(stream != 1 || flags & raw::END_STREAM == 0, "it waited for the download");
        if count == 100 {
            raw::send(&mut socket, &raw::frame(raw::DATA, 0, 3, b"ping"));
        }
        std::thread::sleep(Duration::from_millis(2));
    }
}
