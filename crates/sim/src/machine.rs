//! A machine, and the life of the node's process on it: start, freeze, thaw and stop.

use std::cell::Cell;
use std::ops::{Index, IndexMut, Range};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use torpor_check::history::FaultKind;
use torpor_core::Node;
use torpor_core::config::Config;
use torpor_core::event::Event;
use torpor_core::recovery::Notices;
use torpor_model::api::NodeStatus;
use torpor_model::{Digest, Instant, MachineTime};
use torpor_state::Incarnation;
use torpor_state::map::{ClusterMap, NodeId};
use torpor_store::{Condition, OpenError, Opened, Options, Store};

use crate::Scenario;
use crate::clock::Clock;
use crate::dice::Dice;
use crate::disk::Disk;
use crate::faults::{Fault, PAUSES_APART};
use crate::process::{Input, Process, STEP_DELAY_MAX};
use crate::rare::Rare;
use crate::trace::trace;
use crate::world::{Happening, World};

/// One seed in this many may set `trust_clock`.
const TRUSTING_SEEDS: u64 = 7;

pub struct Machine {
    /// The map that it was founded or admitted with.
    pub charter: Arc<ClusterMap>,
    /// They lie with its credentials too, so they may outlast its disk.
    pub notices: Notices,
    pub clock: Clock,
    /// The times for which that stood still.
    pub pauses: Vec<Range<Instant>>,
    pub disk: Disk,
    pub disk_lag: Lag,
    /// When the slowest operation that was begun so far is done.
    pub disk_idle_at: Instant,
    /// What each read takes of a disk that does one at a time, and when that has done them all.
    pub read_cost: Duration,
    pub reads_done_at: Instant,
    /// When it has paid for all the packets and events so far.
    pub busy_until: Instant,
    /// Than the others, for each packet and event.
    pub slower_percent: u32,
    /// It lies in memory, so it outlasts a process.
    pub usage_journal: Vec<u8>,
    pub process: Option<Process>,
    /// How many processes have started here.
    pub starts: u64,
    /// The start whose store is at its background work.
    pub upkeep_of: Option<u64>,
    /// The engine of the next process. The disk has that of the last.
    pub next_engine: u64,
    pub programs: crate::programs::Programs,
    /// Its process is stopping, and takes no more connections.
    pub is_closed: bool,
    restart_at: Instant,
}

/// Something takes this much longer, for a while.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lag {
    pub by: Duration,
    pub until: Instant,
}

impl Lag {
    pub fn at(self, now: Instant) -> Duration {
        self.by.min(self.until - now)
    }
}

pub struct Machines(pub Vec<Machine>);

impl Index<NodeId> for Machines {
    type Output = Machine;

    fn index(&self, node: NodeId) -> &Machine {
        &self.0[usize::from(node.0) - 1]
    }
}

impl IndexMut<NodeId> for Machines {
    fn index_mut(&mut self, node: NodeId) -> &mut Machine {
        &mut self.0[usize::from(node.0) - 1]
    }
}

impl Machine {
    pub fn new(dice: &mut Dice, drifts: bool, charter: Arc<ClusterMap>) -> Machine {
        Machine {
            charter,
            notices: Notices::default(),
            clock: Clock::running(dice, drifts),
            pauses: Vec::new(),
            disk: Disk::default(),
            disk_lag: Lag::default(),
            disk_idle_at: Instant(0),
            read_cost: Duration::ZERO,
            reads_done_at: Instant(0),
            busy_until: Instant(0),
            slower_percent: 0,
            usage_journal: Vec::new(),
            process: None,
            starts: 0,
            upkeep_of: None,
            next_engine: 0,
            programs: Default::default(),
            is_closed: false,
            restart_at: Instant(0),
        }
    }

    pub fn is_awake(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.thaw_at.is_none())
    }
}

pub fn store_options(node: NodeId, entropy: u64) -> Options {
    Options::new(Digest::of(b"simulated"), node, entropy)
}

impl World {
    /// The process of a node that is known to have one.
    pub fn process(&mut self, node: NodeId) -> &mut Process {
        self.machines[node].process.as_mut().expect("the node is up")
    }

    /// What the node's clock reads now.
    pub fn clock(&self, node: NodeId) -> Instant {
        self.machines[node].clock.read(self.now)
    }

    /// Includes frozen nodes, which a client cannot tell from others.
    pub fn up_nodes(&self) -> Vec<NodeId> {
        let is_up = |node: &NodeId| {
            self.machines[*node].process.is_some() && !self.machines[*node].is_closed
        };
        self.nodes().filter(|node| is_up(node) && !self.shunned.contains(node)).collect()
    }

    pub fn status(&self, node: NodeId) -> Option<NodeStatus> {
        Some(self.machines[node].process.as_ref()?.node.status(self.clock(node)))
    }

    pub fn is_ready(&self, node: NodeId) -> bool {
        self.status(node).is_some_and(|status| status.ready)
    }

    /// Like `after`, unless the node's present process has ended by then.
    pub fn after_in(
        &mut self,
        node: NodeId,
        delay: Duration,
        happening: impl FnOnce(&mut World) + 'static,
    ) {
        let starts = self.machines[node].starts;
        self.after(delay, move |world| {
            if world.machines[node].starts == starts && world.machines[node].process.is_some() {
                happening(world);
            }
        });
    }

    /// Starts the node, unless it is up.
    pub fn start(&mut self, node: NodeId) {
        if self.machines[node].process.is_some() {
            return;
        }
        let engine = self.machines[node].next_engine;
        self.machines[node].disk.contents().code.open_with(engine);
        self.machines[node].is_closed = false;
        let has_rebooted = self.machines[node].disk.contents().memory == 0;
        let Opened { store, recovered, condition } = match self.open_store(node) {
            Ok(opened) => opened,
            Err(OpenError::Disk(error)) => return self.disk_failed(node, &error),
            Err(error) => return self.fail("StoreRefused", format_args!("n{}: {error}", node.0)),
        };
        let boot = Incarnation(self.dice.any());
        trace!(
            self,
            "n{} starts as {boot:?} at {:?}: {condition}",
            node.0,
            self.machines[node].clock.read(self.now)
        );
        let knows_loss = !matches!(condition, Condition::Intact | Condition::Unwitnessed);
        self.faults.unaware.take_if(|unaware| *unaware == node && knows_loss);
        let excused = has_rebooted && condition == Condition::Unwitnessed;
        if self.machines[node].starts > 0 && condition != Condition::Intact && !excused {
            self.reach(Rare::StoreFoundLost);
            if !self.faults.has_harmed(node) {
                self.fail("DiskLost", format_args!("n{} kept its disk, but {condition}", node.0));
            }
        }
        self.observe_start(node, knows_loss);
        let mut bounds = self.setup.bounds[usize::from(node.0) - 1];
        bounds.replace_after = self.setup.churn.map_or(bounds.replace_after, |it| it.replace_after);
        let config = Config {
            node,
            incarnation: boot,
            engine,
            program: self.choose_program(node),
            map: self.machines[node].charter.clone(),
            bounds,
            planted: self.machines[node].programs.planted.unwrap_or(self.plan.planted),
            trust_clock: self.trusts_clocks(),
            is_drill: false,
            secret_key: Some(crate::clients::SECRET_KEY),
            domain: "localhost".into(),
        };
        let mut core = Node::new(config, recovered, self.clock(node));
        core.resume_usage(&self.machines[node].usage_journal);
        self.machines[node].process = Some(Process::new(
            core,
            store,
            bounds,
            self.machines.0.len(),
            self.open_recorder(node, knows_loss),
        ));
        self.machines[node].starts += 1;
        self.record_fault(node, FaultKind::Down, false);
        self.start_with_notices(node, knows_loss);
        self.start_with_order(node);
        self.start_hosts(node);
        self.rouse_upkeep(node);
        self.tell_wall_clock(node);
        self.after_in(node, Duration::ZERO, move |world| world.watch_disk(node, None));
        self.rouse(node);
    }

    /// In some seeds, where that is safe. A check of the clock could otherwise hide the lack of another guard.
    fn trusts_clocks(&self) -> bool {
        let is_about_pauses = matches!(
            self.plan.scenario,
            Scenario::Domains
                | Scenario::HiddenPause
                | Scenario::PausedMachine
                | Scenario::StaleReplay
                | Scenario::RacingKeys
        ) || self.setup.faults.contains(&Fault::HiddenPause);
        !is_about_pauses && self.plan.seed % TRUSTING_SEEDS == TRUSTING_SEEDS - 1
    }

    fn open_store(&mut self, node: NodeId) -> Result<Opened, OpenError> {
        let mut options = store_options(node, self.dice.any());
        options.planted = self.plan.planted;
        if self.plan.scenario != Scenario::Fleet {
            self.size_store(&mut options);
        }
        let disk = Arc::new(self.machines[node].disk.clone());
        let Machine { starts, charter, .. } = &self.machines[node];
        if (*starts, charter.epoch) == (0, 1) {
            // A store is founded on the operator's machine.
            Store::found(disk.clone(), &options, charter)?;
            disk.contents().memory = 0;
        }
        Store::make_room(&*disk, &options)?;
        Store::open(disk, &options)
    }

    /// Kills the node's process, if it has one, and starts another after `downtime`.
    pub fn stop(&mut self, node: NodeId, downtime: Duration) {
        if self.machines[node].process.is_some() {
            self.nodes().filter(|peer| *peer != node).for_each(|peer| self.tell_gone(peer, node));
        }
        self.end_process(node, downtime);
    }

    fn end_process(&mut self, node: NodeId, downtime: Duration) {
        if self.machines[node].process.take().is_some() {
            trace!(self, "n{} stops for {downtime:?}", node.0);
            self.end_freeze(node);
            self.record_fault(node, FaultKind::Down, true);
            self.disconnect_clients(node);
            self.nodes().for_each(|peer| self.break_link(peer, node));
        }
        let restart_at = self.now + downtime;
        self.machines[node].restart_at = restart_at;
        self.at(restart_at, move |world| {
            if world.machines[node].restart_at == restart_at {
                world.start(node);
            }
        });
    }

    pub fn reboot(&mut self, node: NodeId, downtime: Duration) {
        self.machines[node].disk.contents().sync();
        self.cut_power(node, downtime);
    }

    pub fn cut_power(&mut self, node: NodeId, downtime: Duration) {
        trace!(self, "n{} loses power", node.0);
        self.end_process(node, downtime);
        self.machines[node].clock.reboot(self.now);
        self.machines[node].usage_journal.clear();
        self.machines[node].disk.contents().memory = 0;
        self.drop_page_cache(node);
    }

    pub fn drop_page_cache(&mut self, node: NodeId) {
        if self.machines[node].disk.contents().drop_cache(&mut self.dice) {
            self.reach(Rare::UnsyncedWritesLost);
        }
    }

    /// Stops the node wherever it is, and its cell hosts too if `whole`. Its clock runs on.
    pub fn freeze(&mut self, node: NodeId, span: Duration, whole: bool) {
        if !self.machines[node].is_awake() {
            return;
        }
        trace!(self, "n{} freezes for {span:?}", node.0);
        let thaw_at = self.now + span;
        self.process(node).thaw_at = Some(thaw_at);
        self.record_fault(node, FaultKind::Frozen, true);
        if whole {
            self.hosts(node).for_each(|host| self.freeze_host(node, host, span));
        }
        self.after_in(node, span, move |world| {
            if world.process(node).thaw_at == Some(thaw_at) {
                world.thaw(node);
            }
        });
    }

    /// Sockets, disk and cell hosts are heard in any order, each in an order of its own.
    pub fn thaw(&mut self, node: NodeId) {
        let now = self.clock(node);
        let Some(process) = &mut self.machines[node].process else { return };
        if process.thaw_at.take().is_none() {
            return;
        }
        let salt = self.dice.any();
        let source = |event: &Event| match event {
            Event::Envelope { from: peer, .. }
            | Event::LinkBroke { peer }
            | Event::PeerGone { peer } => 2 + u64::from(peer.0),
            Event::Call { .. } | Event::HungUp { .. } | Event::Control { .. } => 0,
            Event::Written(_) | Event::Read { .. } => 1,
            _ => 2,
        };
        if self.dice.percent(70) {
            process.inbox.make_contiguous().sort_by_key(|input| {
                let source = match input {
                    Input::Event(event, _) => source(event),
                    Input::Frame(..) => 0,
                    Input::GuestFrame(..) => 2,
                };
                xxhash_rust::xxh3::xxh3_64_with_seed(&source.to_le_bytes(), salt)
            });
        }
        // If the edge was frozen as well, it reads the requests only now.
        if self.dice.percent(70) {
            for input in &mut process.inbox {
                if let Input::Event(Event::Call { arrived, .. }, _) = input {
                    *arrived = MachineTime(now);
                }
            }
        }
        trace!(self, "n{} thaws", node.0);
        self.end_freeze(node);
        self.rouse(node);
        for task in std::mem::take(&mut self.process(node).after_thaw) {
            let delay = self.dice.between(Duration::ZERO, STEP_DELAY_MAX);
            self.when_awake_after(node, delay, task);
        }
    }

    /// Freezes the whole machine with its clock, as a hypervisor can. Returns false if it is not running,
    /// or if another's clock has just stood still: Torpor assumes that two do not stop together.
    pub fn pause(&mut self, node: NodeId, span: Duration) -> bool {
        // Whoever sets `trust_clock` vouches that the clock runs on.
        if self.trusts_clocks() {
            self.nodes_beside(node).for_each(|node| self.freeze(node, span, true));
            return false;
        }
        let beside: Vec<_> = self.nodes_beside(node).collect();
        let is_recent = |other: NodeId| {
            let last = self.machines[other].pauses.last();
            !beside.contains(&other) && last.is_some_and(|it| self.now < it.end + PAUSES_APART)
        };
        let is_running = beside.iter().all(|it| self.machines[*it].is_awake());
        if !is_running || self.all_machines().any(is_recent) {
            return false;
        }
        beside.into_iter().for_each(|node| self.stand_still(node, span));
        true
    }

    fn stand_still(&mut self, node: NodeId, span: Duration) {
        let (now, machine) = (self.now, &mut self.machines[node]);
        machine.clock.stand_still(now, now + span);
        machine.pauses.push(now..now + span);
        self.freeze(node, span, true);
        // Nobody can acknowledge anything without it, so its leases have no gap.
        let is_alone = self.map.shards.iter().all(|shard| shard.replicas == [node]);
        if is_alone {
            self.note_lone_pause();
            self.observer.abandoned.lone_pauses.insert(node, Instant::NEVER);
            self.pause_stream_leases(node, span);
        }
        self.record_fault(node, FaultKind::Frozen, !is_alone);
        self.record_fault(
            node,
            if is_alone { FaultKind::Slow } else { FaultKind::ClockStopped },
            true,
        );
    }

    /// A pause may end early.
    fn end_freeze(&mut self, node: NodeId) {
        let (now, machine) = (self.now, &mut self.machines[node]);
        let put_off = machine.process.as_mut().map(|it| std::mem::take(&mut it.put_off));
        if let Some(pause) = machine.pauses.last_mut().filter(|pause| now < pause.end) {
            pause.end = now;
            machine.clock.stand_still(now, now);
            for (due, slot) in put_off.into_iter().flatten() {
                let delay = due - self.clock(node);
                slot.take().into_iter().for_each(|it| self.after_on_clock(node, delay, it));
            }
        }
        for kind in [FaultKind::Frozen, FaultKind::ClockStopped, FaultKind::Slow] {
            self.record_fault(node, kind, false);
        }
    }

    /// Has the machine act once its clock has counted `delay`, unless its present process has ended by then.
    pub fn after_on_clock(
        &mut self,
        node: NodeId,
        delay: Duration,
        happening: impl FnOnce(&mut World) + 'static,
    ) {
        let (due, pauses) = (self.clock(node) + delay, self.machines[node].pauses.len());
        let delay = self.machines[node].clock.when(due) - self.now;
        let slot = Rc::new(Cell::new(Some(Box::new(happening) as Happening)));
        if self.machines[node].pauses.last().is_some_and(|pause| self.now < pause.end) {
            self.process(node).put_off.push((due, slot.clone()));
        }
        self.after_in(node, delay, move |world| match slot.take() {
            Some(it) if world.machines[node].pauses.len() > pauses => {
                world.after_on_clock(node, due - world.clock(node), it)
            }
            Some(it) => it(world),
            None => {}
        });
    }
}
