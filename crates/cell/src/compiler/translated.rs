//! A component as Wasmtime reads it, before anything is compiled.

use torpor_split::fuse::Item;
use wasmtime::error::Context;
use wasmtime::{Engine, Result};
use wasmtime_environ::component::{
    ComponentTranslation, ComponentTypesBuilder, CoreDef, CoreExport, ExportItem, Translator,
};
use wasmtime_environ::wasmparser::Validator;
use wasmtime_environ::{
    EntityIndex, ModuleTranslation, PrimaryMap, ScopeVec, StaticModuleIndex, Tunables,
};

/// Its functions' instructions have not been validated.
pub(super) struct Translated<'a> {
    pub translation: ComponentTranslation,
    pub modules: PrimaryMap<StaticModuleIndex, ModuleTranslation<'a>>,
    pub types: ComponentTypesBuilder,
}

pub(super) fn translate<T>(
    engine: &Engine,
    bytes: &[u8],
    read: impl FnOnce(Translated) -> T,
) -> Result<T> {
    let (tunables, scope) = (Tunables::default_u64(), ScopeVec::new());
    let mut validator = Validator::new_with_features(engine.get_wasm_features());
    let mut types = ComponentTypesBuilder::new(&validator);
    let (translation, modules) = Translator::new(&tunables, &mut validator, &mut types, &scope)
        .translate(bytes)
        .context("the component is not valid")?;
    Ok(read(Translated { translation, modules, types }))
}

pub(super) fn exported(definition: &CoreDef) -> Option<Item> {
    let CoreDef::Export(CoreExport { instance, item: ExportItem::Index(index) }) = definition
    else {
        return None;
    };
    let number = match *index {
        EntityIndex::Function(it) => it.as_u32(),
        EntityIndex::Table(it) => it.as_u32(),
        EntityIndex::Memory(it) => it.as_u32(),
        EntityIndex::Global(it) => it.as_u32(),
        EntityIndex::Tag(it) => it.as_u32(),
    };
    Some((instance.as_u32() as usize, number))
}
