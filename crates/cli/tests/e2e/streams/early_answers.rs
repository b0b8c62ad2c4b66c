//! An upload goes on after a 2xx, whatever its guest does with that answer.

use std::io::ErrorKind::WouldBlock;
use std::io::{BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use super::relays::{accept, begin_upload, read_through, with_server};
use super::{FLOW, GUESTS, STREAMING, has_logged};
use crate::harness::{Answer, Ask, Cluster, Flow, raw, wait_for, wait_until};

const WHOLE: &[u8] = b"HTTP/1.1 202 Accepted\r\nkeep-alive: timeout=0\r\ncontent-length: 0\r\n\r\n";
const ENDLESS: &[u8] = b"HTTP/1.1 202 Accepted\r\n\r\n";
const CHUNKED: &[u8] = b"HTTP/1.1 202 Accepted\r\ntransfer-encoding: chunked\r\n\r\n";
/// More than the kernel buffers.
const BYTES: usize = 6 << 20;

/// Makes the call, gives its guest's request `answer` at the head, and leaves the rest to `serve`.
fn answer_early(
    (ask, listener): (Ask, &TcpListener),
    answer: &[u8],
    serve: impl FnOnce(TcpStream),
) -> Answer {
    let call = std::thread::spawn(move || ask.send());
    serve(accept_early(listener, answer));
    call.join().unwrap()
}

fn accept_early(listener: &TcpListener, answer: &[u8]) -> TcpStream {
    let mut server = wait_for("the guest", || accept(listener));
    read_through(&mut server, "\r\n\r\n");
    raw::send(&mut server, answer);
    server
}

/// Reads the whole upload more slowly than it is written.
fn take_all(server: TcpStream) {
    take_talking(server, |_| ());
}

/// The same, with a `reply` to each piece.
fn take_talking(mut server: TcpStream, reply: impl Fn(&mut TcpStream)) {
    let (mut chunks, mut piece) = (Vec::new(), [0; 32 << 10]);
    while !chunks.ends_with(b"\r\n0\r\n\r\n") {
        reply(&mut server);
        let length = server.read(&mut piece).unwrap();
        assert!(length > 0, "it is cut after {} bytes", chunks.len());
        chunks.extend_from_slice(&piece[..length]);
        std::thread::sleep(Duration::from_micros(200));
    }
    assert_eq!(chunks.iter().filter(|it| **it == b'x').count(), BYTES);
}

fn path(behaviour: &str, listener: &TcpListener, bytes: usize) -> String {
    format!("/{behaviour}/{}/{bytes}", listener.local_addr().unwrap())
}

#[test]
fn a_whole_answer_waits_for_the_last_chunk() {
    let (cluster, listener, _) = with_server();
    socket2::SockRef::from(&listener).set_recv_buffer_size(8 << 10).unwrap();
    for guest in GUESTS {
        let ask = cluster.call(0, guest, &path("post", &listener, 100_000));
        let die_later = |_server| std::thread::sleep(Duration::from_millis(200));
        let answer = answer_early((ask, &listener), WHOLE, die_later);
        assert_eq!(answer.body, "Err(ErrorCode::HttpProtocolError)");

        let ask = cluster.call(0, guest, &path("post", &listener, BYTES));
        let answer = answer_early((ask, &listener), WHOLE, take_all);
        assert_eq!(answer.body, "Ok(202)");
    }
}

#[test]
fn an_upload_outlasts_its_dropped_answer_and_its_guest_though_the_server_talks_on() {
    let (cluster, listener, _) = with_server();
    for (guest, behaviour) in GUESTS.into_iter().flat_map(|it| [(it, "post"), (it, "post-late")]) {
        println!("{guest} {behaviour}");
        let ask = cluster.call(0, guest, &path(behaviour, &listener, BYTES));
        let call = std::thread::spawn(move || ask.send());
        take_talking(accept_early(&listener, ENDLESS), |server| {
            // A guest that still holds its answer reads none of it, so the server may not wait for room yet.
            let is_dropped = behaviour == "post-late" || call.is_finished();
            server.set_nonblocking(!is_dropped).unwrap();
            let said = server.write_all(&[0; 64 << 10]);
            assert!(said.is_ok() || said.is_err_and(|it| !is_dropped && it.kind() == WouldBlock));
            server.set_nonblocking(false).unwrap();
        });
        let answer = call.join().unwrap();
        assert_eq!(answer.body, "Ok(202)");
        cluster.wait_busy(0, 0);
        assert!(!has_logged(&cluster, guest, "may be lost"));
    }
}

#[test]
fn the_log_tells_of_an_upload_that_is_cut_after_its_guest_has_returned() {
    let (cluster, listener, _) = with_server();
    socket2::SockRef::from(&listener).set_recv_buffer_size(4 << 10).unwrap();
    for guest in GUESTS {
        let (ask, mut server) = (cluster.call(0, guest, &path("post", &listener, 100_000)), None);
        assert_eq!(answer_early((ask, &listener), ENDLESS, |it| server = Some(it)).body, "Ok(202)");
        drop(server);
        wait_until("its line", || has_logged(&cluster, guest, "last bytes may be lost"));
    }
}

#[test]
fn a_callee_gets_the_whole_upload_of_a_caller_that_has_dropped_its_answer() {
    let (cluster, ..) = with_server();
    for (guest, bytes) in GUESTS.into_iter().zip(BYTES..) {
        let ask = cluster.call(0, guest, &format!("/post-late/p2.torpor.internal/{bytes}"));
        wait_until("a callee that is not refused", || ask.send().body != "Ok(503)");
        cluster.wait_busy(0, 0);
        assert!(!has_logged(&cluster, guest, "may be lost"), "{guest}");
    }
}

#[test]
fn the_maker_of_a_request_learns_whether_its_upload_outlasted_a_streamed_answer() {
    const REFUSAL: &[u8] = b"HTTP/1.1 413 No\r\ntransfer-encoding: chunked\r\n\r\n0\r\n\r\n";
    let (cluster, listener, _) = with_server();
    for guest in ["p3", "p3-whole"] {
        let ask = cluster.call(0, guest, &(path("post", &listener, BYTES) + "/verdict"));
        let mut server = None;
        answer_early((ask.clone(), &listener), REFUSAL, |it| server = Some(it));
        wait_until("an error", || has_logged(&cluster, guest, "transmission: "));
        assert!(has_logged(&cluster, guest, "transmission: Err(ErrorCode::HttpProtocolError)"));
        answer_early((ask, &listener), ENDLESS, take_all);
        wait_until("a success", || has_logged(&cluster, guest, "transmission: Ok"));
    }
}

#[test]
fn a_callee_that_streams_its_answer_and_drops_its_request_lets_its_caller_finish_writing() {
    let (cluster, ..) = with_server();
    for (guest, callee) in GUESTS.into_iter().zip(["p2", "p3", "p3", "p2"]) {
        let ask =
            cluster.call(0, guest, &format!("/post/{callee}.torpor.internal/{BYTES}/events/1/20"));
        wait_until("a callee that is not refused", || ask.send().body == "Ok(200)");
    }
}

#[test]
fn a_guest_that_reads_its_request_after_its_response_gets_an_error_and_a_line() {
    let (cluster, ..) = with_server();
    for guest in GUESTS {
        let ask = cluster.call(0, guest, "/accept/1/1").method("POST");
        let mut flow = Flow::admitted(&ask, |_| {});
        assert_eq!(flow.read_to_end(), (b"x".into(), true));
        wait_until("its error", || has_logged(&cluster, guest, "0 bytes, cut"));
        assert!(has_logged(&cluster, guest, "lost the rest of the request"));
    }
}

fn half_closed(server: TcpStream) -> TcpStream {
    server.shutdown(std::net::Shutdown::Write).unwrap();
    server
}

#[test]
fn a_server_that_accepts_an_upload_and_shuts_its_own_side_gets_all_of_it() {
    let (cluster, listener, _) = with_server();
    for (guest, answer) in GUESTS.into_iter().flat_map(|it| [(it, WHOLE), (it, ENDLESS)]) {
        let ask = cluster.call(0, guest, &path("post", &listener, BYTES));
        let answer = answer_early((ask, &listener), answer, |it| take_all(half_closed(it)));
        assert_eq!(answer.body, "Ok(202)", "{guest}");
        cluster.wait_busy(0, 0);
        assert!(!has_logged(&cluster, guest, "may be lost"), "{guest}");
    }
}

fn with_javascript() -> (Cluster, TcpListener) {
    let (cluster, listener, _) = with_server();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let script = format!(
        "const half = () => new Uint8Array({BYTES} / 2).fill(120);
        const bodies = {{
          '/whole': () => 'x'.repeat({BYTES}),
          '/paced': async function* (pause) {{
            yield half();
            await new Promise((wake) => setTimeout(wake, pause));
            yield half();
          }},
          '/trickle': async function* () {{
            for (const pause of [500, 900000]) {{
              yield new Uint8Array([33]);
              await new Promise((wake) => setTimeout(wake, pause));
            }}
          }},
          '/stuck': () => new ReadableStream({{ start: (it) => it.enqueue(half()) }}),
        }};
        export default {{ async fetch(request) {{
          const {{ pathname, search }} = new URL(request.url);
          const body = bodies[pathname](search.slice(1));
          try {{
            const answer = await fetch({url:?}, {{ method: 'POST', body, duplex: 'half' }});
            if (request.method == 'PUT') await answer.text();
            return new Response(`${{answer.status}}`);
          }} catch (error) {{
            return new Response(error.message);
          }}
        }} }};"
    );
    std::fs::write(cluster.path("app.js"), script).unwrap();
    let rest = format!("streaming = true\ncapabilities.allowed_outbound_hosts = [{url:?}]");
    let manifest = format!("name = 'js'\nsource = 'app.wasm'\nbuild.script = 'app.js'\n{rest}");
    std::fs::write(cluster.path("torpor.toml"), manifest).unwrap();
    cluster.change(&["deploy", "--build"]);
    (cluster, listener)
}

#[test]
fn a_guest_may_pause_after_a_half_close_even_while_it_waits_for_the_answer() {
    let (cluster, listener) = with_javascript();
    for (method, answer) in [("GET", ENDLESS), ("PUT", ENDLESS), ("GET", WHOLE)] {
        let ask = cluster.call(0, "js", "/paced?6000").method(method);
        let answer = answer_early((ask, &listener), answer, |it| take_all(half_closed(it)));
        assert_eq!(answer.body, "202");
    }
    cluster.wait_busy(0, 0);
    assert!(!has_logged(&cluster, "js", "may be lost"));
}

#[test]
fn a_guests_client_may_pause_after_a_half_close() {
    let (cluster, listener, path) = with_server();
    for guest in GUESTS {
        let mut client = begin_upload(&cluster, guest, &path);
        let mut server = half_closed(accept_early(&listener, WHOLE));
        std::thread::sleep(Duration::from_secs(2));
        raw::send(&mut client, b"4\r\nlast\r\n0\r\n\r\n");
        read_through(&mut server, "last\r\n0\r\n\r\n");
        read_through(&mut client, "HTTP/1.1 202");
    }
}

#[test]
fn a_guest_that_waits_only_for_the_answer_of_a_server_that_has_closed_gets_an_error() {
    let (cluster, listener, _) = with_server();
    for guest in GUESTS {
        let (ask, mut server) = (cluster.call(0, guest, &path("post-late", &listener, 1)), None);
        let answer = answer_early((ask, &listener), WHOLE, |it| server = Some(half_closed(it)));
        assert_eq!(answer.body, "Err(ErrorCode::HttpProtocolError)", "{guest}");
        wait_until("its line", || has_logged(&cluster, guest, "waits only for the answer"));
    }
}

#[test]
fn javascript_hears_of_a_server_that_is_gone_as_soon_as_that_can_be_known() {
    let (cluster, listener) = with_javascript();
    let ask = |path| (cluster.call(0, "js", path).method("PUT"), &listener);
    let discard = |it| _ = std::io::copy(&mut half_closed(it), &mut std::io::sink());
    // It has nothing else to wait for.
    assert_eq!(answer_early(ask("/stuck"), ENDLESS, discard).body, "terminated");
    // The answer lacks its last chunk.
    assert_eq!(answer_early(ask("/paced?900000"), CHUNKED, discard).body, "terminated");
    // Its next write brings a reset.
    let close = |mut server| read_through(&mut server, "!\r\n");
    assert_eq!(answer_early(ask("/trickle"), WHOLE, close).body, "fetch failed");
}

#[test]
fn an_upload_waits_for_a_server_that_stalls_after_its_guest_has_returned() {
    let (cluster, listener, _) = with_server();
    socket2::SockRef::from(&listener).set_recv_buffer_size(4 << 10).unwrap();
    let servers = GUESTS.map(|guest| {
        let (ask, mut server) = (cluster.call(0, guest, &path("post", &listener, 100_000)), None);
        assert_eq!(answer_early((ask, &listener), ENDLESS, |it| server = Some(it)).body, "Ok(202)");
        server.unwrap()
    });
    std::thread::sleep(Duration::from_secs(7));
    for mut server in servers {
        raw::send(&mut server, b"reading");
        let bytes = BufReader::new(server).bytes().map(Result::unwrap);
        assert!(bytes.filter(|it| *it == b'x').nth(100_000 - 1).is_some());
    }
}

#[test]
fn javascript_finishes_an_accepted_upload_after_it_has_answered() {
    let (cluster, listener) = with_javascript();
    for path in ["/whole", "/paced?50", "/stuck"] {
        let (ask, mut server) = (cluster.call(0, "js", path), None);
        assert_eq!(answer_early((ask, &listener), ENDLESS, |it| server = Some(it)).body, "202");
        let mut bytes = BufReader::new(server.unwrap()).bytes().map_while(Result::ok);
        let is_whole = bytes.by_ref().filter(|it| *it == b'x').nth(BYTES - 1).is_some();
        cluster.wait_busy(0, 0);
        assert_eq!(is_whole, path != "/stuck", "{path}");
        wait_until("a true log", || has_logged(&cluster, "js", "may be lost") != is_whole);
    }
}

#[test]
fn known_issue_a_dropped_answer_resets_a_server_whose_kernel_has_the_whole_upload() {
    let (cluster, listener, _) = with_server();
    let ask = cluster.call(0, "p2", &path("post", &listener, 20_000));
    let call = std::thread::spawn(move || ask.send());
    let (mut server, mut seen) = (wait_for("the guest", || accept(&listener)), [0; 32 << 10]);
    wait_until("the upload's end", || server.peek(&mut seen).is_ok_and(|bytes| bytes > 20_000));
    // Longer than any acknowledgment is delayed.
    std::thread::sleep(Duration::from_millis(500));
    raw::send(&mut server, ENDLESS);
    assert_eq!(call.join().unwrap().body, "Ok(202)");
    let progress = server.write_all(&vec![0; 12 << 20]);
    torpor_check::expect_failure("it looks read", || assert!(progress.is_ok()));
}

#[test]
fn an_http2_client_that_expects_an_invitation_gets_it_before_the_echos_head() {
    const STATUS_200: u8 = 0x88;
    let cluster = Cluster::start(1);
    cluster.deploy("flow", FLOW, STREAMING);
    cluster.call(0, "flow", "/wait/0").send().text();
    let mut socket = raw::connect(&cluster.file.nodes[0].calls);
    let fields = [("expect", "100-continue"), ("content-length", "3000000")];
    let head = raw::head(1, "flow.default.localhost", "/echo", &fields, 0);
    raw::send(&mut socket, &[raw::opening(), head].concat());
    let frames = std::iter::repeat_with(|| raw::read_frame(&mut socket));
    let heads = frames.filter(|(kind, ..)| *kind == raw::HEADERS);
    let is_final = Vec::from_iter(heads.take(2).map(|(.., block)| block[0] == STATUS_200));
    assert_eq!(is_final, [false, true]);
}

#[test]
fn an_http2_client_that_is_refused_unread_gets_no_invitation() {
    const STATUS_404: u8 = 0x8d;
    let cluster = Cluster::start(1);
    let mut socket = raw::connect(&cluster.file.nodes[0].calls);
    let fields = [("expect", "100-continue"), ("content-length", "3000000")];
    let head = raw::head(1, "absent.default.localhost", "/", &fields, 0);
    raw::send(&mut socket, &[raw::opening(), head].concat());
    let mut frames = std::iter::repeat_with(|| raw::read_frame(&mut socket));
    let (.., first) = frames.find(|(kind, ..)| *kind == raw::HEADERS).unwrap();
    assert_eq!(first[0], STATUS_404);
}
