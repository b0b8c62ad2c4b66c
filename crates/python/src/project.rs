//! Reads a project's own files, as [`Selection`] chooses them.

use std::fs::{self, Metadata};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::archive::{Budget, Node, Tree};
use crate::format::MOUNTS;
use crate::git;
use crate::install::REQUIREMENTS;
use crate::selection::{OWN_RULES, Selection};

const PROJECT: &str = MOUNTS[2];
const NAMES_SHOWN_MAX: usize = 20;
const UNREADABLE: &str = "it cannot be read from within the project";

pub struct Project {
    pub tree: Tree,
    files: usize,
    withheld: Vec<String>,
}

enum Found {
    Folder,
    File(Metadata),
    /// A line of `.torporignore` can bring it in.
    Private {
        is_folder: bool,
        reason: String,
    },
    Unfit {
        is_folder: bool,
        reason: &'static str,
    },
}

/// The files whose change needs a new build.
pub fn watched(folder: &Path, output: &Path) -> Vec<PathBuf> {
    let mut found = Vec::new();
    // The build will say what is wrong, and an edit of what was found so far may mend it.
    let _ = Selection::new(folder, output)
        .and_then(|mut it| walk(&mut it, Path::new(""), &mut Vec::new(), &mut found));
    let files =
        found.into_iter().filter(|(_, it)| matches!(it, Found::File(_))).map(|(path, _)| path);
    files
        .chain([OWN_RULES, REQUIREMENTS, ".gitignore"].map(String::from))
        .map(|it| folder.join(it))
        .chain(
            git::files_above(&folder.canonicalize().unwrap_or_default()).into_iter().map(|it| it.0),
        )
        .collect()
}

/// `trail` has the real paths of the folders around this one.
fn walk(
    selection: &mut Selection,
    folder: &Path,
    trail: &mut Vec<PathBuf>,
    all: &mut Vec<(String, Found)>,
) -> Result<()> {
    let whole = selection.root.join(folder);
    let names = fs::read_dir(&whole)
        .and_then(|it| it.map(|it| Ok(it?.file_name())).collect::<Result<Vec<_>, _>>());
    let mut names = names.with_context(|| format!("cannot read /{}", folder.display()))?;
    names.sort();
    trail.push(whole.canonicalize()?);
    for path in names.iter().map(|it| folder.join(it)) {
        if selection.is_absent(&path, selection.root.join(&path).is_dir()) {
            continue;
        }
        let text = path.to_str().with_context(|| {
            format!(
                "a name in /{} is not UTF-8: rename that file, or name its folder in {OWN_RULES}",
                folder.display()
            )
        })?;
        let found = judge(selection, &path, trail)?;
        let is_entered = matches!(found, Found::Folder);
        all.push((text.into(), found));
        if is_entered {
            walk(selection, &path, trail, all)?;
        }
    }
    trail.pop();
    Ok(())
}

fn judge(selection: &mut Selection, path: &Path, trail: &[PathBuf]) -> Result<Found> {
    let whole = selection.root.join(path);
    let real = whole.canonicalize().unwrap_or_default();
    let (Ok(target), Ok(metadata)) = (real.strip_prefix(&selection.root), whole.metadata()) else {
        // It may be a folder, and a look inside must be denied too.
        return Ok(Found::Unfit { is_folder: true, reason: UNREADABLE });
    };
    let is_folder = metadata.is_dir();
    Ok(if is_folder && trail.contains(&real) {
        Found::Unfit { is_folder, reason: "it is a link to a folder around it" }
    } else if !is_folder && !metadata.is_file() {
        Found::Unfit { is_folder, reason: "it is no plain file" }
    } else if let Some(reason) = selection.why_withheld(path, target, is_folder)? {
        Found::Private { is_folder, reason }
    } else if is_folder {
        Found::Folder
    } else {
        Found::File(metadata)
    })
}

impl Project {
    pub fn read(folder: &Path, output: &Path) -> Result<Project> {
        let (mut selection, mut all) = (Selection::new(folder, output)?, Vec::new());
        walk(&mut selection, Path::new(""), &mut Vec::new(), &mut all)?;
        let tree = Tree::from([(PROJECT.into(), Node::Folder)]);
        let (mut project, mut budget) =
            (Project { tree, files: 0, withheld: Vec::new() }, Budget::default());
        for (path, found) in all {
            let node = match found {
                Found::Folder => Node::Folder,
                Found::Private { is_folder, reason } => {
                    project.withhold(&path, is_folder, &reason, true)
                }
                Found::Unfit { is_folder, reason } => {
                    project.withhold(&path, is_folder, reason, false)
                }
                Found::File(metadata) => match selection.why_content_is_private(Path::new(&path)) {
                    Err(_) => project.withhold(&path, false, UNREADABLE, false),
                    Ok(Some(reason)) => project.withhold(&path, false, reason, true),
                    Ok(None) => {
                        budget.spend(metadata.len(), &format!("/{path}"))?;
                        project.files += 1;
                        let content = fs::read(selection.root.join(&path));
                        let content = content.with_context(|| format!("cannot read {path}"))?;
                        Node::File { content, modified: metadata.modified().ok() }
                    }
                },
            };
            project.tree.insert(format!("{PROJECT}/{path}"), node);
        }
        Ok(project)
    }

    fn withhold(
        &mut self,
        path: &str,
        is_folder: bool,
        reason: &str,
        can_be_included: bool,
    ) -> Node {
        self.withheld.push(format!("{path} ({reason})"));
        Node::withheld(path, is_folder, reason, can_be_included)
    }

    pub fn notes(&self) -> impl Iterator<Item = String> {
        let mut left_out = Vec::from_iter(self.withheld.iter().take(NAMES_SHOWN_MAX).cloned());
        if self.withheld.len() > NAMES_SHOWN_MAX {
            left_out.push(format!("and {} more", self.withheld.len() - NAMES_SHOWN_MAX));
        }
        let left_out = (!left_out.is_empty()).then(|| format!("Left out: {}", left_out.join(", ")));
        [format!("Files of the project in the component: {}", self.files)]
            .into_iter()
            .chain(left_out)
    }
}
