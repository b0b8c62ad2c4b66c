//! Where connections wait while the node changes its program: in the old one until it ends, and in the new one
//! until it can answer.
//!
//! Requests stay unread, so that either program can serve them. They are only peeked at, for their deadlines. One
//! that cannot wait is refused in time, and so are the others on its connection. Over TLS nothing waits but a
//! handshake, so no deadline has begun.

use std::convert::Infallible;
use std::future::{pending, ready};
use std::os::fd::AsFd;
use std::pin::pin;
use std::sync::{Arc, Mutex};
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
use torpor_model::call::never_started;
use torpor_model::limits::HEADER_BYTES_MAX;
use torpor_model::{Code, Instant};

use super::call::Timeouts;
use super::closing::Closing;
use super::connection::protocols;
use super::linger::Lingering;
use super::passing::LOOK_INTERVAL;
use super::tls::HANDSHAKE_RECORD;
use super::{ConnectionTable, Edge, Passed, headers, proxy_protocol, reply};
use crate::net;

const PEEKED_BYTES_MAX: usize = 2 * HEADER_BYTES_MAX;
/// For a client to take its refusal, and for the last refusals to be written.
const REFUSAL_TIME_MAX: Duration = Duration::from_secs(1);
const LAST_REFUSALS_WITHIN: Duration = Duration::from_millis(10);

pub(super) struct Lobby<'a, E> {
    pub listener: &'a TcpListener,
    pub table: &'a ConnectionTable,
    pub edge: &'a Arc<E>,
    pub ends: &'a Closing,
    /// For how long after its end nobody may look at the connections.
    pub gap: Duration,
    pub timeouts: Timeouts,
}

enum Exit {
    Waited(Passed),
    /// With the length of a proxy's header that is still unread, and the first deadline.
    Overdue(TcpStream, usize, Instant),
}

impl<E: Edge> Lobby<'_, E> {
    /// Takes `first`, new connections, and those that the table passes on. Returns all that were not refused.
    pub async fn run(self, first: Vec<Passed>) -> Vec<Passed> {
        let mut waiting = FuturesUnordered::from_iter(first.into_iter().map(|it| self.wait(it)));
        let (mut waited, mut refusals) = (Vec::new(), JoinSet::new());
        let mut look = tokio::time::interval(LOOK_INTERVAL);
        while !(self.ends.has_begun() && waiting.is_empty()) {
            while refusals.try_join_next().is_some() {}
            // Further ones wait in the kernel.
            let accepts = !self.ends.has_begun()
                && self.table.has_room_beside(waiting.len() + refusals.len());
            tokio::select! {
                Some(exit) = waiting.next() => match exit {
                    Some(Exit::Waited(passed)) => waited.push(passed),
                    Some(Exit::Overdue(socket, skipped, deadline)) => {
                        let refusal = refuse(socket, skipped, deadline, self.edge.clone());
                        refusals.spawn(timeout(REFUSAL_TIME_MAX, refusal));
                    }
                    None => {}
                },
                socket = net::accept(self.listener), if accepts => {
                    let new = |socket| self.wait(Passed { socket, origin: None });
                    waiting.extend(socket.into_std().map(new));
                }
                _ = look.tick() => {
                    waiting.extend(self.table.take_passed().into_iter().map(|it| self.wait(it)));
                }
            }
        }
        let all_refused = async { while refusals.join_next().await.is_some() {} };
        let _some_linger = timeout(LAST_REFUSALS_WITHIN, all_refused).await;
        refusals.detach_all();
        waited
    }

    async fn wait(&self, Passed { socket, origin }: Passed) -> Option<Exit> {
        let socket = TcpStream::from_std(socket).ok()?;
        let (mut due, mut deadline, mut skipped) = (Instant::NEVER, Instant::NEVER, 0);
        let until_due = async {
            let (heads, arrived);
            (heads, arrived, skipped) = peek_heads(&socket, origin.is_none()).await;
            let mut allow = |time: Option<Duration>| {
                deadline = deadline.min(time.map_or(Instant::NEVER, |it| arrived + it));
                due = due.min(refuse_unaddressed_by(time, arrived));
                due - now()
            };
            let asked = heads.iter().filter_map(|it| headers::timeout(&it.headers).ok()?);
            let mut left = allow(asked.min());
            for head in heads {
                let allowed = timeout(left, self.edge.timeout(&head, &self.timeouts)).await;
                left = allow(allowed.ok().flatten());
            }
            sleep(left).await;
        };
        tokio::select! {
            () = until_due => {}
            () = self.ends.begun() => {}
        }
        Some(match due <= now() + if self.ends.has_begun() { self.gap } else { Duration::ZERO } {
            true => Exit::Overdue(socket, skipped, deadline),
            false => Exit::Waited(Passed { socket: socket.into_std().ok()?, origin }),
        })
    }
}

/// Waits for a whole head. Returns those that there are, when they came, and the bytes before them.
async fn peek_heads(socket: &TcpStream, is_new: bool) -> (Vec<Parts>, Instant, usize) {
    let mut seen = 0;
    while seen < PEEKED_BYTES_MAX && proxy_protocol::first_byte(socket).await.is_ok() {
        let queued = rustix::io::ioctl_fionread(socket).unwrap_or(0) as usize;
        if queued > seen {
            seen = queued;
            let mut bytes = vec![0; queued.min(PEEKED_BYTES_MAX)];
            let Ok(length) = socket.peek(&mut bytes).await else { break };
            let skipped = if is_new { proxy_protocol::length(&bytes[..length]) } else { 0 };
            if bytes.get(skipped) == Some(&HANDSHAKE_RECORD) {
                break;
            }
            let heads = parse(&bytes[skipped..length]).await;
            if !heads.is_empty() {
                return (heads, now() - TcpSilence::of(socket.as_fd()).incoming, skipped);
            }
        }
        sleep(LOOK_INTERVAL).await;
    }
    pending().await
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

async fn refuse(mut socket: TcpStream, skipped: usize, deadline: Instant, edge: Arc<impl Edge>) {
    if socket.read_exact(&mut vec![0; skipped]).await.is_err() {
        return;
    }
    let (has_refused, http) = (Notify::new(), protocols());
    let service = service_fn(|request: Request<Incoming>| {
        let problem = match now() < deadline {
            true => Code::RouteUnavailable.because("the cluster is switching to another program"),
            false => never_started(),
        };
        let head = request.into_parts().0;
        let mut answer = edge.refuse(&head, problem);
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
