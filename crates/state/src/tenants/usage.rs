//! What a tenant has used: its total, a row for each service, and one for each day.

use std::ops::RangeInclusive;

use torpor_model::Name;
use torpor_model::tenant::{Day, EarlyUsage, ServiceUsage, TenantDay, Usage};

use crate::map::{Hash, NodeId};
use crate::rows::{self, DiskError, Key, Rows, RowsMut, Space};
use crate::{Item, Items, Token};

/// For so many incarnations of a node, the shard knows the last report that it has counted.
const REPORTING_INCARNATIONS_MAX: usize = 4;

/// Holds the tenant's total. The row of each service follows it.
fn usage_key(tenant: &Name) -> Key {
    Key::of_tenant(Space::Metered, tenant)
}

/// The row has the last report of each incarnation, and then the newest again if its usage was handed back.
fn reports_key(tenant: &Name, node: NodeId) -> Key {
    Key::of_tenant(Space::Once, tenant).number(node.0.into())
}

fn last_reports(rows: &impl Rows, key: &Key) -> Result<(Vec<Token>, Option<Token>), DiskError> {
    Ok(key.get_extended(rows)?.unwrap_or_default())
}

/// Whether the first copy of this report had no day. Each later copy must get the same answer.
pub(super) fn was_handed_back(
    rows: &impl Rows,
    tenant: &Name,
    node: NodeId,
    token: Token,
) -> Result<bool, DiskError> {
    Ok(last_reports(rows, &reports_key(tenant, node))?.1 == Some(token))
}

/// Notes the report as counted. A node has one open at a time, so its tokens rise.
pub(super) fn is_new_report(
    rows: &mut impl RowsMut,
    tenant: &Name,
    (node, token): (NodeId, Token),
    is_handed_back: bool,
) -> Result<bool, DiskError> {
    let key = reports_key(tenant, node);
    let (mut counted, _) = last_reports(rows, &key)?;
    if counted
        .iter()
        .any(|last| last.incarnation == token.incarnation && last.number >= token.number)
    {
        return Ok(false);
    }
    counted.retain(|last| last.incarnation != token.incarnation);
    counted.insert(0, token);
    counted.truncate(REPORTING_INCARNATIONS_MAX);
    match is_handed_back {
        true => key.put(rows, &(counted, token))?,
        false => key.put(rows, &counted)?,
    }
    Ok(true)
}

/// A row of an earlier release ends after the first or the second part.
fn decode(mut row: &[u8]) -> Result<Usage, DiskError> {
    let early: EarlyUsage = rows::take_or_default(&mut row)?;
    let [request_bytes, response_bytes, key_value_operations] = rows::take_or_default(&mut row)?;
    let [connection_ms, deliveries] = rows::take_or_default(&mut row)?;
    let usage = Usage { request_bytes, response_bytes, key_value_operations, ..early.into() };
    Ok(Usage { connection_ms, deliveries, ..usage })
}

fn decode_service(mut row: &[u8]) -> Result<ServiceUsage, DiskError> {
    Ok(ServiceUsage { service: rows::take(&mut row)?, usage: decode(row)? })
}

pub(super) fn total(rows: &impl Rows, tenant: &Name) -> Result<Usage, DiskError> {
    decode(&rows.get(&usage_key(tenant).0)?.unwrap_or_default())
}

pub(super) fn list(
    rows: &impl Rows,
    tenant: &Name,
    after: Option<&Name>,
    limit: usize,
) -> Result<Vec<ServiceUsage>, DiskError> {
    let start = usage_key(tenant).name(after.map_or("", Name::as_str)).end();
    let page = rows.scan(&start.0, &usage_key(tenant).end().0, limit)?;
    page.iter().map(|row| decode_service(&row.value)).collect()
}

pub(super) fn add(
    rows: &mut impl RowsMut,
    tenant: &Name,
    reported: &[(Name, impl Copy + Into<Usage>)],
) -> Result<(), DiskError> {
    let mut total = total(rows, tenant)?;
    for (service, more) in reported {
        let key = usage_key(tenant).name(service.as_str());
        let earlier = rows.get(&key.0)?.map(|row| decode_service(&row)).transpose()?;
        let mut usage = earlier.map_or(Usage::default(), |it| it.usage);
        usage += (*more).into();
        total += (*more).into();
        store(rows, &key, service, usage)?;
    }
    store(rows, &usage_key(tenant), (), total)
}

fn day_key(day: u32) -> Key {
    Key::new(Space::MeteredDay).number(day.into())
}

pub(super) fn add_to_day(
    rows: &mut impl RowsMut,
    (day, tenant, ownership): (Day, &Name, u64),
    reported: &[(Name, Usage)],
) -> Result<(), DiskError> {
    let key =
        day_key(day.0).name(tenant.as_str()).number(ownership).number(Hash::of_tenant(tenant).0);
    let new = || TenantDay { day, tenant: tenant.clone(), ownership, usage: Usage::default() };
    let mut row = key.get(rows)?.unwrap_or_else(new);
    reported.iter().for_each(|(_, more)| row.usage += *more);
    key.put(rows, &row)
}

/// A page of a survey. A place is a row's key.
pub(crate) fn days(
    rows: &impl Rows,
    days: &RangeInclusive<Day>,
    after: &[u8],
    limit: usize,
) -> Result<Items, DiskError> {
    let start = day_key(days.start().0).0.max([after, &[0]].concat());
    let end = day_key(days.end().0 + 1).0.max(start.clone());
    let item = |row: rows::Row| Ok((row.key, Item::Day(rows::decode(&row.value)?)));
    rows.scan(&start, &end, limit)?.into_iter().map(item).collect()
}

/// An entry of an earlier build must leave the same row on a replica that applies it late.
fn store(
    rows: &mut impl RowsMut,
    key: &Key,
    name: impl serde::Serialize,
    usage: Usage,
) -> Result<(), DiskError> {
    let early = [usage.calls, usage.cpu_us, usage.memory_mib_us];
    let later = [usage.request_bytes, usage.response_bytes, usage.key_value_operations];
    match (later, [usage.connection_ms, usage.deliveries]) {
        ([0, 0, 0], [0, 0]) => key.put(rows, &(name, early)),
        (_, [0, 0]) => key.put(rows, &(name, early, later)),
        _ => key.put(rows, &(name, usage)),
    }
}
