//! The connection rules, against an edge that only measures bodies.

mod crowds;
mod generated;
mod hang_ups;
mod last_bytes;
mod refusals;
mod shared;
mod transfers;

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use http::{Request, StatusCode};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use torpor_fair::Budget;
use torpor_model::limits::HEADER_BYTES_MAX;

use super::*;
use crate::budget::tests::{take_all, tenant};
use crate::workers::Workers;

const MIB: usize = 1 << 20;
const WAIT_MAX: Duration = Duration::from_secs(30);

struct Measuring(Budget);

impl Edge for Measuring {
    async fn answer(&self, head: &Parts, body: &mut Body, slot: &ConnectionSlot) -> Answer {
        let tenant = tenant(head.uri.path().trim_start_matches('/'));
        let read = async {
            slot.serve(tenant.as_ref())?;
            if head.uri.query() == Some("forever") {
                std::future::pending::<()>().await;
            }
            body.read(MIB, WAIT_MAX, self.0.open(tenant.clone())).await
        };
        match read.await {
            Ok(bytes) => answer_of(StatusCode::OK, "text/plain", format!("got {}", bytes.len())),
            Err(problem) => self.refuse(head, problem),
        }
    }

    fn refuse(&self, _: &Parts, problem: Problem) -> Answer {
        problem_answer(&problem, false)
    }
}

async fn bind(connections_max: usize) -> (Listener, SocketAddr) {
    bind_within(Crowd { connections: connections_max, bytes: 64 * MIB }).await
}

async fn bind_within(bound: Crowd) -> (Listener, SocketAddr) {
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = socket.local_addr().unwrap();
    (Listener::new(socket, bound).unwrap(), address)
}

async fn start(connections_max: usize, budget: &Budget) -> SocketAddr {
    let (listener, address) = bind(connections_max).await;
    tokio::spawn(listener.serve(Measuring(budget.clone()), Workers::of([Handle::current()])));
    address
}

/// Like many simple clients, it reads nothing until it has sent everything.
async fn post(address: SocketAddr, header: &str, body_bytes: usize) -> String {
    post_as("acme", address, header, body_bytes).await
}

async fn post_as(tenant: &str, address: SocketAddr, header: &str, body_bytes: usize) -> String {
    let mut stream = TcpStream::connect(address).await.unwrap();
    let head = format!(
        "POST /{tenant} HTTP/1.1\r\nconnection: close\r\nx: {header}\r\ncontent-length: {body_bytes}\r\n\r\n"
    );
    stream.write_all(&[head.as_bytes(), &vec![0; body_bytes]].concat()).await.unwrap();
    let mut answer = String::new();
    tokio::time::timeout(WAIT_MAX, stream.read_to_string(&mut answer)).await.unwrap().unwrap();
    answer
}

#[tokio::test]
async fn a_client_that_is_still_sending_gets_its_refusal() {
    let address = start(64, &Budget::new(4 * MIB)).await;
    assert!(post(address, "", MIB).await.ends_with("got 1048576"));
    assert!(post(address, "", 32 * MIB).await.contains("over the limit of 1MiB"));
    let long = "x".repeat(2 * HEADER_BYTES_MAX);
    assert!(post(address, &long, 32 * MIB).await.contains("over the limit of 64KiB"));
}

#[tokio::test]
async fn a_body_in_a_coding_that_nobody_would_undo_is_refused() {
    let address = start(64, &Budget::new(4 * MIB)).await;
    for (codings, expected) in [
        ("Chunked", "got 3"),
        ("gzip, chunked", "only transfer coding"),
        ("chunked\r\ntransfer-encoding: chunked", "only transfer coding"),
    ] {
        let mut stream = TcpStream::connect(address).await.unwrap();
        let head =
            format!("POST /acme HTTP/1.1\r\nconnection: close\r\ntransfer-encoding: {codings}");
        stream.write_all(format!("{head}\r\n\r\n3\r\nabc\r\n0\r\n\r\n").as_bytes()).await.unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).await.unwrap();
        assert!(answer.contains(expected), "{answer}");
    }
}

#[tokio::test]
async fn without_room_a_large_body_is_refused_and_a_small_one_is_not() {
    let budget = Budget::new(4 * MIB);
    let address = start(64, &budget).await;
    let held = take_all(&budget, "acme", MIB);
    assert!(post(address, "", MIB).await.contains("no room for more bodies"));
    assert!(post(address, "", 100).await.ends_with("got 100"));
    drop(held);
    assert_eq!(budget.used(), 0);
}

async fn put_to_work(address: SocketAddr, connections: usize) -> Vec<TcpStream> {
    let mut working = Vec::new();
    for _ in 0..connections {
        let mut stream = TcpStream::connect(address).await.unwrap();
        // Once the first is answered, the second has begun.
        stream
            .write_all(b"GET /acme HTTP/1.1\r\n\r\nGET /acme?forever HTTP/1.1\r\n\r\n")
            .await
            .unwrap();
        stream.read_exact(&mut [0]).await.unwrap();
        working.push(stream);
    }
    // The listener goes by its last count for 5 ms. A longer pause changes nothing.
    tokio::time::sleep(Duration::from_millis(20)).await;
    working
}

#[tokio::test]
async fn a_connection_beyond_the_bound_is_told_so_if_all_others_are_at_work() {
    let address = start(8, &Budget::new(MIB)).await;
    let _working = put_to_work(address, 7).await;
    for _ in 0..8 {
        let answer = post(address, "", 0).await;
        assert!(answer.contains("too many connections"), "{answer}");
    }
}

#[tokio::test]
async fn connections_that_keep_the_node_waiting_make_room_and_an_upload_that_moves_stays() {
    let address = start(32, &Budget::new(MIB)).await;
    let unfinished = b"POST /acme HTTP/1.1\r\nconnection: close\r\ncontent-length: 49\r\n\r\n";
    let mut uploading = TcpStream::connect(address).await.unwrap();
    uploading.write_all(unfinished).await.unwrap();
    let mut flood = Vec::new();
    for start in [&b""[..], b"GET / HTTP/1.1\r\nx:", b"GET /other HTTP/1.1\r\n\r\n"].repeat(16) {
        flood.push(TcpStream::connect(address).await.unwrap());
        flood.last_mut().unwrap().write_all(start).await.unwrap();
    }
    assert!(post(address, "", 1).await.ends_with("got 1"));

    for tenant in 0..48 {
        let head = format!("POST /t{tenant} HTTP/1.1\r\ncontent-length: 2\r\n\r\n1");
        flood.push(TcpStream::connect(address).await.unwrap());
        flood.last_mut().unwrap().write_all(head.as_bytes()).await.unwrap();
        // A tenant's share is two connections here, and the end of the last post may be on its way.
        let answer = post_as(&format!("p{tenant}"), address, "", 1).await;
        assert!(answer.ends_with("got 1"), "{answer}");
        uploading.write_all(b"x").await.unwrap();
    }
    let mut answer = String::new();
    uploading.write_all(b"x").await.unwrap();
    uploading.read_to_string(&mut answer).await.unwrap();
    assert!(answer.ends_with("got 49"), "{answer}");
}

#[tokio::test]
async fn connections_that_are_at_work_cannot_fill_the_memory_with_buffers_that_once_grew() {
    let address = start(1024, &Budget::new(MIB)).await;
    let head = format!("GET /flood HTTP/1.1\r\nx: {}\r\n\r\n", "x".repeat(7 * HEADER_BYTES_MAX));
    let mut flood = Vec::new();
    for _ in 0..64 {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream
            .write_all(format!("{head}GET /flood?forever HTTP/1.1\r\n\r\n").as_bytes())
            .await
            .unwrap();
        let _answered_or_evicted =
            tokio::time::timeout(WAIT_MAX, stream.read(&mut [0])).await.unwrap();
        flood.push(stream);
    }
    assert!(post(address, "", 1).await.ends_with("got 1"));
}

#[tokio::test]
async fn a_tenant_cannot_keep_every_connection() {
    keep_connections_after(b"GET /flood HTTP/1.1\r\n\r\n").await;
    keep_connections_after(b"GET /flood HTTP/1.1\r\n\r\nGET /flood?forever HTTP/1.1\r\n\r\n").await;
}

async fn keep_connections_after(requests: &[u8]) {
    let address = start(64, &Budget::new(MIB)).await;
    let mut kept = Vec::new();
    let refusal = loop {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(requests).await.unwrap();
        let mut answer = [0; 12];
        stream.read_exact(&mut answer).await.unwrap();
        if &answer != b"HTTP/1.1 200" {
            let mut rest = String::new();
            stream.read_to_string(&mut rest).await.unwrap();
            break rest;
        }
        kept.push(stream);
    };
    assert!(refusal.contains("more connections of this tenant") && kept.len() == 50, "{refusal}");
    assert!(post(address, "", 1).await.ends_with("got 1"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listener_that_closes_answers_every_request_that_was_sent() {
    let (listener, address) = bind(1024).await;
    let (table, edge) = (listener.connection_table(), Measuring(Budget::new(MIB)));
    let serving = tokio::spawn(listener.serve(edge, Workers::of([Handle::current()])));
    let _silent = TcpStream::connect(address).await.unwrap();
    let (answered, mut answers) = tokio::sync::watch::channel(0);
    let client = |keeps_alive: bool| {
        let answered = answered.clone();
        tokio::spawn(async move {
            loop {
                let stream = match TcpStream::connect(address).await {
                    Ok(stream) => TokioIo::new(stream),
                    Err(error) => return assert_eq!(error.kind(), ErrorKind::ConnectionRefused),
                };
                let (mut sender, connection) = http1::handshake(stream).await.unwrap();
                tokio::spawn(connection);
                loop {
                    sender.ready().await.unwrap();
                    let request = Request::get("/acme").body(String::new()).unwrap();
                    let answer = sender.send_request(request).await.unwrap();
                    let is_last = answer.headers().contains_key("connection");
                    assert_eq!(answer.collect().await.unwrap().to_bytes(), "got 0");
                    answered.send_modify(|count| *count += 1);
                    if is_last || !keeps_alive {
                        break;
                    }
                }
            }
        })
    };
    let clients = [true, true, false, false].map(client);
    answers.wait_for(|count| *count > 200).await.unwrap();
    table.close();
    for task in clients.into_iter().chain([serving]) {
        tokio::time::timeout(WAIT_MAX, task).await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn an_http2_stream_outlasts_the_goaway_of_a_listener_that_closes() {
    let (listener, address) = bind(8).await;
    let (table, edge) = (listener.connection_table(), Measuring(Budget::new(MIB)));
    let serving = tokio::spawn(listener.serve(edge, Workers::of([Handle::current()])));
    let stream = TokioIo::new(TcpStream::connect(address).await.unwrap());
    let (mut sender, connection) = http2::handshake(TokioExecutor::new(), stream).await.unwrap();
    tokio::spawn(connection);
    let request = |body: oneshot::Receiver<&'static str>| {
        let frame = async { body.await.map(|text| Frame::data(Bytes::from(text))) };
        let body = StreamBody::new(Box::pin(futures_util::stream::once(frame)));
        Request::post("http://node/acme").body(body).unwrap()
    };
    let (finish, body) = oneshot::channel();
    let slow = sender.send_request(request(body));
    table.close();
    loop {
        let (send, body) = oneshot::channel();
        send.send("").unwrap();
        if sender.send_request(request(body)).await.is_err() {
            break;
        }
    }
    finish.send("late").unwrap();
    assert_eq!(slow.await.unwrap().collect().await.unwrap().to_bytes(), "got 4");
    tokio::time::timeout(WAIT_MAX, serving).await.unwrap().unwrap();
}

#[tokio::test]
async fn connections_that_nobody_accepts_are_visible() {
    let (listener, address) = bind(8).await;
    let backlog = || listener.connection_table().levels(["backlog", "", ""]).next().unwrap().depth;
    assert_eq!(backlog(), 0);
    let _waiting = [TcpStream::connect(address).await, TcpStream::connect(address).await];
    let seen = async {
        while backlog() != 2 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(WAIT_MAX, seen).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_never_finishes_its_head_is_closed() {
    let address = start(8, &Budget::new(MIB)).await;
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(b"GET / HTTP/1.1\r\nx:").await.unwrap();
    let began = tokio::time::Instant::now();
    let mut answer = Vec::new();
    let _closed_or_reset = stream.read_to_end(&mut answer).await;
    assert!(answer.is_empty() && began.elapsed() >= Duration::from_secs(60));
}

#[tokio::test]
async fn a_head_that_cannot_be_parsed_gets_a_problem_even_after_a_good_request() {
    let address = start(8, &Budget::new(MIB)).await;
    let many = format!("GET / HTTP/1.1\r\n{}\r\n", "a: b\r\n".repeat(2000));
    for (head, cause) in [("GET / / /\r\n\r\n", "not well-formed"), (&many, "over 1024 headers")] {
        for first in ["", "GET /acme HTTP/1.1\r\n\r\n"] {
            let mut stream = TcpStream::connect(address).await.unwrap();
            stream.write_all([first, head].concat().as_bytes()).await.unwrap();
            let mut answers = String::new();
            stream.read_to_string(&mut answers).await.unwrap();
            let (before, problem) = answers.split_once("HTTP/1.1 400 Bad Request").unwrap();
            assert_eq!(before.ends_with("got 0"), !first.is_empty());
            assert!(problem.contains(cause) && problem.ends_with("}\n"), "{problem}");
            assert!(problem.contains("\r\ndate: "), "{problem}");
        }
    }
}

#[tokio::test]
async fn a_crowd_waits_in_the_kernel_while_its_thread_is_busy() {
    const CROWD: usize = 100;
    let ((listener, address), (workers, _threads)) =
        (bind(1000).await, Workers::start(1, 1).unwrap());
    let (_free, freed) = std::sync::mpsc::channel::<()>();
    workers.runtime(0).spawn(async move { freed.recv() });
    let _crowd = Vec::from_iter((0..CROWD).map(|_| std::net::TcpStream::connect(address).unwrap()));
    let (table, began) = (listener.connection_table(), std::time::Instant::now());
    tokio::spawn(listener.serve(Measuring(Budget::new(MIB)), workers));
    let accepted = || Vec::from_iter(table.levels([""; 3])).into_iter().nth_back(1).unwrap().depth;
    while accepted() < CROWD {
        assert!(began.elapsed() < WAIT_MAX, "a busy thread keeps newcomers out");
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    // Between the two batches, it has waited for the thread.
    assert!(began.elapsed() >= Duration::from_millis(50));
}

#[tokio::test]
async fn a_body_gets_no_part_of_a_room_that_cannot_hold_all_of_it() {
    let budget = Budget::new(4 * MIB);
    let address = start(64, &budget).await;
    let _held = take_all(&budget, "acme", MIB);
    let mut stream = TcpStream::connect(address).await.unwrap();
    let begun = format!("POST /acme HTTP/1.1\r\ncontent-length: {MIB}\r\n\r\nx");
    stream.write_all(begun.as_bytes()).await.unwrap();
    let mut status = [0; 12];
    stream.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 503");
}
