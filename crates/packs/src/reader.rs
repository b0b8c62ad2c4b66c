//! Reading what a cell host runs, from another process: a page of the index, then one extent.
//!
//! A reader keeps a few files open. What it reads from a pack that has since been deleted is still right.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use rustix::fs::{Advice, OFlags};
use rustix::io::ReadWriteFlags;
use torpor_model::Digest;

use crate::index::{self, Slot, TABLE_BYTES, Table};
use crate::layout::{self, Identity, PAGE_BYTES};
use crate::packs::lock;
use crate::pieces::{Piece, Pieces};
use crate::record::{Damaged, HEADER_BYTES, Header, Record};

const OPEN_PACKS_MAX: usize = 256;

/// Whether a read may wait for the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    No,
    Yes,
}

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// Only with [`Wait::No`], and then for any failure of the file system.
    #[error("its file is not open, or it is not in the page cache")]
    WouldBlock,
    #[error("this node has no usable copy")]
    Absent,
    #[error(transparent)]
    Damaged(#[from] Damaged),
    #[error("it cannot be read: {0}")]
    Io(#[from] io::Error),
}

#[derive(Clone, Debug)]
pub struct Reader {
    dir: PathBuf,
    packs_max: usize,
    open: Arc<Mutex<Open>>,
}

#[derive(Debug, Default)]
struct Open {
    index: Option<((Arc<File>, Table), Identity)>,
    /// The oldest first.
    packs: VecDeque<(u32, Pack)>,
}

#[derive(Clone, Debug)]
struct Pack {
    file: Arc<File>,
    direct: Option<Arc<File>>,
}

/// Where a record's header lies, with what a cell host reads at first.
#[derive(Clone, Debug)]
pub struct Found {
    pub name: Digest,
    pub pack: u32,
    pub file: Arc<File>,
    /// The same file for reads past the page cache, if its file system allows those.
    pub direct: Option<Arc<File>>,
    pub offset: u64,
    pub bytes: usize,
}

/// A record's header, and its `run` as stored. Of one that is in pieces, it has only the start.
#[derive(Debug)]
pub struct Run {
    header: Header,
    stored: Bytes,
}

impl Reader {
    pub const DESCRIPTORS_MAX: usize = 2 * OPEN_PACKS_MAX + 1;

    pub fn new(dir: impl Into<PathBuf>) -> Reader {
        Reader { dir: dir.into(), packs_max: OPEN_PACKS_MAX, open: Arc::default() }
    }

    /// For a process that needs its descriptors for sockets.
    pub fn with_few_descriptors(self) -> Reader {
        Reader { packs_max: OPEN_PACKS_MAX / 8, ..self }
    }

    /// Call it every few seconds: a deleted pack keeps its room for as long as it is open.
    pub fn close_deleted(&self) {
        lock(&self.open)
            .packs
            .retain(|(number, pack)| !layout::is_deleted(&pack.file, &self.pack_path(*number)));
    }

    pub fn pack_path(&self, pack: u32) -> PathBuf {
        layout::pack_path(&self.dir, pack)
    }

    pub fn find(&self, name: Digest, wait: Wait) -> Result<Found, ReadError> {
        let attempt = || {
            let slot = self.slot(name, wait)?;
            let (pack, offset, bytes) = (slot.pack, slot.offset.into(), slot.head_bytes as usize);
            let Pack { file, direct } = self.pack(pack, wait)?;
            Ok(Found { name, pack, file, direct, offset, bytes })
        };
        // Compaction may have moved the record just then.
        attempt().or_else(|error| match error {
            ReadError::WouldBlock => Err(error),
            _ => attempt(),
        })
    }

    /// A whole record, checked.
    pub fn record(&self, name: Digest) -> Result<Record, ReadError> {
        let slot = self.slot(name, Wait::Yes)?;
        let pack = self.pack(slot.pack, Wait::Yes)?;
        let record =
            layout::read_record(&*pack.file, slot.offset.into(), slot.record_bytes as usize);
        Ok(record.filter(|it| it.name() == name && it.verify().is_ok()).ok_or(Damaged)?)
    }

    /// The names of a few shared records that have this shape and may run. Blocks.
    pub fn of_shape(&self, shape: Digest) -> Result<Vec<Digest>, ReadError> {
        let ((file, table), mut bucket) = (self.index(Wait::Yes)?, [0; PAGE_BYTES]);
        let high = table.shape_high(shape);
        read(&file, table.bucket_offset(high), &mut bucket, Wait::Yes)?;
        let header = |slot: Slot| {
            layout::read_header(&*self.pack(slot.pack, Wait::Yes).ok()?.file, slot.offset.into())
        };
        let headers = index::matching(&bucket, high).filter_map(|(_, slot)| header(slot));
        let names = headers.filter(|it| it.shape == Some(shape)).map(|header| header.name);
        Ok(names.filter(|name| self.slot(*name, Wait::Yes).is_ok()).collect())
    }

    fn slot(&self, name: Digest, wait: Wait) -> Result<Slot, ReadError> {
        let ((file, table), mut bucket) = (self.index(wait)?, [0; PAGE_BYTES]);
        let key = table.key(name);
        read(&file, table.bucket_offset(key.high), &mut bucket, wait)?;
        let slot = index::find(&bucket, key).map(|(_, slot)| slot);
        slot.filter(|slot| slot.may_run()).ok_or(ReadError::Absent)
    }

    fn index(&self, wait: Wait) -> Result<(Arc<File>, Table), ReadError> {
        let (known, path) = (lock(&self.open).index.clone(), layout::index_path(&self.dir));
        if let Some((index, _)) = known.filter(|(_, identity)| !layout::has_left(*identity, &path))
        {
            return Ok(index);
        }
        let (file, mut table) = (open(&path, wait)?, [0; TABLE_BYTES]);
        read(&file, 0, &mut table, wait)?;
        let identity = layout::identity(&file)?;
        let index = (Arc::new(file), Table::parse(&table).ok_or(Damaged)?);
        *lock(&self.open) = Open { index: Some((index.clone(), identity)), packs: VecDeque::new() };
        Ok(index)
    }

    fn pack(&self, number: u32, wait: Wait) -> Result<Pack, ReadError> {
        if let Some((_, pack)) = lock(&self.open).packs.iter().find(|(open, _)| *open == number) {
            return Ok(pack.clone());
        }
        let path = self.pack_path(number);
        let file = Arc::new(open(&path, wait)?);
        let direct =
            File::options().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path);
        let pack = Pack { file, direct: direct.ok().map(Arc::new) };
        let packs = &mut lock(&self.open).packs;
        packs.drain(..packs.len().saturating_sub(self.packs_max - 1));
        packs.push_back((number, pack.clone()));
        Ok(pack)
    }
}

impl Found {
    pub fn read(&self, wait: Wait) -> Result<Run, ReadError> {
        Ok(Run::parse(self.name, self.read_bytes(wait)?)?)
    }

    pub fn read_bytes(&self, wait: Wait) -> Result<Bytes, ReadError> {
        let mut bytes = vec![0; self.bytes];
        read(&self.file, self.offset, &mut bytes, wait)?;
        Ok(bytes.into())
    }

    /// Where this range of the stored `run` lies.
    pub fn part(&self, range: Range<usize>) -> Found {
        let offset = self.offset + (HEADER_BYTES + range.start) as u64;
        Found { offset, bytes: range.len(), ..self.clone() }
    }

    /// Has the kernel start to read it.
    pub fn read_ahead(&self) -> io::Result<()> {
        let bytes = std::num::NonZero::new(self.bytes as u64);
        Ok(rustix::fs::fadvise(&self.file, self.offset, bytes, Advice::WillNeed)?)
    }
}

impl Run {
    /// `bytes` are the extent that was found for `name`.
    pub fn parse(name: Digest, bytes: Bytes) -> Result<Run, Damaged> {
        let header = Header::parse(&bytes)?;
        if header.name != name || header.head_bytes() != bytes.len() {
            return Err(Damaged);
        }
        Ok(Run { header, stored: bytes.slice(HEADER_BYTES..) })
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    /// None if it is stored whole.
    pub fn pieces(&self) -> Option<Result<Pieces, Damaged>> {
        self.header.first_read_bytes.map(|_| Pieces::parse(&self.stored))
    }

    /// Its own pieces, if it is a supplement that was made from these.
    pub fn supplement_to(&self, pieces: &Pieces) -> Option<Pieces> {
        self.pieces()?.ok().filter(|_| self.header.note == pieces.checksum)
    }

    /// One of its pieces, if the first read had it.
    pub fn stored(&self, piece: &Piece) -> Option<&[u8]> {
        self.stored.get(piece.place())
    }

    /// This, and the two ways to expand it, are for one that is stored whole.
    pub fn plain_bytes(&self) -> usize {
        self.header.run.plain_bytes as usize
    }

    /// Verifies it too. `plain` must be [`Run::plain_bytes`] long.
    pub fn expand_into(&self, plain: &mut [u8]) -> Result<(), Damaged> {
        self.header.run.expand_into(&self.stored, plain)
    }

    /// Verifies it too.
    pub fn expand(self) -> Result<Bytes, Damaged> {
        self.header.run.expand(self.stored)
    }
}

/// Any open may wait for the disk. Only `openat2` can promise not to, and a cell host may not call it.
fn open(path: &Path, wait: Wait) -> Result<File, ReadError> {
    if wait == Wait::No {
        return Err(ReadError::WouldBlock);
    }
    let file = File::open(path)?;
    // What lies next to a record or a bucket has nothing to do with it.
    rustix::fs::fadvise(&file, 0, None, Advice::Random).map_err(io::Error::from)?;
    Ok(file)
}

fn read(file: &File, offset: u64, buffer: &mut [u8], wait: Wait) -> Result<(), ReadError> {
    if wait == Wait::Yes {
        return Ok(file.read_exact_at(buffer, offset)?);
    }
    let wanted = buffer.len();
    match rustix::io::preadv2(file, &mut [IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT)
    {
        Ok(cached) if cached == wanted => Ok(()),
        _ => Err(ReadError::WouldBlock),
    }
}
