//! A balancer that passes TLS or HTTP/2 on chooses a node only for a new connection.
//!
//! So while balancers avoid this node, it asks their clients to connect again. No request is lost by that:
//! HTTP/1 says so in an answer, and HTTP/2 finishes its open streams.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use torpor_cell::now;
use torpor_model::Instant;

/// A balancer checks each second.
const CHECK_LASTS: Duration = Duration::from_secs(2);
/// A younger connection may be here because its balancer has no better node.
const MOVED_AFTER: Duration = Duration::from_secs(3);

/// Holds until when this node is avoided.
#[derive(Default)]
pub(crate) struct Avoidance(AtomicU64);

impl Avoidance {
    /// A balancer is being told whether to avoid this node.
    pub fn note_check(&self, is_avoided: bool) {
        self.0.store(if is_avoided { (now() + CHECK_LASTS).0 } else { 0 }, Relaxed);
    }

    /// Whether a connection should end that a balancer has `opened` then.
    pub(super) fn moves(&self, opened: Instant) -> bool {
        let until = Instant(self.0.load(Relaxed));
        until > Instant(0) && (opened + MOVED_AFTER..until).contains(&now())
    }
}
