//! Code that is compiled ahead for another engine, in a folder of its own, while the node has its packs open.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use crate::layout;
use crate::open::Checkpoint;
use crate::record::{Header, Record};
use crate::walk::Walk;

/// A record in a pack that another process may be writing.
pub struct Listed {
    pub header: Header,
    pack: Arc<File>,
    offset: u64,
}

impl Listed {
    /// None if it is damaged.
    pub fn read(&self) -> Option<Record> {
        let record = layout::read_record(&*self.pack, self.offset, self.header.record_bytes());
        record.filter(|record| record.verify().is_ok())
    }
}

/// The records of a folder, a pack at a time. It takes no lock, and misses those that are moved meanwhile.
pub fn list_records(dir: &Path) -> io::Result<impl Iterator<Item = Listed>> {
    let of_pack = move |number| {
        let pack = Arc::new(File::open(layout::pack_path(dir, number)).ok()?);
        let listed = |(offset, header)| Listed { header, pack: pack.clone(), offset };
        Some(Walk::new(&pack, number, 0, None).ok()?.map(listed).collect::<Vec<_>>())
    };
    Ok(layout::list_packs(dir)?.into_keys().filter_map(of_pack).flatten())
}

/// Moves the packs of the folder `ahead` to `dir`, if they are for `engine`. Neither may be open.
pub fn take_packs(ahead: &Path, dir: &Path, engine: u64) -> io::Result<()> {
    let Some(made) = Checkpoint::load(ahead).ok().flatten().filter(|it| it.engine == engine) else {
        return Ok(());
    };
    layout::create_folders(dir)?;
    let mut own = Checkpoint::load(dir)?.unwrap_or_default();
    let newest = layout::list_packs(dir)?.into_keys().fold(own.newest, u32::max);
    for (pack, number) in layout::list_packs(ahead)?.into_keys().zip(newest + 1..) {
        fs::rename(layout::pack_path(ahead, pack), layout::pack_path(dir, number))?;
        own.packs.extend(made.packs.get(&pack).map(|synced| (number, *synced)));
    }
    layout::sync_folder(&layout::packs_dir(dir))?;
    // The index is then made again, and that need not read whole records where they are known to be synced.
    if own.engine != engine {
        own.store(dir)?;
    }
    Checkpoint::default().store(ahead)?;
    fs::remove_dir_all(ahead)
}
