//! Loading native code: damage is never run, and the cache keeps its bounds.

use torpor_cell::Compiler;
use torpor_model::activation::Ending;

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

fn copies_of_code(pid: u32) -> usize {
    let descriptors = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap();
    let targets = descriptors.filter_map(|entry| std::fs::read_link(entry.unwrap().path()).ok());
    targets.filter(|target| target.to_string_lossy().contains("torpor-code")).count()
}

#[tokio::test]
async fn calls_that_wake_a_service_together_share_one_load() {
    let mut node = Node::start(&[PROBE]).await;
    for _ in 0..20 {
        node.run(get(PROBE, "/sleep/4000000"));
    }
    assert_eq!(text(node.call(get(PROBE, "/sleep/30")).await), "slept");
    assert_eq!(copies_of_code(node.pid), 1);
}

#[tokio::test]
async fn the_cache_evicts_the_least_recently_used_code() {
    let compiler = Compiler::start(compiler_config()).unwrap();
    let components: Vec<_> =
        (0..6).map(|index| component_with(&format!("(core module $m{index})"))).collect();
    let bytes = compiled(&components[0]).await.artifact.len() as u64;
    let mut node = Node::start_with(&[], |config| config.cache_bytes_max = bytes * 7 / 2).await;
    for component in &components {
        let compiled = compiler.compile(component.clone().into()).await.unwrap();
        store(node.code_dir(), component, &compiled.artifact);
    }
    let mut woken = Vec::new();
    for index in [0, 1, 2, 0, 3, 0, 1, 4, 5, 0] {
        woken.extend(node.finish(get(&components[index], "/")).await.wake.map(|_| index));
        assert!(copies_of_code(node.pid) <= 3);
    }
    assert_eq!(woken, [0, 1, 2, 3, 1, 4, 5, 0]);
}
