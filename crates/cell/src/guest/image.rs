//! Gives a fresh instance of a shared engine the image of one service.
//!
//! The image travels with the call, so nothing that is linked or shared ever holds it.

use std::pin::pin;

use torpor_model::call::Request;
use torpor_split::glue;
use wasmtime::component::Linker;
use wasmtime::error::Context;
use wasmtime::{ResourceLimiterAsync, Result, Store, ensure};

use super::collector::Collector;
use super::{Handler, State, exchange};
use crate::engine::{self, Start};

/// Adds what an engine imports.
pub(crate) fn link_globals<T: Send>(
    linker: &mut Linker<T>,
    start: fn(&T) -> Option<&dyn Start>,
) -> Result<()> {
    linker.root().func_wrap(glue::GLOBAL, move |store, (index,): (u32,)| {
        let global = start(store.data()).and_then(|it| it.globals().get(index as usize));
        Ok((*global.context("no such global")?,))
    })
}

/// The call's exchange, on the handler's image if it has one.
pub(super) async fn run(
    store: &mut Store<State>,
    handler: &Handler,
    request: Request,
    collector: Collector,
) -> Result<()> {
    if let Some(start) = &handler.start {
        // Wasmtime asks the limiter only for the size that the engine declares.
        let (state, declared) = (store.data_mut(), handler.declared_bytes);
        let granted = state.limiter.memory_growing(declared, start.bytes().max(declared), None);
        ensure!(granted.await?, "the guest's memory cannot be made");
        state.start = Some(start.clone());
    }
    let exchange = pin!(exchange::run(store, handler, request, collector));
    engine::starting(handler.start.clone(), exchange).await
}
