//! Tells holders which services will fire soon, so that they read routes and code before the tick.
//!
//! It is only a hint. A tick that enters the index behind the pass is not read ahead, but its
//! service has just run or was just deployed.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::Instant;
use torpor_state::Query;
use torpor_state::disk::Read;
use torpor_state::map::{GroupId, Hash, home};
use torpor_state::schedules::{Due, Outlook, Place};

use super::WallTime;
use crate::io::{Io, Reader};
use crate::wire::CallMessage;

const AHEAD_MS: u64 = 10_000;
/// Together, these keep the reads of calls from waiting behind a storm's.
const PAGE_TICKS: usize = 128;
const PAGE_GAP: Duration = Duration::from_millis(10);
const PASS_GAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct ReadAhead {
    /// The last entry that was passed on.
    passed: Place,
    /// Never, while a read is under way.
    read_at: Instant,
}

impl ReadAhead {
    pub(super) fn next_due(&self) -> Instant {
        self.read_at
    }

    pub(super) fn poll(&mut self, group: GroupId, term: u64, outlook: &Outlook, io: &mut Io) {
        if io.now < self.read_at {
            return;
        }
        self.read_at = io.now + PASS_GAP;
        let (Some(next), Some(time)) = (outlook.next, WallTime::of(group, io)) else { return };
        let until_ms = time.unix_ms() + outlook.shift_ms + AHEAD_MS;
        // The clock was set back.
        if self.passed.unix_ms > until_ms + AHEAD_MS {
            self.passed = Place::default();
        }
        let from = next.max(self.passed);
        if from.unix_ms <= until_ms {
            let query = Query::Due { from, until_ms, limit: PAGE_TICKS };
            io.read(Read::Query { group, query }, Reader::Due { group, term });
            self.read_at = Instant::NEVER;
        }
    }

    pub fn page(&mut self, group: GroupId, page: Vec<Due>, io: &mut Io) {
        self.read_at = io.now + if page.len() == PAGE_TICKS { PAGE_GAP } else { PASS_GAP };
        let (holders, mut soon) = (io.holders(group), BTreeMap::<_, Vec<_>>::new());
        for due in page {
            if due.place > self.passed
                && let Some(holder) = home(Hash::of_service(&due.service), 0, &holders)
            {
                self.passed = due.place;
                soon.entry(holder).or_default().push((due.service, due.component));
            }
        }
        soon.into_iter().for_each(|(holder, soon)| io.send(holder, CallMessage::ReadAhead(soon)));
    }
}
