//! A guest reads its component's archives, however that is stored and run, and no other bytes.

use std::os::unix::fs::FileExt;

use torpor_cell::{artifact, parts};
use torpor_model::activation::Ending;
use torpor_model::{Code, Digest};
use torpor_packs::{Options, Packs, Reader, Wait};

use crate::fixture::*;
use crate::split::Splitting;

const READ_BYTES_MAX: usize = 256 << 10;

fn noise(seed: u8, bytes: usize) -> Vec<u8> {
    (0_u32..)
        .flat_map(|at| Digest::of(&[&at.to_le_bytes()[..], &[seed]].concat()).0)
        .take(bytes)
        .collect()
}

/// It makes one read, and traps unless that gives what is `expected`.
fn component(archives: &[&[u8]], read: [u32; 3], expected: &[u8]) -> Vec<u8> {
    let text = |bytes: &[u8]| String::from_iter(bytes.iter().map(|it| format!("\\{it:02x}")));
    let numbers = [read[0], read[1], read[2], expected.len() as u32].map(u32::to_le_bytes);
    let data = text(&[numbers.as_flattened(), expected].concat());
    let sections =
        archives.iter().map(|it| format!(r#"(@custom "torpor-archive" "{}")"#, text(it)));
    let sections = String::from_iter(sections);
    wat::parse_str(format!(
        r#"(component {sections}
  (import "wasi:http/types@0.2.0" (instance $http
    (export "incoming-request" (type (sub resource))) (export "response-outparam" (type (sub resource)))))
  (alias export $http "incoming-request" (type $request))
  (alias export $http "response-outparam" (type $out))
  (import "torpor:component/archives@0.1.0" (instance $archives
    (export "read" (func (param "archive" u32) (param "offset" u32) (param "length" u32) (result (list u8))))))
  (core module $heap (memory (export "memory") 20) (data (i32.const 8) "{data}")
    (func (export "allocate") (param i32 i32 i32 i32) (result i32) i32.const 600000))
  (core instance $heap (instantiate $heap))
  (core func $read (canon lower (func $archives "read")
    (memory (core memory $heap "memory")) (realloc (core func $heap "allocate"))))
  (core module $main (import "heap" "memory" (memory 1)) (import "host" "read" (func $read (param i32 i32 i32 i32)))
    (func (export "handle") (param i32 i32) (local $at i32)
      (call $read (i32.load (i32.const 8)) (i32.load (i32.const 12)) (i32.load (i32.const 16)) (i32.const 0))
      (if (i32.ne (local.tee $at (i32.load (i32.const 4))) (i32.load (i32.const 20))) (then unreachable))
      (loop (br_if 1 (i32.eqz (local.get $at)))
        (local.set $at (i32.sub (local.get $at) (i32.const 1)))
        (br_if 0 (i32.eq (i32.load8_u offset=24 (local.get $at)) (i32.load8_u offset=600000 (local.get $at))))
        unreachable)))
  (core instance $main (instantiate $main
    (with "heap" (instance $heap)) (with "host" (instance (export "read" (func $read))))))
  (func $handle (param "request" (own $request)) (param "response-out" (own $out))
    (canon lift (core func $main "handle")))
  (instance $export (export "handle" (func $handle)))
  (export "wasi:http/incoming-handler@0.2.0" (instance $export)))"#
    ))
    .unwrap()
}

fn assert_read_right(ending: Ending) {
    assert_failed(ending, Code::GuestTrapped, "without finishing");
}

async fn store_whole(node: &Node, upload: &[u8]) {
    let record = parts::whole_record(Digest::of(upload), upload, &compiled(upload).await);
    assert!(record.rest().unwrap() == upload);
    let packs = Packs::open(node.code_dir(), Options::new(artifact::fingerprint())).unwrap();
    packs.put(&[record]).unwrap();
    packs.checkpoint().unwrap();
}

#[tokio::test]
async fn a_service_reads_its_own_archives_and_nothing_else_of_its_base() {
    let (common, first, own) = (noise(0, 300_000), noise(1, 9000), noise(2, 9000));
    let mut split = Splitting::start().await;
    for pioneer in 0..2 {
        split.upload("t", &component(&[&first, &common], [pioneer; 3], &[])).await;
    }
    for (read, expected) in [
        ([0, 4090, 10], &own[4090..4100]),
        ([0, 8990, 99], &own[8990..]),
        ([0, u32::MAX, u32::MAX], &[]),
        ([1, 5, u32::MAX], &common[5..][..READ_BYTES_MAX]),
        ([2, 0, 9], &[]),
        ([u32::MAX, 0, 9], &[]),
    ] {
        let upload = component(&[&own, &common], read, expected);
        let needs = split.upload("t", &upload).await.unwrap();
        assert!(split.runs_directly(needs));
        assert_read_right(split.node.call(get(&upload, "/")).await);
        // A wake reads no archive, and the common one is the base's.
        let reader = Reader::new(split.node.code_dir());
        let woken = reader.find(Digest::of(&upload), Wait::Yes).unwrap().bytes;
        let stored = reader.record(Digest::of(&upload)).unwrap().bytes().len();
        assert!(woken < expected.len() * 11 / 10 + 1000 && stored < woken + own.len() + 1000);
    }
    let without = component(&[], [0, 0, 9], &[]);
    split.upload("t", &without).await.unwrap();
    assert_read_right(split.node.call(get(&without, "/")).await);
    let wrong = component(&[&own], [0, 0, 9], &first[..9]);
    split.upload("t", &wrong).await.unwrap();
    assert_failed(split.node.call(get(&wrong, "/")).await, Code::GuestTrapped, "unreachable");
}

#[tokio::test]
async fn other_uploads_archives_do_not_crowd_a_services_own_out_of_its_base() {
    // A base sorts its sections, and so has the short ones first.
    let (common, short) = (noise(0, 100), Vec::from_iter((1..=8).map(|seed| noise(seed, 9))));
    let crowd = Vec::from_iter([&common].into_iter().chain(&short).map(Vec::as_slice));
    let mut split = Splitting::start().await;
    for (number, tenant) in (0..).zip(["a", "a", "b"]) {
        split.upload(tenant, &component(&crowd, [number; 3], &[])).await;
    }
    for (tenant, archives) in [("c", &crowd[..1]), ("a", &crowd)] {
        let upload = component(archives, [0, 0, 100], &common);
        split.upload(tenant, &upload).await.unwrap();
        assert_read_right(split.node.call(get(&upload, "/")).await);
    }
}

#[tokio::test]
async fn a_whole_component_waits_for_the_repair_of_its_archive() {
    let archive = noise(0, 200_000);
    let upload = component(&[&archive], [0, 100_000, 9], &archive[100_000..][..9]);
    let mut node = Node::start(&[]).await;
    let reports = node.hosts.take_missed();
    store_whole(&node, &upload).await;
    assert_read_right(node.call(get(&upload, "/")).await);

    let path = Reader::new(node.code_dir());
    let path = path.pack_path(path.find(Digest::of(&upload), Wait::Yes).unwrap().pack);
    let stored = std::fs::read(&path).unwrap();
    let at = stored.windows(9).rposition(|it| *it == archive[100_000..][..9]).unwrap();
    let pack = std::fs::File::options().write(true).open(path).unwrap();
    pack.write_all_at(&[!stored[at]], at as u64).unwrap();
    node.run(get(&upload, "/"));
    eventually(|| reports.try_iter().find(|it| it.is_unreadable)).await;
    store_whole(&node, &upload).await;
    assert_read_right(node.finished().await.ending);
}
