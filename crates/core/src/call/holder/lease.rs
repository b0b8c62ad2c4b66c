//! What an activation may act under, and until when.
//!
//! An *effect* is a key-value write, an outbound request or a call to a service. It carries a *fence*:
//! the first end of the activation's route lease, its deadline and its call's lease. Whoever applies
//! the effect checks that fence, and nobody reports a failure of the call before it has passed.
//!
//! Without a key, that is the *call lease*, which its entry grants. The dispatch brings a short one. The holder
//! renews it only when an effect needs it, so a guest that merely answers costs no message.

use std::time::Duration;

use torpor_model::Instant;
use torpor_state::planted::Bug;

use crate::call::PinnedCall;
use crate::config::{LEASE, TICK};
use crate::io::Io;
use crate::shard::lease::{Claim, RouteLeases};
use crate::wire::CallMessage;

/// The call lease that comes with a dispatch. The entry does not know the service's `timeout` yet, which
/// may be overrun by only 50 ms.
pub(in crate::call) const FIRST_CALL_LEASE: Duration = Duration::from_millis(40);

#[derive(Clone, Copy)]
pub(in crate::call) enum EffectLease {
    CallLease(CallLease),
    /// `until` is the entry's deadline.
    Claim {
        claim: Claim,
        until: Instant,
        /// Until it is, the run is tentative.
        is_durable: bool,
    },
    /// The call has succeeded, and the guest goes on for itself until then.
    Succeeded {
        until: Instant,
    },
}

#[derive(Clone, Copy)]
pub(in crate::call) struct CallLease {
    until: Instant,
    is_renewed: bool,
    /// When the entry may be asked again.
    ask_at: Instant,
}

/// What an effect may do just now.
pub(in crate::call) enum Fence {
    Until(Instant),
    /// Nothing, until a lease is renewed or the activation ends.
    Closed,
    /// Nothing, ever again.
    Lost,
}

impl EffectLease {
    pub fn first(until: Instant) -> EffectLease {
        EffectLease::CallLease(CallLease { until, is_renewed: false, ask_at: Instant(0) })
    }

    pub fn renew_call_lease(&mut self, until: Instant) {
        if let EffectLease::CallLease(call_lease) = self {
            (call_lease.until, call_lease.is_renewed) = (until.max(call_lease.until), true);
        }
    }
}

impl PinnedCall {
    /// Asks the entry to renew the call lease if that runs short. An effect that has had a fence before is
    /// `lasting`, and has no use for what is left of the first lease.
    pub(in crate::call) fn fence(
        &mut self,
        lasting: bool,
        leases: &RouteLeases,
        io: &mut Io,
    ) -> Fence {
        let unchecked = io.planted(Bug::HostCallWithoutLease).then_some(Instant::NEVER);
        let Some(route_ends) = leases.ends(self.lease, io.now).or(unchecked) else {
            return Fence::Lost;
        };
        let (id, deadline) = (self.accepted.id, self.accepted.deadline);
        let call_ends = match &mut self.accepted.lease {
            EffectLease::Succeeded { until } => *until,
            EffectLease::Claim { .. } if io.planted(Bug::ActWithoutClaim) => deadline.at(),
            EffectLease::Claim { is_durable: false, .. } => match io.planted(Bug::ActTentatively) {
                false => return Fence::Closed,
                true => deadline.at(),
            },
            EffectLease::Claim { claim, until, .. } => match io.claims.ends(*claim, io.now) {
                Some(ends) => ends.min(*until).min(deadline.at()),
                None => return Fence::Lost,
            },
            EffectLease::CallLease(_) if io.planted(Bug::ActWithoutCallLease) => deadline.at(),
            EffectLease::CallLease(call_lease) => {
                let left = call_lease.until - io.now;
                // The first may run out on the effect's way. From this node's own entry, more is free.
                let first_will_do =
                    id.entry != io.config.node && left >= FIRST_CALL_LEASE / 2 && !lasting;
                let runs_short =
                    if call_lease.is_renewed { left < LEASE / 2 } else { !first_will_do };
                if runs_short && io.now >= call_lease.ask_at {
                    call_lease.ask_at = io.now + TICK;
                    id.tell(
                        CallMessage::RenewCallLease { id: id.request, timeout: deadline.longest },
                        io,
                    );
                }
                if runs_short && !call_lease.is_renewed {
                    return Fence::Closed;
                }
                call_lease.until.min(deadline.at())
            }
        };
        let until = route_ends.min(call_ends);
        if io.now < until { Fence::Until(until) } else { Fence::Closed }
    }
}
