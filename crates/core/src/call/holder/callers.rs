//! Keeps cells free for the services that guests call.
//!
//! A guest holds its cell while it waits for another. No wait is endless, as the queue refuses in
//! time. But callers that took all their tenant's cells would see every callee refused, and the node
//! would be busy without finishing anything. So callers are refused first, and the outermost earliest.

use std::collections::BTreeMap;

use torpor_fair::Tally;
use torpor_model::activation::ActivationId;
use torpor_model::overload::Overload;
use torpor_model::{Name, Problem};

use crate::call::PinnedCall;
use crate::shares::OfTenant;

/// A tenant's callers may hold this many cells for each that stays free. It doubles with each level
/// of depth, and starts well below what a tenant may take in all.
const CELLS_PER_FREE: usize = 2;

/// The activations that may call other services.
#[derive(Default)]
pub(in crate::call) struct Callers {
    running: BTreeMap<ActivationId, Name>,
    tally: Tally,
}

impl Callers {
    /// Counts `pinned` if it is a caller. It is about to take one of the `free` cells.
    pub fn admit(
        &mut self,
        id: ActivationId,
        pinned: &PinnedCall,
        free: usize,
    ) -> Result<(), Problem> {
        if pinned.revision().capabilities.allowed_services.is_empty() {
            return Ok(());
        }
        let (tenant, depth) = (pinned.accepted.tenant(), pinned.accepted.call.request.depth());
        let per_free = CELLS_PER_FREE.saturating_mul(2_usize.saturating_pow(depth));
        let accepted = self.tally.held(tenant);
        if accepted > 0 && accepted >= per_free.saturating_mul(free.saturating_sub(1)) {
            return Err(Overload::CalleeCells.into());
        }
        self.tally.add(tenant);
        self.running.insert(id, tenant.clone());
        Ok(())
    }

    pub fn vacate(&mut self, id: ActivationId) {
        if let Some(tenant) = self.running.remove(&id) {
            self.tally.remove(&tenant);
        }
    }
}
