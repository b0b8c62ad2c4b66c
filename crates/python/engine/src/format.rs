//! The format of an archive, for the engine that reads it and the build that writes it.
//!
//! An archive is a header, a hash table of its paths, and their contents. So a lookup reads one small piece,
//! and the reader needs no state. A content is the ends of its parts, and then those, each deflated.

pub const PART_BYTES: usize = 64 << 10;
/// The number of slots, and the time of the build in ns.
pub const HEADER_BYTES: usize = 12;
pub const SLOT_BYTES: usize = 25;

/// The top folder of each archive after the first, which has all other paths.
pub const MOUNTS: [&str; 3] = ["framework", "packages", "app"];
/// The folder whose files lie in the guest's memory. The first archive has only its name.
pub const TEMPORARY: &str = "tmp";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    File = 1,
    /// Its content has each name after [`FILE`] or [`FOLDER`], and before a zero.
    Folder,
    /// It has a name and a size, and no content: the library's source.
    Stripped,
    /// Its content says why it was left out.
    WithheldFile,
    WithheldFolder,
    /// `/dev/urandom`
    Random,
}

pub const FILE: u8 = b'f';
pub const FOLDER: u8 = b'd';

#[derive(Clone, Copy, Debug)]
pub struct Slot {
    pub hash: u64,
    pub kind: Kind,
    pub bytes: u32,
    /// Where its content starts.
    pub place: u32,
    /// For a file, zero stands for the time of the build.
    pub modified_ns: u64,
}

/// FNV-1a, of a path with no slash at either end. It also serves as the inode.
pub fn hash(path: &[u8]) -> u64 {
    path.iter()
        .fold(0xcbf2_9ce4_8422_2325, |sum, it| (sum ^ u64::from(*it)).wrapping_mul(0x100_0000_01b3))
}

/// A path has the first free slot from here on. The table has further slots, and its last is free.
pub fn home(hash: u64, slots: u32) -> usize {
    ((hash >> 20) % u64::from(slots)) as usize
}

impl Kind {
    pub fn is_folder(self) -> bool {
        matches!(self, Kind::Folder | Kind::WithheldFolder)
    }
}

#[allow(dead_code, reason = "each side uses one of these")]
impl Slot {
    pub fn encode(&self) -> Vec<u8> {
        let (hash, modified) = (self.hash.to_le_bytes(), self.modified_ns.to_le_bytes());
        let (bytes, place) = (self.bytes.to_le_bytes(), self.place.to_le_bytes());
        [&[self.kind as u8][..], &hash, &bytes, &place, &modified].concat()
    }

    /// None if it is free.
    pub fn decode(slot: &[u8]) -> Option<Slot> {
        use Kind::*;
        let (kind, rest) = slot.split_first()?;
        let (hash, rest) = rest.split_first_chunk()?;
        let (bytes, rest) = rest.split_first_chunk()?;
        let (place, rest) = rest.split_first_chunk()?;
        let kinds = [File, Folder, Stripped, WithheldFile, WithheldFolder, Random];
        Some(Slot {
            hash: u64::from_le_bytes(*hash),
            kind: kinds.into_iter().find(|it| *it as u8 == *kind)?,
            bytes: u32::from_le_bytes(*bytes),
            place: u32::from_le_bytes(*place),
            modified_ns: u64::from_le_bytes(*rest.first_chunk()?),
        })
    }
}
