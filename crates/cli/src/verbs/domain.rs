//! `torpor domain`.

use http::Method;
use serde_json::json;
use torpor_model::Name;
use torpor_model::domain::{DomainSummary, Host};

use crate::client::service_path;
use crate::output;
use crate::settings::{Naming, Service, Settings};

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Have a service answer at a domain of yours; without proof, it names the DNS record to create
    Add(Domain),
    /// List a service's domains
    List(Service),
    /// Take a domain away from a service
    Remove(Domain),
}

#[derive(clap::Args)]
#[command(allow_missing_positional = true)]
pub struct Domain {
    /// The service [default: the manifest's name]
    service: Option<Name>,
    /// The domain, such as shop.example.com
    host: Host,
    #[command(flatten)]
    naming: Naming,
}

pub async fn run(verb: Verb, settings: &Settings) -> anyhow::Result<()> {
    let (Domain { service, host, naming }, method, done) = match verb {
        Verb::Add(domain) => (domain, Method::PUT, "answers"),
        Verb::Remove(domain) => (domain, Method::DELETE, "no longer answers"),
        Verb::List(service) => return list(service, settings).await,
    };
    let id = naming.service(service, settings)?;
    settings.client()?.change_domain(method, &id, &host).await?;
    let changed = json!({ "tenant": id.tenant, "service": id.service, "host": host });
    output::result(settings.json, &changed, format_args!("{id} {done} at {host}"))
}

async fn list(service: Service, settings: &Settings) -> anyhow::Result<()> {
    let path = format!("{}/domains", service_path(&service.id(settings)?));
    let domains: Vec<DomainSummary> = settings.client()?.list(path).await?;
    let rows = domains.iter().map(|it| {
        [
            it.host.to_string(),
            output::time(it.created_unix_ms),
            super::certificate::describe(&it.tls),
        ]
    });
    output::result(settings.json, &domains, output::table(["DOMAIN", "ADDED", "CERTIFICATE"], rows))
}
