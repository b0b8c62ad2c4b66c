//! What a claim does with each tick that is due: it takes it, puts it off or passes over it.

use std::collections::BTreeSet;

use torpor_model::schedule::MissCause;
use torpor_model::{Name, ServiceId};

use super::progress::Progress;
use super::resumption::Resumption;
use super::timeline::Timeline;
use super::{BATCH_MAX, Due, Place, Rules, index};
use crate::recovery::Resumed;
use crate::rows::{DiskError, RowsMut};

/// A tick that is put off comes up again after as long as it is late, but no sooner than this.
const PUT_OFF_MIN_MS: u64 = 250;
/// Nor does it wait for more than one part in this many of the grace that it has left.
const PUT_OFF_GRACE_PARTS: u64 = 4;

/// The next ticks to claim. It puts off those of `sated` tenants that lie among them.
pub(super) fn choose(
    rows: &mut impl RowsMut,
    (now_ms, until_ms): (u64, u64),
    limit: usize,
    sated: &BTreeSet<Name>,
    timeline: &Timeline,
    rules: Rules,
) -> Result<Vec<Due>, DiskError> {
    let until_ms = timeline.place_of(until_ms);
    let (mut batch, mut passed) = (Vec::new(), Vec::new());
    for due in index(rows, timeline.cursor.key_after(), until_ms, BATCH_MAX)? {
        match sated.contains(&due.service.tenant) && now_ms <= due.expires_ms {
            true => passed.push(due),
            false if batch.len() < limit => batch.push(due),
            false => break,
        }
    }
    for due in passed {
        let mut pause_ms = now_ms.saturating_sub(due.due_ms);
        if rules == Rules::Current {
            pause_ms = pause_ms.min((due.expires_ms - now_ms) / PUT_OFF_GRACE_PARTS);
        }
        let progress = Progress::load(rows, &due.service, due.place.id)?;
        progress.put_off(until_ms + pause_ms.max(PUT_OFF_MIN_MS), rows)?;
    }
    Ok(batch)
}

pub(super) fn claim(
    rows: &mut impl RowsMut,
    batch: Vec<Due>,
    now_ms: u64,
    timeline: &mut Timeline,
    rules: Rules,
) -> Result<Vec<Due>, DiskError> {
    batch.last().into_iter().for_each(|last| timeline.move_cursor(last.place, now_ms));
    let mut claimed = Vec::with_capacity(batch.len());
    let resumed_ms = Resumed::load(rows)?.tick_ms;
    let reopened_ms = Resumption::load(rows)?.until_ms;
    for due in batch {
        let load = |rows: &_| Progress::load(rows, &due.service, due.place.id);
        let leap = timeline.next_leap(due.tick_ms);
        if let Some((_, last_ms)) = leap.filter(|(first_ms, _)| *first_ms <= due.due_ms) {
            let mut progress = load(rows)?;
            if progress.skip_before_start(last_ms) {
                progress.advance(rows, timeline)?;
                continue;
            }
        }
        let set_back = match timeline.barred_until_ms(due.tick_ms) {
            Some(until_ms) => load(rows)?.may_have_fired_until_ms(until_ms),
            None => None,
        };
        let set_back = set_back.map(|it| (it, MissCause::ClockSetBack));
        let restored =
            |until_ms| (due.tick_ms <= until_ms).then_some((until_ms, MissCause::Restored));
        let barred = restored(reopened_ms).or(set_back).or(restored(resumed_ms));
        if barred.is_none() && now_ms <= due.expires_ms {
            claimed.push(due);
            continue;
        }
        let mut progress = Progress::load(rows, &due.service, due.place.id)?;
        let (mut until_ms, cause) = barred.unwrap_or_else(|| match rules {
            Rules::Current => (progress.expired_until_ms(now_ms), MissCause::TooLate),
            _ => (progress.surely_expired_until_ms(now_ms), MissCause::TooLate),
        });
        if rules > Rules::V0_4 {
            progress.note_passed();
            // Ticks may have fired in the next barred stretch, so it gets its own cause.
            if cause == MissCause::TooLate {
                until_ms = until_ms.min(timeline.open_until_ms(due.tick_ms));
                if let Some((first_ms, _)) = leap.filter(|(first_ms, _)| *first_ms > due.due_ms) {
                    until_ms = until_ms.min(first_ms - 1);
                }
            }
        }
        let last_ms = progress.miss(until_ms, cause);
        if rules == Rules::Current && cause == MissCause::TooLate {
            timeline.note_too_late(last_ms);
        }
        progress.advance(rows, timeline)?;
    }
    Ok(claimed)
}

/// Marks ticks behind the cursor as reserved, or as claimed. Returns those whose schedules are gone.
pub(super) fn set_reserved(
    rows: &mut impl RowsMut,
    ticks: impl IntoIterator<Item = (ServiceId, Place)>,
    is_reserved: bool,
) -> Result<Vec<Place>, DiskError> {
    let mut gone = Vec::new();
    for (service, place) in ticks {
        match Progress::at(rows, &service, place)? {
            Some(mut progress) => {
                progress.is_reserved = is_reserved;
                progress.store_own_row(rows)?;
            }
            None => gone.push(place),
        }
    }
    Ok(gone)
}
