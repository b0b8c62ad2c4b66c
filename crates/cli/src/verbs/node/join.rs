//! `torpor node join`.

use std::io::Read;
use std::path::PathBuf;

use anyhow::Context;

use crate::settings::Settings;
use crate::{exit, output};

/// Several times the token of the largest cluster.
const TOKEN_BYTES_MAX: u64 = 4 << 20;

#[derive(clap::Args)]
pub struct Arguments {
    /// The file with the token from `torpor node invite`
    #[arg(value_name = "FILE", default_value = "/dev/stdin")]
    token_file: PathBuf,
    /// The folder to create [default: the member's name]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

pub fn run(Arguments { token_file, out }: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let read = || std::io::read_to_string(std::fs::File::open(&token_file)?.take(TOKEN_BYTES_MAX));
    // Without the path, which may be the token itself.
    let token = read().context("cannot read the token's file as UTF-8 text")?;
    let config = torpor_server::join(&token, out.as_deref())?;
    let text = format!(
        "Start the new member, and never a second copy of it:\n  torpor node run --config {}",
        config.display()
    );
    exit::took_effect(&text);
    output::result(settings.json, &serde_json::json!({"config": config}), text)
}
