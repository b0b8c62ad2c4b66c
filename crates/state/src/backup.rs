//! Reading all of a cluster's rows while it serves, and what a new cluster makes of them.
//!
//! A backup walks over the hashes from zero, one shard at a time, in four passes:
//!
//! 1. **Marks.** Each shard tells the time on its clock.
//! 2. **Jobs.** Each shard gives the open jobs that [may end without their work](crate::jobs::doubted) in the rows.
//! 3. **Rows.** Each shard gives all its rows, as of one moment.
//! 4. **Keys.** Each shard gives the keys that had no outcome at its mark.
//!
//! A key and the data that its guest writes lie in different shards, which are read at different
//! moments. But a key that had ended at its mark has all its writes in the rows, and a key with any write
//! there is known to the last pass. So all other keys of the last two passes are restored as `lease_lost`. The last
//! alone would not do, as a key among the rows may have expired by then.
//! The last also says how far the log had come, so that a key claimed until then is new once it expires.
//!
//! Each page is a query like any other, so it comes from a confirmed leader and holds all that was
//! acknowledged before it was asked for. For rows, that leader pins its state, and later pages count only
//! if they are of the same state. After an election, a move or a split, the walk reads that shard again.
//! Shards never merge, so the hash after one that was read is the start of another in every later map.
//!
//! A shard's passes fit together only within one segment of its log. A recovery ends that, and the walk then fails.

pub mod tenant;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::disk::{Chunk, GroupWrite, LogEntry, LogPosition, Vote};
use crate::map::{GroupId, Hash};
use crate::planted::{Bug, Planted};
use crate::rows::Space;
use crate::unsettled::hash_in;
use crate::{Command, GroupTime, Point, RecoveryCommand, Row, Unsettled};

/// After [`Step::Pause`] and [`Step::Again`]. No leader then stamps an entry with the time of a mark.
pub const PAUSE: Duration = Duration::from_millis(200);

/// Begin the keys of the rows for which [`Row::code`] and [`Row::token`] have an answer.
pub const CODE_ROWS: &[u8] = &[Space::Code as u8];
pub const TOKEN_ROWS: &[u8] = &[Space::Token as u8];
/// Begins the keys of the rows that go after all others of their shard.
pub const AMENDMENTS: &[u8] = &[crate::recovery::UNSETTLED];
/// No backup takes longer from its marks to its last rows.
const JOBS_DUE_WITHIN_MS: u64 = 24 * 3600 * 1000;

/// Asks for a page of the shard that holds `start`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Tells one backup from another.
    pub backup: u64,
    pub start: Hash,
    pub after: Option<Bytes>,
    pub pass: Pass,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pass {
    Marks,
    Rows,
    Keys { mark: GroupTime },
    Jobs { due_by_ms: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub group: GroupId,
    pub range: RangeInclusive<Hash>,
    pub segment: u64,
    pub content: Content,
}

/// Each `unix_ms` is the time that the shard's replicas agree on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Mark(Mark),
    /// None if the leader has nothing pinned.
    Rows(Option<Chunk>),
    /// Or jobs, in their pass.
    Keys {
        keys: Unsettled,
        at: Point,
        unix_ms: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub time: GroupTime,
    pub unix_ms: u64,
}

/// A shard that was read whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub start: Hash,
    /// The last entry in its rows. They name earlier ones, so a log that takes them goes on from here.
    pub index: u64,
}

/// The side of whoever makes a backup. Any request may be repeated, at any node.
#[derive(Clone)]
pub struct Walk {
    /// None once all is read.
    cursor: Option<Cursor>,
    /// All of them, unless it is one of the [`Walk::lanes`].
    hashes: RangeInclusive<Hash>,
    pinned: Option<(GroupId, LogPosition)>,
    /// By the starts of their shards.
    marks: BTreeMap<Hash, Mark>,
    /// The segment that each of those was taken in.
    segments: BTreeMap<Hash, u64>,
    parts: Vec<Part>,
    /// The place of the part whose keys are being read, and the point that all its pages have reached.
    keys_read: Option<(usize, Point)>,
    /// By the starts of their parts: rows that go after those, as the pass of rows has found them.
    doubted: BTreeMap<Hash, Vec<Row>>,
    planted: Planted,
}

pub enum Step {
    Next,
    Pause,
    /// The rows of this shard that were read so far are void.
    Again,
    /// The next rows of the shard, and with its last ones the shard itself.
    Rows(Vec<Row>, Option<Part>),
    /// Open jobs, from the shard with this hash. [`Walk::amend`] takes them once all is read.
    Jobs(Hash, Vec<Row>),
    /// Rows that go after those of the part with this place.
    Amend(usize, Vec<Row>),
}

impl Walk {
    pub fn new(backup: u64, planted: Planted) -> Walk {
        let cursor = Some(Cursor { backup, start: Hash(0), after: None, pass: Pass::Marks });
        let (pinned, marks, segments, parts, keys_read, doubted) = Default::default();
        let hashes = Hash(0)..=Hash(u64::MAX);
        Walk { cursor, hashes, pinned, marks, segments, parts, keys_read, doubted, planted }
    }

    /// After the first two passes: a walk for the rest of each shard that was marked, so that several can be read at once.
    /// No lane may begin its keys until all have read their rows. Each counts the places of its parts from zero.
    pub fn lanes(&self) -> impl Iterator<Item = Walk> {
        let cursor =
            self.cursor.as_ref().filter(|it| it.pass == Pass::Rows && self.parts.is_empty());
        let cursor = cursor.expect("only marks and jobs were read");
        let ends = self.marks.keys().skip(1).map(|next| Hash(next.0 - 1)).chain([Hash(u64::MAX)]);
        self.marks.iter().zip(ends).map(|((&start, &mark), end)| Walk {
            cursor: Some(Cursor { start, ..cursor.clone() }),
            hashes: start..=end,
            marks: [(start, mark)].into(),
            segments: [(start, self.segments[&start])].into(),
            ..Walk::new(cursor.backup, self.planted)
        })
    }

    pub fn hashes(&self) -> &RangeInclusive<Hash> {
        &self.hashes
    }

    /// The rows of a [`Step::Jobs`], by the places of their parts.
    pub fn amend(&self, jobs: Vec<Row>) -> BTreeMap<usize, Vec<Row>> {
        let mut by_part = BTreeMap::<_, Vec<_>>::new();
        for row in jobs {
            let hash = hash_in(&row.key).expect("it is a job's key");
            by_part
                .entry(Part::place_of(self.parts.iter().copied(), hash))
                .or_default()
                .push(row.amendment());
        }
        by_part
    }

    pub fn cursor(&self) -> Option<&Cursor> {
        self.cursor.as_ref()
    }

    /// Takes the answer to [`Walk::cursor`]. None if its shard no longer has the history that was marked.
    pub fn take(&mut self, page: Page) -> Option<Step> {
        let cursor = self.cursor.as_ref().expect("a page was asked for");
        if cursor.pass == Pass::Marks {
            self.segments.insert(cursor.start, page.segment);
        }
        (at_hash(&self.segments, cursor.start) == page.segment).then(|| self.step(page))
    }

    fn step(&mut self, Page { group, range, content, .. }: Page) -> Step {
        let cursor = self.cursor.as_mut().expect("a page was asked for");
        let start = cursor.start;
        match content {
            Content::Mark(mark) => {
                self.marks.insert(start, mark);
                if self.pass_over(&range) { Step::Pause } else { Step::Next }
            }
            Content::Rows(chunk) => {
                let mut is_pinned =
                    |position| *self.pinned.get_or_insert((group, position)) == (group, position);
                let chunk = chunk.filter(|it| *range.start() == start && is_pinned(it.position));
                let Some(Chunk { position, rows, last }) = chunk else {
                    (cursor.after, self.pinned) = (None, None);
                    self.doubted.remove(&start);
                    return Step::Again;
                };
                cursor.after = rows.last().map(|row| row.key.clone());
                let part = last.then_some(Part { start, index: position.index });
                if last {
                    self.parts.extend(part);
                    self.pass_over(&range);
                }
                let Mark { time, unix_ms } = at_hash(&self.marks, start);
                let after = self.doubted.entry(start).or_default();
                Step::Rows(
                    rows.into_iter().map(|row| row.backed_up(time, unix_ms, after)).collect(),
                    part,
                )
            }
            Content::Keys { keys: jobs, .. } if matches!(cursor.pass, Pass::Jobs { .. }) => {
                match jobs.next() {
                    Some(next) => (cursor.start, cursor.after) = (next, jobs.after),
                    None => _ = self.pass_over(&range),
                }
                if jobs.rows.is_empty() { Step::Next } else { Step::Jobs(start, jobs.rows) }
            }
            Content::Keys { keys, at, unix_ms } => {
                let place = Part::place_of(self.parts.iter().copied(), start);
                let earlier = self.keys_read.filter(|it| it.0 == place);
                let at = earlier.map_or(at, |(_, earlier)| earlier.common_with(at));
                self.keys_read = Some((place, at));
                match keys.next() {
                    Some(next) => {
                        (cursor.start, cursor.after) = (next, keys.after);
                        if keys.rows.is_empty() {
                            return Step::Next;
                        }
                    }
                    None => _ = self.pass_over(&range),
                }
                let found =
                    keys.rows.into_iter().filter(|_| !self.planted.has(Bug::KeysOfOneMoment));
                let mut rows = Row::amendments(found, unix_ms);
                rows.push(at.keys_read());
                rows.extend(self.doubted.remove(&self.parts[place].start).unwrap_or_default());
                Step::Amend(place, rows)
            }
        }
    }

    /// Goes on to the shard after `range`. Returns whether that ended a pass.
    fn pass_over(&mut self, range: &RangeInclusive<Hash>) -> bool {
        let Cursor { backup, pass, .. } = self.cursor.take().expect("a page was asked for");
        let next = (range.end() < self.hashes.end()).then(|| Hash(range.end().0 + 1));
        let start = next.unwrap_or(*self.hashes.start());
        let pass = match (pass, next) {
            (Pass::Marks, Some(_)) => Some(Pass::Marks),
            (Pass::Marks, None) | (Pass::Jobs { .. }, Some(_)) => Some(Pass::Jobs {
                due_by_ms: at_hash(&self.marks, start).unix_ms + JOBS_DUE_WITHIN_MS,
            }),
            (Pass::Jobs { .. }, None) | (Pass::Rows, Some(_)) => Some(Pass::Rows),
            (Pass::Rows, None) | (Pass::Keys { .. }, Some(_)) => {
                Some(Pass::Keys { mark: at_hash(&self.marks, start).time })
            }
            (Pass::Keys { .. }, None) => None,
        };
        self.cursor = pass.map(|pass| Cursor { backup, start, after: None, pass });
        self.pinned = None;
        next.is_none()
    }
}

fn at_hash<T: Copy>(by_start: &BTreeMap<Hash, T>, hash: Hash) -> T {
    *by_start.range(..=hash).next_back().expect("the first is at zero").1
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
    pub fn restore(self, operator_ms: u64, suspend_tokens: bool) -> GroupWrite {
        let [last, position] = [0, 1].map(|step| LogPosition { term: 1, index: self.index + step });
        let reopen =
            Command::Recovery(RecoveryCommand::ReopenAfter { last, operator_ms, suspend_tokens });
        GroupWrite {
            append: vec![LogEntry { position, data: crate::encode(Default::default(), &reopen) }],
            vote: Some(Vote { term: 1, candidate: None }),
            ..self.install()
        }
    }
}
