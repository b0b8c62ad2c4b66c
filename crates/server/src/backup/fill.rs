//! What `torpor tenant restore` sends to a running cluster, to begin one service and to fill it.

use serde::{Deserialize, Serialize};
use torpor_model::activation::Secrets;
use torpor_model::call::job::SavedJob;
use torpor_model::domain::Host;
use torpor_model::key_value::Batch;
use torpor_model::secret::Fingerprints;
use torpor_model::{ServiceId, secret};
use torpor_state::{Point, SavedOutcome};

use super::REQUESTS;

/// The body of `POST S/restore`.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BeginBody {
    pub ownership: u64,
    pub replace: bool,
    pub hold: bool,
    /// As in [`torpor_state::Undone`].
    pub kept: Option<Point>,
    pub former_secrets: Fingerprints,
    /// Further ones, for a cluster with another key to make its own fingerprints of.
    pub former_values: Vec<FormerValues>,
}

#[derive(Serialize, Deserialize)]
pub struct FormerValues(#[serde(deserialize_with = "secret::quietly")] pub Option<Secrets>);

/// The body of `POST S/restore/{generation}/data`.
#[derive(Serialize, Deserialize)]
pub enum Fill {
    Values {
        store: String,
        batch: Batch,
    },
    /// Their requests are sealed for `origin`, by the cluster's key or by none.
    Jobs {
        origin: ServiceId,
        jobs: Vec<SavedJob>,
    },
    Outcomes(Vec<SavedOutcome>),
    /// Only a service that the restore makes gets it, and only if no other has it.
    Domain(Host),
}

impl Fill {
    pub(crate) const BYTES_MAX: usize = 4 << 20;

    pub fn encode(&self) -> Vec<u8> {
        REQUESTS.encode(self)
    }
}
