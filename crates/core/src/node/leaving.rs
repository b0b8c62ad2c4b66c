//! Which calls a node must see to their end before it goes, whether it is stopped, drained or removed.
//!
//! Those are all that it has any part in: as their entry or their holder, under a route lease or a
//! sublease, before or after their response, and the firings and jobs that it has claimed.
//!
//! A drained node goes on as an entry, so its drain waits only for the calls that came before it gave up
//! its last shard. A node that is being removed is not ready from then on, and first gives load balancers
//! and clients notice. It waits for the calls from before the notice's end, and for the bodies that its driver was
//! reading. Then it refuses its clients' new calls, and waits for the rest, and for its reports of usage. Only
//! its peers know of calls whose bodies are on their way to or from it, so both wait for their farewells, as in a stop.

use std::time::Duration;

use torpor_model::api::Membership;
use torpor_model::{Instant, MachineTime};

use super::Node;
use crate::event::Effect;

/// How long a node with no calls waits for its reports, as a tenant's shard may be down.
const REPORTS_WAIT: Duration = Duration::from_secs(30);
/// How long slow clients can hold a removal up with their bodies.
const BODIES_WAIT: Duration = Duration::from_secs(30);

/// Exists while the root wants the node to hold no group, and it holds none.
#[derive(Clone, Copy)]
pub(crate) struct Leaving {
    order: Membership,
    /// In a removal, when its notice ends.
    since: Instant,
    /// It has no call from before that time. Its driver may still be reading bodies.
    cleared_at: Option<Instant>,
    has_bodies: bool,
    pub is_closed: bool,
    /// Since when it is closed and has no call.
    idle_since: Option<Instant>,
    is_done: bool,
}

impl Leaving {
    /// The order for which no call is left to wait for.
    pub fn carried_out(self) -> Option<Membership> {
        self.is_done.then_some(self.order)
    }
}

impl Node {
    pub(super) fn has_calls_from_before(&self, time: Instant) -> bool {
        let mut leaders = self.groups.values().filter_map(|group| group.leader.as_ref());
        self.entry.has_call_from_before(time)
            || self.resolver.has_call_from_before(time)
            || self.keyed.has_call_from_before(time, self.io.now)
            || self.cells.has_call_from_before(time)
            || self.io.former_firings.len() > 0
            || self.attempts.len() > 0
            || leaders.any(|leader| leader.has_firings())
    }

    pub(super) fn note_oldest_body(&mut self, began: Option<MachineTime>) {
        let began = began.map(|it| self.io.peers.clock.reading_at(it));
        if let Some(leaving @ Leaving { cleared_at: Some(_), .. }) = &mut self.io.stopping.leaving {
            leaving.has_bodies &= began.is_some() && began <= leaving.cleared_at;
        }
    }

    /// Returns when the notice ends.
    fn give_notice(&mut self, order: Membership) -> Instant {
        let notice = self.io.config.bounds.removal_notice;
        if order != Membership::Leaving || notice.is_zero() {
            return self.io.now;
        }
        self.io.effects.push(Effect::DismissClients);
        self.io.now + notice
    }

    /// It goes by the newest map that it knows of, which a hung disk may keep from coming into force.
    pub(super) fn tick_leaving(&mut self) {
        let (map, node, now) = (self.io.gossip.known(), self.io.config.node, self.io.now);
        let order = map.seats.get(&node).map(|seat| seat.membership).filter(|order| {
            *order >= Membership::Draining
                && map.followed_by(node).next().is_none()
                && self.groups.keys().all(|id| self.leases.current(*id, now).is_none())
        });
        let earlier = self.io.stopping.leaving.filter(|it| Some(it.order) == order);
        if earlier.is_none() && !self.io.stopping.has_begun() {
            // Those for an earlier order no longer count.
            self.io.stopping.farewells.clear();
        }
        self.io.stopping.leaving = order.map(|order| {
            let since = earlier.map_or_else(|| self.give_notice(order), |it| it.since);
            let was_closed = earlier.is_some_and(|it| it.is_closed);
            let is_clear = now >= since && !self.has_calls_from_before(since);
            // A call that the core has sent back for its whole body is the driver's by then.
            let cleared_at = earlier.and_then(|it| it.cleared_at).or(is_clear.then_some(now));
            let has_bodies = order == Membership::Leaving
                && earlier.is_none_or(|it| it.has_bodies)
                && cleared_at.is_none_or(|at| now - at < BODIES_WAIT);
            if has_bodies && cleared_at.is_some_and(|at| at < now) {
                self.io.effects.push(Effect::FindOldestBody);
            }
            let is_closed = order == Membership::Leaving && (was_closed || is_clear && !has_bodies);
            let is_idle = is_closed
                && !self.has_calls_from_before(Instant::NEVER)
                && self.ask_for_farewells(|_, _| true);
            let idle_since = earlier.and_then(|it| it.idle_since).or(Some(now)).filter(|_| is_idle);
            let has_reported = |idle| self.io.accounts.are_settled() || now - idle >= REPORTS_WAIT;
            let was_done = earlier.is_some_and(|it| it.is_done);
            let is_done = match is_closed {
                true => idle_since.is_some_and(has_reported),
                false if order == Membership::Leaving => false,
                false => is_clear && (was_done || self.ask_for_farewells(|_, _| true)),
            };
            Leaving { order, since, cleared_at, has_bodies, is_closed, idle_since, is_done }
        });
    }
}
