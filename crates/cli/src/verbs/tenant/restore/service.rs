//! The restore of one service: its uploads, and then the three steps that the cluster fences.

use anyhow::{Context, bail, ensure};
use serde::Serialize;
use torpor_model::api::ChangeBody;
use torpor_model::restore::ReleaseBody;
use torpor_model::{
    Cause, Code, Digest, Generation, GenerationRecord, Name, Release, Revision, ServiceId,
};
use torpor_server::backup::{BeginBody, Fill, SavedService, SavedShard, Upload};

use super::{RUN_AGAIN, Restore};
use crate::client::service_path;
use crate::exit::{self, Exit};
use crate::{bare, output};

#[derive(Serialize)]
pub struct Restored {
    pub service: Name,
    /// None if it exists, and was left as it is.
    pub generation: Option<Generation>,
    pub values: u64,
    pub jobs: u64,
}

/// A service that has its data, and takes no call yet.
pub struct Filled<'a> {
    source: (&'a SavedShard<'a>, &'a SavedService),
    id: ServiceId,
    begun: Generation,
    release: Release,
    restored: Restored,
}

impl Restored {
    pub fn left_as_it_is(service: Name) -> Restored {
        Restored { service, generation: None, values: 0, jobs: 0 }
    }
}

impl Filled<'_> {
    pub fn callees(&self) -> impl Iterator<Item = &Name> {
        self.release.revisions().flat_map(|it| &it.capabilities.allowed_services)
    }
}

impl Restore<'_> {
    /// None if it exists, and is left as it is.
    pub async fn fill<'a>(
        &self,
        (shard, saved): (&'a SavedShard<'a>, &'a SavedService),
        data: impl Iterator<Item = anyhow::Result<Fill>>,
    ) -> anyhow::Result<Option<Filled<'a>>> {
        let Restore { arguments, backup, client, .. } = *self;
        let service = saved.id.service.clone();
        let id = &ServiceId { tenant: self.target.clone(), service: service.clone() };
        let mut restored = Restored::left_as_it_is(service);
        // It saves the uploads. The shard decides again.
        if !arguments.replace && client.live(id, None).await?.is_some() {
            if arguments.service.is_some() {
                let advice = "--replace erases its data and history, and --as NAME leaves it alone";
                bail!(Exit::Conflict.because(format_args!("{id} exists: {advice}")));
            }
            return Ok(None);
        }
        let release = self.release(saved, id)?;
        self.upload(id, shard, &release).await?;
        let (former_secrets, former_values) = backup.former_secrets(saved, id, self.cluster)?;
        let begin = BeginBody {
            ownership: self.ownership,
            replace: arguments.replace,
            hold: saved.is_held,
            kept: self.has_its_keys.then_some(shard.end),
            former_secrets,
            former_values,
        };
        let begun = client.begin_restore(id, &begin).await?.generation;
        exit::took_partial_effect(RUN_AGAIN);

        for host in saved.domains.iter().filter(|_| *id == saved.id) {
            match client.fill(id, begun, &Fill::Domain(host.clone())).await {
                Err(error) if exit::is(&error, Code::Conflict) => output::progress(format_args!(
                    "warning: {id} does not get {host} back: {error:#}"
                )),
                added => added?,
            }
        }
        for fill in self.outcomes.of(&id.service).map(Ok).chain(data) {
            let fill = fill?;
            client.fill(id, begun, &fill).await?;
            match fill {
                Fill::Values { batch, .. } => restored.values += batch.writes.len() as u64,
                Fill::Jobs { jobs, .. } => restored.jobs += jobs.len() as u64,
                Fill::Outcomes(_) | Fill::Domain(_) => {}
            }
        }
        Ok(Some(Filled { source: (shard, saved), id: id.clone(), begun, release, restored }))
    }

    pub async fn serve(&self, filled: Filled<'_>) -> anyhow::Result<Restored> {
        let Filled { source, id, begun, release, restored } = filled;
        let generation = self.finish(source, (&id, begun), &release).await?;
        if self.client.get::<GenerationRecord>(service_path(&id)).await?.cause == Cause::Hold {
            output::progress(format_args!("{id} is on hold."));
        }
        output::progress(format_args!("  {id} is at generation {generation}"));
        Ok(Restored { generation: Some(generation), ..restored })
    }

    /// What the service is to run, unless it is plain that the cluster would refuse that after the erasure.
    fn release(&self, saved: &SavedService, id: &ServiceId) -> anyhow::Result<Release> {
        let number = self.backup.number;
        let mut release = saved.release.clone().with_context(|| {
            format!(
                "it was being restored during backup {number}: choose an earlier one with --number"
            )
        })?;
        let has_own_work =
            release.revisions().any(|it| it.jobs.is_some() || !it.schedules.is_empty());
        if *id != saved.id && has_own_work {
            output::progress(format_args!(
                "{id} is a copy, so its schedules and jobs are off until it is deployed."
            ));
            release.revisions_mut().for_each(|it| (it.schedules, it.jobs) = Default::default());
        }
        release.revisions().try_for_each(Revision::validate)?;
        let fits = torpor_model::tenant::check_ceilings(&release.stable.limits, &self.quotas);
        ensure!(fits.is_ok(), "quota_exceeded: {}", fits.unwrap_err());
        Ok(release)
    }

    async fn upload(
        &self,
        id: &ServiceId,
        shard: &SavedShard<'_>,
        release: &Release,
    ) -> anyhow::Result<()> {
        for upload in release.revisions().flat_map(|it| shard.uploads(it)) {
            match upload? {
                Upload::Component(it) => self.client.upload(id, Digest::of(&it), it).await?,
                Upload::Part(it) => self.client.upload_part(id, Digest::of(&it), it).await?,
                Upload::Listing(it) => _ = self.client.upload_listing(id, it).await?,
            }
        }
        Ok(())
    }

    /// The data is there, so the service gets as much of its release as the cluster takes.
    async fn finish(
        &self,
        (shard, saved): (&SavedShard<'_>, &SavedService),
        (id, begun): (&ServiceId, Generation),
        release: &Release,
    ) -> anyhow::Result<Generation> {
        let deploy = |revision: &Revision, canary| {
            let secrets = self.backup.secrets(&saved.id, revision)?.filter(|it| !it.0.is_empty());
            let change = ChangeBody { secrets, canary, ..<_>::default() };
            anyhow::Ok(bare::deploy_of(revision.clone(), change))
        };
        let canary = release.canary.as_ref().map(|it| deploy(&it.revision, Some(it.percent)));
        let (stable, canary) = (deploy(&release.stable, None)?, canary.transpose()?);
        let whole = ReleaseBody { stable, canary, unprepared: false };
        let finish = async |body| self.client.finish_restore(id, begun, body).await;
        let mut finished = finish(&whole).await;
        // Uploads that no generation names are collected after a while.
        if finished.as_ref().is_err_and(|it| exit::is(it, Code::ComponentNotFound)) {
            self.upload(id, shard, release).await?;
            finished = finish(&whole).await;
        }
        let cause = match finished {
            Ok(made) => return Ok(made.generation),
            Err(cause) => cause,
        };
        let fails_to_load = exit::is(&cause, Code::InvalidComponent);
        let without_canary = ReleaseBody { canary: None, ..whole.clone() };
        if whole.canary.is_some()
            && (fails_to_load || exit::is(&cause, Code::QuotaExceeded))
            && finish(&without_canary).await.is_ok()
        {
            return Err(cause.context(Lacking("without its canary: deploy that anew")));
        }
        let unprepared = ReleaseBody { unprepared: true, ..whole.clone() };
        if fails_to_load && finish(&unprepared).await.is_ok() {
            let lack = "with its data, but takes no call until you set its secrets or deploy it";
            return Err(cause.context(Lacking(lack)));
        }
        Err(cause)
    }
}

/// Of a service that is restored, but not as it was. Another run leaves it as it is.
#[derive(Debug, thiserror::Error)]
#[error("restored {0}")]
pub struct Lacking(&'static str);
