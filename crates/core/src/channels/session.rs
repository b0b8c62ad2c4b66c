//! An entry's session with one shard: where it stands, and when it must join, renew or change.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_model::{Instant, ServiceId};
use torpor_state::map::NodeId;

use super::{Cursor, FromEntry, RENEW_AFTER, SocketId, Topic};

/// After this, the entry joins anew, with whichever node leads by then.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// A leader answers nothing until it is established, so a first join is given less time.
const FIRST_JOIN_WITHIN: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Session {
    /// Those that have sockets here, and their topics.
    pub services: BTreeSet<ServiceId>,
    pub topics: BTreeSet<Topic>,
    /// It outlasts each link.
    pub cursor: Option<Cursor>,
    pub link: Option<Link>,
    /// What the relay has yet to be told.
    changes: BTreeMap<Topic, bool>,
    /// Sockets that give up channels: those that wait for the next change, and those that wait for its answer.
    pub leaving: Vec<SocketId>,
    pub leaving_asked: Vec<SocketId>,
    /// Joins since the last that was answered.
    joins: u32,
    /// Since when it has not been joined.
    adrift_since: Option<Instant>,
}

pub(super) struct Link {
    pub leader: NodeId,
    pub term: u64,
    pub number: u64,
    /// Of the relay's next message.
    pub sequence: u64,
    /// The number of the last change, and when it was sent.
    changes: u64,
    sent_at: Instant,
    /// The relay may have ended it without a word, so the next change is due at once.
    pub is_doubted: bool,
    /// The topics that it adds, until it is answered.
    unanswered: Option<Vec<Topic>>,
}

impl Session {
    pub fn is_joined(&self) -> bool {
        self.link.as_ref().is_some_and(|link| link.sequence > 0)
    }

    pub fn want(&mut self, topic: Topic, is_wanted: bool) {
        match is_wanted {
            true => self.topics.insert(topic),
            false => self.topics.remove(&topic),
        };
        self.changes.insert(topic, is_wanted);
    }

    pub fn join(&mut self, (leader, term): (NodeId, u64), number: u64, now: Instant) -> FromEntry {
        let topics = Vec::from_iter(self.topics.iter().copied());
        let unanswered = Some(topics.clone());
        self.changes.clear();
        self.leaving.append(&mut self.leaving_asked);
        self.joins += 1;
        self.link = Some(Link {
            leader,
            term,
            number,
            sequence: 0,
            changes: 0,
            sent_at: now,
            is_doubted: false,
            unanswered,
        });
        FromEntry::Join { cursor: self.cursor, topics }
    }

    /// One at a time, so that a storm of subscriptions goes in few messages.
    pub fn next_change(&mut self, now: Instant) -> Option<FromEntry> {
        let link = self.link.as_mut().filter(|link| link.unanswered.is_none())?;
        let renews = std::mem::take(&mut link.is_doubted) || now - link.sent_at >= RENEW_AFTER;
        if self.changes.is_empty() && self.leaving.is_empty() && !renews {
            return None;
        }
        self.leaving_asked.append(&mut self.leaving);
        let topics = Vec::from_iter(std::mem::take(&mut self.changes));
        let added = topics.iter().filter(|(_, is_wanted)| *is_wanted).map(|(topic, _)| *topic);
        link.unanswered = Some(added.collect());
        (link.changes, link.sent_at) = (link.changes + 1, now);
        let needs_quorum = !self.leaving_asked.is_empty();
        Some(FromEntry::Change { number: link.changes, topics, needs_quorum })
    }

    /// Returns the topics that the relay has from now on, unless they have been given up since.
    pub fn accepted(&mut self) -> Vec<Topic> {
        let link = self.link.as_mut().expect("it was answered");
        let mut added = link.unanswered.take().unwrap_or_default();
        added.retain(|topic| !self.changes.contains_key(topic));
        self.joins = 0;
        added
    }

    /// Whether its sockets' clients would do better at another node.
    pub fn is_cut_off(&mut self, now: Instant) -> bool {
        self.adrift_since = (!self.is_joined()).then(|| self.adrift_since.unwrap_or(now));
        self.adrift_since.is_some_and(|since| now - since >= RENEW_AFTER)
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        let patience = if self.joins == 1 { FIRST_JOIN_WITHIN } else { ANSWER_WITHIN };
        self.link.as_ref().is_some_and(|it| it.unanswered.is_some() && now - it.sent_at >= patience)
    }
}
