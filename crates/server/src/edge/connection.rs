//! A client's connection, and how long it may dawdle.
//!
//! It is closed when it has had no whole request head for `PATIENCE`, or has left an answer untaken
//! for as long.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use bytes::Bytes;
use http::header::{CONNECTION, CONTENT_LENGTH};
use http::{HeaderValue, Method, Request, Response, Version};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use tokio::net::TcpStream;
use tokio::time::Instant;
use torpor_model::Code;
use torpor_model::limits::HEADER_BYTES_MAX;

use super::body::Body;
use super::linger::Lingering;
use super::{Edge, Occupant, headers};
use crate::budget::tie;

const PATIENCE: Duration = Duration::from_secs(60);
/// How long a connection beyond the bound has to send its request, and any other to close.
const GRACE: Duration = Duration::from_secs(1);
/// Hyper refuses a larger head with a bare 431. Below this, we can say what is wrong.
const HEAD_BYTES_PARSED_MAX: usize = 8 * HEADER_BYTES_MAX;
const HEADERS_PARSED_MAX: usize = 1024;
const STREAMS_MAX: u32 = 4096;

pub(super) fn protocols() -> Builder<TokioExecutor> {
    let mut http = Builder::new(TokioExecutor::new());
    http.http1().max_buf_size(HEAD_BYTES_PARSED_MAX).max_headers(HEADERS_PARSED_MAX);
    http.http2()
        .max_header_list_size(HEAD_BYTES_PARSED_MAX as u32)
        .max_concurrent_streams(STREAMS_MAX)
        // A proxy whose own clients leave cancels many streams at once.
        .max_pending_accept_reset_streams(STREAMS_MAX as usize);
    http
}

pub(super) async fn serve(
    socket: TcpStream,
    occupant: Occupant,
    http: &Builder<TokioExecutor>,
    edge: Arc<impl Edge>,
) {
    let activity = Activity { requests: 0, idle_since: Instant::now(), untaken: Vec::new() };
    Arc::new(Connection { edge, occupant, activity: activity.into() }).run(http, socket).await;
}

struct Connection<E> {
    edge: Arc<E>,
    occupant: Occupant,
    activity: Mutex<Activity>,
}

struct Activity {
    requests: usize,
    idle_since: Instant,
    /// When each answer was ready, oldest first. Its bytes keep the other half alive.
    untaken: Vec<(Instant, Weak<()>)>,
}

impl<E: Edge> Connection<E> {
    async fn run(self: Arc<Self>, http: &Builder<TokioExecutor>, socket: TcpStream) {
        let service = service_fn(|request| self.clone().respond(request));
        let mut served = pin!(http.serve_connection(TokioIo::new(Lingering::new(socket)), service));
        let overstayed = async || match self.occupant.is_unwelcome() {
            true => tokio::time::sleep(GRACE).await,
            false => self.dawdled().await,
        };
        tokio::select! {
            _ = &mut served => return,
            () = overstayed() => served.as_mut().graceful_shutdown(),
        }
        if tokio::time::timeout(GRACE, &mut served).await.is_err() {
            tokio::select! {
                _ = served => {}
                () = overstayed() => {}
            }
        }
    }

    async fn dawdled(&self) {
        loop {
            let deadline = self.activity().waiting_since() + PATIENCE;
            if deadline <= Instant::now() {
                return;
            }
            tokio::time::sleep_until(deadline).await;
        }
    }

    async fn respond(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Result<Response<Full<Bytes>>, Infallible> {
        let _busy = Busy::new(&self.activity);
        let (head, body) = request.into_parts();
        let mut body = Body::new(body);
        let admitted = match self.occupant.is_unwelcome() {
            true => Err(Code::Overloaded.because("this node has too many connections")),
            false => headers::check_size(&head),
        };
        let mut answer = match admitted {
            Ok(()) => self.edge.answer(&head, &mut body, &self.occupant).await,
            Err(problem) => self.edge.refuse(&head, problem),
        };
        if head.version == Version::HTTP_2 {
            body.linger();
        } else if self.occupant.must_leave() || !body.is_read() {
            answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        if head.method == Method::HEAD && !answer.body().is_empty() {
            let length = std::mem::take(answer.body_mut()).len();
            answer.headers_mut().insert(CONTENT_LENGTH, length.into());
        }
        Ok(answer.map(|bytes| Full::new(self.activity().watch(bytes))))
    }

    fn activity(&self) -> MutexGuard<'_, Activity> {
        lock(&self.activity)
    }
}

impl Activity {
    fn watch(&mut self, answer: Bytes) -> Bytes {
        let alive = Arc::new(());
        self.forget_taken();
        self.untaken.push((Instant::now(), Arc::downgrade(&alive)));
        tie(answer, alive)
    }

    /// Since when it has been the client's turn.
    fn waiting_since(&mut self) -> Instant {
        self.forget_taken();
        match self.untaken.first() {
            Some((ready, _)) => *ready,
            None if self.requests > 0 => Instant::now(),
            None => self.idle_since,
        }
    }

    fn forget_taken(&mut self) {
        self.untaken.retain(|(_, alive)| alive.strong_count() > 0);
    }
}

/// Counts a request until it is answered or abandoned.
struct Busy<'a>(&'a Mutex<Activity>);

impl Busy<'_> {
    fn new(activity: &Mutex<Activity>) -> Busy<'_> {
        lock(activity).requests += 1;
        Busy(activity)
    }
}

impl Drop for Busy<'_> {
    fn drop(&mut self) {
        let mut activity = lock(self.0);
        activity.requests -= 1;
        activity.idle_since = Instant::now();
    }
}

fn lock(activity: &Mutex<Activity>) -> MutexGuard<'_, Activity> {
    activity.lock().expect("a panic ends the process")
}
