//! How a node tells a peer that their session has ended.
//!
//! Only the member with the higher ID dials, and an idle connection does not show it that the other end is
//! gone, as after a power cut. So the other end knocks while it has no session. A knock proves nothing and
//! needs no proof: all it causes is one ping.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use torpor_state::map::{Member, NodeId};

use super::{Links, UNPOISONED};
use crate::net;

/// The first byte of a knock, which the sender's number follows.
pub(super) const KNOCK: u8 = b'K';
/// Most peers dial within this by themselves.
const PAUSE: Duration = Duration::from_secs(1);
/// In turns, so that a node which has lost a thousand peers reaches them all within 10 s.
const KNOCKS_AT_ONCE: usize = 128;

impl Links {
    pub(super) async fn keep_knocking(self: Arc<Self>) {
        let mut last = self.credentials.node;
        loop {
            tokio::time::sleep(PAUSE).await;
            let map = self.map();
            let is_missed = |it: &&Member| it.id > self.credentials.node && !self.is_linked(it.id);
            let mut missed: Vec<_> = map.members.iter().filter(is_missed).collect();
            missed.sort_by_key(|member| member.id <= last);
            missed.truncate(KNOCKS_AT_ONCE);
            last = missed.last().map_or(last, |member| member.id);
            join_all(missed.into_iter().map(|it| net::within(PAUSE, self.knock(it)))).await;
        }
    }

    async fn knock(&self, member: &Member) -> io::Result<()> {
        let mut socket = self.connect(self.address_of(member)).await?;
        let [high, low] = self.credentials.node.0.to_be_bytes();
        socket.write_all(&[KNOCK, high, low]).await
    }

    pub(super) async fn answer_knock(&self, mut socket: TcpStream) -> io::Result<()> {
        let mut knock = [0; 3];
        net::within(PAUSE, socket.read_exact(&mut knock)).await?;
        let peer = NodeId(u16::from_be_bytes([knock[1], knock[2]]));
        if let Some(linked) = self.peers.read().expect(UNPOISONED).get(&peer) {
            linked.peer.outbox.doubt();
        }
        Ok(())
    }
}
