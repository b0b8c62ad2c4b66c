//! `torpor cluster restore`: a founding, as by `cluster init` or `up`, whose stores start from a backup.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use tokio::signal::unix::{SignalKind, signal};
use torpor_server::backup::{self, Backup, Contents, KeyFit, Location, Restoring, TenantToken};

use super::backup::{counts, location};
use super::{Listening, Member, init};
use crate::exit::{self, Exit, Stop};
use crate::local::{Folder, Shape, Sizing};
use crate::output;
use crate::settings::Settings;

const KEY_ADVICE: &str =
    "give the old cluster's secrets.key or ca.key with --key, or else --key-is-lost";

#[derive(clap::Args)]
#[group(id = "target", required = true, multiple = false, args = ["members", "data", "check", "list"])]
pub struct Arguments {
    /// The bucket or the folder that `torpor cluster backup` wrote
    backup: PathBuf,
    /// NAME=HOST[:PORT][@ZONE] for each node of the new cluster, as for `cluster init`
    #[arg(value_name = "MEMBER")]
    members: Vec<Member>,
    /// The folder to create for those members
    #[arg(long, value_name = "DIR", default_value = "cluster", conflicts_with_all = ["data", "check", "list"])]
    out: PathBuf,
    /// Make a cluster for `torpor up --data DIR` instead
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// How many nodes that one has [default: 3]
    #[arg(long, value_name = "N", requires = "data", value_parser = Shape::nodes_parser())]
    nodes: Option<u16>,
    /// Only read the whole backup, to see that it is sound
    #[arg(long)]
    check: bool,
    /// Only list the backups that are there
    #[arg(long, conflicts_with = "number")]
    list: bool,
    /// Which of them to restore or to check [default: the newest]
    #[arg(long, value_name = "N")]
    number: Option<u64>,
    /// The old cluster's ca.key or secrets.key, or the folder that has one
    #[arg(long, value_name = "PATH")]
    key: Option<PathBuf>,
    /// Go on without that key. A service with secrets refuses calls until they are set again, and
    /// no outcome of a call with credentials is replayed
    #[arg(long, conflicts_with = "key")]
    key_is_lost: bool,
    /// Do not suspend tenants' tokens, even though any of them may have been revoked since the backup
    #[arg(long)]
    keep_tokens: bool,
    /// Fire no schedule, start no job and order no certificate, as the old cluster still does
    #[arg(long, conflicts_with_all = ["check", "list"])]
    drill: bool,
    /// Take a backup of version 0.3.0, in which a key that was under way may not fit its writes
    #[arg(long)]
    keys_may_repeat: bool,
    #[command(flatten)]
    listening: Listening,
    /// Services answer at <service>.<tenant>.DOMAIN [default: the old cluster's]
    #[arg(long, value_parser = init::parse_domain)]
    domain: Option<String>,
    #[command(flatten)]
    sizing: Sizing,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let backup = location(&arguments.backup)?;
    if arguments.list {
        return list(&backup, settings);
    }
    let Arguments { members, out, data, nodes, check, key, listening, sizing, .. } = arguments;
    if backup.is_bucket() && key.is_none() {
        let risk = "only the key of secrets shows that nobody has altered a bucket's backup";
        if !(arguments.key_is_lost || check) {
            bail!(Exit::Usage.because(format_args!("{risk}: {KEY_ADVICE}")));
        }
        output::progress(format_args!("warning: {risk}"));
    }
    let mut restoring = Restoring::open(&backup, arguments.number, key.as_deref())?;
    restoring.keeps_tokens = arguments.keep_tokens;
    restoring.is_on_nodes = backup.is_bucket() && !members.is_empty();
    restoring.is_drill = arguments.drill;
    let restoring = Arc::new(restoring);
    let Contents { tally, fit, mut tokens, half_filled } =
        if check { restoring.check(true)? } else { restoring.survey()? };
    match &key {
        Some(key) => judge_key(key, fit)?,
        None if check || arguments.key_is_lost => {}
        None => do_without_key(fit)?,
    }
    judge_age(&restoring, check || arguments.keys_may_repeat)?;
    let (number, started_unix_ms) = (restoring.number, restoring.manifest.started_unix_ms);
    let time = output::time(started_unix_ms);
    let holds = format!("{}, as of {time} (backup {number})", counts(tally));
    for service in half_filled {
        output::progress(format_args!(
            "warning: {service} was being restored during backup {number}, which may have only a part \
             of its data. It takes no call until `torpor tenant restore` fills it from another backup."
        ));
    }
    if check {
        let value = serde_json::json!({"number": number, "started_unix_ms": started_unix_ms, "read": tally, "tokens": tokens});
        return output::result(
            settings.json,
            &value,
            format_args!("The backup is sound: {holds}."),
        );
    }
    output::progress(format_args!(
        "Restoring {holds}.\n\
         Whatever came later is lost: changes, key-value writes and recorded outcomes."
    ));
    if restoring.manifest.may_have_unsealed_deletions() {
        output::progress(
            "It is of an earlier release. Once the cluster runs, `torpor tenant list` shows any tenant \
             that is suspended because it may have been deleted during the backup.",
        );
    }
    if !restoring.fits_engine() {
        output::progress(
            "Its native code is for another engine, so the nodes will compile it all again. \
             To avoid that, restore with the version that made the backup, and then upgrade.",
        );
    }
    let domain = arguments.domain.unwrap_or(restoring.manifest.domain.clone());
    let backup = restoring.clone();
    let found = move || {
        let Some(data) = data else {
            let arguments = init::Arguments { members, out, listening, domain, sizing };
            return init::found(arguments, Some(backup));
        };
        Folder::open(&data, &Shape::restored(nodes, listening.port, sizing, (backup, domain)))?;
        let text =
            format!("Restored a cluster. Start it with:\n  torpor up --data {}", data.display());
        exit::took_effect(&text);
        Ok((serde_json::json!({"data": data}), text))
    };
    let (mut value, text) = interruptible(&restoring, found).await?;
    tokens.iter_mut().for_each(|it| it.token.suspended = !arguments.keep_tokens);
    value["number"] = number.into();
    value["tokens"] = serde_json::json!(tokens);
    output::result(settings.json, &value, format_args!("{}{text}", describe(&tokens)))
}

/// It reads only manifests, so `--check` may still find damage.
fn list(location: &Location, settings: &Settings) -> anyhow::Result<()> {
    let backups =
        backup::list(location).with_context(|| format!("cannot list the backups in {location}"))?;
    let (mut values, mut rows) = (Vec::new(), Vec::new());
    for (number, Backup { file, manifest }) in &backups {
        let (mut value, [started, count, files]) = match manifest {
            Ok(it) => {
                let own = (!location.is_bucket())
                    .then(|| it.rows_dir(Path::new("")).display().to_string());
                let files = Vec::from_iter([file.clone()].into_iter().chain(own));
                let (started_unix_ms, rows) = (it.started_unix_ms, it.rows());
                let value = serde_json::json!({"started_unix_ms": started_unix_ms, "rows": rows, "files": files});
                (value, [output::time(started_unix_ms), rows.to_string(), files.join(" ")])
            }
            Err(error) => {
                let value = serde_json::json!({"files": [file], "error": format!("{error:#}")});
                (value, ["-".into(), "-".into(), format!("{file}: {error}")])
            }
        };
        value["number"] = (*number).into();
        values.push(value);
        rows.push([number.to_string(), started, count, files]);
    }
    let table = output::table(["NUMBER", "STARTED", "ROWS", "FILES"], rows.into_iter());
    output::result(settings.json, &values, table)
}

/// A signal makes `write` fail, and so remove what it has written.
async fn interruptible<T: Send + 'static>(
    restoring: &Restoring,
    write: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut writing = tokio::task::spawn_blocking(write);
    loop {
        tokio::select! {
            written = &mut writing => return written?,
            _ = interrupt.recv() => restoring.interrupt(),
            _ = terminate.recv() => restoring.interrupt(),
        }
    }
}

/// Refuses a backup whose keys may not fit its writes, unless that is accepted.
pub fn judge_age(restoring: &Restoring, keys_may_repeat: bool) -> anyhow::Result<()> {
    if !restoring.manifest.fits_keys_to_writes() {
        let risk = "version 0.3.0 made this backup, and did not note which keys were under way: \
            one of those may run twice, or replay a success without its writes";
        if !keys_may_repeat {
            bail!(Exit::Usage.because(format_args!("{risk}. Accept that with --keys-may-repeat")));
        }
        output::progress(format_args!("warning: {risk}"));
    }
    Ok(())
}

fn judge_key(key: &Path, fit: KeyFit) -> anyhow::Result<()> {
    let key = key.display();
    let fits = fit.opens_some || fit.is_the_clusters == Some(true);
    match fit.locked {
        Some(service) if fits => output::progress(format_args!(
            "Some generations of {service}, and maybe of others, have secrets that {key} does not open. \
             They refuse calls until those are set again."
        )),
        Some(service) => bail!("{key} does not open the secrets of {service}"),
        None => ensure!(fits || fit.is_the_clusters.is_none(), "{key} is another cluster's key"),
    }
    Ok(())
}

fn do_without_key(fit: KeyFit) -> Result<(), Stop> {
    let need = match fit.locked {
        Some(service) => format!("{service} has secrets"),
        None if fit.guards_certificates => "the keys of certificates are sealed".into(),
        None if fit.guards_jobs => "the headers of waiting jobs are sealed".into(),
        None if fit.guards_outcomes => {
            "some outcomes are replayed only with the key of secrets".into()
        }
        None => return Ok(()),
    };
    Err(Exit::Usage.because(format_args!("{need}: {KEY_ADVICE}")))
}

fn describe(tokens: &[TenantToken]) -> String {
    let advice = match tokens.first() {
        None => return String::new(),
        Some(first) if first.token.suspended => {
            "These tokens are suspended, as any may have been revoked after the backup. \
             Make the others good again with `torpor tenant reinstate TENANT ID`."
        }
        Some(_) => {
            "These tokens are good again, even if they were revoked after the backup. \
             Revoke those with `torpor tenant revoke TENANT ID`."
        }
    };
    let rows = tokens.iter().map(|TenantToken { tenant, token }| {
        [tenant.to_string(), token.id.to_string(), token.label.clone()]
    });
    format!("{advice}\n{}\n\n", output::table(["TENANT", "ID", "LABEL"], rows))
}
