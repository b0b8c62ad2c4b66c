//! Keys on elliptic curves. A private key is its scalar's bytes, and a public one is its point's, uncompressed.

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use p256::ecdsa::signature::hazmat::{PrehashSigner, PrehashVerifier};
use p256::elliptic_curve::Generate;
use p256::elliptic_curve::sec1::ToSec1Point;
use p256::pkcs8::{DecodePrivateKey, DecodePublicKey, EncodePrivateKey, EncodePublicKey};
use x25519_dalek::{X25519_BASEPOINT_BYTES, x25519};

use crate::system::{HostRandom, random_bytes};
use crate::values::{Bytes, Result, export};

export!(
    curve_agree(curve, private, public),
    curve_export(curve, format, key),
    curve_generate(curve),
    curve_import(curve, format, data),
    curve_public(curve, private),
    curve_sign(curve, private, message),
    curve_verify(curve, public, message, signature),
);

/// Evaluates `$use` with `$nist` as the crate of the named curve.
macro_rules! with_curve {
    ($name:expr, $nist:ident => $use:expr) => {
        with_curve!($name, $nist => $use; "P-256" p256, "P-384" p384, "P-521" p521)
    };
    ($name:expr, $nist:ident => $use:expr; $($known:literal $library:ident),*) => {
        match &*$name {
            $($known => {
                use $library as $nist;
                $use
            })*
            other => Err(format!("{other} is no curve"))?,
        }
    };
}

fn is_25519(curve: &str) -> bool {
    matches!(curve, "Ed25519" | "X25519")
}

fn key_25519(key: &[u8]) -> Result<[u8; 32]> {
    Ok(key.try_into().or(Err("the key must have 32 bytes"))?)
}

/// What precedes the key's bytes in that format, by RFC 8410.
fn prefix_25519(curve: &str, format: &str) -> Vec<u8> {
    let algorithm = [0x30, 5, 6, 3, 43, 101, if curve == "X25519" { 110 } else { 112 }];
    match format {
        "spki" => [&[0x30, 42], &algorithm[..], &[3, 33, 0]].concat(),
        "pkcs8" => [&[0x30, 46, 2, 1, 0], &algorithm[..], &[4, 34, 4, 32]].concat(),
        _ => Vec::new(),
    }
}

fn curve_generate(curve: String) -> Result<Bytes> {
    if is_25519(&curve) {
        return random_bytes(32);
    }
    Ok(with_curve!(curve, nist => {
        Bytes::of(nist::SecretKey::generate_from_rng(&mut HostRandom).to_bytes())
    }))
}

fn curve_public(curve: String, private: Bytes) -> Result<Bytes> {
    Ok(match &*curve {
        "Ed25519" => Bytes::of(SigningKey::from(key_25519(&private)?).verifying_key()),
        "X25519" => Bytes::of(x25519(key_25519(&private)?, X25519_BASEPOINT_BYTES)),
        _ => with_curve!(curve, nist => {
            Bytes::of(nist::SecretKey::from_slice(&private)?.public_key().to_sec1_point(false))
        }),
    })
}

fn curve_import(curve: String, format: String, data: Bytes) -> Result<Bytes> {
    if is_25519(&curve) {
        let key = data.strip_prefix(&*prefix_25519(&curve, &format));
        return key_25519(key.ok_or("the key is not for this curve")?).map(Bytes::of);
    }
    Ok(with_curve!(curve, nist => match &*format {
        "pkcs8" => Bytes::of(nist::SecretKey::from_pkcs8_der(&data)?.to_bytes()),
        "spki" => Bytes::of(nist::PublicKey::from_public_key_der(&data)?.to_sec1_point(false)),
        _ => Bytes::of(nist::PublicKey::from_sec1_bytes(&data)?.to_sec1_point(false)),
    }))
}

fn curve_export(curve: String, format: String, key: Bytes) -> Result<Bytes> {
    if is_25519(&curve) {
        return Ok(Bytes([prefix_25519(&curve, &format), key.0].concat()));
    }
    Ok(with_curve!(curve, nist => match &*format {
        "pkcs8" => Bytes::of(nist::SecretKey::from_slice(&key)?.to_pkcs8_der()?.as_bytes()),
        "spki" => Bytes::of(nist::PublicKey::from_sec1_bytes(&key)?.to_public_key_der()?),
        _ => key,
    }))
}

/// For ECDSA the message is a digest.
fn curve_sign(curve: String, private: Bytes, message: Bytes) -> Result<Bytes> {
    if curve == "Ed25519" {
        return Ok(Bytes::of(SigningKey::from(key_25519(&private)?).sign(&message).to_bytes()));
    }
    Ok(with_curve!(curve, nist => {
        let key = nist::ecdsa::SigningKey::from_slice(&private)?;
        let signature: nist::ecdsa::Signature = key.sign_prehash(&message)?;
        Bytes::of(signature.to_bytes())
    }))
}

fn curve_verify(curve: String, public: Bytes, message: Bytes, signature: Bytes) -> Result<bool> {
    let verdict = match &*curve {
        "Ed25519" => VerifyingKey::from_bytes(&key_25519(&public)?).and_then(|key| {
            key.verify_strict(&message, &ed25519_dalek::Signature::from_slice(&signature)?)
        }),
        _ => with_curve!(curve, nist => {
            let key = nist::ecdsa::VerifyingKey::from_sec1_bytes(&public)?;
            let signature = nist::ecdsa::Signature::from_slice(&signature);
            signature.and_then(|signature| key.verify_prehash(&message, &signature))
        }),
    };
    Ok(verdict.is_ok())
}

fn curve_agree(curve: String, private: Bytes, public: Bytes) -> Result<Bytes> {
    if curve == "X25519" {
        let shared = Some(x25519(key_25519(&private)?, key_25519(&public)?));
        return Ok(Bytes::of(shared.filter(|it| *it != [0; 32]).ok_or("the public key is weak")?));
    }
    Ok(with_curve!(curve, nist => {
        let private = nist::SecretKey::from_slice(&private)?.to_nonzero_scalar();
        let public = nist::PublicKey::from_sec1_bytes(&public)?;
        Bytes::of(nist::ecdh::diffie_hellman(private, public.as_affine()).raw_secret_bytes())
    }))
}
