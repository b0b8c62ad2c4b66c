//! `torpor-bench streams`: the delay, the speed and the number of streams.
//!
//! It calls a running deployment of `guests/flow.wasm` at any address, so a hop or a balancer can lie between.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes, BytesMut};
use http::Request;
use http::uri::Authority;
use http_body_util::combinators::BoxBody;
use http_body_util::{BodyExt, Empty, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use torpor_model::Instant;

use crate::figures::{Ms, show};
use crate::{clock, runtime};

const CHUNK_BYTES: usize = 128 << 10;
const STREAMS_PER_CONNECTION: u32 = 500;
/// A crowd arrives over this time, and then all of it is open for as long.
const PHASE: Duration = Duration::from_secs(10);

type Body = BoxBody<Bytes, Infallible>;

#[derive(Clone, clap::Args)]
pub struct Options {
    /// Where calls go, without TLS
    #[arg(long)]
    address: SocketAddr,
    /// The name of a service that runs guests/flow.wasm, with `streaming = true`
    #[arg(long, default_value = "flow.default.localhost")]
    host: Authority,
    #[command(subcommand)]
    measure: Measure,
}

#[derive(Clone, clap::Subcommand)]
enum Measure {
    /// Time events on their way from a server of this tool's, through the guest, to a client
    Events {
        /// Where that server listens. The guest needs a grant for it
        origin: SocketAddr,
    },
    /// Download, upload and echo 1 GiB
    Bulk,
    /// Hold so many streams, each with an event every second, and time small calls beside them
    Crowd {
        calls: u32,
        /// Calls that wait and then answer, in place of streams
        #[arg(long)]
        waiting: bool,
        /// Another tenant's service with the same guest, for the small calls
        #[arg(long, value_name = "HOST")]
        bystander: Authority,
    },
}

pub fn run(options: &Options) -> Result<()> {
    runtime::run_until_interrupted(async {
        match &options.measure {
            Measure::Events { origin } => options.time_events(*origin).await,
            Measure::Bulk => options.time_bulk().await,
            Measure::Crowd { calls, waiting, bystander } => {
                let bystander = Options { host: bystander.clone(), ..options.clone() };
                tokio::try_join!(options.hold(*calls, *waiting), bystander.time_small_calls())
                    .map(drop)
            }
        }
    })
}

impl Options {
    async fn time_events(&self, origin: SocketAddr) -> Result<()> {
        let server = tokio::spawn(send_times(TcpListener::bind(origin).await?));
        let request = self.request(&format!("/relay/{origin}/"), Empty::new().boxed());
        let mut body = body_of(self.http1().await?.send_request(request).await?).await?;
        let (mut unread, mut delays) = (BytesMut::new(), Vec::new());
        while let Some(frame) = body.frame().await {
            unread.extend_from_slice(&frame?.into_data().unwrap_or_default());
            while let Ok(sent) = unread.try_get_u64() {
                delays.push(Ms::from(clock::now() - Instant(sent)));
            }
        }
        ensure!(delays.len() == server.await??, "some events were lost");
        show("from the server to the client", delays.into_iter());
        Ok(())
    }

    async fn time_bulk(&self) -> Result<()> {
        const BYTES: usize = 1 << 30;
        let (download, counted) = (format!("/bytes/{BYTES}"), format!("{BYTES} bytes").len());
        let kinds = [
            ("download", &*download, 0, BYTES),
            ("upload", "/count", BYTES, counted),
            ("echo", "/", BYTES, BYTES),
        ];
        for (version, (name, path, sent, expected)) in
            [1, 2].into_iter().flat_map(|it| kinds.map(|kind| (it, kind)))
        {
            let chunks =
                std::iter::repeat_n(Bytes::from(vec![b'x'; CHUNK_BYTES]), sent / CHUNK_BYTES);
            let frames = futures_util::stream::iter(chunks.map(|it| Ok(Frame::data(it))));
            let (request, began) =
                (self.request(path, StreamBody::new(frames).boxed()), clock::now());
            let response = match version {
                1 => self.http1().await?.send_request(request).await?,
                _ => self.http2().await?.send_request(request).await?,
            };
            ensure!(
                length_of(response).await? == expected,
                "{name}: the answer has another length"
            );
            println!(
                "{name} over HTTP/{version}: {:.2} GB/s",
                BYTES as f64 / 1e9 / (clock::now() - began).as_secs_f64()
            );
        }
        Ok(())
    }

    async fn hold(&self, calls: u32, is_waiting: bool) -> Result<()> {
        let span = 2 * PHASE;
        let path = if is_waiting {
            format!("/wait/{}", span.as_millis())
        } else {
            format!("/events/{}/1000", span.as_secs())
        };
        let (mut open, start) = (JoinSet::new(), tokio::time::Instant::now());
        let mut connections = Vec::new();
        for _ in 0..calls.div_ceil(STREAMS_PER_CONNECTION) {
            connections.push(self.http2().await?);
        }
        for (number, mut connection) in (0..calls).zip(connections.into_iter().cycle()) {
            let request = self.request(&path, Empty::new().boxed());
            open.spawn(async move {
                let due = start + PHASE * number / calls;
                tokio::time::sleep_until(due).await;
                length_of(connection.send_request(request).await?).await?;
                anyhow::Ok(Ms::from(due.elapsed().saturating_sub(span)))
            });
        }
        let ended = open.join_all().await;
        let first_error = ended
            .iter()
            .find_map(|it| it.as_ref().err())
            .map(|it| format!("; the first other: {it}"));
        println!(
            "{} of {calls} calls were complete{}",
            ended.iter().flatten().count(),
            first_error.unwrap_or_default()
        );
        show("beyond their guests' waits", ended.into_iter().flatten());
        Ok(())
    }

    async fn time_small_calls(&self) -> Result<()> {
        let (mut connection, start) = (self.http1().await?, clock::now());
        let (mut times, mut failed) = (Vec::new(), 0);
        while clock::now() < start + 2 * PHASE {
            tokio::time::sleep(Duration::from_millis(2)).await;
            connection.ready().await?;
            let began = clock::now();
            let response =
                connection.send_request(self.request("/bytes/1", Empty::new().boxed())).await?;
            failed += usize::from(length_of(response).await.is_err());
            times.extend((began > start + PHASE).then(|| Ms::from(clock::now() - began)));
        }
        show(&format!("the bystander, with {failed} failed"), times.into_iter());
        Ok(())
    }

    fn request(&self, path: &str, body: Body) -> Request<Body> {
        let request =
            Request::post(format!("http://{}{path}", self.host)).header("host", self.host.as_str());
        request.body(body).expect("a host name fits in a URL")
    }

    async fn socket(&self) -> Result<TokioIo<TcpStream>> {
        let socket = TcpStream::connect(self.address).await.context("cannot connect")?;
        socket.set_nodelay(true)?;
        Ok(TokioIo::new(socket))
    }

    async fn http1(&self) -> Result<http1::SendRequest<Body>> {
        let (sender, connection) = http1::handshake(self.socket().await?).await?;
        tokio::spawn(connection);
        Ok(sender)
    }

    async fn http2(&self) -> Result<http2::SendRequest<Body>> {
        let (sender, connection) =
            http2::handshake(TokioExecutor::new(), self.socket().await?).await?;
        tokio::spawn(connection);
        Ok(sender)
    }
}

/// Answers one request with the time, a hundred times a second. Returns how often.
async fn send_times(listener: TcpListener) -> Result<usize> {
    const EVENTS: usize = 1000;
    let mut socket = listener.accept().await?.0;
    socket.set_nodelay(true)?;
    ensure!(socket.read(&mut [0; 4096]).await? > 0, "the guest sent no request");
    socket.write_all(b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n").await?;
    for _ in 0..EVENTS {
        tokio::time::sleep(Duration::from_millis(10)).await;
        socket.write_all(&[&b"8\r\n"[..], &clock::now().0.to_be_bytes(), b"\r\n"].concat()).await?;
    }
    socket.write_all(b"0\r\n\r\n").await?;
    Ok(EVENTS)
}

async fn body_of(response: http::Response<Incoming>) -> Result<Incoming> {
    ensure!(response.status().is_success(), "{:?}", response.collect().await?.to_bytes());
    Ok(response.into_body())
}

async fn length_of(response: http::Response<Incoming>) -> Result<usize> {
    let (mut body, mut bytes) = (body_of(response).await?, 0);
    while let Some(frame) = body.frame().await {
        bytes += frame?.data_ref().map_or(0, Bytes::len);
    }
    Ok(bytes)
}
