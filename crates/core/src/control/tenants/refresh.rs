//! Giving a recovered or restored shard every tenant's standing, at the node that leads it.
//!
//! ```text
//! ask all shards for a page of standings ─► give those to the shard ─► record what is still missing
//!                    ▲──────────────────────────────┘
//! ```
//!
//! After any failure it begins anew. A deletion that was undone is then erased by its [order](super::order).

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use torpor_state::map::{ClusterMap, GroupId, Hash};
use torpor_state::{
    Command, Item, MissingStandings, RecoveryCommand, ShardResponse, Survey, Topic,
};

use super::gathering::Gathering;
use super::{Ending, Heard, Step};

const PAGE_STANDINGS: usize = 256;
/// A shard that is down holds up the tenants of all others for this long.
pub(super) const SILENT_AFTER: Duration = Duration::from_secs(3);

pub(super) struct Refresh {
    pub shard: Hash,
    wanted: MissingStandings,
    /// The ranges of the shards that have not answered.
    silent: Vec<RangeInclusive<Hash>>,
    /// The standings of the present page that the shard has yet to take.
    awaited: usize,
    /// The end of that page, unless it is the last.
    more_after: Option<Bytes>,
}

fn page(after: Bytes) -> Step {
    Step::Survey(Survey { topic: Topic::Standings, after, limit: PAGE_STANDINGS })
}

impl Refresh {
    pub fn begin(shard: Hash, wanted: MissingStandings) -> (Refresh, Step) {
        (
            Refresh { shard, wanted, silent: Vec::new(), awaited: 0, more_after: None },
            page(Bytes::new()),
        )
    }

    /// Whether the shard with this range is asked for the next page. Shards never merge, so its start tells.
    pub fn asks(&self, range: &RangeInclusive<Hash>) -> bool {
        self.wanted.include(*range.start()) && !self.silent.contains(range)
    }

    /// The time for a step is up. `gathered` is what the other shards have said, if the step asked them.
    pub fn go_on_without(
        &mut self,
        silent: &[GroupId],
        gathered: Option<Gathering>,
        map: &ClusterMap,
    ) -> Step {
        match gathered.filter(|_| silent.iter().all(|group| map.group(*group).is_some())) {
            Some(gathered) => {
                self.silent.extend(silent.iter().map(|group| map.range(*group)));
                self.hear(Heard::Gathered(gathered))
            }
            None => Step::End(Ok(Ending::Own)),
        }
    }

    pub fn hear(&mut self, heard: Heard) -> Step {
        let mut commands = Vec::new();
        match heard {
            Heard::Gathered(all) => {
                self.more_after = all.items.keys().nth(PAGE_STANDINGS - 1).cloned();
                for item in all.items.into_values().take(PAGE_STANDINGS) {
                    let Item::Standing(tenant, standing) = item else {
                        unreachable!("{item:?} is no standing")
                    };
                    commands.push((self.shard, Command::Standing(tenant, standing)));
                }
                self.awaited = commands.len();
            }
            Heard::ShardResponse(ShardResponse::Standing(_)) => self.awaited -= 1,
            Heard::ShardResponse(_) => return Step::End(Ok(Ending::Own)),
        }
        if self.awaited == 0 {
            if let Some(after) = self.more_after.take() {
                return page(after);
            }
            let (segment, ranges) = (self.wanted.segment, self.silent.clone());
            let done = RecoveryCommand::StandingsRefreshed(MissingStandings { segment, ranges });
            commands.push((self.shard, Command::Recovery(done)));
        }
        Step::Send(commands)
    }
}
