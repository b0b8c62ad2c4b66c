//! Cuts a guest's bulk memory instructions into steps, between which its time slice can end.
//!
//! Wasmtime interrupts a guest only between instructions, and one `memory.fill`, `memory.copy` or
//! `memory.init` can take tens of milliseconds. Each is replaced by a call of a function that loops.
//! Those functions and their type are appended to the module, so every index keeps its meaning.
//!
//! An instruction that is out of bounds still traps, though perhaps after some steps. A trap ends the
//! instance, so nobody sees what they wrote.
//!
//! The same pass puts an empty loop, and so a check, after [some calls](crate::returns).

use std::borrow::Cow;
use std::collections::BTreeMap;

use wasm_encoder::{BlockType, Encode, Function, InstructionSink};
use wasmparser::{CodeSectionReader, Operator, Parser, Validator, WasmFeatures};

use crate::append::with_functions;
use crate::peel::rebuild;
use crate::returns::Returns;
use crate::sections::{Section, component, module, sections};

/// Even into pages that were never touched, this takes less than the shortest slice.
pub const STEP_BYTES: i32 = 128 << 10;
/// `(func (param i32 i32 i32))`, which is the type of all three instructions.
const LOOP_TYPE: &[u8] = b"\x60\x03\x7f\x7f\x7f\x00";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Fill,
    Copy,
    Init,
}

/// The distinct instructions of a module, as they are encoded, with the function that replaces each.
type Loops<'a> = BTreeMap<(Kind, &'a [u8]), u32>;

/// Takes a module, or a component whose nesting is known to be valid. If some code is invalid, it
/// changes nothing, and the compiler will say what is wrong.
pub fn in_steps(binary: &[u8], features: WasmFeatures) -> Cow<'_, [u8]> {
    rewrite(binary, features).map_or(Cow::Borrowed(binary), Cow::Owned)
}

fn rewrite(binary: &[u8], features: WasmFeatures) -> Option<Vec<u8>> {
    if Parser::is_core_wasm(binary) {
        return rewrite_module(binary, features);
    }
    rebuild(binary, |section, out| {
        match section.id {
            component::MODULE | component::COMPONENT => {
                out.push(section.id);
                rewrite(section.content, features)?.encode(out);
            }
            _ => out.extend(section.bytes),
        }
        Some(())
    })
}

fn rewrite_module(binary: &[u8], features: WasmFeatures) -> Option<Vec<u8>> {
    // Without this, a call of a function that does not exist could become valid.
    let types = Validator::new_with_features(features).validate_all(binary).ok()?;
    let (types, functions) =
        (types.as_ref().core_type_count_in_module(), types.as_ref().function_count());
    let Some(code) = sections(binary).map_while(Result::ok).find(|it| it.id == module::CODE) else {
        return Some(binary.to_vec());
    };
    let (bodies, loops) = replace_by_calls(code, functions)?;
    let mut loops = Vec::from_iter(loops);
    loops.sort_by_key(|(_, function)| *function);
    let added =
        loops.iter().map(|((kind, instruction), _)| (LOOP_TYPE, looping(*kind, instruction)));
    with_functions(binary, types, bodies, &Vec::from_iter(added))
}

/// Returns the section's bodies, and the functions that they now call beyond the module's own.
fn replace_by_calls(code: Section<'_>, functions: u32) -> Option<(Vec<u8>, Loops<'_>)> {
    let (mut bodies, mut loops) = (Vec::new(), Loops::new());
    let own = CodeSectionReader::new(code.reader()).ok()?;
    let imports = (functions - own.count()) as usize;
    let returns = Returns::of(code, imports)?;
    for (caller, body) in (imports..).zip(own) {
        let body = body.ok()?;
        let mut operators = body.get_operators_reader().ok()?;
        let (mut new, mut kept_from, mut length_is_small) = (Vec::new(), body.range().start, false);
        while !operators.eof() {
            let (operator, start) = operators.read_with_offset().ok()?;
            let kind = match operator {
                Operator::MemoryFill { .. } => Some(Kind::Fill),
                Operator::MemoryCopy { .. } => Some(Kind::Copy),
                Operator::MemoryInit { .. } => Some(Kind::Init),
                _ => None,
            };
            if let Some(kind) = kind.filter(|_| !length_is_small) {
                let (end, next) = (operators.original_position(), functions + loops.len() as u32);
                let function = *loops.entry((kind, &code.content[start..end])).or_insert(next);
                new.extend(&code.content[kept_from..start]);
                InstructionSink::new(&mut new).call(function);
                kept_from = end;
            } else if returns.needs_check(caller, &operator) {
                new.extend(&code.content[kept_from..operators.original_position()]);
                InstructionSink::new(&mut new).loop_(BlockType::Empty).end();
                kept_from = operators.original_position();
            }
            length_is_small = matches!(operator, Operator::I32Const { value: 0..=STEP_BYTES });
        }
        new.extend(&code.content[kept_from..body.range().end]);
        new.encode(&mut bodies);
    }
    Some((bodies, loops))
}

/// A function that does what `instruction` does. Its steps leave no gap, and memories are far smaller
/// than 4 GiB, so a range that is out of bounds traps even if its addresses wrap around.
fn looping(kind: Kind, instruction: &[u8]) -> Function {
    // For a fill, `source` is the byte.
    let (target, source, length) = (0, 1, 2);
    let mut function = Function::new([]);
    let step = |function: &mut Function| {
        function.instructions().i32_const(STEP_BYTES);
        function.raw(instruction.iter().copied());
    };
    let while_long = |function: &mut Function, body: &dyn Fn(&mut Function)| {
        let mut code = function.instructions();
        code.local_get(length).i32_const(STEP_BYTES).i32_gt_u().if_(BlockType::Empty);
        code.loop_(BlockType::Empty);
        code.local_get(length).i32_const(STEP_BYTES).i32_sub().local_set(length);
        body(function);
        function.instructions().local_get(length).i32_const(STEP_BYTES).i32_gt_u().br_if(0);
        function.instructions().end().end();
    };
    if kind == Kind::Copy {
        // Ranges may overlap, so a copy upwards takes its steps from the end.
        function.instructions().local_get(target).local_get(source).i32_gt_u();
        function.instructions().if_(BlockType::Empty);
        while_long(&mut function, &|function| {
            for address in [target, source] {
                function.instructions().local_get(address).local_get(length).i32_add();
            }
            step(function);
        });
        function.instructions().end();
    }
    while_long(&mut function, &|function| {
        function.instructions().local_get(target).local_get(source);
        step(function);
        for address in [target].into_iter().chain((kind != Kind::Fill).then_some(source)) {
            let mut code = function.instructions();
            code.local_get(address).i32_const(STEP_BYTES).i32_add().local_set(address);
        }
    });
    function.instructions().local_get(target).local_get(source).local_get(length);
    function.raw(instruction.iter().copied()).instructions().end();
    function
}
