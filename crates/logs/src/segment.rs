//! A segment: a file that holds one table and never changes.
//!
//! ```text
//! blocks of runs | the blocks' index | accounts | filter | summary | its length | magic
//! ```
//!
//! Its summary names the number after which it begins. So a missing file shows as a loss.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use torpor_model::WallInterval;

use crate::codec::{Codec, MAGIC, damaged};
use crate::eviction::{Account, accounts_of};
use crate::filter;
use crate::folder::Folder;
use crate::table::{Loss, Run, Scope, Span, Table};

/// A block ends with the run that takes it to this weight.
const BLOCK_WEIGHT: u64 = 128 << 10;
/// However well a segment compresses, it is charged this part of its weight. That bounds their number.
const CHARGE_PARTS: u64 = 8;
const TRAILER_BYTES: u64 = 4 + MAGIC.len() as u64;
const SUFFIX: &str = ".segment";

pub(crate) struct Files {
    pub folder: Box<dyn Folder>,
    pub codec: Codec,
}

/// Where a stretch of the log ends: its last number, and the time by then.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct End {
    pub number: u64,
    pub unix_us: u64,
}

/// Its summary, which is all that memory holds of it. That names no tenant, and so is not sealed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Segment {
    /// The end of the one before.
    pub after: End,
    pub end: End,
    pub times: Span,
    pub weight: u64,
    pub losses: Vec<Loss>,
    /// Whether any tenant has losses in it.
    pub has_tenants_losses: bool,
    /// Where the index, the accounts and the filter begin, and where the filter ends.
    places: [u64; 4],
}

/// Each block's first scope, and where it ends.
type Index = Vec<(Scope, u64)>;

pub(crate) fn is_segment(name: &str) -> bool {
    name.ends_with(SUFFIX)
}

impl Segment {
    pub fn write(
        table: &Table,
        (after, end): (End, End),
        weight_max: u64,
        files: &Files,
    ) -> io::Result<Segment> {
        let (mut bytes, mut index) = (Vec::new(), Index::new());
        let mut runs = table.runs.iter().peekable();
        while let Some((first, _)) = runs.peek().copied() {
            let (mut block, mut weight) = (Vec::new(), 0);
            while let Some((scope, run)) = runs.next_if(|_| weight < BLOCK_WEIGHT) {
                weight += run.weight();
                block.push((scope, run));
            }
            bytes.extend(files.codec.encode(&block));
            index.push((first.clone(), bytes.len() as u64));
        }
        let mut places = [bytes.len() as u64; 4];
        let parts = [
            files.codec.encode(&index),
            files.codec.encode(&accounts_of(table, weight_max)),
            filter::build(table.runs.keys()),
        ];
        for (part, end) in parts.into_iter().zip(&mut places[1..]) {
            bytes.extend(part);
            *end = bytes.len() as u64;
        }
        let segment = Segment {
            after,
            end,
            times: table.times(),
            weight: table.weight(),
            losses: table.losses.clone(),
            has_tenants_losses: table.runs.keys().any(|it| it.service.is_none()),
            places,
        };
        let summary = Codec(None).encode(&segment);
        bytes.extend([&summary[..], &(summary.len() as u32).to_le_bytes(), &MAGIC].concat());
        files.folder.replace(&segment.name(), &bytes)?;
        Ok(segment)
    }

    pub fn open(name: &str, size: u64, files: &Files) -> io::Result<Segment> {
        let end = size.checked_sub(TRAILER_BYTES).ok_or_else(damaged)?;
        let trailer = files.folder.read(name, end..size)?;
        let (length, _) =
            trailer.split_first_chunk().filter(|it| it.1 == MAGIC).ok_or_else(damaged)?;
        let start = end.checked_sub(u32::from_le_bytes(*length).into()).ok_or_else(damaged)?;
        let segment: Segment = Codec(None).decode(&files.folder.read(name, start..end)?)?;
        Some(segment).filter(|it| it.name() == name).ok_or_else(damaged)
    }

    pub fn name(&self) -> String {
        format!("{:016x}{SUFFIX}", self.end.number)
    }

    /// When it was last written to, although its node's clock may have been set back. None if that lies in the future.
    pub fn date_ms(&self, present: WallInterval) -> Option<u64> {
        let credible = |unix_us: u64| Some(unix_us / 1000).filter(|it| *it <= present.latest_ms);
        credible(self.end.unix_us).map(|end_ms| end_ms.max(credible(self.times.1).unwrap_or(0)))
    }

    /// What it counts as against the bound on the disk.
    pub fn charge(&self) -> u64 {
        self.places[3].max(self.weight / CHARGE_PARTS)
    }

    fn decode<T: serde::de::DeserializeOwned>(
        &self,
        place: Range<u64>,
        files: &Files,
    ) -> io::Result<T> {
        files.codec.decode(&files.folder.read(&self.name(), place)?)
    }

    fn index(&self, files: &Files) -> io::Result<Index> {
        self.decode(self.places[0]..self.places[1], files)
    }

    fn block(&self, index: &Index, number: usize, files: &Files) -> io::Result<Vec<(Scope, Run)>> {
        let start = number.checked_sub(1).map_or(0, |earlier| index[earlier].1);
        self.decode(start..index[number].1, files)
    }

    /// With the weight of each.
    pub fn accounts(&self, files: &Files) -> io::Result<BTreeMap<Account, u64>> {
        self.decode(self.places[1]..self.places[2], files)
    }

    pub fn may_have(&self, scope: &Scope, files: &Files) -> bool {
        let read = |place| files.folder.read(&self.name(), place).ok();
        filter::may_have(scope, self.places[2]..self.places[3], read)
    }

    pub fn run(&self, scope: &Scope, files: &Files) -> io::Result<Run> {
        if !self.may_have(scope, files) {
            return Ok(Run::default());
        }
        let index = self.index(files)?;
        let Some(number) = index.partition_point(|(first, _)| first <= scope).checked_sub(1) else {
            return Ok(Run::default());
        };
        let found = self.block(&index, number, files)?.into_iter().find(|(it, _)| it == scope);
        Ok(found.map(|(_, run)| run).unwrap_or_default())
    }

    pub fn table(&self, files: &Files) -> io::Result<Table> {
        let index = self.index(files)?;
        let mut table = Table { losses: self.losses.clone(), ..Table::default() };
        for number in 0..index.len() {
            table.runs.extend(self.block(&index, number, files)?);
        }
        Ok(table)
    }
}
