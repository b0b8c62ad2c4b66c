//! A shard's schedules: a row for each, and an index that holds each one's next tick by due time.
//!
//! The index entries up to the timeline's cursor are *claimed*: the leader that moved the cursor over
//! them may fire them, and no other will unless it gives them back unrun. An entry leaves the index only
//! with its outcome or as missed, and its successor is put after the cursor. So each tick runs at most
//! once, and is accounted for exactly once.
//!
//! A claim is lost with its leader. So a tick behind the cursor that is not about to start is only *reserved*:
//! its leader must claim it before it fires it, and any later leader may take it over.

mod claiming;
mod last_claims;
mod progress;
mod resumption;
mod timeline;

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::schedule::{Firing, MissCause, ScheduleStatus};
use torpor_model::tenant::TenantState;
use torpor_model::{Code, Digest, GenerationRecord, Name, Problem, Schedule, ServiceId};

use self::claiming::{choose, claim, set_reserved};
pub use self::last_claims::ClaimId;
use self::last_claims::LastClaim;
use self::progress::Progress;
pub(super) use self::progress::doubt_firings;
pub(super) use self::resumption::interrupt;
use self::resumption::{LEAD_MAX_MS, LONE_LEAD_MAX_MS, Open, Resumption};
use self::timeline::Timeline;
use super::rows::{DiskError, Key, Row, Rows, RowsMut, Space};
use super::{ShardResponse, Standing, catalog};
use crate::jobs::{FailedTick, Verdict};
use crate::legacy::firings::{self as legacy, EndedWithoutVerdict};
use crate::planted::{Bug, Planted};

/// Schedules that one entry works on, which bounds the time that applying it takes.
pub const BATCH_MAX: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScheduleCommand {
    /// As `Expire`, of all claims. Only in logs of version 0.3 and before.
    Recover,
    /// As `ClaimExcept`, with no tenant sated. Both are only in logs of build 5cd6a74 and before.
    Claim {
        now_ms: u64,
        until_ms: u64,
        limit: usize,
    },
    /// As `Record`, with no verdicts. Like all that end so, it is of store format 7 and before.
    Record7(Vec<EndedWithoutVerdict>),
    /// As `Rewind`, but ticks that are due again still count as missed. Only in logs of build 5cd6a74 and before.
    Rewind0_4 {
        to_ms: u64,
    },
    /// As `ClaimDue`, of the ticks that are due by `until_ms`. Those that are too late run across barred
    /// stretches, and still count as missed after a rewind.
    ClaimExcept {
        now_ms: u64,
        until_ms: u64,
        limit: usize,
        sated: BTreeSet<Name>,
    },
    /// As `Expire`, with no verdicts.
    Expire7 {
        up_to: Place,
        except: BTreeSet<Place>,
    },
    /// As `Resume`, but the earlier clock always decides. Like all that end so, it is of store format 5.
    Resume5 {
        reached_ms: u64,
        latest_ms: u64,
    },
    /// As `ClaimDue`, by the rules of that format.
    ClaimDue5 {
        id: ClaimId,
        now_ms: u64,
        limit: usize,
        sated: BTreeSet<Name>,
    },
    /// Its claimer has not run this tick and never will, so it may be claimed again.
    GiveBack {
        service: ServiceId,
        place: Place,
        tick_ms: u64,
    },
    /// The same for every tick of a claim.
    GiveBackAll(ClaimId),
    /// As `Rewind`, but it does nothing while a tick is claimed.
    Rewind5 {
        to_ms: u64,
    },
    /// Gives a shard that was reopened the time that its replicas agree on, as in `WallTime`.
    Resume {
        reached_ms: u64,
        latest_ms: u64,
        is_alone: bool,
    },
    /// Claims up to `limit` ticks that are due, or reports them as missed. Those of `sated` tenants are
    /// put off, so that others get past them.
    ClaimDue {
        id: ClaimId,
        now_ms: u64,
        limit: usize,
        sated: BTreeSet<Name>,
    },
    /// Takes a batch of schedules back to an earlier time.
    Rewind {
        to_ms: u64,
    },
    /// The leader has seen the clocks step ahead, with no time passing. The state could not tell that from an outage.
    Leap {
        from_ms: u64,
        to_ms: u64,
    },
    /// As `ClaimDue`, but the ticks are only reserved.
    ReserveDue {
        now_ms: u64,
        limit: usize,
        sated: BTreeSet<Name>,
    },
    /// Turns the claims of `refused` ticks into reservations, and then the reservations of others into claims.
    ClaimReserved {
        refused: Vec<(ServiceId, Place)>,
        claimed: Vec<(ServiceId, Place)>,
    },
    Record(Vec<Ended>),
    /// Records a batch of the claims up to a place as lost, `except` those that are still renewed. It gives
    /// reserved ticks back.
    Expire {
        up_to: Place,
        except: BTreeSet<Place>,
    },
}

/// By which a claim or a rewind applies. A replica that applies an old entry late must do what the others did.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rules {
    /// As the next, but ticks that are too late run across barred stretches, and stay counted after a rewind.
    V0_4,
    /// A rewind takes the cursor back. A claim spends one stretch, puts a tick off whatever its grace, and
    /// leaves a backlog ahead of the ticks that are due now.
    Format5,
    Current,
}

/// From a schedule's service, expression and path. Tenants cannot make two collide.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ScheduleId([u8; 16]);

/// A place in the index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// The due time, unless that had passed already, or the tick was put off. Rewinds shift it.
    pub unix_ms: u64,
    id: ScheduleId,
}

/// An entry of the index, with all that firing it takes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Due {
    pub place: Place,
    pub service: ServiceId,
    pub cron: String,
    pub path: String,
    pub component: Digest,
    /// Only keeps the row's format. A firing has the timeout of the generation that runs it.
    pub timeout: Duration,
    pub tick_ms: u64,
    pub due_ms: u64,
    /// When its grace ends.
    pub expires_ms: u64,
}

/// What became of a claimed tick. Without a firing, it was missed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ended {
    pub service: ServiceId,
    pub place: Place,
    pub firing: Option<Firing>,
    /// If another attempt could help.
    pub verdict: Option<Verdict>,
    /// The leader gives it to one with a verdict, if it knows the time. The pause counts from it.
    pub recorded_ms: Option<u64>,
}

/// What the leader must know after an entry that touched schedules.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outlook {
    /// Claimed or reserved by this very entry, from among the ticks after the cursor.
    pub claimed: Vec<Due>,
    /// Claimed or reserved ticks whose schedules this entry removed, or found gone.
    pub withdrawn: Vec<Place>,
    /// Claimed ticks whose schedules this entry kept, as they are now.
    pub revised: Vec<Due>,
    /// The ticks whose firings it has recorded as failed, until they are offered to the jobs.
    pub failed: Vec<FailedTick>,
    /// If this entry left no claim to expire: those that it spared.
    pub spared: Option<BTreeSet<Place>>,
    /// The first claimed tick that still lacks its outcome, and the end of all that are claimed.
    pub first_claim: Option<Place>,
    pub cursor: Place,
    /// The first entry after the cursor.
    pub next: Option<Place>,
    /// A time's place in the index is this much later.
    pub shift_ms: u64,
    /// The latest time that the schedules have acted on.
    pub reached_ms: u64,
    /// The latest from which they have gone back. A leap matters only before it.
    pub rewound_from_ms: u64,
    /// The end of the last leap since then.
    pub leapt_to_ms: u64,
    /// The latest tick that counts as too late, which a rewind would take back.
    pub too_late_ms: u64,
    pub rewinding: bool,
    /// While the shard has yet to learn the present, after a restore or a recovery.
    pub resumption: Option<Open>,
}

impl Outlook {
    /// When the next entry may be claimed.
    pub fn next_ms(&self) -> Option<u64> {
        self.next.map(|place| place.unix_ms.saturating_sub(self.shift_ms))
    }
}

impl ScheduleId {
    fn of(service: &ServiceId, schedule: &Schedule) -> ScheduleId {
        let names = [service.tenant.as_str(), service.service.as_str()];
        let parts = [names[0], names[1], schedule.cron.as_str(), &schedule.path];
        let digest = Digest::of_parts(&parts.map(str::as_bytes));
        ScheduleId(*digest.0.first_chunk().expect("a digest is longer"))
    }

    fn key(self, service: &ServiceId) -> Key {
        Key::of_service(Space::Schedule, service).bytes(&self.0)
    }
}

impl Place {
    fn key(self) -> Key {
        Key::new(Space::Due).number(self.unix_ms).bytes(&self.id.0)
    }

    fn key_after(self) -> Key {
        self.key().bytes(&[0])
    }
}

impl Due {
    /// The record of a firing that ended with `problem`, as far as the index knows it.
    pub fn failed(&self, problem: Problem) -> Firing {
        Firing {
            tick_unix_ms: self.tick_ms,
            due_unix_ms: self.due_ms,
            outcome: problem.code.kind(),
            status: problem.code.status(),
            problem: Some(problem),
            generation: None,
            refusals: 0,
            timing: None,
        }
    }
}

/// The index from `start` on, as far as it is due by `until_ms`.
fn index(rows: &impl Rows, start: Key, until_ms: u64, limit: usize) -> Result<Vec<Due>, DiskError> {
    start.scan(rows, &Key::new(Space::Due).number(until_ms.saturating_add(1)), limit)
}

pub(super) fn due(
    rows: &impl Rows,
    from: Place,
    until_ms: u64,
    limit: usize,
) -> Result<ShardResponse, DiskError> {
    index(rows, from.key(), until_ms, limit).map(ShardResponse::Due)
}

pub(super) fn statuses(rows: &impl Rows, service: &ServiceId) -> Result<ShardResponse, DiskError> {
    // An erasure takes the newest generations first.
    let is_whole = Standing::load(rows, &service.tenant)?.state != TenantState::Deleting;
    let current = catalog::current(rows, service)?.filter(|_| is_whole);
    let Some(current) = current else { return Ok(ShardResponse::Schedules(None)) };
    let status = |schedule| -> Result<ScheduleStatus, DiskError> {
        Ok(Progress::load(rows, service, ScheduleId::of(service, schedule))?.into_status())
    };
    let release = current.release.as_ref();
    let items = release.map(|it| it.stable.schedules.iter().map(status).collect()).transpose()?;
    Ok(ShardResponse::Schedules(items))
}

/// Gives `service` the schedules of its new generation. One that it had before keeps its place.
pub(super) fn replace(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    record: &GenerationRecord,
) -> Result<Option<Outlook>, DiskError> {
    let all = Key::of_service(Space::Schedule, service);
    let old = rows.scan(&all.0, &all.end().0, usize::MAX)?;
    let mut old =
        old.iter().map(|row| Progress::decode(&row.value)).collect::<Result<Vec<_>, _>>()?;
    let stable = record.release.as_ref().map(|release| &release.stable);
    if old.is_empty() && stable.is_none_or(|stable| stable.schedules.is_empty()) {
        return Ok(None);
    }
    let (mut timeline, mut revised) = (Timeline::load(rows)?, Vec::new());
    for (stable, schedule) in stable.iter().flat_map(|it| it.schedules.iter().map(move |s| (it, s)))
    {
        let id = ScheduleId::of(service, schedule);
        let mut progress = match old.iter().position(|progress| progress.place().id == id) {
            Some(index) => old.swap_remove(index),
            None => Progress::start(service, id, schedule, record, &mut timeline),
        };
        progress.revise(schedule, stable);
        revised.extend((progress.place() <= timeline.cursor).then(|| progress.due().clone()));
        progress.store(rows)?;
    }
    let withdrawn = old.iter().map(Progress::place).filter(|it| *it <= timeline.cursor).collect();
    old.into_iter().try_for_each(|progress| progress.delete(rows))?;
    Ok(Some(Outlook { withdrawn, revised, ..timeline.store(rows)? }))
}

/// Removes a schedule's row, with its tick. A firing that is under way then records nothing.
pub(super) fn erase(rows: &mut impl RowsMut, schedule: &Row) -> Result<(), DiskError> {
    Progress::decode(&schedule.value)?.delete(rows)
}

impl ScheduleCommand {
    fn rules(&self) -> Rules {
        match self {
            Self::Claim { .. } | Self::ClaimExcept { .. } | Self::Rewind0_4 { .. } => Rules::V0_4,
            Self::ClaimDue5 { .. } | Self::Rewind5 { .. } => Rules::Format5,
            _ => Rules::Current,
        }
    }

    pub(super) fn apply(
        self,
        rows: &mut impl RowsMut,
        planted: Planted,
    ) -> Result<Outlook, DiskError> {
        let (mut timeline, mut claimed, mut spared) = (Timeline::load(rows)?, Vec::new(), None);
        let (rules, mut withdrawn) = (self.rules(), Vec::new());
        let has_verdicts = matches!(self, Self::Record(_) | Self::Expire { .. });
        let mut failed = Failures { has_verdicts, ticks: Vec::new() };
        match self {
            ScheduleCommand::Expire { .. } if planted.has(Bug::FireInheritedClaims) => {
                timeline.cursor = Place::default();
            }
            ScheduleCommand::Expire { up_to, except }
            | ScheduleCommand::Expire7 { up_to, except } => {
                spared = expire(rows, up_to, &except, &timeline, &mut failed)?.then_some(except);
            }
            ScheduleCommand::Recover => {
                expire(rows, timeline.cursor, &BTreeSet::new(), &timeline, &mut failed)?;
            }
            ScheduleCommand::Claim { now_ms, until_ms, limit } if timeline.rewind.is_none() => {
                let batch = index(rows, timeline.cursor.key_after(), until_ms, limit)?;
                claimed = claim(rows, batch, now_ms, &mut timeline, rules)?;
                timeline.spend_0_4(&claimed);
            }
            ScheduleCommand::ClaimExcept { now_ms, until_ms, limit, sated }
                if timeline.rewind.is_none() =>
            {
                let batch = choose(rows, (now_ms, until_ms), limit, &sated, &timeline, rules)?;
                claimed = claim(rows, batch, now_ms, &mut timeline, rules)?;
                timeline.spend_0_4(&claimed);
            }
            ScheduleCommand::ClaimDue { id, now_ms, limit, sated }
            | ScheduleCommand::ClaimDue5 { id, now_ms, limit, sated }
                if timeline.rewind.is_none() =>
            {
                if rules == Rules::Current {
                    timeline.begin_claim(now_ms);
                }
                let after = timeline.cursor;
                let batch = choose(rows, (now_ms, now_ms), limit, &sated, &timeline, rules)?;
                claimed = claim(rows, batch, now_ms, &mut timeline, rules)?;
                match rules {
                    Rules::Current => timeline.spend(&claimed, now_ms),
                    _ => timeline.spend_as_one(&claimed, now_ms),
                }
                LastClaim { id, after, up_to: timeline.cursor }.store(rows)?;
            }
            ScheduleCommand::ReserveDue { now_ms, limit, sated } if timeline.rewind.is_none() => {
                timeline.begin_claim(now_ms);
                let batch = choose(rows, (now_ms, now_ms), limit, &sated, &timeline, rules)?;
                claimed = claim(rows, batch, now_ms, &mut timeline, rules)?;
                timeline.spend(&claimed, now_ms);
                let ticks = claimed.iter().map(|due| (due.service.clone(), due.place));
                set_reserved(rows, ticks, true)?;
            }
            ScheduleCommand::ClaimReserved { refused, claimed } => {
                withdrawn = set_reserved(rows, refused, true)?;
                withdrawn.extend(set_reserved(rows, claimed, false)?);
            }
            ScheduleCommand::GiveBack { service, place, tick_ms } => {
                let progress = Progress::find(rows, &service, place.id)?;
                let is_claimed = |it: &Progress| {
                    (it.place(), it.due().tick_ms) == (place, tick_ms) && place <= timeline.cursor
                };
                if let Some(progress) = progress.filter(is_claimed) {
                    progress.give_back(rows, &timeline)?;
                }
            }
            ScheduleCommand::Leap { from_ms, to_ms } => timeline.leap((from_ms + 1, to_ms)),
            ScheduleCommand::GiveBackAll(id) => give_back_all(rows, id, &timeline)?,
            ScheduleCommand::Resume5 { reached_ms, latest_ms } => {
                Resumption::close(rows, &mut timeline, (reached_ms, latest_ms), 0, planted)?;
            }
            ScheduleCommand::Resume { reached_ms, latest_ms, is_alone } => {
                let lead_ms = if is_alone { LONE_LEAD_MAX_MS } else { LEAD_MAX_MS };
                Resumption::close(rows, &mut timeline, (reached_ms, latest_ms), lead_ms, planted)?;
            }
            ScheduleCommand::Record7(batch) => {
                batch
                    .into_iter()
                    .try_for_each(|it| record(rows, it.into(), &timeline, &mut failed))?;
            }
            ScheduleCommand::Record(batch) => {
                batch
                    .into_iter()
                    .try_for_each(|ended| record(rows, ended, &timeline, &mut failed))?;
            }
            ScheduleCommand::Rewind { to_ms }
            | ScheduleCommand::Rewind5 { to_ms }
            | ScheduleCommand::Rewind0_4 { to_ms } => {
                if rules == Rules::Current || timeline.claims(rows, 1)?.is_empty() {
                    rewind(rows, to_ms, &mut timeline, rules, planted)?;
                }
            }
            ScheduleCommand::Claim { .. }
            | ScheduleCommand::ClaimExcept { .. }
            | ScheduleCommand::ClaimDue5 { .. }
            | ScheduleCommand::ClaimDue { .. }
            | ScheduleCommand::ReserveDue { .. } => {}
        }
        Ok(Outlook { claimed, withdrawn, spared, failed: failed.ticks, ..timeline.store(rows)? })
    }
}

/// The ticks of one entry that are to be offered to the jobs.
struct Failures {
    has_verdicts: bool,
    ticks: Vec<FailedTick>,
}

impl Failures {
    fn note(
        &mut self,
        rows: &impl Rows,
        (due, firing): (&Due, &Firing),
        verdict: Option<Verdict>,
    ) -> Result<(), DiskError> {
        self.ticks.extend(match self.has_verdicts {
            true => verdict.map(|it| FailedTick::new(due, firing, it)),
            false => legacy::failure(rows, due, firing)?,
        });
        Ok(())
    }
}

/// Returns whether that left none.
fn expire(
    rows: &mut impl RowsMut,
    up_to: Place,
    except: &BTreeSet<Place>,
    timeline: &Timeline,
    failed: &mut Failures,
) -> Result<bool, DiskError> {
    let limit = BATCH_MAX + except.len();
    let mut claims = timeline.claims(rows, limit)?;
    claims.retain(|due| due.place <= up_to);
    let is_all = claims.len() < limit;
    for due in claims.into_iter().filter(|due| !except.contains(&due.place)) {
        let Some(mut progress) = Progress::at(rows, &due.service, due.place)? else { continue };
        if progress.is_reserved {
            progress.give_back(rows, timeline)?;
            continue;
        }
        let detail = "the node that had claimed the tick fell silent";
        let firing = due.failed(Code::LeaseLost.because(detail));
        failed.note(rows, (&due, &firing), Some(Verdict::lost(detail)))?;
        progress.fire(firing);
        progress.advance(rows, timeline)?;
    }
    Ok(is_all)
}

fn give_back_all(
    rows: &mut impl RowsMut,
    id: ClaimId,
    timeline: &Timeline,
) -> Result<(), DiskError> {
    let Some(LastClaim { after, up_to, .. }) = LastClaim::find(rows, id)? else { return Ok(()) };
    for due in after.key_after().scan::<Due>(rows, &up_to.key_after(), BATCH_MAX)? {
        let progress = Progress::load(rows, &due.service, due.place.id)?;
        progress.give_back(rows, timeline)?;
    }
    Ok(())
}

fn record(
    rows: &mut impl RowsMut,
    ended: Ended,
    timeline: &Timeline,
    failed: &mut Failures,
) -> Result<(), DiskError> {
    let Some(mut progress) = Progress::at(rows, &ended.service, ended.place)? else {
        return Ok(());
    };
    match ended.firing {
        Some(firing) => {
            let noted = failed.ticks.len();
            failed.note(rows, (progress.due(), &firing), ended.verdict)?;
            for tick in &mut failed.ticks[noted..] {
                tick.ended_ms = ended.recorded_ms.unwrap_or(tick.ended_ms);
            }
            progress.fire(firing)
        }
        None => _ = progress.miss(0, MissCause::TooLate),
    }
    progress.advance(rows, timeline)
}

fn rewind(
    rows: &mut impl RowsMut,
    to_ms: u64,
    timeline: &mut Timeline,
    rules: Rules,
    planted: Planted,
) -> Result<(), DiskError> {
    let lost_until_ms = Resumption::load(rows)?.until_ms;
    let (to_ms, start) = timeline.rewind.take().unwrap_or_else(|| {
        timeline.set_back(to_ms, lost_until_ms, rules, planted);
        (to_ms, Key::new(Space::Schedule).0)
    });
    Resumption::set_back(rows, to_ms)?;
    if rules < Rules::Current {
        LastClaim::forget_all(rows)?;
    }
    let batch = rows.scan(&start, &Key::new(Space::Schedule).end().0, BATCH_MAX + 1)?;
    timeline.rewind = batch.get(BATCH_MAX).map(|next| (to_ms, next.key.to_vec()));
    for row in batch.iter().take(BATCH_MAX) {
        let mut progress = Progress::decode(&row.value)?;
        if rules == Rules::Current {
            progress.set_back(to_ms, rows, timeline)?;
            continue;
        }
        if rules > Rules::V0_4 {
            progress.uncount_missed(to_ms, timeline);
        }
        progress.rewind(to_ms);
        // Even one that was behind has a place after the old cursor, which may be years away.
        progress.advance(rows, timeline)?;
    }
    Ok(())
}
