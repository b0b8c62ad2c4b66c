//! Code between two members, over HTTP/2 on connections that carry nothing else.
//!
//! `PUT /<digest>` stores a bundle, `GET` gives one, and `HEAD` asks whether a good one is there. A
//! body is the component and then its native code. Every task here ends with its session.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::buf::Chain;
use bytes::{Buf, Bytes};
use http::{HeaderMap, Method, Request, Response, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper::body::{Body as _, Incoming};
use hyper::client::conn::http2::{self as client, SendRequest};
use hyper::rt::Executor;
use hyper::server::conn::http2 as server;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use torpor_cell::artifact;
use torpor_core::map::NodeId;
use torpor_model::Digest;
use torpor_model::limits::COMPONENT_BYTES_MAX;

use super::{Bundle, CodeService};
use crate::budget::{Budget, tie};
use crate::links::Stream;

const COMPONENT_BYTES_HEADER: &str = "component-bytes";
/// A smaller bundle is sent unasked, which costs less than a round trip.
const ASK_FIRST_BYTES_MIN: usize = 1 << 20;
const STREAMS_MAX: u32 = 32;
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// Covers all streams, so that those which wait for room cannot block those which have it.
const CONNECTION_WINDOW_BYTES: u32 = 2 * STREAMS_MAX * STREAM_WINDOW_BYTES;
/// The lanes find a dead peer. This finds a connection that died alone, as an idle one can.
const KEEP_ALIVE: Duration = Duration::from_secs(20);

type Body = Full<Chain<Bytes, Bytes>>;

/// Spawns tasks that end when the sender of `session` is dropped.
#[derive(Clone)]
struct Tether {
    runtime: Handle,
    session: watch::Receiver<()>,
}

impl<Task: Future + Send + 'static> Executor<Task> for Tether {
    fn execute(&self, task: Task) {
        let mut session = self.session.clone();
        self.runtime.spawn(async move {
            tokio::select! {
                _ = task => {}
                _ = session.changed() => {}
            }
        });
    }
}

impl CodeService {
    /// Takes a peer's requests on `serving`, and sends ours on `asking`, until either fails.
    pub async fn connect(
        self: &Arc<Self>,
        peer: NodeId,
        asking: Stream,
        serving: Stream,
    ) -> io::Result<Infallible> {
        let (_session, session) = watch::channel(());
        let tether = Tether { runtime: self.runtime.clone(), session };
        let (client, client_connection) = client::Builder::new(tether.clone())
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .initial_max_send_streams(STREAMS_MAX as usize)
            .handshake(TokioIo::new(asking))
            .await
            .map_err(io::Error::other)?;
        let code = self.clone();
        let server_connection = server::Builder::new(tether.clone())
            .timer(TokioTimer::new())
            .keep_alive_interval(KEEP_ALIVE)
            .max_concurrent_streams(STREAMS_MAX)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .serve_connection(TokioIo::new(serving), service_fn(move |it| code.clone().answer(it)));
        let (running, ended) = oneshot::channel::<()>();
        tether.execute(async move {
            tokio::select! {
                _ = client_connection => drop(running),
                _ = server_connection => drop(running),
            }
        });
        let _listed = Listed::new(self, peer, Client(client));
        let _ = ended.await;
        Err(io::ErrorKind::UnexpectedEof.into())
    }

    async fn answer(self: Arc<Self>, request: Request<Incoming>) -> http::Result<Response<Body>> {
        let (head, body) = request.into_parts();
        let respond = |status| Response::builder().status(status);
        let Ok(digest) = head.uri.path().trim_start_matches('/').parse() else {
            return respond(StatusCode::BAD_REQUEST).body(Body::new(nothing()));
        };
        if head.method == Method::PUT {
            let receive = async {
                self.store(receive(digest, &head.headers, body, &self.incoming).await?).await
            };
            let stored = receive.await.inspect_err(|error| {
                tracing::warn!("cannot store {digest} for a peer: {error:#}");
            });
            let status = stored.map_or(StatusCode::INSUFFICIENT_STORAGE, |()| StatusCode::OK);
            return respond(status).body(Body::new(nothing()));
        }
        match self.load(digest).await {
            None => respond(StatusCode::NOT_FOUND).body(Body::new(nothing())),
            Some(_) if head.method == Method::HEAD => Ok(Response::new(Body::new(nothing()))),
            Some(Bundle { component, artifact, .. }) => respond(StatusCode::OK)
                .header(COMPONENT_BYTES_HEADER, component.len())
                .body(Body::new(component.chain(artifact))),
        }
    }
}

/// Keeps a peer's client in the table.
struct Listed<'a>(&'a CodeService, NodeId);

impl Listed<'_> {
    fn new(code: &CodeService, peer: NodeId, client: Client) -> Listed<'_> {
        code.clients.lock().expect("a panic ends the process").insert(peer, client);
        Listed(code, peer)
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.0.clients.lock().expect("a panic ends the process").remove(&self.1);
    }
}

#[derive(Clone)]
pub(super) struct Client(SendRequest<Body>);

impl Client {
    pub async fn push(mut self, bundle: Bundle) -> anyhow::Result<()> {
        let digest = bundle.digest;
        if bundle.size_bytes() >= ASK_FIRST_BYTES_MIN
            && self.send(Method::HEAD, digest, nothing()).await?.status().is_success()
        {
            return Ok(());
        }
        let body = bundle.component.chain(bundle.artifact);
        let status = self.send(Method::PUT, digest, body).await?.status();
        ensure!(status.is_success(), "a peer refused it, and its log says why");
        Ok(())
    }

    /// None if the peer has no good copy. The bundle is not verified yet.
    pub async fn fetch(mut self, digest: Digest, room: &Budget) -> anyhow::Result<Option<Bundle>> {
        let (head, body) = self.send(Method::GET, digest, nothing()).await?.into_parts();
        if !head.status.is_success() {
            return Ok(None);
        }
        receive(digest, &head.headers, body, room).await.map(Some)
    }

    async fn send(
        &mut self,
        method: Method,
        digest: Digest,
        body: Chain<Bytes, Bytes>,
    ) -> anyhow::Result<Response<Incoming>> {
        let request = Request::builder()
            .method(method)
            .uri(format!("https://peer/{digest}"))
            .header(COMPONENT_BYTES_HEADER, body.first_ref().len())
            .body(Body::new(body))?;
        self.0.send_request(request).await.map_err(link_broke)
    }
}

/// Hyper's own words for this speak only of its insides.
fn link_broke(_: hyper::Error) -> anyhow::Error {
    anyhow::anyhow!("the transfer was broken off")
}

fn nothing() -> Chain<Bytes, Bytes> {
    Bytes::new().chain(Bytes::new())
}

async fn receive(
    digest: Digest,
    headers: &HeaderMap,
    mut body: Incoming,
    room: &Budget,
) -> anyhow::Result<Bundle> {
    let length = body.size_hint().exact().context("it has no length")? as usize;
    let split = headers.get(COMPONENT_BYTES_HEADER).context("it has no component")?;
    let split: usize = split.to_str()?.parse()?;
    let fits = split <= length.min(COMPONENT_BYTES_MAX) && length - split <= artifact::BYTES_MAX;
    ensure!(fits, "it has impossible sizes");
    let claim = room.claim(length).await;
    let mut bytes = Vec::with_capacity(length);
    while let Some(frame) = body.frame().await {
        bytes.extend_from_slice(frame.map_err(link_broke)?.data_ref().map_or(&[], |data| data));
    }
    ensure!(bytes.len() == length, "it was cut short");
    let mut component = tie(bytes, claim);
    let artifact = component.split_off(split);
    Ok(Bundle { digest, component, artifact })
}
