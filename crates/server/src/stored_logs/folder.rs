//! A log's folder on the node's disk. It is made by the first write.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use torpor_logs::Folder;

use crate::durable::{create_folder, write_durably};

pub(super) struct DiskFolder(pub PathBuf);

fn or_absent<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result.or_else(
        |error| if error.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(error) },
    )
}

impl Folder for DiskFolder {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let file = |entry: io::Result<fs::DirEntry>| {
            let entry = entry?;
            Ok((entry.file_name().to_string_lossy().into(), entry.metadata()?.len()))
        };
        or_absent(fs::read_dir(&self.0).and_then(|entries| entries.map(file).collect()))
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        File::open(self.0.join(name))?.read_exact_at(&mut bytes, range.start)?;
        Ok(bytes)
    }

    fn append(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        File::options().append(true).open(self.0.join(name))?.write_all(bytes)
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        create_folder(&self.0)?;
        write_durably(&self.0.join(name), bytes)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        or_absent(fs::remove_file(self.0.join(name)))
    }
}
