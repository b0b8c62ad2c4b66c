//! What each tenant stores in a shard: its outcomes, key-value data, uploads, history and domains.
//!
//! A tenant's total is a function of the shard's other rows, and every change to those passes through
//! [`Charged`]. So no command can forget to charge, and a split's successors add up their own. Versions up
//! to 0.3 kept no totals, so a leader's first entry counts them if the shard lacks its mark.

use std::collections::BTreeMap;

use bytes::Bytes;
use torpor_model::{Generation, GenerationRecord, Name, ServiceId};

use super::rows::{DiskError, Key, Row, Rows, RowsMut, Space};
use super::spaces::{Description, Payer};

/// What a row costs beyond its key and its value.
pub(super) const ROW_OVERHEAD_BYTES: u64 = 64;
/// Growth is told in steps of this size, so that a tenant with few calls causes no traffic for it.
pub(super) const STEP_BYTES: u64 = 64 << 10;
/// A schedule's rows, with the outcomes that it remembers. No firing is refused for room, so this is
/// charged from its deploy on.
const SCHEDULE_BYTES: u64 = 8 << 10;
const SCAN_ROWS: usize = 256;

/// By how much tenants' totals changed, in whole steps.
pub(super) type Steps = Vec<(Name, i64)>;

/// The tenant that is charged for the row with this key, if any.
fn payer(key: &[u8]) -> Option<(&[u8], Payer)> {
    let space = Description::of(key).filter(|it| it.is_charged())?;
    Some((space.layout.tenant(key)?, space.payer))
}

fn cost(payer: Payer, key: &[u8], value: &[u8]) -> Result<i64, DiskError> {
    let bytes = match payer {
        Payer::TenantBySize => (key.len() + value.len()) as u64 + ROW_OVERHEAD_BYTES,
        Payer::TenantByValue(bytes) => bytes(value)?,
        Payer::IncludedIn(_) | Payer::Nobody => 0,
    };
    Ok(bytes as i64)
}

fn total_key(tenant: &[u8]) -> Key {
    Key::new(Space::Stored).bytes(tenant).bytes(&[0])
}

/// It sorts before all that is charged, and every successor gets it.
fn mark_key() -> Key {
    Key::new(Space::Clock).name("charged")
}

pub(super) fn stored_by(rows: &impl Rows, tenant: &Name) -> Result<u64, DiskError> {
    Ok(total_key(tenant.as_str().as_bytes()).get(rows)?.unwrap_or(0))
}

fn schedules_key(service: &ServiceId) -> Key {
    Key::of_service(Space::Account, service).name("schedules")
}

/// A canary's count too, so that its promotion adds nothing.
fn schedules_bytes(record: &GenerationRecord) -> u64 {
    let revisions = record.release.iter().flat_map(|release| release.revisions());
    revisions.map(|it| it.schedules.len() as u64).max().unwrap_or(0) * SCHEDULE_BYTES
}

/// What [`charge_schedules`] would add.
pub(super) fn schedules_growth(
    rows: &impl Rows,
    service: &ServiceId,
    next: &GenerationRecord,
) -> Result<u64, DiskError> {
    let (_, charged): (Generation, u64) = schedules_key(service).get(rows)?.unwrap_or_default();
    Ok(schedules_bytes(next).saturating_sub(charged))
}

pub(super) fn charge_schedules(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    made: &GenerationRecord,
) -> Result<(), DiskError> {
    let key = schedules_key(service);
    match schedules_bytes(made) {
        0 if rows.get(&key.0)?.is_none() => Ok(()),
        0 => rows.delete(&key.0),
        bytes => key.put(rows, &(made.generation, bytes)),
    }
}

/// Rows that note what each change costs its tenant.
pub(super) struct Charged<'a, R> {
    rows: &'a mut R,
    changes: BTreeMap<Vec<u8>, i64>,
    /// The parts of those that are told as they are, and not in steps.
    exact: Steps,
}

impl<'a, R: RowsMut> Charged<'a, R> {
    pub fn new(rows: &'a mut R) -> Self {
        Charged { rows, changes: BTreeMap::new(), exact: Steps::new() }
    }

    /// For a change that undoes what a sender has reported to the byte. In steps, their sum would drift.
    pub fn tell_exactly(&mut self, tenant: &Name, change: i64) {
        self.exact.extend((change != 0).then(|| (tenant.clone(), change)));
    }

    fn note(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), DiskError> {
        let Some((tenant, payer)) = payer(key) else { return Ok(()) };
        let cost = |value: Option<&[u8]>| value.map_or(Ok(0), |value| cost(payer, key, value));
        let change = cost(value)? - cost(self.rows.get(key)?.as_deref())?;
        *self.changes.entry(tenant.to_vec()).or_default() += change;
        Ok(())
    }

    /// Ends an entry. Until the shard is counted, entries do only what their own version did.
    pub fn settle_entry(self) -> Result<Steps, DiskError> {
        self.settle(|rows| Ok(rows.get(&mark_key().0)?.is_some()))
    }

    /// Ends what a successor was given. Its parent may be counted while the copy is under way.
    pub fn settle_inheritance(self) -> Result<(), DiskError> {
        self.settle(|_| Ok(true)).map(drop)
    }

    fn settle(self, may_open: impl Fn(&R) -> Result<bool, DiskError>) -> Result<Steps, DiskError> {
        let mut steps = self.exact.clone();
        for (tenant, change) in self.changes.into_iter().filter(|(_, change)| *change != 0) {
            let key = total_key(&tenant);
            let before: u64 = match key.get(self.rows)? {
                Some(before) => before,
                None if may_open(self.rows)? => 0,
                None => continue,
            };
            let after = before.saturating_add_signed(change);
            match after {
                0 => self.rows.delete(&key.0)?,
                _ => key.put(self.rows, &after)?,
            }
            let exact = self.exact.iter().filter(|it| it.0.as_str().as_bytes() == tenant);
            let before = before.saturating_add_signed(exact.map(|it| it.1).sum());
            let [before, after] = [before, after].map(|it| (it - it % STEP_BYTES) as i64);
            if before != after {
                let name = str::from_utf8(&tenant).ok().and_then(|name| name.parse().ok());
                steps.extend(name.map(|name| (name, after - before)));
            }
        }
        Ok(steps)
    }
}

impl<R: Rows> Rows for Charged<'_, R> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.rows.get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError> {
        self.rows.scan(start, end, limit)
    }
}

impl<R: RowsMut> RowsMut for Charged<'_, R> {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        self.note(key, Some(value))?;
        self.rows.put(key, value)
    }

    fn delete(&mut self, key: &[u8]) -> Result<(), DiskError> {
        self.note(key, None)?;
        self.rows.delete(key)
    }
}

/// Part of each leader's first entry, so it comes before any read or limit. It has work at most once.
pub(super) fn complete(rows: &mut impl RowsMut) -> Result<(), DiskError> {
    if rows.get(&mark_key().0)?.is_some() {
        return Ok(());
    }
    let totals = Key::new(Space::Stored);
    for Row { key, .. } in rows.scan(&totals.0, &totals.end().0, usize::MAX)? {
        rows.delete(&key)?;
    }
    let mut totals = BTreeMap::<Vec<u8>, i64>::new();
    for space in Space::all().filter(|it| it.describe().is_charged()) {
        let (mut start, end) = (Key::new(space), Key::new(space).end());
        while let page = rows.scan(&start.0, &end.0, SCAN_ROWS)?
            && let Some(last) = page.last()
        {
            start = Key(last.key.to_vec()).bytes(&[0]);
            for (row, (tenant, payer)) in
                page.iter().filter_map(|row| Some((row, payer(&row.key)?)))
            {
                *totals.entry(tenant.to_vec()).or_default() += cost(payer, &row.key, &row.value)?;
            }
        }
    }
    mark_key().put(rows, &())?;
    Charged { changes: totals, ..Charged::new(rows) }.settle_entry().map(drop)
}
