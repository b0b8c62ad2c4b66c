//! Which paths in a route's folder are not published.

use std::io::{ErrorKind, Read};
use std::path::Path;

use anyhow::{Context, ensure};
use ignore::gitignore::{Gitignore, GitignoreBuilder};
use torpor_model::Size;
use torpor_model::files::is_of_server;

use crate::input::MANIFEST_NAME;

const WELL_KNOWN: &str = ".well-known";
const IGNORE_FILE: &str = ".assetsignore";
const IGNORE_FILE_BYTES_MAX: u64 = 1 << 20;

pub(super) struct Hidden<'a> {
    /// These names are not hidden by default. The folder's patterns still apply to them.
    exceptions: &'a [String],
    patterns: Gitignore,
}

impl<'a> Hidden<'a> {
    pub fn of(folder: &Path, exceptions: &'a [String]) -> anyhow::Result<Hidden<'a>> {
        let path = folder.join(IGNORE_FILE);
        let patterns = match path.symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => Gitignore::empty(),
            _ => read_patterns(&path).with_context(|| format!("cannot read {}", path.display()))?,
        };
        Ok(Hidden { exceptions, patterns })
    }

    /// `path` is relative to the folder. As in Git, no pattern brings back what lies in a hidden folder.
    pub fn contains(&self, path: &Path, is_dir: bool) -> bool {
        let is_private = path.iter().enumerate().any(|(depth, name)| {
            let is_dotted = name.as_encoded_bytes().starts_with(b".") && name != WELL_KNOWN;
            depth == 0 && name.to_str().is_some_and(is_of_server)
                || (is_dotted || name == MANIFEST_NAME)
                    && !self.exceptions.iter().any(|it| name == &**it)
        });
        let mut upwards = path.ancestors().filter(|it| !it.as_os_str().is_empty());
        is_private || upwards.any(|it| self.patterns.matched(it, is_dir || it != path).is_ignore())
    }
}

/// A pattern that is skipped would publish its files, so any fault is an error.
fn read_patterns(path: &Path) -> anyhow::Result<Gitignore> {
    ensure!(path.metadata()?.is_file(), "this is no plain file");
    let mut bytes = Vec::new();
    std::fs::File::open(path)?.take(IGNORE_FILE_BYTES_MAX + 1).read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() as u64 <= IGNORE_FILE_BYTES_MAX,
        "it has over {}",
        Size(IGNORE_FILE_BYTES_MAX)
    );
    let text = str::from_utf8(&bytes).ok().filter(|it| !it.contains('\0'));
    let mut patterns = GitignoreBuilder::new(".");
    patterns.case_insensitive(true)?;
    for (number, line) in (1..).zip(text.context("save it as UTF-8")?.lines()) {
        // Files that were joined can have a byte order mark at the start of any line.
        for pattern in line.split('\r').map(|it| it.trim_start_matches('\u{feff}')) {
            patterns.add_line(None, pattern).with_context(|| format!("line {number}"))?;
        }
    }
    Ok(patterns.build()?)
}
