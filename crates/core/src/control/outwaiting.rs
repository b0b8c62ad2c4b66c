//! Replies that wait for leases which no leader keeps track of: those on a token, and those on a name.
//!
//! Each such lease counts from before its row was read. So all on the old row have ended one lease after a
//! change to that row was answered.

use std::time::Duration;

use torpor_model::{Code, Instant, Problem};
use torpor_state::planted::{Bug, Planted};

use super::{ControlReply, ControlRequest, reply};
use crate::config::max_elapsed;
use crate::event::RequestId;
use crate::io::Io;
use crate::timed::Timed;

type Reply = Result<ControlReply, Problem>;

/// Each request with the length of its leases, and with its reply once it has one.
#[derive(Default)]
pub(super) struct Outwaiting(Timed<RequestId, (Duration, Option<Reply>)>);

impl Outwaiting {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn next_due(&self) -> Instant {
        self.0.next_due()
    }

    pub fn postpone(&mut self, by: Duration) {
        self.0.postpone(by, |_| true);
    }

    pub fn open(&mut self, id: RequestId, request: &ControlRequest, planted: Planted) {
        let haste = match request {
            ControlRequest::Domain(_) => Bug::EarlyDomainChange,
            _ => Bug::EarlyRevocation,
        };
        if let Some(lease) = request.outwaits().filter(|_| !planted.has(haste)) {
            self.0.insert(id, Instant::NEVER, (lease, None));
        }
    }

    /// An earlier attempt may be why there is nothing to remove, so that answer waits too.
    pub fn reply(&mut self, id: RequestId, result: Reply, io: &mut Io) {
        let is_done = result.as_ref().err().is_none_or(|problem| problem.code == Code::NotFound);
        match self.0.remove(id) {
            Some((lease, _)) if is_done => {
                self.0.insert(id, io.now + max_elapsed(lease), (lease, Some(result)));
            }
            _ => reply(id, result, io),
        }
    }

    pub fn poll(&mut self, io: &mut Io) {
        while let Some((id, (_, result))) = self.0.pop_due(io.now) {
            reply(id, result.expect("only one with a reply comes due"), io);
        }
    }
}
