//! `torpor tenant`. Both verbs need the operator's token.

use anyhow::Context;
use torpor_model::Name;

use crate::output;
use crate::settings::Settings;

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Create a tenant, unless it exists
    Create {
        /// The tenant [default: --tenant]
        name: Option<Name>,
    },
    /// Print a new token that is good for one tenant alone. It cannot be shown again
    Token {
        /// The tenant [default: --tenant]
        name: Option<Name>,
    },
}

pub async fn run(verb: Verb, settings: &Settings) -> anyhow::Result<()> {
    let (Verb::Create { name } | Verb::Token { name }) = &verb;
    let tenant = name.as_ref().unwrap_or(&settings.tenant);
    let client = settings.client()?;
    match verb {
        Verb::Create { .. } => {
            let created = client.put_tenant(tenant).await?;
            let value = serde_json::json!({"tenant": tenant, "created": created});
            let done = if created { "created" } else { "already exists" };
            output::result(settings, &value, format_args!("tenant {tenant} {done}"))
        }
        Verb::Token { .. } => {
            let value = client.add_token(tenant).await?;
            let token = value["token"].as_str().context("the server's answer holds no token")?;
            output::result(settings, &value, token)
        }
    }
}
