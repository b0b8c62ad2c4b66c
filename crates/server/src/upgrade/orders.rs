//! Where the core, the links and the task that follows orders meet.

use tokio::sync::{Notify, watch};
use torpor_core::upgrade::UpgradeEffect;
use torpor_model::upgrade::Order;

#[derive(Default)]
pub(crate) struct Orders {
    pub(super) latest: watch::Sender<Order>,
    pub(super) proceed: Notify,
}

impl Orders {
    /// Never blocks.
    pub fn take(&self, effect: UpgradeEffect) {
        match effect {
            UpgradeEffect::Follow(order) => self.learn(order),
            UpgradeEffect::Proceed => self.proceed.notify_waiters(),
        }
    }

    pub fn latest(&self) -> Option<Order> {
        Some(*self.latest.borrow()).filter(|order| order.number > 0)
    }

    pub fn learn(&self, order: Order) {
        self.latest.send_if_modified(|latest| {
            let is_later = order.number > latest.number;
            *latest = if is_later { order } else { *latest };
            is_later
        });
    }
}
