//! Reading all of a node's store and code from its disk at once, for a move that waits for it.

use std::sync::Arc;
use std::time::Duration;

use torpor_packs::ScrubPlace;
use torpor_store::Store;

use super::{CodeService, upkeep};
use crate::driver::disk::or_exit;

/// Up to 128 MB a second, like the fetches of a move.
const STEP_BYTES: u64 = 1 << 20;
const STEP_PAUSE: Duration = Duration::from_millis(8);
const RETRY_AFTER: Duration = Duration::from_secs(10);

impl CodeService {
    /// Damaged code counts as absent afterwards. Damaged rows stop the node, as at any read.
    pub(super) async fn read_back(&self, store: Arc<Store>) {
        tracing::info!(event = "ReadingBack", "reading the whole disk, as a move will lean on it");
        let begin = |rows: Arc<Store>| move || or_exit("read", rows.scrub_again());
        while !self.pool.run(begin(store.clone())).await {
            tracing::error!(event = "DiskFull", "the disk is full, and a move waits for room");
            tokio::time::sleep(RETRY_AFTER).await;
        }
        let step = |rows: Arc<Store>| {
            or_exit("read", rows.scrub(STEP_BYTES));
            rows.is_scrubbed()
        };
        loop {
            let rows = store.clone();
            if self.pool.run(move || step(rows)).await {
                break;
            }
            tokio::time::sleep(STEP_PAUSE).await;
        }
        let mut place = ScrubPlace::default();
        loop {
            let files = self.files.clone();
            match self.pool.run(move || files.scrub_from(place, STEP_BYTES)).await {
                Ok((scrubbed, _)) if scrubbed.finished => return,
                Ok((scrubbed, next)) => {
                    upkeep::log_damage(scrubbed);
                    place = next;
                    tokio::time::sleep(STEP_PAUSE).await;
                }
                Err(error) => {
                    upkeep::log_failure(&error);
                    tokio::time::sleep(RETRY_AFTER).await;
                }
            }
        }
    }
}
