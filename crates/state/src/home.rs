//! The hash that each row and each request belongs to, which says where it goes when a shard splits.

use std::ops::RangeInclusive;

use torpor_model::ServiceId;

use super::rows::{self, DiskError, Row, Rows, RowsMut, Space};
use super::schedules::{Due, ScheduleCommand};
use super::storage::Charged;
use super::{Command, Query, countersign, expiry};
use crate::map::Hash;

impl Command {
    /// None for one that is about a whole group.
    pub fn home(&self) -> Option<Hash> {
        Some(match self {
            Command::RecordCode { service, .. } => Hash::of_service(service),
            Command::Code(command) => return command.home(),
            Command::Domain(command) => return command.home(),
            Command::Recovery(command) => return command.home(),
            Command::Certificates(change, _) => change.hash(),
            Command::Change(change) => Hash::of_service(&change.service),
            Command::KeyValue(command) => command.access.hash(),
            Command::Prune(command) => Hash::of_service(&command.service),
            Command::Tenant(command) => command.hash(),
            Command::Begin(begin) => Hash::of_call(&begin.service, &begin.key),
            Command::Finish(finish) => Hash::of_call(&finish.service, &finish.key),
            Command::PutTenant { tenant } | Command::AddToken { tenant, .. } => {
                Hash::of_tenant(tenant)
            }
            // Others than the leader record one firing at a time.
            Command::Schedules(ScheduleCommand::Record(ended)) => {
                Hash::of_service(&ended.first()?.service)
            }
            Command::Schedules(ScheduleCommand::GiveBack { service, .. }) => {
                Hash::of_service(service)
            }
            Command::Mark
            | Command::AnonymousChange(_)
            | Command::Change0_3(_)
            | Command::Finish0_4(..)
            | Command::KeyValue0_4(..)
            | Command::Change0_4(_)
            | Command::Prune0_4(_)
            | Command::Tenant0_4(_)
            | Command::Sweep0_4
            | Command::Sweep
            | Command::Standing(..)
            | Command::Erase(_)
            | Command::EraseWithoutTraces(_)
            | Command::PublishMap(_)
            | Command::Schedules(_)
            | Command::Placement(_) => return None,
        })
    }
}

impl Query {
    /// None for one that is about a whole group.
    pub fn home(&self) -> Option<Hash> {
        Some(match self {
            Query::Generations { service, .. }
            | Query::Route { service }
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
            Query::Growth(change) | Query::GrowthWithin(change, _) => {
                Hash::of_service(&change.service)
            }
            Query::Token { tenant, .. } | Query::Tenant { tenant, .. } => Hash::of_tenant(tenant),
            Query::Time
            | Query::Unsettled { .. }
            | Query::Map
            | Query::Step(_)
            | Query::Survey(_)
            | Query::Services { .. }
            | Query::Domains { .. }
            | Query::Due { .. } => {
                return None;
            }
        })
    }
}

enum Home {
    At(Hash),
    /// Each successor gets a copy.
    Everywhere,
    /// A total, which each successor adds up from its own rows.
    Recounted,
}

fn home(key: &[u8], value: &[u8]) -> Result<Home, DiskError> {
    let unknown = || DiskError::Damaged(format!("a row has the unknown key {key:?}"));
    let (space, rest) = key.split_first().ok_or_else(unknown)?;
    let hash = |bytes: Option<&[u8; 8]>| bytes.map(|it| Hash(u64::from_be_bytes(*it)));
    let found = match Space::of(*space).ok_or_else(unknown)? {
        Space::Clock
        | Space::Collection
        | Space::Timeline
        | Space::Map
        | Space::Standing
        | Space::OrderPace => {
            return Ok(Home::Everywhere);
        }
        Space::Once if hash(rest.first_chunk()).is_some_and(countersign::are_at) => {
            return Ok(Home::Everywhere);
        }
        Space::Usage | Space::Stored => return Ok(Home::Recounted),
        Space::Expiry => return home(rest.get(8..).ok_or_else(unknown)?, &[]),
        Space::Due => Some(Hash::of_service(&rows::decode::<Due>(value)?.service)),
        Space::Listing => service_named(rest).as_ref().map(Hash::of_service),
        Space::Audit
        | Space::Roster
        | Space::PendingOrder
        | Space::DomainListing
        | Space::CertificateTime => hash(rest.last_chunk()),
        Space::Generation
        | Space::Code
        | Space::Unused
        | Space::Receipt
        | Space::Call
        | Space::Tenant
        | Space::Token
        | Space::Values
        | Space::Account
        | Space::Trash
        | Space::Once
        | Space::QuotaAccount
        | Space::Metered
        | Space::Lifecycle
        | Space::Domain
        | Space::LostDomain
        | Space::HasDomains
        | Space::Retirement
        | Space::ChallengeSeed
        | Space::Certificate
        | Space::Certified
        | Space::AuditIndex
        | Space::Schedule => hash(rest.first_chunk()),
    };
    found.map(Home::At).ok_or_else(unknown)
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
    if !matches!(Space::of(key[0]), Some(Space::Usage | Space::Stored))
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
    match home(key, value)? {
        Home::At(hash) if !range.contains(&hash) => Ok(()),
        Home::Recounted => Ok(()),
        Home::At(_) | Home::Everywhere => {
            successor.put(key, value)?;
            if key[0] == Space::Expiry as u8 {
                expiry::charge_again(successor, value)
            } else {
                Ok(())
            }
        }
    }
}
