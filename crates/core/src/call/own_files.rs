//! A guest's request for a file of its own service, at `http://own-files.torpor.internal/`.
//!
//! It is an ordinary call to that service, with the name of the caller's listing in a header that neither
//! clients nor guests can set. So it never reaches a component, and gets the files of its caller's revision
//! whatever has been deployed since.

use torpor_model::call::Request;
use torpor_model::channel::socket_call::SocketCall;
use torpor_model::{Code, Digest, Problem, Revision, Route};

const HEADER: &str = "torpor-files";

pub(super) fn pass(caller: &Revision, request: &mut Request) -> Result<(), Problem> {
    let route = caller.files_for(&request.target);
    let route = route.ok_or_else(|| Code::ServiceNotFound.because("no files have this path"))?;
    request.headers.push(HEADER, route.component.0);
    Ok(())
}

pub(super) fn listing(request: &Request) -> Option<Digest> {
    request.header(HEADER)?.try_into().ok().map(Digest)
}

/// The route that takes a request first.
pub(super) fn first_route<'a>(revision: &'a Revision, request: &Request) -> Option<&'a Route> {
    match listing(request) {
        Some(_) => revision.files_for(&request.target),
        // A WebSocket's handshake is a `GET` that no file could answer.
        None if revision.websockets && SocketCall::of(request).is_some() => {
            revision.route(&request.target)
        }
        None => revision.first_route(request),
    }
}
