//! Whose attempts a holder has lately had no room for, the first first.
//!
//! An attempt waits in no queue: it is refused, and its leader sends it again after a pause. A backlog sends its next
//! attempt as soon as one has ended, so it would take every place that comes free. Instead the last place is kept for
//! whoever has been turned away for longest.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::{Instant, Name, ServiceId};

/// Longer than a leader pauses a service's jobs.
const KEPT_FOR: Duration = Duration::from_millis(1500);
/// Further ones join the line once it has moved.
const LINE_MAX: usize = 256;

#[derive(Default)]
pub(super) struct TurnedAway {
    /// Those that had no cell at all.
    tenants: Line,
    services: BTreeMap<Name, Line>,
}

/// Each with when it was last refused.
#[derive(Default)]
struct Line(Vec<(Name, Instant)>);

impl Line {
    fn join(&mut self, name: &Name, now: Instant) {
        match self.0.iter().position(|it| it.0 == *name) {
            Some(place) => self.0[place].1 = now,
            None if self.0.len() < LINE_MAX => self.0.push((name.clone(), now)),
            None => {}
        }
    }

    fn leave(&mut self, name: &Name) {
        self.0.retain(|it| it.0 != *name);
    }

    fn is_before(&self, name: &Name) -> bool {
        self.0.first().is_some_and(|it| it.0 != *name)
    }

    fn tick(&mut self, now: Instant) {
        self.0.retain(|(_, refused)| now - *refused < KEPT_FOR);
    }
}

impl TurnedAway {
    /// Whether it is the service's turn, if its tenant has `room` for so many attempts and the node `free_cells`.
    pub fn lets_pass(&self, id: &ServiceId, room: usize, free_cells: usize) -> bool {
        let has_rival = self.services.get(&id.tenant).is_some_and(|it| it.is_before(&id.service));
        room > usize::from(has_rival)
            && free_cells > usize::from(self.tenants.is_before(&id.tenant))
    }

    pub fn refused(&mut self, id: &ServiceId, has_no_cell: bool, now: Instant) {
        self.services.entry(id.tenant.clone()).or_default().join(&id.service, now);
        if has_no_cell {
            self.tenants.join(&id.tenant, now);
        }
    }

    pub fn admitted(&mut self, id: &ServiceId) {
        self.tenants.leave(&id.tenant);
        self.services.get_mut(&id.tenant).into_iter().for_each(|line| line.leave(&id.service));
    }

    pub fn tick(&mut self, now: Instant) {
        self.tenants.tick(now);
        self.services.values_mut().for_each(|line| line.tick(now));
        self.services.retain(|_, line| !line.0.is_empty());
    }
}
