//! The floor's messages: a fixed header and a body. Whatever waits for one connection leaves in
//! one write.

use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut, Bytes};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::Notify;
use tokio::task::JoinSet;

use crate::plan::CALL_BODY_BYTES_MAX;

const VERSION: u8 = 1;
const HEADER_BYTES: usize = 23;
/// A frame that would take a connection's backlog beyond this is dropped.
const OUTBOX_BYTES_MAX: usize = 2 * CALL_BODY_BYTES_MAX as usize;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// From the forwarder that dialled another. `node` is its own number.
    Hello,
    /// From a client, for `node` to answer.
    Call,
    /// A call that its entry passes on.
    Dispatch,
    /// `node` is the one that answered.
    Result,
    /// Asks for a `Status` with the readings of the last `id` milliseconds, and brings it back.
    Status,
}

const KINDS: [Kind; 5] = [Kind::Hello, Kind::Call, Kind::Dispatch, Kind::Result, Kind::Status];

#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    pub kind: Kind,
    /// Whether the result has the call's body, or none.
    pub echoes: bool,
    pub node: u32,
    /// The entry's number for the client's connection.
    pub client: u32,
    pub id: u64,
    pub body: Bytes,
}

impl Frame {
    pub fn new(kind: Kind, node: u32, id: u64) -> Frame {
        Frame { kind, echoes: false, node, client: 0, id, body: Bytes::new() }
    }
}

/// Dropping it closes the connection.
pub struct Inbox {
    stream: BufReader<OwnedReadHalf>,
    _writer: JoinSet<()>,
}

#[derive(Default)]
pub struct Outbox {
    waiting: Mutex<Vec<u8>>,
    filled: Notify,
}

pub fn open(stream: TcpStream) -> Result<(Inbox, Arc<Outbox>)> {
    stream.set_nodelay(true)?;
    let (read, write) = stream.into_split();
    let (outbox, mut writer) = (Arc::<Outbox>::default(), JoinSet::new());
    writer.spawn(outbox.clone().drain(write));
    Ok((Inbox { stream: BufReader::new(read), _writer: writer }, outbox))
}

impl Inbox {
    pub async fn receive(&mut self) -> Result<Frame> {
        let mut header = [0; HEADER_BYTES];
        self.stream.read_exact(&mut header).await?;
        let mut header = &header[..];
        ensure!(header.get_u8() == VERSION, "that is no floor of this version");
        let kind = *KINDS.get(usize::from(header.get_u8())).context("an unknown frame")?;
        let (echoes, node, client) = (header.get_u8() != 0, header.get_u32(), header.get_u32());
        let (id, length) = (header.get_u64(), header.get_u32());
        ensure!(length <= CALL_BODY_BYTES_MAX, "a frame of {length} bytes");
        let mut body = vec![0; length as usize];
        self.stream.read_exact(&mut body).await?;
        Ok(Frame { kind, echoes, node, client, id, body: body.into() })
    }
}

impl Outbox {
    pub fn send(&self, frame: &Frame) {
        let mut waiting = self.waiting.lock().expect("no holder panics");
        if waiting.len() + HEADER_BYTES + frame.body.len() > OUTBOX_BYTES_MAX {
            return;
        }
        waiting.put_slice(&[VERSION, frame.kind as u8, frame.echoes.into()]);
        waiting.put_u32(frame.node);
        waiting.put_u32(frame.client);
        waiting.put_u64(frame.id);
        waiting.put_u32(frame.body.len() as u32);
        waiting.put_slice(&frame.body);
        self.filled.notify_one();
    }

    async fn drain(self: Arc<Self>, mut stream: OwnedWriteHalf) {
        let mut writing = Vec::new();
        while stream.write_all(&writing).await.is_ok() {
            writing.clear();
            self.filled.notified().await;
            std::mem::swap(&mut writing, &mut self.waiting.lock().expect("no holder panics"));
        }
    }
}
