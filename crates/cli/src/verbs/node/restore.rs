//! `torpor node restore`.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Context;
use torpor_server::NodeConfig;
use torpor_server::backup::{Tally, restore_node};

use crate::output;
use crate::settings::Settings;
use crate::verbs::cluster::backup::{counts, location};

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Read a copy of the bucket [default: the one that `cluster restore` was given]
    #[arg(long, value_name = "s3://BUCKET/PREFIX")]
    from: Option<PathBuf>,
}

pub fn run(Arguments { config, from }: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let (node, from) = (NodeConfig::load(&config)?, from.as_deref().map(location).transpose()?);
    let (name, began) = (&node.name, Instant::now());
    let written = |tally: Tally| {
        format!("{}, and {:.1} MB of code", counts(tally), tally.code_bytes_copied as f64 / 1e6)
    };
    let progress =
        |it| output::progress(format_args!("  {} s: {}", began.elapsed().as_secs(), written(it)));
    let restored = restore_node(&node, from, progress)
        .with_context(|| format!("{name} is not restored, and the command can be run again"))?;
    let Some((number, tally)) = restored else {
        let value = serde_json::json!({"node": name, "number": null});
        return output::result(settings.json, &value, format_args!("{name} waits for no backup."));
    };
    let text = format!(
        "Gave {name} {} from backup {number}.\nOnce all nodes are filled, start it:\n  torpor node run --config {}",
        written(tally),
        config.display()
    );
    output::result(
        settings.json,
        &serde_json::json!({"node": name, "number": number, "read": tally}),
        text,
    )
}
