//! Whether this node is behind with its packets, which the waits for its cells do not show.
//!
//! In a large cluster no entry has enough results of one holder to judge it. But the holder sees it in all
//! the calls that it forwards itself. So it compares their transit with its peers', and asks to be spared.

use std::time::Duration;

use torpor_model::Instant;

use crate::config::max_elapsed;
use crate::wire::{CallMessage, Envelope, Lane, Load, Message};

/// The transit is the median of the first results of a tick, or of several ticks if they have so few.
const RESULTS: usize = 32;
const RESULTS_WITHIN: Duration = Duration::from_millis(500);
/// A node is behind while its transit is this much longer than twice the usual.
const BEHIND_MS: u16 = 4;
/// So many envelopes move the usual transit by a millisecond towards theirs, which makes it their median.
const ENVELOPES_PER_MS: u16 = 8;
/// The share then rises by this part of what is left. Entries hear of that late, so it sinks slowly.
const RISE_PARTS: u8 = 3;
const SINK_PERCENT_PER_TICK: u8 = 2;

#[derive(Default)]
pub(super) struct Behind {
    results_ms: Vec<u8>,
    gathered_from: Instant,
    transit_ms: Option<u8>,
    /// Of the peers, in parts of a millisecond.
    usual: u16,
    spare_percent: u8,
}

/// The least that the envelope's first call has spent on its way there and back, if that is a small result.
pub(super) fn transit_of(envelope: &Envelope, now: Instant) -> Option<Duration> {
    let Message::Call(CallMessage::Result { sent, held, .. }) = envelope.messages.first()? else {
        return None;
    };
    (envelope.lane == Lane::Calls).then(|| (now - *sent).saturating_sub(max_elapsed(*held)))
}

impl Behind {
    /// This node's own shows a slower network sooner than the median of its peers' does.
    pub fn usual_transit(&self) -> Duration {
        let own_ms = self.transit_ms.map_or(0, u16::from);
        Duration::from_millis(own_ms.max(self.usual / ENVELOPES_PER_MS).into())
    }

    pub fn hear(&mut self, envelope: &Envelope, now: Instant) {
        if let Some(theirs) = envelope.load.transit_ms {
            let theirs = u16::from(theirs) * ENVELOPES_PER_MS;
            self.usual = theirs.clamp(self.usual.saturating_sub(1), self.usual + 1);
        }
        // One for each envelope, so that a holder which was stalled does not fill the sample.
        if let Some(transit) = transit_of(envelope, now)
            && self.results_ms.len() < RESULTS
        {
            self.results_ms.push(transit.as_millis().try_into().unwrap_or(u8::MAX));
        }
    }

    pub fn tick(&mut self, now: Instant) {
        let is_full = self.results_ms.len() == RESULTS;
        if is_full || now - self.gathered_from >= RESULTS_WITHIN {
            self.transit_ms = is_full.then(|| *self.results_ms.select_nth_unstable(RESULTS / 2).1);
            self.results_ms.clear();
            self.gathered_from = now;
        }
        let fine_ms = BEHIND_MS + 2 * self.usual / ENVELOPES_PER_MS;
        self.spare_percent = match self.transit_ms.is_some_and(|it| u16::from(it) > fine_ms) {
            true => self.spare_percent + (100 - self.spare_percent) / RISE_PARTS,
            false => self.spare_percent.saturating_sub(SINK_PERCENT_PER_TICK),
        };
    }

    /// Only peers are told. A call that this node need not forward takes the fewest packets here.
    pub fn add_to(&self, load: Load) -> Load {
        let spare_percent = load.spare_percent.max(self.spare_percent);
        Load { spare_percent, transit_ms: self.transit_ms, ..load }
    }
}
