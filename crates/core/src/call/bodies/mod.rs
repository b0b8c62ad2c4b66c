//! Large bodies between a call's entry and its holder.
//!
//! A whole body goes ahead of its message in pieces, on the same credit as the frames of streams (`link.rs`).
//! Its message is made only once the receiver has all of it, and is then as small as any other. So no fence
//! has to outlast a body, however slow the link is, and the messages of a call cannot overtake each other.

mod link;
mod message;

use std::collections::BTreeMap;

use bytes::Bytes;
use torpor_fair::{Budget, Permit, Ticket, may_take};
use torpor_model::call::Call;
use torpor_model::stream::{FREE_BYTES, Frame, PIECE_BYTES_MAX, tie};
use torpor_model::{Instant, Name};
use torpor_state::map::{Hash, NodeId};

use self::link::Link;
pub use self::message::{BodyId, BodyMessage, Piece};
use super::CallId;
use super::results::LastWord;
use super::stream::Sequence;
use crate::event::RequestId;
use crate::membership::peers::Peers;
use crate::timed::Timed;
use crate::wire::CallMessage;

/// With the peer at its other end.
type Key = (NodeId, BodyId);

pub(crate) struct Bodies {
    links: BTreeMap<NodeId, Link>,
    /// Each of these belongs to a call that is open at its entry.
    outgoing: Timed<Key, Box<Outgoing>>,
    incoming: Timed<Key, Incoming>,
    unsent_bytes_max: usize,
    /// For peers' requests. It is as large, unless the driver gives its own.
    pub budget: Budget,
}

/// What follows a body.
pub(crate) enum Sequel {
    Dispatch(RequestId, Call),
    Return(CallId, Call),
    Result(LastWord),
}

/// A body and its terms.
pub(super) struct Parcel {
    pub sequel: Sequel,
    pub body: Bytes,
    /// It is given up unless its first piece has left by then.
    pub start_by: Instant,
    pub expires: Instant,
}

struct Outgoing {
    sequel: Sequel,
    tenant: Hash,
    /// Of its pieces.
    tickets: Vec<Ticket>,
    bytes: usize,
    since: Instant,
    expires: Instant,
}

struct Incoming {
    sequence: Sequence,
    body: Vec<u8>,
    missing_bytes: usize,
    permit: Option<Permit>,
}

impl Bodies {
    pub fn new(unsent_bytes_max: usize) -> Bodies {
        let (links, outgoing, incoming) = Default::default();
        Bodies {
            links,
            outgoing,
            incoming,
            unsent_bytes_max,
            budget: Budget::new(unsent_bytes_max),
        }
    }

    /// Those that this node sends.
    pub fn len(&self) -> usize {
        self.outgoing.len()
    }

    pub fn next_due(&self) -> Instant {
        self.outgoing.next_due()
    }

    pub(super) fn send_ahead(
        &mut self,
        to: NodeId,
        parcel: Parcel,
        peers: &mut Peers,
        now: Instant,
    ) {
        let Parcel { sequel, body, start_by, expires } = parcel;
        let tenant_of = |call: &Call| Hash::of_tenant(&call.service.tenant);
        let (id, tenant, payer) = match &sequel {
            Sequel::Dispatch(id, call) => {
                (BodyId::Request(*id), tenant_of(call), Some(&call.service.tenant))
            }
            Sequel::Return(id, call) => (BodyId::Returned(id.request), tenant_of(call), None),
            Sequel::Result(it) => (BodyId::Response(it.id.request), it.arrival.tenant, None),
        };
        let (waiting, body_bytes) = (&mut self.links.entry(to).or_default().waiting, body.len());
        let queue = |(number, chunk): (u64, &[u8])| {
            let (bytes, keep_for) = (body.slice_ref(chunk), expires - now);
            let piece =
                Piece { body: id, body_bytes, tenant: payer.cloned(), keep_for, number, bytes };
            waiting.push(&tenant.0, CallMessage::Body(BodyMessage::Piece(piece)), chunk.len(), now)
        };
        let tickets = (1..).zip(body.chunks(PIECE_BYTES_MAX)).map(queue).collect();
        let outgoing = Outgoing { sequel, tenant, tickets, bytes: body_bytes, since: now, expires };
        self.outgoing.insert((to, id), start_by.min(expires), outgoing.into());
        self.transmit(to, peers, now);
    }

    /// For a stream's frame with so many bytes.
    pub(super) fn send_in_turn(
        &mut self,
        to: NodeId,
        (tenant, message, bytes): (Hash, CallMessage, usize),
        peers: &mut Peers,
        now: Instant,
    ) {
        self.links.entry(to).or_default().waiting.push(&tenant.0, message, bytes, now);
        self.transmit(to, peers, now);
    }

    /// Whether a response may stay in its result, which saves a round trip. If so, it has taken its credit.
    pub(super) fn may_ride(
        &mut self,
        to: NodeId,
        bytes: usize,
        peers: &mut Peers,
        now: Instant,
    ) -> bool {
        self.transmit(to, peers, now);
        self.links.get_mut(&to).is_some_and(|link| link.take_quick_credit(bytes, now))
    }

    fn transmit(&mut self, to: NodeId, peers: &mut Peers, now: Instant) {
        while let Some(message) = self.links.get_mut(&to).and_then(Link::transmit) {
            peers.send_work(to, message.into(), now);
        }
    }

    /// Returns the sequel of a body that has arrived, or as an error that of one that never will.
    pub fn receive(
        &mut self,
        from: NodeId,
        message: BodyMessage,
        peers: &mut Peers,
        now: Instant,
    ) -> Option<Result<Sequel, Sequel>> {
        let mut answer = |message| peers.send_work(from, CallMessage::Body(message).into(), now);
        match message {
            BodyMessage::Piece(piece) => self.add(from, piece, now).into_iter().for_each(answer),
            BodyMessage::Dropped(id) => _ = self.incoming.remove((from, id)),
            BodyMessage::Mark(mark) => answer(BodyMessage::Passed(mark)),
            BodyMessage::Passed(mark) => {
                self.links.get_mut(&from)?.note_passed(mark);
                self.transmit(from, peers, now);
            }
            BodyMessage::Refused(id) => return self.cancel((from, id), peers, now).map(Err),
            BodyMessage::Arrived(id) => {
                let Outgoing { sequel, bytes, since, .. } = *self.outgoing.remove((from, id))?;
                self.links.entry(from).or_default().note_arrived(bytes, now - since, now);
                return Some(Ok(sequel));
            }
        }
        None
    }

    /// Room for a whole body is taken at once, or bodies that are half sent could hold it all.
    fn add(&mut self, from: NodeId, piece: Piece, now: Instant) -> Option<BodyMessage> {
        let Piece { body: id, body_bytes, tenant, keep_for, number, bytes } = piece;
        if self.incoming.get((from, id)).is_none() {
            let permit = match tenant.map(|it| self.budget.try_acquire(Some(it), body_bytes)) {
                Some(None) => return Some(BodyMessage::Refused(id)),
                permit => permit.flatten(),
            };
            let (sequence, body) = (Sequence::default(), Vec::with_capacity(body_bytes));
            let incoming = Incoming { sequence, body, missing_bytes: body_bytes, permit };
            self.incoming.insert((from, id), now + keep_for, incoming);
        }
        let incoming = self.incoming.get_mut((from, id))?;
        for mut frame in incoming.sequence.order(number, Frame::Data(bytes)) {
            let bytes = frame.data_mut()?;
            incoming.missing_bytes -= bytes.len();
            incoming.body.extend_from_slice(bytes);
        }
        (incoming.missing_bytes == 0).then_some(BodyMessage::Arrived(id))
    }

    /// None if the body was forgotten after it had arrived, as when a link breaks.
    pub fn take(&mut self, from: NodeId, id: BodyId) -> Option<Bytes> {
        let whole = self.incoming.remove((from, id)).filter(|it| it.missing_bytes == 0)?;
        Some(tie(whole.body, whole.permit))
    }

    /// Finds room for the body of a peer's call that came with it.
    pub fn count(&self, tenant: &Name, body: Bytes) -> Option<Bytes> {
        if body.len() <= FREE_BYTES {
            return Some(body);
        }
        self.budget.try_acquire(Some(tenant.clone()), body.len()).map(|permit| tie(body, permit))
    }

    /// Whether so much of a tenant's waits for `peer` and others that it should not cause more responses.
    pub fn piles_up(&self, peer: NodeId, tenant: &Name) -> bool {
        self.links.get(&peer).filter(|link| !link.waiting.is_empty()).is_some_and(|link| {
            let (tenant, links) = (Hash::of_tenant(tenant), self.links.values());
            let own = links.clone().map(|it| it.waiting.cost_of(&tenant.0)).sum();
            let free =
                self.unsent_bytes_max.saturating_sub(links.map(|it| it.waiting.cost()).sum());
            link.waiting.len_of(&tenant.0) > 0 && !may_take(own, free)
        })
    }

    pub fn cancel(&mut self, key: Key, peers: &mut Peers, now: Instant) -> Option<Sequel> {
        let outgoing = self.outgoing.remove(key)?;
        Some(self.withdraw(key, *outgoing, peers, now))
    }

    fn withdraw(&mut self, (to, id): Key, it: Outgoing, peers: &mut Peers, now: Instant) -> Sequel {
        let waiting = &mut self.links.entry(to).or_default().waiting;
        let unsent = it.tickets.iter().filter_map(|ticket| waiting.remove(&it.tenant.0, *ticket));
        if unsent.count() < it.tickets.len() {
            peers.send_work(to, CallMessage::Body(BodyMessage::Dropped(id)).into(), now);
        }
        it.sequel
    }

    /// The sequel of a body that has not started in time, or has not arrived.
    pub fn pop_overdue(&mut self, peers: &mut Peers, now: Instant) -> Option<Sequel> {
        while let Some((key, it)) = self.outgoing.pop_due(now) {
            let waiting = &mut self.links.entry(key.0).or_default().waiting;
            if now >= it.expires || waiting.get_mut(&it.tenant.0, it.tickets[0]).is_some() {
                return Some(self.withdraw(key, *it, peers, now));
            }
            self.outgoing.insert(key, it.expires, it);
        }
        None
    }

    /// A mark can be ignored without a broken link, as by a peer that has not heard of a recovery.
    pub fn tick(&mut self, peers: &mut Peers, now: Instant) {
        while self.incoming.pop_due(now).is_some() {}
        for (peer, link) in self.links.iter_mut().filter(|(_, link)| !link.has_credit()) {
            peers.send_work(*peer, link.mark().into(), now);
        }
    }

    /// Forgets all bodies between this node and `peer`, and returns the sequels of its own.
    pub fn part_with(&mut self, peer: NodeId, peers: &mut Peers, now: Instant) -> Vec<Sequel> {
        for key in self.incoming.keys_where(|key, _| key.0 == peer) {
            self.incoming.remove(key);
            peers.send_work(peer, CallMessage::Body(BodyMessage::Refused(key.1)).into(), now);
        }
        self.links.get_mut(&peer).into_iter().for_each(Link::reset);
        let keys = self.outgoing.keys_where(|key, _| key.0 == peer);
        keys.into_iter().filter_map(|key| self.cancel(key, peers, now)).collect()
    }
}
