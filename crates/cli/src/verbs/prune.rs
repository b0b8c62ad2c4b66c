//! `torpor prune`. History and uploads count as storage, and this is how a tenant gives them up.

use std::num::NonZeroU32;

use torpor_model::api::PRUNE_KEEP_DEFAULT;

use crate::output;
use crate::settings::{Service, Settings};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    service: Service,
    /// How many of the newest generations stay. A deleted service that has data keeps its last release
    #[arg(long, default_value_t = PRUNE_KEEP_DEFAULT)]
    keep: NonZeroU32,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let id = arguments.service.id(settings)?;
    settings.client()?.prune(&id, arguments.keep).await?;
    let keep = arguments.keep;
    let text = format_args!("{id} keeps at most {keep} generations, and the code that they name");
    let value = serde_json::json!({"tenant": id.tenant, "service": id.service, "keep": keep});
    output::result(settings.json, &value, text)
}
