//! Large bodies that are dear to take, each tenant's at a steady pace while its thread serves others too.
//!
//! A change is read and parsed whole before anybody can tell that it will be refused. A flood of
//! them would keep the node's threads busy, which outrank every tenant's guests. So they wait unread, and TCP holds their senders back.
//!
//! Anybody can invent a tenant's name for a call. So names share one pace until a call with a key has run under them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashSet;
use tokio::time::{Instant, sleep_until};
use torpor_model::overload::Overload;
use torpor_model::{Name, Problem};

use crate::budget::no_room_for;

const FREE_BYTES: u64 = 16 << 10;
/// So much of a tenant's pace comes without a wait.
const BURST: Duration = Duration::from_millis(25);
const SHARED_FOR: Duration = Duration::from_secs(2);
const REAL_NAMES_MAX: usize = 8192;

thread_local!(static REAL_NAMES: RefCell<[HashSet<Name>; 2]> = RefCell::default());
thread_local!(static PACES: RefCell<Option<Paces>> = const { RefCell::new(None) });

struct Paces {
    shared_until: Instant,
    /// When each tenant's bodies so far will have been paid for. None is in the past for long.
    paid_at: BTreeMap<Option<Name>, Instant>,
}

/// This thread has just served two tenants in a row.
pub(super) fn note_shared() {
    let shared_until = Instant::now() + SHARED_FOR;
    let new = Paces { shared_until, paid_at: BTreeMap::new() };
    PACES.with_borrow_mut(|paces| paces.get_or_insert(new).shared_until = shared_until);
}

pub(in crate::edge) struct Pace {
    pub bytes_per_second: u32,
    pub wait_max: Duration,
}

impl Pace {
    /// A call with a key has found a service of this tenant. The names that were not noted for longest are forgotten.
    pub fn note_real(tenant: &Name) {
        REAL_NAMES.with_borrow_mut(|[newer, older]| {
            if !newer.contains(tenant) {
                if newer.len() >= REAL_NAMES_MAX {
                    *older = std::mem::take(newer);
                }
                newer.insert(tenant.clone());
            }
        });
    }

    /// A refusal takes as long as the longest wait, or its client would send the same bytes again at once.
    pub async fn admit(self, tenant: &Name, bytes: u64) -> Result<(), Problem> {
        let now = Instant::now();
        let turn = self.book(Some(tenant), bytes, now);
        if turn.is_none_or(|turn| turn > now) {
            Box::pin(sleep_until(turn.unwrap_or(now + self.wait_max))).await;
        }
        turn.map(drop).ok_or_else(|| no_room_for("large requests"))
    }

    /// For a call, which may not wait here. What would have waited is let in at once.
    pub fn admit_now(self, tenant: &Name, bytes: u64) -> Result<(), Problem> {
        let is_real =
            |it: &&Name| REAL_NAMES.with_borrow(|all| all.iter().any(|set| set.contains(*it)));
        self.book(
            Some(tenant).filter(|it: &&Name| bytes > FREE_BYTES && is_real(it)),
            bytes,
            Instant::now(),
        )
        .map(drop)
        .ok_or_else(|| Overload::KeyedBodies.into())
    }

    fn book(&self, tenant: Option<&Name>, bytes: u64, now: Instant) -> Option<Instant> {
        if bytes <= FREE_BYTES {
            return Some(now);
        }
        let cost = Duration::from_secs(bytes) / self.bytes_per_second;
        PACES.with_borrow_mut(|paces| {
            let Some(paces) = paces.as_mut().filter(|it| now < it.shared_until) else {
                return Some(now);
            };
            paces.paid_at.retain(|_, paid_at| *paid_at > now);
            let paid_at = paces.paid_at.entry(tenant.cloned()).or_insert(now);
            let turn = Some(*paid_at - BURST).filter(|turn| *turn <= now + self.wait_max);
            turn.inspect(|_| *paid_at += cost)
        })
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_large_bodies_wait_and_only_beside_another_tenant() {
        let send = async |(tenant, bytes): (&str, u64)| {
            let pace = Pace { bytes_per_second: 10 << 20, wait_max: Duration::from_millis(200) };
            let began = Instant::now();
            (pace.admit(&tenant.parse().unwrap(), bytes).await.is_ok(), began.elapsed().as_millis())
        };
        let large = ("a", 1 << 20);
        let bodies = [large, large, large, large, ("a", FREE_BYTES), ("b", 1 << 20)];
        assert_eq!(join_all(bodies.map(send)).await, [(true, 0); 6]);
        note_shared();
        let expected = [(true, 0), (true, 75), (true, 175), (false, 200), (true, 0), (true, 0)];
        assert_eq!(join_all(bodies.map(send)).await, expected);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_beyond_the_pace_is_refused_and_costs_its_tenant_nothing() {
        const PACE: Pace =
            Pace { bytes_per_second: 10 << 20, wait_max: Duration::from_millis(200) };
        let admitted = |tenant: &str| {
            (0..10).filter(|_| PACE.admit_now(&tenant.parse().unwrap(), 1 << 20).is_ok()).count()
        };
        assert_eq!(admitted("a"), 10);
        note_shared();
        ["a", "b"].iter().for_each(|it| Pace::note_real(&it.parse().unwrap()));
        assert_eq!([admitted("invented"), admitted("another")], [3, 0]);
        assert_eq!([admitted("a"), admitted("a"), admitted("b")], [3, 0, 3]);
        tokio::time::advance(Duration::from_millis(100)).await;
        assert_eq!(admitted("a"), 1);
    }
}
