//! How long a dialer waits before it tries a peer again.

use std::time::Duration;

const PAUSE_MIN: Duration = Duration::from_millis(40);
/// A peer that stays away is dialled less often, down to about so many dials a second if all are.
const DIALS_PER_S: u32 = 500;
/// A peer that refuses this node, as all do once it is removed, pays for a handshake each time.
const REFUSED_PAUSE_MAX: Duration = Duration::from_secs(10);

/// Starts afresh with each session.
#[derive(Default)]
pub(super) struct Redial {
    waited: Duration,
    /// Zero unless the last attempt was refused.
    refused_pause: Duration,
}

impl Redial {
    pub fn pause(&mut self, refused: bool, members: usize) -> Duration {
        self.refused_pause = match refused {
            true => (self.refused_pause * 4).clamp(PAUSE_MIN, REFUSED_PAUSE_MAX),
            false => Duration::ZERO,
        };
        let absent_pause = (self.waited / 4).min(Duration::from_secs(members as u64) / DIALS_PER_S);
        let pause = absent_pause.max(self.refused_pause).max(PAUSE_MIN);
        self.waited += pause;
        pause
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_refusals_in_a_row_or_a_large_cluster_slow_the_dials() {
        let mut redial = Redial::default();
        let mut pauses = |count, refused, members| {
            (0..count).map(|_| redial.pause(refused, members).as_millis()).collect::<Vec<_>>()
        };
        assert_eq!(pauses(1000, false, 5), [40; 1000]);
        assert_eq!(pauses(6, true, 5), [40, 160, 640, 2560, 10_000, 10_000]);
        assert_eq!((pauses(1, false, 5), pauses(1, false, 400)), (vec![40], vec![800]));
    }
}
