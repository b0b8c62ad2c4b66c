//! The store's files on a real file system.

use std::fs::{self, DirBuilder, File};
use std::io::{self, IoSlice, IoSliceMut, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{self, Path, PathBuf};
use std::sync::Mutex;

use rustix::fs::{
    Advice, FallocateFlags, IFlags, fadvise, fallocate, fstatvfs, ioctl_getflags, ioctl_setflags,
};
use rustix::io::{Errno, ReadWriteFlags, preadv2, pwritev2};
use torpor_model::Digest;
use torpor_uncached::Uncached;

use crate::disk::{self, Blocks, Disk, Part, failed, lock};
use crate::memory::{Memory, memory_path};
use crate::open::{OpenError, Options};
use crate::takeover::patiently;

/// In the data folder.
pub const DATABASE_NAME: &str = "store";
const DRAFT_NAME: &str = "store.draft";
const SET_ASIDE_NAME: &str = "store.damaged";
const STAT_BLOCK_BYTES: u64 = 512;

/// Runs a write, and may repeat it.
type Persist = fn(&mut dyn FnMut() -> io::Result<()>) -> io::Result<()>;

/// Holds a lock on the data folder for as long as it lives.
pub struct RealDisk {
    data: PathBuf,
    witness: PathBuf,
    has_code: Box<dyn Fn(Digest) -> bool + Send + Sync>,
    pub code_needs_check: bool,
    /// A file system that copies on write can be too full for a write whose blocks were reserved.
    pub persist: Persist,
    memory: Option<Memory>,
    lock: File,
}

impl RealDisk {
    /// Creates the folder `data` if it is missing. The file `witness` must lie outside it.
    pub fn new(
        data: &Path,
        witness: &Path,
        has_code: impl Fn(Digest) -> bool + Send + Sync + 'static,
    ) -> Result<RealDisk, OpenError> {
        let absolute = |path| path::absolute(path).map_err(|error| failed(at(path, error)));
        let (data, witness) = (absolute(data)?, absolute(witness)?);
        if witness.starts_with(&data) {
            return Err(OpenError::WitnessInside { witness, data });
        }
        let lock = create_folder(&data).map_err(|error| failed(at(&data, error)))?;
        match patiently(|| Ok(lock.try_lock()?)) {
            Ok(()) => Ok(RealDisk {
                data,
                witness,
                has_code: Box::new(has_code),
                code_needs_check: false,
                persist: |write| write(),
                memory: None,
                lock,
            }),
            Err(error) => Err(not_taken(&data, error)),
        }
    }

    /// Refuses a database that opening would refuse by its label. It changes nothing, not even the page cache,
    /// so another process may be serving from it.
    pub fn check(data: &Path, options: &Options) -> Result<(), OpenError> {
        let path = data.join(DATABASE_NAME);
        let file = File::open(&path).and_then(|file| RealFile::new(file, &path, |write| write()));
        let file = file.map_err(|error| failed(at(&path, error)))?;
        let label = crate::label::Label::of_database(&file)?;
        label.map_or(Ok(()), |label| label.check(Part::Database, options))
    }

    /// Keeps the node's witness in memory from now on, or returns why it must do without.
    /// Only a store that is being founded, perhaps for another machine, may leave this out.
    pub fn keep_witness(&mut self, options: &Options) -> Result<Option<io::Error>, OpenError> {
        let path = memory_path(options);
        let memory = Memory::take(&path, &self.data).map_err(|error| not_taken(&path, error))?;
        Ok(memory.map(|memory| self.memory = Some(memory)).err().map(|error| at(&path, error)))
    }
}

fn not_taken(path: &Path, error: io::Error) -> OpenError {
    match error.kind() {
        io::ErrorKind::WouldBlock => OpenError::InUse(path.to_owned()),
        _ => failed(at(path, error)).into(),
    }
}

impl Drop for RealDisk {
    /// Closing is not enough: a child that another thread is starting has a copy of the descriptor.
    fn drop(&mut self) {
        self.memory = None;
        _ = self.lock.unlock();
    }
}

impl Disk for RealDisk {
    fn open(&self, part: Part) -> io::Result<Box<dyn disk::File>> {
        let path = match part {
            Part::Database => self.data.join(DATABASE_NAME),
            Part::Draft => self.data.join(DRAFT_NAME),
            Part::Witness => self.witness.clone(),
        };
        Ok(Box::new(RealFile::open(&path, self.persist).map_err(|error| at(&path, error))?))
    }

    fn set_aside(&self) -> io::Result<()> {
        let (mut aside, mut count) = (self.data.join(SET_ASIDE_NAME), 1);
        while aside.try_exists().map_err(|error| at(&aside, error))? {
            count += 1;
            aside = self.data.join(format!("{SET_ASIDE_NAME}.{count}"));
        }
        rename(&self.data.join(DATABASE_NAME), &aside)
    }

    fn adopt_draft(&self) -> io::Result<()> {
        rename(&self.data.join(DRAFT_NAME), &self.data.join(DATABASE_NAME))
    }

    fn remembered(&self) -> io::Result<u64> {
        self.memory.as_ref().map_or(Ok(0), Memory::count)
    }

    fn remember(&self, commits: u64) -> io::Result<()> {
        self.memory.as_ref().map_or(Ok(()), |memory| memory.set(commits))
    }

    fn has_code(&self, component: Digest) -> bool {
        (self.has_code)(component)
    }

    fn code_needs_check(&self) -> bool {
        self.code_needs_check
    }
}

fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to).and_then(|()| sync_name(to)).map_err(|error| at(to, error))
}

fn create_folder(path: &Path) -> io::Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    sync_name(path)?;
    File::open(path)
}

fn open_durable(path: &Path) -> io::Result<File> {
    let file = File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(path)?;
    if file.metadata()?.len() == 0 {
        // Btrfs then writes in place, so reserved blocks are enough. Others do so anyway, or refuse this.
        _ = ioctl_getflags(&file).and_then(|flags| ioctl_setflags(&file, flags | IFlags::NOCOW));
    }
    file.sync_all()?;
    sync_name(path)?;
    // After a failed sync, Linux keeps the pages that it could not write and calls them clean.
    fadvise(&file, 0, None, Advice::DontNeed)?;
    // The store asks for all that it wants at once.
    fadvise(&file, 0, None, Advice::Random)?;
    Ok(file)
}

/// Makes the entry for `path` in its folder durable.
fn sync_name(path: &Path) -> io::Result<()> {
    File::open(path.parent().unwrap_or(path))?.sync_all()
}

fn at(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{path:?}: {error}"))
}

struct RealFile {
    file: File,
    uncached: Uncached,
    path: PathBuf,
    /// Apart, so that a commit does not wait for the sync of a merge.
    for_ranges: Syncer,
    for_all: Syncer,
    persist: Persist,
}

/// Linux reports a failed writeback only once for each open file, to whoever syncs first. Threads that
/// shared one could take each other's errors, and call durable what is lost.
struct Syncer(Mutex<Option<File>>);

impl Syncer {
    fn open(path: &Path) -> io::Result<Syncer> {
        Ok(Syncer(Mutex::new(Some(File::options().write(true).open(path)?))))
    }

    /// One at a time, and none after a failure.
    fn sync<T>(&self, sync: impl FnOnce(&File) -> io::Result<T>) -> io::Result<T> {
        let mut held = lock(&self.0);
        let file = held.take().ok_or_else(|| io::Error::other("an earlier sync failed"))?;
        sync(&file).inspect(|_| *held = Some(file))
    }
}

impl RealFile {
    fn open(path: &Path, persist: Persist) -> io::Result<RealFile> {
        RealFile::new(open_durable(path)?, path, persist)
    }

    fn new(file: File, path: &Path, persist: Persist) -> io::Result<RealFile> {
        let uncached = Uncached::open(path)?;
        let (for_ranges, for_all) = (Syncer::open(path)?, Syncer::open(path)?);
        Ok(RealFile { file, uncached, path: path.to_owned(), for_ranges, for_all, persist })
    }

    fn named<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.map_err(|error| at(&self.path, error))
    }
}

impl disk::File for RealFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.named(self.file.metadata())?.len())
    }

    fn resize(&self, bytes: u64) -> io::Result<()> {
        self.named((self.persist)(&mut || self.file.set_len(bytes)))
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        self.named(self.file.read_exact_at(out, offset))
    }

    fn read_cached(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        let wanted = out.len();
        let read =
            preadv2(&self.file, &mut [IoSliceMut::new(out)], offset, ReadWriteFlags::NOWAIT)?;
        if read == wanted { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }

    fn read_uncached(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        if self.named(self.file.metadata())?.nlink() == 0 {
            return self.named(Err(io::Error::other("it was deleted or replaced")));
        }
        let read = self.uncached.read(offset, out.len());
        self.named(read.and_then(|bytes| bytes.as_slice().read_exact(out)))
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.named((self.persist)(&mut || self.file.write_all_at(data, offset)))
    }

    /// A repeat writes all of it again, so it relies on no page that a failed attempt has left.
    fn write_durably(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let write = |file: &File| {
            let mut done = 0;
            while done < data.len() {
                let rest = [IoSlice::new(&data[done..])];
                done += pwritev2(file, &rest, offset + done as u64, ReadWriteFlags::DSYNC)?;
            }
            Ok(())
        };
        self.named(self.for_ranges.sync(|file| (self.persist)(&mut || write(file))))
    }

    fn reserve(&self, offset: u64, bytes: u64) -> io::Result<bool> {
        let reserve = || fallocate(&self.file, FallocateFlags::KEEP_SIZE, offset, bytes);
        match rustix::io::retry_on_intr(reserve) {
            Ok(()) => Ok(true),
            Err(Errno::NOSPC | Errno::DQUOT) => Ok(false),
            Err(Errno::OPNOTSUPP) => Ok(self.blocks()?.available >= bytes),
            Err(error) => self.named(Err(error.into())),
        }
    }

    fn blocks(&self) -> io::Result<Blocks> {
        let disk = self.named(fstatvfs(&self.file).map_err(Into::into))?;
        Ok(Blocks {
            total: disk.f_blocks * disk.f_frsize,
            available: disk.f_bavail * disk.f_frsize,
            held: self.named(self.file.metadata())?.blocks() * STAT_BLOCK_BYTES,
        })
    }

    fn discard(&self, offset: u64, bytes: u64) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let _still_free_for_the_store = fallocate(&self.file, flags, offset, bytes);
    }

    fn sync(&self) -> io::Result<()> {
        self.named(self.for_all.sync(File::sync_data))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::File as _;

    #[test]
    fn a_write_that_finds_no_room_is_repeated_and_spoils_no_later_sync() {
        let twice: Persist = |write| {
            assert!(write().is_err() && write().is_err());
            Ok(())
        };
        let path = Path::new("/dev/full");
        let [for_ranges, for_all] = [(); 2].map(|()| Syncer::open(path).unwrap());
        let file = File::options().write(true).open(path).unwrap();
        let uncached = Uncached::open(path).unwrap();
        let full =
            RealFile { file, uncached, path: path.into(), for_ranges, for_all, persist: twice };
        full.write(0, b"data").unwrap();
        (0..2).for_each(|_| full.write_durably(0, b"data").unwrap());
    }

    #[test]
    fn no_sync_succeeds_because_another_took_its_error() {
        let folder = tempfile::tempdir().unwrap();
        let file = RealFile::open(&folder.path().join("file"), |write| write()).unwrap();
        let fail = |_: &File| Err::<(), _>(io::Error::other("the writeback failed"));
        file.for_all.sync(fail).unwrap_err();
        assert!(file.sync().is_err() && file.write_durably(0, b"data").is_ok());
        file.for_ranges.sync(fail).unwrap_err();
        assert!(file.write_durably(0, b"data").is_err());
    }
}
