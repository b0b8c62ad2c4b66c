//! What [`Lane::Bodies`](super::Lane::Bodies) needs: a driver shares it between tenants, and it can be slow.
//!
//! Each envelope of that lane has one message. A driver may send them in any order that keeps
//! the order of each call's messages, if it gives them their sequence numbers in that order.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::call::{LedgerStatus, Reply};
use torpor_model::{Code, Instant, Outcome};
use torpor_state::map::Hash;

use super::{CallMessage, Message};
use crate::call::TRANSIT_MAX;
use crate::event::RequestId;
use crate::shard::lease::LeaseRun;

/// A large body can take longer than its fence lasts. Its receiver then keeps it, and asks for another.
/// The instants are on the clock of the node that asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LateBody {
    /// Gets `AcceptBy`, if the entry still waits for this holder.
    AskAcceptBy,
    AcceptBy(Instant),
    /// Gets `ValidUntil`, which has passed if the lease has had a gap.
    AskValidUntil(LeaseRun),
    ValidUntil(Instant),
}

impl Message {
    /// Whose body it carries.
    pub fn tenant(&self) -> Option<Hash> {
        match self {
            Message::Call(CallMessage::Dispatch { call, .. })
            | Message::Call(CallMessage::Return { call, .. }) => {
                Some(Hash::of_tenant(&call.service.tenant))
            }
            Message::Call(
                CallMessage::Result { tenant, .. } | CallMessage::Stream { tenant, .. },
            ) => *tenant,
            _ => None,
        }
    }

    pub(super) fn body_mut(&mut self) -> Option<&mut Bytes> {
        match self {
            Message::Call(
                CallMessage::Dispatch { call, .. } | CallMessage::Return { call, .. },
            ) => Some(&mut call.request.body),
            Message::Call(CallMessage::Result { reply, .. }) => match &mut reply.outcome {
                Outcome::Success(response) => Some(&mut response.body),
                Outcome::Problem(_) => None,
            },
            Message::Call(CallMessage::Stream { message, .. }) => message.frame_mut()?.data_mut(),
            _ => None,
        }
    }

    /// Whether its reader has given credit for it. Its writer counts its memory, and a driver must not drop it.
    pub fn has_credit(&self) -> bool {
        matches!(self, Message::Call(CallMessage::Stream { .. }))
    }

    /// The call that it dispatches, or whose dispatch it must not overtake.
    pub fn dispatched(&self) -> Option<RequestId> {
        match self {
            Message::Call(CallMessage::Dispatch { id, .. })
            | Message::Call(CallMessage::Abandon { id, .. })
            | Message::Call(CallMessage::Extend { id, .. }) => Some(*id),
            _ => None,
        }
    }

    /// Whether it is a dispatch that has waited so long to be sent that it is better refused.
    pub fn is_stale(&self, waited: Duration) -> bool {
        let Message::Call(CallMessage::Dispatch { call, timing, .. }) = self else { return false };
        let left = call.timeout.map_or(Duration::MAX, |it| it.saturating_sub(timing.waited));
        waited >= TRANSIT_MAX.min(left / 2)
    }

    /// Drops the body of a dispatch or a result, so that only its own call fails.
    pub fn shed_body(&mut self) {
        match self {
            Message::Call(CallMessage::Dispatch { call, timing, .. }) => {
                (call.request.body, timing.lacks_room) = (Bytes::new(), true);
            }
            Message::Call(CallMessage::Result { reply, lease, .. }) => {
                let problem = Code::ResponseTooLarge
                    .because("the way from the call's holder has no room for the response");
                let failed =
                    Reply::unrecorded(problem, reply.ledger_status != LedgerStatus::Unkeyed);
                *reply = Reply { generation: reply.generation, timing: reply.timing, ..failed };
                *lease = None;
            }
            _ => {}
        }
    }
}
