//! Gathering from all nodes what a reader wants to see, and which tenants have quotas.

use serde::{Deserialize, Serialize};
use torpor_model::{Generation, Name};

use crate::telemetry::calls::GatherMessage;
use crate::telemetry::logs::LogMessage;
use crate::tenancy::limited::LimitedMessage;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TelemetryMessage {
    Logs(LogMessage),
    Calls(GatherMessage),
    Limited(LimitedMessage),
    /// The tenant that had the generations `up_to` this is deleted.
    Forget {
        tenant: Name,
        up_to: Generation,
    },
}
