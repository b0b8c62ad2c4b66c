//! Modelled cell hosts. Each reads its orders in turn, and reports every activation exactly once,
//! unless it dies first.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_core::config::TICK;
use torpor_core::event::{Event, RequestId};
use torpor_model::activation::{Activation, ActivationId, Ending, Finished, HostId, Responded};
use torpor_model::host_call::{FromGuest, HostCall, HostCallId};
use torpor_model::stream::Streams;
use torpor_model::{Digest, Instant};
use torpor_state::map::NodeId;

use crate::cpu::Cpu;
use crate::dice::{ms, us};
use crate::guests::call_of;
use crate::trace::trace;
use crate::world::{Happening, World};

/// From the node to a host, or back.
pub const PIPE_DELAY: Duration = us(30);

/// A few loads of code meet a slow disk.
pub const WAKE_MAX: Duration = ms(500);

pub struct Host {
    cells: u32,
    /// Counts the processes in this place, and is odd while one lives.
    life: u64,
    /// The life that the node's orders go to, and those that it has yet to hear of.
    attached: u64,
    announced: Vec<u64>,
    busy: BTreeSet<ActivationId>,
    pub cpu: Cpu,
    pub loaded: BTreeSet<Digest>,
    /// While it is frozen: until when, and what it has yet to do.
    frozen: Option<(Instant, Vec<Happening>)>,
}

impl Host {
    pub fn new(cells: u32) -> Host {
        let (announced, busy, cpu, loaded) = Default::default();
        Host { cells, life: 0, attached: 0, announced, busy, cpu, loaded, frozen: None }
    }

    pub fn attach(&mut self) {
        self.attached = self.announced.remove(0);
    }

    pub fn is_busy(&self) -> bool {
        !self.busy.is_empty()
    }

    fn is_alive(&self) -> bool {
        self.life % 2 == 1
    }

    pub fn takes_orders(&self) -> bool {
        self.is_alive() && self.attached == self.life
    }
}

impl World {
    pub fn hosts(&mut self, node: NodeId) -> impl Iterator<Item = HostId> + use<> {
        (0..self.process(node).hosts.len() as u16).map(HostId)
    }

    pub fn host(&mut self, node: NodeId, host: HostId) -> &mut Host {
        &mut self.process(node).hosts[usize::from(host.0)]
    }

    /// One that runs a guest, while all are up.
    pub fn busy_node(&mut self) -> Option<NodeId> {
        self.nodes().find(|node| self.hosts(*node).any(|host| self.host(*node, host).is_busy()))
    }

    pub fn start_hosts(&mut self, node: NodeId) {
        self.hosts(node).for_each(|host| self.spawn_host(node, host));
        self.beat(node);
    }

    fn spawn_host(&mut self, node: NodeId, id: HostId) {
        let delay = self.dice.scale(ms(5), ms(200));
        self.after_in(node, delay, move |world| {
            let host = world.host(node, id);
            host.life += 1;
            host.announced.push(host.life);
            world.tell(node, Event::HostUp(id));
        });
    }

    fn beat(&mut self, node: NodeId) {
        for id in self.hosts(node) {
            let host = self.host(node, id);
            if host.is_alive() && host.frozen.is_none() {
                self.tell(node, Event::HostBeat(id));
            }
        }
        self.after_in(node, TICK, move |world| world.beat(node));
    }

    pub fn kill_attached_host(&mut self, node: NodeId, host: HostId) {
        if self.host(node, host).takes_orders() {
            self.kill_host(node, host);
        }
    }

    pub fn kill_host(&mut self, node: NodeId, id: HostId) {
        let host = self.host(node, id);
        if !host.is_alive() {
            return;
        }
        (host.busy, host.cpu, host.loaded, host.frozen) = Default::default();
        host.life += 1;
        trace!(self, "n{} loses {id:?}", node.0);
        self.tell_after(node, PIPE_DELAY, Event::HostDown(id));
        self.spawn_host(node, id);
    }

    pub fn freeze_host(&mut self, node: NodeId, id: HostId, span: Duration) {
        let thaw_at = self.now + span;
        let host = self.host(node, id);
        if !host.is_alive() || host.frozen.as_ref().is_some_and(|frozen| frozen.0 >= thaw_at) {
            return;
        }
        host.frozen.get_or_insert((thaw_at, Vec::new())).0 = thaw_at;
        trace!(self, "n{} has {id:?} frozen for {span:?}", node.0);
        self.after_in(node, span, move |world| {
            if world.host(node, id).frozen.as_ref().is_some_and(|frozen| frozen.0 == thaw_at) {
                world.thaw_host(node, id);
            }
        });
    }

    pub fn thaw_host(&mut self, node: NodeId, id: HostId) {
        let Some((_, backlog)) = self.host(node, id).frozen.take() else { return };
        self.observer.abandoned.thaws.insert(node, self.now);
        backlog.into_iter().for_each(|happening| happening(self));
    }

    /// Has the host's present process act after `delay` on its machine's clock, or when it thaws.
    pub fn on_host(
        &mut self,
        node: NodeId,
        id: HostId,
        delay: Duration,
        happening: impl FnOnce(&mut World) + 'static,
    ) {
        let life = self.host(node, id).life;
        let act = move |world: &mut World| {
            if world.host(node, id).life == life {
                happening(world);
            }
        };
        self.after_on_clock(node, delay, move |world| match &mut world.host(node, id).frozen {
            Some((_, backlog)) => backlog.push(Box::new(act)),
            None => act(world),
        });
    }

    pub fn run_on_host(&mut self, node: NodeId, id: HostId, activation: Activation) {
        let host = self.host(node, id);
        if !host.takes_orders() {
            return;
        }
        if !host.busy.insert(activation.lease.id) || host.busy.len() > host.cells as usize {
            self.fail("CellOverbooked", format_args!("n{} gave {id:?} {activation:?}", node.0));
        }
        self.observe_image(&activation);
        let Activation { request, .. } = &activation;
        let is_scripted =
            request.streams != Streams::Neither && self.is_stream(RequestId(call_of(request)));
        self.on_host(node, id, PIPE_DELAY, move |world| match is_scripted {
            false => world.arrive_on_cpu(node, id, activation),
            true => world.start_streaming_guest(node, id, activation),
        });
    }

    pub fn cancel_on_host(&mut self, node: NodeId, host: HostId, id: ActivationId) {
        if self.host(node, host).takes_orders() {
            self.on_host(node, host, PIPE_DELAY, move |it| {
                it.cancel_on_cpu((node, host, id));
                it.cancel_delivery((node, host, id));
                it.cancel_streaming_guest((node, host, id));
            });
        }
    }

    /// How long loading the code takes, unless it is loaded.
    pub fn draw_wake(&mut self, node: NodeId, id: HostId, component: Digest) -> Option<Duration> {
        // The cache is bounded, so code that was loaded once may have to be loaded again.
        let loaded = self.host(node, id).loaded.contains(&component)
            && !self.dice.percent(self.setup.evicted_percent);
        let longest = self.dice.weighted(&[(30, ms(3)), (1, WAKE_MAX)]);
        (!loaded).then(|| self.dice.scale(us(300), longest))
    }

    /// Says whether the code on the disk was usable.
    pub fn load(&mut self, node: NodeId, id: HostId, component: Digest) -> bool {
        let usable = self.machines[node].disk.contents().code.can_run(component);
        let loaded = &mut self.host(node, id).loaded;
        _ = if usable { loaded.insert(component) } else { loaded.remove(&component) };
        usable
    }

    /// A guest that has ended, or whose host has, says nothing.
    pub fn tell_as_guest(&mut self, node: NodeId, id: HostCallId, call: HostCall) {
        if let Some(host) = self.host_of(node, id.activation) {
            self.tell(node, Event::Guest(host, FromGuest::Call(id, call)));
        }
    }

    pub fn host_of(&mut self, node: NodeId, activation: ActivationId) -> Option<HostId> {
        self.hosts(node).find(|host| self.host(node, *host).busy.contains(&activation))
    }

    /// The host reports the end of an activation that is another's, or nobody's.
    pub fn corrupt_host(&mut self, node: NodeId, host: HostId) {
        let hosts = &self.process(node).hosts;
        let others = (0..).zip(hosts).filter(|(id, _)| HostId(*id) != host);
        let id = others.flat_map(|(_, other)| other.busy.first()).next().copied();
        let ending = Ending::Failed(torpor_model::Code::GuestTrapped.because("a lie"));
        let (waited, wake, run, cpu, memory_bytes) = Default::default();
        let id = id.unwrap_or(ActivationId(u64::MAX));
        let lie = Finished { id, ending, waited, wake, run, cpu, memory_bytes };
        if self.host(node, host).takes_orders() {
            self.tell(node, Event::Finished(host, lie));
        }
    }

    pub fn respond(&mut self, node: NodeId, host: HostId, responded: Responded) {
        self.tell_after(node, PIPE_DELAY, Event::Responded(host, responded));
    }

    pub fn finish(&mut self, node: NodeId, host: HostId, finished: Finished) {
        self.host(node, host).busy.remove(&finished.id);
        self.tell_after(node, PIPE_DELAY, Event::Finished(host, finished));
    }
}

pub type Cell = (NodeId, HostId, ActivationId);

#[cfg(test)]
mod tests {
    use torpor_model::limits::BODY_BYTES_MAX;
    use torpor_model::{Code, ServiceId};

    use super::*;
    use crate::Plan;
    use crate::clients::CallDraft;
    use crate::dice::{Dice, secs};
    use crate::setup::Setup;

    fn one_node() -> (World, NodeId, ServiceId) {
        let mut world = World::new(Plan::default(), Setup::calm(1), Dice::new(0), None);
        let (node, service) = (NodeId(1), world.name_services(1).remove(0));
        world.start(node);
        world.wait_until_ready().unwrap();
        world.deploy(&service, None).unwrap();
        world.call_until_success(node, &service).unwrap();
        (world, node, service)
    }

    /// The problem, if any, of a call to an idle node that takes 200 ms to reach its host.
    fn after_slow_passage(body_bytes: usize, timeout: Duration) -> Option<Code> {
        let (mut world, node, service) = one_node();
        let passage = ms(200);
        world.hosts(node).for_each(|host| world.freeze_host(node, host, passage));
        let (body, target) = (vec![0; body_bytes].into(), "/work/1".into());
        let draft =
            CallDraft { body, target, timeout: Some(timeout), ..CallDraft::plain(&service) };
        let call = |world: &mut World, then| _ = world.call(node, draft, then);
        world.wait_on(secs(10), call).unwrap().unwrap().code
    }

    #[test]
    fn a_host_that_reports_on_the_call_of_another_is_killed_and_the_call_goes_on() {
        let (mut world, node, service) = one_node();
        let draft = CallDraft { target: "/sleep/500".into(), ..CallDraft::plain(&service) };
        let answer = world.wait_on(secs(10), |world, then| {
            world.call(node, draft, then);
            world.run_for(ms(100));
            let liar = world.hosts(node).find(|host| !world.host(node, *host).is_busy()).unwrap();
            world.corrupt_host(node, liar);
            world.run_for(ms(1));
            assert!(!world.host(node, liar).is_alive());
        });
        assert_eq!(answer.unwrap().unwrap().code, None);
    }

    #[test]
    fn what_a_pause_has_put_off_comes_in_its_turn_if_that_pause_is_cut_short() {
        let (mut world, node, _) = one_node();
        let seen = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
        let order = |world: &mut World, number| {
            let seen = seen.clone();
            world.on_host(node, HostId(0), PIPE_DELAY, move |_| seen.borrow_mut().push(number));
        };
        order(&mut world, 1);
        assert!(world.pause(node, secs(10)));
        world.run_for(secs(1));
        world.thaw_host(node, HostId(0));
        world.thaw(node);
        order(&mut world, 2);
        world.run_for(secs(10));
        assert_eq!(*seen.borrow(), [1, 2]);
    }

    #[test]
    fn the_passage_of_a_large_body_to_its_host_is_no_wait() {
        // Too little is left of this for the host to make up for its stall.
        assert_eq!(after_slow_passage(BODY_BYTES_MAX, ms(330)), None);
        assert_eq!(after_slow_passage(1, ms(330)), Some(Code::Overloaded));
    }

    #[test]
    fn an_idle_host_that_was_stalled_runs_a_call_that_has_time_left() {
        assert_eq!(after_slow_passage(1, secs(1)), None);
    }
}
