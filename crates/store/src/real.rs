//! The store's files on a real file system.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{self, Path, PathBuf};

use redb::{BackendError, StorageBackend};
use rustix::fs::{Advice, fadvise};
use torpor_model::Digest;

use crate::disk::{Disk, Part, failed};
use crate::open::OpenError;

const DATABASE_NAME: &str = "store";
const SET_ASIDE_NAME: &str = "store.damaged";

/// Holds a lock on the data folder for as long as it lives.
pub struct RealDisk {
    data: PathBuf,
    witness: PathBuf,
    has_code: Box<dyn Fn(Digest) -> bool + Send + Sync>,
    _lock: File,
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
        match lock.try_lock() {
            Ok(()) => Ok(RealDisk { data, witness, has_code: Box::new(has_code), _lock: lock }),
            Err(TryLockError::WouldBlock) => Err(OpenError::InUse(data)),
            Err(TryLockError::Error(error)) => Err(failed(at(&data, error)).into()),
        }
    }
}

impl Disk for RealDisk {
    fn open(&self, part: Part) -> io::Result<Box<dyn StorageBackend>> {
        let path = match part {
            Part::Database => self.data.join(DATABASE_NAME),
            Part::Witness => self.witness.clone(),
        };
        let file = open_durable(&path).map_err(|error| at(&path, error))?;
        Ok(Box::new(RealFile { file, path }))
    }

    fn set_aside(&self) -> io::Result<()> {
        let aside = self.data.join(SET_ASIDE_NAME);
        fs::rename(self.data.join(DATABASE_NAME), &aside)
            .and_then(|()| sync_name(&aside))
            .map_err(|error| at(&aside, error))
    }

    fn has_code(&self, component: Digest) -> bool {
        (self.has_code)(component)
    }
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
    file.sync_all()?;
    sync_name(path)?;
    // After a failed sync, Linux keeps the pages that it could not write and calls them clean.
    fadvise(&file, 0, None, Advice::DontNeed)?;
    Ok(file)
}

/// Makes the entry for `path` in its folder durable.
fn sync_name(path: &Path) -> io::Result<()> {
    File::open(path.parent().unwrap_or(path))?.sync_all()
}

fn at(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{path:?}: {error}"))
}

#[derive(Debug)]
struct RealFile {
    file: File,
    path: PathBuf,
}

impl RealFile {
    fn named<T>(&self, result: io::Result<T>) -> Result<T, BackendError> {
        result.map_err(|error| at(&self.path, error).into())
    }
}

impl StorageBackend for RealFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.named(self.file.metadata())?.len())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.named(self.file.read_exact_at(out, offset))
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.named(self.file.set_len(len))
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.named(self.file.sync_data())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.named(self.file.write_all_at(data, offset))
    }
}
