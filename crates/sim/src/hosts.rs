//! Modelled cell hosts. Each reads its orders in turn, and reports every activation exactly once,
//! unless it dies first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_core::config::TICK;
use torpor_core::event::Event;
use torpor_core::map::NodeId;
use torpor_model::activation::{Activation, ActivationId, Ending, Finished, HostId};
use torpor_model::{Digest, Instant};

use crate::dice::{ms, us};
use crate::rare::Rare;
use crate::trace::trace;
use crate::world::{Happening, World};

/// From the node to a host, or back.
const PIPE_DELAY: Duration = us(30);

pub struct Host {
    cells: u32,
    /// Counts the processes in this place, and is odd while one lives.
    life: u64,
    /// The life that the node's orders go to, and those that it has yet to hear of.
    attached: u64,
    announced: Vec<u64>,
    /// For each busy cell, its run's place in the history once the guest has started.
    busy: BTreeMap<ActivationId, Option<usize>>,
    loaded: BTreeSet<Digest>,
    /// While it is frozen: until when, and what it has yet to do.
    frozen: Option<(Instant, Vec<Happening>)>,
}

impl Host {
    pub fn new(cells: u32) -> Host {
        let (announced, busy, loaded) = Default::default();
        Host { cells, life: 0, attached: 0, announced, busy, loaded, frozen: None }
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

    fn takes_orders(&self) -> bool {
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
        (host.busy, host.loaded, host.frozen) = Default::default();
        host.life += 1;
        trace!(self, "n{} loses {id:?}", node.0);
        self.tell_after(node, PIPE_DELAY, Event::HostDown(id));
        self.spawn_host(node, id);
    }

    pub fn freeze_host(&mut self, node: NodeId, id: HostId, span: Duration) {
        let thaw_at = self.now + span;
        let host = self.host(node, id);
        if !host.is_alive() || host.frozen.is_some() {
            return;
        }
        host.frozen = Some((thaw_at, Vec::new()));
        trace!(self, "n{} has {id:?} frozen for {span:?}", node.0);
        self.after_in(node, span, move |world| {
            if world.host(node, id).frozen.as_ref().is_some_and(|frozen| frozen.0 == thaw_at) {
                world.thaw_host(node, id);
            }
        });
    }

    pub fn thaw_host(&mut self, node: NodeId, id: HostId) {
        let backlog = self.host(node, id).frozen.take().map(|(_, backlog)| backlog);
        backlog.into_iter().flatten().for_each(|happening| happening(self));
    }

    /// Has the host's present process act on an activation, if that is still going on by then.
    fn on_cell(
        &mut self,
        (node, id, activation): Cell,
        delay: Duration,
        happening: impl FnOnce(&mut World) + 'static,
    ) {
        let life = self.host(node, id).life;
        let act = move |world: &mut World| {
            let host = world.host(node, id);
            if host.life == life && host.busy.contains_key(&activation) {
                happening(world);
            }
        };
        self.after_in(node, delay, move |world| match &mut world.host(node, id).frozen {
            Some((_, backlog)) => backlog.push(Box::new(act)),
            None => act(world),
        });
    }

    pub fn run_on_host(&mut self, node: NodeId, id: HostId, activation: Activation) {
        let host = self.host(node, id);
        if !host.takes_orders() {
            return;
        }
        let repeated = host.busy.insert(activation.lease.id, None).is_some();
        let loaded = host.loaded.contains(&activation.component);
        if repeated || host.busy.len() > host.cells as usize {
            self.fail("CellOverbooked", format_args!("n{} gave {id:?} {activation:?}", node.0));
        }
        // The cache is bounded, so code that was loaded once may have to be loaded again.
        let longest = self.dice.weighted(&[(30, ms(3)), (1, ms(500))]);
        let wake = (!loaded || self.dice.percent(10)).then(|| self.dice.scale(us(300), longest));
        let cell = (node, id, activation.lease.id);
        self.on_cell(cell, PIPE_DELAY + wake.unwrap_or_default(), move |world| {
            world.start_guest(cell, &activation, wake);
        });
    }

    fn start_guest(&mut self, cell: Cell, activation: &Activation, wake: Option<Duration>) {
        let (node, id, _) = cell;
        let component = activation.component;
        if wake.is_some() && !self.machines[node].disk.contents().code.can_run(component) {
            self.reach(Rare::CodeUnusable);
            self.host(node, id).loaded.remove(&component);
            return self.finish(cell, Ending::CodeUnusable, None, Duration::ZERO);
        }
        self.host(node, id).loaded.insert(component);
        if self.clock(node) >= activation.lease.start_by {
            self.reach(Rare::StartedTooLate);
            return self.finish(cell, Ending::TooLate, wake, Duration::ZERO);
        }
        let (place, ending, run) = self.run_guest(node, activation);
        self.host(node, id).busy.insert(activation.lease.id, Some(place));
        let end = self.machines[node].clock.when(self.clock(node) + run);
        self.on_cell(cell, end - self.now, move |world| world.finish(cell, ending, wake, run));
    }

    pub fn cancel_on_host(&mut self, node: NodeId, host: HostId, id: ActivationId) {
        let cell = (node, host, id);
        if self.host(node, host).takes_orders() {
            self.on_cell(cell, PIPE_DELAY, move |world| {
                world.reach(Rare::RunCancelled);
                world.finish(cell, Ending::Cancelled, None, Duration::ZERO);
            });
        }
    }

    fn finish(
        &mut self,
        (node, host, id): Cell,
        ending: Ending,
        wake: Option<Duration>,
        run: Duration,
    ) {
        if let Some(place) = self.host(node, host).busy.remove(&id).flatten() {
            self.observe_run_end(place);
        }
        self.tell_after(
            node,
            PIPE_DELAY,
            Event::Finished(host, Finished { id, ending, waited: Duration::ZERO, wake, run }),
        );
    }
}

type Cell = (NodeId, HostId, ActivationId);
