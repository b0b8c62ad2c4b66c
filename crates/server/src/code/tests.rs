//! What a disk that hangs, or an index that is damaged, does to a node's work on code.

use std::sync::Barrier;

use tempfile::TempDir;
use torpor_cell::{ChildCommand, Compiler, CompilerConfig, artifact};

use torpor_packs::{Codec, Draft, HEADER_BYTES};

use super::loads::Copies;
use super::queue::tests::capacity;
use super::*;

const NODE: NodeId = NodeId(1);
const PEER: NodeId = NodeId(2);
const BYTES: usize = 64 << 20;

fn start() -> (TempDir, Arc<CodeService>) {
    let dir = tempfile::tempdir().unwrap();
    let files = Arc::new(CodeFiles::new(dir.path()));
    files.open().unwrap();
    let idle = CompilerConfig::new(ChildCommand::new("/bin/sleep", ["60"]), 1);
    let compiles = Compiles::new(Compiler::start(idle).unwrap(), capacity(1), BYTES);
    (dir, Arc::new(CodeService::new(NODE, files, compiles, BYTES, &Handle::current()).unwrap()))
}

fn record(component: &[u8]) -> Record {
    seal_whole(Digest::of(component), component, b"native", artifact::fingerprint())
}

/// Takes every thread of `pool`, until the barrier is waited for.
async fn hang(pool: &Pool, threads: usize) -> Arc<Barrier> {
    let barrier = Arc::new(Barrier::new(threads + 1));
    for _ in 0..threads {
        let (pool, barrier) = (pool.clone(), barrier.clone());
        tokio::spawn(async move { pool.run(move || barrier.wait()).await });
    }
    while pool.level("").depth < threads {
        tokio::task::yield_now().await;
    }
    barrier
}

#[tokio::test]
async fn a_peer_that_never_stores_holds_no_code_of_uploads_that_were_answered() {
    let (_dir, code) = start();
    let hung = Batches::start(&code.runtime, |records| async move {
        std::future::pending::<()>().await;
        records.is_empty()
    });
    lock(&code.batches).insert(PEER, hung);
    let (memory, mut bundles) = (Arc::new(()), Vec::new());
    for number in 0..10_u8 {
        bundles.push(Bundle::new(held(record(&[number]), memory.clone())));
        tokio::spawn(bundles[usize::from(number)].clone().push(code.clone(), PEER));
        // So that some are under way, and some wait.
        tokio::task::yield_now().await;
    }
    drop(bundles);
    // All tasks run on this thread, and none waits for a clock.
    for _ in 0..100 {
        tokio::task::yield_now().await;
    }
    assert_eq!(Arc::strong_count(&memory), 1);
}

#[tokio::test]
async fn an_upload_that_waits_for_a_compiler_takes_what_another_tenants_has_built() {
    let ((_dir, code), component) = (start(), b"\0asm\x0d\0\x01\0");
    let (digest, tenant) = (Digest::of(component), Some("late".parse().unwrap()));
    let other_tenant = async {
        while code.compiles.levels()[0].depth == 0 {
            tokio::task::yield_now().await;
        }
        assert!(code.sharing.first_built(digest).set(record(component).with_note(8)).is_ok());
    };
    let (built, ()) =
        tokio::join!(code.compile(tenant, digest, component[..].into()), other_tenant);
    assert_eq!(built.unwrap().1.memory_bytes_min, 7);
    assert_eq!(code.compiles.levels()[0].depth, 0);
}

#[tokio::test]
async fn code_is_read_while_writes_hang_and_a_peer_is_refused_while_reads_do() {
    let ((_dir, code), record) = (start(), record(b"component"));
    code.store(vec![record.clone()]).await.unwrap();
    let writes = hang(&code.pool, FILE_THREADS).await;
    assert_eq!(code.load(vec![record.name()]).await, std::slice::from_ref(&record));
    let reads = hang(&code.readers, READ_THREADS).await;
    assert!(code.load_for_peer(vec![record.name()], Copies::Whole).await.is_err());
    for barrier in [writes, reads] {
        barrier.wait();
    }
}

#[tokio::test]
async fn code_whose_slot_is_lost_is_found_for_a_call_a_read_and_a_backup() {
    for purpose in ["call", "read", "backup"] {
        let ((dir, code), name) = (start(), Digest::of(b"component"));
        code.store(vec![record(b"component")]).await.unwrap();
        let index = std::fs::File::options().write(true).open(dir.path().join("code/index"));
        std::os::unix::fs::FileExt::write_all_at(&index.unwrap(), &[0; 4 * 4096], 4096).unwrap();
        assert!(!code.files.has(name));
        let found = match purpose {
            "call" => code.clone().fetch(NODE, name).await,
            "read" => code.original(name, &[NODE]).await.is_some(),
            _ => code.lend(&[name], vec![NODE]).await.is_some(),
        };
        assert!(found, "{purpose}");
    }
}

#[tokio::test]
async fn a_peer_is_not_denied_code_whose_slot_is_lost() {
    let ((dir, code), record) = (start(), record(b"component"));
    code.store(vec![record.clone()]).await.unwrap();
    let index = std::fs::File::options().write(true).open(dir.path().join("code/index"));
    std::os::unix::fs::FileExt::write_all_at(&index.unwrap(), &[0; 4 * 4096], 4096).unwrap();
    assert_eq!(given(&code, &[record.name()]).await, [record]);
}

#[tokio::test]
async fn a_peer_is_not_denied_sound_code_that_comes_after_a_whole_load_of_damage() {
    let (_dir, code) = start();
    let noise = Vec::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(9 << 20));
    let (damaged, sound) = (record(&noise), record(b"component"));
    code.store(vec![damaged.clone(), sound.clone()]).await.unwrap();
    let pack = std::fs::File::options().write(true).open(code.reader.pack_path(1)).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&pack, &[0; 4096], 1 << 20).unwrap();
    assert_eq!(given(&code, &[damaged.name(), sound.name()]).await, [sound]);
}

async fn given(code: &Arc<CodeService>, names: &[Digest]) -> Vec<Record> {
    loop {
        // A slow machine gives no answer at first, and a peer asks again.
        if let Ok(given) = code.load_for_peer(names.to_vec(), Copies::Whole).await {
            return given;
        }
    }
}

#[tokio::test]
async fn a_peer_is_not_denied_code_whose_engine_has_lost_its_slot() {
    let ((dir, code), engine) =
        (start(), torpor_cell::parts::engine_record(b"skeleton", b"native"));
    let index = dir.path().join("code/index");
    let empty = std::fs::read(&index).unwrap();
    code.store(vec![engine.clone()]).await.unwrap();
    let with_engine = std::fs::read(&index).unwrap();
    let (name, needs, run_codec) = (Digest::of(b"service"), &[engine.name()], Codec::Raw);
    let (run, rest) = (b"image", b"recipe");
    let draft =
        Draft { name, engine: None, shared: false, shape: None, needs, run, run_codec, rest };
    code.store(vec![draft.seal()]).await.unwrap();
    let at = empty.iter().zip(&with_engine).position(|(old, new)| old != new).unwrap();
    let index = std::fs::File::options().write(true).open(index).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&index, &[with_engine[at] ^ 1], at as u64).unwrap();
    assert!(code.files.has(name) && !code.files.has(engine.name()));
    assert_eq!(given(&code, &[name]).await, [draft.seal()]);
}

#[tokio::test]
async fn a_record_for_another_engine_counts_as_an_upload_and_can_be_passed_on() {
    let (((_dir, code), (_other_dir, other)), name) =
        ((start(), start()), Digest::of(b"component"));
    code.files.adopt(vec![seal_whole(name, b"component", b"native", 1)]).unwrap();
    assert!(code.files.whole_uploads()(name) && !other.files.whole_uploads()(name));
    assert_eq!(code.load_for_peer(vec![name], Copies::Whole).await.unwrap(), []);
    let uploads = code.load_for_peer(vec![name], Copies::Uploads).await.unwrap();
    other.files.keep_uploads(uploads).unwrap();
    assert_eq!(other.files.original(name).unwrap(), &b"component"[..]);
    assert!(!other.files.has(name));
}

#[tokio::test]
async fn an_upload_is_read_from_behind_a_destroyed_header() {
    let noise = |bytes| Vec::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(bytes));
    let run = &noise(2 << 20);
    let repeating = &[&[7; 99_999], &run[1 << 20..]].concat();
    let (cold, repeated) = (&[9..99_999, 99_999..200_000], Some(1 << 20..2 << 20));
    let draft = |rest| {
        let (name, engine) = (Digest::of(rest), Some(artifact::fingerprint()));
        let run_codec = Codec::Lz4;
        Draft { name, engine, shared: false, shape: None, needs: &[], run, run_codec, rest }
    };
    let incompressible = &noise(999);
    let cases = [
        (record(b"component"), 20..21),
        (record(&[7; 999]), 0..HEADER_BYTES),
        (draft(incompressible).seal_with_cold(cold, None), 0..HEADER_BYTES),
        (draft(repeating).seal_with_cold(cold, repeated), 0..HEADER_BYTES),
        (draft(repeating).seal_with_cold(cold, None), 0..4096),
    ];
    for (record, damage) in cases {
        let (_dir, code) = start();
        code.store(vec![record.clone()]).await.unwrap();
        let mut pack = std::fs::read(code.reader.pack_path(1)).unwrap();
        pack[damage].iter_mut().for_each(|byte| *byte ^= 3);
        std::fs::write(code.reader.pack_path(1), pack).unwrap();
        assert!(code.original(record.name(), &[NODE]).await == record.rest().ok());
    }
}
