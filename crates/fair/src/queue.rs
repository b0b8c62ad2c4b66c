//! A line for each tenant, and the order in which the lines are served.
//!
//! The tenant that *holds* least goes first, if the owner counts what is under way. Among equals, costs decide, as in
//! self-clocked fair queueing: the next item is the one after which its tenant will have used least, and a new
//! line starts level with the last item that went. So a cheap item passes a crowd of dear ones, idleness cannot be saved up,
//! and items that cost nothing go in the order of their arrival.
//!
//! The owner bounds the queue at its door, with [`FairQueue::has_room`] and [`FairQueue::stands`].

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;
use std::time::Duration;

use torpor_model::Instant;

use crate::Table;
use crate::share::{GREED, may_take, room};

/// Names an item for as long as it waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

/// The first item of a line.
pub struct Head<'a, K, T> {
    pub tenant: &'a K,
    /// What that tenant has under way.
    pub held: usize,
    pub ticket: Ticket,
    pub since: Instant,
    pub cost: usize,
    pub item: &'a T,
}

pub struct FairQueue<K, T> {
    /// Only tenants that wait or hold something.
    lines: Table<K, Line<T>>,
    /// One for each line that is not empty.
    turns: BTreeMap<Turn, K>,
    /// Of the items that have one.
    deadlines: BTreeMap<(Instant, Ticket), K>,
    /// The most that any tenant had used when one of its items went.
    level: u64,
    tickets: u64,
    len: usize,
    cost: usize,
    held: usize,
}

/// What a tenant holds, what it will have used after its first item, and that item.
type Turn = (usize, u64, Ticket);

struct Line<T> {
    /// In the order of their tickets.
    waiting: VecDeque<Waiting<T>>,
    cost: usize,
    held: usize,
    used: u64,
}

struct Waiting<T> {
    ticket: Ticket,
    since: Instant,
    due: Instant,
    cost: usize,
    item: T,
}

impl<T> Line<T> {
    fn turn(&self) -> Option<Turn> {
        self.waiting.front().map(|first| (self.held, self.used + first.cost as u64, first.ticket))
    }

    fn position(&self, ticket: Ticket) -> Option<usize> {
        self.waiting.binary_search_by_key(&ticket, |it| it.ticket).ok()
    }
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        let (lines, turns, deadlines) = Default::default();
        FairQueue { lines, turns, deadlines, level: 0, tickets: 0, len: 0, cost: 0, held: 0 }
    }
}

impl<K: Clone + Eq + Hash, T> FairQueue<K, T> {
    pub fn push(&mut self, tenant: &K, item: T, cost: usize, now: Instant) -> Ticket {
        self.push_until(tenant, item, cost, now, Instant::NEVER)
    }

    /// From `due` on, [`FairQueue::pop_due`] gives the item back.
    pub fn push_until(
        &mut self,
        tenant: &K,
        item: T,
        cost: usize,
        now: Instant,
        due: Instant,
    ) -> Ticket {
        self.tickets += 1;
        let (ticket, level) = (Ticket(self.tickets), self.level);
        self.update(tenant, |line| {
            if line.waiting.is_empty() {
                line.used = line.used.max(level);
            }
            line.waiting.push_back(Waiting { ticket, since: now, due, cost, item });
            line.cost += cost;
        });
        if due != Instant::NEVER {
            self.deadlines.insert((due, ticket), tenant.clone());
        }
        (self.len, self.cost) = (self.len + 1, self.cost + cost);
        ticket
    }

    /// The first item of each line, in the order of their turns.
    pub fn heads(&self) -> impl Iterator<Item = Head<'_, K, T>> {
        self.turns.values().map(|tenant| {
            let line = &self.lines[tenant];
            let Waiting { ticket, since, cost, ref item, .. } = line.waiting[0];
            Head { tenant, held: line.held, ticket, since, cost, item }
        })
    }

    pub fn pop(&mut self) -> Option<(K, T)> {
        self.pop_if(|_| true)
    }

    /// Serves the first of the heads that `may_go`. The others keep their turns.
    pub fn pop_if(&mut self, may_go: impl FnMut(&Head<K, T>) -> bool) -> Option<(K, T)> {
        let (tenant, ticket) =
            self.heads().find(may_go).map(|it| (it.tenant.clone(), it.ticket))?;
        let item = self.take(&tenant, ticket, true)?;
        Some((tenant, item))
    }

    /// Takes an item out at no cost to its tenant. None if it waits no longer.
    pub fn remove(&mut self, tenant: &K, ticket: Ticket) -> Option<T> {
        self.take(tenant, ticket, false)
    }

    /// The same for all items that are `unwanted`. This looks at each.
    pub fn remove_where(&mut self, unwanted: impl Fn(&T) -> bool) -> Vec<T> {
        let lines = self.lines.iter();
        let all = lines.flat_map(|(tenant, line)| line.waiting.iter().map(move |it| (tenant, it)));
        let found = all.filter(|(_, it)| unwanted(&it.item));
        let found = Vec::from_iter(found.map(|(tenant, it)| (tenant.clone(), it.ticket)));
        found.iter().filter_map(|(tenant, ticket)| self.remove(tenant, *ticket)).collect()
    }

    pub fn get_mut(&mut self, tenant: &K, ticket: Ticket) -> Option<&mut T> {
        let line = self.lines.get_mut(tenant)?;
        line.position(ticket).map(|position| &mut line.waiting[position].item)
    }

    /// In no order of turns.
    pub fn items_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.lines.values_mut().flat_map(|line| &mut line.waiting).map(|it| &mut it.item)
    }

    pub fn next_due(&self) -> Instant {
        self.deadlines.first_key_value().map_or(Instant::NEVER, |((due, _), _)| *due)
    }

    /// Takes out an item whose deadline has come, wherever it is in its line.
    pub fn pop_due(&mut self, now: Instant) -> Option<(K, T)> {
        let first = self.deadlines.first_entry().filter(|it| it.key().0 <= now)?;
        let ((_, ticket), tenant) = first.remove_entry();
        let item = self.remove(&tenant, ticket)?;
        Some((tenant, item))
    }

    /// Counts units as under way for the tenant, until they are released.
    pub fn hold(&mut self, tenant: &K, units: usize) {
        self.update(tenant, |line| line.held += units);
        self.held += units;
    }

    pub fn release(&mut self, tenant: &K, units: usize) {
        self.update(tenant, |line| line.held -= units);
        self.held -= units;
    }

    /// Adds a cost that is known only afterwards. It is forgotten once the tenant neither waits nor holds anything.
    pub fn charge(&mut self, tenant: &K, cost: usize) {
        self.update(tenant, |line| line.used += cost as u64);
    }

    /// Whether one more item is within the tenant's share of `len_max` items.
    pub fn has_room(&self, tenant: &K, len_max: usize) -> bool {
        may_take(self.len_of(tenant), len_max.saturating_sub(self.len))
    }

    /// The same for a bound on the cost of all that wait.
    pub fn has_room_for(&self, tenant: &K, cost: usize, cost_max: usize) -> bool {
        cost <= room(self.cost_of(tenant), cost_max.saturating_sub(self.cost), GREED)
    }

    /// Whether the tenant's first item has waited longer than `patience`. A new one would then only expire in that line.
    pub fn stands(&self, tenant: &K, patience: Duration, now: Instant) -> bool {
        self.oldest_of(tenant).is_some_and(|since| now - since > patience)
    }

    pub fn waiting_tenants(&self) -> usize {
        self.turns.len()
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn len_of(&self, tenant: &K) -> usize {
        self.lines.get(tenant).map_or(0, |line| line.waiting.len())
    }

    /// Of the items that wait.
    pub fn cost(&self) -> usize {
        self.cost
    }

    pub fn cost_of(&self, tenant: &K) -> usize {
        self.lines.get(tenant).map_or(0, |line| line.cost)
    }

    pub fn held(&self) -> usize {
        self.held
    }

    pub fn held_by(&self, tenant: &K) -> usize {
        self.lines.get(tenant).map_or(0, |line| line.held)
    }

    /// When the longest present wait began. This looks at every line.
    pub fn oldest(&self) -> Option<Instant> {
        self.heads().map(|head| head.since).min()
    }

    pub fn oldest_of(&self, tenant: &K) -> Option<Instant> {
        Some(self.lines.get(tenant)?.waiting.front()?.since)
    }

    /// Each tenant with the number of its items that wait, and with what it holds.
    pub fn tenants(&self) -> impl Iterator<Item = (&K, usize, usize)> {
        self.lines.iter().map(|(tenant, line)| (tenant, line.waiting.len(), line.held))
    }

    fn take(&mut self, tenant: &K, ticket: Ticket, is_served: bool) -> Option<T> {
        let (waiting, used) = self.update(tenant, |line| {
            let waiting =
                line.waiting.remove(if is_served { 0 } else { line.position(ticket)? })?;
            line.cost -= waiting.cost;
            line.used += if is_served { waiting.cost as u64 } else { 0 };
            Some((waiting, line.used))
        })?;
        if is_served {
            self.level = self.level.max(used);
        }
        self.deadlines.remove(&(waiting.due, ticket));
        (self.len, self.cost) = (self.len - 1, self.cost - waiting.cost);
        Some(waiting.item)
    }

    fn update<R>(&mut self, tenant: &K, change: impl FnOnce(&mut Line<T>) -> R) -> R {
        let index = self.lines.get_index_of(tenant).unwrap_or_else(|| {
            let line = Line { waiting: VecDeque::new(), cost: 0, held: 0, used: self.level };
            self.lines.insert_full(tenant.clone(), line).0
        });
        let line = &mut self.lines[index];
        let (before, result, after) = (line.turn(), change(line), line.turn());
        if before != after {
            let name = before.and_then(|turn| self.turns.remove(&turn));
            self.turns.extend(after.map(|turn| (turn, name.unwrap_or_else(|| tenant.clone()))));
        }
        if after.is_none() && line.held == 0 {
            self.lines.swap_remove_index(index);
        }
        result
    }
}
