//! What git ignores in a project, by the files in it and by those above it, up to its repository's root.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use ignore::Match;
use ignore::gitignore::Gitignore;

use crate::patterns::{lines_of, rules, rules_in};

const RULES: &str = ".gitignore";
/// Only a pattern that takes every name takes this one.
const ANY_NAME: &str = "\u{1}";

pub struct Ignored {
    root: PathBuf,
    /// By folder of the project.
    inner: BTreeMap<PathBuf, Gitignore>,
    /// The nearest first, each with the project's path as it sees that.
    outer: Vec<(PathBuf, Gitignore)>,
}

/// The files of rules above a project, the nearest first, each with the folder that its patterns start from.
pub fn files_above(project: &Path) -> Vec<(PathBuf, &Path)> {
    let Some(top) = project.ancestors().find(|it| it.join(".git").exists()) else {
        return Vec::new();
    };
    let follow = |link: PathBuf, start: &str| {
        let text = fs::read_to_string(&link).ok()?;
        Some(link.parent()?.join(text.strip_prefix(start)?.trim()))
    };
    // A work tree or a submodule has a file that names the folder.
    let own = follow(top.join(".git"), "gitdir:").unwrap_or_else(|| top.join(".git"));
    let common = follow(own.join("commondir"), "").unwrap_or(own);
    let folders = project.ancestors().skip(1).take_while(|it| it.starts_with(top));
    folders.map(|it| (it.join(RULES), it)).chain([(common.join("info/exclude"), top)]).collect()
}

impl Ignored {
    /// `root` has no link in it.
    pub fn of(root: &Path) -> Result<Ignored> {
        let outer = |keeps: &dyn Fn(&Path, &String) -> bool| {
            let read = |(file, folder): (PathBuf, &Path)| {
                let project = root.strip_prefix(folder)?;
                let lines = lines_of(&file)?.into_iter().filter(|it| keeps(project, it));
                Ok((project.into(), rules(lines).with_context(|| file.display().to_string())?))
            };
            files_above(root).into_iter().map(read).collect::<Result<Vec<(PathBuf, _)>>>()
        };
        let mut all = outer(&|_, _| true)?;
        let is_outcast = |(project, rules): &(PathBuf, Gitignore)| {
            project.parent().is_some()
                && rules.matched_path_or_any_parents(project, true).is_ignore()
        };
        // The project is no part of the repository, so a pattern for all of its files says nothing of any.
        if all.iter().any(is_outcast) {
            all = outer(&|project, line| {
                !rules([line]).is_ok_and(|it| it.matched(project.join(ANY_NAME), false).is_ignore())
            })?;
        }
        Ok(Ignored { root: root.into(), inner: BTreeMap::new(), outer: all })
    }

    pub fn contains(&mut self, path: &Path, is_folder: bool) -> Result<bool> {
        for folder in path.ancestors().skip(1) {
            if !self.inner.contains_key(folder) {
                self.inner.insert(folder.into(), rules_in(&self.root.join(folder).join(RULES))?);
            }
            match self.inner[folder].matched(path.strip_prefix(folder)?, is_folder) {
                Match::None => {}
                found => return Ok(found.is_ignore()),
            }
        }
        let mut found =
            self.outer.iter().map(|(project, it)| it.matched(project.join(path), is_folder));
        Ok(found.find(|it| !it.is_none()).is_some_and(|it| it.is_ignore()))
    }
}
