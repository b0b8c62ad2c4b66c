//! A cell host as a thread of the caller's process, to measure against one process for each.
//!
//! Each thread has its own engines, memories and code pages, as a host process does.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use torpor_model::activation::{Activation, Ending};

use super::Switchboard;
use super::calls::Calls;
use super::process::Settings;
use crate::now;

const CELLS: u32 = 64;
const IN_FLIGHT: u32 = 16;
const BATCH: Duration = Duration::from_micros(250);

/// Calls in a closed loop. `ready` is called after `warm_up` calls, and returns when to stop. Says
/// how many calls were answered after that.
#[tokio::main(flavor = "current_thread")]
pub async fn run_in_process(
    code_dir: &Path,
    cache_bytes_max: u64,
    warm_up: u32,
    mut next: impl FnMut() -> Activation,
    ready: impl FnOnce() -> torpor_model::Instant,
) -> anyhow::Result<u32> {
    let (code_dir, memory_bytes_max) = (code_dir.into(), 2 << 30);
    let settings = Settings { cells: CELLS, code_dir, cache_bytes_max, memory_bytes_max };
    let (switchboard, mut from_guests) = Switchboard::new();
    let mut calls = Calls::new(&settings, Arc::new(switchboard))?;
    let (mut sent, mut done, mut ready, mut end) = (0, 0, Some(ready), None);
    while end.is_none_or(|end| now() < end) {
        while sent < done + IN_FLIGHT {
            calls.arrive(Box::new(next()));
            sent += 1;
        }
        calls.give_turns(now() + BATCH, true);
        for finished in calls.finished() {
            anyhow::ensure!(matches!(finished.ending, Ending::Answered(_)), "{finished:?}");
            done += 1;
        }
        while from_guests.try_recv().is_ok() {}
        tokio::task::yield_now().await;
        end = end.or(ready.take_if(|_| done >= warm_up).map(|ready| ready()));
    }
    Ok(done - warm_up)
}
