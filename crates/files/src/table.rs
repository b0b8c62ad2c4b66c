//! A listing as it is stored: a hash table with a block for each bucket, and an entry for each segment of a file.
//!
//! The record's length gives the number of buckets, so a lookup reads one block and nothing before it.
//! Keys depend on the listing's digest, so nobody can choose paths that fill one bucket.

use bytes::{Buf, BufMut};
use torpor_model::Digest;
use torpor_model::files::part_name;

use crate::blocks::{DATA_BYTES, Read, Target, bucket_of, store_part};
use crate::listing::Listing;

const ENTRY_BYTES: usize = 2 * size_of::<u128>() + size_of::<(u64, Digest)>() + size_of::<u32>();
const BUCKET_ENTRIES: usize = DATA_BYTES / ENTRY_BYTES;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(u128);

#[derive(Clone, Copy)]
pub(crate) struct Entry {
    /// The start of the file's digest.
    pub tag: u128,
    pub file_bytes: u64,
    /// The name of the record that has the segment.
    pub part: Digest,
    pub offset: u32,
}

fn start_of(digest: Digest) -> u128 {
    (&digest.0[..]).get_u128()
}

/// The blocks of a valid listing with this digest.
pub fn store_listing(digest: Digest, listing: &Listing) -> Vec<u8> {
    let names = Vec::from_iter(listing.parts.iter().map(|part| part_name(part.digest)));
    let mut entries = Vec::with_capacity(listing.files.len());
    for (path, file) in &listing.files {
        let mut places = file.at.iter().map(|(part, offset)| (names[*part as usize], *offset));
        // An empty file lies nowhere.
        let first = places.next().unwrap_or((digest, 0));
        for (segment, (part, offset)) in (0..).zip([first].into_iter().chain(places)) {
            let entry = Entry { tag: start_of(file.digest), file_bytes: file.size, part, offset };
            entries.push((Key::of(digest, path, segment), entry));
        }
    }
    entries.sort_unstable_by_key(|(key, _)| *key);
    let divided = |buckets| {
        entries.chunk_by(move |one, next| one.0.bucket(buckets) == next.0.bucket(buckets))
    };
    let mut buckets = entries.len().div_ceil(BUCKET_ENTRIES);
    while divided(buckets).any(|bucket| bucket.len() > BUCKET_ENTRIES) {
        buckets += buckets.div_ceil(32);
    }
    let mut table = Vec::with_capacity(buckets * DATA_BYTES);
    for bucket in divided(buckets) {
        table.resize(bucket[0].0.bucket(buckets) * DATA_BYTES, 0);
        for (Key(key), Entry { tag, file_bytes, part, offset }) in bucket {
            table.put_u128(*key);
            table.put_u128(*tag);
            table.put_u64(*file_bytes);
            table.put_u32(*offset);
            table.put_slice(&part.0);
        }
    }
    // The last bucket may be empty, and must still have a block.
    table.resize(table.len().max((buckets - 1) * DATA_BYTES + 1), 0);
    store_part(digest, &table)
}

impl Key {
    pub fn of(listing: Digest, path: &str, segment: u64) -> Key {
        let text = [&listing.0[..16], &segment.to_le_bytes(), path.as_bytes()].concat();
        Key(start_of(Digest::of(&text)))
    }

    fn hash(self) -> u64 {
        (self.0 >> u64::BITS) as u64
    }

    fn bucket(self, buckets: usize) -> usize {
        bucket_of(self.hash(), buckets)
    }

    pub fn read(self, listing: Digest) -> Read {
        Read { name: listing, target: Target::Bucket(self.hash()) }
    }

    /// `bucket` is what [`Key::read`] gave.
    pub fn find(self, bucket: &[u8]) -> Option<Entry> {
        let key = self.0.to_be_bytes();
        let mut fields = bucket.chunks_exact(ENTRY_BYTES).find_map(|it| it.strip_prefix(&key))?;
        let (tag, file_bytes, offset) = (fields.get_u128(), fields.get_u64(), fields.get_u32());
        Some(Entry { tag, file_bytes, offset, part: Digest(*fields.first_chunk()?) })
    }
}
