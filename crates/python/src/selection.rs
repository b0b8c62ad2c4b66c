//! Decides which of a project's files go into its component.
//!
//! A file that may be private is *withheld*: a call sees its name, and the log says how to include it.
//! Only what `.torporignore` names, and what tools have made, is not there at all. Paths are relative to the project.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use anyhow::{Context, Result};
use ignore::Match;
use ignore::gitignore::Gitignore;
use regex::bytes::RegexSet;

use crate::git::Ignored;
use crate::install::FOLDER;
use crate::patterns::{lines_of, rules, rules_in};

pub const OWN_RULES: &str = ".torporignore";
const OF_TOOLS: &str = ".git .hg .svn __pycache__ node_modules .DS_Store .*_cache/ .gitignore .torporignore \
    /.packages /.torpor /torpor.toml";
const PRIVATE: &str = "*.env *.key *.p12 *.pfx *.jks *.keystore id_rsa* id_ecdsa* id_ed25519* *.tfstate* *.tfvars \
    secrets secrets.* *.secrets client_secret*.json credentials credentials.* *.credentials \
    *.db *.sqlite *.sqlite3 *.*-journal *.*-wal *.log *.log.[0-9]* *~ *.bak /*.wasm !*.py";
const PRIVATE_CONTENTS: [(&str, &str); 4] = [
    ("it holds a private key", r"-----BEGIN [A-Z ]*PRIVATE KEY"),
    ("it holds a token of Torpor", r"(?-u)torpor_[\w-]*[0-9a-f]{64}"),
    (
        "it holds the password of a package's source",
        r#"(?im-u)(?:index[-_]url|find-links|-[if] |git\+|@|^url)[ ="'\[]*https?://[^/\s]+@"#,
    ),
    // A password that starts so is a placeholder.
    (
        "it holds a URL with a password",
        r#"(?-u)\w://[^/\s:,;"'`]*:(?:[^/\s"'`@${<%]|%[^(s])[^/\s"'`@]*@"#,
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
    of_git: Ignored,
}

/// Only the lines that name the packages' folder, as `tests/` is meant for the project.
pub fn rules_for_packages(project: &Path) -> Result<Gitignore> {
    let names_it =
        |line: &String| line.trim_start_matches(['!', '/']).starts_with(&format!("{FOLDER}/"));
    rules(lines_of(&project.join(OWN_RULES))?.into_iter().filter(names_it)).context(OWN_RULES)
}

/// Installing a local package leaves it there, with the package's private files.
pub fn is_copy_by_setuptools(folder: &Path) -> bool {
    let beside = || folder.with_file_name("").read_dir().into_iter().flatten().flatten();
    folder.ends_with("build/lib")
        && beside().any(|it| it.file_name().to_string_lossy().starts_with("bdist."))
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
            of_git: Ignored::of(&root)?,
            output,
            root,
        })
    }

    pub fn is_absent(&self, path: &Path, is_folder: bool) -> bool {
        match self.own.matched(path, is_folder) {
            Match::None => {
                let is_venv = is_folder && self.root.join(path).join("pyvenv.cfg").exists();
                is_venv
                    || is_copy_by_setuptools(&self.root.join(path))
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

    /// By the rules for the file, and for its folders below `top`.
    pub fn why_file_is_private(&mut self, top: &Path, path: &Path) -> Result<Option<&'static str>> {
        let whole = self.root.join(path);
        if whole.is_symlink() {
            let target = whole.canonicalize()?;
            let Ok(target) = target.strip_prefix(&self.root) else {
                return Ok(Some("it is a link out of the project"));
            };
            if self.why_withheld(path, target, false)?.is_some() {
                return Ok(Some("it is a link to what is left out"));
            }
        }
        for above in path.ancestors().take_while(|it| *it != top) {
            if let Some(reason) = self.why_private(above, above != path)? {
                return Ok(Some(reason));
            }
        }
        self.why_content_is_private(path)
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
        } else if self.of_git.contains(path, is_folder)? {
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

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// Those of `files` that the project at `repository/services/shop` keeps out.
    fn kept_out(around: &[(&str, &str)], files: &[(&'static str, &str)]) -> Vec<&'static str> {
        let top = tempfile::tempdir().unwrap();
        let project = top.path().join("repository/services/shop");
        let around = around.iter().map(|(path, text)| (top.path().join(path), text));
        for (path, text) in around.chain(files.iter().map(|(it, text)| (project.join(it), text))) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        let mut selection = Selection::new(&project, Path::new("app.wasm")).unwrap();
        let is_out = |it: &&str| {
            selection.why_file_is_private(Path::new(""), Path::new(it)).unwrap().is_some()
        };
        files.iter().map(|it| it.0).filter(is_out).collect()
    }

    #[test]
    fn what_git_ignores_stays_out_up_to_the_repositorys_root() {
        let files = ["a", "b", "c", "d", "e/f", "app.py"].map(|it| (it, ""));
        let mut around = vec![
            (".gitignore", "app.py"),
            ("repository/.git", "gitdir: ../main/worktrees/one\n"),
            ("main/worktrees/one/commondir", "../..\n"),
            ("main/info/exclude", "c"),
            ("repository/.gitignore", "\u{feff}a\r\nb\r\n/d\r\n/services/shop/e/"),
            ("repository/services/.gitignore", "!b"),
        ];
        assert_eq!(kept_out(&around, &files), ["a", "c", "e/f"]);
        around.push(("repository/services/.gitignore", "*"));
        assert_eq!(kept_out(&around, &files), ["a", "b", "c", "e/f"]);
    }

    #[test]
    fn a_password_in_any_url_keeps_its_file_out() {
        let private = [
            ("uv.toml", "index-url = \"https://ann:word@index.test/simple\""),
            ("Pipfile", "[[source]]\nurl = 'https://token@index.test/simple'"),
            ("Dockerfile", "ENV PIP_INDEX_URL=https://token@index.test"),
            ("wheels.txt", "https://ann:%40word@index.test/a.whl"),
            ("git.txt", "git+ssh://ann:word@index.test/a"),
            ("config.yaml", "cache: redis://:word@cache.test"),
        ];
        let public = [
            ("compose.yaml", "postgres://app:${WORD}@db postgres://app:%(word)s@db"),
            ("page.html", "http://a.test:80/@ann git+ssh://git@a.test/b"),
            ("rows.csv", "https://a.test,10:30,ann@a.test"),
            ("bundle.js", r#"url="a://"+user+":"+word+"@""#),
        ];
        assert_eq!(kept_out(&[], &[&private[..], &public].concat()), private.map(|it| it.0));
    }
}
