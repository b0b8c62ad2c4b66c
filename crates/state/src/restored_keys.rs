//! What the restore of one service does to keys, whose records lie in every shard.
//!
//! The restore takes back the writes since its backup. Each shard is told which those are, and answers `lease_lost` for
//! a success that made any of them, whichever service's key that is. If the ledgers lack the keys that wrote what the
//! backup has, the restore brings those along.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::fingerprint::Fingerprint;
use torpor_model::limits::{KEY_RETENTION_MAX, TIMEOUT_MAX};
use torpor_model::{CallKey, Code, Digest, Generation, Outcome, Problem, ServiceId};

use crate::data_account::Account;
use crate::expiry::{self, GroupClock, GroupTime};
use crate::map::{Hash, RecoveryEpoch};
use crate::rows::{self, DiskError, Key, Rows, RowsMut, Space, Stop};
use crate::tenants::erased;
use crate::{
    CallRecord, Incarnation, Point, Recorded, ShardResponse, Token, Written, Wrote, ledger,
};

/// Beyond so many restores of one service, the two oldest count as one that kept nothing.
const UNDONE_MAX: usize = 64;
/// Of the records that restores bring. A node draws its incarnation at random from 2^64 numbers.
const RESTORED: Token = Token { incarnation: Incarnation(0x7265_7374_6f72_6564), number: 0 };

/// The writes of one service that a restore has taken back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undone {
    /// The last entry of the service's shard that the backup has. None if it is of another cluster or tenant.
    pub kept: Option<Point>,
    /// The entry that erased the data.
    pub begun: Point,
    /// Any earlier segment of the shard's log has ended before it.
    pub recovery_epoch: RecoveryEpoch,
}

#[derive(Serialize, Deserialize)]
struct Kept {
    undone: Vec<Undone>,
    until: GroupTime,
}

/// A key's record, as a backup has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedOutcome {
    pub key: CallKey,
    pub request: Fingerprint,
    pub recorded: Recorded,
    pub kept_for: Duration,
}

/// Gives a key its outcome, unless it has a record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreOutcome {
    pub service: ServiceId,
    pub saved: SavedOutcome,
    /// These two are of the change that began the restore, which stands for the run and its writes.
    pub generation: Generation,
    pub begun: Point,
    pub recovery_epoch: RecoveryEpoch,
}

fn key(service: Hash) -> Key {
    Key::new(Space::Undone).number(service.0)
}

impl Undone {
    /// Of a write by a run that began in `recovery_epoch`.
    fn covers(self, write: Point, recovery_epoch: RecoveryEpoch) -> bool {
        let is_kept = self.kept.is_some_and(|kept| match write.segment {
            it if it == kept.segment => write.position.index <= kept.position.index,
            // The backup has all segments before its own.
            _ => kept.segment == self.begun.segment,
        });
        let is_earlier = match write.segment == self.begun.segment {
            true => write.position.index < self.begun.position.index,
            false => recovery_epoch < self.recovery_epoch,
        };
        is_earlier && !is_kept
    }

    pub(crate) fn apply(
        self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        service: &ServiceId,
    ) -> Result<ShardResponse, DiskError> {
        let (key, mut undone) = (key(Hash::of_service(service)), Vec::new());
        if let Some(kept) = key.get::<Kept>(rows)? {
            expiry::forget_now(rows, &key, kept.until)?;
            undone = kept.undone;
        }
        undone.retain(|it| *it != self);
        undone.push(self);
        if undone.len() > UNDONE_MAX {
            undone.remove(0);
            undone[0].kept = None;
        }
        // No call that has written can keep its key for longer.
        let until = clock.now + 2 * (TIMEOUT_MAX.0 + KEY_RETENTION_MAX.0);
        clock.keep(rows, key, &Kept { undone, until }, until, None)?;
        Ok(ShardResponse::Stored { created: false })
    }
}

/// What a key's record says, given what its run `wrote`.
pub(crate) fn judge(
    rows: &impl Rows,
    record: CallRecord,
    wrote: Option<Wrote>,
) -> Result<ShardResponse, DiskError> {
    let Some(wrote) = wrote else { return Ok(ShardResponse::Call(record)) };
    for &(service, write) in &wrote.written.0 {
        let undone = key(service).get::<Kept>(rows)?.map(|it| it.undone).unwrap_or_default();
        if undone.into_iter().any(|it| it.covers(write, wrote.recovery_epoch)) {
            let lost =
                Code::LeaseLost.because("the restore of a service has taken back its writes");
            return Ok(ShardResponse::Call(CallRecord { recorded: Some(lost.into()), ..record }));
        }
    }
    Ok(ShardResponse::CallThatWrote(record, wrote.into()))
}

/// For a write with an owner's key, which `is_new` or else replayed. Its receipt does not say when it was made. So once a
/// service has been restored, each such write leaves a mark that names the epoch of its data.
pub(crate) fn judge_write(
    rows: &mut impl RowsMut,
    clock: &mut GroupClock,
    (service, token): (&ServiceId, Token),
    is_new: bool,
) -> Result<Result<(), Problem>, DiskError> {
    let hash = Hash::of_service(service);
    if rows.get(&key(hash).0)?.is_none() {
        return Ok(Ok(()));
    }
    let Digest(name) = Digest::of(&rows::encode(&(token, Account::load(rows, service)?.epoch)));
    let mark = Key::new(Space::Once).number(hash.0).bytes(&name);
    if is_new {
        // It outlasts the receipt, and may have outlasted an earlier one.
        if let Some(until) = mark.get(rows)? {
            expiry::forget_now(rows, &mark, until)?;
        }
        let until = clock.now + 2 * Token::OWNER_RETENTION;
        clock.keep(rows, mark, &until, until, None)?;
    } else if rows.get(&mark.0)?.is_none() {
        let detail = "it was done before a restore or a purge, which may have taken it back";
        return Ok(Err(Code::LeaseLost.because(detail)));
    }
    Ok(Ok(()))
}

impl RestoreOutcome {
    pub(crate) fn apply(
        self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
    ) -> Result<ShardResponse, DiskError> {
        let RestoreOutcome { service, saved, generation, begun, recovery_epoch } = self;
        if let Err(problem) = Stop::settle(erased::check(rows, &service.tenant, generation))? {
            return Ok(ShardResponse::Rejected(problem));
        }
        let key = ledger::call_key(&service, &saved.key);
        // An earlier run of the restore may have brought it, and this one has taken that one's writes back.
        if let Some(earlier) = key.get::<CallRecord>(rows)? {
            if earlier.token != RESTORED || earlier.generation >= generation {
                return Ok(ShardResponse::Stored { created: false });
            }
            expiry::forget_now(rows, &key, earlier.kept_until)?;
        }
        let is_success = matches!(saved.recorded.outcome, Outcome::Success(_));
        let kept_until = clock.now + saved.kept_for;
        let record = CallRecord {
            request: saved.request,
            token: RESTORED,
            generation,
            retention: saved.kept_for,
            kept_until,
            recorded: Some(saved.recorded),
        };
        let written = Written(vec![(Hash::of_service(&service), begun)]);
        let account = Some(ledger::account(&service));
        match is_success {
            true => {
                let wrote = Wrote { recovery_epoch, written };
                clock.keep(rows, key, &(record, wrote), kept_until, account)?
            }
            false => clock.keep(rows, key, &record, kept_until, account)?,
        }
        Ok(ShardResponse::Stored { created: true })
    }
}
