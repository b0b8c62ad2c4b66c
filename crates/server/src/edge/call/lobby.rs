//! Where callers wait while the node changes its program: in the old one until its last moment, and in the new one
//! from its first until it can answer. So it has a thread of its own, and needs nothing else of the node.
//!
//! Requests stay unread, so that either program can serve them. They are only peeked at, for their deadlines. One
//! that cannot wait is refused in time, and so are the others on its connection. Over TLS nothing waits but a
//! handshake, so no deadline has begun.

use std::convert::Infallible;
use std::future::{pending, ready};
use std::io;
use std::os::fd::AsFd;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use http::header::CONNECTION;
use http::request::Parts;
use http::{HeaderValue, Request, Response, Version};
use http_body_util::{Empty, Full};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{sleep, timeout};
use torpor_cell::{TcpSilence, now};
use torpor_core::refuse_unaddressed_by;
use torpor_model::call::{Reply, never_started};
use torpor_model::limits::HEADER_BYTES_MAX;
use torpor_model::{Code, Instant};

use super::Timeouts;
use super::response::rejection;
use super::underway::new_ids;
use crate::edge::closing::Closing;
use crate::edge::connection::protocols;
use crate::edge::linger::Lingering;
use crate::edge::passing::LOOK_INTERVAL;
use crate::edge::tls::HANDSHAKE_RECORD;
use crate::edge::{ConnectionTable, Passed, headers, proxy_protocol, reply};
use crate::net;

/// Generous for the time between two programs, in which nobody can refuse a call.
const GAP: Duration = Duration::from_millis(100);
const PEEKED_BYTES_MAX: usize = 2 * HEADER_BYTES_MAX;
/// For a client to take its refusal, and for the last refusals to be written.
const REFUSAL_TIME_MAX: Duration = Duration::from_secs(1);
const LAST_REFUSALS_WITHIN: Duration = Duration::from_millis(10);

pub(crate) struct Lobby {
    ends: Arc<Closing>,
    thread: JoinHandle<Vec<Passed>>,
}

/// What the old program still has.
pub(crate) struct Leaving {
    pub table: Arc<ConnectionTable>,
    pub timeouts: Timeouts,
}

impl Lobby {
    /// It takes `first`, what a `leaving` program passes on, and new connections while it has fewer than `room`.
    pub fn open(
        listener: &std::net::TcpListener,
        (first, room): (Vec<Passed>, usize),
        leaving: Option<Leaving>,
    ) -> io::Result<Lobby> {
        let (listener, ends) = (listener.try_clone()?, Arc::<Closing>::default());
        let ended = ends.clone();
        let run = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            // They then wait with nobody to look at them.
            let Ok(runtime) = runtime else { return first };
            runtime.block_on(async {
                let Ok(listener) = TcpListener::from_std(listener) else { return first };
                Attendant { listener, room, leaving, ends: ended }.run(first).await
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
    leaving: Option<Leaving>,
    ends: Arc<Closing>,
}

enum Exit {
    Waited(Passed),
    /// With the length of a proxy's header that is still unread, and each request's deadline.
    Overdue(TcpStream, usize, Vec<Instant>),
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
                    Some(Exit::Overdue(socket, skipped, deadlines)) => {
                        let refusal = refuse(socket, skipped, deadlines);
                        refusals.spawn(timeout(REFUSAL_TIME_MAX, refusal));
                    }
                    None => {}
                },
                socket = net::accept(&self.listener), if accepts => {
                    let new = |socket| self.wait(Passed { socket, origin: None });
                    waiting.extend(socket.into_std().map(new));
                }
                _ = look.tick() => {
                    let passed = self.leaving.iter().flat_map(|it| it.table.take_passed());
                    waiting.extend(passed.map(|it| self.wait(it)));
                }
            }
        }
        let all_refused = async { while refusals.join_next().await.is_some() {} };
        let _some_linger = timeout(LAST_REFUSALS_WITHIN, all_refused).await;
        waited
    }

    async fn wait(&self, Passed { socket, origin }: Passed) -> Option<Exit> {
        let socket = TcpStream::from_std(socket).ok()?;
        let (mut due, mut deadlines) = (Instant::NEVER, Vec::new());
        let mut peeked = Peeked { is_new: origin.is_none(), ..Peeked::default() };
        let until_due = async {
            while let Ok((heads, arrived)) = timeout(due - now(), peeked.more(&socket)).await {
                let deadline = |time: Option<_>| time.map_or(Instant::NEVER, |it| arrived + it);
                let asked = |head: &Parts| headers::timeout(&head.headers).ok()?;
                let first = deadlines.len();
                deadlines.extend(heads.iter().map(|it| deadline(asked(it))));
                due = due.min(refuse_unaddressed_by(heads.iter().filter_map(asked).min(), arrived));
                let Some(Leaving { timeouts, .. }) = &self.leaving else { continue };
                for (head, own) in heads.into_iter().zip(&mut deadlines[first..]) {
                    let allowed = timeout(due - now(), timeouts.of(head)).await.ok().flatten();
                    *own = deadline(allowed).min(*own);
                    due = due.min(refuse_unaddressed_by(allowed, arrived));
                }
            }
        };
        tokio::select! {
            () = until_due => {}
            () = self.ends.begun() => {}
        }
        let is_leaving = self.leaving.is_some() && self.ends.has_begun();
        Some(match due <= now() + if is_leaving { GAP } else { Duration::ZERO } {
            true => Exit::Overdue(socket, peeked.skipped, deadlines),
            false => Exit::Waited(Passed { socket: socket.into_std().ok()?, origin }),
        })
    }
}

/// How much of a connection has been seen.
#[derive(Default)]
struct Peeked {
    /// Nothing has been read from it, so it may begin with a proxy's header, of `skipped` bytes.
    is_new: bool,
    skipped: usize,
    bytes: usize,
    heads: usize,
    is_over: bool,
}

impl Peeked {
    /// Waits for further heads. Returns them, and when they came.
    async fn more(&mut self, socket: &TcpStream) -> (Vec<Parts>, Instant) {
        while !self.is_over && proxy_protocol::first_byte(socket).await.is_ok() {
            let queued = rustix::io::ioctl_fionread(socket).unwrap_or(0) as usize;
            if queued > self.bytes {
                let mut bytes = vec![0; queued.min(PEEKED_BYTES_MAX)];
                let Ok(length) = socket.peek(&mut bytes).await else { break };
                let bytes = &bytes[..length];
                self.skipped = if self.is_new { proxy_protocol::length(bytes) } else { 0 };
                if bytes.get(self.skipped) == Some(&HANDSHAKE_RECORD) {
                    break;
                }
                let heads = parse(&bytes[self.skipped..]).await.into_iter().skip(self.heads);
                let heads = Vec::from_iter(heads);
                let is_http1 = heads.iter().any(|it| it.version != Version::HTTP_2);
                self.is_over = is_http1 || queued >= PEEKED_BYTES_MAX;
                (self.bytes, self.heads) = (queued, self.heads + heads.len());
                if !heads.is_empty() {
                    return (heads, now() - TcpSilence::of(socket.as_fd()).incoming);
                }
            }
            sleep(LOOK_INTERVAL).await;
        }
        pending().await
    }
}

/// The heads that hyper finds in the first bytes of a connection, of either version of HTTP.
async fn parse(bytes: &[u8]) -> Vec<Parts> {
    let (mut client, server) = tokio::io::duplex(PEEKED_BYTES_MAX);
    let (heads, http) = (Mutex::new(Vec::new()), protocols());
    let service = service_fn(|request: Request<Incoming>| {
        heads.lock().expect("a panic ends the process").push(request.into_parts().0);
        pending::<Result<Response<Empty<Bytes>>, Infallible>>()
    });
    let read = async {
        if client.write_all(bytes).await.is_ok() {
            let _malformed = http.serve_connection(TokioIo::new(server), service).await;
        }
    };
    // It has all bytes from the start, so a poll is enough if no budget cuts that short.
    tokio::select! {
        biased;
        () = tokio::task::coop::unconstrained(read) => {}
        () = yield_now() => {}
    }
    heads.into_inner().expect("a panic ends the process")
}

async fn refuse(mut socket: TcpStream, skipped: usize, deadlines: Vec<Instant>) {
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
