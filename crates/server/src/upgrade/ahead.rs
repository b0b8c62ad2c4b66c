//! Compiling a running node's code for this program's engine, before this program takes over.

use std::collections::HashSet;
use std::future::ready;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use futures_util::{StreamExt, TryStreamExt};
use torpor_cell::artifact::fingerprint;
use torpor_cell::{Source, parts};
use torpor_packs::{Listed, Options, Packs, list_records};
use torpor_state::room::DiskSpace;

use crate::code::{CodeFiles, Compiles};
use crate::driver::disk::disk_bytes;
use crate::durable::remove_folder;

pub(crate) fn folder(data: &Path) -> PathBuf {
    data.join("code.next")
}

/// A check that fails gives back the room that it took.
pub(crate) async fn compile(
    data: &Path,
    compiles: &Compiles,
    at_once: usize,
) -> anyhow::Result<()> {
    compile_all(data, compiles, at_once).await.inspect_err(|_| _ = remove_folder(&folder(data)))
}

/// The running node needs its reserve, and its tenants need room. They get none back if another member fails.
fn check_room(data: &Path, code_bytes: u64, ahead: &Packs) -> anyhow::Result<()> {
    let disk = rustix::fs::statvfs(data)?;
    let [total_bytes, free_bytes] = [disk.f_blocks, disk.f_bavail].map(|it| it * disk.f_frsize);
    let rows_bytes = data.join("store").metadata().map_or(0, |store| store.blocks() * 512);
    let space = DiskSpace { total_bytes, free_bytes, rows_bytes };
    let fits = space.affords_copy_of_code(code_bytes, ahead.holding().bytes);
    ensure!(fits, "the disk has no room for a second copy of the code");
    Ok(())
}

/// Goes on from where an earlier run was stopped. The second pass is for what was deployed during the first.
async fn compile_all(data: &Path, compiles: &Compiles, at_once: usize) -> anyhow::Result<()> {
    let (files, engine) = (CodeFiles::new(data), fingerprint());
    let ahead = Packs::open(&folder(data), Options::new(engine).within(disk_bytes(data)))?;
    let mut code_bytes = 0;
    let all =
        list_records(files.dir())?.inspect(|it| code_bytes += it.header.record_bytes() as u64);
    let usable = all.filter(|it| it.header.engine == Some(engine));
    let mut seen: HashSet<_> = usable.map(|it| it.header.name).collect();
    for _ in 0..2 {
        let lacking = list_records(files.dir())?.filter(|Listed { header, .. }| {
            header.engine.is_some() && seen.insert(header.name) && !ahead.has(header.name)
        });
        futures_util::stream::iter(lacking)
            .map(|listed| compile_one(listed, compiles, &ahead))
            .buffer_unordered(at_once)
            .try_for_each(|()| ready(check_room(data, code_bytes, &ahead)))
            .await?;
    }
    Ok(ahead.checkpoint()?)
}

/// What is damaged is left to the node's repair.
async fn compile_one(listed: Listed, compiles: &Compiles, ahead: &Packs) -> anyhow::Result<()> {
    let (header, name) = (&listed.header, listed.header.name);
    let Some(bytes) = listed.read().and_then(|record| record.rest().ok()) else { return Ok(()) };
    let source = if header.shared { Source::Skeleton } else { Source::Component };
    let compiled = compiles.compile(None, source(bytes.clone())).await;
    let compiled = compiled.with_context(|| format!("cannot compile {name}"))?;
    let record = match header.shared {
        true => parts::engine_record(&bytes, &compiled.artifact),
        false => parts::whole_record(name, &bytes, &compiled).with_note(header.note),
    };
    ahead.put(&[record]).context("cannot keep the new native code")
}
