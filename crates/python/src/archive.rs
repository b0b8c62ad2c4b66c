//! Writes an archive, as [`crate::format`] lays it out.

use std::collections::BTreeMap;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use rayon::prelude::*;
use torpor_model::{Digest, Size};

use crate::engine::Compiler;
use crate::format::{self, FILE, FOLDER, HEADER_BYTES, Kind, PART_BYTES, SLOT_BYTES, Slot};
use crate::selection::OWN_RULES;

/// What the engine leaves of a component's 128 MiB.
const BYTES_MAX: usize = 96 << 20;
/// Before they are compressed. A build holds them in memory.
const PLAIN_BYTES_MAX: u64 = 512 << 20;
const LEVEL: u8 = 6;

/// By path, with no slash at either end. The folders above each need no entry.
pub type Tree = BTreeMap<String, Node>;

#[derive(Clone, Debug, PartialEq)]
pub enum Node {
    /// With no time, it has that of the build.
    File {
        content: Vec<u8>,
        modified: Option<SystemTime>,
    },
    Stripped {
        bytes: usize,
    },
    Withheld {
        is_folder: bool,
        why: String,
    },
    Folder,
    Random,
}

/// Counts the bytes that are read for one archive.
#[derive(Default)]
pub struct Budget(u64);

impl Budget {
    pub fn spend(&mut self, bytes: u64, shown: &str) -> Result<()> {
        self.0 = self.0.saturating_add(bytes);
        let most = Size(PLAIN_BYTES_MAX);
        ensure!(
            self.0 <= PLAIN_BYTES_MAX,
            "with {shown}, the files take over {most}: {}",
            advice()
        );
        Ok(())
    }
}

fn advice() -> String {
    format!("name those that no call needs in {OWN_RULES}")
}

impl Node {
    pub fn file(content: Vec<u8>) -> Node {
        Node::File { content, modified: None }
    }

    /// `path` is within the project.
    pub fn withheld(path: &str, is_folder: bool, reason: &str, can_be_included: bool) -> Node {
        let remedy = match can_be_included {
            true => format!("To include it, add the line `!/{path}` to {OWN_RULES}"),
            false => "Copy what it stands for".into(),
        };
        let why =
            format!("the build left {path} out, as {reason}. {remedy}, or `/{path}` to do without");
        Node::Withheld { is_folder, why }
    }

    pub fn strip(&mut self) {
        *self = Node::Stripped { bytes: self.content().len() };
    }

    pub fn content(&self) -> &[u8] {
        match self {
            Node::File { content, .. } => content,
            Node::Withheld { why, .. } => why.as_bytes(),
            Node::Stripped { .. } | Node::Folder | Node::Random => &[],
        }
    }

    fn kind(&self) -> Kind {
        match self {
            Node::File { .. } => Kind::File,
            Node::Stripped { .. } => Kind::Stripped,
            Node::Withheld { is_folder: false, .. } => Kind::WithheldFile,
            Node::Withheld { is_folder: true, .. } => Kind::WithheldFolder,
            Node::Folder => Kind::Folder,
            Node::Random => Kind::Random,
        }
    }
}

/// Of its paths and contents.
pub fn digest(tree: &Tree) -> Digest {
    let each = tree
        .par_iter()
        .map(|(path, node)| Digest::of_parts(&[path.as_bytes(), b"\0", node.content()]).0);
    Digest::of(each.collect::<Vec<_>>().as_flattened())
}

/// With the bytecode of its sources.
pub fn pack(tree: Tree, compiler: &Compiler, now: SystemTime) -> Result<Vec<u8>> {
    let bytecode = bytecode(&tree, compiler)?;
    write(tree, bytecode, now)
}

/// At the paths where the interpreter looks for it.
pub fn bytecode(tree: &Tree, compiler: &Compiler) -> Result<Tree> {
    let sources =
        tree.iter().filter(|(path, node)| path.ends_with(".py") && node.kind() == Kind::File);
    let sources = Vec::from_iter(sources.map(|(path, node)| (path.as_str(), node.content())));
    let compiled =
        sources.iter().zip(compiler.compile(&sources)?).filter(|(_, code)| !code.is_empty());
    let cached = |path: &str| {
        let (folder, name) = parts(path);
        format!("{folder}/__pycache__/{}.cpython-314.pyc", &name[..name.len() - ".py".len()])
    };
    Ok(compiled.map(|((path, _), code)| (cached(path), Node::file(code))).collect())
}

fn parts(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

/// No folder lists the `unlisted` paths.
pub fn write(mut tree: Tree, unlisted: Tree, now: SystemTime) -> Result<Vec<u8>> {
    let above =
        tree.keys().flat_map(|path| path.match_indices('/').map(|(end, _)| path[..end].to_owned()));
    for folder in Vec::from_iter(above.chain([String::new()])) {
        tree.entry(folder).or_insert(Node::Folder);
    }
    let mut listings = BTreeMap::<&str, Vec<u8>>::new();
    for (path, node) in tree.iter().filter(|(path, _)| !path.is_empty()) {
        let ((folder, name), kind) =
            (parts(path), if node.kind().is_folder() { FOLDER } else { FILE });
        listings.entry(folder).or_default().extend([&[kind], name.as_bytes(), &[0]].concat());
    }
    let all = tree.par_iter().chain(&unlisted).map(|(path, node)| {
        let content = listings.get(path.as_str()).map_or(node.content(), Vec::as_slice);
        (path, slot_of(path, node, content.len()), deflated(content))
    });
    let all: Vec<_> = all.collect();
    let homes = (all.len() * 3 / 2 + 1) as u32;
    let mut table: Vec<Option<(usize, Slot)>> = vec![None; homes as usize];
    let mut contents = Vec::<u8>::new();
    for (path, slot, packed) in &all {
        let mut at = format::home(slot.hash, homes);
        while let Some(Some((_, other))) = table.get(at) {
            ensure!(other.hash != slot.hash, "another path has the hash of {path}: rename it");
            at += 1;
        }
        table.resize(table.len().max(at + 2), None);
        table[at] = Some((contents.len(), *slot));
        contents.extend(packed);
        let most = Size(BYTES_MAX as u64);
        ensure!(
            contents.len() <= BYTES_MAX,
            "with /{path}, the files take over {most}: {}",
            advice()
        );
    }
    let mut archive = [&homes.to_le_bytes()[..], &nanoseconds(now).to_le_bytes()].concat();
    let first = HEADER_BYTES + table.len() * SLOT_BYTES;
    for slot in table {
        let placed = slot.map(|(offset, slot)| Slot { place: (first + offset) as u32, ..slot });
        archive.extend(placed.map_or(vec![0; SLOT_BYTES], |it| it.encode()));
    }
    archive.extend(contents);
    Ok(archive)
}

/// It has only the top folders.
pub fn empty() -> Vec<u8> {
    let tree = Tree::from(format::MOUNTS.map(|it| (it.into(), Node::Folder)));
    write(tree, Tree::new(), UNIX_EPOCH).expect("it is small")
}

fn nanoseconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64
}

fn slot_of(path: &str, node: &Node, content_bytes: usize) -> Slot {
    let (bytes, modified) = match node {
        Node::File { modified, .. } => (content_bytes, *modified),
        Node::Stripped { bytes } => (*bytes, None),
        _ => (content_bytes, None),
    };
    let (hash, modified_ns) = (format::hash(path.as_bytes()), modified.map_or(0, nanoseconds));
    Slot { hash, kind: node.kind(), bytes: bytes as u32, place: 0, modified_ns }
}

fn deflated(content: &[u8]) -> Vec<u8> {
    let deflate = |part| miniz_oxide::deflate::compress_to_vec(part, LEVEL);
    let (mut ends, mut parts) = (Vec::new(), Vec::new());
    for part in content.par_chunks(PART_BYTES).map(deflate).collect::<Vec<_>>() {
        parts.extend(part);
        ends.extend((parts.len() as u32).to_le_bytes());
    }
    [ends, parts].concat()
}

/// The component, with further archives.
pub fn with<'a>(mut component: Vec<u8>, archives: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
    archives.into_iter().for_each(|it| torpor_split::add_archive(&mut component, it));
    component
}
