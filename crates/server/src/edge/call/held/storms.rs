//! Sockets come and go only a few at a time, with tenants taking turns.
//!
//! Each handshake and each end is a call, and thousands come at once when a node, a balancer or a network fails. Here
//! they go only as fast as they are answered, so they fill no queue in which other calls would wait.

use std::time::Duration;

use torpor_cell::now;
use torpor_fair::Budget;
use torpor_model::{Name, Problem};

use crate::budget::no_room_for;
use crate::edge::catching_up::Place;

const PLACES_PER_THREAD: usize = 8;
/// A call that takes longer waits for something other than CPU, and makes way for the next.
const HELD_MAX: Duration = Duration::from_millis(20);
const HANDSHAKE_WAIT_MAX: Duration = Duration::from_secs(5);

/// Each that waits has a connection, which bounds the queue.
pub(super) struct Storms(Budget);

impl Storms {
    pub fn new(threads: usize) -> Storms {
        Storms(Budget::unshared(threads * PLACES_PER_THREAD))
    }

    pub async fn handshake(&self, tenant: &Name, time_left: Duration) -> Result<Place, Problem> {
        let place = tokio::time::timeout(time_left.min(HANDSHAKE_WAIT_MAX), self.place(tenant));
        place.await.map_err(|_| no_room_for("connections"))
    }

    pub async fn end<T>(&self, tenant: &Name, work: impl Future<Output = T>) -> T {
        let _place = self.place(tenant).await;
        // So the thread asks the kernel between two batches, also if no end has to wait for anything.
        tokio::task::yield_now().await;
        work.await
    }

    async fn place(&self, tenant: &Name) -> Place {
        Place::keep(self.0.acquire(Some(tenant.clone()), 1, now()).await, HELD_MAX)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_crowd_of_slow_ends_delays_another_tenants_handshake_by_one_turn() {
        let (storms, began) = (Storms::new(1), Instant::now());
        let [crowd, other] = ["crowd", "other"].map(|it| it.parse().unwrap());
        let ends = (0..4000).map(|_| storms.end(&crowd, async { sleep(100 * HELD_MAX).await }));
        let shake = async |tenant| {
            sleep(HELD_MAX / 2).await;
            (storms.handshake(tenant, Duration::MAX).await.is_ok(), began.elapsed())
        };
        let (_, others, own) = tokio::join!(join_all(ends), shake(&other), shake(&crowd));
        assert!(others.0 && others.1 < 2 * HELD_MAX, "{others:?}");
        assert!(!own.0 && own.1 >= HANDSHAKE_WAIT_MAX, "{own:?}");
    }
}
