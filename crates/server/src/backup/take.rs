//! Adding a backup to a folder. It holds one page of rows and one load of code at a time.

use std::collections::BTreeSet;
use std::io;
use std::num::NonZeroUsize;
use std::path::Path;

use anyhow::bail;
use torpor_model::Digest;
use torpor_packs::{Packs, PutError, Record};
use torpor_state::backup::{PAUSE, Step};
use torpor_state::map::Hash;

use super::source::{
    BATCH_COMPONENTS, CodeAsk, Post, RESTARTS_MAX, RESTLESS, Reading, Unsent, ask_code,
};
use super::{Folder, Manifest, ShardFile, Tally, code, rows};
use crate::durable::sync_folder;

/// A backup that is now the newest of its folder or bucket.
pub struct Made {
    pub number: u64,
    pub tally: Tally,
    /// The numbers of the backups that are there now, and of those that were deleted.
    pub kept: Vec<u64>,
    pub deleted: Vec<u64>,
    /// If this failed, a power cut may undo the backup, and no other was deleted.
    pub synced: anyhow::Result<()>,
    /// Of deleting others and freeing their room, which the next run tries again.
    pub pruned: anyhow::Result<()>,
}

/// Adds a backup to those in `dir`, and then deletes all but the newest `keep`. Code that is there is not
/// copied again. After an error, the others are as they were.
pub async fn back_up(
    dir: &Path,
    keep: Option<NonZeroUsize>,
    started_unix_ms: u64,
    post: impl Post,
    progress: impl Fn(Tally),
) -> anyhow::Result<Made> {
    let made = add(dir, keep, started_unix_ms, &post, &progress).await;
    // What finds no room to finish may still have freed some.
    let frees_room = || Folder::free_unnamed(dir).err().is_none_or(|it| is_for_lack_of_room(&it));
    match &made {
        Err(error) if is_for_lack_of_room(error) && frees_room() => {
            add(dir, keep, started_unix_ms, &post, &progress).await
        }
        _ => made,
    }
}

fn is_for_lack_of_room(error: &anyhow::Error) -> bool {
    let mut causes = error.chain().filter_map(|it| match it.downcast_ref() {
        Some(PutError::Disk(cause)) => Some(&**cause),
        _ => it.downcast_ref::<io::Error>(),
    });
    causes.any(|it| matches!(it.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
}

async fn add(
    dir: &Path,
    keep: Option<NonZeroUsize>,
    started_unix_ms: u64,
    post: impl Post,
    progress: impl Fn(Tally),
) -> anyhow::Result<Made> {
    // Before the folder is touched, so that a wrong token or address leaves nothing behind.
    let (mut reading, mut manifest) = Reading::begin(started_unix_ms, &post).await?;
    let mut folder = Folder::open_to_add(dir, &manifest)?;
    let (number, draft) = (folder.next_number(), folder.begin(&manifest)?);
    manifest.number = Some(number);
    let packs = code::open_to_write(&manifest.code_dir(dir), manifest.engine)?;
    let mut tally = Tally::default();
    let (mut shared, mut denied) = (BTreeSet::new(), BTreeSet::new());
    while reading.has_rows_left() {
        let path = manifest.rows_path(&draft.dir, manifest.shards.len());
        let before = (reading.clone(), tally.components);
        let shard = copy_rows(&path, &mut reading, &post).await?;
        let copied = async {
            let mut lacking = Vec::new();
            for row in rows::read(path, &shard) {
                let Some((hash, component)) = row?.code() else { continue };
                tally.components += 1;
                lacking.extend(
                    (!is_sound(component, &packs, &mut shared)).then_some((hash, component)),
                );
                if lacking.len() == BATCH_COMPONENTS {
                    tally.code_bytes_copied +=
                        copy_code(&mut lacking, &packs, &mut shared, &post).await?;
                    progress(tally);
                }
            }
            copy_code(&mut lacking, &packs, &mut shared, &post).await
        };
        match copied.await {
            Ok(bytes) => tally.code_bytes_copied += bytes,
            Err(error)
                if error.downcast_ref().is_some_and(|Unsent(name)| denied.insert(*name))
                    && denied.len() <= RESTARTS_MAX as usize =>
            {
                (reading, tally.components) = before;
                continue;
            }
            Err(error) => return Err(error),
        }
        denied.clear();
        (tally.shards, tally.rows) = (tally.shards + 1, tally.rows + shard.rows);
        manifest.shards.push(shard);
        progress(tally);
    }
    amend(&draft.dir, &mut manifest, &mut reading, &post).await?;
    tally.rows = manifest.rows();
    packs.checkpoint()?;
    folder.commit(draft, &manifest)?;
    let synced = sync_folder(dir).map_err(Into::into);
    let mut deleted = Vec::from_iter(folder.backups.keys().copied());
    let pruned = keep.filter(|_| synced.is_ok()).map_or(Ok(()), |keep| folder.prune(keep, &packs));
    deleted.retain(|number| !folder.backups.contains_key(number));
    Ok(Made { number, tally, kept: folder.backups.into_keys().collect(), deleted, synced, pruned })
}

async fn copy_rows(
    path: &Path,
    reading: &mut Reading,
    post: &impl Post,
) -> anyhow::Result<ShardFile> {
    for _ in 0..=RESTARTS_MAX {
        let mut writer = rows::Writer::create(path)?;
        while let Step::Rows(rows, part) = reading.step(post).await? {
            writer.append(&rows)?;
            if let Some(part) = part {
                return Ok(writer.finish(part)?);
            }
        }
        tokio::time::sleep(PAUSE).await;
    }
    bail!(RESTLESS)
}

/// Adds the keys and the jobs that were under way during the backup to the files of their shards.
async fn amend(
    dir: &Path,
    manifest: &mut Manifest,
    reading: &mut Reading,
    post: &impl Post,
) -> anyhow::Result<()> {
    while !reading.is_done() {
        let Step::Amend(place, rows) = reading.step(post).await? else { continue };
        let (path, shard) = (manifest.rows_path(dir, place), &mut manifest.shards[place]);
        let mut writer = rows::Writer::reopen(&path, shard)?;
        writer.append(&rows)?;
        *shard = writer.finish(shard.part)?;
    }
    Ok(())
}

/// Reads an earlier backup's copy, and whatever it needs.
fn is_sound(component: Digest, packs: &Packs, shared: &mut BTreeSet<Digest>) -> bool {
    packs.get(component).is_some_and(|record| has_needs(&record, packs, shared))
}

/// Reads whatever a record needs that is not among the `shared` read before.
fn has_needs(record: &Record, packs: &Packs, shared: &mut BTreeSet<Digest>) -> bool {
    let needs = &record.header().needs;
    // One that proves damaged counts as absent from then on.
    needs.iter().filter(|need| shared.insert(**need)).for_each(|need| _ = packs.get(*need));
    needs.iter().all(|need| packs.has(*need))
}

/// Empties `lacking`, and returns the bytes that it stored.
async fn copy_code(
    lacking: &mut Vec<(Hash, Digest)>,
    packs: &Packs,
    shared: &mut BTreeSet<Digest>,
    post: &impl Post,
) -> anyhow::Result<u64> {
    let mut copied = 0;
    while let Some(&(hash, _)) = lacking.first() {
        let mut seen = BTreeSet::new();
        let names = lacking.iter().map(|(_, name)| *name).filter(|name| seen.insert(*name));
        let mut records = ask_code(CodeAsk { hash, names: names.collect() }, post).await?;
        // `put` goes by the index, and new code may need what only earlier backups had.
        records.iter().for_each(|record| _ = has_needs(record, packs, shared));
        let mut stored = packs.put(&records);
        if let Err(PutError::Needs(needs)) = stored {
            for need in needs {
                records.extend(ask_code(CodeAsk { hash, names: vec![need] }, post).await?);
            }
            stored = packs.put(&records);
        }
        stored.map_err(unkept)?;
        copied += records.iter().map(|record| record.bytes().len() as u64).sum::<u64>();
        lacking.retain(|(_, name)| !packs.has(*name));
    }
    Ok(copied)
}

fn unkept(error: PutError) -> anyhow::Error {
    let advice = if matches!(error, PutError::Disk(_)) { "" } else { "; finish any upgrade first" };
    anyhow::Error::new(error).context(format!("cannot keep the code that a node sent{advice}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_disk_is_not_blamed_on_an_upgrade() {
        let full = std::io::Error::from(std::io::ErrorKind::StorageFull);
        assert!(!unkept(PutError::Disk(full.into())).to_string().contains("upgrade"));
        assert!(unkept(PutError::Unusable).to_string().contains("upgrade"));
    }
}
