//! The programs on each machine, and a driver that follows the orders of an upgrade as the server's does.

use std::time::Duration;

use torpor_core::event::Event;
use torpor_core::upgrade::{CUT_MAX, DRAIN_MAX, NOTICE, RESUME_MAX, UpgradeEffect, UpgradeEvent};
use torpor_core::wire::Lane;
use torpor_model::upgrade::{Check, Order, Program, Slot, Version};
use torpor_state::FORMAT;
use torpor_state::map::NodeId;
use torpor_state::planted::Planted;

use crate::dice::{ms, secs};
use crate::trace::trace;
use crate::world::World;

/// What each machine has installed.
pub const FIRST: Program = Program { release: Version([0; 3]), protocol: 0, store_format: FORMAT };

pub struct Programs {
    /// In place of the plan's, for a program that stands in for an earlier release.
    pub planted: Option<Planted>,
    pub installed: Program,
    pub next: Option<Program>,
    pub running: Program,
    /// As its disk has these two.
    pub order: Order,
    pub store_format: u32,
    phase: Phase,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Serving,
    Draining,
    /// Between two programs of one process.
    Passing,
    Resuming,
}

impl Default for Programs {
    fn default() -> Programs {
        Programs {
            planted: None,
            installed: FIRST,
            next: None,
            running: FIRST,
            order: Order::default(),
            store_format: 0,
            phase: Phase::default(),
        }
    }
}

impl Programs {
    fn replacement(&self, of: Program) -> Option<Result<Program, Program>> {
        let wanted = self.order.replacement(of)?;
        Some(if self.next == Some(wanted) || self.installed == wanted {
            Ok(wanted)
        } else {
            Err(wanted)
        })
    }

    /// Whether new connections wait.
    pub fn is_paused(&self) -> bool {
        self.phase != Phase::Serving
    }
}

impl World {
    /// The program of a process that starts now.
    pub fn choose_program(&mut self, node: NodeId) -> Program {
        let programs = &mut self.machines[node].programs;
        let program = programs.replacement(programs.installed).and_then(Result::ok);
        programs.running = program.unwrap_or(programs.installed);
        if programs.running.store_format < programs.store_format && !programs.is_paused() {
            programs.running = programs.next.unwrap_or(programs.running);
        }
        let Programs { running, store_format, .. } = *programs;
        programs.store_format = store_format.max(running.store_format);
        if running.store_format < store_format {
            self.fail("StoreTooNew", format_args!("n{} cannot open it with {running}", node.0));
        }
        running
    }

    pub fn start_with_order(&mut self, node: NodeId) {
        let programs = &mut self.machines[node].programs;
        let (order, has_taken_over) = (programs.order, programs.phase == Phase::Passing);
        self.enter(node, if has_taken_over { Phase::Resuming } else { Phase::Serving });
        if order.number > 0 {
            self.tell(node, Event::Upgrade(UpgradeEvent::Ordered(order)));
        }
        if has_taken_over {
            self.tell(node, Event::Upgrade(UpgradeEvent::Resuming));
            self.after_in(node, RESUME_MAX, move |world| world.proceed(node, Phase::Resuming));
        }
    }

    pub fn speak_alike(&self, one: NodeId, other: NodeId) -> bool {
        let protocol = |node| self.machines[node].programs.running.protocol;
        protocol(one) == protocol(other)
    }

    pub fn upgrade_effect(&mut self, node: NodeId, effect: UpgradeEffect) {
        match effect {
            UpgradeEffect::Follow(order) => {
                let delay = self.dice.scale(ms(1), ms(50));
                self.after_in(node, delay, move |world| world.follow_order(node, order));
            }
            UpgradeEffect::Proceed => {
                let phase = self.machines[node].programs.phase;
                self.after_in(node, ms(1), move |world| world.proceed(node, phase));
            }
        }
    }

    fn follow_order(&mut self, node: NodeId, order: Order) {
        let programs = &mut self.machines[node].programs;
        if order.number < programs.order.number {
            return;
        }
        programs.order = order;
        let found = match (programs.replacement(programs.running), order.prepare) {
            (Some(Ok(_)), _) => return self.when_awake(node, NOTICE, World::pause_for_switch),
            (Some(Err(wanted)), _) => {
                return self.fail("NoProgram", format_args!("n{} must run {wanted}", node.0));
            }
            (None, None) => return,
            (None, Some(Slot::Next)) => programs.next,
            (None, Some(Slot::Installed)) => Some(programs.installed),
        };
        let check = found.map_or(Check::Failed("there is no such file".into()), Check::Passed);
        let delay = self.dice.scale(ms(10), secs(2));
        self.tell_after(node, delay, Event::Upgrade(UpgradeEvent::Checked(order.number, check)));
    }

    fn when_awake(&mut self, node: NodeId, delay: Duration, work: fn(&mut World, NodeId)) {
        self.after_in(node, delay, move |world| match world.machines[node].is_awake() {
            true => work(world, node),
            false => world.when_awake(node, ms(100), work),
        });
    }

    fn pause_for_switch(&mut self, node: NodeId) {
        self.enter(node, Phase::Draining);
        self.tell(node, Event::Upgrade(UpgradeEvent::Closing));
        self.await_control_requests(node);
        self.when_awake(node, DRAIN_MAX, World::cut_calls);
    }

    fn cut_calls(&mut self, node: NodeId) {
        self.tell(node, Event::Upgrade(UpgradeEvent::Cut));
        self.when_awake(node, CUT_MAX, |world, node| world.proceed(node, Phase::Draining));
    }

    fn await_control_requests(&mut self, node: NodeId) {
        match self.process(node).node.gauges().contains(&("control_requests", 0)) {
            true => self.tell(node, Event::Upgrade(UpgradeEvent::Closed)),
            false => self.when_awake(node, ms(10), World::await_control_requests),
        }
    }

    fn proceed(&mut self, node: NodeId, from: Phase) {
        match self.machines[node].programs.phase {
            phase if phase != from => {}
            Phase::Draining => {
                trace!(self, "n{} hands over to another program", node.0);
                let downtime = self.dice.between(ms(20), ms(200));
                self.stop(node, downtime);
                self.enter(node, Phase::Passing);
            }
            _ => self.enter(node, Phase::Serving),
        }
    }

    fn enter(&mut self, node: NodeId, phase: Phase) {
        let machine = &mut self.machines[node];
        (machine.programs.phase, machine.is_closed) = (phase, phase != Phase::Serving);
    }

    /// From now on, nodes ask those of another protocol for their orders.
    pub fn keep_inquiring_for_orders(&mut self) {
        for (from, to) in
            self.nodes().flat_map(|from| self.nodes().map(move |to| (from, to))).collect::<Vec<_>>()
        {
            let stops = |from, to| self.network.stops(from, to, Lane::Control);
            let are_in_reach =
                self.machines[from].is_awake() && !stops(from, to) && !stops(to, from);
            if are_in_reach && !self.speak_alike(from, to) {
                let order = self.machines[from].programs.order;
                self.tell(to, Event::Upgrade(UpgradeEvent::Ordered(order)));
            }
        }
        self.after(secs(2), World::keep_inquiring_for_orders);
    }
}
