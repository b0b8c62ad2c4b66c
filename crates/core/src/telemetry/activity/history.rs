//! The last hour of one node's traffic, in memory.
//!
//! The node's totals are whole from its start, or from when its clock was last set. Tenants' tallies have a budget, which goes to the busiest
//! tenants of each slot and then to the newest slots. A slot that lost any says so.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use torpor_model::Name;
use torpor_model::activity::{
    KEPT_SECONDS, SLOT_SECONDS, STEP_SECONDS_MAX, Tally, TenantActivity, Traffic,
};

const SLOT_TENANTS_MAX: usize = 1024;
/// In all slots. Each takes 200 bytes, or up to 2 KB for a tenant with every latency.
const TALLIES_MAX: usize = 32_768;
/// The oldest step that can be asked for began up to this long before the last hour did.
const SLACK_SECONDS: u64 = STEP_SECONDS_MAX + SLOT_SECONDS;

#[derive(Default)]
pub(super) struct History {
    /// By the second at which they began. A slot with no call is absent.
    slots: BTreeMap<u64, Slot>,
    /// Earlier calls may be missing, or lie in other slots.
    whole_from_seconds: u64,
    /// When the node started, by the last reading of its clock.
    started: Option<Duration>,
}

#[derive(Default)]
struct Slot {
    all: Tally,
    /// By name.
    tenants: Vec<(Name, Tally)>,
    /// Some calls were counted for no tenant, so any tenant's tally may be low.
    miscounted: bool,
    /// Some tenants' tallies were dropped whole.
    trimmed: bool,
}

impl History {
    pub fn follow_clock(&mut self, unix: Duration, uptime: Duration) {
        let started = unix.saturating_sub(uptime);
        match self.started.replace(started) {
            None => self.whole_from_seconds = started.as_secs() + 1,
            Some(before) if before.abs_diff(started).as_secs() >= SLOT_SECONDS => {
                self.whole_from_seconds = unix.as_secs() + 1;
            }
            Some(_) => {}
        }
    }

    pub fn forget(&mut self, tenant: &Name) {
        self.slots.values_mut().for_each(|slot| slot.tenants.retain(|(name, _)| name != tenant));
    }

    /// The calls that a removed member counted are in nobody's history.
    pub fn lose_calls_until(&mut self, unix: Duration) {
        self.whole_from_seconds = self.whole_from_seconds.max(unix.as_secs() + 1);
    }

    pub fn add(&mut self, start_seconds: u64, traffic: Traffic) {
        let Traffic { mut tenants, nameless: mut all, crowded_out } = traffic;
        all.add(&crowded_out);
        tenants.iter().for_each(|(_, tally)| all.add(tally));
        let trimmed = tenants.len() > SLOT_TENANTS_MAX;
        tenants.sort_by_key(|(_, tally)| Reverse(tally.calls));
        tenants.truncate(SLOT_TENANTS_MAX);
        tenants.shrink_to_fit();
        tenants.sort_by(|a, b| a.0.cmp(&b.0));
        let slot = Slot { all, tenants, miscounted: crowded_out.calls > 0, trimmed };
        self.slots.insert(start_seconds, slot);

        // Later slots are from before the wall clock was set back.
        let kept = start_seconds.saturating_sub(KEPT_SECONDS + SLACK_SECONDS)..=start_seconds;
        self.slots.retain(|start, _| kept.contains(start));
        let mut tallies = 0;
        for slot in self.slots.values_mut().rev() {
            tallies += slot.tenants.len();
            if tallies > TALLIES_MAX && !slot.tenants.is_empty() {
                (slot.tenants, slot.trimmed) = (Vec::new(), true);
            }
        }
    }

    /// The calls of a tenant, or all calls, and whether some may be missing.
    pub fn sum(&self, seconds: Range<u64>, tenant: Option<&Name>) -> (Tally, bool) {
        let (mut sum, mut partial) = (Tally::default(), seconds.start < self.whole_from_seconds);
        for (_, slot) in self.slots.range(seconds) {
            let Some(tenant) = tenant else {
                sum.add(&slot.all);
                continue;
            };
            let found = slot.tenants.binary_search_by(|(name, _)| name.cmp(tenant)).ok();
            found.into_iter().for_each(|at| sum.add(&slot.tenants[at].1));
            partial |= slot.miscounted || (slot.trimmed && found.is_none());
        }
        (sum, partial)
    }

    pub fn tenants(&self, seconds: Range<u64>) -> impl Iterator<Item = TenantActivity> {
        let tallies = self.slots.range(seconds).flat_map(|(_, slot)| &slot.tenants);
        tallies.map(|(tenant, tally)| TenantActivity {
            tenant: tenant.clone(),
            calls: tally.calls,
            problems: tally.problems().map(|(_, count)| count).sum(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tenant(number: usize) -> Name {
        format!("t{number}").parse().unwrap()
    }

    /// Each tenant has as many calls as its number says.
    fn traffic(tenants: usize) -> Traffic {
        let tally = |number| {
            let mut tally = Tally::default();
            tally.calls = number as u64;
            (tenant(number), tally)
        };
        Traffic { tenants: (1..=tenants).map(tally).collect(), ..Traffic::default() }
    }

    #[test]
    fn too_many_tenants_cost_their_own_tallies_and_never_the_totals() {
        let (mut history, busiest) = (History::default(), SLOT_TENANTS_MAX + 1);
        (0..40).for_each(|slot| history.add(slot * SLOT_SECONDS, traffic(busiest)));
        let tallies: usize = history.slots.values().map(|slot| slot.tenants.len()).sum();
        assert_eq!(tallies, TALLIES_MAX);
        let read = |start: u64, number: Option<usize>| {
            let (tally, partial) = history.sum(start..start + 1, number.map(tenant).as_ref());
            (tally.calls as usize, partial)
        };
        assert_eq!(read(195, Some(busiest)), (busiest, false));
        assert_eq!((read(195, Some(1)), read(0, Some(busiest))), ((0, true), (0, true)));
        assert_eq!(read(0, None), (busiest * (busiest + 1) / 2, false));
    }

    #[test]
    fn steps_from_before_a_start_or_a_jump_of_the_clock_are_partial() {
        let (mut history, secs) = (History::default(), Duration::from_secs);
        let partial =
            |history: &History| [995, 1005, 1100].map(|it| history.sum(it..it + 5, None).1);
        history.follow_clock(secs(1001), secs(1));
        history.follow_clock(secs(1010), secs(10));
        assert_eq!(partial(&history), [true, false, false]);
        history.follow_clock(secs(9000), secs(20));
        history.follow_clock(secs(1030), secs(30));
        assert_eq!(partial(&history), [true, true, false]);
    }

    #[test]
    fn slots_are_bounded_whichever_way_the_clock_goes() {
        let mut history = History::default();
        (0..2000).for_each(|slot| history.add(slot * SLOT_SECONDS, traffic(1)));
        assert_eq!(history.slots.len() as u64, (KEPT_SECONDS + SLACK_SECONDS) / SLOT_SECONDS + 1);
        history.add(SLOT_SECONDS, traffic(1));
        assert_eq!(history.slots.len(), 1);
    }
}
