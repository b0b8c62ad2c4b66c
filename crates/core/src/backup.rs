//! Reading all of a cluster's rows while it serves, and what a new cluster makes of them.
//!
//! A backup walks over the hashes from zero, one shard at a time. Each page is a query like any other,
//! so the first comes from a confirmed leader and holds all that was acknowledged before it was asked
//! for. That leader pins its state, and later pages count only if they are of the same state. After an
//! election, a move or a split, the walk reads that shard again. Shards never merge, so the hash after
//! one that was read is the start of another in every later map.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::{Code, Problem};

use crate::disk::{Chunk, GroupWrite, LogEntry, LogPosition, Read, Vote};
use crate::event::Effect;
use crate::io::Io;
use crate::map::{GroupId, Hash, NodeId};
use crate::state::{self, Command, Found, RescueCommand, Row};

/// The name of a backup's pin. No member has it.
const READER: NodeId = NodeId(0);
/// A backup that asks for no page for this long gives way to another.
const YIELD_TICKS: u32 = 30;
/// And after this long, its pin is let go.
const IDLE_TICKS_MAX: u32 = 300;

/// Asks for a page of the shard that starts at `start`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Tells one backup from another.
    pub backup: u64,
    pub start: Hash,
    pub after: Option<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    group: GroupId,
    range: RangeInclusive<Hash>,
    /// None if the leader has nothing pinned.
    chunk: Option<Chunk>,
}

/// A shard that was read whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub start: Hash,
    /// The last entry in its rows. They name earlier ones, so a log that takes them goes on from here.
    pub index: u64,
}

/// The side of whoever makes a backup. Any request may be repeated, at any node.
pub struct Walk {
    /// None once all is read.
    cursor: Option<Cursor>,
    pinned: Option<(GroupId, LogPosition)>,
}

pub enum Step {
    /// The rows of this shard that were read so far are void.
    Again,
    /// The next rows of the shard, and with its last ones the shard itself.
    Rows(Vec<Row>, Option<Part>),
}

impl Walk {
    pub fn new(backup: u64) -> Walk {
        Walk { cursor: Some(Cursor { backup, start: Hash(0), after: None }), pinned: None }
    }

    pub fn cursor(&self) -> Option<&Cursor> {
        self.cursor.as_ref()
    }

    /// Takes the answer to [`Walk::cursor`].
    pub fn take(&mut self, Page { group, range, chunk }: Page) -> Step {
        let cursor = self.cursor.as_mut().expect("a page was asked for");
        let mut is_pinned =
            |position| *self.pinned.get_or_insert((group, position)) == (group, position);
        let chunk = chunk.filter(|it| *range.start() == cursor.start && is_pinned(it.position));
        let Some(Chunk { position, rows, last }) = chunk else {
            (cursor.after, self.pinned) = (None, None);
            return Step::Again;
        };
        cursor.after = rows.last().map(|row| row.key.clone());
        let part = last.then_some(Part { start: cursor.start, index: position.index });
        if last {
            let (backup, next) = (cursor.backup, range.end().0.checked_add(1));
            self.cursor = next.map(|start| Cursor { backup, start: Hash(start), after: None });
            self.pinned = None;
        }
        Step::Rows(rows, part)
    }
}

impl Part {
    /// The one of `parts`, which are in order, that holds `hash`.
    pub fn place_of(parts: impl IntoIterator<Item = Part>, hash: Hash) -> usize {
        parts.into_iter().take_while(|part| part.start <= hash).count() - 1
    }

    /// Makes rows that were staged from this part a group's state. Any true log is more advanced.
    pub fn install(self) -> GroupWrite {
        let install = Some(LogPosition { term: 1, index: self.index });
        GroupWrite { install, ..GroupWrite::default() }
    }

    /// The same for a group of a new cluster, whose first entry sets it apart from the old one.
    pub fn restore(self, unix_ms: u64) -> GroupWrite {
        let position = LogPosition { term: 1, index: self.index + 1 };
        let resume = Command::Rescue(RescueCommand::Resume { unix_ms });
        GroupWrite {
            append: vec![LogEntry { position, data: state::encode(Default::default(), &resume) }],
            vote: Some(Vote { term: 1, candidate: None }),
            ..self.install()
        }
    }
}

/// The leaders' side: for each shard that is being read, by which backup, and its ticks without a page.
#[derive(Default)]
pub(crate) struct Exports(BTreeMap<GroupId, (u64, u32)>);

impl Io {
    /// A pin holds on to memory and disk, so a shard has one at a time.
    pub fn begin_page(&mut self, group: GroupId, cursor: Cursor) -> Result<Read, Problem> {
        let rival = |(backup, idle): &(u64, u32)| *backup != cursor.backup && *idle < YIELD_TICKS;
        if self.exports.0.get(&group).is_some_and(rival) {
            return Err(Code::Overloaded.because(format_args!("another backup is reading {group}")));
        }
        self.exports.0.insert(group, (cursor.backup, 0));
        let bytes_max = self.config.bounds.chunk_bytes;
        Ok(Read::Snapshot { group, reader: READER, after: cursor.after, bytes_max })
    }

    /// `group` is still led here.
    pub fn end_page(&mut self, group: GroupId, chunk: Option<Chunk>) -> Found {
        if chunk.as_ref().is_some_and(|chunk| chunk.last) {
            self.exports.0.remove(&group);
            self.effects.push(Effect::ReleaseSnapshot { group, reader: READER });
        }
        Found::Page(Page { group, range: self.config.map.range(group), chunk })
    }

    pub fn tick_exports(&mut self) {
        let ended = self.exports.0.extract_if(.., |_, (_, idle)| {
            *idle += 1;
            *idle > IDLE_TICKS_MAX
        });
        self.effects
            .extend(ended.map(|(group, _)| Effect::ReleaseSnapshot { group, reader: READER }));
    }
}
