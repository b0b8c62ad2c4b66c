//! One group's vote, log and rows, and how a write changes them.
//!
//! The log holds exactly the entries after `compacted` up to `last_index`, and `applied` lies
//! between the two. A write that would break this is a bug in the core, and aborts before it
//! reaches the disk.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use redb::WriteTransaction;
use serde::{Deserialize, Serialize};
use torpor_core::disk::{
    GroupWrite, LogEntry, LogPosition, Recovered, RecoveredGroup, Stage, Trust, Vote,
};
use torpor_core::map::GroupId;
use torpor_core::planted::Planted;
use torpor_core::state::{self, Applied, DiskError, Row, Rows, RowsMut};
use torpor_model::Digest;

use crate::disk::{Disk, damaged};
use crate::table::{ALL, Name, Writer, decode, encode};

/// The key in [`Name::Meta`] of the count of durable commits.
pub(crate) const COMMITS_KEY: &[u8] = &[];

/// The default is a group that the store does not know, and so is lost.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Record {
    trust: Trust,
    vote: Vote,
    compacted: LogPosition,
    pub applied: LogPosition,
    last_index: u64,
}

pub(crate) fn record_key(group: GroupId) -> [u8; 4] {
    group.0.to_be_bytes()
}

fn log_key(group: GroupId, index: u64) -> Vec<u8> {
    [&record_key(group)[..], &index.to_be_bytes()].concat()
}

/// The tables of one commit that all groups share.
pub(crate) struct Commit<'a> {
    txn: &'a WriteTransaction,
    disk: &'a dyn Disk,
    pub meta: Writer<'a>,
    log: Writer<'a>,
    pub wanted: Writer<'a>,
}

impl<'a> Commit<'a> {
    pub fn new(txn: &'a WriteTransaction, disk: &'a dyn Disk) -> Result<Self, DiskError> {
        let (meta, log) = (Name::Meta.write(txn)?, Name::Log.write(txn)?);
        Ok(Commit { txn, disk, meta, log, wanted: Name::Wanted.write(txn)? })
    }

    pub fn write(
        &mut self,
        group: GroupId,
        write: &GroupWrite,
        planted: Planted,
    ) -> Result<Vec<Applied>, DiskError> {
        let mut record: Record = self.meta.load(&record_key(group))?.unwrap_or_default();
        if let Some(stage) = &write.stage {
            self.stage(group, stage)?;
        }
        if let Some(position) = write.install {
            Name::Staged(group).replace(self.txn, Name::Rows(group))?;
            self.drop_entries(group, record.compacted.index + 1, record.last_index)?;
            (record.compacted, record.applied) = (position, position);
            record.last_index = position.index;
        }
        self.append(group, &mut record, &write.append)?;
        record.vote = write.vote.unwrap_or(record.vote);
        let applied = self.apply(group, &mut record, &write.apply, planted)?;
        if let Some(position) = write.compact.filter(|to| to.index > record.compacted.index) {
            assert!(position.index <= record.applied.index, "only applied entries are compacted");
            self.drop_entries(group, record.compacted.index + 1, position.index)?;
            record.compacted = position;
        }
        if write.whole {
            record.trust = Trust::Whole;
        }
        self.meta.put(&record_key(group), &encode(&record))?;
        Ok(applied)
    }

    fn stage(&mut self, group: GroupId, stage: &Stage) -> Result<(), DiskError> {
        if stage.first {
            Name::Staged(group).delete(self.txn)?;
        }
        let mut rows =
            GroupRows { table: Name::Staged(group).write(self.txn)?, group, commit: self };
        stage.rows.iter().try_for_each(|row| rows.put(&row.key, &row.value))
    }

    fn append(
        &mut self,
        group: GroupId,
        record: &mut Record,
        entries: &[LogEntry],
    ) -> Result<(), DiskError> {
        let Some(first) = entries.first().map(|entry| entry.position.index) else { return Ok(()) };
        assert!(first > record.applied.index, "an applied entry is never replaced");
        self.drop_entries(group, first, record.last_index)?;
        record.last_index = record.last_index.min(first - 1);
        for entry in entries {
            record.last_index += 1;
            assert_eq!(entry.position.index, record.last_index, "the log has no gaps");
            self.log.put(&log_key(group, record.last_index), &encode(entry))?;
        }
        Ok(())
    }

    fn apply(
        &mut self,
        group: GroupId,
        record: &mut Record,
        entries: &[LogEntry],
        planted: Planted,
    ) -> Result<Vec<Applied>, DiskError> {
        if entries.is_empty() {
            return Ok(Vec::new());
        }
        let mut rows = GroupRows { table: Name::Rows(group).write(self.txn)?, group, commit: self };
        let apply = |entry: &LogEntry| {
            assert_eq!(entry.position.index, record.applied.index + 1, "entries apply in order");
            assert!(entry.position.index <= record.last_index, "an applied entry is in the log");
            record.applied = entry.position;
            state::apply(&mut rows, entry, planted)
        };
        entries.iter().map(apply).collect()
    }

    fn drop_entries(&mut self, group: GroupId, first: u64, last: u64) -> Result<(), DiskError> {
        if first > last {
            return Ok(());
        }
        self.log.delete_range((Included(&log_key(group, first)), Included(&log_key(group, last))))
    }

    /// Reads every group back and checks all its values. Trusts none further than `trust`.
    pub fn recover(&mut self, trust: Trust) -> Result<Recovered, DiskError> {
        let rows: Vec<_> = self.meta.range((Excluded(COMMITS_KEY), Unbounded))?.collect();
        let mut groups = BTreeMap::new();
        for row in rows {
            let row = row?;
            let group = GroupId(u32::from_be_bytes(row.key[..].try_into().map_err(damaged)?));
            let mut record: Record = decode(&row.value)?;
            if trust < record.trust {
                record.trust = trust;
                self.meta.put(&row.key, &encode(&record))?;
            }
            // A value that was spoilt in memory passes redb's check, and would stop the node again
            // after every restart. And code may have been deleted since its row was written.
            for row in Name::Rows(group).write(self.txn)?.range(ALL)? {
                self.want_code_of(&row?.key, group)?;
            }
            let log = self.entries(group, &record)?;
            let Record { trust, vote, compacted, applied, .. } = record;
            groups.insert(group, RecoveredGroup { trust, vote, compacted, log, applied });
        }
        self.forget_obtained()?;
        Ok(Recovered { groups, wanted_count: self.wanted.count()? })
    }

    fn entries(&self, group: GroupId, record: &Record) -> Result<Vec<LogEntry>, DiskError> {
        let load = |index| {
            let missing = || damaged(format_args!("entry {index} of {group} is missing"));
            self.log.load(&log_key(group, index))?.ok_or_else(missing)
        };
        (record.compacted.index + 1..=record.last_index).map(load).collect()
    }

    fn want_code_of(&mut self, key: &[u8], group: GroupId) -> Result<(), DiskError> {
        match state::code_named_by(key).filter(|component| !self.disk.has_code(*component)) {
            Some(component) => self.wanted.put(&component.0, &encode(&group)),
            None => Ok(()),
        }
    }

    /// Stops wanting the code that has arrived: the write that said so may not have been durable.
    fn forget_obtained(&mut self) -> Result<(), DiskError> {
        let wanted = self.wanted.range(ALL)?.map(|row| Ok(wanted_entry(&row?)?.0));
        for component in wanted.collect::<Result<Vec<_>, DiskError>>()? {
            if self.disk.has_code(component) {
                self.wanted.delete(&component.0)?;
            }
        }
        Ok(())
    }
}

pub(crate) fn wanted_entry(row: &Row) -> Result<(Digest, GroupId), DiskError> {
    Ok((Digest(row.key[..].try_into().map_err(damaged)?), decode(&row.value)?))
}

/// A group's rows, which want any code that they name and the disk lacks.
struct GroupRows<'c, 'a> {
    table: Writer<'a>,
    group: GroupId,
    commit: &'c mut Commit<'a>,
}

impl Rows for GroupRows<'_, '_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.table.get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError> {
        self.table.scan(start, end, limit)
    }
}

impl RowsMut for GroupRows<'_, '_> {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        self.commit.want_code_of(key, self.group)?;
        self.table.put(key, value)
    }

    fn delete(&mut self, key: &[u8]) -> Result<(), DiskError> {
        self.table.delete(key)
    }
}
