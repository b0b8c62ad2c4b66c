//! Freed memory goes back to the kernel without the help of the thread that runs calls.

use std::time::Duration;

use torpor_model::activation::Ending;
use torpor_model::{Code, Instant, Size};

use crate::direct::TOUR;
use crate::fixture::*;

const BODY_KIB: u64 = 15 << 10;

pub fn status_kib(pid: u32, field: &str) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
    value.trim().trim_end_matches(" kB").parse().unwrap()
}

#[tokio::test]
async fn a_host_that_gets_no_more_calls_returns_what_large_bodies_took() {
    let mut node =
        Node::start_with(&[PROBE], |it| it.cache_round = Duration::from_secs(3600)).await;
    text(node.call(get(PROBE, "/counter")).await);
    let before = status_kib(node.pid, "RssAnon:");
    let mut call = get(PROBE, "/echo");
    (call.request.body, call.lease.start_by.0) =
        (vec![1; (BODY_KIB << 10) as usize].into(), Instant(0));
    assert_eq!(node.call(call).await, Ending::TooLate);
    assert!(status_kib(node.pid, "VmHWM:") > before + BODY_KIB);
    eventually(|| (status_kib(node.pid, "RssAnon:") < before + BODY_KIB / 2).then_some(())).await;
}

/// Each buffer that the fields outgrow stays in the host until the next purge.
#[tokio::test]
async fn a_guest_that_keeps_appending_fields_grows_its_host_by_about_its_limit() {
    const LIMIT_KIB: u64 = 32 << 10;
    let mut node = Node::start(&[TOUR]).await;
    text(node.call(get(TOUR, "/hoard/fields/1")).await);
    let before = status_kib(node.pid, "VmHWM:");
    let mut call = get(TOUR, "/hoard/appended/1");
    call.limits.memory = Size(LIMIT_KIB << 10);
    let ending = node.call(call).await;
    let grown = status_kib(node.pid, "VmHWM:").saturating_sub(before);
    assert!(grown < LIMIT_KIB * 5 / 4, "{grown} KiB");
    assert_failed(ending, Code::MemoryExceeded, "memory limit of 32MiB");
}
