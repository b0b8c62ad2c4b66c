//! `torpor cluster backup`.

use std::cell::Cell;
use std::path::PathBuf;

use anyhow::Context;
use torpor_server::backup::{Made, Tally, back_up};

use crate::settings::Settings;
use crate::{exit, output};

#[derive(clap::Args)]
pub struct Arguments {
    /// A new folder, or that of an earlier backup, which is replaced once this one is whole
    dir: PathBuf,
}

pub async fn run(Arguments { dir }: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let (client, tally) = (settings.client()?, Cell::new(Tally::default()));
    let post = async |path, body| client.post_bytes(path, body).await;
    let work = back_up(&dir, super::unix_ms(), post, |it| tally.set(it));
    let copied = |tally: Tally| {
        format!(
            "{}, and copied {:.1} MB of code",
            counts(tally),
            tally.code_bytes_copied as f64 / 1e6
        )
    };
    let done = output::waiting(|| format!("read {}", copied(tally.get())), work).await;
    let Made { manifest, tally, synced, freed, noted, kept } =
        done.with_context(|| format!("no backup was made in {}", dir.display()))?;
    exit::took_effect("The new backup is in place. See `torpor cluster restore DIR --check`.");
    synced.context("a power cut may undo the backup")?;
    if let Err(error) = freed {
        output::progress(format_args!("warning: the earlier backup still takes room: {error:#}"));
    }
    if let Err(error) = noted {
        output::progress(format_args!("warning: the next backup needs another folder: {error:#}"));
    }
    if let Some(kept) = kept {
        let kept = kept.display();
        output::progress(format_args!("The backup from before the upgrade is kept in {kept}."));
    }
    let text = format!(
        "{} holds all that was acknowledged before {}.\nRead {}.\n\
         It lacks the key of its secrets: keep secrets.key too, from any node's credentials.",
        dir.display(),
        output::time(manifest.started_unix_ms),
        copied(tally),
    );
    let value = serde_json::json!({"backup": dir, "started_unix_ms": manifest.started_unix_ms, "read": tally});
    output::result(settings, &value, text)
}

pub fn counts(Tally { shards, rows, components, .. }: Tally) -> String {
    format!("{shards} shards with {rows} rows and {components} components")
}
