//! Clients that hold on to all they can: a small node stays within its memory, and serves others.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::harness::{
    Ask, Cluster, LONG_SLEEP, PATIENCE, PROBE, process, raw, wait_for, wait_until,
};
use crate::key_value::CAPABLE;
use crate::overload::level;

const MEMORY_MIB: u64 = 512;
const FLOODED: &str = "probe.flood.localhost";
const STREAMS: u32 = 4000;
/// A node that has taken nothing for this long has taken all that it will.
const STALL: Duration = Duration::from_secs(1);

fn small_node() -> Cluster {
    crate::harness::process::allow_many_files();
    let mut cluster = Cluster::start(1);
    cluster.configure(0, "memory", format!("{MEMORY_MIB}MiB"));
    cluster.power_cut();
    cluster.deploy("probe", PROBE, "");
    cluster.cli(&["tenant", "create", "flood"]).ok();
    cluster.cli(&["deploy", "--tenant", "flood"]).ok();
    cluster
}

/// Offers `bytes` on each of `count` connections, and reads nothing.
fn flood(address: &str, count: usize, bytes: &[u8]) -> Vec<TcpStream> {
    let mut sockets: Vec<_> = (0..count).map(|_| (raw::connect(address), bytes)).collect();
    sockets.iter().for_each(|(socket, _)| socket.set_nonblocking(true).unwrap());
    let (began, mut moved) = (Instant::now(), Instant::now());
    while moved.elapsed() < STALL {
        for (socket, unsent) in sockets.iter_mut().filter(|(_, unsent)| !unsent.is_empty()) {
            match socket.write(unsent) {
                Ok(sent) => (*unsent, moved) = (&unsent[sent..], Instant::now()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(_closed) => *unsent = &[],
            }
        }
        assert!(began.elapsed() < PATIENCE);
        std::thread::sleep(Duration::from_millis(1));
    }
    sockets.into_iter().map(|(socket, _)| socket).collect()
}

fn streams(count: u32, path: &str, more: &[(&str, &str)], flags: u8) -> Vec<u8> {
    let heads = (0..count).map(|index| raw::head(2 * index + 1, FLOODED, path, more, flags));
    heads.collect::<Vec<_>>().concat()
}

#[track_caller]
fn assert_unharmed(cluster: &Cluster) {
    assert_eq!(cluster.anonymous(0, "/healthz").once().unwrap().status, 200);
    assert_eq!(cluster.control(0, "/metrics").once().unwrap().status, 200);
    cluster.cli(&["list"]).ok();
    let body = "x".repeat(1 << 20);
    assert!(cluster.call(0, "probe", "/echo").post(body.clone()).send().text().ends_with(&body));
    let peak_mib = process::peak_kib(cluster.pid(0)) >> 10;
    assert!(peak_mib < MEMORY_MIB * 5 / 8, "the node's own process took {peak_mib} MiB");
    let log = std::fs::read_to_string(cluster.path("restarted-0.log")).unwrap();
    assert!(!log.contains("a cell host ended"), "{log}");
}

#[test]
fn heads_count_whether_they_are_finished_or_not() {
    let cluster = small_node();
    let (calls, long) = (&cluster.file.nodes[0].calls, "x".repeat(60_000));
    let bodiless = [raw::opening(), streams(1000, "/echo", &[("x", &long)], 0)].concat();
    let unfinished = format!("GET / HTTP/1.1\r\nx: {}", long.repeat(8)).into_bytes();
    // One field, and then 15,000 references to it.
    let packed = [&b"\x40\x01x\x01y"[..], &[0xbe; 15_000]].concat();
    let expanding = [raw::opening(), raw::frame(raw::HEADERS, 0, 1, &packed)].concat();
    for (count, bytes) in [(13, bodiless), (1000, unfinished), (600, expanding)] {
        let _open = flood(calls, count, &bytes);
        assert_unharmed(&cluster);
    }
}

#[test]
fn answers_that_nobody_takes_count() {
    let cluster = small_node();
    let requests = streams(STREAMS, "/bytes/2000", &[], raw::END_STREAM);
    let no_window = raw::frame(raw::SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]);
    for opening in [raw::opening(), [raw::PREFACE, &no_window].concat()] {
        let _open = flood(&cluster.file.nodes[0].calls, 200, &[&opening[..], &requests].concat());
        assert_unharmed(&cluster);
    }
}

/// Two running calls of the default tenant, whose bodies leave it no room for a large response.
struct Bodies<'a>(&'a Cluster, Vec<TcpStream>);

impl Bodies<'_> {
    fn of(cluster: &Cluster) -> Bodies<'_> {
        cluster.deploy("probe", PROBE, "limits.timeout = '15m'");
        Bodies(cluster, Vec::new())
    }

    fn are_held(&mut self) -> bool {
        let is_open =
            |it: &TcpStream| it.peek(&mut [0]).is_err_and(|it| it.kind() == ErrorKind::WouldBlock);
        self.1.retain(is_open);
        self.1.len() == 2
    }

    fn hold(&mut self) {
        const BYTES: usize = 15 << 20;
        let cluster = self.0;
        wait_until("two calls to run", || {
            if !self.are_held() {
                let head = format!("POST {LONG_SLEEP} HTTP/1.1\r\nhost: probe.default.localhost");
                let request =
                    format!("{head}\r\ncontent-length: {BYTES}\r\n\r\n{}", "x".repeat(BYTES));
                let mut client = raw::connect(&cluster.file.nodes[0].calls);
                let _sent_or_refused = client.write_all(request.as_bytes());
                client.set_nonblocking(true).unwrap();
                self.1.push(client);
            }
            cluster.control(0, "/v1/node").send().json(200)["cells"]["busy"] == 2 && self.are_held()
        });
    }
}

#[test]
fn a_call_that_ran_keeps_its_response_when_running_calls_hold_the_room() {
    let cluster = small_node();
    let mut bodies = Bodies::of(&cluster);
    let answer = wait_for("a call to run beside them", || {
        bodies.hold();
        let answer = cluster.call(0, "probe", "/bytes/15000000").once().unwrap();
        let is_lost = String::from_utf8_lossy(&answer.body).contains("response_too_large");
        (bodies.are_held() && (is_lost || answer.status == 200)).then_some(answer)
    });
    assert_eq!((answer.status, answer.body.len()), (200, 15_000_000));
}

#[test]
fn stalled_uploads_give_way_once_their_tenants_responses_need_the_reserve() {
    const BYTES: usize = 15 << 20;
    let cluster = small_node();
    let head = "POST /echo HTTP/1.1\r\nhost: probe.default.localhost\r\ntorpor-timeout-ms: 120000";
    let request = format!("{head}\r\ncontent-length: {BYTES}\r\n\r\n{}", "x".repeat(BYTES - 1));
    let uploads = flood(&cluster.file.nodes[0].calls, 2, request.as_bytes());
    let mut start = [0; 12];
    wait_until("an upload to be answered", || {
        cluster.call(0, "probe", "/bytes/15000000").once().unwrap();
        uploads.iter().any(|upload| upload.peek(&mut start).is_ok())
    });
    assert_eq!(&start, b"HTTP/1.1 503");
}

#[test]
fn slow_readers_cost_a_prompt_client_no_response() {
    let cluster = small_node();
    cluster.deploy("files", PROBE, "");
    let request = b"GET /bytes/8000000 HTTP/1.1\r\nhost: files.default.localhost\r\n\r\n";
    let ask = |_| {
        let mut reader = raw::connect(&cluster.file.nodes[0].calls);
        raw::send(&mut reader, request);
        reader.peek(&mut [0]).unwrap();
        reader
    };
    let _readers: Vec<_> = (0..8).map(ask).collect();
    assert_eq!(cluster.call(0, "probe", "/bytes/4500000").send().text().len(), 4_500_000);
}

#[test]
fn responses_wait_for_room_while_their_guests_go_on() {
    let cluster = small_node();
    cluster.deploy("tour", "guests/tour.wasm", "");
    let mut bodies = Bodies::of(&cluster);
    let is_served = || {
        let answer = cluster.call(0, "tour", "/outlive/15").once().unwrap();
        let has_run = answer.status != 503;
        assert!(!has_run || (answer.status, answer.body.len()) == (200, 15 << 20));
        has_run
    };
    wait_until("two calls to run while there is room for one response", || {
        bodies.hold();
        let served = std::thread::scope(|scope| {
            [(); 2].map(|()| scope.spawn(is_served)).map(|it| it.join().unwrap())
        });
        served == [true; 2] && bodies.are_held()
    });
}

#[test]
fn callees_answers_count_until_their_callers_host_takes_them() {
    const PAUSE: Duration = Duration::from_millis(100);
    let (cluster, mut attempt) = (small_node(), 0);
    cluster.deploy("caller", CAPABLE, "capabilities.allowed_services = ['probe']");
    wait_until("answers to wait for a frozen host", || {
        attempt += 1;
        // The ledger gives repeats of a key their answers with no help from a host.
        let fetch =
            format!("fetch http://probe.torpor.internal/bytes/1000000 idempotency-key={attempt}");
        let body = format!("times 1000\n{fetch}");
        let head = "POST / HTTP/1.1\r\nhost: caller.default.localhost";
        let request = format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        let mut callers = [(); 8].map(|()| raw::connect(&cluster.file.nodes[0].calls));
        callers.iter_mut().for_each(|it| raw::send(it, request.as_bytes()));
        std::thread::sleep(PAUSE * attempt);

        let hosts = process::children(cluster.pid(0), "cell-host");
        hosts.iter().for_each(|host| process::signal(*host, Signal::STOP));
        std::thread::sleep(PAUSE * attempt.min(10));
        let bytes = level(&cluster, "body_bytes", "depth");
        hosts.iter().for_each(|host| process::signal(*host, Signal::CONT));
        bytes >= 1e6
    });
}

#[test]
fn one_tenants_stalled_uploads_refuse_no_other_tenant() {
    let cluster = small_node();
    let calls = &cluster.file.nodes[0].calls;
    let stalled = |stream| {
        let head = raw::head(stream, FLOODED, "/echo", &[("content-length", "65000")], 0);
        [head, raw::frame(raw::DATA, 0, stream, &[0; 16_000]).repeat(3)].concat()
    };
    // Within the window that the node has yet to give.
    let _http2 = flood(
        calls,
        300,
        &[raw::opening(), (1..20).step_by(2).flat_map(stalled).collect()].concat(),
    );
    assert_unharmed(&cluster);
    let head = format!("POST /echo HTTP/1.1\r\nhost: {FLOODED}\r\ncontent-length: 65000\r\n\r\n");
    let _http1 = flood(calls, 2000, &[head.as_bytes(), &[0; 64_000]].concat());
    assert_unharmed(&cluster);
}

#[test]
fn idle_connections_make_room_on_both_listeners() {
    let cluster = small_node();
    let node = &cluster.file.nodes[0];
    let checks = [raw::opening(), streams(STREAMS, "/healthz", &[], raw::END_STREAM)].concat();
    let _open =
        [(&node.control, 50, &checks[..]), (&node.control, 4200, b""), (&node.calls, 2000, b"")]
            .map(|(address, count, bytes)| flood(address, count, bytes));
    assert_unharmed(&cluster);
}

#[test]
fn bodies_that_are_withheld_under_many_names_leave_seats_and_room_to_others() {
    let cluster = small_node();
    let calls = &cluster.file.nodes[0].calls;
    let head = |index: u32| {
        let host = format!("probe.invented{index}.localhost");
        let more = [("content-length", "9"), ("torpor-timeout-ms", "900000")];
        raw::head(2 * (index % 100) + 1, &host, "/echo", &more, 0)
    };
    let mut sockets = Vec::new();
    for first in (0..level(&cluster, "open_calls", "bound") as u32).step_by(100) {
        let mut socket = raw::connect(calls);
        let heads = Vec::from_iter((first..first + 100).flat_map(head));
        let last = raw::head(201, "localhost", "/", &[], raw::END_STREAM);
        raw::send(&mut socket, &[raw::opening(), heads, last].concat());
        raw::bodies_of_http2(&mut socket, 1);
        sockets.push(socket);
    }
    let began = Instant::now();
    // Ever smaller ones, so that they could fill the room to its last bytes.
    for (index, bytes) in (12..=20).rev().flat_map(|it| [1 << it; 40]).enumerate() {
        let mut socket = raw::connect(calls);
        let head = format!(
            "POST / HTTP/1.1\r\nHost: a.t{index}.localhost\r\nIdempotency-Key: k\r\n\
             Torpor-Timeout-Ms: 900000\r\nContent-Length: {}\r\n\r\n",
            bytes + 1
        );
        let _may_be_refused = socket.write_all(&[head.into_bytes(), vec![0; bytes]].concat());
        sockets.push(socket);
    }
    wait_until("all seats to be free", || level(&cluster, "open_calls", "depth") == 0.0);
    assert_has_room(&cluster, "probe.default.localhost");
    assert!(began.elapsed() < PATIENCE / 2, "it had to wait until they were given up");
}

#[test]
fn invented_names_share_one_pace_for_bodies_with_keys() {
    const CALLS: u32 = 16;
    let cluster = Cluster::start(1);
    let more =
        [("content-length", "8000000"), ("idempotency-key", "k"), ("torpor-timeout-ms", "2000")];
    let is_paced = |names: u32| {
        let head = |index: u32| {
            let host = format!("probe.of{names}no{}.localhost", index % names);
            raw::head(2 * index + 1, &host, "/echo", &more, 0)
        };
        let mut socket = raw::connect(&cluster.file.nodes[0].calls);
        raw::send(
            &mut socket,
            &Vec::from_iter(raw::opening().into_iter().chain((0..CALLS).flat_map(head))),
        );
        let answers = raw::bodies_of_http2(&mut socket, CALLS as usize);
        answers.iter().any(|it| it.contains("come faster than its share"))
    };
    assert!(is_paced(2));
    assert!(is_paced(CALLS));
}

/// Of the tenant `flood`, with the file `/large`.
fn deploy_site(cluster: &Cluster) {
    std::fs::create_dir(cluster.path("site")).unwrap();
    let large = Vec::from_iter((0..2 << 20).flat_map(|_| rand::random::<u64>().to_le_bytes()));
    std::fs::write(cluster.path("site/large"), large).unwrap();
    let manifest =
        "name = 'site'\nlimits.timeout = '15m'\nroutes = [{ route = '/', files = 'site' }]";
    std::fs::write(cluster.path("torpor.toml"), manifest).unwrap();
    cluster.cli(&["deploy", "--tenant", "flood"]).ok();
}

/// Asks for that file `count` times on one connection, and takes only the heads of the answers.
fn untaken_downloads(cluster: &Cluster, count: u32) -> TcpStream {
    let mut socket = raw::connect(&cluster.file.nodes[0].calls);
    let no_window = raw::frame(raw::SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]);
    let heads = (0..count).flat_map(|it| raw::get(2 * it + 1, "site.flood.localhost", "/large"));
    raw::send(&mut socket, &[raw::PREFACE, &no_window, &Vec::from_iter(heads)].concat());
    let kinds = std::iter::repeat_with(|| {
        let mut header = [0; 9];
        socket.read_exact(&mut header).unwrap();
        socket.read_exact(&mut vec![0; u16::from_be_bytes([header[1], header[2]]).into()]).unwrap();
        header[3]
    });
    kinds.filter(|kind| *kind == raw::HEADERS).take(count as usize).for_each(drop);
    socket
}

/// A busy machine may have the call refused for other causes.
#[track_caller]
fn assert_has_room(cluster: &Cluster, host: &str) {
    let ask = Ask::new(&cluster.file.nodes[0].calls, host, "/echo").post(vec![b'x'; 1 << 20]);
    wait_until("a call with a large body to succeed", || {
        let answer = ask.once().unwrap();
        assert!(!String::from_utf8_lossy(&answer.body).contains("no room"), "{answer:?}");
        answer.status == 200
    });
}

#[test]
fn a_few_slow_downloads_leave_room_for_their_tenants_uploads() {
    let cluster = small_node();
    deploy_site(&cluster);
    let _open = [(); 12].map(|()| untaken_downloads(&cluster, 5));
    assert_has_room(&cluster, FLOODED);
}

#[test]
fn no_number_of_downloads_takes_another_tenants_room_for_bodies() {
    let cluster = small_node();
    deploy_site(&cluster);
    let _open = [(); 50].map(|()| untaken_downloads(&cluster, 100));
    let room = |measure| level(&cluster, "body_bytes", measure);
    assert!(room("depth") < room("bound") * 0.6, "{} of {}", room("depth"), room("bound"));
    assert_has_room(&cluster, "probe.default.localhost");
}

#[test]
fn bodies_that_are_withheld_from_streaming_services_leave_cells_to_others() {
    const CELLS: u64 = 16;
    let mut cluster = Cluster::start_with(1, &["--cores", "1"]);
    cluster.configure(0, "cells", CELLS as i64);
    cluster.power_cut();
    cluster.deploy("probe", PROBE, "");
    cluster.manifest("flow", "guests/flow.wasm", "streaming = true\nlimits.timeout = '15m'");
    let mut withheld = Vec::new();
    for tenant in ["first", "second", "third"] {
        cluster.cli(&["deploy", "--tenant", tenant]).ok();
        let head = format!(
            "POST /count HTTP/1.1\r\nhost: flow.{tenant}.localhost\r\ncontent-length: 20000\r\n\r\n"
        );
        for _ in 0..CELLS {
            let busy = cluster.busy_cells(0);
            let socket = withheld.push_mut(raw::connect(&cluster.file.nodes[0].calls));
            raw::send(socket, head.as_bytes());
            socket.set_nonblocking(true).unwrap();
            wait_until("a call to start or end", || {
                socket.peek(&mut [0]).is_ok() || cluster.busy_cells(0) > busy
            });
        }
    }
    assert_eq!(cluster.busy_cells(0), CELLS / 8 * 7);
    let mut last = withheld.last().unwrap();
    last.set_nonblocking(false).unwrap();
    let refusal = raw::body_of_http1(&mut last);
    assert!(!refusal.contains("streams have their share"), "it did not wait in line: {refusal}");
    cluster.call(0, "probe", "/counter").send().text();
}

#[test]
fn stalled_uploads_to_a_streaming_service_count_with_what_hyper_buffers() {
    let cluster = small_node();
    cluster.deploy("flow", "guests/flow.wasm", "streaming = true\nlimits.timeout = '15m'");
    let ask = cluster.call(0, "flow", "/echo").method("POST").version(http::Version::HTTP_2);
    let mut unread = crate::harness::Flow::admitted(&ask, |_| {});
    unread.write(vec![0; 32 << 20]);
    // One for the window of the response, and one for the upload.
    wait_until("2 MiB to count", || level(&cluster, "body_bytes", "depth") >= f64::from(2 << 20));
}

#[test]
fn streams_whose_clients_all_fall_behind_leave_the_listener_open() {
    let cluster = small_node();
    deploy_site(&cluster);
    let bytes = |measure| level(&cluster, "call_connection_bytes", measure) as usize;
    // They come together, so each is admitted while it holds little. It then holds five times as much.
    let connect = |_| raw::connect(&cluster.file.nodes[0].calls);
    let mut sockets = Vec::from_iter((0..bytes("bound") / (60 << 10)).map(connect));
    wait_until("all to be accepted", || {
        level(&cluster, "call_connections", "depth") as usize >= sockets.len()
    });
    process::signal(cluster.pid(0), Signal::STOP);
    for socket in &mut sockets {
        raw::send(socket, b"GET /large HTTP/1.1\r\nHost: site.flood.localhost\r\n\r\n");
    }
    process::signal(cluster.pid(0), Signal::CONT);
    sockets.iter().for_each(|socket| _ = socket.peek(&mut [0]));
    std::thread::sleep(STALL);
    cluster.call(0, "probe", "/counter").send().text();
}

#[test]
fn heads_without_bodies_take_little_of_the_room_for_bodies() {
    let cluster = small_node();
    let heads =
        streams(100, "/echo", &[("content-length", "9"), ("torpor-timeout-ms", "900000")], 0);
    let last = raw::head(201, "localhost", "/", &[], raw::END_STREAM);
    let bytes = [raw::opening(), heads, last].concat();
    let mut sockets = flood(&cluster.file.nodes[0].calls, 40, &bytes);
    sockets
        .iter_mut()
        .for_each(|it| _ = it.set_nonblocking(false).and_then(|()| it.peek(&mut [0])));
    let (began, room) = (Instant::now(), |measure| level(&cluster, "body_bytes", measure));
    wait_until("the stalest to give way", || room("depth") < room("bound") / 3.0);
    assert!(began.elapsed() < PATIENCE / 2, "they held it until they were given up");
}
