//! Compiles a component as one core module, for a host to [run directly](crate::guest::direct).
//!
//! Wasmtime's own reading of the component says what each import leads to. Whatever is unusual or
//! wrong gives None, and the component then takes the general way, which also explains refusals.

use torpor_model::activation::ComponentFacts;
use torpor_split::peel::{self, Names};
use wasmtime::Module;
use wasmtime_environ::EntityIndex;
use wasmtime_environ::component::{
    Component, ComponentTranslation, ComponentTypes, CoreDef, CoreExport, Export, ExportItem,
    GlobalInitializer, InstantiateModule, NameMapNoIntern, RuntimeImportIndex, StringEncoding,
    Trampoline,
};

use super::build::{self, Translated};
use crate::guest::{Linker, direct};

/// Core instances, in the order in which toolchains make them. The fixup comes last.
const SHIM: u32 = 0;
const MAIN: u32 = 1;
const HANDLER: &str = "wasi:http/incoming-handler@0.2.0";

pub(super) fn compile(linker: &Linker, bytes: &[u8]) -> Option<(Module, ComponentFacts)> {
    build::check_envelope(bytes).ok()?;
    let peeled = build::translate(linker.engine(), bytes, |it| peel(linker, bytes, it));
    let (module, hollow) = peeled.ok()??;
    // Only a component's own linker knows whether its imports have the right types.
    let facts = build::build(linker, &hollow).ok()?.facts;
    let module = Module::from_binary(linker.engine(), &module).ok()?;
    linker.link_module(&module).ok()?;
    Some((module, ComponentFacts { size_bytes: bytes.len() as u64, ..facts }))
}

/// The module, and the component without the module's instructions.
fn peel(linker: &Linker, bytes: &[u8], translated: Translated) -> Option<(Vec<u8>, Vec<u8>)> {
    let Translated { translation, modules, types } = translated;
    let component = &translation.component;
    let (mut instances, mut memories, mut allocators) = (Vec::new(), Vec::new(), Vec::new());
    for initializer in &component.initializers {
        match initializer {
            GlobalInitializer::InstantiateModule(InstantiateModule::Static(module, imports), _) => {
                instances.push((modules[*module].wasm, &imports[..]));
            }
            GlobalInitializer::ExtractMemory(memory) => memories.push(&memory.export),
            GlobalInitializer::ExtractRealloc(realloc) => allocators.push(&realloc.def),
            GlobalInitializer::LowerImport { .. } => {}
            _ => return None,
        }
    }
    let [(shim, []), (main, imports), (fixup, [forwarded @ .., CoreDef::Export(table)])] =
        instances[..]
    else {
        return None;
    };
    let ([memory], [allocator]) = (&memories[..], &allocators[..]) else { return None };
    let is_usual = matches!(item(table, SHIM)?, EntityIndex::Table(it) if it.as_u32() == 0)
        && component
            .options
            .values()
            .all(|options| options.string_encoding == StringEncoding::Utf8 && !options.async_)
        && peel::is_shim(shim)
        && peel::is_fixup(fixup, forwarded.len());
    is_usual.then_some(())?;

    let types = types.finish(component).0;
    let name = |import| {
        let import = function(import, SHIM).map_or(Some(import), |it| forwarded.get(it as usize));
        import_name(&translation, &types, import?).filter(|it| linker.has_directly(&it.0, &it.1))
    };
    let names = Names {
        imports: &imports.iter().map(name).collect::<Option<Vec<_>>>()?,
        memory: (direct::MEMORY, item(memory, MAIN)?.as_u32()),
        functions: &[
            (direct::ALLOCATE, function(allocator, MAIN)?),
            (direct::HANDLE, function(handler(component)?, MAIN)?),
        ],
    };
    Some((peel::rename(main, &names)?, peel::hollow(bytes, main)?))
}

fn item<T: Copy>(export: &CoreExport<T>, instance: u32) -> Option<T> {
    let ExportItem::Index(index) = export.item else { return None };
    (export.instance.as_u32() == instance).then_some(index)
}

fn function(definition: &CoreDef, instance: u32) -> Option<u32> {
    let CoreDef::Export(export) = definition else { return None };
    let EntityIndex::Function(index) = item(export, instance)? else { return None };
    Some(index.as_u32())
}

/// Names match by semver here, as they do for the general way.
fn handler(component: &Component) -> Option<&CoreDef> {
    let (interface, _) = component.exports.get(HANDLER, &NameMapNoIntern)?;
    let Export::Instance { exports, .. } = &component.export_items[*interface] else { return None };
    let (handle, _) = exports.get("handle", &NameMapNoIntern)?;
    let Export::LiftedFunction { func, .. } = &component.export_items[*handle] else { return None };
    Some(func)
}

/// As [`direct`] provides it.
fn import_name(
    translation: &ComponentTranslation,
    types: &ComponentTypes,
    definition: &CoreDef,
) -> Option<(String, String)> {
    let (component, CoreDef::Trampoline(trampoline)) = (&translation.component, definition) else {
        return None;
    };
    let (interface, owner, function) = match translation.trampolines[*trampoline] {
        Trampoline::ResourceDrop { ty, .. } => {
            let import = component.imported_resources.get(types[ty].unwrap_concrete_ty())?;
            let (interface, resource) = path(component, *import)?;
            (interface, Some(resource), "drop")
        }
        Trampoline::LowerImport { index: lowered, .. } => {
            let import = component.initializers.iter().find_map(|it| match it {
                GlobalInitializer::LowerImport { index, import } if *index == lowered => {
                    Some(*import)
                }
                _ => None,
            });
            let (interface, name) = path(component, import?)?;
            match name.split_once(']').map(|(_, name)| (name, name.split_once('.'))) {
                None => (interface, None, name),
                Some((resource, None)) => (interface, Some(resource), "new"),
                Some((_, Some((resource, method)))) => (interface, Some(resource), method),
            }
        }
        _ => return None,
    };
    let module = owner.map_or(interface.into(), |owner| format!("{interface}.{owner}"));
    Some((module, function.replace('-', "_")))
}

/// An interface of WASI 0.2 without its version, and a name in it.
fn path(component: &Component, import: RuntimeImportIndex) -> Option<(&str, &str)> {
    let (interface, path) = &component.imports[import];
    let [name] = &path[..] else { return None };
    Some((component.import_types[*interface].0.split_once("@0.2.")?.0, name))
}
