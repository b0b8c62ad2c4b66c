//! Code between two members, over HTTP/2 on connections that carry nothing else.
//!
//! `PUT` stores records, or answers 409 with the names of the shared records that they need. `POST`
//! takes names, and gives the first few of those records that are here, at `/remains` also damaged ones
//! that can run, and at `/uploads` all that hold their uploads.
//! At `/awaited` it first waits for an engine that is being made, and `/maker` says who is to make one.
//! Bodies are records or names end to end. Every task here ends with its connection.

use std::io;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use http::{Method, Request, Response, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper::body::{Body as _, Incoming};
use hyper::client::conn::http2::{self as client, SendRequest};
use hyper::rt::Executor;
use hyper::server::conn::http2 as server;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use torpor_cell::now;
use torpor_fair::Budget;
use torpor_model::Digest;
use torpor_packs::{PutError, Record};
use torpor_state::map::NodeId;

use super::fetch::after;
use super::loads::Copies;
use super::{CodeService, lock};
use crate::budget::tie;
use crate::links::{Demand, Stream};

const RECORDS: &str = "https://peer/";
const REMAINS: &str = "https://peer/remains";
const UPLOADS: &str = "https://peer/uploads";
const AWAITED: &str = "https://peer/awaited";
const MAKER: &str = "https://peer/maker";
const BODY_BYTES_MAX: u64 = u32::MAX as u64;
const NAMES_BYTES_MAX: u64 = 1 << 20;
const STREAMS_MAX: u32 = 32;
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// Covers all streams, so that those which wait for memory cannot block those which have it.
const CONNECTION_WINDOW_BYTES: u32 = 2 * STREAMS_MAX * STREAM_WINDOW_BYTES;

type Body = Full<Bytes>;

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
    /// Runs `connection` on this service's threads, until it ends or the future is dropped.
    async fn run_tethered<F>(&self, connection: impl FnOnce(Tether) -> F)
    where
        F: Future + Send + 'static,
    {
        let ((_session, session), (running, ended)) =
            (watch::channel(()), oneshot::channel::<()>());
        let tether = Tether { runtime: self.runtime.clone(), session };
        let connection = connection(tether.clone());
        tether.execute(async move {
            connection.await;
            drop(running);
        });
        _ = ended.await;
    }

    /// Takes a peer's requests until the connection ends. Only the peer knows whether that was too soon.
    pub async fn serve(self: &Arc<Self>, peer: NodeId, stream: Stream) {
        let code = self.clone();
        let service = service_fn(move |it| code.clone().answer(peer, it));
        self.run_tethered(|tether| {
            server::Builder::new(tether)
                .max_concurrent_streams(STREAMS_MAX)
                .initial_stream_window_size(STREAM_WINDOW_BYTES)
                .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
                .serve_connection(TokioIo::new(stream), service)
        })
        .await
    }

    async fn answer(
        self: Arc<Self>,
        peer: NodeId,
        request: Request<Incoming>,
    ) -> http::Result<Response<Body>> {
        let answer = match *request.method() {
            Method::PUT => self.take(request.into_body()).await,
            _ if request.uri() == REMAINS => self.give(request.into_body(), Copies::Remains).await,
            _ if request.uri() == UPLOADS => self.give(request.into_body(), Copies::Uploads).await,
            _ if request.uri() == AWAITED => self.give_awaited(request.into_body()).await,
            _ if request.uri() == MAKER => self.give_maker(peer, request.into_body()).await,
            _ => self.give(request.into_body(), Copies::Whole).await,
        };
        let (status, body) = answer.unwrap_or_else(|error| {
            let cause = format!("{error:#}");
            tracing::warn!(event = "TransferFailed", cause, "cannot exchange code with a peer");
            (StatusCode::INSUFFICIENT_STORAGE, Bytes::new())
        });
        Response::builder().status(status).body(Body::new(body))
    }

    async fn take(&self, body: Incoming) -> anyhow::Result<(StatusCode, Bytes)> {
        let records = receive_records(body, &self.incoming).await?;
        match self.store(self.without_foreign(records).await?).await {
            Ok(()) => Ok((StatusCode::OK, Bytes::new())),
            Err(PutError::Needs(needs)) => Ok((StatusCode::CONFLICT, join_names(&needs))),
            Err(error) => Err(error.into()),
        }
    }

    async fn give_awaited(&self, body: Incoming) -> anyhow::Result<(StatusCode, Bytes)> {
        let engine = receive_names(body).await?.pop().context("it names no engine")?;
        drop(self.sharing.turn(engine).lock().await);
        Ok((StatusCode::OK, join_records(self.load(vec![engine]).await)))
    }

    async fn give_maker(
        &self,
        peer: NodeId,
        body: Incoming,
    ) -> anyhow::Result<(StatusCode, Bytes)> {
        let engine = receive_names(body).await?.pop().context("it names no engine")?;
        Ok((StatusCode::OK, serde_json::to_vec(&self.sharing.maker(engine, peer))?.into()))
    }

    async fn give(
        self: &Arc<Self>,
        body: Incoming,
        copies: Copies,
    ) -> anyhow::Result<(StatusCode, Bytes)> {
        let names = receive_names(body).await?;
        let loaded = self.load_for_peer(names.clone(), copies).await;
        let loaded = loaded.context("this node's disk does not answer")?;
        if copies == Copies::Uploads {
            let unread = after(&names, loaded.last().map(Record::name)).len();
            let mut denied = names[..names.len() - unread].to_vec();
            denied.retain(|name| loaded.iter().all(|record| record.name() != *name));
            ensure!(!self.fails_to_read_any(denied).await, "this node cannot read some code");
        }
        Ok((StatusCode::OK, join_records(loaded)))
    }
}

/// Keeps a peer's client in the table, for as long as there is a session.
pub(crate) struct Asker<'a> {
    code: &'a CodeService,
    peer: NodeId,
    sender: watch::Sender<Option<SendRequest<Body>>>,
    demand: Arc<Demand>,
}

impl Asker<'_> {
    pub fn new(code: &CodeService, peer: NodeId, demand: Arc<Demand>) -> Asker<'_> {
        let (sender, receiver) = watch::channel(None);
        lock(&code.clients).insert(peer, Client { sender: receiver, demand: demand.clone() });
        Asker { code, peer, sender, demand }
    }

    /// Sends this node's requests on `stream`. Ends well once there have been none for a while.
    pub async fn ask(&self, stream: Stream) -> io::Result<()> {
        let (opened, sender) = oneshot::channel();
        let connection = self.code.run_tethered(|tether| async move {
            let (sender, connection) = client::Builder::new(tether)
                .initial_stream_window_size(STREAM_WINDOW_BYTES)
                .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
                .initial_max_send_streams(STREAMS_MAX as usize)
                .handshake(TokioIo::new(stream))
                .await?;
            _ = opened.send(sender);
            connection.await
        });
        let until_idle = async {
            self.sender.send_replace(sender.await.ok());
            // Each transfer holds a client of its own, beside the one in the table.
            let withdraw =
                |it: &mut Option<_>| it.take_if(|_| self.sender.receiver_count() == 1).is_some();
            loop {
                self.demand.raise();
                self.demand.ceased().await;
                if self.sender.send_if_modified(withdraw) {
                    return;
                }
            }
        };
        tokio::select! {
            () = connection => Err(io::ErrorKind::UnexpectedEof.into()),
            () = until_idle => Ok(()),
        }
    }
}

impl Drop for Asker<'_> {
    fn drop(&mut self) {
        lock(&self.code.clients).remove(&self.peer);
    }
}

#[derive(Clone)]
pub(super) struct Client {
    /// None while there is no connection.
    sender: watch::Receiver<Option<SendRequest<Body>>>,
    demand: Arc<Demand>,
}

impl Client {
    /// The shared records that the peer lacks. Only if there are none has it stored anything.
    pub async fn put(&self, records: Vec<Record>) -> anyhow::Result<Vec<Digest>> {
        receive_names(self.send(Method::PUT, RECORDS, join_records(records)).await?).await
    }

    /// The first few of `names` that the peer has. Their sections are not verified yet.
    pub async fn get(&self, names: &[Digest], budget: &Budget) -> anyhow::Result<Vec<Record>> {
        self.get_at(RECORDS, names, budget).await
    }

    /// The same for copies that can run, whether or not they are whole.
    pub async fn remains(&self, names: &[Digest], budget: &Budget) -> anyhow::Result<Vec<Record>> {
        self.get_at(REMAINS, names, budget).await
    }

    /// The same for copies that hold their uploads, whether or not they can run.
    pub async fn uploads(&self, names: &[Digest], budget: &Budget) -> anyhow::Result<Vec<Record>> {
        self.get_at(UPLOADS, names, budget).await
    }

    /// The same for an engine, once the peer is no longer making it.
    pub async fn awaited(&self, engine: Digest, budget: &Budget) -> anyhow::Result<Vec<Record>> {
        self.get_at(AWAITED, &[engine], budget).await
    }

    /// The first node that has asked the peer this.
    pub async fn maker(&self, engine: Digest) -> anyhow::Result<NodeId> {
        let body = self.send(Method::POST, MAKER, join_names(&[engine])).await?;
        let length = length_of(&body, NAMES_BYTES_MAX)?;
        Ok(serde_json::from_slice(&receive(body, length).await?)?)
    }

    async fn get_at(
        &self,
        uri: &str,
        names: &[Digest],
        budget: &Budget,
    ) -> anyhow::Result<Vec<Record>> {
        let records =
            receive_records(self.send(Method::POST, uri, join_names(names)).await?, budget).await?;
        ensure!(records.iter().all(|it| names.contains(&it.name())), "a peer sent other code");
        Ok(records)
    }

    async fn send(&self, method: Method, uri: &str, body: Bytes) -> anyhow::Result<Incoming> {
        let request = Request::builder().method(method).uri(uri).body(Body::new(body))?;
        self.demand.raise();
        let sender = self.sender.clone().wait_for(Option::is_some).await.map(|it| it.clone());
        let mut sender = sender.map_err(link_broke)?.expect("it was waited for");
        let response = sender.send_request(request).await.map_err(link_broke)?;
        match response.status() {
            StatusCode::OK | StatusCode::CONFLICT => Ok(response.into_body()),
            _ => bail!("a peer refused it, and its log says why"),
        }
    }
}

/// Hyper's own words for this speak only of its insides.
fn link_broke(_: impl std::error::Error) -> anyhow::Error {
    anyhow::anyhow!("the transfer was broken off")
}

fn join_names(names: &[Digest]) -> Bytes {
    names.iter().flat_map(|name| name.0).collect()
}

/// The records live as long as the body does, because they hold its memory.
pub(super) fn join_records(records: Vec<Record>) -> Bytes {
    match &records[..] {
        [only] => only.bytes().clone(),
        all => tie(all.iter().map(|it| &it.bytes()[..]).collect::<Vec<_>>().concat(), records),
    }
}

async fn receive_names(body: Incoming) -> anyhow::Result<Vec<Digest>> {
    let length = length_of(&body, NAMES_BYTES_MAX)?;
    Ok(receive(body, length).await?.as_chunks().0.iter().copied().map(Digest).collect())
}

async fn receive_records(body: Incoming, budget: &Budget) -> anyhow::Result<Vec<Record>> {
    let length = length_of(&body, BODY_BYTES_MAX)?;
    let claim = budget.acquire(None, length, now()).await;
    let (mut bytes, mut records) = (tie(receive(body, length).await?, claim), Vec::new());
    while !bytes.is_empty() {
        records.push(Record::take(&mut bytes)?);
    }
    Ok(records)
}

fn length_of(body: &Incoming, bytes_max: u64) -> anyhow::Result<usize> {
    let length = body.size_hint().exact().filter(|length| *length <= bytes_max);
    Ok(length.context("it has no length, or an impossible one")? as usize)
}

async fn receive(mut body: Incoming, length: usize) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(length);
    while let Some(frame) = body.frame().await {
        bytes.extend_from_slice(frame.map_err(link_broke)?.data_ref().map_or(&[], |data| data));
    }
    ensure!(bytes.len() == length, "it was cut short");
    Ok(bytes)
}
