//! `torpor cluster backup`.

use std::cell::Cell;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Context;
use torpor_server::backup::{Made, Tally, back_up};

use crate::settings::Settings;
use crate::{exit, output};

#[derive(clap::Args)]
pub struct Arguments {
    /// A new folder, or one with earlier backups of this cluster
    dir: PathBuf,
    /// Once this backup is whole, delete all but the newest N [default: delete none]
    #[arg(long, value_name = "N", value_parser = parse_keep)]
    keep: Option<NonZeroUsize>,
}

fn parse_keep(text: &str) -> Result<NonZeroUsize, &'static str> {
    text.parse().map_err(|_| "give a number of backups, 1 or more: the new one counts")
}

pub async fn run(Arguments { dir, keep }: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let (client, tally) = (settings.client()?, Cell::new(Tally::default()));
    let post = async |path, body| client.post_bytes(path, body).await;
    let started_unix_ms = super::unix_ms();
    let work = back_up(&dir, keep, started_unix_ms, post, |it| tally.set(it));
    let copied = |tally: Tally| {
        format!(
            "{}, and copied {:.1} MB of code",
            counts(tally),
            tally.code_bytes_copied as f64 / 1e6
        )
    };
    let done = output::waiting(|| format!("read {}", copied(tally.get())), work).await;
    let Made { number, tally, kept, deleted, synced, pruned } =
        done.with_context(|| format!("no backup was made in {}", dir.display()))?;
    exit::took_effect("The new backup is in place. See `torpor cluster restore DIR --check`.");
    synced.context("a power cut may undo the backup")?;
    if let Err(error) = pruned {
        output::progress(format_args!("warning: --keep has not freed all its room: {error:#}"));
    }
    let others = match keep {
        Some(_) => format!("Backups in the folder: {}. Deleted: {}.", kept.len(), deleted.len()),
        None => format!("Backups in the folder: {}. Only --keep N deletes any.", kept.len()),
    };
    let text = format!(
        "Backup {number} in {} holds all that was acknowledged before {}.\nRead {}.\n{others}\n\
         It lacks the key of its secrets: keep secrets.key too, from any node's credentials.",
        dir.display(),
        output::time(started_unix_ms),
        copied(tally),
    );
    let value = serde_json::json!({
        "backup": dir,
        "number": number,
        "started_unix_ms": started_unix_ms,
        "read": tally,
        "kept": kept,
        "deleted": deleted,
    });
    output::result(settings.json, &value, text)
}

pub fn counts(Tally { shards, rows, components, .. }: Tally) -> String {
    format!("{shards} shards with {rows} rows and {components} components")
}
