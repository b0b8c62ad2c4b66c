//! The count of durable commits, kept outside the data folder to expose a database that was put
//! back in time.
//!
//! A commit is witnessed after it is durable and before anybody hears of it. So a database that is
//! neither level with its witness nor one ahead is not the one that the witness last saw, and no
//! crash can make it look that way. A new witness starts at a random count, so that no copy from the
//! time of an earlier one fits it. Writes alternate between two slots, so that a torn one leaves the
//! count before it.

use torpor_core::state::DiskError;

use crate::disk::{Disk, File, PAGE_BYTES, Part, failed};
use crate::label::Label;
use crate::open::{OpenError, Options};

const SLOTS: u64 = 2;

pub(crate) struct Witness {
    file: Box<dyn File>,
    label: Label,
    /// The slot that holds `label`.
    slot: u64,
}

impl Witness {
    /// Writes nothing.
    pub fn open(disk: &dyn Disk, options: &Options) -> Result<Witness, OpenError> {
        let file = disk.open(Part::Witness).map_err(failed)?;
        let mut witness = Witness { file, label: Label::new(options), slot: 0 };
        for slot in 0..SLOTS {
            let Some(label) = Label::read(&*witness.file, slot * PAGE_BYTES)? else { continue };
            label.check(Part::Witness, options)?;
            if label.commits > witness.commits() {
                (witness.label.commits, witness.slot) = (label.commits, slot);
            }
        }
        Ok(witness)
    }

    /// Zero if the witness is missing or unreadable.
    pub fn commits(&self) -> u64 {
        self.label.commits
    }

    /// Durably raises the count to `commits`, unless it is that high already.
    pub fn raise(&mut self, commits: u64) -> Result<(), DiskError> {
        if commits <= self.commits() {
            return Ok(());
        }
        if self.file.size().map_err(failed)? < SLOTS * PAGE_BYTES {
            self.file.resize(SLOTS * PAGE_BYTES).and_then(|()| self.file.sync()).map_err(failed)?;
        }
        let (label, slot) = (Label { commits, ..self.label }, (self.slot + 1) % SLOTS);
        label.write(&*self.file, slot * PAGE_BYTES)?;
        (self.label, self.slot) = (label, slot);
        Ok(())
    }
}
