//! Stands in for the crate from which `ring` takes random bytes. That one calls WASI 0.1, and would add an adapter to the engine.

pub fn getrandom(bytes: &mut [u8]) -> Result<(), std::convert::Infallible> {
    bytes.copy_from_slice(&wasip2::random::random::get_random_bytes(bytes.len() as u64));
    Ok(())
}
