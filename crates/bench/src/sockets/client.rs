//! A WebSocket client for short text messages, which costs little more than its system calls.

use std::io::Cursor;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::OnceLock;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use torpor_tls::{Authority, Dialer, Stream};
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

/// What a browser sends, since a node keeps it for as long as the connection.
const HANDSHAKE: &str = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n\
    Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nPragma: no-cache\r\nCache-Control: no-cache\r\n\
    User-Agent: Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0 Safari/537.36\r\n\
    Origin: https://www.example.com\r\nAccept-Encoding: gzip, deflate, br, zstd\r\nAccept-Language: en-US,en;q=0.9\r\n\
    Sec-WebSocket-Extensions: permessage-deflate; client_max_window_bits\r\n\r\n";

#[derive(Clone, clap::Args)]
pub struct Dial {
    pub address: SocketAddr,
    /// The cluster's file, if connections are to use TLS
    #[arg(long)]
    pub tls: Option<PathBuf>,
}

impl Dial {
    async fn connect(&self) -> Result<Box<dyn Stream>> {
        // All nodes of a run have one authority and one address.
        static DIALER: OnceLock<Result<Dialer>> = OnceLock::new();
        let socket = TcpStream::connect(self.address).await.context("cannot connect")?;
        socket.set_nodelay(true)?;
        let Some(file) = &self.tls else { return Ok(Box::new(socket)) };
        let new =
            || Dialer::new(&Authority::beside(file), &self.address.ip().to_string(), "http/1.1");
        match DIALER.get_or_init(new) {
            Ok(dialer) => dialer.secure(socket).await,
            Err(error) => bail!("{error:#}"),
        }
    }
}

pub struct Client {
    socket: Box<dyn Stream>,
    unread: BytesMut,
}

impl Client {
    pub async fn open(dial: &Dial, host: &str, channel: &str) -> Result<Client> {
        let mut socket = dial.connect().await?;
        let request = format!("GET /ws/{channel} HTTP/1.1\r\nHost: {host}\r\n{HANDSHAKE}");
        socket.write_all(request.as_bytes()).await?;
        let mut client = Client { socket, unread: BytesMut::new() };
        loop {
            client.read().await?;
            if let Some(end) = memchr::memmem::find(&client.unread, b"\r\n\r\n") {
                let is_open = client.unread.starts_with(b"HTTP/1.1 101");
                ensure!(is_open, "{}", String::from_utf8_lossy(&client.unread));
                client.unread.advance(end + 4);
                return Ok(client);
            }
        }
    }

    async fn read(&mut self) -> Result<()> {
        self.unread.reserve(1024);
        ensure!(self.socket.read_buf(&mut self.unread).await? > 0, "the connection has ended");
        Ok(())
    }

    pub async fn send(&mut self, text: &str) -> Result<()> {
        self.put(OpCode::Data(Data::Text), text.as_bytes()).await
    }

    async fn put(&mut self, opcode: OpCode, content: &[u8]) -> Result<()> {
        let mut frame = Vec::new();
        let header = FrameHeader { opcode, mask: Some([0; 4]), ..FrameHeader::default() };
        header.format(content.len() as u64, &mut frame)?;
        frame.extend_from_slice(content);
        Ok(self.socket.write_all(&frame).await?)
    }

    /// Answers pings meanwhile.
    pub async fn receive(&mut self) -> Result<BytesMut> {
        loop {
            let mut cursor = Cursor::new(&self.unread[..]);
            let (parsed, start) = (FrameHeader::parse(&mut cursor)?, cursor.position() as usize);
            let is_whole = |it: &(_, u64)| start + it.1 as usize <= self.unread.len();
            let Some((header, length)) = parsed.filter(is_whole) else {
                self.read().await?;
                continue;
            };
            self.unread.advance(start);
            let content = self.unread.split_to(length as usize);
            match header.opcode {
                OpCode::Data(_) => return Ok(content),
                OpCode::Control(Control::Close) => bail!("it was closed: {content:?}"),
                OpCode::Control(_) => self.put(OpCode::Control(Control::Pong), &content).await?,
            }
        }
    }

    pub async fn echo(&mut self, text: &str) -> Result<()> {
        self.send(text).await?;
        let echo = self.receive().await?;
        ensure!(echo == text, "{text:?} came back as {echo:?}");
        Ok(())
    }
}
