//! Packages that were installed from a folder. Their files are the user's own, so each copy is withheld if its original is.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::Deserialize;
use url::Url;
use walkdir::WalkDir;

use crate::install::FOLDER;
use crate::selection::{Selection, is_copy_by_setuptools};

/// The files of one package's source.
pub struct Originals {
    selection: Selection,
    /// Within the selection's root, as are the files.
    source: PathBuf,
    by_size: BTreeMap<u64, Vec<PathBuf>>,
    /// Setuptools puts these into each wheel, even once their originals are gone.
    leftovers: Vec<PathBuf>,
}

/// The folder that a distribution's `direct_url.json` names, if it names one.
pub fn source_of(direct_url: &[u8]) -> Option<PathBuf> {
    #[derive(Deserialize)]
    struct Source {
        url: String,
    }
    let Source { url } = serde_json::from_slice(direct_url).ok()?;
    Url::parse(&url).ok()?.to_file_path().ok()?.canonicalize().ok().filter(|it| it.is_dir())
}

/// A package's metadata quotes the URLs of its dependencies, and cannot be left out.
pub fn without_logins(metadata: &[u8]) -> Vec<u8> {
    let login = regex::bytes::Regex::new(r"(?-u)://[^/\s]+@").expect("it is valid");
    login.replace_all(metadata, b"://").into_owned()
}

impl Originals {
    pub fn of(source: &Path, project: &Path, output: &Path) -> Result<Originals> {
        let is_inside = source.starts_with(project.canonicalize()?);
        let selection = Selection::new(if is_inside { project } else { source }, output)?;
        let mut by_size = BTreeMap::<_, Vec<_>>::new();
        let is_source = |it: &walkdir::DirEntry| {
            ![FOLDER, ".git"].iter().any(|name| it.file_name() == *name)
                && !is_copy_by_setuptools(it.path())
        };
        // What cannot be read was not copied either.
        for entry in WalkDir::new(source).into_iter().filter_entry(is_source).flatten() {
            if let Some(metadata) = entry.path().metadata().ok().filter(|it| it.is_file()) {
                let path = entry.path().strip_prefix(&selection.root)?;
                by_size.entry(metadata.len()).or_default().push(path.into());
            }
        }
        let copies = Some(source.join("build/lib")).filter(|it| is_copy_by_setuptools(it));
        let leftovers =
            copies.into_iter().flat_map(WalkDir::new).flatten().map(|it| it.into_path()).collect();
        Ok(Originals {
            leftovers,
            source: source.strip_prefix(&selection.root)?.into(),
            selection,
            by_size,
        })
    }

    /// A backend may move or rename a file, so its bytes tell its original. It may also leave copies where git
    /// ignores them, so one original that may be packed is enough.
    pub fn why_withheld(&mut self, copy: &[u8]) -> Result<Option<&'static str>> {
        let mut reason = None;
        for path in self.by_size.get(&(copy.len() as u64)).into_iter().flatten() {
            if fs::read(self.selection.root.join(path)).is_ok_and(|it| it == copy) {
                let Some(found) = self.selection.why_file_is_private(&self.source, path)? else {
                    return Ok(None);
                };
                reason = reason.or(Some(found));
            }
        }
        let is_stale = || self.leftovers.iter().any(|it| fs::read(it).is_ok_and(|it| it == copy));
        Ok(reason.or_else(|| is_stale().then_some("it is left in build/lib from an earlier build")))
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn metadata_loses_its_logins() {
        let cleaned = super::without_logins(b"Requires-Dist: a @ git+https://ann:word@a.test/a@v1");
        assert_eq!(cleaned, b"Requires-Dist: a @ git+https://a.test/a@v1");
    }
}
