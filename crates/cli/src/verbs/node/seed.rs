//! `torpor node seed`.

use std::path::PathBuf;

use torpor_server::NodeConfig;
use torpor_server::backup::Restoring;

use crate::settings::Settings;
use crate::verbs::cluster::backup::location;
use crate::verbs::cluster::restore::judge_age;
use crate::{exit, output};

#[derive(clap::Args)]
pub struct Arguments {
    /// The bucket or the folder that `torpor cluster backup` wrote
    backup: PathBuf,
    /// Which of its backups, from `torpor cluster restore DIR --list` [default: the newest]
    #[arg(long, value_name = "N")]
    number: Option<u64>,
    /// The node's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Take a backup of version 0.3.0, in which a key that was under way may not fit its writes
    #[arg(long)]
    keys_may_repeat: bool,
}

pub fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let Arguments { backup, number, config, keys_may_repeat } = arguments;
    let (backup, config) =
        (Restoring::open(&location(&backup)?, number, None)?, NodeConfig::load(&config)?);
    judge_age(&backup, keys_may_repeat)?;
    let planted = || {
        exit::took_effect(format_args!(
            "Some shards have the data of backup {}. Run the command again for any that still wait.",
            backup.number
        ))
    };
    let (shards, started_unix_ms) =
        (backup.seed(&config, planted)?, backup.manifest.started_unix_ms);
    let text = format!(
        "Gave {} the data of {} shards from backup {}, as of {}.\nStart it, and run `torpor cluster recover` again.",
        config.name,
        shards.len(),
        backup.number,
        output::time(started_unix_ms),
    );
    let value = serde_json::json!({"shards": shards, "number": backup.number, "started_unix_ms": started_unix_ms});
    output::result(settings.json, &value, text)
}
