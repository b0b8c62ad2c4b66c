//! Questions that every shard answers for its own rows. Whoever asks merges the pages.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::Name;
use torpor_model::domain::Host;
use torpor_model::tenant::{AuditEntry, Day, Holdings, TenantDay};

use super::audit::{self, StoredEntry};
use super::rows::{self, DiskError, Key, Rows, Space};
use super::{
    LastingDeletion, Lifecycle, ShardResponse, Standing, UnsealedDeletion, catalog, roster, storage,
};
use crate::domains::{self, Binding};
use crate::map::Hash;

/// Before every name.
const STORAGE_PLACE: &[u8] = &[0];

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
    /// Each service of a tenant, in the place of its name, and before them all that the tenant stores.
    Holdings(Name),
    Audit(Name),
    /// Of all tenants that were ever suspended or deleted, as their own shards have them.
    Standings,
    /// The same, as each shard has copied them.
    CopiedStandings,
    /// Those of the services with these hashes.
    Domains(RangeInclusive<Hash>),
    /// As `Holdings`, for a tenant that may have become full. Each leader also asks for its quota grant, as one
    /// whose shard is idle has no other cause to.
    Recount(Name),
    /// As each shard has them. A place is a name.
    UnsealedDeletions,
    /// What all tenants have used on each of these days.
    Days(RangeInclusive<Day>),
}

impl Topic {
    /// Whether a recovered shard asks about it before it serves.
    pub fn is_of_refresh(&self) -> bool {
        matches!(
            self,
            Topic::Standings
                | Topic::CopiedStandings
                | Topic::Domains(_)
                | Topic::UnsealedDeletions
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Item {
    Tenant,
    Holdings(Holdings),
    Audit(AuditEntry),
    Standing(Name, Standing),
    Domain(Box<(Host, Binding)>),
    /// In place of a copied standing.
    Deleted(Name, LastingDeletion),
    Unsealed(Name, UnsealedDeletion),
    /// In place of `Tenant`, from the tenant's own shard.
    TenantInDoubt,
    Day(Box<TenantDay>),
}

/// By their places. Where two shards give one, they give the same item, holdings that add up, or what each knows of one tenant.
pub type Items = BTreeMap<Bytes, Item>;

impl Survey {
    pub(super) fn query(&self, rows: &impl Rows) -> Result<ShardResponse, DiskError> {
        Ok(ShardResponse::Survey(match &self.topic {
            Topic::Tenants => self.tenants(rows)?,
            Topic::Holdings(tenant) | Topic::Recount(tenant) => self.holdings(rows, tenant)?,
            Topic::Audit(tenant) => self.audit(rows, tenant)?,
            Topic::Days(days) => crate::tenants::usage::days(rows, days, &self.after, self.limit)?,
            Topic::Standings => self.standings(rows)?,
            Topic::CopiedStandings => Standing::copies(rows, &self.after, self.limit)?,
            Topic::UnsealedDeletions => UnsealedDeletion::page(rows, &self.after, self.limit)?,
            Topic::Domains(services) => domains::survey(rows, services, &self.after, self.limit)?,
        }))
    }

    fn tenants(&self, rows: &impl Rows) -> Result<Items, DiskError> {
        let mut items = Items::new();
        let mut add = |name: &[u8], item| {
            if *name > *self.after {
                items.entry(name.to_vec().into()).or_insert(item);
            }
            if items.len() > self.limit {
                items.pop_last();
            }
        };
        let past = |space, name: &[u8]| Key::new(space).bytes(name).bytes(&[1]);
        let (start, end) = (past(Space::Roster, &self.after), Key::new(Space::Roster).end());
        for row in rows.scan(&start.0, &end.0, self.limit)? {
            let is_in_doubt = roster::is_in_doubt(&row.value);
            add(
                first_name(&row.key[1..]),
                if is_in_doubt { Item::TenantInDoubt } else { Item::Tenant },
            );
        }
        let (mut start, end) = (past(Space::Listing, &self.after), Key::new(Space::Listing).end());
        for _ in 0..self.limit {
            let Some(row) = rows.scan(&start.0, &end.0, 1)?.pop() else { break };
            add(first_name(&row.key[1..]), Item::Tenant);
            start = past(Space::Listing, first_name(&row.key[1..]));
        }
        Ok(items)
    }

    fn holdings(&self, rows: &impl Rows, tenant: &Name) -> Result<Items, DiskError> {
        let after = str::from_utf8(&self.after).ok().and_then(|name| name.parse().ok());
        let item = |place, services, storage_bytes| {
            (Bytes::copy_from_slice(place), Item::Holdings(Holdings { services, storage_bytes }))
        };
        let listed = catalog::services(rows, tenant, after.as_ref(), self.limit)?;
        let mut items: Items =
            listed.iter().map(|it| item(it.name.as_str().as_bytes(), 1, 0)).collect();
        if self.after.is_empty() {
            items.extend([item(STORAGE_PLACE, 0, storage::stored_by(rows, tenant)?)]);
        }
        Ok(items)
    }

    fn standings(&self, rows: &impl Rows) -> Result<Items, DiskError> {
        let all = Key::new(Space::Lifecycle);
        let start = all.clone().bytes(&self.after).bytes(&[0]);
        let mut items = Items::new();
        for row in rows.scan(&start.0, &all.end().0, self.limit)? {
            let Lifecycle { standing, .. } = rows::decode(&row.value)?;
            items.insert(row.key.slice(1..), Item::Standing(roster::tenant_of(&row)?, standing));
        }
        Ok(items)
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
