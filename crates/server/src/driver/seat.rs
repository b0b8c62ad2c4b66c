//! How an edge asks the core. A request first takes a seat from its tenant's share.
//!
//! A control request's seat is also its room in the queue, so none is ever lost.

use std::ops::Range;
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::oneshot;
use torpor_core::control::{Bearer, ControlRequest};
use torpor_core::event::{FencedReply, RequestId};
use torpor_fair::{Permit, Tenant};
use torpor_model::call::Call;
use torpor_model::overload::Overload;
use torpor_model::{Instant, MachineTime, Name, Problem, ServiceId};

use super::call_thread::{CallThread, behind};
use super::inputs::{ControlClient, ControlResult, Input, Inputs};
use crate::budget::no_room_for;
use crate::code::Bundle;
use crate::responses::Place;
use crate::workers;

pub(crate) struct Seat<'a> {
    call_thread: &'a CallThread,
    claim: Permit,
}

pub(crate) struct ControlSeat<'a> {
    inputs: &'a Inputs,
    claim: Permit,
    /// None for what the edge asks by itself.
    pub bearer: Option<Bearer>,
    arrived: Instant,
    /// No leader takes a change of the bearer's from then on.
    pub expires: Instant,
}

/// Gives a request of several steps a seat for each, all with its token and its expiry.
pub(crate) struct Steps<'a> {
    inputs: &'a Inputs,
    tenant: Tenant,
    bearer: Option<Bearer>,
    life: Range<Instant>,
}

impl<'a> Steps<'a> {
    pub fn seat(&self) -> Result<ControlSeat<'a>, Problem> {
        self.inputs.bearers_seat(self.bearer.clone(), self.tenant.clone(), self.life.clone())
    }

    pub async fn ask(&self, request: ControlRequest) -> ControlResult {
        self.seat()?.ask(request, None).await
    }
}

impl Inputs {
    pub fn seat(&self, call: &Call, now: Instant) -> Result<Seat<'_>, Problem> {
        let call_thread = self.call_thread();
        if !call_thread.may_join(call, now) {
            workers::note_refusal(now);
            return Err(behind());
        }
        self.seat_again(&call.service.tenant)
    }

    /// For a call that has passed the door.
    pub fn seat_again(&self, tenant: &Name) -> Result<Seat<'_>, Problem> {
        let call_thread = self.call_thread();
        let claim = call_thread.seats.try_acquire(Some(tenant.clone()), 1);
        Ok(Seat { call_thread, claim: claim.ok_or_else(|| no_room_for("calls"))? })
    }

    /// Why a call that is not parsed yet would get no seat. Its service is known, and whether it has a key.
    pub fn refusal(
        &self,
        call: (&ServiceId, bool),
        (arrived, timeout): (Instant, Option<std::time::Duration>),
        now: Instant,
    ) -> Option<Problem> {
        let refusal = self.call_thread().turns_away(call, (arrived, timeout), now).then(behind);
        refusal.inspect(|_| workers::note_refusal(now))
    }

    fn call_thread(&self) -> &CallThread {
        &self.executor.call_threads[workers::main_index()]
    }

    pub fn control_seat(&self, tenant: Tenant) -> Result<ControlSeat<'_>, Problem> {
        let reserved = || tenant.is_none().then(|| self.reserved_seats.try_acquire(None, 1))?;
        let claim = self.control_seats.try_acquire(tenant.clone(), 1).or_else(reserved);
        Ok(ControlSeat {
            inputs: self,
            claim: claim.ok_or_else(|| no_room_for("control requests"))?,
            bearer: None,
            arrived: Instant::NEVER,
            expires: Instant::NEVER,
        })
    }

    pub fn lookup_seat(&self, tenant: Tenant) -> Result<ControlSeat<'_>, Problem> {
        let claim = self.lookup_seats.try_acquire(tenant, 1).ok_or(Overload::HostNames)?;
        Ok(ControlSeat {
            inputs: self,
            claim,
            bearer: None,
            arrived: Instant::NEVER,
            expires: Instant::NEVER,
        })
    }

    /// For a request of `bearer` about what `owner` has. The operator falls back on its own share.
    pub fn bearers_seat(
        &self,
        bearer: Option<Bearer>,
        owner: Tenant,
        Range { start: arrived, end: expires }: Range<Instant>,
    ) -> Result<ControlSeat<'_>, Problem> {
        let seat = match self.control_seat(owner) {
            Err(_) if matches!(bearer, Some(Bearer::Operator { .. })) => self.control_seat(None),
            seat => seat,
        };
        Ok(ControlSeat { bearer, arrived, expires, ..seat? })
    }
}

impl<'a> ControlSeat<'a> {
    pub fn steps(&self) -> Steps<'a> {
        let ControlSeat { inputs, arrived, expires, .. } = *self;
        Steps { inputs, tenant: self.tenant(), bearer: self.bearer.clone(), life: arrived..expires }
    }

    pub fn tenant(&self) -> Tenant {
        self.claim.tenant().clone()
    }

    /// `bundle` is the code of an upload.
    pub async fn ask(self, request: ControlRequest, bundle: Option<Bundle>) -> ControlResult {
        let (ControlSeat { inputs, claim, bearer, arrived, expires }, (answer, reply)) =
            (self, oneshot::channel());
        let request = match bearer.filter(|_| request.changes()) {
            Some(bearer) => ControlRequest::UnderTokenLease {
                bearer,
                arrived: MachineTime(arrived),
                expires: MachineTime(expires),
                request: request.into(),
            },
            None => request,
        };
        let (request, client) =
            (request.into(), ControlClient { answer, bundle, _seat: claim }.into());
        let sent =
            inputs.controls.try_send(Input::Control { id: inputs.next_id(), request, client });
        assert!(!matches!(sent, Err(TrySendError::Full(_))), "there is a place for each seat");
        inputs.executor.nudge();
        reply.await.expect("the core answers every request, and outlives the edge")
    }
}

impl Seat<'_> {
    /// For a response that streams.
    pub fn keep(self) -> Permit {
        self.claim
    }

    /// Refuses the call if the core does not take it in time. Dropping the future hangs up.
    /// `named` learns the call's ID before the core does.
    pub async fn call(
        &self,
        call: Box<Call>,
        arrived: Instant,
        named: impl FnOnce(RequestId),
    ) -> Result<(FencedReply, Place), Problem> {
        let (id, reply) = self.call_thread.join(call, arrived).ok_or_else(behind)?;
        named(id);
        let line = Open(self.call_thread, id);
        let reply = reply.await;
        std::mem::forget(line);
        reply.map_err(|_| behind())
    }
}

/// Dropping it hangs up.
struct Open<'a>(&'a CallThread, RequestId);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.hang_up(self.1);
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};
    use std::time::Duration;

    use futures_util::FutureExt;
    use torpor_cell::now;
    use torpor_core::config::Bounds;
    use torpor_core::event::Event;
    use torpor_core::wire::Lane;
    use torpor_model::call::Request;
    use torpor_state::map::NodeId;

    use super::*;
    use crate::driver::Inbox;
    use crate::responses::Room;

    fn inputs() -> (Inputs, Inbox) {
        let bounds = Bounds { queue_wait: Duration::from_secs(3600), ..Bounds::new(1, 1) };
        crate::driver::inputs(&bounds, 1, &Room::new(1 << 20, usize::MAX), 1 << 20)
    }

    async fn call(inputs: &Inputs, timeout: Option<Duration>) -> Option<Problem> {
        let service = ServiceId::from_host("a.b.c", "c").unwrap();
        let call = Call { timeout, ..Call::new(Default::default(), service, Request::default()) };
        inputs.seat(&call, now()).unwrap().call(call.into(), now(), drop).await.err()
    }

    fn gather(inputs: &Inputs, calls_max: usize) -> Vec<Input> {
        let mut batch = Vec::new();
        inputs.executor.call_threads[0].gather(
            &Context::from_waker(Waker::noop()),
            calls_max,
            &mut batch,
        );
        batch
    }

    #[test]
    fn no_number_of_tenants_takes_the_operators_last_seats() {
        let (inputs, _inbox) = inputs();
        let seat = |number| inputs.control_seat(Some(format!("t{number}").parse().unwrap())).ok();
        let taken: Vec<_> = (0..).map_while(seat).collect();
        let rollback =
            |bearer| inputs.bearers_seat(bearer, "acme".parse().ok(), now()..now()).is_ok();
        assert!(rollback(Some(Bearer::Operator { serial: 0 })) && !rollback(None));
        let operators: Vec<_> = std::iter::from_fn(|| inputs.control_seat(None).ok()).collect();
        assert!(operators.len() > 16);
        assert!(taken.len() + operators.len() <= inputs.controls.max_capacity());
    }

    #[test]
    fn a_call_that_the_core_does_not_take_is_refused_in_time_and_never_runs() {
        let (inputs, _inbox) = inputs();
        for calls_max in [0, 1] {
            let mut waiting = Box::pin(call(&inputs, Some(Duration::from_millis(40))));
            assert!((&mut waiting).now_or_never().is_none());
            std::thread::sleep(Duration::from_millis(30));
            assert!(gather(&inputs, calls_max).is_empty());
            assert_eq!(waiting.now_or_never(), Some(Some(behind())));
        }
        assert!(inputs.levels().iter().all(|level| level.depth == 0));
    }

    #[test]
    fn the_core_hears_of_a_hang_up_only_if_it_has_the_call() {
        let (inputs, _inbox) = inputs();
        assert!(call(&inputs, None).now_or_never().is_none() && gather(&inputs, 1).is_empty());

        let mut waiting = Box::pin(call(&inputs, None));
        assert!((&mut waiting).now_or_never().is_none() && gather(&inputs, 0).is_empty());
        assert!(matches!(gather(&inputs, 1)[..], [Input::Call { .. }]));
        drop(waiting);
        assert!(matches!(gather(&inputs, 0)[..], [Input::HungUp { .. }]));
    }

    #[test]
    fn a_turn_ends_as_many_reads_as_it_can_begin_and_peers_that_wait_go_before_new_calls() {
        let (inputs, mut inbox) = inputs();
        let (event, room) = (|| Event::LinkBroke { peer: NodeId(2) }, inputs.executor.capacity());
        (0..room).for_each(|_| inputs.complete_blocking(event()));
        let mut turn = || {
            let mut taken = Vec::new();
            inputs.executor.take_inputs(&mut inbox, &mut taken);
            (taken.len(), inputs.executor.capacity())
        };
        assert_eq!(turn(), (room, room));

        while inputs.lane(Lane::Calls).deliver(event(), None).now_or_never().is_some() {}
        assert!((1..room / 8).contains(&turn().1));
        assert_eq!(turn(), (0, room));
    }

    #[test]
    fn an_endless_flow_of_calls_keeps_no_peer_from_a_turn() {
        let (inputs, mut inbox) = inputs();
        for round in 0..1000 {
            let mut waiting = Vec::new();
            // Every tenth turn finds all the calls that the core has room for.
            while waiting.is_empty() || (round % 10 == 0 && inputs.executor.capacity() > 0) {
                let mut call = Box::pin(call(&inputs, None));
                assert!((&mut call).now_or_never().is_none());
                waiting.push(call);
                inputs.executor.post(gather(&inputs, 1).into_iter());
            }
            for lane in Lane::ALL {
                let broke = Event::LinkBroke { peer: NodeId(2) };
                assert!(inputs.lane(lane).deliver(broke, None).now_or_never().is_some());
            }
            let mut taken = Vec::new();
            inputs.executor.take_inputs(&mut inbox, &mut taken);
            let (peers, calls) = taken.split_at(Lane::ALL.len());
            assert!(peers.iter().all(|input| matches!(input, Input::Event { .. })));
            assert!(calls.iter().all(|input| matches!(input, Input::Call { .. })));
            assert_eq!(calls.len(), waiting.len());
            drop(waiting);
            let _hangups = gather(&inputs, 0);
        }
    }
}
