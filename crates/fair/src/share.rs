//! The share rule: a tenant may take one more unit while it holds fewer than `GREED` times what is still free.
//!
//! Alone, it gets eight ninths of a large pool and all of a small one. However many tenants flood, some
//! units stay free, and only those who hold few can take them.

use std::hash::Hash;

use torpor_model::Name;

use crate::Table;

pub(crate) const GREED: usize = 8;

/// Whether a tenant that holds `held` units may take one of the `free` ones.
pub fn may_take(held: usize, free: usize) -> bool {
    held < GREED.saturating_mul(free)
}

/// How many it may take, one after another, under the rule with this `greed`.
pub(crate) fn room(held: usize, free: usize, greed: usize) -> usize {
    greed.saturating_mul(free).saturating_sub(held).div_ceil(greed + 1)
}

/// How many units each tenant holds, for an owner that sees each of them end.
pub struct Tally<K = Name> {
    held: Table<K, usize>,
    total: usize,
}

impl<K> Default for Tally<K> {
    fn default() -> Self {
        Tally { held: Table::default(), total: 0 }
    }
}

impl<K: Clone + Eq + Hash> Tally<K> {
    pub fn total(&self) -> usize {
        self.total
    }

    pub fn tenants(&self) -> usize {
        self.held.len()
    }

    pub fn holders(&self) -> impl Iterator<Item = &K> {
        self.held.keys()
    }

    pub fn held(&self, tenant: &K) -> usize {
        self.held.get(tenant).copied().unwrap_or(0)
    }

    /// Half of the average or more. If all below the average could add, equals would raise it for ever.
    pub fn holds_much(&self, tenant: &K) -> bool {
        2 * self.held(tenant) * self.held.len() >= self.total
    }

    pub fn has_room(&self, tenant: &K, bound: usize) -> bool {
        self.has_room_for(tenant, 1, bound)
    }

    pub fn has_room_for(&self, tenant: &K, units: usize, bound: usize) -> bool {
        units <= room(self.held(tenant), bound.saturating_sub(self.total), GREED)
    }

    /// The tenants that may take none of the `free` units.
    pub fn sated(&self, free: usize) -> impl Iterator<Item = &K> {
        self.held.iter().filter(move |(_, held)| !may_take(**held, free)).map(|(tenant, _)| tenant)
    }

    /// For a count of what is past. Those who had one are forgotten.
    pub fn halve(&mut self) {
        self.held.values_mut().for_each(|held| *held /= 2);
        self.held.retain(|_, held| *held > 0);
        self.total = self.held.values().sum();
    }

    pub fn add(&mut self, tenant: &K) {
        self.hold(tenant, 1);
    }

    pub fn remove(&mut self, tenant: &K) {
        self.release(tenant, 1);
    }

    pub fn hold(&mut self, tenant: &K, units: usize) {
        if units > 0 {
            *self.held.entry(tenant.clone()).or_default() += units;
            self.total += units;
        }
    }

    pub fn release(&mut self, tenant: &K, units: usize) {
        if units > 0 {
            let (index, _, held) = self.held.get_full_mut(tenant).expect("they are held");
            *held -= units;
            if *held == 0 {
                self.held.swap_remove_index(index);
            }
            self.total -= units;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lets `floods` tenants take all they may, in turn. Returns what is left.
    fn left_by(floods: usize, pool: usize) -> usize {
        let (mut held, mut free) = (vec![0; floods], pool);
        while let Some(held) = held.iter_mut().filter(|held| may_take(**held, free)).min() {
            (*held, free) = (*held + 1, free - 1);
        }
        free
    }

    #[test]
    fn a_lone_tenant_gets_most_and_floods_leave_room_for_others() {
        assert_eq!(left_by(1, 8), 0);
        assert_eq!(left_by(1, 900), 100);
        assert_eq!(left_by(10, 1024), 12);
    }

    #[test]
    fn many_units_at_once_follow_the_same_rule_as_one_at_a_time() {
        for (held, free) in (0..100).flat_map(|held| (0..100).map(move |free| (held, free))) {
            let singly = (0..).take_while(|taken| may_take(held + taken, free - taken)).count();
            assert_eq!(room(held, free, GREED), singly);
        }
    }
}
