//! The environment and random bytes.

use std::mem::MaybeUninit;

use wasip2::random::{insecure, random};

use super::{List, shims};
use crate::phase::{self, Phase};

// The library would keep a copy. [`crate::settings`] stands behind its `getenv`.
shims! { "wasi:cli/environment":
    "get-environment" => fn(out: &mut MaybeUninit<List<u32>>) { out.write(Vec::new().into()); }
}

/// Top-level code may keep random bytes, as in a server that forks. A host allows that only for the insecure
/// interface, which it serves from a secure generator too.
pub fn random_bytes(count: u64) -> Vec<u8> {
    match phase::now() {
        Phase::TopLevel => insecure::get_insecure_random_bytes(count),
        Phase::WarmUp | Phase::Call => random::get_random_bytes(count),
    }
}

shims! { "wasi:random/random":
    "get-random-bytes" => fn(count: u64, out: &mut MaybeUninit<List<u8>>) { out.write(random_bytes(count).into()); }
}

/// The crate `getrandom` asks for this, as pydantic-core seeds its hash tables.
#[unsafe(export_name = "shim-own:wasi:random/random#get-random-u64")]
extern "C" fn random_number() -> u64 {
    u64::from_le_bytes(random_bytes(8).try_into().expect("there are eight"))
}
