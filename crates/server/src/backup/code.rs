//! A backup's folder of code. Its packs never change, and its index can be made again from them.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::Context;
use tempfile::TempDir;
use torpor_model::Digest;
use torpor_packs::{Options, Packs, Reader, Record};

use crate::durable::sync_folder;

const INDEX: &str = "index";
const PACKS: &str = "packs";

/// The index is the only file of a backup that is changed in place, so it must not be that of a
/// copy which was made with hard links.
pub(super) fn open_to_write(dir: &Path, engine: u64) -> io::Result<Packs> {
    let (index, draft) = (dir.join(INDEX), dir.join("index.own"));
    if index.try_exists()? && index.metadata()?.nlink() > 1 {
        _ = fs::remove_file(&draft);
        fs::copy(&index, &draft)?;
        File::open(&draft)?.sync_all()?;
        fs::rename(draft, index)?;
        sync_folder(dir)?;
    }
    Packs::open(dir, Options::new(engine))
}

/// The records of one folder of code that were read whole, by eight bytes of each name.
#[derive(Default)]
pub(super) struct SoundCode(HashSet<u64>);

impl SoundCode {
    /// Returns whether it is new.
    pub fn insert(&mut self, name: Digest) -> bool {
        self.0.insert(name.prefix())
    }
}

/// Reads a backup's code, and writes nothing in its folder.
#[derive(Debug)]
pub(super) struct Code {
    dir: PathBuf,
    engine: u64,
    reader: Reader,
    /// Through a new index in a temporary folder, once the backup's own has failed.
    reindexed: OnceLock<Option<(Reader, TempDir)>>,
}

impl Code {
    pub fn new(dir: PathBuf, engine: u64) -> Code {
        Code { reader: Reader::new(&dir), dir, engine, reindexed: OnceLock::new() }
    }

    pub fn record(&self, name: Digest) -> anyhow::Result<Record> {
        let record = self.reader.record(name).or_else(|error| {
            let reindexed = self.reindexed.get_or_init(|| self.reindex().ok());
            reindexed.as_ref().and_then(|(reader, _)| reader.record(name).ok()).ok_or(error)
        });
        record.with_context(|| format!("{name} is damaged in {}", self.dir.display()))
    }

    /// Reads a record and all that it needs, but for what is known to be `sound`.
    pub fn check(&self, name: Digest, sound: &mut SoundCode) -> anyhow::Result<()> {
        if !sound.0.contains(&name.prefix()) {
            let record = self.record(name)?;
            record.header().needs.iter().try_for_each(|need| self.check(*need, sound))?;
            sound.insert(name);
        }
        Ok(())
    }

    /// Those of `names` that are `wanted`, each after those of its needs that are.
    pub fn records(
        &self,
        names: impl IntoIterator<Item = Digest>,
        mut wanted: impl FnMut(Digest) -> bool,
    ) -> impl Iterator<Item = anyhow::Result<Record>> {
        let mut seen = HashSet::new();
        let mut is_due = move |name: Digest| seen.insert(name) && wanted(name);
        super::flattened(names.into_iter().map(move |name| {
            if !is_due(name) {
                return Ok(Vec::new());
            }
            let record = self.record(name)?;
            let needs = record.header().needs.clone().into_iter().filter(|it| is_due(*it));
            needs.map(|need| self.record(need)).chain([Ok(record)]).collect()
        }))
    }

    fn reindex(&self) -> io::Result<(Reader, TempDir)> {
        let folder = tempfile::tempdir()?;
        symlink(fs::canonicalize(self.dir.join(PACKS))?, folder.path().join(PACKS))?;
        Packs::open(folder.path(), Options::new(self.engine))?;
        Ok((Reader::new(folder.path()), folder))
    }
}
