//! Decides whether some bytes are a component that a cell can run, and compiles them.
//!
//! The cheap checks come first, and each refusal names its cause.

use std::collections::BTreeSet;
use std::io;

use torpor_model::activation::ComponentFacts;
use torpor_model::limits::{COMPONENT_BYTES_MAX, MEMORY_MAX};
use torpor_model::{Code, Problem, Size};
use torpor_split::bulk;
use wasmtime::component::Component;
use wasmtime::error::Context;
use wasmtime::{Engine, Result, bail, ensure};
use wasmtime_environ::Module;
use wasmtime_environ::component::{CoreDef, GlobalInitializer, InstantiateModule};
use wasmtime_environ::wasmparser::{BinaryReader, Parser, Payload};

use super::tables;
use super::translated::{Translated, translate};
use crate::detail::plain;
use crate::engine::{
    COMPONENT_INSTANCES_PER_CELL, CORE_INSTANCES_PER_CELL, MEMORIES_PER_CELL, TABLE_ELEMENTS_MAX,
    TABLES_PER_CELL,
};
use crate::guest::{Handler, Linker};

const MAGIC: &[u8] = b"\0asm";
const PREAMBLE_BYTES: usize = 8;
const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";
/// A host registers them all in one step of a wake.
const FUNCTION_TYPES_MAX: u64 = 8192;

pub(crate) struct Built {
    pub component: Component,
    pub handler: Handler,
    pub facts: ComponentFacts,
}

pub(crate) fn build(linker: &Linker, bytes: &[u8]) -> Result<Built, Problem> {
    check_envelope(bytes)?;
    let build = || {
        ensure!(sections_are_whole(bytes), "the file is truncated: it ends inside a section");
        let needs = Needs::of(linker.engine(), bytes)?;
        needs.check_fit().context("the component does not fit a cell")?;
        let component =
            compile(linker.engine(), bytes).context("the component cannot be compiled")?;
        let facts =
            ComponentFacts { size_bytes: bytes.len() as u64, memory_bytes_min: needs.memory_bytes };
        Ok(Built { handler: linker.link(&component)?, component, facts })
    };
    build().map_err(invalid)
}

/// Its handler has an empty memory, and only shows that the engine links.
pub(super) fn build_engine(linker: &Linker, skeleton: &[u8]) -> Result<Built, Problem> {
    let build = || {
        let engine = torpor_split::engine(skeleton, linker.engine().get_wasm_features())?;
        let needs = Needs::of(linker.engine(), &engine)?;
        needs.check_fit()?;
        let engine = tables::made_lazy(linker.engine(), &engine)?.unwrap_or(engine);
        let component = compile(linker.engine(), &engine)?;
        let facts = ComponentFacts {
            size_bytes: engine.len() as u64,
            memory_bytes_min: needs.memory_bytes,
        };
        Ok(Built { handler: linker.link_engine(&component)?, component, facts })
    };
    build().map_err(invalid)
}

fn compile(engine: &Engine, component: &[u8]) -> Result<Component> {
    Component::from_binary(engine, &bulk::in_steps(component, engine.get_wasm_features()))
}

/// What the system refused is no fault of the component, so it ends the process as a failed
/// allocation does.
pub(super) fn invalid(error: wasmtime::Error) -> Problem {
    let refused = error.chain().any(|it| it.is::<io::Error>() || it.is::<rustix::io::Errno>());
    assert!(!refused && !error.is::<wasmtime::OutOfMemory>(), "ran out of memory: {error:#}");
    Code::InvalidComponent.because(plain(&error))
}

/// Reads only the size and the start, so a node can do it without a compiler.
pub(super) fn check_envelope(bytes: &[u8]) -> Result<(), Problem> {
    let text = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes).trim_ascii_start();
    let cause = if bytes.len() > COMPONENT_BYTES_MAX {
        &format!("the component is over the limit of {}", Size(COMPONENT_BYTES_MAX as u64))
    } else if Parser::is_component(bytes) {
        return Ok(());
    } else if Parser::is_core_wasm(bytes) {
        "the file is a core module, not a component: build it for wasm32-wasip2, \
         or wrap it with `wasm-tools component new`"
    } else if bytes.is_empty() {
        "the file is empty"
    } else if bytes.len() < PREAMBLE_BYTES && bytes.iter().zip(MAGIC).all(|(a, b)| a == b) {
        "the file is truncated: it ends inside its header"
    } else if bytes.starts_with(MAGIC) {
        "the file is in an unknown version of the WebAssembly binary format"
    } else if text.starts_with(b"(") || text.starts_with(b";;") {
        "the file is in the WebAssembly text format: convert it with `wasm-tools parse`"
    } else {
        "the file is not WebAssembly"
    };
    Err(Code::InvalidComponent.because(cause))
}

/// Nothing else may read an upload before this has passed it.
pub fn check_nesting(bytes: &[u8]) -> Result<(), Problem> {
    torpor_split::nesting::check(bytes).map_err(|excess| Code::InvalidComponent.because(excess))
}

/// Limits that a component which was accepted earlier need not keep.
pub fn check_new_upload(bytes: &[u8]) -> Result<(), Problem> {
    let count = |payload| match payload {
        Payload::TypeSection(types) => u64::from(types.count()),
        _ => 0,
    };
    match Parser::new(0).parse_all(bytes).map_while(Result::ok).map(count).sum() {
        ..=FUNCTION_TYPES_MAX => Ok(()),
        types => Err(Code::InvalidComponent.because(format_args!(
            "the component has {types} function types, and the limit is {FUNCTION_TYPES_MAX}"
        ))),
    }
}

/// Wasmtime's pool cannot count a call's stacks as it runs, so such a component must not run there.
pub(super) fn may_lack_stacks(engine: &Engine, bytes: &[u8]) -> bool {
    Needs::of(engine, bytes)
        .is_ok_and(|it| it.blocking_instances > COMPONENT_INSTANCES_PER_CELL.into())
}

fn sections_are_whole(bytes: &[u8]) -> bool {
    let mut reader = BinaryReader::new(&bytes[PREAMBLE_BYTES..], PREAMBLE_BYTES);
    while !reader.eof() {
        if reader.read_u8().and_then(|_id| reader.read_reader()).is_err() {
            return false;
        }
    }
    true
}

/// What instantiating a component takes, counting each module as often as it is instantiated.
#[derive(Default)]
struct Needs {
    component_instances: u64,
    /// With those that hold no code, and only pass calls on to the host or through an adapter.
    blocking_instances: u64,
    core_instances: u64,
    memories: u64,
    memory_bytes: u64,
    tables: u64,
    table_elements: u64,
}

impl Needs {
    /// Wasmtime's own summary gives the largest memory, not their sum, and only after compiling.
    fn of(engine: &Engine, bytes: &[u8]) -> Result<Needs> {
        translate(engine, bytes, Needs::add_up)?
    }

    fn add_up(Translated { translation, modules, .. }: Translated) -> Result<Needs> {
        let mut needs = Needs::default();
        let mut owners = BTreeSet::new();
        let mut callers =
            BTreeSet::from_iter(translation.component.options.values().map(|it| it.instance));
        for initializer in &translation.component.initializers {
            if let GlobalInitializer::InstantiateModule(module, owner) = initializer {
                let InstantiateModule::Static(index, imports) = module else {
                    bail!("the component imports a core module, which Torpor does not provide");
                };
                needs.add(&modules[*index].module);
                owners.extend(*owner);
                callers.extend(imports.iter().filter_map(|import| match import {
                    CoreDef::InstanceFlags(instance) => Some(*instance),
                    _ => None,
                }));
            }
        }
        let blocking_instances = owners.union(&callers).count() as u64;
        Ok(Needs { component_instances: owners.len() as u64, blocking_instances, ..needs })
    }

    fn add(&mut self, module: &Module) {
        self.core_instances += 1;
        for memory in module.memories.values().skip(module.num_imported_memories) {
            self.memories += 1;
            let bytes = memory.minimum_byte_size().unwrap_or(u64::MAX);
            self.memory_bytes = self.memory_bytes.saturating_add(bytes);
        }
        for table in module.tables.values().skip(module.num_imported_tables) {
            self.tables += 1;
            self.table_elements = self.table_elements.max(table.limits.min);
        }
    }

    fn check_fit(&self) -> Result<()> {
        let rooms = [
            ("memories", self.memories, MEMORIES_PER_CELL.into()),
            ("bytes of initial memory", self.memory_bytes, MEMORY_MAX.0),
            ("tables", self.tables, TABLES_PER_CELL.into()),
            ("elements in one table", self.table_elements, TABLE_ELEMENTS_MAX as u64),
            ("core instances", self.core_instances, CORE_INSTANCES_PER_CELL.into()),
            ("composed components", self.component_instances, COMPONENT_INSTANCES_PER_CELL.into()),
        ];
        for (what, needed, room) in rooms {
            ensure!(needed <= room, "it has {needed} {what}, and the limit is {room}");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use torpor_model::Digest;
    use torpor_split::bulk::STEP_BYTES;
    use wasmtime::{Instance, Store, UpdateDeadline};

    use super::*;
    use crate::artifact;
    use crate::engine::native_config;

    const MEMORY_BYTES: i32 = 8 * STEP_BYTES;
    const WORK: &str = "(global.set $work (i32.add (global.get $work) (i32.const 1)))";
    const INSTRUCTIONS: [&str; 3] = ["memory.fill", "memory.copy", "memory.init 0"];

    /// Its memory and its segment have the same size, and bytes that differ from step to step.
    fn module_with(instruction: &str, rest: &str) -> String {
        let data = String::from_iter((0..MEMORY_BYTES).map(|at| (b'a' + (at % 23) as u8) as char));
        format!(
            r#"(memory (export "memory") {}) (data "{data}") (data (i32.const 3) "{}") {rest}
               (func $run (export "run") (param i32 i32 i32)
                 local.get 0 local.get 1 local.get 2 {instruction})"#,
            MEMORY_BYTES >> 16,
            &data[3..].to_uppercase(),
        )
    }

    /// Counts the points at which its guest could be interrupted.
    fn counting(engine: &Engine) -> Store<i32> {
        let mut store = Store::new(engine, 0);
        store.epoch_deadline_callback(|mut store| {
            *store.data_mut() += 1;
            Ok(UpdateDeadline::Continue(0))
        });
        store
    }

    #[test]
    fn a_bulk_instruction_can_be_interrupted_after_each_step() {
        let engine = Engine::new(&native_config()).unwrap();
        for (instruction, target) in INSTRUCTIONS.into_iter().flat_map(|it| [(it, 0), (it, 2)]) {
            let checks = |steps: i32| {
                let start = format!(
                    "(start $start) (func $start i32.const {target} i32.const 1 i32.const {} call $run)",
                    steps * STEP_BYTES
                );
                let module = module_with(instruction, &start);
                let text = format!(
                    "(component (component $inner (core module $m {module}) (core instance (instantiate $m)))
                       (instance (instantiate $inner)))"
                );
                let component = compile(&engine, &wat::parse_str(text).unwrap()).unwrap();
                let (linker, mut store) =
                    (wasmtime::component::Linker::new(&engine), counting(&engine));
                linker.instantiate(&mut store, &component).unwrap();
                *store.data()
            };
            assert!(checks(7) >= checks(2) + 5, "{instruction}");
        }
    }

    #[test]
    fn a_turn_can_end_after_each_return_that_a_guest_can_repeat() {
        let engine = Engine::new(&native_config()).unwrap();
        let deeper = "(i32.sub (local.get 0) (i32.const 1))";
        for call in [
            format!("(call $run {deeper})"),
            format!("(call $other {deeper})"),
            format!("(call $tail {deeper})"),
            format!("(call_indirect (param i32) {deeper} (i32.const 0))"),
            format!("{WORK} (call $host)").repeat(100),
        ] {
            let text = format!(
                r#"(module (import "" "" (func $host)) (import "" "" (global $work (mut i32)))
                     (table funcref (elem $run))
                     (func $other (param i32) (call $run (local.get 0)))
                     (func $tail (param i32) (return_call $run (local.get 0)))
                     (func $run (export "run") (param i32) (if (local.get 0) (then {call} {WORK}))))"#
            );
            let binary = wat::parse_str(text).unwrap();
            let checked = bulk::in_steps(&binary, engine.get_wasm_features());
            let module = wasmtime::Module::from_binary(&engine, &checked).unwrap();
            let mut store = Store::new(&engine, 0);
            let ty = wasmtime::GlobalType::new(wasmtime::ValType::I32, wasmtime::Mutability::Var);
            let work = wasmtime::Global::new(&mut store, ty, 0.into()).unwrap();
            store.epoch_deadline_callback(move |mut store| {
                *store.data_mut() = work.get(&mut store).unwrap_i32().max(*store.data());
                work.set(&mut store, 0.into()).map(|()| UpdateDeadline::Continue(0))
            });
            let imports = [wasmtime::Func::wrap(&mut store, || ()).into(), work.into()];
            let instance = Instance::new(&mut store, &module, &imports).unwrap();
            let run = instance.get_typed_func::<i32, ()>(&mut store, "run").unwrap();
            run.call(&mut store, 100).unwrap();
            let most_in_one_turn = work.get(&mut store).unwrap_i32().max(*store.data());
            assert_eq!(most_in_one_turn, 1, "{call:.40}");
        }
    }

    #[test]
    fn steps_write_the_same_bytes_and_trap_alike() {
        let engine = Engine::new(&native_config()).unwrap();
        let places =
            [0, 1, STEP_BYTES, 2 * STEP_BYTES + 5, MEMORY_BYTES, MEMORY_BYTES + 1, -STEP_BYTES];
        let lengths = [0, 9, STEP_BYTES, STEP_BYTES + 1, 3 * STEP_BYTES + 7, MEMORY_BYTES, -1];
        for instruction in INSTRUCTIONS {
            let whole =
                wat::parse_str(format!("(module {})", module_with(instruction, ""))).unwrap();
            let stepped = bulk::in_steps(&whole, engine.get_wasm_features());
            assert!(*stepped != whole);
            let modules =
                [&whole, &*stepped].map(|it| wasmtime::Module::from_binary(&engine, it).unwrap());
            let pairs = places.into_iter().flat_map(|to| places.map(|from| (to, from)));
            for arguments in pairs.flat_map(|(to, from)| lengths.map(|length| (to, from, length))) {
                let [expected, got] = modules.each_ref().map(|module| {
                    let mut store = counting(&engine);
                    let instance = Instance::new(&mut store, module, &[]).unwrap();
                    let run = instance.get_typed_func::<_, ()>(&mut store, "run").unwrap();
                    run.call(&mut store, arguments).ok()?;
                    Some(instance.get_memory(&mut store, "memory").unwrap().data(&store).to_vec())
                });
                assert!(expected == got, "{instruction} {arguments:?}");
            }
        }
    }

    #[test]
    fn a_call_of_no_function_does_not_reach_a_loop() {
        let text = module_with("memory.fill", "(func i32.const 0 i32.const 0 i32.const 0 call 2)");
        let component = wat::parse_str(format!("(component (core module {text}))")).unwrap();
        assert!(compile(&Engine::new(&native_config()).unwrap(), &component).is_err());
    }

    #[test]
    fn code_of_a_build_with_long_bulk_instructions_is_compiled_again() {
        let engine = Engine::new(&native_config()).unwrap();
        let start = format!(
            "(start $start) (func $start i32.const 0 i32.const 1 i32.const {} call $run)",
            7 * STEP_BYTES
        );
        let module = module_with("memory.fill", &start);
        let text =
            format!("(component (core module $m {module}) (core instance (instantiate $m)))");
        let uploaded = wat::parse_str(text).unwrap();
        let checks = |component: &Component| {
            let mut store = counting(&engine);
            wasmtime::component::Linker::new(&engine).instantiate(&mut store, component).unwrap();
            *store.data()
        };
        // Those builds compiled an upload as it came, and sealed it as version 1.
        let (earlier, digest) =
            (Component::from_binary(&engine, &uploaded).unwrap(), Digest::of(&uploaded));
        let mut stored = artifact::seal(&earlier.serialize().unwrap(), digest);
        stored[8..12].copy_from_slice(&1_u32.to_le_bytes());
        let used = match artifact::verify(&stored, digest) {
            Ok(()) => earlier,
            Err(_) => compile(&engine, &uploaded).unwrap(),
        };
        assert!(checks(&used) >= 7);
    }
}
