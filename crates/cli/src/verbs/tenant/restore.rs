//! `torpor tenant restore`. It sends what a backup has of a tenant as uploads, changes and writes.
//!
//! Data needs a generation that has its store, and no guest may see half of it. So that generation's only route is one
//! that no call takes, and it has no schedules. It also marks a service whose restore was broken off.
//! No step deletes a service, so its domains and its hold stay wherever the command ends.

use std::iter::Peekable;
use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::{Context, bail};
use http::Method;
use serde::Serialize;
use torpor_model::api::{ChangeBody, RestoreBody};
use torpor_model::key_value::{Entry, OPERATION_BYTES_MAX, OPERATION_KEYS_MAX};
use torpor_model::tenant::{Quota, Quotas, TenantState, TenantStatus};
use torpor_model::{
    Cause, Code, Digest, Generation, GenerationRecord, Name, Release, Revision, Route, ServiceId,
};
use torpor_server::backup::{Restoring, SavedService, SavedShard, SavedValue, Upload};

use crate::client::{Client, escape, service_path, tenant_path};
use crate::exit::{self, Exit};
use crate::settings::Settings;
use crate::verbs::cluster::backup::location;
use crate::{bare, output};

const RUN_AGAIN: &str = "Once that is put right, run the command again to restore the rest.";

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
    /// The tenant that gets it, without its domains if that is another [default: the same]
    #[arg(long = "as", value_name = "NAME")]
    target: Option<Name>,
    /// Which backup, from `torpor cluster restore BACKUP --list` [default: the newest]
    #[arg(long, value_name = "N")]
    number: Option<u64>,
    /// Erase the data and the history of services that exist, in place of leaving them as they are
    #[arg(long)]
    replace: bool,
    /// The cluster's ca.key or secrets.key, or the folder that has one. Secrets need it
    #[arg(long, value_name = "PATH")]
    key: Option<PathBuf>,
    /// Leave out the secrets that cannot be opened
    #[arg(long)]
    without_secrets: bool,
}

#[derive(Serialize)]
struct Restored {
    service: Name,
    /// None if it exists, and was left as it is.
    generation: Option<Generation>,
    values: u64,
}

struct Restore<'a> {
    arguments: &'a Arguments,
    backup: &'a Restoring,
    client: &'a Client,
    target: &'a Name,
}

pub async fn run(arguments: Arguments, client: &Client, settings: &Settings) -> anyhow::Result<()> {
    let Arguments { name, service, key, .. } = &arguments;
    let target = arguments.target.as_ref().unwrap_or(name);
    let present: Option<TenantStatus> = match client.get(tenant_path(target)).await {
        Err(error) if exit::is(&error, Code::NotFound) => None,
        status => Some(status?),
    };
    let backup = Restoring::open(&location(&arguments.backup)?, arguments.number, key.as_deref())?;
    let saved = backup.tenant(name, service.as_ref())?;
    if arguments.target.is_none()
        && present.as_ref().is_some_and(|it| it.ownership != saved.ownership)
    {
        bail!(Exit::Conflict.because(format_args!(
            "{name} has been deleted and made again, so it may be somebody else's now: \
             give the tenant that is to get the data with --as, which may be {name}"
        )));
    }
    if present.as_ref().is_some_and(|it| it.state == TenantState::Suspended) {
        bail!(
            "{target} is suspended, and takes no deploy: `torpor tenant resume {target}` comes first"
        );
    }
    let restore = Restore { arguments: &arguments, backup: &backup, client, target };
    saved.shards.iter().try_for_each(|shard| restore.check(shard))?;

    let (number, time) = (backup.number, output::time(backup.manifest.started_unix_ms));
    output::progress(format_args!("Restoring {name} as of {time} (backup {number})."));
    // Quotas that were changed since stay. Some of the backup's are what a run leaves that was broken off.
    let is_saved = |(quota, limit): (&Quota, &u64)| saved.quotas.get(quota) == Some(limit);
    let sets_quotas = present.is_none_or(|it| service.is_none() && it.quotas.iter().all(is_saved));
    if sets_quotas {
        restore.set_quotas(&saved.quotas, limits_calls_or_values).await?;
        exit::took_partial_effect(RUN_AGAIN);
    }
    let (mut restored, mut deleted) = (Vec::new(), Vec::new());
    for shard in &saved.shards {
        let mut values = shard.values().peekable();
        for (place, service) in shard.services.iter().enumerate() {
            let own = Values { all: &mut values, place };
            let name = &service.id.service;
            match restore.service(shard, service, own).await {
                Err(error) if exit::is(&error, Code::Conflict) => deleted.push((name, error)),
                done => restored.push(done.with_context(|| format!("{name} is not restored"))?),
            }
        }
    }
    if sets_quotas {
        restore.set_quotas(&saved.quotas, |_| true).await?;
    }
    if let Some((_, cause)) = deleted.first() {
        let names = Vec::from_iter(deleted.iter().map(|it| it.0.as_str())).join(", ");
        let advice =
            "To erase the data of a deleted service, give it with --service and --replace.";
        let message = format!("{names}: not restored, since {cause:#}\n{advice}");
        if sets_quotas || restored.iter().any(|it| it.generation.is_some()) {
            exit::took_partial_effect("All else is done.");
        }
        bail!(Exit::Conflict.because(message));
    }
    restored.sort_by(|one, other| one.service.cmp(&other.service));
    let rows = restored.iter().map(|it| match it.generation {
        Some(generation) => [it.service.to_string(), generation.to_string(), it.values.to_string()],
        None => [it.service.to_string(), "exists, and was left as it is".into(), String::new()],
    });
    let text = format!(
        "{}\n{target} has these from backup {number}, as of {time}. Tokens and waiting jobs are not restored.",
        output::table(["SERVICE", "GENERATION", "VALUES"], rows)
    );
    let value = serde_json::json!({"tenant": target, "number": number, "services": restored, "quotas_set": sets_quotas});
    output::result(settings.json, &value, text)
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

fn release(saved: &SavedService) -> &Release {
    saved.current.release.as_ref().expect("it was not deleted")
}

/// One service's, of all in its shard.
struct Values<'a, I: Iterator> {
    all: &'a mut Peekable<I>,
    place: usize,
}

impl<I: Iterator<Item = anyhow::Result<(usize, SavedValue)>>> Values<'_, I> {
    /// As many of one store as a write takes. Those of services that were passed over are dropped.
    fn next_batch(&mut self) -> anyhow::Result<Option<(String, Vec<Entry>)>> {
        while self.all.next_if(|it| it.as_ref().is_ok_and(|it| it.0 < self.place)).is_some() {}
        let (mut store, mut entries, mut bytes) = (None, Vec::new(), 0);
        while let Some(next) = self.all.next_if(|next| {
            let Ok((place, it)) = next else { return true };
            let fits = entries.len() < OPERATION_KEYS_MAX
                && bytes + it.key.len() + it.value.len() <= OPERATION_BYTES_MAX;
            *place == self.place && store.as_ref().is_none_or(|store| *store == it.store && fits)
        }) {
            let (_, next) = next?;
            (bytes, store) = (bytes + next.key.len() + next.value.len(), Some(next.store));
            let expires_unix_ms = next.expires_unix_ms;
            entries.push(Entry { expires_unix_ms, ..Entry::new(next.key, &next.value) });
        }
        Ok(store.map(|store| (store, entries)))
    }
}

impl Restore<'_> {
    /// Reads all that it will need, so that nothing is erased for a backup that then proves damaged.
    fn check(&self, shard: &SavedShard) -> anyhow::Result<()> {
        for saved in &shard.services {
            for revision in release(saved).revisions() {
                if self.backup.secrets(&saved.id, revision)?.is_none()
                    && !self.arguments.without_secrets
                {
                    bail!(Exit::Usage.because(format_args!(
                        "{} has secrets: give the secrets.key or ca.key that sealed them with --key, or else --without-secrets",
                        saved.id
                    )));
                }
                shard.uploads(revision).try_for_each(|upload| upload.map(drop))?;
            }
        }
        shard.values().try_for_each(|value| value.map(drop))
    }

    async fn set_quotas(&self, quotas: &Quotas, among: fn(Quota) -> bool) -> anyhow::Result<()> {
        let changes =
            quotas.iter().filter(|it| among(*it.0)).map(|(quota, limit)| (*quota, Some(*limit)));
        self.client.put_tenant(self.target, &changes.collect()).await.map(drop)
    }

    async fn upload(
        &self,
        id: &ServiceId,
        shard: &SavedShard<'_>,
        revision: &Revision,
    ) -> anyhow::Result<()> {
        for upload in shard.uploads(revision) {
            match upload? {
                Upload::Component(it) => self.client.upload(id, Digest::of(&it), it).await?,
                Upload::Part(it) => self.client.upload_part(id, Digest::of(&it), it).await?,
                Upload::Listing(it) => _ = self.client.upload_listing(id, it).await?,
            }
        }
        Ok(())
    }

    async fn service(
        &self,
        shard: &SavedShard<'_>,
        saved: &SavedService,
        values: Values<'_, impl Iterator<Item = anyhow::Result<(usize, SavedValue)>>>,
    ) -> anyhow::Result<Restored> {
        let id = &ServiceId { tenant: self.target.clone(), service: saved.id.service.clone() };
        let (live, replaces) = (self.client.live(id, None).await?, self.arguments.replace);
        if live.as_ref().is_some_and(|(_, it)| !replaces && !it.is_filling()) {
            if self.arguments.service.is_some() {
                let advice = "--replace erases its data and history, and --as NAME leaves it alone";
                bail!(Exit::Conflict.because(format_args!("{id} exists: {advice}")));
            }
            return Ok(Restored { service: id.service.clone(), generation: None, values: 0 });
        }
        let (erases, at) = (replaces || live.is_some(), live.map_or(Generation(0), |it| it.0));
        let steps = Steps { restore: self, shard, id, saved, at, erases, has_begun: false };
        steps.fill(values).await
    }
}

/// The generations that restore one service. The first erases what it had, and the last is whole at once.
struct Steps<'a> {
    restore: &'a Restore<'a>,
    shard: &'a SavedShard<'a>,
    id: &'a ServiceId,
    saved: &'a SavedService,
    /// Somebody else's change makes the next step fail.
    at: Generation,
    erases: bool,
    has_begun: bool,
}

impl Steps<'_> {
    async fn step(&mut self, release: &Release) -> anyhow::Result<()> {
        let (Restore { backup, client, .. }, saved) = (self.restore, self.saved);
        let mut former = saved.former_secrets.clone();
        let mut deploy = |revision: &Revision, canary| {
            let secrets = backup.secrets(&saved.id, revision)?;
            let left_out = revision.secrets.0.iter().filter(|_| secrets.is_none());
            left_out.for_each(|(name, sealed)| former.add(name, sealed));
            let secrets = secrets.filter(|it| !it.0.is_empty());
            let change = ChangeBody { secrets, canary, ..<_>::default() };
            anyhow::Ok(bare::deploy_of(revision.clone(), change))
        };
        let stable = deploy(&release.stable, None)?;
        let canary = release.canary.as_ref().map(|it| deploy(&it.revision, Some(it.percent)));
        let body = RestoreBody {
            stable,
            canary: canary.transpose()?,
            erase: self.erases && !self.has_begun,
            hold: saved.current.cause == Cause::Hold,
            former_secrets: if *self.id == saved.id {
                former
            } else {
                former.sealed_for(&saved.id)
            },
        };
        self.at = client.restore(self.id, &body, self.at).await?.generation;
        self.has_begun = true;
        exit::took_partial_effect(RUN_AGAIN);
        Ok(())
    }

    async fn fill(
        mut self,
        mut values: Values<'_, impl Iterator<Item = anyhow::Result<(usize, SavedValue)>>>,
    ) -> anyhow::Result<Restored> {
        let Steps { restore, shard, id, saved, .. } = self;
        let (client, whole) = (restore.client, release(saved));
        for revision in whole.revisions() {
            restore.upload(id, shard, revision).await?;
        }
        let prefix = format!("{}{:032x}", Release::FILLING_PREFIX, rand::random::<u128>());
        let routes = vec![Route { prefix, ..whole.stable.routes[0].clone() }];
        let stable = Revision { routes, schedules: Vec::new(), jobs: None, ..whole.stable.clone() };
        let mut filling = Release { stable, canary: None };
        let domains = if *id == saved.id { &saved.domains[..] } else { &[] };
        if self.erases || !domains.is_empty() {
            self.step(&filling).await?;
        }
        for host in domains {
            match client.change_domain(Method::PUT, id, host).await {
                Err(error) if exit::is(&error, Code::Conflict) => {
                    output::progress(format_args!(
                        "warning: {id} does not get {host} back: {error:#}"
                    ));
                }
                added => added?,
            }
        }
        let mut restored = Restored { service: id.service.clone(), generation: None, values: 0 };
        while let Some((store, entries)) = values.next_batch()? {
            let stores = &mut filling.stable.capabilities.key_value_stores;
            // An earlier generation may have had further stores.
            let is_new = !stores.contains(&store);
            stores.extend(is_new.then(|| store.clone()));
            if is_new || !self.has_begun {
                self.step(&filling).await?;
            }
            client
                .set_entries(&format!("{}/stores/{}", service_path(id), escape(&store)), &entries)
                .await?;
            restored.values += entries.len() as u64;
        }
        if let Err(error) = self.step(whole).await {
            let stable = Release { stable: whole.stable.clone(), canary: None };
            if whole.canary.is_some() && self.step(&stable).await.is_ok() {
                exit::took_partial_effect(format_args!(
                    "{id} is restored without its canary. Run the command again for the other services."
                ));
                client.prune(id, NonZeroU32::MIN).await?;
            }
            return Err(error);
        }
        // The code that it had counts as storage until then.
        client.prune(id, NonZeroU32::MIN).await?;
        if client.get::<GenerationRecord>(service_path(id)).await?.cause == Cause::Hold {
            output::progress(format_args!("{id} is on hold."));
        }
        output::progress(format_args!("  {id} is at generation {}", self.at));
        Ok(Restored { generation: Some(self.at), ..restored })
    }
}
