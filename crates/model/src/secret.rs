//! Secrets: variables that only their guest sees in the clear.
//!
//! The node that takes a secret seals it before it reaches the core, a log or a peer. Sealing is
//! AES-SIV bound to the service and the name, so a sealed value opens nowhere else. It has no
//! nonce, so that a change which is sent again is still the same change.

mod fingerprints;
mod forms;

use std::collections::BTreeMap;
use std::fmt;

use aes_siv::KeyInit;
use aes_siv::siv::Aes128Siv;
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::fingerprints::Fingerprints;
pub use self::forms::telling_lines;
use crate::activation::Secrets;
use crate::preparation::{ImageKey, ImageRef};
use crate::text::{Invalid, quote};
use crate::{CallKey, Code, Digest, Problem, ServiceId, Size};

pub const SECRETS_MAX: usize = 64;
/// The names and the sealed values of one revision together.
pub const SECRETS_BYTES_MAX: usize = 32 << 10;
const NAME_BYTES_MAX: usize = 128;
const PRIVATE_KEY: &str = "private key";
const LOG: &str = "log";

/// The same on every node of a cluster, and never in a data folder.
#[derive(Clone, PartialEq, Eq)]
pub struct SecretKey(pub [u8; 32]);

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed(Bytes);

/// A revision's secrets. In JSON they are only a list of names.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SealedSecrets(pub BTreeMap<String, Sealed>);

impl Sealed {
    /// Without its [forms].
    pub(crate) fn bytes(&self) -> &[u8] {
        forms::split(&self.0).0
    }

    /// As release 0.5.0 sealed it.
    pub(crate) fn drop_forms(&mut self) {
        self.0.truncate(self.bytes().len());
    }
}

impl SecretKey {
    /// For a node without a key, as in a cluster that version 0.1.0 founded.
    pub(crate) const NONE: SecretKey = SecretKey([0; 32]);

    pub fn seal(&self, service: &ServiceId, name: &str, value: &str) -> Result<Sealed, Invalid> {
        validate_name(name)?;
        if value.contains('\0') {
            return Err(Invalid(format!("the secret {name} may hold no NUL")));
        }
        let mut cipher = self.cipher();
        let mut seal = |text: &str| {
            let sealed = cipher.encrypt(binding(service, name), text.as_bytes());
            sealed.expect("three headers are few enough")
        };
        let mut sealed = seal(value);
        forms::append(&mut sealed, value, |it| {
            *seal(it).first_chunk().expect("it starts with the tag")
        });
        Ok(Sealed(sealed.into()))
    }

    fn open(&self, service: &ServiceId, name: &str, sealed: &Sealed) -> Option<String> {
        String::from_utf8(self.cipher().decrypt(binding(service, name), sealed.bytes()).ok()?).ok()
    }

    /// With two headers, it opens as no secret, and only for the same `purpose`.
    pub fn seal_private_key(&self, purpose: &str, der: &[u8]) -> Sealed {
        let sealed = self.cipher().encrypt([PRIVATE_KEY, purpose], der);
        Sealed(sealed.expect("two headers are few enough").into())
    }

    pub fn open_private_key(&self, purpose: &str, sealed: &Sealed) -> Option<Vec<u8>> {
        self.cipher().decrypt([PRIVATE_KEY, purpose], &sealed.0).ok()
    }

    /// With one header, it opens as nothing else.
    pub(crate) fn seal_job(&self, service: &ServiceId, headers: &[u8]) -> Sealed {
        let sealed = self.cipher().encrypt([service.to_string()], headers);
        Sealed(sealed.expect("one header is few enough").into())
    }

    pub(crate) fn open_job(&self, service: &ServiceId, sealed: &Sealed) -> Option<Vec<u8>> {
        self.cipher().decrypt([service.to_string()], &sealed.0).ok()
    }

    /// Its one header is no service, so it opens as nothing else.
    pub fn seal_log(&self, bytes: &[u8]) -> Vec<u8> {
        self.cipher().encrypt([LOG], bytes).expect("one header is few enough")
    }

    pub fn open_log(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        self.cipher().decrypt([LOG], sealed).ok()
    }

    /// A keyed hash of a call's credentials. It differs between calls, so it links none of them.
    pub(crate) fn hash(&self, service: &ServiceId, key: &CallKey, digest: Digest) -> [u8; 16] {
        // With a fourth header, it is never the tag of a sealed secret.
        let headers = binding(service, key.as_str()).into_iter().chain(["credentials"]);
        let sealed =
            self.cipher().encrypt(headers, &digest.0).expect("four headers are few enough");
        *sealed.first_chunk().expect("it starts with the tag")
    }

    /// With one header, it is never the tag of anything else.
    fn image_key(&self, image: Digest) -> ImageKey {
        let sealed = self.cipher().encrypt(["image"], &image.0).expect("one header is few enough");
        ImageKey(*sealed.first_chunk().expect("it starts with the tag"))
    }

    pub(crate) fn image_seed(&self, image: Digest) -> [u8; 32] {
        Digest::of_parts(&[b"torpor seed", &self.image_key(image).0]).0
    }

    fn cipher(&self) -> Aes128Siv {
        Aes128Siv::new(&self.0.into())
    }
}

fn binding<'a>(service: &'a ServiceId, name: &'a str) -> [&'a str; 3] {
    [service.tenant.as_str(), service.service.as_str(), name]
}

pub fn validate_name(name: &str) -> Result<(), Invalid> {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
    if (1..=NAME_BYTES_MAX).contains(&name.len()) && name.bytes().all(plain) {
        return Ok(());
    }
    // A name such as `KEY=value` holds what must not be repeated.
    let shown = quote(name.split_inclusive('=').next().unwrap_or(""));
    Err(Invalid(format!(
        "the name of a secret is 1 to {NAME_BYTES_MAX} letters, digits, \"_\", \"-\" and \".\", \
         not {shown}"
    )))
}

impl SealedSecrets {
    /// The values for a guest, or the refusal of its call.
    pub fn open(&self, key: Option<&SecretKey>, service: &ServiceId) -> Result<Secrets, Problem> {
        let open = |(name, sealed): (&String, &Sealed)| {
            Some((name.clone(), key?.open(service, name, sealed)?))
        };
        self.0.iter().map(open).collect::<Option<_>>().map(Secrets).ok_or_else(|| {
            Code::RouteUnavailable.because(
                "the holder cannot open the service's secrets: its file secrets.key is missing, \
                 or is not the one that sealed them",
            )
        })
    }

    /// For the image that was prepared with these, once `key` has opened them.
    pub fn image(&self, name: Digest, key: Option<&SecretKey>) -> ImageRef {
        let sealing = (!self.0.is_empty()).then(|| key.expect("it has opened the secrets"));
        ImageRef { name, key: sealing.map(|key| key.image_key(name)) }
    }

    /// Whether `key` opens each.
    pub fn fits(&self, key: Option<&SecretKey>, service: &ServiceId) -> impl Iterator<Item = bool> {
        let fits = move |(name, sealed): (&String, _)| key?.open(service, name, sealed);
        self.0.iter().map(move |secret| fits(secret).is_some())
    }

    pub fn validate(&self) -> Result<(), Invalid> {
        let bytes: usize =
            self.0.iter().map(|(name, sealed)| name.len() + sealed.bytes().len()).sum();
        if self.0.len() <= SECRETS_MAX && bytes <= SECRETS_BYTES_MAX {
            return Ok(());
        }
        let size = Size(SECRETS_BYTES_MAX as u64);
        Err(Invalid(format!("a service has up to {SECRETS_MAX} secrets, of {size} together")))
    }
}

impl Serialize for SealedSecrets {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_seq(self.0.keys()) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for SealedSecrets {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if !from.is_human_readable() {
            return BTreeMap::deserialize(from).map(SealedSecrets);
        }
        let names = Vec::<String>::deserialize(from)?;
        Ok(SealedSecrets(names.into_iter().map(|name| (name, Sealed::default())).collect()))
    }
}

/// Reads secrets from a request. A parser's own message could quote a value.
pub fn quietly<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Secrets>, D::Error> {
    let rule = "\"secrets\" must be an object whose values are strings";
    Option::deserialize(from).map_err(|_| serde::de::Error::custom(rule))
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SecretKey")
    }
}

impl fmt::Debug for Sealed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Sealed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_secret_opens_only_with_its_key_in_its_service_under_its_name() {
        let service = |host| ServiceId::from_host(host, "d").unwrap();
        let (key, own) = (SecretKey([1; 32]), service("s.t.d"));
        let sealed = key.seal(&own, "a", "hunter2").unwrap();
        assert!(!sealed.0.windows(7).any(|it| it == b"hunter2"));
        let under = |name: &str| SealedSecrets([(name.into(), sealed.clone())].into());
        assert_eq!(under("a").open(Some(&key), &own).unwrap().0["a"], "hunter2");
        assert!(under("b").open(Some(&key), &own).is_err());
        assert!(under("a").open(Some(&key), &service("s.u.d")).is_err());
        assert!(under("a").open(Some(&SecretKey([2; 32])), &own).is_err());
        assert!(under("a").open(None, &own).is_err());
        assert_eq!(serde_json::to_string(&under("a")).unwrap(), r#"["a"]"#);
    }

    #[test]
    fn no_error_repeats_a_value() {
        assert!(!validate_name("KEY=hunter2").unwrap_err().0.contains("hunter2"));
        for body in [r#"{"secrets":"77hunter"}"#, r#"{"secrets":{"a":7712}}"#] {
            let error = serde_json::from_str::<crate::api::ChangeBody>(body).unwrap_err();
            assert!(!error.to_string().contains("77"), "{error}");
        }
    }
}
