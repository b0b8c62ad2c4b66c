//! What a hold forbids outside the service's generations, whose shard refuses their changes itself.
//!
//! A request that began before the hold was acknowledged may still take effect.

use std::sync::Arc;

use torpor_core::control::{ControlReply, ControlRequest, DomainRequest};
use torpor_model::domain::Host;
use torpor_model::{Code, Name, Problem, ServiceId};
use torpor_state::Route;

use super::author;
use crate::driver::{ControlSeat, Steps};

/// The service's route, and why the seat's token may not change what the service has.
pub(super) async fn read(
    seat: ControlSeat<'_>,
    service: &ServiceId,
) -> Result<(Arc<Route>, Option<Problem>), Problem> {
    let is_tenant = author(&seat).is_some();
    let reply = seat.ask(ControlRequest::Life { service: service.clone() }, None).await?;
    let ControlReply::Route(route) = reply else { unreachable!("{reply:?} for a service") };
    let refusal = route.life.hold(service).filter(|_| is_tenant);
    Ok((route, refusal))
}

pub(super) async fn check(steps: &Steps<'_>, service: &ServiceId) -> Result<(), Problem> {
    read(steps.seat()?, service).await?.1.map_or(Ok(()), Err)
}

/// A tenant may not take a domain from a service of its own that is on hold.
pub(super) async fn check_domain(
    steps: &Steps<'_>,
    tenant: &Name,
    host: &Host,
) -> Result<(), Problem> {
    let request = ControlRequest::Domain(DomainRequest::Owner { host: host.clone() });
    let reply = steps.ask(request).await?;
    let ControlReply::Name(name) = reply else { unreachable!("{reply:?} for a name") };
    let Some(owner) = name.row.service.filter(|it| it.tenant == *tenant) else { return Ok(()) };
    match check(steps, &owner).await {
        Err(problem) if problem.code == Code::ServiceNotFound => Ok(()),
        checked => checked,
    }
}
