//! Services that keep waking get their images kept, in memory that guests can take back.

use std::time::Duration;

use torpor_model::Size;
use torpor_model::activation::Activation;

use crate::fixture::*;
use crate::purges::status_kib;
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

/// All share their first MiB of data. After that comes `own`, which is repeated over so many MiB.
fn with_data(own: &str, mib: usize) -> Vec<u8> {
    let (shared, own) = ("s".repeat(1 << 20), own.repeat((mib << 20) / own.len()));
    component_with(&format!(
        r#"(core module $m (memory 640) (data (i32.const 0) "{shared}{own}")) (core instance (instantiate $m))"#
    ))
}

/// The first upload of its kind is compiled whole, and the second becomes a base.
async fn with_base(node: Node) -> Splitting {
    let mut split = Splitting::on(node);
    split.upload("tenant", &with_data("+", 1)).await;
    split.upload("tenant", &with_data("-", 0)).await.unwrap();
    split
}

/// Whether any of its memory files has the text.
fn has_image_with(pid: u32, text: &str) -> bool {
    let files = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().map(|it| it.unwrap().path());
    let mut images = files
        .filter(|it| it.read_link().is_ok_and(|it| it.to_string_lossy().contains("torpor-image")));
    images.any(|it| {
        std::fs::read(it).is_ok_and(|it| memchr::memmem::find(&it, text.as_bytes()).is_some())
    })
}

#[tokio::test]
async fn no_spare_file_keeps_the_image_of_a_dormant_service() {
    let node = Node::start_with(&[], |config| config.cache_round = Duration::from_millis(300));
    let mut split = with_base(node.await).await;
    let [first, secret] = [with_data("-", 0), with_data("hunter2 ", 1)];
    let needs = split.upload("tenant", &first).await.unwrap();
    assert!(split.upload("tenant", &secret).await == Some(needs));
    let (pid, node) = (split.node.pid, &mut split.node);
    while !has_image_with(pid, "hunter2") {
        node.call(get(&secret, "/")).await;
    }
    // The other service keeps their base loaded, and needs no spare.
    let forgotten = async {
        while has_image_with(pid, "hunter2") {
            node.call(get(&first, "/")).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(PATIENCE, forgotten).await.expect("the image goes");
}

#[tokio::test]
async fn large_wakes_take_turns_for_memory() {
    const IMAGE_MIB: usize = 24;
    let node = Node::start_with(&[], |config| config.cache_bytes_max = 32 << 20);
    let (mut split, mut calls) = (with_base(node.await).await, Vec::new());
    for tenant in (0..8).map(|number| format!("t{number}")) {
        let upload = with_data(&tenant, IMAGE_MIB);
        split.upload("tenant", &upload).await.unwrap();
        calls.push(get_as(&tenant, &upload, "/"));
    }
    let node = &mut split.node;
    let idle_kib = status_kib(node.pid, "VmHWM:");
    for call in &calls {
        node.run(call.clone());
    }
    for _ in &calls {
        assert!(node.finished().await.wake.is_some());
    }
    // One is being made, one is in use, and two are spares. Without turns there are eight at once.
    let grown_mib = (status_kib(node.pid, "VmHWM:") - idle_kib) as usize >> 10;
    assert!(grown_mib < 6 * IMAGE_MIB, "{grown_mib} MiB");
}
