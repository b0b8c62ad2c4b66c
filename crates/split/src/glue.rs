//! What an engine imports from its host, and the small module that stands between them.
//!
//! The *filler* calls `GLOBAL` for each own global. Only then does any of the tenant's code start,
//! and that code is not given the function.

use wasm_encoder::{
    CodeSection, ConstExpr, EntityType, ExportKind, ExportSection, Function, FunctionSection,
    GlobalSection, GlobalType, ImportSection, Module, StartSection, TypeSection, ValType,
};

/// `func(index: u32) -> u32`.
pub const GLOBAL: &str = "torpor-global";

/// The name under which core modules import their own globals.
pub(crate) const NAMESPACE: &str = "torpor:image";
pub(crate) const VARIABLE: GlobalType =
    GlobalType { val_type: ValType::I32, mutable: true, shared: false };

/// It exports each own global under its number.
pub(crate) fn filler(globals: u32) -> Module {
    let (global, start) = (0, 1);
    let mut types = TypeSection::new();
    types.ty().function([ValType::I32], [ValType::I32]);
    types.ty().function([], []);
    let mut imports = ImportSection::new();
    imports.import(NAMESPACE, GLOBAL, EntityType::Function(global));

    let mut function = Function::new([]);
    let code = &mut function.instructions();
    let (mut variables, mut exports) = (GlobalSection::new(), ExportSection::new());
    for index in 0..globals {
        variables.global(VARIABLE, &ConstExpr::i32_const(0));
        exports.export(&index.to_string(), ExportKind::Global, index);
        code.i32_const(index as i32).call(global).global_set(index);
    }
    code.end();

    let mut module = Module::new();
    module.section(&types).section(&imports).section(FunctionSection::new().function(start));
    module.section(&variables).section(&exports).section(&StartSection { function_index: start });
    module.section(CodeSection::new().function(&function));
    module
}
