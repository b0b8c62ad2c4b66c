//! The ledger: at most one run that counts, and exactly one outcome for each call key.
//!
//! `Begin` inserts only if the key is absent, and `Finish` closes only the open claim with its
//! token. Both leave the key's record as their result, whoever wrote it. If that is much larger than
//! their entry, they leave only its size, and their caller reads it once it has room.
//!
//! An `undecided` outcome is never recorded. A `Finish` with one comes from a holder that has not run the
//! guest and never will, and it makes the key new again.

use std::borrow::Cow;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use torpor_model::call::{CallUid, LedgerStatus, Reply, Response, Side, Timing};
use torpor_model::fingerprint::Fingerprint;
use torpor_model::{CallKey, Code, Generation, Outcome, OutcomeKind, Problem, ServiceId};

use super::expiry::{self, GroupClock, GroupTime};
use super::rows::{self, DiskError, Key, Rows, RowsMut, Space, Stop};
use super::tenants::erased;
use super::{MissingStandings, ShardResponse, Standing, Wrote, restored_keys};
use crate::Incarnation;
use crate::map::Hash;
use crate::planted::{Bug, Planted};
use crate::timing::LEASE;

/// Covers the time from recording an outcome to the client's reading it.
pub const RETENTION_EXTRA: Duration = Duration::from_millis(500);

/// An answer may have a record that is this much larger than its RPC.
pub(super) const RECORD_BYTES_USUAL: usize = 8 << 10;

/// Names one request's attempt to claim a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Token {
    pub incarnation: Incarnation,
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallRecord {
    pub request: Fingerprint,
    pub token: Token,
    pub generation: Generation,
    pub retention: Duration,
    pub kept_until: GroupTime,
    /// None while the claim is open.
    pub recorded: Option<Recorded>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "Layout")]
pub struct Recorded {
    pub outcome: Outcome,
    pub timing: Timing,
    /// Unknown for a claim that ran out, and for outcomes of build 14d1862 and before.
    pub ran: Option<Box<(CallUid, Side)>>,
}

/// How a [`Recorded`] is stored. The first two are also the encoding of an outcome with three times.
#[derive(Serialize, Deserialize)]
enum Layout<'a> {
    Success(Cow<'a, Response>, (Duration, Option<Duration>, Duration)),
    Problem(Cow<'a, Problem>, (Duration, Option<Duration>, Duration)),
    Ran(Cow<'a, Outcome>, Timing, (CallUid, Side)),
}

impl Serialize for Recorded {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let times = (self.timing.queue, self.timing.wake, self.timing.run);
        let layout = match (&self.outcome, self.ran.as_deref().copied()) {
            (outcome, Some(ran)) => Layout::Ran(Cow::Borrowed(outcome), self.timing, ran),
            (Outcome::Success(response), None) => Layout::Success(Cow::Borrowed(response), times),
            (Outcome::Problem(problem), None) => Layout::Problem(Cow::Borrowed(problem), times),
        };
        layout.serialize(to)
    }
}

impl From<Layout<'_>> for Recorded {
    fn from(layout: Layout) -> Recorded {
        let (outcome, (queue, wake, run)) = match layout {
            Layout::Success(response, times) => (Outcome::Success(response.into_owned()), times),
            Layout::Problem(problem, times) => (problem.into_owned().into(), times),
            Layout::Ran(outcome, timing, ran) => {
                return Recorded { outcome: outcome.into_owned(), timing, ran: Some(ran.into()) };
            }
        };
        Recorded { outcome, timing: Timing { queue, wake, run, host: Duration::ZERO }, ran: None }
    }
}

impl From<Problem> for Recorded {
    fn from(problem: Problem) -> Recorded {
        Recorded { outcome: problem.into(), timing: Timing::default(), ran: None }
    }
}

impl CallRecord {
    /// Whether the entry that closed the claim was stamped with `time` or earlier.
    pub(super) fn had_ended_by(&self, time: GroupTime) -> bool {
        self.recorded.is_some() && self.kept_until <= time + self.retention + RETENTION_EXTRA
    }

    /// The recorded outcome, if the claim is closed.
    pub fn into_reply(self, ledger_status: LedgerStatus) -> Option<Reply> {
        let Recorded { outcome, timing, ran } = self.recorded?;
        let ((call, side), generation) = (ran.map(|it| *it).unzip(), Some(self.generation));
        Some(Reply { outcome, call, generation, side, ledger_status, timing })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Begin {
    pub service: ServiceId,
    pub key: CallKey,
    pub request: Fingerprint,
    pub token: Token,
    pub generation: Generation,
    pub timeout: Duration,
    pub retention: Duration,
    /// Zero if its tenant has no room, so that it can only replay. Otherwise the most, except in logs up to 0.5.0.
    pub quota_bytes: u64,
    /// Closes the claim at once, so that a call with no effect costs one commit.
    #[serde(serialize_with = "Closing::write", deserialize_with = "Closing::read")]
    pub recorded: Option<Recorded>,
}

/// How a log has [`Begin::recorded`]. The first two are also the encoding of an `Option<Problem>`.
#[derive(Serialize, Deserialize)]
enum Closing<'a> {
    Open,
    /// Only in logs of build 14d1862 and before.
    Refused(Problem),
    Recorded(Cow<'a, Recorded>),
}

impl Closing<'_> {
    fn write<S: Serializer>(recorded: &Option<Recorded>, to: S) -> Result<S::Ok, S::Error> {
        recorded
            .as_ref()
            .map_or(Closing::Open, |it| Closing::Recorded(Cow::Borrowed(it)))
            .serialize(to)
    }

    fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Recorded>, D::Error> {
        Ok(match Closing::deserialize(from)? {
            Closing::Open => None,
            Closing::Refused(problem) => Some(problem.into()),
            Closing::Recorded(recorded) => Some(recorded.into_owned()),
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finish {
    pub service: ServiceId,
    pub key: CallKey,
    pub token: Token,
    pub recorded: Recorded,
    /// If its guest or a callee was told of writes that took effect.
    pub wrote: Option<Wrote>,
}

pub(super) fn call_key(service: &ServiceId, key: &CallKey) -> Key {
    let hash = Hash::of_call(service, key);
    Key::new(Space::Call).number(hash.0).service(service).name(key.as_str())
}

pub(super) fn account(service: &ServiceId) -> Key {
    Key::new(Space::Usage).service(service)
}

pub(super) fn find(
    rows: &impl Rows,
    service: &ServiceId,
    key: &CallKey,
    bytes_max: usize,
) -> Result<ShardResponse, DiskError> {
    match rows.get(&call_key(service, key).0)? {
        Some(stored) if !is_earlier_owners(rows, service, &stored)? => {
            match MissingStandings::refusal(rows, &service.tenant, Code::ShardUnavailable)? {
                Some(refusal) => Ok(ShardResponse::Rejected(refusal)),
                None => within(rows, &stored, bytes_max),
            }
        }
        _ => Ok(ShardResponse::Nothing),
    }
}

/// A recovery can bring such a record back. It is then erased again.
fn is_earlier_owners(
    rows: &impl Rows,
    service: &ServiceId,
    stored: &[u8],
) -> Result<bool, DiskError> {
    let (_, _, generation): (Fingerprint, Token, Generation) = rows::decode(stored)?;
    Ok(Standing::load(rows, &service.tenant)?.ownership().came_after(generation))
}

/// For a key whose record is one of those.
pub fn not_erased_yet() -> Problem {
    Code::OutcomeUnavailable
        .because("the key's ledger has yet to erase an earlier tenant of this name")
}

/// A stored record, or else its size.
fn within(rows: &impl Rows, stored: &[u8], bytes_max: usize) -> Result<ShardResponse, DiskError> {
    if stored.len() > bytes_max {
        return Ok(ShardResponse::Larger { bytes: stored.len() });
    }
    let (record, wrote) = rows::decode_extended(stored)?;
    restored_keys::judge(rows, record, wrote)
}

impl Begin {
    pub(super) fn apply(
        self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        bytes_max: usize,
    ) -> Result<ShardResponse, DiskError> {
        let key = call_key(&self.service, &self.key);
        match rows.get(&key.0)? {
            Some(stored) if is_earlier_owners(rows, &self.service, &stored)? => {
                return Ok(ShardResponse::Rejected(not_erased_yet()));
            }
            Some(stored) => return within(rows, &stored, bytes_max),
            None => {}
        }
        if let Err(problem) =
            Stop::settle(erased::check(rows, &self.service.tenant, self.generation))?
        {
            return Ok(ShardResponse::Rejected(problem));
        }
        let account = account(&self.service);
        if self.quota_bytes < u64::MAX && expiry::usage(rows, &account)? >= self.quota_bytes {
            return Ok(ShardResponse::Rejected(Code::QuotaExceeded.because(format_args!(
                "the recorded outcomes of {} fill their quota; new keys fit as old ones expire",
                self.service
            ))));
        }
        let open_for = if self.recorded.is_some() { Duration::ZERO } else { self.timeout + LEASE };
        let record = CallRecord {
            request: self.request,
            token: self.token,
            generation: self.generation,
            retention: self.retention,
            kept_until: clock.now + open_for + self.retention + RETENTION_EXTRA,
            recorded: self.recorded,
        };
        clock.keep(rows, key, &record, record.kept_until, Some(account))?;
        Ok(ShardResponse::Call(record))
    }
}

impl Finish {
    pub(super) fn apply(
        self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        bytes_max: usize,
        planted: Planted,
    ) -> Result<ShardResponse, DiskError> {
        let key = call_key(&self.service, &self.key);
        let Some(claim) = rows.get(&key.0)? else { return Ok(ShardResponse::Nothing) };
        let mut record: CallRecord = rows::decode(&claim)?;
        let open = record.recorded.is_none() || planted.has(Bug::FinishOverwrites);
        if !open || record.token != self.token {
            return within(rows, &claim, bytes_max);
        }
        if self.recorded.outcome.kind() == OutcomeKind::Undecided {
            return expiry::forget_now(rows, &key, record.kept_until)
                .map(|()| ShardResponse::Nothing);
        }
        let (before, account) = ((record.kept_until, &claim[..]), account(&self.service));
        // The runtime's own failures promise nothing about writes.
        let wrote = self.wrote.filter(|_| !matches!(self.recorded.outcome, Outcome::Problem(_)));
        record.recorded = Some(self.recorded);
        record.kept_until = clock.now + record.retention + RETENTION_EXTRA;
        let until = record.kept_until;
        match &wrote {
            None => clock.keep_instead(rows, key, before, &record, until, account)?,
            Some(wrote) => {
                clock.keep_instead(rows, key, before, &(&record, wrote), until, account)?
            }
        }
        restored_keys::judge(rows, record, wrote)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outcome_of_an_earlier_release_keeps_its_bytes_and_a_new_one_its_call() {
        let response = Response { status: 200, headers: Default::default(), body: "x".into() };
        let times =
            (Duration::from_millis(1), Some(Duration::from_millis(2)), Duration::from_millis(3));
        for outcome in [Outcome::Success(response), Code::GuestTrapped.because("why").into()] {
            let stored = rows::encode(&(&outcome, times));
            let read: Recorded = rows::decode(&stored).unwrap();
            assert_eq!((&read.outcome, read.timing.run, &read.ran), (&outcome, times.2, &None));
            assert_eq!(rows::encode(&read), stored);
            let side = Side { canary: true, revision: torpor_model::Digest::of(b"x") };
            let new = Recorded { ran: Some((CallUid([7; 8]), side).into()), ..read };
            assert_eq!(rows::decode::<Recorded>(&rows::encode(&new)).unwrap(), new);
        }
    }

    #[test]
    fn a_claim_of_an_earlier_release_is_read_with_its_refusal() {
        for refusal in [None, Some(Code::Overloaded.because("no cell"))] {
            let logged = rows::encode(&refusal);
            let read = Closing::read(&mut postcard::Deserializer::from_bytes(&logged));
            assert_eq!(read, Ok(refusal.map(Recorded::from)));
        }
    }
}
