//! Opening the log, appending to it, and sealing the open table as a segment.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io;

use torpor_model::logs::GapCause;
use torpor_model::secret::SecretKey;

use crate::buffer::Buffer;
use crate::codec::Codec;
use crate::erasure::Erasures;
use crate::eviction::{Eviction, accounts_of};
use crate::folder::Folder;
use crate::open_file::{self, Part};
use crate::segment::{End, Files, Segment, is_segment};
use crate::table::{Loss, Span, Table};
use crate::upkeep::Chore;

pub struct LogStore {
    pub(crate) files: Files,
    /// About the memory of the open table when it is sealed.
    pub(crate) weight_max: u64,
    /// Oldest first.
    pub(crate) segments: Vec<Segment>,
    pub(crate) open: Table,
    /// About no less than it is.
    pub(crate) open_weight: u64,
    /// The open table begins after this, and ends with that.
    pub(crate) sealed: End,
    pub(crate) end: End,
    /// Since when it has held anything.
    pub(crate) open_since_us: Option<u64>,
    /// The open table up to this number was written no later than this, by most clocks.
    pub(crate) dated: End,
    /// The last number that was found on the disk, and the one after which this process's begin.
    pub(crate) found: u64,
    base: u64,
    /// The open file lacks something, or has what must go.
    pub(crate) must_rewrite: bool,
    /// What ended before this time has expired.
    pub(crate) kept_from_us: u64,
    pub(crate) erasures: Erasures,
    pub(crate) eviction: Option<Eviction>,
    /// Files that nobody reads any more, and that have yet to be removed.
    pub(crate) leftovers: Vec<String>,
    /// These wait until the failure is taken, so that they hold up no others.
    pub(crate) failed: BTreeMap<Chore, io::Error>,
}

pub struct Opening {
    pub key: Option<SecretKey>,
    pub segment_bytes: u64,
    pub unix_us: u64,
    /// What the last process got from [`LogStore::close`], or zero if there was none. If the folder ends elsewhere,
    /// entries were lost. So keep it outside the folder, and use it only once.
    pub closed_at: Option<u64>,
}

impl LogStore {
    /// What it cannot read is a loss.
    pub fn open(folder: Box<dyn Folder>, opening: Opening) -> LogStore {
        let files = Files { folder, codec: Codec(opening.key) };
        let mut names = files.folder.list().unwrap_or_default();
        names.sort();
        let (mut segments, mut part) = (Vec::<Segment>::new(), None);
        for (name, size) in &names {
            if name == open_file::NAME {
                part = open_file::read(*size, &files);
            } else if let Some(Ok(segment)) =
                is_segment(name).then(|| Segment::open(name, *size, &files))
            {
                // What a merge had yet to remove.
                while let Some(merged) = segments.pop_if(|it| it.end.number > segment.after.number)
                {
                    let _may_stay = files.folder.remove(&merged.name());
                }
                segments.push(segment);
            } else {
                let _may_stay = files.folder.remove(name);
            }
        }
        let sealed = segments.last().map(|it| it.end).unwrap_or_default();
        let Part { after: sealed, end, table } = (part
            .filter(|it| it.after.number >= sealed.number))
        .unwrap_or(Part { after: sealed, end: sealed, table: Default::default() });
        let mut store = LogStore {
            files,
            weight_max: opening.segment_bytes,
            segments,
            open_weight: table.weight(),
            open_since_us: (!table.is_empty()).then_some(end.unix_us),
            open: table.into_owned(),
            sealed,
            end,
            dated: End { unix_us: 0, ..sealed },
            found: end.number,
            // Readers may have seen numbers that the disk has lost. A node writes less than one entry a microsecond.
            base: end.number.max(opening.unix_us),
            must_rewrite: true,
            kept_from_us: 0,
            erasures: Erasures::default(),
            eviction: None,
            leftovers: Vec::new(),
            failed: BTreeMap::new(),
        };
        if opening.closed_at != Some(end.number) {
            let numbers = Span(end.number + 1, store.base + 1);
            let times = Span::at(end.unix_us).join(Span::at(opening.unix_us));
            let losses = vec![Loss { cause: GapCause::Restart, numbers, times }];
            store.add(
                Table { losses, ..Table::default() },
                End { number: numbers.1, unix_us: opening.unix_us },
            );
        }
        // Upkeep tries again.
        let _is_written = store.rewrite_open_file();
        store
    }

    /// The entries can be read from now on. After an error they are only in memory, until upkeep can write again.
    pub fn append(&mut self, buffer: Buffer, unix_us: u64) -> io::Result<()> {
        if buffer.is_empty() {
            return Ok(());
        }
        let mut number = self.end.number.max(self.base);
        let mut table = buffer.into_table(&mut number);
        self.erasures.apply(&mut table);
        let end = End { number, unix_us };
        let part = Part { after: self.end, end, table: Cow::Borrowed(&table) };
        let written = if self.must_rewrite { Ok(()) } else { part.append(&self.files) };
        self.must_rewrite |= written.is_err();
        self.add(table, end);
        written
    }

    fn add(&mut self, table: Table, end: End) {
        (self.end, self.open_weight) = (end, self.open_weight + table.weight());
        self.open_since_us.get_or_insert(end.unix_us);
        self.open.append(table);
    }

    /// If not, leave the entries in their buffer until upkeep has made room.
    pub fn has_room(&self) -> bool {
        self.open_weight < self.weight_max
    }

    /// What its segments count as against [`Bounds::bytes`](crate::Bounds::bytes).
    pub fn bytes(&self) -> u64 {
        self.segments.iter().map(Segment::charge).sum()
    }

    /// Returns the next start's [`Opening::closed_at`].
    pub fn close(mut self) -> io::Result<u64> {
        if self.must_rewrite {
            self.rewrite_open_file()?;
        }
        Ok(self.end.number)
    }

    pub(crate) fn rewrite_open_file(&mut self) -> io::Result<()> {
        let table = Cow::Borrowed(&self.open);
        Part { after: self.sealed, end: self.end, table }.begin_file(&self.files)?;
        self.must_rewrite = false;
        Ok(())
    }

    pub(crate) fn seal(&mut self) -> io::Result<()> {
        let end = End { unix_us: self.end.unix_us.max(self.dated.unix_us), ..self.end };
        let segment = Segment::write(&self.open, (self.sealed, end), self.weight_max, &self.files)?;
        self.segments.push(segment);
        (self.open, self.open_weight, self.open_since_us) = Default::default();
        (self.sealed, self.dated, self.must_rewrite) = (end, End { unix_us: 0, ..end }, true);
        self.rewrite_open_file()
    }

    /// Cuts down a full table that cannot be sealed, so that later entries can still be read.
    pub(crate) fn halve_open(&mut self) {
        let bytes = accounts_of(&self.open, self.weight_max);
        let mut eviction = Eviction { bytes, ..Eviction::default() };
        eviction.plan(self.weight_max / 2, 0);
        eviction.cut(&mut self.open, self.weight_max, |weight| weight);
        if self.open.weight() > self.weight_max / 4 * 3 {
            self.open.pool_losses();
        }
        // Losses by restarts must not keep it full.
        (self.open_weight, self.must_rewrite) =
            (self.open.weight().min(self.weight_max / 4 * 3), true);
    }
}
