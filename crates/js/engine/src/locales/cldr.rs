//! The tables that `cldr/pack.js` has packed. They stay deflated, since they count toward each call's memory.

use std::io::read_to_string;

use flate2::bufread::DeflateDecoder;

use crate::values::{Result, export};

static PACKED: &[u8] = include_bytes!(env!("CLDR_TABLES"));

export!(cldr_find(name), cldr_read(offset));

fn index_and_tables() -> (&'static [u8], &'static [u8]) {
    let end = memchr::memchr(0, PACKED).expect("the index ends");
    (&PACKED[..end], &PACKED[end + 1..])
}

/// Gives an offset.
fn cldr_find(name: String) -> Result<Option<usize>> {
    let (index, start) = (index_and_tables().0, format!("\n{name} "));
    let digits = |at: usize| index[at + start.len()..].iter().take_while(|it| it.is_ascii_digit());
    let found = memchr::memmem::find(index, start.as_bytes());
    Ok(found.map(|at| digits(at).fold(0, |sum, digit| sum * 10 + usize::from(digit - b'0'))))
}

/// Gives JSON.
fn cldr_read(offset: usize) -> Result<String> {
    Ok(read_to_string(DeflateDecoder::new(&index_and_tables().1[offset..]))?)
}
