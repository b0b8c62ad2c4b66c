//! Services that keep waking get their images kept, in memory that guests can take back.

use std::time::Duration;

use torpor_model::Size;
use torpor_model::activation::Activation;

use crate::fixture::*;
use crate::split::{Splitting, like, marked};

/// More than a base has spare files, and more than the cache and the idle pool can hold.
const LETTERS: std::ops::Range<u8> = b'-'..b'Y';
/// The base's own, and its stock of spares.
const FILES_OF_A_BASE: usize = 4;

/// Calls each service once, and says how many had to wake.
async fn round(node: &mut Node, calls: &[Activation]) -> usize {
    let mut wakes = 0;
    for (call, letter) in calls.iter().zip(LETTERS) {
        let finished = node.finish(like(call, "/sleep/1")).await;
        wakes += usize::from(finished.wake.is_some());
        let text = text(finished.ending);
        assert!(text.starts_with(&format!("mark:{}", letter as char)), "{text}");
        assert_eq!(self::text(node.call(like(call, "/counter")).await), "1");
    }
    wakes
}

async fn settle(node: &mut Node, calls: &[Activation]) {
    let settled = async { while round(node, calls).await > 0 {} };
    tokio::time::timeout(Duration::from_secs(120), settled).await.expect("they stop waking");
}

/// By their inodes.
fn mapped_images(pid: u32) -> usize {
    let maps = std::fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
    let images = maps.lines().filter(|it| it.contains("torpor-image"));
    let inodes = images.map(|it| it.split_whitespace().nth(4).unwrap());
    inodes.collect::<std::collections::BTreeSet<_>>().len()
}

#[tokio::test]
#[ignore = "needs `guests/build.sh large`"]
async fn kept_images_end_wakes_give_way_to_guests_and_go_when_their_services_fall_dormant() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../guests/target/large");
    let [plain, hono] =
        ["plain", "hono"].map(|name| std::fs::read(format!("{folder}/{name}.wasm")).unwrap());
    let node = Node::start_with(&[], |config| {
        (config.cache_bytes_max, config.memory_bytes_max) = (80 << 20, 400 << 20);
        config.cache_round = Duration::from_secs(2);
    });
    let (mut split, mut calls) = (Splitting::on(node.await), Vec::new());
    split.upload("tenant", &plain).await.unwrap();
    for upload in LETTERS.map(|letter| marked(&hono, "mark:_", letter)) {
        split.upload("tenant", &upload).await.unwrap();
        calls.push(get(&upload, "/"));
    }
    let node = &mut split.node;
    assert_eq!(round(node, &calls).await, calls.len());
    assert!(mapped_images(node.pid) <= FILES_OF_A_BASE, "one call earns no file");
    settle(node, &calls).await;

    // Together they hold all of the guests' memory, but touch little of it.
    let waiting: Vec<_> = (0..40).map(|_| node.run(like(&calls[0], "/sleep/300"))).collect();
    for _ in waiting {
        text(node.finished().await.ending);
    }
    assert_eq!(round(node, &calls).await, 0, "calls that wait take no image's memory");

    let mut large = like(&calls[0], "/grow/370");
    (large.limits.memory, large.limits.cpu) = (Size(400 << 20), large.limits.timeout);
    text(node.call(large).await);
    assert!(round(node, &calls).await > 0, "the guest took the images' memory");
    settle(node, &calls).await;

    assert!(mapped_images(node.pid) > calls.len());
    eventually(|| (mapped_images(node.pid) <= FILES_OF_A_BASE).then_some(())).await;
}
