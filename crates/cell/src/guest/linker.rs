//! What guests may import and must export. An import is not a grant: the node checks each use.

use std::sync::Arc;

use torpor_split::PAGE_BYTES;
use wasmtime::component::Component;
use wasmtime::error::Context;
use wasmtime::{Engine, Module, ResourcesRequired, Result, bail};
use wasmtime_wasi_http::p2::bindings::ProxyPre;
use wasmtime_wasi_http::p3::bindings::ServicePre;

use super::memory::Initial;
use super::preemption::Unchecked;
use super::{
    Missing, State, archives, clocks, config, direct, exchange, image, key_value, outgoing, sockets,
};
use crate::engine::{Executable, Profile, Start};

pub(crate) struct Linker {
    components: ComponentLinker,
    modules: wasmtime::Linker<State>,
}

type ComponentLinker = wasmtime::component::Linker<State>;

/// A linked component, ready to be instantiated any number of times.
#[derive(Clone)]
pub(crate) struct Handler {
    pub(super) export: Export,
    pub(super) initial: Initial,
    /// The size of its memory, if it has no image.
    pub(super) declared_bytes: usize,
    pub(super) start: Option<Arc<dyn Start>>,
    pub(super) unchecked: Option<Unchecked>,
    /// It is dropped last, and so frees the code.
    pub(super) missing: Option<Arc<dyn Missing>>,
}

#[derive(Clone)]
pub(super) enum Export {
    P2(ProxyPre<State>),
    P3(ServicePre<State>),
    Direct(Arc<direct::Linked>),
}

impl Linker {
    /// How the error for that begins.
    pub const LACKS_IMPORT: &str = "the component has an import that Torpor does not provide";

    pub fn new(engine: &Engine) -> Result<Linker> {
        let mut linker = ComponentLinker::new(engine);
        wasmtime_wasi::p2::add_to_linker_async(&mut linker)?;
        wasmtime_wasi_http::p2::add_only_http_to_linker_async(&mut linker)?;
        if engine.get_concurrency_support() {
            wasmtime_wasi::p3::add_to_linker(&mut linker)?;
            wasmtime_wasi_http::p3::add_to_linker(&mut linker)?;
        }
        archives::link(&mut linker)?;
        clocks::link(&mut linker)?;
        exchange::link(&mut linker)?;
        outgoing::link(&mut linker)?;
        sockets::component::link(&mut linker)?;
        config::link(&mut linker)?;
        key_value::link(&mut linker)?;
        Ok(Linker { components: linker, modules: direct::linker(engine)? })
    }

    pub fn engine(&self) -> &Engine {
        self.components.engine()
    }

    /// Imports and exports match by semver, so any 0.2.x and any 0.3.x will do.
    pub fn link(&self, component: &Component) -> Result<Handler> {
        link(&self.components, component)
    }

    /// For a module that was peeled out of its component.
    pub fn link_module(&self, module: &Module) -> Result<Handler> {
        let export =
            Export::Direct(direct::Linked::new(self.modules.instantiate_pre(module)?)?.into());
        let mut handler = Handler::new(export, module.resources_required());
        handler.initial.deep_stack_bytes = Profile::deep_stack_bytes(self.engine()) as u64;
        if !self.engine().get_epoch_interruption() {
            let unchecked = Unchecked::of(&Executable::Module(module.clone()));
            handler.unchecked = Some(unchecked.context("nothing could preempt the module")?);
        }
        Ok(handler)
    }

    /// What an engine imports goes into a copy of this linker, so no other component can import it.
    pub fn link_engine(&self, engine: &Component) -> Result<Handler> {
        let mut linker = self.components.clone();
        image::link_globals(&mut linker, |state| state.start.as_deref())?;
        link(&linker, engine)
    }
}

fn link(linker: &ComponentLinker, component: &Component) -> Result<Handler> {
    let export = export(linker, component)?;
    let needs = component.resources_required().context("the component imports a core module")?;
    Ok(Handler::new(export, needs))
}

fn export(linker: &ComponentLinker, component: &Component) -> Result<Export> {
    let other = key_value::for_other_shape(linker, component)?;
    let linked = other.as_ref().unwrap_or(linker).instantiate_pre(component);
    let linked = linked.context(Linker::LACKS_IMPORT)?;
    if let Ok(proxy) = ProxyPre::new(linked.clone()) {
        return Ok(Export::P2(proxy));
    }
    if let Ok(service) = ServicePre::new(linked) {
        return Ok(Export::P3(service));
    }
    bail!(
        "the component has no HTTP handler: it must export wasi:http/incoming-handler@0.2 \
             or wasi:http/handler@0.3"
    )
}

impl Handler {
    fn new(export: Export, needs: ResourcesRequired) -> Handler {
        let declared_bytes = (needs.max_initial_memory_size.unwrap_or(0) * PAGE_BYTES) as usize;
        Handler {
            export,
            initial: Initial::of(needs),
            declared_bytes,
            start: None,
            unchecked: None,
            missing: None,
        }
    }

    /// For an engine, whose tables have so many elements together.
    pub fn with_tables(self, elements: u64) -> Handler {
        Handler { initial: self.initial.with_tables(elements), ..self }
    }

    /// For an engine.
    pub fn with_start(&self, start: Arc<dyn Start>) -> Handler {
        let initial = self.initial.with_pages((start.bytes() as u64 / PAGE_BYTES) as u32);
        Handler { initial, start: Some(start), ..self.clone() }
    }

    pub fn with_missing(self, missing: Option<Arc<dyn Missing>>) -> Handler {
        // Supplying a function would let code run that has been barred.
        assert!(missing.is_none() || self.unchecked.is_none(), "an engine is loaded whole");
        Handler { missing, ..self }
    }

    /// Whether it lacks functions that can no longer be had.
    pub fn is_lost(&self) -> bool {
        self.missing.as_ref().is_some_and(|missing| missing.is_lost())
    }

    pub fn engine(&self) -> &Engine {
        match &self.export {
            Export::P2(proxy) => proxy.engine(),
            Export::P3(service) => service.engine(),
            Export::Direct(linked) => linked.module().engine(),
        }
    }
}
