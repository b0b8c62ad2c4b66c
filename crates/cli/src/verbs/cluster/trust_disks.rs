//! `torpor cluster trust-disks`.

use crate::local::readiness::group_name;
use crate::output;
use crate::settings::Settings;

pub async fn run(settings: &Settings) -> anyhow::Result<()> {
    let client = settings.client()?;
    let boots = client.boots().await?;
    let mut report = client.trust_disks(boots.clone()).await?;
    // A member that was only just starting gets an order of its own.
    if !report.silent.is_empty() {
        let mut started = client.boots().await?;
        started.retain(|name, boot| report.silent.contains(name) && boots.get(name) != Some(boot));
        if !started.is_empty() {
            let more = client.trust_disks(started).await?;
            report.trusted.extend(more.trusted);
            report.silent.retain(|name| more.silent.contains(name));
        }
    }
    let rows = report.trusted.iter().map(|(node, groups)| {
        let groups: Vec<_> = groups.iter().map(|group| group_name(*group)).collect();
        [node.to_string(), groups.join(", ")]
    });
    let mut text = match report.trusted.is_empty() {
        true => "Nothing was changed: no group that has a quorum was waiting. \
            For one that has none, see `torpor cluster recover`."
            .into(),
        false => output::table(["NODE", "NO LONGER WAITS IN"], rows),
    };
    if !report.silent.is_empty() {
        text += &format!("\nSilent members: {}", output::names(&report.silent));
    }
    output::result(settings.json, &report, text)
}
