//! `torpor status`.

use std::fmt;

use serde::Deserialize;
use torpor_model::files::{Files, Pages};
use torpor_model::{
    Capabilities, Cause, GenerationRecord, Limits, Release, Revision, Route, ServiceId,
};

use crate::client::service_path;
use crate::output;
use crate::settings::Settings;

pub type Arguments = crate::settings::Service;

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let id = arguments.id(settings)?;
    let value: serde_json::Value = settings.client()?.get(service_path(&id)).await?;
    let record = GenerationRecord::deserialize(&value)?;
    output::result(settings.json, &value, fmt::from_fn(|f| describe(f, &id, &record)))
}

fn describe(f: &mut fmt::Formatter, id: &ServiceId, record: &GenerationRecord) -> fmt::Result {
    let (cause, time) = (super::history::cause(record.cause), output::time(record.created_unix_ms));
    writeln!(f, "{id}: generation {} ({cause}, {time})", record.generation)?;
    if record.cause == Cause::Hold {
        writeln!(f, "on hold: it takes no calls until the operator lifts that")?;
    }
    record.release.iter().try_for_each(|release| describe_release(f, id, release))
}

pub fn describe_release(f: &mut fmt::Formatter, id: &ServiceId, release: &Release) -> fmt::Result {
    let Release { stable, canary } = release;
    writeln!(f, "stable, {}% of calls", 100 - canary.as_ref().map_or(0, |it| it.percent))?;
    describe_revision(f, stable)?;
    for schedule in &stable.schedules {
        writeln!(f, "  schedule  {}", super::schedules::summary(schedule))?;
    }
    if !stable.schedules.is_empty() {
        writeln!(f, "            `torpor schedules {}` shows their outcomes", id.service)?;
    }
    let Some(canary) = canary else { return Ok(()) };
    writeln!(f, "canary, {}% of calls", canary.percent)?;
    describe_revision(f, &canary.revision)
}

fn describe_files(f: &mut fmt::Formatter, files: &Files) -> fmt::Result {
    let Files { index, fallback, fallback_status, precompressed, headers, pages } = files;
    write!(f, "            index {index}")?;
    fallback.iter().try_for_each(|path| write!(f, ", fallback {path} ({fallback_status})"))?;
    writeln!(f, "{}", if *precompressed { ", precompressed" } else { "" })?;
    if *pages != Pages::default() {
        let Pages { html_handling, component_first, redirects, header_rules, .. } = pages;
        let (handling, first) =
            (serde_json::json!(html_handling), serde_json::json!(component_first));
        write!(f, "            html_handling {handling}, component_first {first}, ")?;
        writeln!(f, "redirects {}, header rules {}", redirects.len(), header_rules.len())?;
    }
    headers.iter().try_for_each(|(name, value)| writeln!(f, "            {name}: {value}"))
}

fn describe_revision(f: &mut fmt::Formatter, revision: &Revision) -> fmt::Result {
    for Route { prefix, component, files } in &revision.routes {
        match files {
            None => writeln!(f, "  route     {prefix} {component}")?,
            Some(files) => {
                writeln!(f, "  files     {prefix} {component}")?;
                describe_files(f, files)?;
            }
        }
    }
    let Limits { memory, timeout, cpu, key_retention, outcome } = revision.limits;
    write!(f, "  limits    memory {memory}, timeout {timeout}, ")?;
    writeln!(f, "cpu {cpu}, key_retention {key_retention}, outcome {outcome}")?;
    for (key, value) in &revision.variables {
        writeln!(f, "  variable  {} = {value:?}", key.escape_debug())?;
    }
    for name in revision.secrets.0.keys() {
        writeln!(f, "  secret    {name}")?;
    }
    let Capabilities { allowed_outbound_hosts, allowed_services, key_value_stores } =
        &revision.capabilities;
    for host in allowed_outbound_hosts {
        writeln!(f, "  outbound  {}", host.escape_debug())?;
    }
    allowed_services.iter().try_for_each(|name| writeln!(f, "  calls     {name}"))?;
    key_value_stores.iter().try_for_each(|name| writeln!(f, "  store     {name:?}"))?;
    revision.jobs.iter().try_for_each(|jobs| writeln!(f, "  jobs      {jobs}"))?;
    if revision.websockets {
        writeln!(f, "  takes     WebSockets")?;
    }
    if revision.streaming {
        writeln!(f, "  bodies    streamed")?;
    }
    if let Some(names) = &revision.credential_headers {
        writeln!(f, "  keys      bound to the credential headers {names:?}")?;
    }
    revision
        .sticky_header
        .iter()
        .try_for_each(|name| writeln!(f, "  sticky    by the header {name}"))
}
