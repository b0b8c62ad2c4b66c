//! What a group does first when it goes on from a state that may lack what clients were told.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use torpor_model::call::job::JobRequest;
use torpor_model::domain::Host;
use torpor_model::tenant::TokenSummary;
use torpor_model::{Digest, Generation, GenerationRecord, Name, ServiceId};

use super::catalog::StoredGeneration;
use super::rows::{self, DiskError, Key, Row, Rows, RowsMut, Space};
use super::spaces::{Description, Restore};
use super::{GroupTime, LogSegments, home, placement, schedules, tenants, unsettled};
use crate::disk::LogPosition;
use crate::domains::{self, Binding, DomainResponse, retirement};
use crate::jobs::doubted::{self, JobRow};
use crate::legacy::migration;
use crate::map::{ClusterMap, Hash};
use crate::planted::{Bug, Planted};
use crate::{LastingDeletion, Lifecycle, NewStanding, ShardResponse, Standing, State};

/// How far numbers skip at the least, even if the clock is wrong.
const GENERATIONS_SKIPPED_MIN: u64 = 1_000_000;
/// What `Resume` adds to its time.
const CLAIMED_AHEAD_MS: u64 = 1000;
/// In a backup, it comes before the key of a row that amends the ledger or a job. No space has this byte.
pub(crate) const UNSETTLED: u8 = u8::MAX;
const SCAN_ROWS: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryCommand {
    /// As `Reopen`, by one clock. Only in logs of version 0.3.
    Resume { unix_ms: u64 },
    /// For a root, which has no other state.
    Map(Arc<ClusterMap>),
    /// No copy of these is left. A replica that wants them could never become whole.
    ForgetCode(BTreeSet<Digest>),
    /// For a shard. Whatever was lost happened before `operator_ms`, if that clock is right. Any token
    /// may have been revoked in what was lost. By itself, only in logs of build 5cd6a74 and before.
    Reopen { operator_ms: u64, suspend_tokens: bool },
    /// Changes nothing. Only in logs of build 14d1862, which left a row "backups" that nothing reads.
    NoteBackup { backup: u64, replaces: Option<u64>, index: u64 },
    /// As `ReopenAfter`, but it tells the migration nothing. Written up to release 0.5.0.
    ReopenAfter0_5 { last: LogPosition, operator_ms: u64, suspend_tokens: bool },
    /// As `StandingsRefreshed`, but other tenants may go on changing. Written by release 0.5.0.
    StandingsRefreshed0_5(tenants::MissingStandings),
    /// To a tenant's shard: another has this copy of its standing.
    CheckStanding(Name, Standing),
    /// To a service's shard: another has this domain of it. May get `Disowned`.
    CheckDomain(Box<(Host, Binding)>),
    /// To the shard of a domain that was `Disowned`.
    DropDomain(Box<(Host, Binding)>),
    /// To a tenant's shard: another knows of this deletion.
    CheckDeletion(Name, LastingDeletion),
    /// The same, to each recovered shard.
    EnforceDeletion(Name, LastingDeletion),
    /// As `Reopen`, for a shard that goes on from a log which ended with `last`.
    ReopenAfter { last: LogPosition, operator_ms: u64, suspend_tokens: bool },
    /// The shard has got all standings but these.
    StandingsRefreshed(tenants::MissingStandings),
}

/// The default is that of a shard which never lost anything.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Resumed {
    /// Any number up to this may have been given to a generation that was lost. The time serves for
    /// it, because no state can: the same backup may be restored twice, and an empty shard knows nothing.
    pub generation: Generation,
    /// Only after `Resume`: any tick up to this may have fired with no record of it.
    pub tick_ms: u64,
}

fn resumed_key() -> Key {
    Key::new(Space::Clock).name("resumed")
}

/// Only in a backup: a time after all its rows were read.
fn backed_up_key() -> Key {
    Key::new(Space::Clock).name("backed up")
}

impl Resumed {
    pub fn load(rows: &impl Rows) -> Result<Resumed, DiskError> {
        Ok(resumed_key().get(rows)?.unwrap_or_default())
    }

    /// The replicas' clocks have reached `unix_ms`, which is later than the operator's reading.
    pub fn skip_to(rows: &mut impl RowsMut, unix_ms: u64) -> Result<(), DiskError> {
        let resumed = Resumed::load(rows)?;
        let generation = resumed.generation.max(Generation(unix_ms));
        resumed_key().put(rows, &Resumed { generation, ..resumed })
    }
}

impl RecoveryCommand {
    pub(super) fn apply(
        self,
        rows: &mut impl RowsMut,
        standing: &mut Option<NewStanding>,
        planted: Planted,
    ) -> Result<ShardResponse, DiskError> {
        let applied = match self {
            RecoveryCommand::CheckDeletion(tenant, lasting) => {
                Lifecycle::check_deletion(rows, &tenant, lasting)
            }
            RecoveryCommand::EnforceDeletion(tenant, lasting) => {
                lasting.enforce(rows, tenant).map(|it| *standing = it)
            }
            RecoveryCommand::CheckStanding(tenant, copy) => {
                Lifecycle::check_copy(rows, &tenant, copy)
            }
            RecoveryCommand::CheckDomain(it) => {
                match retirement::vouch(rows, &it.1.service, it.1.since)? {
                    true => Ok(()),
                    false => return Ok(ShardResponse::Domains(DomainResponse::Disowned(it))),
                }
            }
            RecoveryCommand::DropDomain(it) => domains::disown(rows, &it.0, it.1),
            RecoveryCommand::Resume { unix_ms } => {
                let least = Resumed::load(rows)?.generation.0 + GENERATIONS_SKIPPED_MIN;
                let generation = Generation(unix_ms.max(least));
                resumed_key()
                    .put(rows, &Resumed { generation, tick_ms: unix_ms + CLAIMED_AHEAD_MS })
            }
            RecoveryCommand::ReopenAfter { last, operator_ms, suspend_tokens } => {
                migration::reopen(rows, operator_ms)?;
                RecoveryCommand::ReopenAfter0_5 { last, operator_ms, suspend_tokens }
                    .apply(rows, standing, planted)
                    .map(drop)
            }
            RecoveryCommand::ReopenAfter0_5 { mut last, operator_ms, suspend_tokens } => {
                // A backup does not know its term, but all of it was committed.
                if rows.get(&backed_up_key().0)?.is_some() {
                    last.term = u64::MAX;
                }
                LogSegments::end(rows, last, operator_ms)?;
                RecoveryCommand::Reopen { operator_ms, suspend_tokens }
                    .apply(rows, standing, planted)
                    .map(drop)
            }
            RecoveryCommand::NoteBackup { .. } => Ok(()),
            RecoveryCommand::StandingsRefreshed0_5(missing) => missing.store(rows, false),
            RecoveryCommand::StandingsRefreshed(missing) => missing.store(rows, true),
            RecoveryCommand::Map(map) => placement::map_key().put(rows, &map),
            RecoveryCommand::ForgetCode(lost) => for_each_row(rows, Space::Code, |rows, row| {
                crate::files::forget_lost(rows, row, |name| lost.contains(name))
            }),
            RecoveryCommand::Reopen { operator_ms, suspend_tokens } => {
                let earlier = Resumed::load(rows)?.generation.0;
                let generation = Generation(match operator_ms {
                    _ if planted.has(Bug::FixedGenerationSkip) && earlier > 0 => {
                        earlier + GENERATIONS_SKIPPED_MIN
                    }
                    now_ms if now_ms > earlier.max(GENERATIONS_SKIPPED_MIN) => now_ms,
                    // A clock is wrong, or was. It still tells two restores of one backup apart.
                    now_ms => earlier + GENERATIONS_SKIPPED_MIN + now_ms % GENERATIONS_SKIPPED_MIN,
                });
                resumed_key().put(rows, &Resumed { generation, tick_ms: 0 })?;
                if suspend_tokens && !planted.has(Bug::RecoveryRevivesTokens) {
                    Space::all()
                        .filter(|it| it.describe().restore == Restore::SuspendToken)
                        .try_for_each(|space| for_each_row(rows, space, tenants::suspend_token))?;
                }
                let backed_up_ms = backed_up_key().get(rows)?.unwrap_or_default();
                rows.delete(&backed_up_key().0)?;
                schedules::interrupt(rows, backed_up_ms, operator_ms)
            }
        };
        applied.map(|()| ShardResponse::Nothing)
    }
}

fn for_each_row<R: RowsMut>(
    rows: &mut R,
    space: Space,
    visit: impl Fn(&mut R, &Row) -> Result<(), DiskError>,
) -> Result<(), DiskError> {
    let (mut start, end) = (Key::new(space), Key::new(space).end());
    while let page = rows.scan(&start.0, &end.0, SCAN_ROWS)?
        && let Some(last) = page.last()
    {
        start = Key(last.key.to_vec()).bytes(&[0]);
        page.iter().try_for_each(|row| visit(rows, row))?;
    }
    Ok(())
}

/// Gives a group a row of a backup, if that lies in its range.
pub fn restore_row(
    row: &Row,
    group: &mut impl RowsMut,
    range: &RangeInclusive<Hash>,
) -> Result<(), DiskError> {
    match row.key.strip_prefix(&[UNSETTLED]) {
        Some(key) if unsettled::hash_in(key).is_some_and(|hash| !range.contains(&hash)) => Ok(()),
        Some(key) if JobRow::of(key).is_some() => doubted::restore(group, key, &row.value),
        Some(key) => unsettled::restore(group, key, &row.value),
        None if stays_behind(&row.key) => Ok(()),
        None => home::inherit_row(row, group, range),
    }
}

fn stays_behind(key: &[u8]) -> bool {
    let orders = [placement::given_up_key, placement::upgrade_key, placement::steps_key];
    Description::of(key).is_some_and(|it| it.restore == Restore::WithoutOrders)
        && orders.iter().any(|order| order().0 == key)
}

impl Row {
    /// What a backup keeps of a row, if its shard was marked at `mark`, which was `began_ms`. It may add to the rows
    /// that go `after` all others.
    pub(crate) fn backed_up(self, mark: GroupTime, began_ms: u64, after: &mut Vec<Row>) -> Row {
        let doubted = Description::restore_of(&self.key).and_then(|it| match it {
            Restore::DoubtFirings => schedules::doubt_firings(&self, began_ms),
            Restore::DoubtOutcome => unsettled::doubt_outcome(&self, mark),
            Restore::DoubtJob => {
                after.extend(doubted::doubt_record(&self, mark).map(Row::amendment));
                None
            }
            Restore::Same
            | Restore::SealedRequest
            | Restore::SuspendToken
            | Restore::WithoutOrders => None,
        });
        Row { value: doubted.unwrap_or(self.value), key: self.key }
    }

    pub(crate) fn amendment(self) -> Row {
        Row { key: [&[UNSETTLED], &self.key[..]].concat().into(), ..self }
    }

    /// What a backup keeps of a page of unsettled keys, which was read at `unix_ms`.
    pub(crate) fn amendments(keys: impl Iterator<Item = Row>, unix_ms: u64) -> Vec<Row> {
        let time = Row { key: backed_up_key().0.into(), value: rows::encode(&unix_ms).into() };
        keys.map(Row::amendment).chain([time]).collect()
    }

    /// Whether it is the request of a job that cannot run without the cluster's key of secrets.
    pub fn is_sealed_job(&self) -> bool {
        let opens = || {
            let service = home::service_named(self.key.get(1 + size_of::<Hash>()..)?)?;
            rows::decode::<JobRequest>(&self.value).ok()?.open(&service, None).ok()
        };
        Description::restore_of(&self.key) == Some(Restore::SealedRequest) && opens().is_none()
    }

    /// The token that it is, if any, after its tenant.
    pub fn token(&self) -> Option<(Name, TokenSummary)> {
        let names = self.key.strip_prefix(&[Space::Token as u8])?.get(size_of::<Hash>()..)?;
        let tenant = str::from_utf8(names.split(|byte| *byte == 0).next()?).ok()?.parse().ok()?;
        Some((tenant, tenants::token_summary(self).ok()?))
    }

    /// The component that it names, if any, after the hash that places it.
    pub fn code(&self) -> Option<(Hash, Digest)> {
        let component = rows::code_named_by(&self.key)?;
        Some((unsettled::hash_in(&self.key)?, component))
    }

    /// The record of a call's key that it is, if any.
    pub fn call(&self) -> Option<super::CallRecord> {
        self.key.starts_with(&[Space::Call as u8]).then(|| rows::decode(&self.value).ok())?
    }

    /// The generation that it is, if any.
    pub fn generation(&self) -> Option<(ServiceId, Arc<GenerationRecord>)> {
        let names = self.key.strip_prefix(&[Space::Generation as u8])?.get(size_of::<Hash>()..)?;
        let stored: StoredGeneration = rows::decode(&self.value).ok()?;
        Some((home::service_named(names)?, stored.record))
    }

    /// If it is a generation, the state in which that left its service. A service's first such row is its newest.
    pub fn state(&self) -> Option<(ServiceId, State)> {
        let names = self.key.strip_prefix(&[Space::Generation as u8])?.get(size_of::<Hash>()..)?;
        Some((home::service_named(names)?, State::in_row(&self.value).ok()?.1))
    }
}
