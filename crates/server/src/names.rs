//! The edge's copies of the core's name leases, so that a busy name costs no turn of the core.
//!
//! A copy is only a hint, as the machine's clock may have stood still. What [`Names::ask`] returns has had a second
//! clock, and so have the copies that are at hand after that.

use std::sync::{Arc, Mutex, MutexGuard};

use torpor_core::control::{ControlReply, ControlRequest};
use torpor_core::names::{NAME_LEASE, NameLeases};
use torpor_fair::Tenant;
use torpor_model::domain::Host;
use torpor_model::{Code, MachineTime, Problem};
use torpor_state::NameRow;

use crate::driver::Inputs;

#[derive(Clone)]
pub(crate) struct Names {
    inputs: Arc<Inputs>,
}

#[derive(Clone, Default)]
pub(crate) struct NameCopies(Arc<Mutex<NameLeases>>);

impl NameCopies {
    pub fn lock(&self) -> MutexGuard<'_, NameLeases> {
        self.0.lock().expect("a panic ends the process")
    }
}

fn now() -> MachineTime {
    MachineTime(torpor_cell::now())
}

impl Names {
    pub fn new(inputs: Inputs) -> Names {
        Names { inputs: inputs.into() }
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

    /// Asks the core, unless a flood of lookups leaves no room for that and a copy is at hand.
    pub async fn look_up(&self, host: &Host) -> Result<NameRow, Problem> {
        let copy = self.at_hand(host);
        let owner = copy.as_ref().and_then(|row| Some(row.service.as_ref()?.tenant.clone()));
        let copy_for =
            |problem: Problem| copy.filter(|_| problem.code == Code::Overloaded).ok_or(problem);
        self.ask(host, owner).await.or_else(copy_for)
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
        self.inputs.name_copies.lock()
    }
}
