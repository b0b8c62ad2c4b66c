//! Packs the installed packages into two archives: a framework's, and that of all others.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail};
use ignore::gitignore::Gitignore;
use torpor_model::Digest;

use crate::archive::{self, Budget, Node, Tree};
use crate::cache::kept;
use crate::engine::{Engine, evaluate};
use crate::format::MOUNTS;
use crate::frameworks::{FRAMEWORKS, has_plugin};
use crate::install::{FOLDER, NATIVE, REQUIREMENTS, Resolution};
use crate::local::{self, Originals};
use crate::{Build, selection};

const FRAMEWORK: &str = MOUNTS[0];
const OTHERS: &str = MOUNTS[1];
/// `pip freeze` lists these, though only a server or SQLAlchemy's asyncio imports them.
const OF_SERVERS: [&str; 5] = ["gevent", "greenlet", "httptools", "uvloop", "watchfiles"];

pub struct Packages {
    framework: Vec<u8>,
    others: Vec<u8>,
    has_framework: bool,
}

/// One installed package.
struct Distribution {
    /// As its folder spells it.
    name: String,
    files: Vec<String>,
    has_plugin: bool,
    /// The folder that it was installed from.
    source: Option<PathBuf>,
}

fn normal(name: &str) -> String {
    name.to_lowercase().replace(['-', '.'], "_")
}

fn is_native(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or(path);
    name.contains(".so.") || [".so", ".dylib", ".pyd"].iter().any(|it| name.ends_with(it))
}

/// Native code is for another machine, and the rest would differ between installs of one version.
fn is_needless(path: &str) -> bool {
    let is_of_installer = [".dist-info/REQUESTED", ".dist-info/WHEEL", ".dist-info/uv_cache.json"];
    path.starts_with(['.'])
        || path.starts_with("bin/")
        || path.split('/').any(|it| it == "__pycache__")
        || is_native(path)
        || is_of_installer.iter().any(|it| path.ends_with(it))
}

fn recorded_path(line: &str) -> &str {
    line.rsplitn(3, ',').last().unwrap_or(line).trim_matches('"')
}

impl Packages {
    pub fn pack(build: &Build, engine: &Engine, resolution: &Resolution) -> Result<Packages> {
        let folder = build.folder.join(FOLDER);
        let rules = selection::rules_for_packages(build.folder)?;
        let files = read(&folder, &rules)?;
        let installed = distributions(&files);
        let withheld = withhold_private(build, &files, &installed, &rules)?;
        let (framework, others) = divide(files, withheld, &installed);
        let has_framework = framework.len() > 1;
        let digests = [&framework, &others].map(archive::digest);
        let pack = |name: &str, tree: Tree, digest: Digest| {
            kept(
                &folder.join(format!(".{name}")),
                Digest::of_parts(&[&engine.digest.0, &digest.0]),
                || {
                    if tree.len() > 1 {
                        (build.progress)(&format!("Compiling the {name}"));
                    }
                    archive::pack(tree, &engine.compiler(), UNIX_EPOCH)
                },
            )
        };
        let packages = Packages {
            has_framework,
            framework: pack(FRAMEWORK, framework, digests[0])?,
            others: pack(OTHERS, others, digests[1])?,
        };
        let inputs = Digest::of_parts(&[&engine.digest.0, &digests[0].0, &digests[1].0]);
        let errors =
            kept(&folder.join(".unusable"), inputs, || packages.import_errors(engine, &installed))?;
        report_unusable(build, &installed, resolution, &serde_json::from_slice(&errors)?)?;
        Ok(packages)
    }

    pub fn component(&self, engine: &Engine, project: &[u8]) -> Vec<u8> {
        let mut component =
            archive::with(engine.started.clone(), [&self.framework, &self.others, project]);
        if self.has_framework {
            torpor_split::add_family(
                &mut component,
                &Digest::of_parts(&[&engine.digest.0, &self.framework]).0,
            );
        }
        component
    }

    /// Many packages can do without their native code, and only an import tells.
    fn import_errors(&self, engine: &Engine, installed: &[Distribution]) -> Result<Vec<u8>> {
        let modules = Vec::from_iter(installed.iter().flat_map(Distribution::native_modules));
        if modules.is_empty() {
            return Ok("{}".into());
        }
        let source =
            "from torpor_runtime.entry import import_errors; result = import_errors(given)";
        let component = self.component(engine, &archive::empty());
        let mut results =
            evaluate(&engine.preparer, &component, source, vec![modules.join(" ").into()])?;
        results.pop().context("it has no result")
    }
}

impl Distribution {
    /// The top-level modules with native code that the engine lacks.
    fn native_modules(&self) -> BTreeSet<&str> {
        if NATIVE.lines().any(|it| it.split("==").next().map(normal).as_ref() == Some(&self.name)) {
            return BTreeSet::new();
        }
        let tops =
            self.files.iter().filter(|it| is_native(it)).filter_map(|it| it.split('/').next());
        let own = |top: &&str| !top.ends_with(".libs") && !top.contains("__mypyc");
        tops.filter(own).filter_map(|it| it.split('.').next()).filter(|it| !it.is_empty()).collect()
    }
}

/// One that another package brings along may never be imported, as those of a server are not.
fn report_unusable(
    build: &Build,
    installed: &[Distribution],
    resolution: &Resolution,
    errors: &BTreeMap<String, String>,
) -> Result<()> {
    let mut wanted = Vec::new();
    for package in installed {
        let Some(error) = package.native_modules().into_iter().find_map(|it| errors.get(it)) else {
            continue;
        };
        let text = format!("{} has native code that the engine lacks ({error})", package.name);
        let is_own = resolution.own().any(|it| normal(it) == package.name);
        match is_own && !OF_SERVERS.contains(&&*package.name) {
            true => wanted.push(text),
            false => (build.progress)(&format!("warning: {text}, so the app cannot import it")),
        }
    }
    if !wanted.is_empty() {
        bail!(
            "{}. Take it out of {REQUIREMENTS}, or use a package in pure Python",
            wanted.join(", and ")
        );
    }
    Ok(())
}

/// By their paths within the folder.
fn read(folder: &Path, rules: &Gitignore) -> Result<BTreeMap<String, Vec<u8>>> {
    let (mut files, mut budget) = (BTreeMap::new(), Budget::default());
    let within =
        |path: &Path| path.strip_prefix(folder).unwrap_or(path).to_string_lossy().into_owned();
    let is_kept = |it: &walkdir::DirEntry| {
        let path = within(it.path());
        !is_needless(&path)
            && !rules.matched(format!("{FOLDER}/{path}"), it.file_type().is_dir()).is_ignore()
    };
    for entry in walkdir::WalkDir::new(folder).min_depth(1).into_iter().filter_entry(is_kept) {
        let entry = match entry {
            Err(_) if !folder.exists() => break,
            entry => entry?,
        };
        if entry.file_type().is_file() {
            let path = within(entry.path());
            budget.spend(entry.metadata()?.len(), &format!("/{FOLDER}/{path}"))?;
            let content =
                fs::read(entry.path()).with_context(|| format!("cannot read {FOLDER}/{path}"))?;
            files.insert(path, content);
        }
    }
    Ok(files)
}

fn distributions(files: &BTreeMap<String, Vec<u8>>) -> Vec<Distribution> {
    let folders = files.keys().filter_map(|it| it.strip_suffix("/RECORD"));
    let describe = |folder: &str| {
        let text = |name| {
            String::from_utf8_lossy(files.get(&format!("{folder}/{name}")).map_or(&[], |it| it))
        };
        Distribution {
            name: normal(folder.split('-').next().unwrap_or(folder)),
            files: text("RECORD").lines().map(|it| recorded_path(it).to_owned()).collect(),
            has_plugin: has_plugin(&text("entry_points.txt")),
            source: local::source_of(text("direct_url.json").as_bytes()),
        }
    };
    folders.filter(|it| it.ends_with(".dist-info") && !it.contains('/')).map(describe).collect()
}

/// What stands for each private file that a local package has brought along.
fn withhold_private(
    build: &Build,
    files: &BTreeMap<String, Vec<u8>>,
    installed: &[Distribution],
    rules: &Gitignore,
) -> Result<Tree> {
    let mut withheld = Tree::new();
    for (source, package) in installed.iter().filter_map(|it| Some((it.source.as_ref()?, it))) {
        let mut originals = Originals::of(source, build.folder, build.output)?;
        for (path, content) in package.files.iter().filter_map(|it| files.get_key_value(it)) {
            let shown = format!("{FOLDER}/{path}");
            if path.contains(".dist-info/") {
                let cleaned = local::without_logins(content);
                withheld.extend((cleaned != *content).then(|| (path.clone(), Node::file(cleaned))));
            } else if !content.is_empty()
                && !rules.matched(&shown, false).is_whitelist()
                && let Some(reason) = originals.why_withheld(content)?
            {
                (build.progress)(&format!("Left out: {shown} ({reason})"));
                withheld.insert(path.clone(), Node::withheld(&shown, false, reason, true));
            }
        }
    }
    Ok(withheld)
}

/// The framework's tree, and that of the others.
fn divide(
    files: BTreeMap<String, Vec<u8>>,
    mut withheld: Tree,
    installed: &[Distribution],
) -> (Tree, Tree) {
    let [mut framework, mut others] =
        [FRAMEWORK, OTHERS].map(|it| Tree::from([(it.into(), Node::Folder)]));
    let mut shared = BTreeSet::new();
    if let Some(found) =
        FRAMEWORKS.iter().find(|it| installed.iter().any(|one| one.name == it.packages[0]))
    {
        let (own, rest): (Vec<_>, Vec<_>) =
            installed.iter().partition(|it| found.packages.contains(&&*it.name));
        shared.extend(own.iter().flat_map(|it| &it.files));
        // A package that adds to a folder of the framework's must lie in that folder.
        let is_extension = |path: &String| {
            path.split_once('/')
                .is_some_and(|(top, _)| shared.contains(&format!("{top}/__init__.py")))
        };
        if rest.iter().any(|it| it.has_plugin || it.files.iter().any(is_extension)) {
            shared.clear();
        } else {
            framework.insert(format!("{FRAMEWORK}/.modules"), Node::file(found.modules.into()));
        }
    }
    for (path, mut content) in files {
        if path.ends_with(".dist-info/RECORD") {
            let text = String::from_utf8_lossy(&content).into_owned();
            let lines = text.split_inclusive('\n').filter(|it| !is_needless(recorded_path(it)));
            content = lines.collect::<String>().into();
        }
        let node = withheld.remove(&path).unwrap_or_else(|| Node::file(content));
        match shared.contains(&path) {
            true => framework.insert(format!("{FRAMEWORK}/{path}"), node),
            false => others.insert(format!("{OTHERS}/{path}"), node),
        };
    }
    (framework, others)
}
