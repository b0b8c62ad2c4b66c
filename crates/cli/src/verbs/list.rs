//! `torpor list`.

use torpor_model::api::ServiceSummary;

use crate::client::tenant_path;
use crate::output;
use crate::settings::Settings;

pub async fn run(settings: &Settings) -> anyhow::Result<()> {
    let path = format!("{}/services", tenant_path(&settings.tenant));
    let services: Vec<ServiceSummary> = settings.client()?.list(path).await?;
    let rows = services.iter().map(|ServiceSummary { name, generation, created_unix_ms, held }| {
        let name = if *held { format!("{name} (on hold)") } else { name.to_string() };
        [name, generation.to_string(), output::time(*created_unix_ms)]
    });
    output::result(
        settings.json,
        &services,
        output::table(["SERVICE", "GENERATION", "CHANGED"], rows),
    )
}
