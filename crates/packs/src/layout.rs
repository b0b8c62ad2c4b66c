//! The files of a code folder, and where records lie in a pack.
//!
//! A pack is records end to end, with zeros before those that are aligned. It is only ever indexed by a
//! walk from its start or from a checkpoint, because a tenant's bytes may look like a record.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::codec::Codec;
use crate::record::{HEADER_BYTES, Header, Record};

pub(crate) const PAGE_BYTES: usize = 4096;
/// A raw `run` of this size starts on a page, so that it can be mapped.
const ALIGNED_BYTES_MIN: u32 = 64 << 10;

pub(crate) fn index_path(dir: &Path) -> PathBuf {
    dir.join("index")
}

pub(crate) fn packs_dir(dir: &Path) -> PathBuf {
    dir.join("packs")
}

pub(crate) fn pack_path(dir: &Path, pack: u32) -> PathBuf {
    dir.join(format!("packs/{pack:08x}"))
}

/// The length of each pack.
pub(crate) fn list_packs(dir: &Path) -> io::Result<BTreeMap<u32, u64>> {
    let mut packs = BTreeMap::new();
    for entry in fs::read_dir(packs_dir(dir))? {
        let entry = entry?;
        if let Ok(pack) = u32::from_str_radix(&entry.file_name().to_string_lossy(), 16) {
            packs.insert(pack, entry.metadata()?.len());
        }
    }
    Ok(packs)
}

/// Durably, unless they exist.
pub(crate) fn create_folders(dir: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(packs_dir(dir))?;
    dir.ancestors().take(2).filter(|it| it.exists()).try_for_each(sync_folder)
}

pub(crate) fn create(path: &Path) -> io::Result<File> {
    OpenOptions::new().read(true).write(true).create(true).truncate(true).mode(0o600).open(path)
}

pub(crate) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Tells a file from all others, for as long as it is open.
pub(crate) type Identity = (u64, u64);

pub(crate) fn identity(file: &File) -> io::Result<Identity> {
    file.metadata().map(|it| (it.dev(), it.ino()))
}

/// Whether `path` no longer leads to that file. Its count of links would not tell, as a copy may have one.
pub(crate) fn has_left(identity: Identity, path: &Path) -> bool {
    match path.metadata() {
        Ok(found) => (found.dev(), found.ino()) != identity,
        Err(error) => {
            matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
        }
    }
}

pub(crate) fn is_deleted(file: &File, path: &Path) -> bool {
    identity(file).is_ok_and(|identity| has_left(identity, path))
}

pub(crate) fn sync_folder(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

/// Replaces a file in one durable step, with what `fill` writes.
pub(crate) fn replace(path: &Path, fill: impl FnOnce(&File) -> io::Result<()>) -> io::Result<File> {
    let draft = path.with_extension("new");
    let file = create(&draft)?;
    let done = fill(&file).and_then(|()| file.sync_data()).and_then(|()| fs::rename(&draft, path));
    done.inspect_err(|_| _ = fs::remove_file(&draft))?;
    sync_folder(path.parent().expect("it lies in the code folder"))?;
    Ok(file)
}

/// Where a record goes in a pack that is `end` bytes long.
pub(crate) fn place(header: &Header, end: u64) -> u64 {
    let mappable = header.run.codec == Codec::Raw
        && header.first_read_bytes.is_none()
        && header.run.stored_bytes >= ALIGNED_BYTES_MIN;
    if mappable { aligned(end) } else { end }
}

/// The most zeros that can lie before a record of this size.
pub(crate) fn padding_max(record_bytes: u32) -> u64 {
    if record_bytes >= ALIGNED_BYTES_MIN { PAGE_BYTES as u64 } else { 0 }
}

pub(crate) fn aligned(end: u64) -> u64 {
    (end + HEADER_BYTES as u64).next_multiple_of(PAGE_BYTES as u64) - HEADER_BYTES as u64
}

pub(crate) fn read_header(pack: &impl FileExt, offset: u64) -> Option<Header> {
    let mut bytes = [0; HEADER_BYTES];
    pack.read_exact_at(&mut bytes, offset).ok()?;
    Header::parse(&bytes).ok()
}

/// The record that follows one that ends at `end`, and its offset.
pub(crate) fn next_header(pack: &impl FileExt, end: u64) -> Option<(u64, Header)> {
    let mut first = [0];
    pack.read_exact_at(&mut first, end).ok()?;
    let offset = if first == [0] { aligned(end) } else { end };
    Some((offset, read_header(pack, offset)?))
}

/// What cannot be read is no different from what is damaged: both get replaced.
pub(crate) fn read_record(pack: &impl FileExt, offset: u64, bytes: usize) -> Option<Record> {
    let mut record = vec![0; bytes];
    pack.read_exact_at(&mut record, offset).ok()?;
    Record::take(&mut record.into()).ok()
}

/// Whether bytes that could not be read may still be there.
pub(crate) fn may_pass(error: &io::Error) -> bool {
    use io::ErrorKind::{NotADirectory, NotFound, UnexpectedEof};
    !matches!(error.kind(), NotFound | NotADirectory | UnexpectedEof)
}
