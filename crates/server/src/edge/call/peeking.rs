//! Finding the requests of a connection that waits in the [lobby](super::lobby), without reading it.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use http::request::Parts;
use http::{Request, Response, Version};
use http_body_util::Empty;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::task::yield_now;
use tokio::time::sleep;
use torpor_cell::now;
use torpor_core::refuse_unaddressed_by;
use torpor_model::Instant;
use torpor_model::limits::HEADER_BYTES_MAX;

use crate::edge::arrival::{ArrivalTime, Arrivals};
use crate::edge::connection::protocols;
use crate::edge::passing::{History, LOOK_INTERVAL};
use crate::edge::tls::HANDSHAKE_RECORD;
use crate::edge::{Origin, headers, proxy_protocol};

const PEEKED_BYTES_MAX: usize = 2 * HEADER_BYTES_MAX;

/// Those that have been found.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Requests {
    /// The length of a proxy's header that lies before them.
    pub(super) skipped: usize,
    /// When the time of each is over for sure.
    pub(super) deadlines: Vec<Instant>,
    due: Option<Instant>,
}

impl Requests {
    /// When the first can wait no longer.
    pub(super) fn due(&self) -> Instant {
        self.due.unwrap_or(Instant::NEVER)
    }

    pub(super) fn limit(&mut self, index: usize, arrival: ArrivalTime, time: Option<Duration>) {
        self.due = Some(self.due().min(refuse_unaddressed_by(time, arrival.earliest)));
        if let Some(time) = time {
            let deadline = &mut self.deadlines[index];
            *deadline = (*deadline).min(arrival.earliest + arrival.uncertainty + time);
        }
    }
}

pub(super) struct Peeker {
    pub requests: Requests,
    origin: Option<Origin>,
    arrivals: Arrivals,
    /// How many were unread at the last look.
    bytes: usize,
    is_over: bool,
}

impl Peeker {
    pub fn new(socket: &TcpStream, History { origin, dates, requests }: History) -> Peeker {
        let arrivals = Arrivals::resumed(socket, origin.is_some(), dates);
        Peeker { requests, origin, arrivals, bytes: 0, is_over: false }
    }

    pub fn into_history(self) -> History {
        History { origin: self.origin, dates: self.arrivals.into_dates(), requests: self.requests }
    }

    /// Waits for further heads, and returns each with its index. It may be cancelled.
    pub async fn more(&mut self, socket: &TcpStream) -> (Vec<(usize, Parts)>, ArrivalTime) {
        while !self.is_over && proxy_protocol::first_byte(socket).await.is_ok() {
            self.arrivals.pause();
            let (began, queued) = (now(), rustix::io::ioctl_fionread(socket).unwrap_or(0) as usize);
            let mut found = None;
            if queued > self.bytes {
                let mut bytes = vec![0; queued.min(PEEKED_BYTES_MAX)];
                let Ok(length) = socket.peek(&mut bytes).await else { break };
                let bytes = &bytes[..length];
                let skipped = if self.origin.is_none() { proxy_protocol::length(bytes) } else { 0 };
                if bytes.get(skipped) == Some(&HANDSHAKE_RECORD) {
                    break;
                }
                let heads = parse(&bytes[skipped..]).await;
                let is_http1 = heads.iter().any(|it| it.version != Version::HTTP_2);
                self.is_over = is_http1 || queued >= PEEKED_BYTES_MAX;
                (self.bytes, self.requests.skipped) = (queued, skipped);
                found = self.note(socket, began, (length - skipped, heads));
            }
            if !self.is_over {
                self.arrivals.seen_until(began);
            }
            if let Some(found) = found {
                return found;
            }
            sleep(LOOK_INTERVAL).await;
        }
        self.is_over = true;
        pending().await
    }

    /// Returns those of the `heads` in the first `bytes` that are new.
    fn note(
        &mut self,
        socket: &TcpStream,
        began: Instant,
        (bytes, heads): (usize, Vec<Parts>),
    ) -> Option<(Vec<(usize, Parts)>, ArrivalTime)> {
        let new = Vec::from_iter(heads.into_iter().enumerate().skip(self.requests.deadlines.len()));
        if new.is_empty() {
            return None;
        }
        let arrival = self.arrivals.date(socket, began, bytes);
        for (index, head) in &new {
            self.requests.deadlines.push(Instant::NEVER);
            self.requests.limit(*index, arrival, headers::timeout(&head.headers).ok().flatten());
        }
        Some((new, arrival))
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
