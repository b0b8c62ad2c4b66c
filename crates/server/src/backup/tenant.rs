//! Reading one tenant from a backup, as what its owner once sent: uploads, settings, secrets, values and jobs.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::iter::Peekable;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use torpor_files::Listing;
use torpor_model::activation::Secrets;
use torpor_model::call::job::JobRest;
use torpor_model::files::{Role, part_name};
use torpor_model::key_value::{Batch, OPERATION_BYTES_MAX, OPERATION_KEYS_MAX};
use torpor_model::secret::{Fingerprints, SealedSecrets, SecretKey};
use torpor_model::tenant::{Quotas, TenantState};
use torpor_model::{Digest, Name, Revision, ServiceId};
use torpor_packs::Record;
use torpor_state::backup::tenant::{DataReader, Excerpt, Saved, SavedService};
use torpor_state::{GroupTime, Point, Row};

use super::fill::FormerValues;
use super::plant::Items;
use super::source::{self, Post};
use super::{Fill, Restoring, flattened};
use crate::code::FileUpload;
use crate::setup::secret_key;

/// Of one service's replaced secrets, so much is hashed anew for a cluster with another key.
const FORMER_VALUES_BYTES_MAX: usize = 64 << 10;

/// How the running cluster that gets a tenant stands to the backup.
#[derive(Clone, Copy)]
pub struct Cluster {
    /// The backup is of it.
    pub is_origin: bool,
    /// Its key of secrets opens what the backup has sealed.
    pub has_the_key: bool,
    /// The backup lies in a bucket, and neither that key nor a given one has signed it.
    pub doubts_backup: bool,
}

pub struct SavedTenant<'a> {
    /// As in the tenant's status.
    pub ownership: u64,
    pub quotas: Quotas,
    pub(super) name: Name,
    /// Of each shard of the backup: the last generation of an earlier owner, and the time on its clock.
    pub(super) ledgers: Vec<(torpor_model::Generation, GroupTime)>,
    /// Those that have any of its services.
    pub shards: Vec<SavedShard<'a>>,
}

pub struct SavedShard<'a> {
    backup: &'a Restoring,
    place: usize,
    /// Its last entry.
    pub end: Point,
    now: GroupTime,
    /// In the order of their rows.
    pub services: Vec<SavedService>,
    data: Vec<Bytes>,
    /// The engines and bases that were read so far.
    shared: RefCell<HashMap<Digest, Record>>,
}

pub enum Upload {
    Component(Bytes),
    Part(Bytes),
    Listing(Bytes),
}

impl Restoring {
    /// Finds all of a tenant's services, or `only` one.
    pub fn tenant(&self, tenant: &Name, only: Option<&Name>) -> anyhow::Result<SavedTenant<'_>> {
        let read = |shard, prefixes: &[Bytes]| {
            self.rows(shard, Some(prefixes)).collect::<Result<Excerpt, _>>()
        };
        let (prefixes, number) = (Excerpt::prefixes_of_tenant(tenant), self.number);
        let (mut found, mut ends, mut quotas) = (Vec::new(), Vec::new(), None);
        for shard in 0..self.manifest.shards.len() {
            let rows = read(shard, &prefixes)?;
            found.push((rows.standing(tenant)?, rows.services(tenant)?));
            ends.push(rows.end(self.manifest.shards[shard].part.index)?);
            quotas = quotas.or(rows.quotas(tenant)?);
        }
        let ownership = found[0].0.deletion;
        ensure!(
            found
                .iter()
                .all(|(it, _)| it.deletion == ownership && it.state != TenantState::Deleting),
            "{tenant} was being deleted during backup {number}: choose another with --number"
        );
        ensure!(
            quotas.is_some() || found.iter().any(|(_, services)| !services.is_empty()),
            "backup {number} has no tenant {tenant}: choose an earlier one with --number"
        );
        let ledgers = found.iter().zip(&ends).map(|((it, _), end)| (it.floor, end.1)).collect();
        let mut shards = Vec::new();
        for (place, (standing, mut ids)) in found.into_iter().enumerate() {
            ids.retain(|id| only.is_none_or(|only| *only == id.service));
            if ids.is_empty() {
                continue;
            }
            let rows = read(place, &Excerpt::prefixes_of_services(&ids))?;
            let saved = ids.into_iter().filter_map(|id| rows.service(id).transpose());
            let mut services = saved.collect::<Result<Vec<_>, _>>()?;
            services.retain(|it| !standing.ownership().came_after(it.generation));
            services.sort_by(|one, other| one.data.cmp(&other.data));
            let data = services.iter().map(|it| it.data.clone()).collect();
            let (end, now) = ends[place];
            shards.push(SavedShard {
                backup: self,
                place,
                end,
                now,
                services,
                data,
                shared: <_>::default(),
            });
        }
        if let Some(service) = only {
            ensure!(
                shards.iter().any(|it| !it.services.is_empty()),
                "backup {number} has no service {tenant}/{service}: choose an earlier one with --number"
            );
        }
        let mut services = Vec::from_iter(shards.iter_mut().flat_map(|it| &mut it.services));
        let prefixes = Excerpt::prefixes_of_domains(services.iter().map(|it| &it.id));
        for shard in 0..self.manifest.shards.len() {
            let rows = read(shard, &prefixes)?;
            for service in &mut services {
                service.domains.extend(rows.domains(&service.id)?);
            }
        }
        let (quotas, name) = (quotas.unwrap_or_default(), tenant.clone());
        Ok(SavedTenant { ownership, quotas, name, ledgers, shards })
    }

    pub async fn meet(&self, post: impl Post) -> anyhow::Result<Cluster> {
        let (signer, given) = (source::ask_signature(&self.manifest, &post).await?, self.key()?);
        let is_signed = signer.signature.is_some() && signer.signature == self.manifest.signature;
        let key = self.manifest.key.or(given.as_ref().map(secret_key::check_value));
        let is_origin = signer.cluster == self.manifest.cluster;
        Ok(Cluster {
            is_origin,
            has_the_key: key.map_or(is_origin, |key| signer.key == Some(key)),
            doubts_backup: self.location.is_bucket() && given.is_none() && !is_signed,
        })
    }

    /// What hides the secrets that the service had, and that it will not have as `id`: fingerprints that the cluster can
    /// use, and values for it to make its own of.
    pub fn former_secrets(
        &self,
        saved: &SavedService,
        id: &ServiceId,
        cluster: Cluster,
    ) -> anyhow::Result<(Fingerprints, Vec<FormerValues>)> {
        let (mut former, mut values, key) = (saved.former_secrets.clone(), Vec::new(), self.key()?);
        let revisions = saved.release.iter().flat_map(|it| it.revisions());
        let shut = revisions.filter(|it| it.secrets.open(key.as_ref(), &saved.id).is_err());
        let replaced = saved.replaced_secrets.iter().map(|(name, sealed)| (name, sealed));
        let (mut seen, mut bytes) = (Vec::new(), 0);
        for (name, sealed) in replaced.chain(shut.flat_map(|it| &it.secrets.0)) {
            let one = SealedSecrets([(name.clone(), sealed.clone())].into());
            if seen.contains(&one) {
                continue;
            }
            bytes += torpor_state::size_of(&one);
            match one.open(key.as_ref(), &saved.id) {
                Ok(open) if !cluster.has_the_key && bytes <= FORMER_VALUES_BYTES_MAX => {
                    values.push(FormerValues(Some(open)))
                }
                _ => former.add(name, sealed),
            }
            seen.push(one);
        }
        let former = match cluster.has_the_key {
            false => former.by_length_alone(),
            true if *id == saved.id => former,
            true => former.sealed_for(&saved.id),
        };
        Ok((former, values))
    }

    /// None unless the key opens them all.
    pub fn secrets(&self, id: &ServiceId, revision: &Revision) -> anyhow::Result<Option<Secrets>> {
        Ok(revision.secrets.open(self.key()?.as_ref(), id).ok())
    }
}

/// The data of all services of a shard, in one pass. Each piece comes after the place of its service.
pub struct Data<'a> {
    shard: &'a SavedShard<'a>,
    pieces: Peekable<Items<'a, (usize, Saved)>>,
    key: Option<SecretKey>,
    cluster: Cluster,
    /// Jobs that are left out, as no key at hand opens them.
    pub shut_jobs: u64,
}

impl Data<'_> {
    /// What one request takes of the service at `place`. The pieces of services that were passed over are dropped.
    pub fn next(&mut self, place: usize) -> anyhow::Result<Option<Fill>> {
        while self.pieces.next_if(|it| it.as_ref().is_ok_and(|it| it.0 < place)).is_some() {}
        let size = |piece: &Saved| match piece {
            Saved::Value { key, write, .. } => key.len() + write.value_bytes(),
            Saved::Job(job) => torpor_state::size_of(job),
        };
        let origin = &self.shard.services[place].id;
        let (mut fill, mut count, mut bytes) = (None, 0, 0);
        while let Some(next) = self.pieces.next_if(|next| {
            let Ok((of, piece)) = next else { return true };
            let fits = count < OPERATION_KEYS_MAX && bytes + size(piece) <= OPERATION_BYTES_MAX;
            *of == place
                && match (&fill, piece) {
                    (None, _) => true,
                    (Some(Fill::Values { store, .. }), Saved::Value { store: its, .. }) => {
                        fits && store == its
                    }
                    (Some(fill), piece) => {
                        fits && matches!((fill, piece), (Fill::Jobs { .. }, Saved::Job(_)))
                    }
                }
        }) {
            let (_, mut piece) = next?;
            if let Saved::Job(job) = &mut piece
                && !self.cluster.has_the_key
                && matches!(job.rest, JobRest::Request(_))
                && job.reseal((origin, self.key.as_ref()), (origin, None)).is_err()
            {
                self.shut_jobs += 1;
                continue;
            }
            (count, bytes) = (count + 1, bytes + size(&piece));
            match (&mut fill, piece) {
                (Some(Fill::Values { batch, .. }), Saved::Value { key, write, .. }) => {
                    batch.writes.push((key, write))
                }
                (Some(Fill::Jobs { jobs, .. }), Saved::Job(job)) => jobs.push(*job),
                (_, Saved::Value { store, key, write }) => {
                    let batch = Batch { conditions: Vec::new(), writes: vec![(key, write)] };
                    fill = Some(Fill::Values { store, batch });
                }
                (_, Saved::Job(job)) => {
                    fill = Some(Fill::Jobs { origin: origin.clone(), jobs: vec![*job] })
                }
            }
        }
        Ok(fill)
    }
}

impl SavedShard<'_> {
    pub fn data(&self, cluster: Cluster) -> anyhow::Result<Data<'_>> {
        let mut reader = DataReader::new(self.now);
        let place_of = |key: &[u8]| self.data.partition_point(|it| it[..] <= *key) - 1;
        let doubted = Vec::from_iter(self.services.iter().map(SavedService::doubted_jobs));
        for row in self.backup.rows(self.place, Some(&doubted)) {
            let row = row?;
            reader.doubt(&self.services[place_of(&row.key[1..])], row)?;
        }
        let read = move |row: Option<anyhow::Result<Row>>| {
            let row = row.transpose()?;
            let missed = reader.missed(row.as_ref().map(|it| &it.key)).into_iter();
            let mut pieces = Vec::from_iter(missed.map(|(key, job)| (place_of(&key), job)));
            if let Some(row) = row {
                let place = place_of(&row.key);
                pieces.extend(reader.read(&self.data[place], row)?.map(|piece| (place, piece)));
            }
            Ok(pieces)
        };
        let rows = self.backup.rows(self.place, Some(&self.data)).map(Some).chain([None]);
        let pieces: Items<_> = Box::new(flattened(rows.map(read)));
        let key = self.backup.key()?;
        Ok(Data { shard: self, pieces: pieces.peekable(), key, cluster, shut_jobs: 0 })
    }

    /// All that a revision runs, in the order in which it must be uploaded.
    pub fn uploads(&self, revision: &Revision) -> impl Iterator<Item = anyhow::Result<Upload>> {
        let routes = revision.routes.iter().map(|it| (it.component, it.files.is_some()));
        BTreeSet::from_iter(routes).into_iter().flat_map(|(name, is_listing)| {
            let uploads: anyhow::Result<Box<dyn Iterator<Item = _>>> = match is_listing {
                true => self.site(name).map(|it| Box::new(it) as _),
                false => self.component(name).map(|it| Box::new([Ok(it)].into_iter()) as _),
            };
            uploads.unwrap_or_else(|error| Box::new(flattened([Err(error)].into_iter())))
        })
    }

    fn component(&self, name: Digest) -> anyhow::Result<Upload> {
        let is_new = |name| !self.shared.borrow().contains_key(&name);
        let records = self.backup.records(self.place, vec![name], is_new)?;
        let (own, shared): (Vec<_>, Vec<_>) =
            records.collect::<Result<Vec<_>, _>>()?.into_iter().partition(|it| it.name() == name);
        self.shared.borrow_mut().extend(shared.into_iter().map(|it| (it.name(), it)));
        let find = |wanted| match wanted == name {
            true => own.first().cloned(),
            false => self.shared.borrow().get(&wanted).cloned(),
        };
        torpor_cell::parts::original(name, find).map(Upload::Component)
    }

    fn site(&self, name: Digest) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Upload>>> {
        let read = |kind: FileUpload, record: anyhow::Result<Record>| {
            let record = record?;
            kind.read(&record).with_context(|| format!("{} is damaged", record.name()))
        };
        let mut records = self.backup.records(self.place, vec![name], |_| true)?;
        let json = read(FileUpload::Listing, records.next().expect("one was asked for"))?;
        let Role::Listing { parts } = Listing::parse(&json).map_err(|it| anyhow!(it))?.role()
        else {
            unreachable!("it is a listing")
        };
        let names = parts.into_iter().map(|(digest, _)| part_name(digest)).collect();
        let parts = self.backup.records(self.place, names, |_| true)?;
        let parts = parts.map(move |record| read(FileUpload::Part, record).map(Upload::Part));
        Ok(parts.chain([Ok(Upload::Listing(json))]))
    }
}
