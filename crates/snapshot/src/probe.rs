//! Gives a component one more export, through which its host can read its memory.

use anyhow::Result;
use wasm_encoder::{
    Alias, CanonicalFunctionSection, CanonicalOption, CodeSection, Component,
    ComponentAliasSection, ComponentExportKind, ComponentExportSection, ComponentTypeSection,
    ComponentValType, ExportKind, ExportSection, Function, FunctionSection, ImportSection,
    InstanceSection, MemArg, Module, ModuleArg, ModuleSection, PrimitiveValType, TypeSection,
    ValType,
};
use wasmparser::{Parser, ValidPayload, Validator, WasmFeatures};

use crate::memory::{PAGE_BYTES, PREAMBLE_BYTES, type_of};

/// `func() -> list<u8>`. It grows the memory, so it is right only once.
pub const READ_MEMORY: &str = "torpor-read-memory";

pub fn with_probe(component: &[u8]) -> Result<Vec<u8>> {
    let (mut validator, mut outermost) = (Validator::new_with_features(WasmFeatures::all()), None);
    for payload in Parser::new(0).parse_all(component) {
        if let ValidPayload::End(types) = validator.payload(&payload?)? {
            outermost = Some(types);
        }
    }
    let known = outermost.as_ref().expect("it has ended").as_ref();
    let (instance, list) = (known.core_instance_count(), known.component_type_count());

    let mut instances = InstanceSection::new();
    instances.export_items([("", ExportKind::Memory, 0)]);
    instances.instantiate(known.module_count(), [("", ModuleArg::Instance(instance))]);
    let alias =
        Alias::CoreInstanceExport { instance: instance + 1, kind: ExportKind::Func, name: "" };
    let mut types = ComponentTypeSection::new();
    types.defined_type().list(PrimitiveValType::U8);
    let no_parameters: [(&str, ComponentValType); 0] = [];
    types.function().params(no_parameters).result(Some(ComponentValType::Type(list)));
    let (core_function, options) = (known.function_count(), [CanonicalOption::Memory(0)]);
    let (kind, function) = (ComponentExportKind::Func, known.component_function_count());

    let mut more = Component::new();
    more.section(&ModuleSection(&reader())).section(&instances);
    more.section(ComponentAliasSection::new().alias(alias)).section(&types);
    more.section(CanonicalFunctionSection::new().lift(core_function, list + 1, options));
    more.section(ComponentExportSection::new().export(READ_MEMORY, kind, function, None));
    Ok([component, &more.as_slice()[PREAMBLE_BYTES..]].concat())
}

/// Its function adds a page, which starts with the address and the length of all before it.
fn reader() -> Module {
    let mut types = TypeSection::new();
    types.ty().function([], [ValType::I32]);
    let mut function = Function::new([(1, ValType::I32)]);
    let code = &mut function.instructions();
    code.i32_const(1).memory_grow(0).i32_const(PAGE_BYTES as i32).i32_mul().local_tee(0);
    code.local_get(0).i32_store(MemArg { offset: 4, align: 2, memory_index: 0 }).local_get(0).end();

    let mut module = Module::new();
    module.section(&types).section(ImportSection::new().import("", "", type_of(&[])));
    module.section(FunctionSection::new().function(0));
    module.section(ExportSection::new().export("", ExportKind::Func, 0));
    module.section(CodeSection::new().function(&function));
    module
}
