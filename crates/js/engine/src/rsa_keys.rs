//! RSA. A key is its numbers in the order of a JWK: n and e, and for a private one d, p, q, dp, dq and qi.

use rsa::pkcs8::{DecodePrivateKey, DecodePublicKey, EncodePrivateKey, EncodePublicKey};
use rsa::traits::{PrivateKeyParts, PublicKeyParts};
use rsa::{BoxedUint, Oaep, Pkcs1v15Sign, PrivateKey, Pss, PublicKey};

use crate::hashes::with_hash;
use crate::system::HostRandom;
use crate::values::{Bytes, Result, export};

export!(
    rsa_export(key),
    rsa_generate(bits, exponent),
    rsa_import(is_private, der),
    rsa_oaep(encrypts, key, hash, label, data),
    rsa_sign(key, hash, salt_length, digest),
    rsa_verify(key, hash, salt_length, digest, signature),
);

type Key = Vec<Bytes>;

fn number(bytes: &Bytes) -> BoxedUint {
    let zeros = bytes.iter().take_while(|it| **it == 0).count();
    BoxedUint::from_be_slice_vartime(if zeros == bytes.len() { &[0] } else { &bytes[zeros..] })
}

fn listed(numbers: &[&BoxedUint]) -> Key {
    numbers.iter().map(|it| Bytes(it.to_be_bytes_trimmed_vartime().into())).collect()
}

fn public(key: &Key) -> Result<PublicKey> {
    let [n, e, ..] = &key[..] else { Err("the key lacks a number")? };
    Ok(PublicKey::new(number(n), number(e))?)
}

fn private(key: &Key) -> Result<PrivateKey> {
    let [n, e, d, p, q, ..] = &key[..] else { Err("the key lacks a number")? };
    Ok(PrivateKey::from_components(number(n), number(e), number(d), vec![number(p), number(q)])?)
}

fn numbers_of(key: PrivateKey) -> Result<Key> {
    let ([p, q], Some(dp), Some(dq), Some(qi)) =
        (key.primes(), key.dp(), key.dq(), key.crt_coefficient())
    else {
        Err("the key must have two primes")?
    };
    Ok(listed(&[key.n(), key.e(), key.d(), p, q, dp, dq, &qi]))
}

fn rsa_generate(bits: usize, exponent: Bytes) -> Result<Key> {
    // The search for primes would never end.
    if exponent.last().is_none_or(|it| it % 2 == 0) {
        Err("the public exponent must be odd")?;
    }
    numbers_of(PrivateKey::new_with_exp(&mut HostRandom, bits, number(&exponent))?)
}

fn rsa_import(is_private: bool, der: Bytes) -> Result<Key> {
    if is_private {
        return numbers_of(PrivateKey::from_pkcs8_der(&der)?);
    }
    let key = PublicKey::from_public_key_der(&der)?;
    Ok(listed(&[key.n(), key.e()]))
}

fn rsa_export(key: Key) -> Result<Bytes> {
    Ok(match key.len() {
        2 => Bytes::of(public(&key)?.to_public_key_der()?),
        _ => Bytes::of(private(&key)?.to_pkcs8_der()?.as_bytes()),
    })
}

/// With PSS if there is a salt's length, and else with PKCS #1 v1.5.
fn rsa_sign(key: Key, hash: String, salt_length: Option<usize>, digest: Bytes) -> Result<Bytes> {
    let (key, random) = (private(&key)?, &mut HostRandom);
    Ok(Bytes(with_hash!(hash, H => match salt_length {
        Some(length) => key.sign_with_rng(random, Pss::<H>::new_blinded_with_salt(length), &digest)?,
        None => key.sign_with_rng(random, Pkcs1v15Sign::new::<H>(), &digest)?,
    })))
}

fn rsa_verify(
    key: Key,
    hash: String,
    salt_length: Option<usize>,
    digest: Bytes,
    signature: Bytes,
) -> Result<bool> {
    let key = public(&key)?;
    let verdict = with_hash!(hash, H => match salt_length {
        Some(length) => key.verify(Pss::<H>::new_with_salt(length), &digest, &signature),
        None => key.verify(Pkcs1v15Sign::new::<H>(), &digest, &signature),
    });
    Ok(verdict.is_ok() && signature.len() == key.size())
}

fn rsa_oaep(encrypts: bool, key: Key, hash: String, label: Bytes, data: Bytes) -> Result<Bytes> {
    Ok(Bytes(with_hash!(hash, H => {
        let padding = Oaep::<H>::new_with_label(label.0);
        match encrypts {
            true => public(&key)?.encrypt(&mut HostRandom, padding, &data)?,
            false => private(&key)?.decrypt_blinded(&mut HostRandom, padding, &data)?,
        }
    })))
}
