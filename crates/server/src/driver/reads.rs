//! Turns for control requests that read a tenant's records.
//!
//! A request is small, and its answer can be a megabyte that takes the same threads and the same lane
//! as calls with keys. So only a few are under way at once, and the tenant with the fewest goes next.
//! Each shard has its own turns, so reads that wait for one which is down hold up no other's.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::timeout;
use torpor_cell::now;
use torpor_fair::{Budget, Tenant};
use torpor_model::Problem;
use torpor_state::map::GroupId;

use crate::budget::no_room_for;
use crate::metrics::Level;

/// One tenant gets all but one.
const READS_MAX: usize = 9;
/// A read that takes longer most likely waits for a shard that is down, and must not hold up the others.
const TURN_MAX: Duration = Duration::from_millis(250);
const WAIT_MAX: Duration = Duration::from_secs(5);

/// Each waiter has a seat, which bounds them.
#[derive(Clone, Default)]
pub(crate) struct Reads(Arc<Mutex<BTreeMap<Option<GroupId>, Arc<Budget>>>>);

impl Reads {
    /// With no `shard`, it is a read that asks all of them, or all nodes.
    pub async fn in_turn<T>(
        &self,
        tenant: Tenant,
        shard: Option<GroupId>,
        read: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        let turns = self.turns_at(shard);
        let turn = timeout(WAIT_MAX, turns.acquire(tenant, 1, now()))
            .await
            .map_err(|_| no_room_for("reads"))?;
        let mut read = pin!(read);
        if let Ok(done) = timeout(TURN_MAX, &mut read).await {
            return done;
        }
        drop(turn);
        read.await
    }

    fn turns_at(&self, shard: Option<GroupId>) -> Arc<Budget> {
        let mut shards = self.0.lock().expect("a panic ends the process");
        shards.retain(|_, turns| Arc::strong_count(turns) > 1);
        shards.entry(shard).or_insert_with(|| Budget::new(READS_MAX).into()).clone()
    }

    /// Summed over the shards that have reads.
    pub(super) fn level(&self) -> Level {
        let _so_there_is_one = self.turns_at(None);
        let shards = self.0.lock().expect("a panic ends the process");
        Level::sum(shards.values().map(|turns| Level::of_awaited("control_reads", turns)))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// When each read began, in milliseconds. They all come at once, and take `takes_ms`.
    async fn starts(tenants: &[&str], takes_ms: u64) -> Vec<Option<u128>> {
        let (reads, began) = (Reads::default(), Instant::now());
        let read = async || {
            let start = began.elapsed().as_millis();
            sleep(Duration::from_millis(takes_ms)).await;
            Ok(start)
        };
        let all = tenants.iter().map(|tenant| reads.in_turn(tenant.parse().ok(), None, read()));
        join_all(all).await.into_iter().map(Result::ok).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_reads_goes_eight_at_a_time_and_another_tenants_goes_at_once() {
        let starts = starts(&[["flood"; 24].as_slice(), &["other"]].concat(), 100).await;
        assert_eq!(starts.iter().filter(|it| **it == Some(0)).count(), 9);
        assert!(starts[23] >= Some(200) && starts[24] == Some(0), "{starts:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn reads_of_a_shard_that_is_down_hold_up_none_of_another() {
        let (reads, began) = (Reads::default(), Instant::now());
        let read = async |shard| {
            let start = began.elapsed();
            sleep(Duration::from_secs(if shard == 1 { 10 } else { 0 })).await;
            Ok(start)
        };
        let shards = [1; 100].into_iter().chain([2]);
        let all = shards.map(|it| reads.in_turn("t".parse().ok(), Some(GroupId(it)), read(it)));
        assert_eq!(join_all(all).await[100], Ok(Duration::ZERO));
    }

    #[tokio::test(start_paused = true)]
    async fn reads_that_hang_give_up_their_turns_and_no_wait_is_endless() {
        let starts = starts(&["t"; 200], 10_000).await;
        assert!(starts[..150].iter().all(Option::is_some) && starts.contains(&None));
    }
}
