//! `torpor top`.

use std::time::Duration;

use torpor_model::Name;
use torpor_model::top::{Measure, RANKED_MAX, Ranked, Top};

use super::requests::warn_of;
use crate::client::tenant_path;
use crate::output;
use crate::settings::Settings;

#[derive(clap::Args)]
pub struct Arguments {
    /// Rank the services of this tenant, for which its own token is enough
    name: Option<Name>,
    /// Rank the services of all tenants, and not the tenants
    #[arg(long, conflicts_with = "name")]
    services: bool,
    /// cpu, calls, failed or refused
    #[arg(long, value_name = "MEASURE", default_value = "cpu")]
    by: Measure,
    /// Over this time, up to 1h
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = humantime::parse_duration)]
    since: Duration,
    /// How many to show
    #[arg(long, short = 'n', value_name = "N", default_value_t = 20,
        value_parser = clap::value_parser!(u64).range(1..=RANKED_MAX as u64))]
    limit: u64,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let Arguments { name, services, by, since, limit } = arguments;
    let of = if services || name.is_some() { "services" } else { "tenants" };
    let (path, seconds) =
        (name.as_ref().map_or("/v1".into(), tenant_path), since.as_millis().div_ceil(1000));
    let url = format!("{path}/top?of={of}&by={}&seconds={seconds}&limit={limit}", by.as_str());
    let top: Top = settings.client()?.get(url).await?;
    warn_of(&top.silent);
    if top.partial && top.silent.is_empty() {
        output::progress(
            "warning: figures may be low, as a node has started, left or run out of room in that time",
        );
    }
    let row = |it: &Ranked| {
        let cpu_seconds = Duration::from_micros(it.cpu_us).as_secs_f64();
        [
            it.service
                .as_ref()
                .map_or(it.tenant.to_string(), |service| format!("{}/{service}", it.tenant)),
            format!("{cpu_seconds:.3}"),
            format!("{:.2}", cpu_seconds / seconds as f64),
            it.calls.to_string(),
            it.failed.to_string(),
            it.refused.to_string(),
        ]
    };
    let heading = [
        if of == "services" { "SERVICE" } else { "TENANT" },
        "CPU-S",
        "CORES",
        "CALLS",
        "FAILED",
        "REFUSED",
    ];
    output::result(settings.json, &top, output::table(heading, top.items.iter().map(row)))
}
