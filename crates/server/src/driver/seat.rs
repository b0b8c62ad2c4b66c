//! How an edge asks the core. A request first takes a seat from its tenant's share.
//!
//! A seat is also the room for a control request or a hang-up in its queue, so neither is ever lost.

use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{mpsc, oneshot};
use torpor_cell::now;
use torpor_core::control::ControlRequest;
use torpor_core::event::{FencedReply, RequestId};
use torpor_model::call::Call;
use torpor_model::{Code, Instant, Name, Problem};

use super::inputs::{Client, ControlClient, ControlResult, Input, Inputs};
use crate::code::Bundle;
use crate::responses::Place;
use crate::shares::{Claim, Tenant, no_room_for};

pub(crate) struct Seat<'a> {
    inputs: &'a Inputs,
    claim: Claim,
}

pub(crate) struct ControlSeat<'a>(Seat<'a>);

impl Inputs {
    pub fn seat(&self, tenant: &Name, now: Instant) -> Result<Seat<'_>, Problem> {
        if !self.calls.lock().may_join(tenant, now) {
            return Err(behind());
        }
        let claim = self.seats.try_claim(Some(tenant.clone()), 1);
        Ok(Seat { inputs: self, claim: claim.ok_or_else(|| no_room_for("calls"))? })
    }

    pub fn control_seat(&self, tenant: Tenant) -> Result<ControlSeat<'_>, Problem> {
        let claim = self.control_seats.try_claim(tenant, 1);
        let claim = claim.ok_or_else(|| no_room_for("control requests"))?;
        Ok(ControlSeat(Seat { inputs: self, claim }))
    }
}

fn behind() -> Problem {
    Code::Overloaded.because("calls come faster than this node can take them")
}

fn send_seated(queue: &mpsc::Sender<Input>, input: Input) {
    let full = matches!(queue.try_send(input), Err(TrySendError::Full(_)));
    assert!(!full, "there is a place for each seat");
}

impl ControlSeat<'_> {
    pub fn tenant(&self) -> Tenant {
        self.0.claim.tenant().clone()
    }

    /// `bundle` is the code of an upload.
    pub async fn ask(self, request: ControlRequest, bundle: Option<Bundle>) -> ControlResult {
        let (Seat { inputs, claim }, (answer, reply)) = (self.0, oneshot::channel());
        let client = ControlClient { answer, bundle, _seat: claim };
        send_seated(&inputs.controls, Input::Control { id: inputs.next_id(), request, client });
        reply.await.expect("the core answers every request, and outlives the edge")
    }
}

impl Seat<'_> {
    /// Refuses the call if the core does not take it in time. Dropping the future hangs up.
    pub async fn call(self, call: Call, arrived: Instant) -> Result<(FencedReply, Place), Problem> {
        let Seat { inputs, claim } = self;
        let (id, tenant, now) = (inputs.next_id(), call.service.tenant.clone(), now());
        let patience = (torpor_core::refuse_by(&call, arrived) - now).min(inputs.call_wait);
        let (answer, mut reply) = oneshot::channel();
        let client = Client { tenant: tenant.clone(), answer };
        let core = {
            let mut lines = inputs.calls.lock();
            if !lines.may_join(&tenant, now) {
                return Err(behind());
            }
            lines.join(tenant.clone(), id, Input::Call { id, call, arrived, client }, now)
        };
        core.into_iter().for_each(std::task::Waker::wake);
        let mut sent = Sent { inputs, id, tenant, seat: Some(claim) };
        let result = match tokio::time::timeout(patience, &mut reply).await {
            Ok(reply) => Some(reply),
            Err(_) if sent.withdraw() => None,
            Err(_) => Some(reply.await),
        };
        sent.seat = None;
        Ok(result.ok_or_else(behind)?.expect("the core answers every call, and outlives the edge"))
    }
}

struct Sent<'a> {
    inputs: &'a Inputs,
    id: RequestId,
    tenant: Name,
    /// None once the call is over.
    seat: Option<Claim>,
}

impl Sent<'_> {
    /// False if the core has the call.
    fn withdraw(&self) -> bool {
        let call = self.inputs.calls.lock().withdraw(&self.tenant, self.id);
        call.is_some()
    }
}

impl Drop for Sent<'_> {
    fn drop(&mut self) {
        if let Some(_seat) = self.seat.take()
            && !self.withdraw()
        {
            send_seated(&self.inputs.hangups, Input::HungUp { id: self.id, _seat });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;
    use torpor_core::config::Bounds;
    use torpor_core::event::Event;
    use torpor_core::map::NodeId;
    use torpor_core::wire::Lane;
    use torpor_model::ServiceId;
    use torpor_model::call::Request;

    use super::*;
    use crate::driver::{Inbox, inputs};

    async fn call(inputs: &Inputs, timeout: Option<Duration>) -> Option<Problem> {
        let service = ServiceId::from_host("a.b.c", "c").unwrap();
        let (method, authority, target, headers, body) = Default::default();
        let request = Request { method, authority, target, headers, body };
        let seat = inputs.seat(&service.tenant, now()).unwrap();
        seat.call(Call { service, key: None, timeout, request }, now()).await.err()
    }

    fn turn(inbox: &mut Inbox) -> Vec<Input> {
        let mut batch = Vec::new();
        inbox.take(&mut batch).now_or_never();
        batch
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_the_core_does_not_take_is_refused_in_time_and_never_runs() {
        let (inputs, mut inbox) = inputs(&Bounds::new(1, 1));
        for (timeout, by_ms) in [(Some(Duration::from_millis(40)), 32), (None, 102)] {
            let began = tokio::time::Instant::now();
            assert_eq!(call(&inputs, timeout).await, Some(behind()));
            assert!(began.elapsed() <= Duration::from_millis(by_ms));
        }
        assert!(turn(&mut inbox).is_empty());
        assert!(inputs.levels().iter().all(|level| level.depth == 0));
    }

    #[tokio::test(start_paused = true)]
    async fn the_core_hears_of_a_hang_up_only_if_it_has_the_call() {
        let (inputs, mut inbox) = inputs(&Bounds::new(1, 1));
        assert!(call(&inputs, None).now_or_never().is_none() && turn(&mut inbox).is_empty());

        let mut waiting = Box::pin(call(&inputs, None));
        assert!((&mut waiting).now_or_never().is_none());
        let taken = turn(&mut inbox);
        assert!(matches!(taken[..], [Input::Call { .. }]));
        assert!(tokio::time::timeout(Duration::from_secs(5), waiting).await.is_err());
        assert!(matches!(turn(&mut inbox)[..], [Input::HungUp { .. }]));
    }

    #[tokio::test(start_paused = true)]
    async fn an_endless_flow_of_calls_keeps_no_peer_from_a_turn() {
        let (inputs, mut inbox) = inputs(&Bounds::new(1, 1));
        for _ in 0..1000 {
            let broke = Event::LinkBroke { peer: NodeId(2) };
            tokio::task::coop::unconstrained(inputs.lane(Lane::Control).deliver(broke, None)).await;
            let mut waiting = Box::pin(call(&inputs, None));
            assert!((&mut waiting).now_or_never().is_none());
            let taken = turn(&mut inbox);
            assert!(matches!(taken[..], [Input::Event { .. }, .., Input::Call { .. }]));
        }
    }
}
