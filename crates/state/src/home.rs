//! The hash that each row and each query belongs to, which says where it goes when a shard splits.

use std::ops::RangeInclusive;

use torpor_model::ServiceId;

use super::rows::{self, DiskError, Row, Rows, RowsMut, Space};
use super::schedules::Due;
use super::spaces::{Description, Home};
use super::storage::Charged;
use super::{Query, expiry};
use crate::legacy::countersign;
use crate::map::Hash;

impl Query {
    /// None for one that is about a whole group.
    pub fn home(&self) -> Option<Hash> {
        Some(match self {
            Query::Generations { service, .. }
            | Query::FormerSecrets { service }
            | Query::Route { service }
            | Query::Life { service }
            | Query::Code { service, .. }
            | Query::Writes { service, .. }
            | Query::Schedules { service } => Hash::of_service(service),
            Query::Call { service, key } | Query::LargeCall { service, key, .. } => {
                Hash::of_call(service, key)
            }
            Query::KeyValue { access, .. } => access.hash(),
            Query::Holds { home, .. } => *home,
            Query::Name(host) | Query::Challenge { host, .. } => Hash::of_host(host),
            Query::Bind(query) => Hash::of_host(&query.host),
            Query::Certificates(query) => query.hash(),
            Query::Page(cursor) => cursor.start,
            Query::Upload(upload) => Hash::of_service(&upload.service),
            Query::Growth(change) | Query::GrowthWithin(change, _) | Query::Recipe(change) => {
                Hash::of_service(&change.service)
            }
            Query::Token { tenant, .. } | Query::Tenant { tenant, .. } => Hash::of_tenant(tenant),
            Query::Time
            | Query::Unsettled { .. }
            | Query::OpenJobs { .. }
            | Query::Map
            | Query::Step(_)
            | Query::Survey(_)
            | Query::Services { .. }
            | Query::Domains { .. }
            | Query::JobIndex { .. }
            | Query::Due { .. } => {
                return None;
            }
        })
    }
}

/// Whether the successor with this range gets the row.
fn is_within(key: &[u8], value: &[u8], range: &RangeInclusive<Hash>) -> Result<bool, DiskError> {
    let unknown = || DiskError::Damaged(format!("a row has the unknown key {key:?}"));
    let (home, rest) = (Description::of(key).ok_or_else(unknown)?.home, &key[1..]);
    let hash = |bytes: Option<&[u8; 8]>| bytes.map(|it| Hash(u64::from_be_bytes(*it)));
    let found = match home {
        Home::Everywhere => return Ok(true),
        Home::Recounted => return Ok(false),
        Home::KeptRow => return is_within(rest.get(8..).ok_or_else(unknown)?, &[], range),
        Home::FirstHashOrCountersign
            if hash(rest.first_chunk()).is_some_and(countersign::are_at) =>
        {
            return Ok(true);
        }
        Home::FirstHash | Home::FirstHashOrCountersign => hash(rest.first_chunk()),
        Home::LastHash => hash(rest.last_chunk()),
        Home::NamedService => service_named(rest).as_ref().map(Hash::of_service),
        Home::DueService => Some(Hash::of_service(&rows::decode::<Due>(value)?.service)),
    };
    Ok(range.contains(&found.ok_or_else(unknown)?))
}

pub(super) fn service_named(names: &[u8]) -> Option<ServiceId> {
    let mut names = names.split(|byte| *byte == 0).map(|it| str::from_utf8(it).ok()?.parse().ok());
    Some(ServiceId { tenant: names.next()??, service: names.next()?? })
}

/// Gives a successor a row of its parent that it has not been given before, if that lies in its range.
pub fn inherit_row(
    Row { key, value }: &Row,
    successor: &mut impl RowsMut,
    range: &RangeInclusive<Hash>,
) -> Result<(), DiskError> {
    let mut successor = Charged::new(successor);
    add(key, value, &mut successor, range)?;
    successor.settle_inheritance()
}

/// Follows a change to a key of the parent that [`inherit_row`] has passed. Without a value, a deletion.
pub fn inherit_change(
    key: &[u8],
    value: Option<&[u8]>,
    successor: &mut impl RowsMut,
    range: &RangeInclusive<Hash>,
) -> Result<(), DiskError> {
    let is_expiry = key[0] == Space::Expiry as u8;
    let mut successor = Charged::new(successor);
    if Description::of(key).is_none_or(|it| it.home != Home::Recounted)
        && (is_expiry || value.is_none())
        && let Some(earlier) = successor.get(key)?
    {
        successor.delete(key)?;
        if is_expiry {
            expiry::refund(&mut successor, &earlier)?;
        }
    }
    value.map_or(Ok(()), |value| add(key, value, &mut successor, range))?;
    successor.settle_inheritance()
}

fn add(
    key: &[u8],
    value: &[u8],
    successor: &mut impl RowsMut,
    range: &RangeInclusive<Hash>,
) -> Result<(), DiskError> {
    if !is_within(key, value, range)? {
        return Ok(());
    }
    successor.put(key, value)?;
    if key[0] == Space::Expiry as u8 { expiry::charge_again(successor, value) } else { Ok(()) }
}
