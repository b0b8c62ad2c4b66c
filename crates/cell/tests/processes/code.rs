//! Loading native code: damage is never run, and the cache keeps its bounds.

use std::path::PathBuf;
use std::time::Duration;

use torpor_cell::{Compiler, HostsConfig};
use torpor_model::activation::Ending;
use torpor_model::{Code, Digest};
use torpor_packs::{Reader, Wait};

use crate::fixture::*;

#[tokio::test]
async fn missing_or_damaged_code_is_unusable_until_it_is_repaired() {
    let mut node = Node::start(&[]).await;
    assert_eq!(node.call(get(PROBE, "/counter")).await, Ending::CodeUnusable);

    let good = compiled(PROBE).await.artifact;
    let mut flipped = good.to_vec();
    flipped[good.len() / 2] ^= 1;
    let another = compiled(HELLO).await.artifact;
    for bad in [&flipped[..], &good[..good.len() - 1], &[], &another] {
        store(node.code_dir(), PROBE, bad);
        assert_eq!(node.call(get(PROBE, "/counter")).await, Ending::CodeUnusable);
    }
    store(node.code_dir(), PROBE, &good);
    assert_eq!(text(node.call(get(PROBE, "/counter")).await), "1");
}

#[tokio::test]
async fn damage_after_loading_does_not_reach_the_loaded_code() {
    let mut node = Node::start(&[PROBE]).await;
    assert!(node.finish(get(PROBE, "/counter")).await.wake.is_some());
    store(node.code_dir(), PROBE, &vec![0xcc; compiled(PROBE).await.artifact.len()]);
    let finished = node.finish(get(PROBE, "/bytes/3")).await;
    assert_eq!(finished.wake, None);
    assert_eq!(text(finished.ending), "xxx");
}

#[tokio::test]
async fn large_code_is_verified_to_its_end_and_loaded_once_for_calls_that_wake_it_together() {
    let data = "x".repeat(2 << 20);
    let large = component_with(&format!(
        r#"(core module $m (memory 33) (data (i32.const 0) "{data}")) (core instance (instantiate $m))"#
    ));
    let mut node = Node::start(&[]).await;
    let good = compiled(&large).await.artifact;
    store(node.code_dir(), &large, &[&good[..good.len() - 1], &[!good[good.len() - 1]]].concat());
    assert_eq!(node.call(get(&large, "/")).await, Ending::CodeUnusable);

    store(node.code_dir(), &large, &good);
    let before = bytes_written(node.pid);
    (0..20).for_each(|_| _ = node.run(get(&large, "/")));
    for _ in 0..20 {
        assert_failed(node.finished().await.ending, Code::GuestTrapped, "type mismatch");
    }
    assert_eq!((bytes_written(node.pid) - before) / data.len(), 1);
}

#[tokio::test]
async fn code_that_nobody_calls_leaves_no_descriptor_or_mapping_and_wakes_again() {
    let data = "x".repeat(1 << 20);
    let mapped = component_with(&format!(
        r#"(core module $m (memory 17) (data (i32.const 0) "{data}")) (core instance (instantiate $m))"#
    ));
    let quick = |config: &mut HostsConfig| config.cache_round = Duration::from_millis(20);
    let mut node = Node::start_with(&[PROBE, &mapped], quick).await;
    for round in 1..=2 {
        assert!(node.finish(get(&mapped, "/")).await.wake.is_some());
        assert!(bytes_written(node.pid) >= round * data.len());
        // It outlasts its place in the cache.
        let slow = node.finish(get(PROBE, "/sleep/300")).await;
        assert!(slow.wake.is_some());
        text(slow.ending);
        eventually(|| (!holds_code(node.pid)).then_some(())).await;
    }
}

#[tokio::test]
async fn the_copies_of_mapped_images_count_against_the_cache() {
    const IMAGE_BYTES: u64 = 1 << 20;
    const CACHE_BYTES: u64 = 7 * IMAGE_BYTES;
    let mut node = Node::start_with(&[], |config| config.cache_bytes_max = CACHE_BYTES).await;
    let compiler = Compiler::start(compiler_config()).unwrap();
    let mut held = Vec::new();
    for index in 0..6 {
        let data = index.to_string().repeat(IMAGE_BYTES as usize);
        let component = component_with(&format!(
            r#"(core module $m (memory 17) (data (i32.const 0) "{data}")) (core instance (instantiate $m))"#
        ));
        let artifact = compiler.compile(component.clone().into()).await.unwrap().artifact;
        store(node.code_dir(), &component, &artifact);
        assert!(node.finish(get(&component, "/")).await.wake.is_some());
        held.push(images(node.pid).len());
    }
    // Each is there twice: in its native code, and in the file that instances map.
    assert!(images(node.pid).iter().all(|bytes| *bytes == IMAGE_BYTES));
    assert_eq!(held, [1, 2, 3, 3, 3, 3]);
}

/// The size of each memory image that it has open.
fn images(pid: u32) -> Vec<u64> {
    let files = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap();
    let size = |file: PathBuf| {
        let is_image = file.read_link().ok()?.to_string_lossy().contains("wasm-memory-image");
        Some(file.metadata().ok().filter(|_| is_image)?.len())
    };
    files.filter_map(|file| size(file.ok()?.path())).collect()
}

/// Whether it has a memory image, or instructions that come from no file.
fn holds_code(pid: u32) -> bool {
    let maps = std::fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
    let is_code = |line: &str| line.contains(" r-xp ") && line.split_whitespace().count() == 5;
    !images(pid).is_empty()
        || maps.lines().any(|line| is_code(line) || line.contains("wasm-memory-image"))
}

/// A host writes a private copy of a large image as it loads it.
fn bytes_written(pid: u32) -> usize {
    let counts = std::fs::read_to_string(format!("/proc/{pid}/io")).unwrap();
    counts.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
}

#[tokio::test]
async fn code_that_the_kernel_has_not_cached_is_read_from_the_disk() {
    let mut node = Node::start(&[PROBE]).await;
    let file = Reader::new(node.code_dir()).find(Digest::of(PROBE), Wait::Yes).unwrap().file;
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    assert_eq!(text(node.call(get(PROBE, "/bytes/3")).await), "xxx");
}

#[tokio::test]
async fn a_storm_leaves_hot_and_running_code_alone_and_the_cache_keeps_its_bound() {
    let compiler = Compiler::start(compiler_config()).unwrap();
    let bytes = compiled(PROBE).await.artifact.len() as u64;
    let mut node =
        Node::start_with(&[PROBE, HELLO], |config| config.cache_bytes_max = bytes * 5 / 2).await;
    let mut storm = Vec::new();
    for index in 0..12 {
        let data = format!("{index:08}").repeat(bytes as usize / 16);
        let component = component_with(&format!(
            r#"(core module $m (memory 9) (data (i32.const 0) "{data}")) (core instance (instantiate $m))"#
        ));
        store(
            node.code_dir(),
            &component,
            &compiler.compile(component.clone().into()).await.unwrap().artifact,
        );
        storm.push(component);
    }
    let running = node.run(get(PROBE, "/spin"));
    for _ in 0..3 {
        text(node.call(get(HELLO, "/")).await);
    }
    for component in storm.iter().chain(&storm[..1]) {
        assert!(node.finish(get(component, "/")).await.wake.is_some());
    }
    assert_eq!(node.finish(get(HELLO, "/")).await.wake, None);
    assert!(node.finish(get(PROBE, "/counter")).await.wake.is_some());
    node.hosts.cancel(HOST, running);
    assert_eq!(node.finished().await.ending, Ending::Cancelled);
}

#[tokio::test]
async fn function_types_count_against_the_cache() {
    let components = [0..4000, 4000..8000].map(with_function_types);
    let bytes = compiled(&components[0]).await.artifact.len() as u64;
    let both = components.each_ref().map(Vec::as_slice);
    let mut node = Node::start_with(&both, |config| config.cache_bytes_max = 4 * bytes).await;
    let mut wakes = 0;
    for component in [both, both].concat() {
        wakes += usize::from(node.finish(get(component, "/")).await.wake.is_some());
    }
    assert!(wakes > 2, "both stayed loaded");
}
