//! One shard's rows in a file: pages end to end, each after its length.
//!
//! The checksum is a chain over the pages, so it is known only at the end. Whoever reads rows must be
//! able to undo what it did with them.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use torpor_core::wire::ENVELOPE_BYTES_MAX;
use torpor_model::Digest;
use torpor_state::Row;
use torpor_state::backup::Part;

use super::ShardFile;
use super::format::PAGES;

const FIRST_LINK: Digest = Digest([0; 32]);

fn link(chain: Digest, page: &[u8]) -> Digest {
    Digest::of_parts(&[&chain.0, page])
}

pub(super) struct Writer {
    file: File,
    rows: u64,
    checksum: Digest,
}

impl Writer {
    /// Empties the file.
    pub fn create(path: &Path) -> io::Result<Writer> {
        Ok(Writer { file: File::create(path)?, rows: 0, checksum: FIRST_LINK })
    }

    /// Goes on at the end of a file that was finished as `shard`.
    pub fn reopen(path: &Path, shard: &ShardFile) -> io::Result<Writer> {
        let file = File::options().append(true).open(path)?;
        Ok(Writer { file, rows: shard.rows, checksum: shard.checksum })
    }

    pub fn append(&mut self, rows: &[Row]) -> io::Result<()> {
        let page = PAGES.encode(&rows);
        (self.rows, self.checksum) = (self.rows + rows.len() as u64, link(self.checksum, &page));
        self.file.write_all(&(page.len() as u32).to_le_bytes())?;
        self.file.write_all(&page)
    }

    pub fn finish(self, part: Part) -> io::Result<ShardFile> {
        self.file.sync_data()?;
        Ok(ShardFile { part, rows: self.rows, checksum: self.checksum, resumption: None })
    }
}

/// The rows of a file. Unless they are exactly those of `shard`, the last item is an error.
pub(super) fn read(path: PathBuf, shard: &ShardFile) -> impl Iterator<Item = anyhow::Result<Row>> {
    let (expected, mut chain, mut file) = (shard.checksum, FIRST_LINK, None);
    let mut next_page = move |path: &Path| {
        let file = match &mut file {
            Some(file) => file,
            None => file.insert(File::open(path)?),
        };
        let mut length = [0; 4];
        file.read_exact(&mut length).context("its checksum is wrong")?;
        let length = u32::from_le_bytes(length) as usize;
        ensure!(length <= ENVELOPE_BYTES_MAX, "a page has an impossible length");
        let mut page = vec![0; length];
        file.read_exact(&mut page).context("it is cut short")?;
        chain = link(chain, &page);
        Ok((PAGES.decode::<Vec<Row>>(&page)?, chain == expected))
    };
    let mut ended = false;
    let pages = std::iter::from_fn(move || {
        let page = (!ended).then(|| next_page(&path))?;
        ended = page.as_ref().map_or(true, |(_, last)| *last);
        Some(page.map(|(rows, _)| rows).with_context(|| format!("{} is damaged", path.display())))
    });
    super::flattened(pages)
}
