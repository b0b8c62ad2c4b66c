//! The files of a log, on a real or a simulated disk.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

pub trait Folder: Send {
    /// Each file's name and size.
    fn list(&self) -> io::Result<Vec<(String, u64)>>;
    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>>;
    /// A power cut may lose these bytes, or some of them.
    fn append(&self, name: &str, bytes: &[u8]) -> io::Result<()>;
    /// Makes or replaces the file, atomically and durably.
    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
}

#[derive(Debug, Default)]
pub struct MemoryFolder(Arc<Mutex<Files>>);

#[derive(Clone, Debug, Default)]
struct Files {
    /// Each with how much of it is durable.
    by_name: BTreeMap<String, (Vec<u8>, usize)>,
    /// What its files may take together.
    bytes_max: Option<usize>,
    /// The files whose names begin with this cannot be changed or removed.
    frozen: Option<String>,
}

impl Files {
    fn bytes(&self) -> usize {
        self.by_name.values().map(|it| it.0.len()).sum()
    }

    fn may_change(&self, name: &str) -> io::Result<()> {
        let is_frozen = self.frozen.as_ref().is_some_and(|it| name.starts_with(it));
        (!is_frozen).then_some(()).ok_or(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn room(&self) -> usize {
        self.bytes_max.map_or(usize::MAX, |it| it.saturating_sub(self.bytes()))
    }
}

impl MemoryFolder {
    fn files(&self) -> MutexGuard<'_, Files> {
        self.0.lock().expect("a panic ends the process")
    }

    /// Another way to the same files, where a clone is a copy.
    pub fn share(&self) -> MemoryFolder {
        MemoryFolder(self.0.clone())
    }

    /// Of the bytes that each file has had appended, so many are kept as `kept` says.
    pub fn cut_power(&self, mut kept: impl FnMut(usize) -> usize) {
        for (bytes, durable) in self.files().by_name.values_mut() {
            if bytes.len() > *durable {
                *durable += kept(bytes.len() - *durable);
                bytes.truncate(*durable);
            }
        }
    }

    /// Flips a bit of one file. `below` draws a number under its argument.
    pub fn damage(&self, mut below: impl FnMut(usize) -> usize) {
        let mut files = self.files();
        let mut whole = Vec::from_iter(files.by_name.values_mut().filter(|it| !it.0.is_empty()));
        if !whole.is_empty() {
            let (bytes, _) = whole.swap_remove(below(whole.len()));
            let place = below(bytes.len());
            bytes[place] ^= 1 << below(8);
        }
    }

    /// Makes the files read-only whose names begin so, or none.
    pub fn freeze(&self, prefix: Option<&str>) {
        self.files().frozen = prefix.map(str::to_owned);
    }

    /// Leaves so much room beside its files, or lifts the bound.
    pub fn set_room(&self, bytes: Option<usize>) {
        let mut files = self.files();
        files.bytes_max = bytes.map(|it| it + files.bytes());
    }
}

impl Clone for MemoryFolder {
    fn clone(&self) -> MemoryFolder {
        MemoryFolder(Arc::new(self.files().clone().into()))
    }
}

impl Folder for MemoryFolder {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self
            .files()
            .by_name
            .iter()
            .map(|(name, it)| (name.clone(), it.0.len() as u64))
            .collect())
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let files = self.files();
        let (bytes, _) = files.by_name.get(name).ok_or(io::ErrorKind::NotFound)?;
        let part = bytes.get(range.start as usize..range.end as usize);
        Ok(part.ok_or(io::ErrorKind::UnexpectedEof)?.to_vec())
    }

    fn append(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut files = self.files();
        files.may_change(name)?;
        let written = bytes.len().min(files.room());
        let (file, _) = files.by_name.get_mut(name).ok_or(io::ErrorKind::NotFound)?;
        file.extend(&bytes[..written]);
        (written == bytes.len()).then_some(()).ok_or(io::ErrorKind::StorageFull.into())
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut files = self.files();
        files.may_change(name)?;
        if bytes.len() > files.room() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        files.by_name.insert(name.into(), (bytes.to_vec(), bytes.len()));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut files = self.files();
        files.may_change(name)?;
        files.by_name.remove(name);
        Ok(())
    }
}
