//! Finds the host's function for each of a module's imports: one of WASI's, or one that is built into
//! the component model.

use torpor_split::glue;
use torpor_split::rewire::{HOST, Import};
use wasmtime_environ::component::{
    ComponentTranslation, ComponentTypes, CoreDef, GlobalInitializer, InterfaceType, OptionsIndex,
    RuntimeImportIndex, Trampoline, TypeFutureTableIndex, TypeStreamTableIndex, TypeTupleIndex,
    UnsafeIntrinsic,
};

use crate::guest::direct::{find, names};

/// Those of `error-code` in `wasi:http`.
const ERROR_CASES: usize = 39;

pub(super) struct Namer<'a> {
    pub translation: &'a ComponentTranslation,
    pub types: &'a ComponentTypes,
    /// The results of a 0.3 handler. Any other has no task, and so no built-in functions.
    pub returned: Option<TypeTupleIndex>,
    pub has_older_batch: bool,
    /// Interpreters import sockets whether they use them or not.
    pub is_engine: bool,
}

impl Namer<'_> {
    pub fn import(&self, definition: &CoreDef) -> Option<Import> {
        let Namer { translation, types, .. } = self;
        let component = &translation.component;
        let trampoline = match definition {
            CoreDef::Trampoline(index) => &translation.trampolines[*index],
            CoreDef::UnsafeIntrinsic(UnsafeIntrinsic::ContextGetI32_0) => {
                return self.returned.and(find(names::TASK, "get_context"));
            }
            CoreDef::UnsafeIntrinsic(UnsafeIntrinsic::ContextSetI32_0) => {
                return self.returned.and(find(names::TASK, "set_context"));
            }
            _ => return None,
        };
        match trampoline {
            Trampoline::ResourceDrop { ty, .. } => {
                let import = component.imported_resources.get(types[*ty].unwrap_concrete_ty())?;
                let (interface, resource) = self.path(*import)?;
                self.in_wasi(interface, Some(resource), "drop")
            }
            Trampoline::LowerImport { index: lowered, options, .. } => {
                let import = component.initializers.iter().find_map(|it| match it {
                    GlobalInitializer::LowerImport { index, import } if index == lowered => {
                        Some(*import)
                    }
                    _ => None,
                });
                if component.import_types[component.imports[import?].0].0 == glue::GLOBAL {
                    return find(HOST, "global").filter(|_| self.is_engine);
                }
                let (interface, name) = self.path(import?)?;
                let (resource, function) = match name.split_once(']') {
                    None => (None, name),
                    Some((_, rest)) => match rest.split_once('.') {
                        None => (Some(rest), "new"),
                        Some((resource, method)) => (Some(resource), method),
                    },
                };
                let start = if self.is_async(options) { "start_" } else { "" };
                self.in_wasi(interface, resource, &format!("{start}{}", function.replace('-', "_")))
            }
            _ => self.built_in(trampoline).and_then(|(module, name)| find(module, name)),
        }
    }

    /// An interface, and a name in it.
    fn path(&self, import: RuntimeImportIndex) -> Option<(&str, &str)> {
        let component = &self.translation.component;
        let (interface, path) = &component.imports[import];
        let [name] = &path[..] else { return None };
        Some((&component.import_types[*interface].0, name))
    }

    /// By the whole version, or else by its first two numbers, or else by none.
    fn in_wasi(&self, interface: &str, resource: Option<&str>, function: &str) -> Option<Import> {
        let interface = match interface {
            "wasi:keyvalue/batch@0.2.0-draft2" if self.has_older_batch => {
                "wasi:keyvalue/batch@0.2.0-draft"
            }
            other => other,
        };
        let (bare, version) = interface.split_once('@')?;
        (bare.starts_with("wasi:") || bare.starts_with("torpor:component/")).then_some(())?;
        (self.is_engine || !bare.starts_with("wasi:sockets/")).then_some(())?;
        let series = &interface[..bare.len() + 1 + version.match_indices('.').nth(1)?.0];
        let resource = resource.map(|it| format!(".{it}")).unwrap_or_default();
        [interface, series, bare]
            .into_iter()
            .find_map(|it| find(&format!("{it}{resource}"), function))
    }

    fn is_async(&self, options: &OptionsIndex) -> bool {
        self.translation.component.options[*options].async_
    }

    /// Reads and writes must be those that do not block.
    fn built_in(&self, trampoline: &Trampoline) -> Option<(&'static str, &'static str)> {
        use Trampoline::*;
        let (returned, stream, future) =
            (self.returned?, |it| self.stream(it), |it| self.future(it));
        Some(match trampoline {
            TaskReturn { results, .. } if *results == returned => (names::TASK, "respond"),
            TaskCancel { .. } => (names::TASK, "cancel"),
            ThreadYield { .. } => (names::TASK, "give_way"),
            WaitableSetNew { .. } => (names::TASK, "new_set"),
            WaitableSetDrop { .. } => (names::TASK, "drop_set"),
            WaitableSetPoll { .. } => (names::TASK, "poll"),
            WaitableSetWait { .. } => (names::TASK, "wait"),
            WaitableJoin { .. } => (names::TASK, "join"),
            SubtaskCancel { .. } => (names::TASK, "cancel_subtask"),
            SubtaskDrop { .. } => (names::TASK, "drop_subtask"),
            StreamNew { ty, .. } => (stream(ty)?, "new"),
            StreamRead { ty, options, .. } if self.is_async(options) => (stream(ty)?, "read"),
            StreamWrite { ty, options, .. } if self.is_async(options) => (stream(ty)?, "write"),
            StreamCancelRead { ty, .. } => (stream(ty)?, "cancel_read"),
            StreamCancelWrite { ty, .. } => (stream(ty)?, "cancel_write"),
            StreamDropReadable { ty, .. } => (stream(ty)?, "drop_reader"),
            StreamDropWritable { ty, .. } => (stream(ty)?, "drop_writer"),
            FutureNew { ty, .. } => (future(ty)?, "new"),
            FutureRead { ty, options, .. } if self.is_async(options) => (future(ty)?, "read"),
            FutureWrite { ty, options, .. } if self.is_async(options) => (future(ty)?, "write"),
            FutureCancelRead { ty, .. } => (future(ty)?, "cancel_read"),
            FutureCancelWrite { ty, .. } => (future(ty)?, "cancel_write"),
            FutureDropReadable { ty, .. } => (future(ty)?, "drop_reader"),
            FutureDropWritable { ty, .. } => (future(ty)?, "drop_writer"),
            _ => return None,
        })
    }

    fn stream(&self, ty: &TypeStreamTableIndex) -> Option<&'static str> {
        let types = &self.types;
        match types[types[*ty].ty].payload {
            Some(InterfaceType::U8) => Some(names::BYTES),
            None => Some(names::SIGNALS),
            Some(_) => None,
        }
    }

    /// By its outline. A type of the guest's own that looks alike could mislead only the guest, as the
    /// host checks each value that it reads.
    fn future(&self, ty: &TypeFutureTableIndex) -> Option<&'static str> {
        use InterfaceType::{Enum, Option, Result, Variant};
        let types = &self.types;
        let Some(Result(result)) = types[types[*ty].ty].payload else { return None };
        let is_code =
            |variant| matches!(variant, Variant(it) if types[it].cases.len() == ERROR_CASES);
        match (types[result].ok, types[result].err?) {
            (Some(Option(_)), error) if is_code(error) => Some(names::TRAILERS),
            (None, error) if is_code(error) => Some(names::VERDICT),
            (None, Enum(_)) => Some(names::CLOSURE),
            _ => None,
        }
    }
}
