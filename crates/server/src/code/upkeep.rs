//! The thread that keeps the packs quick to open, and reads them again at a bounded rate.

use std::io;
use std::sync::Weak;
use std::time::{Duration, Instant};

use torpor_packs::{Reader, Scrubbed};

use super::CodeFiles;

const STEP: Duration = Duration::from_secs(2);
/// In one step. A terabyte takes six days.
const SCRUB_BYTES: u64 = 4 << 20;
/// Between the end of one pass and the next, so that a small store is left in peace.
const SCRUB_PAUSE: Duration = Duration::from_secs(3600);
/// A node that has just started has better uses for its disk.
const SCRUB_DELAY: Duration = Duration::from_secs(60);

pub(super) fn start(files: Weak<CodeFiles>, reader: Reader) -> io::Result<()> {
    let work = move || {
        let _left_to_calls = files.upgrade().map(|files| files.read_index_ahead());
        let (mut scrub_due, mut failed) = (Instant::now() + SCRUB_DELAY, false);
        while let Some(files) = files.upgrade() {
            reader.close_deleted();
            let done = step(&files, &mut scrub_due);
            if let Err(error) = &done
                && !failed
            {
                log_failure(error);
            }
            failed = done.is_err();
            drop(files);
            torpor_cell::Heap::tidy_now_and_then();
            std::thread::sleep(STEP);
        }
    };
    std::thread::Builder::new().name("code-upkeep".into()).spawn(work).map(drop)
}

fn step(files: &CodeFiles, scrub_due: &mut Instant) -> io::Result<()> {
    if Instant::now() >= *scrub_due {
        let scrubbed = files.scrub(SCRUB_BYTES)?;
        log_damage(scrubbed);
        if scrubbed.finished {
            *scrub_due = Instant::now() + SCRUB_PAUSE;
        }
    }
    files.checkpoint()
}

pub(super) fn log_damage(Scrubbed { damaged: records, .. }: Scrubbed) {
    if records > 0 {
        tracing::warn!(event = "CodeDamaged", records, "code is damaged, and will be replaced");
    }
}

pub(super) fn log_failure(error: &io::Error) {
    super::exit_if_disk_failed(error);
    tracing::warn!(event = "CodeUpkeepFailed", cause = %error, "cannot look after code");
}
