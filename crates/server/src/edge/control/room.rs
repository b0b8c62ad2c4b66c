//! Room for large transfers at the control listener. Those that make no headway give way to one that finds none.

use std::pin::pin;
use std::time::Duration;

use torpor_cell::now;
use torpor_fair::{Permit, Tenant};

use super::ControlEdge;

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(250);

impl ControlEdge {
    pub(super) fn make_room(&self, tenant: &Tenant, bytes: usize) {
        self.watched.control.give_up_laggards(tenant, self.uploads.shortfall(tenant, bytes));
    }

    /// The caller bounds the wait.
    pub(super) async fn room_for_download(&self, tenant: Tenant, bytes: usize) -> Permit {
        let mut acquired = pin!(self.uploads.acquire(tenant.clone(), bytes, now()));
        loop {
            match tokio::time::timeout(LOOK_AGAIN_AFTER, &mut acquired).await {
                Ok(permit) => return permit,
                Err(_) => self.make_room(&tenant, bytes),
            }
        }
    }
}
