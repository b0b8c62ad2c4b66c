//! The calls that have waited for a change of program would all come at once, and most would be refused.
//!
//! So at first only a few are let in at a time, with tenants taking turns. A call that waits for something else
//! soon gives its place up, and ever sooner, so that the limit fades.

use std::sync::OnceLock;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::timeout;
use torpor_cell::now;
use torpor_fair::{Budget, Permit};
use torpor_model::Instant;
use torpor_model::call::Call;

const LASTS: Duration = Duration::from_secs(10);
const PLACES_PER_THREAD: usize = 32;
/// Half of what a call may wait for a cell.
const HELD_MAX: Duration = Duration::from_millis(50);
const WAIT_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct CatchingUp(OnceLock<(Instant, Budget)>);

impl CatchingUp {
    pub fn begin(&self, threads: usize) {
        self.0.get_or_init(|| (now() + LASTS, Budget::unshared(threads * PLACES_PER_THREAD)));
    }

    /// Keep the result until the call is answered. A call whose time is up goes on without a place.
    pub(super) async fn place(&self, call: &Call, arrived: Instant) -> Option<Place> {
        let (ends, places) = self.0.get().filter(|(ends, _)| arrived < *ends)?;
        let wait = WAIT_MAX.min(torpor_core::refuse_by(call, arrived) - now());
        let tenant = Some(call.service.tenant.clone());
        let place = Box::pin(timeout(wait, places.acquire(tenant, 1, now()))).await.ok()?;
        let held = HELD_MAX.mul_f64((*ends - now()).div_duration_f64(LASTS));
        Some(Place::keep(place, held))
    }
}

/// It is free again when this is dropped, or else after a time.
pub(super) struct Place {
    _answered: oneshot::Sender<()>,
}

impl Place {
    pub fn keep(permit: Permit, at_most: Duration) -> Place {
        let (_answered, until_answered) = oneshot::channel();
        tokio::spawn(async move { drop((timeout(at_most, until_answered).await, permit)) });
        Place { _answered }
    }
}
