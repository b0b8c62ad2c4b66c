//! A table with deadlines, whose room tenants share.

use std::hash::Hash;
use std::ops::Deref;
use std::time::Duration;

use torpor_fair::Tally;
use torpor_model::{Instant, Name};

use crate::timed::Timed;

pub(crate) trait OfTenant {
    fn tenant(&self) -> &Name;
}

pub(crate) struct Shared<K, V> {
    table: Timed<K, V>,
    tally: Tally,
}

impl<K: Ord, V> Default for Shared<K, V> {
    fn default() -> Self {
        Shared { table: Timed::default(), tally: Tally::default() }
    }
}

impl<K, V> Deref for Shared<K, V> {
    type Target = Timed<K, V>;

    fn deref(&self) -> &Timed<K, V> {
        &self.table
    }
}

impl<K: Copy + Ord + Hash, V: OfTenant> Shared<K, V> {
    pub fn has_room(&self, tenant: &Name, bound: usize) -> bool {
        self.tally.has_room(tenant, bound)
    }

    pub fn insert(&mut self, key: K, due: Instant, value: V) {
        self.tally.add(value.tenant());
        self.table.insert(key, due, value);
    }

    /// The value must keep its tenant.
    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        self.table.get_mut(key)
    }

    /// The values must keep their tenants.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.table.values_mut()
    }

    pub fn postpone(&mut self, by: Duration) {
        self.table.postpone(by, |_| true);
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        self.tally.remove(self.table.get(key)?.tenant());
        self.table.remove(key)
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<(K, V)> {
        let key = self.table.first_due(now)?;
        Some((key, self.remove(key)?))
    }
}
