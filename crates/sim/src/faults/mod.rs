//! Faults: which there are, when they come, and how they all end.

mod aim;
mod harm;
mod sickness;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_core::config::LEASE;
use torpor_core::wire::Lane;
use torpor_model::Instant;
use torpor_state::map::NodeId;

pub use self::aim::{Ambush, Moment, Topic};
pub use self::sickness::Loss;
use crate::dice::{ms, secs};
use crate::disk::{Contents, Trouble};
use crate::machine::Lag;
use crate::network::Barrier;
use crate::rare::State;
use crate::restart::Restart;
use crate::trace::trace;
use crate::world::World;

/// The longest that any fault lasts.
pub const SPAN_MAX: Duration = secs(15);

/// The least time from one machine's hidden pause to another's.
pub const PAUSES_APART: Duration = LEASE.saturating_mul(2);

macro_rules! faults {
    ($($(#[$doc:meta])* $fault:ident $weight:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Fault { $($(#[$doc])* $fault,)* }

        impl Fault {
            pub const ALL: &[Fault] = &[$(Fault::$fault,)*];

            fn weight(self) -> u64 {
                match self { $(Fault::$fault => $weight,)* }
            }
        }
    };
}

faults! {
    /// The process dies, and the page cache stays.
    Crash 4,
    /// The page cache is written out. The monotonic clock starts over, and the witness in memory is gone.
    Reboot 3,
    /// The same, but unsynced writes are lost or torn.
    PowerLoss 4,
    /// The same, some way into the next commit or recovery.
    PowerLossInCommit 3,
    /// Every machine loses power at once.
    Blackout 2,
    /// The same, and the node stays away for long.
    BlackoutWithAbsentee 1,
    /// The node stops, and its cell hosts go on.
    Freeze 8,
    FreezeMachine 6,
    /// The node loses all its peers, in one direction or both.
    Isolate 6,
    /// The same on one lane.
    CutLane 5,
    /// The node loses one peer.
    CutLink 3,
    /// The node and some others lose the rest.
    Split 4,
    /// One lane of the node is delayed by up to seconds.
    SlowLane 3,
    SlowDisk 4,
    /// Every disk is slow.
    SlowDisks 1,
    /// The node's syncs are slow, but within what a lease outlasts.
    SickDisk 2,
    /// TCP must repeat some of the node's packets.
    LossyNode 2,
    /// The machine runs for a third of the time.
    Throttle 2,
    /// The node loses one peer, which it can still reach through a third.
    BrokenLink 5,
    FailedSync 2,
    FullDisk 1,
    /// Something else takes every block that the store does not hold.
    FilledDisk 2,
    WallClockJump 1,
    KillHost 2,
    FreezeHost 2,
    /// A cell host reports on an activation that is not its own.
    CorruptHost 1,
    Wipe 4,
    DamageStore 2,
    /// The data folder is put back in time, and the witnesses stay.
    OldDisk 3,
    /// The witness on disk goes back too.
    OldVolume 2,
    /// The same in a reboot, so that nothing shows it.
    OldMachine 4,
    LoseWitness 1,
    /// The operator ends the roll calls that wait, and is right that no disk is old.
    Overrule 3,
    DamageCode 2,
    /// The node is asked to stop, and is killed if that takes too long.
    Stop 5,
    /// The same, and it comes back with the other engine.
    Upgrade 3,
    /// The machine freezes, and its clock stands still.
    HiddenPause 8,
}

#[derive(Default)]
pub struct Faults {
    ambushes: Vec<Ambush>,
    /// Nodes whose disks were destroyed, with their count of starts then, until they are ready.
    victims: BTreeMap<NodeId, u64>,
    /// The victim whose store may have forgotten something and does not know. A roll call allows for one.
    pub unaware: Option<NodeId>,
    /// The operator's orders to trust all disks that are under way.
    overrulings: u32,
    copies: BTreeMap<NodeId, Contents>,
    /// Each until then.
    throttled: BTreeMap<NodeId, Instant>,
    /// When they were last wound down.
    pub ended: Option<Instant>,
}

impl World {
    /// Injects the setup's faults until `end`.
    pub fn start_faults(&mut self, end: Instant) {
        if !self.setup.faults.is_empty() {
            self.recur(self.setup.fault_gap, end, World::inject);
        }
    }

    fn inject(&mut self) {
        let weighted: Vec<_> = self.setup.faults.iter().map(|it| (it.weight(), *it)).collect();
        let fault = self.dice.weighted(&weighted);
        // Most of what can go wrong takes a fault that lasts about a lease, or somewhat longer.
        let longest = self.setup.fault_span_max;
        let telling = longest.min(secs(5));
        let spans = [self.dice.scale(ms(1), longest), self.dice.between(telling / 3, telling)];
        // An allowance for drift matters only to a fault that ends just as a lease does.
        let marginal = self.dice.between(LEASE * 7 / 8, LEASE * 33 / 32).min(longest);
        let span = if self.dice.percent(15) { marginal } else { self.dice.pick(&spans) };
        self.aim(fault, span);
    }

    pub fn strike(&mut self, fault: Fault, node: NodeId, span: Duration) {
        if self.winding_down {
            return;
        }
        trace!(self, "fault {fault:?} strikes n{} for {span:?}", node.0);
        if self.carry_out(fault, node, span) {
            self.count(State::Fault(fault));
        }
        // A fault is at its worst when a rollout moves on meanwhile.
        if self.setup.faults.contains(&fault) && self.dice.percent(40) {
            let delay = self.dice.scale(ms(1), secs(2));
            self.after(delay, World::make_change);
        }
    }

    /// Returns false where the fault cannot happen now.
    fn carry_out(&mut self, fault: Fault, node: NodeId, span: Duration) -> bool {
        let others: Vec<NodeId> = self.nodes().filter(|other| *other != node).collect();
        match fault {
            Fault::Crash => self.stop(node, span),
            Fault::Stop | Fault::Upgrade => {
                let [notice, timeout] = [secs(1), secs(8)].map(|it| self.dice.scale(ms(20), it));
                let (downtime, changes_engine) = (span, fault == Fault::Upgrade);
                return self
                    .restart_gently(node, Restart { notice, timeout, downtime, changes_engine });
            }
            Fault::Reboot => self.reboot(node, span),
            Fault::PowerLoss => self.cut_power(node, span),
            Fault::Blackout => self.nodes().for_each(|node| {
                let downtime = self.dice.between(span / 4, span);
                self.cut_power(node, downtime);
            }),
            Fault::BlackoutWithAbsentee => {
                others.iter().for_each(|other| self.cut_power(*other, span / 8));
                self.cut_power(node, SPAN_MAX);
            }
            Fault::PowerLossInCommit => self.trouble_disk(node, Trouble::PowerFails, 30, SPAN_MAX),
            Fault::FailedSync => self.trouble_disk(node, Trouble::SyncFails, 3, SPAN_MAX),
            Fault::FullDisk => self.trouble_disk(node, Trouble::Full, 20, span),
            Fault::FilledDisk => {
                self.machines[node].disk.contents().fill();
                self.observer.fills.push((node, self.now..self.now + span));
                self.after(span, move |world| {
                    world.machines[node].disk.contents().filled_bytes = 0
                });
            }
            Fault::SlowDisk => self.machines[node].disk_lag = self.lag(secs(7), span),
            Fault::SickDisk | Fault::LossyNode | Fault::Throttle | Fault::BrokenLink => {
                return self.sicken(fault, node, span);
            }
            Fault::SlowDisks if !self.admits_sickness(fault, node, self.now + span) => {
                return false;
            }
            Fault::SlowDisks => {
                let lag = self.lag(secs(1), span);
                self.nodes().for_each(|node| self.machines[node].disk_lag = lag);
            }
            Fault::SlowLane => {
                let (lane, lag) = (self.dice.pick(&Lane::ALL), self.lag(secs(3), span));
                self.network.lags.insert((node, lane), lag);
            }
            Fault::Freeze => self.freeze(node, span, false),
            Fault::FreezeMachine => self.freeze(node, span, true),
            Fault::HiddenPause => return self.pause(node, span),
            Fault::WallClockJump => self.machines[node].clock.jump(&mut self.dice),
            Fault::Isolate => self.separate([node].into(), &others, None, span),
            Fault::CutLane => {
                let lane = self.dice.pick(&Lane::ALL);
                self.separate([node].into(), &others, Some(lane), span);
            }
            Fault::CutLink => {
                let peer = self.dice.choose(&others);
                self.separate([node].into(), peer.as_slice(), None, span);
            }
            Fault::Split => {
                let (own, rest): (Vec<_>, Vec<_>) =
                    others.iter().partition(|_| self.dice.percent(40));
                self.separate(own.into_iter().chain([node]).collect(), &rest, None, span);
            }
            Fault::KillHost | Fault::FreezeHost | Fault::CorruptHost => {
                return self.strike_host(fault, node, span);
            }
            Fault::Wipe
            | Fault::DamageStore
            | Fault::OldDisk
            | Fault::OldVolume
            | Fault::OldMachine => {
                return self.harm_disk(fault, node, span);
            }
            Fault::Overrule => return self.overrule(node),
            Fault::LoseWitness => self.lose_witness(node, span),
            Fault::DamageCode => return self.harm_code(node),
        }
        true
    }

    fn lag(&mut self, longest: Duration, span: Duration) -> Lag {
        Lag { by: self.dice.scale(ms(50), longest), until: self.now + span }
    }

    fn trouble_disk(&mut self, node: NodeId, trouble: Trouble, grace_max: u64, span: Duration) {
        self.machines[node].disk.contents().trouble =
            Some((trouble, self.dice.number(0..=grace_max)));
        self.after(span, move |world| world.machines[node].disk.contents().trouble = None);
    }

    fn separate(
        &mut self,
        side: BTreeSet<NodeId>,
        rest: &[NodeId],
        lane: Option<Lane>,
        span: Duration,
    ) {
        let mut sides = [side, rest.iter().copied().collect()];
        self.dice.shuffle(&mut sides);
        let ([from, to], both_ways, holds) = (sides, self.dice.percent(60), self.dice.percent(35));
        self.raise(Barrier { from, to, both_ways, lane, holds }, span);
    }

    /// Prefers a host with calls on it.
    fn strike_host(&mut self, fault: Fault, node: NodeId, span: Duration) -> bool {
        if self.machines[node].process.is_none() {
            return false;
        }
        let mut hosts: Vec<_> = self.hosts(node).collect();
        self.dice.shuffle(&mut hosts);
        let host = hosts.iter().find(|host| self.host(node, **host).is_busy()).unwrap_or(&hosts[0]);
        match fault {
            Fault::KillHost => self.kill_host(node, *host),
            Fault::CorruptHost => self.corrupt_host(node, *host),
            _ => self.freeze_host(node, *host, span),
        }
        true
    }

    /// Ends the faults that are going on, and starts every node.
    pub fn heal(&mut self) {
        trace!(self, "faults heal");
        self.faults.call_off_ambushes();
        self.faults.throttled.clear();
        self.lift_all();
        self.hasten_stops();
        for node in self.nodes() {
            self.machines[node].disk.contents().trouble = None;
            self.machines[node].disk.contents().filled_bytes = 0;
            self.machines[node].disk_lag = Lag::default();
            self.start(node);
            self.thaw(node);
            if self.machines[node].process.is_some() {
                self.hosts(node).for_each(|host| self.thaw_host(node, host));
            }
        }
    }

    pub fn wind_down(&mut self) {
        self.winding_down = true;
        self.setup.sync_time = self.setup.sync_time.min(ms(1));
        self.setup.faults.clear();
        self.setup.weather = crate::setup::Weather::FAIR;
        self.stop_damaged();
        self.heal();
        self.overrule_lone_root();
        let disks_idle_at = self.machines.0.iter().map(|machine| machine.disk_idle_at).max();
        self.run_for(disks_idle_at.unwrap_or_default() - self.now);
        self.faults.ended = Some(self.now);
    }
}
