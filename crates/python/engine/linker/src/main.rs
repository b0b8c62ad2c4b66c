//! Usage: linker OUTPUT ENGINE.so LIBRARY.so...
//!
//! Links shared libraries into a component with one core module, whose whole state is its memory.
//! Each library comes before those that it uses. With `NAMES` set, functions keep their names, for a profiler.

mod code;
mod functions;
mod layout;
mod library;
mod sqlite;

use anyhow::{Context, Result};
use wasm_encoder::{
    CodeSection, ConstExpr, CustomSection, DataSection, ElementSection, Elements, EntityType,
    ExportKind, ExportSection, Function, FunctionSection, GlobalSection, GlobalType, ImportSection,
    MemorySection, MemoryType, Module, NameMap, NameSection, RefType, TableSection, TableType,
    TypeSection, ValType,
};

use crate::code::{DEALLOCATOR, GUARDS, Rewriter};
use crate::functions::{CONSTRUCT, Functions};
use crate::layout::{Layout, PAGE_BYTES, STACK_BYTES};
use crate::library::Library;

/// How the names of the engine's exports start that the linked module keeps.
const KEPT: [&str; 2] = ["torpor_", "wasi:"];
/// It asks a host for a machine stack that holds the depth which [`code::TOLL_BYTES`] allows.
const DEEP_STACK: &str = "torpor-deep-stack";

fn main() -> Result<()> {
    let paths = Vec::from_iter(std::env::args().skip(1));
    let (output, inputs) = paths.split_first().context("name the output and the libraries")?;
    let files = inputs.iter().map(std::fs::read).collect::<Result<Vec<_>, _>>()?;
    let libraries = files.iter().map(|it| Library::parse(it)).collect::<Result<Vec<_>>>()?;
    let functions = Functions::of(&libraries)?;
    let layout = Layout::of(&libraries, &functions)?;
    let module = module(&libraries, &functions, &layout)?;
    let mut encoder = wit_component::ComponentEncoder::default().validate(true).module(&module)?;
    Ok(std::fs::write(output, encoder.encode()?)?)
}

fn module(libraries: &[Library], functions: &Functions, layout: &Layout) -> Result<Vec<u8>> {
    let (mut types, mut imports) = (TypeSection::new(), ImportSection::new());
    for ty in &functions.types {
        types.ty().func_type(&ty.clone().try_into()?);
    }
    for (interface, name, ty) in &functions.host {
        imports.import(interface, name, EntityType::Function(*ty));
    }
    let (declared, code) = code(libraries, functions, layout)?;
    let slots = layout.table.len() as u64 + 1;
    let table = TableType {
        element_type: RefType::FUNCREF,
        table64: false,
        minimum: slots,
        maximum: Some(slots),
        shared: false,
    };
    let minimum = layout.memory.len() as u64 / u64::from(PAGE_BYTES);
    let memory =
        MemoryType { minimum, maximum: None, memory64: false, shared: false, page_size_log2: None };
    let pointer = GlobalType { val_type: ValType::I32, mutable: true, shared: false };
    let stack_top = ConstExpr::i32_const(STACK_BYTES as i32);
    let elements = Elements::Functions(layout.table.as_slice().into());
    let data = layout.memory[STACK_BYTES as usize..].iter().copied();

    let mut module = Module::new();
    module.section(&types).section(&imports).section(&declared);
    module.section(TableSection::new().table(table)).section(MemorySection::new().memory(memory));
    module.section(GlobalSection::new().global(pointer, &stack_top)).section(&exports(functions));
    module.section(ElementSection::new().active(None, &ConstExpr::i32_const(1), elements));
    module.section(&code).section(DataSection::new().active(0, &stack_top, data));
    for world in libraries.iter().flat_map(|it| &it.worlds) {
        module.section(&CustomSection { name: world.name().into(), data: world.data().into() });
    }
    if std::env::var_os("NAMES").is_some() {
        module.section(&names(libraries, functions));
    }
    Ok(module.finish())
}

fn code(
    libraries: &[Library],
    functions: &Functions,
    layout: &Layout,
) -> Result<(FunctionSection, CodeSection)> {
    let (mut declared, mut code) = (FunctionSection::new(), CodeSection::new());
    let mut trap = Function::new([]);
    trap.instructions().unreachable().end();
    let guards = GUARDS.map(|name| functions.exports[name]);
    for (number, library) in libraries.iter().enumerate() {
        let (types, numbers) = (&functions.type_numbers[number], &functions.numbers[number]);
        let mut rewriter = Rewriter { types, functions: numbers, globals: &layout.globals[number] };
        let (applied, replaced) = (library.loaders()?, sqlite::old_functions(library));
        let first = library.imported_functions.len() as u32;
        for (index, (&ty, body)) in (first..).zip(library.functions.iter().zip(&library.bodies)) {
            declared.function(types[ty as usize]);
            if applied.contains(&index) || replaced.contains(&index) {
                code.function(&trap);
                continue;
            }
            let pays = numbers[index as usize] == functions.exports[DEALLOCATOR]
                || rewriter.calls_any(body, &guards)?;
            code.function(&rewriter.rewrite(body, &library.types[ty as usize], pays)?);
        }
    }
    for &(name, ty) in &functions.added {
        declared.function(ty);
        if name == CONSTRUCT {
            code.function(&constructor(libraries, functions));
        } else {
            eprintln!("a call to {name} will trap, as no library defines it");
            code.function(&trap);
        }
    }
    Ok((declared, code))
}

fn constructor(libraries: &[Library], functions: &Functions) -> Function {
    let mut function = Function::new([]);
    for (library, numbers) in libraries.iter().zip(&functions.numbers).rev() {
        let exports = &library.exported_functions;
        if let Some(index) = exports.get("_initialize").or(exports.get("__wasm_call_ctors")) {
            function.instructions().call(numbers[*index as usize]);
        }
    }
    function.instructions().end();
    function
}

fn exports(functions: &Functions) -> ExportSection {
    let mut exports = ExportSection::new();
    exports.export("memory", ExportKind::Memory, 0);
    for (name, number) in &functions.exports {
        if *name == "cabi_realloc" || KEPT.iter().any(|it| name.starts_with(it)) {
            exports.export(name, ExportKind::Func, *number);
        }
    }
    exports.export(DEEP_STACK, ExportKind::Func, functions.exports[DEALLOCATOR]);
    exports
}

fn names(libraries: &[Library], functions: &Functions) -> NameSection {
    let mut known = std::collections::BTreeMap::new();
    for (library, numbers) in libraries.iter().zip(&functions.numbers) {
        let exported = library.exported_functions.iter().map(|(name, index)| (index, name));
        let all = exported.chain(&library.names).filter(|it| library.defined(*it.0).is_some());
        known.extend(all.map(|(index, name)| (numbers[*index as usize], name)));
    }
    let (mut section, mut map) = (NameSection::new(), NameMap::new());
    known.into_iter().for_each(|(number, name)| map.append(number, name));
    section.functions(&map);
    section
}
