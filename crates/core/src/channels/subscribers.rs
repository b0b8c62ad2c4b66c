//! An entry's sockets, their channels, and what closes them.
//!
//! A socket's service is *checked*, by a read of its route, after the shard's session has joined and whenever the relay
//! hints at it. So no deletion or suspension falls between the two.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use torpor_fair::Tally;
use torpor_model::channel::{Channel, Closure, SUBSCRIPTIONS_MAX};
use torpor_model::tenant::{Ownership, Usage};
use torpor_model::{Code, Generation, Instant, Name, ServiceId};
use torpor_state::map::{ClusterMap, GroupId, Hash, NodeId};
use torpor_state::planted::{Bug, Planted};
use torpor_state::{Incarnation, ShardResponse};

use super::session::Session;
use super::{
    ChannelEffect, ChannelEvent, ChannelMessage, Cursor, DELIVER_WITHIN, Delivery, DeliveryId,
    FromEntry, FromRelay, PUBLISH_WITHIN, Publish, SocketId, Topic,
};
use crate::config::TICK;
use crate::tenancy::meter::Payer;
use crate::timed::Timed;

/// Of all sockets. Beyond its tenant's share, a socket is closed.
const NODE_SUBSCRIPTIONS_MAX: usize = 1 << 18;
/// A delivery is confirmed after this at the latest, so that one tenant's backlog ends no session.
const DRIVER_WAIT: Duration = Duration::from_millis(200);
/// Longer than a publish is sent again, and may then take to arrive.
const REMEMBER_FOR: Duration = PUBLISH_WITHIN.saturating_add(DELIVER_WITHIN.saturating_mul(2));
/// Fewer sockets than this are no storm.
const CLOSES_PER_TICK_MIN: usize = 10;
/// An open socket is billed after this, in a round over all of them that takes so many ticks.
const BILL_AFTER: Duration = Duration::from_secs(9 * 60);
const BILLING_TICKS: usize = 300;

pub(crate) struct Subscribers {
    map: Arc<ClusterMap>,
    now: Instant,
    planted: Planted,
    /// The driver bounds them.
    sockets: BTreeMap<SocketId, Socket>,
    services: BTreeMap<ServiceId, Held>,
    topics: BTreeMap<Topic, Audience>,
    subscriptions: Tally,
    tenants: Tally,
    /// Where the round of billing goes on.
    billed_to: SocketId,
    sessions: BTreeMap<GroupId, Session>,
    /// The sessions that may have something to send.
    touched: BTreeSet<GroupId>,
    unchecked: VecDeque<ServiceId>,
    /// The publishes that were delivered lately, which the cluster's pace bounds, and to how many sockets.
    delivered: Timed<(Incarnation, u64), u64>,
    unconfirmed: Timed<u64, (NodeId, ChannelMessage)>,
    /// Those that a drain has yet to close, and how many in each tick.
    departing: (Vec<SocketId>, usize),
    is_closed: bool,
    numbers: u64,
    pub outbox: Vec<(NodeId, ChannelMessage)>,
    pub effects: Vec<ChannelEffect>,
    /// For the meter. Each socket that ends is among them.
    pub used: Vec<(Payer, Usage)>,
}

struct Socket {
    service: ServiceId,
    generation: Generation,
    opened_at: Instant,
    billed_at: Instant,
    topics: Vec<Topic>,
    /// It keeps these of them until a relay that still leads has answered, since it may have missed a publish to one.
    unwanted: Vec<Topic>,
    /// Its driver waits for `Subscribed`.
    waits: bool,
}

#[derive(Default)]
struct Held {
    sockets: BTreeSet<SocketId>,
    is_unchecked: bool,
    /// As of the last check.
    ownership: Ownership,
}

struct Audience {
    service: ServiceId,
    /// In ascending order. Deliveries share it.
    sockets: Arc<Vec<SocketId>>,
    /// None of them was accepted by an earlier generation.
    oldest: Generation,
    /// The relay has had it since before the session's cursor. Until then, its sockets wait.
    is_live: bool,
}

impl Subscribers {
    pub fn new(map: Arc<ClusterMap>, planted: Planted) -> Subscribers {
        Subscribers {
            map,
            now: Instant(0),
            planted,
            sockets: BTreeMap::new(),
            services: BTreeMap::new(),
            topics: BTreeMap::new(),
            subscriptions: Tally::default(),
            tenants: Tally::default(),
            billed_to: SocketId(0),
            sessions: BTreeMap::new(),
            touched: BTreeSet::new(),
            unchecked: VecDeque::new(),
            delivered: Timed::default(),
            unconfirmed: Timed::default(),
            departing: (Vec::new(), 0),
            is_closed: false,
            numbers: 0,
            outbox: Vec::new(),
            effects: Vec::new(),
            used: Vec::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.sockets.len()
    }

    pub fn subscriptions(&self) -> usize {
        self.subscriptions.total()
    }

    pub fn sockets_of(&self, tenant: &Name) -> u64 {
        self.tenants.held(tenant) as u64
    }

    pub fn has_work(&self) -> bool {
        !(self.touched.is_empty()
            && self.unchecked.is_empty()
            && self.outbox.is_empty()
            && self.used.is_empty()
            && self.effects.is_empty())
    }

    fn shard_of(&self, service: &ServiceId) -> GroupId {
        self.map.shard_of(Hash::of_service(service))
    }

    fn session_of(&mut self, service: &ServiceId) -> &mut Session {
        let group = self.shard_of(service);
        self.touched.insert(group);
        self.sessions.entry(group).or_default()
    }

    /// Each successor of a shard gets its part of the session, with the cursor.
    pub fn follow(&mut self, map: &Arc<ClusterMap>, now: Instant) {
        self.now = now;
        if Arc::ptr_eq(&self.map, map) {
            return;
        }
        self.map = map.clone();
        let gone = self.sessions.extract_if(.., |group, _| map.group(*group).is_none());
        for (_, earlier) in Vec::from_iter(gone) {
            for service in earlier.services {
                let session = self.session_of(&service);
                session.cursor = earlier.cursor;
                session.services.insert(service);
            }
            for id in earlier.leaving.into_iter().chain(earlier.leaving_asked) {
                self.ask_to_leave(id);
            }
            for topic in earlier.topics {
                self.session_of(&self.topics[&topic].service.clone()).want(topic, true);
            }
        }
    }

    pub fn handle(&mut self, event: ChannelEvent) {
        match event {
            ChannelEvent::Opened { socket, service, generation } => {
                if !self.services.contains_key(&service) {
                    self.session_of(&service).services.insert(service.clone());
                }
                self.services.entry(service.clone()).or_default().sockets.insert(socket);
                if self.services[&service].sockets.len() == 1 {
                    self.recheck(&service);
                }
                self.tenants.add(&service.tenant);
                let (topics, unwanted, waits) = Default::default();
                let (opened_at, billed_at) = (self.now, self.now);
                let new =
                    Socket { service, generation, opened_at, billed_at, topics, unwanted, waits };
                self.sockets.insert(socket, new);
                if self.is_closed {
                    self.close(socket, Closure::DRAINING);
                }
            }
            ChannelEvent::Subscribe { socket, changes } => self.subscribe(socket, changes),
            ChannelEvent::Closed(socket) => _ = self.remove(socket),
            ChannelEvent::Delivered(id) => self.outbox.extend(self.unconfirmed.remove(id.0)),
            ChannelEvent::Drain { within } => {
                self.is_closed = true;
                self.drain(within);
            }
        }
    }

    /// Closes the present sockets over this time.
    pub fn drain(&mut self, within: Duration) {
        let ticks = (within.as_millis() / TICK.as_millis()).max(1) as usize;
        let pace = self.sockets.len().div_ceil(ticks).max(CLOSES_PER_TICK_MIN);
        self.departing = (self.sockets.keys().copied().collect(), pace);
    }

    fn subscribe(&mut self, id: SocketId, changes: Vec<(Channel, bool)>) {
        for (channel, is_wanted) in changes {
            let Some(socket) = self.sockets.get_mut(&id) else { return };
            let (service, generation) = (socket.service.clone(), socket.generation);
            let topic = Topic::of(&service, &channel);
            socket.unwanted.retain(|it| *it != topic);
            let (has_it, wanted) =
                (socket.topics.contains(&topic), socket.topics.len() - socket.unwanted.len());
            match has_it {
                true if !is_wanted => socket.unwanted.push(topic),
                _ if is_wanted && wanted + usize::from(!has_it) > SUBSCRIPTIONS_MAX => {
                    self.close(id, Closure::OVERSUBSCRIBED)
                }
                false if is_wanted => {
                    let is_another =
                        self.topics.get(&topic).is_some_and(|it| it.service != service);
                    let tenant = &service.tenant;
                    if is_another || !self.subscriptions.has_room(tenant, NODE_SUBSCRIPTIONS_MAX) {
                        return self.close(id, Closure::OVERLOADED);
                    }
                    socket.topics.push(topic);
                    self.enter(id, topic, service, generation);
                }
                _ => {}
            }
        }
        if let Some(socket) = self.sockets.get_mut(&id) {
            socket.waits = true;
            self.ask_to_leave(id);
            self.tell_if_subscribed(id);
        }
    }

    fn ask_to_leave(&mut self, id: SocketId) {
        if let Some(socket) = self.sockets.get(&id).filter(|it| !it.unwanted.is_empty()) {
            self.session_of(&socket.service.clone()).leaving.push(id);
        }
    }

    fn leave_unwanted(&mut self, id: SocketId) {
        let Some(socket) = self.sockets.get_mut(&id) else { return };
        let unwanted = std::mem::take(&mut socket.unwanted);
        socket.topics.retain(|it| !unwanted.contains(it));
        unwanted.into_iter().for_each(|topic| self.leave(id, topic));
        self.tell_if_subscribed(id);
    }

    fn enter(&mut self, id: SocketId, topic: Topic, service: ServiceId, oldest: Generation) {
        self.subscriptions.add(&service.tenant);
        if !self.topics.contains_key(&topic) {
            self.session_of(&service).want(topic, true);
        }
        let is_live = self.planted.has(Bug::SubscribeAtOnce);
        let first = Audience { service, sockets: Arc::default(), oldest, is_live };
        let audience = self.topics.entry(topic).or_insert(first);
        audience.oldest = audience.oldest.min(oldest);
        let sockets = Arc::make_mut(&mut audience.sockets);
        sockets.insert(sockets.partition_point(|it| *it < id), id);
    }

    fn leave(&mut self, id: SocketId, topic: Topic) {
        let audience = self.topics.get_mut(&topic).expect("it has a socket");
        let sockets = Arc::make_mut(&mut audience.sockets);
        sockets.remove(sockets.binary_search(&id).expect("it has this one"));
        self.subscriptions.remove(&audience.service.tenant);
        if audience.sockets.is_empty() {
            let service = self.topics.remove(&topic).expect("just found").service;
            self.session_of(&service).want(topic, false);
        }
    }

    fn tell_if_subscribed(&mut self, id: SocketId) {
        let socket = self.sockets.get_mut(&id).expect("it is open");
        if socket.waits
            && socket.unwanted.is_empty()
            && socket.topics.iter().all(|topic| self.topics[topic].is_live)
        {
            socket.waits = false;
            self.effects.push(ChannelEffect::Subscribed(id));
        }
    }

    /// Returns whether it was open.
    fn remove(&mut self, id: SocketId) -> bool {
        self.bill(id);
        let Some(Socket { service, topics, .. }) = self.sockets.remove(&id) else { return false };
        self.tenants.remove(&service.tenant);
        topics.into_iter().for_each(|topic| self.leave(id, topic));
        let held = self.services.get_mut(&service).expect("it has a socket");
        held.sockets.remove(&id);
        if held.sockets.is_empty() {
            self.services.remove(&service);
            self.session_of(&service).services.remove(&service);
        }
        true
    }

    fn bill(&mut self, id: SocketId) {
        let Some(Socket { service, generation, billed_at, .. }) = self.sockets.get_mut(&id) else {
            return;
        };
        let connection_ms = (self.now - std::mem::replace(billed_at, self.now)).as_millis() as u64;
        let payer = (service.clone(), *generation, self.services[service].ownership);
        self.used.push((payer, Usage { connection_ms, ..Usage::default() }));
    }

    fn bill_some(&mut self) {
        let round = self.sockets.range(self.billed_to..).chain(&self.sockets);
        let mut due = Vec::new();
        for (id, socket) in round.take(self.sockets.len().div_ceil(BILLING_TICKS)) {
            self.billed_to = SocketId(id.0 + 1);
            due.extend((self.now - socket.billed_at >= BILL_AFTER).then_some(*id));
        }
        due.into_iter().for_each(|id| self.bill(id));
    }

    /// Closes all but so many of the tenant's sockets, from the newest.
    pub fn close_beyond(&mut self, tenant: &Name, most: u64) {
        let own = self.sockets.iter().filter(|(_, it)| it.service.tenant == *tenant);
        let mut own = Vec::from_iter(own.map(|(id, it)| (it.opened_at, *id)));
        own.sort_unstable();
        own.iter().skip(most as usize).rev().for_each(|it| self.close(it.1, Closure::OVER_QUOTA));
    }

    pub fn close(&mut self, id: SocketId, closure: Closure) {
        if self.remove(id) {
            self.effects.push(ChannelEffect::Close(id, closure));
        }
    }

    fn close_topic(&mut self, topic: Topic, closure: &Closure) {
        // From the last, so that no other has to move.
        while let Some(&last) = self.topics.get(&topic).and_then(|it| it.sockets.last()) {
            self.close(last, closure.clone());
        }
    }

    /// Closes the service's sockets that these generations have accepted.
    fn close_service(&mut self, id: &ServiceId, up_to: Generation, closure: &Closure) {
        let sockets = self.services.get(id).into_iter().flat_map(|held| held.sockets.iter().rev());
        let ended = sockets.copied().filter(|it| self.sockets[it].generation <= up_to);
        Vec::from_iter(ended).into_iter().for_each(|it| self.close(it, closure.clone()));
    }

    /// A message out of sequence ends the session's link.
    pub fn receive(
        &mut self,
        (number, sequence, cursor): (u64, u64, Cursor),
        message: FromRelay,
        now: Instant,
    ) {
        let group = cursor.group;
        let Some(session) = self.sessions.get_mut(&group) else { return };
        let Some(link) = session.link.as_mut().filter(|link| link.number == number) else { return };
        if sequence != link.sequence && !(self.planted.has(Bug::IgnoreGap) && link.sequence > 0) {
            return self.unlink(group, number);
        }
        (link.sequence, link.term, session.cursor) = (sequence + 1, cursor.term, Some(cursor));
        let leader = link.leader;
        match message {
            FromRelay::Accepted { missed, refused } => {
                let (added, leaving) =
                    (session.accepted(), std::mem::take(&mut session.leaving_asked));
                let joined = session.services.iter().filter(|_| sequence == 0).cloned();
                Vec::from_iter(joined).iter().for_each(|service| self.recheck(service));
                self.touched.insert(group);
                self.accepted(added, missed, refused);
                leaving.into_iter().for_each(|id| self.leave_unwanted(id));
            }
            FromRelay::Deliver { publish, valid_until } => {
                let (id, sockets) = self.deliver(publish, now >= valid_until, now);
                let message = FromEntry::Confirm { serial: cursor.serial, sockets };
                let message = ChannelMessage::FromEntry { group, session: number, message };
                match id {
                    Some(id) => self.unconfirmed.insert(id.0, now + DRIVER_WAIT, (leader, message)),
                    None => self.outbox.push((leader, message)),
                }
            }
            FromRelay::Recheck { tenant, service } => {
                let is_meant = |it: &&ServiceId| is_meant(it, &tenant, service.as_ref());
                let meant = Vec::from_iter(session.services.iter().filter(is_meant).cloned());
                meant.iter().for_each(|service| self.recheck(service));
            }
            FromRelay::Raised => {}
        }
    }

    fn accepted(&mut self, added: Vec<Topic>, missed: Vec<Topic>, refused: Vec<Topic>) {
        for topic in missed {
            if self.topics.get(&topic).is_some_and(|it| it.is_live) {
                self.close_topic(topic, &Closure::MISSED);
            }
        }
        refused.into_iter().for_each(|topic| self.close_topic(topic, &Closure::OVERLOADED));
        // Each socket is looked at once, however many of its topics these are.
        let mut waiting = BTreeSet::new();
        for topic in added {
            let Some(audience) = self.topics.get_mut(&topic).filter(|it| !it.is_live) else {
                continue;
            };
            audience.is_live = true;
            waiting.extend(audience.sockets.iter().copied());
        }
        waiting.into_iter().for_each(|id| self.tell_if_subscribed(id));
    }

    /// Returns the delivery, if there is one, and how many sockets it has.
    fn deliver(
        &mut self,
        publish: Arc<Publish>,
        is_late: bool,
        now: Instant,
    ) -> (Option<DeliveryId>, u64) {
        let token = (publish.token.incarnation, publish.token.number);
        if let Some(&count) = self.delivered.get(token) {
            return (None, count);
        }
        let (mut items, mut count, mut bytes) = (Vec::new(), 0, 0);
        for (item, topic) in publish.items.iter().zip(publish.topics()) {
            let is_meant = |it: &&mut Audience| it.is_live && it.service == publish.service;
            let Some(audience) = self.topics.get_mut(&topic).filter(is_meant) else { continue };
            if audience.oldest <= publish.floor {
                audience.oldest = publish.floor.next();
                self.close_service(&publish.service, publish.floor, &Closure::DELETED);
            }
            if is_late {
                self.close_topic(topic, &Closure::MISSED);
            }
            let Some(Audience { sockets, .. }) = self.topics.get(&topic) else { continue };
            let [websocket, stream] = item.bytes();
            count += sockets.len() as u64;
            bytes += (sockets.len() * if websocket > 0 { websocket } else { stream }) as u64;
            items.push((item.clone(), sockets.clone()));
        }
        if !self.planted.has(Bug::DeliverRepeats) {
            self.delivered.insert(token, now + REMEMBER_FOR, count);
        }
        if items.is_empty() {
            return (None, 0);
        }
        self.numbers += 1;
        let (id, tenant) = (DeliveryId(self.numbers), publish.service.tenant.clone());
        self.effects.push(ChannelEffect::Deliver(Delivery { id, tenant, items }));
        let payer = (publish.service.clone(), publish.generation, publish.ownership);
        self.used
            .push((payer, Usage { response_bytes: bytes, deliveries: count, ..<_>::default() }));
        (Some(id), count)
    }

    /// The session joins anew, if it still has this number.
    pub fn unlink(&mut self, group: GroupId, number: u64) {
        if let Some(session) = self.sessions.get_mut(&group) {
            session.link.take_if(|link| link.number == number);
            self.touched.insert(group);
        }
    }

    /// Joins that leader, unless the session has one of its term or a later one.
    pub fn follow_leader(&mut self, group: GroupId, leader: (NodeId, u64), now: Instant) {
        let Some(session) = self.sessions.get_mut(&group) else { return };
        if session.link.as_ref().is_none_or(|link| link.term < leader.1) {
            self.numbers += 1;
            let (message, session) = (session.join(leader, self.numbers, now), self.numbers);
            self.outbox.push((leader.0, ChannelMessage::FromEntry { group, session, message }));
        }
    }

    /// What was on its way to or from that node may be lost.
    pub fn link_broke(&mut self, peer: NodeId) {
        for session in self.sessions.values_mut() {
            session.link.take_if(|link| link.leader == peer);
        }
    }

    /// A peer that a firewall has refused in this node's name takes this node for dead, and ends its sessions.
    pub fn renew_with(&mut self, peer: NodeId) {
        let links = self.sessions.values_mut().filter_map(|session| session.link.as_mut());
        links.filter(|link| link.leader == peer).for_each(|link| link.is_doubted = true);
    }

    /// Sends what the sessions have gathered. Returns the shards whose leaders are needed.
    pub fn poll(&mut self, now: Instant) -> Vec<GroupId> {
        let mut leaderless = Vec::new();
        for group in std::mem::take(&mut self.touched) {
            let Some(session) = self.sessions.get_mut(&group) else { continue };
            let link = session.link.as_ref().map(|link| (link.leader, link.number));
            let message = match session.services.is_empty() {
                true => self.sessions.remove(&group).map(|_| FromEntry::Leave),
                false if link.is_none() => {
                    leaderless.push(group);
                    None
                }
                false => session.next_change(now),
            };
            if let Some(((leader, session), message)) = link.zip(message) {
                self.outbox.push((leader, ChannelMessage::FromEntry { group, session, message }));
            }
        }
        leaderless
    }

    /// `leader_of` is what the node knows without asking.
    pub fn tick(&mut self, leader_of: impl Fn(GroupId) -> Option<(NodeId, u64)>, now: Instant) {
        while self.delivered.pop_due(now).is_some() {}
        while let Some((_, confirmation)) = self.unconfirmed.pop_due(now) {
            self.outbox.push(confirmation);
        }
        let mut lost = Vec::new();
        for (group, session) in &mut self.sessions {
            if session.is_cut_off(now) {
                lost.extend(&session.topics);
            }
            let (is_overdue, term) = (session.is_overdue(now), leader_of(*group).map(|it| it.1));
            session.link.take_if(|link| is_overdue || term > Some(link.term));
            self.touched.insert(*group);
        }
        lost.into_iter().for_each(|topic| self.close_topic(topic, &Closure::MISSED));
        self.bill_some();
        let (departing, pace) = &mut self.departing;
        let now_due = departing.split_off(departing.len().saturating_sub(*pace));
        now_due.into_iter().for_each(|id| self.close(id, Closure::DRAINING));
    }

    pub fn recheck(&mut self, service: &ServiceId) {
        if let Some(held) = self.services.get_mut(service)
            && !std::mem::replace(&mut held.is_unchecked, true)
        {
            self.unchecked.push_back(service.clone());
        }
    }

    /// The next service whose route is to be read. One whose session has yet to join comes again when it has.
    pub fn take_unchecked(&mut self) -> Option<ServiceId> {
        loop {
            let service = self.unchecked.pop_front()?;
            let Some(held) = self.services.get_mut(&service) else { continue };
            if std::mem::take(&mut held.is_unchecked)
                && self.sessions[&self.shard_of(&service)].is_joined()
            {
                return Some(service);
            }
        }
    }

    /// Returns whether that has settled the matter.
    pub fn checked(&mut self, service: &ServiceId, found: &ShardResponse) -> bool {
        const ALL: Generation = Generation(u64::MAX);
        let (up_to, closure) = match found {
            _ if self.planted.has(Bug::SocketOutlivesService) => return true,
            ShardResponse::Route(Some(it)) if it.life.is_held && it.life.exists() => {
                (ALL, Closure::SUSPENDED)
            }
            ShardResponse::Route(Some(it)) => {
                self.services
                    .entry(service.clone())
                    .and_modify(|held| held.ownership = it.ownership);
                (it.floor(), Closure::DELETED)
            }
            ShardResponse::Route(None) => (ALL, Closure::DELETED),
            ShardResponse::Rejected(it) if it.code == Code::TenantSuspended => {
                (ALL, Closure::SUSPENDED)
            }
            _ => return false,
        };
        self.close_service(service, up_to, &closure);
        true
    }
}

fn is_meant(id: &ServiceId, tenant: &Name, service: Option<&Name>) -> bool {
    id.tenant == *tenant && service.is_none_or(|it| id.service == *it)
}
