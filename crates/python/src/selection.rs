//! Decides which of a project's files go into its component.
//!
//! A file that may be private is *withheld*: a call sees its name, and the log says how to include it.
//! Only what `.torporignore` names, and what tools have made, is not there at all. Paths are relative to the project.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use anyhow::{Context, Result};
use ignore::Match;
use ignore::gitignore::{Gitignore, GitignoreBuilder};
use regex::bytes::RegexSet;

use crate::install::FOLDER;

pub const OWN_RULES: &str = ".torporignore";
const OF_GIT: &str = ".gitignore";
const OF_TOOLS: &str = ".git .hg .svn __pycache__ node_modules .DS_Store .*_cache/ .gitignore .torporignore \
    /.packages /.torpor /torpor.toml";
const PRIVATE: &str = "*.env *.key *.p12 *.pfx *.jks *.keystore id_rsa* id_ecdsa* id_ed25519* *.tfstate* *.tfvars \
    secrets secrets.* *.secrets client_secret*.json credentials credentials.* *.credentials \
    *.db *.sqlite *.sqlite3 *.*-journal *.*-wal *.log *.log.[0-9]* *~ *.bak /*.wasm !*.py";
const PRIVATE_CONTENTS: [(&str, &str); 3] = [
    ("it holds a private key", r"-----BEGIN [A-Z ]*PRIVATE KEY"),
    ("it holds a token of Torpor", r"(?-u)torpor_[\w-]*[0-9a-f]{64}"),
    (
        "it holds the password of a package's source",
        r"(?-u)(?:index-url[ =]|-i |git\+|@) *https?://[^/\s]+@",
    ),
];
const SEARCHED_BYTES: u64 = 64 << 10;

pub struct Selection {
    /// With no link in it.
    pub root: PathBuf,
    output: Option<PathBuf>,
    own: Gitignore,
    of_tools: Gitignore,
    private: Gitignore,
    /// By folder.
    of_git: BTreeMap<PathBuf, Gitignore>,
}

fn lines_of(path: &Path) -> Result<Vec<String>> {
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
fn rules<S: AsRef<str>>(lines: impl IntoIterator<Item = S>) -> Result<Gitignore> {
    let mut builder = GitignoreBuilder::new("");
    for line in lines {
        builder.add_line(None, line.as_ref())?;
    }
    Ok(builder.build()?)
}

fn rules_in(path: &Path) -> Result<Gitignore> {
    rules(lines_of(path)?).with_context(|| path.display().to_string())
}

/// Only the lines that name the packages' folder, as `tests/` is meant for the project.
pub fn rules_for_packages(project: &Path) -> Result<Gitignore> {
    let names_it =
        |line: &String| line.trim_start_matches(['!', '/']).starts_with(&format!("{FOLDER}/"));
    rules(lines_of(&project.join(OWN_RULES))?.into_iter().filter(names_it)).context(OWN_RULES)
}

impl Selection {
    pub fn new(project: &Path, output: &Path) -> Result<Selection> {
        let root =
            project.canonicalize().with_context(|| format!("cannot read {}", project.display()))?;
        let output =
            output.canonicalize().ok().and_then(|it| Some(it.strip_prefix(&root).ok()?.into()));
        Ok(Selection {
            own: rules_in(&root.join(OWN_RULES))?,
            of_tools: rules(OF_TOOLS.split_whitespace())?,
            private: rules(PRIVATE.split_whitespace())?,
            of_git: BTreeMap::new(),
            output,
            root,
        })
    }

    pub fn is_absent(&self, path: &Path, is_folder: bool) -> bool {
        match self.own.matched(path, is_folder) {
            Match::None => {
                let is_venv = is_folder && self.root.join(path).join("pyvenv.cfg").exists();
                is_venv
                    || self.output.as_deref() == Some(path)
                    || self.of_tools.matched(path, is_folder).is_ignore()
            }
            own => own.is_ignore(),
        }
    }

    /// A link counts both as what its name says and as `target`, which it leads to.
    pub fn why_withheld(
        &mut self,
        path: &Path,
        target: &Path,
        is_folder: bool,
    ) -> Result<Option<String>> {
        if self.own.matched(path, is_folder).is_whitelist() {
            return Ok(None);
        }
        if let Some(reason) = self.why_private(path, is_folder)? {
            return Ok(Some(reason.into()));
        }
        // The folders that it shares with its target, or with its own folder's, have been judged.
        let around = self.root.join(path.parent().unwrap_or(path)).canonicalize()?;
        for above in target.ancestors() {
            if path.starts_with(above) || around.starts_with(self.root.join(above)) {
                break;
            }
            let is_folder = is_folder || above != target;
            if self.is_absent(above, is_folder) || self.why_private(above, is_folder)?.is_some() {
                return Ok(Some(format!("it leads to {}", above.display())));
            }
        }
        Ok(None)
    }

    fn is_ignored_by_git(&mut self, path: &Path, is_folder: bool) -> Result<bool> {
        for folder in path.ancestors().skip(1) {
            if !self.of_git.contains_key(folder) {
                self.of_git.insert(folder.into(), rules_in(&self.root.join(folder).join(OF_GIT))?);
            }
            match self.of_git[folder].matched(path.strip_prefix(folder)?, is_folder) {
                Match::None => {}
                found => return Ok(found.is_ignore()),
            }
        }
        Ok(false)
    }

    fn why_private(&mut self, path: &Path, is_folder: bool) -> Result<Option<&'static str>> {
        let (name, whole) =
            (path.file_name().unwrap_or_default().to_string_lossy(), self.root.join(path));
        let holds = |name| is_folder && whole.join(name).exists();
        let lower_case = path.to_string_lossy().to_lowercase();
        Ok(if self.own.matched(path, is_folder).is_whitelist() {
            None
        } else if name.starts_with('.') && name != ".well-known" {
            Some("it is hidden")
        } else if self.is_ignored_by_git(path, is_folder)? {
            Some("git ignores it")
        } else if holds("operator.token") {
            Some("it is a cluster's folder")
        } else if self.private.matched(lower_case, is_folder).is_ignore() && !holds("__init__.py") {
            Some("it may be private")
        } else {
            None
        })
    }

    /// For a file that its name does not keep out.
    pub fn why_content_is_private(&self, path: &Path) -> Result<Option<&'static str>> {
        static PATTERNS: LazyLock<RegexSet> = LazyLock::new(|| {
            RegexSet::new(PRIVATE_CONTENTS.map(|it| it.1)).expect("they are valid")
        });
        if path.extension().is_some_and(|it| it == "py")
            || self.own.matched(path, false).is_whitelist()
        {
            return Ok(None);
        }
        let mut start = Vec::new();
        File::open(self.root.join(path))?.take(SEARCHED_BYTES).read_to_end(&mut start)?;
        Ok(PATTERNS.matches(&start).iter().next().map(|at| PRIVATE_CONTENTS[at].0))
    }
}
