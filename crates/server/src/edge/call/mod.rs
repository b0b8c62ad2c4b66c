//! The call listener: an HTTP request becomes a `Call`, and its reply an HTTP response.

mod addressing;
mod admission;
mod domains;
mod response;
mod stream;

use std::sync::Arc;
use std::time::Duration;

use http::request::Parts;
use torpor_cell::now;
use torpor_model::call::{Call, CallIds, LedgerStatus, Reply};
use torpor_model::{Instant, Name, Problem};

use self::addressing::{address, check_cluster};
pub(crate) use self::admission::SEAT_BYTES;
use self::response::{Ended, account, rejection};
pub(super) use self::stream::Download;
use super::arrival::ArrivalTime;
use super::{Answer, Body, ConnectionSlot, Edge, Summary, headers, reply};
use crate::driver::Inputs;
use crate::metrics::Metrics;
use crate::names::Names;
use crate::responses::{Room, UNCOUNTED_BYTES_MAX};
use crate::traffic::Tallies;

pub(crate) struct CallEdge {
    pub cluster: Name,
    pub domain: String,
    pub names: Names,
    pub inputs: Inputs,
    pub room: Room,
    pub metrics: Arc<Metrics>,
    pub tallies: Tallies,
}

impl Edge for CallEdge {
    const TASK_BYTES: usize = 4 << 10;
    const CLAIMS_REQUESTS: bool = true;
    const UNCLAIMED_BYTES_MAX: usize = UNCOUNTED_BYTES_MAX;

    async fn answer(&self, head: &Parts, body: &mut Body, slot: &ConnectionSlot) -> Answer {
        let ArrivalTime { earliest: arrived, uncertainty, .. } = body.arrival;
        let ids = new_ids();
        let (reply, timeout, service) = match self.address(head, arrived).await {
            Ok(call) => {
                // For `account`, which must not call a refusal late that may be in time.
                let timeout = call.timeout.map(|timeout| timeout + uncertainty);
                let service = Some(call.service.clone());
                (
                    self.call(Call { ids, uncertainty, ..call }.into(), head, body, slot).await,
                    timeout,
                    service,
                )
            }
            Err(problem) => (Err(problem), None, None),
        };
        let unrun = |problem| Ended { reply: rejection(head, problem), redirects: 0, stream: None };
        let Ended { mut reply, redirects, mut stream } = reply.unwrap_or_else(unrun);
        if let Some((id, end, _)) =
            stream.take_if(|_| reply.ledger_status == LedgerStatus::Announced)
        {
            let service = service.clone().expect("it was called");
            reply = Box::pin(self.collect(reply, service, (id, end), slot)).await;
        }
        reply.call.get_or_insert(ids.own);
        let reply = account(reply, now() - arrived, timeout);
        let tenant = service.map(|it| it.tenant);
        let mut answer = match stream {
            None => self.render(head, tenant, reply),
            Some(stream) => Box::pin(self.begin_download((head, tenant), reply, stream)).await,
        };
        if redirects > 0 {
            answer.headers_mut().insert(headers::REDIRECTS, u16::from(redirects).into());
        }
        answer
    }

    fn refuse(&self, head: &Parts, problem: Problem) -> Answer {
        let service = headers::authority(head).ok().and_then(|it| self.service_at_hand(it));
        let tenant = service.map(|it| it.tenant);
        self.render(head, tenant, Reply { call: Some(new_ids().own), ..rejection(head, problem) })
    }

    fn refuse_early(&self, head: &Summary, arrival: ArrivalTime, now: Instant) -> Option<Reply> {
        let service = self.service_at_hand(head.authority)?;
        let problem = self.inputs.refusal((&service, head.has_key), arrival.earliest, now)?;
        let timeout = head.timeout_ms.map(|it| Duration::from_millis(it) + arrival.uncertainty);
        let reply =
            account(Reply::unrecorded(problem, head.has_key), now - arrival.earliest, timeout);
        self.count(Some(service.tenant), &reply);
        Some(Reply { call: Some(new_ids().own), ..reply })
    }
}

fn new_ids() -> CallIds {
    CallIds::new(fastrand::u64(1..))
}

impl CallEdge {
    async fn address(&self, head: &Parts, arrived: Instant) -> Result<Call, Problem> {
        check_cluster(head, &self.cluster)?;
        address(head, self.service(head, arrived).await?)
    }

    fn render(&self, head: &Parts, tenant: Option<Name>, reply: Reply) -> Answer {
        self.count(tenant, &reply);
        reply::render(reply, &head.method)
    }

    fn count(&self, tenant: Option<Name>, reply: &Reply) {
        self.tallies.count(tenant, reply);
        self.metrics.count_reply(reply);
    }
}
