//! What has come from one incarnation of a peer: when it was heard, a bound on its clock, and its envelopes.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_model::Instant;
use torpor_state::Incarnation;

use super::backlog::Backlog;
use super::clock::Watch;
use super::window::Window;
use crate::config::{DRIFT_PPM_MAX, LEASE, min_elapsed};
use crate::wire::{
    CallMessage, ClockBound, Envelope, Lane, Load, MembershipMessage, Message, PeerStatus, Stamp,
};

/// An envelope that is overtaken by more than this many is taken for a duplicate.
const OVERTAKEN_MAX: u64 = 4096;

/// What holds for one incarnation of a peer. Instants are on our clock, unless named otherwise.
pub(super) struct Session {
    pub incarnation: Incarnation,
    pub adopted_at: Instant,
    pub heard_at: Instant,
    /// The newest of our stamps that the peer is known to have had.
    pub echoed: Instant,
    /// When that last rose.
    pub echoed_at: Instant,
    pub broke_at: Option<Instant>,
    pub departed: bool,
    /// This node has told the others of its present silence.
    pub is_reported: bool,
    /// The peer's clock had reached `their_clock` by `their_clock_at`.
    their_clock: Instant,
    their_clock_at: Instant,
    /// Its first stamp, which came at `adopted_at`.
    first_stamp: Instant,
    pub watch: Watch,
    pub window: Window,
    pub backlog: Backlog,
    /// The newest stamp on the lane for calls, on the peer's clock.
    pub calls_read_until: Instant,
    pub peer_status: PeerStatus,
    pub status_at: Option<Instant>,
    peer_status_sequence: u64,
    /// With its stamp, as lanes overtake each other.
    pub load: (Load, Instant),
    calls: Arrivals,
    bodies: Arrivals,
    log: Arrivals,
}

/// Which envelopes of one lane have come.
#[derive(Default)]
struct Arrivals {
    highest: u64,
    overtaken: BTreeSet<u64>,
}

impl Arrivals {
    fn is_first(&mut self, sequence: u64) -> bool {
        if sequence <= self.highest {
            return self.overtaken.remove(&sequence);
        }
        let oldest = sequence.saturating_sub(OVERTAKEN_MAX);
        self.overtaken.extend(oldest.max(self.highest + 1)..sequence);
        self.overtaken.extract_if(..oldest, |_| true).for_each(drop);
        self.highest = sequence;
        true
    }
}

#[derive(Default)]
pub(crate) struct Received {
    /// A new incarnation was adopted in place of an earlier one.
    pub restarted: bool,
    pub leaders_changed: bool,
    /// This node's clock is checked further than before.
    pub checked: bool,
    pub messages: Vec<Message>,
}

impl Session {
    pub fn new(sent: Stamp, now: Instant) -> Session {
        Session {
            incarnation: sent.incarnation,
            adopted_at: now,
            heard_at: now,
            echoed: Instant(0),
            echoed_at: Instant(0),
            broke_at: None,
            departed: false,
            is_reported: false,
            their_clock: sent.at,
            their_clock_at: now,
            first_stamp: sent.at,
            watch: Watch::new(now),
            window: Window::default(),
            backlog: Backlog::default(),
            calls_read_until: Instant(0),
            peer_status: PeerStatus::default(),
            status_at: None,
            peer_status_sequence: 0,
            load: Default::default(),
            calls: Arrivals::default(),
            bodies: Arrivals::default(),
            log: Arrivals::default(),
        }
    }

    pub fn is_present(&self, now: Instant) -> bool {
        now - self.heard_at < LEASE && now - self.echoed < 2 * LEASE
    }

    pub fn earliest(&self, at: Instant) -> Instant {
        self.bound(at).reached()
    }

    pub fn bound(&self, at: Instant) -> ClockBound {
        ClockBound { stamp: self.their_clock, age: min_elapsed(at - self.their_clock_at) }
    }

    /// By how many millionths its clock has run faster than ours. A slow first envelope makes that seem more.
    pub fn gain_ppm(&self) -> u64 {
        let ours = (self.their_clock_at - self.adopted_at).max(LEASE);
        let gain = (self.their_clock - self.first_stamp).saturating_sub(ours);
        (gain.as_micros() * 1_000_000 / ours.as_micros()).min(2 * u128::from(DRIFT_PPM_MAX)) as u64
    }

    /// Our clock has leapt, which tells nothing of theirs: we may have heard it after our pause.
    pub fn skip(&mut self, leap: Duration) {
        self.their_clock_at = self.their_clock_at + leap;
    }

    pub fn hear(&mut self, sent: Instant, echoed: Option<Instant>, now: Instant) {
        (self.heard_at, self.departed) = (now, false);
        if let Some(echoed) = echoed.filter(|echoed| *echoed > self.echoed) {
            (self.echoed, self.echoed_at, self.is_reported) = (echoed, now, false);
        }
        if sent > self.earliest(now) {
            (self.their_clock, self.their_clock_at) = (sent, now);
        }
    }

    pub fn receive(&mut self, envelope: Envelope, now: Instant, received: &mut Received) {
        let Envelope { sent, lane, sequence, load, messages, .. } = envelope;
        if sent.at >= self.load.1 {
            self.load = (load, sent.at);
        }
        // How much longer it took than the quickest: its time in outboxes, sockets and inboxes.
        let lag = min_elapsed(self.earliest(now) - sent.at);
        // A duplicate would run a call twice, or record a run whose claim was turned away. One that is only
        // late counts, as nobody repeats it.
        let arrivals = match lane {
            Lane::Calls => Some(&mut self.calls),
            Lane::Bodies => Some(&mut self.bodies),
            Lane::Log => Some(&mut self.log),
            _ => None,
        };
        let overtaken = arrivals.as_ref().is_some_and(|lane| sequence < lane.highest);
        if arrivals.is_some_and(|lane| !lane.is_first(sequence)) {
            return;
        }
        if lane == Lane::Calls {
            self.calls_read_until = self.calls_read_until.max(sent.at);
        }
        for message in messages {
            match message {
                Message::Membership(MembershipMessage::PeerStatus(peer_status))
                    if sequence > self.peer_status_sequence =>
                {
                    self.status_at = Some(now);
                    received.leaders_changed |= peer_status.leads != self.peer_status.leads;
                    (self.peer_status, self.peer_status_sequence) = (peer_status, sequence);
                }
                Message::Membership(
                    MembershipMessage::PeerStatus(_) | MembershipMessage::Silent(_),
                ) => {}
                Message::Call(CallMessage::Dispatch { id, call, mut timing }) => {
                    // Word that the call was given up may be what overtook it, so it is only refused.
                    timing.accept_by = if overtaken { Instant(0) } else { timing.accept_by };
                    timing.waited += lag;
                    self.backlog.hear(&timing, now);
                    received.messages.push(Message::Call(CallMessage::Dispatch {
                        id,
                        call,
                        timing,
                    }));
                }
                other => received.messages.push(other),
            }
        }
    }
}
#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overtaken_envelope_counts_once() {
        let mut arrivals = Arrivals::default();
        let firsts = [1, 3, 3, 2, 2, 1].map(|sequence| arrivals.is_first(sequence));
        assert_eq!(firsts, [true, true, false, true, false, false]);
        assert!(arrivals.is_first(u64::MAX));
        assert_eq!(arrivals.overtaken.len() as u64, OVERTAKEN_MAX);
    }
}
