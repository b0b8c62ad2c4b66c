//! The links between nodes. Every envelope crosses them as bytes.
//!
//! A link keeps its order, apart from stragglers and duplicates. Whatever it loses, it reports to
//! both ends as a real connection would: usually at once, and sometimes seconds later.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use torpor_check::history::FaultKind;
use torpor_core::config::LEASE;
use torpor_core::event::Event;
use torpor_core::wire::{self, Envelope, Lane, MembershipMessage, Message};
use torpor_model::Instant;
use torpor_state::map::NodeId;

use crate::dice::{ms, secs, us};
use crate::faults::Loss;
use crate::machine::Lag;
use crate::observer::Heard;
use crate::process::Input;
use crate::trace::trace;
use crate::world::World;

#[derive(Default)]
pub struct Network {
    /// When the last envelope in order arrives, for each link.
    last_arrivals: BTreeMap<(NodeId, NodeId, Lane), Instant>,
    /// Of all that one node sends or gets on one lane.
    pub lags: BTreeMap<(NodeId, Lane), Lag>,
    /// The nodes that get only so many bytes a second.
    pub inlets: BTreeMap<NodeId, Narrows>,
    /// The same for what they send.
    pub outlets: BTreeMap<NodeId, Narrows>,
    /// By machine.
    uplinks: BTreeMap<NodeId, Narrows>,
    pub losses: BTreeMap<NodeId, Loss>,
    /// By their two ends.
    pub lossy_links: BTreeMap<BTreeSet<NodeId>, Loss>,
    barriers: BTreeMap<u64, (Barrier, Vec<Packet>)>,
    /// The barriers that stop only links. All others also stop what a third node relays.
    broken_links: BTreeSet<u64>,
    /// Who is about to be told that its link to whom broke.
    breaking: BTreeSet<(NodeId, NodeId)>,
}

/// Envelopes pass one after another. At an inlet or an outlet those of the control lane do not wait, as theirs is a
/// connection of its own that carries little.
pub struct Narrows {
    bytes_per_second: u64,
    free_at: Instant,
    /// All that it has been given.
    pub bytes: u64,
}

impl Narrows {
    pub fn new(bytes_per_second: u64) -> Narrows {
        Narrows { bytes_per_second, free_at: Instant(0), bytes: 0 }
    }

    /// When an envelope that comes `at` has passed.
    fn pass(&mut self, bytes: u64, at: Instant) -> Instant {
        self.bytes += bytes;
        self.free_at = self.free_at.max(at) + us(bytes * 1_000_000 / self.bytes_per_second);
        self.free_at
    }
}

/// Stops what some nodes send to some others.
#[derive(Clone, Debug)]
pub struct Barrier {
    pub from: BTreeSet<NodeId>,
    pub to: BTreeSet<NodeId>,
    pub both_ways: bool,
    /// All lanes, if none.
    pub lane: Option<Lane>,
    /// Whether envelopes wait for its end, as in a connection that outlives it.
    pub holds: bool,
}

#[derive(Clone)]
struct Packet {
    from: NodeId,
    to: NodeId,
    lane: Lane,
    hails: bool,
    bytes: Vec<u8>,
    heard: Rc<Heard>,
}

impl Barrier {
    fn stops(&self, from: NodeId, to: NodeId, lane: Lane) -> bool {
        let crosses = |from, to| self.from.contains(&from) && self.to.contains(&to);
        self.lane.is_none_or(|own| own == lane)
            && (crosses(from, to) || (self.both_ways && crosses(to, from)))
    }
}

impl Network {
    pub fn stops(&self, from: NodeId, to: NodeId, lane: Lane) -> bool {
        self.barriers.values().any(|(barrier, _)| barrier.stops(from, to, lane))
    }

    fn loss_between(&self, from: NodeId, to: NodeId) -> Option<Loss> {
        let mut links = self.lossy_links.iter();
        let of_link = links.find(|(ends, _)| ends.contains(&from) && ends.contains(&to));
        self.losses.get(&from).or(self.losses.get(&to)).or(of_link.map(|(_, loss)| loss)).copied()
    }

    fn stops_relayed(&self, message: &Message, to: NodeId) -> bool {
        let Message::Membership(MembershipMessage::RelayedFrom(from, relayed)) = message else {
            return false;
        };
        let mut whole = self.barriers.iter().filter(|(id, _)| !self.broken_links.contains(id));
        whole.any(|(_, (barrier, _))| barrier.stops(*from, to, relayed.lane))
    }
}

impl World {
    pub fn send(&mut self, from: NodeId, to: NodeId, lane: Lane, envelope: &Envelope) {
        let bytes = wire::encode(envelope);
        let heard = self.process(from).heard.clone();
        assert!(bytes.len() <= wire::ENVELOPE_BYTES_MAX, "an envelope of {} bytes", bytes.len());
        let sent = self.observer.sent.entry(from).or_default();
        *sent = [sent[0] + 1, sent[1] + bytes.len() as u64];
        let (packet, weather) =
            (Packet { from, to, lane, hails: envelope.hails, bytes, heard }, self.setup.weather);
        let wait = self.pay_for_packet(from, lane, packet.bytes.len());
        let Some(wait) = wait.filter(|_| !self.dice.percent(weather.loss_percent)) else {
            return self.lose(&packet);
        };
        if self.dice.percent(weather.duplicate_percent) {
            self.straggle(packet.clone());
        }
        if self.dice.percent(weather.straggler_percent) {
            return self.straggle(packet);
        }
        let lag = |node| self.network.lags.get(&(node, lane)).map(|lag| lag.at(self.now));
        let lag = lag(from).max(lag(to)).unwrap_or_default();
        let Network { outlets, inlets, .. } = &mut self.network;
        let narrows = outlets.get_mut(&from).into_iter().chain(inlets.get_mut(&to));
        let passed = narrows
            .filter(|_| lane != Lane::Control)
            .fold(self.now + wait, |at, narrows| narrows.pass(packet.bytes.len() as u64, at));
        let passed = self.pass_uplink(&packet, passed) + self.setup.topology.distance(from, to);
        let loss = self.network.loss_between(from, to);
        let repeats = loss.map_or(Duration::ZERO, |loss| loss.delay(&mut self.dice, self.now));
        let arrival = passed + lag + repeats + self.link_delay();
        let last = self.network.last_arrivals.entry((from, to, lane)).or_default();
        *last = arrival.max(*last);
        let arrival = *last;
        self.at(arrival, |world| world.arrive(packet));
    }

    /// When a packet that is sent `at` has left its machine.
    fn pass_uplink(&mut self, packet: &Packet, at: Instant) -> Instant {
        let topology = self.setup.topology;
        let [from, to] = [packet.from, packet.to].map(|node| topology.machine_of(node));
        let Some(rate) = topology.uplink.filter(|_| from != to) else { return at };
        let uplink = self.network.uplinks.entry(from).or_insert_with(|| Narrows::new(rate));
        uplink.pass(packet.bytes.len() as u64, at)
    }

    pub fn link_delay(&mut self) -> Duration {
        let longest = self.setup.weather.delay_max;
        self.dice.between(longest / 8, longest)
    }

    fn straggle(&mut self, packet: Packet) {
        let delay = self.dice.scale(ms(1), secs(4));
        self.after(delay, |world| world.arrive(packet));
    }

    fn arrive(&mut self, packet: Packet) {
        let Packet { from, to, lane, .. } = packet;
        let mut barriers = self.network.barriers.iter_mut();
        match barriers.find(|(_, (barrier, _))| barrier.stops(from, to, lane)) {
            Some((&id, (Barrier { holds: true, .. }, held))) => {
                let is_doubted = packet.hails && self.network.broken_links.contains(&id);
                held.push(packet);
                if is_doubted {
                    self.after(LEASE, move |world| world.end_session(id));
                }
            }
            Some(_) => self.lose(&packet),
            None => match self.pay_for_packet(to, lane, packet.bytes.len()) {
                Some(Duration::ZERO) => self.deliver(packet),
                Some(wait) => self.after(wait, |world| world.deliver(packet)),
                None => self.lose(&packet),
            },
        }
    }

    /// A driver ends a session whose hail gets no answer. From then on it drops each envelope, and reports that.
    fn end_session(&mut self, broken_link: u64) {
        let Some((barrier, held)) = self.network.barriers.get_mut(&broken_link) else { return };
        barrier.holds = false;
        std::mem::take(held).iter().for_each(|packet| self.lose(packet));
    }

    fn deliver(&mut self, packet: Packet) {
        if self.machines[packet.to].process.is_none() || !self.speak_alike(packet.from, packet.to) {
            return self.lose(&packet);
        }
        let Packet { from, to, bytes, heard, .. } = packet;
        let mut envelope = wire::decode(bytes).expect("a node's envelope decodes");
        envelope.messages.retain(|message| !self.network.stops_relayed(message, to));
        self.give(to, Input::Event(Event::Envelope { from, envelope }, Some(heard)));
    }

    fn lose(&mut self, Packet { from, to, lane, .. }: &Packet) {
        trace!(self, "network loses an envelope from n{} to n{} on {lane:?}", from.0, to.0);
        self.break_link(*from, *to);
        self.break_link(*to, *from);
    }

    /// Tells `node`, after a while, that its link to `peer` broke.
    pub fn break_link(&mut self, node: NodeId, peer: NodeId) {
        if self.machines[node].process.is_none() || !self.network.breaking.insert((node, peer)) {
            return;
        }
        let late = !self.setup.faults.is_empty() && self.dice.percent(20);
        let delay = if late { self.dice.scale(ms(50), secs(3)) } else { self.link_delay() };
        self.after(delay, move |world| {
            world.network.breaking.remove(&(node, peer));
            world.tell(node, Event::LinkBroke { peer });
            // A firewall or a proxy can refuse a connection in the name of a peer that lives.
            if late && world.dice.percent(20) {
                world.tell_gone(node, peer);
            }
        });
    }

    /// Tells `node` that `peer` refuses connections, once it could have tried one.
    pub fn tell_gone(&mut self, node: NodeId, peer: NodeId) {
        if self.machines[node].process.is_some() && !self.network.stops(peer, node, Lane::Control) {
            let delay = self.link_delay() * 3;
            self.after_in(node, delay, move |world| world.tell(node, Event::PeerGone { peer }));
        }
    }

    pub fn raise(&mut self, barrier: Barrier, span: Duration) -> u64 {
        let id = self.next_id();
        trace!(self, "network raises barrier {id} for {span:?}: {barrier:?}");
        self.network.barriers.insert(id, (barrier, Vec::new()));
        self.record_cuts();
        self.after(span, move |world| world.lift(id));
        id
    }

    /// Like [`World::raise`], but the nodes can still reach each other through a third.
    pub fn break_links(&mut self, barrier: Barrier, span: Duration) {
        let id = self.raise(barrier, span);
        self.network.broken_links.insert(id);
    }

    pub fn lift_all(&mut self) {
        self.network.losses.clear();
        self.network.lossy_links.clear();
        self.network.lags.clear();
        self.network.inlets.clear();
        self.network.outlets.clear();
        while let Some(&id) = self.network.barriers.keys().next() {
            self.lift(id);
        }
    }

    pub fn lift(&mut self, id: u64) {
        let Some((_, held)) = self.network.barriers.remove(&id) else { return };
        trace!(self, "network lifts barrier {id}");
        self.record_cuts();
        held.into_iter().for_each(|packet| self.arrive(packet));
    }

    pub fn record_cuts(&mut self) {
        for node in self.all_machines() {
            let stopped = |peer| Lane::ALL.iter().all(|lane| self.network.stops(node, peer, *lane));
            let mut peers = self.all_machines().filter(|peer| *peer != node).peekable();
            // The only replica of a shard is its quorum, whoever has joined since.
            let is_quorum = self.map.shards.iter().any(|shard| shard.replicas == [node]);
            let cut = peers.peek().is_some() && peers.all(stopped) && !is_quorum;
            self.record_fault(node, FaultKind::Cut, cut);
        }
    }
}
