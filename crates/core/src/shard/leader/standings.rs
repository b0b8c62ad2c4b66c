//! A shard that was recovered or restored may have lost a suspension or a deletion. So it serves nobody until it has
//! compared its standings and domains with all shards (`control/tenants/refresh.rs`): it grants no lease, and takes no other RPC.

use torpor_state::map::GroupId;
use torpor_state::planted::Bug;
use torpor_state::{Command, MissingStandings, Query};

use crate::io::{Io, Signal};
use crate::wire::Op;

pub(crate) struct Standings {
    missing: MissingStandings,
    are_awaited: bool,
}

impl Standings {
    pub(super) fn new(missing: Option<Box<MissingStandings>>, io: &Io) -> Standings {
        let missing = *missing.unwrap_or_default();
        let may_wait = !io.planted(Bug::ServeWithoutStandings) && !io.planted(Bug::ReplayByName);
        Standings { are_awaited: may_wait && missing.are_all(), missing }
    }

    pub(super) fn refreshed(&mut self, missing: &MissingStandings) {
        self.are_awaited &= missing.are_all();
        self.missing = missing.clone();
    }

    pub fn are_awaited(&self) -> bool {
        self.are_awaited
    }

    /// Its sender will ask again.
    pub(super) fn hold_back(&self, op: &Op) -> bool {
        self.are_awaited()
            && !matches!(
                op,
                Op::Command(
                    Command::Standing(..) | Command::Recovery(_) | Command::Migration(_),
                    _
                )
            )
            && !matches!(op, Op::Query(Query::Survey(it)) if it.topic.is_of_refresh())
    }

    pub(super) fn tick(&self, group: GroupId, io: &mut Io) {
        if !self.missing.ranges.is_empty()
            && let Some(shard) = io.config.map.group(group)
        {
            io.signal(Signal::RefreshStandings(shard.start, self.missing.clone()));
        }
    }
}
