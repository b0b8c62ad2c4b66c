//! Native code as it is stored and sent: a header, then Wasmtime's serialized component.
//!
//! An artifact is derived data, and can always be compiled again from its component. The checksum
//! finds damage, not forgery, so artifacts must come only from a compiler or an authenticated peer.

use std::hash::{Hash, Hasher};
use std::sync::LazyLock;

use torpor_model::Digest;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use crate::engine;

pub const BYTES_MAX: usize = 1 << 30;
pub const HEADER_BYTES: usize = 76;

const MAGIC: [u8; 8] = *b"torpor\0a";
/// Raise it when code that an earlier build stored would no longer link, or must not run.
const VERSION: u32 = 3;

/// Why some bytes are not the native code that was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unusable {
    #[error("it is not a native code artifact")]
    NotAnArtifact,
    #[error("it has format version {0}, and this build reads version {VERSION}")]
    Version(u32),
    #[error("it was compiled for another engine")]
    OtherEngine,
    #[error("it was compiled from another component")]
    OtherComponent,
    #[error("it is truncated or damaged")]
    Damaged,
}

/// Equal between two builds exactly when each can run the other's artifacts.
pub fn fingerprint() -> u64 {
    static FINGERPRINT: LazyLock<u64> = LazyLock::new(|| {
        let engine = wasmtime::Engine::new(&engine::native_config())
            .expect("the engine's settings are constants");
        let mut hasher = Xxh3::new();
        (VERSION, engine.precompile_compatibility_hash()).hash(&mut hasher);
        hasher.finish()
    });
    *FINGERPRINT
}

/// Checks that `bytes` are the whole, undamaged native code of `digest` for this engine.
pub fn verify(bytes: &[u8], digest: Digest) -> Result<(), Unusable> {
    let checksum = verify_header(bytes, digest, bytes.len())?;
    if checksum == xxh3_128(&bytes[HEADER_BYTES..]) { Ok(()) } else { Err(Unusable::Damaged) }
}

/// The same for the `start` of an artifact of so many `bytes`, but for its checksum, which it returns.
pub(crate) fn verify_header(start: &[u8], digest: Digest, bytes: usize) -> Result<u128, Unusable> {
    let fields = &mut start.get(..HEADER_BYTES).ok_or(Unusable::NotAnArtifact)?;
    if take(fields) != MAGIC {
        return Err(Unusable::NotAnArtifact);
    }
    let version = u32::from_le_bytes(take(fields));
    if version != VERSION {
        return Err(Unusable::Version(version));
    }
    if u64::from_le_bytes(take(fields)) != fingerprint() {
        return Err(Unusable::OtherEngine);
    }
    if take(fields) != digest.0 {
        return Err(Unusable::OtherComponent);
    }
    if Some(u64::from_le_bytes(take(fields)) as usize) != bytes.checked_sub(HEADER_BYTES) {
        return Err(Unusable::Damaged);
    }
    Ok(u128::from_le_bytes(take(fields)))
}

pub(crate) fn seal(code: &[u8], digest: Digest) -> Vec<u8> {
    [
        &MAGIC[..],
        &VERSION.to_le_bytes(),
        &fingerprint().to_le_bytes(),
        &digest.0,
        &(code.len() as u64).to_le_bytes(),
        &xxh3_128(code).to_le_bytes(),
        code,
    ]
    .concat()
}

fn take<const N: usize>(fields: &mut &[u8]) -> [u8; N] {
    let (field, rest) = fields.split_first_chunk().expect("the fields add up to the header");
    *fields = rest;
    *field
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_bit_and_every_other_length_is_caught() {
        let digest = Digest::of(b"component");
        let sealed = seal(b"native code", digest);
        assert_eq!(verify(&sealed, digest), Ok(()));
        for bit in 0..sealed.len() * 8 {
            let mut damaged = sealed.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(verify(&damaged, digest).is_err(), "bit {bit}");
        }
        for length in 0..sealed.len() {
            assert!(verify(&sealed[..length], digest).is_err(), "length {length}");
        }
        assert_eq!(verify(&[&sealed[..], b"\0"].concat(), digest), Err(Unusable::Damaged));
        assert_eq!(verify(&sealed, Digest::of(b"another")), Err(Unusable::OtherComponent));
    }
}
