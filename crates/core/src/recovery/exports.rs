//! A leader's side of a backup: it pins its shard's rows, and gives them out in pages.

use std::collections::BTreeMap;

use torpor_model::{Code, Problem};
use torpor_state::backup::{Content, Cursor, Mark, Page, Pass};
use torpor_state::disk::{Chunk, Read};
use torpor_state::map::{GroupId, NodeId};
use torpor_state::{Point, Query, ShardResponse};

use crate::event::Effect;
use crate::io::Io;
use crate::schedule::WallTime;

/// The name of a backup's pin. No member has it.
const READER: NodeId = NodeId(0);
/// A backup that asks for no page for this long gives way to another.
const YIELD_TICKS: u32 = 30;
/// And after this long, its pin is let go.
const IDLE_TICKS_MAX: u32 = 300;

/// For each shard that is being read, by which backup, and its ticks without a page.
#[derive(Default)]
pub(crate) struct Exports(BTreeMap<GroupId, (u64, u32)>);

impl Io {
    /// A pin holds on to memory and disk, so a shard has one at a time.
    pub fn begin_page(
        &mut self,
        group: GroupId,
        cursor: Cursor,
        at: Point,
    ) -> Result<Read, Problem> {
        let (after, bytes_max) = (cursor.after, self.config.bounds.chunk_bytes);
        let query = match cursor.pass {
            Pass::Marks => Query::Time,
            Pass::Jobs { due_by_ms } => Query::OpenJobs { after, due_by_ms, bytes_max, at },
            Pass::Keys { mark } => Query::Unsettled { after, mark, bytes_max, at },
            Pass::Rows => {
                let is_rival = |it: &(u64, u32)| it.0 != cursor.backup && it.1 < YIELD_TICKS;
                if self.exports.0.get(&group).is_some_and(is_rival) {
                    let detail = format_args!("another backup is reading {group}");
                    return Err(Code::Overloaded.because(detail));
                }
                self.exports.0.insert(group, (cursor.backup, 0));
                return Ok(Read::Snapshot { group, reader: READER, after, bytes_max });
            }
        };
        Ok(Read::Query { group, query })
    }

    /// `group` is still led here.
    pub fn end_page(
        &mut self,
        group: GroupId,
        segment: u64,
        chunk: Option<Chunk>,
    ) -> ShardResponse {
        if chunk.as_ref().is_some_and(|chunk| chunk.last) {
            self.exports.0.remove(&group);
            self.effects.push(Effect::ReleaseSnapshot { group, reader: READER });
        }
        self.page(group, segment, Content::Rows(chunk))
    }

    /// Makes a page of what a query for a backup found. Any other result stays as it is.
    pub fn end_query(&self, group: GroupId, segment: u64, found: ShardResponse) -> ShardResponse {
        let unix_ms = || WallTime::agreed(group, self).map(WallTime::unix_ms);
        let content = match found {
            ShardResponse::Time(time) => {
                unix_ms().map(|unix_ms| Content::Mark(Mark { time, unix_ms }))
            }
            ShardResponse::Unsettled(keys, at) => {
                unix_ms().map(|unix_ms| Content::Keys { keys, at, unix_ms })
            }
            other => return other,
        };
        match content {
            Ok(content) => self.page(group, segment, content),
            Err(doubt) => ShardResponse::Rejected(
                Code::ShardUnavailable
                    .because(format_args!("{group} does not know the time, as {doubt}")),
            ),
        }
    }

    fn page(&self, group: GroupId, segment: u64, content: Content) -> ShardResponse {
        ShardResponse::Page(Page { group, range: self.config.map.range(group), segment, content })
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
