//! PBKDF2 for `hashlib`. OpenSSL's copies three contexts, with their allocations, in each round.

use std::ffi::{c_int, c_void};

const SHA256: c_int = 672;
const SHA512: c_int = 674;

unsafe extern "C" {
    fn EVP_MD_get_type(digest: *const c_void) -> c_int;
    fn PKCS5_PBKDF2_HMAC(
        password: *const u8,
        password_bytes: c_int,
        salt: *const u8,
        salt_bytes: c_int,
        rounds: c_int,
        digest: *const c_void,
        key_bytes: c_int,
        key: *mut u8,
    ) -> c_int;
}

/// It takes what OpenSSL's does. `_hashopenssl.c` has checked that no number is negative.
#[unsafe(no_mangle)]
unsafe extern "C" fn engine_pbkdf2(
    password: *const u8,
    password_bytes: c_int,
    salt: *const u8,
    salt_bytes: c_int,
    rounds: c_int,
    digest: *const c_void,
    key_bytes: c_int,
    key: *mut u8,
) -> c_int {
    // SAFETY: each pointer is to a buffer of Python's, with that length.
    unsafe {
        let derive = match EVP_MD_get_type(digest) {
            SHA256 => pbkdf2::pbkdf2_hmac::<sha2::Sha256>,
            SHA512 => pbkdf2::pbkdf2_hmac::<sha2::Sha512>,
            _ => {
                return PKCS5_PBKDF2_HMAC(
                    password,
                    password_bytes,
                    salt,
                    salt_bytes,
                    rounds,
                    digest,
                    key_bytes,
                    key,
                );
            }
        };
        let slice = |start, bytes: c_int| std::slice::from_raw_parts(start, bytes as usize);
        let key = std::slice::from_raw_parts_mut(key, key_bytes as usize);
        derive(slice(password, password_bytes), slice(salt, salt_bytes), rounds as u32, key);
    }
    1
}
