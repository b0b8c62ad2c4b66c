//! Steps of a load that are too long for the host's thread, and so run outside its fair turns.
//!
//! A host takes one of each kind at a time, and tenants share it by the time that theirs take. So large code
//! cannot put more busy threads beside each host's guests than that, nor take all the threads that small loads need.

use tokio::task::{JoinError, spawn_blocking};
use torpor_fair::Budget;
use torpor_model::Name;

use crate::now;

tokio::task_local! {
    /// The tenant whose call has started the load.
    pub(in crate::host) static PAYER: Name;
}

pub(in crate::host) fn payer() -> Option<Name> {
    PAYER.try_with(Name::clone).ok()
}

pub(super) struct LargeSteps(Budget);

impl LargeSteps {
    pub fn new() -> LargeSteps {
        LargeSteps(Budget::unshared(1))
    }

    pub async fn run<T: Send + 'static>(
        &self,
        step: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        let turn = self.0.acquire(payer(), 1, now()).await;
        spawn_blocking(move || turn.spend(now, step)).await
    }
}
