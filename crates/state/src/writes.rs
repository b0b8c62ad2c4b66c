//! What the writes of a call with a key leave in its service's shard.
//!
//! The key's record lies in another shard, and a recovery may take either further back than the other.
//! So each names the other's part: the writes leave a claim here with the point at which the key was
//! claimed, and the record has the points of the writes. After a recovery or a restore, a node asks whether
//! those points were kept (`shard/rpc/recovery_check.rs`). Within one recovery epoch they always are, where a
//! recovery epoch is that of
//! `ClusterMap::recovery_epoch`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::{CallKey, Digest, ServiceId};

use super::Point;
use super::expiry::{self, GroupClock, GroupTime};
use super::rows::{self, DiskError, Key, Rows, RowsMut, Space};
use super::tenants::erased;
use crate::map::{Hash, RecoveryEpoch};

/// So the row of a shard's [`Span`] seldom changes.
const SPAN_STEP: Duration = Duration::from_secs(60);
/// A call that writes to more services counts as lost after any recovery or restore.
const WRITTEN_MAX: usize = 128;

/// The last write that a guest or its callees were told of, for each service by its hash.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written(pub Vec<(Hash, Point)>);

/// What one run of a key has written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wrote {
    /// The one in which the run began.
    pub recovery_epoch: RecoveryEpoch,
    pub written: Written,
}

/// Comes with each write of a call that has a key, and of all its callees.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteClaim {
    pub key: CallKey,
    /// Where the key's ledger had come to, once this run had claimed it.
    pub begun: Point,
    pub recovery_epoch: RecoveryEpoch,
    /// The longest that the key's outcome is promised for, from any of its writes on.
    pub retention: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Kept {
    begun: Point,
    until: GroupTime,
}

/// Until when a shard keeps claims of `recovery_epoch`, and until when any of other recovery epochs.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Span {
    recovery_epoch: RecoveryEpoch,
    until: GroupTime,
    others_until: GroupTime,
}

/// What a shard has kept of the writes of one key, for a caller in some recovery epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writes {
    /// Of the last run that wrote.
    pub begun: Option<Point>,
    /// Whether any key of the shard may have a claim from another recovery epoch.
    pub spans_recovery_epochs: bool,
}

/// Each owner of the tenant's name has its own.
fn claim_key(rows: &impl Rows, service: &ServiceId, key: &CallKey) -> Result<Key, DiskError> {
    let Digest(name) = Digest::of(&match erased::number(rows, &service.tenant)? {
        0 => rows::encode(&(service, key)),
        ownership => rows::encode(&(service, key, ownership)),
    });
    // Longer than the key of any receipt.
    Ok(Key::new(Space::Once).number(Hash::of_service(service).0).bytes(&name[..20]))
}

fn span_key() -> Key {
    Key::new(Space::Clock).name("claims")
}

impl Span {
    fn others_until(self, recovery_epoch: RecoveryEpoch) -> GroupTime {
        if self.recovery_epoch == recovery_epoch {
            self.others_until
        } else {
            self.others_until.max(self.until)
        }
    }
}

impl Written {
    pub fn add(&mut self, service: Hash, point: Point) {
        let count = self.0.len();
        match self.0.iter_mut().find(|it| it.0 == service && it.1.segment == point.segment) {
            Some((_, known)) => known.position = known.position.max(point.position),
            None if count < WRITTEN_MAX => self.0.push((service, point)),
            None => self.0[0].1 = Point::NOWHERE,
        }
    }
}

impl WriteClaim {
    /// A write has taken effect.
    pub(super) fn leave(
        &self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        service: &ServiceId,
    ) -> Result<(), DiskError> {
        let (row, recovery_epoch) = (claim_key(rows, service, &self.key)?, self.recovery_epoch);
        let until = clock.now + self.retention;
        match row.get::<Kept>(rows)? {
            Some(kept) if kept.begun == self.begun => return Ok(()),
            Some(expired) => expiry::forget_now(rows, &row, expired.until)?,
            None => {}
        }
        clock.keep(rows, row, &Kept { begun: self.begun, until }, until, None)?;
        let span: Span = span_key().get(rows)?.unwrap_or_default();
        if span.recovery_epoch == recovery_epoch && span.until >= until {
            return Ok(());
        }
        let others_until = span.others_until(recovery_epoch);
        span_key().put(rows, &Span { recovery_epoch, until: until + SPAN_STEP, others_until })
    }
}

impl Writes {
    pub(super) fn find(
        rows: &impl Rows,
        service: &ServiceId,
        key: &CallKey,
        recovery_epoch: RecoveryEpoch,
    ) -> Result<Writes, DiskError> {
        let kept: Option<Kept> = claim_key(rows, service, key)?.get(rows)?;
        let span: Span = span_key().get(rows)?.unwrap_or_default();
        Ok(Writes {
            begun: kept.map(|kept| kept.begun),
            spans_recovery_epochs: span.others_until(recovery_epoch) > GroupClock::load(rows)?.now,
        })
    }
}
