//! `torpor tenant restore`. It reads what a backup has of a tenant, and restores [one service](service) after another.
//!
//! Beyond its services it only creates: a tenant that does not exist, with its quotas, and domains that nobody has.

mod service;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{bail, ensure};
use torpor_model::tenant::{Quota, QuotaChanges, Quotas, TenantState, TenantStatus};
use torpor_model::{Code, Name};
use torpor_server::backup::{Cluster, Restoring, SavedOutcomes, SavedShard, SavedTenant};

use self::service::{Filled, Lacking, Restored};
use crate::client::{Client, tenant_path};
use crate::exit::{self, Exit, Stop};
use crate::output;
use crate::settings::Settings;
use crate::verbs::cluster::backup::location;

const RUN_AGAIN: &str = "Once that is put right, run the command again to restore the rest.";
/// A new tenant's deploys a minute until it has its last quotas. It limits nothing, and tells a later run to set those.
const UNFINISHED: u64 = (1 << 53) - 1;

#[derive(clap::Args)]
pub struct Arguments {
    /// The bucket or the folder that `torpor cluster backup` wrote
    backup: PathBuf,
    /// The tenant's name in the backup
    #[arg(value_name = "TENANT")]
    name: Name,
    /// Only this service
    #[arg(long)]
    service: Option<Name>,
    /// The tenant that gets it, without its domains, schedules and jobs if that is another [default: the same]
    #[arg(long = "as", value_name = "NAME")]
    target: Option<Name>,
    /// Which backup, from `torpor cluster restore BACKUP --list` [default: the newest]
    #[arg(long, value_name = "N")]
    number: Option<u64>,
    /// Erase the data and the history of services that exist, in place of leaving them as they are
    #[arg(long)]
    replace: bool,
    /// The cluster's ca.key or secrets.key, or the folder that has one. Secrets need it, and so does another cluster
    #[arg(long, value_name = "PATH")]
    key: Option<PathBuf>,
    /// Trust a bucket's backup that no key at hand has signed
    #[arg(long, conflicts_with = "key")]
    key_is_lost: bool,
    /// Leave out the secrets and the jobs that cannot be opened
    #[arg(long)]
    without_secrets: bool,
}

struct Restore<'a> {
    arguments: &'a Arguments,
    backup: &'a Restoring,
    client: &'a Client,
    cluster: Cluster,
    target: &'a Name,
    /// These two are the target's.
    ownership: u64,
    quotas: Quotas,
    /// The cluster's ledgers have the keys that the backup has.
    has_its_keys: bool,
    outcomes: SavedOutcomes,
}

pub async fn run(arguments: Arguments, client: &Client, settings: &Settings) -> anyhow::Result<()> {
    let Arguments { name, service, key, .. } = &arguments;
    let target = arguments.target.as_ref().unwrap_or(name);
    let present = status(client, target).await?;
    let backup = Restoring::open(&location(&arguments.backup)?, arguments.number, key.as_deref())?;
    let (number, time) = (backup.number, output::time(backup.manifest.started_unix_ms));
    let cluster = backup.meet(async |path, body| client.post_bytes(path, body).await).await?;
    ensure!(
        !cluster.doubts_backup || arguments.key_is_lost,
        Exit::Usage.because(format_args!(
            "backup {number} was not signed by this cluster, so whoever can write the bucket may have \
             made it: give the key of the cluster that it is of with --key, or else --key-is-lost"
        ))
    );
    let saved = backup.tenant(name, service.as_ref())?;
    let is_same_owner = present.as_ref().is_some_and(|it| it.ownership == saved.ownership);
    ensure!(present.is_none() || is_same_owner || arguments.target.is_some(), taken(name));
    if present.as_ref().is_some_and(|it| it.state == TenantState::Suspended) {
        bail!(
            "{target} is suspended, and takes no deploy: `torpor tenant resume {target}` comes first"
        );
    }
    saved.shards.iter().try_for_each(|shard| check(&arguments, &backup, shard, cluster))?;
    let has_its_keys = cluster.is_origin && target == name && is_same_owner;
    let outcomes = match target == name && !has_its_keys {
        true => backup.outcomes(&saved)?,
        false => SavedOutcomes::default(),
    };

    output::progress(format_args!("Restoring {name} as of {time} (backup {number})."));
    let is_new = present.is_none();
    let TenantStatus { ownership, quotas, .. } = match present {
        Some(present) => present,
        None => create(client, target, &saved.quotas).await?,
    };
    let last_quotas = last_quotas(&quotas, &saved.quotas);
    let sets_quotas = is_new || last_quotas.is_some();
    if !sets_quotas && service.is_none() && quotas != saved.quotas {
        let saved = serde_json::to_string(&saved.quotas)?;
        output::progress(format_args!(
            "{target} keeps its present quotas. The backup has {saved}."
        ));
    }
    let (arguments, backup) = (&arguments, &backup);
    let restore = Restore {
        arguments,
        backup,
        client,
        cluster,
        target,
        ownership,
        quotas,
        has_its_keys,
        outcomes,
    };
    let ended = restore.services(&saved).await;
    let quotas_set = match last_quotas {
        Some(changes) => client.put_tenant(target, &changes).await.map(drop),
        None => Ok(()),
    };
    let mut restored = ended?;
    quotas_set?;
    restored.sort_by(|one, other| one.service.cmp(&other.service));
    let rows =
        restored.iter().map(|Restored { service, generation, values, jobs }| match generation {
            Some(it) => [service.to_string(), it.to_string(), values.to_string(), jobs.to_string()],
            None => [service.as_str(), "exists, and was left as it is", "", ""].map(String::from),
        });
    let text = format!(
        "{}\n{target} has these from backup {number}, as of {time}. Tokens are not restored.",
        output::table(["SERVICE", "GENERATION", "VALUES", "JOBS"], rows)
    );
    let value = serde_json::json!({"tenant": target, "number": number, "services": restored, "quotas_set": sets_quotas});
    output::result(settings.json, &value, text)
}

async fn status(client: &Client, tenant: &Name) -> anyhow::Result<Option<TenantStatus>> {
    match client.get(tenant_path(tenant)).await {
        Err(error) if exit::is(&error, Code::NotFound) => Ok(None),
        status => status.map(Some),
    }
}

fn taken(name: &Name) -> Stop {
    Exit::Conflict.because(format_args!(
        "{name} has been deleted and made again, so it may be somebody else's now: \
         give the tenant that is to get the data with --as, which may be {name}"
    ))
}

/// Makes a tenant whose name was free when the command began, unless somebody has got it since.
async fn create(client: &Client, tenant: &Name, quotas: &Quotas) -> anyhow::Result<TenantStatus> {
    // A deploy makes a tenant too, which its shard does not know of.
    let is_free = status(client, tenant).await?.is_none();
    if !(is_free && client.put_tenant(tenant, &Default::default()).await?) {
        exit::had_no_effect();
        bail!(taken(tenant));
    }
    exit::took_partial_effect(RUN_AGAIN);
    let first = quotas.iter().map(|(&quota, &limit)| match limits_calls_or_values(quota) {
        true => (quota, Some(limit)),
        false => (Quota::DeploysPerMinute, Some(UNFINISHED)),
    });
    client.put_tenant(tenant, &first.collect()).await?;
    client.get(tenant_path(tenant)).await
}

/// Those that a restore still owes to a tenant which it has created. One that was set meanwhile stays.
fn last_quotas(present: &Quotas, saved: &Quotas) -> Option<QuotaChanges> {
    let rate = Quota::DeploysPerMinute;
    let is_owed = |quota| !limits_calls_or_values(quota) && !present.contains_key(&quota);
    let owed =
        saved.iter().filter(|it| is_owed(*it.0)).map(|(quota, limit)| (*quota, Some(*limit)));
    (present.get(&rate) == Some(&UNFINISHED))
        .then(|| owed.chain([(rate, saved.get(&rate).copied())]).collect())
}

/// The others could refuse what the tenant had before they were set, so they come last.
fn limits_calls_or_values(quota: Quota) -> bool {
    !matches!(
        quota,
        Quota::Services
            | Quota::StorageBytes
            | Quota::DeploysPerMinute
            | Quota::MaxMemoryBytes
            | Quota::MaxTimeoutMs
            | Quota::MaxCpuMs
            | Quota::MaxKeyRetentionMs
    )
}

/// Reads all that it will need, so that nothing is erased for a backup that then proves damaged.
fn check(
    arguments: &Arguments,
    backup: &Restoring,
    shard: &SavedShard,
    cluster: Cluster,
) -> anyhow::Result<()> {
    let mut data = shard.data(cluster)?;
    for (place, saved) in shard.services.iter().enumerate() {
        let shut = |what| {
            Exit::Usage.because(format_args!(
                "{} has {what}: give the secrets.key or ca.key that sealed them with --key, or else --without-secrets",
                saved.id
            ))
        };
        for revision in saved.release.iter().flat_map(|it| it.revisions()) {
            let opens = backup.secrets(&saved.id, revision)?.is_some();
            ensure!(opens || arguments.without_secrets, shut("secrets"));
            shard.uploads(revision).try_for_each(|upload| upload.map(drop))?;
        }
        while data.next(place)?.is_some() {}
        if let count @ 1.. = std::mem::take(&mut data.shut_jobs) {
            ensure!(arguments.without_secrets, shut("jobs"));
            output::progress(format_args!(
                "warning: {count} jobs of {} cannot be opened",
                saved.id
            ));
        }
    }
    Ok(())
}

fn is_unanswered(error: &anyhow::Error) -> bool {
    let stop = error.downcast_ref::<Stop>();
    stop.is_some_and(|it| it.code.is_none() && matches!(it.exit, Exit::Refused | Exit::Unknown))
}

/// Each comes after those that it calls, as far as no cycle forbids that.
fn callees_first(mut rest: BTreeMap<Name, Filled<'_>>) -> Vec<(Name, Filled<'_>)> {
    let (mut order, mut path) = (Vec::new(), Vec::new());
    while let Some(last) = path.pop().or_else(|| rest.pop_first()) {
        let callee = last.1.callees().find_map(|it| rest.remove_entry(it));
        match callee {
            Some(callee) => path.extend([last, callee]),
            None => order.push(last),
        }
    }
    order
}

impl Restore<'_> {
    /// One's failure does not stop the others, unless the cluster no longer answers.
    ///
    /// Those that call others serve last. Or their jobs would write into a callee whose data is yet to be erased.
    async fn services(&self, saved: &SavedTenant<'_>) -> anyhow::Result<Vec<Restored>> {
        let (mut restored, mut failed, mut callers) = (Vec::new(), Vec::new(), BTreeMap::new());
        let mut goes_on_after = |name: Name, ended| match ended {
            Ok(done) => {
                restored.push(done);
                true
            }
            Err(error) => {
                let is_answered = !is_unanswered(&error);
                failed.push((name, error));
                is_answered
            }
        };
        'all: {
            for shard in &saved.shards {
                let mut data = shard.data(self.cluster)?;
                for (place, service) in shard.services.iter().enumerate() {
                    let own = std::iter::from_fn(|| data.next(place).transpose());
                    let name = service.id.service.clone();
                    let ended = match self.fill((shard, service), own).await {
                        Ok(Some(filled)) if filled.callees().next().is_some() => {
                            callers.insert(name, filled);
                            continue;
                        }
                        Ok(Some(filled)) => self.serve(filled).await,
                        Ok(None) => Ok(Restored::left_as_it_is(name.clone())),
                        Err(error) => Err(error),
                    };
                    if !goes_on_after(name, ended) {
                        break 'all;
                    }
                }
            }
            for (name, filled) in callees_first(callers) {
                if !goes_on_after(name, self.serve(filled).await) {
                    break 'all;
                }
            }
        }
        // Another run changes nothing for these.
        let is_final = |it: &anyhow::Error| it.is::<Lacking>() || exit::is(it, Code::Conflict);
        let has_acted = restored.iter().any(|it| it.generation.is_some())
            || failed.iter().any(|(_, it)| it.is::<Lacking>());
        if has_acted && failed.iter().all(|(_, it)| is_final(it)) {
            exit::took_partial_effect("All else is done.");
        }
        let mut errors = failed.into_iter().map(|(name, error)| match error.is::<Lacking>() {
            true => error.context(name.to_string()),
            false => error.context(format!("{name} is not restored")),
        });
        let Some(last) = errors.next_back() else { return Ok(restored) };
        errors.for_each(|error| output::progress(format_args!("error: {error:#}")));
        Err(last)
    }
}
