//! Finding one tenant in the rows of a backup, which are read by the beginnings of their keys.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use torpor_model::call::job::SavedJob;
use torpor_model::domain::Host;
use torpor_model::key_value::{Expiry, Write};
use torpor_model::secret::{Fingerprints, Sealed};
use torpor_model::tenant::Quotas;
use torpor_model::{Generation, Name, Release, ServiceId};

use crate::data_account::Account;
use crate::disk::LogPosition;
use crate::jobs::doubted::{JobRow, calls_others};
use crate::jobs::saved::JobReader;
use crate::recovery::UNSETTLED;
use crate::rows::{self, DiskError, Key, Row, Rows, Space};
use crate::spaces::Layout;
use crate::unsettled::lost_in_backup;
use crate::{
    CallRecord, GroupClock, GroupTime, Life, LogSegments, Point, SavedOutcome, ShardResponse,
    Standing, State, catalog, key_value, restored_keys, secrets,
};

/// Some rows of one shard.
pub struct Excerpt(BTreeMap<Bytes, Bytes>);

/// A service that was not deleted.
pub struct SavedService {
    pub id: ServiceId,
    pub generation: Generation,
    /// None if it was being restored, and so has only a part of its data.
    pub release: Option<Release>,
    pub is_held: bool,
    calls_others: bool,
    pub domains: Vec<Host>,
    /// Of the secrets that had left its history.
    pub former_secrets: Fingerprints,
    /// Those that only its earlier generations had.
    pub replaced_secrets: Vec<(String, Sealed)>,
    /// Begins the rows of its data.
    pub data: Bytes,
}

/// A piece of a service's data.
pub enum Saved {
    Value { store: String, key: String, write: Write },
    Job(Box<SavedJob>),
}

/// Puts together the pieces that take several rows.
pub struct DataReader {
    /// By the rows of their values, which have yet to come. A service's expiries lie before all of its stores.
    expiries: BTreeMap<Vec<u8>, u64>,
    jobs: JobReader,
}

impl FromIterator<Row> for Excerpt {
    fn from_iter<T: IntoIterator<Item = Row>>(rows: T) -> Excerpt {
        Excerpt(rows.into_iter().map(|row| (row.key, row.value)).collect())
    }
}

impl Rows for Excerpt {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(self.0.get(key).cloned())
    }

    fn scan(&self, start: &[u8], end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError> {
        let rows = self.0.range(Bytes::copy_from_slice(start)..).take_while(|it| it.0 < end);
        Ok(rows
            .take(limit)
            .map(|(key, value)| Row { key: key.clone(), value: value.clone() })
            .collect())
    }
}

fn in_order(keys: impl IntoIterator<Item = Key>) -> Vec<Bytes> {
    let mut keys = Vec::from_iter(keys.into_iter().map(|key| Bytes::from(key.0)));
    keys.sort();
    keys
}

impl Excerpt {
    /// What the next three need, and [`Excerpt::end`].
    pub fn prefixes_of_tenant(tenant: &Name) -> Vec<Bytes> {
        let named = [Space::Standing, Space::Listing].map(|it| Key::new(it).name(tenant.as_str()));
        let own = [Space::Tenant, Space::QuotaAccount].map(|it| Key::of_tenant(it, tenant));
        in_order(named.into_iter().chain(own).chain([Key::new(Space::Clock)]))
    }

    pub fn standing(&self, tenant: &Name) -> Result<Standing, DiskError> {
        Standing::load(self, tenant)
    }

    /// None unless it is the shard of a tenant that exists.
    pub fn quotas(&self, tenant: &Name) -> Result<Option<Quotas>, DiskError> {
        let exists = self.get(&Key::of_tenant(Space::Tenant, tenant).0)?.is_some();
        let account = self.get(&Key::of_tenant(Space::QuotaAccount, tenant).0)?;
        let quotas = rows::take_or_default(&mut &account.clone().unwrap_or_default()[..])?;
        Ok((exists || account.is_some()).then_some(quotas))
    }

    pub fn services(&self, tenant: &Name) -> Result<Vec<ServiceId>, DiskError> {
        let listed = catalog::services(self, tenant, None, usize::MAX)?.into_iter();
        Ok(listed.map(|it| ServiceId { tenant: tenant.clone(), service: it.name }).collect())
    }

    /// What [`Excerpt::service`] needs.
    pub fn prefixes_of_services(services: &[ServiceId]) -> Vec<Bytes> {
        let spaces = [Space::Generation, Space::Account, Space::FormerSecrets];
        in_order(services.iter().flat_map(|id| spaces.map(|space| Key::of_service(space, id))))
    }

    pub fn service(&self, id: ServiceId) -> Result<Option<SavedService>, DiskError> {
        let (current, life) = Life::load(self, &id)?;
        let Some(current) = current.filter(|_| life.exists()) else { return Ok(None) };
        let epoch = Account::load(self, &id)?.epoch;
        let history = catalog::history(self, &id, catalog::NEWEST).beyond(1)?;
        let replaced = secrets::gone(&current, history.iter().map(|it| &*it.record));
        Ok(Some(SavedService {
            generation: current.generation,
            release: current.release.clone().filter(|_| !matches!(life.state, State::Filling(_))),
            is_held: life.is_held,
            calls_others: calls_others(&current),
            domains: Vec::new(),
            former_secrets: secrets::former(self, &id)?,
            replaced_secrets: replaced.map(|(name, it)| (name.clone(), it.clone())).collect(),
            data: Key::of_service(Space::Values, &id).number(epoch.0).0.into(),
            id,
        }))
    }

    /// What [`Excerpt::domains`] needs. A domain lies in the shard of its own name.
    pub fn prefixes_of_domains<'a>(services: impl Iterator<Item = &'a ServiceId>) -> Vec<Bytes> {
        in_order(services.map(|id| Key::of_service(Space::DomainListing, id)))
    }

    pub fn domains(&self, service: &ServiceId) -> Result<Vec<Host>, DiskError> {
        let listed = Key::of_service(Space::DomainListing, service);
        listed.scan(self, &listed.end(), usize::MAX)
    }
}

impl Excerpt {
    /// The last entry of a shard whose rows end with the one at `index`, and the time on its clock.
    pub fn end(&self, index: u64) -> Result<(Point, GroupTime), DiskError> {
        let (segment, position) =
            (LogSegments::load(self)?.current, LogPosition { term: 0, index });
        Ok((Point { segment, position }, GroupClock::load(self)?.now))
    }
}

impl SavedService {
    /// Begins the rows that [`DataReader::doubt`] takes.
    pub fn doubted_jobs(&self) -> Bytes {
        [&[UNSETTLED], &self.data[..]].concat().into()
    }
}

impl DataReader {
    /// For a shard whose clock showed `now`.
    pub fn new(now: GroupTime) -> DataReader {
        DataReader { expiries: BTreeMap::new(), jobs: JobReader::new(now) }
    }

    /// Takes all such rows before any of the data.
    pub fn doubt(&mut self, service: &SavedService, row: Row) -> Result<(), DiskError> {
        let open: Option<SavedJob> = rows::decode(&row.value)?;
        if open.is_some() || service.calls_others {
            let instead = self.jobs.doubted.entry(row.key.slice(1..)).or_default();
            *instead = open.or(instead.take());
        }
        Ok(())
    }

    /// The doubted jobs that have left no record before this key, or before the end, each after its record's key.
    pub fn missed(&mut self, key: Option<&Bytes>) -> Vec<(Bytes, Saved)> {
        let mut missed = Vec::new();
        while let Some(first) = self.jobs.doubted.first_entry()
            && key.is_none_or(|key| first.key() < key)
        {
            let (key, open) = first.remove_entry();
            missed.extend(open.map(|it| (key, Saved::Job(it.into()))));
        }
        missed
    }

    /// Takes each row under a service's `data` in turn.
    pub fn read(&mut self, data: &Bytes, row: Row) -> Result<Option<Saved>, DiskError> {
        if let Some(kind) = JobRow::of(&row.key) {
            return Ok(self.jobs.read(kind, &row)?.map(|it| Saved::Job(it.into())));
        }
        let names = &row.key[data.len()..];
        // No store can have such a name.
        if names.starts_with(b"#") {
            self.expiries.extend(key_value::expiry_in(&row, data)?);
            return Ok(None);
        }
        let (store, key) = str::from_utf8(names)
            .ok()
            .and_then(|it| it.split_once('\0'))
            .ok_or_else(|| DiskError::Damaged("a value has no store or no key".into()))?;
        let expiry = self.expiries.remove(&row.key[..]).map_or(Expiry::Never, Expiry::AtUnixMs);
        let write = Write::Set(row.value, expiry);
        Ok(Some(Saved::Value { store: store.into(), key: key.into(), write }))
    }
}

/// Begin the rows that tell which writes earlier restores took back.
pub fn prefixes_of_undone() -> Vec<Bytes> {
    vec![vec![Space::Undone as u8].into()]
}

/// Begin the rows that [`outcome_in`] reads.
pub fn prefixes_of_outcomes() -> Vec<Bytes> {
    vec![vec![Space::Call as u8].into(), vec![UNSETTLED, Space::Call as u8].into()]
}

/// The key whose record the row is, in a shard whose clock showed `now`, and the generation that it ran.
pub fn outcome_in(
    row: &Row,
    tenant: &Name,
    now: GroupTime,
    undone: &Excerpt,
) -> Result<Option<(Name, Generation, SavedOutcome)>, DiskError> {
    let key = row.key.strip_prefix(&[UNSETTLED]).unwrap_or(&row.key);
    let mut names = Layout::Service.names(key).unwrap_or_default().split(|byte| *byte == 0);
    if names.next() != Some(tenant.as_str().as_bytes()) {
        return Ok(None);
    }
    let mut next = || str::from_utf8(names.next()?).ok();
    let named = (|| Some((next()?.parse().ok()?, next()?.parse().ok()?)))();
    let (service, key) = named.ok_or_else(|| DiskError::Damaged("a key has no name".into()))?;
    let (record, wrote) = rows::decode_extended(&row.value)?;
    let (ShardResponse::Call(record) | ShardResponse::CallThatWrote(record, _)) =
        restored_keys::judge(undone, record, wrote)?
    else {
        unreachable!("it gives the record back")
    };
    let CallRecord { request, generation, kept_until, recorded, .. } = record;
    let recorded = recorded.unwrap_or_else(|| lost_in_backup().into());
    let kept_for = Duration::from_millis(kept_until.0.saturating_sub(now.0));
    Ok(Some((service, generation, SavedOutcome { key, request, recorded, kept_for })))
}
