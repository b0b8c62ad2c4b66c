//! A long apply is a series of short changes, so that an append waits for one slice and not for all.
//!
//! Otherwise each commit waits out whole batches, which grow while it waits. The slices are writes that the
//! core might have made one after another, so readers and checkpoints may come between them.

use torpor_state::disk::{GroupWrite, Track, Write, Written};
use torpor_state::map::GroupId;
use torpor_state::{Applied, DiskError};

use crate::disk::if_room;
use crate::store::Store;

/// Entries of calls take about a third of a millisecond.
const SLICE_ENTRIES: usize = 32;

pub(crate) fn is_long_apply(write: &Write) -> bool {
    write.track() == Track::Apply
        && !write.must_sync()
        && write.groups.values().map(|group| group.apply.len()).sum::<usize>() > SLICE_ENTRIES
}

impl Store {
    pub(crate) fn apply_in_slices(&self, write: &Write) -> Result<Written, DiskError> {
        // Only this can find the disk full, and then nothing may have been applied.
        self.change(false, |_| Ok(()))?;
        let mut rest = write.clone();
        let groups =
            rest.groups.iter_mut().map(|(id, it)| Ok((*id, self.take_and_apply(*id, it)?)));
        let applied = groups.collect::<Result<_, DiskError>>()?;
        let written = self.write_in_memory(&rest)?;
        if_room(self.database.freeze_at(self.database.memory_bytes))?;
        Ok(Written { applied, ..written })
    }

    fn take_and_apply(
        &self,
        id: GroupId,
        write: &mut GroupWrite,
    ) -> Result<Vec<Applied>, DiskError> {
        let mut entries = std::mem::take(&mut write.apply).into_iter();
        let (mut applied, mut work_bytes_max) =
            (Vec::with_capacity(entries.len()), write.work_bytes_max);
        while entries.len() > 0 && work_bytes_max != Some(0) {
            let apply = entries.by_ref().take(SLICE_ENTRIES).collect();
            let groups =
                [(id, GroupWrite { apply, work_bytes_max, ..GroupWrite::default() })].into();
            let slice = self.write_in_memory(&Write { groups, ..Write::default() })?;
            for result in slice.applied.into_values().flatten() {
                work_bytes_max = work_bytes_max.map(|left| left.saturating_sub(result.work_bytes));
                applied.push(result);
            }
        }
        Ok(applied)
    }

    fn write_in_memory(&self, write: &Write) -> Result<Written, DiskError> {
        self.database.change(|state| state.write(write, &*self.disk))
    }
}
