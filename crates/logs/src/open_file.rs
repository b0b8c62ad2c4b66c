//! The file from which the open table is read again after a restart. Appends to it are never synced.

use std::borrow::Cow;
use std::io;

use serde::{Deserialize, Serialize};

use crate::codec::MAGIC;
use crate::segment::{End, Files};
use crate::table::Table;

pub(crate) const NAME: &str = "open";

/// A part of the open table. The first one comes `after` the last segment.
#[derive(Serialize, Deserialize)]
pub(crate) struct Part<'a> {
    pub after: End,
    pub end: End,
    pub table: Cow<'a, Table>,
}

impl Part<'_> {
    fn frame(&self, files: &Files) -> Vec<u8> {
        let bytes = files.codec.encode(self);
        [&(bytes.len() as u32).to_le_bytes(), &bytes[..]].concat()
    }

    pub fn begin_file(&self, files: &Files) -> io::Result<()> {
        files.folder.replace(NAME, &[&MAGIC, &self.frame(files)[..]].concat())
    }

    pub fn append(&self, files: &Files) -> io::Result<()> {
        files.folder.append(NAME, &self.frame(files))
    }
}

/// All parts as one, up to the first that is torn or damaged.
pub(crate) fn read(size: u64, files: &Files) -> Option<Part<'static>> {
    let bytes = files.folder.read(NAME, 0..size).ok()?;
    let mut rest = bytes.strip_prefix(&MAGIC)?;
    let parts = std::iter::from_fn(|| {
        let (length, frames) = rest.split_first_chunk()?;
        let frame;
        (frame, rest) = frames.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        files.codec.decode::<Part>(frame).ok()
    });
    parts.reduce(|mut all, part| {
        all.table.to_mut().append(part.table.into_owned());
        Part { end: part.end, ..all }
    })
}
