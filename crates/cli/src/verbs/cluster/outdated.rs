//! Finds the services whose top-level code has never seen their variables and secrets.
//!
//! Such code goes by its public defaults. Only a component's bytes tell, so each one that has settings and no image is downloaded.

use std::collections::BTreeSet;

use memchr::memmem;
use torpor_model::api::ServiceSummary;
use torpor_model::tenant::TenantSummary;
use torpor_model::{Release, Revision, ServiceId};

use crate::client::Client;
use crate::output;

/// An engine that exports this tells its build which settings were read.
const OF_ENGINES_THAT_TELL: &str = "torpor_settings_read";
/// The JavaScript engine of 0.5.0, componentize-js and componentize-py.
const OF_OTHER_SNAPSHOTS: [&str; 3] = ["set_inputs", "StarlingMonkey", "componentize-py"];

pub async fn report(client: &Client) -> anyhow::Result<()> {
    for TenantSummary { tenant, .. } in client.list("/v1/tenants".into()).await? {
        let services = client.list(format!("/v1/tenants/{tenant}/services")).await?;
        for ServiceSummary { name, .. } in services {
            let id = ServiceId { tenant: tenant.clone(), service: name };
            match remedies(client, &id).await {
                Ok(remedies) => remedies.into_iter().for_each(|remedy| {
                    output::progress(format_args!(
                        "warning: the top-level code of {id} has run with no variables or secrets: {remedy}"
                    ))
                }),
                Err(error) => output::progress(format_args!("warning: cannot check {id}: {error:#}")),
            }
        }
    }
    Ok(())
}

async fn remedies(client: &Client, id: &ServiceId) -> anyhow::Result<BTreeSet<&'static str>> {
    let (live, mut remedies) = (client.live(id, None).await?, BTreeSet::new());
    let has_settings = |it: &&Revision| !it.variables.is_empty() || !it.secrets.0.is_empty();
    for revision in live.iter().map(|it| &it.1).flat_map(Release::revisions).filter(has_settings) {
        let components =
            revision.routes.iter().filter(|it| it.files.is_none()).map(|it| it.component);
        for digest in BTreeSet::from_iter(components.filter(|it| !revision.images.contains_key(it)))
        {
            remedies.extend(remedy(&client.component(id, digest).await?, revision)?);
        }
    }
    Ok(remedies)
}

fn remedy(component: &[u8], revision: &Revision) -> anyhow::Result<Option<&'static str>> {
    let has = |text: &str| memmem::find(component, text.as_bytes()).is_some();
    Ok(match torpor_snapshot::prepare_when(component)? {
        Some(when) => when.applies_to(revision).then_some("deploy its file again"),
        None if has(OF_ENGINES_THAT_TELL) => None,
        None => OF_OTHER_SNAPSHOTS.into_iter().any(has).then_some("build it with this release"),
    })
}
