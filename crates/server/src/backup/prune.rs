//! Deleting all but the newest backups of a folder. Nothing else ever deletes one.
//!
//! Manifests go first, and then whatever none names any more. So if it is broken off, each backup is whole
//! or gone, and the next run frees the rest.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::num::NonZeroUsize;
use std::path::Path;

use anyhow::bail;
use torpor_packs::{Marks, Packs};

use super::code::{Code, SoundCode, open_to_write};
use super::manifest::is_data_folder;
use super::{Backup, Folder, Manifest, rows};
use crate::durable::{remove_folder, sync_folder};

impl Folder {
    /// Frees the rows and code that no backup names, as after the operator has deleted some. It deletes no backup.
    pub(super) fn free_unnamed(dir: &Path) -> anyhow::Result<()> {
        let mut folder = Folder::open(dir, File::try_lock)?;
        match folder.backups.values().next_back().map(|it| it.manifest.as_ref()) {
            Some(Ok(newest)) => {
                let packs = open_to_write(&newest.code_dir(dir), newest.engine)?;
                let mut marks = packs.begin_collection()?;
                marks.be_thorough();
                folder.prune_with(NonZeroUsize::MAX, &packs, marks)
            }
            Some(Err(error)) => bail!("{error}"),
            None => Ok(folder.remove_all_but(&[])?),
        }
    }

    fn remove_all_but(&self, kept: &[Manifest]) -> io::Result<()> {
        for name in self.names()?.into_iter().filter(|name| is_data_folder(name)) {
            let path = self.dir.join(name);
            let names = |it: &Manifest| [it.rows_dir(&self.dir), it.code_dir(&self.dir)];
            if !kept.iter().flat_map(names).any(|named| named == path) {
                remove_folder(&path)?;
            }
        }
        Ok(())
    }

    /// Deletes the backups that are older than the newest `keep` that can be restored. `packs` are the newest one's.
    /// The code of another engine goes with the last backup that has it.
    pub(super) fn prune(&mut self, keep: NonZeroUsize, packs: &Packs) -> anyhow::Result<()> {
        self.prune_with(keep, packs, packs.begin_collection()?)
    }

    fn prune_with(
        &mut self,
        keep: NonZeroUsize,
        packs: &Packs,
        mut marks: Marks,
    ) -> anyhow::Result<()> {
        let mut code = BTreeMap::new();
        let (mut sound, mut damaged, mut oldest) = (Vec::<Manifest>::new(), None, 0);
        for (&number, Backup { manifest, .. }) in self.backups.iter().rev() {
            if sound.len() == keep.get() {
                break;
            }
            oldest = number;
            let is_sound = |it: &&Manifest| {
                self.mark(it, packs, &mut marks, code.entry(it.engine).or_default()).is_ok()
            };
            match manifest.as_ref().ok().filter(is_sound) {
                // A folder that was copied onto an earlier copy can have a manifest twice.
                Some(manifest) if sound.iter().any(|it| it.id == manifest.id) => {}
                Some(manifest) => sound.push(manifest.clone()),
                None => damaged = Some(number),
            }
        }
        while let Some(backup) = self.backups.first_entry().filter(|it| *it.key() < oldest) {
            fs::remove_file(self.dir.join(&backup.get().file))?;
            backup.remove();
        }
        sync_folder(&self.dir)?;
        if let Some(number) = damaged {
            // Nothing says what it needs, and it may be mended from a copy.
            bail!("backup {number} cannot be read, so no room is freed while it is kept");
        }
        self.remove_all_but(&sound)?;
        packs.collect(marks)?;
        Ok(packs.checkpoint()?)
    }

    /// Reads all rows and code of a backup, and marks the code that it has in `packs`.
    fn mark(
        &self,
        manifest: &Manifest,
        packs: &Packs,
        marks: &mut Marks,
        sound: &mut SoundCode,
    ) -> anyhow::Result<()> {
        let is_in_packs = manifest.code_dir(&self.dir) == packs.dir();
        let code = Code::new(manifest.code_dir(&self.dir), manifest.engine);
        for (place, shard) in manifest.shards.iter().enumerate() {
            for row in rows::read(manifest.rows_path(&self.dir, place), shard) {
                let Some((_, component)) = row?.code() else { continue };
                code.check(component, sound)?;
                if is_in_packs {
                    marks.add(component);
                }
            }
        }
        Ok(())
    }
}
