//! Which ticks a shard passes over after a restore or a recovery, as they may have fired unrecorded.
//!
//! That is all up to the present, which no single clock can be trusted to tell. So there are three
//! witnesses: the time that the shard's state had reached, the operator's clock, and the clocks of the
//! shard's replicas. A clock that is behind the state is wrong. The replicas' time bars its ticks for
//! good. Only if it is far ahead of the operator's, it bars those between them until it is set back.
//!
//! The bar stays even if all clocks go back later. Nothing tells whether they were wrong then or are
//! wrong now, and a tick that is reported as missed does less harm than one that fires twice.

use serde::{Deserialize, Serialize};
use torpor_model::limits::SCHEDULE_DELAY_MAX;

use super::timeline::Timeline;
use crate::planted::{Bug, Planted};
use crate::recovery::Resumed;
use crate::rows::{DiskError, Key, Rows, RowsMut, Space};

/// The old replicas' clocks may have been this far ahead of those that are asked.
const SKEW_MS: u64 = 1000;
/// The state is ahead of a right clock by less than this, as ticks are claimed before they are due.
const CLAIMED_AHEAD_MS: u64 = 2000;
/// A tick may wait for its claim this long: for its jitter, and then for its grace.
const WAITING_MS: u64 = 2 * SCHEDULE_DELAY_MAX.0.as_millis() as u64;
/// Replicas that agree are believed if they are this far ahead of the operator, which covers a wrong time zone.
/// If they are wrong after all, the ticks of this long are missed.
pub(super) const LEAD_MAX_MS: u64 = 24 * 3600 * 1000;
/// The same for a single clock. Schedules would not follow it back by so little anyway.
pub(super) const LONE_LEAD_MAX_MS: u64 = 60_000;

/// The default is that of a shard which never lost anything.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Resumption {
    /// Ticks up to this are missed.
    pub until_ms: u64,
    /// Until the replicas' clocks have been heard.
    pub open: Option<Open>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Open {
    /// A clock that is before this is wrong.
    earliest_ms: u64,
    pub operator_ms: u64,
}

impl Open {
    /// Whether the state is ahead of both the operator's clock and one that reads `unix_ms`.
    pub fn is_ahead_of(self, unix_ms: u64) -> bool {
        self.operator_ms.max(unix_ms) < self.earliest_ms
    }
}

fn key() -> Key {
    Key::new(Space::Timeline).name("resumption")
}

impl Resumption {
    pub fn load(rows: &impl Rows) -> Result<Resumption, DiskError> {
        Ok(key().get(rows)?.unwrap_or_default())
    }

    /// A quorum of the replicas' clocks has reached `reached_ms`, and a quorum has not passed `latest_ms`.
    pub fn close(
        rows: &mut impl RowsMut,
        timeline: &mut Timeline,
        (reached_ms, latest_ms): (u64, u64),
        lead_max_ms: u64,
        planted: Planted,
    ) -> Result<(), DiskError> {
        Resumed::skip_to(rows, reached_ms)?;
        let Some(Open { earliest_ms, operator_ms }) = Resumption::load(rows)?.open else {
            return Ok(());
        };
        let [reached_ms, latest_ms] = [reached_ms, latest_ms]
            .map(|it| if planted.has(Bug::ResumeByOneClock) { operator_ms } else { it });
        let credible = [operator_ms, latest_ms].into_iter().filter(|it| *it >= earliest_ms);
        let earlier_ms = credible.min().unwrap_or(earliest_ms);
        let is_near = (earlier_ms..=earlier_ms + lead_max_ms).contains(&latest_ms);
        let certain_ms = if is_near { latest_ms } else { earlier_ms };
        timeline.bar((earliest_ms, certain_ms + SKEW_MS));
        timeline.reach(reached_ms);
        key().put(rows, &Resumption { until_ms: certain_ms.max(reached_ms) + SKEW_MS, open: None })
    }

    pub fn set_back(rows: &mut impl RowsMut, to_ms: u64) -> Result<(), DiskError> {
        match Resumption::load(rows)? {
            it if it.until_ms > to_ms => key().put(rows, &Resumption { until_ms: to_ms, ..it }),
            _ => Ok(()),
        }
    }
}

/// The shard goes on from a state that may lack its last firings. The old replicas ran until
/// `known_ms` at least, and the operator's clock reads `operator_ms`.
pub(crate) fn interrupt(
    rows: &mut impl RowsMut,
    known_ms: u64,
    operator_ms: u64,
) -> Result<(), DiskError> {
    let mut timeline = Timeline::load(rows)?;
    let known_ms = timeline.reach(known_ms);
    timeline.bar((known_ms.saturating_sub(WAITING_MS), known_ms + SKEW_MS));
    let open = Some(Open { earliest_ms: known_ms.saturating_sub(CLAIMED_AHEAD_MS), operator_ms });
    key().put(rows, &Resumption { until_ms: known_ms + SKEW_MS, open })?;
    timeline.store(rows).map(drop)
}
