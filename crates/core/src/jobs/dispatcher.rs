//! Whose jobs a shard's leader claims next, for one term.
//!
//! It knows a service only while that has jobs which are due or running, or a timer that is near. All others lie in
//! the index. What it reads there is only a hint: each visit shows the truth.
//!
//! One entry is on its way at a time. Tenants take turns in it, and the one with the fewest attempts goes first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use torpor_fair::{FairQueue, may_take};
use torpor_model::{Instant, Name, ServiceId, WallInterval};
use torpor_state::Token;
use torpor_state::jobs::{
    Abandoned, Claimed, Ended, IndexPage, IndexPlace, JobsCommand, Outlook, Tokens, Visit, Waits,
};

use super::index::Index;
use super::service::{Service, Stage};
use super::window::Window;
use crate::config::{LEASE, TICK};

/// A timer that is no further off than this is kept in memory.
const NEAR_MS: u64 = 1000;
const PAGE_SERVICES: usize = 1024;
/// Of one entry.
const VISITS_MAX: usize = 256;
const ENDED_MAX: usize = 2048;
/// How often it looks for claims that an earlier leader has stopped renewing.
const INHERITED_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Dispatcher {
    services: BTreeMap<ServiceId, Service>,
    /// Those that rest until some time.
    timers: BTreeSet<(Instant, ServiceId)>,
    /// Those in line. Each tenant holds its attempts, from the proposal of their claims until their record.
    lines: FairQueue<Name, ServiceId>,
    /// The results that no entry has yet.
    ended: VecDeque<(ServiceId, Ended)>,
    window: Window,
    /// The entry on its way, and when to propose it again if it was dropped.
    proposed: Option<(JobsCommand, Instant)>,
    index: Index,
    /// A reading of the replicas' wall clocks, and when it was taken.
    clock: Option<(WallInterval, Instant)>,
    waits: Waits,
    /// Another's entry may have begun a wait, at a time that the shard has not noted.
    has_new_waits: bool,
    /// Each claim of this term has this token or a later one.
    first_claim: Option<Token>,
    /// Until when no later leader takes those claims for lost.
    leads_until: Instant,
}

/// The jobs of one service that an entry has claimed.
pub(crate) struct Start {
    pub service: ServiceId,
    pub owner: (u64, u64, torpor_model::Generation),
    pub jobs: Vec<Claimed>,
}

/// What a term leaves for the next leader to hear.
pub(crate) struct Remains {
    pub leads_until: Instant,
    pub visits: Vec<Visit>,
}

impl Dispatcher {
    /// Whether it needs the time.
    pub fn has_services(&self) -> bool {
        self.index.has_unknown() || !self.services.is_empty()
    }

    /// Whether an attempt or its result would be lost with this node.
    pub fn has_claims(&self) -> bool {
        self.proposed.is_some() || self.lines.held() > 0
    }

    /// The jobs that wait only for their turn, and how long the oldest has.
    pub fn backlog(&self, now: Instant) -> (u64, Duration) {
        let prospects = || self.services.values().map(|it| &it.prospect);
        let oldest_ms = prospects().filter_map(|it| it.oldest_due_ms).min();
        let age_ms = oldest_ms.map_or(0, |it| self.now_ms(now).saturating_sub(it));
        (prospects().map(|it| it.due).sum(), Duration::from_millis(age_ms))
    }

    /// A quorum has taken this node for its leader at some time after `asked`.
    pub fn confirmed(&mut self, asked: Instant) {
        self.leads_until = self.leads_until.max(asked + LEASE);
    }

    pub fn leads_until(&self) -> Instant {
        self.leads_until
    }

    /// None while too few clocks are heard.
    pub fn set_clock(&mut self, present: Option<WallInterval>, now: Instant) {
        self.clock = present.map(|it| (it, now));
    }

    fn present(&self, now: Instant) -> Option<WallInterval> {
        self.clock.map(|(present, at)| present.after(now - at))
    }

    /// No timer that is later than this is due.
    fn now_ms(&self, now: Instant) -> u64 {
        self.present(now).map_or(0, |it| it.earliest_ms)
    }

    /// Whether the waits need an entry, even one without visits.
    fn tends_waits(&self, now: Instant) -> bool {
        self.present(now).is_some_and(|present| {
            self.waits.need_review(present) || self.has_new_waits && self.waits.are_behind(present)
        })
    }

    /// `is_busy` while its entry is on its way. The end of that is an event, and needs no timer.
    pub fn next_due(&self, is_busy: bool) -> Instant {
        let timer = self.timers.first().map_or(Instant::NEVER, |(at, _)| *at);
        timer.min(match &self.proposed {
            _ if is_busy => Instant::NEVER,
            Some((_, again_at)) => *again_at,
            None if self.lines.is_empty() => Instant::NEVER,
            None => self.window.widens_at(),
        })
    }

    /// Suspended tenants' services were forgotten, and one of those tenants may have been resumed.
    pub fn read_index_again(&mut self) {
        self.index.note_unread(IndexPlace::default());
    }

    /// The page of the index to read now, if any: from where, up to which time, and how many services.
    pub fn next_page(&mut self, now: Instant) -> Option<(IndexPlace, u64, usize)> {
        let now_ms = self.clock.map(|_| self.now_ms(now))?;
        let from = self.index.begin_read(now_ms + NEAR_MS / 2, now_ms + NEAR_MS)?;
        Some((from, now_ms + NEAR_MS, PAGE_SERVICES))
    }

    pub fn page(&mut self, page: IndexPage, now: Instant) {
        for (unix_ms, id, place) in self.index.rows(page) {
            let Some(service) = self.service(&id, place) else { continue };
            // One that is known may have been forgotten as suspended by a visit that is on its way.
            let timer_ms = &mut service.prospect.timer_ms;
            *timer_ms = Some(timer_ms.map_or(unix_ms, |it| it.min(unix_ms)));
            self.review(&id, now);
        }
        self.index.end_read();
    }

    /// Takes what an entry other than its own has changed.
    pub fn learn(&mut self, outlook: Outlook, now: Instant) {
        self.has_new_waits |= outlook.prospects.iter().any(|(_, it)| it.timer_ms.is_some());
        self.waits = outlook.waits.unwrap_or(std::mem::take(&mut self.waits));
        let first = outlook.first_indexed_ms.map(IndexPlace::at);
        first.into_iter().for_each(|it| self.index.note_unread(it));
        for (id, prospect) in outlook.prospects {
            if let Some(service) = self.service(&id, IndexPlace::default()) {
                service.prospect = prospect;
                self.review(&id, now);
            }
        }
    }

    /// None if it must wait in the index, where it lies at `place` or after it.
    fn service(&mut self, id: &ServiceId, place: IndexPlace) -> Option<&mut Service> {
        let has_room = self.services.contains_key(id) || self.index.admit(id, place);
        has_room.then(|| self.services.entry(id.clone()).or_default())
    }

    /// Puts a service in line, lets it rest, or forgets it.
    fn review(&mut self, id: &ServiceId, now: Instant) {
        let now_ms = self.now_ms(now);
        let Some(service) = self.services.get_mut(id) else { return };
        let Stage::Resting(until) = service.stage else { return };
        if until < Instant::NEVER {
            self.timers.remove(&(until, id.clone()));
        }
        let inherited_at = service.has_inherited().then_some(service.inherited_at);
        if service.wants(now, now_ms) > 0
            || service.is_timer_due(now_ms)
            || inherited_at.is_some_and(|it| it <= now)
        {
            service.stage = Stage::InLine;
            self.lines.push(&id.tenant, id.clone(), 1, now);
            return;
        }
        let (prospect, near_ms) =
            (&service.prospect, self.index.reading_until_ms().max(Some(now_ms + NEAR_MS)));
        let is_near = prospect.timer_ms.is_some_and(|it| Some(it) <= near_ms);
        if prospect.due + prospect.running + service.own == 0 && !is_near {
            let timer_ms = self.services.remove(id).and_then(|it| it.prospect.timer_ms);
            self.index.forget(id);
            return timer_ms.into_iter().for_each(|it| self.index.note_unread(IndexPlace::at(it)));
        }
        // The clocks may be set meanwhile, so a far timer is looked at again.
        let timer =
            prospect.timer_ms.map(|it| now + Duration::from_millis(NEAR_MS.min(it - now_ms)));
        let pause = Some(service.paused_until).filter(|it| now < *it);
        let until = [timer, pause, inherited_at].into_iter().flatten().min();
        service.stage = Stage::Resting(until.unwrap_or(Instant::NEVER));
        self.timers.extend(until.map(|until| (until, id.clone())));
    }

    /// Returns whether [`Dispatcher::command`] may have one.
    pub fn poll(&mut self, now: Instant) -> bool {
        while let Some((_, id)) = self.timers.first().filter(|(at, _)| *at <= now).cloned() {
            self.review(&id, now);
        }
        self.window.room(now);
        let tends_waits = self.tends_waits(now);
        self.has_new_waits &= tends_waits || self.clock.is_none();
        self.proposed.is_some() || !self.ended.is_empty() || !self.lines.is_empty() || tends_waits
    }

    /// The entry to propose, while none is on its way. The shard may have `attempts_max` attempts. `tokens` gives so
    /// many new ones, and `renewed` the inherited claims that are alive, once that is known.
    pub fn command(
        &mut self,
        attempts_max: usize,
        tokens: impl FnOnce(u64) -> Token,
        renewed: impl FnOnce() -> Option<BTreeSet<Token>>,
        now: Instant,
    ) -> Option<JobsCommand> {
        let present = self.present(now);
        if let Some((dropped, again_at)) = self.proposed.as_mut().filter(|(_, at)| *at <= now) {
            *again_at = now + TICK;
            return present.map(|present| JobsCommand { present, visits: dropped.visits.clone() });
        }
        let present = present.filter(|_| self.proposed.is_none())?;
        let shares = self.share_room(attempts_max, now);
        if shares.is_empty() && self.ended.is_empty() && !self.tends_waits(now) {
            return None;
        }
        let mut next = tokens(shares.iter().map(|(_, count)| count).sum());
        let own = Tokens { first: *self.first_claim.get_or_insert(next), count: u64::MAX };
        let is_inheriting = shares.iter().any(|(id, _)| self.services[id].has_inherited());
        let renewed = is_inheriting.then(renewed).flatten();
        let (mut visits, mut places) = (Vec::new(), BTreeMap::new());
        for (id, count) in shares {
            let service = self.services.get_mut(&id).expect("it was in line");
            let mut abandoned = None;
            if service.has_inherited() && service.inherited_at <= now {
                service.inherited_at = now + INHERITED_EVERY;
                abandoned = renewed.clone().map(|renewed| Abandoned::Lost { own, renewed });
            }
            let claims = (count > 0).then_some(Tokens { first: next, count });
            next.number += count;
            places.insert(id.clone(), visits.len());
            visits.push(Visit { service: id, ended: Vec::new(), abandoned, claims });
        }
        for (service, ended) in self.ended.drain(..self.ended.len().min(ENDED_MAX)) {
            let place = *places.entry(service.clone()).or_insert_with(|| {
                visits.push(Visit::of(service));
                visits.len() - 1
            });
            visits[place].ended.push(ended);
        }
        let command = JobsCommand { present, visits };
        self.proposed = Some((command.clone(), now + TICK));
        Some(command)
    }

    /// Takes services out of the lines, each with the jobs that it may claim.
    fn share_room(&mut self, attempts_max: usize, now: Instant) -> Vec<(ServiceId, u64)> {
        let (now_ms, free) = (self.now_ms(now), attempts_max.saturating_sub(self.lines.held()));
        let mut room = self.window.room(now).min(free.div_ceil(2));
        let share = (room / self.lines.heads().take(room).count().max(1)) as u64;
        let mut shares = Vec::new();
        while room > 0
            && shares.len() < VISITS_MAX
            && let Some((tenant, id)) = self.lines.pop_if(|head| may_take(head.held, free))
        {
            let service = self.services.get_mut(&id).expect("it is in line");
            service.stage = Stage::Visited;
            let count = service.wants(now, now_ms).min(share).min(room as u64);
            self.lines.hold(&tenant, count as usize);
            room -= count as usize;
            shares.push((id, count));
        }
        // What others did not want.
        for (id, count) in &mut shares {
            let more = (self.services[id].wants(now, now_ms) - *count).min(room as u64);
            self.lines.hold(&id.tenant, more as usize);
            (*count, room) = (*count + more, room - more as usize);
        }
        shares
    }

    /// Its entry has been applied.
    pub fn applied(&mut self, mut outlook: Outlook, now: Instant) -> Vec<Start> {
        let (command, _) = self.proposed.take().expect("it proposed one");
        let visited = Vec::from_iter(outlook.prospects.drain(..command.visits.len()));
        let mut starts = Vec::new();
        for (visit, (id, mut prospect)) in command.visits.into_iter().zip(visited) {
            let (jobs, owner) = (std::mem::take(&mut prospect.claimed), prospect.owner);
            let (claimed, recorded) = (jobs.len() as u64, visit.ended.len() as u64);
            let unclaimed = visit.claims.map_or(0, |it| it.count) - claimed;
            self.lines.release(&id.tenant, (unclaimed + recorded) as usize);
            let service = self.services.get_mut(&id).expect("it is visited, or has attempts");
            (service.own, service.ended) =
                (service.own + claimed - recorded, service.ended - recorded);
            service.prospect = prospect;
            if service.stage == Stage::Visited {
                service.stage = Stage::Resting(Instant::NEVER);
            }
            self.review(&id, now);
            jobs.iter().for_each(|job| self.window.enter(job.claim.number, now));
            starts.extend((claimed > 0).then_some(Start { service: id, owner, jobs }));
        }
        self.learn(outlook, now);
        starts
    }

    /// An attempt of this term has ended, after it `waited` so long for its start.
    pub fn ended(&mut self, id: ServiceId, ended: Ended, waited: Option<Duration>, now: Instant) {
        self.window.leave(ended.claim.number, waited);
        self.services.get_mut(&id).expect("it has an attempt").count(&ended.verdict, now);
        self.review(&id, now);
        self.ended.push_back((id, ended));
    }

    /// It is consumed, so no job of a claim that is applied after this ever starts here.
    pub fn end_term(self) -> Remains {
        let mut visits = BTreeMap::new();
        for mut visit in self.proposed.into_iter().flat_map(|(command, _)| command.visits) {
            visit.abandoned = visit.claims.take().map(Abandoned::Unstarted);
            visits.insert(visit.service.clone(), visit);
        }
        for (service, ended) in self.ended {
            let new = Visit::of(service);
            visits.entry(new.service.clone()).or_insert(new).ended.push(ended);
        }
        visits.retain(|_, it| it.abandoned.is_some() || !it.ended.is_empty());
        Remains { leads_until: self.leads_until, visits: visits.into_values().collect() }
    }
}

#[cfg(test)]
mod tests;
