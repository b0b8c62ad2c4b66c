//! Code that wakes without its cold functions: a guest waits for them, and nobody else does.

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::Receiver;

use torpor_cell::artifact::fingerprint;
use torpor_cell::{Compiler, Missed};
use torpor_model::activation::Ending;
use torpor_model::{Code, Digest};
use torpor_packs::{Options, Packs, Piece, Pieces, Reader, Wait};
use wasmtime_environ::wasmparser::{Parser, Payload};

use crate::fixture::*;

/// The compiler's trial does not take this path.
const RARE: &str = "/echo";

/// Both versions of WASI, run directly and as whole components, with copied data and with a mapped image.
fn guests() -> Vec<Vec<u8>> {
    let data = "x".repeat(1 << 20);
    let text = format!(r#"(component (core module (memory 17) (data (i32.const 0) "{data}")))"#);
    let much_data = &wat::parse_str(text).unwrap()[8..];
    let ways = |it: &[u8]| {
        let whole = with_another_instance(it);
        [it.to_vec(), [it, much_data].concat(), [&whole, much_data].concat(), whole]
    };
    [PROBE, PROBE_P3].into_iter().flat_map(ways).collect()
}

/// It then cannot run directly.
fn with_another_instance(component: &[u8]) -> Vec<u8> {
    let payloads = Parser::new(0).parse_all(component).map(Result::unwrap);
    let modules = payloads.filter(|it| matches!(it, Payload::ModuleSection { .. })).count() as u8;
    let empty_module = &wat::parse_str("(component (core module))").unwrap()[8..];
    [component, empty_module, &[2, 4, 1, 0, modules, 0]].concat()
}

/// Only its cold pieces.
fn damage(node: &Node, component: &[u8]) {
    damage_some(node, component, Pieces::cold);
}

fn damage_some(node: &Node, component: &[u8], which: fn(&Pieces) -> &[Piece]) {
    let reader = Reader::new(node.code_dir());
    let found = reader.find(Digest::of(component), Wait::Yes).unwrap();
    let pack = std::fs::File::options().write(true).open(reader.pack_path(found.pack)).unwrap();
    for piece in which(&found.read(Wait::Yes).unwrap().pieces().unwrap().unwrap()) {
        pack.write_all_at(b"damage", found.part(piece.place()).offset).unwrap();
    }
}

async fn until_waiting(reports: &Receiver<Missed>, component: &[u8]) {
    let name = Digest::of(component);
    eventually(|| reports.try_iter().find(|it| it.is_unreadable && it.component == name)).await;
}

#[tokio::test]
async fn much_of_the_code_is_cold_and_each_compile_finds_the_same() {
    let (first, compiler) = (compiled(PROBE).await, Compiler::start(compiler_config()).unwrap());
    assert!(first.cold.iter().map(|it| it.len()).sum::<usize>() > first.artifact.len() / 3);
    assert!(compiler.compile(PROBE.into()).await.unwrap() == first);
}

#[tokio::test]
async fn guests_wait_for_the_repair_of_a_function_while_others_run_and_can_be_cancelled() {
    let guests = guests();
    let mut node =
        Node::start(&Vec::from_iter(guests.iter().map(|it| &it[..]).chain([HELLO]))).await;
    let reports = node.hosts.take_missed();
    for guest in &guests {
        damage(&node, guest);
        let [cancelled, patient] = [(); 2].map(|()| node.run(get(guest, RARE)));
        until_waiting(&reports, guest).await;
        text(node.call(get_as("other", HELLO, "/")).await);
        node.hosts.cancel(HOST, cancelled);
        assert_eq!(node.finished().await.ending, Ending::Cancelled);
        store_compiled(node.code_dir(), guest, &compiled(guest).await);
        let finished = node.finished().await;
        assert_eq!((finished.id, response(finished.ending).status), (patient, 200));
        assert_failed(node.call(get(guest, "/trap")).await, Code::GuestTrapped, "unreachable");
    }
    let maps = std::fs::read_to_string(format!("/proc/{}/maps", node.pid)).unwrap();
    let code = Vec::from_iter(maps.lines().filter(|it| it.contains("torpor-breakpoints")));
    // Small code has them in pages without a name, unless its image is mapped.
    assert!(
        code.len() >= guests.len() / 2 && code.iter().all(|it| it.contains(" r-xp ")),
        "{code:?}"
    );
    assert!(!maps.contains(" rwx"));
}

#[tokio::test]
async fn what_a_call_has_missed_is_loaded_by_the_next_wake() {
    let mut node = Node::start(&[PROBE, PROBE_P3]).await;
    let (reports, mut offsets) = (node.hosts.take_missed(), BTreeSet::new());
    text(node.call(get(PROBE, RARE)).await);
    // Reports keep their order, so none of that call's comes after this one's.
    damage(&node, PROBE_P3);
    node.run(get(PROBE_P3, RARE));
    let mut gather = |it: Missed| {
        offsets.extend(it.offsets);
        it.is_unreadable.then_some(())
    };
    eventually(|| reports.try_iter().find_map(&mut gather)).await;

    let mut next = Node::start(&[PROBE]).await;
    let packs = Packs::open(next.code_dir(), Options::new(fingerprint())).unwrap();
    packs.put_supplements(&[packs.supplement(Digest::of(PROBE), &offsets).unwrap()]).unwrap();
    damage(&next, PROBE);
    text(next.call(get(PROBE, RARE)).await);
}

#[tokio::test]
async fn code_that_is_called_often_gets_all_its_functions() {
    let mapped = &guests()[1];
    let (mut node, compiled) = (Node::start(&[mapped]).await, compiled(mapped).await);
    let pid = node.pid;
    let cold = compiled.cold[0].start..compiled.cold[compiled.cold.len() - 1].end;
    let is_whole = || {
        let maps = std::fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
        let first = maps.lines().find(|it| it.contains("torpor-breakpoints")).unwrap();
        let start = u64::from_str_radix(first.split('-').next().unwrap(), 16).unwrap();
        let mut loaded = vec![0; cold.len() + rustix::param::page_size()];
        let memory = std::fs::File::open(format!("/proc/{pid}/mem")).unwrap();
        memory.read_exact_at(&mut loaded, start).unwrap();
        memchr::memmem::find(&loaded, &compiled.artifact[cold.clone()])
    };
    text(node.call(get(mapped, "/counter")).await);
    assert_eq!(is_whole(), None);
    for _ in 0..256 {
        text(node.call(get(mapped, "/counter")).await);
    }
    eventually(is_whole).await;
}

#[tokio::test]
async fn hot_pieces_beyond_the_first_read_are_verified_before_a_guest_runs() {
    let noise =
        String::from_iter((0..1_u32 << 16).map(|at| Digest::of(&at.to_le_bytes()).to_string()));
    let text_of =
        format!(r#"(component (core module (memory 80) (data (i32.const 0) "{noise}")))"#);
    let large = with_another_instance(&[PROBE, &wat::parse_str(text_of).unwrap()[8..]].concat());
    let mut node = Node::start(&[&large]).await;
    damage_some(&node, &large, |pieces| &pieces.hot()[pieces.hot().len() - 3..][..1]);
    assert_eq!(node.call(get(&large, RARE)).await, Ending::CodeUnusable);
    store_compiled(node.code_dir(), &large, &compiled(&large).await);
    text(node.call(get(&large, RARE)).await);
}

#[tokio::test]
async fn a_guest_whose_code_was_replaced_by_other_pieces_fails_and_the_next_call_wakes() {
    let mut node = Node::start(&[PROBE]).await;
    let reports = node.hosts.take_missed();
    damage(&node, PROBE);
    node.run(get(PROBE, RARE));
    until_waiting(&reports, PROBE).await;
    store(node.code_dir(), PROBE, &compiled(PROBE).await.artifact);
    assert_failed(node.finished().await.ending, Code::LeaseLost, "damaged");
    let finished = node.finish(get(PROBE, RARE)).await;
    assert!(finished.wake.is_some());
    text(finished.ending);
}

#[tokio::test]
async fn code_that_a_host_was_told_to_forget_may_come_back_in_other_pieces() {
    let mut node = Node::start(&[PROBE]).await;
    text(node.call(get(PROBE, "/counter")).await);
    node.hosts.channels().forget_code(&[Digest::of(PROBE)]);
    damage(&node, PROBE);
    store(node.code_dir(), PROBE, &compiled(PROBE).await.artifact);
    text(node.call(get(PROBE, RARE)).await);
}
