//! `torpor logs`.

use std::time::Duration;

use torpor_model::Name;
use torpor_model::limits::PAGE_ITEMS_MAX;
use torpor_model::logs::{Gap, GapCause, LogLine, LogPage};

use crate::client::{Client, service_path};
use crate::moment::Moment;
use crate::output;
use crate::settings::{Service, Settings};

/// How long a follower waits after it has found nothing new.
const FOLLOW_PAUSE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    service: Service,
    /// Go on printing new lines, until interrupted
    #[arg(long)]
    follow: bool,
    /// Print all lines from then on: how long ago, such as 1h, or a time in UTC
    #[arg(long, value_name = "TIME")]
    since: Option<Moment>,
    /// Print no line after then
    #[arg(long, value_name = "TIME", conflicts_with = "follow")]
    until: Option<Moment>,
    /// How many of the latest lines to start with
    #[arg(long, short = 'n', value_name = "N", default_value_t = 100, conflicts_with = "since",
        value_parser = clap::value_parser!(u64).range(1..=PAGE_ITEMS_MAX as u64))]
    lines: u64,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let (client, path) = (settings.client()?, service_path(&arguments.service.id(settings)?));
    let url = url(&path, arguments.since, arguments.until);
    let limit = arguments.since.map_or(arguments.lines, |_| PAGE_ITEMS_MAX as u64);
    let mut page: LogPage = client.get(format!("{url}limit={limit}")).await?;
    if page.items.is_empty() {
        // A mistyped name should not look like a quiet service.
        client.get::<serde::de::IgnoredAny>(path.clone()).await?;
    }
    if arguments.since.is_none() && std::mem::take(&mut page.more) {
        let count = page.items.len();
        output::progress(format_args!(
            "warning: the lines are long, so only the last {count} fit; --since prints earlier ones"
        ));
    }
    print(&client, &url, page, arguments.follow, settings).await
}

/// Prints all that is logged from now on, for a service that may not exist yet.
pub async fn follow(client: &Client, path: String, settings: &Settings) -> anyhow::Result<()> {
    let url = url(&path, Some(Moment::Ago(Duration::ZERO)), None);
    print(client, &url, client.get(url.clone()).await?, true, settings).await
}

/// Further parameters can be appended.
fn url(path: &str, since: Option<Moment>, until: Option<Moment>) -> String {
    let parameter = |name, time: Option<Moment>| {
        time.map(|it| format!("{name}_unix_ms={}&", it.unix_ms())).unwrap_or_default()
    };
    format!("{path}/logs?{}{}", parameter("since", since), parameter("until", until))
}

pub(super) fn warn_of_gaps(gaps: &[Gap], what: &str) {
    for Gap { node, cause } in gaps {
        let cause = match cause {
            GapCause::Overflow => "it dropped them to make room before they were read",
            GapCause::Restart => "it has restarted",
            GapCause::Removed => "it was removed",
            GapCause::Expired => "they were older than it keeps",
            GapCause::Damaged => "it cannot read their file",
        };
        output::progress(format_args!("warning: {what} from {node} may be missing here: {cause}"));
    }
}

async fn print(
    client: &Client,
    url: &str,
    mut page: LogPage,
    follow: bool,
    settings: &Settings,
) -> anyhow::Result<()> {
    let mut silent: Vec<Name> = Vec::new();
    loop {
        for node in page.silent.iter().filter(|node| !silent.contains(node)) {
            output::progress(format_args!("{node} does not answer, so its lines are missing"));
        }
        warn_of_gaps(&page.gaps, "lines");
        for line in &page.items {
            output::result(settings.json, line, describe(line))?;
        }
        if !(follow || page.more) || output::reader_left() {
            return Ok(());
        }
        if page.items.is_empty() && !page.more {
            tokio::time::sleep(FOLLOW_PAUSE).await;
        }
        silent = page.silent;
        page = client.get(format!("{url}limit={PAGE_ITEMS_MAX}&after={}", page.next)).await?;
    }
}

fn describe(line: &LogLine) -> String {
    let LogLine { unix_us, node, generation, call_id, trace_id, stream, text, .. } = line;
    let (time, stream) = (output::time(unix_us / 1000), stream.as_str());
    let trace = trace_id.map(|id| format!(" trace={id}")).unwrap_or_default();
    // A line end in the text would let it pass for another line.
    let text = text.replace('\n', "\\n");
    format!("{time} gen={generation} call={node}/{call_id}{trace} {stream}: {text}")
}
