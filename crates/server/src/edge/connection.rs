//! A client's connection, and how long it may dawdle.
//!
//! It is closed when its first request, the rest of a head or the taking of an answer is outstanding
//! for `CLIENT_TIMEOUT`. Over HTTP/2 only an untaken answer's stream is reset. Between requests it is
//! kept alive for longer than balancers keep it, since a request that crosses its close is lost.
//! When its listener closes, its next answer says that it is the last, and one that stays idle for
//! `GRACE` is closed.

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::FutureExt;
use http::header::{CONNECTION, UPGRADE};
use http::{HeaderValue, Method, Request, Response, Version};
use hyper::server::conn::http1::Builder;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use torpor_model::Problem;
use torpor_model::call::Scheme;

use super::activity::{Activity, Output, Stage, request_weight, weight};
use super::arrival::Arrivals;
use super::body::Body;
use super::call::{Download, Handover, Held, Transport};
use super::incoming::Incoming;
use super::linger::Lingering;
use super::passing::{History, Origin, PASSING_GRACE};
use super::payload::Payload;
use super::reader::{ConnectionReader, HEAD_BYTES_PARSED_MAX};
use super::screen::HEADER_LIST_BYTES_MAX;
use super::streamed::Streamed;
use super::takeover::{Successor, Takeover};
use super::tls::HANDSHAKE_RECORD;
use super::writer::{Answering, ConnectionWriter};
use super::{
    Answer, Certificates, Client, ConnectionSlot, Edge, Proxies, headers, http2, proxy_protocol,
    reply,
};

pub(super) const CLIENT_TIMEOUT: Duration = Duration::from_secs(60);
/// Balancers reuse a connection for 1 to 15 minutes, and some cannot be told otherwise.
const KEEP_ALIVE: Duration = Duration::from_secs(16 * 60);
/// Idle connections count toward their tenants' shares, so many of them cannot stay that long.
const KEEP_ALIVE_WHEN_BUSY: Duration = Duration::from_secs(75);
/// How long a connection has to close, and an unwelcome one of HTTP/2 before it is asked to.
const GRACE: Duration = Duration::from_secs(1);
/// What TLS holds for a connection, and what a client's first message can add to that.
const TLS_BYTES: usize = 24 << 10;
const HANDSHAKE_BYTES: usize = 64 << 10;

pub(super) fn http1() -> Builder {
    let mut http = Builder::new();
    http.max_buf_size(HEAD_BYTES_PARSED_MAX).max_headers(headers::HEADERS_PARSED_MAX);
    http
}

/// For the requests that no [`Edge`] gets, in a switch to another program.
pub(super) fn protocols() -> auto::Builder<TokioExecutor> {
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1().max_buf_size(HEAD_BYTES_PARSED_MAX).max_headers(headers::HEADERS_PARSED_MAX);
    http.http2()
        .max_header_list_size(HEADER_LIST_BYTES_MAX as u32)
        .max_concurrent_streams(http2::STREAMS_MAX);
    http
}

pub(super) async fn serve(
    (mut socket, History { mut origin, dates, .. }): (TcpStream, History),
    certificates: Option<Arc<Certificates>>,
    proxies: Proxies,
    mut slot: ConnectionSlot,
    http: &Builder,
    edge: Arc<impl Edge>,
) {
    let opened_by = Instant::now() + CLIENT_TIMEOUT;
    let Ok(peer) = socket.peer_addr().map(|peer| peer.ip()) else { return };
    let mut arrivals = Arrivals::resumed(&socket, origin.is_some(), dates);
    let first_byte = async {
        if origin.is_none() {
            origin = Some(proxy_protocol::open(&mut socket, peer, &proxies, &mut arrivals).await?);
        }
        proxy_protocol::first_byte(&socket).await
    };
    let first_byte = tokio::select! {
        biased;
        byte = opening(&slot, opened_by, first_byte) => byte,
        () = dismissed(&slot, PASSING_GRACE) => None,
    };
    let Some((first_byte, start)) = first_byte.zip(origin) else {
        return socket.into_std().into_iter().for_each(|it| slot.table.passing.add(it, origin));
    };
    let plain = Some((socket.as_raw_fd(), start));
    let tls = certificates.filter(|_| first_byte == HANDSHAKE_RECORD);
    let scheme = if tls.is_some() || start.was_secure { Scheme::Https } else { Scheme::Http };
    slot.private = tls.is_some() || peer.to_canonical().is_loopback();
    slot.client = Client::new(start.address, scheme, &proxies);
    slot.activity.lock().is_shared = proxies.include(start.address);
    arrivals.opened(tls.is_some());
    let (balanced_at, moving) = (proxies.include(peer).then(torpor_cell::now), Notify::new());
    let connection =
        Arc::new(Connection { edge, slot, takeover: Arc::default(), balanced_at, moving });
    let socket = Lingering::new(socket);
    let Some(tls) = tls else { return connection.run(http, socket, arrivals, plain).await };
    // Boxed, so that a plain connection does not pay for the memory that TLS takes.
    Box::pin(async {
        let slot = &connection.slot;
        slot.activity.lock().fixed_bytes += TLS_BYTES + HANDSHAKE_BYTES;
        let accepted = tls.accept(socket, &mut arrivals);
        let Some(stream) = opening(slot, opened_by, Box::pin(accepted)).await else { return };
        slot.activity.lock().fixed_bytes -= HANDSHAKE_BYTES;
        connection.run(http, stream, arrivals, None).await;
    })
    .await;
}

async fn opening<T>(
    slot: &ConnectionSlot,
    by: Instant,
    step: impl Future<Output = io::Result<T>>,
) -> Option<T> {
    let step = pin!(timeout_at(by, step));
    tokio::select! {
        biased;
        done = slot.unless_evicted(step) => done?.ok()?.ok(),
        () = dismissed(slot, GRACE) => None,
    }
}

async fn dismissed(slot: &ConnectionSlot, grace_in_passing: Duration) {
    slot.table.closing.begun().await;
    tokio::time::sleep(if slot.table.passing.has_begun() { grace_in_passing } else { GRACE }).await;
}

struct Connection<E> {
    edge: Arc<E>,
    slot: ConnectionSlot,
    takeover: Arc<Takeover>,
    /// When it was opened, if a balancer did that.
    balanced_at: Option<torpor_model::Instant>,
    /// Ends a connection of HTTP/2, so that its balancer chooses again.
    moving: Notify,
}

impl<E: Edge> Connection<E> {
    async fn run(
        self: Arc<Self>,
        http: &Builder,
        socket: impl Transport + 'static,
        arrivals: Arrivals,
        plain: Option<(RawFd, Origin)>,
    ) {
        let is_wanted = || if self.takeover.is_wanted() { Poll::Ready(()) } else { Poll::Pending };
        tokio::select! {
            biased;
            () = self.converse(http, self.takeover.lend(socket), arrivals, plain) => {}
            () = poll_fn(|_| is_wanted()) => {}
        }
        self.hand_over();
    }

    fn hand_over(self: Arc<Self>) {
        let (Some(successor), transport) = self.takeover.end() else { return };
        let Successor { held, head, exchange } = *successor;
        // Otherwise hyper has dropped the end of an earlier answer.
        let is_flushed = exchange.activity().output == Output::Flushed;
        let Some(transport) = transport.filter(|_| is_flushed) else {
            return held.abandon((exchange, self));
        };
        exchange.activity().leave_hyper(held.bytes());
        self.slot.settle();
        held.spawn(&head, transport, (exchange, self));
    }

    async fn converse(
        self: &Arc<Self>,
        http: &Builder,
        socket: impl Transport + 'static,
        arrivals: Arrivals,
        plain: Option<(RawFd, Origin)>,
    ) {
        self.slot.activity.lock().socket = Some(socket.tcp().as_raw_fd());
        let socket = ConnectionWriter::new(socket, ConnectionReader::new(arrivals), self.clone());
        let must_leave = AtomicBool::new(false);
        let (slot, mut served) = (&self.slot, pin!(self.speak(http, socket.into(), &must_leave)));
        tokio::select! {
            biased;
            _ = slot.unless_evicted(served.as_mut()) => return,
            () = self.dawdled(KEEP_ALIVE) => {}
            () = self.moving.notified(), if self.balanced_at.is_some() => {}
            () = self.overstayed(), if slot.is_unwelcome() => {}
            () = dismissed(slot, PASSING_GRACE) => {
                if plain.is_some_and(|(socket, origin)| slot.pass_on(socket, origin)) {
                    return;
                }
            }
        }
        let _known_before_the_farewell = slot.activity.lock().is_delivered();
        must_leave.store(true, Relaxed);
        let mut served = slot.unless_evicted(served);
        if tokio::time::timeout(GRACE, &mut served).await.is_err() {
            tokio::select! {
                _ = served => {}
                () = self.dawdled(CLIENT_TIMEOUT) => {}
                () = self.finished() => {}
            }
        }
    }

    /// Chooses the version. Once `must_leave` is set, its next poll begins a graceful end.
    async fn speak(
        self: &Arc<Self>,
        http: &Builder,
        mut socket: Box<ConnectionWriter<impl Transport, Arc<Self>>>,
        must_leave: &AtomicBool,
    ) {
        let must_leave = || must_leave.load(Relaxed) && must_leave.swap(false, Relaxed);
        let is_http2 = poll_fn(|context| match must_leave() {
            true => Poll::Ready(None),
            false => socket.poll_is_http2(context).map(Result::ok),
        });
        let Some(is_http2) = is_http2.await else { return };
        if is_http2 {
            let respond = |request| self.clone().respond(request);
            return Box::pin(http2::serve(socket, must_leave, respond)).await;
        }
        let service = service_fn(|request: Request<_>| {
            let is_upgrade = request.headers().contains_key(UPGRADE);
            let answer = self.clone().respond(request.map(Incoming::Http1));
            let answer = match is_upgrade {
                true => Handshake(Some(Box::pin(answer)), self.clone()).left_future(),
                false => answer.right_future(),
            };
            answer.map(Ok::<_, Infallible>)
        });
        let mut served = pin!(http.serve_connection(TokioIo::new(socket), service));
        poll_fn(|context| {
            if must_leave() {
                served.as_mut().graceful_shutdown();
            }
            served.as_mut().poll(context).map(drop)
        })
        .await
    }

    /// Over HTTP/1, an unwelcome connection ends with its first answer.
    async fn overstayed(&self) {
        loop {
            tokio::time::sleep(GRACE).await;
            if self.slot.activity.lock().is_http2 {
                return;
            }
        }
    }

    async fn dawdled(&self, keep_alive_max: Duration) {
        loop {
            let keep_alive =
                if self.slot.table.is_busy() { KEEP_ALIVE_WHEN_BUSY } else { KEEP_ALIVE };
            let keep_alive = keep_alive.min(keep_alive_max);
            let deadline = self.slot.activity.lock().deadline(CLIENT_TIMEOUT, keep_alive, GRACE);
            let now = Instant::now();
            if deadline <= now {
                return;
            }
            // Nothing that the client begins meanwhile is due sooner.
            tokio::time::sleep_until(deadline.min(now + CLIENT_TIMEOUT)).await;
        }
    }

    /// A stopping node does not wait for a client that has its answers, and is slow to hang up.
    async fn finished(&self) {
        self.slot.table.closing.begun().await;
        let is_done = |it: &mut Activity| it.has_been_idle_for(GRACE) && it.is_delivered();
        while !is_done(&mut self.slot.activity.lock()) {
            tokio::time::sleep(GRACE).await;
        }
    }

    /// The request counts from now, and not from the future's first poll.
    fn respond(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> impl Future<Output = Response<Payload>> {
        let (head, body) = request.into_parts();
        let bytes = if E::CLAIMS_REQUESTS { 0 } else { E::TASK_BYTES + request_weight(&head) };
        let mut body = Body::new(body, &self.slot.activity, bytes);
        async move {
            let Connection { edge, slot, takeover, balanced_at, moving } = &*self;
            let last =
                (head.version != Version::HTTP_2).then(|| slot.activity.lock().tenant.clone());
            if let Some(tenant) = last.flatten() {
                super::turns::wait(tenant).await;
            }
            let mut answer = match headers::check(&head) {
                Ok(()) => edge.answer(&head, &mut body, slot).await,
                Err(problem) => edge.refuse(&head, problem),
            };
            if let Some(handover) = answer.extensions_mut().remove::<Handover>() {
                let mut exchange = body.end(head.version);
                exchange.enter(Stage::Running);
                return match handover.take() {
                    Held::Stream(stream) if head.version == Version::HTTP_2 => {
                        answer.map(|_| Payload::held(stream, exchange))
                    }
                    held => {
                        takeover.begin(Successor { held, head: answer, exchange });
                        pending().await
                    }
                };
            }
            let moves = balanced_at.is_some_and(|at| slot.table.avoidance.moves(at));
            if moves && head.version == Version::HTTP_2 {
                moving.notify_one();
            }
            if head.version != Version::HTTP_2 && (moves || slot.must_leave() || !body.is_read()) {
                answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            // Hyper frames the others alike, and for less.
            if head.method == Method::HEAD {
                reply::frame(&mut answer, &head.method);
            }
            let (mut exchange, length) = (body.end(head.version), answer.body().len());
            let held = E::TASK_BYTES + length.min(E::UNCLAIMED_BYTES_MAX);
            exchange.answer(weight(answer.headers()), length, held);
            if head.version == Version::HTTP_2 {
                // A connection whose client does not read is not polled for this answer.
                slot.settle();
            }
            let download = answer.extensions_mut().remove::<Arc<Download>>();
            let trailers = torpor_http::trailers::announce(&mut answer, &head);
            answer.map(|bytes| match download {
                None => Payload::new(bytes, trailers, exchange, head.version),
                Some(download) => Payload::streamed(Streamed::new(download, exchange)),
            })
        }
    }
}

/// The answer to a request that may open a WebSocket. Once the core has the call, it goes on even if hyper drops it:
/// a guest that accepts is owed a close.
struct Handshake<E: Edge>(
    Option<Pin<Box<dyn Future<Output = Response<Payload>> + Send>>>,
    Arc<Connection<E>>,
);

impl<E: Edge> Future for Handshake<E> {
    type Output = Response<Payload>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Response<Payload>> {
        let answer = std::task::ready!(self.0.as_mut().expect("it is pending").poll_unpin(context));
        self.0 = None;
        Poll::Ready(answer)
    }
}

impl<E: Edge> Drop for Handshake<E> {
    fn drop(&mut self) {
        let connection = self.1.clone();
        let has_call = std::mem::take(&mut connection.slot.activity.lock().has_handshake);
        let unfinished = self.0.take().filter(|_| has_call && !connection.takeover.is_wanted());
        let (Some(mut answer), Ok(runtime)) = (unfinished, Handle::try_current()) else { return };
        runtime.spawn(async move {
            let mut is_done = |context: &mut Context| {
                answer.poll_unpin(context).is_ready() || connection.takeover.is_wanted()
            };
            poll_fn(|context| if is_done(context) { Poll::Ready(()) } else { Poll::Pending }).await;
            connection.hand_over();
        });
    }
}

impl<E: Edge> Answering for Arc<Connection<E>> {
    fn slot(&self) -> &ConnectionSlot {
        &self.slot
    }

    fn refuse(&self, problem: Problem) -> Answer {
        // A head that cannot be read may have had a key, so its answer must decide nothing.
        let mut head = Request::new(()).into_parts().0;
        head.headers.insert(headers::IDEMPOTENCY_KEY, HeaderValue::from_static("unknown"));
        self.edge.refuse(&head, problem)
    }

    fn edge(&self) -> &impl Edge {
        &*self.edge
    }
}
