//! Who gets the next cell. Each tenant has a line, and the one that holds the fewest cells goes first.
//!
//! A tenant whose line is not moving has its new calls refused at once, since they would only expire
//! in it. So a burst can use the whole wait, but a standing overload is told so without delay.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_fair::may_take;
use torpor_model::{Instant, Name};

use crate::call::CallId;
use crate::timed::NameTable;

/// A place in a line: since when, and a number that makes it unique.
pub(in crate::call) type Ticket = (Instant, u64);

#[derive(Default)]
pub(in crate::call) struct Queue {
    /// Only tenants that hold a cell or wait for one.
    tenants: NameTable<Name, Tenant>,
    /// The tenants that wait, by the cells that they hold and then by their first ticket.
    turns: BTreeSet<(usize, Ticket, Name)>,
    len: usize,
}

#[derive(Default)]
struct Tenant {
    cells: usize,
    line: BTreeMap<Ticket, CallId>,
}

impl Tenant {
    fn calls(&self) -> usize {
        self.cells + self.line.len()
    }

    fn turn(&self, name: &Name) -> Option<(usize, Ticket, Name)> {
        self.line.first_key_value().map(|(ticket, _)| (self.cells, *ticket, name.clone()))
    }
}

impl Queue {
    pub fn len(&self) -> usize {
        self.len
    }

    /// The calls of a tenant that run or wait.
    pub fn calls_of(&self, tenant: &Name) -> usize {
        self.tenants.get(tenant).map_or(0, Tenant::calls)
    }

    pub fn cells_of(&self, tenant: &Name) -> usize {
        self.tenants.get(tenant).map_or(0, |tenant| tenant.cells)
    }

    pub fn calls_by_tenant(&self) -> impl Iterator<Item = (&Name, usize)> {
        self.tenants.iter().map(|(name, tenant)| (name, tenant.calls()))
    }

    /// The waiting call whose turn it is, if its tenant may have one of the free cells.
    pub fn next(&self, free_cells: usize) -> Option<CallId> {
        let (cells, ticket, name) = self.turns.first()?;
        may_take(*cells, free_cells).then(|| self.tenants[name].line[ticket])
    }

    /// Whether a new call may take a free cell without passing anybody who could.
    pub fn may_start(&self, tenant: &Name, free_cells: usize) -> bool {
        may_take(self.cells_of(tenant), free_cells) && self.next(free_cells).is_none()
    }

    /// Whether a new call may wait: its tenant has room, and nobody ahead has waited over `timeout`.
    pub fn may_wait(&self, tenant: &Name, bound: usize, timeout: Duration, now: Instant) -> bool {
        let line = self.tenants.get(tenant).map(|tenant| &tenant.line);
        let first = line.and_then(BTreeMap::first_key_value);
        may_take(line.map_or(0, BTreeMap::len), bound - self.len)
            && first.is_none_or(|((since, _), _)| now - *since <= timeout)
    }

    pub fn join(&mut self, tenant: &Name, ticket: Ticket, id: CallId) {
        self.update(tenant, |tenant| _ = tenant.line.insert(ticket, id));
        self.len += 1;
    }

    pub fn leave(&mut self, tenant: &Name, ticket: Ticket) {
        self.update(tenant, |tenant| _ = tenant.line.remove(&ticket).expect("it had joined"));
        self.len -= 1;
    }

    pub fn occupy(&mut self, tenant: &Name) {
        self.update(tenant, |tenant| tenant.cells += 1);
    }

    pub fn vacate(&mut self, tenant: &Name) {
        self.update(tenant, |tenant| tenant.cells -= 1);
    }

    fn update(&mut self, name: &Name, change: impl FnOnce(&mut Tenant)) {
        let entry = self.tenants.entry(name.clone());
        let (index, tenant) = (entry.index(), entry.or_default());
        if let Some(turn) = tenant.turn(name) {
            self.turns.remove(&turn);
        }
        change(tenant);
        self.turns.extend(tenant.turn(name));
        if tenant.cells == 0 && tenant.line.is_empty() {
            self.tenants.swap_remove_index(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::event::RequestId;
    use torpor_state::Incarnation;
    use torpor_state::map::NodeId;

    fn call(number: u64) -> CallId {
        CallId { entry: NodeId(1), incarnation: Incarnation(1), request: RequestId(number) }
    }

    #[test]
    fn a_modest_tenant_passes_a_flood_and_is_not_refused_with_it() {
        let (flood, modest): (Name, Name) = ("flood".parse().unwrap(), "modest".parse().unwrap());
        let (mut queue, start, timeout) = (Queue::default(), Instant(0), Duration::from_millis(25));
        (0..8).for_each(|_| queue.occupy(&flood));
        queue.join(&flood, (start, 1), call(1));
        assert!(queue.may_start(&modest, 1) && !queue.may_start(&flood, 1));

        let later = start + 2 * timeout;
        assert!(queue.may_wait(&flood, 100, timeout, start + timeout));
        assert!(queue.may_wait(&modest, 100, timeout, later));
        assert!(!queue.may_wait(&flood, 100, timeout, later));
        queue.join(&modest, (later, 2), call(2));
        assert!(queue.next(2) == Some(call(2)));

        queue.leave(&modest, (later, 2));
        queue.leave(&flood, (start, 1));
        (0..8).for_each(|_| queue.vacate(&flood));
        assert!(queue.tenants.is_empty() && queue.turns.is_empty());
    }
}
