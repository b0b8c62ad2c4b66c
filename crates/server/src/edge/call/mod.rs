//! The call listener: an HTTP request becomes a `Call`, and its reply an HTTP response.

mod addressing;
mod admission;
mod awaited;
mod cookies;
mod domains;
mod held;
mod lobby;
mod peeking;
mod response;
mod stream;
mod timeouts;
mod underway;

use std::sync::Arc;
use std::time::Duration;

use http::request::Parts;
use torpor_cell::now;
use torpor_core::telemetry::calls::Begun;
use torpor_model::call::{Call, LedgerStatus, Reply};
use torpor_model::domain::Host;
use torpor_model::{Instant, Name, Problem, ServiceId};

use self::addressing::{address, check_cluster};
pub(crate) use self::admission::SEAT_BYTES;
pub(crate) use self::awaited::AwaitedBodies;
use self::cookies::Author;
pub(crate) use self::held::{Caller, Debts, Holding};
pub(super) use self::held::{Handover, Held, HeldStream, Transport};
pub(crate) use self::lobby::Lobby;
pub(super) use self::peeking::Requests;
use self::response::{Ended, Rest, account, rejection};
pub(super) use self::stream::Download;
pub(crate) use self::timeouts::{OwnRows, Timeouts};
use self::underway::{Opened, Underway, begin, new_ids};
use super::arrival::ArrivalTime;
use super::{Answer, Body, ConnectionSlot, Edge, Summary, headers, reply};
use crate::driver::Inputs;
use crate::metrics::Metrics;
use crate::names::Names;
use crate::recorder::Recorder;
use crate::responses::{Room, UNCOUNTED_BYTES_MAX};

pub(crate) struct CallEdge {
    pub cluster: Name,
    pub domain: String,
    pub names: Names,
    pub holding: Arc<Holding>,
    pub awaited: Arc<AwaitedBodies>,
    pub inputs: Inputs,
    pub room: Room,
    pub metrics: Arc<Metrics>,
    pub recorder: Recorder,
}

impl Edge for CallEdge {
    const TASK_BYTES: usize = 4 << 10;
    const CLAIMS_REQUESTS: bool = true;
    const UNCLAIMED_BYTES_MAX: usize = UNCOUNTED_BYTES_MAX;

    async fn answer(&self, head: &Parts, body: &mut Body, slot: &ConnectionSlot) -> Answer {
        let ArrivalTime { earliest: arrived, uncertainty, .. } = body.arrival;
        let addressed = self.address(head, arrived).await;
        let service =
            addressed.as_ref().map_or_else(|_| self.named(head), |it| Some(it.service.clone()));
        let underway = Underway::new(&self.recorder, (service, self.begin(head, arrived)));
        let ids = underway.opened().1.ids;
        let (reply, timeout) = match addressed {
            Ok(call) => {
                // For `account`, which must not call a refusal late that may be in time.
                let timeout = call.timeout.map(|timeout| timeout + uncertainty);
                let call = Box::new(Call { ids, uncertainty, ..call });
                match self.holding.await_turn((&call, head), arrived).await {
                    Ok(_turn) => (self.call(call, head, body, slot).await, timeout),
                    Err(problem) => (Err(problem), timeout),
                }
            }
            Err(problem) => (Err(problem), None),
        };
        let unrun = |problem| Ended { reply: rejection(head, problem), redirects: 0, stream: None };
        let Ended { mut reply, redirects, mut stream } = reply.unwrap_or_else(unrun);
        if let Some(Rest { id, end, .. }) =
            stream.take_if(|_| reply.ledger_status == LedgerStatus::Announced)
        {
            let service = underway.opened().0.clone().expect("it was called");
            reply = Box::pin(self.collect(reply, service, (id, end), slot)).await;
        }
        reply.call.get_or_insert(ids.own);
        let (opened, ended) = (underway.end(), now());
        let reply = account(reply, ended - arrived, timeout);
        let author = Author::of(&opened, &reply);
        let wish = held::Wish::of(head, &opened, &reply);
        let mut answer = match stream {
            None => self.render(head, opened, reply, ended),
            Some(stream) => Box::pin(self.begin_download((head, opened), reply, stream)).await,
        };
        if let Some(author) = author {
            author.confine_answer(head, &mut answer, &self.domain, &self.inputs);
        }
        if let Some(wish) = wish {
            answer = Box::pin(self.holding.grant(wish, answer, (head, slot))).await;
        }
        if redirects > 0 {
            answer.headers_mut().insert(headers::REDIRECTS, u16::from(redirects).into());
        }
        answer
    }

    fn refuse(&self, head: &Parts, problem: Problem) -> Answer {
        let begun = self.begin(head, now());
        let reply = Reply { call: Some(begun.ids.own), ..rejection(head, problem) };
        self.render(head, (self.named(head), begun), reply, now())
    }

    fn refuse_early(&self, head: &Summary, arrival: ArrivalTime, now: Instant) -> Option<Reply> {
        let service = self.service_at_hand(head.authority)?;
        let timeout = head.timeout_ms.map(|it| Duration::from_millis(it) + arrival.uncertainty);
        let problem =
            self.inputs.refusal((&service, head.has_key), (arrival.earliest, timeout), now)?;
        let reply =
            account(Reply::unrecorded(problem, head.has_key), now - arrival.earliest, timeout);
        let begun = Begun::by_client(new_ids(), (head.method, head.target), None, arrival.earliest);
        let begun = self.sent_to(head.authority, begun);
        let reply = Reply { call: Some(begun.ids.own), ..reply };
        self.count((Some(service), begun), &reply, now);
        Some(reply)
    }
}

impl CallEdge {
    async fn address(&self, head: &Parts, arrived: Instant) -> Result<Call, Problem> {
        check_cluster(head, &self.cluster)?;
        address(head, self.service(head, arrived).await?)
    }

    fn begin(&self, head: &Parts, arrived: Instant) -> Begun {
        self.sent_to(headers::authority(head).unwrap_or_default(), begin(head, arrived))
    }

    fn sent_to(&self, authority: &str, begun: Begun) -> Begun {
        begun.by_domain(Host::custom(authority, &self.domain).is_some())
    }

    /// The service of a request that is turned away, if no look-up is needed for that.
    fn named(&self, head: &Parts) -> Option<ServiceId> {
        self.service_at_hand(headers::authority(head).ok()?)
    }

    fn render(&self, head: &Parts, opened: Opened, reply: Reply, now: Instant) -> Answer {
        self.count(opened, &reply, now);
        reply::render(reply, &head.method)
    }

    fn count(&self, (service, begun): Opened, reply: &Reply, now: Instant) {
        self.recorder.add(service, begun.answered(reply, now));
        self.metrics.count_reply(reply);
    }
}
