//! The edge's copies of the core's name leases, so that a busy name costs no turn of the core.

use std::sync::{Arc, Mutex, MutexGuard};

use torpor_cell::now;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_core::names::{NAME_LEASE, NameLeases};
use torpor_fair::Tenant;
use torpor_model::Problem;
use torpor_model::domain::Host;
use torpor_state::NameRow;

use crate::driver::Inputs;

#[derive(Clone)]
pub(crate) struct Names {
    inputs: Arc<Inputs>,
    leases: Arc<Mutex<NameLeases>>,
}

impl Names {
    pub fn new(inputs: Inputs) -> Names {
        Names { inputs: inputs.into(), leases: Arc::default() }
    }

    /// The name's row, if its lease has not ended. One that soon will is renewed meanwhile.
    pub fn at_hand(&self, host: &Host) -> Option<NameRow> {
        let (row, is_due) =
            self.leases().get(host, now()).map(|(lease, is_due)| (lease.row.clone(), is_due))?;
        if is_due {
            let (names, host) = (self.clone(), host.clone());
            let payer = row.service.as_ref().map(|it| it.tenant.clone());
            tokio::spawn(async move { names.ask(&host, payer).await });
        }
        Some(row)
    }

    pub async fn look_up(&self, host: &Host) -> Result<NameRow, Problem> {
        match self.at_hand(host) {
            Some(row) => Ok(row),
            None => self.ask(host, None).await,
        }
    }

    /// All names whose tenants are not known share the `payer` that is none.
    pub async fn ask(&self, host: &Host, payer: Tenant) -> Result<NameRow, Problem> {
        let seat = self.inputs.lookup_seat(payer)?;
        let reply = seat.ask(ControlRequest::LookUp(host.clone()), None).await?;
        let ControlReply::Name(lease) = reply else { unreachable!("{reply:?} is no lease") };
        self.leases().put(host.clone(), lease.clone(), now());
        Ok(lease.row)
    }

    pub async fn forget_old(self) {
        loop {
            tokio::time::sleep(NAME_LEASE).await;
            self.leases().forget_old(now());
        }
    }

    fn leases(&self) -> MutexGuard<'_, NameLeases> {
        self.leases.lock().expect("a panic ends the process")
    }
}
