//! What the writes of a call with a key leave in its service's shard.
//!
//! The key's record lies in another shard, and a recovery may take either further back than the other.
//! So each names the other's part: the writes leave a claim here, and the record says how many there
//! were. A node compares the two across a recovery (`asks/vouching.rs`). Within one era they always fit.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::{CallKey, Digest, ServiceId};

use super::Token;
use super::expiry::{self, GroupClock, GroupTime};
use super::rows::{self, DiskError, Key, Rows, RowsMut, Space};
use crate::map::{Era, Hash};

/// So the row of a shard's [`Span`] seldom changes.
const SPAN_STEP: Duration = Duration::from_secs(60);

/// The writes of one run of a key that took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wrote {
    /// The one in which the run began.
    pub era: Era,
    pub count: u32,
}

/// Comes with each write of a call that has a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteClaim {
    pub key: CallKey,
    pub run: Token,
    pub era: Era,
    /// The longest that the key's outcome is promised for, from any of its writes on.
    pub retention: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Kept {
    run: Token,
    wrote: Wrote,
    until: GroupTime,
}

/// Until when a shard keeps claims of `era`, and until when any of other eras.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Span {
    era: Era,
    until: GroupTime,
    others_until: GroupTime,
}

/// What a shard has kept of the writes of one key, for an asker in some era.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writes {
    /// Of the last run that wrote.
    pub last: Option<(Token, Wrote)>,
    /// Whether any key of the shard may have a claim from another era.
    pub spans_eras: bool,
}

fn claim_key(service: &ServiceId, key: &CallKey) -> Key {
    let Digest(name) = Digest::of(&rows::encode(&(service, key)));
    // Longer than the key of any receipt.
    Key::new(Space::Once).number(Hash::of_service(service).0).bytes(&name[..20])
}

fn span_key() -> Key {
    Key::new(Space::Clock).name("claims")
}

impl Span {
    fn others_until(self, era: Era) -> GroupTime {
        if self.era == era { self.others_until } else { self.others_until.max(self.until) }
    }
}

impl WriteClaim {
    /// Counts a write that has taken effect.
    pub(super) fn count(
        &self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        service: &ServiceId,
    ) -> Result<(), DiskError> {
        let (row, era) = (claim_key(service, &self.key), self.era);
        let until = clock.now + self.retention;
        match row.get::<Kept>(rows)? {
            Some(mut kept) if kept.run == self.run => {
                kept.wrote.count += 1;
                return row.put(rows, &kept);
            }
            Some(expired) => expiry::forget_now(rows, &row, expired.until)?,
            None => {}
        }
        let kept = Kept { run: self.run, wrote: Wrote { era, count: 1 }, until };
        clock.keep(rows, row, &kept, until, None)?;
        let span: Span = span_key().get(rows)?.unwrap_or_default();
        if span.era == era && span.until >= until {
            return Ok(());
        }
        let others_until = span.others_until(era);
        span_key().put(rows, &Span { era, until: until + SPAN_STEP, others_until })
    }
}

impl Writes {
    pub(super) fn find(
        rows: &impl Rows,
        service: &ServiceId,
        key: &CallKey,
        era: Era,
    ) -> Result<Writes, DiskError> {
        let kept: Option<Kept> = claim_key(service, key).get(rows)?;
        let span: Span = span_key().get(rows)?.unwrap_or_default();
        Ok(Writes {
            last: kept.map(|kept| (kept.run, kept.wrote)),
            spans_eras: span.others_until(era) > GroupClock::load(rows)?.now,
        })
    }
}
