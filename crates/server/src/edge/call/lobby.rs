//! Where callers wait while the node changes its program: in the old one until its last moment, and in the new one
//! from its first until it can answer. So it has a thread of its own, and needs nothing else of the node.
//!
//! Requests stay unread, so that either program can serve them. They are only [peeked at](super::peeking), and each
//! is dated once: that date holds in the next lobby, and for the call. One that cannot wait is refused in time, and
//! so are the others on its connection. Over TLS nothing waits but a handshake, so no deadline has begun.

use std::convert::Infallible;
use std::future::ready;
use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http::header::CONNECTION;
use http::{HeaderValue, Request, Version};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::task::coop::unconstrained;
use tokio::time::{sleep, timeout};
use torpor_cell::now;
use torpor_model::Code;
use torpor_model::call::{Reply, never_started};

use super::Timeouts;
use super::peeking::{Peeker, Requests};
use super::response::rejection;
use super::underway::new_ids;
use crate::edge::closing::Closing;
use crate::edge::connection::protocols;
use crate::edge::linger::Lingering;
use crate::edge::passing::LOOK_INTERVAL;
use crate::edge::{ConnectionTable, History, Passed, reply};
use crate::net;

/// Generous for the time between two programs, in which nobody can refuse a call.
const GAP: Duration = Duration::from_millis(100);
/// For a client to take its refusal, and for the last refusals to be written.
const REFUSAL_TIME_MAX: Duration = Duration::from_secs(1);
const LAST_REFUSALS_WITHIN: Duration = Duration::from_millis(10);

pub(crate) struct Lobby {
    ends: Arc<Closing>,
    thread: JoinHandle<Vec<Passed>>,
}

impl Lobby {
    /// It takes `first`, what a `leaving` program passes on, and new connections while it has fewer than `room`.
    pub fn open(
        listener: &std::net::TcpListener,
        (first, room): (Vec<Passed>, usize),
        leaving: Option<Arc<ConnectionTable>>,
        timeouts: Timeouts,
    ) -> io::Result<Lobby> {
        let (listener, ends) = (listener.try_clone()?, Arc::<Closing>::default());
        let ended = ends.clone();
        let run = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            // They then wait with nobody to look at them.
            let Ok(runtime) = runtime else { return first };
            runtime.block_on(async {
                let Ok(listener) = TcpListener::from_std(listener) else { return first };
                Attendant { listener, room, leaving, timeouts, ends: ended }.run(first).await
            })
        };
        Ok(Lobby { ends, thread: std::thread::Builder::new().name("lobby".into()).spawn(run)? })
    }

    /// Returns all connections that were not refused.
    pub fn close(self) -> Vec<Passed> {
        self.ends.begin();
        self.thread.join().expect("a panic ends the process")
    }
}

struct Attendant {
    listener: TcpListener,
    room: usize,
    leaving: Option<Arc<ConnectionTable>>,
    timeouts: Timeouts,
    ends: Arc<Closing>,
}

enum Exit {
    Waited(Passed),
    Overdue(TcpStream, Requests),
}

impl Attendant {
    async fn run(&self, first: Vec<Passed>) -> Vec<Passed> {
        let mut waiting = FuturesUnordered::from_iter(first.into_iter().map(|it| self.wait(it)));
        let (mut waited, mut refusals) = (Vec::new(), JoinSet::new());
        let mut look = tokio::time::interval(LOOK_INTERVAL);
        while !(self.ends.has_begun() && waiting.is_empty()) {
            while refusals.try_join_next().is_some() {}
            // Further ones wait in the kernel.
            let accepts = !self.ends.has_begun() && waiting.len() + refusals.len() < self.room;
            tokio::select! {
                Some(exit) = waiting.next() => match exit {
                    Some(Exit::Waited(passed)) => waited.push(passed),
                    Some(Exit::Overdue(socket, requests)) => {
                        // The first poll writes the answers, so that the lobby's end cannot overtake them.
                        let mut refusal = Box::pin(refuse(socket, requests));
                        if unconstrained(&mut refusal).now_or_never().is_none() {
                            refusals.spawn(timeout(REFUSAL_TIME_MAX, refusal));
                        }
                    }
                    None => {}
                },
                socket = net::accept(&self.listener), if accepts => {
                    let new = |socket| self.wait(Passed { socket, history: History::default() });
                    waiting.extend(socket.into_std().map(new));
                }
                _ = look.tick() => {
                    let passed = self.leaving.iter().flat_map(|it| it.take_passed());
                    waiting.extend(passed.map(|it| self.wait(it)));
                }
            }
        }
        let all_refused = async { while refusals.join_next().await.is_some() {} };
        let _some_linger = timeout(LAST_REFUSALS_WITHIN, all_refused).await;
        waited
    }

    async fn wait(&self, Passed { socket, history }: Passed) -> Option<Exit> {
        let socket = TcpStream::from_std(socket).ok()?;
        let (mut peeker, mut lookups) = (Peeker::new(&socket, history), FuturesUnordered::new());
        loop {
            let due = sleep(peeker.requests.due() - now());
            tokio::select! {
                (heads, arrival) = peeker.more(&socket) => {
                    let look_up = |(index, head)| self.timeouts.of(head).map(move |it| (index, arrival, it));
                    lookups.extend(heads.into_iter().map(look_up));
                }
                Some((index, arrival, time)) = lookups.next() => peeker.requests.limit(index, arrival, time),
                () = due => break,
                () = self.ends.begun() => break,
            }
        }
        let is_leaving = self.leaving.is_some() && self.ends.has_begun();
        let history = peeker.into_history();
        let can_wait = self.ends.has_begun()
            && history.requests.due() > now() + if is_leaving { GAP } else { Duration::ZERO };
        Some(match can_wait {
            true => Exit::Waited(Passed { socket: socket.into_std().ok()?, history }),
            false => Exit::Overdue(socket, history.requests),
        })
    }
}

async fn refuse(mut socket: TcpStream, Requests { skipped, deadlines, .. }: Requests) {
    if socket.read_exact(&mut vec![0; skipped]).await.is_err() {
        return;
    }
    let (has_refused, http) = (Notify::new(), protocols());
    let deadlines = Mutex::new(deadlines.into_iter());
    let service = service_fn(|request: Request<Incoming>| {
        let deadline = deadlines.lock().expect("a panic ends the process").next();
        let problem = match deadline.is_none_or(|it| now() < it) {
            true => Code::RouteUnavailable.because("the cluster is switching to another program"),
            false => never_started(),
        };
        let head = request.into_parts().0;
        let mut answer = reply::render(
            Reply { call: Some(new_ids().own), ..rejection(&head, problem) },
            &head.method,
        );
        reply::frame(&mut answer, &head.method);
        if head.version != Version::HTTP_2 {
            answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        has_refused.notify_one();
        ready(Ok::<_, Infallible>(answer.map(Full::new)))
    });
    let mut served = pin!(http.serve_connection(TokioIo::new(Lingering::new(socket)), service));
    tokio::select! {
        biased;
        _ = served.as_mut() => return,
        () = has_refused.notified() => served.as_mut().graceful_shutdown(),
    }
    let _client_left = served.await;
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::thread::sleep;

    use super::*;

    const OPENING: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

    /// A GET whose client waits for a minute.
    fn head(stream: u8) -> Vec<u8> {
        let block = b"\x82\x86\x84\x01\x01a\0\x11torpor-timeout-ms\x0560000";
        [&[0, 0, block.len() as u8, 1, 5, 0, 0, 0, stream][..], block].concat()
    }

    #[test]
    fn a_request_keeps_its_deadline_in_the_next_lobby_though_more_has_come_behind_it() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut waiting = Vec::new();
        let mut send = |bytes: &[u8], count: usize| {
            client.write_all(bytes).unwrap();
            for _ in 0..1000 {
                let lobby = Lobby::open(
                    &listener,
                    (std::mem::take(&mut waiting), 1),
                    None,
                    Timeouts::default(),
                )
                .unwrap();
                sleep(LOOK_INTERVAL);
                waiting = lobby.close();
                let requests = waiting.first().map(|it| &it.history.requests);
                if let Some(it) = requests.filter(|it| it.deadlines.len() == count) {
                    return (it.due(), it.deadlines.clone());
                }
            }
            panic!("no lobby has found request {count}");
        };
        let (due, first) = send(&[OPENING, &head(1)].concat(), 1);
        sleep(Duration::from_millis(200));
        let (due_then, both) = send(&head(3), 2);
        assert_eq!((due_then, both[0]), (due, first[0]));
        assert!(both[1] - both[0] > Duration::from_millis(100));
    }
}
