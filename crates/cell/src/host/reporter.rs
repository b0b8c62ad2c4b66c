//! A cell host's reports on their way out, and who must wait for them.
//!
//! A report has left the memory budget. So while many bytes are unsent, the tenants that they belong to
//! get no turn in which to make more.

use std::io;

use torpor_fair::Table;
use torpor_model::Name;
use torpor_model::activation::ActivationId;

use super::{Order, Report};
use crate::wire::{Record, Rings};

const UNSENT_BYTES_OF_SENDERS_MAX: usize = 24 << 20;
/// Each further tenant can add a response, so at this many nobody gets a turn.
const UNSENT_BYTES_MAX: usize = 48 << 20;

pub(super) struct Reporter {
    pub rings: Rings,
    /// Of each call that is not reported as finished.
    tenants: Table<ActivationId, Name>,
}

impl Reporter {
    pub fn new(rings: Rings) -> Reporter {
        Reporter { rings, tenants: Table::default() }
    }

    pub fn next_order(&mut self) -> io::Result<Option<Order>> {
        let order = self.rings.next()?;
        if let Some(Order::Run(activation)) = &order {
            self.tenants.insert(activation.lease.id, activation.service.tenant.clone());
        }
        Ok(order)
    }

    /// Takes the report's body.
    pub fn queue(&mut self, report: &mut Report) {
        let (outbox, activation) = (&mut self.rings.outbox, report.activation());
        if !outbox.try_push(activation, report) {
            let id = activation.expect("a beat is small");
            outbox.wait(id, self.tenants.get(&id).cloned(), Record::of(report));
        }
        if let Report::Finished(finished) = report {
            self.tenants.swap_remove(&finished.id);
        }
    }

    /// Whether any guest may run, and the tenants whose guests may not.
    pub fn may_run(&self) -> (bool, Vec<Name>) {
        let (outbox, bytes) = (&self.rings.outbox, self.rings.outbox.unsent_bytes());
        let held = outbox.tenants().filter(|_| bytes >= UNSENT_BYTES_OF_SENDERS_MAX);
        (bytes < UNSENT_BYTES_MAX, held.cloned().collect())
    }
}
