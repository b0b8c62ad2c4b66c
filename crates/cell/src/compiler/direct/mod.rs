//! Compiles a component so that a host can [run](crate::guest::direct) its one core module directly.
//!
//! Wasmtime's own reading of the component says what each import leads to. Whatever is unusual or
//! wrong gives None, and the component then takes the general way, which also explains refusals.

mod fused;
mod imports;

use torpor_model::activation::ComponentFacts;
use torpor_split::rewire::{Wiring, rewire};
use torpor_split::{bulk, peel};
use wasmtime::Module;
use wasmtime_environ::component::{
    Component, ComponentTranslation, ComponentTypes, CoreDef, CoreExport, Export, ExportItem,
    GlobalInitializer, InstantiateModule, NameMapNoIntern, StringEncoding,
};
use wasmtime_environ::{EntityIndex, StaticModuleIndex};

pub(super) use self::fused::compile_engine;
use self::imports::Namer;
use super::build;
use super::translated::{Translated, translate};
use crate::guest::{Linker, has_older_batch};
use crate::text;

/// Core instances, in the order in which toolchains make them. The fixup comes last.
const SHIM: u32 = 0;
const MAIN: u32 = 1;
/// A component that has both is called through the first.
const HANDLERS: [&str; 2] = ["wasi:http/incoming-handler@0.2.0", "wasi:http/handler@0.3.0"];

/// A component's one real module, and how the component connects it.
struct Core<'a> {
    translation: &'a ComponentTranslation,
    types: ComponentTypes,
    module: &'a [u8],
    /// What each import leads to, past the shim.
    imports: Vec<&'a CoreDef>,
    memory: u32,
    allocator: u32,
    callbacks: Vec<&'a CoreDef>,
}

/// `whole` can link the component, and the module is for the engine of `direct`.
pub(super) fn compile(
    whole: &Linker,
    direct: &Linker,
    bytes: &[u8],
) -> Option<(Module, ComponentFacts)> {
    build::check_envelope(bytes).ok()?;
    let features = direct.engine().get_wasm_features();
    let peeled = translate(whole.engine(), bytes, |translated| {
        let Translated { translation, modules, types } = translated;
        let types = types.finish(&translation.component).0;
        let core = Core::find(&translation, types, |index| modules[index].wasm)?;
        // Before any compile is spent on it.
        core.wiring(false)?;
        // Only a component's own linker knows whether its imports have the right types.
        let hollow =
            build::build(whole, &peel::hollow(bytes, |it| std::ptr::eq(it, core.module))?).ok()?;
        let wiring = core.wiring(has_older_batch(&hollow.component))?;
        Some((rewire(core.module, &wiring, features)?, hollow.facts))
    });
    let (module, facts) = peeled.ok()??;
    Some((linked(direct, &module)?, ComponentFacts { size_bytes: bytes.len() as u64, ..facts }))
}

fn linked(direct: &Linker, rewired: &[u8]) -> Option<Module> {
    let mut rewired = bulk::in_steps(rewired, direct.engine().get_wasm_features());
    if !direct.engine().get_epoch_interruption() {
        rewired = torpor_split::with_padding(&rewired, text::PAGE_BYTES_MAX)?.into();
    }
    Module::from_binary(direct.engine(), &rewired).ok().filter(|it| direct.link_module(it).is_ok())
}

impl<'a> Core<'a> {
    fn find(
        translation: &'a ComponentTranslation,
        types: ComponentTypes,
        wasm: impl Fn(StaticModuleIndex) -> &'a [u8],
    ) -> Option<Core<'a>> {
        let component = &translation.component;
        let (mut instances, mut memories, mut allocators, mut callbacks) =
            <(Vec<_>, Vec<_>, Vec<_>, Vec<_>)>::default();
        for initializer in &component.initializers {
            match initializer {
                GlobalInitializer::InstantiateModule(
                    InstantiateModule::Static(module, imports),
                    _,
                ) => {
                    instances.push((wasm(*module), &imports[..]));
                }
                GlobalInitializer::ExtractMemory(memory) => memories.push(&memory.export),
                GlobalInitializer::ExtractRealloc(realloc) => allocators.push(&realloc.def),
                GlobalInitializer::ExtractCallback(callback) => callbacks.push(&callback.def),
                GlobalInitializer::LowerImport { .. } => {}
                _ => return None,
            }
        }
        let [(shim, []), (module, imports), (fixup, [forwarded @ .., CoreDef::Export(table)])] =
            instances[..]
        else {
            return None;
        };
        let ([memory], [allocator]) = (&memories[..], &allocators[..]) else { return None };
        let is_usual = matches!(item(table, SHIM)?, EntityIndex::Table(it) if it.as_u32() == 0)
            && component.options.values().all(|it| it.string_encoding == StringEncoding::Utf8)
            && peel::is_shim(shim)
            && peel::is_fixup(fixup, forwarded.len());
        is_usual.then_some(())?;
        let follow =
            |import| function(import, SHIM).map_or(Some(import), |it| forwarded.get(it as usize));
        let imports = imports.iter().map(follow).collect::<Option<_>>()?;
        let (memory, allocator) = (item(memory, MAIN)?.as_u32(), function(allocator, MAIN)?);
        Some(Core { translation, types, module, imports, memory, allocator, callbacks })
    }

    /// If hosts have all its imports.
    fn wiring(&self, has_older_batch: bool) -> Option<Wiring> {
        let component = &self.translation.component;
        let [p2, p3] = HANDLERS.map(|interface| handler(component, interface));
        let Export::LiftedFunction { ty, func, options } = p2.or(p3)? else { return None };
        let (callback, returned) = match p2 {
            Some(_) if component.options.values().any(|it| it.async_) => return None,
            Some(_) => (None, None),
            None => {
                let callback = component.options[*options].callback?.as_u32() as usize;
                (
                    Some(function(self.callbacks.get(callback)?, MAIN)?),
                    Some(self.types[*ty].results),
                )
            }
        };
        let namer = Namer {
            translation: self.translation,
            types: &self.types,
            returned,
            has_older_batch,
            is_engine: false,
        };
        Some(Wiring {
            imports: self.imports.iter().map(|it| namer.import(it)).collect::<Option<_>>()?,
            memory: self.memory,
            allocator: self.allocator,
            handler: function(func, MAIN)?,
            callback,
        })
    }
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
fn handler<'a>(component: &'a Component, interface: &str) -> Option<&'a Export> {
    let (interface, _) = component.exports.get(interface, &NameMapNoIntern)?;
    let Export::Instance { exports, .. } = &component.export_items[*interface] else { return None };
    let (handle, _) = exports.get("handle", &NameMapNoIntern)?;
    Some(&component.export_items[*handle])
}

#[cfg(test)]
mod tests;
