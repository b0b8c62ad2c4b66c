//! Room for a guest's response, from when the core lets go of it until its client has taken it.
//!
//! A response that finds its tenant's share full waits briefly, and is counted apart while it does.

use std::time::Duration;

use crate::metrics::Level;
use crate::shares::{Claim, Shares, Tenant};

/// Well below the lease under which the response was made, which is checked after the wait.
const WAIT_MAX: Duration = Duration::from_millis(500);
/// A body up to this size needs no room. Its call's seat covers it, or its connection.
pub(crate) const UNCOUNTED_BYTES_MAX: usize = 2 << 10;

#[derive(Clone)]
pub(crate) struct Room {
    /// Also holds the bodies of requests.
    pub bodies: Shares,
    waiting: Shares,
    /// For how many open calls there is memory, beside those bytes.
    pub seats: usize,
}

pub(crate) enum Place {
    /// None for a body that needs no room.
    Held(Option<Claim>),
    Waiting(Claim),
    Nowhere,
}

impl Room {
    pub fn new(body_bytes: usize, seats: usize) -> Room {
        Room { bodies: Shares::new(body_bytes), waiting: Shares::new(body_bytes / 4), seats }
    }

    /// Never waits.
    pub fn place(&self, tenant: Tenant, bytes: usize) -> Place {
        if bytes <= UNCOUNTED_BYTES_MAX {
            return Place::Held(None);
        }
        let mut claim = self.bodies.open(tenant);
        if claim.try_raise(bytes) {
            return Place::Held(Some(claim));
        }
        self.waiting.try_claim(claim.tenant().clone(), bytes).map_or(Place::Nowhere, Place::Waiting)
    }

    /// None if the response is lost.
    pub async fn settle(
        &self,
        place: Place,
        bytes: usize,
        wait: Duration,
    ) -> Option<Option<Claim>> {
        match place {
            Place::Held(claim) => Some(claim),
            Place::Waiting(waiting) => {
                let claim = self.bodies.claim(waiting.tenant().clone(), bytes);
                tokio::time::timeout(wait.min(WAIT_MAX), claim).await.ok().map(Some)
            }
            Place::Nowhere => None,
        }
    }

    pub fn levels(&self) -> [Level; 2] {
        [self.bodies.level_with_wait("body_bytes"), self.waiting.level("waiting_response_bytes")]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shares::tests::{take_all, tenant};

    const MIB: usize = 1 << 20;

    #[tokio::test(start_paused = true)]
    async fn a_response_waits_for_its_tenants_slow_readers_and_for_nobody_elses() {
        let room = Room::new(64 * MIB, 1);
        let mut unread = take_all(&room.bodies, "slow", MIB);
        assert!(matches!(room.place(tenant("other"), MIB), Place::Held(_)));

        let settle = || room.settle(room.place(tenant("slow"), MIB), MIB, WAIT_MAX);
        assert!(settle().await.is_none());
        let read_one = async {
            tokio::time::sleep(WAIT_MAX / 2).await;
            assert_eq!(room.levels()[1].depth, MIB);
            unread.pop();
        };
        assert!(tokio::join!(settle(), read_one).0.is_some());
        assert_eq!(room.levels()[1].depth, 0);
    }
}
