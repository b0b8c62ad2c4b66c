//! From a call's start to its claim.
//!
//! The guest starts at once, as a *tentative* run of which nothing can be observed (`holder/cells/tentative.rs`).
//! If it ends without an effect, one commit both claims the key and records the outcome. Otherwise the key is
//! claimed first. A claim may lose the outcome that it carries on its way, and is then like any other.
//!
//! A claim reserves room for its outcome. If the ledger has none to spare, the run stays tentative until it acts or ends.
//!
//! A claim fixes its key's generation, retention and credentials. So its fence is the end of the route lease that
//! those were read under, and a ledger takes none that is late.

use std::time::Duration;

use torpor_model::call::{LedgerStatus, Reply};
use torpor_model::limits::HEADER_BYTES_MAX;
use torpor_model::overload::Overload;
use torpor_model::{Code, Instant, Limits, Outcome, OutcomeKind, Problem};
use torpor_state::map::Hash;
use torpor_state::planted::Bug;
use torpor_state::{Begin, Command, Point, WriteClaim, Wrote};

use super::habits::{Habit, bulk_of};
use super::{
    Keyed, KeyedCall, OFFER_FOR, RECORD_GRACE, RECORD_MARGIN_MAX, Stage, recorded_of, unavailable,
};
use crate::call::{CallId, EffectLease, FencedResult, PinnedCall, never_started};
use crate::config::{Bounds, CHECK_LASTS, LEASE};
use crate::io::{Io, Signal};
use crate::shard::lease::RouteLeases;
use crate::shares::OfTenant;
use crate::telemetry::note::Note;
use crate::tenancy::quota_grant::{self, CLAIM_WRITE_BYTES, turns};
use crate::wire::{Growth, Guard, Op};

/// A run is claimed after this long, which bounds what a duplicate wastes and waits. It covers the wait
/// for a cell, or each call would cost a second commit just when its node is busiest.
const TENTATIVE_FOR: Duration = Duration::from_millis(100);
/// A call that had less than this to start in has run out of time, whatever the load.
const START_TIME_MIN: Duration = Duration::from_millis(10);
/// Once a tenant's large outcomes wait this long for their turn, it may make no more of them.
const OUTCOME_WAIT_MAX: Duration = Duration::from_secs(2);
/// A run counts only on a claim with enough left for a renewal.
const CLAIM_LEFT_MIN: Duration = Duration::from_millis(500);

pub(super) struct Claimant {
    run: Run,
    begin: Begin,
    /// When it last asked.
    pub since: Instant,
    /// The ledger has had it open, and is asked whether it still does.
    pub is_repeat: bool,
    /// The largest outcome that its guest may give.
    outcome_bytes_max: u64,
    /// Its guest waits to have effects, which write up to so many bytes.
    acts: Option<u64>,
}

enum Run {
    Unstarted(Box<PinnedCall>),
    Running,
    Ended(Box<FencedResult>),
}

impl Keyed {
    pub fn take(&mut self, mut pinned: Box<PinnedCall>, leases: &RouteLeases, io: &mut Io) {
        let Some(mut call) = self.open(&mut pinned.accepted, io) else { return };
        let credentials = match io.planted(Bug::KeyIgnoresCredentials) {
            false => pinned.revision().credential_headers.as_deref(),
            true => Some(&[][..]),
        };
        let begin = Begin {
            service: call.request.service.clone(),
            key: call.request.key.clone(),
            request: call.request.fingerprint(credentials, io.config.secret_key.as_ref()),
            token: call.token,
            generation: pinned.record.generation,
            // The open claim, and its room on the disks, must last until its outcome can have come.
            timeout: call.deadline.longest + OFFER_FOR,
            retention: pinned.revision().limits.keeps_keys_for(io.config.bounds.key_margin),
            quota_bytes: u64::MAX,
            recorded: None,
        };
        call.retention = begin.retention;
        let callers = pinned.record.callers_limits();
        call.callees_keep_for =
            callers.map(|it| write_retention(it, &io.config.bounds)).max().unwrap_or_default();
        call.lease = Some((pinned.lease, pinned.record.clone()));
        let retention = write_retention(&pinned.revision().limits, &io.config.bounds);
        let (key, begun, recovery_epoch) = (begin.key.clone(), Point::default(), io.recovery_epoch);
        pinned.write_claim = Some(Box::new(WriteClaim { key, begun, recovery_epoch, retention }));
        let until = pinned.accepted.earliest_arrival + pinned.accepted.deadline.timeout;
        let margin = self.margin.of(io.peers.skew_over(call.deadline.timeout));
        pinned.accepted.deadline = pinned.accepted.deadline.before_record(margin);
        pinned.accepted.lease =
            EffectLease::Claim { claim: call.claim(), until, is_durable: false };
        pinned.stops_at = pinned.accepted.deadline.at();
        let outcome_bytes_max = (pinned.response_bytes_max() + HEADER_BYTES_MAX) as u64;
        let (run, since) = (Run::Unstarted(pinned), io.now);
        let claimant =
            Claimant { run, begin, since, is_repeat: false, outcome_bytes_max, acts: None };
        self.look_here(call, Box::new(claimant), leases, io);
    }

    /// Starts a tentative run, or its claim, or both.
    pub(super) fn start(
        &mut self,
        mut call: KeyedCall,
        mut claimant: Box<Claimant>,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        let habit = self.habits.of(Hash::of_service(&call.request.service));
        if habit != Some(Habit::Bulky) && turns::is_tight(call.tenant(), io) {
            return self.put_off(call, claimant, io);
        }
        if habit == Some(Habit::Bulky) {
            return self.begin(call, claimant, leases, io);
        }
        claimant.start_guest(&mut call, io);
        if habit == Some(Habit::NeedsClaim) {
            return self.begin(call, claimant, leases, io);
        }
        call.stage = Stage::Tentative(claimant);
        self.calls.insert(call.id, io.now + TENTATIVE_FOR.min(call.deadline.timeout / 4), call);
    }

    /// The ledger has no record of the key, and has not taken the claim. It had no room to spare, or a large outcome
    /// expired while that was asked for.
    pub(super) fn unclaimed(
        &mut self,
        call: KeyedCall,
        mut claimant: Box<Claimant>,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        claimant.is_repeat = true;
        if claimant.acts.is_some() || matches!(claimant.run, Run::Ended(_)) {
            return self.begin(call, claimant, leases, io);
        }
        self.put_off(call, claimant, io);
    }

    /// The run stays tentative until its guest acts or ends.
    fn put_off(&mut self, mut call: KeyedCall, mut claimant: Box<Claimant>, io: &mut Io) {
        claimant.start_guest(&mut call, io);
        call.stage = Stage::Tentative(claimant);
        self.calls.insert(call.id, call.answer_by(), call);
    }

    /// Refuses a call whose large outcome would only wait too long for its ledger.
    fn is_refused(&self, call: &mut KeyedCall, io: &mut Io) -> bool {
        let ledger = io.config.map.shard_of(call.ledger);
        let patience = (call.deadline.timeout / 2).min(OUTCOME_WAIT_MAX);
        let is_refused = io.rpcs.is_backed_up(call.tenant(), patience, io.now)
            && self.habits.of(Hash::of_service(&call.request.service)) == Some(Habit::Bulky);
        if is_refused {
            io.note(Note::LedgerBusy, ledger);
            call.give_up(Overload::Ledger.into(), io);
        }
        is_refused
    }

    /// The call's guest waits to act, and to write up to `write_bytes` by that.
    pub fn want_claim(&mut self, id: CallId, write_bytes: u64, leases: &RouteLeases, io: &mut Io) {
        let stage = self.calls.get_mut(id).map(|call| &mut call.stage);
        if let Some(Stage::Tentative(claimant) | Stage::Claiming(claimant)) = stage {
            *claimant.acts.get_or_insert(0) += write_bytes;
        }
        self.claim_now(id, leases, io);
    }

    fn claim_now(&mut self, id: CallId, leases: &RouteLeases, io: &mut Io) {
        if let Some(KeyedCall { stage: Stage::Tentative(_), .. }) = self.calls.get(id) {
            let mut call = self.calls.remove(id).expect("just found");
            let claimant = call.take_claimant();
            self.begin(call, claimant, leases, io);
        }
    }

    /// No ledger has the claim before now, so it is held from now, and renewed while it commits.
    pub(super) fn begin(
        &mut self,
        mut call: KeyedCall,
        mut claimant: Box<Claimant>,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        let is_new = matches!(claimant.run, Run::Unstarted(_)) && !claimant.is_repeat;
        if is_new && self.is_refused(&mut call, io) {
            return;
        }
        claimant.since = io.now;
        io.claims.hold(call.claim(), call.ledger, io.now + LEASE);
        let mut begin = claimant.begin.clone();
        let mut fence = call.lease_ends(leases, io.now);
        if let (Run::Ended(ended), Some(_)) = (&claimant.run, fence)
            && bulk_of(&ended.reply.outcome).is_none()
            && !(ended.is_over_quota() && claimant.is_repeat)
            && !matches!(&ended.reply.outcome, Outcome::Problem(it) if call.cannot_be_final(it, io))
        {
            // If that is too short, the repeat goes without the refusal, and brings word of any pause.
            if ended.is_over_quota() {
                fence = fence.min(Some(io.now + CHECK_LASTS));
            }
            begin.recorded = Some(recorded_of(ended.reply.clone()));
            call.carried = Some(Box::new(FencedResult { reply: ended.reply.clone(), ..**ended }));
        }
        let outcome_bytes = claimant.outcome_bytes_max;
        let growth = match (&claimant.run, claimant.acts) {
            (Run::Ended(ended), _) => bulk_of(&ended.reply.outcome).map(Growth::Outcome),
            (_, Some(bytes)) => {
                Some(Growth::Limit { write_bytes: bytes.max(CLAIM_WRITE_BYTES), outcome_bytes })
            }
            (_, None) => Some(Growth::Early(outcome_bytes + CLAIM_WRITE_BYTES)),
        };
        let fence = fence.unwrap_or_default();
        let guard = growth.map_or(Guard::Fence(fence), |it| Guard::FenceAnd(fence, it));
        let grace = if call.carried.is_some() { RECORD_GRACE } else { Duration::ZERO };
        call.ask(Op::Command(Command::Begin(begin), guard), call.deadline.latest() + grace, io);
        call.stage = Stage::Claiming(claimant);
        self.wait(call, io);
    }

    /// The ledger has the call's own claim, and it is open.
    pub(super) fn claimed(
        &mut self,
        mut call: KeyedCall,
        mut claimant: Box<Claimant>,
        claim_ends: Instant,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        // Somebody may have closed it since. Only the log can tell, as a new leader renews any claim.
        if claim_ends - io.now < CLAIM_LEFT_MIN {
            claimant.is_repeat = true;
            return self.begin(call, claimant, leases, io);
        }
        io.claims.hold(call.claim(), call.ledger, claim_ends);
        call.carried = None;
        let unchecked = io.planted(Bug::ConfirmWithoutLease).then_some(Instant(0));
        match (claimant.run, call.lease_ends(leases, io.now).or(unchecked)) {
            (Run::Unstarted(mut pinned), _) => {
                pinned.confirm(call.answered_at);
                call.admit(pinned, io);
            }
            // A pause may have hidden that it started on a stale route.
            (_, None) => {
                let problem = Code::RouteUnavailable.because("the holder's route lease lapsed");
                return self.finish(call, problem.into(), Guard::None, io);
            }
            (Run::Running, Some(_)) => io.signal(Signal::Confirm(call.id, call.answered_at)),
            (Run::Ended(ended), _)
                if ended.is_over_quota()
                    && io.peers.clock.was_misled(call.arrival.received, call.arrival.received) =>
            {
                return self.finish(call, unavailable().into(), Guard::None, io);
            }
            (Run::Ended(ended), Some(lease_ends)) => {
                io.signal(Signal::Confirm(call.id, call.answered_at));
                let valid_until = ended.valid_until.max(lease_ends);
                return self.offer(call, FencedResult { valid_until, ..*ended }, io);
            }
        }
        (call.stage, call.reserved) = (Stage::Running, Some((io.now, claimant.outcome_bytes_max)));
        quota_grant::claimed(call.tenant(), claimant.outcome_bytes_max, io);
        self.wait(call, io);
    }

    /// The call's run has ended, or responded. One that is being discarded is ignored.
    pub fn record(
        &mut self,
        id: CallId,
        mut fenced: FencedResult,
        wrote: Option<Wrote>,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        let Some(call) = self.calls.get_mut(id) else { return };
        let ran_out =
            call.is_pressed && io.now >= call.deadline.less(RECORD_MARGIN_MAX).refuse_by();
        if ran_out
            && matches!(&fenced.reply.outcome, Outcome::Problem(it) if it.code == Code::Overloaded)
        {
            fenced.reply.outcome = never_started().into();
        }
        let is_refusal = fenced.reply.kind() == OutcomeKind::Refusal;
        if !is_refusal {
            let habit = Habit::of_run(&fenced.reply, wrote.is_some());
            self.habits.learn(
                Hash::of_service(&call.request.service),
                habit,
                io.config.bounds.calls,
            );
        }
        if io.planted(Bug::ReplyBeforeFinish) || (is_refusal && io.planted(Bug::LocalFinalRefusal))
        {
            call.reply(Reply { ledger_status: LedgerStatus::Recorded, ..fenced.reply.clone() }, io);
        }
        match &mut call.stage {
            Stage::Tentative(claimant) | Stage::Claiming(claimant) => {
                claimant.run = Run::Ended(Box::new(fenced));
                self.claim_now(id, leases, io);
            }
            Stage::Running => {
                let call = self.calls.remove(id).expect("just found");
                self.offer(KeyedCall { wrote, ..call }, fenced, io);
            }
            _ => {}
        }
    }

    /// Gives up on a claim that may still commit. Left open, it would end as `lease_lost`, although
    /// no run counts. An `outcome` that is undecided leaves the key new.
    pub(super) fn withdraw(&mut self, mut call: KeyedCall, outcome: Problem, io: &mut Io) {
        let is_repeat = call.take_claimant().is_repeat;
        let is_settled =
            io.rpcs.is_settled(&call.request.service, &io.config.map, io.recovery_epoch);
        let outcome = if is_settled { outcome } else { unavailable() };
        let was_sent = call.rpc.take().is_some_and(|rpc| io.rpcs.cancel(rpc));
        call.give_up(unavailable(), io);
        match was_sent || is_repeat {
            true => self.finish(call, outcome.into(), Guard::None, io),
            false => io.claims.release(call.claim()),
        }
    }

    /// Follows each step in which a tentative run can lose its chance.
    pub(super) fn discard_if_over(&self, id: CallId, was_tentative: bool, io: &mut Io) {
        if was_tentative && !self.calls.get(id).is_some_and(KeyedCall::is_tentative) {
            io.signal(Signal::Discard(id));
        }
    }
}

impl Claimant {
    fn start_guest(&mut self, call: &mut KeyedCall, io: &mut Io) {
        if let Run::Unstarted(pinned) = std::mem::replace(&mut self.run, Run::Running) {
            call.admit(pinned, io);
        }
    }
}

impl KeyedCall {
    /// Whether it may have a run that is yet to be confirmed. A withdrawal can find a carried outcome recorded.
    pub(super) fn is_tentative(&self) -> bool {
        match self.stage {
            Stage::Tentative(_) | Stage::Claiming(_) => true,
            Stage::Recording { .. } => self.carried.is_some(),
            _ => false,
        }
    }

    pub(super) fn take_claimant(&mut self) -> Box<Claimant> {
        match std::mem::replace(&mut self.stage, Stage::Watching) {
            Stage::Looking(it, _) | Stage::Tentative(it) | Stage::Claiming(it) => it,
            _ => unreachable!("it has no claim to make"),
        }
    }

    pub(super) fn unstarted(&mut self) -> Option<&mut PinnedCall> {
        let claimant = match &mut self.stage {
            Stage::Looking(claimant, _) | Stage::Claiming(claimant) => claimant,
            Stage::AskingOtherPlace(pinned) => return Some(pinned),
            _ => return None,
        };
        let Run::Unstarted(pinned) = &mut claimant.run else { return None };
        Some(pinned)
    }

    fn admit(&mut self, pinned: Box<PinnedCall>, io: &mut Io) {
        self.is_pressed = pinned.accepted.deadline.refuse_by() - io.now < START_TIME_MIN;
        io.signal(Signal::Admit(pinned));
    }

    pub(super) fn lease_ends(&self, leases: &RouteLeases, now: Instant) -> Option<Instant> {
        leases.ends(self.lease.as_ref()?.0, now)
    }
}

/// How long a shard remembers that a key of this revision wrote there.
fn write_retention(limits: &Limits, bounds: &Bounds) -> Duration {
    limits.timeout.0 + OFFER_FOR + limits.keeps_keys_for(bounds.key_margin) + LEASE
}
