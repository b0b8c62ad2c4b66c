//! Usage, summed in memory on the node that ran the calls, and reported to each tenant's shard in `rounds`.
//!
//! A tenant has one report open at a time, which is sent until it is answered and counts once. Each change
//! to the sums goes into a journal before any answer leaves the node, and the next process repeats that.
//! So only the end of the machine loses what a finished call has used, and nothing bills it twice.

mod rounds;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::activation::{Ending, Finished};
use torpor_model::tenant::{Day, EarlyUsage, Ownership, Usage, Usage0_5};
use torpor_model::{Executed, Generation, Instant, Name, ServiceId};
use torpor_state::map::Hash;
use torpor_state::{Command, Growth, ShardResponse, TenantAction, TenantCommand, Token};

use self::rounds::Rounds;
use super::{Purpose, Silence, cpu, quota_grant};
use crate::config::CONTROL_TIMEOUT;
use crate::io::Io;
use crate::timed::Table;
use crate::wire::{Guard, Op};

/// A batch that is small, and this late anyway, lets its leader gather it with those of other nodes.
const PATIENT_AFTER: Duration = Duration::from_secs(3);
const PATIENT_REPORTS_MAX: usize = 64;
const REPORTS_PER_TICK_MAX: usize = 128;
const REPORTS_IN_FLIGHT_MAX: usize = 1024;
const REPORT_SERVICES_MAX: usize = 1024;
/// From half of it, reports no longer wait. Beyond it, calls to further services go unbilled.
const SERVICES_MAX: usize = 1 << 18;
/// The journal begins anew once it has grown by this much, and to twice what it began with.
const JOURNAL_GROWTH_BYTES: usize = 1 << 20;
const USUAL_STEP_BYTES: usize = 64;
/// The journal's first byte.
const JOURNAL_FORMAT: u8 = 1;

/// The generation tells a deleted tenant from the next one of its name.
pub(crate) type Payer = (ServiceId, Generation, Ownership);

#[derive(Default)]
pub(crate) struct Meter {
    tabs: Table<Name, Tab>,
    /// Each key of `tabs` is in one of these two, once.
    rounds: Rounds,
    due: VecDeque<(Name, Guard)>,
    /// The reports that have no answer yet, and those of them that are not being asked for.
    open: BTreeMap<Name, (Token, Tab)>,
    unsent: VecDeque<Name>,
    /// In `tabs` and in `open`.
    services: usize,
    /// Steps that the driver has yet to be given.
    unjournaled: Vec<u8>,
    /// How much more the journal takes before it begins anew.
    journal_room_bytes: usize,
}

/// What one tenant has used here, and its shard does not know yet.
#[derive(Clone, Debug, Default, PartialEq)]
struct Tab {
    services: BTreeMap<Name, Usage>,
    /// The oldest of the generations that have used any of that. All are one owner's.
    oldest: Option<Generation>,
    /// The latest that this process has heard of while it had the tab.
    ownership: Ownership,
    grown_bytes: i64,
    /// From the lowest point that `grown_bytes` has had.
    regrown_bytes: u64,
    /// Nothing in it was freed, or added, before these.
    freed_since: Option<Instant>,
    added_since: Option<Instant>,
}

impl Tab {
    fn grow(&mut self, bytes: i64, since: Instant) {
        self.grown_bytes += bytes;
        self.regrown_bytes = self.regrown_bytes.saturating_add_signed(bytes);
        if bytes != 0 {
            let oldest = if bytes < 0 { &mut self.freed_since } else { &mut self.added_since };
            *oldest = Some(oldest.map_or(since, |it| it.min(since)));
        }
    }
}

/// A change to a tenant's sums. The journal keeps these by position.
#[derive(Serialize, Deserialize)]
enum Step {
    /// Only in journals of build 14d1862.
    EarlyUse(Name, EarlyUsage),
    Grow(i64),
    /// As much of the tab as fits becomes the open report.
    Open(Token),
    Close,
    /// The tenant is deleted, and the next one of its name must not pay.
    Forget,
    /// Only in journals of release 0.5.0 and before.
    Use0_5(Name, Usage0_5, Generation),
    Use(Name, Usage, Generation),
}

/// For the driver's journal of usage.
pub struct UsageSteps {
    /// Whether they take the place of all that it has. Otherwise they follow that.
    pub replaces: bool,
    pub bytes: Vec<u8>,
}

fn write_down(journal: &mut Vec<u8>, tenant: &Name, step: &Step) {
    journal.reserve(USUAL_STEP_BYTES);
    postcard::to_io(&(tenant, step), journal).expect("our types encode");
}

impl Meter {
    pub fn is_empty(&self) -> bool {
        self.tabs.is_empty() && self.open.is_empty()
    }

    /// Goes on from the journal of an earlier process, which may end in a part of a step, or at a zero.
    /// No step begins with one, as no name is empty.
    pub fn resume(&mut self, journal: &[u8], now: Instant) {
        let Some((&JOURNAL_FORMAT, mut rest)) = journal.split_first() else { return };
        while rest.first() != Some(&0)
            && let Ok(((tenant, step), later)) = postcard::take_from_bytes(rest)
        {
            self.carry_out(&tenant, step, Instant(0));
            rest = later;
        }
        self.rounds = Rounds::default();
        self.tabs.keys().for_each(|tenant| self.rounds.join(tenant.clone(), now));
        self.unsent = self.open.keys().cloned().collect();
    }

    pub fn take_journal(&mut self) -> Option<UsageSteps> {
        let steps = Some(std::mem::take(&mut self.unjournaled)).filter(|it| !it.is_empty())?;
        if let Some(room) = self.journal_room_bytes.checked_sub(steps.len()) {
            self.journal_room_bytes = room;
            return Some(UsageSteps { replaces: false, bytes: steps });
        }
        let mut bytes = vec![JOURNAL_FORMAT];
        let open = self.open.iter().map(|(tenant, (token, tab))| (tenant, tab, Some(*token)));
        for (tenant, tab, token) in open.chain(self.tabs.iter().map(|it| (it.0, it.1, None))) {
            let oldest = tab.oldest.unwrap_or_default();
            let uses =
                tab.services.iter().map(|(name, usage)| Step::Use(name.clone(), *usage, oldest));
            let regrown = tab.regrown_bytes as i64;
            let steps = uses
                .chain([tab.grown_bytes - regrown, regrown].map(Step::Grow))
                .chain(token.map(Step::Open));
            steps.for_each(|step| write_down(&mut bytes, tenant, &step));
        }
        self.journal_room_bytes = bytes.len().max(JOURNAL_GROWTH_BYTES);
        Some(UsageSteps { replaces: true, bytes })
    }

    /// Drops what owners before `next_owner` have used. Returns the latest ownership that is known here.
    pub fn forget(&mut self, tenant: &Name, next_owner: Ownership, now: Instant) -> Ownership {
        let Some(tab) = self.tabs.get_mut(tenant) else { return next_owner };
        if next_owner.floor <= tab.ownership.floor {
            return tab.ownership;
        }
        tab.ownership = next_owner;
        if tab.oldest.is_some_and(|oldest| next_owner.came_after(oldest)) {
            self.take(tenant, Step::Forget, now);
        }
        next_owner
    }

    fn record(&mut self, (service, generation, ownership): &Payer, usage: Usage, now: Instant) {
        if !self.forget(&service.tenant, *ownership, now).came_after(*generation) {
            self.take(&service.tenant, Step::Use(service.service.clone(), usage, *generation), now);
            // That may have opened the tab.
            if *ownership != Ownership::default() {
                self.forget(&service.tenant, *ownership, now);
            }
        }
    }

    /// The shard has counted only the growth of the open report, so its usage goes into a later one.
    fn take_back(&mut self, tenant: &Name, now: Instant) {
        let (_, tab) = self.open[tenant].clone();
        self.take(tenant, Step::Close, now);
        for (service, usage) in tab.services {
            let service = ServiceId { tenant: tenant.clone(), service };
            self.record(&(service, tab.oldest.unwrap_or_default(), tab.ownership), usage, now);
        }
    }

    fn take(&mut self, tenant: &Name, step: Step, now: Instant) {
        write_down(&mut self.unjournaled, tenant, &step);
        self.carry_out(tenant, step, now);
    }

    fn carry_out(&mut self, tenant: &Name, step: Step, now: Instant) {
        match step {
            Step::Use(service, usage, by) => self.add(tenant, service, usage, by, now),
            Step::Use0_5(service, usage, by) => self.add(tenant, service, usage.into(), by, now),
            Step::EarlyUse(service, usage) => {
                self.add(tenant, service, usage.into(), Generation(0), now)
            }
            Step::Grow(bytes) => self.tab(tenant, now).grow(bytes, now),
            Step::Open(token) => {
                let mut tab = self.tabs.swap_remove(tenant).unwrap_or_default();
                if let Some(first_left) = tab.services.keys().nth(REPORT_SERVICES_MAX).cloned() {
                    let services = tab.services.split_off(&first_left);
                    self.tabs.insert(
                        tenant.clone(),
                        Tab {
                            services,
                            oldest: tab.oldest,
                            ownership: tab.ownership,
                            ..Tab::default()
                        },
                    );
                }
                self.open.insert(tenant.clone(), (token, tab));
            }
            Step::Forget => {
                if let Some(tab) = self.tabs.get_mut(tenant) {
                    self.services -= std::mem::take(&mut tab.services).len();
                    tab.oldest = None;
                }
            }
            Step::Close => {
                self.services -= self.open.remove(tenant).map_or(0, |(_, tab)| tab.services.len());
            }
        }
    }

    fn tab(&mut self, tenant: &Name, now: Instant) -> &mut Tab {
        self.tabs.entry(tenant.clone()).or_insert_with(|| {
            self.rounds.join(tenant.clone(), now);
            Tab::default()
        })
    }

    fn add(&mut self, tenant: &Name, service: Name, usage: Usage, by: Generation, now: Instant) {
        let has_room = self.services < SERVICES_MAX;
        let tab = if has_room { Some(self.tab(tenant, now)) } else { self.tabs.get_mut(tenant) };
        let Some(tab) = tab else { return };
        tab.oldest = Some(tab.oldest.map_or(by, |it| it.min(by)));
        if let Some(sum) = tab.services.get_mut(&service) {
            *sum += usage;
        } else if has_room {
            tab.services.insert(service, usage);
            self.services += 1;
        }
    }

    pub(super) fn unreported_growth(&self, tenant: &Name) -> u64 {
        self.unreported_change(tenant).max(0) as u64
    }

    fn unreported_change(&self, tenant: &Name) -> i64 {
        let tabs = self.tabs.get(tenant).into_iter().chain(self.open.get(tenant).map(|it| &it.1));
        tabs.map(|tab| tab.grown_bytes).sum()
    }

    fn may_send(&self) -> bool {
        self.open.len() - self.unsent.len() < REPORTS_IN_FLIGHT_MAX
    }
}

/// What a tenant stores has grown or shrunk, no earlier than `since`, and nobody else will report it.
pub(crate) fn record_growth(tenant: &Name, bytes: i64, since: Instant, io: &mut Io) {
    if bytes != 0 {
        io.accounts.meter.take(tenant, Step::Grow(bytes), since);
        hurry(tenant, io);
    }
}

/// A call is billed if its guest had memory to run in, also when its client has left.
pub(crate) fn usage_of(finished: &Finished, request_bytes: usize) -> Option<Usage> {
    let response_bytes = match &finished.ending {
        Ending::Failed(problem) if problem.executed == Executed::No => return None,
        // The call starts again, and is counted then, or it is refused.
        Ending::NoFile | Ending::TooLate | Ending::CodeUnusable => return None,
        Ending::Answered(response) => response.body.len() as u64,
        Ending::Failed(_) | Ending::Cancelled | Ending::AfterResponse => 0,
    };
    let usage = Usage::of_call(finished.cpu, finished.run, finished.memory_bytes);
    (finished.memory_bytes > 0).then_some(Usage {
        request_bytes: request_bytes as u64,
        response_bytes,
        ..usage
    })
}

pub(crate) fn record(payer: &Payer, usage: Usage, io: &mut Io) {
    if usage.cpu_us > 0 {
        cpu::charge(payer, usage.cpu_us, io);
    }
    if usage != Usage::default() {
        io.accounts.meter.record(payer, usage, io.now);
    }
}

pub(super) fn report(io: &mut Io) {
    for _ in 0..REPORTS_PER_TICK_MAX.min(io.accounts.meter.unsent.len()) {
        let tenant = io.accounts.meter.unsent.pop_front().expect("there are so many");
        match has_leader(&tenant, io) && io.accounts.meter.may_send() {
            true => send(tenant, Guard::None, io),
            false => io.accounts.meter.unsent.push_back(tenant),
        }
    }
    let is_going = io.stopping.has_begun() || io.stopping.leaving.is_some_and(|it| it.is_closed);
    let meter = &mut io.accounts.meter;
    for batch in meter.rounds.tick(&io.config.map, io.config.node, io.now) {
        let is_patient = batch.len() <= PATIENT_REPORTS_MAX
            && batch.iter().any(|(_, since)| io.now - *since >= PATIENT_AFTER);
        let guard = if is_patient && !is_going { Guard::Patient } else { Guard::None };
        meter.due.extend(batch.into_iter().map(|(tenant, _)| (tenant, guard.clone())));
    }
    if is_going || meter.services >= SERVICES_MAX / 2 {
        meter.due.extend(meter.rounds.take_all().into_iter().map(|(it, _)| (it, Guard::None)));
    }
    for _ in 0..REPORTS_PER_TICK_MAX.min(meter.due.len()) {
        if !io.accounts.meter.may_send() {
            return;
        }
        let (tenant, guard) = io.accounts.meter.due.pop_front().expect("there are so many");
        open_report(&tenant, guard, io);
        if io.accounts.meter.tabs.contains_key(&tenant) {
            io.accounts.meter.due.push_back((tenant, Guard::None));
        }
    }
}

/// Reports at once if a tenant with a quota on storage has grown or shrunk by much. What one node
/// frees must cancel what another adds, or the sum would pass the quota while the tenant holds little.
pub(super) fn hurry(tenant: &Name, io: &mut Io) {
    let meter = &io.accounts.meter;
    if quota_grant::unreported_max(tenant, io)
        .is_some_and(|it| meter.unreported_change(tenant).unsigned_abs() > it)
        && meter.may_send()
    {
        let has_place = meter.tabs.contains_key(tenant);
        open_report(tenant, Guard::None, io);
        if has_place {
            io.accounts.meter.tabs.entry(tenant.clone()).or_default();
        }
    }
}

fn open_report(tenant: &Name, guard: Guard, io: &mut Io) {
    if !io.accounts.meter.open.contains_key(tenant) && has_leader(tenant, io) {
        // Its next report may be needed at once.
        let has_quota = quota_grant::unreported_max(tenant, io).is_some();
        let (token, guard) = (io.token(), if has_quota { Guard::None } else { guard });
        io.accounts.meter.take(tenant, Step::Open(token), io.now);
        send(tenant.clone(), guard, io);
    }
}

/// A shard that is down must not take the places of the reports to all others.
fn has_leader(tenant: &Name, io: &mut Io) -> bool {
    let shard = io.config.map.shard_of(Hash::of_tenant(tenant));
    io.leader(shard).or_else(|| io.seek_leader(shard)).is_some()
}

fn send(tenant: Name, guard: Guard, io: &mut Io) {
    let (token, tab) = io.accounts.meter.open[&tenant].clone();
    let (node, usage) = (io.config.node, tab.services.into_iter().collect());
    let added_since = tab.added_since.unwrap_or(io.now);
    let growth = Growth {
        bytes: tab.grown_bytes,
        bytes_max: tab.regrown_bytes,
        freed_age: io.now - tab.freed_since.unwrap_or(io.now),
        added_age: io.now - added_since,
        after_census: quota_grant::census_before(&tenant, added_since, io),
    };
    let action =
        TenantAction::Report { node, usage, oldest: tab.oldest.unwrap_or_default(), growth };
    // The tenant's leader gives it its day.
    let action = TenantAction::OnDay(Day(0), action.into());
    let command = TenantCommand { tenant: tenant.clone(), token, action };
    let (hash, op) = (command.hash(), Op::Command(Command::Tenant(command), guard));
    super::ask(hash, op, Purpose::Report(tenant), io.now + CONTROL_TIMEOUT, io);
}

pub(super) fn reported(tenant: Name, answer: Result<ShardResponse, Silence>, io: &mut Io) {
    match answer {
        Ok(ShardResponse::Stored { .. }) => {
            io.accounts.meter.take(&tenant, Step::Close, io.now);
            hurry(&tenant, io);
        }
        Ok(ShardResponse::Nothing) => {
            io.accounts.meter.take_back(&tenant, io.now);
            hurry(&tenant, io);
        }
        _ => io.accounts.meter.unsent.push_back(tenant),
    }
}
