//! Between a call's entry and its holder.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::call::{Call, Reply};
use torpor_model::{Digest, Instant, Outcome, ServiceId};
use torpor_state::Written;
use torpor_state::map::Hash;

use super::{Lane, LateBody};
use crate::call::StreamMessage;
use crate::event::RequestId;
use crate::shard::lease::LeaseRun;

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
        /// Only with a large response, which may outlast that on its way.
        lease: Option<LeaseRun>,
        still_running: bool,
        /// The dispatch's own `sent`, and how long the call was at its holder.
        sent: Instant,
        held: Duration,
        /// Known only to the sender.
        #[serde(skip)]
        tenant: Option<Hash>,
        /// The `timeout` of the revision that it was given to.
        timeout: Option<Duration>,
        /// Only with a response to a guest.
        written: Written,
    },
    /// The holder has no lease for this call, and did nothing with it.
    Return {
        id: RequestId,
        call: Call,
    },
    /// Takes the `lane` of its dispatch, so that it cannot overtake that unnoticed.
    Abandon {
        id: RequestId,
        lane: Lane,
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
    /// A guest's call has this `timeout` now. It takes the `lane` of its dispatch too.
    Extend {
        id: RequestId,
        timeout: Duration,
        lane: Lane,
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
    LateBody(RequestId, LateBody),
    /// These services will soon fire at the receiver, each with this component.
    ReadAhead(Vec<(ServiceId, Digest)>),
    Stream {
        id: RequestId,
        message: StreamMessage,
        /// Known only to the sender.
        #[serde(skip)]
        tenant: Option<Hash>,
    },
}

impl CallMessage {
    pub(super) fn lane(&self) -> Lane {
        match self {
            Self::Dispatch { call, .. } | Self::Return { call, .. } => {
                Lane::for_body(&call.request.body)
            }
            Self::Result { reply: Reply { outcome: Outcome::Success(response), .. }, .. } => {
                Lane::for_body(&response.body)
            }
            Self::Abandon { lane, .. } | Self::Extend { lane, .. } => *lane,
            Self::Stream { message, .. } => message.lane(),
            Self::ReadAhead(_) => Lane::Log,
            Self::LateBody(..) => Lane::Control,
            _ => Lane::Calls,
        }
    }
}

/// What an entry says of a call's time. Only `sent` is on its own clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// Set by either node's driver, if it cannot keep the call's body.
    pub lacks_room: bool,
}
