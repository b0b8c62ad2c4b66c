//! The hash that each row and each request belongs to, which says where it goes when a shard splits.

use std::ops::RangeInclusive;

use torpor_model::ServiceId;

use super::rows::{self, DiskError, Row, Rows, RowsMut, Space};
use super::schedules::Due;
use super::{Command, Query, expiry};
use crate::map::Hash;

/// Rows that are read at a time. Each may have a mebibyte.
const PAGE_ROWS: usize = 32;

impl Command {
    /// None for one that is about a whole group.
    pub(crate) fn home(&self) -> Option<Hash> {
        Some(match self {
            Command::RecordCode { service, .. } => Hash::of_service(service),
            Command::Code(command) => return command.home(),
            Command::Change(change) => Hash::of_service(&change.service),
            Command::KeyValue(command) => command.access.hash(),
            Command::Tenant(command) => command.hash(),
            Command::Begin(begin) => Hash::of_call(&begin.service, &begin.key),
            Command::Finish(finish) => Hash::of_call(&finish.service, &finish.key),
            Command::PutTenant { tenant } | Command::AddToken { tenant, .. } => {
                Hash::of_tenant(tenant)
            }
            Command::Mark
            | Command::AnonymousChange(_)
            | Command::Sweep
            | Command::PublishMap(_)
            | Command::Schedules(_)
            | Command::Placement(_) => return None,
        })
    }
}

impl Query {
    /// None for one that is about a whole group.
    pub(crate) fn home(&self) -> Option<Hash> {
        Some(match self {
            Query::Generations { service, .. }
            | Query::Code { service, .. }
            | Query::Schedules { service } => Hash::of_service(service),
            Query::Call { service, key } => Hash::of_call(service, key),
            Query::KeyValue { access, .. } => access.hash(),
            Query::Growth(change) => Hash::of_service(&change.service),
            Query::Token { tenant, .. } | Query::Tenant { tenant, .. } => Hash::of_tenant(tenant),
            Query::Map | Query::Survey(_) | Query::Services { .. } | Query::Due { .. } => {
                return None;
            }
        })
    }
}

enum Home {
    At(Hash),
    /// Each heir gets a copy.
    Everywhere,
    /// A total, which each heir adds up from its own rows.
    Recounted,
}

fn home(key: &[u8], value: &[u8]) -> Result<Home, DiskError> {
    let unknown = || DiskError::Damaged(format!("a row has the unknown key {key:?}"));
    let (space, rest) = key.split_first().ok_or_else(unknown)?;
    let hash = |bytes: Option<&[u8; 8]>| bytes.map(|it| Hash(u64::from_be_bytes(*it)));
    let found = match Space::of(*space).ok_or_else(unknown)? {
        Space::Clock | Space::Collection | Space::Timeline | Space::Map => {
            return Ok(Home::Everywhere);
        }
        Space::Usage => return Ok(Home::Recounted),
        Space::Expiry => return home(rest.get(8..).ok_or_else(unknown)?, &[]),
        Space::Due => Some(Hash::of_service(&rows::decode::<Due>(value)?.service)),
        Space::Listing => service_named(rest).as_ref().map(Hash::of_service),
        Space::Audit => hash(rest.last_chunk()),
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
        | Space::Book
        | Space::Metered
        | Space::AuditIndex
        | Space::Schedule => hash(rest.first_chunk()),
    };
    found.map(Home::At).ok_or_else(unknown)
}

pub(super) fn service_named(names: &[u8]) -> Option<ServiceId> {
    let mut names = names.split(|byte| *byte == 0).map(|it| str::from_utf8(it).ok()?.parse().ok());
    Some(ServiceId { tenant: names.next()??, service: names.next()?? })
}

/// Gives a heir, which has no rows yet, those of its parent that lie in its range.
pub fn inherit(
    parent: &impl Rows,
    heir: &mut impl RowsMut,
    range: &RangeInclusive<Hash>,
) -> Result<(), DiskError> {
    let mut start = Vec::new();
    loop {
        let page = parent.scan(&start, &[u8::MAX], PAGE_ROWS)?;
        let Some(last) = page.last() else { return Ok(()) };
        start = [&last.key[..], &[0]].concat();
        for Row { key, value } in &page {
            match home(key, value)? {
                Home::At(hash) if !range.contains(&hash) => {}
                Home::Recounted => {}
                Home::At(_) | Home::Everywhere => {
                    heir.put(key, value)?;
                    if key[0] == Space::Expiry as u8 {
                        expiry::charge_again(heir, value)?;
                    }
                }
            }
        }
    }
}
