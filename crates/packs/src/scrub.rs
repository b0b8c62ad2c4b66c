//! Reading every record from the disk again, a little at a time, to find damage before a call does.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::num::NonZero;

use rustix::fs::{Advice, fadvise};
use torpor_model::Digest;

use crate::index::Slot;
use crate::layout;
use crate::packs::{Packs, lock};
use crate::record::{Header, Record};
use crate::window::Window;

/// What a record counts for at least, because a small one costs more than its bytes.
const RECORD_COST_BYTES_MIN: u64 = 16 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scrubbed {
    /// Records that count as absent from now on.
    pub damaged: u64,
    /// The next step starts again from the first pack.
    pub finished: bool,
}

/// The pack and the offset at which a pass goes on. It begins at the default.
pub type ScrubPlace = (u32, u64);

impl Packs {
    /// Checks about `budget_bytes` more. The place is kept across restarts.
    pub fn scrub(&self, budget_bytes: u64) -> io::Result<Scrubbed> {
        let place = lock(&self.notes).scrubbed;
        let (scrubbed, next) = self.scrub_from(place, budget_bytes)?;
        lock(&self.notes).scrubbed = next;
        Ok(scrubbed)
    }

    /// The same, for a pass that keeps its own place. Returns the next.
    pub fn scrub_from(
        &self,
        (at, offset): ScrubPlace,
        budget_bytes: u64,
    ) -> io::Result<(Scrubbed, ScrubPlace)> {
        let next =
            self.write(|it| Ok(it.packs.range(at..).next().map(|(pack, end)| (*pack, *end))));
        let Some((pack, length)) = next? else {
            return Ok((Scrubbed { damaged: 0, finished: true }, (0, 0)));
        };
        let start = if pack == at { offset } else { 0 };
        let file = self.window(pack, length);
        let (mut end, mut spent, mut damaged) = (start, 0, 0);
        while end < length && spent < budget_bytes {
            let Some((offset, header)) = file.as_ref().and_then(|it| layout::next_header(it, end))
            else {
                damaged += self.scrub_by_index(|place| (pack, end) <= place && place.0 == pack)?;
                end = length;
                break;
            };
            if offset > end {
                lock(&self.paddings).insert((pack, end), offset);
            }
            damaged += u64::from(self.scrub_record(&header, pack, offset, file.as_ref()));
            end = offset + header.record_bytes() as u64;
            spent += RECORD_COST_BYTES_MIN.max(header.record_bytes() as u64);
        }
        if let (Some(file), Some(bytes)) =
            (self.pack(pack), NonZero::new(end.saturating_sub(start)))
        {
            // Dormant code must not fill the page cache, which some file systems use for every read.
            fadvise(file, start, Some(bytes), Advice::DontNeed)?;
        }
        if end < length {
            return Ok((Scrubbed { damaged, finished: false }, (pack, end)));
        }
        damaged += self.scrub_paddings()?;
        Ok((Scrubbed { damaged, finished: false }, (pack + 1, 0)))
    }

    /// Gives a test of whether a record must be obtained again. For each shared record that is unusable,
    /// it also picks one that needs it, since obtaining that one brings the shared one too.
    pub fn lacking(&self) -> io::Result<impl FnMut(Digest) -> bool> {
        let mut lacks = self.detached_lacking()?;
        Ok(move |name| lacks(self, name))
    }

    /// The same, for a caller that cannot keep the packs borrowed.
    pub fn detached_lacking(&self) -> io::Result<impl FnMut(&Packs, Digest) -> bool + use<>> {
        self.condemn_beyond_ends()?;
        let (index, mut shared) = (self.index(), HashSet::new());
        index.walk(|slots| {
            let unusable = slots.iter().filter(|it| it.is(Slot::SHARED) && it.is(Slot::UNUSABLE));
            shared.extend(unusable.map(|slot| slot.key));
            Ok(())
        })?;
        Ok(move |packs: &Packs, name| {
            let Some(slot) = packs.slot(name) else { return true };
            let header = (slot.is(Slot::NEEDS) && !shared.is_empty()).then(|| packs.header(slot));
            let needs = header.flatten().map_or(Vec::new(), |header| header.needs);
            let picked = needs.iter().filter(|it| shared.remove(&index.table.key(**it))).count();
            (picked > 0 && packs.condemn(slot)) || slot.is(Slot::UNUSABLE)
        })
    }

    /// An index that is newer than its packs has slots where no scrub ever comes.
    pub(crate) fn condemn_beyond_ends(&self) -> io::Result<()> {
        let length = |pack| layout::pack_path(&self.dir, pack).metadata().map_or(0, |it| it.len());
        let mut lengths = BTreeMap::<u32, u64>::new();
        self.index().walk(|slots| {
            for slot in slots.iter().filter(|slot| !slot.is(Slot::SHAPE | Slot::DAMAGED)) {
                let end = u64::from(slot.offset) + u64::from(slot.record_bytes);
                let known = lengths.entry(slot.pack).or_default();
                // The pack may have grown since.
                if end > *known {
                    *known = length(slot.pack);
                }
                if end > *known {
                    self.condemn(*slot);
                }
            }
            Ok(())
        })
    }

    fn window(&self, pack: u32, ahead_to: u64) -> Option<Window> {
        Window::open(&layout::pack_path(&self.dir, pack), ahead_to).ok()
    }

    /// Whether it found new damage.
    fn scrub_record(&self, header: &Header, pack: u32, offset: u64, file: Option<&Window>) -> bool {
        let slot = self.slot(header.name);
        let here = slot.filter(|slot| (slot.pack, u64::from(slot.offset)) == (pack, offset));
        here.is_some_and(|slot| self.scrub_slot(slot, file))
    }

    /// Shared code for another engine is replaced once, and not for each record that needs it.
    fn scrub_slot(&self, slot: Slot, file: Option<&Window>) -> bool {
        let is_foreign = |need| {
            self.slot(need).and_then(|it| self.header(it)).is_some_and(|it| !self.options.runs(&it))
        };
        let is_sound = |record: Record| {
            let mut needs = record.header().needs.iter();
            record.verify().is_ok() && needs.all(|it| !self.lacks(*it) || is_foreign(*it))
        };
        let read = |file| layout::read_record(file, slot.offset.into(), slot.record_bytes as usize);
        !file.and_then(read).is_some_and(is_sound) && self.condemn(slot)
    }

    /// A record that was zeroed looks like padding. It takes a walk of the index to tell, so that is done
    /// once for each pack.
    fn scrub_paddings(&self) -> io::Result<u64> {
        let mut paddings = lock(&self.paddings);
        if paddings.is_empty() {
            return Ok(0);
        }
        let damaged = self.scrub_by_index(|(pack, offset)| {
            let last = paddings.range((pack, 0)..=(pack, offset)).next_back();
            last.is_some_and(|(_, end)| offset < *end)
        })?;
        paddings.clear();
        Ok(damaged)
    }

    /// Where a header is damaged, only the index knows where the records are.
    fn scrub_by_index(&self, was_passed: impl Fn(ScrubPlace) -> bool) -> io::Result<u64> {
        let is_hidden = |it: &&Slot| was_passed((it.pack, it.offset.into()));
        let (mut damaged, mut broken) = (0, HashSet::new());
        self.index().walk(|slots| {
            for slot in slots.iter().filter(is_hidden).filter(|slot| !slot.is(Slot::SHAPE)) {
                broken.insert(slot.pack);
                damaged += u64::from(self.scrub_slot(*slot, self.window(slot.pack, 0).as_ref()));
            }
            Ok(())
        })?;
        for pack in broken {
            self.write(|writer| Ok(writer.broken.insert(pack)))?;
        }
        Ok(damaged)
    }
}
