//! The table `[logs]` of a node's file.

use std::time::Duration;

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use torpor_model::{Size, Span};

const DAY_SECONDS: u64 = 24 * 3600;
const DISK_DEFAULT: Size = Size(2 << 30);
/// A read looks into each segment, and there is one for each 512 KiB at most.
const DISK_MAX: Size = Size(32 << 30);
const KEEP_DEFAULT: Span = Span(Duration::from_secs(7 * DAY_SECONDS));
const KEEP_MIN: Span = Span(Duration::from_secs(1));
const KEEP_MAX: Span = Span(Duration::from_secs(366 * DAY_SECONDS));

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogsConfig {
    /// For guests' lines and records of calls together.
    pub disk: Option<Size>,
    pub keep: Option<Span>,
}

impl LogsConfig {
    pub(crate) fn is_default(&self) -> bool {
        *self == LogsConfig::default()
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        ensure!(self.disk() <= DISK_MAX.0, "logs.disk may be at most {DISK_MAX}");
        let fits = (KEEP_MIN.0..=KEEP_MAX.0).contains(&self.keep());
        ensure!(fits, "logs.keep must be {KEEP_MIN} to {KEEP_MAX}");
        Ok(())
    }

    pub(super) fn disk(&self) -> u64 {
        self.disk.unwrap_or(DISK_DEFAULT).0
    }

    pub(super) fn keep(&self) -> Duration {
        self.keep.unwrap_or(KEEP_DEFAULT).0
    }
}
