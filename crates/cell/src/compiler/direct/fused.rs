//! Compiles an engine of several core modules as [one](torpor_split::fuse), which a host runs directly.

use torpor_model::activation::ComponentFacts;
use torpor_split::fuse::{Entries, Instance, Source, fuse};
use torpor_split::peel;
use torpor_split::rewire::{Import, Wiring, rewire};
use wasmtime::Module;
use wasmtime_environ::component::{
    CanonicalOptionsDataModel, CoreDef, Export, GlobalInitializer, InstantiateModule,
    StringEncoding, Trampoline,
};

use super::imports::Namer;
use super::{HANDLERS, handler, linked};
use crate::compiler::build;
use crate::compiler::translated::{Translated, exported, translate};
use crate::guest::{Linker, has_older_batch};

/// As [`super::compile`], for a skeleton with a handler of WASI 0.2.
pub(in crate::compiler) fn compile_engine(
    whole: &Linker,
    direct: &Linker,
    skeleton: &[u8],
) -> Option<(Module, ComponentFacts)> {
    let engine = torpor_split::engine(skeleton, whole.engine().get_wasm_features()).ok()?;
    let hollow = build::build_engine(whole, &peel::hollow(skeleton, |_| true)?).ok()?;
    let has_older_batch = has_older_batch(&hollow.component);
    let fused = translate(whole.engine(), &engine, |it| fused(it, has_older_batch));
    let (module, wiring) = fused.ok()??;
    let module = rewire(&module, &wiring, direct.engine().get_wasm_features())?;
    let facts = ComponentFacts { size_bytes: engine.len() as u64, ..hollow.facts };
    Some((linked(direct, &module)?, facts))
}

fn fused(translated: Translated, has_older_batch: bool) -> Option<(Vec<u8>, Wiring)> {
    let Translated { translation, modules, types } = translated;
    let (translation, component) = (&translation, &translation.component);
    let (mut instances, mut imports, mut allocators, mut afterwards) =
        <(Vec<_>, Vec<_>, Vec<_>, Vec<_>)>::default();
    for initializer in &component.initializers {
        match initializer {
            GlobalInitializer::InstantiateModule(InstantiateModule::Static(module, given), _) => {
                let sources = given.iter().map(|import| {
                    exported(import).map(Source::Export).unwrap_or_else(|| {
                        imports.push(import);
                        Source::Host(imports.len() as u32 - 1)
                    })
                });
                instances
                    .push(Instance { module: modules[*module].wasm, imports: sources.collect() });
            }
            GlobalInitializer::ExtractRealloc(it) => allocators.push(exported(&it.def)?),
            GlobalInitializer::ExtractPostReturn(it) => afterwards.push(exported(&it.def)?),
            GlobalInitializer::ExtractMemory(_) | GlobalInitializer::LowerImport { .. } => {}
            _ => return None,
        }
    }
    let mut options = component.options.values();
    options.all(|it| it.string_encoding == StringEncoding::Utf8 && !it.async_).then_some(())?;

    let allocator = |import: &&CoreDef| {
        let CoreDef::Trampoline(index) = import else { return None };
        let Trampoline::LowerImport { options, .. } = translation.trampolines[*index] else {
            return None;
        };
        match component.options[options].data_model {
            CanonicalOptionsDataModel::LinearMemory(it) => {
                Some(allocators[it.realloc?.as_u32() as usize])
            }
            _ => None,
        }
    };
    let Export::LiftedFunction { func, options, .. } = handler(component, HANDLERS[0])? else {
        return None;
    };
    let after_handler = component.options[*options].post_return;
    let entries = Entries {
        handler: exported(func)?,
        after_handler: after_handler.map(|it| afterwards[it.as_u32() as usize]),
        allocators: imports.iter().map(allocator).collect(),
    };
    let types = &types.finish(component).0;
    let namer = Namer { translation, types, returned: None, has_older_batch, is_engine: true };
    let fused = fuse(&instances, &entries)?;
    let name = |(it, is_called)| if is_called { namer.import(it) } else { Some(Import::Trap) };
    let imports = imports.into_iter().zip(fused.is_called).map(name).collect::<Option<_>>()?;
    let (allocator, handler) = (fused.allocator, fused.handler);
    Some((fused.module, Wiring { imports, memory: 0, allocator, handler, callback: None }))
}

#[cfg(test)]
mod tests {
    use torpor_split::rewire::{ALLOCATE, HANDLE, HOST, Host, WAIT};
    use wasmtime::{Caller, Engine, Store};

    use super::Source::{Export, Host as OfHost};
    use super::*;

    /// As a dynamic linker leaves them: the first owns the table and has a stub for the second's function.
    fn linked(extra: &str) -> Option<Vec<u8>> {
        let main = r#"(module (type (func (param i32) (result i32))) (memory 1) (table 9 funcref)
            (global i32 (i32.const 3)) (global (mut i32) (i32.const 100)) (global (mut i32) (i32.const 7))
            (func (type 0) local.get 0 i32.const 4 call_indirect (type 0))
            (func (type 0) local.get 0 i32.const 5 call_indirect (type 0))
            (func (param i32 i32 i32 i32) (result i32) i32.const 1000))"#;
        let library = format!(
            r#"(module (type (func (param i32) (result i32)))
            (import "" "" (table 1 funcref)) (import "" "" (global $base i32))
            (import "" "" (global $sum (mut i32))) (import "" "" (global $never_set (mut i32)))
            (import "" "" (func $stub (type 0))) (import "" "" (func $mistyped (type 0)))
            (import "" "" (func $tell (param i32))) (import "" "" (func $tell_too (param i32)))
            (import "" "" (func $unused))
            (elem (offset (i32.add (global.get $base) (i32.const 1))) func $add $tell $mistyped $stub)
            (func $allocate (param i32 i32 i32 i32) (result i32) i32.const 2000)
            (func $handle (param i32 i32) {extra}
              (call $tell (call $stub (global.get $never_set)))
              (call $tell_too (call_indirect (type 0) (local.get 0) (local.get 1))))
            (func $after (call $tell (global.get $sum)))
            (func $add (type 0) (global.set $sum (i32.add (global.get $sum) (local.get 0))) global.get $sum)
            (func call $unused (table.set (i32.const 4) (ref.null func))))"#
        );
        let [main, library] = [main, &library].map(|it| wat::parse_str(it).unwrap());
        let exports = [0, 0, 1, 2, 0, 1].map(|index| Export((0, index)));
        let imports = [&exports[..], &[0, 1, 2].map(OfHost)].concat();
        let instances = [
            Instance { module: &main, imports: Vec::new() },
            Instance { module: &library, imports },
        ];
        let allocators = vec![Some((0, 2)), Some((1, 5)), None];
        let fused = fuse(
            &instances,
            &Entries { handler: (1, 6), after_handler: Some((1, 7)), allocators },
        )?;
        assert_eq!(fused.is_called, [true, true, false]);
        let tell = Import::Host(Host { module: "", name: "tell", may_wait: false });
        let (imports, allocator, handler) =
            (vec![tell, tell, Import::Trap], fused.allocator, fused.handler);
        let wiring = Wiring { imports, memory: 0, allocator, handler, callback: None };
        Some(rewire(&fused.module, &wiring, Engine::default().get_wasm_features()).unwrap())
    }

    #[test]
    fn fused_modules_share_their_state_and_trap_as_before() {
        let engine = Engine::default();
        let module = Module::from_binary(&engine, &linked("").unwrap()).unwrap();
        let mut linker = wasmtime::Linker::new(&engine);
        let tell = |mut caller: Caller<Vec<u32>>, number: u32| {
            let allocate = caller.get_export(ALLOCATE).unwrap().into_func().unwrap();
            let address: u32 = allocate.typed(&caller)?.call(&mut caller, (0, 0, 0, 0))?;
            caller.data_mut().push(address + number);
            Ok(())
        };
        linker.func_wrap(HOST, WAIT, || ()).unwrap().func_wrap("", "tell", tell).unwrap();
        for element in 0..11 {
            let store = &mut Store::new(&engine, Vec::new());
            let instance = linker.instantiate(&mut *store, &module).unwrap();
            let handle = instance.get_typed_func::<_, ()>(&mut *store, HANDLE).unwrap();
            let adds = [4, 7].contains(&element);
            assert_eq!(handle.call(&mut *store, (20, element)).is_ok(), adds);
            assert_eq!(store.data(), &[1107, 2127, 1127][..if adds { 3 } else { 1 }], "{element}");
        }
        for change in ["(table.set (i32.const 4) (ref.null func))", "(elem.drop 0)"] {
            assert!(linked(change).is_none(), "{change}");
        }
    }
}
