//! How far a shard's schedules have come in wall time, and which times they may not pass again.
//!
//! The cursor goes back only when the clocks of a quorum were set back. Every tick that was ever
//! claimed lies in a *spent* stretch, and going back bars those stretches for good. So schedules
//! follow a clock that was wrong and is put right, and still no tick fires twice.

use serde::{Deserialize, Serialize};
use torpor_model::cron::UNIX_SECONDS_MAX;

use super::resumption::Resumption;
use super::{Due, Outlook, Place, index};
use crate::planted::{Bug, Planted};
use crate::state::rows::{DiskError, Key, Rows, RowsMut, Space};

/// Beyond it, the two closest stretches become one. So the gap that a wrong clock jumped stays open.
const STRETCHES_MAX: usize = 16;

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
}

impl Timeline {
    pub fn load(rows: &impl Rows) -> Result<Timeline, DiskError> {
        Ok(Key::new(Space::Timeline).get(rows)?.unwrap_or_default())
    }

    pub fn store(self, rows: &mut impl RowsMut) -> Result<Outlook, DiskError> {
        Key::new(Space::Timeline).put(rows, &self)?;
        Ok(Outlook {
            cursor: self.cursor,
            first_claim: self.claims(rows, 1)?.pop().map(|due| due.place),
            next: index(rows, self.cursor.key_after(), u64::MAX, 1)?.pop().map(|due| due.place),
            reached_ms: self.reached_ms,
            rewinding: self.rewind.is_some(),
            resume_from_ms: Resumption::load(rows)?.wanted_from_ms(),
            ..Outlook::default()
        })
    }

    pub fn claims(&self, rows: &impl Rows, limit: usize) -> Result<Vec<Due>, DiskError> {
        Key::new(Space::Due).scan(rows, &self.cursor.key_after(), limit)
    }

    /// Missed ticks take a schedule up to `now_ms`, however far behind that the cursor stays.
    pub fn move_cursor(&mut self, to: Place, now_ms: u64) {
        (self.cursor, self.reached_ms) = (to, self.reached_ms.max(to.unix_ms).max(now_ms));
    }

    /// The time after which a schedule added at `unix_ms` starts. An earlier one of the same name
    /// may have fired up to the cursor.
    pub fn start_ms(&mut self, unix_ms: u64) -> u64 {
        let start_ms = unix_ms.min(UNIX_SECONDS_MAX * 1000).max(self.cursor.unix_ms);
        self.reach(start_ms);
        start_ms
    }

    /// Returns the latest time that was reached.
    pub fn reach(&mut self, unix_ms: u64) -> u64 {
        self.reached_ms = self.reached_ms.max(unix_ms);
        self.reached_ms
    }

    pub fn spend(&mut self, claimed: &[Due]) {
        let ticks = || claimed.iter().map(|due| due.tick_ms);
        self.add_spent(ticks().min().zip(ticks().max()));
    }

    /// Any tick of `stretch` may have been claimed, in entries that are lost.
    pub fn bar(&mut self, stretch: (u64, u64)) {
        self.add_spent(Some(stretch));
        self.barred = self.spent.clone();
    }

    fn add_spent(&mut self, stretch: Option<(u64, u64)>) {
        let spent = &mut self.spent;
        spent.extend(stretch);
        spent.sort_unstable();
        let gap =
            |spent: &Stretches, index: usize| spent[index].0.saturating_sub(spent[index - 1].1);
        while let Some(index) = (1..spent.len()).min_by_key(|index| gap(spent, *index))
            && (gap(spent, index) == 0 || spent.len() > STRETCHES_MAX)
        {
            let (_, last) = spent.remove(index);
            spent[index - 1].1 = spent[index - 1].1.max(last);
        }
    }

    pub fn set_back(&mut self, to_ms: u64, planted: Planted) {
        self.cursor = self.cursor.min(Place { unix_ms: to_ms, ..Place::default() });
        self.reached_ms = to_ms;
        if !planted.has(Bug::RewindRefires) {
            self.barred = self.spent.clone();
        }
    }

    /// The end of the barred stretch in which a tick lies, if it does.
    pub fn barred_until_ms(&self, tick_ms: u64) -> Option<u64> {
        let stretch = self.barred.iter().find(|(first, last)| (*first..=*last).contains(&tick_ms));
        stretch.map(|(_, last)| *last)
    }
}
