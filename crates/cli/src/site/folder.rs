//! Which files a route's folder publishes. None lies outside it, and none is hidden, whichever link leads to it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use torpor_files::{FILES_MAX, SITE_BYTES_MAX};
use torpor_model::Size;
use torpor_model::files::validate_path;
use walkdir::{DirEntry, WalkDir};

use super::hidden::Hidden;

/// Links between folders can multiply them without any loop.
const ENTRIES_MAX: usize = 3 * FILES_MAX;

#[derive(Debug, PartialEq)]
pub struct Folder {
    pub path: PathBuf,
    /// Names that are published although they would be hidden.
    pub publish_hidden: Vec<String>,
}

#[derive(Default)]
pub struct Published {
    /// By their paths in the site.
    pub files: BTreeMap<String, PathBuf>,
    pub left_out: Vec<PathBuf>,
}

impl Folder {
    /// It reads no file, so a folder that is too large fails at once.
    pub fn walk(&self) -> anyhow::Result<Published> {
        let shown = self.path.display();
        let root = self.path.canonicalize().with_context(|| format!("cannot read {shown}"))?;
        ensure!(root.is_dir(), "`files` must name a folder, and {shown} is none");
        let hidden = Hidden::of(&self.path, &self.publish_hidden)?;
        let (mut published, mut bytes, mut has_links) = (Published::default(), 0_u64, false);
        let mut walk = WalkDir::new(&self.path).follow_links(true).min_depth(1).into_iter();
        for _ in 0..ENTRIES_MAX {
            let Some(entry) = walk.next() else {
                ensure!(!published.files.is_empty(), "{shown} has no file to publish");
                return Ok(published);
            };
            let path = entry.as_ref().map_or_else(walkdir::Error::path, |it| Some(it.path()));
            let relative =
                path.and_then(|it| it.strip_prefix(&self.path).ok()).unwrap_or("".as_ref());
            let is_dir = entry.as_ref().is_ok_and(|it| it.file_type().is_dir());
            // Below a link to a folder, an entry has a second path, by which it may be hidden.
            let is_really_hidden = |entry: &DirEntry| {
                let real = entry.path().canonicalize().unwrap_or_default();
                real.strip_prefix(&root).is_ok_and(|it| hidden.contains(it, is_dir))
            };
            let linked = entry.as_ref().ok().filter(|it| has_links && !it.path_is_symlink());
            if hidden.contains(relative, is_dir) || linked.is_some_and(is_really_hidden) {
                published.left_out.push(relative.into());
                if is_dir {
                    walk.skip_current_dir();
                }
                continue;
            }
            let (name, entry) =
                (relative.to_str().map(String::from), entry.map_err(|it| anyhow!("{it}"))?);
            check(&entry, &root, &hidden).with_context(|| entry.path().display().to_string())?;
            has_links |= is_dir && entry.path_is_symlink();
            if entry.file_type().is_file() {
                let name = name
                    .with_context(|| format!("{:?} has a name that is not UTF-8", entry.path()))?;
                validate_path(&name).with_context(|| shown.to_string())?;
                bytes = bytes.saturating_add(entry.metadata()?.len());
                ensure!(bytes <= SITE_BYTES_MAX, "{shown} has over {}", Size(SITE_BYTES_MAX));
                ensure!(published.files.len() < FILES_MAX, "{shown} has over {FILES_MAX} files");
                published.files.insert(name, entry.into_path());
            }
        }
        bail!("{shown} has over {ENTRIES_MAX} files and folders")
    }
}

fn check(entry: &DirEntry, root: &Path, hidden: &Hidden) -> anyhow::Result<()> {
    let kind = entry.file_type();
    if entry.path_is_symlink() {
        let target = entry.path().canonicalize()?;
        let Ok(within) = target.strip_prefix(root) else {
            bail!("this link leads out of the folder, to {}: copy what it names", target.display());
        };
        let is_hidden = hidden.contains(within, kind.is_dir());
        ensure!(!is_hidden, "this link leads to {}, which is hidden", within.display());
    }
    ensure!(kind.is_file() || kind.is_dir(), "this is no plain file or folder");
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::ffi::OsStr;
    use std::fs;
    use std::os::unix::ffi::OsStrExt;
    use std::os::unix::fs::symlink;

    use super::*;

    fn walk(prepare: impl FnOnce(&Path)) -> Result<Vec<String>, String> {
        let outer = tempfile::tempdir().unwrap();
        let path = outer.path().join("dist");
        for file in [
            "../secret",
            "../private/a",
            "a/b",
            ".env",
            ".git/config",
            "a/.keep",
            ".well-known/x",
            "torpor.toml",
        ] {
            fs::create_dir_all(path.join(file).parent().unwrap()).unwrap();
            fs::write(path.join(file), "").unwrap();
        }
        prepare(&path);
        let published = Folder { path, publish_hidden: vec![".keep".into()] }.walk();
        published.map(|it| it.files.into_keys().collect()).map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn hidden_files_stay_out_and_links_within_the_folder_are_followed() {
        let links = [("a", "latest"), ("a/b", "c"), ("nowhere", ".#lock"), ("..", ".up")];
        let found =
            walk(|it| links.iter().for_each(|(to, name)| symlink(to, it.join(name)).unwrap()));
        assert_eq!(
            found.unwrap(),
            [".well-known/x", "a/.keep", "a/b", "c", "latest/.keep", "latest/b"]
        );
    }

    fn write(folder: &Path, files: &[&str], patterns: impl AsRef<[u8]>) {
        for file in files.iter().map(|it| folder.join(it)) {
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, "").unwrap();
        }
        fs::write(folder.join(".assetsignore"), patterns).unwrap();
    }

    #[test]
    fn a_servers_files_stay_out_at_the_top_whatever_the_patterns_say() {
        for worker in ["_worker.js", "_Worker.js/chunks/a.js"] {
            let files = [worker, "_worker.js.map", "_headers", "_redirects", "a/_worker.js"];
            let found = walk(|it| write(it, &files, "!*")).unwrap();
            assert_eq!(found, [".well-known/x", "a/.keep", "a/_worker.js", "a/b"]);
        }
    }

    #[test]
    fn patterns_hide_files_however_their_file_was_saved() {
        let files = ["x.MAP", "a/y.map", "kept.map", "top", "a/top", "server/kept.map", "#x"];
        let patterns = ["*.map ", "#x", "", "/top", ".*", "server/", "!kept.map", "b/"];
        for (start, end) in [("", "\n"), ("\u{feff}", "\r\n"), ("", "\r")] {
            let found = walk(|it| write(it, &files, start.to_owned() + &patterns.join(end)));
            assert_eq!(found.unwrap(), ["#x", "a/b", "a/top", "kept.map"], "{end:?}");
        }
    }

    #[test]
    fn no_link_publishes_what_a_pattern_hides() {
        let linking = |target| {
            walk(|it| {
                write(it, &["_worker.js/a"], "/a/b");
                symlink(target, it.join("link")).unwrap();
            })
        };
        assert_eq!(linking("a").unwrap(), [".well-known/x", "a/.keep", "link/.keep"]);
        for target in ["a/b", "_worker.js", "_worker.js/a"] {
            assert!(linking(target).unwrap_err().contains("which is hidden"), "{target}");
        }
    }

    #[test]
    fn patterns_that_cannot_be_read_publish_nothing() {
        let saved = |bytes: &[u8]| walk(|it| write(it, &[], bytes));
        for (result, fault) in [
            (saved(b"\xff\xfea\0"), "save it as UTF-8"),
            (saved(b"a\0\n\0"), "save it as UTF-8"),
            (saved(b"a\r\n[z-a]"), "line 2"),
            (saved(&vec![b'#'; 2 << 20]), "has over 1MiB"),
            (walk(|it| fs::create_dir(it.join(".assetsignore")).unwrap()), "no plain file"),
            (walk(|it| symlink("nowhere", it.join(".assetsignore")).unwrap()), "No such file"),
        ] {
            let error = result.unwrap_err();
            assert!(error.contains("dist/.assetsignore") && error.contains(fault), "{error}");
        }
    }

    #[test]
    fn whatever_cannot_be_published_is_named() {
        for (target, fault) in [
            ("../secret", "leads out of the folder"),
            ("a/../../private", "leads out of the folder"),
            ("..", "loop"),
            (".env", "which is hidden"),
            (".git", "which is hidden"),
            (".", "loop"),
            ("nowhere", "No such file"),
        ] {
            let error = walk(|it| symlink(target, it.join("link")).unwrap()).unwrap_err();
            assert!(error.contains("dist/link") && error.contains(fault), "{error}");
        }
        let huge = |it: &Path| fs::File::create(it.join("x")).unwrap().set_len(5 << 30).unwrap();
        let socket =
            |it: &Path| drop(std::os::unix::net::UnixListener::bind(it.join("x")).unwrap());
        let named =
            |name| move |it: &Path| fs::write(it.join(OsStr::from_bytes(name)), "").unwrap();
        for (result, fault) in [
            (walk(huge), "has over 4GiB"),
            (walk(socket), "no plain file"),
            (walk(named(b"caf\xe9")), "not UTF-8"),
            (walk(named(b"a\nb")), "control character"),
        ] {
            assert!(result.as_ref().is_err_and(|it| it.contains(fault)), "{result:?}");
        }
    }
}
