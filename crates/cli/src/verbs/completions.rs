//! `torpor completions`.

use clap_complete::Shell;

use crate::output;
use crate::settings::Settings;

#[derive(clap::Args)]
#[command(after_help = "For bash, add this to ~/.bashrc: source <(torpor completions bash)")]
pub struct Arguments {
    /// The shell that will read the script
    shell: Shell,
}

pub fn run(arguments: Arguments, mut of: clap::Command, settings: &Settings) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut of, "torpor", &mut script);
    let script = String::from_utf8(script)?;
    output::result(settings.json, &serde_json::json!({"script": script}), &script)
}
