//! Where tenants and the digests of their tokens are kept.

use torpor_model::{Digest, Name};

use super::rows::{Key, Space};
use crate::map::Hash;

pub(super) fn tenant_key(tenant: &Name) -> Key {
    key(Space::Tenant, tenant)
}

pub(super) fn token_key(tenant: &Name, token: Digest) -> Key {
    key(Space::Token, tenant).bytes(&token.0)
}

fn key(space: Space, tenant: &Name) -> Key {
    Key::new(space).number(Hash::of_tenant(tenant).0).name(tenant.as_str())
}
