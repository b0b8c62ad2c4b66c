//! Bearer tokens. They are random, and nodes keep only their digests.
//!
//! A tenant's token names its tenant, because that says which shard can check it.

use subtle::ConstantTimeEq;
use torpor_model::tenant::TokenBody;
use torpor_model::{Digest, Name};

const SECRET_BYTES: usize = TokenBody::SECRET_BYTES;

pub(crate) fn random<const BYTES: usize>() -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    getrandom::fill(&mut bytes).expect("the kernel gives random bytes");
    bytes
}

pub(crate) fn for_operator() -> String {
    format!("torpor_{}", hex::encode(random::<SECRET_BYTES>()))
}

/// A token that can only read one thing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reader {
    Metrics,
    Map,
}

/// It follows from the digest of the operator's token, so a node can check it while every shard is down.
pub(crate) fn for_reader(reader: Reader, operator: Digest) -> String {
    let name = match reader {
        Reader::Metrics => "metrics",
        Reader::Map => "map",
    };
    format!("torpor-{name}_{}", hex::encode(Digest::of_parts(&[name.as_bytes(), &operator.0]).0))
}

/// `secret` is the random part, if the operator has drawn it.
pub(crate) fn for_tenant(tenant: &Name, secret: Option<String>) -> String {
    let secret = secret.unwrap_or_else(|| hex::encode(random::<SECRET_BYTES>()));
    format!("torpor_{tenant}_{secret}")
}

/// The tenant that a token claims to be good for.
pub(crate) fn tenant_of(token: &str) -> Option<Name> {
    let (tenant, secret) = token.strip_prefix("torpor_")?.split_once('_')?;
    tenant.parse().ok().filter(|_| secret.len() == 2 * SECRET_BYTES)
}

pub(crate) fn digest(token: &str) -> Digest {
    Digest::of(token.as_bytes())
}

pub(crate) fn matches(token: &str, expected: Digest) -> bool {
    digest(token).0.ct_eq(&expected.0).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_tenants_token_names_a_tenant() {
        let tenant: Name = "a-1".parse().unwrap();
        let token = for_tenant(&tenant, None);
        assert_eq!(tenant_of(&token), Some(tenant.clone()));
        assert_eq!(tenant_of(&token[..token.len() - 1]), None);
        assert_eq!(tenant_of(&for_operator()), None);
        assert!(matches(&token, digest(&token)));
        assert!(!matches(&for_tenant(&tenant, None), digest(&token)));
    }
}
