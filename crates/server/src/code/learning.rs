//! The thread that keeps what guests have missed of their code, so that their next wakes have it.
//!
//! A host sends only offsets, and the bytes come from this node's own record. So a host can add nothing to it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Weak;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use torpor_cell::Missed;
use torpor_model::Digest;

use super::{CodeFiles, upkeep};

/// It works for about this long, and then syncs once.
const ROUND: Duration = Duration::from_millis(20);
const PAUSE: Duration = Duration::from_millis(80);
/// Misses come in bursts, and each round writes its supplements anew and syncs the disk that the log is on.
const GATHERING: Duration = Duration::from_secs(1);
/// What is missed beyond this is missed again at the next wake, and reported then.
const WAITING_OFFSETS_MAX: usize = 1 << 16;

pub(crate) fn start(files: Weak<CodeFiles>, reports: Receiver<Missed>) -> io::Result<()> {
    let work = move || {
        let (mut waiting, mut gathered) =
            (BTreeMap::<Digest, BTreeSet<usize>>::new(), Instant::now());
        loop {
            let first = if waiting.is_empty() { Some(reports.recv().ok()?) } else { None };
            if first.is_some() {
                gathered = Instant::now() + GATHERING;
            }
            let files = files.upgrade()?;
            let mut count: usize = waiting.values().map(BTreeSet::len).sum();
            for missed in first.into_iter().chain(reports.try_iter()) {
                if missed.is_unreadable {
                    files.await_repair(missed.component);
                }
                if count < WAITING_OFFSETS_MAX && !missed.offsets.is_empty() {
                    count += missed.offsets.len();
                    waiting.entry(missed.component).or_default().extend(missed.offsets);
                }
            }
            if Instant::now() >= gathered {
                keep_some(&files, &mut waiting);
            }
            drop(files);
            std::thread::sleep(PAUSE);
        }
    };
    std::thread::Builder::new().name("code-learning".into()).spawn::<_, Option<()>>(work).map(drop)
}

fn keep_some(files: &CodeFiles, waiting: &mut BTreeMap<Digest, BTreeSet<usize>>) {
    let until = Instant::now() + ROUND;
    let due = std::iter::from_fn(|| (Instant::now() < until).then(|| waiting.pop_first())?);
    let made = Vec::from_iter(due.filter_map(|(name, it)| files.supplement(name, &it)));
    match files.put_supplements(&made) {
        Err(error) if error.kind() != io::ErrorKind::StorageFull => upkeep::log_failure(&error),
        _ => {}
    }
}
