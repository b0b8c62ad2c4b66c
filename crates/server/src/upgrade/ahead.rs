//! Compiling a running node's code for this program's engine, before this program takes over.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt};
use torpor_cell::artifact::fingerprint;
use torpor_cell::{Source, parts};
use torpor_packs::{Listed, Options, Packs, list_records};

use crate::code::{CodeFiles, Compiles};
use crate::driver::disk::disk_bytes;

pub(crate) fn folder(data: &Path) -> PathBuf {
    data.join("code.next")
}

/// Goes on from where an earlier run has stopped. The second pass is for what was deployed during the first.
pub(crate) async fn compile(
    data: &Path,
    compiles: &Compiles,
    at_once: usize,
) -> anyhow::Result<()> {
    let (files, engine) = (CodeFiles::new(data), fingerprint());
    let ahead = Packs::open(&folder(data), Options::new(engine).within(disk_bytes(data)))?;
    let usable = list_records(files.dir())?.filter(|it| it.header.engine == Some(engine));
    let mut seen: HashSet<_> = usable.map(|it| it.header.name).collect();
    for _ in 0..2 {
        let lacking = list_records(files.dir())?.filter(|Listed { header, .. }| {
            header.engine.is_some() && seen.insert(header.name) && !ahead.has(header.name)
        });
        futures_util::stream::iter(lacking)
            .map(|listed| compile_one(listed, compiles, &ahead))
            .buffer_unordered(at_once)
            .try_collect::<()>()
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
