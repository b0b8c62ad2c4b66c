//! Between a call's entry and its holder.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::call::{Call, Reply};
use torpor_model::{Digest, Instant, Outcome, ServiceId};
use torpor_state::Written;

use super::{Lane, is_large};
use crate::call::{BodyMessage, StreamMessage, Success};
use crate::event::RequestId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallMessage {
    Dispatch {
        id: RequestId,
        call: Call,
        timing: CallTiming,
    },
    /// `valid_until` is on the receiver's clock. If the activation is `still_running`, it may still act.
    Result {
        id: RequestId,
        reply: Reply,
        valid_until: Instant,
        body_is_ahead: bool,
        still_running: bool,
        /// The dispatch's own `sent`, and how long the call was at its holder.
        sent: Instant,
        held: Duration,
        /// The `timeout` of the revision that it was given to.
        timeout: Option<Duration>,
        /// Only with a response to a guest.
        written: Written,
    },
    /// The holder has no lease for this call, and did nothing with it.
    Return {
        id: RequestId,
        call: Call,
        body_is_ahead: bool,
    },
    Abandon {
        id: RequestId,
    },
    /// The holder took its entry for gone, and dropped the call.
    Disown {
        id: RequestId,
    },
    /// The holder wants a longer lease for a call that it holds to this `timeout`.
    RenewCallLease {
        id: RequestId,
        timeout: Duration,
    },
    /// The entry reports no failure of its own before `until`, on the receiver's clock.
    CallLease {
        id: RequestId,
        until: Instant,
    },
    /// The entry has taken a success whose activation goes on.
    Succeeded {
        id: RequestId,
    },
    /// A guest's call has this `timeout` now.
    Extend {
        id: RequestId,
        timeout: Duration,
    },
    /// A firing's guest has responded, and its result follows when it ends. The `reply` has no headers
    /// and no body. `valid_until` is on the receiver's clock.
    Responded {
        id: RequestId,
        reply: Reply,
        valid_until: Instant,
    },
    AskTimeout {
        id: RequestId,
        service: ServiceId,
        /// Of the call.
        age: Duration,
    },
    /// Without `likely`, the sender holds the call to this. Otherwise it is the longest that the call can
    /// have, and `likely` is what it has unless its holder had missed a deploy.
    Timeout {
        id: RequestId,
        timeout: Duration,
        likely: Option<Duration>,
    },
    Body(BodyMessage),
    /// These services will soon fire at the receiver, each with this component.
    ReadAhead(Vec<(ServiceId, Digest)>),
    Stream {
        id: RequestId,
        message: StreamMessage,
    },
    /// Abandons these calls, and asks for the answer that follows.
    Recall(Vec<RequestId>),
    /// With all attempts of the receiver that have lately succeeded.
    Recalled(Vec<RequestId>, Vec<Success>),
    /// The results of these attempts may have been lost with a link.
    Successes(Vec<Success>),
    /// The sender dispatches this call once it has the answer that follows.
    Offer {
        id: RequestId,
    },
    OfferTaken {
        id: RequestId,
    },
}

impl CallMessage {
    pub(super) fn lane(&self) -> Lane {
        match self {
            Self::Result { reply: Reply { outcome: Outcome::Success(response), .. }, .. }
                if is_large(&response.body) =>
            {
                Lane::Bodies
            }
            Self::Body(message) => message.lane(),
            Self::Stream { message, .. } => message.lane(),
            Self::ReadAhead(_) | Self::Successes(_) => Lane::Log,
            _ => Lane::Calls,
        }
    }

    /// What may make it large.
    pub(super) fn bytes_mut(&mut self) -> Option<&mut Bytes> {
        match self {
            Self::Result { reply: Reply { outcome: Outcome::Success(response), .. }, .. } => {
                Some(&mut response.body)
            }
            Self::Body(BodyMessage::Piece(piece)) => Some(&mut piece.bytes),
            Self::Stream { message, .. } => message.frame_mut()?.data_mut(),
            _ => None,
        }
    }
}

/// What an entry says of a call's time. Only `sent` is on its own clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallTiming {
    pub sent: Instant,
    /// The call's age.
    pub waited: Duration,
    /// No later than its arrival at the entry, however long the way is.
    pub arrived: Instant,
    /// Of the holder's stamp by which these instants were translated. Each has lost 1/32 of it.
    pub stamp_age: Duration,
    pub accept_by: Instant,
    pub call_lease: Instant,
    /// The holder has the body already, and the time that it took is part of `waited`.
    pub body_is_ahead: bool,
    /// The holder's stamp until which the entry has read the lane for calls.
    pub read_until: Instant,
}
