//! Entries that nobody may read any more. They are hidden at once, and upkeep then takes them off the disk.

use std::collections::BTreeMap;

use torpor_model::{Generation, Name};

use crate::eviction::Account;
use crate::segment::Segment;
use crate::store::LogStore;
use crate::table::{Entry, Span, Table};

/// Only those that upkeep has not finished. So the rate of deletions bounds them.
#[derive(Default)]
pub(crate) struct Erasures {
    /// Each with its last generation, and the number from which the disk is rid of it.
    tenants: BTreeMap<Name, (Generation, u64)>,
    /// Times at which name leases may have been stale, and the same number.
    doubt: Option<(Span, u64)>,
}

impl Erasures {
    pub fn hides(&self, tenant: &Name, entry: &Entry) -> bool {
        let is_doubted = |(at, (times, _)): (u64, (Span, _))| times.meets(Span::at(at));
        self.tenants.get(tenant).is_some_and(|(up_to, _)| entry.is_former(*up_to))
            || entry.guessed_unix_us.zip(self.doubt).is_some_and(is_doubted)
    }

    /// Returns whether the table had any.
    pub fn apply(&self, table: &mut Table) -> bool {
        self.next().is_some() && table.drop_entries(|scope, entry| self.hides(&scope.tenant, entry))
    }

    /// The segments that end before this number have yet to be looked at, the newest first.
    pub fn next(&self) -> Option<u64> {
        self.tenants.values().map(|it| it.1).chain(self.doubt.map(|it| it.1)).max()
    }

    pub fn concern<'a>(
        &self,
        segment: &Segment,
        mut accounts: impl Iterator<Item = &'a Account>,
    ) -> bool {
        self.doubt.is_some_and(|(times, _)| segment.times.1 >= times.0)
            || accounts.any(|it| it.tenant().is_none_or(|tenant| self.tenants.contains_key(tenant)))
    }

    /// The disk is rid of them all from this number on, or from the start.
    pub fn advance(&mut self, number: Option<u64>) {
        let Some(number) = number else { return *self = Erasures::default() };
        let places = self
            .tenants
            .values_mut()
            .map(|it| &mut it.1)
            .chain(self.doubt.as_mut().map(|it| &mut it.1));
        places.for_each(|place| *place = number.min(*place));
    }
}

impl LogStore {
    /// The tenant that had the generations `up_to` this is deleted.
    pub fn forget(&mut self, tenant: &Name, up_to: Generation) {
        let (last, place) = self.erasures.tenants.entry(tenant.clone()).or_default();
        if up_to > *last {
            (*last, *place) = (up_to, u64::MAX);
            self.must_rewrite |= self.erasures.apply(&mut self.open);
        }
    }

    /// Entries whose service was guessed at these times may belong to another tenant.
    pub fn doubt(&mut self, times: Span) {
        let earlier = self.erasures.doubt.map_or(Span::NONE, |it| it.0);
        self.erasures.doubt = Some((earlier.join(times), u64::MAX));
        self.must_rewrite |= self.erasures.apply(&mut self.open);
    }
}
