//! The way back from a snapshot to the memory that the engine had before the app. It is small, as most of that is still there.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::memory::{BLOCK_BYTES, PAGE_BYTES, stretches};

#[derive(Serialize, Deserialize)]
pub(crate) struct Origin {
    bytes: usize,
    /// The rest was zero.
    stretches: Vec<Range<usize>>,
    /// Each block of those that the snapshot has changed, as the exclusive or of both. That compresses well.
    changes: Vec<(usize, Vec<u8>)>,
}

impl Origin {
    /// A memory only grows, so `snapshot` is at least as large.
    pub fn new(origin: &[u8], snapshot: &[u8]) -> Origin {
        let stretches = stretches(origin);
        let starts = stretches.iter().flat_map(|it| it.clone().step_by(BLOCK_BYTES));
        let changes = starts.filter_map(|start| {
            let [old, new] = [origin, snapshot].map(|it| &it[start..][..BLOCK_BYTES]);
            (old != new).then(|| (start, old.iter().zip(new).map(|(a, b)| a ^ b).collect()))
        });
        Origin { bytes: origin.len(), changes: changes.collect(), stretches }
    }

    pub fn restore(&self, snapshot: &[u8]) -> Result<Vec<u8>> {
        let misfit = "its section for preparing does not fit its memory";
        ensure!(self.bytes <= snapshot.len() && self.bytes.is_multiple_of(PAGE_BYTES), misfit);
        let mut memory = vec![0; self.bytes];
        for stretch in &self.stretches {
            let place = memory.get_mut(stretch.clone()).context(misfit)?;
            place.copy_from_slice(&snapshot[stretch.clone()]);
        }
        for (start, change) in &self.changes {
            let place = memory.get_mut(*start..).context(misfit)?;
            place.iter_mut().zip(change).for_each(|(byte, change)| *byte ^= change);
        }
        Ok(memory)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_back_exactly_the_memory_and_holds_only_what_changed() {
        let mut before = vec![0; 2 * PAGE_BYTES];
        before[100..PAGE_BYTES].fill(7);
        let mut after = [&before[..], &[9; PAGE_BYTES]].concat();
        after[5000] = 0;
        after[PAGE_BYTES + 1..].fill(8);
        let origin = Origin::new(&before, &after);
        assert_eq!(origin.changes.len(), 1);
        assert!(origin.restore(&after).unwrap() == before);
        assert!(origin.restore(&after[..PAGE_BYTES]).is_err());
    }
}
