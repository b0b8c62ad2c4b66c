//! Requests that lie unread in their sockets while a node is frozen.

use std::io::{Read, Write};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConnection, StreamOwned};

use crate::harness::process::{self, Signal};
use crate::harness::{Cluster, PROBE, raw, wait_until};
use crate::key_value::{CAPABLE, STORES, guest};
use crate::tls::trusting;

trait Stream: Read + Write {}
impl<T: Read + Write> Stream for T {}

/// One connection, over which requests are sent without waiting for answers.
struct Client {
    stream: Box<dyn Stream>,
    /// For HTTP/2.
    next_stream: Option<u32>,
    unanswered: usize,
}

impl Client {
    fn new(cluster: &Cluster, is_http2: bool, is_tls: bool) -> Client {
        let socket = raw::connect(&cluster.file.nodes[0].calls);
        let mut stream: Box<dyn Stream> = match is_tls {
            true => Box::new(StreamOwned::new(tls(cluster), socket)),
            false => Box::new(socket),
        };
        if is_http2 {
            raw::send(&mut stream, &raw::opening());
        }
        Client { stream, next_stream: is_http2.then_some(1), unanswered: 0 }
    }

    fn send(&mut self, service: &str, timeout_ms: u32, body: &str) {
        let (host, timeout) = (format!("{service}.default.localhost"), timeout_ms.to_string());
        let bytes = match &mut self.next_stream {
            Some(next) => {
                let stream = std::mem::replace(next, *next + 2);
                let head = |flags| {
                    raw::head(stream, &host, "/", &[("torpor-timeout-ms", &timeout)], flags)
                };
                let data = raw::frame(raw::DATA, raw::END_STREAM, stream, body.as_bytes());
                if body.is_empty() { head(raw::END_STREAM) } else { [head(0), data].concat() }
            }
            None => {
                let head =
                    format!("POST / HTTP/1.1\r\nhost: {host}\r\ntorpor-timeout-ms: {timeout}");
                format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).into()
            }
        };
        raw::send(&mut self.stream, &bytes);
        self.unanswered += 1;
    }

    fn answers(&mut self) -> Vec<String> {
        let count = std::mem::take(&mut self.unanswered);
        match self.next_stream {
            Some(_) => raw::bodies_of_http2(&mut self.stream, count),
            None => (0..count).map(|_| raw::body_of_http1(&mut self.stream)).collect(),
        }
    }
}

pub fn tls(cluster: &Cluster) -> ClientConnection {
    let config = trusting(CertificateDer::from_pem_file(cluster.path(".torpor/ca.pem")).unwrap());
    ClientConnection::new(Arc::new(config), "torpor.internal".try_into().unwrap()).unwrap()
}

const WRITE: &str = "kv default set late\nyes";
const READ: &str = "kv default exists late";

fn is_late(answer: &str) -> bool {
    answer.contains(r#""code":"deadline_exceeded""#) && answer.contains(r#""executed":"no""#)
}

fn is_refused(answer: &str) -> bool {
    answer.contains(r#""code":"overloaded""#) && answer.contains(r#""executed":"no""#)
}

fn is_undated(answer: &str) -> bool {
    is_refused(answer) && answer.contains("its deadline is in doubt")
}

/// Each kind of connection, which has been answered once.
fn open_clients(cluster: &Cluster) -> Vec<Client> {
    let open = |(is_http2, is_tls)| {
        let mut client = Client::new(cluster, is_http2, is_tls);
        client.send("app", 30_000, READ);
        client.answers();
        client
    };
    [(false, false), (false, true), (true, false), (true, true)].map(open).into()
}

fn start() -> Cluster {
    let cluster = Cluster::start(1);
    cluster.deploy("app", CAPABLE, STORES);
    cluster.deploy("brief", CAPABLE, &format!("{STORES}\nlimits.timeout = '500ms'"));
    cluster
}

fn freeze(cluster: &Cluster) {
    process::signal(cluster.pid(0), Signal::STOP);
    wait_until("the node to freeze", || process::is_stopped(cluster.pid(0)));
}

#[test]
fn calls_whose_deadlines_pass_unread_do_not_run_and_fresh_ones_behind_them_do() {
    let cluster = start();
    let (mut clients, mut mixed) = (open_clients(&cluster), open_clients(&cluster));
    freeze(&cluster);
    // These wait to be accepted.
    clients.extend([false, true].map(|is_http2| Client::new(&cluster, is_http2, false)));
    mixed.extend([false, true].map(|is_http2| Client::new(&cluster, is_http2, false)));
    for client in &mut clients {
        (0..5).for_each(|_| client.send("app", 200, WRITE));
        client.send("brief", 30_000, "");
    }
    for client in &mut mixed {
        client.send("brief", 30_000, WRITE);
        (0..5).for_each(|_| client.send("app", 200, WRITE));
    }
    sleep(Duration::from_secs(5));
    // The kernel dates a head only if it ends with the connection's last byte.
    mixed.iter_mut().for_each(|client| client.send("app", 4000, ""));
    process::signal(cluster.pid(0), Signal::CONT);

    for (index, answers) in clients.iter_mut().map(Client::answers).enumerate() {
        assert!(answers.iter().all(|answer| is_late(answer)), "client {index}: {answers:?}");
    }
    for (index, mut answers) in mixed.iter_mut().map(Client::answers).enumerate() {
        let fresh = answers.pop().unwrap();
        assert!(!is_late(&fresh) && !is_undated(&fresh), "client {index}: {fresh}");
        // Nothing tells the node which of the calls before a fresh one are fresh too.
        let is_unrun = |answer: &String| is_late(answer) || is_undated(answer);
        assert!(answers.iter().all(is_unrun), "client {index}: {answers:?}");
    }
    assert_eq!(["app", "brief"].map(|service| guest(&cluster, 0, service, READ)), ["false"; 2]);
}

#[test]
fn a_body_that_comes_later_does_not_date_its_head() {
    let cluster = start();
    let mut sockets = [(); 2].map(|()| raw::connect(&cluster.file.nodes[0].calls));
    let (host, length) = ("app.default.localhost", WRITE.len());
    let head = format!("POST / HTTP/1.1\r\nhost: {host}\r\ntorpor-timeout-ms: 500\r\n");
    freeze(&cluster);
    raw::send(&mut sockets[0], format!("{head}content-length: {length}\r\n\r\n").as_bytes());
    let head = raw::head(1, host, "/", &[("torpor-timeout-ms", "500")], 0);
    raw::send(&mut sockets[1], &[raw::opening(), head].concat());
    sleep(Duration::from_secs(1));
    raw::send(&mut sockets[0], WRITE.as_bytes());
    raw::send(&mut sockets[1], &raw::frame(raw::DATA, raw::END_STREAM, 1, WRITE.as_bytes()));
    process::signal(cluster.pid(0), Signal::CONT);
    let [http1, http2] = &mut sockets;
    for answer in [raw::body_of_http1(http1), raw::bodies_of_http2(http2, 1).concat()] {
        assert!(is_refused(&answer) || is_late(&answer), "{answer}");
    }
    assert_eq!(guest(&cluster, 0, "app", READ), "false");
}

#[test]
fn fresh_calls_that_cannot_be_dated_do_not_expire_early() {
    let cluster = start();
    cluster.deploy("short", CAPABLE, &format!("{STORES}\nlimits.timeout = '1s'"));
    let mut clients = open_clients(&cluster);
    freeze(&cluster);
    sleep(Duration::from_millis(1200));
    let sent = Instant::now();
    for client in &mut clients {
        // The last has its deadline from its service.
        (0..2).for_each(|_| client.send("app", 1000, &format!("{READ}\n{}", "x".repeat(10_000))));
        client.send("short", 900_000, READ);
    }
    process::signal(cluster.pid(0), Signal::CONT);
    for answers in clients.iter_mut().map(Client::answers) {
        let may_be_late = sent.elapsed() > Duration::from_millis(900);
        assert!(may_be_late || !answers.concat().contains("deadline_exceeded"), "{answers:?}");
    }
}

#[test]
fn a_fresh_call_with_a_large_body_runs_on_a_node_that_was_behind() {
    let cluster = start();
    let mut client = Client::new(&cluster, false, false);
    client.send("app", 30_000, READ);
    client.answers();
    freeze(&cluster);
    sleep(Duration::from_millis(500));
    client.send("app", 5000, &format!("{READ}\n{}", "x".repeat(10_000)));
    process::signal(cluster.pid(0), Signal::CONT);
    let answer = client.answers().concat();
    torpor_check::expect_failure("nothing dates its head", || assert_eq!(answer, "false"));
}

#[test]
fn a_call_whose_date_is_a_little_in_doubt_has_all_of_its_services_timeout() {
    const TIMEOUT: Duration = Duration::from_secs(8);
    let cluster = Cluster::start(1);
    cluster.deploy("app", CAPABLE, &format!("{STORES}\nlimits.timeout = '8s'"));
    let mut client = Client::new(&cluster, false, false);
    // A busy machine may make the freeze so long that the call is refused.
    wait_until("a call to run out of time", || {
        client.send("app", 900_000, READ);
        client.answers();
        freeze(&cluster);
        sleep(Duration::from_millis(250));
        let sent = Instant::now();
        client.send("app", 900_000, "sleep 800000");
        process::signal(cluster.pid(0), Signal::CONT);
        let answer = client.answers().concat();
        let took = sent.elapsed();
        assert!(is_refused(&answer) || took > TIMEOUT - Duration::from_millis(40), "{took:?}");
        answer.contains("deadline_exceeded")
    });
}

#[test]
fn a_connections_idle_time_counts_for_none_of_its_calls() {
    let cluster = start();
    let mut clients = open_clients(&cluster);
    clients.extend([false, true].map(|is_http2| Client::new(&cluster, is_http2, false)));
    sleep(Duration::from_secs(4));
    for client in &mut clients {
        (0..8).for_each(|_| client.send("app", 3000, READ));
        assert!(!client.answers().iter().any(|answer| is_late(answer)));
    }
}

#[test]
fn a_pipelined_call_waits_on_its_own_deadline() {
    let cluster = start();
    cluster.deploy("probe", PROBE, "");
    let mut client = Client::new(&cluster, false, false);
    raw::send(
        &mut client.stream,
        b"GET /sleep/1000 HTTP/1.1\r\nhost: probe.default.localhost\r\n\r\n",
    );
    client.unanswered += 1;
    for _ in 0..3 {
        client.send("app", 200, WRITE);
        sleep(Duration::from_millis(50));
    }
    let answers = client.answers();
    assert!(answers[0] != "slept" || answers[1..].iter().all(|it| is_late(it)), "{answers:?}");
}

#[test]
fn many_small_frames_during_a_stall_end_no_connection() {
    const FRAMES: usize = 5000;
    let cluster = Cluster::start(1);
    cluster.deploy("probe", PROBE, "");
    let node = &cluster.file.nodes[0];
    let (mut calls, mut control) = (raw::connect(&node.calls), raw::connect(&node.control));
    let in_pieces = |head: Vec<u8>, stream, last: &[u8]| {
        let pieces = raw::frame(raw::DATA, 0, stream, b" ").repeat(FRAMES);
        [head, pieces, raw::frame(raw::DATA, raw::END_STREAM, stream, last)].concat()
    };
    // A tenant's token is checked before its body is read.
    let token = format!("Bearer {}", cluster.cli(&["tenant", "token"]).ok().trim());
    let path = "/v1/tenants/default/services/probe/generations";
    let change = raw::head(1, "node", path, &[("authorization", &token)], 0);
    let call = raw::head(1, "probe.default.localhost", "/echo", &[], 0);
    freeze(&cluster);
    raw::send(&mut calls, &[raw::opening(), in_pieces(call, 1, b"end")].concat());
    raw::send(
        &mut control,
        &[raw::opening(), in_pieces(change, 1, br#"{"rollback_to":1}"#)].concat(),
    );
    process::signal(cluster.pid(0), Signal::CONT);

    let echo = raw::bodies_of_http2(&mut calls, 1).concat();
    assert!(echo.ends_with(&(" ".repeat(FRAMES) + "end")) || echo.contains(r#""executed":"no""#));
    let acknowledgment = raw::bodies_of_http2(&mut control, 1).concat();
    assert!(acknowledgment.contains(r#""generation":2"#), "{acknowledgment}");
}

#[test]
fn uploads_that_lay_unread_on_one_http2_connection_do_not_wait_for_each_other() {
    let cluster = Cluster::start(1);
    cluster.deploy("probe", PROBE, "");
    cluster.call(0, "probe", "/counter").send().text();
    // Each frame counts as more than its bytes, so this needs no larger window than a connection begins with.
    let upload = |stream| {
        let data = raw::frame(raw::DATA, 0, stream, &[b'x'; 50]).repeat(300);
        let head = raw::head(
            stream,
            "probe.default.localhost",
            "/counter",
            &[("content-length", "20000")],
            0,
        );
        [head, data, raw::frame(raw::DATA, raw::END_STREAM, stream, &[b'x'; 5000])].concat()
    };
    let mut socket = raw::connect(&cluster.file.nodes[0].calls);
    raw::send(
        &mut socket,
        &[raw::opening(), raw::head(1, "localhost", "/", &[], raw::END_STREAM)].concat(),
    );
    raw::bodies_of_http2(&mut socket, 1);
    process::signal(cluster.pid(0), Signal::STOP);
    wait_until("the node to stop", || process::is_stopped(cluster.pid(0)));
    raw::send(&mut socket, &[3, 5, 7].map(upload).concat());
    sleep(Duration::from_millis(300));
    process::signal(cluster.pid(0), Signal::CONT);
    let bodies = raw::bodies_of_http2(&mut socket, 3);
    assert!(!bodies.concat().contains("behind with the connection"), "{bodies:?}");
}

#[test]
fn a_node_that_starts_beside_a_silent_member_takes_no_connection_before_it_reads_them() {
    let mut cluster = Cluster::start(3);
    freeze(&cluster);
    let node = &cluster.file.nodes[1];
    for address in [node.calls.clone(), node.control.clone()] {
        cluster.kill(1);
        let began = Instant::now();
        cluster.restart(1);
        wait_until("it to listen", || std::net::TcpStream::connect(&address).is_ok());
        // It reads nothing while it waits for that member's answer.
        assert!(began.elapsed() >= Duration::from_millis(500), "{:?}", began.elapsed());
    }
    process::signal(cluster.pid(0), Signal::CONT);
}
