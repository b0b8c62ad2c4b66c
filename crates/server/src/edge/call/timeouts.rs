//! The `timeout` of the services whose calls wait in the [lobby](super::lobby). Each is read once.
//!
//! The next program's lobby opens before anything else, and no shard may answer for a while. So that one reads the node's own rows first.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use foldhash::HashMap;
use http::request::Parts;
use tokio::runtime::Handle;
use tokio::sync::{OnceCell, SetOnce};
use torpor_cell::now;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::ServiceId;
use torpor_state::disk::{Read, ReadResult};
use torpor_state::map::{ClusterMap, Hash, NodeId};
use torpor_state::{Query, ShardResponse};
use torpor_store::Store;

use super::CallEdge;
use crate::pool::Pool;

const SERVICES_MAX: usize = 4096;

#[derive(Clone, Default)]
pub(crate) struct Timeouts(Arc<SetOnce<Arc<Source>>>);

struct Source {
    edge: Arc<CallEdge>,
    /// It ends before the core does, and the lobby after.
    runtime: Handle,
    rows: Option<OwnRows>,
    known: Mutex<HashMap<ServiceId, Arc<OnceCell<Duration>>>>,
}

pub(crate) struct OwnRows {
    pub node: NodeId,
    pub map: Arc<ClusterMap>,
    pub store: Arc<Store>,
    pub thread: Pool,
}

impl Timeouts {
    /// Lookups wait for this.
    pub fn read_from(&self, edge: Arc<CallEdge>, runtime: Handle, rows: Option<OwnRows>) {
        let source = Source { edge, runtime, rows, known: Mutex::default() };
        assert!(self.0.set(source.into()).is_ok(), "it is told once");
    }

    /// None if the cluster cannot say.
    pub(super) async fn of(&self, head: Parts) -> Option<Duration> {
        let source = self.0.wait().await;
        source.runtime.spawn(source.clone().find(head)).await.ok()?
    }
}

impl Source {
    async fn find(self: Arc<Self>, head: Parts) -> Option<Duration> {
        let service = self.edge.service(&head, now()).await.ok()?;
        let cell = {
            let mut known = self.known.lock().expect("a panic ends the process");
            if known.len() >= SERVICES_MAX {
                known.clear();
            }
            known.entry(service.clone()).or_default().clone()
        };
        let read = async || {
            if let Some(rows) = &self.rows
                && let Some(timeout) = rows.read(service.clone()).await
            {
                return Ok(timeout);
            }
            read(service, &self.edge).await.ok_or(())
        };
        cell.get_or_try_init(read).await.ok().copied()
    }
}

impl OwnRows {
    async fn read(&self, service: ServiceId) -> Option<Duration> {
        let (group, store) = (self.map.shard_of(Hash::of_service(&service)), self.store.clone());
        self.map.replicas(group).contains(&self.node).then_some(())?;
        let read = Read::Query { group, query: Query::Route { service } };
        match self.thread.run(move || store.read(&read)).await {
            Ok(ReadResult::Query(ShardResponse::Route(route))) => route?.longest_timeout(),
            _ => None,
        }
    }
}

async fn read(service: ServiceId, edge: &CallEdge) -> Option<Duration> {
    let seat = edge.inputs.control_seat(Some(service.tenant.clone())).ok()?;
    match seat.ask(ControlRequest::Service { service }, None).await {
        Ok(ControlReply::Generation(record)) => record.longest_timeout(),
        _ => None,
    }
}
