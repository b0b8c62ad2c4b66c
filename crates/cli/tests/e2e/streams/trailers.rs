//! The ends of bodies that travel whole, or that a guest passes on or skips.

use std::net::TcpListener;

use http::Version;

use super::relays::{accept, read_through};
use super::{GUESTS, every_way, serving, serving_as};
use crate::harness::{Flow, raw, wait_for};

const P3_GUESTS: [&str; 2] = ["p3", "p3-whole"];

fn upload(bytes: usize) -> impl Fn(&mut Flow) {
    move |flow| {
        flow.write(vec![b'x'; bytes]);
        flow.write_trailer("x-sum", "3");
    }
}

#[test]
fn a_call_with_a_key_keeps_its_trailers_both_ways_and_so_does_its_replay() {
    let cluster = serving("");
    for ((guest, version), bytes) in every_way().flat_map(|way| [(way, 1), (way, 200_000)]) {
        let ask = cluster.call(0, guest, "/echo").method("POST").version(version);
        let ask = ask.key(&format!("{version:?}-{bytes}")).header("trailer", "x-sum");
        for _ in 0..2 {
            let mut flow = Flow::admitted(&ask.clone().header("te", "trailers"), upload(bytes));
            assert!(flow.read_to_end() == (vec![b'x'; bytes], true));
            assert_eq!([&flow.trailers["grpc-status"], &flow.trailers["x-sum"]], ["0", "3"]);
        }
    }
}

#[test]
fn a_service_that_does_not_stream_keeps_its_trailers_both_ways_and_with_a_callee() {
    let cluster = serving_as("capabilities.allowed_services = ['p2']");
    let cases = [("/echo", 0), ("/echo", 200_000), ("/relay/p2.torpor.internal/echo", 200_000)];
    for ((guest, version), (path, bytes)) in every_way().flat_map(|way| cases.map(|it| (way, it))) {
        let ask = cluster.call(0, guest, path).method("POST").version(version);
        let ask = ask.header("trailer", "x-sum").header("te", "trailers");
        let mut flow = Flow::admitted(&ask, upload(bytes));
        assert!(flow.read_to_end() == (vec![b'x'; bytes], true), "{path}");
        assert_eq!([&flow.trailers["grpc-status"], &flow.trailers["x-sum"]], ["0", "3"]);
    }
}

#[test]
fn whole_bodies_keep_their_trailers_to_a_server_and_back_and_no_header_becomes_one() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address = listener.local_addr().unwrap();
    let cluster =
        serving_as(&format!("capabilities.allowed_outbound_hosts = ['http://{address}']"));
    for (guest, bytes) in GUESTS.into_iter().flat_map(|it| [(it, 0), (it, 2)]) {
        let ask = cluster.call(0, guest, &format!("/relay/{address}/")).method("POST");
        let call = std::thread::spawn(move || {
            Flow::admitted(&ask.version(Version::HTTP_2), upload(bytes))
        });
        let mut server = wait_for("the guest", || accept(&listener));
        read_through(&mut server, &("x".repeat(bytes) + "\r\n0\r\nx-sum: 3\r\n\r\n"));
        let head = "connection: close\r\ntorpor-trailer: x-forged:1\r\ntransfer-encoding: chunked";
        let answer = format!("HTTP/1.1 200 OK\r\n{head}\r\n\r\n1\r\na\r\n0\r\nx-sum: 4\r\n\r\n");
        raw::send(&mut server, answer.as_bytes());
        let mut flow = call.join().unwrap();
        assert_eq!(flow.read_to_end(), (b"a".into(), true));
        assert!(
            flow.trailers["x-sum"] == "4" && !flow.trailers.contains_key("x-forged"),
            "{guest}"
        );
    }
}

#[test]
fn a_small_request_with_a_length_keeps_its_trailers() {
    let cluster = serving("");
    for guest in GUESTS {
        let ask = cluster.call(0, guest, "/echo").method("POST").version(Version::HTTP_2);
        let mut flow = Flow::admitted(&ask.header("content-length", "5"), upload(5));
        assert_eq!(flow.read_to_end(), (b"xxxxx".into(), true));
        assert_eq!(flow.trailers["x-sum"], "3");
    }
}

#[test]
fn a_body_that_is_passed_on_ends_as_its_guest_says() {
    let cluster = serving("");
    for (guest, end) in P3_GUESTS.into_iter().flat_map(|it| [(it, "ok"), (it, "error")]) {
        let ask = cluster.call(0, guest, &format!("/pass/{end}")).method("POST");
        let mut flow = Flow::admitted(&ask.version(Version::HTTP_2), |it| it.write("first"));
        flow.expect("first");
        flow.write_trailer("x-own", "the client's");
        assert_eq!(flow.read_to_end().1, end == "ok", "{guest}");
        assert!(end == "error" || flow.trailers["x-own"] == "1", "{guest}");
    }
}

#[test]
fn a_guest_that_skips_a_body_learns_how_it_ended() {
    let cluster = serving("");
    let ends =
        [("0\r\na: b\r\n\r\n", "Ok(true)"), ("no chunk\r\n", "Err(ErrorCode::HttpProtocolError)")];
    for (guest, (end, expected)) in P3_GUESTS.into_iter().flat_map(|it| ends.map(|end| (it, end))) {
        let head = format!("host: {guest}.default.localhost\r\ntransfer-encoding: chunked");
        let call = format!(
            "POST /skip HTTP/1.1\r\n{head}\r\n\r\n80000\r\n{}\r\n{end}",
            "x".repeat(0x80000)
        );
        let ending = wait_for("a call that is not refused", || {
            let mut socket = raw::connect(&cluster.file.nodes[0].calls);
            raw::send(&mut socket, call.as_bytes());
            Some(raw::body_of_http1(&mut socket)).filter(|it| !it.contains("executed"))
        });
        assert_eq!(ending, expected, "{guest}");
    }
}

#[test]
fn no_header_of_a_guests_becomes_a_trailer() {
    let cluster = crate::harness::Cluster::start(1);
    cluster.deploy("probe", crate::harness::PROBE, "");
    let ask = cluster.call(0, "probe", "/headers").header("te", "trailers");
    assert_eq!(ask.post("torpor-trailer: a:b").send().header("trailer"), None);
}
