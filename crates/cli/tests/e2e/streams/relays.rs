//! Streams between a guest and the services and servers that it calls.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use super::{FLOW, GUESTS, LARGE_BYTES, ONE_EVENT, STREAMING, has_logged, large, serving};
use crate::harness::{Ask, Cluster, Flow, PATIENCE, raw, repo, wait_for, wait_until};

const CALLEES: &str = "capabilities.allowed_services = ['p2', 'p3', 'plain']";

fn upload(cluster: &Cluster, guest: &str, path: &str, body: &[u8]) -> (Vec<u8>, bool) {
    let write = |flow: &mut Flow| {
        flow.write(body.to_vec());
        flow.finish();
    };
    Flow::admitted(&cluster.call(0, guest, path).method("POST"), write).read_to_end()
}

#[test]
fn a_callees_stream_passes_as_it_comes_and_breaks_its_callers() {
    let cluster = serving(CALLEES);
    for guest in GUESTS {
        let relay = |path| {
            Flow::admitted(
                &cluster.call(0, guest, &format!("/relay/p3.torpor.internal{path}")),
                Flow::finish,
            )
        };
        relay(ONE_EVENT).expect("data: 0\n\n");
        cluster.wait_busy(0, 0);
        assert_eq!(relay("/events/2/10").read_to_end(), (b"data: 0\n\ndata: 1\n\n".into(), true));
        wait_until("a stream that breaks after its head", || {
            let mut broken = relay("/broken/2/100");
            let (body, is_complete) = broken.read_to_end();
            assert!(!(is_complete && body.starts_with(b"data")), "{guest}");
            !is_complete
        });
    }
}

#[test]
fn an_upload_reaches_a_callee_whether_that_streams_or_not() {
    let (cluster, large) = (serving(CALLEES), large());
    cluster.deploy("plain", FLOW, "");
    for guest in GUESTS {
        for (callee, bytes) in [("p2", LARGE_BYTES), ("plain", 1 << 20)] {
            let counted = upload(
                &cluster,
                guest,
                &format!("/relay/{callee}.torpor.internal/count"),
                &large[..bytes],
            );
            assert_eq!(String::from_utf8_lossy(&counted.0), format!("{bytes} bytes"), "{guest}");
        }
    }
}

/// A node whose guests may reach a server that the test plays itself, and the path that relays to that.
pub fn with_server() -> (Cluster, TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address = listener.local_addr().unwrap();
    let cluster =
        serving(&format!("{CALLEES}\ncapabilities.allowed_outbound_hosts = ['http://{address}']"));
    GUESTS.iter().for_each(|guest| _ = cluster.call(0, guest, "/bytes/1").send());
    (cluster, listener, format!("/relay/{address}/"))
}

pub fn accept(listener: &TcpListener) -> Option<TcpStream> {
    let socket = listener.accept().ok()?.0;
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    Some(socket)
}

pub fn read_through(socket: &mut TcpStream, text: &str) {
    let (mut read, mut byte) = (Vec::new(), [0]);
    while !read.ends_with(text.as_bytes()) {
        socket.read_exact(&mut byte).unwrap();
        read.push(byte[0]);
    }
}

/// Makes a call, reads its guest's request through `end`, and answers that with a head.
fn begin_answer(ask: &Ask, listener: &TcpListener, end: &str) -> (TcpStream, Flow) {
    begin_answer_to(ask, Flow::finish, listener, end)
}

fn begin_answer_to(
    ask: &Ask,
    upload: fn(&mut Flow),
    listener: &TcpListener,
    end: &str,
) -> (TcpStream, Flow) {
    std::thread::scope(|scope| {
        let flow = scope.spawn(|| Flow::admitted(ask, upload));
        let mut server = wait_for("the guest", || accept(listener));
        read_through(&mut server, end);
        raw::send(
            &mut server,
            b"HTTP/1.1 200 OK\r\nconnection: close\r\ntransfer-encoding: chunked\r\n\r\n",
        );
        (server, flow.join().unwrap())
    })
}

#[test]
fn a_servers_stream_passes_as_it_comes_and_ends_only_as_that_does() {
    let (cluster, listener, path) = with_server();
    for (guest, end) in GUESTS.into_iter().flat_map(|it| [(it, "0\r\n\r\n"), (it, "")]) {
        let (mut server, mut flow) =
            begin_answer(&cluster.call(0, guest, &path), &listener, "0\r\n\r\n");
        for word in ["one", "two"] {
            write!(server, "3\r\n{word}\r\n").unwrap();
            flow.expect(word);
        }
        raw::send(&mut { server }, end.as_bytes());
        assert_eq!(flow.read_to_end(), (Vec::new(), !end.is_empty()), "{guest}");
    }
}

#[test]
#[ignore = "needs the components that `guests/build.sh large` builds"]
fn the_openai_package_passes_each_word_on_as_it_comes_and_a_cut_answer_stays_cut() {
    let (cluster, listener, _) = with_server();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let rest = format!("{STREAMING}capabilities.allowed_outbound_hosts = ['{url}']");
    let script = repo("guests/probe-js/bundled/chat.js");
    let manifest = format!("name = 'chat'\nsource = 'app.wasm'\nbuild.script = {script:?}\n{rest}");
    std::fs::write(cluster.path("torpor.toml"), manifest).unwrap();
    cluster.change(&["deploy", "--build"]);
    for end in ["0\r\n\r\n", ""] {
        let (mut server, mut flow) =
            begin_answer(&cluster.call(0, "chat", &format!("/?{url}")), &listener, "true}");
        for word in ["one", "two"] {
            let event = format!(
                "data: {}\n\n",
                serde_json::json!({"choices": [{"delta": {"content": word}}]})
            );
            write!(server, "{:x}\r\n{event}\r\n", event.len()).unwrap();
            flow.expect(word);
        }
        raw::send(&mut server, end.as_bytes());
        server.shutdown(std::net::Shutdown::Write).unwrap();
        assert_eq!(flow.read_to_end(), (Vec::new(), !end.is_empty()));
    }
}

/// An upload that has begun with one chunk.
pub fn begin_upload(cluster: &Cluster, guest: &str, path: &str) -> TcpStream {
    let mut client = raw::connect(&cluster.file.nodes[0].calls);
    let host = format!("host: {guest}.default.localhost");
    let start = format!(
        "POST {path} HTTP/1.1\r\n{host}\r\ntransfer-encoding: chunked\r\n\r\n5\r\nfirst\r\n"
    );
    raw::send(&mut client, start.as_bytes());
    client
}

#[test]
fn an_upload_reaches_its_server_as_it_comes_and_a_cut_one_gets_no_end() {
    let (cluster, listener, path) = with_server();
    for guest in GUESTS {
        let (mut client, mut server) = wait_for("a call that is not refused", || {
            let client = begin_upload(&cluster, guest, &path);
            client.set_nonblocking(true).unwrap();
            let is_refused = || client.peek(&mut [0]).is_ok().then_some(None);
            let server = wait_for("the guest", || accept(&listener).map(Some).or_else(is_refused));
            Some((client, server?))
        });
        read_through(&mut server, "first");
        // The request's first fence passes.
        std::thread::sleep(std::time::Duration::from_millis(300));
        raw::send(&mut client, b"6\r\nsecond\r\n");
        read_through(&mut server, "second");
        raw::send(&mut client, b"no chunk\r\n");
        let mut rest = Vec::new();
        let _may_be_reset = server.read_to_end(&mut rest);
        assert!(!rest.contains(&b'0'), "{guest}: {rest:?}");
    }
}

#[test]
fn trailers_pass_to_a_server_and_back() {
    let (cluster, listener, path) = with_server();
    for guest in GUESTS {
        let ask = cluster.call(0, guest, &path).method("POST").version(http::Version::HTTP_2);
        let (mut server, mut flow) = begin_answer_to(
            &ask,
            |it| it.write_trailer("x-sum", "3"),
            &listener,
            "0\r\nx-sum: 3\r\n\r\n",
        );
        raw::send(&mut server, b"0\r\nx-sum: 4\r\n\r\n");
        assert_eq!(flow.read_to_end(), (Vec::new(), true));
        assert!(flow.trailers.get("x-sum").is_some_and(|it| it == "4"), "{guest}");
    }
}

#[test]
fn a_callee_never_takes_a_cut_upload_for_a_whole_one() {
    let cluster = serving(CALLEES);
    for guest in GUESTS {
        let mut client = wait_for("a call that is not refused", || {
            let client = begin_upload(&cluster, guest, "/relay/p2.torpor.internal/count");
            (0..50).any(|_| cluster.busy_cells(0) == 2).then_some(client)
        });
        raw::send(&mut client, b"no chunk\r\n");
        cluster.wait_busy(0, 0);
    }
    upload(&cluster, "p2", "/count", b"all");
    wait_until("its line", || has_logged(&cluster, "p2", "3 bytes\n"));
    assert!(!has_logged(&cluster, "p2", "5 bytes\n"));
}

#[test]
fn a_caller_that_seldom_looks_gets_its_callees_stream_and_its_success() {
    let cluster = serving(CALLEES);
    let calls = ["p2", "p2-whole"].map(|guest| {
        let ask = cluster.call(0, guest, "/glance/p3.torpor.internal/events/2/300");
        // The code is loaded, so the callee is not refused.
        cluster.call(0, "p3", "/bytes/1").send();
        std::thread::spawn(move || ask.send().body)
    });
    assert_eq!(calls.map(|it| it.join().unwrap()), ["18 bytes"; 2]);
}

#[test]
fn a_callees_pause_runs_into_its_callers_between_bytes_timeout() {
    let cluster = Cluster::start(1);
    cluster.deploy("p2", FLOW, STREAMING);
    cluster.deploy("caller", "guests/capable_p3.wasm", &format!("{STREAMING}{CALLEES}"));
    let fetch = |rest: &str| {
        let ask =
            cluster.call(0, "caller", "/").post(format!("fetch http://p2.torpor.internal{rest}"));
        wait_for("a callee that is not refused", || {
            Some(ask.send().text().to_owned()).filter(|it| !it.starts_with("503"))
        })
    };
    assert!(fetch("/events/2/10 gap=100000").ends_with("data: 1\n\n"));
    // This guest answers with what it has got.
    assert!(fetch(&format!("{ONE_EVENT} gap=50")).ends_with("data: 0\n\n"));
    cluster.wait_busy(0, 0);
}

#[test]
fn a_write_to_a_request_that_is_denied_ends() {
    let cluster = serving("");
    for guest in GUESTS {
        let answer = cluster.call(0, guest, "/post/user@p2.torpor.internal/9000000").send();
        assert_eq!(answer.body, "Err(ErrorCode::HttpRequestDenied)", "{guest}");
    }
}

#[test]
fn each_piece_gives_a_callee_the_whole_timeout_anew() {
    let cluster = Cluster::start(1);
    let settings = format!("streaming = true\nlimits.timeout = '24s'\n{CALLEES}");
    for service in ["caller", "p3"] {
        cluster.deploy(service, "guests/flow_p3.wasm", &settings);
    }
    let ask = cluster.call(0, "caller", "/relay/p3.torpor.internal/echo").method("POST");
    let mut flow = Flow::admitted(&ask, |_| {});
    // The first pause is under an eighth of the timeout, and the two together are over it.
    for pause_ms in [2700, 21_700] {
        std::thread::sleep(std::time::Duration::from_millis(pause_ms));
        flow.write("word");
        flow.expect("word");
    }
}

/// Reads for more than twice the `timeout` of [`impatient`] guests, with no pause near as long as one.
fn read_slowly(socket: &mut TcpStream, piece_bytes: usize) {
    for _ in 0..120 {
        socket.read_exact(&mut vec![0; piece_bytes]).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
}

/// A node with `front`, which may call `back` and the server.
fn impatient() -> (Cluster, TcpListener) {
    let (cluster, listener, _) = with_server();
    let rest = format!(
        "streaming = true\nlimits.timeout = '5s'\ncapabilities.allowed_services = ['back']
        capabilities.allowed_outbound_hosts = ['http://{}']",
        listener.local_addr().unwrap()
    );
    for service in ["back", "front"] {
        cluster.deploy(service, FLOW, &rest);
        assert_eq!(cluster.call(0, service, "/bytes/1").send().status, 200);
    }
    (cluster, listener)
}

#[test]
fn a_callee_that_waits_for_its_callers_slow_client_is_not_cut_off() {
    let (cluster, _) = impatient();
    let mut socket = raw::connect_narrowly(&cluster.file.nodes[0].calls);
    let request = "GET /relay/back.torpor.internal/bytes/9000000 HTTP/1.1\r\nhost: front.default.localhost\r\n\r\n";
    raw::send(&mut socket, request.as_bytes());
    read_slowly(&mut socket, 1300);
    socket.read_exact(&mut vec![0; 8_000_000]).unwrap();
}

#[test]
fn an_upload_that_a_slow_server_takes_from_a_callee_keeps_both_calls_alive() {
    const BYTES: usize = 4 << 20;
    let (cluster, listener) = impatient();
    socket2::SockRef::from(&listener).set_recv_buffer_size(32 << 10).unwrap();
    let path = format!("/relay/back.torpor.internal/relay/{}/", listener.local_addr().unwrap());
    let ask = cluster.call(0, "front", &path).post("x".repeat(BYTES) + "end");
    let call = std::thread::spawn(move || ask.once());
    let mut server = wait_for("the guest", || accept(&listener));
    read_slowly(&mut server, 20 << 10);
    let mut rest = std::io::BufReader::new(&server).bytes().map(Result::unwrap);
    assert!(rest.any(|it| it == b'n'));
    raw::send(&mut server, b"HTTP/1.1 200 OK\r\ncontent-length: 6\r\n\r\nstored");
    assert_eq!(call.join().unwrap().unwrap().body, "stored");
}

#[test]
fn an_upload_that_is_checked_and_then_stored_slowly_keeps_its_call_alive() {
    const SCRIPT: &str = "export default { async fetch(request) {
        const [body, url] = [await request.arrayBuffer(), request.headers.get('x-server')];
        await (await fetch(url, { method: 'POST', body })).text();
        return new Response(await (await fetch(url, { method: 'PUT', body })).text());
    } }";
    let (cluster, listener, _) = with_server();
    socket2::SockRef::from(&listener).set_recv_buffer_size(32 << 10).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let manifest = format!(
        "name = 'js'\nsource = 'app.wasm'\nbuild.script = 'app.js'\nstreaming = true
        limits.timeout = '5s'\ncapabilities.allowed_outbound_hosts = ['{url}']"
    );
    std::fs::write(cluster.path("torpor.toml"), manifest).unwrap();
    std::fs::write(cluster.path("app.js"), SCRIPT).unwrap();
    cluster.change(&["deploy", "--build"]);
    let ask = cluster.call(0, "js", "/").header("x-server", &url).post("x".repeat(4 << 20) + "end");
    let call = std::thread::spawn(move || ask.once());
    for is_store in [false, true] {
        let mut server = wait_for("the guest", || accept(&listener));
        read_through(&mut server, "\r\n\r\n");
        if is_store {
            read_slowly(&mut server, 20 << 10);
        }
        let mut rest = std::io::BufReader::new(&server).bytes().map(Result::unwrap);
        assert!(rest.any(|it| it == b'n'));
        raw::send(
            &mut server,
            b"HTTP/1.1 200 OK\r\ncontent-length: 6\r\nconnection: close\r\n\r\nstored",
        );
        server.read_to_end(&mut Vec::new()).unwrap();
    }
    assert_eq!(call.join().unwrap().unwrap().body, "stored");
}
