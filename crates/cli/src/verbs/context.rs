//! `torpor context`. A token is saved only after its cluster has accepted it, and is never shown.

use anyhow::{Context as _, bail};
use torpor_model::Name;

use crate::client::{Address, tenant_path};
use crate::context::{Context, VERSION};
use crate::exit::{self, Exit};
use crate::output;
use crate::settings::{self, Settings};

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Save --server, --tenant and --ca, with the token from TORPOR_TOKEN, a prompt or stdin
    Save { name: Name },
    /// List the saved contexts, without their tokens
    List,
    /// Forget a context. Its token stays good until it is revoked
    Delete { name: Name },
}

pub async fn run(verb: Verb, settings: &Settings) -> anyhow::Result<()> {
    match verb {
        Verb::Save { name } => save(name, settings).await,
        Verb::List => list(settings),
        Verb::Delete { name } => {
            Context::delete(&name)?;
            exit::took_effect("The context is deleted.");
            let value = serde_json::json!({"context": name});
            output::result(settings.json, &value, format_args!("context {name} deleted"))
        }
    }
}

async fn save(name: Name, settings: &Settings) -> anyhow::Result<()> {
    if settings.server.is_empty() {
        bail!(Exit::Usage.because("give the cluster's control addresses with --server"));
    }
    let token = match settings::token()? {
        Some(token) => token,
        None => super::secret::read_value("Token: ").context("no token")?.trim().into(),
    };
    let mut context = Context {
        version: VERSION,
        servers: settings.server.iter().map(Address::as_written).collect(),
        tenant: settings.tenant.clone(),
        ca: settings.ca.as_ref().map(std::path::absolute).transpose()?,
        token,
        removed: Vec::new(),
    };
    context.removed = context.client()?.entry().await.context("nothing was saved")?.1.removed;
    let services = format!("{}/services?limit=1", tenant_path(&context.tenant));
    context.client()?.get::<serde::de::IgnoredAny>(services).await.context("nothing was saved")?;
    let value = serde_json::json!({"context": name, "file": context.save(&name)?});
    exit::took_effect("The context is saved.");
    let usage = format!("use it with --context {name}, or TORPOR_CONTEXT={name}");
    output::result(settings.json, &value, format_args!("context {name} saved: {usage}"))
}

fn list(settings: &Settings) -> anyhow::Result<()> {
    let (mut values, mut rows) = (Vec::new(), Vec::new());
    for name in Context::names()? {
        let Context { servers, tenant, ca, .. } = Context::load(&name)?;
        rows.push([name.to_string(), tenant.to_string(), servers.join(",")]);
        values.push(
            serde_json::json!({"context": name, "tenant": tenant, "servers": servers, "ca": ca}),
        );
    }
    let table = output::table(["CONTEXT", "TENANT", "SERVERS"], rows.into_iter());
    output::result(settings.json, &values, table)
}
