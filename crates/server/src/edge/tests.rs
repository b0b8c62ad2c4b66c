//! The connection rules, against an edge that only measures bodies.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use torpor_model::limits::HEADER_BYTES_MAX;

use super::*;
use crate::budget::Budget;

const MIB: usize = 1 << 20;
const WAIT_MAX: Duration = Duration::from_secs(30);

struct Measuring(Budget);

impl Edge for Measuring {
    async fn answer(&self, head: &Parts, body: &mut Body) -> Answer {
        match body.read(MIB, WAIT_MAX, &self.0).await {
            Ok(bytes) => answer_of(StatusCode::OK, "text/plain", format!("got {}", bytes.len())),
            Err(problem) => self.refuse(head, problem),
        }
    }

    fn refuse(&self, _: &Parts, problem: Problem) -> Answer {
        problem_answer(&problem, false)
    }
}

async fn start(connections_max: usize, budget: &Budget) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve(listener, connections_max, Measuring(budget.clone())));
    address
}

/// Like many simple clients, it reads nothing until it has sent everything.
async fn post(address: SocketAddr, header: &str, body_bytes: usize) -> String {
    let mut stream = TcpStream::connect(address).await.unwrap();
    let head = format!(
        "POST / HTTP/1.1\r\nconnection: close\r\nx: {header}\r\ncontent-length: {body_bytes}\r\n\r\n"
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
async fn without_room_a_large_body_is_refused_and_a_small_one_is_not() {
    let budget = Budget::new(4 * MIB);
    let address = start(64, &budget).await;
    let held = [budget.claim(2 * MIB).await, budget.claim(MIB).await];
    assert!(post(address, "", MIB).await.contains("no room for more bodies"));
    assert!(post(address, "", 100).await.ends_with("got 100"));
    drop(held);
    assert_eq!(budget.bytes_used(), 0);
}

#[tokio::test]
async fn a_connection_beyond_the_bound_is_told_so() {
    let address = start(8, &Budget::new(MIB)).await;
    let mut idle = Vec::new();
    for _ in 0..7 {
        idle.push(TcpStream::connect(address).await.unwrap());
    }
    assert!(post(address, "", 0).await.contains("too many connections"));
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
