//! When each tenant's sums leave: the node goes round the shards, and reports to each in one batch.
//!
//! A round takes under a minute, at an even pace. A node with few tenants goes faster, within a budget.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use torpor_model::{Instant, Name};
use torpor_state::map::{ClusterMap, Hash, NodeId};

use crate::config::TICK;

/// A shard is passed over until one of its tenants has waited this long.
const REPORT_AFTER_MIN: Duration = Duration::from_secs(2);
const ROUND: Duration = Duration::from_secs(50);
const HASHES_PER_TICK: u128 = (1 << u64::BITS) / (ROUND.as_millis() / TICK.as_millis());
/// The budget: a batch uses up the first, or the second for each report if that is more.
const BATCH_GAP: Duration = Duration::from_millis(400);
const REPORT_GAP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Rounds {
    /// Each with when it began to wait.
    waiting: BTreeMap<Hash, Vec<(Name, Instant)>>,
    /// Where the round goes on.
    next: Option<Hash>,
    /// How many hashes it is behind its pace.
    owed: u128,
    paid_at: Instant,
}

impl Rounds {
    pub fn join(&mut self, tenant: Name, now: Instant) {
        self.waiting.entry(Hash::of_tenant(&tenant)).or_default().push((tenant, now));
    }

    pub fn take_all(&mut self) -> Vec<(Name, Instant)> {
        self.take(Hash(0)..=Hash(u64::MAX))
    }

    fn take(&mut self, hashes: RangeInclusive<Hash>) -> Vec<(Name, Instant)> {
        self.waiting.extract_if(hashes, |_, _| true).flat_map(|(_, tenants)| tenants).collect()
    }

    /// Returns the batches that are due.
    pub fn tick(
        &mut self,
        map: &ClusterMap,
        node: NodeId,
        now: Instant,
    ) -> Vec<Vec<(Name, Instant)>> {
        let shard_at = |hash| map.range(map.shard_of(hash));
        let past = |shard: &RangeInclusive<Hash>| Hash(shard.end().0.wrapping_add(1));
        let mut next = self.next.unwrap_or_else(|| Hash(Hash(0).mix(node.0.into())));
        let mut batches = Vec::new();
        self.owed += HASHES_PER_TICK;
        while let shard = shard_at(next)
            && let Some(rest) = self.owed.checked_sub(u128::from(shard.end().0 - next.0) + 1)
        {
            (self.owed, next) = (rest, past(&shard));
            if self.first_ripe(shard.clone(), now).is_some() {
                batches.push(self.take_batch(shard, now));
            }
        }
        while self.paid_at < now
            && let ahead = self.first_ripe(next..=Hash(u64::MAX), now)
            && let Some(ripe) = ahead.or_else(|| self.first_ripe(Hash(0)..=next, now))
        {
            next = past(&shard_at(ripe));
            batches.push(self.take_batch(shard_at(ripe), now));
        }
        self.next = Some(next);
        batches
    }

    fn first_ripe(&self, hashes: RangeInclusive<Hash>, now: Instant) -> Option<Hash> {
        let mut waiting = self.waiting.range(hashes);
        waiting.find(|(_, tenants)| now - tenants[0].1 >= REPORT_AFTER_MIN).map(|(hash, _)| *hash)
    }

    fn take_batch(&mut self, shard: RangeInclusive<Hash>, now: Instant) -> Vec<(Name, Instant)> {
        let batch = self.take(shard);
        let cost = BATCH_GAP.max(REPORT_GAP * batch.len() as u32);
        self.paid_at = (self.paid_at.max(now - REPORT_AFTER_MIN) + cost).min(now + ROUND);
        batch
    }
}

#[cfg(test)]
mod tests {
    use torpor_state::map::map_of;

    use super::*;

    /// Each tenant has calls all the time. Returns the longest wait, and the batches and reports of 100 s.
    fn run(nodes: u16, tenants: usize) -> (Duration, usize, usize) {
        let (map, mut rounds, mut now) = (map_of(nodes), Rounds::default(), Instant(0) + ROUND);
        (0..tenants).for_each(|it| rounds.join(format!("t{it}").parse().unwrap(), now));
        let (mut longest, mut batches, mut reports) = (Duration::ZERO, 0, 0);
        for _ in 0..1000 {
            now = now + TICK;
            for batch in rounds.tick(&map, NodeId(1), now) {
                let shard = |it: &(Name, _)| map.shard_of(Hash::of_tenant(&it.0));
                assert!(batch.iter().all(|it| shard(it) == shard(&batch[0])));
                (batches, reports) = (batches + 1, reports + batch.len());
                for (tenant, since) in batch {
                    longest = longest.max(now - since);
                    rounds.join(tenant, now);
                }
            }
        }
        let left = rounds.take_all().into_iter().map(|(_, since)| now - since);
        (left.fold(longest, Duration::max), batches, reports)
    }

    #[test]
    fn few_tenants_are_reported_after_two_seconds_in_any_cluster() {
        for nodes in [1, 5, 400] {
            assert_eq!(run(nodes, 5).0, REPORT_AFTER_MIN);
        }
    }

    #[test]
    fn many_tenants_are_reported_within_a_minute_and_not_much_oftener() {
        for nodes in [1, 5, 400] {
            let (longest, batches, reports) = run(nodes, 5000);
            assert!(longest <= ROUND + REPORT_AFTER_MIN + TICK, "{longest:?}");
            assert!(batches <= 2 * usize::from(nodes) + 5 && reports <= 3 * 5000);
        }
    }
}
