//! All that the store holds as of the latest write, and the steps that change it.
//!
//! The journal records steps, and not the rows that they change: the log's entries are in it anyway,
//! and a recovery applies them again. A step that needs no sync waits for the next that does. It may
//! then be in a checkpoint as well as in the journal after it, so taking it twice must do no harm.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_state::disk::{GroupWrite, LogEntry, LogPosition, Naming, Trust, Vote, Write, Written};
use torpor_state::map::{ClusterMap, GroupId};
use torpor_state::planted::Planted;
use torpor_state::{self as state, Applied, DiskError, Row, Rows, RowsMut};

use crate::disk::Disk;
use crate::group::Group;
use crate::handover::Succession;
use crate::split::Splitting;
use crate::table::{LiveTables, Name, Writer};
use crate::wanted::want;

/// Beyond it, steps that need no sync get one.
const UNJOURNALED_STEPS_MAX: usize = 16_384;

/// Stored by position, as is [`GroupStep`]: add variants at the end.
#[derive(Serialize, Deserialize)]
pub(crate) enum Step {
    Group(GroupId, GroupStep),
    /// A process starts. It trusts no group further than this, and has no use for staged rows.
    Start(Trust),
    /// Sets or ends an entry of [`Name::Wanted`].
    Want(Bytes, Option<GroupId>),
    Succeed(Succession),
    Map(Arc<ClusterMap>),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum GroupStep {
    Stage {
        first: bool,
        rows: Vec<Row>,
    },
    Install(LogPosition),
    Append(Vec<LogEntry>),
    Vote(Vote),
    ApplyUpTo(LogPosition),
    Compact(LogPosition),
    Whole,
    /// Removes staged rows, by their keys.
    Unstage(Vec<Bytes>),
}

/// What belongs to no group.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Facts {
    /// The number of the last durable commit.
    pub commits: u64,
    pub wanted_count: u64,
    pub map: Option<Arc<ClusterMap>>,
}

#[derive(Default)]
pub(crate) struct State {
    pub facts: Facts,
    pub groups: BTreeMap<GroupId, Group>,
    pub live: LiveTables,
    /// By parent.
    pub splits: BTreeMap<GroupId, Splitting>,
    /// Taken since the last durable commit.
    pub unjournaled: Vec<Step>,
    pub planted: Planted,
}

/// What steps led to.
#[derive(Default)]
struct Outcome {
    /// None where nobody wants the results, as when the journal is repeated.
    applied: Option<Vec<Applied>>,
    /// Applying stops once this is used up.
    work_bytes_left: Option<usize>,
    namings: Vec<Naming>,
}

impl State {
    pub fn needs_commit(&self) -> bool {
        self.unjournaled.len() >= UNJOURNALED_STEPS_MAX
    }

    pub fn write(&mut self, write: &Write, disk: &dyn Disk) -> Result<Written, DiskError> {
        let (track, order) = (write.track(), self.live.tables.sequence.0);
        let mut written = Written { track, order, ..Written::default() };
        for (&group, write) in &write.groups {
            let (applied, work_bytes_left) = (Some(Vec::new()), write.work_bytes_max);
            let mut outcome = Outcome { applied, work_bytes_left, namings: Vec::new() };
            for mut step in steps_of(write) {
                self.carry_out_in(group, &step, &mut outcome)?;
                if let GroupStep::ApplyUpTo(last) = &mut step {
                    *last = self.groups[&group].record.applied;
                }
                self.unjournaled.push(Step::Group(group, step));
            }
            let applied = outcome.applied.unwrap_or_default();
            let is_done = applied.len() == write.apply.len();
            assert!(is_done || outcome.work_bytes_left == Some(0), "entries apply in order");
            written.applied.insert(group, applied);
            self.want_all(&outcome.namings, disk)?;
        }
        let successions = write.handovers.iter().map(Succession::of).map(Step::Succeed);
        successions.chain(write.map.clone().map(Step::Map)).try_for_each(|step| self.take(step))?;
        write.missing.iter().try_for_each(|naming| self.want_again(naming, disk))?;
        write.obtained.iter().try_for_each(|component| self.review_wanted(*component, disk))?;
        (written.wanted_count, written.copied) = (self.facts.wanted_count, self.copied());
        Ok(written)
    }

    /// Notes which of this code the disk lacks.
    pub fn want_all(&mut self, namings: &[Naming], disk: &dyn Disk) -> Result<(), DiskError> {
        namings.iter().filter_map(|naming| want(naming, disk)).try_for_each(|step| self.take(step))
    }

    pub fn take(&mut self, step: Step) -> Result<(), DiskError> {
        self.carry_out(&step).map(|()| self.unjournaled.push(step))
    }

    pub fn carry_out(&mut self, step: &Step) -> Result<(), DiskError> {
        match step {
            Step::Group(group, step) => self.carry_out_in(*group, step, &mut Outcome::default())?,
            Step::Start(trust) => {
                self.live.trees_mut().retain(|(name, _), _| !matches!(name, Name::Staged(_)));
                let records = self.groups.values_mut().map(|group| &mut group.record);
                records.for_each(|record| record.trust = record.trust.min(*trust));
            }
            Step::Succeed(succession) => succession.carry_out(self),
            Step::Map(map) => self.facts.map = Some(map.clone()),
            Step::Want(key, group) => self.set_wanted(key, *group)?,
        }
        Ok(())
    }

    fn carry_out_in(
        &mut self,
        id: GroupId,
        step: &GroupStep,
        Outcome { applied, work_bytes_left, namings }: &mut Outcome,
    ) -> Result<(), DiskError> {
        let (group, live) = (self.groups.entry(id).or_default(), &mut self.live);
        match step {
            GroupStep::Stage { first, rows } => {
                if *first {
                    live.delete(Name::Staged(id));
                }
                let mut staged = Watched {
                    table: Writer(live, Name::Staged(id)),
                    group: id,
                    namings,
                    split: None,
                };
                rows.iter().try_for_each(|row| staged.put(&row.key, &row.value))?;
            }
            GroupStep::Unstage(keys) => {
                let mut staged = Writer(live, Name::Staged(id));
                keys.iter().try_for_each(|key| staged.delete(key))?;
            }
            GroupStep::Install(position) => {
                live.rename(Name::Staged(id), Name::Rows(id));
                self.splits.get_mut(&id).into_iter().for_each(|split| split.rewind(live));
                group.reset(*position);
            }
            GroupStep::Append(entries) => group.append(entries),
            GroupStep::Vote(vote) => group.record.vote = *vote,
            GroupStep::ApplyUpTo(last) => {
                let (table, split) = (Writer(live, Name::Rows(id)), self.splits.get(&id));
                let mut rows = Watched { table, group: id, namings, split };
                while *work_bytes_left != Some(0)
                    && let Some(entry) = group.next_to_apply(*last)
                {
                    let result = state::apply(&mut rows, entry, self.planted)?;
                    *work_bytes_left =
                        work_bytes_left.map(|it| it.saturating_sub(result.work_bytes));
                    if let Some(applied) = applied {
                        applied.push(result);
                    }
                }
            }
            GroupStep::Compact(position) => group.compact(*position),
            GroupStep::Whole => group.record.trust = Trust::Whole,
        }
        Ok(())
    }
}

fn steps_of(write: &GroupWrite) -> impl Iterator<Item = GroupStep> {
    let GroupWrite { stage, install, append, vote, apply, work_bytes_max: _, compact, whole } =
        write;
    let removed = stage.as_ref().map(|it| &it.removed).filter(|keys| !keys.is_empty());
    let steps = [
        stage.as_ref().map(|it| GroupStep::Stage { first: it.first, rows: it.rows.clone() }),
        removed.map(|keys| GroupStep::Unstage(keys.clone())),
        install.map(GroupStep::Install),
        (!append.is_empty()).then(|| GroupStep::Append(append.clone())),
        vote.map(GroupStep::Vote),
        apply.last().map(|entry| GroupStep::ApplyUpTo(entry.position)),
        compact.map(GroupStep::Compact),
        whole.then_some(GroupStep::Whole),
    ];
    steps.into_iter().flatten()
}

/// A group's rows, with a note of the code that new ones name.
pub(crate) struct Watched<'a> {
    pub table: Writer<'a>,
    pub group: GroupId,
    pub namings: &'a mut Vec<Naming>,
    pub split: Option<&'a Splitting>,
}

impl Rows for Watched<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.table.get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError> {
        self.table.scan(start, end, limit)
    }
}

impl RowsMut for Watched<'_> {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        self.namings.extend(Naming::of(self.group, key));
        self.split.map_or(Ok(()), |it| it.pass_on(self.table.0, key, Some(value)))?;
        self.table.put(key, value)
    }

    fn delete(&mut self, key: &[u8]) -> Result<(), DiskError> {
        self.split.map_or(Ok(()), |it| it.pass_on(self.table.0, key, None))?;
        self.table.delete(key)
    }
}
