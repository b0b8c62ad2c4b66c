//! One tick that a leader has reserved or claimed: its call, its attempts and its record.

use std::time::Duration;

use torpor_model::call::job::{AttemptResult, DETAIL_BYTES_MAX};
use torpor_model::call::{Call, CallIds, Kind, Reply, Request};
use torpor_model::schedule::{Firing, FiringTiming};
use torpor_model::{Code, Instant, Outcome, OutcomeKind, ServiceId};
use torpor_state::jobs::Verdict;
use torpor_state::schedules::{Due, Ended, Place};

use super::WallTime;
use crate::jobs::verdict;

/// Doubles with each refusal, up to the next.
const RETRY_AFTER: Duration = Duration::from_millis(10);
const RETRY_AFTER_MAX: Duration = Duration::from_secs(1);

pub(super) struct Tick {
    pub due: Due,
    /// The time of the entry that took it from the index.
    taken_at: WallTime,
    /// When its grace ends.
    pub expires_at: Instant,
    pub called_at: Instant,
    /// Those that have ended.
    pub attempts: u32,
    /// The record of the latest.
    firing: Option<Firing>,
    verdict: Option<Verdict>,
    /// Once its guest has responded, this is its outcome, however the work after that ends.
    pub success: Option<Box<Reply>>,
}

impl Tick {
    pub fn new(due: Due, taken_at: WallTime) -> Box<Tick> {
        let (expires_at, called_at) = (taken_at.instant(due.expires_ms), Instant(0));
        let (firing, verdict, success) = (None, None, None);
        Box::new(Tick {
            due,
            taken_at,
            expires_at,
            called_at,
            attempts: 0,
            firing,
            verdict,
            success,
        })
    }

    pub fn name(&self) -> (ServiceId, Place) {
        (self.due.service.clone(), self.due.place)
    }

    pub fn due_at(&self) -> Instant {
        self.taken_at.instant(self.due.due_ms)
    }

    pub fn set_grace_end(&mut self, expires_ms: u64) {
        self.expires_at = self.taken_at.instant(expires_ms);
    }

    /// `may_still_act` if the guest has left a write or a callee unanswered.
    pub fn attempted(&mut self, reply: Reply, may_still_act: bool, now: Instant) {
        self.verdict = match (verdict(&reply, false, may_still_act), &reply.outcome) {
            // If this is its last refusal, the tick was not let in for all its grace.
            (Verdict::Refused, Outcome::Problem(it)) if it.code != Code::TenantSuspended => {
                Some(Verdict::Blocked(AttemptResult::of_problem(it, reply.generation)))
            }
            (it @ (Verdict::Failed { .. } | Verdict::Blocked(_)), _) => Some(it),
            (Verdict::Done(_) | Verdict::Rejected { .. } | Verdict::Refused, _) => None,
        };
        self.firing = Some(self.record(reply, now));
        self.attempts += 1;
    }

    /// The pauses shrink again as the grace runs out, so that its last part is used too.
    pub fn retry_at(&self, now: Instant) -> Instant {
        let doubled = RETRY_AFTER.saturating_mul(2u32.saturating_pow(self.attempts - 1));
        now + doubled.min((self.expires_at - now) / 2).clamp(RETRY_AFTER, RETRY_AFTER_MAX)
    }

    pub fn end(self) -> Ended {
        let Tick { due: Due { service, place, .. }, firing, verdict, .. } = self;
        Ended { service, place, firing, verdict, recorded_ms: None }
    }

    /// The holder knows the timeout of the generation which runs.
    pub fn call(&self, ids: CallIds) -> Call {
        let Due { service, cron, path, tick_ms, .. } = &self.due;
        let request = Request { method: "POST".into(), target: path.into(), ..Request::default() };
        let kind = Kind::Firing { cron: cron.into(), tick_ms: *tick_ms };
        Call { ids, ..Call::new(kind, service.clone(), request) }
    }

    fn record(&self, reply: Reply, now: Instant) -> Firing {
        let us = |span: Duration| span.as_micros() as u64;
        let since_due = |at| self.taken_at.since(self.due.due_ms, at);
        let timing = FiringTiming {
            late_us: us(since_due(self.called_at) + reply.timing.queue),
            wake_us: reply.timing.wake.map(us),
            run_us: us(reply.timing.run),
            overhead_us: us(since_due(now).saturating_sub(reply.timing.run)),
        };
        let (outcome, status, problem) = match reply.outcome {
            Outcome::Success(response) => (OutcomeKind::Success, response.status, None),
            Outcome::Problem(mut problem) => {
                problem.detail.truncate(problem.detail.floor_char_boundary(DETAIL_BYTES_MAX));
                (problem.code.kind(), problem.code.status(), Some(problem))
            }
        };
        Firing {
            tick_unix_ms: self.due.tick_ms,
            due_unix_ms: self.due.due_ms,
            outcome,
            status,
            problem,
            generation: reply.generation,
            refusals: self.attempts.try_into().unwrap_or(u8::MAX),
            timing: Some(timing),
        }
    }
}
