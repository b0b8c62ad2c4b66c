//! Calls on their way to the core's thread. Each tenant has a line, and the lines take turns.
//!
//! The edge can take a call back until the core has taken it, so a refusal never needs the core.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::task::{Context, Waker};
use std::time::Duration;

use torpor_core::event::RequestId;
use torpor_core::may_take;
use torpor_model::{Instant, Name};

use crate::metrics::Level;

/// A shorter line never stands: its tenant did not cause the wait.
const STANDING_CALLS_MIN: usize = 64;

pub(super) struct Lines<T> {
    bound: usize,
    /// A line stands once its first call has waited this long.
    patience: Duration,
    len: usize,
    /// Holds the tenants in `turns`, and no others.
    lines: HashMap<Name, Line<T>>,
    turns: VecDeque<Name>,
    core: Option<Waker>,
}

type Line<T> = BTreeMap<RequestId, (Instant, T)>;

impl<T> Lines<T> {
    pub fn new(bound: usize, patience: Duration) -> Lines<T> {
        let (lines, turns) = Default::default();
        Lines { bound, patience, len: 0, lines, turns, core: None }
    }

    pub fn may_join(&self, tenant: &Name, now: Instant) -> bool {
        let free = self.bound - self.len;
        let Some(line) = self.lines.get(tenant) else {
            // Lines that were emptied by the edge stay until their turn, and are bounded here.
            return may_take(0, free) && self.turns.len() < self.bound;
        };
        let stands = line.len() >= STANDING_CALLS_MIN
            && line.values().next().is_some_and(|(since, _)| now - *since > self.patience);
        may_take(line.len(), free) && !stands
    }

    /// Returns the core's waker if it sleeps, to be woken once the lock is released.
    pub fn join(&mut self, tenant: Name, id: RequestId, call: T, now: Instant) -> Option<Waker> {
        let line = self.lines.entry(tenant).or_insert_with_key(|tenant| {
            self.turns.push_back(tenant.clone());
            Line::new()
        });
        line.insert(id, (now, call));
        self.len += 1;
        self.core.take()
    }

    /// None if the core has the call.
    pub fn withdraw(&mut self, tenant: &Name, id: RequestId) -> Option<T> {
        let (_, call) = self.lines.get_mut(tenant)?.remove(&id)?;
        self.len -= 1;
        Some(call)
    }

    pub fn take(&mut self, context: &Context, calls_max: usize, mut each: impl FnMut(T)) {
        let mut taken = 0;
        while taken < calls_max {
            let Some(tenant) = self.turns.pop_front() else {
                self.core = Some(context.waker().clone());
                break;
            };
            let Entry::Occupied(mut line) = self.lines.entry(tenant) else {
                unreachable!("a tenant with a turn has a line")
            };
            if let Some((_, (_, call))) = line.get_mut().pop_first() {
                each(call);
                taken += 1;
            }
            match line.get().is_empty() {
                true => _ = line.remove(),
                false => self.turns.push_back(line.key().clone()),
            }
        }
        self.len -= taken;
    }

    pub fn level(&self, queue: &'static str) -> Level {
        let firsts = self.lines.values().filter_map(|line| line.values().next());
        Level::new(queue, self.len, self.bound).waiting_since(firsts.map(|(since, _)| *since).min())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_millis(25);

    #[test]
    fn a_modest_tenant_passes_a_flood_and_is_not_refused_with_it() {
        let (flood, modest): (Name, Name) = ("flood".parse().unwrap(), "modest".parse().unwrap());
        let (mut lines, start) = (Lines::new(900, PATIENCE), Instant(0));
        let mut calls = 0;
        while lines.may_join(&flood, start) {
            lines.join(flood.clone(), RequestId(calls), calls, start);
            calls += 1;
        }
        assert!(calls == 800 && lines.may_join(&modest, start));
        lines.join(modest.clone(), RequestId(1000), 1000, start);
        assert_eq!(lines.withdraw(&flood, RequestId(1)), Some(1));

        let (mut taken, context) = (Vec::new(), Context::from_waker(Waker::noop()));
        lines.take(&context, 3, |call| taken.push(call));
        assert_eq!(taken, [0, 1000, 2]);
        assert_eq!(lines.withdraw(&flood, RequestId(2)), None);

        lines.join(modest.clone(), RequestId(1001), 1001, start);
        assert!(lines.may_join(&flood, start + PATIENCE));
        assert!(!lines.may_join(&flood, start + 2 * PATIENCE));
        assert!(lines.may_join(&modest, start + 2 * PATIENCE));

        lines.take(&context, usize::MAX, drop);
        assert!(lines.len == 0 && lines.lines.is_empty() && lines.turns.is_empty());
    }
}
