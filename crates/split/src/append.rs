//! Adds functions at the end of a module, where they change no index.

use wasm_encoder::{Encode, Function};

use crate::peel::rebuild;
use crate::sections::module;

/// The module has so many `types`, and `bodies` replace its own. Each new function comes with its encoded type.
pub(crate) fn with_functions(
    binary: &[u8],
    types: u32,
    mut bodies: Vec<u8>,
    added: &[(&[u8], Function)],
) -> Option<Vec<u8>> {
    let (mut new_types, mut declarations) = (Vec::new(), Vec::new());
    for (index, (ty, function)) in (types..).zip(added) {
        new_types.extend_from_slice(ty);
        index.encode(&mut declarations);
        function.encode(&mut bodies);
    }
    rebuild(binary, |section, out| {
        let mut reader = section.reader();
        let count = reader.read_var_u32();
        let old = &section.content[reader.current_position()..];
        let items = match section.id {
            module::TYPES => [old, &new_types],
            module::FUNCTIONS => [old, &declarations],
            module::CODE => [&bodies[..], &[]],
            _ => {
                out.extend(section.bytes);
                return Some(());
            }
        };
        let mut head = Vec::new();
        (count.ok()? + added.len() as u32).encode(&mut head);
        out.push(section.id);
        (head.len() + items[0].len() + items[1].len()).encode(out);
        [&head, items[0], items[1]].into_iter().for_each(|part| out.extend(part));
        Some(())
    })
}
