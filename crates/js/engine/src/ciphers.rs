//! AES, in the four modes of Web Crypto.

use aes::cipher::block_padding::Pkcs7;
use aes::cipher::consts::{U12, U16};
use aes::cipher::{BlockModeDecrypt, BlockModeEncrypt, KeyInit, KeyIvInit, StreamCipher};
use aes_gcm::AesGcm;
use aes_gcm::aead::{Aead, Payload};

use crate::values::{Bytes, Result, export};

const BLOCK_BYTES: usize = 16;

export!(
    aes_cbc(encrypts, key, iv, data),
    aes_ctr(key, counter, counter_bits, data),
    aes_gcm(encrypts, key, iv, additional, data),
    aes_kw(encrypts, key, data),
);

/// Evaluates `$use` with `$Aes` as the cipher for a key of that length.
macro_rules! with_aes {
    ($key:expr, $Aes:ident => $use:expr) => {
        with_aes!($key, $Aes => $use; 16 aes::Aes128, 24 aes::Aes192, 32 aes::Aes256)
    };
    ($key:expr, $Aes:ident => $use:expr; $($length:literal $type:ty),*) => {
        match $key.len() {
            $($length => {
                type $Aes = $type;
                $use
            })*
            _ => Err("an AES key has 128, 192 or 256 bits")?,
        }
    };
}

fn aes_gcm(encrypts: bool, key: Bytes, iv: Bytes, additional: Bytes, data: Bytes) -> Result<Bytes> {
    fn apply<A: Aead + KeyInit>(
        encrypts: bool,
        key: &[u8],
        iv: &[u8],
        data: Payload,
    ) -> Result<Bytes> {
        let (cipher, iv) = (A::new_from_slice(key)?, iv.try_into()?);
        let done = if encrypts { cipher.encrypt(iv, data) } else { cipher.decrypt(iv, data) };
        Ok(Bytes(done.or(Err("the data does not match its tag"))?))
    }
    let data = Payload { msg: &data, aad: &additional };
    with_aes!(key, Aes => match iv.len() {
        12 => apply::<AesGcm<Aes, U12>>(encrypts, &key, &iv, data),
        16 => apply::<AesGcm<Aes, U16>>(encrypts, &key, &iv, data),
        _ => Err("AES-GCM takes an iv of 12 or 16 bytes here")?,
    })
}

fn aes_cbc(encrypts: bool, key: Bytes, iv: Bytes, data: Bytes) -> Result<Bytes> {
    Ok(Bytes(with_aes!(key, Aes => match encrypts {
        true => cbc::Encryptor::<Aes>::new_from_slices(&key, &iv)?.encrypt_padded_vec::<Pkcs7>(&data),
        false => cbc::Decryptor::<Aes>::new_from_slices(&key, &iv)?.decrypt_padded_vec::<Pkcs7>(&data)?,
    })))
}

/// Only the last `counter_bits` count up, and they wrap around.
fn aes_ctr(key: Bytes, counter: Bytes, counter_bits: u32, Bytes(mut data): Bytes) -> Result<Bytes> {
    let first = u128::from_be_bytes((*counter).try_into().or(Err("a counter has 16 bytes"))?);
    let fixed_bits = 128u32.checked_sub(counter_bits);
    let mask =
        fixed_bits.and_then(|it| u128::MAX.checked_shr(it)).ok_or("the length is 1 to 128")?;
    if (data.len().saturating_sub(1) / BLOCK_BYTES) as u128 > mask {
        Err("the counter would repeat")?;
    }
    let until_wrap = (mask - (first & mask)).saturating_add(1).saturating_mul(BLOCK_BYTES as u128);
    let until_wrap = until_wrap.min(data.len() as u128) as usize;
    let (before, after) = data.split_at_mut(until_wrap);
    for (counter, part) in [(first, before), (first & !mask, after)] {
        with_aes!(key, Aes => {
            ctr::Ctr128BE::<Aes>::new_from_slices(&key, &counter.to_be_bytes())?.apply_keystream(part)
        });
    }
    Ok(Bytes(data))
}

fn aes_kw(encrypts: bool, key: Bytes, data: Bytes) -> Result<Bytes> {
    let room = &mut vec![0; data.len() + aes_kw::IV_LEN];
    Ok(Bytes::of(with_aes!(key, Aes => {
        let cipher = aes_kw::AesKw::<Aes>::new_from_slice(&key)?;
        if encrypts { cipher.wrap_key(&data, room)? } else { cipher.unwrap_key(&data, room)? }
    })))
}
