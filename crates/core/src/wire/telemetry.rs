//! Gathering from all nodes what a reader wants to see, and which tenants have quotas.

use serde::{Deserialize, Serialize};
use torpor_model::Name;
use torpor_model::tenant::Ownership;

use crate::telemetry::calls::GatherMessage;
use crate::telemetry::logs::LogMessage;
use crate::tenancy::limited::LimitedMessage;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TelemetryMessage {
    Logs(LogMessage),
    Calls(GatherMessage),
    Limited(LimitedMessage),
    /// The name's owners before this one are deleted.
    Forget {
        tenant: Name,
        next_owner: Ownership,
    },
    /// The sender's count of what this tenant stores does not end.
    Recount(Name),
}
