//! A Worker's queues each have their own limits, and its service has one set of them for all its jobs.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use torpor_model::Span;
use torpor_model::call::job::JobSettings;

use super::config::Consumer;

const USUAL_RETRIES: u32 = 3;

/// What the engine's consumer applies to one queue, where that is less than the service allows.
#[derive(Debug, PartialEq, Serialize)]
pub struct Limits {
    #[serde(skip_serializing_if = "Option::is_none")]
    retries: Option<u32>,
    /// In seconds.
    #[serde(skip_serializing_if = "Option::is_none")]
    delay: Option<u64>,
}

impl Consumer {
    fn retries(&self) -> u32 {
        self.max_retries.unwrap_or(USUAL_RETRIES)
    }

    fn delay(&self) -> u64 {
        self.retry_delay.filter(|it| *it > 0).unwrap_or(JobSettings::default().backoff.0.as_secs())
    }
}

/// `own` is the manifest's table, of which only the keys that `is_written` go first.
pub fn settings(
    consumers: &[Consumer],
    own: Option<JobSettings>,
    is_written: impl Fn(&str) -> bool,
) -> Option<JobSettings> {
    let Some((retries, delay)) = largest(consumers) else { return own };
    let mut settings = own.unwrap_or_default();
    if !is_written("attempts") {
        settings.attempts = retries.saturating_add(1);
    }
    if !is_written("backoff") {
        settings.backoff = Span(Duration::from_secs(delay));
    }
    // A queue that names a limit may rely on it, and the others only get slower.
    if let Some(least) = consumers.iter().filter_map(|it| it.max_concurrency).min()
        && !is_written("concurrency")
    {
        settings.concurrency = least;
    }
    Some(settings)
}

pub fn limits(consumers: &[Consumer]) -> BTreeMap<String, Limits> {
    let (retries, delay) = largest(consumers).unwrap_or_default();
    let own = |it: &Consumer| Limits {
        retries: Some(it.retries()).filter(|it| *it < retries),
        delay: Some(it.delay()).filter(|it| *it < delay),
    };
    consumers.iter().map(|it| (it.queue.clone(), own(it))).collect()
}

fn largest(consumers: &[Consumer]) -> Option<(u32, u64)> {
    consumers.iter().map(Consumer::retries).max().zip(consumers.iter().map(Consumer::delay).max())
}
