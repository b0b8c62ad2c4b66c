//! Gives the rewriter any bytes. `fuzz/run` starts it.

#![no_main]

#[path = "../../crates/split/tests/properties/oracle.rs"]
mod oracle;

const EARLIER: &[u8] = include_bytes!("../../examples/hello/hello.wasm");

libfuzzer_sys::fuzz_target!(|upload: &[u8]| drop(oracle::check(upload, EARLIER)));
