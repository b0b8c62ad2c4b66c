//! No bytes from a cell host panic the node's framing, its decoder or its check of a grant.

#![no_main]

#[path = "../../crates/cell/src/wire/frames.rs"]
#[allow(dead_code)]
mod frames;

/// The framing needs only this of its crate, which would bring all of Wasmtime with it.
mod artifact {
    pub const BYTES_MAX: usize = 1 << 20;
}

use serde::Serialize;
use serde::de::DeserializeOwned;
use torpor_model::Capabilities;
use torpor_model::activation::{Activation, Finished};
use torpor_model::host_call::{FromGuest, HostCall, HostResult};

/// The message in `bytes`, which must also survive being framed and read in two pieces.
fn decode<T: Serialize + DeserializeOwned + PartialEq>(bytes: &[u8]) -> Option<T> {
    let _as_a_stream = frames::Incoming(bytes.into()).take::<T>();
    let message: T = postcard::from_bytes(bytes).ok()?;
    let mut outgoing = frames::Outgoing::default();
    outgoing.push(&message);
    let (first, rest) = outgoing.unsent().split_at(bytes.len() % outgoing.unsent().len());
    let mut incoming = frames::Incoming(first.into());
    assert!(incoming.take::<T>().unwrap().is_none());
    incoming.0.extend_from_slice(rest);
    assert!(incoming.take::<T>().unwrap().as_ref() == Some(&message));
    Some(message)
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    _ = (decode::<Finished>(bytes), decode::<Activation>(bytes), decode::<HostResult>(bytes));
    let Some(FromGuest::Call(_, call)) = decode(bytes) else { return };
    let allowed_outbound_hosts = vec!["http://*.a".into()];
    let capabilities = Capabilities { allowed_outbound_hosts, ..Capabilities::default() };
    let granted = capabilities.check(&call, &Default::default());
    match call {
        HostCall::Outbound(outbound) if granted.is_ok() => {
            let authority = outbound.request.authority.to_ascii_lowercase();
            let host = authority.split(':').next().unwrap().trim_end_matches('.');
            assert!(host.ends_with(".a") && !authority.contains(['@', '/', '\\']), "{authority}");
        }
        HostCall::Socket(_) => assert!(granted.is_err()),
        HostCall::KeyValue(call) => _ = call.validate(),
        _ => {}
    }
});
