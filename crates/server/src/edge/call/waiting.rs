//! The `timeout` of the services whose calls wait for a change of program. Each is read once.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use foldhash::HashMap;
use tokio::sync::OnceCell;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::ServiceId;

use crate::driver::Inputs;

const SERVICES_MAX: usize = 4096;

/// It lasts for one pause.
#[derive(Default)]
pub(crate) struct Timeouts(Mutex<HashMap<ServiceId, Arc<OnceCell<Duration>>>>);

impl Timeouts {
    /// None if the cluster cannot say.
    pub(super) async fn of(&self, service: ServiceId, inputs: &Inputs) -> Option<Duration> {
        let cell = {
            let mut known = self.0.lock().expect("a panic ends the process");
            if known.len() >= SERVICES_MAX {
                known.clear();
            }
            known.entry(service.clone()).or_default().clone()
        };
        let read = || async {
            let seat = inputs.control_seat(Some(service.tenant.clone())).map_err(drop)?;
            match seat.ask(ControlRequest::Service { service }, None).await {
                Ok(ControlReply::Generation(record)) => record.longest_timeout().ok_or(()),
                _ => Err(()),
            }
        };
        cell.get_or_try_init(read).await.ok().copied()
    }
}
