//! Reading one tenant from a backup, as what its owner once sent: uploads, settings, secrets and values.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use torpor_files::Listing;
use torpor_model::activation::Secrets;
use torpor_model::files::{Role, part_name};
use torpor_model::tenant::{Quotas, TenantState};
use torpor_model::{Digest, Name, Revision, ServiceId};
use torpor_packs::Record;
use torpor_state::backup::tenant::{Excerpt, SavedExpiries, SavedService, SavedValue};

use super::{Restoring, flattened};
use crate::code::FileUpload;

pub struct SavedTenant<'a> {
    /// As in the tenant's status.
    pub ownership: u64,
    pub quotas: Quotas,
    /// Those that have any of its services.
    pub shards: Vec<SavedShard<'a>>,
}

pub struct SavedShard<'a> {
    backup: &'a Restoring,
    place: usize,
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
        let (mut found, mut quotas) = (Vec::new(), None);
        for shard in 0..self.manifest.shards.len() {
            let rows = read(shard, &prefixes)?;
            found.push((rows.standing(tenant)?, rows.services(tenant)?));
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
        let mut shards = Vec::new();
        for (place, (standing, mut ids)) in found.into_iter().enumerate() {
            ids.retain(|id| only.is_none_or(|only| *only == id.service));
            if ids.is_empty() {
                continue;
            }
            let rows = read(place, &Excerpt::prefixes_of_services(&ids))?;
            let saved = ids.into_iter().filter_map(|id| rows.service(id).transpose());
            let mut services = saved.collect::<Result<Vec<_>, _>>()?;
            services.retain(|it| !standing.ownership().came_after(it.current.generation));
            services.sort_by(|one, other| one.data.cmp(&other.data));
            let data = services.iter().map(|it| it.data.clone()).collect();
            shards.push(SavedShard { backup: self, place, services, data, shared: <_>::default() });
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
        Ok(SavedTenant { ownership, quotas: quotas.unwrap_or_default(), shards })
    }

    /// None unless the key opens them all.
    pub fn secrets(&self, id: &ServiceId, revision: &Revision) -> anyhow::Result<Option<Secrets>> {
        Ok(revision.secrets.open(self.key()?.as_ref(), id).ok())
    }
}

impl SavedShard<'_> {
    /// The values of all its services in one pass, each after the place of its service.
    pub fn values(&self) -> impl Iterator<Item = anyhow::Result<(usize, SavedValue)>> {
        let mut expiries = SavedExpiries::default();
        let value = move |row: anyhow::Result<torpor_state::Row>| {
            let row = row?;
            let place = self.data.partition_point(|it| *it <= row.key) - 1;
            Ok(self.services[place].value(row, &mut expiries)?.map(|value| (place, value)))
        };
        self.backup.rows(self.place, Some(&self.data)).map(value).filter_map(Result::transpose)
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
