//! The host calls of modelled guests, and the servers outside the cluster that they reach.
//!
//! A guest makes its host call as it starts, and then sleeps until the answer comes. It goes on
//! without one once its sleep is over, so guests also end with host calls in flight.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_core::event::{Event, Port};
use torpor_model::activation::{Activation, HostId};
use torpor_model::call::Response;
use torpor_model::host_call::{
    Egress, HostCall, HostCallId, HostReply, HostResult, NetworkFailure,
};
use torpor_model::stream::Frame;
use torpor_model::{Instant, OutcomeKind, ServiceId};
use torpor_state::Incarnation;
use torpor_state::map::NodeId;

use crate::dice::{ms, secs, us};
use crate::guests;
use crate::observer::Actor;
use crate::process::Input;
use crate::world::{Then, World};

#[derive(Default)]
pub struct HostCalls {
    open: BTreeMap<(NodeId, HostCallId), Open>,
    /// Requests that were ready only after their fences, and have asked for later ones.
    pub fenced: BTreeMap<(Incarnation, HostCallId), Egress>,
    /// In place of a random time.
    pub connect_time: Option<Duration>,
}

struct Open {
    service: ServiceId,
    /// Whether a lease can have been good when the core took the call.
    leased: Option<bool>,
    actor: Actor,
    /// When the core took the call, or last heard that its request had not been written.
    taken: Instant,
    sent: bool,
    /// Its request waits for a connection.
    connecting: bool,
    /// None once it is answered.
    then: Option<Then<Option<HostResult>>>,
}

impl World {
    /// `then` gets None if the guest's sleep ends first, and nothing if its node does.
    pub fn host_call(
        &mut self,
        node: NodeId,
        (activation, actor): (&Activation, Actor),
        call: HostCall,
        then: Then<Option<HostResult>>,
    ) {
        let id = HostCallId { activation: activation.lease.id, number: 0 };
        let service = activation.service.clone();
        let open = Open {
            service,
            leased: None,
            actor,
            taken: self.now,
            sent: false,
            connecting: false,
            then: Some(then),
        };
        self.clients.host_calls.open.insert((node, id), open);
        self.tell_as_guest(node, id, call);
        self.after_in(node, guests::sleep_of(&activation.request), move |world| {
            let open = world.clients.host_calls.open.remove(&(node, id));
            open.and_then(|open| open.then).into_iter().for_each(|then| then(world, None));
        });
    }

    /// The node's next boot will use the same IDs again.
    pub fn disconnect_guests(&mut self, node: NodeId) {
        self.clients.host_calls.open.retain(|(on, _), _| *on != node);
        self.disconnect_data_use(node);
    }

    /// `lease_bound` gives the latest end of any lease on a service.
    pub fn observe_host_call(
        &mut self,
        node: NodeId,
        id: HostCallId,
        lease_bound: impl Fn(&World, &ServiceId) -> Instant,
    ) {
        let Some(open) = self.clients.host_calls.open.get(&(node, id)) else { return };
        let leased = Some(self.now <= lease_bound(self, &open.service));
        self.clients
            .host_calls
            .open
            .entry((node, id))
            .and_modify(|open| (open.leased, open.taken) = (leased, self.now));
    }

    pub fn answer_guest(&mut self, node: NodeId, host: HostId, id: HostCallId, result: HostResult) {
        let Some(result) = self.answer_data_use(node, id, result) else { return };
        let Some(open) = self.clients.host_calls.open.get_mut(&(node, id)) else { return };
        let Some(then) = open.then.take() else {
            return self.fail("AnsweredTwice", format_args!("n{} answered {id:?}", node.0));
        };
        // A paused node may start a callee, like any guest, but nothing comes of that.
        let has_failed = matches!(&result, Ok(HostReply::Service { reply, .. })
            if reply.kind() != OutcomeKind::Success);
        let is_leased = open.leased == Some(true) || has_failed && self.may_be_unaware(node);
        if result.is_ok() && !is_leased {
            self.fail("ActedWithoutLease", format_args!("n{} answered {result:?}", node.0));
        }
        then(self, Some(result));
        if self.host(node, host).takes_orders() {
            let cell = (node, host, id.activation);
            self.on_host(node, host, Duration::ZERO, move |world| world.want_turn(cell));
        }
    }

    /// A request is written once it has a connection, unless its fence has passed by then.
    pub fn send_outbound(&mut self, node: NodeId, id: HostCallId, it: Egress, fence: Instant) {
        self.connect_outbound((node, id), it, fence, self.clients.host_calls.connect_time);
    }

    /// It has a later fence, and has kept its connection.
    pub fn resume_outbound(&mut self, node: NodeId, id: HostCallId, it: Egress, fence: Instant) {
        self.connect_outbound((node, id), it, fence, Some(us(100)));
    }

    fn connect_outbound(
        &mut self,
        (node, id): (NodeId, HostCallId),
        it: Egress,
        fence: Instant,
        takes: Option<Duration>,
    ) {
        if let Some(upload) = self.upload_of(node, id.activation) {
            return self.connect_to_server((node, id), upload, it, fence);
        }
        // An abort that follows may come too late, so it excuses nothing.
        if self.clients.host_calls.open.get(&(node, id)).is_some_and(|it| it.leased != Some(true)) {
            self.fail("ActedWithoutLease", format_args!("n{} let {it:?} go", node.0));
        }
        self.set_connecting(node, id, true);
        let longest = self.dice.weighted(&[(6, ms(1)), (3, ms(100)), (1, secs(4))]);
        let connecting = self.dice.scale(us(100), longest);
        let connecting = takes.unwrap_or(connecting);
        self.after_on_clock(node, connecting, move |world| {
            if world.set_connecting(node, id, false) == Some(false) {
                return;
            }
            match world.clock(node) < fence {
                true => world.write_outbound(node, id, it),
                false => {
                    let open = world.clients.host_calls.open.entry((node, id));
                    open.and_modify(|open| open.taken = world.now);
                    world.ask_for_fence(node, id, it);
                }
            }
        });
    }

    pub fn ask_for_fence(&mut self, node: NodeId, id: HostCallId, it: Egress) {
        let boot = self.process(node).node.incarnation();
        self.clients.host_calls.fenced.insert((boot, id), it);
        self.give(node, Input::Frame(Port::Server(id), Frame::AskFence));
    }

    /// Returns what it was before, while the guest is still followed.
    pub fn set_connecting(&mut self, node: NodeId, id: HostCallId, to: bool) -> Option<bool> {
        let open = self.clients.host_calls.open.get_mut(&(node, id))?;
        Some(std::mem::replace(&mut open.connecting, to))
    }

    /// The server echoes the body or accepts the connection, sooner or later, or it is down.
    fn write_outbound(&mut self, node: NodeId, id: HostCallId, outbound: Egress) {
        if let Some(open) = self.clients.host_calls.open.get_mut(&(node, id)) {
            let (actor, again) = (open.actor.clone(), std::mem::replace(&mut open.sent, true));
            // Nothing can stop it after its last check.
            let taken = open.taken;
            if self.last_check(node, taken, taken) == self.now {
                self.observe_act(&actor, &outbound);
            }
            if again {
                self.fail("SentTwice", format_args!("n{} sent {outbound:?}", node.0));
            }
        }
        let echo = |body| Response { status: 200, headers: Default::default(), body };
        let reply = match outbound {
            Egress::Request(it) => HostReply::Outbound(echo(it.request.body)),
            Egress::Socket(_) => HostReply::Connected,
        };
        let result = match self.dice.percent(80) {
            true => Ok(reply),
            false => Err(NetworkFailure::ConnectionRefused.into()),
        };
        let delay = self.dice.scale(us(100), secs(5));
        self.tell_after(node, delay, Event::Outbound { id, result });
    }
}
