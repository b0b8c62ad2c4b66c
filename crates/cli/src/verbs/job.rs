//! `torpor job`.

use std::collections::BTreeMap;
use std::fmt;

use base64::prelude::{BASE64_STANDARD, Engine};
use http::Method;
use serde::Deserialize;
use serde_json::{Value, json};
use torpor_model::call::job::{
    AttemptResult, BODY_BYTES_MAX, Backlog, JobId, JobPage, JobState, JobStatus, SendBody,
};
use torpor_model::limits::PAGE_ITEMS_MAX;
use torpor_model::{CallKey, Name, ServiceId, Span};

use super::call::{Content, service_and_target};
use crate::client::Client;
use crate::exit::{self, Exit};
use crate::output::{self, time};
use crate::settings::{Naming, Settings};

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Send a request that the service runs later, and print the job's ID
    Send(Send),
    /// Show the backlog, and list jobs
    List {
        #[command(flatten)]
        service: Service,
        /// Only those that are waiting, running, done, dead or cancelled
        #[arg(long)]
        state: Option<JobState>,
        /// How many to list at most
        #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
        limit: u32,
    },
    /// Show a job, with its request and how its last attempt ended
    Show(One),
    /// Give a dead job its attempts anew
    Retry(Chosen),
    /// End a job that waits or is dead, and delete its request
    #[command(visible_alias = "delete")]
    Cancel(Chosen),
}

#[derive(clap::Args)]
pub struct Service {
    /// The service [default: the manifest's name]
    service: Option<Name>,
    #[command(flatten)]
    naming: Naming,
}

#[derive(clap::Args)]
#[command(allow_missing_positional = true)]
pub struct One {
    #[command(flatten)]
    service: Service,
    /// The job's ID
    id: JobId,
}

#[derive(clap::Args)]
pub struct Chosen {
    /// The service [default: the manifest's name]
    service: Option<String>,
    /// The job's ID
    id: Option<JobId>,
    /// Every dead job, in place of one
    #[arg(long, conflicts_with = "id")]
    all_dead: bool,
    #[command(flatten)]
    naming: Naming,
}

#[derive(clap::Args)]
pub struct Send {
    /// The service [default: the manifest's name]
    service: Option<String>,
    /// The path and the query, starting with a slash [default: /]
    path: Option<String>,
    /// The method
    #[arg(short = 'X', long, default_value = "POST")]
    method: Method,
    #[command(flatten)]
    content: Content,
    /// Sent again, the same key makes no second job
    #[arg(long, value_parser = CallKey::from_header)]
    key: Option<CallKey>,
    /// How long the job waits before its first attempt, such as 10m; up to 30 days
    #[arg(long, value_name = "DURATION")]
    delay: Option<Span>,
    #[command(flatten)]
    naming: Naming,
}

pub async fn run(verb: Verb, settings: &Settings) -> anyhow::Result<()> {
    match verb {
        Verb::Send(job) => send(job, settings).await,
        Verb::List { service: Service { service, naming }, state, limit } => {
            let id = naming.service(service, settings)?;
            let page = list(&settings.client()?, &id, state, limit as usize).await?;
            output::result(settings.json, &page, fmt::from_fn(|f| describe_page(f, &id, &page)))
        }
        Verb::Show(One { service: Service { service, naming }, id }) => {
            let job = settings.client()?.job(&naming.service(service, settings)?, id).await?;
            let status = JobStatus::deserialize(&job)?;
            output::result(
                settings.json,
                &job,
                fmt::from_fn(|f| describe(f, &status, &job["request"])),
            )
        }
        Verb::Retry(chosen) => change(chosen, "retried", Client::retry_job, settings).await,
        Verb::Cancel(chosen) => change(chosen, "cancelled", Client::cancel_job, settings).await,
    }
}

async fn send(job: Send, settings: &Settings) -> anyhow::Result<()> {
    let (service, target) = service_and_target(job.service.as_deref(), job.path.as_deref())?;
    let body = job.content.body(BODY_BYTES_MAX)?;
    let mut headers = BTreeMap::<String, String>::new();
    for (name, value) in &job.content.headers {
        let (value, joint) =
            (str::from_utf8(value.as_bytes())?, if name == "cookie" { "; " } else { ", " });
        let line = headers.entry(name.to_string()).and_modify(|line| *line += joint);
        *line.or_default() += value;
    }
    let body = SendBody {
        method: Some(job.method.to_string()),
        path: Some(target.to_string()),
        headers,
        body: None,
        body_base64: body.map(|it| BASE64_STANDARD.encode(it)),
        delay_ms: job.delay.map_or(0, |it| it.0.as_millis().try_into().unwrap_or(u64::MAX)),
    };
    let service = job.naming.service(service, settings)?;
    let accepted = settings.client()?.send_job(&service, &body, job.key).await?;
    output::result(settings.json, &accepted, accepted.id)
}

/// The first `limit` jobs, as one page.
async fn list(
    client: &Client,
    service: &ServiceId,
    state: Option<JobState>,
    limit: usize,
) -> anyhow::Result<JobPage> {
    let mut all = client.jobs(service, (state, None), limit.min(PAGE_ITEMS_MAX)).await?;
    while all.next.is_some() && all.items.len() < limit {
        let room = (limit - all.items.len()).min(PAGE_ITEMS_MAX);
        let page = client.jobs(service, (state, all.next), room).await?;
        all.items.extend(page.items);
        all.next = page.next;
    }
    Ok(all)
}

async fn change(
    Chosen { service, id, all_dead, naming }: Chosen,
    done: &str,
    act: impl AsyncFn(&Client, &ServiceId, JobId) -> anyhow::Result<Value>,
    settings: &Settings,
) -> anyhow::Result<()> {
    // A lone argument is the ID, unless none is needed.
    let (service, id) = match (service, id) {
        (Some(id), None) if !all_dead => {
            (None, Some(id.parse().map_err(|it| Exit::Usage.because(it))?))
        }
        (None, None) if !all_dead => {
            anyhow::bail!(Exit::Usage.because("give a job's ID, or --all-dead"))
        }
        both => both,
    };
    let service = service.map(|it| it.parse()).transpose().map_err(|it| Exit::Usage.because(it))?;
    let (client, service) = (settings.client()?, naming.service(service, settings)?);
    if let Some(id) = id {
        let job = act(&client, &service, id).await?;
        return output::result(settings.json, &job, format_args!("{done} {id}"));
    }
    // Listed first, as a job that is retried can die again meanwhile.
    let dead = list(&client, &service, Some(JobState::Dead), usize::MAX).await?.items;
    for (count, job) in (1..).zip(&dead) {
        act(&client, &service, job.id).await?;
        exit::took_partial_effect(format_args!(
            "The first {count} of {} jobs are {done}.",
            dead.len()
        ));
    }
    let noun = if dead.len() == 1 { "job" } else { "jobs" };
    output::result(
        settings.json,
        &json!({ done: dead.len() }),
        format_args!("{done} {} {noun}", dead.len()),
    )
}

fn describe_page(f: &mut fmt::Formatter, id: &ServiceId, page: &JobPage) -> fmt::Result {
    let Backlog { waiting, due, running, dead, oldest_due_unix_ms } = page.backlog;
    write!(f, "{id}: {waiting} waiting ({due} due")?;
    oldest_due_unix_ms
        .iter()
        .try_for_each(|since| write!(f, ", the oldest since {}", time(*since)))?;
    writeln!(f, "), {running} running, {dead} dead")?;
    let row = |job: &JobStatus| {
        [
            job.id.to_string(),
            job.state.as_str().into(),
            format!("{}/{}", job.attempts, job.attempts_max),
            time(job.due_unix_ms),
            format!("{} {}", job.method, job.path.escape_debug()),
            job.last.as_ref().map(result).unwrap_or_default(),
        ]
    };
    if !page.items.is_empty() {
        let heading = ["ID", "STATE", "ATTEMPTS", "DUE", "REQUEST", "LAST RESULT"];
        write!(f, "{}", output::table(heading, page.items.iter().map(row)))?;
    }
    page.next.iter().try_for_each(|_| writeln!(f, "There are more: raise --limit."))
}

fn describe(f: &mut fmt::Formatter, job: &JobStatus, request: &Value) -> fmt::Result {
    writeln!(f, "{}: {}", job.id, job.state.as_str())?;
    let path = request["path"].as_str().unwrap_or(&job.path);
    writeln!(f, "  request   {} {}", job.method, path.escape_debug())?;
    writeln!(f, "  attempts  {} of {}", job.attempts, job.attempts_max)?;
    writeln!(f, "  sent      {}", time(job.created_unix_ms))?;
    writeln!(f, "  due       {}", time(job.due_unix_ms))?;
    job.ended_unix_ms.iter().try_for_each(|it| writeln!(f, "  ended     {}", time(*it)))?;
    job.last.iter().try_for_each(|it| writeln!(f, "  last      {}", result(it)))?;
    match (request["body"].as_str(), request["body_base64"].as_str()) {
        (Some(text), _) if !text.is_empty() => writeln!(f, "  body      {text:?}"),
        (_, Some(code)) => writeln!(f, "  body      {code} (Base64)"),
        _ => Ok(()),
    }
}

fn result(AttemptResult { status, code, detail, .. }: &AttemptResult) -> String {
    let code = code.map(|it| format!(" {it}")).unwrap_or_default();
    let detail = if detail.is_empty() { String::new() } else { format!(" {detail:?}") };
    format!("{status}{code}{detail}")
}
