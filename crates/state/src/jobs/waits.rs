//! When a job's delay or pause is over: once the wall clocks have passed its due time, or the group's clock its length.
//!
//! The group's clock never gains, but stands still in an outage. So the wall clocks usually end a wait, and the delayed
//! lane is in their order. When they go back, a *review* moves each job to where the group's clock will end its wait.
//! That place is only a reminder. So clocks that went back wrongly, and come forward again, cut no wait short.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::tenant::TenantState;
use torpor_model::{ServiceId, WallInterval};

use super::queue::{Job, Lane, Listed, Place, Queue, Time};
use super::verdict::still_acts_ms;
use super::{Outlook, service_of_head};
use crate::rows::{DiskError, Key, Rows, RowsMut, Space};
use crate::timing::max_elapsed;
use crate::{GroupTime, Standing};

/// Clocks that go back by less than twice this may go unnoticed, and make waits so much longer.
const SLACK_MS: u64 = 5000;
/// The services and jobs that one entry looks at.
const REVIEWED_MAX: usize = 1024;

/// What a shard keeps about all of its waits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    /// None has begun much later than this.
    begun_ms: u64,
    /// The head's key and the place from which a review goes on.
    review: Option<(Bytes, Place)>,
}

fn key() -> Key {
    Key::new(Space::Timeline).name("waits")
}

impl Waits {
    pub(crate) fn load(rows: &impl Rows) -> Result<Waits, DiskError> {
        Ok(key().get(rows)?.unwrap_or_default())
    }

    pub fn need_review(&self, present: WallInterval) -> bool {
        self.review.is_some() || self.were_set_back(present)
    }

    fn were_set_back(&self, present: WallInterval) -> bool {
        present.start_of_wait() + SLACK_MS < self.begun_ms
    }

    /// If so, a wait that has begun needs an entry that notes the time.
    pub fn are_behind(&self, present: WallInterval) -> bool {
        self.begun_ms + SLACK_MS < present.start_of_wait()
    }

    /// Ends each of the leader's entries.
    pub(super) fn follow(
        rows: &mut impl RowsMut,
        (present, time): (WallInterval, Time),
        outlook: &mut Outlook,
    ) -> Result<(), DiskError> {
        let before = Waits::load(rows)?;
        let mut waits = before.clone();
        if waits.were_set_back(present) {
            waits.review = Some((Key::new(Space::JobHead).0.to_vec().into(), Place::default()));
        }
        if waits.were_set_back(present) || waits.are_behind(present) {
            waits.begun_ms = present.start_of_wait();
        }
        let mut room = REVIEWED_MAX;
        while room > 0
            && let Some((head, from)) = waits.review.take()
            && let Some(row) = rows.scan(&head, &Key::new(Space::JobHead).end().0, 1)?.pop()
        {
            let from = if row.key == head { from } else { Place::default() };
            let service = service_of_head(&row)?;
            let rest = review(rows, (&service, from), (present, time), &mut room, outlook)?;
            waits.review = Some(match rest {
                Some(from) => (row.key, from),
                None => ([&row.key[..], &[0]].concat().into(), Place::default()),
            });
        }
        if waits != before {
            key().put(rows, &waits)?;
        }
        outlook.waits = Some(waits);
        Ok(())
    }
}

/// Returns the place to go on from, unless it is done with the service.
fn review(
    rows: &mut impl RowsMut,
    (service, from): (&ServiceId, Place),
    (present, time): (WallInterval, Time),
    room: &mut usize,
    outlook: &mut Outlook,
) -> Result<Option<Place>, DiskError> {
    *room -= 1;
    // An erasure may have taken any of its rows.
    if Standing::load(rows, &service.tenant)?.state == TenantState::Deleting {
        return Ok(None);
    }
    let Some(mut queue) = Queue::open(rows, service, time)? else { return Ok(None) };
    let far = from.max((present.start_of_wait() + SLACK_MS).into())..=u64::MAX.into();
    let mut listed = queue.range(rows, Lane::Delayed, far, *room + 1)?;
    let rest = listed.split_off(listed.len().min(*room)).pop().map(|it| it.place);
    *room -= listed.len();
    for Listed { place, id, .. } in listed {
        let mut job = queue.listed_job(rows, id)?;
        // A sender's delay begins as its job is made.
        if job.over_by.is_none() && job.created_ms > present.start_of_wait() {
            let length_ms = job.due_ms.saturating_sub(job.created_ms).max(still_acts_ms());
            job.over_by = Some(time.group + Duration::from_millis(length_ms));
        }
        let reminder_ms = job.reminder_ms(present, time.group);
        if reminder_ms + SLACK_MS < place.time {
            queue.shift(rows, (id, &mut job), Lane::Delayed, reminder_ms)?;
        }
    }
    outlook.prospects.push((service.clone(), queue.close(rows)?));
    Ok(rest)
}

impl Job {
    /// When one clock or the other will have ended its wait.
    fn reminder_ms(&self, present: WallInterval, now: GroupTime) -> u64 {
        let by_group = self.over_by.map(|it| {
            let left = max_elapsed(Duration::from_millis(it.0.saturating_sub(now.0)));
            present.start_of_wait() + left.as_millis() as u64 + 1
        });
        by_group.map_or(self.due_ms, |it| it.min(self.due_ms))
    }
}

pub(super) fn end_those_over(
    rows: &mut impl RowsMut,
    queue: &mut Queue,
    present: WallInterval,
    limit: usize,
) -> Result<(), DiskError> {
    let (reached, now) = (Place::default()..=present.earliest_ms.into(), queue.time.group);
    for Listed { place, id, .. } in queue.range(rows, Lane::Delayed, reached, limit)? {
        let mut job = queue.listed_job(rows, id)?;
        let (lane, time) =
            if present.has_passed(job.due_ms) || job.over_by.is_none_or(|it| it <= now) {
                job.due_ms = place.time;
                (Lane::Ready, place.time)
            } else {
                (Lane::Delayed, job.reminder_ms(present, now))
            };
        queue.shift(rows, (id, &mut job), lane, time)?;
    }
    Ok(())
}
