//! The host calls of modelled guests, and the servers outside the cluster that they reach.
//!
//! A guest makes its host call as it starts, and then sleeps until the answer comes. It goes on
//! without one once its sleep is over, so guests also end with host calls in flight.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_core::event::Event;
use torpor_core::map::NodeId;
use torpor_model::activation::{Activation, HostId};
use torpor_model::call::Response;
use torpor_model::host_call::{
    FromGuest, HostCall, HostCallId, HostFailure, HostReply, HostResult, NetworkFailure, Outbound,
};
use torpor_model::{Instant, ServiceId};

use crate::dice::{secs, us};
use crate::guests;
use crate::world::{Then, World};

#[derive(Default)]
pub struct HostCalls(BTreeMap<(NodeId, HostCallId), Open>);

struct Open {
    service: ServiceId,
    /// Whether a lease can have been good when the core took the call.
    leased: Option<bool>,
    sent: bool,
    /// None once it is answered.
    then: Option<Then<Option<HostResult>>>,
}

impl World {
    /// `then` gets None if the guest's sleep ends first, and nothing if its node does.
    /// `number` counts the guest's host calls.
    pub fn host_call(
        &mut self,
        node: NodeId,
        (activation, number): (&Activation, u32),
        call: HostCall,
        then: Then<Option<HostResult>>,
    ) {
        let id = HostCallId { activation: activation.lease.id, number };
        let service = activation.service.clone();
        let open = Open { service, leased: None, sent: false, then: Some(then) };
        self.clients.host_calls.0.insert((node, id), open);
        self.tell(node, Event::Guest(FromGuest::Call(id, call)));
        self.after_in(node, guests::sleep_of(&activation.request), move |world| {
            let open = world.clients.host_calls.0.remove(&(node, id));
            open.and_then(|open| open.then).into_iter().for_each(|then| then(world, None));
        });
    }

    /// The node's next boot will use the same IDs again.
    pub fn disconnect_guests(&mut self, node: NodeId) {
        self.clients.host_calls.0.retain(|(on, _), _| *on != node);
        self.disconnect_data_use(node);
    }

    /// `lease_bound` gives the latest end of any lease on a service.
    pub fn observe_host_call(
        &mut self,
        node: NodeId,
        id: HostCallId,
        lease_bound: impl Fn(&World, &ServiceId) -> Instant,
    ) {
        let Some(open) = self.clients.host_calls.0.get(&(node, id)) else { return };
        let leased = Some(self.now <= lease_bound(self, &open.service));
        self.clients.host_calls.0.entry((node, id)).and_modify(|open| open.leased = leased);
    }

    pub fn answer_guest(&mut self, node: NodeId, host: HostId, id: HostCallId, result: HostResult) {
        let Some(result) = self.answer_data_use(node, id, result) else { return };
        let Some(open) = self.clients.host_calls.0.get_mut(&(node, id)) else { return };
        let Some(then) = open.then.take() else {
            return self.fail("AnsweredTwice", format_args!("n{} answered {id:?}", node.0));
        };
        if result.is_ok() && open.leased != Some(true) {
            self.fail("ActedWithoutLease", format_args!("n{} answered {result:?}", node.0));
        }
        then(self, Some(result));
        if self.host(node, host).takes_orders() {
            let cell = (node, host, id.activation);
            self.on_host(node, host, Duration::ZERO, move |world| world.want_turn(cell));
        }
    }

    /// The server echoes the body, sooner or later, or it is down.
    pub fn send_outbound(&mut self, node: NodeId, id: HostCallId, outbound: Outbound) {
        if let Some(open) = self.clients.host_calls.0.get_mut(&(node, id)) {
            let (leased, again) = (open.leased, std::mem::replace(&mut open.sent, true));
            if again || leased != Some(true) {
                let rule = if again { "SentTwice" } else { "ActedWithoutLease" };
                self.fail(rule, format_args!("n{} sent {outbound:?}", node.0));
            }
        }
        let echo = Response { status: 200, headers: Vec::new(), body: outbound.request.body };
        let result = match self.dice.percent(80) {
            true => Ok(HostReply::Outbound(echo)),
            false => Err(HostFailure::Network(NetworkFailure::ConnectionRefused)),
        };
        let delay = self.dice.scale(us(100), secs(5));
        self.tell_after(node, delay, Event::Outbound { id, result });
    }
}
