//! The end of the packs, and every change to the index. Its owner keeps it behind one lock.
//!
//! A slot is written only after its record is synced. No pack is written again after a restart or a
//! failure, because nobody knows what its end holds.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::sync::Arc;

use torpor_model::Digest;

use crate::index::{Index, Slot};
use crate::layout::{self, PAGE_BYTES};
use crate::packs::Options;
use crate::record::{Header, Record};

const WRITE_BYTES: usize = 256 << 10;

pub(crate) struct Writer {
    pub dir: PathBuf,
    pub options: Options,
    pub index: Arc<Index>,
    /// The length of each pack, up to which the index knows it.
    pub packs: BTreeMap<u32, u64>,
    /// The number of the newest pack that there ever was.
    pub newest: u32,
    /// The newest pack, while it is written.
    pub tail: Option<File>,
    /// Whether the last checkpoint is out of date.
    pub changed: bool,
    /// A checkpoint failed. Linux may have dropped the slots that it could not write, and a later sync
    /// would not say so.
    pub doubts_index: bool,
    /// A pack was found deleted, or the index cut short or unreadable.
    pub lacks_pack: bool,
    /// A read error may have left a sound record with no slot. A search that reads all packs ends that.
    pub has_unread: bool,
    /// Packs with records behind a damaged header. A new index would miss those, so they must move.
    pub broken: BTreeSet<u32>,
}

impl Writer {
    /// Whether somebody deleted or replaced files that it relies on.
    pub fn is_orphaned(&self) -> bool {
        let is_gone = |tail| layout::is_deleted(tail, &layout::pack_path(&self.dir, self.newest));
        self.lacks_pack
            || self.tail.as_ref().is_some_and(is_gone)
            || layout::is_deleted(&self.index.file, &layout::index_path(&self.dir))
    }

    /// Returns whether any is there, and shorter than it was.
    pub fn look_for_packs(&mut self) -> bool {
        let index_bytes = self.index.table.bucket_offset(u64::MAX) + PAGE_BYTES as u64;
        self.lacks_pack = self.index.file.metadata().is_ok_and(|it| it.len() < index_bytes)
            || self.index.stays_unreadable();
        let mut is_any_cut = false;
        for (pack, length) in &self.packs {
            match layout::pack_path(&self.dir, *pack).metadata() {
                Ok(found) => is_any_cut |= found.len() < *length,
                Err(error) => self.lacks_pack |= error.kind() == io::ErrorKind::NotFound,
            }
        }
        is_any_cut
    }

    /// Stores all the records with one sync.
    pub fn append(&mut self, records: &[Record]) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        self.changed = true;
        let mut rest = records;
        while !rest.is_empty() {
            let tail = self.take_tail()?;
            let start = self.packs[&self.newest];
            let (offsets, end) = match self.write(&tail, start, rest) {
                Ok(written) => written,
                Err(error) => return self.give_up(tail, start).and(Err(error)),
            };
            self.tail = Some(tail);
            self.packs.insert(self.newest, end);
            for (record, &offset) in rest.iter().zip(&offsets) {
                let slots =
                    self.slots(record.header(), self.newest, offset, record.verify().is_ok())?;
                slots.into_iter().try_for_each(|slot| self.set(slot))?;
            }
            rest = &rest[offsets.len()..];
        }
        Ok(())
    }

    /// The slots for a record. It counts as damaged if one that it needs does.
    pub fn slots(
        &self,
        header: &Header,
        pack: u32,
        offset: u64,
        is_sound: bool,
    ) -> io::Result<Vec<Slot>> {
        let (index, runs) = (&self.index, self.options.runs(header));
        let needs = header.needs.iter().map(|need| index.get(index.table.key(*need)));
        let mut needs = needs.collect::<io::Result<Vec<_>>>()?.into_iter().flatten();
        let mut slots = index.table.slots(header, pack, offset, runs);
        if runs && (!is_sound || needs.any(|need| need.is(Slot::DAMAGED))) {
            slots[0] = slots[0].condemned();
        }
        Ok(slots)
    }

    /// Writes as many records as the pack takes. Returns their offsets, and the pack's length.
    fn write(&self, tail: &File, mut end: u64, records: &[Record]) -> io::Result<(Vec<u64>, u64)> {
        let (mut out, mut offsets) = (BufWriter::with_capacity(WRITE_BYTES, tail), Vec::new());
        for record in records {
            if end >= u64::from(self.options.pack_bytes) {
                break;
            }
            let offset = layout::place(record.header(), end);
            out.write_all(&[0; PAGE_BYTES][..(offset - end) as usize])?;
            out.write_all(record.bytes())?;
            offsets.push(offset);
            end = offset + record.bytes().len() as u64;
        }
        out.flush()?;
        tail.sync_data()?;
        Ok((offsets, end))
    }

    fn take_tail(&mut self) -> io::Result<File> {
        // A write to a pack that was cut would make it long again, and so hide the cut.
        if let Some(tail) = self.tail.take()
            && self.packs[&self.newest] < u64::from(self.options.pack_bytes)
            && self.packs[&self.newest] == tail.metadata()?.len()
        {
            return Ok(tail);
        }
        self.newest += 1;
        layout::create_folders(&self.dir)?;
        let tail = layout::create(&layout::pack_path(&self.dir, self.newest))?;
        self.packs.insert(self.newest, 0);
        layout::sync_folder(&layout::packs_dir(&self.dir))?;
        Ok(tail)
    }

    /// Gives back the room that a failed write took, which the node's other files may need.
    fn give_up(&mut self, tail: File, start: u64) -> io::Result<()> {
        if start > 0 {
            return tail.set_len(start);
        }
        self.packs.remove(&self.newest);
        std::fs::remove_file(layout::pack_path(&self.dir, self.newest))
    }

    pub fn set(&mut self, slot: Slot) -> io::Result<()> {
        self.changed = true;
        while !self.index.set(slot)? {
            self.index = Arc::new(self.index.doubled(&self.dir)?);
        }
        Ok(())
    }

    /// So that a missing shared record is found out as a damaged one is. A later copy replaces the note.
    pub fn note_absent(&mut self, needs: &[Digest]) -> io::Result<()> {
        for need in needs {
            let key = self.index.table.key(*need);
            if self.index.get(key)?.is_none() {
                self.set(Slot::of_absent(key))?;
            }
        }
        Ok(())
    }
}
