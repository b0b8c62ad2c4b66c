//! `torpor requests`.

use std::time::Duration;

use torpor_model::call::CallUid;
use torpor_model::call::requests::{Parts, Place, RequestRecord, Requests};
use torpor_model::limits::PAGE_ITEMS_MAX;
use torpor_model::{Digest, Name};

use super::logs::warn_of_gaps;
use crate::client::{Client, service_path};
use crate::moment::Moment;
use crate::output;
use crate::settings::{Service, Settings};

/// They are all in memory, to be laid out as a table.
const RECORDS_MAX: u64 = 1_000_000;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    service: Service,
    /// Only the call with this Torpor-Call-Id, and its replays
    #[arg(long)]
    id: Option<CallUid>,
    /// Only calls that took at least this long, such as 500ms
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    slower_than: Option<Duration>,
    /// Only calls that a canary ran
    #[arg(long)]
    canary: bool,
    #[command(flatten)]
    selection: Selection,
    /// Only calls that ended by then
    #[arg(long, value_name = "TIME")]
    until: Option<Moment>,
    /// How many of the latest to show
    #[arg(long, short = 'n', value_name = "N", default_value_t = 20,
        value_parser = clap::value_parser!(u64).range(1..=RECORDS_MAX))]
    limit: u64,
}

/// The flags that `torpor stats` has too.
#[derive(clap::Args)]
pub(super) struct Selection {
    /// Only calls that ended since then: how long ago, such as 1h, or a time in UTC
    #[arg(long, value_name = "TIME")]
    pub since: Option<Moment>,
    /// Only calls of this generation
    #[arg(long, value_name = "N")]
    pub generation: Option<u64>,
    /// Only calls with this Torpor-Revision
    #[arg(long, value_name = "DIGEST")]
    revision: Option<Digest>,
    /// Only calls with this status, such as 404, or of this class, such as 5xx
    #[arg(long, value_parser = status)]
    status: Option<String>,
}

fn status(text: &str) -> Result<String, &'static str> {
    let is_plain = text.len() == 3 && text.bytes().all(|it| it.is_ascii_digit() || it == b'x');
    is_plain.then(|| text.into()).ok_or("give a status, such as 404, or a class, such as 5xx")
}

impl Selection {
    pub fn query(&self) -> Vec<String> {
        let parameters = [
            self.since.map(|it| match it {
                Moment::Ago(span) => format!("seconds={}", span.as_millis().div_ceil(1000)),
                Moment::At(_) => format!("since_unix_ms={}", it.unix_ms()),
            }),
            self.generation.map(|it| format!("generation={it}")),
            self.revision.map(|it| format!("revision={it}")),
            self.status.as_ref().map(|it| format!("status={it}")),
        ];
        parameters.into_iter().flatten().collect()
    }
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let (client, path) = (settings.client()?, service_path(&arguments.service.id(settings)?));
    let mut query = arguments.selection.query();
    query.extend(arguments.until.map(|it| format!("until_unix_ms={}", it.unix_ms())));
    query.extend(arguments.id.map(|id| format!("id={id}")));
    query.extend(arguments.slower_than.map(|it| format!("min_ms={}", it.as_millis())));
    query.extend(arguments.canary.then(|| "canary=true".into()));
    let url = format!("{path}/requests?{}", query.join("&"));
    let requests = read(&client, &url, arguments.limit as usize).await?;
    warn_of(&requests.silent);
    if arguments.selection.since.is_some() {
        warn_of_gaps(&requests.gaps, "records");
    }
    if requests.items.is_empty() {
        // A mistyped name should not look like a quiet service.
        client.get::<serde::de::IgnoredAny>(path).await?;
        if let Some(id) = arguments.id {
            anyhow::bail!(
                "no record of the call {id} was found: nodes keep records for some days, and only a sample of a busy service's"
            );
        }
    }
    let heading = [
        "ARRIVED", "ID", "STATUS", "GEN", "REVISION", "TOTAL", "QUEUE", "WAKE", "GUEST", "HOST",
        "REQUEST",
    ];
    output::result(settings.json, &requests, output::table(heading, requests.items.iter().map(row)))
}

/// As many pages as it takes to find so many.
async fn read(client: &Client, url: &str, count: usize) -> anyhow::Result<Requests> {
    let page = async |wanted: usize, after: Option<Place>| {
        let after = after.map(|it| it.to_string()).unwrap_or_default();
        client
            .get::<Requests>(format!("{url}&limit={}&after={after}", wanted.min(PAGE_ITEMS_MAX)))
            .await
    };
    let mut all = page(count, None).await?;
    while all.items.len() < count && all.next.is_some() {
        let Requests { items, next, mut gaps, mut silent } =
            page(count - all.items.len(), all.next).await?;
        gaps.retain(|it| !all.gaps.contains(it));
        silent.retain(|it| !all.silent.contains(it));
        all.items.extend(items);
        all.gaps.extend(gaps);
        all.silent.extend(silent);
        all.next = next;
    }
    Ok(all)
}

pub(super) fn warn_of(silent: &[Name]) {
    for node in silent {
        output::progress(format_args!("warning: {node} does not answer, so its calls are missing"));
    }
}

fn row(record: &RequestRecord) -> [String; 11] {
    let Parts { queue_us, wake_us, guest_us, host_us } = record.parts;
    let mut request = format!("{} {}", record.method, record.path);
    request.extend(record.caller.map(|caller| format!(", called by {caller}")));
    request.extend(record.replayed.then_some(", replayed"));
    request.extend(record.outcome.is_none().then_some(": the client hung up"));
    if let (Some(code), Some(detail)) = (record.code, &record.detail) {
        request += &format!(": {} ({code})", detail.replace('\n', "\\n"));
    }
    [
        output::time(record.unix_us / 1000),
        record.id.to_string(),
        record.status.to_string(),
        record.generation.map_or("-".into(), |it| it.to_string()),
        revision(record.revision, record.canary),
        span(record.total_us),
        span(queue_us),
        span(wake_us),
        span(guest_us),
        span(host_us),
        request,
    ]
}

pub(super) fn revision(digest: Option<Digest>, canary: bool) -> String {
    let side = if canary { " canary" } else { "" };
    digest.map_or("-".into(), |it| format!("{:.12}{side}", it.hex()))
}

pub(super) fn span(micros: u64) -> String {
    match micros {
        0 => "-".into(),
        1..1000 => format!("{micros}µs"),
        _ => format!("{:.1?}", Duration::from_micros(micros)),
    }
}
