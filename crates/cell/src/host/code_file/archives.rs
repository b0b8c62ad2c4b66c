//! Reads a part of a component's archive from its record, or from its base's.
//!
//! Nothing is kept between two reads but what the page cache keeps, so an archive that nobody reads costs a host
//! nothing. If a part is missing or damaged, the guest waits for the repair.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use torpor_model::Digest;
use torpor_packs::{Found, HEADER_BYTES, Header, SeekTable, Seekable, Wait};

use super::disk::Disk;
use super::partial::{Missed, READS, REPAIR_POLL};

#[derive(Clone)]
pub(in crate::host) struct Archives(pub(super) Arc<Disk>);

impl Archives {
    /// As much of `wanted` as there is.
    pub async fn read(&self, component: Digest, archive: usize, wanted: Range<usize>) -> Vec<u8> {
        let mut is_news = true;
        loop {
            match self.try_read(component, archive, &wanted).await {
                Ok(bytes) => return bytes,
                Err(error) if std::mem::take(&mut is_news) => {
                    let (digest, cause) = (component, format!("{error:#}"));
                    tracing::warn!(event = "CodeUnusable", %digest, cause, "cannot read an archive");
                }
                Err(_) => {}
            }
            Missed::note_unreadable(component);
            tokio::time::sleep(REPAIR_POLL).await;
        }
    }

    async fn try_read(
        &self,
        mut name: Digest,
        mut archive: usize,
        wanted: &Range<usize>,
    ) -> Result<Vec<u8>> {
        // A base needs no other record, so this goes round at most twice.
        loop {
            let found = self.0.find(name).await?;
            let header = self.bytes(Found { bytes: HEADER_BYTES, ..found.clone() }).await?;
            let header = Header::parse(&header)?;
            anyhow::ensure!(header.name == name, "another record is in its place");
            let Some(table) = header.seek_table_place() else { return Ok(Vec::new()) };
            let rest = table.start;
            match SeekTable::parse(&self.bytes(found.part(table)).await?)?.get(archive) {
                Seekable::Absent => return Ok(Vec::new()),
                Seekable::Needed(number) => {
                    (name, archive) = (*header.needs.last().context("it has no base")?, number);
                }
                Seekable::Own(extent) => {
                    let Range { start, end } = extent.place(wanted);
                    let stored = self.bytes(found.part(rest + start..rest + end)).await?;
                    return Ok(extent.extract(wanted, &stored)?);
                }
            }
        }
    }

    async fn bytes(&self, found: Found) -> Result<Bytes> {
        if let Ok(cached) = found.read_bytes(Wait::No) {
            return Ok(cached);
        }
        let _turn = READS.acquire().await?;
        self.0.read(found, true).await
    }
}
