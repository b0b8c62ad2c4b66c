//! What this program is.

use torpor_model::upgrade::Program;

/// The protocol's version, the store's format and the release, behind a mark. They are read at run time, so
/// a test can make another release by changing them in a copy of the file.
#[repr(C)]
struct Stamp([u8; 16], u8, u8, [u8; RELEASE.len()]);

const RELEASE: &[u8] = env!("CARGO_PKG_VERSION").as_bytes();

static STAMP: Stamp = Stamp(
    *b"torpor's stamp: ",
    torpor_core::wire::VERSION,
    torpor_state::FORMAT as u8,
    *RELEASE.first_chunk().expect("it has that length"),
);

pub fn this_program() -> Program {
    let Stamp(_, protocol, store_format, release) = std::hint::black_box(&STAMP);
    let release = String::from_utf8_lossy(release).parse().expect("it is three numbers");
    Program { release, protocol: *protocol, store_format: (*store_format).into() }
}
