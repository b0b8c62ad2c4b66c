//! How the store's own records become bytes, and how those that nothing points at are checked.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_state::DiskError;
pub(crate) use torpor_state::encode_onto;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::disk::failed;

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_onto(&mut bytes, value);
    bytes
}

/// The bytes have passed their checksum, so an error is no damage, and no reason to give them up.
pub(crate) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DiskError> {
    postcard::from_bytes(bytes).map_err(unreadable)
}

pub(crate) fn unreadable(error: impl std::fmt::Display) -> DiskError {
    failed(format_args!("this torpor cannot read a record: {error}"))
}

pub(crate) fn compress(bytes: &[u8]) -> Vec<u8> {
    lz4::block::compress(bytes, None, true).expect("it is under 2 GiB")
}

pub(crate) fn expand(compressed: &[u8]) -> Result<Bytes, DiskError> {
    lz4::block::decompress(compressed, None).map(Bytes::from).map_err(unreadable)
}

fn checksum(purpose: &[u8], value: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(value, xxh3_64(purpose)).to_le_bytes()
}

/// Exactly `bytes` long, with a checksum at its end.
pub(crate) fn seal(purpose: &[u8], value: &impl Serialize, bytes: usize) -> Vec<u8> {
    let (mut sealed, padded) = (encode(value), bytes - size_of::<u64>());
    assert!(sealed.len() <= padded, "a record fits its place");
    sealed.resize(padded, 0);
    sealed.extend(checksum(purpose, &sealed));
    sealed
}

pub(crate) fn unseal<'a>(purpose: &[u8], sealed: &'a [u8]) -> Option<&'a [u8]> {
    let (value, sum) = sealed.split_last_chunk()?;
    (*sum == checksum(purpose, value)).then_some(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_is_accepted_only_whole_and_for_its_own_purpose() {
        let sealed = seal(b"one", &"value", 32);
        assert_eq!(decode::<&str>(unseal(b"one", &sealed).unwrap()).unwrap(), "value");
        assert_eq!(unseal(b"two", &sealed), None);
        for index in 0..sealed.len() {
            let mut flipped = sealed.clone();
            flipped[index] ^= 1;
            assert_eq!(unseal(b"one", &flipped), None);
            assert_eq!(unseal(b"one", &sealed[..index]), None);
        }
    }
}
