//! The changes of one custom domain, the calls to it, and the check of those against each other.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use torpor_check::history::Answer;
use torpor_core::control::{ControlReply, ControlRequest, DomainRequest};
use torpor_core::event::Event;
use torpor_model::domain::Host;
use torpor_model::{Code, Instant, MachineTime, ServiceId};
use torpor_state::map::{Hash, NodeId};

use crate::audit::RECOVERY;
use crate::clients::CallDraft;
use crate::dice::ms;
use crate::world::{Script, World, failure};

#[derive(Clone)]
pub(super) struct Domain {
    pub host: Host,
    /// In the order in which they were made. One that was never acknowledged has no end.
    changes: Rc<RefCell<Vec<Seen>>>,
    visits: Rc<RefCell<Vec<Seen>>>,
}

#[derive(Debug)]
struct Seen {
    service: Option<ServiceId>,
    start: Instant,
    end: Instant,
}

impl Domain {
    pub fn new(world: &mut World) -> Domain {
        let host = format!("www.d{}.example", world.next_id()).parse().expect("it is a host");
        let unbound = Seen { service: None, start: Instant(0), end: Instant(0) };
        Domain { host, changes: Rc::new(vec![unbound].into()), visits: Rc::default() }
    }

    pub fn leader(&self, world: &mut World) -> Script<NodeId> {
        let hash = Hash::of_host(&self.host);
        world.wait_for("a leader", RECOVERY, |world| world.leader_of(world.map.shard_of(hash)))
    }

    pub fn binding(&self, world: &mut World, service: &ServiceId) -> ControlRequest {
        let (service, host, key) = (service.clone(), self.host.clone(), Some(world.new_key()));
        ControlRequest::Domain(DomainRequest::Bind {
            service,
            host,
            is_proven: true,
            takes_over: true,
            key,
            author: Default::default(),
        })
    }

    pub fn bind(&self, world: &mut World, entry: Option<NodeId>, service: &ServiceId) -> Script {
        let request = self.binding(world, service);
        self.change(world, entry, &request, Some(service))
    }

    pub fn unbind(&self, world: &mut World, service: &ServiceId) -> Script {
        let (service, host, key) = (service.clone(), self.host.clone(), Some(world.new_key()));
        self.change(
            world,
            None,
            &ControlRequest::Domain(DomainRequest::Unbind {
                service,
                host,
                key,
                author: Default::default(),
            }),
            None,
        )
    }

    /// From now on it may lead to `service`.
    pub fn expect(&self, world: &World, service: Option<&ServiceId>) {
        let (service, start) = (service.cloned(), world.now);
        self.changes.borrow_mut().push(Seen { service, start, end: Instant::NEVER });
    }

    /// Once `request` is acknowledged, it leads only to `service`.
    pub fn change(
        &self,
        world: &mut World,
        entry: Option<NodeId>,
        request: &ControlRequest,
        service: Option<&ServiceId>,
    ) -> Script {
        self.expect(world, service);
        world.ask(entry, request)?.map_err(|it| failure("NoProgress", it))?;
        self.changes.borrow_mut().last_mut().expect("just added").end = world.now;
        Ok(())
    }

    /// As an edge does that has no lease.
    pub fn visit(&self, world: &mut World, entry: NodeId) {
        let (domain, start) = (self.clone(), world.now);
        let then = move |world: &mut World, result| {
            let Ok(ControlReply::Name(lease)) = result else { return };
            match lease.row.service {
                None => domain.saw(None, start, world),
                Some(service) if world.up_nodes().contains(&entry) => {
                    let key = world.dice.percent(20).then(|| world.new_key());
                    domain.call(world, entry, CallDraft { key, ..CallDraft::plain(&service) });
                }
                Some(_) => {}
            }
        };
        world.control(entry, ControlRequest::LookUp(self.host.clone()), Box::new(then));
    }

    /// As an edge does that has found the service any time ago.
    pub fn call(&self, world: &mut World, entry: NodeId, draft: CallDraft) {
        let (domain, start) = (self.clone(), world.now);
        let then = move |world: &mut World, answer| match answer {
            Some(Answer { guest: Some(guest), .. }) => {
                domain.saw(Some(guest.service), start, world)
            }
            Some(Answer { code: Some(Code::ServiceNotFound), .. }) => {
                domain.saw(None, start, world)
            }
            _ => {}
        };
        let (id, mut call) = world.open_call(entry, draft, Box::new(then));
        call.request.authority = self.host.as_str().into();
        world.tell(entry, Event::Call { id, call, arrived: MachineTime(world.clock(entry)) });
    }

    /// Through any nodes, and now and then with a guess among `services`.
    pub fn keep_visiting(&self, world: &mut World, services: &[ServiceId], span: Duration) {
        const GAP: Duration = ms(100);
        for step in 0..span.div_duration_f32(GAP) as u32 {
            let (domain, guess) = (self.clone(), world.dice.pick(services));
            world.after(GAP * step, move |world| match world.any_entry() {
                Some(entry) if step % 3 == 0 => domain.call(world, entry, CallDraft::plain(&guess)),
                Some(entry) => domain.visit(world, entry),
                None => {}
            });
        }
    }

    fn saw(&self, service: Option<ServiceId>, start: Instant, world: &World) {
        self.visits.borrow_mut().push(Seen { service, start, end: world.now });
    }

    /// Each visit needs a change that had begun by its end, and that no acknowledged one had replaced by its start.
    pub fn check(&self) -> Script {
        let changes = self.changes.borrow();
        let is_explained = |visit: &&Seen| {
            let in_force = changes.iter().rposition(|it| it.end <= visit.start).unwrap_or(0);
            changes[in_force..]
                .iter()
                .any(|it| it.start <= visit.end && it.service == visit.service)
        };
        match self.visits.borrow().iter().find(|it| !is_explained(it)) {
            Some(visit) => Err(failure(
                "StaleDomain",
                format_args!("{}: {visit:?} after {changes:?}", self.host),
            )),
            None if self.visits.borrow().is_empty() => {
                Err(failure("NoProgress", format_args!("nobody got to {}", self.host)))
            }
            None => Ok(()),
        }
    }
}
