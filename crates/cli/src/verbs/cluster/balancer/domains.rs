//! The file from which a balancer learns each custom domain's service. A line that is missing or old costs only the hop.

use std::fmt::Write;
use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use torpor_model::Digest;
use torpor_model::routing::RoutedDomain;

use crate::client::Client;
use crate::exit::Exit;
use crate::output;

/// Each page asks every shard, so the list is read less often than the map.
const FRESH_FOR: Duration = Duration::from_secs(300);
/// The configuration must not wait longer. The domains that were read by then are kept.
const READ_TIME_MAX: Duration = Duration::from_secs(30);

pub(super) struct List {
    /// It is absolute, and needs no quotes.
    pub path: String,
    pub digest: Digest,
}

impl List {
    pub async fn refresh(path: &Path, client: &Client) -> anyhow::Result<List> {
        let is_plain =
            |it: &&str| it.chars().all(|it| it.is_ascii_alphanumeric() || "/._-".contains(it));
        let absolute = std::path::absolute(path)?;
        let path = absolute.to_str().filter(is_plain).ok_or_else(|| {
            Exit::Usage.because("the path of --domains may have only letters, digits and /._-")
        })?;
        let age = fs::metadata(path).and_then(|it| it.modified()).ok().map(|it| it.elapsed());
        if !matches!(age, Some(Ok(age)) if age < FRESH_FOR) {
            match read(client).await {
                Ok(text) => replace(path, &text)?,
                Err(error) => {
                    output::progress(format_args!("{path} is not renewed: {error:#}"));
                    replace(path, &fs::read_to_string(path).unwrap_or_default())?;
                }
            }
        }
        let text = fs::read(path).with_context(|| format!("cannot read {path}"))?;
        Ok(List { path: path.into(), digest: Digest::of(&text) })
    }
}

async fn read(client: &Client) -> anyhow::Result<String> {
    let mut text = String::new();
    let pages = client.pages("/v1/map/domains".into(), |page: Vec<RoutedDomain>| {
        for RoutedDomain { host, tenant, service } in page {
            writeln!(text, "{host} {service}.{tenant}")?;
        }
        Ok(())
    });
    match tokio::time::timeout(READ_TIME_MAX, pages).await {
        Ok(read) => read?,
        Err(elapsed) if text.is_empty() => return Err(elapsed.into()),
        Err(_) => output::progress("There is no time to list all domains. The rest take the hop."),
    }
    Ok(text)
}

/// A balancer that starts meanwhile finds a whole file.
fn replace(path: &str, text: &str) -> anyhow::Result<()> {
    let draft = format!("{path}.new");
    let written = fs::write(&draft, text).and_then(|()| fs::rename(&draft, path));
    written.with_context(|| format!("cannot write {path}"))
}
