//! Holding a tenant's calls on this node to its share of `calls_per_second`.
//!
//! The node counts each tenant's calls, and asks about a tenant only once they are many. So a call never waits, and sparse
//! calls cause no message. Only a fresh share refuses, and a second's worth of it may come at once.

use std::time::Duration;

use torpor_model::{Code, Instant, Name, Problem};
use torpor_state::map::Hash;

use super::quota_grant;
use crate::io::Io;
use crate::timed::Table;

const SECOND: Duration = Duration::from_secs(1);
/// A node that knows no lower share admits so many a second without asking.
const UNASKED_CALLS: u64 = 5;

/// Has only the tenants that had a call in the last two seconds.
#[derive(Default)]
pub(super) struct Rates {
    /// By their hashes, which calls have at hand.
    tenants: Table<u64, Rate>,
    second_ends: Instant,
}

#[derive(Default)]
struct Rate {
    this_second: u64,
    last_second: u64,
    /// When the calls so far will have been paid for.
    paid_at: Instant,
}

impl Rates {
    pub fn per_second(&self, tenant: Hash) -> u64 {
        self.tenants.get(&tenant.0).map_or(0, |it| it.this_second.max(it.last_second))
    }

    pub fn tick(&mut self, now: Instant) {
        if now >= self.second_ends {
            self.second_ends = (self.second_ends + SECOND).max(now + SECOND / 2);
            self.tenants.retain(|_, rate| {
                rate.last_second = std::mem::take(&mut rate.this_second);
                rate.last_second > 0
            });
        }
    }
}

/// Counts a call of the tenant with this `hash`, and says whether it may start.
pub(crate) fn admit(tenant: &Name, hash: Hash, io: &mut Io) -> Result<(), Problem> {
    let rate = io.accounts.rates.tenants.entry(hash.0).or_default();
    rate.this_second += 1;
    let (count, per_second) = (rate.this_second, rate.this_second.max(rate.last_second));
    let Some((share, is_fresh)) = io.accounts.quota_grants.rate_share(tenant, io.now) else {
        if count == UNASKED_CALLS + 1 {
            quota_grant::refresh_if_limited(tenant, io);
        }
        return Ok(());
    };
    let paid_at = rate.paid_at.max(io.now) + SECOND / share.clamp(1, u32::MAX.into()) as u32;
    let fits = paid_at <= io.now + SECOND;
    rate.paid_at = if fits { paid_at } else { rate.paid_at };
    if per_second > UNASKED_CALLS.min(share) {
        quota_grant::refresh_if_limited(tenant, io);
    }
    match fits || !is_fresh {
        true => Ok(()),
        false => Err(Code::QuotaExceeded.because(format_args!(
            "{tenant} is at its quota of calls a second, of which this node's share is {share}"
        ))),
    }
}
