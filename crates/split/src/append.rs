//! Adds functions at the end of a module, where they change no index.

use wasm_encoder::{Encode, Function};

use crate::peel::rebuild;
use crate::sections::{module, sections};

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

/// Adds a function that nothing calls, with at least so many bytes of native code. The module must be
/// [rewired](crate::rewire), so that its first function takes and gives nothing.
pub fn with_padding(binary: &[u8], native_bytes: usize) -> Option<Vec<u8>> {
    const CALL_BYTES_MIN: usize = 4;
    let find = |id| sections(binary).map_while(Result::ok).find(|it| it.id == id);
    let groups = wasmparser::TypeSectionReader::new(find(module::TYPES)?.reader()).ok()?;
    let types = groups.into_iter().map(|it| Some(it.ok()?.types().len() as u32));
    let mut code = find(module::CODE)?.reader();
    code.read_var_u32().ok()?;
    let bodies = code.read_bytes(code.bytes_remaining()).ok()?;
    let mut padding = Function::new([]);
    (0..native_bytes / CALL_BYTES_MIN).for_each(|_| _ = padding.instructions().call(0));
    padding.instructions().unreachable().end();
    with_functions(binary, types.sum::<Option<_>>()?, bodies.into(), &[(b"\x60\0\0", padding)])
}
