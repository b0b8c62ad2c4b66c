//! Holding a tenant to its quotas on held connections and on deliveries.
//!
//! An entry may hold what the tenant's other entries leave of `connections`. No handshake waits for that figure, so
//! several entries can admit too many at once. Each closes its newest ones when it learns so.
//!
//! A publish's deliveries are known only afterwards. So the node that has made it owes them, and its share of
//! `deliveries_per_second` pays that off. Only a fresh quota grant refuses or closes anything.

use std::collections::VecDeque;

use torpor_model::call::Call;
use torpor_model::channel::socket_call::SocketCall;
use torpor_model::tenant::Ownership;
use torpor_model::{Code, Instant, Name, Problem};

use super::quota_grant::{self, QUOTA_REFRESH, SHARE_REFRESH};
use crate::config::TICK;
use crate::io::Io;
use crate::timed::Table;

/// Has only the tenants that have sockets here, owe deliveries, or were active in the last two seconds.
#[derive(Default)]
pub(crate) struct ChannelUse {
    tenants: Table<Name, Account>,
    /// Each of them once, with when its second ends.
    seconds: VecDeque<(Instant, Name)>,
    /// Tenants that hold too many sockets here, each with how many it may keep.
    pub excess: Vec<(Name, u64)>,
}

#[derive(Default)]
struct Account {
    sockets: u64,
    /// In this second, a socket has come or gone, or a handshake was refused.
    has_changed: bool,
    renewed_at: Instant,
    /// In this second, a question about the tenant's quotas has brought no fresh grant.
    was_unanswered: bool,
    this_second: u64,
    last_second: u64,
    debt: u64,
    /// The owner of the name that owes it.
    debtor: u64,
}

impl ChannelUse {
    fn account(&mut self, tenant: &Name, now: Instant) -> &mut Account {
        self.tenants.entry(tenant.clone()).or_insert_with(|| {
            self.seconds.push_back((now + SHARE_REFRESH, tenant.clone()));
            Account::default()
        })
    }

    /// The tenant's sockets, and the deliveries that it wants in a second.
    pub(super) fn demand(&self, tenant: &Name) -> (u64, u64) {
        let demand = |it: &Account| (it.sockets, it.this_second.max(it.last_second).max(it.debt));
        self.tenants.get(tenant).map(demand).unwrap_or_default()
    }
}

fn sockets_max(tenant: &Name, io: &Io) -> Option<u64> {
    let (grant, is_fresh) = io.accounts.quota_grants.get(tenant, io.now)?;
    grant.connections.filter(|_| is_fresh)
}

/// Refuses a WebSocket before its guest runs, if this node knows that there is no room.
pub(crate) fn admit_call(call: &Call, io: &mut Io) -> Result<(), Problem> {
    let tenant = &call.service.tenant;
    let Some(sockets) = io.accounts.channels.tenants.get(tenant).map(|it| it.sockets) else {
        return Ok(());
    };
    if sockets_max(tenant, io).is_none_or(|most| sockets < most)
        || !matches!(call.kind.socket(), Some(SocketCall::Handshake(_)))
    {
        return Ok(());
    }
    io.accounts.channels.account(tenant, io.now).has_changed = true;
    Err(Code::QuotaExceeded.because(format_args!("{tenant} is at its quota of connections")))
}

/// Takes the number of the tenant's sockets on this node. Says whether that is within its quota, as far as is known.
pub(crate) fn count_sockets(tenant: &Name, sockets: u64, io: &mut Io) -> bool {
    let account = io.accounts.channels.account(tenant, io.now);
    let before = std::mem::replace(&mut account.sockets, sockets);
    account.has_changed |= sockets != before;
    let most = sockets_max(tenant, io);
    if sockets > before && most.is_none() {
        renew(tenant, io);
    }
    most.is_none_or(|most| sockets <= most)
}

/// A question about the tenant's quotas has ended.
pub(super) fn learn(tenant: &Name, io: &mut Io) {
    if let Some(account) = io.accounts.channels.tenants.get_mut(tenant) {
        account.was_unanswered =
            !io.accounts.quota_grants.get(tenant, io.now).is_some_and(|it| it.1);
    }
    let (sockets, _) = io.accounts.channels.demand(tenant);
    let most = sockets_max(tenant, io).filter(|most| sockets > *most);
    io.accounts.channels.excess.extend(most.map(|most| (tenant.clone(), most)));
}

/// Asks at once if the tenant has a quota on connections, and otherwise if that is due.
fn renew(tenant: &Name, io: &mut Io) {
    io.accounts.channels.account(tenant, io.now).renewed_at = io.now;
    match io.accounts.quota_grants.get(tenant, io.now).and_then(|it| it.0.connections) {
        Some(_) => quota_grant::refresh_now(tenant, io),
        None => quota_grant::refresh_if_limited(tenant, io),
    }
}

pub(crate) fn admit_publish(tenant: &Name, owner: Ownership, io: &Io) -> Result<(), Problem> {
    let account = io.accounts.channels.tenants.get(tenant).filter(|it| it.debtor == owner.number);
    let grant = io.accounts.quota_grants.get(tenant, io.now).filter(|(_, is_fresh)| *is_fresh);
    match account.zip(grant.and_then(|it| it.0.deliveries)) {
        Some((account, share)) if account.debt >= share => {
            Err(Code::QuotaExceeded.because(format_args!(
                "{tenant} is at its quota of deliveries a second, of which this node's share is {share}"
            )))
        }
        _ => Ok(()),
    }
}

pub(crate) fn charge_publish(tenant: &Name, owner: Ownership, deliveries: u64, io: &mut Io) {
    let account = io.accounts.channels.account(tenant, io.now);
    if owner.number > account.debtor {
        (account.debtor, account.debt) = (owner.number, 0);
    }
    let is_first = account.this_second == 0;
    if owner.number == account.debtor && deliveries > 0 {
        account.debt += deliveries;
        account.this_second += deliveries;
        if is_first {
            quota_grant::refresh_if_limited(tenant, io);
        }
    }
}

pub(super) fn tick(io: &mut Io) {
    let now = io.now;
    while let Some((end, tenant)) = io.accounts.channels.seconds.pop_front_if(|it| it.0 <= now) {
        let grant = io.accounts.quota_grants.get(&tenant, now).map(|it| *it.0);
        let share = grant.and_then(|it| it.deliveries);
        let account = io.accounts.channels.account(&tenant, now);
        account.debt = account.debt.saturating_sub(share.unwrap_or(u64::MAX));
        account.last_second = std::mem::take(&mut account.this_second);
        let is_active =
            std::mem::take(&mut account.has_changed) || account.last_second + account.debt > 0;
        let (sockets, is_due) = (account.sockets, now - account.renewed_at >= QUOTA_REFRESH);
        // At a full leader, the next question must not meet the same work of each second again.
        let shift = TICK * u32::from(std::mem::take(&mut account.was_unanswered));
        if !is_active && sockets == 0 {
            io.accounts.channels.tenants.swap_remove(&tenant);
            continue;
        }
        // At its quota, it needs a fresh grant to refuse the next handshake.
        if is_active
            || is_due
            || grant.and_then(|it| it.connections).is_some_and(|it| sockets >= it)
        {
            renew(&tenant, io);
        }
        let next = (end + SHARE_REFRESH + shift).max(now + SHARE_REFRESH / 2);
        io.accounts.channels.seconds.push_back((next, tenant));
    }
}
