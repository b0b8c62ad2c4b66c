//! The `timeout` of the services whose calls wait in the [lobby](super::lobby). Each is read once.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use foldhash::HashMap;
use http::request::Parts;
use tokio::runtime::Handle;
use tokio::sync::OnceCell;
use torpor_cell::now;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::ServiceId;

use super::CallEdge;

const SERVICES_MAX: usize = 4096;

pub(crate) struct Timeouts {
    edge: Arc<CallEdge>,
    /// It ends before the core does, and the lobby after.
    runtime: Handle,
    known: Arc<Mutex<HashMap<ServiceId, Arc<OnceCell<Duration>>>>>,
}

impl Timeouts {
    pub fn new(edge: Arc<CallEdge>, runtime: Handle) -> Timeouts {
        Timeouts { edge, runtime, known: Arc::default() }
    }

    /// None if the cluster cannot say.
    pub(super) async fn of(&self, head: Parts) -> Option<Duration> {
        let (edge, known) = (self.edge.clone(), self.known.clone());
        let find = async move {
            let service = edge.service(&head, now()).await.ok()?;
            let cell = {
                let mut known = known.lock().expect("a panic ends the process");
                if known.len() >= SERVICES_MAX {
                    known.clear();
                }
                known.entry(service.clone()).or_default().clone()
            };
            cell.get_or_try_init(async || read(service, &edge).await.ok_or(())).await.ok().copied()
        };
        self.runtime.spawn(find).await.ok()?
    }
}

async fn read(service: ServiceId, edge: &CallEdge) -> Option<Duration> {
    let seat = edge.inputs.control_seat(Some(service.tenant.clone())).ok()?;
    match seat.ask(ControlRequest::Service { service }, None).await {
        Ok(ControlReply::Generation(record)) => record.longest_timeout(),
        _ => None,
    }
}
