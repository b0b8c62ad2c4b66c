//! A slow client whose last answers are still in the kernel. If it wrote to a closed socket, a reset would discard them.

use std::sync::Arc;

use tokio::task::JoinHandle;

use super::*;

const ANSWERS: usize = 100;
const REQUEST: &[u8] = b"GET /acme HTTP/1.1\r\n\r\n";

struct Served {
    address: SocketAddr,
    table: Arc<ConnectionTable>,
    task: JoinHandle<()>,
}

/// Returns once the listener has written all answers, of which the client has room for a few.
async fn serve_slow_client(last_request: &[u8]) -> (Served, TcpStream) {
    let (listener, address) = bind(32).await;
    let (table, edge) = (listener.connection_table(), Measuring(Budget::new(MIB)));
    let task = tokio::spawn(listener.serve(edge, Workers::of([Handle::current()])));
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(1).unwrap();
    let mut slow = socket.connect(address).await.unwrap();
    slow.write_all(&[&REQUEST.repeat(ANSWERS - 1), last_request].concat()).await.unwrap();
    slow.readable().await.unwrap();
    while !table.all(|it| it.has_been_idle_for(Duration::from_millis(200))) {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    (Served { address, table, task }, slow)
}

/// It writes first, as a client of HTTP/2 does to widen its window.
async fn take_answers(slow: &mut TcpStream) {
    slow.write_all(b"\r\n").await.unwrap();
    let mut answers = Vec::new();
    while answers.windows(5).filter(|it| it == b"got 0").count() < ANSWERS {
        assert!(slow.read_buf(&mut answers).await.unwrap() > 0);
    }
}

async fn let_seconds_pass(seconds: u32) {
    for _ in 0..seconds {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(1)).await;
        tokio::time::resume();
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

#[tokio::test]
async fn a_crowded_listener_does_not_take_it_for_idle() {
    let (served, mut slow) = serve_slow_client(REQUEST).await;
    let mut idle = Vec::new();
    for _ in 0..128 {
        idle.push(TcpStream::connect(served.address).await.unwrap());
    }
    assert!(post_as("other", served.address, "", 1).await.ends_with("got 1"));
    take_answers(&mut slow).await;
}

#[tokio::test]
async fn a_listener_that_closes_waits_for_it() {
    let (served, mut slow) = serve_slow_client(REQUEST).await;
    served.table.close();
    let_seconds_pass(20).await;
    take_answers(&mut slow).await;
    tokio::time::timeout(WAIT_MAX, served.task).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_connection_that_ends_lingers_for_it() {
    let last = b"GET /acme HTTP/1.1\r\nconnection: close\r\n\r\n";
    let (_served, mut slow) = serve_slow_client(last).await;
    let_seconds_pass(50).await;
    take_answers(&mut slow).await;
}

#[tokio::test]
async fn a_switch_waits_for_it() {
    let last = b"GET /acme HTTP/1.1\r\nconnection: close\r\n\r\n";
    let (served, mut slow) = serve_slow_client(last).await;
    served.table.begin_passing(served.task).await;
    let soon = Duration::from_millis(100);
    assert!(tokio::time::timeout(soon, served.table.drained()).await.is_err());
    take_answers(&mut slow).await;
    tokio::time::timeout(WAIT_MAX, served.table.drained()).await.unwrap();
}

#[tokio::test]
async fn one_that_never_reads_is_given_up() {
    let (served, _slow) = serve_slow_client(REQUEST).await;
    served.table.close();
    let_seconds_pass(65).await;
    tokio::time::timeout(WAIT_MAX, served.task).await.unwrap().unwrap();
}
