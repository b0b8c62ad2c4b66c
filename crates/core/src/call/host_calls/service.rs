//! A guest's call to another service of its tenant: an ordinary call through this node's entry.
//!
//! Its caller, that one's owner and its depth travel in `Torpor-*` headers, which neither clients nor guests can set.
//! Its deadline falls just before its caller's, so that the caller can still answer a timeout.
//! It moves with the caller's, as when that responds and goes on under its service's `timeout`.

use std::time::Duration;

use torpor_model::call::requests::Origin;
use torpor_model::call::{Call, Kind, Request, header};
use torpor_model::grants::OWN_FILES;
use torpor_model::host_call::{HostCall, ServiceCall};
use torpor_model::limits::CALL_DEPTH_MAX;
use torpor_model::{CallKey, Code, Instant, Problem, ServiceId};

use crate::call::{PinnedCall, caller_owner};
use crate::event::RequestId;
use crate::io::Io;

/// More than an entry waits past a deadline before it reports it.
const CALLER_MARGIN: Duration = Duration::from_millis(50);

/// A service needs no grant to send itself a job. With a delay, even of zero, such a call can be nothing else.
pub(super) fn is_own_job(call: &HostCall, caller: &PinnedCall) -> bool {
    matches!(call, HostCall::Service(it) if it.service == caller.accepted.call.service.service
        && it.request.header(header::DELAY_MS).is_some())
}

pub(super) fn prepare(
    call: ServiceCall,
    pinned: &PinnedCall,
    io: &mut Io,
) -> Result<(RequestId, Call), Problem> {
    let (ServiceCall { service, mut request, timeout }, parent) = (call, &pinned.accepted.call);
    let depth = parent.request.depth() + 1;
    if depth > CALL_DEPTH_MAX {
        let detail = format!("calls between services nest {CALL_DEPTH_MAX} deep at most");
        return Err(Code::InvalidRequest.because(detail));
    }
    let key = request.header(header::IDEMPOTENCY_KEY).map(String::from_utf8_lossy);
    let key = key.map(|key| CallKey::from_header(&key)).transpose();
    let key = key.map_err(|invalid| Code::InvalidRequest.because(invalid))?;

    request.headers.retain(|name| {
        [header::TRAILER, header::DELAY_MS].contains(&name) || !name.starts_with(header::PREFIX)
    });
    pass_trace(&parent.request, &mut request);
    request.headers.push(header::CALLER, parent.service.service.as_str());
    request.headers.push(header::DEPTH, depth.to_string());

    // A service with that name was reachable before, and stays so for those that are granted it.
    let is_granted = pinned.revision().capabilities.allowed_services.contains(&service)
        || service == parent.service.service && request.header(header::DELAY_MS).is_some();
    let (kind, service) = if service.as_str() == OWN_FILES && !is_granted {
        let route = pinned.revision().files_for(&request.target);
        let route =
            route.ok_or_else(|| Code::ServiceNotFound.because("no files have this path"))?;
        (Kind::OwnFile(route.clone().into()), parent.service.clone())
    } else {
        (Kind::Service, ServiceId { tenant: parent.service.tenant.clone(), service })
    };
    caller_owner::pass(&pinned.record, service == parent.service, &mut request);
    let id = RequestId::of_call(Origin::Service, io.number());
    let ids = parent.ids.of_callee(io.draw_for(id));
    Ok((id, Call { ids, key, timeout, ..Call::new(kind, service, request) }))
}

/// Holds a call that is made just now to its caller's time.
pub(super) fn limit(call: &mut Call, caller: &PinnedCall, now: Instant) {
    let left = deadline(caller, now) - now;
    call.timeout = Some(call.timeout.map_or(left, |asked| asked.min(left)));
}

/// The latest for a callee, as its caller's time stands now.
pub(super) fn deadline(caller: &PinnedCall, now: Instant) -> Instant {
    caller.stops_at - CALLER_MARGIN.min((caller.stops_at - now) / 4)
}

/// A guest that knows nothing of tracing still keeps its caller's trace whole.
pub(super) fn pass_trace(parent: &Request, child: &mut Request) {
    if child.header(header::TRACEPARENT).is_none() {
        let traces = |name: &str| name == header::TRACEPARENT || name == header::TRACESTATE;
        let own = child.headers.iter().filter(|(name, _)| !traces(name));
        child.headers = own.chain(parent.headers.iter().filter(|(name, _)| traces(name))).collect();
    }
}
