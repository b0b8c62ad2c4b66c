//! One sender's calls to the floor. As over HTTP/2, it has one connection to each node, which the
//! first call opens.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use tokio::sync::oneshot;
use torpor_check::history::{Answer, Ending};
use torpor_model::OutcomeKind;
use xxhash_rust::xxh64::xxh64;

use super::frame::{self, Frame, Kind, Outbox};
use crate::call::Order;
use crate::{pool, trace};

/// Where a trace's calls go in place of the cluster.
#[derive(Clone)]
pub struct Route {
    pub forwarders: Arc<[SocketAddr]>,
    /// Whether another node than the entry answers. That takes two nodes.
    pub hops: bool,
}

pub struct Client {
    route: Route,
    connections: Vec<tokio::sync::Mutex<Option<Arc<Connection>>>>,
}

struct Connection {
    outbox: Arc<Outbox>,
    /// By the call's ID, so the trace bounds it. None once the connection has closed.
    awaited: Mutex<Option<HashMap<u64, oneshot::Sender<Frame>>>>,
}

impl Client {
    pub fn new(route: Route) -> Client {
        Client { connections: route.forwarders.iter().map(|_| Default::default()).collect(), route }
    }

    /// Fails if no result comes. One that is not the right node's, or not whole, is `Garbled`.
    pub async fn call(&self, entry: usize, order: &Order) -> Result<Ending> {
        let holder = self.holder(entry, order) as u32;
        let (echoes, body) = (order.kind == Some(trace::Kind::Echo), order.body());
        let call = Frame { echoes, body, ..Frame::new(Kind::Call, holder, order.id) };
        let result = self.connect(entry).await?.exchange(&call).await?;
        let expected = if echoes { &call.body[..] } else { &[] };
        if result.node != holder || result.body != expected {
            let (node, length) = (result.node, result.body.len());
            return Ok(Ending::Garbled(format!("{length} wrong bytes from node {node}")));
        }
        let (code, executed, generation, guest) = (None, None, None, None);
        let (outcome, status, replayed) = (OutcomeKind::Success, 200, false);
        Ok(Ending::Answered(Answer {
            outcome,
            status,
            code,
            executed,
            generation,
            replayed,
            guest,
        }))
    }

    /// With a hop, each other node is as likely.
    fn holder(&self, entry: usize, order: &Order) -> usize {
        let nodes = self.connections.len();
        match self.route.hops {
            true => (entry + 1 + xxh64(&order.id.to_le_bytes(), 1) as usize % (nodes - 1)) % nodes,
            false => entry,
        }
    }

    async fn connect(&self, node: usize) -> Result<Arc<Connection>> {
        let mut slot = self.connections[node].lock().await;
        if let Some(connection) = slot.as_ref().filter(|it| it.awaited().is_some()) {
            return Ok(connection.clone());
        }
        let (mut inbox, outbox) = frame::open(pool::dial(self.route.forwarders[node]).await?)?;
        let connection = Arc::new(Connection { outbox, awaited: Mutex::new(Some(HashMap::new())) });
        *slot = Some(connection.clone());
        let reader = connection.clone();
        tokio::spawn(async move {
            while let Ok(result) = inbox.receive().await {
                if let Some(caller) = reader.awaited().as_mut().and_then(|it| it.remove(&result.id))
                {
                    let _gave_up = caller.send(result);
                }
            }
            *reader.awaited() = None;
        });
        Ok(connection)
    }
}

impl Connection {
    async fn exchange(&self, call: &Frame) -> Result<Frame> {
        let (caller, result) = oneshot::channel();
        self.awaited().as_mut().context("the connection has closed")?.insert(call.id, caller);
        self.outbox.send(call);
        Ok(result.await?)
    }

    fn awaited(&self) -> std::sync::MutexGuard<'_, Option<HashMap<u64, oneshot::Sender<Frame>>>> {
        self.awaited.lock().expect("no holder panics")
    }
}
