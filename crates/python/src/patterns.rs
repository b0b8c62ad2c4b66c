//! Reads files with the patterns of `.gitignore`.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use ignore::gitignore::{Gitignore, GitignoreBuilder};

pub fn lines_of(path: &Path) -> Result<Vec<String>> {
    if !path.is_file() {
        return Ok(Vec::new());
    }
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(String::from_utf8_lossy(&bytes)
        .trim_start_matches('\u{feff}')
        .lines()
        .map(String::from)
        .collect())
}

/// A pattern that is skipped would publish its files, so any fault is an error.
pub fn rules<S: AsRef<str>>(lines: impl IntoIterator<Item = S>) -> Result<Gitignore> {
    let mut builder = GitignoreBuilder::new("");
    for line in lines {
        builder.add_line(None, line.as_ref())?;
    }
    Ok(builder.build()?)
}

pub fn rules_in(path: &Path) -> Result<Gitignore> {
    rules(lines_of(path)?).with_context(|| path.display().to_string())
}
