//! Questions that every shard answers for its own rows. Whoever asks merges the pages.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::activation::ComponentFacts;
use torpor_model::tenant::{AuditEntry, Holdings};
use torpor_model::{Generation, Name, Release, ServiceId};

use super::audit::{self, StoredEntry};
use super::rows::{self, DiskError, Key, Rows, Space};
use super::{Found, catalog, key_value};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    pub topic: Topic,
    /// Only items with a later place. Every place is later than the empty one.
    pub after: Bytes,
    pub limit: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Topic {
    /// Those that were created, and those that only have services. A place is a name.
    Tenants,
    /// What each service of a tenant holds. A place is its name.
    Holdings(Name),
    Audit(Name),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Item {
    Tenant,
    Holdings(Holdings),
    Audit(AuditEntry),
}

/// By their places, which no two shards give to different items.
pub type Items = BTreeMap<Bytes, Item>;

impl Survey {
    pub(super) fn query(&self, rows: &impl Rows) -> Result<Found, DiskError> {
        Ok(Found::Survey(match &self.topic {
            Topic::Tenants => self.tenants(rows)?,
            Topic::Holdings(tenant) => self.holdings(rows, tenant)?,
            Topic::Audit(tenant) => self.audit(rows, tenant)?,
        }))
    }

    fn tenants(&self, rows: &impl Rows) -> Result<Items, DiskError> {
        let mut items = Items::new();
        let mut add = |name: &[u8]| {
            items.extend((*name > *self.after).then(|| (name.to_vec().into(), Item::Tenant)));
            if items.len() > self.limit {
                items.pop_last();
            }
        };
        let past = |space, name: &[u8]| Key::new(space).bytes(name).bytes(&[1]);
        let (start, end) = (past(Space::Roster, &self.after), Key::new(Space::Roster).end());
        for row in rows.scan(&start.0, &end.0, self.limit)? {
            add(first_name(&row.key[1..]));
        }
        let (mut start, end) = (past(Space::Listing, &self.after), Key::new(Space::Listing).end());
        for _ in 0..self.limit {
            let Some(row) = rows.scan(&start.0, &end.0, 1)?.pop() else { break };
            add(first_name(&row.key[1..]));
            start = past(Space::Listing, first_name(&row.key[1..]));
        }
        Ok(items)
    }

    fn holdings(&self, rows: &impl Rows, tenant: &Name) -> Result<Items, DiskError> {
        let after = str::from_utf8(&self.after).ok().and_then(|name| name.parse().ok());
        let item = |name: Name| {
            let place = Bytes::copy_from_slice(name.as_str().as_bytes());
            let service = ServiceId { tenant: tenant.clone(), service: name };
            let mut held = holdings_now(rows, &service)?;
            held.storage_bytes += key_value::stored_bytes(rows, &service)?;
            Ok((place, Item::Holdings(held)))
        };
        let listed = catalog::services(rows, tenant, after.as_ref(), self.limit)?;
        listed.into_iter().map(|summary| item(summary.name)).collect()
    }

    fn audit(&self, rows: &impl Rows, tenant: &Name) -> Result<Items, DiskError> {
        let trail = audit::trail(tenant);
        let start = trail.clone().bytes(&self.after).bytes(&[0]);
        let mut items = Items::new();
        for row in rows.scan(&start.0, &trail.end().0, self.limit)? {
            let (entry, _): StoredEntry = rows::decode(&row.value)?;
            items.insert(row.key.slice(trail.0.len()..), Item::Audit(entry));
        }
        Ok(items)
    }
}

fn first_name(key: &[u8]) -> &[u8] {
    key.split(|byte| *byte == 0).next().unwrap_or(key)
}

/// The service itself and its code, without its data.
pub(super) fn holdings_now(rows: &impl Rows, service: &ServiceId) -> Result<Holdings, DiskError> {
    let current = catalog::generations(rows, service, Generation(u64::MAX), 1)?.pop();
    holdings_of(rows, service, current.as_ref().and_then(|it| it.record.release.as_ref()))
}

pub(super) fn holdings_of(
    rows: &impl Rows,
    service: &ServiceId,
    release: Option<&Release>,
) -> Result<Holdings, DiskError> {
    let Some(release) = release else { return Ok(Holdings::default()) };
    let routes = release.revisions().flat_map(|revision| &revision.routes);
    let mut storage_bytes = 0;
    for component in routes.map(|route| route.component).collect::<BTreeSet<_>>() {
        let facts: Option<ComponentFacts> = catalog::code_key(service, component).get(rows)?;
        storage_bytes += facts.map_or(0, |facts| facts.size_bytes);
    }
    Ok(Holdings { services: 1, storage_bytes })
}
