//! The service that has a call's custom domain.

use http::request::Parts;
use torpor_cell::now;
use torpor_model::domain::Host;
use torpor_model::overload::Overload;
use torpor_model::{Code, Instant, Problem, ServiceId};

use super::CallEdge;
use super::addressing::service;
use crate::edge::activity::request_weight;
use crate::edge::{Edge, headers};

impl CallEdge {
    /// None for a custom domain that has to be looked up.
    pub(super) fn service_at_hand(&self, authority: &str) -> Option<ServiceId> {
        match Host::custom(authority, &self.domain) {
            Some(host) => self.names.at_hand(&host)?.service,
            None => service(authority, &self.domain).ok(),
        }
    }

    pub(super) async fn service(
        &self,
        head: &Parts,
        arrived: Instant,
    ) -> Result<ServiceId, Problem> {
        let authority = headers::authority(head)?;
        let Some(host) = Host::custom(authority, &self.domain) else {
            return service(authority, &self.domain);
        };
        match self.names.at_hand(&host).and_then(|row| row.service) {
            Some(service) => Ok(service),
            // Also if it had no service lately, as only the core can check the clock.
            None => Box::pin(self.look_up(host, head, arrived)).await,
        }
    }

    async fn look_up(
        &self,
        host: Host,
        head: &Parts,
        arrived: Instant,
    ) -> Result<ServiceId, Problem> {
        let claim = self.room.bodies.try_acquire(None, Self::TASK_BYTES + request_weight(head));
        let _claim = claim.ok_or(Overload::HostNames)?;
        let give_up = torpor_core::refuse_unaddressed_by(headers::timeout(&head.headers)?, arrived);
        let late = |_| {
            Code::RouteUnavailable
                .because(format_args!("no replica can answer for {host} just now"))
        };
        let row = tokio::time::timeout(give_up - now(), self.names.ask(&host, None)).await;
        row.map_err(late)??.service.ok_or_else(|| host.unbound(&self.domain))
    }
}
