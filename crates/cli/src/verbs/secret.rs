//! `torpor secret`. A value is never an argument, because other users of a machine can read those.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{IsTerminal, Read};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use rustix::termios::{LocalModes, OptionalActions, SpecialCodeIndex, tcgetattr, tcsetattr};
use torpor_model::secret::{SECRETS_BYTES_MAX, validate_name};
use torpor_model::{GenerationRecord, Name};
use torpor_server::{issue_secret_key, secret_key_from};

use super::{Guard, acknowledge};
use crate::client::service_path;
use crate::exit::Exit;
use crate::input::take_at_most;
use crate::output;
use crate::settings::{Naming, Service, Settings};

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Make a generation with this secret, whose value is read from standard input
    Set(Secret),
    /// Make a generation without this secret
    Delete(Secret),
    /// List the names of a service's secrets
    List(Service),
    /// Give nodes whose credentials lack it the key that seals secrets
    Key {
        /// The key of the cluster's authority
        #[arg(value_name = "CA.KEY")]
        authority: PathBuf,
        /// Each gets the file secrets.key, which its node reads when it starts
        #[arg(value_name = "CREDENTIALS FOLDER", required = true)]
        folders: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
#[command(allow_missing_positional = true)]
pub struct Secret {
    /// The service [default: the manifest's name]
    service: Option<Name>,
    /// The secret's name
    secret: String,
    #[command(flatten)]
    naming: Naming,
    #[command(flatten)]
    guard: Guard,
}

pub async fn run(verb: Verb, settings: &Settings) -> anyhow::Result<()> {
    match verb {
        Verb::Set(secret) => {
            change(secret, || read_value("Value: ").map(Some), "has", settings).await
        }
        Verb::Delete(secret) => change(secret, || Ok(None), "no longer has", settings).await,
        Verb::List(service) => {
            let path = service_path(&service.id(settings)?);
            let record: GenerationRecord = settings.client()?.get(path).await?;
            let revisions = record.release.iter().flat_map(|release| release.revisions());
            let names: BTreeSet<_> = revisions.flat_map(|it| it.secrets.0.keys()).collect();
            let table = output::table(["SECRET"], names.iter().map(|name| [name.to_string()]));
            output::result(settings.json, &names, table)
        }
        Verb::Key { authority, folders } => {
            let authority = secret_key_from(&authority)?;
            let issue = |folder: &PathBuf| issue_secret_key(&authority, folder).transpose();
            let written = folders.iter().filter_map(issue).collect::<Result<Vec<_>, _>>()?;
            let text = format_args!("wrote {} of {} keys", written.len(), folders.len());
            output::result(settings.json, &written, text)
        }
    }
}

async fn change(
    Secret { service, secret, naming, guard }: Secret,
    value: impl FnOnce() -> anyhow::Result<Option<String>>,
    has: &str,
    settings: &Settings,
) -> anyhow::Result<()> {
    check_name(&secret)?;
    let (id, client) = (naming.service(service, settings)?, settings.client()?);
    let made = client.change_secret(&id, (&secret, value()?), guard.generation()).await?;
    acknowledge(settings, &id, made, &format!("{has} the secret {secret}"))
}

/// Not clap's job, because its error would repeat an argument such as `KEY=value`.
fn check_name(name: &str) -> anyhow::Result<()> {
    Ok(validate_name(name).map_err(|invalid| Exit::Usage.because(invalid))?)
}

/// Drops what editors and `echo` add: a byte order mark, and one line ending.
pub fn read_value(prompt: &str) -> anyhow::Result<String> {
    let text = match std::io::stdin().is_terminal() {
        true => {
            let line = rpassword::prompt_password(prompt)?;
            let advice =
                "the prompt takes one line: give a longer value from a file, with `< FILE`";
            ensure!(rest_of_paste()?.trim_ascii().is_empty(), advice);
            line
        }
        false => String::from_utf8(take_at_most(std::io::stdin(), SECRETS_BYTES_MAX, "a secret")?)
            .ok()
            .context("a secret must be UTF-8 text: encode other bytes, for example in Base64")?,
    };
    let text = text.trim_start_matches('\u{feff}');
    let value = text.strip_suffix("\r\n").or(text.strip_suffix('\n')).unwrap_or(text);
    ensure!(!value.is_empty(), "the value on standard input is empty");
    Ok(value.into())
}

/// Takes what the terminal gets until it is quiet, so that none of it is left for the shell to run.
fn rest_of_paste() -> anyhow::Result<Vec<u8>> {
    const QUIET_TENTHS_OF_A_SECOND: u8 = 2;
    let mut terminal = File::open("/dev/tty")?;
    let usual = tcgetattr(&terminal)?;
    let mut raw = usual.clone();
    raw.local_modes -= LocalModes::ICANON | LocalModes::ECHO | LocalModes::ISIG;
    raw.special_codes[SpecialCodeIndex::VMIN] = 0;
    raw.special_codes[SpecialCodeIndex::VTIME] = QUIET_TENTHS_OF_A_SECOND;
    tcsetattr(&terminal, OptionalActions::Now, &raw)?;
    let mut rest = Vec::new();
    let read = terminal.read_to_end(&mut rest);
    tcsetattr(&terminal, OptionalActions::Now, &usual)?;
    Ok(read.map(|_| rest)?)
}

/// The secret of this name, from the environment variable of the same name.
pub fn from_environment(name: String) -> anyhow::Result<(String, String)> {
    check_name(&name)?;
    let value = std::env::var(&name).ok().filter(|value| !value.is_empty());
    let unset =
        || Exit::Usage.because(format_args!("the environment variable {name} holds no text"));
    Ok((name.clone(), value.ok_or_else(unset)?))
}
