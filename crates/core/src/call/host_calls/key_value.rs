//! A guest's operations on its service's key-value data, once they are granted and valid.

use torpor_model::host_call::HostCallId;
use torpor_model::key_value::KeyValueCall;
use torpor_model::{Code, Generation, Instant, ServiceId};

use crate::call::Job;
use crate::io::{Io, Signal};
use crate::lease::LeaseRun;

/// The activation that an operation is made for.
#[expect(dead_code)]
pub(crate) struct Caller {
    pub id: HostCallId,
    pub service: ServiceId,
    pub generation: Generation,
    pub lease: LeaseRun,
    /// When the route lease ends unless it is renewed, on this node's clock.
    pub valid_until: Instant,
    pub deadline: Instant,
}

impl Caller {
    pub(super) fn new(id: HostCallId, job: &Job, valid_until: Instant) -> Caller {
        Caller {
            id,
            service: job.held.call.service.clone(),
            generation: job.record.generation,
            lease: job.lease,
            valid_until,
            deadline: job.held.deadline.at(),
        }
    }
}

pub(super) fn begin(caller: Caller, _call: KeyValueCall, io: &mut Io) {
    let problem = Code::ShardUnavailable.because("this node keeps no key-value data");
    io.signal(Signal::Answer(caller.id, Err(problem.into())));
}
