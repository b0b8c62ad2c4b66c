//! The calls that running guests make of their node. All pass the same checks here.
//!
//! A host call starts only while its activation lease is good, and only with a grant. It is answered
//! at most once, by the activation's deadline, and its work is called off when the activation ends.

mod service;

use std::collections::{BTreeMap, BTreeSet};

use torpor_model::activation::{ActivationId, HostId};
use torpor_model::host_call::{
    HOST_CALLS_AT_ONCE_MAX, HOST_CALLS_MAX, HostCall, HostCallId, HostFailure, HostReply,
    HostResult,
};
use torpor_model::key_value::{KeyValueOp, KeyValueReply};
use torpor_model::{Code, Executed, Instant, Name, Problem};

pub(crate) use self::service::is_nested;
use super::{Cells, Job};
use crate::accounts::key_value;
use crate::event::{Effect, FencedReply, RequestId};
use crate::io::{Io, Signal};
use crate::lease::RouteLeases;
use crate::planted::Bug;
use crate::shares::{OfTenant, Shared};
use crate::state::Access;

#[derive(Default)]
pub(crate) struct HostCalls {
    pending: Shared<HostCallId, Pending>,
    /// The keys of `pending`, to find those of one activation.
    ids: BTreeSet<HostCallId>,
    nested: BTreeMap<RequestId, HostCallId>,
}

struct Pending {
    tenant: Name,
    host: HostId,
    work: Work,
}

enum Work {
    Outbound,
    Service(RequestId),
    KeyValue,
}

impl OfTenant for Pending {
    fn tenant(&self) -> &Name {
        &self.tenant
    }
}

impl HostCalls {
    pub fn len(&self) -> usize {
        self.pending.len()
    }

    pub fn next_due(&self) -> Instant {
        self.pending.next_due()
    }

    pub fn call(
        &mut self,
        id: HostCallId,
        call: HostCall,
        cells: &Cells,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        // Otherwise the guest has ended, or its host has been told to stop it.
        let Some((host, job)) = cells.running(id.activation) else { return };
        if self.ids.contains(&id) {
            return;
        }
        match self.begin(id, call, job, leases, io) {
            Ok(work) => {
                let pending = Pending { tenant: job.held.tenant().clone(), host, work };
                self.pending.insert(id, job.held.deadline.at(), pending);
                self.ids.insert(id);
            }
            Err(failure) => io.effects.push(Effect::Answer { host, id, result: Err(failure) }),
        }
    }

    fn begin(
        &mut self,
        id: HostCallId,
        call: HostCall,
        job: &Job,
        leases: &RouteLeases,
        io: &mut Io,
    ) -> Result<Work, HostFailure> {
        let unchecked = io.planted(Bug::HostCallWithoutLease).then_some(Instant::NEVER);
        let lease_ends = leases.ends(job.lease, io.now).or(unchecked);
        let Some(valid_until) = lease_ends.filter(|_| io.now < job.held.deadline.at()) else {
            let problem = Code::LeaseLost.because("the guest's activation lease has ended");
            return Err(Problem { executed: Executed::No, ..problem }.into());
        };
        job.revision().capabilities.check(&call).map_err(HostFailure::Denied)?;
        self.check_bounds(id, job.held.tenant(), io)?;
        match call {
            HostCall::Outbound(mut outbound) => {
                service::pass_trace(&job.held.call.request, &mut outbound.request);
                let tenant = job.held.tenant().clone();
                io.effects.push(Effect::SendOutbound { id, tenant, outbound: Box::new(outbound) });
                Ok(Work::Outbound)
            }
            HostCall::Service(call) => {
                let request = service::begin(call, job, io)?;
                self.nested.insert(request, id);
                Ok(Work::Service(request))
            }
            HostCall::KeyValue(call) => {
                call.validate()?;
                if call.op == KeyValueOp::Open {
                    io.signal(Signal::Answer(id, Ok(HostReply::KeyValue(KeyValueReply::Done))));
                } else {
                    let service = job.held.call.service.clone();
                    let access = Access { service, generation: job.record.generation, call };
                    key_value::begin(id, access, valid_until, job.held.deadline.at(), io);
                }
                Ok(Work::KeyValue)
            }
        }
    }

    fn check_bounds(&self, id: HostCallId, tenant: &Name, io: &Io) -> Result<(), Problem> {
        if id.number >= HOST_CALLS_MAX {
            let detail = format!("one call may make {HOST_CALLS_MAX} host calls");
            return Err(Code::QuotaExceeded.because(detail));
        }
        if self.of(id.activation).count() >= HOST_CALLS_AT_ONCE_MAX
            || !self.pending.has_room(tenant, io.config.bounds.calls)
        {
            return Err(Code::Overloaded.because("too many host calls are in flight"));
        }
        Ok(())
    }

    fn of(&self, activation: ActivationId) -> impl Iterator<Item = HostCallId> {
        let id = |number| HostCallId { activation, number };
        self.ids.range(id(0)..=id(u32::MAX)).copied()
    }

    pub fn answer(&mut self, id: HostCallId, result: HostResult, io: &mut Io) {
        if let Some(Pending { host, .. }) = self.pending.remove(id) {
            self.ids.remove(&id);
            io.effects.push(Effect::Answer { host, id, result });
        }
    }

    /// The node's own entry has replied to a call from a guest.
    pub fn replied(&mut self, request: RequestId, reply: FencedReply, io: &mut Io) {
        if let Some(id) = self.nested.remove(&request) {
            let FencedReply { reply, valid_until, .. } = reply;
            self.answer(id, Ok(HostReply::Service { reply, valid_until }), io);
        }
    }

    pub fn activation_ended(&mut self, activation: ActivationId, io: &mut Io) {
        self.drop_all(self.of(activation).collect(), io);
    }

    pub fn host_down(&mut self, host: HostId, io: &mut Io) {
        self.drop_all(self.pending.keys_where(|_, pending| pending.host == host), io);
    }

    fn drop_all(&mut self, ids: Vec<HostCallId>, io: &mut Io) {
        for id in ids {
            let pending = self.pending.remove(id).expect("just found");
            self.call_off(id, pending.work, io);
        }
    }

    fn call_off(&mut self, id: HostCallId, work: Work, io: &mut Io) {
        self.ids.remove(&id);
        match work {
            Work::Outbound => io.effects.push(Effect::AbortOutbound(id)),
            Work::Service(request) => {
                self.nested.remove(&request);
                io.signal(Signal::HangUp(request));
            }
            Work::KeyValue => {}
        }
    }

    /// The guest is stopped at the same deadline, so it needs no answer.
    pub fn poll(&mut self, io: &mut Io) {
        while let Some((id, pending)) = self.pending.pop_due(io.now) {
            self.call_off(id, pending.work, io);
        }
    }
}
