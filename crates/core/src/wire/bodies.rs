//! What a driver needs to share [`Lane::Bodies`](super::Lane::Bodies) between tenants.
//!
//! Each envelope of that lane has one message. A driver may send them in any order that keeps
//! the order of each call's messages, if it gives them their sequence numbers in that order.

use std::time::Duration;

use bytes::Bytes;
use torpor_model::call::{Reply, Standing};
use torpor_model::{Code, Instant};

use super::Message;
use crate::call::TRANSIT_MAX;
use crate::event::RequestId;
use crate::map::Hash;

impl Message {
    /// Whose body it carries.
    pub fn tenant(&self) -> Option<Hash> {
        match self {
            Message::Dispatch { call, .. } | Message::Return { call, .. } => {
                Some(Hash::of_tenant(&call.service.tenant))
            }
            Message::Result { tenant, .. } => *tenant,
            _ => None,
        }
    }

    /// The call that it dispatches, or whose dispatch it must not overtake.
    pub fn dispatched(&self) -> Option<RequestId> {
        match self {
            Message::Dispatch { id, .. }
            | Message::Abandon { id, .. }
            | Message::Extend { id, .. } => Some(*id),
            _ => None,
        }
    }

    /// Whether it is a dispatch that has waited so long to be sent that it is better refused.
    pub fn is_stale(&self, waited: Duration) -> bool {
        let Message::Dispatch { call, terms, .. } = self else { return false };
        let left = call.timeout.map_or(Duration::MAX, |it| it.saturating_sub(terms.waited));
        waited >= TRANSIT_MAX.min(left / 2)
    }

    /// Drops the body of a dispatch or a result, so that only its own call fails.
    pub fn shed_body(&mut self) {
        match self {
            Message::Dispatch { call, terms, .. } => {
                (call.request.body, terms.lacks_room) = (Bytes::new(), true);
            }
            Message::Result { reply, valid_until, goes_on, .. } => {
                let problem = Code::ResponseTooLarge
                    .because("the way from the call's holder has no room for the response");
                let failed = Reply::unrecorded(problem, reply.standing != Standing::Unkeyed);
                *reply = Reply { generation: reply.generation, timing: reply.timing, ..failed };
                // The entry takes it for late, and so reports nothing until the guest can act no more.
                if *goes_on {
                    *valid_until = Instant(0);
                }
            }
            _ => {}
        }
    }
}
