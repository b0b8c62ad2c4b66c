//! An exchange in `wasi:http` 0.2, with a whole component.
//!
//! The response is complete when the guest finishes its body, or at once if it has none.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use torpor_model::Problem;
use wasmtime::component::{Linker, Resource};
use wasmtime::{Result, Store, StoreContextMut, format_err};
use wasmtime_wasi_http::WasiHttpView;
use wasmtime_wasi_http::p2::bindings::ProxyPre;
use wasmtime_wasi_http::p2::bindings::http::types::{
    HostOutgoingResponse, OutgoingBody, OutgoingResponse, Scheme,
};

use super::{Body, NO_RESPONSE};
use crate::guest::State;
use crate::guest::collector::{Collector, error_code};
use crate::guest::memory::Uncollected;

pub(super) async fn run(
    store: &mut Store<State>,
    proxy: &ProxyPre<State>,
    request: http::Request<Body>,
    collector: Collector,
) -> Result<()> {
    State::prepare_for_component(store);
    let proxy = proxy.instantiate_async(&mut *store).await?;
    let (sender, head) = tokio::sync::oneshot::channel();
    let secure = request.uri().scheme() == Some(&http::uri::Scheme::HTTPS);
    let scheme = if secure { Scheme::Https } else { Scheme::Http };
    let request = store.data_mut().http().new_incoming_request(scheme, request)?;
    let out = store.data_mut().http().new_response_outparam(sender)?;
    let has_returned = AtomicBool::new(false);
    let collected = async {
        let head = head.await.map_err(|_| format_err!(NO_RESPONSE))?;
        collector.collect(head.map_err(error_code)?, &has_returned).await
    };
    let guest = async {
        let returned = proxy.wasi_http_incoming_handler().call_handle(store, request, out).await;
        has_returned.store(true, Relaxed);
        returned
    };
    conclude(guest, collected).await
}

/// Runs a 0.2 guest until it returns, or until a turn ends in which its response has failed.
pub(in crate::guest) async fn conclude(
    guest: impl Future<Output = Result<()>>,
    collected: impl Future<Output = Result<()>>,
) -> Result<()> {
    let (mut guest, mut collected) = (pin!(guest), pin!(collected));
    let ended = tokio::select! {
        biased;
        ended = &mut guest => ended,
        collected = &mut collected => {
            collected?;
            return guest.await;
        }
    };
    // The store is still alive, so a body that the guest left open is pending, not at its end.
    let collected = tokio::select! {
        biased;
        collected = collected => collected,
        () = async {} => Err(format_err!("the guest returned without finishing its response")),
    };
    match (collected, ended) {
        (Err(error), Err(trap)) if !error.is::<Problem>() => Err(trap),
        (collected, ended) => collected.and(ended),
    }
}

/// Replaces the function that `linker` already has.
pub(super) fn link(linker: &mut Linker<State>) -> Result<()> {
    let open = |mut store: StoreContextMut<State>, (it,)| Ok((open_body(store.data_mut(), it)?,));
    linker.instance("wasi:http/types@0.2.12")?.func_wrap("[method]outgoing-response.body", open)
}

/// Hides the headers from Wasmtime, so that only the collector holds the body to `content-length`.
/// Wasmtime would abort a body that is rightly empty, just as it does a broken one.
fn open_body(
    state: &mut State,
    response: Resource<OutgoingResponse>,
) -> Result<Result<Resource<OutgoingBody>, ()>> {
    state.link.answer.open();
    let headers = std::mem::take(&mut state.table.get_mut(&response)?.headers);
    let body = state.http().body(Resource::<OutgoingResponse>::new_borrow(response.rep()));
    state.table.get_mut(&response)?.headers = headers;
    if let Ok(Ok(body)) = &body {
        let frames = state.table.get_mut(&response)?.body.take();
        let uncollected = Some(Uncollected::new(&state.link.holding));
        state.table.get_mut(&response)?.body =
            frames.map(|it| super::pace::watch(state, body, it, uncollected));
    }
    body
}
