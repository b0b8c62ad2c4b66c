//! The simulated world and its event loop. Time is true time, and moves only between events.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use torpor_check::history::Record;
use torpor_model::{Instant, ServiceId};
use torpor_state::map::{ClusterMap, GroupId, Hash, NodeId};

use crate::agenda::Agenda;
use crate::clients::Clients;
use crate::dice::{Dice, ms};
use crate::faults::Faults;
use crate::machine::{Machine, Machines};
use crate::network::Network;
use crate::observer::Observer;
use crate::rare::{Rare, State};
use crate::report::{Failure, Report};
use crate::setup::Setup;
use crate::trace::{Trace, trace};
use crate::{Plan, guests};

/// More than this with no time passing to speak of is a livelock.
const EVENTS_PER_MS_AND_NODE_MAX: u64 = 100_000;

/// Further failures of one run are dropped.
const FAILURES_MAX: usize = 16;

/// How often a script looks at what it waits for.
const GLANCE: Duration = ms(10);

pub type Happening = Box<dyn FnOnce(&mut World)>;

/// What a client does with an answer.
pub type Then<T> = Box<dyn FnOnce(&mut World, T)>;

/// The result of a script, which stops at its first failure.
pub type Script<T = ()> = Result<T, Failure>;

pub struct World {
    pub plan: Plan,
    pub setup: Setup,
    /// All that any node has had in force.
    pub map: Arc<ClusterMap>,
    /// Members that the operator has asked to drain or remove.
    pub dismissed: BTreeSet<NodeId>,
    /// Members that clients no longer use.
    pub shunned: BTreeSet<NodeId>,
    pub now: Instant,
    pub dice: Dice,
    pub trace: Option<Trace>,
    pub machines: Machines,
    pub network: Network,
    pub components: guests::Components,
    pub clients: Clients,
    pub streaming: crate::streams::Streaming,
    pub faults: Faults,
    pub observer: Observer,
    pub history: Vec<Record>,
    pub reached: BTreeMap<State, u64>,
    pub report: Report,
    pub heap_bytes: Option<fn() -> usize>,
    /// Set for the audit: no new fault comes, and clients begin nothing new.
    pub winding_down: bool,
    agenda: Agenda<Happening>,
    pub ids: u64,
    /// A millisecond of true time, and the events in it so far.
    pace: (u64, u64),
}

pub fn failure(rule: &str, detail: impl fmt::Display) -> Failure {
    Failure { rule: rule.into(), detail: detail.to_string() }
}

impl World {
    pub fn new(plan: Plan, mut setup: Setup, mut dice: Dice, trace: Option<Trace>) -> World {
        setup.bounds.iter_mut().for_each(|it| it.key_margin = setup.key_margin);
        let count = setup.bounds.len();
        let members = (1..=count).map(|number| setup.topology.member(number));
        let map = Arc::new(ClusterMap::found(members.collect()));
        let machines = (0..count).map(|_| Machine::new(&mut dice, setup.drifts, map.clone()));
        let (machines, mut observer) = (machines.collect(), Observer::default());
        observer.lineage.add(&map);
        World {
            map,
            dismissed: BTreeSet::new(),
            shunned: BTreeSet::new(),
            now: Instant(0),
            machines: Machines(machines),
            network: Network::default(),
            components: guests::Components::new(setup.real_guests),
            streaming: Default::default(),
            clients: Clients::default(),
            faults: Faults::default(),
            observer,
            history: Vec::new(),
            reached: BTreeMap::new(),
            report: Report::default(),
            heap_bytes: None,
            winding_down: false,
            agenda: Agenda::new(),
            ids: 0,
            pace: (0, 0),
            plan,
            setup,
            dice,
            trace,
        }
    }

    /// The members.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        let map = self.map.clone();
        (0..map.members.len()).map(move |place| map.members[place].id)
    }

    /// Removed nodes too, which run on and must do no harm.
    pub fn all_machines(&self) -> impl Iterator<Item = NodeId> + use<> {
        (1..=self.machines.0.len() as u16).map(NodeId)
    }

    /// The nodes on the same machine, itself among them.
    pub fn nodes_beside(&self, node: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        let topology = self.setup.topology;
        self.all_machines().filter(move |it| topology.machine_of(*it) == topology.machine_of(node))
    }

    /// The members on other machines.
    pub fn nodes_apart_from(&self, node: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        let topology = self.setup.topology;
        self.nodes().filter(move |it| topology.machine_of(*it) != topology.machine_of(node))
    }

    pub fn shard_of(&self, service: &ServiceId) -> GroupId {
        self.map.shard_of(Hash::of_service(service))
    }

    /// A number that nothing else in this run has.
    pub fn next_id(&mut self) -> u64 {
        self.ids += 1;
        self.ids
    }

    pub fn reach(&mut self, rare: Rare) {
        self.count(State::Rare(rare));
    }

    pub fn count(&mut self, state: State) {
        *self.reached.entry(state).or_default() += 1;
    }

    /// Fails the run, which goes on.
    pub fn fail(&mut self, rule: &str, detail: impl fmt::Display) {
        let seconds = Duration::from_nanos(self.now.0);
        self.add_failure(failure(rule, format_args!("{detail} (at {seconds:?})")));
    }

    pub fn add_failure(&mut self, failure: Failure) {
        trace!(self, "FAILURE {}: {}", failure.rule, failure.detail);
        if self.report.failures.len() < FAILURES_MAX {
            self.report.failures.push(failure);
        }
    }

    pub fn at(&mut self, time: Instant, happening: impl FnOnce(&mut World) + 'static) {
        self.agenda.push(time.max(self.now), Box::new(happening));
    }

    pub fn after(&mut self, delay: Duration, happening: impl FnOnce(&mut World) + 'static) {
        self.at(self.now + delay, happening);
    }

    /// Repeats `happening` at random times, `gap` apart on average, until `end`.
    pub fn recur(&mut self, gap: Duration, end: Instant, happening: fn(&mut World)) {
        let next = self.now + self.dice.between(Duration::ZERO, gap * 2);
        if next < end {
            self.at(next, move |world| {
                if !world.winding_down {
                    happening(world);
                    world.recur(gap, end, happening);
                }
            });
        }
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some((time, happening)) = self.agenda.pop(end) {
            self.now = time;
            self.check_pace();
            happening(self);
        }
        self.now = end;
    }

    fn check_pace(&mut self) {
        self.report.events += 1;
        let millisecond = self.now.0 / 1_000_000;
        self.pace = (millisecond, if self.pace.0 == millisecond { self.pace.1 + 1 } else { 1 });
        let limit = EVENTS_PER_MS_AND_NODE_MAX * self.machines.0.len() as u64;
        assert!(self.pace.1 < limit, "a livelock: {limit} events in one millisecond");
    }

    /// Runs until `found` gives something, and fails if that takes longer than `bound`.
    pub fn wait_for<T>(
        &mut self,
        what: impl fmt::Display,
        bound: Duration,
        mut found: impl FnMut(&mut World) -> Option<T>,
    ) -> Script<T> {
        let end = self.now + bound;
        loop {
            match found(self) {
                Some(found) => return Ok(found),
                None if self.now < end => self.run_for(GLANCE),
                None => {
                    let end = Duration::from_nanos(end.0);
                    let detail = format_args!("waited {bound:?}, until {end:?}, for {what}");
                    return Err(failure("NoProgress", detail));
                }
            }
        }
    }

    /// Makes a request with `start`, and runs until it is answered.
    pub fn wait_on<T: 'static>(
        &mut self,
        bound: Duration,
        start: impl FnOnce(&mut World, Then<T>),
    ) -> Script<T> {
        let slot = Rc::new(Cell::new(None));
        let filled = slot.clone();
        start(self, Box::new(move |_, answer| filled.set(Some(answer))));
        self.wait_for("an answer", bound, |_| slot.take())
    }
}
