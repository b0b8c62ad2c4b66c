//! What only WASI 0.2 has: its streams and pollables, and its kind of HTTP.
//!
//! A response that fails is no trap at once. The guest goes on until it next waits or returns, so it can
//! still log why.

mod http;
mod poll;
mod streams;

use torpor_model::call::Request;
use wasmtime::{Func, Result, Store};

pub(super) use self::http::*;
pub(super) use self::poll::Pollable;
pub(super) use self::streams::{Input, IoError, Output};
use super::imports::Import;
use super::outbound::Head;
use crate::guest::State;
use crate::guest::exchange::conclude;

pub(super) const IMPORTS: [&[Import]; 3] = [http::IMPORTS, poll::IMPORTS, streams::IMPORTS];

pub(super) async fn run(store: &mut Store<State>, handle: Func, request: Request) -> Result<()> {
    let (handle, (head, body)) =
        (handle.typed::<_, ()>(&*store)?, Head::of(request, &store.data().direct));
    let wasi = &mut store.data_mut().direct;
    let request = wasi.table.insert(Box::new(IncomingRequest { head, body: Some(body) }));
    let (out, link) = (wasi.table.insert(Outparam), wasi.link.clone());
    let guest = handle.call_async(store, (request.number(), out.number()));
    // The guest is polled first, and only its turns can settle its response.
    let settled = std::future::poll_fn(|_| link.answer.settled());
    conclude(guest, settled).await
}
