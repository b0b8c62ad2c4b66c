//! Runs a `wasi:http` 0.3 guest directly, if it waits for nothing but its own request and response.
//!
//! Both bodies are buffered, so the host can meet each read and write at once. That takes no
//! scheduler, where Wasmtime's has tasks, channels and a stack for each step.
//!
//! The native code is still a whole component's, which also exports its core module. Wasmtime hands
//! that out only from an instance, so the first two calls after a load take the general way. So do all
//! calls on a release that knows nothing of this.

mod imports;
mod pipes;
mod task;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use wasmtime::component::{Instance, Resource};
use wasmtime::error::Context;
use wasmtime::{ModuleExport, Result, Store, TypedFunc, bail, ensure};
use wasmtime_wasi_http::p3::Request;

pub(super) use self::imports::provide_p3;
pub(in crate::guest) use self::task::Task;
use super::{Provider, State, abi};
use crate::guest::exchange::NO_RESPONSE;

/// The modules from which a guest imports what is built into the component model.
pub(crate) mod names {
    pub const TASK: &str = "task";
    pub const BYTES: &str = "stream<u8>";
    /// A stream with no values, by which a guest's own tasks wake each other.
    pub const SIGNALS: &str = "stream";
    pub const TRAILERS: &str = "future<trailers>";
    pub const VERDICT: &str = "future<verdict>";
}

/// The component exports its core module by this name.
pub(crate) const MODULE: &str = "torpor-direct";

/// How the component connects its core module, as the compiler has read it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Wiring {
    /// The [`Provider`]'s name for each import, in order.
    pub imports: Vec<(String, String)>,
    /// The module's names for its memory, its allocator and its handler.
    pub exports: [String; 3],
    pub callback: String,
}

/// A loaded component that will run directly once it is warm.
pub(in crate::guest) struct Wired {
    provider: Arc<Provider>,
    /// An encoded [`Wiring`].
    wiring: Vec<u8>,
    has_run: AtomicBool,
    /// None if the module does not link, as when it names an import as we name another.
    linked: OnceLock<Option<Linked>>,
}

pub(in crate::guest) struct Linked {
    core: super::Linked,
    callback: ModuleExport,
}

impl Wired {
    pub fn new(provider: Arc<Provider>, wiring: Vec<u8>) -> Wired {
        Wired { provider, wiring, has_run: AtomicBool::new(false), linked: OnceLock::new() }
    }

    pub fn linked(&self) -> Option<&Linked> {
        self.linked.get()?.as_ref()
    }

    /// For each instance of the whole component. The first is a wake's, which should not wait for this.
    pub fn learn(&self, store: &mut Store<State>, instance: &Instance) {
        if self.has_run.swap(true, Ordering::Relaxed) {
            self.linked.get_or_init(|| self.link(store, instance).ok());
        }
    }

    fn link(&self, store: &mut Store<State>, instance: &Instance) -> Result<Linked> {
        let module = instance.get_module(store, MODULE).context("the module is not exported")?;
        let wiring: Wiring = postcard::from_bytes(&self.wiring)?;
        let instance = self.provider.link_as(&module, &wiring.imports)?;
        let core = super::Linked::new(instance, wiring.exports.each_ref().map(String::as_str))?;
        Ok(Linked { core, callback: super::export(&module, &wiring.callback)? })
    }
}

impl Linked {
    /// Ends once the task has answered and can do no more. One that never can answer is left to its
    /// deadline.
    pub async fn run(&self, store: &mut Store<State>, request: Resource<Request>) -> Result<()> {
        const EXIT: u32 = 0;
        const YIELD: u32 = 1;
        const WAIT: u32 = 2;
        const SET_SHIFT: u32 = 4;
        let (instance, handle) = self.core.instantiate::<u32, u32>(store).await?;
        let callback = instance.get_module_export(&mut *store, &self.callback);
        let callback = callback.and_then(|it| it.into_func()).context("there is no callback")?;
        let callback: TypedFunc<(u32, u32, u32), u32> = callback.typed(&*store)?;
        let mut wish = handle.call_async(&mut *store, abi::handle(request)).await?;
        loop {
            let task = running(&mut store.data_mut().task)?;
            task.end_if_over()?;
            let event = match wish % (1 << SET_SHIFT) {
                EXIT => {
                    ensure!(task.has_returned(), NO_RESPONSE);
                    None
                }
                YIELD => Some(Default::default()),
                WAIT => task.pipes.next_event(wish >> SET_SHIFT)?,
                other => bail!("{other} is no code that a callback may return"),
            };
            let Some(event) = event else {
                return if task.has_answered() { Ok(()) } else { std::future::pending().await };
            };
            wish = callback.call_async(&mut *store, event.into()).await?;
        }
    }
}

fn running(task: &mut Option<Box<Task>>) -> Result<&mut Task> {
    task.as_deref_mut().context("there is no task")
}
