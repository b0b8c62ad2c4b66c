//! The table `[jobs]` of a manifest.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Invalid, Span};

pub const ATTEMPTS_MAX: u32 = 1000;
pub const CONCURRENCY_MAX: u32 = 10_000;
/// No pause between two attempts grows beyond this.
pub const BACKOFF_MAX: Span = Span(Duration::from_secs(3600));

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct JobSettings {
    /// How many guests may start for one job.
    pub attempts: u32,
    /// How many of the service's jobs may run at once.
    pub concurrency: u32,
    /// Whether any client may send one.
    pub public: bool,
    /// The pause after a first failure. It doubles with each further one.
    pub backoff: Span,
    /// How many jobs may wait or run. Further ones are refused.
    pub backlog: u64,
}

impl Default for JobSettings {
    fn default() -> JobSettings {
        let backoff = Span(Duration::from_secs(1));
        JobSettings { attempts: 10, concurrency: 100, public: false, backoff, backlog: 10_000_000 }
    }
}

impl JobSettings {
    pub fn validate(&self) -> Result<(), Invalid> {
        fn within<T: Ord + fmt::Display>(key: &str, it: T, min: T, max: T) -> Result<(), Invalid> {
            if min <= it && it <= max {
                return Ok(());
            }
            Err(Invalid(format!("jobs.{key} is {it}, but must be from {min} to {max}")))
        }
        within("attempts", self.attempts, 1, ATTEMPTS_MAX)?;
        within("concurrency", self.concurrency, 1, CONCURRENCY_MAX)?;
        within("backoff", self.backoff, Span(Duration::from_millis(10)), BACKOFF_MAX)?;
        within("backlog", self.backlog, 1, u32::MAX.into())
    }
}

impl fmt::Display for JobSettings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let JobSettings { attempts, concurrency, public, backoff, backlog } = self;
        write!(f, "attempts {attempts}, concurrency {concurrency}, backoff {backoff}, ")?;
        write!(f, "backlog {backlog}{}", if *public { ", public" } else { "" })
    }
}
