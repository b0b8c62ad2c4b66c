//! Finds the most calls a second that a server answers: each client sends again once it is answered.
//!
//! HTTP/1.1 is spoken directly, so that the clients cost a small part of what any server does.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use rustix::thread::{CpuSet, sched_setaffinity};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use torpor_model::Instant;

use crate::clock;
use crate::pool::{self, Pool};

const HEADERS_MAX: usize = 32;
const READ_BYTES: usize = 16 << 10;
/// How long the last answers may take.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Style {
    /// Each client keeps its connection
    Http1,
    /// The clients of each thread share connections
    Http2,
    /// HTTP/1.1, with a new connection for each call
    Reconnect,
}

#[derive(Clone)]
pub struct Press {
    pub address: SocketAddr,
    pub host: String,
    pub path: String,
    pub body: Bytes,
    pub style: Style,
    /// The body of every good answer.
    pub expected: Bytes,
}

#[derive(Default)]
pub struct Pressed {
    /// How long each good answer took.
    pub micros: Vec<u32>,
    /// Answers with another status than 200.
    pub others: u64,
}

impl Press {
    /// Counts the answers that come in `during`. A 200 with another body is an error.
    pub fn run(&self, clients: usize, cores: CpuSet, during: [Instant; 2]) -> Result<Pressed> {
        let threads = clients.min(cores.count() as usize);
        let send = |thread| {
            sched_setaffinity(None, &cores)?;
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let (press, pool) = (Arc::new(self.clone()), self.pool());
            runtime.block_on(async {
                let client = |_| press.clone().keep_calling(pool.clone(), during);
                let clients = JoinSet::from_iter((thread..clients).step_by(threads).map(client));
                let patience = during[1] + PATIENCE - clock::now();
                let all = tokio::time::timeout(patience, clients.join_all()).await;
                Pressed::sum(all.context("a call was never answered")?)
            })
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> = (0..threads).map(|it| scope.spawn(move || send(it))).collect();
            Pressed::sum(threads.into_iter().map(|it| it.join().expect("a sender does not panic")))
        })
    }

    /// The body of one good answer.
    pub async fn once(&self) -> Result<Bytes> {
        let mut client = Client::new(self);
        let status = client.exchange(self, &self.pool()).await?;
        ensure!(status == 200, "the status {status}: {}", String::from_utf8_lossy(&client.body));
        Ok(client.body.into())
    }

    fn pool(&self) -> Arc<Pool> {
        Pool::new(self.address, pool::Protocol::Http2)
    }

    fn method(&self) -> &'static str {
        if self.body.is_empty() { "GET" } else { "POST" }
    }

    async fn keep_calling(
        self: Arc<Self>,
        pool: Arc<Pool>,
        during: [Instant; 2],
    ) -> Result<Pressed> {
        let (mut client, mut pressed) = (Client::new(&self), Pressed::default());
        loop {
            let start = clock::now();
            let status = client.exchange(&self, &pool).await?;
            ensure!(status != 200 || client.body == self.expected, "an answer has another body");
            match clock::now() {
                end if end >= during[1] => return Ok(pressed),
                end if end < during[0] => {}
                end if status == 200 => pressed.micros.push((end - start).as_micros() as u32),
                _ => pressed.others += 1,
            }
        }
    }
}

impl Pressed {
    fn sum(parts: impl IntoIterator<Item = Result<Pressed>>) -> Result<Pressed> {
        parts.into_iter().try_fold(Pressed::default(), |mut sum, part| {
            let Pressed { micros, others } = part?;
            sum.micros.extend(micros);
            sum.others += others;
            Ok(sum)
        })
    }
}

struct Client {
    request: Vec<u8>,
    stream: Option<TcpStream>,
    received: Vec<u8>,
    /// Of the last answer.
    body: Vec<u8>,
}

impl Client {
    fn new(press: &Press) -> Client {
        let (method, Press { host, path, body, .. }) = (press.method(), press);
        let mut head = format!("{method} {path} HTTP/1.1\r\nhost: {host}\r\n");
        if !body.is_empty() {
            head += &format!("content-length: {}\r\n", body.len());
        }
        let request = [head.as_bytes(), b"\r\n", body].concat();
        Client { request, stream: None, received: Vec::new(), body: Vec::new() }
    }

    /// Returns the status.
    async fn exchange(&mut self, press: &Press, pool: &Arc<Pool>) -> Result<u16> {
        self.body.clear();
        if press.style == Style::Http2 {
            let uri = format!("http://{}{}", press.host, press.path);
            let request = http::Request::builder().method(press.method()).uri(uri);
            let response = pool.connect().await?.send(request.body(press.body.clone())?).await?;
            self.body.extend_from_slice(response.body());
            return Ok(response.status().as_u16());
        }
        if press.style == Style::Reconnect || self.stream.is_none() {
            self.stream = Some(pool::dial(press.address).await?);
        }
        self.stream.as_mut().expect("it is open").write_all(&self.request).await?;
        let (status, length, closes) = self.read_head().await?;
        match length {
            Some(length) => self.read_body(length).await?,
            None => self.read_chunks().await?,
        }
        self.stream.take_if(|_| closes);
        Ok(status)
    }

    /// The status, the length unless the body is chunked, and whether the connection then closes.
    async fn read_head(&mut self) -> Result<(u16, Option<usize>, bool)> {
        loop {
            let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
            let mut head = httparse::Response::new(&mut headers);
            if let httparse::Status::Complete(end) = head.parse(&self.received)? {
                let find = |name| head.headers.iter().find(|it| it.name.eq_ignore_ascii_case(name));
                let length = find("content-length").map(|it| String::from_utf8_lossy(it.value));
                let length = length.map(|text| text.parse()).transpose()?;
                let closes = find("connection").is_some_and(|it| it.value == b"close");
                let status = head.code.context("no status")?;
                self.received.drain(..end);
                return Ok((status, length, closes));
            }
            self.receive().await?;
        }
    }

    async fn read_chunks(&mut self) -> Result<()> {
        const LINE_END: usize = 2;
        loop {
            match httparse::parse_chunk_size(&self.received) {
                Ok(httparse::Status::Complete((start, length))) => {
                    self.received.drain(..start);
                    self.read_body(length as usize + LINE_END).await?;
                    self.body.truncate(self.body.len() - LINE_END);
                    if length == 0 {
                        return Ok(());
                    }
                }
                Ok(httparse::Status::Partial) => self.receive().await?,
                Err(_) => bail!("a malformed chunk"),
            }
        }
    }

    async fn read_body(&mut self, length: usize) -> Result<()> {
        while self.received.len() < length {
            self.receive().await?;
        }
        self.body.extend_from_slice(&self.received[..length]);
        self.received.drain(..length);
        Ok(())
    }

    async fn receive(&mut self) -> Result<()> {
        self.received.reserve(READ_BYTES);
        let stream = self.stream.as_mut().expect("it is open");
        ensure!(stream.read_buf(&mut self.received).await? > 0, "the server closed a connection");
        Ok(())
    }
}
