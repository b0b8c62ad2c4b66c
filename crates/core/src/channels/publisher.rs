//! The publishes that this node has made, until a relay has answered each.
//!
//! One is sent again after an election or a silence, for as long as its fence allows. A guest's gets a later fence
//! whenever one has passed, as a write does. Entries know a repeat by its token.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use torpor_fair::Tally;
use torpor_model::host_call::HostCallId;
use torpor_model::{Code, Instant, Problem, ServiceId};
use torpor_state::map::NodeId;

use super::{CONFIRM_WITHIN, PUBLISH_WITHIN, Publish};
use crate::config::LEASE;
use crate::event::RequestId;

/// Beyond a tenant's share of it: `overloaded`.
const PENDING_BYTES_MAX: usize = 16 << 20;
const SEND_AGAIN_AFTER: Duration = Duration::from_millis(400);
/// From its fence: a relay may have taken it just before, and then have waited for a node and for a commit.
const ANSWER_WITHIN: Duration = CONFIRM_WITHIN.saturating_mul(2);

#[derive(Clone, Copy)]
pub(crate) enum Asker {
    Guest(HostCallId),
    Control(RequestId),
}

pub(crate) enum Attempt {
    SentTo((NodeId, u64)),
    /// It is offered again in each poll.
    AwaitsClock,
    /// It is offered again in the next tick.
    Leaderless,
}

#[derive(Default)]
pub(crate) struct Publisher {
    /// By the numbers of their tokens, and so in the order in which they were made.
    pending: BTreeMap<u64, Pending>,
    /// The numbers of those that guests have made.
    guests: BTreeMap<HostCallId, u64>,
    bytes: Tally,
    /// Those that are to be sent in this poll.
    due: Vec<u64>,
}

pub(crate) struct Pending {
    asker: Asker,
    pub publish: Arc<Publish>,
    pub fenced_at: Instant,
    pub fence: Instant,
    /// It gets no later fence than this.
    last_fence: Instant,
    /// The leader and term of the last attempt, and its time.
    sent: Option<((NodeId, u64), Instant)>,
    attempts: u32,
}

impl Publisher {
    pub fn len(&self) -> usize {
        self.pending.len()
    }

    /// Those of the publishes that are to be sent.
    pub fn services(&self) -> impl Iterator<Item = &ServiceId> {
        self.due.iter().filter_map(|it| Some(&self.pending.get(it)?.publish.service))
    }

    pub fn has_work(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn add(
        &mut self,
        asker: Asker,
        publish: Publish,
        fence: Instant,
        now: Instant,
    ) -> Result<(), Problem> {
        let (tenant, number) = (&publish.service.tenant, publish.token.number);
        if !self.bytes.has_room_for(tenant, publish.bytes(), PENDING_BYTES_MAX) {
            return Err(Code::Overloaded.because("too many publishes are under way"));
        }
        self.bytes.hold(tenant, publish.bytes());
        let (publish, fence) = (Arc::new(publish), fence.min(now + LEASE));
        let last_fence = match asker {
            Asker::Guest(id) => {
                self.guests.insert(id, number);
                now + PUBLISH_WITHIN
            }
            Asker::Control(_) => fence,
        };
        let pending =
            Pending { asker, publish, fenced_at: now, fence, last_fence, sent: None, attempts: 0 };
        self.pending.insert(number, pending);
        self.due.push(number);
        Ok(())
    }

    /// The relay may have dropped it for its earlier fence, so it is sent again.
    pub fn refence(&mut self, id: HostCallId, fence: Instant, now: Instant) {
        let Some(&number) = self.guests.get(&id) else { return };
        let pending = self.pending.get_mut(&number).expect("they end together");
        (pending.fence, pending.fenced_at) = (fence.min(now + LEASE).min(pending.last_fence), now);
        self.due.push(number);
    }

    /// Offers each that is due to `send`.
    pub fn poll(&mut self, mut send: impl FnMut(&Pending) -> Attempt, now: Instant) {
        self.due.sort_unstable();
        self.due.dedup();
        self.due.retain(|number| {
            let Some(pending) = self.pending.get_mut(number).filter(|it| now < it.fence) else {
                return false;
            };
            let attempt = send(pending);
            if let Attempt::SentTo(leader) = attempt {
                (pending.sent, pending.attempts) = (Some((leader, now)), pending.attempts + 1);
            }
            matches!(attempt, Attempt::AwaitsClock)
        });
    }

    pub fn answered(
        &mut self,
        number: u64,
        result: Result<u64, Problem>,
        now: Instant,
    ) -> Option<(Asker, Arc<Publish>, Result<u64, Problem>)> {
        let pending = self.pending.get_mut(&number)?;
        let is_late = result.as_ref().is_err_and(|it| it.code == late().code);
        if is_late && matches!(pending.asker, Asker::Guest(_)) && now < pending.last_fence {
            // A relay answers each attempt once at most, so this one is off the books.
            pending.attempts = pending.attempts.saturating_sub(1);
            pending.sent = pending.sent.filter(|_| pending.attempts > 0);
            return None;
        }
        let pending = self.remove(number)?;
        // A refusal says nothing of another attempt.
        let result = result.map_err(|it| if pending.attempts > 1 { unknown() } else { it });
        Some((pending.asker, pending.publish, result))
    }

    fn remove(&mut self, number: u64) -> Option<Pending> {
        let pending = self.pending.remove(&number)?;
        if let Asker::Guest(id) = pending.asker {
            self.guests.remove(&id);
        }
        self.bytes.release(&pending.publish.service.tenant, pending.publish.bytes());
        Some(pending)
    }

    /// Returns those that are given up.
    pub fn tick(
        &mut self,
        leader_of: impl Fn(&Publish) -> Option<(NodeId, u64)>,
        now: Instant,
    ) -> Vec<(Asker, Problem)> {
        self.due.clear();
        let mut overdue = Vec::new();
        for (number, pending) in &self.pending {
            match pending.sent {
                None if now >= pending.last_fence => overdue.push((*number, leaderless())),
                Some(_) if now >= pending.last_fence.max(pending.fence + ANSWER_WITHIN) => {
                    overdue.push((*number, unknown()))
                }
                Some((leader, at))
                    if now - at < SEND_AGAIN_AFTER
                        && leader_of(&pending.publish) == Some(leader) => {}
                _ => self.due.push(*number),
            }
        }
        let give_up = |(number, problem)| Some((self.remove(number)?.asker, problem));
        overdue.into_iter().filter_map(give_up).collect()
    }
}

pub(crate) fn leaderless() -> Problem {
    Code::ShardUnavailable.because("the service's shard has no leader that answers")
}

/// A relay has dropped it for its fence.
pub(super) fn late() -> Problem {
    Code::ShardUnavailable.because("the service's shard could not send the publish in time")
}

fn unknown() -> Problem {
    Code::OutcomeUnavailable
        .because("the shard did not answer in time; some subscribers may have got the message")
}
