//! An apply is a series of drafts, so that an append waits only while one of them is adopted.
//!
//! The slices are writes that the core might have made one after another, so readers and checkpoints may come
//! between them. Several threads may apply at once, each for other groups.

use std::collections::BTreeMap;

use torpor_state::disk::{GroupWrite, LogEntry, Write, Written};
use torpor_state::map::GroupId;
use torpor_state::{self as state, Applied, DiskError};

use crate::disk::if_room;
use crate::draft::Draft;
use crate::store::Store;

/// About 128 entries of calls, whose changes take a tenth of a millisecond to adopt.
const SLICE_WORK_BYTES: usize = 256 << 10;

impl Store {
    /// For a write that needs no sync.
    pub(crate) fn apply_in_slices(&self, write: &Write) -> Result<Written, DiskError> {
        // Only this can find the disk full, and then nothing may have been applied.
        self.make_way_for_steps()?;
        let (obtained, missing) = (write.obtained.clone(), write.missing.clone());
        let (mut rest, mut applied) =
            (Write { obtained, missing, ..Write::default() }, BTreeMap::new());
        for (&id, &GroupWrite { ref apply, work_bytes_max, compact, .. }) in &write.groups {
            let mut results = Vec::with_capacity(apply.len());
            let mut work_bytes_left = work_bytes_max.unwrap_or(usize::MAX);
            while results.len() < apply.len() && work_bytes_left > 0 {
                let (entries, most) = (&apply[results.len()..], work_bytes_left);
                let done = self.apply_slice(id, entries, most.min(SLICE_WORK_BYTES), &mut results);
                let done = done.inspect_err(|error| self.database.volume.stop(error))?;
                work_bytes_left = work_bytes_left.saturating_sub(done);
            }
            applied.insert(id, results);
            rest.groups.insert(id, GroupWrite { compact, ..GroupWrite::default() });
        }
        let written = self.database.change(|state| state.write(&rest, &*self.disk))?;
        if_room(self.database.freeze_at(self.database.memory_bytes))?;
        Ok(Written { applied, ..written })
    }

    /// Applies the first `entries`, until their work reaches `work_bytes_max`. Returns that work.
    fn apply_slice(
        &self,
        id: GroupId,
        entries: &[LogEntry],
        work_bytes_max: usize,
        results: &mut Vec<Applied>,
    ) -> Result<usize, DiskError> {
        let view = self.database.view();
        let (mut draft, mut count, mut work_bytes) = (Draft::new(&view.tables, id), 0, 0);
        while count < entries.len() && work_bytes < work_bytes_max {
            let result = state::apply(&mut draft, &entries[count], self.database.volume.planted)?;
            (count, work_bytes) = (count + 1, work_bytes + result.work_bytes);
            results.push(result);
        }
        self.database.change(|state| {
            let namings = state.adopt(id, &entries[..count], &draft.changes)?;
            state.want_all(&namings, &*self.disk)
        })?;
        Ok(work_bytes)
    }
}
