//! How values lie in files: compressed, and sealed with the key of secrets, as a call's path can hold a secret.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use torpor_model::secret::SecretKey;
use xxhash_rust::xxh3::xxh3_64;

/// Of segments and of the open file. Encodings are positional, so add variants only at the end.
pub(crate) const MAGIC: [u8; 8] = *b"TORLOG\x00\x01";
const LEVEL: i32 = 1;
const PLAIN: u8 = 0;
const COMPRESSED: u8 = 1;
/// Less than this gains too little.
const COMPRESSED_BYTES_MIN: usize = 256;

/// A node that has no key has no secrets either.
pub(crate) struct Codec(pub Option<SecretKey>);

pub(crate) fn damaged() -> io::Error {
    io::ErrorKind::InvalidData.into()
}

impl Codec {
    pub fn encode(&self, value: &impl Serialize) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(value).expect("it has no unsized list");
        if bytes.len() < COMPRESSED_BYTES_MIN {
            bytes.push(PLAIN);
        } else {
            bytes = zstd::bulk::compress(&bytes, LEVEL).expect("the level is valid");
            bytes.push(COMPRESSED);
        }
        match &self.0 {
            Some(key) => key.seal_log(&bytes),
            None => {
                bytes.extend(xxh3_64(&bytes).to_le_bytes());
                bytes
            }
        }
    }

    pub fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> io::Result<T> {
        let mut bytes = match &self.0 {
            Some(key) => key.open_log(bytes),
            None => (bytes.split_last_chunk())
                .filter(|(bytes, sum)| xxh3_64(bytes).to_le_bytes() == **sum)
                .map(|(bytes, _)| bytes.to_vec()),
        }
        .ok_or_else(damaged)?;
        if bytes.pop() == Some(COMPRESSED) {
            bytes = zstd::decode_all(&bytes[..]).map_err(|_| damaged())?;
        }
        postcard::from_bytes(&bytes).map_err(|_| damaged())
    }
}
