//! How far a shard's schedules have come in wall time, and which times they may not pass again.
//!
//! Schedules go back only when the clocks of a quorum were set back. Every tick that was ever
//! claimed lies in a *spent* stretch, and going back bars those stretches for good. So schedules
//! follow a clock that was wrong and is put right, and still no tick fires twice.
//!
//! The cursor does not go back with them. Times get later places in the index instead, so the
//! claims that are open stay behind the cursor, and nothing waits for them.

use serde::{Deserialize, Serialize};
use torpor_model::cron::UNIX_SECONDS_MAX;

use super::resumption::Resumption;
use super::{Due, Outlook, Place, Rules, index};
use crate::planted::{Bug, Planted};
use crate::rows::{DiskError, Key, Rows, RowsMut, Space, take_or_default};

/// Beyond it, two stretches become one.
const STRETCHES_MAX: usize = 16;
/// Claims leave the others to restores and recoveries, which then merge none.
const CLAIMED_STRETCHES_MAX: usize = STRETCHES_MAX - 2;
/// Schedules do not follow a clock back into a gap as narrow as this.
const NARROW_GAP_MS: u64 = 60_000;
/// A gap that lies ahead is sure to be reached, so it counts as no further away than this.
const AHEAD_MAX_MS: u64 = 24 * 3600 * 1000;

/// The first and the last millisecond of each. They are in order, and apart.
type Stretches = Vec<(u64, u64)>;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Timeline {
    pub cursor: Place,
    reached_ms: u64,
    spent: Stretches,
    barred: Stretches,
    /// While one is under way: the time that it goes back to, and the key of the next schedule.
    pub rewind: Option<(u64, Vec<u8>)>,
    /// It follows the rest of the row, unless it is the default.
    #[serde(skip)]
    placing: Placing,
    /// And this follows that.
    #[serde(skip)]
    steps: Steps,
}

/// What the shard knows about steps of its clocks, since its last rewind.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Steps {
    /// What was barred before that rewind.
    barred_before: Stretches,
    /// Any tick up to this may have fired in entries that are lost.
    lost_until_ms: u64,
    /// The times that a leader has seen the clocks leap over.
    leapt: Stretches,
    /// The latest tick that was reported as too late.
    too_late_ms: u64,
}

/// Where ticks go in the index.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Placing {
    /// A time's place is this much later.
    shift_ms: u64,
    /// The time of the last claim.
    claimed_ms: u64,
    /// The latest time from which the shard has gone back.
    rewound_from_ms: u64,
}

impl Timeline {
    pub fn load(rows: &impl Rows) -> Result<Timeline, DiskError> {
        let row = rows.get(&Key::new(Space::Timeline).0)?.unwrap_or_default();
        let row = &mut &row[..];
        let timeline = take_or_default(row)?;
        Ok(Timeline { placing: take_or_default(row)?, steps: take_or_default(row)?, ..timeline })
    }

    pub fn store(self, rows: &mut impl RowsMut) -> Result<Outlook, DiskError> {
        match self.placing == Placing::default() {
            _ if self.steps != Steps::default() => {
                Key::new(Space::Timeline).put(rows, &(&self, &self.placing, &self.steps))?
            }
            true => Key::new(Space::Timeline).put(rows, &self)?,
            false => Key::new(Space::Timeline).put(rows, &(&self, &self.placing))?,
        }
        Ok(Outlook {
            cursor: self.cursor,
            first_claim: self.claims(rows, 1)?.pop().map(|due| due.place),
            next: index(rows, self.cursor.key_after(), u64::MAX, 1)?.pop().map(|due| due.place),
            shift_ms: self.placing.shift_ms,
            reached_ms: self.reached_ms,
            rewound_from_ms: self.placing.rewound_from_ms,
            leapt_to_ms: self.steps.leapt.last().map_or(0, |(_, last)| *last),
            too_late_ms: self.steps.too_late_ms,
            rewinding: self.rewind.is_some(),
            resumption: Resumption::load(rows)?.open,
            ..Outlook::default()
        })
    }

    pub fn claims(&self, rows: &impl Rows, limit: usize) -> Result<Vec<Due>, DiskError> {
        Key::new(Space::Due).scan(rows, &self.cursor.key_after(), limit)
    }

    /// Where a time lies in the index.
    pub fn place_of(&self, unix_ms: u64) -> u64 {
        unix_ms + self.placing.shift_ms
    }

    /// The time at which the cursor stands.
    fn cursor_ms(&self) -> u64 {
        self.cursor.unix_ms.saturating_sub(self.placing.shift_ms)
    }

    /// A tick that is late already goes behind all that wait, so that schedules with a backlog take turns with the others.
    pub fn place_for(&self, due_ms: u64) -> u64 {
        self.place_of(due_ms.max(self.placing.claimed_ms)).max(self.cursor.unix_ms + 1)
    }

    pub fn begin_claim(&mut self, now_ms: u64) {
        self.placing.claimed_ms = now_ms;
        self.reach(now_ms);
    }

    /// Missed ticks take a schedule up to `now_ms`, however far behind that the cursor stays.
    pub fn move_cursor(&mut self, to: Place, now_ms: u64) {
        self.cursor = to;
        self.reach(self.cursor_ms().max(now_ms));
    }

    /// The time after which a schedule added at `unix_ms` starts. An earlier one of the same name
    /// may have fired up to the cursor.
    pub fn start_ms(&mut self, unix_ms: u64) -> u64 {
        let start_ms = unix_ms.min(UNIX_SECONDS_MAX * 1000).max(self.cursor_ms());
        self.reach(start_ms);
        // Or beyond it, and the rewind would take this one's row for proof that it has not.
        if self.rewind.is_some() && self.placing.rewound_from_ms > 0 {
            self.steps.barred_before.clone_from(&self.barred);
        }
        start_ms
    }

    /// Returns the latest time that was reached.
    pub fn reach(&mut self, unix_ms: u64) -> u64 {
        self.reached_ms = self.reached_ms.max(unix_ms);
        self.reached_ms
    }

    /// Late ticks may be far apart, with nothing claimed between them.
    pub fn spend(&mut self, claimed: &[Due], now_ms: u64) {
        let mut ticks: Vec<u64> = claimed.iter().map(|due| due.tick_ms).collect();
        ticks.sort_unstable();
        let runs = ticks.chunk_by(|earlier, later| later - earlier <= NARROW_GAP_MS);
        self.spend_stretches(runs.map(|run| (run[0], run[run.len() - 1])), now_ms);
    }

    /// For claims of format 5.
    pub fn spend_as_one(&mut self, claimed: &[Due], now_ms: u64) {
        self.spend_stretches(stretch_of(claimed), now_ms);
    }

    /// The gap that goes first is the narrowest for its distance from `now_ms`. So one that a wrong
    /// clock has just jumped stays open, however long the shard's past pauses were.
    fn spend_stretches(&mut self, stretches: impl IntoIterator<Item = (u64, u64)>, now_ms: u64) {
        self.add_spent(stretches, CLAIMED_STRETCHES_MAX, |(from_ms, to_ms)| {
            let (width, ahead) = (to_ms - from_ms, from_ms.saturating_sub(now_ms));
            let distance = now_ms.saturating_sub(to_ms).max(ahead.min(AHEAD_MAX_MS));
            match width <= NARROW_GAP_MS {
                true => (false, width.into()),
                false => (true, (u128::from(width) << 64) / (u128::from(distance) + 1)),
            }
        });
    }

    /// For `Claim` and `ClaimExcept`.
    pub fn spend_0_4(&mut self, claimed: &[Due]) {
        self.add_spent(stretch_of(claimed), STRETCHES_MAX, width);
    }

    /// Any tick of `stretch` may have been claimed, in entries that are lost.
    pub fn bar(&mut self, stretch: (u64, u64)) {
        self.add_spent(Some(stretch), STRETCHES_MAX, width);
        self.barred = self.spent.clone();
    }

    /// Closes the gaps of least `worth`, until at most `count_max` stretches are left.
    fn add_spent<W: Ord>(
        &mut self,
        stretches: impl IntoIterator<Item = (u64, u64)>,
        count_max: usize,
        worth: impl Fn((u64, u64)) -> W,
    ) {
        let spent = &mut self.spent;
        spent.extend(stretches);
        spent.sort_unstable();
        let gap_worth = |spent: &Stretches, index: usize| {
            let (from_ms, to_ms) = (spent[index - 1].1, spent[index].0);
            (from_ms < to_ms).then(|| worth((from_ms, to_ms)))
        };
        while let Some(index) = (1..spent.len()).min_by_key(|index| gap_worth(spent, *index))
            && (gap_worth(spent, index).is_none() || spent.len() > count_max)
        {
            let (_, last) = spent.remove(index);
            spent[index - 1].1 = spent[index - 1].1.max(last);
        }
    }

    pub fn set_back(&mut self, to_ms: u64, lost_until_ms: u64, rules: Rules, planted: Planted) {
        if rules == Rules::Current {
            self.placing.shift_ms += self.cursor_ms().saturating_sub(to_ms);
            self.placing.rewound_from_ms = self.placing.rewound_from_ms.max(self.reached_ms);
            self.steps = Steps {
                barred_before: self.barred.clone(),
                lost_until_ms: lost_until_ms.max(self.steps.lost_until_ms),
                ..Steps::default()
            };
        } else {
            self.cursor =
                self.cursor.min(Place { unix_ms: self.place_of(to_ms), ..Place::default() });
        }
        (self.reached_ms, self.placing.claimed_ms) = (to_ms, 0);
        if !planted.has(Bug::RewindRefires) {
            self.barred = self.spent.clone();
        }
    }

    pub fn leap(&mut self, over: (u64, u64)) {
        let leapt = &mut self.steps.leapt;
        leapt.push(over);
        leapt.drain(..leapt.len().saturating_sub(STRETCHES_MAX));
    }

    /// The first leap that ends at this time or later.
    pub fn next_leap(&self, unix_ms: u64) -> Option<(u64, u64)> {
        self.steps.leapt.iter().copied().filter(|(_, last)| unix_ms <= *last).min()
    }

    pub fn note_too_late(&mut self, tick_ms: u64) {
        self.steps.too_late_ms = self.steps.too_late_ms.max(tick_ms);
    }

    /// During a rewind: the ticks that a schedule has surely never fired, given its next one and those of the last rewind.
    pub fn unfired(&self, next_ms: u64, (first, last): (u64, u64)) -> (u64, u64) {
        let before = &self.steps.barred_before;
        let open_ms = end_of(before, next_ms).map_or(open_until(before, next_ms), |_| 0);
        let (first, last) = match first.max(next_ms) {
            first if first > last => (next_ms, open_ms),
            first => (first, last.max(open_ms)),
        };
        (first.max(self.steps.lost_until_ms + 1), last)
    }

    pub fn barred(&self) -> &[(u64, u64)] {
        &self.barred
    }

    /// The end of the barred stretch in which a tick lies, if it does.
    pub fn barred_until_ms(&self, tick_ms: u64) -> Option<u64> {
        end_of(&self.barred, tick_ms)
    }

    /// The last millisecond before the first barred stretch that begins after a tick.
    pub fn open_until_ms(&self, tick_ms: u64) -> u64 {
        open_until(&self.barred, tick_ms)
    }
}

fn end_of(stretches: &Stretches, unix_ms: u64) -> Option<u64> {
    let stretch = stretches.iter().find(|(first, last)| (*first..=*last).contains(&unix_ms));
    stretch.map(|(_, last)| *last)
}

fn open_until(stretches: &Stretches, unix_ms: u64) -> u64 {
    let stretch = stretches.iter().find(|(first, _)| *first > unix_ms);
    stretch.map_or(u64::MAX, |(first, _)| first - 1)
}

fn stretch_of(claimed: &[Due]) -> Option<(u64, u64)> {
    let ticks = || claimed.iter().map(|due| due.tick_ms);
    ticks().min().zip(ticks().max())
}

fn width((from_ms, to_ms): (u64, u64)) -> u64 {
    to_ms - from_ms
}
