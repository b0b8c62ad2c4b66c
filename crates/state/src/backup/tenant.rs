//! Finding one tenant in the rows of a backup, which are read by the beginnings of their keys.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use torpor_model::domain::Host;
use torpor_model::secret::Fingerprints;
use torpor_model::tenant::Quotas;
use torpor_model::{GenerationRecord, Name, ServiceId};

use crate::data_account::Account;
use crate::rows::{self, DiskError, Key, Row, Rows, Space};
use crate::{Standing, catalog, key_value, secrets};

/// Some rows of one shard.
pub struct Excerpt(BTreeMap<Bytes, Bytes>);

/// A service that was not deleted.
pub struct SavedService {
    pub id: ServiceId,
    pub current: Arc<GenerationRecord>,
    pub domains: Vec<Host>,
    /// Of all secrets that `current` no longer has.
    pub former_secrets: Fingerprints,
    /// Begins the rows of its data.
    pub data: Bytes,
}

/// A value of a key-value store.
pub struct SavedValue {
    pub store: String,
    pub key: String,
    pub value: Bytes,
    pub expires_unix_ms: Option<u64>,
}

/// By the rows of their values, which have yet to come. A service's expiries lie before all of its stores.
#[derive(Default)]
pub struct SavedExpiries(BTreeMap<Vec<u8>, u64>);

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
    /// What the next three need.
    pub fn prefixes_of_tenant(tenant: &Name) -> Vec<Bytes> {
        let named = [Space::Standing, Space::Listing].map(|it| Key::new(it).name(tenant.as_str()));
        let own = [Space::Tenant, Space::QuotaAccount].map(|it| Key::of_tenant(it, tenant));
        in_order(named.into_iter().chain(own))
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
        let Some(current) = catalog::current(self, &id)?.filter(|it| it.release.is_some()) else {
            return Ok(None);
        };
        let epoch = Account::load(self, &id)?.epoch;
        let data = Key::of_service(Space::Values, &id).number(epoch.0).0.into();
        let (mut former_secrets, history) =
            (secrets::former(self, &id)?, catalog::history(self, &id, catalog::NEWEST).beyond(1)?);
        secrets::gone(&current, history.iter().map(|it| &*it.record))
            .for_each(|(name, sealed)| former_secrets.add(name, sealed));
        Ok(Some(SavedService { id, current, domains: Vec::new(), former_secrets, data }))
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

impl SavedService {
    /// For a row under `data`. None if it is a job's or an expiry, as only those lie under a name that no store can have.
    pub fn value(
        &self,
        row: Row,
        expiries: &mut SavedExpiries,
    ) -> Result<Option<SavedValue>, DiskError> {
        let names = str::from_utf8(&row.key[self.data.len()..]);
        if row.key[self.data.len()..].starts_with(b"#") {
            expiries.0.extend(key_value::expiry_in(&row, &self.data)?);
            return Ok(None);
        }
        let (store, key) = names
            .ok()
            .and_then(|it| it.split_once('\0'))
            .ok_or_else(|| DiskError::Damaged("a value has no store or no key".into()))?;
        let expires_unix_ms = expiries.0.remove(&row.key[..]);
        Ok(Some(SavedValue {
            store: store.into(),
            key: key.into(),
            value: row.value,
            expires_unix_ms,
        }))
    }
}
