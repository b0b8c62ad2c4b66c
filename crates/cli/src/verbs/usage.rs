//! `torpor usage`.

use torpor_model::tenant::{Day, TenantDay};

use super::tenant::{USAGE_HEADING, figures};
use crate::output;
use crate::settings::Settings;

#[derive(clap::Args)]
pub struct Arguments {
    /// The first day, in UTC, such as 2027-01-01
    #[arg(long, value_name = "DAY")]
    from: Day,
    /// The last day [default: no end]
    #[arg(long, value_name = "DAY")]
    to: Option<Day>,
}

pub async fn run(Arguments { from, to }: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let to = to.map(|it| format!("&to={it}")).unwrap_or_default();
    let days: Vec<TenantDay> =
        settings.client()?.list(format!("/v1/usage?from={from}{to}")).await?;
    let row = |it: &TenantDay| {
        let [a, b, c, d, e, f, g, h] = figures(&it.usage);
        [it.day.to_string(), it.tenant.to_string(), a, b, c, d, e, f, g, h]
    };
    let [a, b, c, d, e, f, g, h] = USAGE_HEADING;
    output::result(
        settings.json,
        &days,
        output::table(["DAY", "TENANT", a, b, c, d, e, f, g, h], days.iter().map(row)),
    )
}
