//! A shard leader's side of channels: which nodes have which topics, and the publishes that wait for them.
//!
//! A publish is sent once a quorum has confirmed the leader since it came. So no later relay had a session before it
//! began, nor a publish that it would overtake. It succeeds once
//! - each session that had one of its topics has confirmed it, or has ended, and
//! - the epoch has risen since the term began, and since any session last ended.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use torpor_fair::Tally;
use torpor_model::{Code, Instant, Name};
use torpor_state::map::{GroupId, NodeId, RecoveryEpoch};
use torpor_state::planted::{Bug, Planted};
use torpor_state::{Incarnation, Token};

use super::publisher::late;
use super::{
    CONFIRM_WITHIN, ChannelMessage, Cursor, DELIVER_WITHIN, FromEntry, FromRelay, Publish,
    RENEW_AFTER, Topic,
};

/// Of open publishes, which is also the most that waits for one link. Beyond a tenant's share: `overloaded`.
const OPEN_BYTES_MAX: usize = 8 << 20;
/// Of all sessions. Further ones are refused, which closes their sockets.
const SUBSCRIPTIONS_MAX: usize = 1 << 21;
const SESSION_LASTS: Duration = RENEW_AFTER.saturating_mul(3);
/// A young term's first publishes wait so long for the last term's entries, whose sockets they would close.
const GATHER_FOR: Duration = Duration::from_millis(200);

pub(crate) struct Relay {
    cursor: Cursor,
    /// As the term began.
    first_epoch: u64,
    began: Instant,
    planted: Planted,
    /// A node without a session may know the present epoch.
    must_raise: bool,
    sessions: BTreeMap<NodeId, Session>,
    subscriptions: BTreeSet<(Topic, NodeId)>,
    /// The last serial for each of 65,536 classes of topics.
    published: BTreeMap<u16, u64>,
    gathering: Gathering,
    /// Those that wait for a quorum, each with its number among all that have.
    unsent: VecDeque<(u64, Unsent)>,
    /// The same for answers to changes, of which a session has one at most. With the topics that were refused.
    unanswered: BTreeMap<NodeId, (u64, Vec<Topic>)>,
    /// By serial.
    open: BTreeMap<u64, Open>,
    /// Of all those, and of the gathered ones: the latest fence that each has come with.
    fences: BTreeMap<Token, Instant>,
    bytes: Tally,
    /// The last such number, and those up to which a quorum was asked to confirm the leader, and has done so.
    queued: u64,
    asked: u64,
    confirmed: u64,
    /// Each `valid_until` is still on this node's clock.
    pub outbox: Vec<(NodeId, ChannelMessage)>,
}

enum Gathering {
    Unbegun,
    Until(Instant, Vec<Unsent>),
    Over,
}

/// With its publisher.
type Unsent = (NodeId, Arc<Publish>);

struct Session {
    incarnation: Incarnation,
    number: u64,
    changes: u64,
    sequence: u64,
    heard_at: Instant,
    topics: BTreeSet<Topic>,
}

struct Open {
    publisher: NodeId,
    publish: Arc<Publish>,
    sent_at: Instant,
    awaited: Vec<NodeId>,
    sockets: u64,
}

impl Topic {
    fn class(self) -> u16 {
        self.0 as u16
    }
}

impl Relay {
    pub fn new(
        (recovery_epoch, group, term): (RecoveryEpoch, GroupId, u64),
        epoch: u64,
        planted: Planted,
        now: Instant,
    ) -> Relay {
        Relay {
            cursor: Cursor { recovery_epoch, group, term, serial: 0, epoch },
            first_epoch: epoch,
            began: now,
            planted,
            must_raise: true,
            sessions: BTreeMap::new(),
            subscriptions: BTreeSet::new(),
            published: BTreeMap::new(),
            gathering: Gathering::Unbegun,
            unsent: VecDeque::new(),
            unanswered: BTreeMap::new(),
            open: BTreeMap::new(),
            fences: BTreeMap::new(),
            bytes: Tally::default(),
            queued: 0,
            asked: 0,
            confirmed: 0,
            outbox: Vec::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.fences.len()
    }

    /// `members` are told of a young term.
    pub fn publish(
        &mut self,
        publisher: NodeId,
        (publish, fence): (Arc<Publish>, Instant),
        members: impl Iterator<Item = NodeId>,
        now: Instant,
    ) {
        let (token, tenant) = (publish.token, &publish.service.tenant);
        if let Some(earlier) = self.fences.get_mut(&token) {
            *earlier = fence.max(*earlier);
            return;
        }
        if !self.bytes.has_room_for(tenant, publish.bytes(), OPEN_BYTES_MAX) {
            let result = Err(Code::Overloaded.because("too many publishes are under way"));
            return self.outbox.push((publisher, ChannelMessage::Published { token, result }));
        }
        self.bytes.hold(tenant, publish.bytes());
        self.fences.insert(token, fence);
        if matches!(self.gathering, Gathering::Unbegun) && now - self.began < RENEW_AFTER * 3 / 2 {
            self.gathering = Gathering::Until(now + GATHER_FOR, Vec::new());
            self.announce(members);
        }
        match &mut self.gathering {
            Gathering::Until(_, gathered) => gathered.push((publisher, publish)),
            _ => self.queue((publisher, publish)),
        }
    }

    fn queue(&mut self, unsent: Unsent) {
        self.queued += 1;
        self.unsent.push_back((self.queued, unsent));
    }

    fn announce(&mut self, members: impl Iterator<Item = NodeId>) {
        let Cursor { group, term, .. } = self.cursor;
        let absent = members.filter(|node| !self.sessions.contains_key(node));
        self.outbox.extend(absent.map(|node| (node, ChannelMessage::Leads { group, term })));
    }

    fn send(&mut self, (publisher, publish): Unsent, now: Instant) {
        if now >= self.fences[&publish.token] {
            self.forget(&publish);
            let (token, result) = (publish.token, Err(late()));
            return self.outbox.push((publisher, ChannelMessage::Published { token, result }));
        }
        self.cursor.serial += 1;
        let mut awaited = Vec::new();
        for topic in publish.topics() {
            self.published.insert(topic.class(), self.cursor.serial);
            let nodes = self.subscriptions.range((topic, NodeId(0))..=(topic, NodeId(u16::MAX)));
            awaited.extend(nodes.map(|(_, node)| *node));
        }
        awaited.sort_unstable();
        awaited.dedup();
        for &node in &awaited {
            let (publish, valid_until) = (publish.clone(), now + DELIVER_WITHIN);
            self.tell(node, FromRelay::Deliver { publish, valid_until });
        }
        let open = Open { publisher, publish, sent_at: now, awaited, sockets: 0 };
        self.open.insert(self.cursor.serial, open);
        self.answer_if_done(self.cursor.serial);
    }

    fn forget(&mut self, publish: &Publish) {
        self.fences.remove(&publish.token);
        self.bytes.release(&publish.service.tenant, publish.bytes());
    }

    fn tell(&mut self, node: NodeId, message: FromRelay) {
        let session = self.sessions.get_mut(&node).expect("only a session is told");
        let (sequence, cursor) = (session.sequence, self.cursor);
        session.sequence += 1;
        let session = session.number;
        self.outbox.push((node, ChannelMessage::FromRelay { session, sequence, cursor, message }));
    }

    fn tell_all(&mut self, message: FromRelay) {
        let nodes = Vec::from_iter(self.sessions.keys().copied());
        nodes.into_iter().for_each(|node| self.tell(node, message.clone()));
    }

    pub fn receive(
        &mut self,
        (node, incarnation): (NodeId, Incarnation),
        number: u64,
        message: FromEntry,
        now: Instant,
    ) {
        let known = self.sessions.get_mut(&node).filter(|it| it.incarnation == incarnation);
        if known.as_ref().is_some_and(|it| it.number > number) {
            return;
        }
        match (known.filter(|it| it.number == number), message) {
            (None, FromEntry::Join { cursor, topics }) => {
                self.end_session(node);
                let session = Session {
                    incarnation,
                    number,
                    changes: 0,
                    sequence: 0,
                    heard_at: now,
                    topics: BTreeSet::new(),
                };
                self.sessions.insert(node, session);
                let missed = topics.iter().copied().filter(|it| self.was_missed(*it, cursor));
                let missed = missed.collect();
                let refused = self.change(node, topics.into_iter().map(|it| (it, true)));
                self.tell(node, FromRelay::Accepted { missed, refused });
            }
            (Some(session), FromEntry::Change { number, topics, needs_quorum })
                if number == session.changes + 1 =>
            {
                (session.changes, session.heard_at) = (number, now);
                let refused = self.change(node, topics.into_iter());
                if needs_quorum && !self.planted.has(Bug::LeaveAtDeposedRelay) {
                    self.queued += 1;
                    self.unanswered.insert(node, (self.queued, refused));
                } else {
                    self.tell(node, FromRelay::Accepted { missed: Vec::new(), refused });
                }
            }
            (_, FromEntry::Change { .. }) => self.drop_session(node, number),
            (Some(_), FromEntry::Confirm { serial, sockets }) => {
                if let Some(open) = self.open.get_mut(&serial) {
                    open.awaited.retain(|it| *it != node);
                    open.sockets += sockets;
                    self.answer_if_done(serial);
                }
            }
            (Some(_), FromEntry::Leave) => {
                let must_raise = self.must_raise;
                self.end_session(node);
                self.must_raise = must_raise;
                self.answer_done();
            }
            (Some(_), FromEntry::Join { .. })
            | (None, FromEntry::Confirm { .. } | FromEntry::Leave) => {}
        }
    }

    fn was_missed(&self, topic: Topic, cursor: Option<Cursor>) -> bool {
        let own = self.cursor;
        // A recovery replaces each shard that may have lost anything.
        let has_same_past =
            |it: &Cursor| it.group == own.group || it.recovery_epoch == own.recovery_epoch;
        let since = match cursor.filter(has_same_past) {
            Some(it) if (it.group, it.term) == (own.group, own.term) => it.serial,
            Some(it) if it.epoch == self.first_epoch || self.planted.has(Bug::TrustOldCursor) => 0,
            _ => return cursor.is_some(),
        };
        let last = self.published.get(&topic.class());
        last.is_some_and(|last| *last > since) && !self.planted.has(Bug::ForgetPublished)
    }

    /// Returns those for which there is no room.
    fn change(&mut self, node: NodeId, topics: impl Iterator<Item = (Topic, bool)>) -> Vec<Topic> {
        let (session, mut refused) = (self.sessions.get_mut(&node).expect("it has one"), vec![]);
        for (topic, is_wanted) in topics {
            if !is_wanted {
                session.topics.remove(&topic);
                self.subscriptions.remove(&(topic, node));
            } else if self.subscriptions.len() < SUBSCRIPTIONS_MAX {
                session.topics.insert(topic);
                self.subscriptions.insert((topic, node));
            } else {
                refused.push(topic);
            }
        }
        refused
    }

    fn drop_session(&mut self, node: NodeId, session: u64) {
        self.end_session(node);
        self.outbox.push((node, ChannelMessage::Unknown { group: self.cursor.group, session }));
    }

    /// Also for a node whose process has ended.
    pub fn end_session(&mut self, node: NodeId) {
        let Some(session) = self.sessions.remove(&node) else { return };
        session.topics.into_iter().for_each(|topic| _ = self.subscriptions.remove(&(topic, node)));
        self.unanswered.remove(&node);
        self.open.values_mut().for_each(|open| open.awaited.retain(|it| *it != node));
        self.must_raise = true;
    }

    pub fn recheck(&mut self, tenant: &Name, service: Option<&Name>) {
        self.tell_all(FromRelay::Recheck { tenant: tenant.clone(), service: service.cloned() });
    }

    pub fn wants_epoch_raised(&self) -> bool {
        self.must_raise && !(self.open.is_empty() && self.unsent.is_empty())
    }

    pub fn epoch_raised(&mut self, epoch: u64) {
        (self.cursor.epoch, self.must_raise) = (epoch, false);
        self.tell_all(FromRelay::Raised);
        self.answer_done();
    }

    /// A recovery has spared its shard. So the successors of a later split can trust its cursors too.
    pub fn outlast(&mut self, recovery_epoch: RecoveryEpoch) {
        if std::mem::replace(&mut self.cursor.recovery_epoch, recovery_epoch) != recovery_epoch {
            self.tell_all(FromRelay::Raised);
        }
    }

    /// A number for [`Relay::confirmed`], if a quorum is to be asked now. Publishes that come meanwhile share the next round.
    pub fn take_unconfirmed(&mut self) -> Option<u64> {
        (self.asked == self.confirmed && self.asked < self.queued).then(|| {
            self.asked = self.queued;
            self.asked
        })
    }

    pub fn confirmed(&mut self, number: u64) {
        self.confirmed = self.confirmed.max(number);
        self.asked = self.asked.max(number);
    }

    pub fn send_confirmed(&mut self, now: Instant) {
        while let Some((_, unsent)) = self.unsent.pop_front_if(|it| it.0 <= self.confirmed) {
            self.send(unsent, now);
        }
        let due = self.unanswered.extract_if(.., |_, (number, _)| *number <= self.confirmed);
        for (node, (_, refused)) in Vec::from_iter(due) {
            self.tell(node, FromRelay::Accepted { missed: Vec::new(), refused });
        }
    }

    fn answer_done(&mut self) {
        let serials = Vec::from_iter(self.open.keys().copied());
        serials.into_iter().for_each(|serial| self.answer_if_done(serial));
    }

    fn answer_if_done(&mut self, serial: u64) {
        if self.open[&serial].awaited.is_empty() && !self.must_raise {
            let Open { publisher, publish, sockets, .. } =
                self.open.remove(&serial).expect("just found");
            self.forget(&publish);
            let (token, result) = (publish.token, Ok(sockets));
            self.outbox.push((publisher, ChannelMessage::Published { token, result }));
        }
    }

    pub fn tick(&mut self, members: impl Iterator<Item = NodeId>, now: Instant) {
        match std::mem::replace(&mut self.gathering, Gathering::Over) {
            Gathering::Until(end, gathered) if now >= end => {
                gathered.into_iter().for_each(|it| self.queue(it))
            }
            // A node that was never met has been hailed by now.
            gathering @ Gathering::Until(..) => {
                self.announce(members);
                self.gathering = gathering;
            }
            other => self.gathering = other,
        }
        // A round can be lost.
        self.asked = self.confirmed;
        let late = self.open.values().take_while(|it| now - it.sent_at >= CONFIRM_WITHIN);
        let mut silent = BTreeSet::from_iter(late.flat_map(|it| &it.awaited).copied());
        let lapsed = self.sessions.iter().filter(|(_, it)| now - it.heard_at >= SESSION_LASTS);
        silent.extend(lapsed.map(|(node, _)| *node));
        for node in silent {
            self.drop_session(node, self.sessions[&node].number);
        }
    }
}
