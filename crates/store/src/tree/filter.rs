//! A Bloom filter, which says without a read that a segment lacks a key.
//!
//! It holds the keys' prefixes, so that it also answers for a scan within one prefix, such as that
//! for a service's newest generation. Where prefixes tell few keys apart, it holds whole keys too.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Keys;

/// A space and a hash.
const PREFIX_BYTES: usize = 9;
/// About one absent key in 200 passes.
const BITS_PER_HASH: usize = 12;
const BITS_SET: u32 = 6;
/// All bits of one hash lie in one line of the CPU's cache.
const LINE_BYTES: usize = 64;
const LINE_BITS: usize = 8 * LINE_BYTES;

#[derive(Clone, Copy)]
pub(crate) struct Probe {
    prefix: u64,
    key: Option<u64>,
}

impl Probe {
    pub fn of_key(key: &[u8]) -> Probe {
        Probe { prefix: xxh3_64(&key[..key.len().min(PREFIX_BYTES)]), key: Some(xxh3_64(key)) }
    }

    /// None unless all the keys have one prefix.
    pub fn of_keys(keys: &Keys) -> Option<Probe> {
        let prefix = keys.start.get(..PREFIX_BYTES)?;
        keys.end.as_ref()?.starts_with(prefix).then(|| Probe { prefix: xxh3_64(prefix), key: None })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Filter {
    has_keys: bool,
    lines: Bytes,
}

impl Filter {
    /// `probes` are those of at least one key, in the order of the keys.
    pub fn of(probes: &[Probe]) -> Filter {
        let mut hashes: Vec<u64> = probes.iter().map(|probe| probe.prefix).collect();
        hashes.dedup();
        let has_keys = 2 * hashes.len() < probes.len();
        hashes.extend(probes.iter().filter_map(|probe| probe.key.filter(|_| has_keys)));
        let mut lines = vec![0; (hashes.len() * BITS_PER_HASH).div_ceil(LINE_BITS) * LINE_BYTES];
        for hash in hashes {
            bits(hash, lines.len()).for_each(|bit| lines[bit / 8] |= 1 << (bit % 8));
        }
        Filter { has_keys, lines: lines.into() }
    }

    pub fn bytes(&self) -> usize {
        self.lines.len()
    }

    pub fn passes(&self, probe: Probe) -> bool {
        let hash = probe.key.filter(|_| self.has_keys).unwrap_or(probe.prefix);
        bits(hash, self.lines.len()).all(|bit| self.lines[bit / 8] & (1 << (bit % 8)) != 0)
    }
}

fn bits(hash: u64, filter_bytes: usize) -> impl Iterator<Item = usize> {
    let line = ((u128::from(hash) * (filter_bytes / LINE_BYTES) as u128) >> u64::BITS) as usize;
    let bit = move |turn| (hash >> (turn * LINE_BITS.ilog2())) as usize % LINE_BITS;
    (0..BITS_SET).map(move |turn| line * LINE_BITS + bit(turn))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_its_keys_pass_and_few_others() {
        for keys_per_prefix in [1, 2, 50] {
            let probe = |number: u64| {
                let parts = [number / keys_per_prefix, number].map(u64::to_be_bytes);
                Probe::of_key(&[&[7][..], &parts.concat()].concat())
            };
            let filter = Filter::of(&(0..2000).map(probe).collect::<Vec<_>>());
            assert!((0..2000).map(probe).all(|it| filter.passes(it)));
            assert!((0..2000).map(probe).all(|it| filter.passes(Probe { key: None, ..it })));
            assert!((2000..22_000).filter(|it| filter.passes(probe(*it))).count() < 200);
        }
    }
}
