//! The open jobs that a backup has read before all rows, and will store after them. They wait in a file without a name.

use std::fs::File;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;

use anyhow::Context;
use torpor_state::Row;
use torpor_state::map::Hash;

use super::format::PAGES;

#[derive(Default)]
pub(super) struct Spool {
    file: Option<File>,
    /// In order, each after a hash of its shard.
    pages: Vec<(Hash, Range<u64>)>,
}

impl Spool {
    pub fn push(&mut self, shard: Hash, rows: &[Row]) -> anyhow::Result<()> {
        let (page, start) = (PAGES.encode(&rows), self.pages.last().map_or(0, |(_, it)| it.end));
        let mut write = || {
            let file = self.file.take().map_or_else(tempfile::tempfile, Ok)?;
            self.file.insert(file).write_all_at(&page, start)
        };
        write().context("cannot keep the cluster's open jobs in a temporary file: see TMPDIR")?;
        self.pages.push((shard, start..start + page.len() as u64));
        Ok(())
    }

    /// The numbers of the pages from these hashes.
    pub fn pages_within(&self, hashes: &RangeInclusive<Hash>) -> Range<usize> {
        let start = self.pages.partition_point(|(hash, _)| hash < hashes.start());
        start..self.pages.partition_point(|(hash, _)| hash <= hashes.end())
    }

    pub fn page(&self, number: usize) -> anyhow::Result<Vec<Row>> {
        let (place, file) = (&self.pages[number].1, self.file.as_ref());
        let mut page = vec![0; (place.end - place.start) as usize];
        file.ok_or(io::ErrorKind::NotFound)
            .map_err(io::Error::from)?
            .read_exact_at(&mut page, place.start)?;
        PAGES.decode(&page)
    }
}
