//! The ticks that a leader has only reserved. They wait for their turn, or for another attempt after a refusal.
//!
//! None of them is called before the log has its claim, so none is lost with this node.

use torpor_fair::FairQueue;
use torpor_model::{Instant, Name, ServiceId};
use torpor_state::schedules::{Place, ScheduleCommand};

use super::tick::Tick;
use crate::timed::Timed;

/// A refusal costs its tenant this many turns. Refusals shrink the window, so those of one tenant must be few among
/// the firings of others that wait.
const REFUSAL_TURNS: usize = 64;

/// The shard's bound on firings bounds all of it.
#[derive(Default)]
pub(super) struct Backlog {
    pausing: Timed<u64, Box<Tick>>,
    last_paused: u64,
    /// A line for each tenant. The tenants take turns.
    lines: FairQueue<Name, Box<Tick>>,
    /// Their claim is on its way through the log.
    #[allow(clippy::vec_box, reason = "they come and go in boxes")]
    claiming: Vec<Box<Tick>>,
    /// Refused ticks that the log still has as claimed, and how many of them the entry on its way names.
    refused: Vec<(ServiceId, Place)>,
    refused_proposed: usize,
}

impl Backlog {
    /// The ticks that wait, but for those that are being claimed.
    pub fn waiting(&self) -> usize {
        self.pausing.len() + self.lines.len()
    }

    pub fn has_lines(&self) -> bool {
        !self.lines.is_empty()
    }

    pub fn claiming(&self) -> usize {
        self.claiming.len()
    }

    /// Whether the log has yet to take a claim, or the end of one.
    pub fn is_ahead_of_log(&self) -> bool {
        !self.claiming.is_empty() || !self.refused.is_empty()
    }

    pub fn next_due(&self) -> Instant {
        self.pausing.next_due()
    }

    pub fn add(&mut self, tick: Box<Tick>, now: Instant) {
        self.lines.push(&tick.due.service.tenant.clone(), tick, 1, now);
    }

    pub fn add_refused(&mut self, tick: Box<Tick>, now: Instant) {
        self.lines.charge(&tick.due.service.tenant, REFUSAL_TURNS);
        self.refused.push(tick.name());
        self.last_paused += 1;
        self.pausing.insert(self.last_paused, tick.retry_at(now), tick);
    }

    pub fn poll(&mut self, now: Instant) {
        while let Some((_, tick)) = self.pausing.pop_due(now) {
            self.add(tick, now);
        }
    }

    /// Claims up to `room` more ticks. Those that it meets whose grace is over are `expired`.
    pub fn claim(
        &mut self,
        room: usize,
        now: Instant,
        mut expired: impl FnMut(Box<Tick>),
    ) -> Option<ScheduleCommand> {
        let count = self.claiming.len() + room;
        while self.claiming.len() < count
            && let Some((_, tick)) = self.lines.pop()
        {
            if now > tick.expires_at { expired(tick) } else { self.claiming.push(tick) }
        }
        self.refused_proposed = self.refused.len();
        self.is_ahead_of_log().then(|| ScheduleCommand::ClaimReserved {
            refused: self.refused.clone(),
            claimed: self.claiming.iter().map(|tick| tick.name()).collect(),
        })
    }

    /// The last such command has been applied. Returns the ticks that it claimed.
    pub fn claimed(&mut self) -> impl Iterator<Item = Box<Tick>> + use<> {
        self.refused.drain(..std::mem::take(&mut self.refused_proposed));
        std::mem::take(&mut self.claiming).into_iter()
    }

    pub fn ticks_mut(&mut self) -> impl Iterator<Item = &mut Box<Tick>> {
        self.pausing.values_mut().chain(self.lines.items_mut()).chain(&mut self.claiming)
    }

    /// At the end of the term: the ticks that the log may have as claimed, and those that expire `before`.
    pub fn into_urgent(mut self, before: Instant) -> impl Iterator<Item = Box<Tick>> {
        self.poll(Instant::NEVER);
        let urgent = self.lines.remove_where(|it| it.attempts > 0 || it.expires_at < before);
        self.claiming.into_iter().chain(urgent)
    }
}
