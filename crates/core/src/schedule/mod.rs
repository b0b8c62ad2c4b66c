//! The scheduler: what a shard's leader does about the shard's schedules, for one term.
//!
//! ```text
//! read ahead ──► claim (one entry per batch) ──► fire (ordinary calls) ──► record (one entry per batch)
//! ```
//!
//! A claim is lost with the node that holds it, so a tick is claimed only when it is about to start. If more are due than
//! can start, they are reserved first, so that tenants can take turns without a risk to any tick.
//!
//! It holds only the ticks that it has reserved or claimed, and has one timer for all the rest. The claims of earlier
//! leaders may have run, so it never fires them. It records them as lost once nobody renews them.

mod backlog;
mod dating;
mod firings;
mod former;
mod leaps;
mod read_ahead;
mod tick;
mod wall;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_model::Instant;
use torpor_state::jobs;
use torpor_state::map::GroupId;
use torpor_state::planted::Bug;
use torpor_state::schedules::{ClaimId, Outlook, Place, ScheduleCommand};

pub(crate) use self::dating::Undated;
pub(crate) use self::firings::Firings;
pub(crate) use self::former::{FormerFirings, former_recorded, poll_former, with_former};
pub(crate) use self::leaps::Leaps;
use self::read_ahead::ReadAhead;
pub(crate) use self::wall::{Doubt, FreshClock, WallClocks, WallTime};
use crate::config::TICK;
use crate::io::{Io, Signal};
use crate::jobs::Dispatcher;
use crate::shard::leader::Requester;
use crate::telemetry::note::Note;

/// Outcomes in one entry. Each rewrites a page of its own, while all other writes wait.
const RECORD_FIRINGS_MAX: usize = 64;
/// Others' writes wait behind the entry that takes them, which is about 2 ms of work.
const TAKEN_TICKS_MAX: usize = 256;
/// Schedules wait for a clock that went back by less than this, and follow one that went further.
const SET_BACK_MIN_MS: u64 = 60_000;
/// Readings that were delayed look like clocks that are wrong or were set back, but do not last.
const LASTING_TICKS: u32 = 20;
/// After a restore or a recovery, a replica gets this long to tell its clock.
const UNHEARD_TICKS_MAX: u32 = 50;
/// After a recovery, schedules wait for the operator's clock instead, if that is no further ahead than this.
const OUTWAITED_MS: u64 = 60_000;
/// How long outcomes are gathered, unless a batch is full or claims wait for room.
const RECORD_AFTER: Duration = Duration::from_millis(50);

/// The scheduler has at most one command of each of these on its way through the log.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Step {
    /// Ends inherited claims, claims or reserves ticks that have come due, or rewinds.
    Advance,
    /// Claims reserved ticks.
    Claim,
    Record,
}

pub(crate) struct Scheduler {
    group: GroupId,
    term: u64,
    /// As of the last applied entry.
    outlook: Outlook,
    inherited: Inherited,
    /// The last command of `Step::Advance` was about those.
    has_just_expired: bool,
    /// Of this term.
    ticks: u32,
    /// For how many ticks the clocks have been far behind the schedules, or before a tick that counts as too late.
    behind_ticks: u32,
    /// For how many they have disagreed, among themselves or with the operator's at a resumption.
    disputed_ticks: u32,
    /// At which of those ticks each recent change arrived.
    undated: BTreeMap<Requester, u32>,
    /// When to look at the outlook again.
    advance_at: Instant,
    /// The time by which ticks were last claimed or reserved, which also times their firings.
    taken_at: Option<WallTime>,
    /// They were only reserved.
    has_reserved: bool,
    last_claim: Option<ClaimId>,
    /// That claim has not been applied.
    is_claiming: bool,
    /// How many ticks the command of `Step::Advance` that is on its way may claim.
    claims_coming: usize,
    /// A command of `Step::Claim` that was dropped is not made again before this.
    claim_at: Instant,
    record_at: Instant,
    /// How many of the ended firings are in the record that was last proposed.
    recording: usize,
    /// It claims nothing, because its node is stopping.
    pub paused: bool,
    pub firings: Firings,
    pub read_ahead: ReadAhead,
    /// Jobs go by the same clocks and the same lease, and pause with the ticks.
    pub jobs: Dispatcher,
}

/// The claims of earlier leaders.
enum Inherited {
    /// No entry of this term has shown the outlook yet.
    Unknown,
    /// They lie up to this place. Those that were `spared` when the others were last ended are left.
    UpTo {
        place: Place,
        spared: Option<BTreeSet<Place>>,
    },
    None,
}

/// What a shard that was restored or recovered does about the ticks that it may have lost.
#[derive(PartialEq, Eq)]
enum Resuming {
    No,
    /// Its time is behind another clock's, and nothing tells which is right.
    Waits,
    /// A replica's clock may yet be heard.
    Listens,
    By(ScheduleCommand),
}

impl Scheduler {
    /// `indexed` is from the term's first entry.
    pub fn new(
        group: GroupId,
        term: u64,
        indexed: Option<Box<jobs::Outlook>>,
        io: &Io,
    ) -> Scheduler {
        let mut jobs = Dispatcher::default();
        indexed.into_iter().for_each(|outlook| jobs.learn(*outlook, io.now));
        Scheduler {
            group,
            term,
            jobs,
            outlook: Outlook::default(),
            // The root has no services.
            inherited: if group.is_root() { Inherited::None } else { Inherited::Unknown },
            has_just_expired: false,
            ticks: 0,
            behind_ticks: 0,
            advance_at: Instant(0),
            disputed_ticks: 0,
            undated: BTreeMap::new(),
            taken_at: None,
            has_reserved: false,
            last_claim: None,
            is_claiming: false,
            claims_coming: 0,
            claim_at: Instant(0),
            record_at: Instant::NEVER,
            recording: 0,
            paused: io.config.is_drill,
            firings: Firings::of_leader(),
            read_ahead: ReadAhead::default(),
        }
    }

    /// A quorum has taken this node for its leader at some time after `asked`.
    pub fn confirmed(&mut self, asked: Instant) {
        self.firings.confirmed(asked);
        self.jobs.confirmed(asked);
    }

    /// `busy` says which steps are on their way. Their end is an event, and needs no timer.
    pub fn next_due(&self, busy: impl Fn(Step) -> bool) -> Instant {
        let steps = [Step::Advance, Step::Claim, Step::Record];
        let idle = steps.into_iter().filter(|step| !busy(*step)).map(|step| self.due_at(step));
        idle.fold(self.firings.next_due().min(self.read_ahead.next_due()), Instant::min)
    }

    fn due_at(&self, step: Step) -> Instant {
        let backlog = &self.firings.backlog;
        match step {
            Step::Advance => self.advance_at,
            Step::Claim if backlog.is_ahead_of_log() => self.claim_at,
            Step::Claim if backlog.has_lines() && self.room_for_claims() > 0 => self.claim_at,
            Step::Claim => Instant::NEVER,
            Step::Record => self.record_at,
        }
    }

    fn room_for_claims(&self) -> usize {
        match self.paused {
            true => 0,
            false => self.firings.room_for_claims().saturating_sub(self.claims_coming),
        }
    }

    pub fn tick(&mut self, io: &mut Io) {
        (self.advance_at, self.ticks) = (io.now, self.ticks.saturating_add(1));
        self.firings.window.tick();
        let time = WallTime::agreed(self.group, io);
        let behind = time.is_ok_and(|it| {
            it.latest_ms + SET_BACK_MIN_MS < self.outlook.reached_ms
                || it.latest_ms < self.outlook.too_late_ms
        });
        self.behind_ticks = if behind { self.behind_ticks.saturating_add(1) } else { 0 };
        let disputed = match time {
            Ok(time) => self.resumption(time, io) == Resuming::Waits,
            Err(doubt) => doubt != Doubt::Unheard,
        };
        self.disputed_ticks = if disputed { self.disputed_ticks.saturating_add(1) } else { 0 };
        let recent =
            self.disputed_ticks.saturating_sub(2 * dating::DISPUTE_TICKS)..self.disputed_ticks;
        self.undated.retain(|_, arrived| recent.contains(arrived));
        if self.disputed_ticks == LASTING_TICKS {
            io.note(Note::ClocksDisagree, self.group);
        }
    }

    fn resumption(&self, time: WallTime, io: &Io) -> Resuming {
        let Some(open) = self.outlook.resumption else { return Resuming::No };
        let (reached_ms, latest_ms) = (time.unix_ms(), time.latest_ms);
        // Every clock is behind the state, which may itself come from a wrong future.
        if open.is_ahead_of(latest_ms) {
            return Resuming::No;
        }
        let foremost_ms = WallTime::foremost_ms(self.group, io).unwrap_or(latest_ms);
        let are_all_known = WallTime::are_all_known(self.group, io);
        let is_heard_out = self.ticks >= UNHEARD_TICKS_MAX;
        if self.group.is_after_recovery() {
            // The survivors' clocks are those that fired the ticks, and no recovery can be made again. So they may outvote.
            let is_refuted = !time.is_alone
                && foremost_ms < open.operator_ms
                && (are_all_known || is_heard_out && latest_ms + OUTWAITED_MS < open.operator_ms);
            if latest_ms < open.operator_ms && !is_refuted {
                return Resuming::Waits;
            }
        } else {
            // Any one clock may be the only right one. A replica's counts as it read when this term began.
            let term_ms = u64::from(self.ticks) * TICK.as_millis() as u64;
            if latest_ms < open.operator_ms.max(foremost_ms.saturating_sub(term_ms)) {
                return Resuming::Waits;
            }
            if !are_all_known && !is_heard_out {
                return Resuming::Listens;
            }
        }
        Resuming::By(ScheduleCommand::Resume { reached_ms, latest_ms, is_alone: time.is_alone })
    }

    pub fn poll(&mut self, term: u64, io: &mut Io) {
        self.firings.poll(io);
        self.read_ahead.poll(self.group, term, &self.outlook, io);
        self.plan_record(io);
    }

    fn plan_record(&mut self, io: &Io) {
        if !self.firings.ended.is_empty() {
            let urgent = self.firings.ended.len() >= RECORD_FIRINGS_MAX.min(self.firings.room(io));
            let wait = if urgent { Duration::ZERO } else { RECORD_AFTER };
            self.record_at = self.record_at.min(io.now + wait);
        }
    }

    /// The command to propose for a step that has none on its way. If the proposal is dropped, it
    /// is made again later. `live` gives the inherited claims that are still renewed, once that is known.
    pub fn command(
        &mut self,
        step: Step,
        live: impl FnOnce() -> Option<BTreeSet<Place>>,
        io: &mut Io,
    ) -> Option<ScheduleCommand> {
        if io.now < self.due_at(step) {
            return None;
        }
        match step {
            // Either can have work for as long as firings last, so the two take turns.
            Step::Advance => {
                (self.advance_at, self.claims_coming) = (Instant::NEVER, 0);
                let first = self.has_just_expired.then(|| self.advance(io)).flatten();
                let next = first.or_else(|| self.expire(live));
                let command = next.or_else(|| self.advance(io))?;
                self.has_just_expired = matches!(command, ScheduleCommand::Expire { .. });
                Some(command)
            }
            Step::Claim => {
                let command = self.firings.claim(self.room_for_claims(), io.now);
                // It may have found only ticks whose grace is over.
                self.plan_record(io);
                command.inspect(|_| self.claim_at = io.now + TICK)
            }
            Step::Record => {
                self.record_at = Instant::NEVER;
                let ended = &self.firings.ended;
                self.recording = ended.len().min(RECORD_FIRINGS_MAX);
                let mut batch = Vec::from_iter(ended.range(..self.recording).cloned());
                self.date_firings(&mut batch, io);
                Some(ScheduleCommand::Record(batch))
            }
        }
    }

    fn expire(
        &mut self,
        live: impl FnOnce() -> Option<BTreeSet<Place>>,
    ) -> Option<ScheduleCommand> {
        let (up_to, except) = match &self.inherited {
            // This ends nothing, and shows what there is.
            Inherited::Unknown => (Place::default(), BTreeSet::new()),
            Inherited::UpTo { place, spared } => {
                (*place, live().filter(|live| Some(live) != spared.as_ref())?)
            }
            Inherited::None => return None,
        };
        Some(ScheduleCommand::Expire { up_to, except })
    }

    fn advance(&mut self, io: &mut Io) -> Option<ScheduleCommand> {
        let time = WallTime::of(self.group, io).filter(|_| !self.paused)?;
        io.leaps.watch(self.group, time.unix_ms(), io.now);
        if let Some(leap) = io.leaps.command(self.group, &self.outlook) {
            return Some(leap);
        }
        if self.outlook.resumption.is_some() {
            match self.resumption(WallTime::agreed(self.group, io).ok()?, io) {
                Resuming::By(command) => return Some(command),
                Resuming::Waits | Resuming::Listens => return None,
                Resuming::No => {}
            }
        }
        if self.outlook.rewinding || self.behind_ticks >= LASTING_TICKS {
            let to_ms = WallTime::agreed(self.group, io).ok()?.latest_ms;
            if std::mem::take(&mut self.behind_ticks) > 0 {
                io.note(Note::ClockSetBack, self.group);
            }
            return Some(ScheduleCommand::Rewind { to_ms });
        }
        let (now_ms, due_ms) = (time.unix_ms(), self.outlook.next_ms()?);
        if now_ms < due_ms {
            self.advance_at = time.instant(due_ms);
            return None;
        }
        // One batch may all be one tenant's, and must still leave room for others.
        let limit = self.firings.room(io).div_ceil(2).min(TAKEN_TICKS_MAX);
        if limit == 0 {
            return None;
        }
        // A claim saves the ticks a commit, but suits them only if no others wait, here or in the index.
        let is_behind = self.taken_at.replace(time).is_some_and(|last| due_ms <= last.unix_ms())
            || self.firings.backlog.has_lines();
        let room = if is_behind { 0 } else { self.room_for_claims() };
        let room = if io.planted(Bug::ClaimAhead) { limit } else { room };
        let sated = self.firings.sated(io);
        self.has_reserved = room == 0;
        if self.has_reserved {
            io.note(Note::TicksReserved, self.group);
            return Some(ScheduleCommand::ReserveDue { now_ms, limit, sated });
        }
        let claimer = self.last_claim.map_or_else(|| io.token(), |id| id.claimer);
        let id = ClaimId { claimer, number: io.number() };
        (self.last_claim, self.is_claiming, self.claims_coming) = (Some(id), true, limit.min(room));
        Some(ScheduleCommand::ClaimDue { id, now_ms, limit: self.claims_coming, sated })
    }

    /// Takes the result of a step, or without one, of a change to some service's schedules.
    pub fn applied(&mut self, step: Option<Step>, mut outlook: Outlook, io: &mut Io) {
        match step {
            Some(Step::Advance) => (self.is_claiming, self.claims_coming) = (false, 0),
            Some(Step::Claim) => {
                self.firings.claimed(io);
                self.claim_at = io.now;
            }
            Some(Step::Record) => {
                self.firings.recorded(self.recording);
                self.record_at = Instant::NEVER;
            }
            None => {}
        }
        let (place, spared) = match std::mem::replace(&mut self.inherited, Inherited::None) {
            Inherited::Unknown => (Some(outlook.cursor), None),
            Inherited::UpTo { place, spared } => (Some(place), outlook.spared.take().or(spared)),
            Inherited::None => (None, None),
        };
        if let Some(place) =
            place.filter(|it| outlook.first_claim.is_some_and(|first| first <= *it))
        {
            self.inherited = Inherited::UpTo { place, spared };
        }
        outlook.withdrawn.iter().for_each(|place| self.firings.withdraw(*place));
        outlook.revised.iter().for_each(|due| self.firings.revise(due));
        for due in std::mem::take(&mut outlook.claimed) {
            self.firings.add(due, self.taken_at.expect("it took them"), self.has_reserved, io);
        }
        (self.outlook, self.advance_at) = (outlook, io.now);
    }

    /// Whether ticks that earlier leaders claimed may still be open.
    pub fn has_inherited(&self) -> bool {
        !matches!(self.inherited, Inherited::None)
    }

    /// It is consumed, so no tick of a claim that is applied after this ever fires here.
    pub fn end_term(mut self, io: &mut Io) {
        former::keep(&mut self.firings, io);
        if self.jobs.has_claims() {
            io.signal(Signal::JobsOutlived((self.group, self.term), self.jobs.end_term()));
        }
        if let Some(id) = self.last_claim.filter(|_| self.is_claiming) {
            former::give_back(self.group, id, io);
        }
    }
}
