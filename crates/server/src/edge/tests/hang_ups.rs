//! Requests that their clients give up.

use std::io::Write;
use std::sync::Arc;

use tokio::sync::watch;
use torpor_cell::now;

use super::*;

/// Its calls never end. Like the core, it gets one only after the poll in which that began.
#[derive(Clone, Default)]
struct Counting(Arc<watch::Sender<Counts>>);

#[derive(Default)]
struct Counts {
    started: usize,
    cancelled: usize,
}

struct Running<'a>(&'a Counting);

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.0.0.send_modify(|counts| counts.cancelled += 1);
    }
}

impl Edge for Counting {
    async fn answer(&self, head: &Parts, body: &mut Body, _: &ConnectionSlot) -> Answer {
        if let Err(problem) = body
            .await_reset(head.version, now() + WAIT_MAX, &torpor_fair::Budget::new(1 << 30))
            .await
        {
            return self.refuse(head, problem);
        }
        tokio::task::yield_now().await;
        self.0.send_modify(|counts| counts.started += 1);
        let _running = Running(self);
        std::future::pending().await
    }

    fn refuse(&self, _: &Parts, problem: Problem) -> Answer {
        problem_answer(&problem, false)
    }
}

async fn counting() -> (SocketAddr, watch::Receiver<Counts>) {
    let ((listener, address), edge) = (bind(64).await, Counting::default());
    let counts = edge.0.subscribe();
    tokio::spawn(listener.serve(edge, Workers::of([Handle::current()])));
    (address, counts)
}

#[tokio::test]
async fn a_hang_up_cancels_a_call_whatever_follows_its_request() {
    let (address, mut counts) = counting().await;
    let long = "GET / HTTP/1.1\r\n\r\n".repeat(1000);
    for (turn, follows) in ["", "\r\n", &long].into_iter().enumerate() {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(format!("GET / HTTP/1.1\r\n\r\n{follows}").as_bytes()).await.unwrap();
        counts.wait_for(|it| it.started > turn).await.unwrap();
        drop(stream);
        let cancelled = counts.wait_for(|it| it.cancelled > turn);
        tokio::time::timeout(WAIT_MAX, cancelled).await.unwrap().unwrap();
    }
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&[0, 0, payload.len() as u8, kind, flags], &stream.to_be_bytes()[..], payload].concat()
}

#[tokio::test]
async fn calls_that_were_given_up_while_they_lay_unread_never_start() {
    let (address, counts) = counting().await;
    let streams = || (1..600).step_by(2);
    let opening = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(4, 0, 0, b"")].concat();
    let heads = streams().flat_map(|stream| frame(1, 5, stream, b"\x82\x86\x84\x01\x01a"));
    let heads: Vec<u8> = opening.into_iter().chain(heads).collect();
    let resets = streams().flat_map(|stream| frame(3, 0, stream, &[0, 0, 0, 8]));
    // A GOAWAY has the node close the connection once it has read everything.
    let reset = [heads.clone(), resets.collect(), frame(7, 0, 0, &[0; 8])].concat();
    // The listener runs on this thread, and is frozen while that does not wait.
    let send = |bytes: &[u8], hangs_up: bool| {
        let mut stream = std::net::TcpStream::connect(address).unwrap();
        stream.write_all(bytes).unwrap();
        if hangs_up {
            stream.shutdown(std::net::Shutdown::Write).unwrap();
        }
        stream.set_nonblocking(true).unwrap();
        TcpStream::from_std(stream).unwrap()
    };
    let streams = [send(b"GET / HTTP/1.1\r\n\r\n", true), send(&heads, true), send(&reset, false)];
    std::thread::sleep(Duration::from_millis(200));
    for mut stream in streams {
        let mut answers = Vec::new();
        let _closed_or_reset =
            tokio::time::timeout(WAIT_MAX, stream.read_to_end(&mut answers)).await.unwrap();
    }
    assert_eq!(counts.borrow().started, 0);
}
