//! Makes CPython's guard against deep recursion trip before the machine's stack ends.
//!
//! The guard measures the stack in linear memory, of which a function with only plain locals uses none. So the
//! interpreter would never put off freeing a long chain, nor raise a `RecursionError`. Here each function that
//! asks the guard also takes [`TOLL_BYTES`] of that stack, which bounds the depth. An export then asks the host
//! for a machine stack that holds that depth.

use std::ops::Range;

use anyhow::{Context, Result};
use wasm_encoder::{BlockType, Encode, ExportKind, InstructionSink, SectionId, ValType};
use wasmparser::{
    BinaryReader, CodeSectionReader, ExportSectionReader, FunctionBody, FunctionSectionReader,
    ImportSectionReader, Operator, Parser, TypeRef, TypeSectionReader,
};

use crate::memory::{MODULE, PREAMBLE_BYTES, sections};

/// With 1 MiB for that stack, this leaves room for Python's usual limit of 1,000 levels.
const TOLL_BYTES: i32 = 224;
/// A host knows this name.
const DEEP_STACK: &str = "torpor-deep-stack";
/// A function that calls one of these has asked the guard. The parser counts its own depth.
const GUARDS: [&str; 2] = ["_Py_CheckRecursiveCall", "Py_EnterRecursiveCall"];
/// It asks the guard by itself.
const DEALLOCATOR: &str = "_Py_Dealloc";

/// None if it has no CPython, or has this already.
pub fn with_stack_guard(component: &[u8]) -> Result<Option<Vec<u8>>> {
    let all = Some(component).filter(|it| Parser::is_component(it)).map(sections);
    let Some(Ok(all)) = all else { return Ok(None) };
    let (mut out, mut is_changed) = (component[..PREAMBLE_BYTES].to_vec(), false);
    for (id, content) in all {
        let guarded = match Interpreter::of(content).filter(|_| id == MODULE) {
            Some(interpreter) => Some(interpreter.guarded()?),
            None => None,
        };
        is_changed |= guarded.is_some();
        out.push(id);
        guarded.as_deref().unwrap_or(content).encode(&mut out);
    }
    Ok(is_changed.then_some(out))
}

struct Interpreter<'a> {
    preamble: &'a [u8],
    sections: Vec<(u8, &'a [u8])>,
    guards: Vec<u32>,
    deallocator: u32,
}

fn reader<'a>(sections: &[(u8, &'a [u8])], wanted: SectionId) -> Result<BinaryReader<'a>> {
    let found = sections.iter().find(|(id, _)| *id == wanted as u8);
    Ok(BinaryReader::new(found.context("the interpreter lacks a section")?.1, 0))
}

impl<'a> Interpreter<'a> {
    fn of(module: &'a [u8]) -> Option<Interpreter<'a>> {
        let sections = Parser::is_core_wasm(module).then(|| sections(module).ok())??;
        let exports = ExportSectionReader::new(reader(&sections, SectionId::Export).ok()?).ok()?;
        let exports = Vec::from_iter(exports.into_iter().map_while(Result::ok));
        let find = |name| exports.iter().find(|it| it.name == name).map(|it| it.index);
        let (guards, deallocator) = (GUARDS.into_iter().filter_map(find), find(DEALLOCATOR)?);
        let (preamble, guards) = (&module[..PREAMBLE_BYTES], guards.collect());
        find(DEEP_STACK).is_none().then_some(Interpreter {
            preamble,
            sections,
            guards,
            deallocator,
        })
    }

    fn guarded(&self) -> Result<Vec<u8>> {
        let mut out = self.preamble.to_vec();
        for &(id, content) in &self.sections {
            out.push(id);
            match id {
                id if id == SectionId::Export as u8 => self.exports()?.encode(&mut out),
                id if id == SectionId::Code as u8 => self.code()?.encode(&mut out),
                _ => content.encode(&mut out),
            }
        }
        Ok(out)
    }

    fn exports(&self) -> Result<Vec<u8>> {
        let (mut old, mut out) = (reader(&self.sections, SectionId::Export)?, Vec::new());
        (old.read_var_u32()? + 1).encode(&mut out);
        out.extend(old.read_bytes(old.bytes_remaining())?);
        DEEP_STACK.encode(&mut out);
        ExportKind::Func.encode(&mut out);
        self.deallocator.encode(&mut out);
        Ok(out)
    }

    fn code(&self) -> Result<Vec<u8>> {
        let reader = |id| reader(&self.sections, id);
        let (mut functions, mut globals, mut pointer) = (0, 0, None);
        for import in ImportSectionReader::new(reader(SectionId::Import)?)?.into_imports() {
            let import = import?;
            pointer = pointer.or((import.name == "__stack_pointer").then_some(globals));
            functions += u32::from(matches!(import.ty, TypeRef::Func(_)));
            globals += u32::from(matches!(import.ty, TypeRef::Global(_)));
        }
        let pointer = pointer.context("the interpreter imports no stack pointer")?;
        let types = TypeSectionReader::new(reader(SectionId::Type)?)?.into_iter_err_on_gc_types();
        let types = types.collect::<Result<Vec<_>, _>>()?;
        let (bodies, mut out) = (CodeSectionReader::new(reader(SectionId::Code)?)?, Vec::new());
        bodies.count().encode(&mut out);
        let declared = FunctionSectionReader::new(reader(SectionId::Function)?)?;
        for (index, (ty, body)) in (functions..).zip(declared.into_iter().zip(bodies)) {
            let (ty, body) = (types.get(ty? as usize).context("a type is missing")?, body?);
            match self.asks_guard(&body)? || index == self.deallocator {
                true => with_toll(&body, ty, pointer)?.encode(&mut out),
                false => body.as_bytes().encode(&mut out),
            }
        }
        Ok(out)
    }

    fn asks_guard(&self, body: &FunctionBody) -> Result<bool> {
        for operator in body.get_operators_reader()? {
            if let Operator::Call { function_index } = operator?
                && self.guards.contains(&function_index)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// The old code runs in a block, which its branches to the function's end leave instead.
fn with_toll(body: &FunctionBody, ty: &wasmparser::FuncType, pointer: u32) -> Result<Vec<u8>> {
    let bytes = |Range { start, end }| {
        &body.as_bytes()[start - body.range().start..end - body.range().start]
    };
    let (mut locals, mut saved) = (body.get_locals_reader()?, ty.params().len() as u32);
    let (groups, start) = (locals.get_count(), locals.original_position());
    for _ in 0..groups {
        saved += locals.read()?.0;
    }
    let mut out = Vec::new();
    (groups + 1).encode(&mut out);
    out.extend(bytes(start..locals.original_position()));
    1_u32.encode(&mut out);
    ValType::I32.encode(&mut out);
    let result = match ty.results() {
        [] => BlockType::Empty,
        [wasmparser::ValType::I32] => BlockType::Result(ValType::I32),
        other => anyhow::bail!("a function that asks the stack's guard gives {other:?}"),
    };
    let mut code = InstructionSink::new(&mut out);
    code.global_get(pointer).local_tee(saved).i32_const(TOLL_BYTES).i32_sub().global_set(pointer);
    code.block(result);
    let mut operators = body.get_operators_reader()?;
    while !operators.eof() {
        let (operator, start) = operators.read_with_offset()?;
        if operator == Operator::Return {
            InstructionSink::new(&mut out).local_get(saved).global_set(pointer);
        }
        out.extend(bytes(start..operators.original_position()));
    }
    InstructionSink::new(&mut out).local_get(saved).global_set(pointer).end();
    Ok(out)
}

#[cfg(test)]
mod tests {
    use wasmtime::{Engine, Global, GlobalType, Instance, Module, Mutability, Store, Val};

    use super::*;
    use crate::main_module;

    #[test]
    fn each_way_out_of_a_guarded_function_gives_its_toll_back() {
        let component = wat::parse_str(
            r#"(component (core module
              (import "env" "__stack_pointer" (global $pointer (mut i32)))
              (func $guard (export "_Py_CheckRecursiveCall"))
              (func (export "_Py_Dealloc"))
              (func (export "plain") (param i32) (result i32) global.get $pointer)
              (func (export "asks") (param i32) (result i32) (local i64)
                call $guard
                (if (i32.eqz (local.get 0)) (then (return (global.get $pointer))))
                (br_if 0 (global.get $pointer) (i32.eq (local.get 0) (i32.const 1))))))"#,
        );
        let guarded = with_stack_guard(&component.unwrap()).unwrap().unwrap();
        assert!(with_stack_guard(&guarded).unwrap().is_none());
        let store = &mut Store::new(&Engine::default(), ());
        let module = Module::from_binary(store.engine(), main_module(&guarded).unwrap()).unwrap();
        let ty = GlobalType::new(wasmtime::ValType::I32, Mutability::Var);
        let pointer = Global::new(&mut *store, ty, Val::I32(9000)).unwrap();
        let instance = Instance::new(&mut *store, &module, &[pointer.into()]).unwrap();
        for (name, way, toll) in
            [("plain", 0, 0), ("asks", 0, 1), ("asks", 1, 1), ("asks", 2, 1), ("plain", 0, 0)]
        {
            let function = instance.get_typed_func::<i32, i32>(&mut *store, name).unwrap();
            assert_eq!(function.call(&mut *store, way).unwrap(), 9000 - toll * TOLL_BYTES);
        }
    }

    #[test]
    fn anything_else_is_left_alone() {
        let hello = include_bytes!("../../../examples/hello/hello.wasm");
        for bytes in [&hello[..], &hello[..99], b"", b"text"] {
            assert!(with_stack_guard(bytes).unwrap().is_none());
        }
    }
}
