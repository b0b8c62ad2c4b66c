//! Calls of a streaming service whose bodies start or end in unusual ways.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::harness::{Cluster, raw, wait_until};

const HOST: &str = "flow.default.localhost";

fn serving() -> Cluster {
    let cluster = Cluster::start(1);
    cluster.deploy("flow", "guests/flow.wasm", "streaming = true\nlimits.timeout = '15m'");
    cluster
}

fn sent(cluster: &Cluster, bytes: &[u8]) -> TcpStream {
    let mut socket = raw::connect(&cluster.file.nodes[0].calls);
    socket.write_all(bytes).unwrap();
    socket
}

/// The first answer that does not have the mark of a `refusal`.
fn admitted(refusal: &str, call: impl Fn() -> String) -> String {
    let mut answer = String::new();
    wait_until("the call to be admitted", || {
        answer = call();
        !answer.contains(refusal)
    });
    answer
}

#[test]
fn an_upload_that_ends_beyond_its_credit_arrives() {
    let cluster = serving();
    let data = |flags| raw::frame(raw::DATA, flags, 1, &[b'x'; 10_000]);
    let head = raw::head(1, HOST, "/count", &[], 0);
    let call = [raw::opening(), head, data(0), data(raw::END_STREAM)].concat();
    let count = || raw::bodies_of_http2(&mut sent(&cluster, &call), 1).remove(0);
    assert_eq!(admitted(r#""executed":"no""#, count), "20000 bytes");
}

#[test]
fn a_client_is_asked_for_its_body_though_the_guest_answers_first() {
    let cluster = serving();
    let call = format!(
        "POST /echo HTTP/1.1\r\nhost: {HOST}\r\ncontent-length: 20000\r\nexpect: 100-continue\r\n\r\n"
    );
    let status = || std::io::read_to_string(sent(&cluster, call.as_bytes()).take(12)).unwrap();
    assert_eq!(admitted("503", status), "HTTP/1.1 100");
}

#[test]
fn an_answer_to_head_is_whole_however_much_its_guest_writes() {
    let answer = serving().call(0, "flow", "/bytes/300000").method("HEAD").send();
    assert_eq!(answer.header("torpor-outcome"), Some("success"));
    assert_eq!(answer.header("content-length"), Some("300000"));
}

#[test]
fn an_empty_frame_before_a_requests_trailers_loses_none_of_them() {
    let cluster = Cluster::start(1);
    cluster.deploy("flow", "guests/flow_p3.wasm", "streaming = true");
    let data = |bytes| raw::frame(raw::DATA, 0, 1, &vec![b'x'; bytes]);
    let trailers = raw::frame(raw::HEADERS, raw::END_STREAM | raw::END_HEADERS, 1, b"\0\x01a\x01b");
    let call = [raw::opening(), raw::head(1, HOST, "/skip", &[], 0), data(1000), data(0), trailers];
    let ending = || raw::bodies_of_http2(&mut sent(&cluster, &call.concat()), 1).remove(0);
    assert_eq!(admitted(r#""executed":"no""#, ending), "Ok(true)");
}

#[test]
fn the_nodes_settings_come_first_though_a_client_opens_with_a_padded_body() {
    const PADDED: u8 = 0x8;
    let cluster = serving();
    let data = raw::frame(raw::DATA, raw::END_STREAM | PADDED, 1, b"\x02abc\0\0");
    let call = [raw::opening(), raw::head(1, HOST, "/count", &[], 0), data].concat();
    let mut header = [0; 9];
    sent(&cluster, &call).read_exact(&mut header).unwrap();
    assert_eq!(header[3..5], [raw::SETTINGS, 0]);
}

#[test]
fn head_is_answered_where_get_streams_much_or_long() {
    let cluster = serving();
    for path in ["/bytes/20000000", "/events/2/900000"] {
        assert_eq!(cluster.call(0, "flow", path).method("HEAD").send().text(), "");
    }
}
