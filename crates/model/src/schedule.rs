//! A schedule, and what is reported about it.
//!
//! A *tick* is a time that a schedule's expression names. It is *due* then, or later by its jitter.
//! A *firing* is the call made for one tick.

use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::call::job::ATTEMPTS_MAX;
use crate::limits::{SCHEDULE_DELAY_MAX, SCHEDULE_PATH_BYTES_MAX, SCHEDULES_MAX};
use crate::text::{Invalid, quote};
use crate::{Cron, Generation, OutcomeKind, Problem, Revision, Span};

/// Within its service, `cron` and `path` together are its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Schedule {
    pub cron: Cron,
    pub path: String,
    /// Each tick is due up to this much later, but before the next tick.
    #[serde(default = "no_jitter")]
    pub jitter: Span,
    /// A tick that cannot be fired within this long of its due time is missed.
    #[serde(default = "default_grace")]
    pub grace: Span,
    /// Above one, a tick that fails becomes a job. Only a revision keeps this in a positional encoding.
    #[serde(default = "one_attempt", skip_serializing_if = "is_one")]
    pub attempts: u32,
}

impl Serialize for Schedule {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match to.is_human_readable() {
            true => Schedule::serialize(self, to),
            false => (&self.cron, &self.path, self.jitter, self.grace).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Schedule {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Schedule, D::Error> {
        if from.is_human_readable() {
            return Schedule::deserialize(from);
        }
        let (cron, path, jitter, grace) = Deserialize::deserialize(from)?;
        Ok(Schedule { cron, path, jitter, grace, attempts: 1 })
    }
}

fn one_attempt() -> u32 {
    1
}

fn is_one(attempts: &u32) -> bool {
    *attempts == 1
}

fn no_jitter() -> Span {
    Span(Duration::ZERO)
}

fn default_grace() -> Span {
    Span(Duration::from_secs(60))
}

impl Schedule {
    pub fn new(cron: Cron, path: impl Into<String>) -> Schedule {
        Schedule {
            cron,
            path: path.into(),
            jitter: no_jitter(),
            grace: default_grace(),
            attempts: 1,
        }
    }

    pub fn is_named(&self, cron: &[u8], path: &str) -> bool {
        self.cron.as_str().as_bytes() == cron && self.path == path
    }

    /// Why a service that does not have it yet may not get it. One that has it keeps it.
    pub fn ambiguity(&self) -> Option<Invalid> {
        let (cron, path) = (quote(self.cron.as_str()), quote(&self.path));
        let why = self.cron.ambiguity()?;
        Some(Invalid(format!("the schedule {cron} for {path} has two meanings: {why}")))
    }

    fn fault(&self, revision: &Revision) -> Option<String> {
        let plain =
            |byte: u8| byte.is_ascii_alphanumeric() || b"-._~!$&'()*+,;=:@/?%".contains(&byte);
        let (least, most) = (Span(Duration::from_secs(1)), SCHEDULE_DELAY_MAX);
        Some(if !self.path.starts_with('/') || !self.path.bytes().all(plain) {
            "needs a URL path, such as \"/tick\"".into()
        } else if !(1..=ATTEMPTS_MAX).contains(&self.attempts) {
            format!("needs from 1 to {ATTEMPTS_MAX} attempts")
        } else if self.attempts > 1 && revision.jobs.is_none() {
            "has attempts, which are jobs, so the manifest needs a table [jobs]".into()
        } else if self.path.len() > SCHEDULE_PATH_BYTES_MAX {
            format!("has a path longer than {SCHEDULE_PATH_BYTES_MAX} bytes")
        } else if revision.component(&self.path).is_none() {
            "has a path that no route takes".into()
        } else if self.jitter > most {
            format!("has a jitter of {}, but may have at most {most}", self.jitter)
        } else if !(least..=most).contains(&self.grace) {
            format!("has a grace of {}, but needs one from {least} to {most}", self.grace)
        } else {
            return None;
        })
    }
}

pub(crate) fn validate(revision: &Revision) -> Result<(), Invalid> {
    let count = revision.schedules.len();
    if count > SCHEDULES_MAX {
        return Err(Invalid(format!(
            "a service has at most {SCHEDULES_MAX} schedules, not {count}"
        )));
    }
    for (index, schedule) in revision.schedules.iter().enumerate() {
        let (cron, path) = (schedule.cron.as_str(), &schedule.path);
        let twice = revision.schedules[..index].iter().any(|it| it.is_named(cron.as_bytes(), path));
        if let Some(fault) = schedule.fault(revision).or(twice.then(|| "is given twice".into())) {
            return Err(Invalid(format!(
                "the schedule {} for {} {fault}",
                quote(cron),
                quote(path)
            )));
        }
    }
    Ok(())
}

/// A tick as RFC 3339 writes it, such as `2027-01-05T13:00:00Z`.
pub fn format_tick(unix_ms: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}

/// An item of `GET S/schedules`, which is in the order of the manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduleStatus {
    pub schedule: Schedule,
    /// The generation that added it.
    pub since: Generation,
    /// The first tick that is neither fired nor missed. Its firing may be under way.
    pub next_tick_unix_ms: u64,
    /// Ticks since it was added.
    pub fired: u64,
    pub missed: u64,
    /// How often it went back with a clock.
    pub rewinds: u64,
    /// Newest first, and without a gap, but for the missed ticks that a rewind has made due again.
    pub recent: Vec<ScheduleEvent>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ScheduleEvent {
    Fired(Firing),
    Missed(Missed),
    /// The cluster's clock was set back, and the schedule went back with it.
    Rewound {
        to_unix_ms: u64,
    },
}

/// The one outcome of a tick that was claimed for a call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Firing {
    pub tick_unix_ms: u64,
    pub due_unix_ms: u64,
    pub outcome: OutcomeKind,
    pub status: u16,
    pub problem: Option<Problem>,
    pub generation: Option<Generation>,
    /// Attempts before the last, none of which ran the guest.
    pub refusals: u8,
    /// None if the outcome was lost with a leader.
    pub timing: Option<FiringTiming>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FiringTiming {
    /// From the due time until the call had a cell.
    pub late_us: u64,
    /// Only when code had to be loaded.
    pub wake_us: Option<u64>,
    pub run_us: u64,
    /// From the due time until the result was back at the shard's leader, less `run_us`.
    pub overhead_us: u64,
}

/// Consecutive ticks for which no call was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Missed {
    pub count: u64,
    pub first_unix_ms: u64,
    pub last_unix_ms: u64,
    pub cause: MissCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MissCause {
    /// Their grace ran out: during an outage, or behind the schedule's earlier firings.
    TooLate,
    /// The clock had been there before it was set back, so they may have fired then.
    ClockSetBack,
    /// Their shard was restored or recovered since, so they may have fired with no record of it.
    Restored,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Digest;

    #[test]
    fn a_bad_schedule_is_refused_with_its_cause() {
        let hourly = |rest: &str| format!(r#"{{"cron":"0 * * * *",{rest}}}"#);
        let good = hourly(r#""path":"/api/x?y=1""#);
        let check = |list: &str| {
            let mut revision = Revision::of(Digest::of(b"x"));
            revision.routes[0].prefix = "/api".into();
            revision.schedules = serde_json::from_str(&format!("[{list}]")).unwrap();
            revision.validate()
        };
        assert_eq!(check(&good), Ok(()));
        for (list, cause) in [
            (hourly(r#""path":"api""#), "needs a URL path"),
            (hourly(r#""path":"/api/a b""#), "needs a URL path"),
            (hourly(r#""path":"/other""#), "no route"),
            (hourly(r#""path":"/api","jitter":"2h""#), "jitter of 2h"),
            (hourly(r#""path":"/api","grace":"0s""#), "grace of 0s"),
            (format!("{good},{good}"), "given twice"),
            (vec![good.clone(); SCHEDULES_MAX + 1].join(","), "at most 16"),
        ] {
            let error = check(&list).unwrap_err().0;
            assert!(error.contains(cause), "{error}");
        }
    }
}
