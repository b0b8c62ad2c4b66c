//! Replaces the SQLite inside CPython's library, which was built without local time, with the engine's own.
//!
//! That library exports none of SQLite's functions, but it names them, and they lie together.

use std::ops::Range;

use anyhow::{Result, ensure};
use wasmparser::Operator;

use crate::library::Library;

/// The functions of the library's SQLite, whose code is left out. Empty if it has none, or is the engine's.
pub fn old_functions(library: &Library) -> Range<u32> {
    let is_engine = library.exported_functions.contains_key("sqlite3_step");
    let mut named = library.names.iter().filter(|it| !is_engine && it.1.starts_with("sqlite3"));
    named.next().zip(named.next_back()).map_or(0..0, |(first, last)| *first.0..last.0 + 1)
}

/// Each old function that the engine has too, with its place among the engine's.
pub fn replacements(library: &Library, engine: &Library) -> Result<Vec<(u32, usize)>> {
    let old = old_functions(library);
    let new = |index: u32| {
        let name = library.names.get(&index).filter(|it| it.starts_with("sqlite3_"))?;
        engine.defined(*engine.exported_functions.get(name)?)
    };
    for caller in library.imported_functions.len() as u32..old.start {
        for operator in library.code_of(caller)? {
            if let Operator::Call { function_index: called } = operator? {
                let is_there = !old.contains(&called) || new(called).is_some();
                ensure!(is_there, "the engine's SQLite lacks {:?}", library.names.get(&called));
            }
        }
    }
    Ok(old.filter_map(|index| Some((index, new(index)?))).collect())
}
