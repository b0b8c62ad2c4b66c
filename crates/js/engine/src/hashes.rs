//! Digests, and the keyed functions that are built on them.

use hmac::{Hmac, KeyInit, Mac};
use sha2::Digest;

use crate::values::{Bytes, Result, export};

export!(
    digest(hash, data),
    hkdf(hash, key, salt, info, length),
    hmac(hash, key, data),
    hmac_verify(hash, key, data, signature),
    pbkdf2(hash, password, salt, rounds, length),
    scrypt(password, salt, log_cost, block_size, lanes, length),
);

/// Evaluates `$use` with `$Hash` as the type of the named hash.
macro_rules! with_hash {
    ($name:expr, $Hash:ident => $use:expr) => {
        with_hash!($name, $Hash => $use;
            "MD5" md5::Md5, "SHA-1" sha1::Sha1, "SHA-224" sha2::Sha224,
            "SHA-256" sha2::Sha256, "SHA-384" sha2::Sha384, "SHA-512" sha2::Sha512)
    };
    ($name:expr, $Hash:ident => $use:expr; $($known:literal $type:ty),*) => {
        match &*$name {
            $($known => {
                type $Hash = $type;
                $use
            })*
            other => Err(format!("{other} is no hash"))?,
        }
    };
}
pub(crate) use with_hash;

fn digest(hash: String, data: Bytes) -> Result<Bytes> {
    Ok(with_hash!(hash, H => Bytes::of(H::digest(&*data))))
}

fn hmac(hash: String, key: Bytes, data: Bytes) -> Result<Bytes> {
    Ok(with_hash!(hash, H => {
        Bytes::of(Hmac::<H>::new_from_slice(&key)?.chain_update(&*data).finalize().into_bytes())
    }))
}

fn hmac_verify(hash: String, key: Bytes, data: Bytes, signature: Bytes) -> Result<bool> {
    Ok(with_hash!(hash, H => {
        Hmac::<H>::new_from_slice(&key)?.chain_update(&*data).verify_slice(&signature).is_ok()
    }))
}

fn hkdf(hash: String, key: Bytes, salt: Bytes, info: Bytes, length: usize) -> Result<Bytes> {
    let mut derived = vec![0; length];
    with_hash!(hash, H => hkdf::Hkdf::<H>::new(Some(&salt), &key).expand(&info, &mut derived)?);
    Ok(Bytes(derived))
}

fn pbkdf2(hash: String, password: Bytes, salt: Bytes, rounds: u32, length: usize) -> Result<Bytes> {
    if rounds == 0 {
        Err("PBKDF2 needs at least one iteration")?;
    }
    let mut derived = vec![0; length];
    with_hash!(hash, H => pbkdf2::pbkdf2_hmac::<H>(&password, &salt, rounds, &mut derived));
    Ok(Bytes(derived))
}

fn scrypt(
    password: Bytes,
    salt: Bytes,
    log_cost: u8,
    block_size: u32,
    lanes: u32,
    length: usize,
) -> Result<Bytes> {
    let mut derived = vec![0; length];
    let parameters = scrypt::Params::new(log_cost, block_size, lanes)?;
    scrypt::scrypt(&password, &salt, &parameters, &mut derived)?;
    Ok(Bytes(derived))
}
