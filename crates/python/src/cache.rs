//! The user's folder for what all builds share. Anything in it can be made again.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use torpor_model::Digest;

pub struct Cache {
    pub folder: PathBuf,
    /// For a user with no home that can be written to.
    _temporary: Option<tempfile::TempDir>,
}

impl Cache {
    pub fn open() -> Result<Cache> {
        let variable =
            |name| std::env::var_os(name).map(PathBuf::from).filter(|it| it.is_absolute());
        let caches = variable("XDG_CACHE_HOME").or_else(|| Some(variable("HOME")?.join(".cache")));
        // It holds native code, so only its owner may write there.
        let make = |it: &PathBuf| DirBuilder::new().recursive(true).mode(0o700).create(it).is_ok();
        if let Some(folder) = caches.map(|it| it.join("torpor/python")).filter(make) {
            return Ok(Cache { folder, _temporary: None });
        }
        let temporary = tempfile::tempdir().context("cannot make a folder for the build")?;
        Ok(Cache { folder: temporary.path().into(), _temporary: Some(temporary) })
    }

    /// Builds that run at once then wait for the first, and do not repeat its work.
    pub fn lock(&self, name: &str) -> Result<File> {
        let path = self.folder.join(name).with_extension("lock");
        let lock = || File::create(&path).and_then(|file| file.lock().map(|()| file));
        lock().with_context(|| format!("cannot lock {}", path.display()))
    }
}

/// What the file holds, if that was made from the same inputs and is whole. Otherwise it is made and replaced.
pub fn kept(
    path: &Path,
    inputs: Digest,
    make: impl FnOnce() -> Result<Vec<u8>>,
) -> Result<Vec<u8>> {
    let stamp = |content: &[u8]| Digest::of_parts(&[&inputs.0, content]).0;
    let mut stored = fs::read(path).unwrap_or_default();
    if let Some((content, found)) = stored.split_last_chunk()
        && stamp(content) == *found
    {
        stored.truncate(content.len());
        return Ok(stored);
    }
    let content = make()?;
    let store = || -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().context("it has no folder")?)?;
        file.write_all(&content)?;
        file.write_all(&stamp(&content))?;
        Ok(file.persist(path).map(drop)?)
    };
    let _only_slower = store();
    Ok(content)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_serves_only_its_own_inputs_and_only_while_it_is_whole() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("kept");
        let get = |inputs: &[u8], made: &[u8]| {
            kept(&path, Digest::of(inputs), || Ok(made.into())).unwrap()
        };
        assert_eq!([get(b"a", b"1"), get(b"a", b"2"), get(b"b", b"3")], [b"1", b"1", b"3"]);
        fs::write(&path, &fs::read(&path).unwrap()[1..]).unwrap();
        assert_eq!(get(b"b", b"4"), b"4");
    }
}
