//! Every guest behaves the same split as whole, on a base and on a mapping of its own.

use std::collections::BTreeMap;

use torpor_cell::parts::{self, Needs, Packer, Plan};
use torpor_cell::{Allowance, Compiler, Source, artifact};
use torpor_model::activation::{Activation, Ending};
use torpor_model::{Code, Digest, Size};
use torpor_packs::{Options, Packs};

use crate::fixture::*;

/// A host, and what a node does with uploads.
pub struct Splitting {
    pub node: Node,
    packs: Packs,
    packer: Packer,
    compiler: Compiler,
    compiles: u32,
}

impl Splitting {
    pub async fn start() -> Splitting {
        Splitting::on(Node::start(&[]).await)
    }

    pub fn on(node: Node) -> Splitting {
        let compiler = Compiler::start(compiler_config()).unwrap();
        let packs = Packs::open(node.code_dir(), Options::new(artifact::fingerprint())).unwrap();
        Splitting { node, packs, packer: Packer::default(), compiler, compiles: 0 }
    }

    pub fn runs_directly(&self, needs: Needs) -> bool {
        let code = self.packs.get(needs.engine).unwrap().run().unwrap();
        let kind = wasmtime::Engine::detect_precompiled(&code[artifact::HEADER_BYTES..]);
        kind == Some(wasmtime::Precompiled::Module)
    }

    /// None if it is to be compiled whole.
    pub async fn upload(&mut self, tenant: &str, upload: &[u8]) -> Option<Needs> {
        let (tenant, digest) = (tenant.parse().unwrap(), Digest::of(upload));
        loop {
            match self.packer.plan(&self.packs, &tenant, digest, upload).unwrap() {
                Plan::Whole => return None,
                Plan::Engine { name, skeleton } => {
                    self.compiles += 1;
                    match self
                        .compiler
                        .compile_source(Source::Skeleton(skeleton.clone()), Allowance::most())
                        .await
                    {
                        Ok(it) => self
                            .packs
                            .put(&[parts::engine_record(&skeleton, &it.artifact)])
                            .unwrap(),
                        Err(_) => self.packer.refuse(name),
                    }
                }
                Plan::Packed(packed) => {
                    self.packs.put(std::slice::from_ref(&packed.record)).unwrap();
                    assert!(
                        parts::original(digest, |name| self.packs.get(name)).unwrap() == upload
                    );
                    return Needs::of(packed.record.header());
                }
            }
        }
    }
}

/// With the last letter of each `mark` changed, which `/sleep` shows.
pub fn marked(component: &[u8], mark: &str, letter: u8) -> Vec<u8> {
    let mut marked = component.to_vec();
    let places = component.windows(mark.len()).enumerate().filter(|it| it.1 == mark.as_bytes());
    places.for_each(|(at, _)| marked[at + mark.len() - 1] = letter);
    assert!(marked != component);
    marked
}

/// `paths` come with the failure that each must give under a memory limit of 40 MiB.
/// Says whether the engine runs directly.
async fn compare(builds: [&[u8]; 2], mark: &str, paths: &[(&str, Option<Code>)]) -> bool {
    let mut split = Splitting::start().await;
    split.upload("first", &marked(builds[0], mark, b'0')).await;
    let uploads =
        [(0, b'a'), (1, b'b'), (1, b'c')].map(|(build, it)| marked(builds[build], mark, it));
    let mut needs = Vec::new();
    for (tenant, upload) in ["first", "b", "c"].into_iter().zip(&uploads) {
        needs.push(split.upload(tenant, upload).await.unwrap());
    }
    assert!(needs[0].engine == needs[1].engine && needs[0].base != needs[1].base);
    assert_eq!((needs[1], split.compiles), (needs[2], 1));

    let mut whole = Node::start(&[&uploads[2]]).await;
    let calls = uploads.each_ref().map(|upload| get(upload, "/"));
    let limited = |path: &str, memory| {
        let mut call = like(&calls[2], path);
        call.limits.memory = Size(memory);
        call
    };
    let too_small = ("/sleep/1", 1 << 16, Some(Code::MemoryExceeded));
    let cases = paths.iter().map(|(path, failure)| (*path, 40 << 20, *failure)).chain([too_small]);
    // The many calls of the first round earn a large image its own mapping.
    for _ in 0..2 {
        for (path, memory, failure) in cases.clone() {
            let expected = whole.call(limited(path, memory)).await;
            let code =
                if let Ending::Failed(problem) = &expected { Some(problem.code) } else { None };
            assert_eq!(code, failure, "{path}: {expected:?}");
            assert_eq!(split.node.call(limited(path, memory)).await, expected, "{path}");
        }
        for _ in 0..4 {
            keep_their_own_marks(&mut split.node, &calls, mark).await;
        }
    }
    split.runs_directly(needs[2])
}

/// Each service has many instances at once, in slots that the others have just left.
async fn keep_their_own_marks(node: &mut Node, calls: &[Activation; 3], mark: &str) {
    let started = calls.iter().zip('a'..='c').cycle().take(27);
    let started = started.map(|(call, letter)| (node.run(like(call, "/sleep/20")), letter));
    let mut letters: BTreeMap<_, _> = started.collect();
    while !letters.is_empty() {
        let finished = node.finished().await;
        let own = format!("{}{}", &mark[..mark.len() - 1], letters.remove(&finished.id).unwrap());
        let text = text(finished.ending);
        assert!(text.starts_with(&own), "{text}, not {own}");
    }
}

/// Saves hashing a large component again.
pub fn like(call: &Activation, path: &str) -> Activation {
    Activation { component: call.component, ..get(&[], path) }
}

const TRAPS: Option<Code> = Some(Code::GuestTrapped);
const HOGS: Option<Code> = Some(Code::MemoryExceeded);

#[tokio::test]
async fn rust_on_wasi_0_2() {
    let paths = [("/counter", None), ("/bytes/3000000", None), ("/trap", TRAPS), ("/hog", HOGS)];
    compare([PROBE; 2], "slept", &paths).await;
}

#[tokio::test]
async fn rust_on_wasi_0_3() {
    let paths = [("/bytes/3000000", None), ("/trap", TRAPS), ("/bytes/50000000", HOGS)];
    compare([PROBE_P3; 2], "slept", &paths).await;
}

#[tokio::test]
async fn collection_keeps_what_is_shared_until_its_last_user_goes() {
    let (mut split, mut needs) = (Splitting::start().await, Vec::new());
    let uploads = [b'a', b'b', b'c', b'd'].map(|letter| marked(PROBE, "slept", letter));
    for (tenant, upload) in ["a", "b", "c", "d"].into_iter().zip(&uploads) {
        needs.extend(split.upload(tenant, upload).await);
    }
    let (private, Needs { engine, base }) = (needs[0].base, needs[2]);
    let kept_for = |users: &[Vec<u8>]| {
        let mut marks = split.packs.begin_collection().unwrap();
        users.iter().for_each(|upload| marks.add(Digest::of(upload)));
        split.packs.collect(marks).unwrap();
        [engine, base, private].map(|name| split.packs.has(name))
    };
    assert_eq!(kept_for(&uploads[3..]), [true, true, false]);
    assert_eq!(text(split.node.call(get(&uploads[3], "/sleep/1")).await), "slepd");
    assert_eq!(kept_for(&[]), [false; 3]);
}

#[tokio::test]
async fn a_composed_component_stays_whole() {
    let composed = include_bytes!("../../../../guests/composed.wasm");
    let (mut split, uploads) =
        (Splitting::start().await, [b'a', b'b'].map(|it| marked(composed, "slept", it)));
    for upload in &uploads {
        assert_eq!((split.upload("t", upload).await, split.compiles), (None, 0));
    }
    let mut whole = Node::start(&[&uploads[0]]).await;
    assert_eq!(text(whole.call(get(&uploads[0], "/nonce")).await), "0123456789abcdef");
}

#[tokio::test]
async fn an_upload_that_imports_what_an_engine_does_is_refused() {
    let mut split = Splitting::start().await;
    for import in [r#""torpor-fill" (func (result u32))"#, r#""torpor-memory" (core module)"#] {
        let upload = |data| {
            let memory = format!(r#"(core module $m (memory 1) (data (i32.const 0) "{data}"))"#);
            component_with(&format!("(import {import}) {memory} (core instance (instantiate $m))"))
        };
        for data in ["a", "b", "c"] {
            assert_eq!(split.upload("t", &upload(data)).await, None);
        }
        let refusal = split.compiler.compile(upload("a").into()).await.unwrap_err();
        assert_eq!(refusal.code, Code::InvalidComponent, "{refusal}");
    }
    assert_eq!(split.compiles, 2, "each engine is tried once");
}

async fn compare_large(names: [&str; 2]) -> bool {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../guests/target/large");
    let builds = names.map(|name| std::fs::read(format!("{folder}/{name}.wasm")).unwrap());
    let paths = [("/counter", None), ("/grow/9", None), ("/grow/99", HOGS), ("/trap", TRAPS)];
    compare([&builds[0], &builds[1]], "mark:_", &paths).await
}

#[tokio::test]
#[ignore = "needs `guests/build.sh large`"]
async fn plain_javascript() {
    assert!(compare_large(["hono", "plain"]).await);
}

#[tokio::test]
#[ignore = "needs `guests/build.sh large`"]
async fn hono() {
    assert!(compare_large(["plain", "hono"]).await);
}

#[tokio::test]
#[ignore = "needs `guests/build.sh large`"]
async fn python_on_wasi_0_2() {
    assert!(compare_large(["python-p2", "python-p2-again"]).await);
}

#[tokio::test]
#[ignore = "needs `guests/build.sh large`"]
async fn python_on_wasi_0_3() {
    compare_large(["python-p3", "python-p3-again"]).await;
}

#[tokio::test]
#[ignore = "needs `guests/build.sh large`"]
async fn go() {
    compare_large(["go", "go"]).await;
}

#[tokio::test]
async fn an_engine_that_runs_directly_gives_each_service_its_own_image() {
    let mut split = Splitting::start().await;
    let uploads = [b'A', b'B', b'C', b'D'].map(|it| marked(crate::direct::TOUR, "accepted", it));
    for (tenant, upload) in ["a", "a", "c", "d"].into_iter().zip(&uploads) {
        split.upload(tenant, upload).await;
    }
    let engine = Needs::of(split.packs.get(Digest::of(&uploads[1])).unwrap().header()).unwrap();
    assert!(split.runs_directly(engine));
    for (upload, letter) in uploads.iter().zip('A'..).skip(1).cycle().take(9) {
        let answer = text(split.node.call(get(upload, "/with-trailers")).await);
        assert_eq!(answer, format!("accepte{letter}"));
        let mut small = get(upload, "/with-trailers");
        small.limits.memory = Size(1 << 16);
        assert_failed(split.node.call(small).await, Code::MemoryExceeded, "limit of 64KiB");
    }
}
