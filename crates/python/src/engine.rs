//! The engine, with its library and its runtime imported. That is the same on every machine, so nodes store it once.

use std::io::Read;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use rayon::prelude::*;
use torpor_model::Digest;
use torpor_snapshot::Preparer;

use crate::archive::{self, Node, Tree};
use crate::cache::{Cache, kept};
use crate::format::{MOUNTS, TEMPORARY};

const ENGINE: &[u8] = include_bytes!("../engine.wasm.zst");
const LIBRARY: &[u8] = include_bytes!("../library.tar.zst");
const RUNTIME: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/runtime.rs"));
const MODULES: &str = "usr/lib/python3.14";
/// Each batch of sources gets a fresh interpreter. So its bytecode depends on no other, nor on the number of cores.
const BATCH_BYTES: usize = 256 << 10;

pub struct Engine {
    pub preparer: Preparer,
    /// A component, with the library as its first archive.
    pub started: Vec<u8>,
    /// It differs whenever the engine or the runtime does.
    pub digest: Digest,
}

/// Makes bytecode, which only the engine's own interpreter can.
pub struct Compiler<'a> {
    preparer: &'a Preparer,
    component: Vec<u8>,
}

fn unpacked(mut packed: &[u8]) -> Vec<u8> {
    let mut plain = Vec::new();
    let mut decoder = ruzstd::decoding::StreamingDecoder::new(&mut packed).expect("it is zstd");
    decoder.read_to_end(&mut plain).expect("it is whole");
    plain
}

impl Engine {
    pub fn load(cache: &Cache, progress: &(dyn Fn(&str) + Sync)) -> Result<Engine> {
        let runtime = RUNTIME.iter().flat_map(|(path, text)| [path.as_bytes(), text.as_bytes()]);
        let own = [env!("CARGO_PKG_VERSION").as_bytes(), ENGINE, LIBRARY];
        let digest = Digest::of_parts(&Vec::from_iter(own.into_iter().chain(runtime)));
        let _lock = cache.lock("engine")?;
        let started = kept(&cache.folder.join("started"), digest, || {
            progress("Setting up Python's engine, once for all projects");
            let raw = unpacked(ENGINE);
            start(&Preparer::cached(&raw, &cache.folder)?, raw)
        })?;
        Ok(Engine { preparer: Preparer::cached(&started, &cache.folder)?, started, digest })
    }

    pub fn compiler(&self) -> Compiler<'_> {
        // For a syntax error, the interpreter looks for the source under its path.
        let empty = archive::empty();
        let component = archive::with(self.started.clone(), MOUNTS.map(|_| &empty[..]));
        Compiler { preparer: &self.preparer, component }
    }
}

fn start(preparer: &Preparer, raw: Vec<u8>) -> Result<Vec<u8>> {
    let mut tree = Tree::new();
    for entry in tar::Archive::new(&unpacked(LIBRARY)[..]).entries()? {
        let (mut entry, mut content) = (entry?, Vec::new());
        entry.read_to_end(&mut content)?;
        let path = entry.path()?.to_string_lossy().trim_start_matches("./").to_owned();
        tree.insert(path, Node::file(content));
    }
    // To start, an interpreter needs only these, and can do without their bytecode.
    let encodings =
        tree.iter().filter(|(path, _)| path.starts_with(&format!("{MODULES}/encodings/")));
    let encodings = encodings.map(|(path, node)| (path.clone(), node.clone())).collect();
    let bare =
        archive::with(raw.clone(), [&archive::write(encodings, Tree::new(), UNIX_EPOCH)?[..]]);

    tree.extend(
        RUNTIME
            .iter()
            .map(|(path, text)| (format!("{MODULES}/{path}"), Node::file(text.as_bytes().into()))),
    );
    tree.extend(MOUNTS.map(|it| (it.into(), Node::Folder)));
    tree.insert(TEMPORARY.into(), Node::Folder);
    tree.insert("dev/urandom".into(), Node::Random);
    let bytecode = archive::bytecode(&tree, &Compiler { preparer, component: bare })?;
    for (_, node) in tree.iter_mut().filter(|(path, _)| path.ends_with(".py")) {
        node.strip();
    }
    let library = archive::write(tree, bytecode, UNIX_EPOCH)?;
    preparer.started(&archive::with(raw, [&library[..]]))
}

/// Runs Python's statements, which find `given` and leave `result`, on fresh instances of the component.
pub fn evaluate(
    preparer: &Preparer,
    component: &[u8],
    source: &str,
    inputs: Vec<Vec<u8>>,
) -> Result<Vec<Vec<u8>>> {
    let ask = preparer.asker(component)?;
    inputs
        .into_par_iter()
        .map(|it| ask("torpor_evaluate", &[source.as_bytes(), b"\0", &it].concat()))
        .collect()
}

impl Compiler<'_> {
    /// The contents of a `.pyc` for each path and source. It is empty where importing the source will give an error.
    pub fn compile(&self, sources: &[(&str, &[u8])]) -> Result<Vec<Vec<u8>>> {
        let mut batches = Vec::<Vec<u8>>::new();
        for (path, source) in sources {
            if batches.last().is_none_or(|it| it.len() >= BATCH_BYTES) {
                batches.push(Vec::new());
            }
            let batch = batches.last_mut().expect("there is one");
            for piece in [format!("/{path}").as_bytes(), source] {
                batch.extend((piece.len() as u32).to_le_bytes().iter().chain(piece));
            }
        }
        let results =
            evaluate(self.preparer, &self.component, include_str!("compile.py"), batches)?;
        let mut codes = Vec::new();
        for mut rest in results.iter().map(Vec::as_slice) {
            while let Some((length, more)) = rest.split_first_chunk() {
                let code;
                (code, rest) = more
                    .split_at_checked(u32::from_le_bytes(*length) as usize)
                    .context("it is cut")?;
                codes.push(code.to_vec());
            }
        }
        Ok(codes)
    }
}
