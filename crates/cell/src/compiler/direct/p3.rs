//! Finds the [`Wiring`] of a 0.3 component: what each of its built-in functions is, and of which type.

use torpor_model::activation::ComponentFacts;
use torpor_split::peel;
use wasmtime_environ::component::{
    CoreDef, Export, InterfaceType, Trampoline, TypeFutureIndex, TypeFutureTableIndex,
    TypeStreamTableIndex, TypeTupleIndex, UnsafeIntrinsic,
};

use super::{Core, MAIN, build, function, handler};
use crate::engine::Executable;
use crate::guest::Linker;
use crate::guest::direct::p3::{MODULE, Wiring, names};

pub(super) const VERSION: &str = "@0.3";
const HANDLER: &str = "wasi:http/handler@0.3.0";

/// The types that the linker will have checked, with which the built-in functions must agree.
struct Known {
    returned: TypeTupleIndex,
    trailers: TypeFutureIndex,
    verdict: TypeFutureIndex,
}

impl Core<'_> {
    pub(super) fn wire(
        &self,
        linker: &Linker,
        bytes: &[u8],
    ) -> Option<(Executable, ComponentFacts)> {
        let component = &self.translation.component;
        let Export::LiftedFunction { ty, func, options } = handler(component, HANDLER)? else {
            return None;
        };
        let callback =
            self.callbacks.get(component.options[*options].callback?.as_u32() as usize)?;
        let known = self.known(self.types[*ty].results)?;
        let name = |import| self.import_name(import).or_else(|| self.built_in(import, &known));
        let export = |index| peel::export_name(self.module, false, index);
        let wiring = Wiring {
            imports: self.provided(linker, name)?,
            exports: [
                peel::export_name(self.module, true, self.memory)?,
                export(self.allocator)?,
                export(function(func, MAIN)?)?,
            ],
            callback: export(function(callback, MAIN)?)?,
        };
        let exposing = peel::expose(bytes, self.module, MODULE)?;
        exports_module(linker, &exposing, self.module).then_some(())?;
        let built = build::build(linker, &exposing).ok()?;
        Some((Executable::Wired(built.component, postcard::to_stdvec(&wiring).ok()?), built.facts))
    }

    /// `response.new` has a future of each type.
    fn known(&self, returned: TypeTupleIndex) -> Option<Known> {
        let is_new =
            |(module, name): (String, String)| module.ends_with("@0.3.response") && name == "new";
        let new = self.imports.iter().find(|it| self.import_name(it).is_some_and(is_new))?;
        let Trampoline::LowerImport { lower_ty, .. } = self.trampoline(new)? else { return None };
        let (types, new) = (&self.types, &self.types[*lower_ty]);
        let last = |tuple: TypeTupleIndex| types[tuple].types.last();
        let InterfaceType::Tuple(results) = last(new.results)? else { return None };
        let (InterfaceType::Future(trailers), InterfaceType::Future(verdict)) =
            (last(new.params)?, last(*results)?)
        else {
            return None;
        };
        Some(Known { returned, trailers: types[*trailers].ty, verdict: types[*verdict].ty })
    }

    fn trampoline(&self, definition: &CoreDef) -> Option<&Trampoline> {
        let CoreDef::Trampoline(index) = definition else { return None };
        Some(&self.translation.trampolines[*index])
    }

    /// Reads and writes must be those that do not block.
    fn built_in(&self, definition: &CoreDef, known: &Known) -> Option<(String, String)> {
        use Trampoline::*;
        let stream = |ty: &TypeStreamTableIndex| match self.types[self.types[*ty].ty].payload {
            Some(InterfaceType::U8) => Some(names::BYTES),
            None => Some(names::SIGNALS),
            Some(_) => None,
        };
        let future = |ty: &TypeFutureTableIndex| match self.types[*ty].ty {
            ty if ty == known.trailers => Some(names::TRAILERS),
            ty if ty == known.verdict => Some(names::VERDICT),
            _ => None,
        };
        let is_async = |options| self.translation.component.options[options].async_;
        let (module, name) = match definition {
            CoreDef::UnsafeIntrinsic(UnsafeIntrinsic::ContextGetI32_0) => {
                (names::TASK, "get_context")
            }
            CoreDef::UnsafeIntrinsic(UnsafeIntrinsic::ContextSetI32_0) => {
                (names::TASK, "set_context")
            }
            _ => match self.trampoline(definition)? {
                TaskReturn { results, .. } if *results == known.returned => (names::TASK, "return"),
                TaskCancel { .. } => (names::TASK, "cancel"),
                WaitableSetNew { .. } => (names::TASK, "new_set"),
                WaitableSetDrop { .. } => (names::TASK, "drop_set"),
                WaitableSetPoll { .. } => (names::TASK, "poll"),
                WaitableJoin { .. } => (names::TASK, "join"),
                StreamNew { ty, .. } => (stream(ty)?, "new"),
                StreamRead { ty, options, .. } if is_async(*options) => (stream(ty)?, "read"),
                StreamWrite { ty, options, .. } if is_async(*options) => (stream(ty)?, "write"),
                StreamCancelRead { ty, .. } => (stream(ty)?, "cancel_read"),
                StreamCancelWrite { ty, .. } => (stream(ty)?, "cancel_write"),
                StreamDropReadable { ty, .. } => (stream(ty)?, "drop_reader"),
                StreamDropWritable { ty, .. } => (stream(ty)?, "drop_writer"),
                FutureNew { ty, .. } => (future(ty)?, "new"),
                FutureRead { ty, options, .. } if is_async(*options) => (future(ty)?, "read"),
                FutureWrite { ty, options, .. } if is_async(*options) => (future(ty)?, "write"),
                FutureCancelRead { ty, .. } => (future(ty)?, "cancel_read"),
                FutureCancelWrite { ty, .. } => (future(ty)?, "cancel_write"),
                FutureDropReadable { ty, .. } => (future(ty)?, "drop_reader"),
                FutureDropWritable { ty, .. } => (future(ty)?, "drop_writer"),
                _ => return None,
            },
        };
        Some((module.into(), name.into()))
    }
}

/// Aliases and exports also number modules, so the new export could name another than was meant.
fn exports_module(linker: &Linker, component: &[u8], module: &[u8]) -> bool {
    let read = build::translate(linker.engine(), component, |it| {
        let exported = it.translation.component.export_items.values().filter_map(|export| {
            let Export::ModuleStatic { index, .. } = export else { return None };
            Some(it.modules[*index].wasm)
        });
        exported.eq([module])
    });
    read.unwrap_or(false)
}
