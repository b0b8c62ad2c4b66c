//! Going through a pack from header to header, and past a damaged one where that is safe.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use crate::index::Index;
use crate::layout::{self, PAGE_BYTES};
use crate::record::{HEADER_BYTES, Header};

pub(crate) struct Walk<'a> {
    file: &'a File,
    pack: u32,
    end: u64,
    length: u64,
    /// An index that may know where the records after a damaged header lie.
    guide: Option<&'a Index>,
    /// What it knows, in order, once it was asked.
    offsets: Option<Vec<u64>>,
    /// The bytes that it passed over, which may hold records.
    pub passed: Vec<Range<u64>>,
    /// Some of those gave a read error, and so may be sound.
    pub has_unread: bool,
}

impl<'a> Walk<'a> {
    pub fn new(file: &'a File, pack: u32, from: u64, guide: Option<&'a Index>) -> io::Result<Self> {
        let length = file.metadata()?.len();
        Ok(Walk {
            file,
            pack,
            end: from,
            length,
            guide,
            offsets: None,
            passed: Vec::new(),
            has_unread: false,
        })
    }

    /// Where to go on, if one failed read or flipped bit is all that is wrong with the next header or the zeros before it.
    fn after_flip(&mut self) -> Option<u64> {
        let aligned = layout::aligned(self.end);
        let padding = &mut [0; PAGE_BYTES][..(aligned - self.end) as usize];
        let is_padded = self.file.read_exact_at(padding, self.end).is_ok()
            && padding.iter().skip(1).all(|byte| *byte == 0);
        let offset = if is_padded && padding.len() > 1 { aligned } else { self.end };
        let mut bytes = [0; HEADER_BYTES];
        let read = self.file.read_exact_at(&mut bytes, offset);
        read.inspect_err(|error| self.has_unread |= layout::may_pass(error)).ok()?;
        if Header::parse(&bytes).is_ok() {
            return Some(offset);
        }
        let header = Header::mend(&mut bytes)?;
        self.passed.push(offset..offset + header.record_bytes() as u64);
        Some(offset + header.record_bytes() as u64)
    }

    fn next_by_guide(&mut self) -> Option<u64> {
        let (file, pack, guide) = (self.file, self.pack, self.guide?);
        let offsets = self.offsets.get_or_insert_with(|| {
            let mut offsets = Vec::new();
            let _as_far_as_it_can_be_read = guide.walk(|slots| {
                let here = slots.iter().filter(|slot| slot.pack == pack).filter(|slot| {
                    let header = layout::read_header(file, slot.offset.into());
                    header.is_some_and(|header| guide.table.key(header.name) == slot.key)
                });
                offsets.extend(here.map(|slot| u64::from(slot.offset)));
                Ok(())
            });
            offsets.sort_unstable();
            offsets
        });
        offsets.get(offsets.partition_point(|offset| *offset <= self.end)).copied()
    }
}

impl Iterator for Walk<'_> {
    /// A record's offset and header.
    type Item = (u64, Header);

    fn next(&mut self) -> Option<Self::Item> {
        while self.end + HEADER_BYTES as u64 <= self.length {
            if let Some((offset, header)) = layout::next_header(self.file, self.end) {
                self.end = offset + header.record_bytes() as u64;
                return Some((offset, header));
            }
            self.end = self.after_flip().unwrap_or_else(|| {
                let next = self.next_by_guide().unwrap_or(self.length);
                self.passed.push(self.end..next);
                next
            });
        }
        None
    }
}
