//! Holding calls to their tenants' quotas on the rate of calls, and on concurrent ones.
//!
//! A call waits here only while its node asks the tenant's leader for a larger share, and no longer
//! than it would wait for a cell. So there are no more lines than open RPCs.

use std::collections::BTreeMap;

use torpor_fair::may_take;
use torpor_model::{Code, Name};

use super::ending::BEING_DELETED;
use super::{Admitted, Cells, Stage, refuse};
use crate::call::{CallId, PinnedCall};
use crate::config::TICK;
use crate::io::Io;
use crate::shard::lease::RouteLeases;
use crate::shares::OfTenant;
use crate::telemetry::note::Note;
use crate::tenancy::share::Verdict;
use crate::tenancy::{cpu, quota_grant, rate};

#[derive(Default)]
pub(super) struct AwaitingShare {
    /// Each tenant's calls, in the order of their coming. No line is empty.
    lines: BTreeMap<Name, BTreeMap<u64, CallId>>,
    len: usize,
}

impl AwaitingShare {
    pub fn len(&self) -> usize {
        self.len
    }

    fn len_of(&self, tenant: &Name) -> usize {
        self.lines.get(tenant).map_or(0, BTreeMap::len)
    }

    pub fn leave(&mut self, tenant: &Name, place: u64) {
        let line = self.lines.get_mut(tenant).expect("it had joined");
        line.remove(&place);
        self.len -= 1;
        if line.is_empty() {
            self.lines.remove(tenant);
        }
    }
}

impl Cells {
    pub fn admit(&mut self, pinned: Box<PinnedCall>, leases: &RouteLeases, io: &mut Io) {
        self.tentative.begin(&pinned);
        if leases.deletions.include(pinned.accepted.tenant(), pinned.record.ownership, io) {
            return refuse(pinned, Code::TenantSuspended.because(BEING_DELETED), io);
        }
        let (tenant, bounds) = (pinned.accepted.tenant(), io.config.bounds);
        if let Err(problem) =
            rate::admit(tenant, pinned.accepted.arrival.tenant, io).and_then(|()| {
                cpu::admit((tenant, pinned.record.ownership), || self.calls_of(tenant), io)
            })
        {
            return refuse(pinned, problem, io);
        }
        if pinned.submission.is_some() {
            return self.keep_job(pinned, io);
        }
        // So it asks for no share that it would not use.
        if let Some(problem) = self.refusal_of_attempt(&pinned.accepted.call, io) {
            return refuse(pinned, problem, io);
        }
        let waiting = self.awaiting_share.len_of(tenant);
        let verdict = quota_grant::judge(tenant, self.calls_of(tenant), waiting + 1, io);
        if !must_wait(&verdict, tenant, io)
            || !may_take(waiting, bounds.queue_calls - self.awaiting_share.len)
        {
            return self.follow(verdict, pinned, leases, io);
        }
        io.note(Note::ShareAwaited, None);
        let (id, place, due) = (
            pinned.accepted.id,
            io.number(),
            pinned.waits_until(io.now, bounds.queue_wait.min(TICK)),
        );
        self.awaiting_share.lines.entry(tenant.clone()).or_default().insert(place, id);
        self.awaiting_share.len += 1;
        self.jobs.insert(id, due, Admitted::new(pinned, Stage::AwaitingShare { place }, 0));
    }

    /// Takes the calls whose wait a share, or the end of another call, has ended.
    pub(super) fn admit_awaiting(&mut self, leases: &RouteLeases, io: &mut Io) {
        for tenant in self.awaiting_share.lines.keys().cloned().collect::<Vec<_>>() {
            while let Some(line) = self.awaiting_share.lines.get(&tenant) {
                let verdict = quota_grant::judge(&tenant, self.calls_of(&tenant), line.len(), io);
                if must_wait(&verdict, &tenant, io) {
                    break;
                }
                let first = *line.values().next().expect("no line is empty");
                let pinned = self.take(first, io).expect("it waits").pinned;
                self.follow(verdict, pinned, leases, io);
            }
        }
    }

    /// The call has left its line, and can wait no longer.
    pub(super) fn admit_overdue(
        &mut self,
        pinned: Box<PinnedCall>,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        let tenant = pinned.accepted.tenant();
        let verdict = quota_grant::judge(tenant, self.calls_of(tenant), 1, io);
        self.follow(verdict, pinned, leases, io);
    }

    fn follow(
        &mut self,
        verdict: Verdict,
        pinned: Box<PinnedCall>,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        match verdict {
            Verdict::Admit | Verdict::Unsure(None) => {
                let call = &pinned.accepted.call;
                if let Some(problem) = self.refusal_of_attempt(call, io) {
                    return refuse(pinned, problem, io);
                }
                if call.kind.is_attempt() {
                    self.turned_away.admitted(&call.service);
                }
                self.enter(pinned, 0, leases, io)
            }
            Verdict::Refuse(problem) | Verdict::Unsure(Some(problem)) => {
                refuse(pinned, problem, io)
            }
        }
    }
}

fn must_wait(verdict: &Verdict, tenant: &Name, io: &Io) -> bool {
    matches!(verdict, Verdict::Unsure(_)) && quota_grant::expects_news(tenant, io)
}
