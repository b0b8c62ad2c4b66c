//! Tells the rewriter of [lazy tables](torpor_split::lazy) how a component's modules are linked.

use torpor_split::lazy::{self, Instance};
use wasmtime::{Engine, Result};
use wasmtime_environ::component::{GlobalInitializer, InstantiateModule};

use super::translated::{Translated, exported, translate};

/// None if the component stays as it is.
pub(super) fn made_lazy(engine: &Engine, component: &[u8]) -> Result<Option<Vec<u8>>> {
    translate(engine, component, |Translated { translation, modules, .. }| {
        let mut instances = Vec::new();
        for initializer in &translation.component.initializers {
            if let GlobalInitializer::InstantiateModule(module, _) = initializer {
                let InstantiateModule::Static(index, imports) = module else { return None };
                instances.push(Instance {
                    module: modules[*index].wasm,
                    imports: imports.iter().map(exported).collect(),
                });
            }
        }
        lazy::with_lazy_table(component, &instances, engine.get_wasm_features())
    })
}

#[cfg(test)]
mod tests {
    use wasmtime::Store;
    use wasmtime::component::{Component, Linker};

    use super::*;

    /// A library has 1,000 elements from `base` on, and an earlier module has one at 2.
    fn linked(base: u32, extra: &str) -> Vec<u8> {
        let functions =
            String::from_iter((0..1000).map(|it| format!("(func (result i32) i32.const {it})")));
        let indices = String::from_iter((0..1000).rev().map(|it| format!("{it} ")));
        let table = r#"(import "env" "table" (table 0 funcref))"#;
        let call = r#"(func (export "call") (param i32) (result i32) local.get 0 call_indirect (result i32))"#;
        let lift = |name| {
            format!(
                r#"(core instance ${name} (instantiate ${name} (with "env" (instance $env))))
               (func (export "{name}") (param "index" u32) (result u32) (canon lift (core func ${name} "call")))"#
            )
        };
        let text = format!(
            r#"(component
                 (core module $env (table (export "table") 1010 funcref) (global (export "base") i32 (i32.const {base})))
                 (core instance $env (instantiate $env))
                 (core module $early {table} (func (result i32) i32.const 7777) (elem (i32.const 2) 0) {call} {extra})
                 (core module $library {table} (import "env" "base" (global i32))
                   {functions} (elem (global.get 0) {indices}) {call})
                 {} {})"#,
            lift("early"),
            lift("library")
        );
        wat::parse_str(text).unwrap()
    }

    #[test]
    fn every_call_through_a_lazy_table_ends_as_it_did() {
        let (engine, eager) =
            (Engine::new(&crate::engine::language_config()).unwrap(), linked(4, ""));
        let lazy = made_lazy(&engine, &eager).unwrap().unwrap();
        let [expected, got] = [eager, lazy].map(|bytes| {
            let component = Component::from_binary(&engine, &bytes).unwrap();
            let call = |name, index: u32| {
                let store = &mut Store::new(&engine, ());
                let instance = Linker::new(&engine).instantiate(&mut *store, &component).unwrap();
                let function = instance.get_typed_func::<_, (u32,)>(&mut *store, name).unwrap();
                [(); 2].map(|()| function.call(&mut *store, (index,)).ok())
            };
            Vec::from_iter((0..1012).map(|index| ["early", "library"].map(|it| call(it, index))))
        });
        assert_eq!(
            (expected[2][1][0], expected[4][0][1], expected[0][0][0]),
            (Some((7777,)), Some((999,)), None)
        );
        assert_eq!(expected, got);
    }

    #[test]
    fn a_table_stays_eager_if_a_guest_could_tell() {
        let engine = Engine::new(&crate::engine::language_config()).unwrap();
        let odd_call = "(func unreachable call_indirect (param f64 f32 i32))";
        let extras =
            ["(elem (i32.const 0) 0)", "(func (drop (table.get (i32.const 9))))", odd_call];
        for (base, extra) in [(2, ""), (11, "")].into_iter().chain(extras.map(|it| (4, it))) {
            assert!(made_lazy(&engine, &linked(base, extra)).unwrap().is_none(), "{base} {extra}");
        }
    }
}
