//! A client's connection, and how long it may dawdle.
//!
//! It is closed when it has had no whole request head for `PATIENCE`, or has left an answer untaken
//! for as long. When its listener closes, its next answer says that it is the last, and one that stays
//! idle for `GRACE` is closed.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use http::header::CONNECTION;
use http::{HeaderValue, Method, Request, Response, Version};
use hyper::body::{Frame, Incoming, SizeHint};
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};
use torpor_model::call::Scheme;
use torpor_model::limits::HEADER_BYTES_MAX;
use torpor_model::{Code, Problem};

use super::body::Body;
use super::linger::Lingering;
use super::outlet::{Answering, Outlet};
use super::tls::HANDSHAKE_RECORD;
use super::{
    Answer, Certificates, Client, Edge, Occupant, Proxies, headers, proxy_protocol, reply,
};
use crate::budget::tie;
use crate::responses::UNCOUNTED_BYTES_MAX;

const PATIENCE: Duration = Duration::from_secs(60);
/// How long a connection beyond the bound has to send its request, and any other to close.
const GRACE: Duration = Duration::from_secs(1);
/// Hyper refuses a larger head unread. Below this, we can say exactly what is wrong.
const HEAD_BYTES_PARSED_MAX: usize = 8 * HEADER_BYTES_MAX;
const STREAMS_MAX: u32 = 4096;

/// Starts an HTTP/2 stream within its connection's task, so that a refusal needs none of its own.
#[derive(Clone)]
pub(super) struct Eager;

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for Eager {
    fn execute(&self, stream: F) {
        spawn_unless_done(stream);
    }
}

pub(super) fn spawn_unless_done(work: impl Future<Output: Send> + Send + 'static) {
    let mut work = Box::pin(work);
    // The connection's budget is for its socket.
    let first_poll = pin!(tokio::task::coop::unconstrained(&mut work));
    if first_poll.poll(&mut Context::from_waker(Waker::noop())).is_pending() {
        tokio::spawn(work);
    }
}

pub(super) fn protocols() -> Builder<Eager> {
    let mut http = Builder::new(Eager);
    http.http1().max_buf_size(HEAD_BYTES_PARSED_MAX).max_headers(headers::HEADERS_PARSED_MAX);
    http.http2()
        .max_header_list_size(HEAD_BYTES_PARSED_MAX as u32)
        .max_concurrent_streams(STREAMS_MAX)
        // A proxy whose own clients leave cancels many streams at once.
        .max_pending_accept_reset_streams(STREAMS_MAX as usize);
    http
}

pub(super) async fn serve(
    mut socket: TcpStream,
    certificates: Option<Arc<Certificates>>,
    proxies: Proxies,
    mut occupant: Occupant,
    http: &Builder<Eager>,
    edge: Arc<impl Edge>,
) {
    let (idle_since, untaken) = (Instant::now(), Vec::new());
    let activity = Activity {
        requests: 0,
        ready: 0,
        is_quiet: true,
        is_http2: false,
        is_corked: false,
        idle_since,
        untaken,
    };
    let opened_by = Instant::now() + if occupant.is_unwelcome() { GRACE } else { PATIENCE };
    let Ok(peer) = socket.peer_addr().map(|peer| peer.ip()) else { return };
    let start = proxy_protocol::open(&mut socket, peer, &proxies);
    let Some(start) = opening(&occupant, opened_by, start).await else { return };
    let tls = certificates.filter(|_| start.first_byte == HANDSHAKE_RECORD);
    let scheme = if tls.is_some() || start.was_secure { Scheme::Https } else { Scheme::Http };
    occupant.private = tls.is_some() || peer.to_canonical().is_loopback();
    occupant.client = Client::new(start.address, scheme, &proxies);
    let connection = Arc::new(Connection { edge, occupant, activity: activity.into() });
    let socket = Lingering::new(socket);
    let Some(tls) = tls else { return connection.run(http, socket).await };
    // Boxed, so that a plain connection does not pay for the room that TLS takes.
    Box::pin(async {
        if let Some(stream) = opening(&connection.occupant, opened_by, tls.accept(socket)).await {
            connection.run(http, stream).await;
        }
    })
    .await;
}

async fn opening<T>(
    occupant: &Occupant,
    by: Instant,
    step: impl Future<Output = std::io::Result<T>>,
) -> Option<T> {
    tokio::select! {
        biased;
        done = timeout_at(by, step) => done.ok()?.ok(),
        () = dismissed(occupant) => None,
    }
}

async fn dismissed(occupant: &Occupant) {
    occupant.closing.begun().await;
    tokio::time::sleep(GRACE).await;
}

struct Connection<E> {
    edge: Arc<E>,
    occupant: Occupant,
    activity: Mutex<Activity>,
}

struct Activity {
    /// Those whose answers hyper has not taken whole.
    requests: usize,
    /// Those of them that have an answer, so that it is the client's turn.
    ready: usize,
    is_quiet: bool,
    is_http2: bool,
    /// This poll of the connection has taken an HTTP/2 request, and may take many more.
    is_corked: bool,
    idle_since: Instant,
    /// When each large answer was ready, oldest first. Its bytes keep the other half alive.
    untaken: Vec<(Instant, Weak<()>)>,
}

impl<E: Edge> Connection<E> {
    async fn run(
        self: Arc<Self>,
        http: &Builder<Eager>,
        socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    ) {
        let service = service_fn(|request| Busy::new(self.clone(), &request).respond(request));
        let socket = TokioIo::new(Outlet::new(socket, self.clone()));
        let mut served = pin!(http.serve_connection(socket, service));
        let overstayed = async || match self.occupant.is_unwelcome() {
            true => tokio::time::sleep(GRACE).await,
            false => self.dawdled().await,
        };
        tokio::select! {
            biased;
            _ = self.uncorked(served.as_mut()) => return,
            () = overstayed() => served.as_mut().graceful_shutdown(),
            () = dismissed(&self.occupant) => served.as_mut().graceful_shutdown(),
        }
        let mut served = self.uncorked(served);
        if tokio::time::timeout(GRACE, &mut served).await.is_err() {
            tokio::select! {
                _ = served => {}
                () = overstayed() => {}
                () = self.finished() => {}
            }
        }
    }

    fn uncorked<F: Future>(
        &self,
        mut served: Pin<&mut F>,
    ) -> impl Future<Output = F::Output> + Unpin {
        poll_fn(move |context| {
            self.activity().is_corked = false;
            served.as_mut().poll(context)
        })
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

    /// A stopping node does not wait for a client that has its answers, and is slow to hang up.
    async fn finished(&self) {
        self.occupant.closing.begun().await;
        while !self.activity().has_delivered_all() {
            tokio::time::sleep(GRACE).await;
        }
    }

    fn activity(&self) -> MutexGuard<'_, Activity> {
        lock(&self.activity)
    }
}

impl Activity {
    fn watch(&mut self, answer: Bytes) -> Bytes {
        (self.ready, self.idle_since) = (self.ready + 1, Instant::now());
        if answer.len() <= UNCOUNTED_BYTES_MAX {
            return answer;
        }
        let alive = Arc::new(());
        self.forget_taken();
        self.untaken.push((self.idle_since, Arc::downgrade(&alive)));
        tie(answer, alive)
    }

    /// Since when it has been the client's turn.
    fn waiting_since(&mut self) -> Instant {
        self.forget_taken();
        match self.untaken.first() {
            Some((ready, _)) => *ready,
            None if self.requests > self.ready => Instant::now(),
            None => self.idle_since,
        }
    }

    fn has_delivered_all(&mut self) -> bool {
        self.forget_taken();
        self.requests == 0 && self.untaken.is_empty() && self.idle_since.elapsed() >= GRACE
    }

    fn forget_taken(&mut self) {
        self.untaken.retain(|(_, alive)| alive.strong_count() > 0);
    }
}

impl<E: Edge> Answering for Arc<Connection<E>> {
    fn flushed(&self) {
        let mut activity = self.activity();
        activity.is_quiet = activity.requests == 0 && !activity.is_http2;
    }

    fn is_quiet(&self) -> bool {
        self.activity().is_quiet
    }

    fn is_corked(&self) -> bool {
        self.activity().is_corked
    }

    fn refuse(&self, problem: Problem) -> Answer {
        self.edge.refuse(&Request::new(()).into_parts().0, problem)
    }
}

/// Counts a request until it is abandoned, or hyper has all of its answer.
struct Busy<E>(Arc<Connection<E>>);

impl<E: Edge> Busy<E> {
    fn new(connection: Arc<Connection<E>>, request: &Request<Incoming>) -> Busy<E> {
        let mut activity = connection.activity();
        activity.requests += 1;
        (activity.is_quiet, activity.is_http2) = (false, request.version() == Version::HTTP_2);
        activity.is_corked = activity.is_http2;
        drop(activity);
        Busy(connection)
    }

    async fn respond(self, request: Request<Incoming>) -> Result<Response<Payload<E>>, Infallible> {
        let Connection { edge, occupant, .. } = &*self.0;
        let (head, body) = request.into_parts();
        let mut body = Body::new(body);
        let admitted = match occupant.is_unwelcome() {
            true => Err(Code::Overloaded.because("this node has too many connections")),
            false => headers::check(&head),
        };
        let mut answer = match admitted {
            Ok(()) => edge.answer(&head, &mut body, occupant).await,
            Err(problem) => edge.refuse(&head, problem),
        };
        if head.version == Version::HTTP_2 {
            body.linger();
        } else if occupant.must_leave() || !body.is_read() {
            answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        // Hyper frames the others alike, and for less.
        if head.method == Method::HEAD {
            reply::frame(&mut answer, &head.method);
        }
        let answer = answer.map(|bytes| self.0.activity().watch(bytes));
        Ok(answer.map(|bytes| Payload { bytes, busy: self }))
    }
}

impl<E> Drop for Busy<E> {
    fn drop(&mut self) {
        let mut activity = lock(&self.0.activity);
        activity.requests -= 1;
        activity.idle_since = Instant::now();
    }
}

struct Payload<E> {
    bytes: Bytes,
    busy: Busy<E>,
}

impl<E> Drop for Payload<E> {
    fn drop(&mut self) {
        lock(&self.busy.0.activity).ready -= 1;
    }
}

impl<E> hyper::body::Body for Payload<E> {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let bytes = std::mem::take(&mut self.bytes);
        Poll::Ready((!bytes.is_empty()).then(|| Ok(Frame::data(bytes))))
    }

    fn is_end_stream(&self) -> bool {
        self.bytes.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.bytes.len() as u64)
    }
}

fn lock(activity: &Mutex<Activity>) -> MutexGuard<'_, Activity> {
    activity.lock().expect("a panic ends the process")
}
