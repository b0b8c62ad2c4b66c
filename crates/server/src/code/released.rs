//! Moves the code of version 0.1, two files for each component, into packs.
//!
//! A file is deleted once its record is durable. So this needs little room, and goes on after a crash.

use std::path::{Path, PathBuf};
use std::{fs, io, thread};

use torpor_cell::artifact;
use torpor_model::Digest;
use torpor_packs::{Packs, Record};

use super::files::seal_whole;
use crate::durable::remove_folder;

const THREADS: usize = 8;
const BATCH_BYTES: usize = 16 << 20;

pub(super) fn migrate(packs: &Packs) -> io::Result<()> {
    let [components, native, temp] = ["components", "native", "tmp"].map(|it| packs.dir().join(it));
    if components.exists() {
        tracing::info!(event = "CodeConverting", "moving code into packs, which happens once");
        let folders = list(&components)?;
        thread::scope(|scope| {
            let shares = folders.chunks(folders.len().div_ceil(THREADS).max(1));
            let work = |share: &[PathBuf]| share.iter().try_for_each(|it| move_folder(packs, it));
            let threads: Vec<_> = shares.map(|share| scope.spawn(move || work(share))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
        })?;
    }
    [native, temp, components].iter().try_for_each(|folder| remove_folder(folder))
}

fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    folder.read_dir()?.map(|entry| Ok(entry?.path())).collect()
}

fn move_folder(packs: &Packs, folder: &Path) -> io::Result<()> {
    let mut paths = if folder.is_dir() { list(folder)? } else { Vec::new() };
    while !paths.is_empty() {
        let (mut records, mut moved, mut bytes) = (Vec::<Record>::new(), Vec::new(), 0);
        while let Some(path) = paths.pop_if(|_| bytes < BATCH_BYTES) {
            // A damaged component gets a name that no row has, and is collected.
            let component = fs::read(&path)?;
            let name = Digest::of(&component);
            let (hex, engine) = (name.hex(), artifact::fingerprint());
            let native = packs.dir().join(format!("native/{engine:016x}/{}/{hex}", &hex[..2]));
            let code = fs::read(&native).ok().filter(|code| artifact::verify(code, name).is_ok());
            bytes += component.len() + code.as_ref().map_or(0, Vec::len);
            records.push(match code {
                Some(code) => seal_whole(name, &component, &code, engine),
                None => seal_whole(name, &component, &[], 0),
            });
            moved.extend([path, native]);
        }
        packs.adopt(records)?;
        moved.iter().for_each(|path| _ = fs::remove_file(path));
    }
    Ok(())
}
