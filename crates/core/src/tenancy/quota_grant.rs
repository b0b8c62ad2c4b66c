//! What a node knows of a busy tenant's quotas, and when it asks the tenant's leader again.
//!
//! A node asks in the background, and only about tenants that it finds running at two ticks in a row,
//! that have several calls here, or that store more. So a lone short call costs nothing. With many such tenants,
//! it leaves out those that are not [`limited`].
//!
//! A quota grant refuses nothing for a quota unless it is *fresh*: asked for within [`FRESH_FOR`]. A change of
//! quotas is acknowledged only that long after it commits, so nothing is refused by the old ones then.

pub(crate) mod turns;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use torpor_model::{Instant, Name};
use torpor_state::map::Hash;
use torpor_state::planted::Bug;
use torpor_state::{Demand, Query, QuotaGrant, ShardResponse, Share, TenantQuery};

use self::turns::Turns;
use super::key_value::{Basis, Write};
use super::share::{self, BURST_CALLS, LULL, Peak, Verdict};
use super::{Purpose, channels, limited, meter};
use crate::config::{TICK, min_elapsed};
use crate::io::{Io, Signal};
use crate::telemetry::note::Note;
use crate::timed::Table;
use crate::wire::Op;

/// How often a node asks while the tenant has a quota on calls or storage, and how often otherwise.
pub(crate) const SHARE_REFRESH: Duration = Duration::from_secs(1);
pub(crate) const QUOTA_REFRESH: Duration = Duration::from_secs(5);
/// Room that a guest has kept for this long is not worth waiting for.
pub(crate) const QUICK_RUN: Duration = Duration::from_millis(300);
/// A claim, or a write under one, waits for reserved room this long at most.
pub(crate) const ROOM_WAIT_MAX: Duration = Duration::from_secs(2);
/// Each claim has room for writes of this much, which need no turn.
pub(crate) const CLAIM_WRITE_BYTES: u64 = 4 << 10;
/// How often a node asks while it runs calls that have reserved room, so that a new leader soon knows of them.
pub(crate) const RESERVED_REFRESH: Duration = Duration::from_millis(200);
/// A write, or a burst of calls, waits for news rather than go by anything older.
const TRUSTED_FOR: Duration = Duration::from_secs(10);
/// After this, the node carries on with what it knew. It waits longer for a leader that it hears from,
/// which may only be far away.
const ASK_FOR: Duration = Duration::from_millis(500);
const ASK_FOR_MAX: Duration = Duration::from_secs(2);
/// Lasts until the next quota grant comes, so the calls of a flood are refused without a wait.
pub(crate) const FRESH_FOR: Duration = SHARE_REFRESH.saturating_add(ASK_FOR);
/// While a portion holds only so few of a tenant's large items, other shards may have filled the quota
/// since it was given. So each item waits for a quota grant that has only just come.
const FEW_ITEMS: u64 = 4;
const JUST_NOW: Duration = Duration::from_millis(1);
/// Reservations or writes that take one part in so many of a portion are too much for others not to know of.
const MUCH: u64 = 4;
/// The step in which shards tell growth, so it may stand for many small items.
const SMALL_ITEM_BYTES: u64 = 64 << 10;
const KEPT_FOR: Duration = Duration::from_secs(60);
/// Or a tenant whose storage is full could add a burst of outcomes every minute.
const FULL_KEPT_FOR: Duration = Duration::from_secs(3600);
/// Beyond either, a node learns of no further tenant's calls. Writes have their own bound.
const TENANTS_MAX: usize = 65_536;
const RPCS_MAX: usize = 256;
/// To ask about fewer costs no more than a summary does.
const MANY_TENANTS: usize = 8;

#[derive(Default)]
pub(super) struct QuotaGrants {
    known: Table<Name, Known>,
    /// Each key of `known` once, with when it is next looked at for idleness.
    oldest_first: VecDeque<(Instant, Name)>,
    asking: usize,
    /// The calls that each tenant had at the last tick.
    sampled: BTreeMap<Name, u64>,
    /// The tenants whose leaders keep calls for this node, which it must renew or give back.
    holding: BTreeSet<Name>,
    /// The tenants whose writes take turns, or whose leaders still count some.
    writing: BTreeSet<Name>,
    /// Each tenant's calls with keys as they were last sampled, and those that have claimed their keys since.
    reserved: BTreeMap<Name, Reserved>,
    unsampled: BTreeMap<Name, Claims>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Reserved {
    slow: Claims,
    quick: Claims,
}

/// With the room that they have reserved.
#[derive(Clone, Copy, Default, PartialEq)]
struct Claims {
    count: u64,
    bytes: u64,
}

impl Claims {
    fn add(&mut self, bytes: u64) {
        *self = Claims { count: self.count + 1, bytes: self.bytes + bytes };
    }

    /// One is never, as others leave no room for the last.
    fn are_much(self, tenant: &Name, io: &Io) -> bool {
        self.count > 1 && is_much(tenant, self.bytes, io)
    }
}

struct Known {
    quota_grant: QuotaGrant,
    fresh_until: Instant,
    /// Its share of the CPU is all that the node had asked for.
    meets_cpu_demand: bool,
    /// When the node first heard of that quota grant's census.
    census_learned: Instant,
    /// When the latest RPC began, and what it said.
    asked: Option<(Instant, Demand)>,
    /// None before the first RPC has ended.
    learned: Option<Instant>,
    /// Whether that RPC was answered. If not, `quota_grant` is older, or only the usual one.
    answered: bool,
    /// As of the last tick, or the last call that came or ended.
    running: u64,
    peak: Peak,
    /// What the tenant has added in shards that this node leads, and `quota_grant` may not show.
    grown_bytes: u64,
    /// The part of that which the open RPC's answer will show.
    shown_bytes: u64,
    /// What it last added there at once, if that was large.
    item_bytes: u64,
    /// While an RPC is open: the writes that wait for it.
    asking: Option<Vec<Write>>,
    turns: Turns,
}

impl Known {
    fn needs_refresh(&self, now: Instant) -> bool {
        let QuotaGrant { share, per_second, cpu_us, deliveries, storage_bytes, .. } =
            self.quota_grant;
        let soon = share.is_some()
            || per_second.or(cpu_us).or(deliveries).or(storage_bytes).is_some()
            || !self.answered;
        let every = if soon { SHARE_REFRESH } else { QUOTA_REFRESH };
        self.asked.is_none_or(|(at, demand)| {
            now - at
                >= if demand.claims + demand.quick_claims > 0 && self.answered {
                    RESERVED_REFRESH
                } else {
                    every
                }
        })
    }

    fn is_younger(&self, age: Duration, now: Instant) -> bool {
        self.learned.is_some_and(|learned| now - learned < age)
    }

    fn is_tight(&self, portion: u64) -> bool {
        FEW_ITEMS * self.item_bytes > portion
    }

    fn basis(&self, write: &Write, now: Instant) -> Basis {
        let QuotaGrant { storage_bytes, is_full, .. } = self.quota_grant;
        match self.answered {
            true if storage_bytes.is_some() && !is_full && write.is_first_attempt() => Basis::Trial,
            true if now < self.fresh_until => Basis::Fresh,
            true => Basis::Stale,
            false => Basis::Unknown,
        }
    }

    /// The calls that the leader keeps for this node.
    fn held(&self) -> u64 {
        let (share, asked) = (self.quota_grant.share, self.asked);
        share.zip(asked).map_or(0, |(share, (_, demand))| demand.wanted.min(share.calls))
    }

    /// Other nodes may want what this one has stopped using. While calls keep coming, their number
    /// varies too much to follow it closely.
    fn gives_back(&self, now: Instant) -> bool {
        match self.peak.is_lull(now) {
            true => 16 * self.running < 15 * self.held(),
            false => 2 * self.running.max(self.peak.get(now)) < self.held(),
        }
    }
}

impl QuotaGrants {
    fn entry(&mut self, tenant: &Name, now: Instant) -> &mut Known {
        self.known.entry(tenant.clone()).or_insert_with(|| {
            self.oldest_first.push_back((now + KEPT_FOR, tenant.clone()));
            Known {
                quota_grant: QuotaGrant::USUAL,
                fresh_until: now,
                meets_cpu_demand: false,
                census_learned: now,
                asked: None,
                learned: None,
                answered: false,
                running: 0,
                peak: Peak::default(),
                grown_bytes: 0,
                shown_bytes: 0,
                item_bytes: 0,
                asking: None,
                turns: Turns::default(),
            }
        })
    }

    fn has_room_for(&self, tenant: &Name) -> bool {
        self.asking < RPCS_MAX
            && (self.known.len() < TENANTS_MAX || self.known.contains_key(tenant))
    }

    fn has_untold_claims(&self, tenant: &Name) -> bool {
        let asked = self.known.get(tenant).and_then(|it| it.asked);
        let told_bytes = asked.map_or(0, |(_, it)| it.quick_bytes);
        self.reserved.get(tenant).is_some_and(|it| it.quick.bytes > told_bytes)
    }

    /// The node's share of the tenant's calls a second, and whether that is fresh.
    pub fn rate_share(&self, tenant: &Name, now: Instant) -> Option<(u64, bool)> {
        let known = self.known.get(tenant)?;
        Some((known.quota_grant.per_second?, now < known.fresh_until))
    }

    /// The same of its CPU time in a second.
    pub fn cpu_share(&self, tenant: &Name, now: Instant) -> Option<(u64, bool)> {
        let known = self.known.get(tenant)?;
        Some((known.quota_grant.cpu_us?, now < known.fresh_until))
    }

    /// With whether it is fresh.
    pub fn get(&self, tenant: &Name, now: Instant) -> Option<(&QuotaGrant, bool)> {
        self.known.get(tenant).map(|known| (&known.quota_grant, now < known.fresh_until))
    }

    pub fn forget_idle(&mut self, now: Instant) {
        while let Some((_, tenant)) = self.oldest_first.pop_front_if(|(due, _)| *due <= now) {
            let known = &self.known[&tenant];
            let kept_for = if known.quota_grant.is_full { FULL_KEPT_FOR } else { KEPT_FOR };
            match known.asking.is_some() || known.is_younger(kept_for, now) {
                true => self.oldest_first.push_back((now + KEPT_FOR, tenant)),
                false => {
                    self.known.swap_remove(&tenant);
                    self.holding.remove(&tenant);
                    self.writing.remove(&tenant);
                }
            }
        }
    }
}

/// Judges the first of `coming` calls, when `running` of its tenant run or wait for a cell on this node.
pub(crate) fn judge(tenant: &Name, running: usize, coming: usize, io: &mut Io) -> Verdict {
    // Every node's share is at least one.
    if running == 0 {
        return Verdict::Admit;
    }
    let (running, now, trusts_stale) = (running as u64, io.now, io.planted(Bug::StaleShare));
    let known = io.accounts.quota_grants.known.get_mut(tenant);
    // That no quota is known does not mean that there is none.
    let is_blind = running > BURST_CALLS
        && !known.as_ref().is_some_and(|known| known.is_younger(TRUSTED_FOR, now));
    let mut verdict = if is_blind { Verdict::Unsure(None) } else { Verdict::Admit };
    let (mut wanted, mut is_due) = (running + coming as u64, true);
    if let Some(known) = known {
        is_due = known.needs_refresh(now);
        if let Some(share) = known.quota_grant.share {
            let share = Share { is_capped: share.is_capped || trusts_stale, ..share };
            // Other nodes' calls may have ended meanwhile.
            if share.is_capped && known.peak.is_lull(now) && !known.is_younger(LULL, now) {
                known.fresh_until = now;
            }
            verdict = share::judge(share, tenant, running, now < known.fresh_until || trusts_stale);
            // Each call that is refused would have run beside the last.
            if let Verdict::Refuse(_) = verdict {
                wanted = wanted.max(known.peak.get(now) + 1);
            }
            known.peak.raise(wanted, now);
        }
        known.running = running + u64::from(matches!(verdict, Verdict::Admit));
    }
    let is_urgent = matches!(verdict, Verdict::Unsure(_));
    if (is_urgent || is_due && running >= BURST_CALLS)
        && io.accounts.quota_grants.has_room_for(tenant)
    {
        refresh(tenant, Demand { running, wanted, ..Demand::default() }, is_urgent, io);
    }
    verdict
}

/// How many attempts of jobs may start beside `running` calls. Unlike calls, they make no burst before the quota is known.
pub(crate) fn room_for_attempts(tenant: &Name, running: usize, io: &mut Io) -> usize {
    let (running, now) = (running as u64, io.now);
    let known = io.accounts.quota_grants.known.get(tenant);
    let share = known.filter(|it| it.is_younger(TRUSTED_FOR, now)).map(|it| it.quota_grant.share);
    let room = share.flatten().map_or(u64::MAX, |it| share::room_for_attempts(it, running));
    let is_blind = share.is_none() && running > 0;
    if (is_blind || room <= 1) && may_ask(tenant, io) {
        refresh(tenant, Demand { running, wanted: running, ..Demand::default() }, false, io);
    }
    let is_known = |it: &Known| it.is_younger(TRUSTED_FOR, now);
    let known = io.accounts.quota_grants.known.get(tenant);
    if is_blind && !known.is_some_and(is_known) && expects_news(tenant, io) {
        0
    } else {
        room as usize
    }
}

/// One of the tenant's calls has ended, and its client may send the next to another node.
pub(crate) fn ended(tenant: &Name, running: impl FnOnce() -> usize, io: &mut Io) {
    if let Some(known) = io.accounts.quota_grants.known.get_mut(tenant) {
        known.running = running() as u64;
        give_back(tenant, io);
    }
}

fn give_back(tenant: &Name, io: &mut Io) {
    let quota_grants = &io.accounts.quota_grants;
    if quota_grants.known[tenant].gives_back(io.now) && quota_grants.has_room_for(tenant) {
        refresh(tenant, demand(tenant, io), true, io);
    }
}

/// Whether an RPC is open to a leader that has answered the last one, or else is heard from.
pub(crate) fn expects_news(tenant: &Name, io: &Io) -> bool {
    let known = io.accounts.quota_grants.known.get(tenant).filter(|known| known.asking.is_some());
    known.is_some_and(|it| it.answered || it.learned.is_none() && is_leader_heard(tenant, io))
}

/// Takes the calls that each tenant has at a tick.
pub(crate) fn sample<'a>(calls: impl Iterator<Item = (&'a Name, usize)>, io: &mut Io) {
    let quota_grants = &mut io.accounts.quota_grants;
    let sampled = calls.map(|(tenant, calls)| (tenant.clone(), calls as u64)).collect();
    let earlier = std::mem::replace(&mut quota_grants.sampled, sampled);
    let lasting = earlier.into_keys().filter(|tenant| quota_grants.sampled.contains_key(tenant));
    for tenant in lasting.chain(quota_grants.holding.iter().cloned()).collect::<BTreeSet<_>>() {
        if may_ask(&tenant, io) {
            let running = io.accounts.quota_grants.sampled.get(&tenant).copied().unwrap_or(0);
            let known = io.accounts.quota_grants.entry(&tenant, io.now);
            known.running = running;
            let gives_back = known.gives_back(io.now);
            refresh(&tenant, demand(&tenant, io), gives_back, io);
        }
    }
}

/// Takes the room that the node's calls with keys have reserved, and since when. Tells their tenants' leaders of
/// the slow ones, of the others if they have much, and of the writes that take turns.
pub(crate) fn sample_claims<'a>(
    claims: impl Iterator<Item = (&'a Name, (Instant, u64))>,
    io: &mut Io,
) {
    let QuotaGrants { known, writing, unsampled, .. } = &mut io.accounts.quota_grants;
    let (mut reserved, writing) = (BTreeMap::<Name, Reserved>::new(), writing.clone());
    unsampled.clear();
    for (tenant, (since, bytes)) in claims {
        if known.get(tenant).is_some_and(|it| it.quota_grant.storage_bytes.is_some()) {
            let Reserved { slow, quick } = reserved.entry(tenant.clone()).or_default();
            let is_slow = io.now - since >= QUICK_RUN || writing.contains(tenant);
            if is_slow { slow.add(bytes) } else { quick.add(bytes) }
        }
    }
    reserved.retain(|tenant, it| {
        it.quick = Some(it.quick).filter(|it| it.are_much(tenant, io)).unwrap_or_default();
        *it != Reserved::default()
    });
    let earlier = std::mem::replace(&mut io.accounts.quota_grants.reserved, reserved);
    let tenants = earlier.keys().chain(io.accounts.quota_grants.reserved.keys()).chain(&writing);
    for tenant in BTreeSet::from_iter(tenants.cloned()) {
        let quota_grants = &io.accounts.quota_grants;
        if quota_grants.has_room_for(&tenant) || writing.contains(&tenant) {
            let has_changed = earlier.get(&tenant) != quota_grants.reserved.get(&tenant)
                || quota_grants.has_untold_claims(&tenant)
                || writing.contains(&tenant);
            refresh(&tenant, demand(&tenant, io), has_changed, io);
        }
    }
}

/// A guest here has its claim, which has reserved `bytes`. Much of that does not wait for the next tick.
pub(crate) fn claimed(tenant: &Name, bytes: u64, io: &mut Io) {
    let QuotaGrants { known, unsampled, .. } = &mut io.accounts.quota_grants;
    let known = known.get(tenant);
    if known.is_some_and(|it| it.quota_grant.storage_bytes.is_some() || it.learned.is_none()) {
        unsampled.entry(tenant.clone()).or_default().add(bytes);
        tell_new_claims(tenant, io);
    }
}

/// While an RPC is open, its end does it.
fn tell_new_claims(tenant: &Name, io: &mut Io) {
    let quota_grants = &io.accounts.quota_grants;
    let are_much = quota_grants.unsampled.get(tenant).is_some_and(|it| it.are_much(tenant, io));
    if (are_much || quota_grants.has_untold_claims(tenant))
        && quota_grants.known[tenant].asking.is_none()
    {
        io.signal(Signal::TellClaims);
    }
}

/// Asks at once for more CPU, unless the node got less than it last asked for. Says whether it may get more.
pub(super) fn asks_for_more_cpu(tenant: &Name, io: &mut Io) -> bool {
    let quota_grants = &io.accounts.quota_grants;
    let may_get_more = quota_grants.known.get(tenant).is_some_and(|it| it.meets_cpu_demand)
        && quota_grants.has_room_for(tenant);
    if may_get_more {
        refresh(tenant, demand(tenant, io), true, io);
    }
    may_get_more
}

/// Asks if that is due, unless the tenant is known to have no quotas.
pub(super) fn refresh_if_limited(tenant: &Name, io: &mut Io) {
    if may_ask(tenant, io) {
        refresh(tenant, demand(tenant, io), false, io);
    }
}

fn may_ask(tenant: &Name, io: &mut Io) -> bool {
    let is_known = io.accounts.quota_grants.known.contains_key(tenant);
    (is_known || was_unlimited_at(tenant, io).is_none())
        && io.accounts.quota_grants.has_room_for(tenant)
}

fn demand(tenant: &Name, io: &Io) -> Demand {
    let running = io.accounts.quota_grants.known.get(tenant).map_or(0, |known| known.running);
    Demand { running, wanted: running, ..Demand::default() }
}

fn was_unlimited_at(tenant: &Name, io: &mut Io) -> Option<Instant> {
    let QuotaGrants { known, sampled, .. } = &io.accounts.quota_grants;
    (known.len().max(sampled.len()) >= MANY_TENANTS)
        .then(|| limited::was_unlimited_at(tenant, io))?
}

/// Asks if that is due. An urgent RPC comes earlier, unless the last one went unanswered.
fn refresh(tenant: &Name, mut calls: Demand, is_urgent: bool, io: &mut Io) {
    let known = io.accounts.quota_grants.entry(tenant, io.now);
    if known.asking.is_some() || !(known.needs_refresh(io.now) || is_urgent && known.answered) {
        return;
    }
    let was_unlimited = known.answered && known.quota_grant == QuotaGrant::USUAL;
    let still_at = (was_unlimited && !is_urgent).then(|| was_unlimited_at(tenant, io)).flatten();
    calls.cpu_us = io.accounts.cpu.wanted_us(tenant);
    (calls.connections, calls.deliveries) = io.accounts.channels.demand(tenant);
    calls.per_second = io.accounts.rates.per_second(Hash::of_tenant(tenant));
    let Reserved { slow, quick } =
        io.accounts.quota_grants.reserved.get(tenant).copied().unwrap_or_default();
    (calls.claims, calls.reserved_bytes) = (slow.count, slow.bytes);
    (calls.quick_claims, calls.quick_bytes) = (quick.count, quick.bytes);
    let known = io.accounts.quota_grants.entry(tenant, io.now);
    if still_at.is_some() {
        return known.learned = known.learned.max(still_at);
    }
    calls.wanted = calls.wanted.max(known.peak.get(io.now));
    known.running = calls.running;
    let unreported_bytes = io.accounts.meter.unreported_growth(tenant);
    known.shown_bytes = known.grown_bytes.saturating_sub(unreported_bytes);
    calls.writing_bytes = known.turns.ask(unreported_bytes, io.now);
    let is_writing = known.turns.tells_all_claims(io.now);
    (known.asking, known.asked) = (Some(Vec::new()), Some((io.now, calls)));
    if let Some(share) = &mut known.quota_grant.share {
        share.is_capped &= calls.wanted > 0;
    }
    if !is_writing {
        io.accounts.quota_grants.writing.remove(tenant);
    }
    io.accounts.quota_grants.asking += 1;
    io.note(Note::StandingAsked, None);
    let query = TenantQuery::QuotaGrant { calls };
    let op = Op::Query(Query::Tenant { tenant: tenant.clone(), query });
    let purpose = Purpose::QuotaGrant(tenant.clone());
    let rpc = super::ask(Hash::of_tenant(tenant), op, purpose, io.now + ASK_FOR_MAX, io);
    let purpose = io.accounts.rpcs.remove(rpc).expect("it was just made");
    io.accounts.rpcs.insert(rpc, io.now + ASK_FOR, purpose);
}

fn is_leader_heard(tenant: &Name, io: &Io) -> bool {
    let leader = io.leader(io.config.map.shard_of(Hash::of_tenant(tenant)));
    leader.is_some_and(|(node, _)| io.peers.is_responsive(node, io.now))
}

/// Whether the open RPC, which is overdue, is still worth waiting for.
pub(super) fn may_be_answered(tenant: &Name, io: &Io) -> bool {
    let (asked_at, _) = io.accounts.quota_grants.known[tenant].asked.expect("it was asked for");
    io.now - asked_at < ASK_FOR_MAX && is_leader_heard(tenant, io)
}

/// Sends a write under its tenant's quota, as soon as that is known. One that a stale quota or a trial has
/// `refused` waits for a fresh one.
pub(super) fn send_under_quota(write: Write, refused: bool, io: &mut Io) {
    let tenant = write.tenant().clone();
    let is_urgent =
        refused && io.accounts.quota_grants.entry(&tenant, io.now).fresh_until <= io.now;
    refresh(&tenant, demand(&tenant, io), is_urgent, io);
    let known = io.accounts.quota_grants.entry(&tenant, io.now);
    let waits = is_urgent || !known.is_younger(TRUSTED_FOR, io.now);
    match known.asking.as_mut().filter(|_| waits) {
        Some(waiting) => waiting.push(write),
        None => turns::join(write, io),
    }
}

/// What a shard that this node leads goes by: the fresh quota grant of a tenant with a quota on storage.
pub(crate) fn of_storage(tenant: &Name, io: &mut Io) -> Option<QuotaGrant> {
    let known = io.accounts.quota_grants.known.get(tenant)?;
    known.quota_grant.storage_bytes?;
    let fresh = (io.now < known.fresh_until).then_some(known.quota_grant);
    refresh(tenant, demand(tenant, io), false, io);
    fresh
}

/// Whether the tenant's storage was full too long ago to go by, and its leader will soon say again.
pub(crate) fn was_full(tenant: &Name, io: &mut Io) -> bool {
    let known = io.accounts.quota_grants.known.get(tenant);
    known.is_some_and(|it| it.quota_grant.is_full && it.answered)
        && of_storage(tenant, io).is_none()
}

/// Asks for the tenant's quota grant unless that is fresh or has just come. Returns whether to wait for it.
pub(crate) fn awaits_fresh(tenant: &Name, io: &mut Io) -> bool {
    !is_fresh(tenant, io) && awaits_recent(tenant, io)
}

/// The same, unless it has just come. Reservations change too quickly for an older one.
pub(crate) fn awaits_recent(tenant: &Name, io: &mut Io) -> bool {
    let known = io.accounts.quota_grants.known.get(tenant);
    if known.is_some_and(|it| it.is_younger(TICK, io.now)) {
        return false;
    }
    if io.accounts.quota_grants.has_room_for(tenant) {
        refresh(tenant, demand(tenant, io), true, io);
    }
    expects_news(tenant, io)
}

/// The number of a census of the tenant that had ended by `time`, or 0.
pub(super) fn census_before(tenant: &Name, time: Instant, io: &Io) -> u64 {
    let known = io.accounts.quota_grants.known.get(tenant);
    known.filter(|it| it.census_learned <= time).map_or(0, |it| it.quota_grant.census)
}

/// How much a tenant with a quota on storage may add here before its shard must hear of it. All shards
/// together then add at most half of what was left.
pub(super) fn portion(tenant: &Name, io: &Io) -> Option<u64> {
    let quota_grant = io.accounts.quota_grants.known.get(tenant)?.quota_grant;
    quota_grant.storage_bytes.filter(|_| !quota_grant.is_full)?;
    Some(quota_grant.storage_left_bytes / (2 * io.config.map.shards.len() as u64))
}

/// How much of a change this node may keep from the tenant's shard until its next usual report. Other
/// shards may take that room a second time.
pub(super) fn unreported_max(tenant: &Name, io: &Io) -> Option<u64> {
    let portion = portion(tenant, io)?;
    Some(if io.accounts.quota_grants.known[tenant].is_tight(portion) {
        0
    } else {
        portion.min(SMALL_ITEM_BYTES - 1)
    })
}

/// Whether the tenant has used up its portion, or soon would, so that it may add more
/// only under a newer quota grant.
pub(crate) fn awaits_portion(tenant: &Name, io: &mut Io) -> bool {
    let Some(portion) = portion(tenant, io) else { return false };
    let known = &io.accounts.quota_grants.known[tenant];
    let may_overrun = known.quota_grant.is_counting
        || known.is_tight(portion) && !known.is_younger(JUST_NOW, io.now);
    if (known.grown_bytes <= portion && !may_overrun)
        || !known.answered
        || !is_leader_heard(tenant, io)
    {
        return false;
    }
    match io.accounts.meter.unreported_growth(tenant) > portion {
        true => meter::hurry(tenant, io),
        false if io.accounts.quota_grants.has_room_for(tenant) => {
            refresh(tenant, demand(tenant, io), true, io)
        }
        false => return false,
    }
    true
}

/// Whether `bytes` that are on their way would use up so many of the tenant's portions, if it has any.
pub(crate) fn would_use_up(tenant: &Name, bytes: u64, portions: u64, io: &Io) -> bool {
    let grown_bytes = || io.accounts.quota_grants.known[tenant].grown_bytes;
    bytes > SMALL_ITEM_BYTES
        && portion(tenant, io).is_some_and(|portion| grown_bytes() + bytes > portions * portion)
}

/// A shard's equal part of what the tenant's slow calls with keys have reserved on all nodes, less `spared` of them.
pub(crate) fn reserved_part(tenant: &Name, spared: u64, io: &Io) -> u64 {
    let known = io.accounts.quota_grants.known.get(tenant);
    part_of(known.and_then(|it| it.quota_grant.reserved_bytes), spared, io)
}

/// The same with those that may yet prove quick, or 0 if there are none.
pub(crate) fn all_reserved_part(tenant: &Name, spared: u64, io: &Io) -> u64 {
    let known = io.accounts.quota_grants.known.get(tenant);
    part_of(known.and_then(|it| it.quota_grant.all_reserved_bytes), spared, io)
}

fn part_of(reserved: Option<(u64, u64)>, spared: u64, io: &Io) -> u64 {
    let (all, each) = reserved.unwrap_or_default();
    (all / io.config.map.shards.len() as u64).saturating_sub(spared * each)
}

pub(crate) fn is_much(tenant: &Name, bytes: u64, io: &Io) -> bool {
    bytes > SMALL_ITEM_BYTES && would_use_up(tenant, MUCH * bytes, 1, io)
}

/// Whether the quota grant knows what was reserved by `time`.
pub(crate) fn was_asked_since(tenant: &Name, time: Instant, io: &Io) -> bool {
    let known = io.accounts.quota_grants.known.get(tenant);
    known.is_some_and(|it| it.fresh_until >= time + min_elapsed(FRESH_FOR))
}

/// Asks for such a one, unless it has it. Returns whether to wait for it.
pub(crate) fn awaits_asked_since(tenant: &Name, time: Instant, io: &mut Io) -> bool {
    if was_asked_since(tenant, time, io) {
        return false;
    }
    refresh_now(tenant, io);
    expects_news(tenant, io)
}

pub(crate) fn is_fresh(tenant: &Name, io: &Io) -> bool {
    io.accounts.quota_grants.known.get(tenant).is_some_and(|known| io.now < known.fresh_until)
}

/// Whether there may be a quota on storage for `bytes` to use up, and word of it will soon come.
pub(crate) fn awaits_word(tenant: &Name, bytes: u64, io: &mut Io) -> bool {
    if bytes <= SMALL_ITEM_BYTES {
        return false;
    }
    let known = io.accounts.quota_grants.known.get(tenant);
    let has_no_quota = match known.filter(|it| it.answered && it.is_younger(TRUSTED_FOR, io.now)) {
        Some(known) => known.quota_grant.storage_bytes.is_none(),
        None => was_unlimited_at(tenant, io).is_some(),
    };
    if has_no_quota {
        refresh_if_limited(tenant, io);
    }
    !has_no_quota && awaits_fresh(tenant, io)
}

pub(crate) fn use_portion(tenant: &Name, bytes: u64, io: &mut Io) {
    if let Some(known) = io.accounts.quota_grants.known.get_mut(tenant) {
        known.grown_bytes += bytes;
        known.item_bytes = if bytes > SMALL_ITEM_BYTES { bytes } else { 0 };
    }
}

/// The tenant stores much more than it did. A quota that was set just now must bind it, and so must
/// what other shards have taken since this one last grew.
pub(crate) fn grew(tenant: &Name, io: &mut Io) {
    refresh_now(tenant, io);
}

pub(super) fn refresh_now(tenant: &Name, io: &mut Io) {
    if io.accounts.quota_grants.has_room_for(tenant) {
        refresh(tenant, demand(tenant, io), true, io);
    }
}

pub(super) fn learn(tenant: &Name, found: Option<ShardResponse>, io: &mut Io) {
    let quota_grants = &mut io.accounts.quota_grants;
    quota_grants.asking -= 1;
    let known = quota_grants.entry(tenant, io.now);
    let (waiting, (asked_at, asked)) =
        known.asking.take().zip(known.asked).expect("it was asked for");
    (known.learned, known.answered) =
        (Some(io.now), matches!(found, Some(ShardResponse::QuotaGrant(_))));
    if let Some(ShardResponse::QuotaGrant(mut quota_grant)) = found {
        let earlier = known.quota_grant.reserved_bytes.filter(|_| asked_at < known.fresh_until);
        quota_grant.reserved_bytes =
            quota_grant.storage_bytes.and(quota_grant.reserved_bytes.or(earlier));
        if quota_grant.census != known.quota_grant.census {
            known.census_learned = io.now;
        }
        known.meets_cpu_demand = quota_grant.cpu_us >= Some(asked.cpu_us);
        (known.quota_grant, known.fresh_until) = (quota_grant, asked_at + min_elapsed(FRESH_FOR));
        known.grown_bytes -= known.shown_bytes;
    }
    let recount = std::mem::take(&mut known.quota_grant.recount);
    match known.held() {
        0 => quota_grants.holding.remove(tenant),
        _ => quota_grants.holding.insert(tenant.clone()),
    };
    if recount {
        io.signal(Signal::Recount(tenant.clone()));
    }
    turns::take(tenant, io);
    waiting.into_iter().for_each(|write| turns::join(write, io));
    channels::learn(tenant, io);
    give_back(tenant, io);
    tell_new_claims(tenant, io);
}
