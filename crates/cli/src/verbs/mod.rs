//! One file per verb.

pub mod call;
pub mod cluster;
pub mod delete;
pub mod deploy;
pub mod history;
pub mod internal;
pub mod list;
pub mod logs;
pub mod node;
pub mod outcome;
pub mod rollback;
pub mod rollout;
pub mod schedules;
pub mod secret;
pub mod sim;
pub mod status;
pub mod tenant;
pub mod up;

use torpor_model::{Generation, ServiceId};

use crate::output;
use crate::settings::Settings;

/// The flag of every verb that changes a service.
#[derive(clap::Args)]
struct Guard {
    /// Only if the service is still at generation N; 0 means that it does not exist
    #[arg(long, value_name = "N")]
    if_generation: Option<u64>,
}

impl Guard {
    fn generation(&self) -> Option<Generation> {
        self.if_generation.map(Generation)
    }
}

/// Prints an acknowledged change. `done` says what became of the service.
fn acknowledge(
    settings: &Settings,
    id: &ServiceId,
    generation: Generation,
    done: &str,
) -> anyhow::Result<()> {
    let value =
        serde_json::json!({"tenant": id.tenant, "service": id.service, "generation": generation});
    output::result(settings, &value, format_args!("{id} {done}: generation {generation}"))
}
