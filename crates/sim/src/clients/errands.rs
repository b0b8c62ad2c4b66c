//! Guests as clients: of other services, and of servers outside the cluster.
//!
//! The path tells a guest its errand: `/sleep/MS/call/SERVICE/PATH`, `/sleep/MS/fetch/HOST` or `/sleep/MS/connect/HOST`.
//! With `/after` before `/call`, it responds while that call is under way. A call from a guest enters the
//! history like any other, so every checker judges it.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use torpor_check::history::Ending;
use torpor_core::event::RequestId;
use torpor_model::activation::Activation;
use torpor_model::call::{Request, header};
use torpor_model::host_call::socket::SocketCall;
use torpor_model::host_call::{
    HostCall, HostFailure, HostReply, HostResult, Outbound, ServiceCall,
};
use torpor_model::limits::CALL_DEPTH_MAX;
use torpor_model::stream::Streams;
use torpor_model::{MachineTime, Name, Revision, ServiceId};
use torpor_state::map::NodeId;

use super::CallDraft;
use crate::dice::{ms, secs};
use crate::guests;
use crate::observer::Actor;
use crate::world::World;

/// The variable in which a revision repeats what it grants, so that a guest can tell.
const GRANTS_VARIABLE: &str = "grants";
const HOSTS: [&str; 2] = ["a.test", "b.test"];
/// The addresses of those hosts. Only the first has a grant, as for their names.
const ADDRESSES: [Ipv4Addr; 2] = [Ipv4Addr::new(192, 0, 2, 1), Ipv4Addr::new(192, 0, 2, 2)];
/// From a guest's call to the step in which its node takes it, and starts to count.
const PIPE_TIME_MAX: Duration = ms(1);

#[derive(Default)]
pub struct Errands {
    /// The share of the revisions that grant each thing.
    pub granted_percent: u32,
    /// By the number of the call.
    callers: BTreeMap<u64, Caller>,
}

#[derive(Debug)]
struct Caller {
    service: Name,
    depth: u32,
    time_left: Duration,
    /// It or one of its own callers responds early, which gives it its whole `timeout`.
    outlives_deadline: bool,
    /// The call of it or of one of its own callers, if that streams, and the most time that a piece of that gives it.
    stream: Option<(u64, Duration)>,
}

impl World {
    pub fn granted_host(&self) -> &'static str {
        HOSTS[0]
    }

    /// It has no grant. A lookup of the granted host gives its address.
    pub fn closed_host(&self) -> &'static str {
        HOSTS[1]
    }

    pub fn looked_up_address() -> IpAddr {
        ADDRESSES[1].into()
    }

    pub fn connection_to(address: IpAddr) -> HostCall {
        HostCall::Socket(SocketCall::Connect(SocketAddr::new(address, 5432)))
    }

    pub(super) fn draft_grants(&mut self, service: &ServiceId, revision: &mut Revision) {
        let percent = self.clients.errands.granted_percent;
        if percent == 0 || !self.dice.percent(percent) {
            return;
        }
        let siblings = self.clients.services.iter().filter(|it| it.tenant == service.tenant);
        let names: Vec<_> = siblings.map(|it| it.service.clone()).take(32).collect();
        let granted: Vec<_> = names.iter().map(Name::as_str).chain([HOSTS[0]]).collect();
        revision.variables.insert(GRANTS_VARIABLE.into(), granted.join(" "));
        revision.capabilities.allowed_services = names;
        revision.capabilities.allowed_outbound_hosts = vec![
            format!("http://{}", HOSTS[0]),
            format!("postgres://{}", HOSTS[0]),
            format!("postgres://{}", ADDRESSES[0]),
        ];
    }

    /// Most chains are short, and a few are longer than a node allows.
    pub(super) fn draft_errand(&mut self, service: &ServiceId) -> String {
        let mut target = String::new();
        for _ in 0..self.dice.weighted(&[(4, 0), (8, 1), (3, 2), (1, CALL_DEPTH_MAX + 1)]) {
            let services = self.clients.services.iter().cloned();
            let stray = self.dice.percent(3);
            let callees: Vec<_> =
                services.filter(|it| stray || it.tenant == service.tenant).collect();
            let (callee, wait) = (self.dice.pick(&callees), self.dice.scale(ms(3), secs(8)));
            target += &format!("/sleep/{}/call/{}", wait.as_millis(), callee.service);
        }
        let wait = self.dice.scale(ms(1), secs(3)).as_millis();
        match target.is_empty() || self.dice.percent(20) {
            true => {
                let verb = if wait.is_multiple_of(3) { "connect" } else { "fetch" };
                format!("{target}/sleep/{wait}/{verb}/{}", self.dice.pick(&HOSTS))
            }
            false => {
                let ends = ["/echo".into(), format!("/sleep/{wait}"), self.draft_data_use()];
                target + &self.draft_file().unwrap_or_else(|| self.dice.pick(&ends))
            }
        }
    }

    /// A guest starts.
    pub fn run_errand(&mut self, node: NodeId, activation: &Activation, actor: Actor) {
        self.check_callee(node, activation);
        let Activation { request, .. } = activation;
        let target = request.target.replacen("/after/", "/", guests::goes_on(request).into());
        let parts: Vec<_> = target.splitn(6, '/').collect();
        match parts[..] {
            ["", "sleep", _, "call", callee, rest] => {
                self.call_service(node, (activation, actor), callee, rest)
            }
            ["", "sleep", _, "call-midway", callee, rest] => {
                let (activation, callee, rest) =
                    (activation.clone(), callee.to_owned(), rest.to_owned());
                self.after_in(node, guests::sleep_of(request) / 2, move |world| {
                    world.call_service(node, (&activation, actor), &callee, &rest)
                });
            }
            ["", "sleep", _, "publish", to] => self.publish_as_guest(node, (activation, actor), to),
            ["", "sleep", _, "fetch", host] => self.fetch(node, (activation, actor), host),
            ["", "sleep", _, "connect", host] => self.dial_for(node, (activation, actor), host),
            _ => {}
        }
    }

    fn check_callee(&mut self, node: NodeId, Activation { request, lease, .. }: &Activation) {
        let caller = self.clients.errands.callers.get(&guests::call_of(request));
        let (name, depth) = (request.header(header::CALLER), request.depth());
        let sound = caller.map_or(name.is_none() && depth == 0, |caller| {
            name == Some(caller.service.as_str().as_bytes())
                && (depth == caller.depth + 1 && depth <= CALL_DEPTH_MAX)
                && lease.deadline.0 - self.clock(node) <= caller.time_left
        });
        if !sound {
            self.fail("WrongCaller", format!("{caller:?} led to {request:?} under {lease:?}"));
        }
    }

    fn call_service(
        &mut self,
        node: NodeId,
        guest: (&Activation, Actor),
        callee: &str,
        rest: &str,
    ) {
        let (activation, actor) = guest;
        let Activation { service, request, lease, .. } = activation;
        let (depth, above) =
            (request.depth(), self.clients.errands.callers.get(&guests::call_of(request)));
        let outlives_deadline =
            guests::goes_on(request) || above.is_some_and(|it| it.outlives_deadline);
        let mut time_left = match outlives_deadline {
            true => activation.limits.timeout.0,
            false => lease.deadline.0 - self.clock(node),
        };
        // Each piece of a stream moves its deadline, and so those of all calls below it, up to its client's.
        let timeout = activation.limits.timeout.0;
        let stream = match request.streams >= Streams::Response {
            true => Some((guests::call_of(request), timeout)),
            false => above.and_then(|it| it.stream).map(|(call, most)| (call, most.min(timeout))),
        };
        if let Some((stream, most)) = stream {
            time_left = time_left.max(self.time_left_of_client(stream).min(most));
        }
        let name: Name = callee.parse().expect("it is a service's name");
        let id = ServiceId { tenant: service.tenant.clone(), service: name.clone() };
        let draft = CallDraft {
            key: self.dice.percent(self.setup.workload.keyed_percent).then(|| self.new_key()),
            timeout: Some(time_left + PIPE_TIME_MAX),
            target: format!("/{rest}"),
            streams: Streams::Neither,
            ..CallDraft::plain(&id)
        };
        let (number, mut call) = self.open_call(node, draft, Box::new(|_, _| {}));
        self.observe_forwarding(number);
        let caller = Caller {
            service: service.service.clone(),
            depth,
            time_left,
            outlives_deadline,
            stream,
        };
        self.clients.errands.callers.insert(number.0, caller);
        self.observer.effects.callers.insert(number.0, actor.clone());
        let headers = &mut call.request.headers;
        call.key.iter().for_each(|key| headers.push(header::IDEMPOTENCY_KEY, key.to_string()));
        *headers = [(header::CALLER, &b"forged"[..])].into_iter().chain(headers.iter()).collect();
        let call = ServiceCall { service: name, request: call.request, timeout: None };
        let granted = is_granted(activation, callee);
        let then = move |world: &mut World, result: Option<HostResult>| {
            world.check_grant(granted, &result);
            world.end_service_call(node, number, result);
        };
        self.host_call(node, (activation, actor), HostCall::Service(call), Box::new(then));
    }

    fn end_service_call(&mut self, node: NodeId, id: RequestId, result: Option<HostResult>) {
        match result {
            _ if !self.clients.calls.contains_key(&id) => {}
            Some(Ok(HostReply::Service { reply, valid_until })) => {
                self.count_ending(format!("guest's call: {}", reply.kind().as_str()));
                let confirmed = (valid_until == MachineTime::NEVER).then_some(node);
                self.take_reply(
                    id,
                    reply.fenced(valid_until, MachineTime(self.clock(node))),
                    confirmed,
                );
            }
            _ => self.end_call(id, Ending::HungUp),
        }
    }

    fn fetch(&mut self, node: NodeId, (activation, actor): (&Activation, Actor), host: &str) {
        let body = bytes::Bytes::from(self.next_id().to_string());
        let request =
            Request { authority: host.into(), body: body.clone(), ..activation.request.clone() };
        let (connect_timeout, first_byte_timeout, between_bytes_timeout) = Default::default();
        let outbound =
            Outbound { request, connect_timeout, first_byte_timeout, between_bytes_timeout };
        let granted = is_granted(activation, host);
        let then = move |world: &mut World, result: Option<HostResult>| {
            world.check_grant(granted, &result);
            match result {
                Some(Ok(HostReply::Outbound(response))) if response.body == body => {
                    world.count_ending("guest's outbound request: answered".into());
                }
                Some(Ok(other)) => world.fail("WrongReply", format_args!("{body:?} got {other:?}")),
                _ => {}
            }
        };
        self.host_call(node, (activation, actor), HostCall::Outbound(outbound), Box::new(then));
    }

    /// The guest leaves the connection open until it ends.
    fn dial_for(&mut self, node: NodeId, (activation, actor): (&Activation, Actor), host: &str) {
        let (granted, address) =
            (is_granted(activation, host), ADDRESSES[usize::from(host != HOSTS[0])]);
        let then = move |world: &mut World, result: Option<HostResult>| {
            world.check_grant(granted, &result);
            if result == Some(Ok(HostReply::Connected)) {
                world.count_ending("guest's connection: made".into());
            }
        };
        self.host_call(
            node,
            (activation, actor),
            World::connection_to(address.into()),
            Box::new(then),
        );
    }

    fn check_grant(&mut self, granted: bool, result: &Option<HostResult>) {
        let denied = match result {
            Some(Err(HostFailure::Denied(_))) => true,
            Some(Ok(_) | Err(HostFailure::Network(..))) => false,
            Some(Err(HostFailure::Problem(_))) | None => return,
        };
        if denied == granted {
            self.fail("WrongGrant", format_args!("granted: {granted}, and it got {result:?}"));
        }
    }
}

fn is_granted(activation: &Activation, wanted: &str) -> bool {
    let grants = activation.variables.get(GRANTS_VARIABLE);
    grants.is_some_and(|grants| grants.split(' ').any(|granted| granted == wanted))
}
