//! Hands a request to a fresh instance and collects its response, in `wasi:http` 0.2 or 0.3.
//!
//! The call succeeds at the moment the guest completes the response, and not before: a guest that traps
//! or returns earlier has failed, whatever it has sent. The exchange lasts until the guest returns.

mod answer;
mod delivery;
mod incoming;
mod outflow;
mod p2;
mod p3;
mod pace;
mod relay;

use http::Uri;
use torpor_model::call::Request;
use torpor_model::{Code, Problem};
use wasmtime::component::Linker;
use wasmtime::{Result, Store};

pub(super) use self::answer::Answer;
pub(super) use self::delivery::Delivery;
pub(super) use self::outflow::Outflow;
pub(super) use self::p2::conclude;
pub(super) use self::pace::Backlog;
use super::collector::Collector;
use super::linker::Export;
use super::state::Body;
use super::{Handler, State};
use crate::detail::plain;

pub(super) const NO_RESPONSE: &str = "the guest gave no response";

/// Replaces some functions of `wasi:http` that `linker` already has.
pub(super) fn link(linker: &mut Linker<State>) -> Result<()> {
    p2::link(linker)?;
    incoming::link(linker)?;
    pace::link(linker)?;
    if linker.engine().get_concurrency_support() { relay::link(linker) } else { Ok(()) }
}

/// It ends well only with the [`Answer`] given, and may still fail after that.
pub(super) async fn run(
    store: &mut Store<State>,
    handler: &Handler,
    request: Request,
    collector: Collector,
) -> Result<()> {
    // The futures of whole components are large, and would be copied with each direct call's.
    match &handler.export {
        Export::Direct(linked) => linked.run(store, request, collector).await,
        Export::P2(proxy) => {
            Box::pin(p2::run(store, proxy, into_http(request, &collector)?, collector)).await
        }
        Export::P3(service) => {
            Box::pin(p3::run(store, service, into_http(request, &collector)?, collector)).await
        }
    }
}

/// `wasi:http` forbids a `host` field, so the guest finds the host name in the authority.
fn into_http(mut request: Request, collector: &Collector) -> Result<http::Request<Body>, Problem> {
    let stream = collector.stream_of(&mut request);
    let convert = || {
        let uri = Uri::builder().scheme(request.scheme.as_str()).authority(&*request.authority);
        let uri = uri.path_and_query(&*request.target).build()?;
        let head = http::Request::builder().method(request.method.as_str()).uri(uri);
        let head = request.headers.iter().fold(head, |to, (name, value)| to.header(name, value));
        head.body(super::inflow::into_body(request.body, stream))
    };
    convert().map_err(|error| Code::InvalidRequest.because(plain(&error)))
}
