//! Peels a component's one real core module out of it, so that it can run by itself.
//!
//! Toolchains wrap that module in two more. A *shim* forwards calls through a table, and a *fixup*
//! fills the table with the imports that need the module's own memory. Whoever wires the imports
//! directly needs neither. These functions expect valid modules, and give None for any other shape.

use wasm_encoder::{CodeSection, Encode, Function, Section};
use wasmparser::{
    CodeSectionReader, ElementItems, ElementKind, ElementSectionReader, FunctionBody,
    FunctionSectionReader, Operator,
};

use crate::sections::{self, CUSTOM, PREAMBLE_BYTES, component, constant, module, sections};

/// Whether all it does is to forward each function's calls to the same place in its first table.
pub fn is_shim(shim: &[u8]) -> bool {
    let (mut types, mut bodies) = (Vec::new(), Vec::new());
    let mut read = || {
        for section in sections(shim) {
            let section = section.ok()?;
            match section.id {
                CUSTOM | module::TYPES | module::TABLES | module::EXPORTS => {}
                module::FUNCTIONS => {
                    types.extend(FunctionSectionReader::new(section.reader()).ok()?);
                }
                module::CODE => bodies.extend(CodeSectionReader::new(section.reader()).ok()?),
                _ => return None,
            }
        }
        let mut functions = (0..).zip(types.drain(..).zip(bodies.drain(..)));
        functions.try_for_each(|(element, (ty, body))| {
            (forwarded(&body.ok()?)? == Forward { ty: ty.ok()?, table: 0, element }).then_some(())
        })
    };
    read().is_some()
}

/// An indirect call of one element.
#[derive(PartialEq)]
pub(crate) struct Forward {
    pub ty: u32,
    pub table: u32,
    pub element: u32,
}

/// None unless all it does is to pass its arguments on.
pub(crate) fn forwarded(body: &FunctionBody) -> Option<Forward> {
    use Operator::{CallIndirect, End, I32Const, LocalGet};
    let mut rest = (0..).zip(body.get_operators_reader().ok()?).map(|(place, it)| (place, it.ok()));
    let first = rest.find(|(place, it)| *it != Some(LocalGet { local_index: *place }))?;
    let [I32Const { value }, CallIndirect { type_index, table_index }, End] =
        [first.1?, rest.next()?.1?, rest.next()?.1?]
    else {
        return None;
    };
    let forward = Forward { ty: type_index, table: table_index, element: value as u32 };
    (body.get_locals_reader().ok()?.get_count() == 0).then_some(forward)
}

/// Whether all it does is to put its first `count` functions, in order, into its first table.
pub fn is_fixup(fixup: &[u8], count: usize) -> bool {
    let mut segments = Vec::new();
    let mut read = || {
        for section in sections(fixup) {
            let section = section.ok()?;
            match section.id {
                CUSTOM | module::TYPES | module::IMPORTS => {}
                module::ELEMENTS => {
                    segments.extend(ElementSectionReader::new(section.reader()).ok()?);
                }
                _ => return None,
            }
        }
        let [Ok(segment)] = &segments[..] else { return None };
        let (ElementKind::Active { table_index, offset_expr }, ElementItems::Functions(functions)) =
            (&segment.kind, &segment.items)
        else {
            return None;
        };
        let functions = functions.clone().into_iter().map(Result::ok);
        let at_start = table_index.unwrap_or(0) == 0 && constant(offset_expr) == Some(0);
        Some(at_start && functions.eq((0..count as u32).map(Some)))
    };
    read().unwrap_or(false)
}

/// The component with no instructions in the chosen modules. That compiles quickly, and links exactly if the
/// component does.
pub fn hollow(component: &[u8], is_chosen: impl Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
    let mut trap = Function::new([]);
    trap.instructions().unreachable().end();
    let hollow = |section: sections::Section, out: &mut Vec<u8>| {
        if section.id != module::CODE {
            out.extend(section.bytes);
            return Some(());
        }
        let mut code = CodeSection::new();
        for _ in 0..CodeSectionReader::new(section.reader()).ok()?.count() {
            code.function(&trap);
        }
        code.append_to(out);
        Some(())
    };
    rebuild(component, |section, out| {
        if section.id == component::MODULE && is_chosen(section.content) {
            out.push(component::MODULE);
            rebuild(section.content, hollow)?.encode(out);
        } else {
            out.extend(section.bytes);
        }
        Some(())
    })
}

pub(crate) fn rebuild(
    binary: &[u8],
    mut write: impl FnMut(sections::Section, &mut Vec<u8>) -> Option<()>,
) -> Option<Vec<u8>> {
    let mut out = binary.get(..PREAMBLE_BYTES)?.to_vec();
    sections(binary).try_for_each(|section| write(section.ok()?, &mut out))?;
    Some(out)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn module(fields: &str) -> Vec<u8> {
        wat::parse_str(format!("(module (type $t (func (param i32 i32))) {fields})")).unwrap()
    }

    #[test]
    fn a_shim_does_nothing_but_forward() {
        let shim = |arguments, place, rest| {
            let call = format!("{arguments} i32.const {place} call_indirect (type $t)");
            is_shim(&module(&format!("(table 2 funcref) (func (type $t) {call}) {rest}")))
        };
        let in_order = "local.get 0 local.get 1";
        assert!(shim(in_order, 0, ""));
        assert!(!shim(in_order, 1, ""));
        assert!(!shim("local.get 1 local.get 0", 0, ""));
        assert!(!shim("local.get 0 i32.const 7", 0, ""));
        assert!(!shim(in_order, 0, "(elem (i32.const 0) func 0)"));
    }

    #[test]
    fn a_fixup_does_nothing_but_fill_the_table_in_order() {
        let imports = r#"(import "" "0" (func)) (import "" "1" (func))
            (import "" "table" (table 3 funcref))"#;
        let fixup = |rest| is_fixup(&module(&format!("{imports} {rest}")), 2);
        assert!(fixup("(elem (i32.const 0) func 0 1)"));
        assert!(!fixup("(elem (i32.const 0) func 1 0)"));
        assert!(!fixup("(elem (i32.const 0) func 0)"));
        assert!(!fixup("(elem (i32.const 1) func 0 1)"));
        assert!(!fixup("(elem (i32.const 0) func 0 1) (start 0)"));
    }
}
