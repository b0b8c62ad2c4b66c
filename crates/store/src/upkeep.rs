//! Work that no write waits for: checkpoints, and merges that keep each tree's runs few.
//!
//! It is done in short steps, smallest merge first, so that a large merge holds up neither a
//! checkpoint nor the merges of the runs that pile up above it.

use std::sync::Arc;

use torpor_core::state::DiskError;

use crate::checkpoint::{Checkpoint, Frozen, Saved};
use crate::tree::{Keys, Merged, Run, RunWriter, Totals, TreeId};
use crate::volume::Volume;

/// A run is merged with the newer ones once they are this many times its size.
const MERGE_RATIO: u64 = 3;
/// With this many runs in one tree, merges go before checkpoints, and so writes wait for them.
const CROWDED_RUNS: usize = 32;
const STEP_SEGMENTS: usize = 8;

pub(crate) struct Upkeep {
    volume: Arc<Volume>,
    segment_bytes: usize,
    pub saved: Saved,
    /// The saved checkpoint, with the merges that have ended since.
    pub current: Checkpoint,
    is_saved: bool,
    merges: Vec<Merge>,
}

struct Merge {
    tree: TreeId,
    /// Neighbours among the tree's runs.
    inputs: Vec<Arc<Run>>,
    writer: RunWriter,
}

impl Upkeep {
    pub fn new(volume: &Arc<Volume>, segment_bytes: usize, saved: Saved) -> Upkeep {
        let (volume, current, merges) = (volume.clone(), saved.checkpoint.clone(), Vec::new());
        let mut upkeep = Upkeep { volume, segment_bytes, saved, current, is_saved: true, merges };
        upkeep.plan_merges();
        upkeep
    }

    pub fn is_crowded(&self) -> bool {
        !self.merges.is_empty() && self.current.trees.iter().any(|it| it.runs.len() >= CROWDED_RUNS)
    }

    pub fn checkpoint(&mut self, frozen: &Frozen) -> Result<(), DiskError> {
        self.current = frozen.write(&self.volume, self.segment_bytes, &self.current)?;
        self.merges.retain(|merge| self.current.trees.iter().any(|tree| tree.id == merge.tree));
        self.plan_merges();
        self.save()
    }

    fn save(&mut self) -> Result<(), DiskError> {
        self.saved = Saved::write(&self.volume, self.current.clone(), Some(&self.saved))?;
        self.is_saved = true;
        Ok(())
    }

    /// Returns whether there was anything to do.
    pub fn step(&mut self) -> Result<bool, DiskError> {
        let bytes = |merge: &Merge| merge.inputs.iter().map(|run| run.totals.bytes).sum::<u64>();
        match (0..self.merges.len()).min_by_key(|index| bytes(&self.merges[*index])) {
            Some(smallest) => self.advance(smallest)?,
            None if !self.is_saved => self.save()?,
            None => return Ok(false),
        }
        Ok(true)
    }

    fn advance(&mut self, index: usize) -> Result<(), DiskError> {
        if self.merges[index].writer.advance(STEP_SEGMENTS * self.segment_bytes)? {
            // A large merge would otherwise leave the disk one long burst, ahead of the journal.
            return self.volume.sync();
        }
        let Merge { tree, inputs, writer } = self.merges.remove(index);
        let tree = self.current.trees.iter_mut().find(|it| it.id == tree);
        let runs = &mut tree.expect("a merge ends with its tree").runs;
        let first = runs.iter().position(|run| Arc::ptr_eq(run, &inputs[0]));
        let first = first.expect("only its own merge removes a run");
        runs.splice(first..first + inputs.len(), writer.finish()?);
        self.is_saved = false;
        self.plan_merges();
        Ok(())
    }

    fn plan_merges(&mut self) {
        for tree in &self.current.trees {
            let is_taken =
                |run: &Arc<Run>| self.merges.iter().any(|merge| Arc::ptr_eq(&merge.inputs[0], run));
            let free = tree.runs.iter().take_while(|run| !is_taken(run));
            let totals: Vec<_> = free.map(|run| run.totals).collect();
            let (inputs, older) = tree.runs.split_at(count_to_merge(&totals));
            if !inputs.is_empty() {
                let entries = Merged::new(inputs.iter().map(|run| run.entries(Keys::default())));
                let writer =
                    RunWriter::new(&self.volume, self.segment_bytes, Box::new(entries), older);
                self.merges.push(Merge { tree: tree.id, inputs: inputs.to_vec(), writer });
            }
        }
    }
}

/// How many of the newest runs to merge: none, or at least two. Deletions are small, so they count
/// by the rows that they free.
fn count_to_merge(newest_first: &[Totals]) -> usize {
    let (mut newer, mut count) = (Totals::default(), 0);
    for (run, number) in newest_first.iter().zip(1..) {
        newer.rows += run.rows;
        let frees_half = 2 * newer.deletions > newer.rows;
        if newer.bytes >= MERGE_RATIO * run.bytes || (frees_half && run.rows > run.deletions) {
            count = number;
        }
        newer.bytes += run.bytes;
        newer.deletions += run.deletions;
    }
    count
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rows(rows: u64) -> Totals {
        Totals { bytes: 100 * rows, rows, deletions: 0 }
    }

    #[test]
    fn runs_merge_once_the_newer_outweigh_them_or_delete_half_of_them() {
        assert_eq!(count_to_merge(&[rows(1)]), 0);
        assert_eq!(count_to_merge(&[10, 10, 10, 40].map(rows)), 0);
        assert_eq!(count_to_merge(&[10, 10, 10, 10, 40].map(rows)), 4);
        assert_eq!(count_to_merge(&[40, 40, 40, 40].map(rows)), 4);
        let deleting = |deletions| Totals { bytes: deletions, rows: 0, deletions };
        assert_eq!(count_to_merge(&[deleting(400), rows(1000)]), 0);
        assert_eq!(count_to_merge(&[deleting(600), rows(1000)]), 2);
    }
}
